//! The offers that a client has received, and its choice among them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use huddle_link::Sender;
use huddle_types::{Epoch, Height, Instant, PeerId};

use crate::wire::{CheckpointOffer, Digest, Offer, Progress, subtract_milliseconds};

const OFFER_TIMEOUT: Duration = Duration::from_secs(4);
const MAX_PEER_COUNT: usize = 256;

struct Received {
    sender: Sender,
    time: Instant,
    /// When the offer would have arrived with the least delay seen from its sender.
    undelayed_time: Instant,
    offer: Offer,
}

/// What a checkpoint must satisfy to be worth fetching.
pub(super) struct Requirements {
    /// `None` without a ledger.
    pub own_height: Option<Height>,
    pub min_epoch: Epoch,
    pub buffer_start: Instant,
    pub max_state_bytes: usize,
    /// Whether at least a third of the offers must include it.
    pub needs_support: bool,
    /// Whether the selected responders have had time to answer.
    pub has_waited: bool,
}

#[derive(Default)]
pub(super) struct Offers {
    latest: BTreeMap<PeerId, Received>,
    /// Peers that sent forged data, or did not send what they offered.
    excluded: BTreeSet<PeerId>,
    /// Peers that offered a checkpoint which did not end this node's lag. They may be honest.
    pub suspects: BTreeSet<PeerId>,
}

impl Offers {
    /// Returns false if the offer is ignored.
    pub fn insert_offer(&mut self, time: Instant, sender: Sender, offer: Offer) -> bool {
        let has_room = self.latest.len() < MAX_PEER_COUNT || self.latest.contains_key(&sender.peer);
        let is_admitted = has_room && !self.excluded.contains(&sender.peer);
        if is_admitted {
            let undelayed_time = self.latest.get(&sender.peer).map_or(time, |previous| {
                let elapsed = Duration::from_millis(offer.clock_ms.wrapping_sub(previous.offer.clock_ms).into());
                time.min(previous.undelayed_time + elapsed)
            });
            self.latest.insert(sender.peer, Received { sender, time, undelayed_time, offer });
        }
        is_admitted
    }

    pub fn remove_expired(&mut self, now: Instant) {
        self.latest.retain(|_, received| now - received.time < OFFER_TIMEOUT);
    }

    pub fn exclude_peer(&mut self, peer: PeerId) {
        if self.excluded.len() >= MAX_PEER_COUNT {
            self.readmit_peers();
        }
        self.latest.remove(&peer);
        self.excluded.insert(peer);
    }

    pub fn count_senders(&self) -> usize {
        self.latest.len()
    }

    pub fn readmit_peers(&mut self) {
        self.excluded.clear();
    }

    /// Returns the senders' progress in increasing order. Those that are catching up count if `includes_lagging`.
    pub fn list_progress(&self, includes_lagging: bool) -> Vec<Progress> {
        let offers = self.latest.values().map(|received| &received.offer);
        let mut values: Vec<Progress> =
            offers.filter(|offer| includes_lagging || !offer.is_catching_up).map(|offer| offer.progress).collect();
        values.sort_unstable();
        values
    }

    /// Returns whether most senders report that the group orders nothing.
    pub fn is_group_stalled(&self) -> bool {
        2 * self.latest.values().filter(|received| received.offer.is_stalled).count() > self.latest.len()
    }

    /// Returns whether a sender offers a certified checkpoint above `height`.
    pub fn has_certified_above(&self, height: Height) -> bool {
        self.iter_checkpoints().any(|(_, offered)| offered.height > height && offered.signatures.is_some())
    }

    fn iter_checkpoints(&self) -> impl Iterator<Item = (&Received, &CheckpointOffer)> {
        let offers = self.latest.values();
        offers.flat_map(|received| received.offer.checkpoints.iter().flatten().map(move |offered| (received, offered)))
    }

    /// Returns the offers of the checkpoint `digest`, oldest first and the suspects' last.
    pub fn list_sources(&self, digest: Digest) -> Vec<(Sender, CheckpointOffer)> {
        let mut sources: Vec<_> = self.iter_checkpoints().filter(|(_, offered)| offered.digest == digest).collect();
        sources.dedup_by_key(|(received, _)| received.sender);
        sources.sort_by_key(|(received, _)| (self.suspects.contains(&received.sender.peer), received.time));
        sources.into_iter().map(|(received, offered)| (received.sender, *offered)).collect()
    }

    /// Returns the usable checkpoint that most peers offer.
    pub fn choose_checkpoint(&self, requirements: &Requirements) -> Option<(Digest, Height)> {
        let trusts_suspects = requirements.has_waited && self.latest.keys().all(|peer| self.suspects.contains(peer));
        let candidates = self.iter_checkpoints();
        let candidates =
            candidates.filter(|(received, _)| trusts_suspects || !self.suspects.contains(&received.sender.peer));
        let usable = candidates.filter(|(received, offered)| {
            let is_fresh = subtract_milliseconds(received.undelayed_time, offered.required_buffer_ms)
                >= Some(requirements.buffer_start);
            Some(offered.height) > requirements.own_height
                && offered.epoch >= requirements.min_epoch
                && offered.state.get_length() <= requirements.max_state_bytes
                && match received.offer {
                    Offer { is_stalled: true, .. } => offered.signatures.is_some(),
                    Offer { is_catching_up, .. } => is_fresh && !is_catching_up,
                }
        });
        let ranked = usable.map(|(_, offered)| (self.list_sources(offered.digest).len(), offered));
        let supported = ranked.filter(|(support, _)| !requirements.needs_support || 3 * support >= self.latest.len());
        let best = supported
            .min_by_key(|(support, offered)| Reverse((*support, offered.signatures.is_some(), offered.height)));
        best.map(|(_, offered)| (offered.digest, offered.height))
    }
}
