//! The fetch of one checkpoint: its state at once, and its signatures unless enough of them were overheard.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use huddle_link::{BlobId, Link, Priority, Sender};
use huddle_store::{CertifiedState, CheckpointState};
use huddle_types::{Certificate, Checkpoint, Height, Instant, MAX_VOTERS, PeerId, Signature, codec};

use super::dictionary::DictionaryClient;
use super::offers::Offers;
use super::signatures::SignatureCollector;
use super::trust::Trust;
use crate::Context;
use crate::context::Shared;
use crate::state_blob::decode_anchors;
use crate::wire::{Dictionary, Digest, SignatureBlob};

/// After this time the client asks one more server for the state. The first may be gone, or limited to its fair share
/// of a flooded channel, and their symbols add up.
const SOURCE_TIMEOUT: Duration = Duration::from_millis(1500);
const MAX_SOURCE_COUNT: usize = 3;
const MAX_ANCHOR_BYTES: usize = 64 * 1024;
const MAX_SIGNATURE_BYTES: usize = 2 + MAX_VOTERS * (1 + size_of::<Signature>());

/// A checkpoint and its snapshot.
type StateBlob = (Checkpoint, Vec<u8>);

/// A peer to exclude, and why.
pub(super) enum Failure {
    Forged(PeerId),
    Undelivered(PeerId),
}

/// One of a checkpoint's blobs.
#[derive(Default)]
enum Part<T> {
    #[default]
    Missing,
    Fetching(BlobId, PeerId),
    Received(T, PeerId),
}

impl<T> Part<T> {
    fn start_fetch(&mut self, context: &mut Context, source: Option<(Sender, BlobId)>) -> Result<(), Failure> {
        if let (Self::Missing, Some((sender, id))) = (&self, source) {
            tracing::debug!(?id, peer = ?sender.peer, "fetching a part of a checkpoint");
            let result = context.link.fetch_blob(context.now, id, sender, Priority::Urgent);
            result.map_err(|_| Failure::Forged(sender.peer))?;
            *self = Self::Fetching(id, sender.peer);
        }
        Ok(())
    }

    fn finish_fetch(
        &mut self,
        id: BlobId,
        bytes: Option<&[u8]>,
        decode: impl FnOnce(&[u8]) -> Option<T>,
    ) -> Result<(), Failure> {
        if let Self::Fetching(fetched_id, peer) = *self
            && fetched_id == id
        {
            *self = Self::Missing;
            let value = decode(bytes.ok_or(Failure::Undelivered(peer))?);
            *self = Self::Received(value.ok_or(Failure::Forged(peer))?, peer);
        }
        Ok(())
    }

    fn get_fetched_id(&self) -> Option<&BlobId> {
        if let Self::Fetching(id, _) = self { Some(id) } else { None }
    }
}

/// Returns whether overheard signatures are cheaper than a signature blob of `byte_count` bytes.
fn is_avoidable(link: &Link, byte_count: usize) -> bool {
    link.is_broadcast() && byte_count > link.get_max_frame_bytes()
}

pub(super) struct Transfer {
    pub digest: Digest,
    /// As its first source claims.
    pub height: Height,
    state: Part<StateBlob>,
    state_fetch_time: Instant,
    /// The peers that were asked for the state.
    state_sources: BTreeSet<PeerId>,
    /// The dictionary of the state being fetched.
    dictionary: Dictionary,
    anchors: Part<Vec<u8>>,
    signatures: Part<SignatureBlob>,
    /// The last offer of signatures, which later offers omit once the checkpoint is old.
    signature_source: Option<(Sender, BlobId)>,
    pub collector: SignatureCollector,
    /// Holds valid signatures of a quorum of the checkpoint's own roster, which alone gives no trust.
    pub certificate: Option<Certificate>,
}

impl Transfer {
    pub fn new(digest: Digest, height: Height) -> Self {
        Self {
            digest,
            height,
            state: Part::Missing,
            state_fetch_time: Instant::default(),
            state_sources: BTreeSet::new(),
            dictionary: Dictionary::default(),
            anchors: Part::Missing,
            signatures: Part::Missing,
            signature_source: None,
            collector: SignatureCollector::default(),
            certificate: None,
        }
    }

    /// Fetches the state and the anchors from the peers that offer them, and chooses a source of signatures.
    pub fn start_fetches(
        &mut self,
        context: &mut Context,
        offers: &Offers,
        dictionaries: &DictionaryClient,
        max_state_bytes: usize,
    ) -> Result<(), Failure> {
        let sources = offers.list_sources(self.digest);
        if matches!(self.state, Part::Missing) {
            let mut states: Vec<_> =
                sources.iter().filter(|(_, offered)| offered.state.get_length() <= max_state_bytes).collect();
            // The sort is stable, so it prefers the server that all clients heard first.
            let count_support = |id| sources.iter().filter(|(_, offered)| offered.state == id).count();
            states.sort_by_cached_key(|(_, offered)| Reverse(count_support(offered.state)));
            let dictionary = dictionaries.get_dictionary(context);
            let source = states.into_iter().find_map(|(sender, offered)| {
                self.dictionary = dictionary.find_prefix(offered.dictionary)?;
                Some((*sender, offered.state))
            });
            self.start_state_fetch(context, source)?;
        } else if let Part::Fetching(id, _) = self.state
            && context.link.is_broadcast()
            && self.state_sources.len() < MAX_SOURCE_COUNT
            && context.now - self.state_fetch_time >= context.scale_duration(SOURCE_TIMEOUT)
            && let Some((sender, _)) = sources
                .iter()
                .find(|(sender, offered)| offered.state == id && !self.state_sources.contains(&sender.peer))
        {
            self.state = Part::Missing;
            self.start_state_fetch(context, Some((*sender, id)))?;
        }

        let mut anchors = sources.iter().map(|(sender, offered)| (*sender, offered.anchors));
        self.anchors.start_fetch(context, anchors.find(|(_, id)| id.get_length() <= MAX_ANCHOR_BYTES))?;

        let held_bytes = self.certificate.as_ref().map_or(0, |held| codec::get_encoded_size(&held.signatures));
        let mut signatures: Vec<_> =
            sources.iter().filter_map(|(sender, offered)| Some((*sender, offered.signatures?))).collect();
        signatures.retain(|(_, id)| (held_bytes + 1..=MAX_SIGNATURE_BYTES).contains(&id.get_length()));
        // A dishonest peer can claim any length, so the median is more likely to be honest than the maximum.
        signatures.sort_by_key(|(_, id)| id.get_length());
        self.signature_source = signatures.get(signatures.len() / 2).copied().or(self.signature_source);
        Ok(())
    }

    fn start_state_fetch(&mut self, context: &mut Context, source: Option<(Sender, BlobId)>) -> Result<(), Failure> {
        self.state_fetch_time = context.now;
        self.state_sources.extend(source.map(|(sender, _)| sender.peer));
        self.state.start_fetch(context, source)
    }

    /// Fetches all signatures, unless `collector` may still make that unnecessary.
    pub fn fetch_signatures(&mut self, context: &mut Context) -> Result<(), Failure> {
        // Reading overheard signatures takes the roster in the state.
        let is_deferred = |id: BlobId| {
            self.collector.requester.has_query()
                || !matches!(self.state, Part::Received(..)) && is_avoidable(context.link, id.get_length())
        };
        let source = self.signature_source.take_if(|(_, id)| !is_deferred(*id));
        self.signatures.start_fetch(context, source)
    }

    /// Takes the certificate of `collector`, once it has one. A crowd shares the blob of all signatures instead of querying.
    pub fn collect_signatures(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        trust: &mut Trust,
        is_crowd: bool,
    ) {
        let (Part::Received((checkpoint, _), _), Part::Missing, None) =
            (&self.state, &self.signatures, &self.certificate)
        else {
            return;
        };
        let may_query =
            !is_crowd && is_avoidable(context.link, checkpoint.roster.get_quorum() * size_of::<Signature>());
        self.certificate = self.collector.poll_certificate(context, shared, checkpoint, trust, may_query);
    }

    /// `bytes` is `None` if the fetch failed.
    pub fn handle_blob(
        &mut self,
        context: &Context,
        shared: &Shared,
        id: BlobId,
        bytes: Option<&[u8]>,
    ) -> Result<(), Failure> {
        let is_offered_state = |(checkpoint, snapshot): &StateBlob| {
            Digest::compute(checkpoint) == self.digest
                && huddle_ledger::Snapshot::compute_hash(snapshot) == checkpoint.snapshot_hash
        };
        let result =
            self.state.finish_fetch(id, bytes, |bytes| self.dictionary.decode_state(bytes).filter(is_offered_state));
        let result = result.and(self.anchors.finish_fetch(id, bytes, decode_anchors));
        result.and(self.signatures.finish_fetch(id, bytes, |bytes| codec::decode(bytes).ok()))?;
        if let (Part::Received((checkpoint, _), _), Part::Missing) = (&self.state, &self.signatures) {
            self.collector.read_overheard(context, checkpoint);
        }

        let (Part::Received((checkpoint, _), _), Part::Received(signatures, peer)) = (&self.state, &self.signatures)
        else {
            return Ok(());
        };
        let mut certificate = Certificate { checkpoint: checkpoint.clone(), signatures: signatures.clone() };
        let failure = Failure::Forged(*peer);
        self.signatures = Part::Missing;
        certificate.check_signatures(&shared.group, &*shared.verifier).map_err(|_| failure)?;
        certificate.signatures.extend(self.certificate.take().into_iter().flat_map(|held| held.signatures));
        self.certificate = Some(certificate);
        Ok(())
    }

    /// Returns the checkpoint once all its parts have arrived.
    pub fn get_certified_state(&self) -> Option<CertifiedState> {
        let (Part::Received((_, snapshot), _), Part::Received(anchors, _)) = (&self.state, &self.anchors) else {
            return None;
        };
        let state = Arc::new(CheckpointState { snapshot: snapshot.clone(), anchors: anchors.clone() });
        Some(CertifiedState { certificate: self.certificate.clone()?, state })
    }

    fn iter_fetched_ids(&self) -> impl Iterator<Item = &BlobId> {
        [self.state.get_fetched_id(), self.anchors.get_fetched_id(), self.signatures.get_fetched_id()]
            .into_iter()
            .flatten()
    }

    /// Returns whether no offered state is usable.
    pub fn lacks_state_source(&self) -> bool {
        matches!(self.state, Part::Missing)
    }

    pub fn is_fetching(&self) -> bool {
        self.iter_fetched_ids().next().is_some()
    }

    pub fn cancel_fetches(mut self, link: &mut Link) {
        self.collector.requester.cancel_query(link);
        self.iter_fetched_ids().for_each(|id| link.cancel_fetch(id));
    }
}
