//! A dishonest member as a process, with the same HTTP API as `huddle node`.

use std::path::PathBuf;

use anyhow::Result;
use huddle_cli::daemon::{DaemonOptions, serve_node};
use huddle_node::{Node, NodeConfig, TransportConfig};
use tokio::signal::unix::{SignalKind, signal};

use super::create_attack;
use crate::scenario::Behavior;

/// Runs a node that is honest until it receives SIGUSR1
#[derive(clap::Args)]
pub struct DishonestNode {
    #[arg(long)]
    behavior: Behavior,
    #[arg(long)]
    transport: TransportConfig,
    #[arg(long = "data-dir")]
    data_directory: PathBuf,
    #[arg(long = "state-dir")]
    state_directory: Option<PathBuf>,
    #[command(flatten)]
    daemon: DaemonOptions,
}

impl DishonestNode {
    /// Serves the node's API until the process is asked to stop.
    #[tokio::main(worker_threads = 1)]
    pub async fn run_daemon(self) -> Result<()> {
        self.daemon.install_logger();
        let mut attack_signal = signal(SignalKind::user_defined1())?;
        let config = NodeConfig { state_directory: self.state_directory, ..NodeConfig::new(&self.data_directory) };
        let node = Node::open(config, self.transport.open()?)?;
        let start_attacks = async {
            while attack_signal.recv().await.is_some() {
                for group in node.list_groups() {
                    group.update(|engine, now| {
                        engine.set_hook(now, create_attack(self.behavior));
                        Ok(())
                    })?;
                }
            }
            Ok(())
        };
        tokio::select! {
            result = serve_node(node.clone(), &self.data_directory, &self.daemon) => result,
            result = start_attacks => result,
        }
    }
}
