//! Builds a certificate from the signatures that the node overheard, and queries the few that it still lacks.

use std::time::Duration;

use huddle_types::{Certificate, Checkpoint, Roster};

use super::requester::Requester;
use super::trust::Trust;
use crate::Context;
use crate::context::Shared;
use crate::wire::{Answer, Query, SignatureBlob};

/// This many fit in one datagram.
const MAX_QUERIED_COUNT: usize = 20;
/// After this time the client fetches all signatures instead.
const QUERY_TIMEOUT: Duration = Duration::from_millis(800);

#[derive(Default)]
pub(super) struct SignatureCollector {
    pub requester: Requester,
    /// The overheard and the queried signatures. None is verified.
    signatures: SignatureBlob,
    has_queried: bool,
}

impl SignatureCollector {
    pub fn read_overheard(&mut self, context: &Context, checkpoint: &Checkpoint) {
        self.signatures.extend((context.find_overheard_signatures)(checkpoint));
        tracing::debug!(signature_count = self.signatures.len(), "read the overheard signatures");
    }

    /// Returns the certificate once the signatures satisfy `trust`, if all are valid. Queries more only if `may_query`.
    pub fn poll_certificate(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        checkpoint: &Checkpoint,
        trust: &mut Trust,
        may_query: bool,
    ) -> Option<Certificate> {
        if may_query && !std::mem::replace(&mut self.has_queried, true) {
            self.read_overheard(context, checkpoint);
            if let Some(query) = self.build_query(checkpoint, trust.get_roster().unwrap_or(&checkpoint.roster)) {
                self.requester.set_optional_query(context, query, QUERY_TIMEOUT);
            }
        }
        if let Some(Answer::Signatures(signatures)) = self.requester.poll_optional_answer(context, shared) {
            self.signatures.extend(signatures);
        }
        let certificate = Certificate { checkpoint: checkpoint.clone(), signatures: self.signatures.clone() };
        if self.signatures.len() < checkpoint.roster.get_quorum() || !trust.check_endorsement(&certificate) {
            return None;
        }
        self.signatures.clear();
        self.requester.cancel_query(context.link);
        certificate.check_signatures(&shared.group, &*shared.verifier).is_ok().then_some(certificate)
    }

    /// Returns the query for what a quorum of `trusted` and one of the checkpoint's roster lack, if that is little.
    fn build_query(&self, checkpoint: &Checkpoint, trusted: &Roster) -> Option<Query> {
        let (held, missing): (Vec<u8>, Vec<u8>) = ((0..=u8::MAX).zip(&checkpoint.roster.voters))
            .filter_map(|(index, voter)| trusted.find_voter_by_key(&voter.key).map(|_| index))
            .partition(|index| self.signatures.contains_key(index));
        let count = (trusted.get_quorum().saturating_sub(held.len()))
            .max(checkpoint.roster.get_quorum().saturating_sub(self.signatures.len()));
        let is_useful = (1..=MAX_QUERIED_COUNT.min(missing.len())).contains(&count);
        is_useful.then_some(Query::Signatures { height: checkpoint.height, indices: missing, count: count as u8 })
    }
}
