//! Checks that each purchase that a customer without a ledger has seen final has a quorum's receipt, and is in the log (P1, P4).

use std::collections::{BTreeMap, BTreeSet};

use huddle_types::get_quorum;

use super::finality::Finality;
use super::{Verdict, require};
use crate::backend::NodeId;
use crate::history::{Content, Record};

#[derive(Default)]
pub(super) struct Receipts {
    /// The rosters that receipts name. A member may report one after the receipt.
    rosters: BTreeSet<BTreeSet<NodeId>>,
    positions: Vec<u64>,
}

impl Receipts {
    /// Returns how many receipts name one of the first `log_length` positions.
    pub fn count_receipts(&self, log_length: u64) -> u64 {
        self.positions.iter().filter(|&&position| position < log_length).count() as u64
    }

    /// The audit compares each transfer of `finality` with the log's entry at its position.
    pub fn check_record(
        &mut self,
        record: &Record,
        rosters: &BTreeMap<u64, Vec<NodeId>>,
        finality: &Finality,
    ) -> Verdict {
        match &record.content {
            Content::Receipt { id, claim: Err(reason) } => require!(P1, false, "{id} has no valid receipt: {reason}"),
            Content::Receipt { id, claim: Ok(claim) } => {
                self.positions.push(claim.transfer.position);
                self.rosters.insert(claim.voters.clone());
                let reported = finality.by_position.get(&claim.transfer.position);
                require!(
                    P1,
                    reported == Some(&(Some(*id), claim.transfer)),
                    "the receipt of {id} states {claim:?}, not {reported:?}"
                );
                let signer_count = claim.signers.intersection(&claim.voters).count();
                require!(
                    P4,
                    signer_count >= get_quorum(claim.voters.len()),
                    "no quorum has signed the receipt of {id}: {claim:?}"
                );
            }
            Content::End => {
                let is_reported = |voters: &BTreeSet<_>| {
                    rosters.values().any(|each| BTreeSet::from_iter(each.iter().copied()) == *voters)
                };
                let unknown = self.rosters.iter().find(|voters| !is_reported(voters));
                require!(P3, unknown.is_none(), "no member has reported the roster {unknown:?} of a receipt");
            }
            _ => {}
        }
        Ok(())
    }
}
