//! Payment requests, split expenses and refunds.

use huddle_ledger::split_expense;
use huddle_types::{AccountId, Amount, Memo, Operation, Position, Split};

use super::Engine;
use super::requests::Unprepared;
use crate::{Error, Participant, Result};

impl Engine {
    /// Returns this account's id. Before the join is final it returns an id that no account has.
    pub(super) fn get_own_id(&self) -> AccountId {
        self.order.own_account.unwrap_or(AccountId(u32::MAX))
    }

    pub(super) fn prepare_split(
        &self,
        total: Amount,
        participants: &[Participant],
        memo: Memo,
    ) -> Result<Operation, Unprepared> {
        let resolve_participant = |Participant { account, weight }: &Participant| {
            Ok((if *account == self.key { self.get_own_id() } else { self.resolve_account(account)? }, *weight))
        };
        let participants = participants.iter().map(resolve_participant).collect::<Result<Vec<_>, Unprepared>>()?;
        let request = split_expense(self.get_own_id(), total, &participants, memo)?;
        Ok(if self.ledger.genesis().is_v3() && request.sum_shares() < total {
            Operation::Split(Box::new(Split { request, total }))
        } else {
            Operation::Request(Box::new(request))
        })
    }

    pub(super) fn prepare_refund(
        &self,
        position: Position,
        amount: Option<Amount>,
        memo: Memo,
    ) -> Result<Operation, Unprepared> {
        let record = self.get_final_record(position)?;
        let proof =
            self.store.build_inclusion_proof(position, self.ledger.get_checkpointed_length()).map_err(Error::from)?;
        let pending = self.outbox.iter_operations(self.get_final_nonce());
        Ok(self.ledger.prepare_refund(self.get_own_id(), (position, &record, proof), amount, memo, pending)?)
    }
}
