//! The fetch of one checkpoint: its state at once, and its signatures as soon as the voters have made them.

use std::cmp::Reverse;
use std::sync::Arc;

use huddle_link::{BlobId, Link, Priority, Sender};
use huddle_store::{CertifiedState, CheckpointState};
use huddle_types::{Certificate, Checkpoint, MAX_VOTERS, PeerId, Signature, codec};

use super::offers::Offers;
use crate::Context;
use crate::context::Shared;
use crate::wire::{Dictionary, Digest, SignatureBlob};

const MAX_SIGNATURE_BYTES: usize = 2 + MAX_VOTERS * (1 + size_of::<Signature>());

type StateBlob = (Checkpoint, Arc<CheckpointState>);

/// A peer to exclude, and why.
pub(super) enum Failure {
    Forged(PeerId),
    Undelivered(PeerId),
}

/// One of a checkpoint's two blobs.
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

pub(super) struct Transfer {
    pub digest: Digest,
    state: Part<StateBlob>,
    /// The dictionary of the state being fetched.
    dictionary: Dictionary,
    signatures: Part<SignatureBlob>,
    /// Holds valid signatures of a quorum of the checkpoint's own roster, which alone gives no trust.
    pub signed: Option<CertifiedState>,
}

impl Transfer {
    pub fn new(digest: Digest) -> Self {
        Self {
            digest,
            state: Part::Missing,
            dictionary: Dictionary::default(),
            signatures: Part::Missing,
            signed: None,
        }
    }

    /// Fetches what is missing from the peers that offer it. With a quorum's signatures held, it fetches further ones.
    pub fn start_fetches(
        &mut self,
        context: &mut Context,
        offers: &Offers,
        max_state_bytes: usize,
    ) -> Result<(), Failure> {
        let sources = offers.list_sources(self.digest);
        if matches!(self.state, Part::Missing) {
            let mut states: Vec<_> =
                sources.iter().filter(|(_, offered)| offered.state.get_length() <= max_state_bytes).collect();
            // The sort is stable, so it prefers the server that all clients heard first.
            let count_support = |id| sources.iter().filter(|(_, offered)| offered.state == id).count();
            states.sort_by_cached_key(|(_, offered)| Reverse(count_support(offered.state)));
            let source = states.into_iter().find_map(|(sender, offered)| {
                self.dictionary = Dictionary::find_in_ledger(context.ledger, offered.dictionary)?;
                Some((*sender, offered.state))
            });
            self.state.start_fetch(context, source)?;
        }

        let held_bytes =
            self.signed.as_ref().map_or(0, |signed| codec::get_encoded_size(&signed.certificate.signatures));
        let mut signatures: Vec<_> =
            sources.iter().filter_map(|(sender, offered)| Some((*sender, offered.signatures?))).collect();
        signatures.retain(|(_, id)| (held_bytes + 1..=MAX_SIGNATURE_BYTES).contains(&id.get_length()));
        // A dishonest peer can claim any length, so the median is more likely to be honest than the maximum.
        signatures.sort_by_key(|(_, id)| id.get_length());
        self.signatures.start_fetch(context, signatures.get(signatures.len() / 2).copied())
    }

    /// `bytes` is `None` if the fetch failed.
    pub fn handle_blob(&mut self, shared: &Shared, id: BlobId, bytes: Option<&[u8]>) -> Result<(), Failure> {
        let is_offered_state = |(checkpoint, state): &StateBlob| {
            Digest::compute(checkpoint) == self.digest
                && huddle_ledger::Snapshot::compute_hash(&state.snapshot) == checkpoint.snapshot_hash
        };
        let result =
            self.state.finish_fetch(id, bytes, |bytes| self.dictionary.decode_state(bytes).filter(is_offered_state));
        result.and(self.signatures.finish_fetch(id, bytes, |bytes| codec::decode(bytes).ok()))?;

        let (Part::Received((checkpoint, state), _), Part::Received(signatures, peer)) =
            (&self.state, &self.signatures)
        else {
            return Ok(());
        };
        let mut certificate = Certificate { checkpoint: checkpoint.clone(), signatures: signatures.clone() };
        let failure = Failure::Forged(*peer);
        self.signatures = Part::Missing;
        certificate.check_signatures(&shared.group, &*shared.verifier).map_err(|_| failure)?;
        certificate.signatures.extend(self.signed.take().into_iter().flat_map(|signed| signed.certificate.signatures));
        self.signed = Some(CertifiedState { certificate, state: state.clone() });
        Ok(())
    }

    fn iter_fetched_ids(&self) -> impl Iterator<Item = &BlobId> {
        self.state.get_fetched_id().into_iter().chain(self.signatures.get_fetched_id())
    }

    pub fn is_fetching(&self) -> bool {
        self.iter_fetched_ids().next().is_some()
    }

    /// Returns whether a further offer is needed to finish.
    pub fn needs_offer(&self) -> bool {
        matches!(self.state, Part::Missing) || matches!(self.signatures, Part::Missing)
    }

    pub fn cancel_fetches(&self, link: &mut Link) {
        self.iter_fetched_ids().for_each(|id| link.cancel_fetch(id));
    }
}
