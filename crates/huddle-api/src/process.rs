//! Starts and stops node processes.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use nix::sys::signal::{self, Signal};
use nix::unistd::Pid;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use tokio::time::timeout;

use crate::{Client, Error, Result};

const STARTUP_TIMEOUT: Duration = Duration::from_secs(60);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(10);

/// The command line of a node: `PROGRAM ARGUMENTS --data-dir DATA_DIRECTORY --state-dir STATE_DIRECTORY --supervised`.
#[derive(Clone, Debug)]
pub struct NodeLaunch {
    /// The `huddle` binary, or another program that calls `huddle_cli::daemon::serve_node`.
    pub program: PathBuf,
    /// The subcommand and its options.
    pub arguments: Vec<String>,
    /// The node's data directory.
    pub data_directory: PathBuf,
    /// The node's state directory.
    pub state_directory: PathBuf,
    /// The file to which the node's standard error is appended. Its directory must exist.
    pub log_path: PathBuf,
}

impl NodeLaunch {
    /// Describes `huddle node --transport TRANSPORT`, with its state directory and log beside `data_directory`.
    pub fn new(program: &Path, data_directory: &Path, transport: &str) -> Self {
        Self {
            program: program.into(),
            arguments: ["node", "--transport", transport].map(String::from).into(),
            data_directory: data_directory.into(),
            state_directory: data_directory.with_added_extension("state"),
            log_path: data_directory.with_added_extension("log"),
        }
    }
}

/// A running node. It is killed when this value is dropped, and exits when the parent process ends.
pub struct NodeProcess {
    child: Child,
    client: Client,
}

impl NodeProcess {
    /// Starts a node and waits until it serves its API.
    pub async fn spawn(launch: &NodeLaunch) -> Result<Self> {
        let mut child = Command::new(&launch.program)
            .args(&launch.arguments)
            .arg("--data-dir")
            .arg(&launch.data_directory)
            .arg("--state-dir")
            .arg(&launch.state_directory)
            .arg("--supervised")
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(File::options().create(true).append(true).open(&launch.log_path)?)
            // Ctrl-C reaches only the parent, and the kernel sends SIGHUP to a paused node whose parent has ended.
            .process_group(0)
            .kill_on_drop(true)
            .spawn()?;
        let mut lines = BufReader::new(child.stdout.take().expect("standard output is piped")).lines();
        match timeout(STARTUP_TIMEOUT, lines.next_line()).await {
            Ok(Ok(Some(_))) => Ok(Self { child, client: Client::connect(&launch.data_directory)? }),
            Ok(Err(error)) => Err(error.into()),
            Ok(Ok(None)) => {
                let exit_status = child.wait().await?;
                let log = fs::read_to_string(&launch.log_path)?;
                Err(Error::Startup(format!("{} ({exit_status})", log.lines().last().unwrap_or_default())))
            }
            Err(_) => Err(Error::Startup(format!("timed out after {STARTUP_TIMEOUT:?}"))),
        }
    }

    /// The client of this run of the node.
    pub fn client(&self) -> &Client {
        &self.client
    }

    /// Returns the process id, or `None` once the exit has been observed.
    pub fn get_pid(&self) -> Option<u32> {
        self.child.id()
    }

    /// Returns the exit status if the process has ended.
    pub fn poll_exit(&mut self) -> io::Result<Option<ExitStatus>> {
        self.child.try_wait()
    }

    /// Sends SIGSTOP.
    pub fn pause(&self) -> io::Result<()> {
        self.send_signal(Signal::SIGSTOP)
    }

    /// Sends SIGCONT.
    pub fn resume(&self) -> io::Result<()> {
        self.send_signal(Signal::SIGCONT)
    }

    /// Sends SIGKILL and waits for the exit.
    pub async fn kill(&mut self) -> io::Result<()> {
        self.child.kill().await
    }

    /// Closes the node's standard input, on which it exits without notice to its groups, and waits for the exit.
    pub async fn stop(&mut self) -> io::Result<ExitStatus> {
        self.child.stdin = None;
        self.resume()?;
        timeout(SHUTDOWN_TIMEOUT, self.child.wait()).await?
    }

    fn send_signal(&self, signal: Signal) -> io::Result<()> {
        self.get_pid().map_or(Ok(()), |pid| Ok(signal::kill(Pid::from_raw(pid.cast_signed()), signal)?))
    }
}
