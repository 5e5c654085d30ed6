//! Commands that run until they are stopped.

use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::path::PathBuf;

use anyhow::{Context as _, Result};
use huddle_node::{Node, NodeConfig, TransportConfig};
use huddle_radio::{Emulator, RadioConfig};
use huddle_types::Medium;
use serde_json::json;

use super::context::Context;
use crate::daemon::{DaemonOptions, serve_node};
use crate::signal::StopSignals;

/// Run this device's node, with its HTTP API and wallet page
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  huddle node\n  huddle node --data-dir ./ann --transport radio:127.0.0.1:7287")]
pub struct NodeCommand {
    #[arg(long, env = "HUDDLE_TRANSPORT", default_value = "multicast")]
    #[arg(help = "multicast[:GROUP:PORT[@INTERFACE_IP]], unicast[:IP:PORT] or radio:HOST:PORT[#STATION]")]
    transport: TransportConfig,
    /// The network's multicast rate in bit/s, which groups assume until they have measured it [default: 1000000]
    #[arg(long, value_name = "BITRATE")]
    multicast_rate_bps: Option<NonZeroU64>,
    /// Directory that backups leave out, for the counters that detect a restored data directory
    /// [default: ~/.local/state/huddle]
    #[arg(long = "state-dir", env = "HUDDLE_STATE_DIR", value_name = "DIRECTORY")]
    state_directory: Option<PathBuf>,
    /// Limit on the size of all groups' files
    #[arg(long, default_value_t = NodeConfig::DEFAULT_QUOTA_BYTES, value_name = "BYTES")]
    quota_bytes: u64,
    #[command(flatten)]
    daemon: DaemonOptions,
}

impl NodeCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        self.daemon.install_logger();
        let data_directory = context.get_data_directory()?;
        let config = NodeConfig {
            quota_bytes: self.quota_bytes,
            state_directory: self.state_directory,
            ..NodeConfig::new(&data_directory)
        };
        let transport = self.transport.open_with_multicast_rate(self.multicast_rate_bps)?;
        serve_node(Node::open(config, transport)?, &data_directory, &self.daemon).await
    }
}

/// Run the radio emulator, which delays, drops and delivers the frames of nodes
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  huddle radio\n  huddle radio --listen 0.0.0.0:7287 --loss 0.4 --bitrate-bps 250000"
)]
pub struct RadioCommand {
    /// The UDP address to which nodes send
    #[arg(long, default_value = "127.0.0.1:7287", value_name = "ADDRESS")]
    listen: SocketAddr,
    /// Seed of the losses and delays [default: random]
    #[arg(long)]
    seed: Option<u64>,
    #[command(flatten)]
    radio: RadioOptions,
}

impl RadioCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let mut signals = StopSignals::install()?;
        let emulator = self.radio.start_emulator(self.listen, self.seed.unwrap_or_else(rand::random))?;
        let address = emulator.get_address();
        let text = format!("Listening on {address}. Connect with `huddle node --transport radio:{address}`.");
        context.output.print_value(&json!({ "address": address }), text)?;
        signals.wait_for_signal().await;
        let statistics = emulator.get_statistics();
        let (sent, lost, malformed) =
            (statistics.radio.total.frame_count, statistics.radio.lost_count, statistics.rejected_count);
        let summary = json!({ "frame_count": sent, "lost_count": lost, "rejected_count": malformed });
        context.output.print_value(
            &summary,
            format!("{sent} frames sent, {lost} receptions lost, {malformed} datagrams rejected."),
        )
    }
}

#[derive(clap::Args)]
#[command(next_help_heading = "Radio")]
pub struct RadioOptions {
    /// broadcast, unicast or shared_unicast
    #[arg(long, default_value = "broadcast", value_parser = |text: &str| serde_plain::from_str::<Medium>(text))]
    medium: Medium,
    /// The channel's bitrate
    #[arg(long, default_value_t = RadioConfig::default().bitrate_bps)]
    bitrate_bps: u64,
    /// The probability that a receiver misses a frame
    #[arg(long, default_value_t = RadioConfig::default().loss)]
    loss: f64,
    /// The mean length of a receiver's outage; 0 makes losses independent
    #[arg(long, default_value_t = RadioConfig::default().loss_burst_ms)]
    loss_burst_ms: f64,
    /// The one-way delay
    #[arg(long, default_value_t = RadioConfig::default().latency_ms)]
    latency_ms: f64,
    /// The largest extra delay per receiver
    #[arg(long, default_value_t = RadioConfig::default().jitter_ms)]
    jitter_ms: f64,
    /// Larger frames are dropped
    #[arg(long, default_value_t = RadioConfig::default().max_payload_bytes)]
    max_payload_bytes: usize,
}

impl RadioOptions {
    pub fn start_emulator(&self, address: SocketAddr, seed: u64) -> Result<Emulator> {
        let Self { medium, bitrate_bps, loss, loss_burst_ms, latency_ms, jitter_ms, max_payload_bytes } = *self;
        let defaults = RadioConfig::default();
        let config = RadioConfig {
            medium,
            bitrate_bps,
            loss,
            loss_burst_ms,
            latency_ms,
            jitter_ms,
            max_payload_bytes,
            ..defaults
        };
        Emulator::start(address, config, seed).with_context(|| format!("cannot start the radio emulator on {address}"))
    }
}

impl std::fmt::Display for RadioOptions {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (bitrate_mbps, loss_percent) = (self.bitrate_bps as f64 / 1e6, self.loss * 100.0);
        write!(formatter, "{bitrate_mbps} Mbit/s, {loss_percent:.0}% loss, {} ms latency", self.latency_ms)
    }
}
