//! Payment requests, split expenses and refunds.

use std::collections::BTreeSet;

use huddle_ledger::{PrepareError, split_expense};
use huddle_types::{AccountId, Amount, Join, MAX_VOTERS, Memo, Nonce, Operation, Position, Purpose, RecordBody, Split};

use super::Engine;
use super::requests::Unprepared;
use crate::outbox::SubmissionIndex;
use crate::tables::{SPLIT_PENDING_JOINS, SPLIT_TIMES};
use crate::{Error, Participant, Request, Result};

/// A log record that opens or closes `account`.
struct MembershipChange {
    account: AccountId,
    /// The entry that opens the account, or `None` if the record closes it.
    join: Option<(Nonce, Join)>,
}

impl Engine {
    /// Returns this account's id. Before the join is final it returns an id that no account has.
    pub(super) fn get_own_id(&self) -> AccountId {
        self.order.own_account.unwrap_or(AccountId(u32::MAX))
    }

    /// Returns the changes from position `start` on, newest first. Waits while the log has a gap there.
    fn read_membership_changes(&self, start: Position) -> Result<Vec<MembershipChange>, Unprepared> {
        let mut changes = Vec::new();
        for position in (start..self.ledger.log().length()).rev() {
            match self.store.get_record(position).map_err(Error::from)?.ok_or(Unprepared::Waiting)?.body {
                RecordBody::Entry(entry) if entry.rejection.is_none() => {
                    if let Operation::Join(join) = entry.operation {
                        changes.push(MembershipChange { account: entry.account, join: Some((entry.nonce, *join)) });
                    }
                }
                RecordBody::Left { account, .. } | RecordBody::Expelled { account, .. } => {
                    changes.push(MembershipChange { account, join: None });
                }
                _ => {}
            }
        }
        Ok(changes)
    }

    /// Fails if submission `index` is a split among all, and the accounts that are open now may differ from those that
    /// were open on its arrival. The order does not show whether a change that this node learned of later preceded the
    /// request, and wall clocks cannot prove it. The submission's barrier must have passed.
    pub(super) fn check_split_participants(&self, index: SubmissionIndex) -> Result<(), Unprepared> {
        let client = self.outbox.get_request(index);
        let Some(client) = client.filter(|client| matches!(client.request, Request::SplitAmongAll { .. })) else {
            return Ok(());
        };
        let id = client.id.to_string();
        let Some((_, start)) = self.store.get_row(&SPLIT_TIMES, &id).map_err(Error::from)? else { return Ok(()) };
        let earlier_joins = self.store.get_row(&SPLIT_PENDING_JOINS, &id).map_err(Error::from)?.unwrap_or_default();
        let mut changes = match self.read_membership_changes(start) {
            Err(Unprepared::Waiting) if self.is_customer() || self.is_backfill_stalled() => {
                return Err(Error::AmbiguousParticipants("accounts in entries that this node lacks".to_owned()).into());
            }
            result => result?,
        };
        // A joiner can submit a split before its own join is final.
        changes.retain(|change| {
            change.account != self.get_own_id() && change.join.as_ref().is_none_or(|join| !earlier_joins.contains(join))
        });
        let mut names = Vec::new();
        for account in BTreeSet::from_iter(changes.iter().map(|change| change.account)) {
            let label = self.get_account_label(account).map_err(Error::from)?;
            names.push(format!("{} @{}", label.name, label.id).trim_start().to_owned());
        }
        if names.is_empty() { Ok(()) } else { Err(Error::AmbiguousParticipants(names.join(", ")).into()) }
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
        let record = match self.get_final_record(position) {
            Err(Error::LogUnavailable { .. }) if self.may_lack_refundable_payment(position) => {
                return Err(Unprepared::Unproven(position));
            }
            Err(Error::LogUnavailable { .. }) => return Err(PrepareError::NotRefundable(position).into()),
            result => result?,
        };
        let mut transfers = self.outbox.iter_operations(self.get_final_nonce()).filter_map(Operation::as_transfer);
        let has_pending_refund = transfers.any(|transfer| transfer.get_purpose() == Purpose::Refund(position));
        if amount.is_none() && has_pending_refund {
            return Err(Unprepared::EarlierEntry);
        }
        let proof =
            self.store.build_inclusion_proof(position, self.ledger.get_checkpointed_length()).map_err(Error::from)?;
        let pending = self.outbox.iter_operations(self.get_final_nonce());
        match self.ledger.prepare_refund(self.get_own_id(), (position, &record, proof), amount, memo, pending) {
            Err(PrepareError::RefundTooLarge { .. }) if has_pending_refund => Err(Unprepared::EarlierEntry),
            result => Ok(result?),
        }
    }

    /// Returns whether the missing record at `position` may be a payment to this account, or a sale of its stall.
    fn may_lack_refundable_payment(&self, position: Position) -> bool {
        let (own, takings) = (self.get_own_id(), self.ledger.genesis().get_takings_account());
        position >= self.store.get_history_length() || self.ledger.is_host(own) && takings.is_some_and(|id| id != own)
    }
}
