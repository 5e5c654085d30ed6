//! Runs a node's HTTP API until the process is asked to stop.

use std::io::{self, IsTerminal};
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use huddle_api::{Endpoint, PublishedEndpoint};
use huddle_node::Node;
use tokio::sync::oneshot;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use crate::server::{self, LoopbackServer};
use crate::signal::StopSignals;

const PUBLISH_RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// Options of the HTTP server and the log.
#[derive(Clone, Debug, clap::Args)]
pub struct DaemonOptions {
    /// Port of the HTTP API on 127.0.0.1; 0 picks a free one
    #[arg(long, default_value_t = 0)]
    port: u16,
    /// Log filter, such as `debug` or `warn,huddle_engine=debug`
    #[arg(long, env = "HUDDLE_LOG", default_value = "info", value_name = "FILTER")]
    log: Targets,
    /// Format of the log on standard error
    #[arg(long, env = "HUDDLE_LOG_FORMAT", default_value = "text", value_name = "FORMAT")]
    log_format: LogFormat,
    /// Print `ready` once the API is up, and exit when standard input closes
    #[arg(long)]
    supervised: bool,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

impl DaemonOptions {
    /// Sends this process's log to standard error. Call it once, before opening the node.
    pub fn install_logger(&self) {
        let layer = tracing_subscriber::fmt::layer().with_writer(io::stderr).log_internal_errors(false);
        let layer = match self.log_format {
            LogFormat::Text => layer.with_ansi(io::stderr().is_terminal()).boxed(),
            LogFormat::Json => layer.json().flatten_event(true).boxed(),
        };
        tracing_subscriber::registry().with(layer).with(self.log.clone()).init();
    }
}

/// Serves the API of `node`, which is open on `data_directory`, and closes the node when the process is asked to stop.
///
/// On SIGINT or SIGTERM the node first gives its groups notice of sleep; a second signal skips that.
pub async fn serve_node(node: Node, data_directory: &Path, options: &DaemonOptions) -> anyhow::Result<()> {
    let mut signals = StopSignals::install()?;
    let server = LoopbackServer::start(options.port, server::build_node_site(node.clone())).await?;
    let mut _published = None;
    let serve_api = async {
        _published = Some(publish_endpoint(server.endpoint(), data_directory).await?);
        tracing::info!(url = server.endpoint().url, key = %node.get_public_key(), "serving the API");
        print_banner(server.endpoint(), options);
        std::future::pending().await
    };
    let run_until_exit = async {
        tokio::select! {
            biased;
            result = serve_api => result,
            result = wait_for_supervisor_exit(options) => result.context("cannot read standard input"),
        }
    };
    let result = signals.run_until_signal(run_until_exit).await;
    if result.is_none() {
        tracing::info!("giving notice of sleep before stopping");
        signals.run_until_signal(node.enter_background()).await;
    }
    node.close();
    server.drain_connections().await;
    result.unwrap_or(Ok(()))
}

/// Waits for space if the disk is full and no earlier run has reserved that of the endpoint's files.
async fn publish_endpoint(endpoint: &Endpoint, data_directory: &Path) -> anyhow::Result<PublishedEndpoint> {
    let mut has_warned = false;
    loop {
        match endpoint.publish(data_directory) {
            Err(error) if matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) => {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!(%error, "cannot write the API token file; the API starts once there is space");
                }
                tokio::time::sleep(PUBLISH_RETRY_INTERVAL).await;
            }
            result => return result.context("cannot write the API token file"),
        }
    }
}

fn print_banner(endpoint: &Endpoint, options: &DaemonOptions) {
    if options.supervised {
        println!("ready");
    } else if io::stdout().is_terminal() {
        // The link holds the token, so it must not reach a log file.
        println!("Wallet: {}", endpoint.get_page_url());
    }
}

async fn wait_for_supervisor_exit(options: &DaemonOptions) -> io::Result<()> {
    if !options.supervised {
        return std::future::pending().await;
    }
    // Tokio's own standard input would block the runtime's shutdown after a signal.
    let (sender, receiver) = oneshot::channel();
    std::thread::Builder::new().spawn(|| sender.send(io::copy(&mut io::stdin(), &mut io::sink())))?;
    receiver.await.map_err(io::Error::other)?.map(drop)
}
