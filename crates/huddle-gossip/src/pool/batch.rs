//! Checks the signatures of several events at once, which costs a third less.
//!
//! A *staged* event is expanded and hashed, but not verified. It counts as received, and other voters' events can be
//! expanded against its hash. It enters the table, and leaves the pool, only after its signature has been checked.

use huddle_types::{Event, EventId, Hash, Instant, PublicKey, Signature, Verifier};

use super::Pool;
use super::orphans::{Origin, Orphan};
use super::resolve::Unresolved;

/// A longer batch is no cheaper per signature, and one invalid signature wastes all of it.
const MAX_BATCH_LENGTH: usize = 64;

/// The staged events, parents first.
#[derive(Default)]
pub(super) struct Batch {
    /// A copy of the ids of `events`, which is quicker to search.
    ids: Vec<EventId>,
    /// Each with the time at which it was staged.
    events: Vec<(Instant, Event, Orphan)>,
}

impl Batch {
    /// Returns the hash of the staged event `id`.
    pub fn find_hash(&self, id: EventId) -> Option<Hash> {
        self.ids.iter().position(|&staged| staged == id).map(|index| self.events[index].1.hash())
    }

    /// Returns whether an event of `id.voter` is staged. A compact event needs the ancestry of its self-parent.
    fn has_voter_of(&self, id: EventId) -> bool {
        self.ids.iter().any(|staged| staged.voter == id.voter)
    }
}

/// Leaves the check to [`Pool::verify_batch`].
struct DeferringVerifier;

impl Verifier for DeferringVerifier {
    fn verify(&self, _: &PublicKey, _: &Hash, _: &Signature) -> bool {
        true
    }
}

impl Pool {
    /// Returns false for an event that is likely to fail, may be a fork, or binds its sender's address to a voter.
    fn should_stage(&self, now: Instant, orphan: &Orphan) -> bool {
        orphan.compact.is_some()
            && orphan.is_plausible
            && self.table.get_records(orphan.id).is_empty()
            && !self.forks.has_recent_fork(now)
            && !matches!(orphan.origin, Origin::Creator(peer) if self.peers.get_voter(peer) != Some(orphan.id.voter))
    }

    /// Stages `orphan` and the orphans that it completes, or verifies each by itself.
    pub(super) fn stage_event(&mut self, now: Instant, orphan: Orphan) {
        let mut ready = vec![orphan];
        while let Some(orphan) = ready.pop() {
            let id = orphan.id;
            if self.batch.ids.len() == MAX_BATCH_LENGTH || self.batch.has_voter_of(id) {
                self.verify_batch();
            }
            if !self.should_stage(now, &orphan) {
                self.resolve_orphans(now, vec![orphan]);
                continue;
            }
            match orphan.event.resolve(id, self, &DeferringVerifier) {
                Ok(event) => {
                    ready.extend(self.orphans.take_children(id));
                    self.batch.ids.push(id);
                    self.batch.events.push((now, event, orphan));
                }
                Err(Unresolved::MissingParents(parents)) => self.wait_for_parents(now, orphan, parents),
                Err(Unresolved::Mismatch) => self.resolve_orphans(now, vec![orphan]),
            }
        }
    }

    /// Accepts the staged events if all their signatures are valid, and otherwise verifies each by itself. Returns when
    /// the last one was staged, or `None` if there was none.
    pub fn verify_batch(&mut self) -> Option<Instant> {
        let &(now, ..) = self.batch.events.last()?;
        let Batch { mut ids, mut events } = std::mem::take(&mut self.batch);
        let signatures = Option::<Vec<_>>::from_iter(events.iter().map(|(_, event, _)| {
            let key = self.table.get_chain(event.id().voter)?.key?;
            Some((key, event.hash(), event.signed_header().signature))
        }));
        if signatures.is_some_and(|signatures| self.verifier.verify_batch(&signatures)) {
            events.drain(..).for_each(|(staged_at, event, orphan)| self.accept_event(staged_at, event, orphan));
            // The next batch reuses the buffers, each growth of which copies kilobytes.
            ids.clear();
            self.batch = Batch { ids, events };
        } else {
            self.resolve_orphans(now, events.into_iter().rev().map(|(.., orphan)| orphan).collect());
        }
        Some(now)
    }
}
