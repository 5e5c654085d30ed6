//! Payment requests, split expenses and refunds.

use huddle_ledger::{PrepareError, split_expense};
use huddle_types::{AccountId, Amount, MAX_VOTERS, Memo, Operation, Position, Split};

use super::Engine;
use super::requests::Unprepared;
use crate::{Error, Participant, Result};

impl Engine {
    /// Returns this account's id. Before the join is final it returns an id that no account has.
    pub(super) fn get_own_id(&self) -> AccountId {
        self.order.own_account.unwrap_or(AccountId(u32::MAX))
    }

    /// Splits `total` equally among this account and the open ones that are no customers, active or archived.
    pub(super) fn prepare_split_among_all(&self, total: Amount, memo: Memo) -> Result<Operation, Unprepared> {
        let mut members = self.ledger.list_open_members();
        members.insert(self.get_own_id());
        if members.len() > MAX_VOTERS {
            let reason = format!("the group has more than {MAX_VOTERS} members; list those who bear a share");
            return Err(Error::for_parameter("participants")(reason).into());
        }
        self.build_split(total, &Vec::from_iter(members.into_iter().map(|id| (id, 1))), memo)
    }

    pub(super) fn prepare_split(
        &self,
        total: Amount,
        participants: &[Participant],
        memo: Memo,
    ) -> Result<Operation, Unprepared> {
        let resolve_participant = |Participant { account, weight }: &Participant| {
            Ok((
                if *account == self.key {
                    self.get_own_id()
                } else {
                    self.ledger.find_account_id(account).ok_or(Error::UnknownAccount(*account))?
                },
                *weight,
            ))
        };
        let participants = participants.iter().map(resolve_participant).collect::<Result<Vec<_>, Unprepared>>()?;
        self.build_split(total, &participants, memo)
    }

    fn build_split(&self, total: Amount, weights: &[(AccountId, u32)], memo: Memo) -> Result<Operation, Unprepared> {
        let request = split_expense(self.get_own_id(), total, weights, memo)?;
        self.require_active_parties(if request.sum_shares() < total {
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
        let iter_pending = || self.outbox.iter_operations(self.get_final_nonce());
        let has_pending_refund = iter_pending().any(|operation| operation.get_refunded_position() == Some(position));
        let defer_if_pending = |result| match result {
            Err(PrepareError::RefundTooLarge { .. }) if has_pending_refund => Err(Unprepared::EarlierEntry),
            result => Ok(result?),
        };
        if amount.is_none() && has_pending_refund {
            return Err(Unprepared::EarlierEntry);
        }
        if self.ledger.sales().find_sale(position).is_some() {
            let own = self.get_own_id();
            return defer_if_pending(self.ledger.prepare_sale_refund(own, position, amount, memo, iter_pending()));
        }
        let record = match self.get_final_record(position) {
            Err(Error::LogUnavailable { .. }) if self.may_lack_refundable_payment(position) => {
                return Err(Unprepared::Unproven(position));
            }
            Err(Error::LogUnavailable { .. }) => return Err(PrepareError::NotRefundable(position).into()),
            result => result?,
        };
        let proof =
            self.store.build_inclusion_proof(position, self.ledger.get_checkpointed_length()).map_err(Error::from)?;
        let payment = (position, &record, proof);
        defer_if_pending(self.ledger.prepare_refund(self.get_own_id(), payment, amount, memo, iter_pending()))
    }

    /// Returns whether the missing record at `position` may be a payment to this account, or a sale of its stall.
    fn may_lack_refundable_payment(&self, position: Position) -> bool {
        let (own, takings) = (self.get_own_id(), self.ledger.genesis().get_takings_account());
        position >= self.store.get_history_length() || self.ledger.is_host(own) && takings.is_some_and(|id| id != own)
    }
}
