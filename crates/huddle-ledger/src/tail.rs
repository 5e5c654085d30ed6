//! The signed events above a checkpoint, which prove the records after it to be final.
//!
//! A verifier orders and executes them as a restarting node does. The order is a function of the events alone, so a
//! subset of a group's events yields a prefix of its log, and any other log needs the signatures of dishonest voters.

use std::sync::Arc;
use std::time::Duration;

use huddle_consensus::{Consensus, MAX_DEPTH, Output};
use huddle_types::{Entries, Event, EventCodec, Item, LogRecord, Operation, Verifier};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use serde_with::{As, base64::Base64};

use crate::execution::ensure;
use crate::{Ledger, ProofError};

/// The CPU time that one tail may take. Anyone can found a group and sign forks whose ordering takes quadratic time or
/// worse. A bound on counts that excluded those would also refuse an honest member's journal after an attack.
pub(crate) const REPLAY_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

/// Returns whether release 0.4 decodes `item`. The matches are exhaustive, so that a new variant must be classified.
fn is_known_before_v5(item: &Item) -> bool {
    let is_known_operation = |operation: &Operation| {
        use Operation::*;
        match operation {
            Transfer(_) | Join(_) | Resume { .. } | Suspend | Leave | Deposit(_) | AppointHost(_) | Request(_) => true,
            CancelRequest(_) | Dissolve | Barrier { .. } | Purchase(_) | PurchaseRefund(_) | Split(_) => true,
            Void { .. } | Expense(_) | Carried(_) | VoteToDissolve | SaleRefund(_) => false,
        }
    };
    let are_known =
        |entries: &Entries| entries.conditions.is_empty() && entries.operations.iter().all(is_known_operation);
    match item {
        Item::Own(entries) => are_known(entries),
        Item::Carried(signed) => are_known(&signed.entries),
        Item::CheckpointSignature { .. }
        | Item::RequestCheckpoint
        | Item::Expel(_)
        | Item::BlockTicket(_)
        | Item::Revive(_)
        | Item::ReportSilence(_)
        | Item::RevokeTicket(_)
        | Item::CarriedPurchases(_)
        | Item::RevivalPart(_)
        | Item::YieldVote
        | Item::TrackPriceCodes => true,
        Item::ListStall(_) | Item::Sale(_) | Item::DeferSuspensions => false,
    }
}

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
    pub(crate) fn replay(
        &self,
        ledger: &mut Ledger,
        verifier: &dyn Verifier,
        timeout: Duration,
    ) -> Result<Vec<LogRecord>, ProofError> {
        let deadline = read_thread_cpu_time() + timeout;
        let check_deadline = || ensure(read_thread_cpu_time() < deadline, ProofError::ReplayTimeout(timeout));
        let (mut codec, mut input) = (EventCodec::default(), &self.0[..]);
        let (mut consensus, mut records) = (ledger.create_consensus(), Vec::new());
        while !input.is_empty() {
            check_deadline()?;
            // The members of an older group could not decode what version 5 added, so no such event is part of its DAG.
            let unverified = (codec.decode_event(ledger.group(), &mut input).ok())
                .filter(|event| ledger.genesis().is_v5() || event.body().payload.items.iter().all(is_known_before_v5))
                .ok_or(ProofError::Invalid("the events after the checkpoint do not decode"))?;
            // A node keeps the events of a voter that it has retired since, and they have no effect.
            let Some(voter) = ledger.roster().find_voter(unverified.id().voter) else { continue };
            // No node admits such an event. One election step over longer chains could exceed `timeout` by itself.
            let frontier = ledger.ordering().frontier.get(&voter.id).copied().unwrap_or(0);
            if unverified.id().sequence.saturating_sub(frontier) as usize > MAX_DEPTH {
                continue;
            }
            let (body, signature) = (unverified.body().clone(), unverified.signed_header().signature);
            let event = Event::verify(ledger.group(), body, signature, &voter.key, verifier)?;
            consensus.insert_trusted_event(Arc::new(event));
            while let Some(output) = consensus.poll_output() {
                check_deadline()?;
                match output {
                    Output::Ordered(events) => {
                        for event in events {
                            check_deadline()?;
                            records.extend(ledger.execute_event(&event));
                            if ledger.is_diverged() {
                                return Ok(records);
                            }
                        }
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
    /// Verifies and orders `tail`, which follows this ledger's last block, and executes what it decides.
    pub fn execute_tail(&mut self, tail: &Tail, verifier: &dyn Verifier) -> Result<(), ProofError> {
        tail.replay(self, verifier, REPLAY_TIMEOUT).map(drop)
    }

    /// Starts the election of the block that follows the last finished one.
    pub fn create_consensus(&self) -> Consensus {
        Consensus::new(self.group, self.roster.clone(), self.next_voter_id(), self.ordering().clone())
            .with_version(self.genesis.version)
    }
}

#[cfg(test)]
mod tests {
    use huddle_types::{
        Condition, DirectVerifier, EventBody, EventId, EventRef, Genesis, GroupVersion, Hash, MemberDigest, Rejection,
        SignedEntries, VoterId,
    };

    use super::*;
    use crate::testing::{FOUNDER, TestGroup, create_genesis, derive_key};

    fn sign_child(parent: Option<EventRef>) -> Arc<Event> {
        let id = EventId { voter: VoterId(0), sequence: parent.map_or(0, |parent| parent.id.sequence) + 1 };
        let body = EventBody {
            id,
            timestamp_ms: 0,
            coin: false,
            parents: Vec::from_iter(parent),
            payload: Default::default(),
        };
        Arc::new(Event::sign(&create_genesis(0).compute_group_id(), body, &derive_key(FOUNDER)))
    }

    /// Returns events of the only voter, each of which decides a block.
    fn sign_chain(length: usize) -> Vec<Arc<Event>> {
        std::iter::successors(Some(sign_child(None)), |parent| Some(sign_child(Some(parent.to_ref()))))
            .take(length)
            .collect()
    }

    fn count_blocks(events: impl IntoIterator<Item = Arc<Event>>, timeout: Duration) -> Result<u64, ProofError> {
        let mut ledger = Ledger::from_genesis(create_genesis(0), Arc::new(DirectVerifier)).unwrap();
        Tail::from_iter(events).replay(&mut ledger, &DirectVerifier, timeout).map(|_| ledger.height())
    }

    #[test]
    fn forks_that_every_block_must_examine_end_at_the_timeout() {
        let missing_id = EventId { voter: VoterId(0), sequence: 1000 };
        let forks = (0..2000)
            .map(|index| sign_child(Some(EventRef { id: missing_id, hash: Hash::compute("missing", &index) })));
        let result = count_blocks(forks.chain(sign_chain(999)), Duration::from_millis(1));
        assert!(matches!(result, Err(ProofError::ReplayTimeout(_))), "{result:?}");
    }

    #[test]
    fn older_group_refuses_the_events_that_its_release_could_not_decode() {
        let build_entries = |operation| Entries::new(0, 0, vec![operation]);
        let condition = Condition::Members(MemberDigest([0; 8]));
        let cases = [
            (build_entries(Operation::Suspend), true),
            (build_entries(Operation::VoteToDissolve), false),
            (build_entries(Operation::Void { reason: Rejection::Lapsed }), false),
            (Entries { conditions: vec![(0, condition)], ..build_entries(Operation::Suspend) }, false),
        ];
        for version in [GroupVersion::V2, GroupVersion::V3, GroupVersion::V4, GroupVersion::V5] {
            let genesis = Genesis { version, ..create_genesis(0) };
            let group = TestGroup::new(genesis);
            for (entries, is_released) in cases.clone() {
                let signed = SignedEntries::sign(group.ledger.group(), entries.clone(), &derive_key(FOUNDER));
                for item in [Item::Own(entries), Item::Carried(Box::new(signed))] {
                    let tail = Tail::from_iter([Arc::new(group.sign_event(FOUNDER, vec![item.clone()]))]);
                    let result = group.ledger.clone().execute_tail(&tail, &DirectVerifier);
                    assert_eq!(result.is_ok(), is_released || version == GroupVersion::V5, "{version:?} {item:?}");
                }
            }
        }
    }

    #[test]
    fn events_that_no_node_admits_have_no_effect() {
        let chain = sign_chain(MAX_DEPTH + 10);
        assert_eq!(count_blocks(chain.clone(), REPLAY_TIMEOUT).unwrap(), MAX_DEPTH as u64 + 10);
        assert_eq!(count_blocks(chain.into_iter().rev(), REPLAY_TIMEOUT).unwrap(), MAX_DEPTH as u64);
    }
}
