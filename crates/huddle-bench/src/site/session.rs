//! The client of one member of one group, for one run of its process.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use huddle_api::{Client, EntryQuery, GroupClient, JoinRequest, Order, Scope, StreamQuery, Update, WaitQuery};
use huddle_engine::{EntryKind, EntryResult, EntryView, Phase, Request, SubmissionId};
use huddle_types::{Hash, Invite};
use tokio::task::JoinSet;

use super::journal::{FinalEntry, Observation, Record};
use super::plan::{GroupKind, Membership};
use super::result::Audit;
use super::shard::{LocalGroup, Shard};
use super::submission::{RETRY_INTERVAL, describe_state, retry_call, submit_payment};

/// An entry that the node's history holds must reach an open stream within this time.
const STREAM_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub(super) struct Session {
    shard: Arc<Shard>,
    pub member: Membership,
    node: Client,
    client: GroupClient,
}

fn create_transfer_id(index: usize) -> SubmissionId {
    format!("t{index}").parse().expect("the id is valid")
}

impl Session {
    pub fn new(shard: Arc<Shard>, member: Membership, node: &Client) -> Self {
        Self { client: node.select_group(shard.groups[&member.group].id), node: node.clone(), shard, member }
    }

    /// Does the member's part of the plan from now on. Every step is idempotent, so that a restart repeats none.
    /// Returns only if the node fails.
    pub async fn follow_plan(self) -> Result<()> {
        self.shard.sleep_until(self.member.join_s).await;
        if self.client.get_status().await.is_err() {
            let LocalGroup { id, invite, .. } = self.get_group();
            let invite =
                Invite { secret: Some(self.shard.plan.derive_invite_secret(*id, self.member)), ..invite.clone() };
            let request = JoinRequest { invite: invite.to_string(), name: format!("d{}", self.member.device) };
            self.node.join_group(&request).await?;
        }
        let send_requests = async { Ok(tokio::join!(self.manage_membership(), self.submit_transfers())) };
        tokio::try_join!(self.record_updates(), send_requests).map(drop)
    }

    /// Returns the number of datagrams that the member has sent and received in its group.
    pub async fn count_frames(&self) -> Result<u64> {
        let counters = self.client.get_metrics().await?.counters;
        Ok(["link_sent_count", "link_received_count"].iter().filter_map(|&name| counters.get(name)).sum())
    }

    /// Reads the member's final state, and checks that the node still holds what it reported during the run.
    pub async fn audit_member(&self) -> Result<Audit> {
        let (heads, pending_transfers) =
            self.shard.journal.read_history(self.member.group, self.member.device, |history| {
                (history.heads.clone(), history.list_pending_transfers().collect::<Vec<_>>())
            });
        let status = self.client.get_status().await?;
        let mut violations = Vec::from_iter(self.wait_for_stream().await?);
        for head in heads {
            // The root of a prefix that ends in a gap is unavailable.
            let is_changed = self.client.get_log_head(Some(head.length)).await.is_ok_and(|prefix| prefix != head);
            if is_changed || (status.is_current && head.length > status.log_head.length) {
                violations.push(format!("P1: the log no longer starts with its first {} entries", head.length));
            }
        }
        for index in pending_transfers {
            let submission = self.client.get_submission(&create_transfer_id(index), WaitQuery::default()).await;
            let Membership { group, device, .. } = self.member;
            let (is_accepted, _) =
                self.shard.journal.read_history(group, device, |history| history.find_transfer(index));
            if let Ok(view) = &submission {
                self.record_observation(Observation::LastState(index, describe_state(view)));
                let latency_ms = self.shard.measure_latency_ms(self.get_group().schedule.transfers[index].time_s);
                self.record_observation(Observation::Accepted(index, latency_ms));
            } else if is_accepted && submission.is_err_and(|error| error.get_code() == "unknown_submission") {
                violations.push(format!("P6: the acknowledged transfer {index} is lost"));
            }
        }
        let is_stall = self.shard.plan.groups[self.member.group].kind == GroupKind::Stall;
        // Only the founder holds the vendor's key.
        let challenge = (is_stall && self.is_founder()).then_some(super::settlement::CHALLENGE);
        let export =
            if self.is_statement_source() { Some(self.client.export_statement_file(challenge).await) } else { None };
        Ok(Audit {
            phase: status.phase,
            head: status.log_head,
            has_gap: status.missing_entry_count > 0,
            observed_since_s: self.shard.started_s,
            export_error: export.as_ref().and_then(|result| Some(result.as_ref().err()?.to_string())),
            statement: export.and_then(Result::ok),
            violations,
        })
    }

    /// Waits until the stream has delivered the node's whole history, so that the member's entries cover any status
    /// that was read before. Returns a violation if it does not.
    async fn wait_for_stream(&self) -> Result<Option<String>> {
        let query = EntryQuery { scope: Scope::Own, order: Order::Descending, cursor: None, limit: Some(1) };
        let Some(newest) = self.client.read_entries(query).await?.entries.pop() else { return Ok(None) };
        let deadline = Instant::now() + STREAM_TIMEOUT;
        while !self
            .shard
            .journal
            .read_history(self.member.group, self.member.device, |history| history.has_entry(newest.position))
        {
            if Instant::now() > deadline {
                // The stream of a node that has failed meanwhile is no evidence.
                self.client.get_status().await?;
                return Ok(Some(format!("P1: its stream omits the entry at position {}", newest.position)));
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
        Ok(None)
    }

    /// Returns whether this member exports the group's statement. All staff of a stall do. In another group it is one that
    /// stays to the end, on a random shard among those that may run emulators: a test that loses machines spares those.
    fn is_statement_source(&self) -> bool {
        let Shard { plan, placement, .. } = &*self.shard;
        let reliable = plan.groups[self.member.group].members.iter().filter(|member| {
            let device = &plan.devices[member.device];
            let is_always_up = device.uptimes[0].interval_s.end >= plan.scenario.get_end_s();
            is_always_up && device.behavior.is_none() && member.leave_s.is_none()
        });
        let source = reliable.min_by_key(|member| {
            let shard = placement.devices[&member.device].shard;
            (shard % plan.scenario.radio_shard_stride, Hash::compute("site statement", &(member.group, shard)).0)
        });
        plan.groups[self.member.group].kind == GroupKind::Stall
            || source.is_some_and(|member| member.device == self.member.device)
    }

    fn is_founder(&self) -> bool {
        self.shard.plan.groups[self.member.group].members[0].device == self.member.device
    }

    async fn manage_membership(&self) {
        let plan = &self.shard.plan;
        let parse_id = |text: &str| text.parse().expect("the id is valid");
        if plan.groups[self.member.group].kind == GroupKind::Peak {
            self.submit_request(parse_id("top-up"), plan.derive_top_up(self.get_group().id, self.member.device)).await;
        }
        if let Some(leave_s) = self.member.leave_s {
            self.shard.sleep_until(leave_s).await;
            retry_call(|| self.client.leave()).await;
        } else {
            // The other members' votes close a group whose founder is lost.
            let delay_s = if self.is_founder() { 0.0 } else { plan.scenario.drain_s };
            self.shard.sleep_until(plan.groups[self.member.group].close_s + delay_s).await;
            self.submit_request(parse_id("dissolve"), Request::Dissolve {}).await;
        }
    }

    async fn submit_transfers(&self) {
        let mut submissions = JoinSet::new();
        for (index, transfer) in self.get_group().schedule.transfers.iter().enumerate() {
            if !self.shard.is_submission_due(self.member.group, self.member.device, index) {
                continue;
            }
            self.shard.sleep_until(transfer.time_s).await;
            let payee = self.get_group().keys[&transfer.payee];
            let request = Request::Transfer { payee, amount: transfer.amount, reference: String::new() };
            let (session, id, time_s) = (self.clone(), create_transfer_id(index), transfer.time_s);
            submissions.spawn(async move {
                let measure_latency_ms = || session.shard.measure_latency_ms(time_s);
                let call = || session.client.submit(&id, &request);
                submit_payment(index, call, measure_latency_ms, |each| session.record_observation(each)).await;
            });
            while submissions.try_join_next().is_some() {}
        }
        submissions.join_all().await;
    }

    async fn submit_request(&self, id: SubmissionId, request: Request) {
        retry_call(|| self.client.submit(&id, &request)).await;
    }

    /// Reads the history from its start, so that what the node reported before a restart is compared again.
    async fn record_updates(&self) -> Result<()> {
        let mut stream = self.client.stream_updates(StreamQuery::default()).await?;
        let mut has_joined = false;
        loop {
            match stream.read_update().await? {
                Update::Status(status) => {
                    let now_s = self.shard.read_clock_s();
                    if status.is_current && status.phase != Phase::Joining {
                        if !std::mem::replace(&mut has_joined, true) {
                            self.record_observation(Observation::Joined(now_s));
                        }
                        self.record_observation(Observation::Head(status.log_head));
                    }
                    if status.phase == Phase::Dissolved {
                        self.record_observation(Observation::Dissolved(now_s));
                    }
                }
                Update::Entry(entry) => self.record_observation(Observation::Final(self.describe_entry(&entry))),
                _ => {}
            }
        }
    }

    fn describe_entry(&self, entry: &EntryView) -> FinalEntry {
        let (group, now_s) = (self.get_group(), self.shard.read_clock_s());
        let [payer, payee] = [&entry.account, &entry.counterparty].map(|label| group.find_device(label.as_ref()?.key?));
        let amount = entry.amount.unwrap_or(0);
        let balance_change = match (entry.result, entry.kind) {
            (EntryResult::Applied, EntryKind::Transfer) if payer == Some(self.member.device) => -amount.cast_signed(),
            (EntryResult::Applied, EntryKind::Transfer | EntryKind::Deposit) => amount.cast_signed(),
            _ => 0,
        };
        let transfer =
            payer.zip(payee).and_then(|(payer, payee)| group.schedule.find_transfer(payer, payee, amount, now_s));
        let scheduled_s = transfer.map(|index| group.schedule.transfers[index].time_s);
        let latency_ms = scheduled_s
            .filter(|&time_s| time_s >= self.shard.started_s)
            .map(|time_s| self.shard.measure_latency_ms(time_s));
        FinalEntry { position: entry.position, balance_change, transfer, latency_ms }
    }

    fn record_observation(&self, observation: Observation) {
        let Membership { group, device, .. } = self.member;
        self.shard.journal.append_record(Record::Member { group, device, observation });
    }

    fn get_group(&self) -> &LocalGroup {
        &self.shard.groups[&self.member.group]
    }
}
