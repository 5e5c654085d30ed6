//! Reading QR codes through the HTTP API.

mod common;

use std::time::{Duration, Instant};

use common::{Network, Phone, run_with_timeout};
use qrcode::{Color, EcLevel, QrCode};
use reqwest::{Method, RequestBuilder};
use serde_json::Value;

const SIDE: usize = 1280;
const DECODING_TIMEOUT: Duration = Duration::from_secs(2);

fn build_scan_request(phone: &Phone, get_pixel: impl Fn(usize, usize) -> u8) -> RequestBuilder {
    let pixels: Vec<_> = (0..SIDE * SIDE).map(|index| get_pixel(index % SIDE, index / SIDE)).collect();
    phone.process.client().build_request(Method::POST, &format!("/v1/qr-code/scan?width={SIDE}")).body(pixels)
}

async fn scan_image(phone: &Phone, get_pixel: impl Fn(usize, usize) -> u8) -> Value {
    run_with_timeout(build_scan_request(phone, get_pixel).send()).await.unwrap().json().await.unwrap()
}

/// Returns the decoded text. Repeats a failed scan that took `DECODING_TIMEOUT`, as one can on a loaded machine.
async fn scan_text(phone: &Phone, get_pixel: impl Fn(usize, usize) -> u8) -> Value {
    run_with_timeout(async {
        loop {
            let started_at = Instant::now();
            let text = scan_image(phone, &get_pixel).await["text"].take();
            if !text.is_null() || started_at.elapsed() < DECODING_TIMEOUT {
                break text;
            }
        }
    })
    .await
}

/// Returns the brightness at a pixel of a photo of `code`, which is rotated by `angle`, tilted, and lit from the right.
fn render_photo_pixel(code: &QrCode, angle: f64, x: usize, y: usize) -> u8 {
    let [x, y] = [x, y].map(|coordinate| coordinate as f64 / SIDE as f64 - 0.5);
    let scale = 2.0 * code.width() as f64 / (1.0 + 0.25 * x + 0.1 * y);
    let [column, row] = [x * angle.cos() - y * angle.sin(), x * angle.sin() + y * angle.cos()]
        .map(|offset| (offset * scale + code.width() as f64 / 2.0).floor() as isize as usize);
    let is_dark = column < code.width() && row < code.width() && code[(column, row)] == Color::Dark;
    (if is_dark { 50.0 } else { 230.0 } * (0.75 + x / 2.0)) as u8
}

#[tokio::test]
async fn reads_tilted_and_inverted_photos_of_an_invite() {
    let network = Network::start().await;
    let [ann] = &network.form_group(["Ann"]).await;
    let text = format!("huddle-invite:{}", hex::encode(std::array::from_fn::<u8, 180, _>(|index| (index * 7) as u8)));
    let code = QrCode::with_error_correction_level(&text, EcLevel::L).unwrap();
    for angle in (0..12).map(|step| f64::from(step) / 2.0) {
        assert_eq!(scan_text(ann, |x, y| render_photo_pixel(&code, angle, x, y)).await, text, "angle {angle}");
    }
    assert_eq!(scan_text(ann, |x, y| !render_photo_pixel(&code, 0.0, x, y)).await, text);
}

#[tokio::test]
async fn image_of_finder_patterns_is_refused_and_does_not_block_shutdown() {
    let network = Network::start().await;
    let mut ann = network.start_phone("Ann").await;
    let get_pixel = |x: usize, y: usize| match (x % 8).abs_diff(3).max((y % 8).abs_diff(3)) {
        2 | 4 => u8::MAX,
        _ => 0,
    };
    assert_eq!(scan_image(&ann, get_pixel).await["error"]["code"], "unreadable_qr_code");
    tokio::spawn(build_scan_request(&ann, get_pixel).send());
    tokio::time::sleep(Duration::from_millis(500)).await;
    assert!(ann.process.stop().await.unwrap().success());
}
