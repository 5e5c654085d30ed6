//! Payment requests, split expenses and refunds.

#[path = "stall.rs"]
mod stall;

use huddle_ledger::split_expense;
use huddle_types::{AccountId, Amount, Memo, Operation, Position, Share};

use super::Engine;
use super::requests::Unprepared;
use crate::{Error, Participant, PaymentRequestView, Result, ShareView};

impl Engine {
    /// Returns the open payment requests that this account made or has an unpaid share in, oldest first.
    pub fn list_payment_requests(&self) -> Result<Vec<PaymentRequestView>> {
        let is_own = |account| Some(account) == self.order.own_account;
        let build_share =
            |share: &Share| Ok(ShareView { debtor: self.get_account_label(share.debtor)?, amount: share.amount });
        (self.ledger.iter_open_requests())
            .filter(|(position, _)| *position < self.report.head.length && !self.ledger.is_dissolved())
            .filter(|(_, open)| is_own(open.payee) || open.request.shares.iter().any(|share| is_own(share.debtor)))
            .map(|(position, open)| {
                Ok(PaymentRequestView {
                    position,
                    payee: self.get_account_label(open.payee)?,
                    reference: open.request.memo.to_string(),
                    shares: open.request.shares.iter().map(build_share).collect::<Result<_>>()?,
                })
            })
            .collect()
    }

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
        Ok(Operation::Request(Box::new(split_expense(self.get_own_id(), total, &participants, memo)?)))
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
        Ok(Operation::Transfer(self.ledger.prepare_refund(
            self.get_own_id(),
            (position, &record, proof),
            amount,
            memo,
            pending,
        )?))
    }
}
