//! Keeps and orders proofs of forks, and runs the other exchanges of evidence.

mod branches;
mod conflicts;
mod headers;
mod history;
mod stall_listing;
mod ticket_blocks;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use huddle_store::{Direction, Result as StoreResult};
use huddle_types::{AccountId, AccountStatus, Event, ForkProof, Genesis, Hash, Instant, Item, PublicKey};

use super::Engine;
use crate::ForkProofView;
use crate::tables::FORK_PROOFS;

/// Each proof ranks the voters. A holder submits it after this delay times the square root of its rank, so that most
/// proofs are sent once, and a sole holder's does not wait long.
const SUBMISSION_DELAY: Duration = Duration::from_millis(1500);
const RESUBMISSION_INTERVAL: Duration = Duration::from_secs(20);
const POSTPONEMENT: Duration = Duration::from_secs(40);

#[derive(Default)]
pub(super) struct Evidence {
    proofs: BTreeMap<PublicKey, ForkProof>,
    /// When to submit the proof of each key that may not be expelled yet.
    submit_at: BTreeMap<PublicKey, Instant>,
    /// The keys whose submission was postponed, which happens once only.
    postponed: BTreeSet<PublicKey>,
    branches: branches::Branches,
    headers: headers::Headers,
    stall_listing: stall_listing::StallListing,
    ticket_blocks: ticket_blocks::TicketBlocks,
}

impl Engine {
    /// Returns the group's genesis record.
    pub fn get_genesis(&self) -> &Genesis {
        self.ledger.genesis()
    }

    /// Sets the stalls of this stall's vendor of whose staff the device is or was. Its statements then name them, and as
    /// staff it has the ledger list them. They are not stored.
    pub fn set_known_stalls(&mut self, now: Instant, known_stalls: Vec<Genesis>) {
        self.begin_call(now);
        self.evidence.stall_listing.set_known_stalls(self.now, known_stalls);
    }

    /// Returns the last argument of [`Self::set_known_stalls`].
    pub fn get_known_stalls(&self) -> &[Genesis] {
        self.evidence.stall_listing.get_known_stalls()
    }

    /// Returns one fork proof for each key that this node knows to have forked.
    pub fn list_fork_proofs(&self) -> Vec<ForkProofView> {
        // An expulsion is permanent, so every archived record of one is current.
        let archived_accounts = self
            .store
            .list_archived_accounts()
            .inspect_err(|error| tracing::error!(%error, "cannot read the archived accounts"))
            .unwrap_or_default();
        let archived = archived_accounts.iter().filter_map(|archived| match &archived.account.status {
            AccountStatus::Expelled(proof) => Some(&**proof),
            _ => None,
        });
        let ordered = self.ledger.iter_fork_proofs().map(|(_, proof)| proof).chain(archived);
        let proofs: BTreeMap<_, _> =
            self.evidence.proofs.iter().chain(ordered.map(|proof| (&proof.key, proof))).collect();
        let build_view = |proof: &ForkProof| {
            let account = self.ledger.find_account_id(&proof.key).and_then(|id| self.find_account_state(id).ok()?);
            let name = account.as_ref().map(|account| account.name.to_string()).unwrap_or_default();
            let is_expelled = account.is_some_and(|account| account.is_expelled());
            ForkProofView { accused: proof.key, name, is_expelled, proof: proof.clone() }
        };
        proofs.into_values().map(build_view).collect()
    }

    pub(super) fn load_evidence(&mut self) -> StoreResult<()> {
        for (_, proof) in self.store.read_rows(&FORK_PROOFS, .., Direction::Ascending, usize::MAX)? {
            self.schedule_fork_proof(proof);
        }
        self.load_headers()?;
        self.load_conflict()
    }

    fn schedule_fork_proof(&mut self, proof: ForkProof) {
        let compute_priority = |key: PublicKey| Hash::compute("huddle/proof-submitter", &(proof.key, key));
        let own_priority = compute_priority(self.key);
        let rank =
            self.ledger.roster().voters.iter().filter(|voter| compute_priority(voter.key) < own_priority).count();
        let is_postponed = self.evidence.postponed.contains(&proof.key);
        let delay = SUBMISSION_DELAY.mul_f64((rank as f64).sqrt()) + POSTPONEMENT * u32::from(is_postponed);
        self.evidence.submit_at.insert(proof.key, self.now + delay);
        self.evidence.proofs.insert(proof.key, proof);
    }

    /// Postpones the proofs that `event` already carries. Otherwise every voter sends every proof while ordering is slow.
    pub(super) fn record_carried_proofs(&mut self, event: &Event) {
        for item in &event.body().payload.items {
            if let Item::Expel(proof) = item
                && !self.evidence.postponed.contains(&proof.key)
                && self.ledger.has_effect(item)
            {
                self.evidence.postponed.insert(proof.key);
                self.evidence.submit_at.entry(proof.key).and_modify(|submit_at| *submit_at += POSTPONEMENT);
            }
        }
    }

    /// Returns the account of the accused `key`, if it is archived and may not be expelled yet.
    fn find_archived_forker(&self, key: &PublicKey) -> Option<AccountId> {
        let id = self.ledger.find_account_id(key).filter(|&id| self.ledger.is_archived(id))?;
        self.find_account_state(id).ok()?.is_none_or(|account| !account.is_expelled()).then_some(id)
    }

    /// The ledger expels only an active account.
    pub(super) fn revive_archived_forkers(&mut self) -> StoreResult<()> {
        for id in Vec::from_iter(self.evidence.submit_at.keys().filter_map(|key| self.find_archived_forker(key))) {
            if self.fetch_account_state(id)?.is_some() {
                self.request_revival(id)?;
            }
        }
        Ok(())
    }

    fn record_fork_proof(&mut self, proof: ForkProof) {
        self.consensus.expose_voter(proof.headers[0].header.id.voter);
        if !self.evidence.proofs.contains_key(&proof.key) {
            tracing::warn!(key = %proof.key, "a voter signed two events with one sequence number");
            self.store.put_row(&FORK_PROOFS, &proof.key, &proof);
            self.commits.request_sync(self.now);
            self.schedule_fork_proof(proof);
        }
    }

    pub(super) fn submit_fork_proofs(&mut self) {
        self.watch_for_branches();
        self.announce_skipped_tips();
        self.submit_ticket_block();
        if self.evidence.stall_listing.has_unsubmitted_items()
            && self.recovery.is_ready
            && !self.is_customer()
            && !self.has_ended()
        {
            let voter_heard_at = self.get_roster_last_heard();
            for item in self.evidence.stall_listing.poll_items(self.ledger.group(), voter_heard_at) {
                if self.ledger.has_effect(&item) {
                    self.submit_item(item);
                }
            }
        }
        while let Some(proof) = self.gossip.poll_fork_proof().or_else(|| self.consensus.poll_fork_proof()) {
            self.record_fork_proof(proof);
        }
        for (key, mut submit_at) in std::mem::take(&mut self.evidence.submit_at) {
            if submit_at <= self.now {
                let item = Item::Expel(Box::new(self.evidence.proofs[&key].clone()));
                if self.ledger.has_effect(&item) {
                    self.submit_item(item);
                    submit_at = self.now + RESUBMISSION_INTERVAL;
                } else if self.find_archived_forker(&key).is_some() {
                    self.submissions.mark_stale();
                    submit_at = self.now + SUBMISSION_DELAY;
                } else {
                    continue;
                }
            }
            self.set_deadline(Some(submit_at));
            self.evidence.submit_at.insert(key, submit_at);
        }
    }
}
