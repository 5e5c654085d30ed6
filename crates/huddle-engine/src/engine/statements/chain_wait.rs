//! Holds back results until the node has the certificate chain from genesis, which its receipts need. It may lose
//! contact as soon as it reports a payment as final.
//!
//! A group can lose that chain with its earlier members. The wait therefore ends once a quorum says that it lacks the
//! chain too, and a store that an earlier release left without one never waits.

use std::collections::BTreeSet;
use std::time::Duration;

use huddle_link::Recipient;
use huddle_store::Table;
use huddle_types::{Instant, PublicKey, Voter};

use crate::engine::Engine;
use crate::message::{ChainMissing, Message, Signed};

/// Has a row from when the store lacks no chain until a quorum has said that it does.
const IS_CHAIN_EXPECTED: Table<(), bool> = Table::new("engine.is_chain_expected");
/// The time before a node first announces that it lacks the chain, and between announcements: a base and a term per voter.
const ANNOUNCEMENT_INTERVAL: (Duration, Duration) = (Duration::from_secs(3), Duration::from_millis(200));

#[derive(Default)]
pub(super) struct ChainWait {
    is_row_saved: bool,
    waiting_since: Option<Instant>,
    announced_at: Option<Instant>,
    /// The voters that have announced during this wait that they lack the chain.
    lacking_voters: BTreeSet<PublicKey>,
}

impl Engine {
    pub(in crate::engine) fn awaits_certificate_chain(&self) -> bool {
        self.store.lacks_genesis_chain() && self.store.get_row(&IS_CHAIN_EXPECTED, &()) != Ok(None)
    }

    /// Runs the wait, and at its end releases the results.
    pub(in crate::engine) fn track_certificate_chain(&mut self) {
        let has_chain = !self.store.lacks_genesis_chain();
        if !std::mem::replace(&mut self.certification.chain_wait.is_row_saved, has_chain) && has_chain {
            self.store.put_row(&IS_CHAIN_EXPECTED, &(), &true);
        }
        if self.awaits_certificate_chain() {
            let since = *self.certification.chain_wait.waiting_since.get_or_insert(self.now);
            let last_time = self.certification.chain_wait.announced_at.map_or(since, |time| time.max(since));
            let interval = self.get_chain_wait_interval();
            if !(self.check_timer(since + interval) && self.is_chain_lost()) {
                if self.check_timer(last_time + interval) {
                    self.announce_missing_chain(true);
                    self.set_deadline(Some(self.now + interval));
                }
                return;
            }
            tracing::warn!("the voters lack the group's first certificates, so no statement or receipt can be saved");
            self.store.delete_row(&IS_CHAIN_EXPECTED, &());
        }
        if self.certification.chain_wait.waiting_since.take().is_some() {
            self.certification.chain_wait.lacking_voters.clear();
            self.commits.request_sync(self.now);
        }
    }

    pub(in crate::engine) fn handle_missing_chain(&mut self, signed: &Signed<ChainMissing>) {
        let (roster, ChainMissing { epoch, is_waiting }) = (self.ledger.roster(), signed.content);
        if self.awaits_certificate_chain() {
            let is_voter = roster.find_voter_by_key(&signed.key).is_some() && epoch >= roster.epoch;
            if is_voter && signed.is_authentic(self.ledger.group(), &*self.verifier) {
                self.certification.chain_wait.lacking_voters.insert(signed.key);
            }
        } else if is_waiting
            && self.store.lacks_genesis_chain()
            && roster.find_voter_by_key(&self.key).is_some()
            && self
                .certification
                .chain_wait
                .announced_at
                .is_none_or(|time| self.now - time >= self.get_chain_wait_interval() / 2)
        {
            self.announce_missing_chain(false);
        }
    }

    fn is_chain_lost(&self) -> bool {
        let (roster, lacking) = (self.ledger.roster(), &self.certification.chain_wait.lacking_voters);
        let lacks_chain = |voter: &&Voter| voter.key == self.key || lacking.contains(&voter.key);
        // The voters of a closed group may never meet again.
        roster.voters.iter().filter(lacks_chain).count() >= roster.get_quorum()
            || self.ledger.is_closed() && !lacking.is_empty()
    }

    fn get_chain_wait_interval(&self) -> Duration {
        ANNOUNCEMENT_INTERVAL.0 + ANNOUNCEMENT_INTERVAL.1 * self.ledger.roster().voters.len() as u32
    }

    fn announce_missing_chain(&mut self, is_waiting: bool) {
        self.certification.chain_wait.announced_at = Some(self.now);
        let content = ChainMissing { epoch: self.ledger.roster().epoch, is_waiting };
        let signed = Signed::sign(content, self.ledger.group(), &self.secret_key);
        self.send_message(Recipient::All, &Message::ChainMissing(Box::new(signed)));
    }
}
