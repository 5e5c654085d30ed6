//! Payment requests that still have an unpaid share.

use std::collections::BTreeMap;

use huddle_types::{Account, AccountId, Amount, MAX_VOTERS, PaymentRequest, Position, RecordBody, Rejection, Split};
use serde::{Deserialize, Serialize};

use crate::Ledger;
use crate::execution::ensure;
use crate::money::check_amount;

/// The most open requests and unpaid shares of one requester, other than its expenses.
const ACCOUNT_LIMITS: (usize, usize) = (128, 512);
/// The most open requests and unpaid shares of a group.
const GROUP_LIMITS: (usize, usize) = (2048, 8192);
/// Both limits before version 5.
const V4_LIMITS: [(usize, usize); 2] = [(16, 256), (256, 4096)];

/// A payment request that has an unpaid share.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenRequest {
    /// The account that asked for payment.
    pub payee: AccountId,
    /// The request, without the shares that were paid or declined.
    pub request: PaymentRequest,
}

/// The open requests by log position.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct OpenRequests(BTreeMap<Position, OpenRequest>);

impl OpenRequests {
    pub fn get(&self, position: Position) -> Option<&OpenRequest> {
        self.0.get(&position)
    }

    /// Returns the payee and the amount of the unpaid share of `debtor`.
    pub fn find_share(&self, position: Position, debtor: AccountId) -> Option<(AccountId, Amount)> {
        let open = self.0.get(&position)?;
        open.request.shares.iter().find(|share| share.debtor == debtor).map(|share| (open.payee, share.amount))
    }

    pub fn insert(&mut self, position: Position, payee: AccountId, request: &PaymentRequest) {
        self.0.insert(position, OpenRequest { payee, request: request.clone() });
    }

    /// Removes the share of `party`, or the whole request if `party` is its payee or its last debtor.
    pub fn remove_party(&mut self, position: Position, party: AccountId) {
        let Some(open) = self.0.get_mut(&position) else { return };
        open.request.shares.retain(|share| share.debtor != party);
        if open.payee == party || open.request.shares.is_empty() {
            self.0.remove(&position);
        }
    }

    /// Returns the requests by increasing log position.
    pub fn iter_requests(&self) -> impl Iterator<Item = (Position, &OpenRequest)> {
        self.0.iter().map(|(&position, open)| (position, open))
    }
}

fn has_capacity<'a>(
    open: impl Iterator<Item = &'a OpenRequest>,
    request: &'a PaymentRequest,
    (max_requests, max_shares): (usize, usize),
) -> bool {
    let share_counts: Vec<_> = open.map(|open| &open.request).chain([request]).map(|each| each.shares.len()).collect();
    share_counts.len() <= max_requests && share_counts.iter().sum::<usize>() <= max_shares
}

impl Ledger {
    /// Returns the open payment requests by increasing log position.
    pub fn iter_open_requests(&self) -> impl Iterator<Item = (Position, &OpenRequest)> {
        self.state.requests.iter_requests()
    }

    /// Returns the open payment request at `position`.
    pub fn get_open_request(&self, position: Position) -> Option<&OpenRequest> {
        self.state.requests.get(position)
    }

    /// Returns the other party and the amount of each share that `sender` would cancel in the request at `position`.
    pub fn list_cancellable_shares(&self, position: Position, sender: AccountId) -> Vec<(AccountId, Amount)> {
        match self.get_open_request(position) {
            Some(open) if open.payee == sender => {
                open.request.shares.iter().map(|share| (share.debtor, share.amount)).collect()
            }
            _ => self.state.requests.find_share(position, sender).into_iter().collect(),
        }
    }

    /// A closed account can still cancel its part of an expense, because that counts without its consent.
    pub(crate) fn check_cancellation(&self, position: Position, sender: &Account) -> Result<(), Rejection> {
        ensure(sender.is_open() || self.is_open_expense(position), Rejection::SenderClosed)?;
        let has_shares = !self.list_cancellable_shares(position, sender.id).is_empty();
        ensure(has_shares || self.is_expense_author(position, sender.id), Rejection::UnknownRequest)
    }

    pub(crate) fn cancel_shares(&mut self, request: Position, sender: AccountId) {
        let is_withdrawal = self.get_open_request(request).is_some_and(|open| open.payee == sender);
        for (counterparty, amount) in self.list_cancellable_shares(request, sender) {
            // The history of an archived account cannot grow. An honest sender revives it first.
            if self.genesis.is_v3() && !self.is_archived(counterparty) {
                self.append_record(RecordBody::ShareCancelled { request, sender, counterparty, amount, is_withdrawal });
            }
        }
        self.cancel_expense_share(request, sender);
        self.state.requests.remove_party(request, sender);
    }

    /// Version 2 forgets the requests of a `payee` that leaves or is archived. Later versions keep the debts.
    pub(crate) fn drop_v2_requests(&mut self, payee: AccountId) {
        if !self.genesis.is_v3() {
            self.state.requests.0.retain(|_, open| open.payee != payee);
        }
    }

    pub(crate) fn check_split(&self, payee: AccountId, split: &Split) -> Result<(), Rejection> {
        self.check_request(payee, &split.request)?;
        check_amount(split.total)?;
        ensure(self.genesis.is_v3() && split.request.sum_shares() <= split.total, Rejection::InvalidRequest)
    }

    pub(crate) fn check_request(&self, payee: AccountId, request: &PaymentRequest) -> Result<(), Rejection> {
        let is_sorted = request.shares.is_sorted_by(|left, right| left.debtor < right.debtor);
        ensure(is_sorted && (1..=MAX_VOTERS).contains(&request.shares.len()), Rejection::InvalidRequest)?;
        for share in &request.shares {
            self.state.get_open_recipient(share.debtor)?;
            ensure(share.debtor != payee, Rejection::SelfPayment)?;
            check_amount(share.amount)?;
        }
        let open = self.state.requests.0.iter().filter(|(position, _)| !self.is_open_expense(**position));
        let open = open.map(|(_, open)| open);
        let own = open.clone().filter(|open| open.payee == payee);
        let [account_limits, group_limits] =
            if self.genesis.is_v5() { [ACCOUNT_LIMITS, GROUP_LIMITS] } else { V4_LIMITS };
        ensure(
            has_capacity(own, request, account_limits) && has_capacity(open, request, group_limits),
            Rejection::LimitReached,
        )
    }
}
