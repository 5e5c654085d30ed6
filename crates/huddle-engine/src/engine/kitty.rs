//! Payment requests, split expenses and refunds.

use huddle_ledger::{PrepareError, split_expense};
use huddle_types::{AccountId, Amount, MAX_VOTERS, Memo, Operation, Position, Purpose, Split};

use super::Engine;
use super::requests::Unprepared;
use crate::{Error, Participant, Result};

impl Engine {
    /// Returns this account's id. Before the join is final it returns an id that no account has.
    pub(super) fn get_own_id(&self) -> AccountId {
        self.order.own_account.unwrap_or(AccountId(u32::MAX))
    }

    /// Returns every open account, active or archived, with equal weights.
    pub(super) fn list_open_participants(&self) -> Result<Vec<Participant>, Unprepared> {
        let (mut participants, mut unfetched) = (Vec::new(), Vec::new());
        for id in (0..self.ledger.get_account_count()).map(AccountId) {
            match self.find_account_state(id).map_err(Error::from)? {
                Some(account) if account.is_open() => {
                    participants.push(Participant { account: account.key, weight: 1 })
                }
                Some(_) => {}
                None => unfetched.push(id),
            }
            if participants.len() > MAX_VOTERS {
                let reason = format!("the group has more than {MAX_VOTERS} open accounts; list those who bear a share");
                return Err(Error::for_parameter("participants")(reason).into());
            }
        }
        if unfetched.is_empty() { Ok(participants) } else { Err(Unprepared::Unfetched(unfetched)) }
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
        let request = split_expense(self.get_own_id(), total, &participants, memo)?;
        self.require_active_parties(if self.ledger.genesis().is_v3() && request.sum_shares() < total {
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
        let record = match self.get_final_record(position) {
            Err(Error::LogUnavailable { .. }) if self.may_lack_refundable_payment(position) => {
                return Err(Unprepared::Unproven(position));
            }
            Err(Error::LogUnavailable { .. }) => return Err(PrepareError::NotRefundable(position).into()),
            result => result?,
        };
        let mut transfers = self.outbox.iter_operations(self.get_final_nonce()).filter_map(Operation::as_transfer);
        if amount.is_none() && transfers.any(|transfer| transfer.get_purpose() == Purpose::Refund(position)) {
            return Err(Unprepared::EarlierRefund);
        }
        let proof =
            self.store.build_inclusion_proof(position, self.ledger.get_checkpointed_length()).map_err(Error::from)?;
        let pending = self.outbox.iter_operations(self.get_final_nonce());
        Ok(self.ledger.prepare_refund(self.get_own_id(), (position, &record, proof), amount, memo, pending)?)
    }

    /// Returns whether the missing record at `position` may be a payment to this account, or a sale of its stall.
    fn may_lack_refundable_payment(&self, position: Position) -> bool {
        let (own, takings) = (self.get_own_id(), self.ledger.genesis().get_takings_account());
        position >= self.store.get_history_length() || self.ledger.is_host(own) && takings.is_some_and(|id| id != own)
    }
}
