//! Checks that forkers are exposed by valid proofs (P5), and that honest members never fork (P6).

use std::collections::{BTreeMap, BTreeSet};

use huddle_engine::Phase;
use huddle_types::{DirectVerifier, PublicKey};

use super::{Verdict, require};
use crate::analysis::members::Members;
use crate::backend::NodeId;
use crate::history::{Content, Record};

/// How long a forker may stay in a connected quorum before any honest member must hold a proof.
const EXPOSURE_TIMEOUT_US: u64 = 30_000_000;

#[derive(Default)]
pub(super) struct Exposure {
    /// The keys against which each node holds a valid proof.
    accused: BTreeMap<NodeId, BTreeSet<PublicKey>>,
}

impl Exposure {
    pub fn check_record(&mut self, record: &Record, members: &Members) -> Verdict {
        match &record.content {
            Content::ForkProofs { proofs } => {
                for proof in proofs {
                    require!(P5, proof.verify(&DirectVerifier), "the fork proof against {} is invalid", proof.key);
                    self.accused.entry(record.node).or_default().insert(proof.key);
                    for (node, member) in members.by_node.iter().filter(|(_, member)| member.key == proof.key) {
                        require!(
                            P6,
                            !member.is_honest,
                            "honest {node} signed a fork at {:?}",
                            proof.headers[0].header.id
                        );
                    }
                }
            }
            Content::Phase { phase: Phase::Expelled } => {
                require!(P6, !members.is_honest(record.node), "an honest member was expelled");
            }
            Content::End => {
                for (node, forker) in members.list_forkers() {
                    let start_us =
                        members.quorum_since_us.unwrap_or(u64::MAX).max(forker.forking_since_us.unwrap_or(0));
                    let is_due = members.now_us.saturating_sub(start_us) >= EXPOSURE_TIMEOUT_US;
                    let has_proof = self.accused.values().any(|keys| keys.contains(&forker.key));
                    require!(P5, has_proof || !is_due, "no honest member holds a proof against the forker {node}");
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Returns whether there are honest voters present, and each holds a proof against `key`.
    pub fn is_exposed(&self, key: &PublicKey, members: &Members) -> bool {
        let is_eligible =
            |node: &NodeId| members.by_node.get(node).is_some_and(|voter| voter.is_honest && voter.is_present);
        let mut voters = members.list_voters().filter(is_eligible).peekable();
        voters.peek().is_some() && voters.all(|node| self.accused.get(&node).is_some_and(|keys| keys.contains(key)))
    }
}
