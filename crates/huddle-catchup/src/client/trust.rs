//! The newest roster that a client trusts, and its advance along a chain of certificates.

use std::time::Duration;

use huddle_ledger::{Ledger, verify_chain};
use huddle_store::Result;
use huddle_types::{Certificate, Epoch, Roster, RosterPin, codec};
use rand::RngExt;

use super::requester::Requester;
use crate::Context;
use crate::context::Shared;
use crate::wire::{Answer, CHAIN_PAGE_BYTES, Query};

/// Lets one client of a crowd ask for all. The wait for the checkpoint hides the delay.
const MAX_QUERY_DELAY: Duration = Duration::from_millis(300);

pub(super) struct Trust {
    pin: RosterPin,
    /// `None` while only the pin is known.
    roster: Option<Roster>,
    /// The roster trusted before `roster`, since a chain may lead past the checkpoint in transfer.
    previous_roster: Option<Roster>,
    /// Whether a neighbor answered that `roster` endorses its latest certificate.
    is_recent: bool,
    /// The latest epoch to reach. It outlives its checkpoint, so that the search for a rare chain is not restarted.
    target_epoch: Option<Epoch>,
    pub requester: Requester,
}

impl Trust {
    pub fn new(pin: RosterPin) -> Self {
        Self {
            pin,
            roster: None,
            previous_roster: None,
            is_recent: false,
            target_epoch: None,
            requester: Requester::default(),
        }
    }

    pub fn get_roster(&self) -> Option<&Roster> {
        self.roster.as_ref()
    }

    pub fn get_epoch(&self) -> Epoch {
        self.roster.as_ref().map_or(self.pin.epoch, |roster| roster.epoch)
    }

    /// Returns the earliest epoch of a usable checkpoint. A chain can end with the last one that the group has certified,
    /// and the next epoch may need this node for its quorum.
    pub fn get_min_checkpoint_epoch(&self) -> Epoch {
        self.get_epoch().saturating_sub(self.previous_roster.is_some().into())
    }

    /// Returns whether the signers that `certificate` names include a quorum of the trusted roster.
    pub fn check_endorsement(&mut self, certificate: &Certificate) -> bool {
        if self.roster.is_none() {
            self.roster = self.pin.find_roster(certificate);
        }
        self.roster.iter().chain(&self.previous_roster).any(|roster| certificate.is_endorsed_by(roster))
    }

    /// Fetches the chain toward the neighbors' `peer_epoch` while the client waits for its checkpoint, and toward
    /// exactly `target_epoch` if that checkpoint's certificate turned out not to be endorsed.
    pub fn advance(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        peer_epoch: Option<Epoch>,
        target_epoch: Option<Epoch>,
    ) -> Result<()> {
        if let Some(roster) = context.ledger.map(Ledger::roster)
            && self.roster.as_ref().is_none_or(|trusted| trusted.epoch < roster.epoch)
        {
            self.roster = Some(roster.clone());
        }
        self.target_epoch = target_epoch.or(self.target_epoch);
        loop {
            let epoch = self.get_epoch();
            let target_epoch = self.target_epoch.filter(|&target_epoch| target_epoch > epoch);
            let is_needed = target_epoch.is_some() || (!self.is_recent && peer_epoch > Some(epoch));
            let query = is_needed.then_some(Query::Chain { epoch, needs_roster: self.roster.is_none(), target_epoch });
            if self.requester.set_query(context.now, context.link, query) && target_epoch.is_none() {
                self.requester.postpone_send(context.now + MAX_QUERY_DELAY.mul_f64(shared.rng.random()));
            }
            let Some((_, answer)) = self.requester.poll_answer(context, shared) else { return Ok(()) };
            let chain = self.verify_answer(shared, answer).filter(|chain| target_epoch.is_none() || !chain.is_empty());
            self.requester.finish_answer(context.now, shared, chain.is_some());
            self.is_recent = chain.as_ref().is_some_and(|chain| codec::get_encoded_size(chain) < CHAIN_PAGE_BYTES);
            chain.iter().flatten().try_for_each(|certificate| context.store.insert_certificate(certificate))?;
        }
    }

    /// Advances `roster` by a valid `answer`, and returns its chain.
    fn verify_answer(&mut self, shared: &Shared, answer: Answer) -> Option<Vec<Certificate>> {
        let Answer::Chain(pinned, chain) = answer else { return None };
        if self.roster.is_none() {
            self.roster = pinned.filter(|roster| RosterPin::new(roster) == self.pin);
        }
        let roster = self.roster.as_mut()?;
        if !chain.is_empty() {
            let next =
                verify_chain(&shared.group, roster, &chain, &*shared.verifier).ok()?.checkpoint.get_next_roster();
            let first = std::mem::replace(roster, next);
            self.previous_roster =
                Some(chain.iter().nth_back(1).map_or(first, |each| each.checkpoint.get_next_roster()));
        }
        Some(chain)
    }
}
