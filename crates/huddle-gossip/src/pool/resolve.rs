//! Turns a wire form into a verified event by filling in its parents' hashes.

use huddle_types::{Event, EventBody, EventId, EventRef, Hash, Signature, Verifier, VoterId};

use super::Pool;
use super::batch::Batch;
use super::forks::Forks;
use super::table::{Record, Table};
use crate::wire::{CompactEvent, CompactTimestamp, Detail, ExplicitEvent, ParentHint};

/// Forked parents make several bodies possible. This many are tried before the explicit form is requested.
const MAX_GUESSES: u32 = 8;

pub(crate) enum WireEvent {
    Compact(CompactEvent),
    Explicit(ExplicitEvent),
}

pub(crate) enum Unresolved {
    /// These parents are not held. The list is not empty.
    MissingParents(Vec<ParentHint>),
    /// No choice among the held parents verifies.
    Mismatch,
}

impl WireEvent {
    pub fn get_detail(&self) -> Detail {
        match self {
            Self::Compact(_) => Detail::Compact,
            Self::Explicit(event) if event.parents.iter().all(|parent| parse_hash(parent).is_some()) => Detail::Hashes,
            Self::Explicit(_) => Detail::HashPrefixes,
        }
    }

    /// Returns whether the entries and the signature are those of `event`.
    pub fn has_content_of(&self, event: &Event) -> bool {
        let (Self::Compact(CompactEvent { payload, .. }) | Self::Explicit(ExplicitEvent { payload, .. })) = self;
        *payload == event.body().payload && self.get_signature() == event.signed_header().signature
    }

    pub fn cites_voter(&self, voter: VoterId) -> bool {
        match self {
            Self::Compact(event) => event.voter == voter || event.parents.iter().any(|parent| parent.0 == voter),
            Self::Explicit(event) => event.parents.iter().any(|parent| parent.id.voter == voter),
        }
    }

    pub fn get_signature(&self) -> Signature {
        match self {
            Self::Compact(event) => event.signature,
            Self::Explicit(event) => event.signature,
        }
    }

    pub fn resolve(&self, id: EventId, pool: &Pool, verifier: &dyn Verifier) -> Result<Event, Unresolved> {
        let Pool { table, forks, batch, group, .. } = pool;
        let key = table.get_chain(id.voter).and_then(|chain| chain.key).ok_or(Unresolved::Mismatch)?;
        let mut error = Unresolved::Mismatch;
        for choices in 0..MAX_GUESSES {
            let mut guess = Guess {
                table,
                forks,
                batch,
                creator: id.voter,
                choices,
                fork_count: 0,
                parents: Vec::new(),
                missing: Vec::new(),
            };
            let body = match self {
                Self::Compact(event) => guess.expand_compact(id, event),
                Self::Explicit(event) => guess.expand_explicit(event),
            };
            match body {
                Some(body) => match Event::verify(group, body, self.get_signature(), &key, verifier) {
                    Ok(event) => return Ok(event),
                    Err(error) => tracing::trace!(?id, %error, "event does not verify"),
                },
                None if guess.missing.is_empty() => {}
                None => error = Unresolved::MissingParents(guess.missing),
            }
            if choices + 1 >= 1 << guess.fork_count {
                break;
            }
        }
        Err(error)
    }
}

fn parse_hash(parent: &ParentHint) -> Option<Hash> {
    parent.hash_prefix.as_slice().try_into().ok().map(Hash)
}

/// One choice of a side for each forked parent.
struct Guess<'a> {
    table: &'a Table,
    forks: &'a Forks,
    batch: &'a Batch,
    creator: VoterId,
    /// Bit `i` selects the side of the `i`-th forked parent.
    choices: u32,
    fork_count: u32,
    parents: Vec<EventRef>,
    missing: Vec<ParentHint>,
}

impl<'a> Guess<'a> {
    /// Returns the parent's record, unless it is missing or staged.
    fn add_parent(&mut self, hint: ParentHint) -> Option<&'a Record> {
        let records = self.table.get_records(hint.id).iter();
        let mut sides = records.filter(|record| hint.matches_hash(&record.hash.0));
        let Some(mut record) = sides.next() else {
            match self.batch.find_hash(hint.id) {
                Some(hash) => self.parents.push(EventRef { id: hint.id, hash }),
                None => self.missing.push(hint),
            }
            return None;
        };
        let other_side = sides.next();
        let claimed_side =
            other_side.and_then(|_| self.table.find_records(self.forks.find_side(self.creator, hint.id)?).next());
        if let Some(claimed_side) = claimed_side.filter(|_| hint.hash_prefix.is_empty()) {
            record = claimed_side;
        } else if let Some(other_side) = other_side {
            if self.choices >> self.fork_count & 1 == 1 {
                record = other_side;
            }
            self.fork_count = (self.fork_count + 1).min(MAX_GUESSES.ilog2());
        }
        self.parents.push(EventRef { id: hint.id, hash: record.hash });
        Some(record)
    }

    fn take_parents(&mut self) -> Option<Vec<EventRef>> {
        self.missing.is_empty().then(|| std::mem::take(&mut self.parents))
    }

    fn expand_compact(&mut self, id: EventId, event: &CompactEvent) -> Option<EventBody> {
        self.parents.reserve_exact(event.parents.len() + 1);
        let self_parent = match id.sequence - 1 {
            0 => None,
            sequence => Some(self.add_parent(EventId { sequence, ..id }.into())?),
        };
        for &(voter, skipped_count) in &event.parents {
            let sequence = self.table.get_next_sequence(self_parent, voter).saturating_add(skipped_count);
            self.add_parent(EventId { voter, sequence }.into());
        }
        let mut parents = self.take_parents()?;
        parents.sort_by_key(|parent| parent.id);
        let self_parent_ms = self_parent.map_or(0, |record| record.timestamp_ms);
        let timestamp_ms = event.timestamp.expand(self_parent_ms);
        let is_canonical = CompactTimestamp::new(timestamp_ms, self_parent_ms) == event.timestamp;
        is_canonical.then(|| EventBody { id, timestamp_ms, coin: event.coin, parents, payload: event.payload.clone() })
    }

    fn expand_explicit(&mut self, event: &ExplicitEvent) -> Option<EventBody> {
        for parent in &event.parents {
            match parse_hash(parent) {
                Some(hash) => self.parents.push(EventRef { id: parent.id, hash }),
                None => drop(self.add_parent(parent.clone())),
            }
        }
        let &ExplicitEvent { id, timestamp_ms, coin, .. } = event;
        Some(EventBody { id, timestamp_ms, coin, parents: self.take_parents()?, payload: event.payload.clone() })
    }
}
