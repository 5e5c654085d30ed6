//! One checkpoint as the server offers it: its blobs, its signatures and its freshness.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use huddle_link::{BlobId, Priority};
use huddle_store::CheckpointState;
use huddle_types::{Certificate, EventId, Frontier, Height, Instant, Signature, VoterId, codec};

use crate::Context;
use crate::context::Shared;
use crate::wire::{CheckpointOffer, Dictionary, DictionaryId, Digest, encode_anchors, to_milliseconds};

/// Gossip repairs this many missing events faster than the group certifies another checkpoint.
const MAX_MISSED_EVENT_COUNT: usize = 16;
/// On unicast media a client overhears nothing, and pulls this many more events per voter instead.
const PULLED_EVENTS_PER_VOTER: usize = 12;
/// A client's older roster needs more than a bare quorum of this one, so the server waits this long for the others.
const LATE_SIGNATURE_TIMEOUT: Duration = Duration::from_millis(200);
/// The link drops an unused blob after 30 s.
const REPUBLISH_INTERVAL: Duration = Duration::from_secs(15);

/// Since when a client must have buffered events to continue from a checkpoint.
pub(super) enum Freshness {
    /// So few events are above `frontier` that the client needs no buffer.
    Current { frontier: Frontier, next_voter_id: VoterId, remaining_count: usize },
    /// Since this time.
    Since(Instant),
    /// This node did not see the events arrive.
    Unknown,
}

impl Freshness {
    /// Returns the freshness of a checkpoint that no event follows yet.
    pub fn new(frontier: Frontier, next_voter_id: VoterId, is_broadcast: bool) -> Self {
        let pulled_count = if is_broadcast { 0 } else { PULLED_EVENTS_PER_VOTER * frontier.len() };
        Self::Current { frontier, next_voter_id, remaining_count: MAX_MISSED_EVENT_COUNT + pulled_count }
    }

    pub fn count_event(&mut self, arrival_time: Instant, id: EventId) {
        if let Self::Current { frontier, next_voter_id, remaining_count } = self {
            let is_added_voter = || id.voter >= *next_voter_id;
            let is_above = frontier.get(&id.voter).map_or_else(is_added_voter, |&last| id.sequence > last);
            match remaining_count.checked_sub(is_above.into()) {
                Some(count) => *remaining_count = count,
                None => *self = Self::Since(arrival_time),
            }
        }
    }
}

/// A blob's id and the time of its publication. Publishing again would reset the link's limit per peer.
#[derive(Default)]
struct Publication(Option<(BlobId, Instant)>);

impl Publication {
    fn get_or_publish(&mut self, context: &mut Context, encode: impl FnOnce() -> Vec<u8>) -> Option<BlobId> {
        let now = context.now;
        if self.0.is_none_or(|(_, time)| now - time >= REPUBLISH_INTERVAL) {
            let result = context.link.publish_blob(now, &encode(), Priority::Urgent);
            self.0 = Some((result.inspect_err(|error| tracing::warn!(%error, "cannot serve a checkpoint")).ok()?, now));
        }
        self.0.map(|(id, _)| id)
    }
}

pub(super) struct ServedCheckpoint {
    /// May hold less than a quorum of signatures.
    pub certificate: Certificate,
    pub freshness: Freshness,
    state: Arc<CheckpointState>,
    state_blob: Publication,
    anchor_blob: Publication,
    /// The dictionary of `state_blob`.
    dictionary: Option<DictionaryId>,
    /// When this node first held the signatures of a quorum.
    quorum_time: Option<Instant>,
    signature_blob: Publication,
    /// The number of signatures in `signature_blob`.
    published_count: usize,
}

impl ServedCheckpoint {
    pub fn new(certificate: Certificate, state: Arc<CheckpointState>, freshness: Freshness) -> Self {
        let quorum_time = (!certificate.signatures.is_empty()).then(Instant::default);
        let (state_blob, anchor_blob, signature_blob) = Default::default();
        Self {
            certificate,
            freshness,
            state,
            state_blob,
            anchor_blob,
            dictionary: None,
            quorum_time,
            signature_blob,
            published_count: 0,
        }
    }

    pub fn get_height(&self) -> Height {
        self.certificate.checkpoint.height
    }

    /// Returns for how long a client must have buffered events at `now`.
    pub fn get_required_buffer(&self, now: Instant) -> Duration {
        match self.freshness {
            _ if self.certificate.checkpoint.is_closing => Duration::ZERO,
            Freshness::Current { .. } => Duration::ZERO,
            Freshness::Since(time) => now - time,
            Freshness::Unknown => Duration::MAX,
        }
    }

    /// Removes this checkpoint's signatures from `unverified`, and adds the valid ones to the certificate. A voter signs
    /// only a checkpoint that it computed from final blocks, so a signature counts before it is ordered.
    pub fn take_signatures(
        &mut self,
        now: Instant,
        unverified: &mut BTreeMap<VoterId, (Height, Signature)>,
        shared: &Shared,
    ) {
        let Certificate { checkpoint, signatures } = &mut self.certificate;
        let digest = checkpoint.compute_hash(&shared.group);
        for (voter, (_, signature)) in unverified.extract_if(.., |_, (height, _)| *height == checkpoint.height) {
            if let Some(index) = checkpoint.roster.find_index(voter)
                && !signatures.contains_key(&(index as u8))
                && shared.verifier.verify(&checkpoint.roster.voters[index].key, &digest, &signature)
            {
                signatures.insert(index as u8, signature);
            }
        }
        if signatures.len() >= checkpoint.roster.get_quorum() {
            self.quorum_time.get_or_insert(now);
        }
    }

    /// Returns whether the checkpoint was offered without signatures, and a quorum has signed since.
    pub fn has_unannounced_quorum(&self) -> bool {
        self.dictionary.is_some() && self.published_count == 0 && self.quorum_time.is_some()
    }

    pub fn are_signatures_ready(&self, now: Instant) -> bool {
        self.certificate.signatures.len() == self.certificate.checkpoint.roster.voters.len()
            || self.quorum_time.is_some_and(|time| now - time >= LATE_SIGNATURE_TIMEOUT)
    }

    /// Every client has the dictionary of the accounts below `known_account_count`.
    pub fn create_offer(&mut self, context: &mut Context, known_account_count: u32) -> Option<CheckpointOffer> {
        let Certificate { checkpoint, signatures } = &self.certificate;
        let account_count = self.dictionary.map_or(u32::MAX, |id| id.account_count).min(known_account_count);
        let dictionary = Dictionary::from_ledger(context.ledger).into_prefix(account_count);
        let dictionary_id = dictionary.compute_id();
        if self.dictionary.replace(dictionary_id) != Some(dictionary_id) {
            self.state_blob = Publication::default();
        }
        let mut offer = CheckpointOffer {
            digest: Digest::compute(checkpoint),
            height: checkpoint.height,
            epoch: checkpoint.roster.epoch,
            required_buffer_ms: to_milliseconds(self.get_required_buffer(context.now)),
            state: self
                .state_blob
                .get_or_publish(context, || dictionary.encode_state(checkpoint, &self.state.snapshot))?,
            anchors: self.anchor_blob.get_or_publish(context, || encode_anchors(&self.state.anchors))?,
            dictionary: dictionary_id,
            signatures: None,
        };
        if self.are_signatures_ready(context.now) {
            if std::mem::replace(&mut self.published_count, signatures.len()) != signatures.len() {
                self.signature_blob = Publication::default();
            }
            offer.signatures = self.signature_blob.get_or_publish(context, || codec::encode(signatures));
        }
        Some(offer)
    }
}
