//! Bounded state per peer.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_types::{Instant, PeerId};

const MAX_PEER_COUNT: usize = 512;
/// Longer than the suspension of a silent voter takes, so that such a voter is not mistaken for a hidden sender.
const PEER_TIMEOUT: Duration = Duration::from_secs(60);

/// A map that evicts its least recently used peer when it is full.
#[derive(Debug, Default)]
pub struct PeerTable<T> {
    entries: BTreeMap<PeerId, (Instant, T)>,
}

impl<T: Default> PeerTable<T> {
    /// Returns the state of `peer`, and marks it as used at `now`.
    pub fn get_or_insert(&mut self, now: Instant, peer: PeerId) -> &mut T {
        if self.entries.len() >= MAX_PEER_COUNT
            && !self.entries.contains_key(&peer)
            && let Some((&oldest, _)) = self.entries.iter().min_by_key(|(_, (use_time, _))| *use_time)
        {
            self.entries.remove(&oldest);
        }
        let (use_time, state) = self.entries.entry(peer).or_default();
        *use_time = now;
        state
    }

    pub(crate) fn get(&self, peer: PeerId) -> Option<&T> {
        self.entries.get(&peer).map(|(_, state)| state)
    }

    pub(crate) fn get_mut(&mut self, peer: PeerId) -> Option<&mut T> {
        self.entries.get_mut(&peer).map(|(_, state)| state)
    }

    pub(crate) fn get_use_time(&self, peer: PeerId) -> Option<Instant> {
        self.entries.get(&peer).map(|&(use_time, _)| use_time)
    }

    /// Iterates over the states that were last used at or after `cutoff`.
    pub(crate) fn iter_used_since(&self, cutoff: Instant) -> impl Iterator<Item = &T> {
        self.entries.values().filter(move |(use_time, _)| *use_time >= cutoff).map(|(_, state)| state)
    }

    pub(crate) fn remove_expired(&mut self, now: Instant) {
        self.remove_unused_since(now.saturating_sub(PEER_TIMEOUT));
    }

    /// Removes the peers that were last used before `cutoff`.
    pub fn remove_unused_since(&mut self, cutoff: Instant) {
        self.entries.retain(|_, (use_time, _)| *use_time >= cutoff);
    }

    pub(crate) fn len(&self) -> usize {
        self.entries.len()
    }

    /// Iterates over the peers' states.
    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.entries.values().map(|(_, state)| state)
    }

    /// Iterates over the peers and their states.
    pub fn iter(&self) -> impl Iterator<Item = (PeerId, &T)> {
        self.entries.iter().map(|(peer, (_, state))| (*peer, state))
    }

    pub(crate) fn iter_mut(&mut self) -> impl Iterator<Item = (PeerId, &mut T)> {
        self.entries.iter_mut().map(|(peer, (_, state))| (*peer, state))
    }
}
