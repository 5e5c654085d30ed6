//! Checks an upgraded store against the other voters, if it has no counter that tells it from its backup.
//!
//! Such a voter signs no event until a quorum has answered that it knows of no later event under its id. Enough of those
//! must have their own stores that every quorum which could have continued the group includes one.
//!
//! A sole voter that has lost its id negotiates no renewal, so it tells the other members in the same report.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_link::{Recipient, Sender};
use huddle_types::{EventId, GroupId, Hash, Instant, PublicKey, Signature};
use rand::RngExt;

use super::Engine;
use crate::message::{Message, StoreReport};
use crate::{Notification, Result};

/// A report names up to every voter, so it is sent less often than the announcement of a renewal by this factor.
const INTERVAL_FACTOR: u32 = 3;
/// How long a sole voter's report of its lost store applies. It spans several reports.
const LOSS_REPORT_TIMEOUT: Duration = Duration::from_secs(30);

/// A sole voter's report of its lost store.
#[derive(Clone, Copy)]
struct LossReport {
    key: PublicKey,
    received_at: Instant,
    /// Whether it came from the address that is bound to the voter id.
    is_from_voter_address: bool,
}

#[derive(Default)]
pub(super) struct StoreCheck {
    /// This run's request. An approval of its salt cannot be a replay.
    request: Option<(EventId, [u8; 8])>,
    /// The voters that have approved it, each with whether it has its own store.
    approvals: BTreeMap<PublicKey, bool>,
    /// The other voters' requests since the last report.
    requests: BTreeMap<PublicKey, (EventId, [u8; 8])>,
    next_report_at: Instant,
    loss_report: Option<LossReport>,
    /// Whether [`Engine::find_lost_sole_voter`] found one in the last step.
    had_lost_sole_voter: bool,
}

fn hash_report(group: &GroupId, report: &StoreReport) -> Hash {
    Hash::compute("huddle/store-report", &(group, report))
}

fn hash_request(request: &(EventId, [u8; 8])) -> [u8; 8] {
    Hash::compute("huddle/store-request", request).truncate()
}

impl Engine {
    /// Records the user's statement that this store, which an earlier release wrote, is the member's latest copy. The only
    /// voter of a roster needs this to vote again. It has no effect on other stores, or on one that was found to be old.
    pub fn confirm_upgrade(&mut self, now: Instant) -> Result<()> {
        self.begin_call(now);
        if !self.signer.is_unconfirmed() {
            return Ok(());
        }
        self.confirm_store();
        self.sync_for_client(|_| ())
    }

    fn confirm_store(&mut self) {
        self.signer.confirm_store();
        (self.creator.is_rule_stale, self.lifecycle.is_outbox_stale) = (true, true);
        self.report.request_sync(self.now);
    }

    pub(super) fn handle_store_report(&mut self, sender: Sender, report: &StoreReport, signature: &Signature) {
        let (roster, digest) = (self.ledger.roster(), hash_report(self.ledger.group(), report));
        let is_voter = |key| roster.find_voter_by_key(key).is_some();
        if report.key == self.key
            || !is_voter(&report.key)
            || !is_voter(&self.key) && !self.is_only_renewal_key(&report.key)
            || !self.verifier.verify(&report.key, &digest, signature)
        {
            return;
        }
        let check = &mut self.store_check;
        if !is_voter(&self.key) {
            let neighbor = roster.find_voter_by_key(&report.key).and_then(|voter| self.gossip.find_neighbor(voter.id));
            let is_from_voter_address = neighbor.is_some_and(|(peer, _)| peer == sender.peer);
            let loss_report = LossReport { key: report.key, received_at: self.now, is_from_voter_address };
            check.loss_report = (!report.has_store).then_some(loss_report);
            return;
        }
        check.requests.extend(report.request.map(|request| (report.key, request)));
        let own_request = check.request.filter(|(id, _)| Some(id.voter) == self.creator.voter);
        if own_request.is_some_and(|request| report.approved_requests.contains(&hash_request(&request))) {
            check.approvals.insert(report.key, report.has_store);
            let intact_count = check.approvals.values().filter(|&&has_store| has_store).count();
            let quorum = roster.get_quorum();
            if check.approvals.len() + 1 >= quorum && intact_count > roster.voters.len() - quorum {
                self.confirm_store();
            }
        }
    }

    /// Returns the key of the only voter, if that is another member and has reported a lost store. The report may come from
    /// a copy of its store or be a replay, so it counts only while no other device gossips under the voter id, and the
    /// reporting device has signed no event since.
    pub(super) fn find_lost_sole_voter(&self) -> Option<PublicKey> {
        let LossReport { key, received_at, is_from_voter_address } = self.store_check.loss_report?;
        let has_signed =
            self.gossip.get_last_event_time(self.ledger.roster().find_voter_by_key(&key)?.id) > Some(received_at);
        let is_silent = self.is_gossip_silent() || is_from_voter_address && !has_signed;
        (self.now < received_at + LOSS_REPORT_TIMEOUT && self.is_only_renewal_key(&key) && is_silent).then_some(key)
    }

    /// Returns whether the voter of `id` is in the roster, and this node holds no later event of it.
    fn is_last_known_event(&self, id: EventId) -> bool {
        self.ledger.roster().find_voter(id.voter).is_some()
            && self.get_ordered_sequence(id.voter) <= id.sequence
            && !self.consensus.iter_live_events().any(|event| event.id().voter == id.voter && event.id() > id)
    }

    pub(super) fn send_store_report(&mut self) {
        let has_lost_sole_voter = self.find_lost_sole_voter().is_some();
        if std::mem::replace(&mut self.store_check.had_lost_sole_voter, has_lost_sole_voter) != has_lost_sole_voter {
            self.notifications.push_back(Notification::StatusChanged);
        }
        let voter = self.creator.voter.filter(|_| self.signer.is_unconfirmed() && !self.ledger.is_closed());
        let last_event = voter.map(|voter| self.get_last_event_id(voter));
        if last_event != self.store_check.request.map(|(id, _)| id) {
            self.store_check.request = last_event.map(|id| (id, self.rng.random()));
            self.store_check.approvals.clear();
        }
        let is_lost_sole_voter = self.has_lost_voter_id() && self.is_only_renewal_key(&self.key);
        let is_needed = voter.is_some() || is_lost_sole_voter || !self.store_check.requests.is_empty();
        if !is_needed || !self.check_timer(self.store_check.next_report_at) {
            return;
        }
        self.store_check.next_report_at = self.now + INTERVAL_FACTOR * self.get_announcement_interval();
        self.set_deadline(Some(self.store_check.next_report_at));
        if voter.is_some() {
            // A backup learns from a sync that its key has signed later events.
            self.catch_up.start(self.now);
        }
        let requests = std::mem::take(&mut self.store_check.requests).into_values();
        let approved = requests.filter(|(id, _)| self.is_last_known_event(*id));
        let report = StoreReport {
            key: self.key,
            request: self.store_check.request,
            approved_requests: approved.map(|request| hash_request(&request)).collect(),
            has_store: !self.has_lost_voter_id(),
        };
        if self.ledger.roster().voters.len() > 1 || is_lost_sole_voter {
            let signature = self.secret_key.sign(&hash_report(self.ledger.group(), &report));
            self.send_message(Recipient::All, &Message::StoreReport(Box::new(report), signature));
        }
    }
}
