//! Reads QR codes in a child process. An image with thousands of finder patterns keeps the decoder busy for minutes, and
//! only a process can be stopped.

use std::io::{self, Read};
use std::process::Stdio;
use std::sync::mpsc;
use std::time::Duration;

use anyhow::Context;
use rxing::common::HybridBinarizer;
use rxing::qrcode::cpp_port::QrReader;
use rxing::{BinaryBitmap, DecodeHints, Luma8LuminanceSource, Reader};
use tokio::io::AsyncWriteExt;
use tokio::process::Command;
use tokio::sync::Semaphore;

/// The hidden subcommand that calls [`run_decoder`].
pub const SUBCOMMAND: &str = "decode-qr-code";
/// A photo takes about a hundredth of this.
const TIMEOUT: Duration = Duration::from_secs(2);

/// Returns the text of the QR code in `pixels`, a grayscale image with whole rows of `width` bytes. Dropping the future
/// kills the child process.
pub async fn decode_qr_code(pixels: &[u8], width: usize) -> io::Result<Option<String>> {
    static PROCESS_PERMITS: Semaphore = Semaphore::const_new(2);
    let _permit = PROCESS_PERMITS.acquire().await.map_err(io::Error::other)?;
    let mut command = Command::new(std::env::current_exe()?);
    command.args([SUBCOMMAND, &width.to_string()]).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
    let mut child = command.kill_on_drop(true).spawn()?;
    child.stdin.take().expect("standard input is piped").write_all(pixels).await?;
    let output = child.wait_with_output().await?;
    Ok(output.status.success().then(|| String::from_utf8_lossy(&output.stdout).into_owned()))
}

/// Prints the text of the QR code in the image on standard input. The process must exit when this returns. It enforces
/// the timeout itself, so that it ends even if its parent is killed.
pub fn run_decoder(width: u32) -> anyhow::Result<()> {
    let mut pixels = Vec::new();
    io::stdin().read_to_end(&mut pixels)?;
    let (sender, receiver) = mpsc::channel();
    std::thread::Builder::new().spawn(move || {
        // A code from a terminal with a dark theme is inverted.
        let decode_inverted = || decode_image(pixels.iter().map(|pixel| !pixel).collect(), width);
        sender.send(decode_image(pixels.clone(), width).or_else(decode_inverted))
    })?;
    print!("{}", receiver.recv_timeout(TIMEOUT)?.context("the image shows no readable QR code")?);
    Ok(())
}

fn decode_image(pixels: Vec<u8>, width: u32) -> Option<String> {
    let height = u32::try_from(pixels.len()).ok()?.checked_div(width)?;
    let mut bitmap = BinaryBitmap::new(HybridBinarizer::new(Luma8LuminanceSource::new(pixels, width, height).ok()?));
    let hints = DecodeHints { TryHarder: Some(true), ..DecodeHints::default() };
    Some(QrReader.decode_with_hints(&mut bitmap, &hints).ok()?.getText().to_owned())
}
