//! Plans payment requests, split expenses and refunds.

use huddle_ledger::{Ledger, PrepareError, build_expense, split_expense};
use huddle_types::{
    Account, AccountId, Amount, InclusionProof, MAX_VOTERS, Memo, Name, Operation, Position, PublicKey, Transfer,
    TransferDetails, compute_name_fingerprints,
};

use super::{Planner, Unprepared};
use crate::node_view::NodeView;
use crate::outbox::{Intent, SubmissionIndex};
use crate::{Error, Participant, Request, Result};

impl Planner<'_> {
    /// Splits `total` equally among this account and the open ones that are no customers, active or archived.
    pub fn prepare_split_among_all(&self, total: Amount, memo: Memo) -> Result<Operation, Unprepared> {
        let mut members = self.node.ledger.list_open_members();
        members.insert(self.node.get_own_id());
        if members.len() > MAX_VOTERS {
            let reason = format!("the group has more than {MAX_VOTERS} members; list those who bear a share");
            return Err(Error::for_parameter("participants")(reason).into());
        }
        self.build_split(total, &Vec::from_iter(members.into_iter().map(|id| (id, 1))), &[], memo)
    }

    /// Returns the operation of the split among all that is submission `index`, and its intent, if its members are those of
    /// `joined`: the ledger after the unordered joins. The intent makes the group reject it if a newcomer gets another id.
    pub fn predict_split(&self, index: SubmissionIndex, joined: &Ledger) -> Option<(Operation, Intent)> {
        let mut intent = self.outbox.get_intent(index)?.clone();
        let is_new = |account: &&Account| self.node.ledger.find_account_id(&account.key).is_none();
        match &Vec::from_iter(joined.iter_accounts().filter(is_new).cloned())[..] {
            [] => {}
            newcomers @ [newcomer] if !compute_name_fingerprints(newcomer.name.as_str()).is_empty() => {
                intent.require_name(newcomer.name.as_str(), newcomers).ok()?
            }
            // Only the order of their joins decides their ids.
            _ => return None,
        }
        intent.check_conditions(joined, &self.node.key).ok()?;
        let planner = Planner { node: NodeView { ledger: joined, ..self.node }, ..*self };
        Some((planner.prepare_operation(&self.outbox.get_request(index)?.request).ok()?, intent))
    }

    pub fn prepare_split(
        &self,
        total: Amount,
        participants: &[Participant],
        guests: &[(Name, u32)],
        memo: Memo,
    ) -> Result<Operation, Unprepared> {
        let resolve_participant = |each: &Participant| Ok((self.find_participant_id(&each.account)?, each.weight));
        let participants = participants.iter().map(resolve_participant).collect::<Result<Vec<_>, Unprepared>>()?;
        self.build_split(total, &participants, guests, memo)
    }

    pub fn prepare_payment_request(
        &self,
        payer: &PublicKey,
        amount: Amount,
        memo: Memo,
    ) -> Result<Operation, Unprepared> {
        let request = split_expense(self.node.get_own_id(), amount, &[(self.find_participant_id(payer)?, 1)], memo)?;
        self.require_active_parties(Operation::Request(Box::new(request)))
    }

    fn find_participant_id(&self, key: &PublicKey) -> Result<AccountId> {
        if *key == self.node.key {
            Ok(self.node.get_own_id())
        } else {
            self.node.ledger.find_account_id(key).ok_or(Error::UnknownAccount(*key))
        }
    }

    fn build_split(
        &self,
        total: Amount,
        weights: &[(AccountId, u32)],
        guests: &[(Name, u32)],
        memo: Memo,
    ) -> Result<Operation, Unprepared> {
        let expense = build_expense(self.node.get_own_id(), total, weights, guests, memo)?;
        // Any ticket holder can become a customer, so its word alone makes no debt.
        self.require_active_parties(match self.node.is_customer() {
            true => Operation::Split(Box::new(expense.split)),
            false => Operation::Expense(Box::new(expense)),
        })
    }

    pub fn prepare_refund(
        &self,
        position: Position,
        amount: Option<Amount>,
        memo: Memo,
    ) -> Result<Operation, Unprepared> {
        let iter_pending = || self.outbox.iter_operations(self.node.get_final_nonce());
        let has_pending_refund = iter_pending().any(|operation| operation.get_refunded_position() == Some(position));
        let defer_if_pending = |result| match result {
            Err(PrepareError::RefundTooLarge { .. }) if has_pending_refund => Err(Unprepared::EarlierEntry),
            result => Ok(result?),
        };
        if amount.is_none() && has_pending_refund {
            return Err(Unprepared::EarlierEntry);
        }
        if self.node.ledger.sales().find_sale(position).is_some() {
            let own = self.node.get_own_id();
            return defer_if_pending(self.node.ledger.prepare_sale_refund(own, position, amount, memo, iter_pending()));
        }
        let record = match self.node.get_final_record(position) {
            Err(Error::LogUnavailable { .. }) if self.may_lack_refundable_payment(position) => {
                return Err(Unprepared::Unproven(position));
            }
            Err(Error::LogUnavailable { .. }) => return Err(PrepareError::NotRefundable(position).into()),
            result => result?,
        };
        let proof = self
            .node
            .store
            .build_inclusion_proof(position, self.node.ledger.get_checkpointed_length())
            .map_err(Error::from)?;
        let payment = (position, &record, proof);
        defer_if_pending(self.node.ledger.prepare_refund(self.node.get_own_id(), payment, amount, memo, iter_pending()))
    }

    /// Returns a plain transfer with the effect on debts of the refund `request`, whose payment is in no checkpoint yet.
    /// Only a quorum certifies one. `earlier` has the refunds that this function has already estimated, and gets this one.
    pub fn estimate_refund(&self, request: &Request, earlier: &mut Vec<Operation>) -> Option<Operation> {
        let Request::Refund { position, amount, reference } = request else { return None };
        let (record, memo) = (self.node.get_final_record(*position).ok()?, reference.parse::<Memo>().ok()?);
        let payment = (*position, &record, Some(InclusionProof::default()));
        let pending = self.outbox.iter_operations(self.node.get_final_nonce()).chain(earlier.iter());
        let refund =
            self.node.ledger.prepare_refund(self.node.get_own_id(), payment, *amount, memo.clone(), pending).ok()?;
        let &Operation::Transfer(Transfer { payee, amount, .. }) = &refund else { return None };
        earlier.push(refund);
        Some(Operation::Transfer(Transfer::new(payee, amount, TransferDetails { memo, ..TransferDetails::default() })))
    }

    /// Returns whether the missing record at `position` may be a payment to this account, or a sale of its stall.
    fn may_lack_refundable_payment(&self, position: Position) -> bool {
        let (own, takings) = (self.node.get_own_id(), self.node.ledger.genesis().get_takings_account());
        position >= self.node.store.get_history_length()
            || self.node.ledger.is_host(own) && takings.is_some_and(|id| id != own)
    }

    /// Returns whether a refund precedes submission `index`. Its proof can expire, and it then needs another nonce.
    pub fn has_pending_refund_before(&self, index: SubmissionIndex) -> bool {
        let earlier = self.outbox.list_indices().into_iter().take_while(|&earlier| earlier < index);
        earlier
            .filter_map(|earlier| self.outbox.get_request(earlier))
            .any(|client| matches!(client.request, Request::Refund { .. }))
    }
}
