//! Checks an upgraded store against the other voters, if it has no counter that tells it from its backup.
//!
//! Such a voter signs no event until a quorum has answered that it knows of no later event under its id. Enough of those
//! must have their own stores that every quorum which could have continued the group includes one.

use std::collections::BTreeMap;

use huddle_link::Recipient;
use huddle_types::{EventId, GroupId, Hash, Instant, PublicKey, Signature};
use rand::RngExt;

use super::Engine;
use crate::Result;
use crate::message::{Message, StoreReport};

/// A report names up to every voter, so it is sent less often than the announcement of a renewal by this factor.
const INTERVAL_FACTOR: u32 = 3;

#[derive(Default)]
pub(super) struct StoreCheck {
    /// This run's request. An approval of its salt cannot be a replay.
    request: Option<(EventId, [u8; 8])>,
    /// The voters that have approved it, each with whether it has its own store.
    approvals: BTreeMap<PublicKey, bool>,
    /// The other voters' requests since the last report.
    requests: BTreeMap<PublicKey, (EventId, [u8; 8])>,
    next_report_at: Instant,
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

    pub(super) fn handle_store_report(&mut self, report: &StoreReport, signature: &Signature) {
        let (roster, digest) = (self.ledger.roster(), hash_report(self.ledger.group(), report));
        let is_voter = |key| roster.find_voter_by_key(key).is_some();
        if report.key == self.key
            || !is_voter(&report.key)
            || !is_voter(&self.key)
            || !self.verifier.verify(&report.key, &digest, signature)
        {
            return;
        }
        let check = &mut self.store_check;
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

    /// Returns whether the voter of `id` is in the roster, and this node holds no later event of it.
    fn is_last_known_event(&self, id: EventId) -> bool {
        self.ledger.roster().find_voter(id.voter).is_some()
            && self.get_ordered_sequence(id.voter) <= id.sequence
            && !self.consensus.iter_live_events().any(|event| event.id().voter == id.voter && event.id() > id)
    }

    pub(super) fn send_store_report(&mut self) {
        let voter = self.creator.voter.filter(|_| self.signer.is_unconfirmed() && !self.ledger.is_closed());
        let last_event = voter.map(|voter| self.get_last_event_id(voter));
        if last_event != self.store_check.request.map(|(id, _)| id) {
            self.store_check.request = last_event.map(|id| (id, self.rng.random()));
            self.store_check.approvals.clear();
        }
        let is_needed = voter.is_some() || !self.store_check.requests.is_empty();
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
        if self.ledger.roster().voters.len() > 1 {
            let signature = self.secret_key.sign(&hash_report(self.ledger.group(), &report));
            self.send_message(Recipient::All, &Message::StoreReport(Box::new(report), signature));
        }
    }
}
