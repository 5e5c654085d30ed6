//! Checks each report of a final transfer (P1, P2, P4), and that no acknowledged submission is lost (P6).

use std::collections::{BTreeMap, BTreeSet};

use super::{Verdict, require};
use crate::analysis::members::Members;
use crate::analysis::transfers::{State, Transfers};
use crate::backend::{NodeId, TransferId};
use crate::history::{Content, FinalTransfer, Record};

/// The time that a fault may take to reach real processes.
const FAULT_DELAY_US: u64 = 250_000;
/// The time by which the report of an entry may lag behind the status of the same node.
const REPORT_DELAY_US: u64 = 10_000_000;

#[derive(Default)]
pub(super) struct Finality {
    pub by_position: BTreeMap<u64, (Option<TransferId>, FinalTransfer)>,
    unacknowledged: BTreeSet<TransferId>,
    /// For each node, the first and last time of its latest run of current heads without pending submissions.
    idle_intervals_us: BTreeMap<NodeId, (u64, u64)>,
}

impl Finality {
    pub fn check_record(&mut self, record: &Record, members: &Members, transfers: &Transfers) -> Verdict {
        match record.content {
            Content::Final { id, transfer } => {
                self.check_position(Some(id), transfer)?;
                check_submission(id, transfer, members, transfers)?;
            }
            Content::Unsolicited(transfer) => {
                self.check_position(None, transfer)?;
                require!(P1, !members.is_honest(transfer.payment.payer), "{transfer:?} matches no submission");
            }
            Content::Refusal { id, ref code, is_permanent: true } => {
                let is_final = transfers.by_id.get(&id).is_some_and(|known| matches!(known.state, State::Final { .. }));
                require!(P1, !is_final, "{id} was final, and is now refused with {code}");
            }
            Content::Unacknowledged { id } => {
                self.unacknowledged.insert(id);
            }
            Content::Head { pending_count: 0, .. } => {
                self.idle_intervals_us.entry(record.node).or_insert((record.time_us, 0)).1 = record.time_us;
            }
            Content::Head { .. } | Content::Depart { .. } => {
                self.idle_intervals_us.remove(&record.node);
            }
            Content::End => self.check_pending(transfers)?,
            _ => {}
        }
        Ok(())
    }

    fn check_position(&mut self, id: Option<TransferId>, transfer: FinalTransfer) -> Verdict {
        let reported = (id, transfer);
        let known = *self.by_position.entry(transfer.position).or_insert(reported);
        require!(P2, known == reported, "one position holds both {known:?} and {reported:?}");
        Ok(())
    }

    fn check_pending(&self, transfers: &Transfers) -> Verdict {
        for (payer, &(first_us, last_us)) in &self.idle_intervals_us {
            for id in transfers.pending.get(payer).into_iter().flat_map(|ids| ids.difference(&self.unacknowledged)) {
                let is_recent = last_us < first_us.max(transfers.by_id[id].submit_us) + REPORT_DELAY_US;
                require!(P6, is_recent, "{payer} acknowledged {id}, but reports it neither as pending nor as final");
            }
        }
        Ok(())
    }
}

fn check_submission(id: TransferId, transfer: FinalTransfer, members: &Members, transfers: &Transfers) -> Verdict {
    let submission = transfers.by_id.get(&id).filter(|submission| submission.payment == transfer.payment);
    let Some(submission) = submission else {
        return Err((super::Promise::P1, format!("{id} is final as {transfer:?}, which was not submitted")));
    };
    if let State::Final { position, result } = submission.state {
        let is_same = (position, result) == (transfer.position, transfer.result);
        require!(P1, is_same, "{id} was {result:?} at position {position}, and is now {transfer:?}");
        return Ok(());
    }
    require!(P1, submission.state != State::Refused, "{id} was refused, and is now {transfer:?}");
    let isolated_since_us = members.by_node.get(&transfer.payment.payer).and_then(|payer| payer.isolated_since_us);
    let has_met_quorum = isolated_since_us.is_none_or(|since_us| submission.submit_us < since_us + FAULT_DELAY_US);
    require!(P4, has_met_quorum, "{id} is final although its payer has had no quorum since before its submission");
    Ok(())
}
