//! Payment requests, split expenses and refunds.

use std::collections::BTreeMap;

use huddle_ledger::{PrepareError, split_expense};
use huddle_types::{
    AccountId, Amount, EventBody, MAX_VOTERS, Memo, Operation, Position, Purpose, RecordBody, Rejection, Split,
    TimestampMs,
};

use super::Engine;
use super::requests::Unprepared;
use crate::tables::SPLIT_TIMES;
use crate::{Error, Participant, Request, Result, SubmissionId};

/// While the group orders, a voter creates an event in each period, and one that was lost arrives in a later period.
const MAX_EVENT_AGE_PERIODS: u32 = 4;

impl Engine {
    /// Returns this account's id. Before the join is final it returns an id that no account has.
    pub(super) fn get_own_id(&self) -> AccountId {
        self.order.own_account.unwrap_or(AccountId(u32::MAX))
    }

    /// Returns the accounts that joined or closed from position `start` on and after `cutoff_ms`, each with whether it
    /// was open before.
    fn read_membership_changes(
        &self,
        start: Position,
        cutoff_ms: TimestampMs,
    ) -> Result<BTreeMap<AccountId, bool>, Unprepared> {
        let mut changes = BTreeMap::new();
        for position in (start..self.ledger.log().length()).rev() {
            let record = self.store.get_record(position).map_err(Error::from)?.ok_or(Unprepared::Waiting)?;
            if record.get_time_ms(self.ledger.genesis()) <= cutoff_ms {
                break;
            }
            changes.extend(match record.body {
                RecordBody::Entry(entry)
                    if entry.rejection.is_none() && matches!(entry.operation, Operation::Join(_)) =>
                {
                    Some((entry.account, false))
                }
                RecordBody::Left { account, .. } | RecordBody::Expelled { account, .. } => Some((account, true)),
                _ => None,
            });
        }
        // A joiner can submit a split before its own join is final.
        changes.remove(&self.get_own_id());
        Ok(changes)
    }

    /// Returns what the other voters' wall clocks read when this device's read `time_ms`. A barrier must have passed
    /// since, so that a quorum has created events shortly before the last one was ordered.
    fn convert_to_group_time(&self, time_ms: TimestampMs) -> TimestampMs {
        let mut latest_ms = BTreeMap::new();
        for event in self.order.recently_ordered.iter().chain(self.consensus.iter_live_events()) {
            let voter = self.ledger.roster().find_voter(event.id().voter).filter(|voter| voter.key != self.key);
            if let Some(voter) = voter {
                let timestamp_ms = latest_ms.entry(voter.id).or_default();
                *timestamp_ms = event.body().timestamp_ms.max(*timestamp_ms);
            }
        }
        let mut timestamps_ms = Vec::from_iter(latest_ms.into_values());
        timestamps_ms.sort_unstable();
        let Some(&group_ms) = timestamps_ms.get(timestamps_ms.len() / 2) else { return time_ms };
        let idle_time = self.now - self.progress.ordered_at.unwrap_or(self.now);
        let own_ms = self.get_wall_time_ms().saturating_sub(idle_time.as_millis() as u64);
        // A smaller difference may be the age of the events. A larger one is rounded up, which omits no earlier join.
        let max_age_ms =
            (MAX_EVENT_AGE_PERIODS * self.gossip.get_period()).as_millis() as u64 + EventBody::TIMESTAMP_STEP_MS;
        if (group_ms..=group_ms.saturating_add(max_age_ms)).contains(&own_ms) {
            return time_ms;
        }
        time_ms.saturating_add(group_ms).saturating_add(max_age_ms).saturating_sub(own_ms)
    }

    /// Returns the accounts that were open when the split among all `request` was submitted. Fails if one has closed
    /// since, because the others would bear its share.
    pub(super) fn list_open_participants(&self, request: &Request) -> Result<Vec<Participant>, Unprepared> {
        let mut changes = BTreeMap::new();
        // Equal requests get their nonces in the order of submission.
        if let Some((_, client)) = self.outbox.iter_unassigned().find(|(_, client)| client.request == *request)
            && let Some((submitted_ms, start)) =
                self.store.get_row(&SPLIT_TIMES, &client.id.to_string()).map_err(Error::from)?
        {
            changes = self.read_membership_changes(start, self.convert_to_group_time(submitted_ms))?;
        }
        let participants = self.list_participants_before(&changes)?;
        for (&id, _) in changes.iter().filter(|(_, was_open)| **was_open) {
            if self.find_account_state(id).map_err(Error::from)?.is_some_and(|account| !account.is_open()) {
                return Err(PrepareError::from(Rejection::RecipientClosed).into());
            }
        }
        Ok(participants)
    }

    /// Returns whether `request` is a split that omits an account which is known to have been open at `position`, or
    /// now. Only a split among all that release 0.2 listed, in a group before version 4, may do so. `id` is `None` for
    /// a request that this store does not hold.
    pub(super) fn is_partial_split(
        &self,
        id: Option<&SubmissionId>,
        request: &Request,
        position: Option<Position>,
    ) -> bool {
        let Request::Split { participants, .. } = request else { return false };
        (self.ledger.genesis().is_v4() || id.is_some_and(|id| self.is_recorded_split(id)))
            && (self.read_membership_changes(position.unwrap_or(Position::MAX), 0))
                .and_then(|changes| self.list_participants_before(&changes))
                .is_ok_and(|open| open.iter().any(|participant| !participants.contains(participant)))
    }

    /// Returns whether this release stored the split `id`.
    fn is_recorded_split(&self, id: &SubmissionId) -> bool {
        self.store.get_row(&SPLIT_TIMES, &id.to_string()).is_ok_and(|row| row.is_some())
    }

    /// Returns every account, active or archived, that was open before `changes`, with equal weights.
    fn list_participants_before(&self, changes: &BTreeMap<AccountId, bool>) -> Result<Vec<Participant>, Unprepared> {
        let (mut participants, mut unfetched) = (Vec::new(), Vec::new());
        for id in (0..self.ledger.get_account_count()).map(AccountId) {
            match self.find_account_state(id).map_err(Error::from)? {
                Some(account) if changes.get(&id).copied().unwrap_or(account.is_open()) => {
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
