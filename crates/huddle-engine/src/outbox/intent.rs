//! What a request meant when it arrived.
//!
//! Invariant: a request has that meaning or no effect, however old this node's ledger was and however late it executes.

use huddle_ledger::Ledger;
use huddle_types::{
    Account, Condition, Operation, PublicKey, Rejection, are_names_confusable, compute_name_fingerprints,
};
use serde::{Deserialize, Serialize};

use super::{ClientRequest, Outbox, SubmissionIndex};
use crate::{Error, Request, Result};

/// It is outside the request's tag, so a repetition of an id gets the first one's result however it selects accounts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Intent {
    conditions: Vec<Condition>,
    /// Whether the request is a `Dissolve` by an account that was no host.
    is_vote: bool,
}

impl Intent {
    /// Returns the intent of `request` by `sender`. `list_joining_keys` returns the members whose joins are under way.
    pub fn new(
        request: &Request,
        ledger: &Ledger,
        sender: &PublicKey,
        list_joining_keys: impl FnOnce() -> Vec<PublicKey>,
    ) -> Self {
        match request {
            Request::Dissolve {} => Self {
                is_vote: !ledger.find_account_id(sender).is_some_and(|id| ledger.is_host(id)),
                ..Self::default()
            },
            Request::SplitAmongAll { .. } => {
                let digest = ledger.compute_member_digest(sender, &list_joining_keys());
                Self { conditions: vec![Condition::Members(digest)], is_vote: false }
            }
            _ => Self::default(),
        }
    }

    pub(super) fn from_conditions(conditions: Vec<Condition>) -> Self {
        Self { conditions, is_vote: false }
    }

    /// Adds that the user selected one of `accounts`, which the request names, by `name`.
    pub fn require_name(&mut self, name: &str, accounts: &[Account]) -> Result<()> {
        if self.conditions.len() == Condition::MAX_PER_ENTRY {
            let reason = format!("expected at most {} names; select the others by id or key", Condition::MAX_PER_ENTRY);
            return Err(Error::for_parameter("by_name")(reason));
        }
        let account = accounts.iter().find(|account| are_names_confusable(account.name.as_str(), name));
        let account = account.ok_or_else(|| {
            Error::for_parameter("by_name")(format!("no account in the request is named {name:?}; select it again"))
        })?;
        let name = compute_name_fingerprints(account.name.as_str())[0];
        self.conditions.push(Condition::UniqueName { account: account.id, name });
        Ok(())
    }

    /// Checks that `ledger` has the members of the request, because the shares of a split are computed from it.
    pub fn check_members(&self, ledger: &Ledger, sender: &PublicKey) -> Result<(), Rejection> {
        let mut conditions = self.conditions.iter().filter(|condition| matches!(condition, Condition::Members(_)));
        conditions.try_for_each(|condition| ledger.check_condition(sender, condition))
    }

    /// Checks every condition, as the group does when the entry of `sender` executes.
    pub fn check_conditions(&self, ledger: &Ledger, sender: &PublicKey) -> Result<(), Rejection> {
        self.conditions.iter().try_for_each(|condition| ledger.check_condition(sender, condition))
    }

    /// Returns `operation`, which was built from the request, as the user meant it.
    pub fn narrow_operation(&self, operation: Operation) -> Operation {
        if self.is_vote && operation == Operation::Dissolve { Operation::VoteToDissolve } else { operation }
    }

    /// Returns the conditions to sign with `operation`.
    pub fn get_conditions(&self, operation: &Operation) -> &[Condition] {
        if matches!(operation, Operation::Void { .. }) { &[] } else { &self.conditions }
    }
}

impl Outbox {
    /// Returns whether no condition can reject one pending deposit to `payee` and let another apply.
    pub fn have_deposits_equal_conditions(&self, payee: &PublicKey) -> bool {
        let is_deposit =
            |client: &ClientRequest| matches!(client.request, Request::Deposit { account, .. } if account == *payee);
        let deposits = self.submissions.values().filter(|each| each.client.as_ref().is_some_and(is_deposit));
        deposits.is_sorted_by(|left, right| left.intent.conditions == right.intent.conditions)
    }

    /// Replaces the intent of submission `index`, which has no nonce.
    pub fn set_intent(&mut self, index: SubmissionIndex, intent: Intent) {
        if let Some(submission) = self.submissions.get_mut(&index).filter(|each| each.get_assignment().is_none()) {
            submission.intent = intent;
            self.changed.insert(index);
        }
    }
}
