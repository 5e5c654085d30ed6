//! Runs the operator's collector on a transport of its own, with no node.

mod register;

use std::cell::Cell;
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use huddle_collector::{Collector, Report, has_granted_secret, is_collection_frame};
use huddle_node::TransportConfig;
use huddle_node::transport::NextRead;
use huddle_types::{BlockList, Challenge, CollectorIdentity, GroupId, Instant, Medium, PublicKey, Transmit};

use self::register::Register;
use super::blocks::decode_block_list;
use super::context::Context;
use super::files::{read_file, read_secret_argument};
use super::issuer::parse_id;
use super::output::{Unsuccessful, build_error};
use super::settle::inputs::read_vendors;
use crate::signal::StopSignals;

/// What a node assumes of a channel that it has not measured.
const DEFAULT_BITRATE_BPS: NonZeroU64 = NonZeroU64::new(1_000_000).unwrap();
/// At the defaults of the radio, a hello or its offer is lost 36% of the time, so 10 miss one device in 27,000.
const DEFAULT_IDLE_TIMEOUT_S: u64 = 10;
const MAX_QUEUED_FRAMES: usize = 4096;

/// Fetch the statement of each stall in radio range, and deliver the list of blocked tickets
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  \
    huddle collect huddle-collector:... --output statements --vendors vendors.csv --blocks blocks.bin\n  \
    huddle collect - --output statements --challenge huddle-challenge:... --idle-timeout 600 < collector.txt\n\n\
    Ctrl-C ends it early. The exit status is 3 if no stall answered, or a device failed, lacks blocks or went out of range.")]
pub struct CollectCommand {
    /// The text from `huddle issuer collector`, or - to read it from standard input
    collector: String,
    /// The directory for the statements and for collected.csv, which lists when each stall was last seen
    #[arg(long = "output", value_name = "DIRECTORY")]
    output_directory: PathBuf,
    /// The file from `huddle issuer block-list`
    #[arg(long = "blocks", value_name = "FILE")]
    blocks_file: Option<PathBuf>,
    /// The text from `huddle issuer challenge`, which each statement then signs [default: a new one]
    #[arg(long, value_name = "TEXT")]
    challenge: Option<Challenge>,
    /// A file from `huddle issuer vendor --csv`, so that vendors which were never seen are listed; may be repeated
    #[arg(long, value_name = "FILE")]
    vendors: Vec<PathBuf>,
    /// A voter's device that is lost, and so need not hold the list of --blocks; may be repeated
    #[arg(long = "lost-device", value_name = "KEY", value_parser = parse_id::<PublicKey>)]
    lost_devices: Vec<PublicKey>,
    /// End after this long with no device to collect from
    #[arg(long = "idle-timeout", default_value_t = DEFAULT_IDLE_TIMEOUT_S, value_name = "SECONDS")]
    idle_timeout_s: u64,
    /// multicast[:GROUP:PORT[@INTERFACE_IP]] or radio:HOST:PORT[#STATION]
    #[arg(long, env = "HUDDLE_TRANSPORT", default_value = "multicast")]
    transport: TransportConfig,
    /// The network's multicast rate in bit/s, of which the collector uses half [default: 1000000]
    #[arg(long, value_name = "BITRATE")]
    multicast_rate_bps: Option<NonZeroU64>,
}

impl CollectCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let identity: CollectorIdentity =
            read_secret_argument(self.collector)?.parse().map_err(|error| build_error("invalid_argument", error))?;
        let cause = "the collector's secret does not fit its grant; create another with `huddle issuer collector`";
        ensure!(has_granted_secret(&identity), build_error("invalid_argument", cause));
        let issuer = identity.grant.issuer;
        let blocks = match &self.blocks_file {
            Some(path) => decode_block_list(path, &read_file(path)?, Some(issuer))?,
            None => BlockList::default(),
        };
        let (vendors, challenge) = (
            read_vendors(&self.vendors, Some(issuer))?,
            self.challenge.unwrap_or(Challenge::from_nonce(rand::random())),
        );
        let mut register = Register::open(self.output_directory, issuer, challenge, &blocks, &self.lost_devices)?;
        let broadcast_error =
            || build_error("invalid_argument", "--transport must broadcast frames of at least 150 bytes");
        ensure!(!matches!(self.transport, TransportConfig::Unicast { .. }), broadcast_error());
        let transport = self.transport.open_with_multicast_rate(self.multicast_rate_bps)?;
        let properties = transport.get_properties();
        let channel = (properties.max_payload_bytes, transport.get_bitrate_bps().unwrap_or(DEFAULT_BITRATE_BPS));
        let collector = Collector::new(identity, (blocks, challenge), rand::random(), channel);
        let mut collector = collector.filter(|_| properties.medium == Medium::Broadcast).ok_or_else(broadcast_error)?;

        let (sender, mut receiver) = tokio::sync::mpsc::channel(MAX_QUEUED_FRAMES);
        let receiving_transport = transport.clone();
        std::thread::Builder::new().name("huddle-receive".into()).spawn(move || {
            receiving_transport.receive_frames(&mut |frames| {
                // The exchange tolerates the loss of a frame.
                for frame in frames.iter().filter(|frame| is_collection_frame(frame.payload)) {
                    _ = sender.try_send((frame.source, frame.payload.to_vec()));
                }
                NextRead::Blocking
            });
        })?;
        let send_frames = |transmits: Vec<Transmit>| {
            transmits.iter().for_each(|each| _ = transport.send_frame(GroupId([0; 32]), each))
        };
        let (start, mut signals) = (Cell::new(std::time::Instant::now()), StopSignals::install()?);
        let read_clock = || Instant::default() + start.get().elapsed();
        let (mut active_at, idle_timeout) = (read_clock(), Duration::from_secs(self.idle_timeout_s));
        while read_clock() < active_at + idle_timeout {
            send_frames(collector.handle_timeout(read_clock()));
            let frame = tokio::time::timeout(collector.get_deadline() - read_clock(), receiver.recv());
            let Some(frame) = signals.run_until_signal(frame).await else { break };
            if let Ok(frame) = frame {
                let (source, payload) = frame.context("the transport has closed")?;
                let (transmits, report) = collector.handle_frame(read_clock(), source, &payload);
                send_frames(transmits);
                match report {
                    Some(Report::Statement { file, missing_block_count, has_stored_blocks }) => {
                        // No device is polled meanwhile, so the clock stops.
                        let paused_at = std::time::Instant::now();
                        if let Some(statement) = register.save_statement(&file)? {
                            collector.confirm_statement();
                            register.add_statement(&statement, missing_block_count, has_stored_blocks)?;
                        }
                        start.set(start.get() + paused_at.elapsed());
                    }
                    Some(Report::Failure(reason)) => register.add_problem(format!("a device answered {reason:?}")),
                    None => {}
                }
            }
            if collector.count_active_devices(read_clock()) > 0 {
                active_at = read_clock();
            }
        }
        transport.close();
        if let count @ 1.. = collector.count_unfinished_devices() {
            register.add_problem(format!("{count} device(s) did not finish; collect again in their range"));
        }
        let summary = register.into_summary(vendors);
        context.output.print_value(&summary, summary.describe())?;
        if summary.problems.is_empty() { Ok(()) } else { Err(Unsuccessful::Rejected.into()) }
    }
}
