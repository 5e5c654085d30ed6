//! Stops seeking the events of a voter whose chain has a gap that nobody can fill.
//!
//! A voter creates such a gap for free, by skipping an event. All its later events then wait at every member, and
//! requesting and coding them would use the group's airtime. An honest voter that held the event would cite it.

use std::time::Duration;

use huddle_types::{EventId, Instant, VoterId};

use super::Pool;

/// How often a gap is requested before its voter's chain counts as broken.
const MIN_REQUEST_COUNT: u32 = 2;
const INITIAL_BACKOFF: Duration = Duration::from_millis(500);
const MAX_BACKOFF: Duration = Duration::from_secs(8);

/// Doubles for as long as a voter's chain stays broken.
#[derive(Default)]
pub(crate) struct Backoff {
    duration: Duration,
    ends_at: Instant,
    /// Whether requests for the first gap have failed, so that only that gap is sought.
    pub is_unanswered: bool,
}

impl Backoff {
    pub fn is_active(&self, now: Instant) -> bool {
        now < self.ends_at
    }

    /// Returns whether the chain was found broken, and has not been complete since.
    pub fn has_started(&self) -> bool {
        !self.duration.is_zero()
    }

    fn start(&mut self, now: Instant) {
        if !self.is_active(now) {
            self.duration = (2 * self.duration).clamp(INITIAL_BACKOFF, MAX_BACKOFF);
            self.ends_at = now + self.duration;
            self.is_unanswered = true;
        }
    }
}

impl Pool {
    /// Returns whether more voters' events wait here than dishonest voters can account for.
    pub fn is_lagging(&self) -> bool {
        let chains = self.table.get_voters().iter().filter_map(|&voter| self.table.get_chain(voter));
        3 * chains.filter(|chain| chain.latest > chain.complete).count() >= self.table.get_voters().len()
    }

    /// Lists the other voters with an event that waits for `id` or a later event of its voter. They hold `id`.
    pub fn list_citing_voters(&self, id: EventId) -> Vec<VoterId> {
        let next_ids = self.table.iter_first_incomplete();
        let cites_event = |next_id: &EventId| {
            let credible = self.orphans.get(*next_id).iter().filter(|orphan| orphan.is_credible);
            let mut parents = credible.flat_map(|orphan| &orphan.missing_parents);
            next_id.voter != id.voter
                && parents.any(|parent| parent.voter == id.voter && parent.sequence >= id.sequence)
        };
        next_ids.filter(cites_event).map(|next_id| next_id.voter).collect()
    }

    pub(super) fn is_backed_off(&self, now: Instant, voter: VoterId) -> bool {
        self.table.get_chain(voter).is_some_and(|chain| chain.backoff.is_active(now))
    }

    /// Seeks the events of `voter` again, because another voter needs one of them.
    pub(super) fn interrupt_backoff(&mut self, voter: VoterId) {
        if let Some(chain) = self.table.get_chain_mut(voter) {
            (chain.backoff.ends_at, chain.backoff.is_unanswered) = (Instant::default(), false);
        }
    }

    /// Stops seeking the events above the abandoned `id`, if that is its voter's first gap and no other voter cites it.
    pub(super) fn record_unanswered_gap(&mut self, id: EventId) {
        let is_first =
            self.table.get_chain(id.voter).is_some_and(|chain| id.sequence.checked_sub(1) == Some(chain.complete));
        if is_first && self.list_citing_voters(id).is_empty() {
            self.table.get_chain_mut(id.voter).into_iter().for_each(|chain| chain.backoff.is_unanswered = true);
        }
    }

    /// Backs off from each voter whose first gap is unanswered and uncited. Call it only when ordering has advanced
    /// without that event.
    pub(super) fn back_off_broken_chains(&mut self, now: Instant) {
        let next_ids = self.table.iter_first_incomplete();
        let is_broken = |&id: &EventId| {
            self.missing.gaps.get(&id.into()).is_some_and(|gap| gap.request_count >= MIN_REQUEST_COUNT)
                && self.list_citing_voters(id).is_empty()
        };
        let broken_voters = Vec::from_iter(next_ids.filter(is_broken).map(|id| id.voter));
        // A dishonest third may break all its chains while a few honest ones wait for repair data.
        let chains = self.table.get_voters().iter().filter_map(|voter| Some((voter, self.table.get_chain(*voter)?)));
        let (broken, waiting): (Vec<_>, Vec<_>) = chains
            .filter(|(_, chain)| chain.latest > chain.complete)
            .partition(|(voter, chain)| chain.backoff.has_started() || broken_voters.contains(voter));
        if 3 * broken.len().max(waiting.len()) >= self.table.get_voters().len() {
            return;
        }
        for voter in broken_voters {
            self.table.get_chain_mut(voter).into_iter().for_each(|chain| chain.backoff.start(now));
            self.missing.gaps.retain(|hint, _| hint.id.voter != voter || !hint.hash_prefix.is_empty());
        }
    }
}
