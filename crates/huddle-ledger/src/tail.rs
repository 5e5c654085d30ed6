//! The signed events above a checkpoint, which prove the records after it to be final.
//!
//! A verifier orders and executes them as a restarting node does. The order is a function of the events alone, so a
//! subset of a group's events yields a prefix of its log, and any other log needs the signatures of dishonest voters.

use std::sync::Arc;

use huddle_consensus::{Consensus, Output};
use huddle_types::{Event, EventCodec, LogRecord, Verifier};
use serde::{Deserialize, Serialize};
use serde_with::{As, base64::Base64};

use crate::{Ledger, ProofError};

/// One [`EventCodec`] stream, in which each event follows those that admitted its voter.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tail(#[serde(with = "As::<Base64>")] Vec<u8>);

impl FromIterator<Arc<Event>> for Tail {
    fn from_iter<I: IntoIterator<Item = Arc<Event>>>(events: I) -> Self {
        let (mut codec, mut bytes) = (EventCodec::default(), Vec::new());
        events.into_iter().for_each(|event| codec.encode_event(&event, &mut bytes));
        Self(bytes)
    }
}

impl Tail {
    pub(crate) fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Verifies and orders the events, executes those that they decide on `ledger`, and returns the new records.
    pub(crate) fn replay(&self, ledger: &mut Ledger, verifier: &dyn Verifier) -> Result<Vec<LogRecord>, ProofError> {
        let (mut codec, mut input) = (EventCodec::default(), &self.0[..]);
        let (mut consensus, mut records) = (ledger.create_consensus(), Vec::new());
        while !input.is_empty() {
            let unverified = (codec.decode_event(ledger.group(), &mut input))
                .map_err(|_| ProofError::Invalid("the events after the checkpoint do not decode"))?;
            // A node keeps the events of a voter that it has retired since, and they have no effect.
            let Some(voter) = ledger.roster().find_voter(unverified.id().voter) else { continue };
            let (body, signature) = (unverified.body().clone(), unverified.signed_header().signature);
            let event = Event::verify(ledger.group(), body, signature, &voter.key, verifier)?;
            consensus.insert_trusted_event(Arc::new(event));
            while let Some(output) = consensus.poll_output() {
                match output {
                    Output::Ordered(events) => {
                        records.extend(events.iter().flat_map(|each| ledger.execute_event(each)))
                    }
                    Output::BlockEnd(ordering) => {
                        records.extend(ledger.finish_block(ordering).records);
                        consensus.start_block(ledger.roster().clone(), ledger.next_voter_id());
                    }
                }
            }
        }
        Ok(records)
    }
}

impl Ledger {
    /// Starts the election of the block that follows the last finished one.
    pub fn create_consensus(&self) -> Consensus {
        Consensus::new(self.group, self.roster.clone(), self.next_voter_id(), self.ordering().clone())
            .with_version(self.genesis.version)
    }
}
