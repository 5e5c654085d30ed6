//! Accounts for every scheduled payment.

use std::fmt;
use std::iter::Sum;

use serde::{Deserialize, Serialize};

use super::result::MemberResult;

/// The payments of one or more groups. `submitted` is the sum of `finished`, `never_final`, `refused` and `unanswered`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct PaymentCounts {
    pub scheduled: usize,
    /// The rest fell due while their shard was down, or their payer's node never ran again.
    pub submitted: usize,
    pub accepted: usize,
    /// Neither refused, nor acknowledged in time. They may be final.
    pub timed_out: usize,
    /// Reported final by the payer's node.
    pub finished: usize,
    /// Those of `finished` that the ledger rejected, so that they moved no money.
    pub rejected: usize,
    /// Accepted and never reported final.
    pub never_final: usize,
    pub refused: usize,
    /// Neither accepted, refused nor final.
    pub unanswered: usize,
    /// Without a latency, because a party's shard was lost or restarted. Estimated from the samples.
    pub unmeasured: usize,
}

impl PaymentCounts {
    /// Counts the payments of one payer.
    pub fn from_member(member: &MemberResult) -> Self {
        let (unfinished_count, unacknowledged) = (member.unfinished_transfers.len(), &member.unacknowledged_transfers);
        let refused = unacknowledged.values().flatten().count();
        Self {
            submitted: member.submitted_count,
            accepted: member.accepted_count,
            timed_out: member.timed_out_count,
            finished: member.submitted_count.saturating_sub(unfinished_count),
            rejected: member.rejected_count,
            never_final: unfinished_count.saturating_sub(unacknowledged.len()),
            refused,
            unanswered: unacknowledged.len() - refused,
            ..Self::default()
        }
    }
}

impl Sum for PaymentCounts {
    fn sum<I: Iterator<Item = Self>>(counts: I) -> Self {
        counts.fold(Self::default(), |total, each| Self {
            scheduled: total.scheduled + each.scheduled,
            submitted: total.submitted + each.submitted,
            accepted: total.accepted + each.accepted,
            timed_out: total.timed_out + each.timed_out,
            finished: total.finished + each.finished,
            rejected: total.rejected + each.rejected,
            never_final: total.never_final + each.never_final,
            refused: total.refused + each.refused,
            unanswered: total.unanswered + each.unanswered,
            unmeasured: total.unmeasured + each.unmeasured,
        })
    }
}

impl fmt::Display for PaymentCounts {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            scheduled,
            submitted,
            accepted,
            timed_out,
            finished,
            rejected,
            never_final,
            refused,
            unanswered,
            unmeasured,
        } = self;
        write!(
            formatter,
            "scheduled={scheduled} submitted={submitted} accepted={accepted} timed_out={timed_out} final={finished} \
             rejected={rejected} accepted_never_final={never_final} refused={refused} unanswered={unanswered} \
             unmeasured={unmeasured}"
        )
    }
}

#[cfg(test)]
mod tests {
    use super::super::journal::{FinalEntry, Observation};
    use super::super::result::MemberHistory;
    use super::*;

    /// Bug 3160. The member pays transfers 0 and 1, and is the payee of transfer 2. Only transfer 0 is applied.
    #[test]
    fn rejected_payment_is_counted_at_its_payer() {
        let mut history = MemberHistory::default();
        (0..2).for_each(|index| history.add_observation(Observation::Submitted(index)));
        for (index, balance_change) in [-100, 0, 0].into_iter().enumerate() {
            let entry =
                FinalEntry { position: index as u64, balance_change, transfer: Some(index), latency_ms: Some(1) };
            history.add_observation(Observation::Final(entry));
        }
        let counts = PaymentCounts::from_member(&history.build_result(0, 0, 3, None));
        let text = [counts; 2].into_iter().sum::<PaymentCounts>().to_string();
        assert!(text.contains("final=4 rejected=2 "), "{text}");
    }
}
