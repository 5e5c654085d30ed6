//! The demo's final check: every payment has an outcome, and all members hold the same log and balances.

use std::collections::BTreeSet;
use std::fmt;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use huddle_engine::{LogHead, Phase, Status, SubmissionState};
use serde::Serialize;

use super::group::{DemoGroup, Member};
use super::tracker::Totals;

const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The result of a check that passed.
#[derive(Serialize)]
pub struct Report {
    member_count: usize,
    log_head: LogHead,
    payments: Totals,
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { member_count, log_head: LogHead { length, root }, payments } = self;
        writeln!(formatter, "Automatic payments: {payments}.")?;
        write!(formatter, "Check passed: all {member_count} logs agree ({length} entries, root {root:.16}).")
    }
}

/// Heals the radio, wakes every member, and waits until they agree.
pub async fn check_group(group: &DemoGroup) -> Result<Report> {
    group.set_partition(BTreeSet::new());
    let deadline = Instant::now() + CONVERGENCE_TIMEOUT;
    loop {
        let statuses = try_join_all(group.members.iter().map(wake_member)).await?;
        match check_convergence(group, &statuses).await {
            Ok(log_head) => {
                return Ok(Report {
                    member_count: statuses.len(),
                    log_head,
                    payments: group.tracker.lock().get_totals(),
                });
            }
            Err(error) if Instant::now() > deadline => {
                return Err(error.context(format!("check failed after {CONVERGENCE_TIMEOUT:?}")));
            }
            Err(_) => tokio::time::sleep(POLL_INTERVAL).await,
        }
    }
}

async fn wake_member(member: &Member) -> Result<Status> {
    let status = member.client.get_status().await?;
    match (&status.fault, status.phase) {
        (Some(fault), _) => bail!("{}'s node has halted: {}", member.name, fault.message),
        (None, Phase::Suspending | Phase::Asleep) => Ok(member.client.wake().await?),
        _ => Ok(status),
    }
}

async fn check_convergence(group: &DemoGroup, statuses: &[Status]) -> Result<LogHead> {
    check_payments(group).await?;
    let members = || group.members.iter().zip(statuses);
    let (reference, Status { log_head, .. }) =
        members().max_by_key(|(_, status)| status.log_head.length).context("no members")?;
    let expected_balances = list_balances(reference).await?;
    for (member, status) in members() {
        let name = &member.name;
        ensure!(status.pending_count == 0, "{name} has {} pending submissions", status.pending_count);
        let expected_head = if status.phase == Phase::Left {
            reference.client.get_log_head(Some(status.log_head.length)).await?
        } else {
            ensure!(
                list_balances(member).await? == expected_balances,
                "{name} and {} report different balances",
                reference.name
            );
            *log_head
        };
        ensure!(
            status.log_head == expected_head,
            "{name} has {:?}, but {} has {expected_head:?}",
            status.log_head,
            reference.name
        );
    }
    Ok(*log_head)
}

async fn list_balances(member: &Member) -> Result<Vec<(u32, i64)>> {
    Ok(member.client.list_members().await?.iter().map(|account| (account.id, account.balance)).collect())
}

async fn check_payments(group: &DemoGroup) -> Result<()> {
    let pending_payments = group.tracker.lock().list_pending_payments();
    for (id, payment) in pending_payments {
        let payer = &group.members[payment.payer_index];
        // A payment that was pending when the group dissolved has an outcome but no entry.
        let state = payer.client.get_submission(&id, Default::default()).await?.state;
        ensure!(state == SubmissionState::Failed, "payment {id} by {} is not final at both ends", payer.name);
        group.tracker.lock().record_rejection(&id);
    }
    Ok(())
}
