//! `huddle demo`: a group of node processes that pay each other over the radio emulator.

mod check;
mod dashboard;
mod formation;
mod group;
mod load;
mod progress;
mod tracker;

use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::{join_all, try_join_all};
use huddle_api::NodeProcess;

use self::check::Report;
use self::group::DemoGroup;
use self::progress::Progress;
use crate::command::RadioOptions;
use crate::server::LoopbackServer;
use crate::signal::StopSignals;

const MAX_PAYMENTS_PER_S: u16 = 2000;

/// Start a group of node processes on an emulated radio, pay between them, and check that their logs agree
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  huddle demo
  huddle demo --duration 3600 --rate 0    Try the wallets, with no automatic payments
  huddle demo --members 80 --rate 150     A full group at peak load

Ctrl-C stops the payments early and runs the check. The exit status is 0 only if the check passed.")]
pub struct DemoCommand {
    /// The number of node processes
    #[arg(long, default_value_t = 8, value_name = "COUNT", value_parser = clap::value_parser!(u8).range(2..=80))]
    members: u8,
    /// How long the group runs once it has formed
    #[arg(long, default_value_t = 30, value_name = "SECONDS")]
    duration: u32,
    /// Automatic payments per second in the whole group [default: one per member]
    #[arg(long, value_parser = clap::value_parser!(u16).range(..=i64::from(MAX_PAYMENTS_PER_S)))]
    rate: Option<u16>,
    /// Port of the live page on 127.0.0.1; 0 picks a free one
    #[arg(long, default_value_t = 0)]
    port: u16,
    #[command(flatten)]
    radio: RadioOptions,
}

impl DemoCommand {
    /// Runs the demo, with progress on standard error. It succeeds only if the check passed.
    pub async fn run(self) -> Result<Report> {
        let signals = StopSignals::install()?;
        let directory = tempfile::Builder::new().prefix("huddle-demo-").tempdir()?;
        let mut processes = Vec::new();
        let result = self.run_stages(signals, directory.path(), &mut processes).await;
        // The nodes must be gone before their data directories are removed.
        join_all(processes.iter_mut().map(NodeProcess::kill)).await;
        directory.close().context("cannot remove the demo's data directories")?;
        result
    }

    async fn run_stages(
        &self,
        mut signals: StopSignals,
        directory: &Path,
        processes: &mut Vec<NodeProcess>,
    ) -> Result<Report> {
        let progress = Progress::new();
        let emulator = self.radio.start_emulator(SocketAddr::from((Ipv4Addr::LOCALHOST, 0)), rand::random())?;
        progress.print_line(&format!("Starting {} node processes on an emulated radio: {}.", self.members, self.radio));
        let formation = async {
            formation::spawn_nodes(&emulator, directory, self.members.into(), processes).await?;
            formation::form_group(processes, &progress).await
        };
        let members = signals.run_until_signal(formation).await.context("interrupted before the group formed")??;
        let group = Arc::new(DemoGroup::new(emulator, members, self.rate.unwrap_or(self.members.into())));
        let server = LoopbackServer::start(self.port, dashboard::build_site(group.clone())).await?;
        progress.print_links(&server.endpoint().get_page_url(), &group.members);

        let script = async {
            signals.run_until_signal(self.run_payments(&group, &progress)).await;
            progress.print_line("Waiting for pending payments, then comparing the logs.");
            signals.run_until_signal(check::check_group(&group)).await.context("interrupted during the check")?
        };
        tokio::select! {
            report = script => report,
            Err(error) = try_join_all(group.members.iter().map(|member| group.follow_entries(member))) => Err(error),
        }
    }

    async fn run_payments(&self, group: &Arc<DemoGroup>, progress: &Progress) {
        let report_progress = async {
            let mut ticks = tokio::time::interval(Duration::from_secs(1));
            ticks.tick().await;
            for elapsed_s in 1..=self.duration {
                let earlier = group.emulator.get_statistics().radio;
                ticks.tick().await;
                let airtime_ratio = group.emulator.get_statistics().radio.compute_airtime_ratio(&earlier);
                let mut tracker = group.tracker.lock();
                tracker.record_sample(airtime_ratio);
                let (totals, airtime) = (tracker.get_totals(), airtime_ratio * 100.0);
                progress.show_state(format!("{elapsed_s}/{} s: {totals}, airtime {airtime:.0}%", self.duration));
            }
        };
        tokio::select! {
            () = report_progress => {}
            () = load::generate_payments(group) => {}
        }
    }
}
