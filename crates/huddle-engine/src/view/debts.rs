//! Who owes whom.

use huddle_types::{GroupId, Lineage, PublicKey};
use serde::{Deserialize, Serialize};

use crate::debts::{Rank, SUPERSEDING_GENERATION};
use crate::node_view::NodeView;
use crate::{EntryKind, Request, SubmissionId};

/// Who owes whom, with the open shares of expenses. Amounts are in minor units. None of it is spendable.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct DebtsView {
    /// Whether the amounts are not final: they include `provisional_entries`, a group may have entries that this node
    /// lacks, an account or a group is missing, or they sum several groups of which one is not closed.
    pub is_provisional: bool,
    /// The groups that are summed, oldest first.
    pub groups: Vec<DebtGroupView>,
    /// Whether the groups continue one that is not among them.
    pub lacks_earlier_group: bool,
    /// The other groups that belong to the sum and are not in it, such as a continuation that this device has not joined.
    #[serde(default)]
    #[cfg_attr(feature = "openapi", schema(required))]
    pub missing_groups: Vec<MissingGroupView>,
    /// Number of archived accounts that this node has not fetched.
    pub missing_account_count: u64,
    /// They sum to zero, unless an account is missing.
    pub positions: Vec<NetPositionView>,
    /// The payments outside the ledger that clear every position. Empty while `missing_account_count` is above 0.
    pub payments: Vec<DebtView>,
    /// The expenses with an open or a declined share.
    pub expenses: Vec<ExpenseView>,
    /// The entries that are not final, of any member.
    pub provisional_entries: Vec<ProvisionalEntryView>,
    /// The entries that were entered again in a later group.
    pub carried_entries: Vec<CarriedEntryView>,
    /// What is not included: this account's requests that have failed, are withdrawn or wait for something that this node lacks,
    /// and any member's entries that this node has held or shown and cannot have ordered. `expected_rejection` has the reason.
    /// With `log_unavailable`, the amounts include the entry if the group has applied it.
    #[serde(default)]
    #[cfg_attr(feature = "openapi", schema(required))]
    pub omitted_entries: Vec<ProvisionalEntryView>,
    /// The unpaid requests of an archive, which are not included. Releases before 0.5 recorded a split as a request.
    #[serde(default)]
    #[cfg_attr(feature = "openapi", schema(required))]
    pub unpaid_requests: Vec<ExpenseView>,
    /// The number of this account's entries of other groups that continuing would enter into the group whose debts were read.
    #[serde(default)]
    #[cfg_attr(feature = "openapi", schema(required))]
    pub unentered_count: u64,
}

/// A group that a [`DebtsView`] lacks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct MissingGroupView {
    /// The group's id.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub group_id: GroupId,
    /// See `ContinuationView`. Absent if it is not known.
    pub generation: Option<u8>,
    /// The member whose entry names the group. Absent if only this device knows of it, from a store that it has deleted or
    /// cannot read.
    pub named_by: Option<PartyLabel>,
}

/// How a group relates to the groups that it continues.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct ContinuationView {
    /// The first 22 hexadecimal digits of the id of the first group.
    pub first_group_prefix: String,
    /// 1 if it continues the first group, 2 if it continues a continuation of that, and so on.
    pub generation: u8,
    /// Whether this device founded the group, and nobody has joined it. Any other group of that generation supersedes it.
    #[serde(default)]
    pub is_unshared: bool,
    /// If it is unshared, the lower generation of a group that this device has joined since, and that supersedes it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub superseding_generation: Option<u8>,
}

impl ContinuationView {
    pub(crate) fn new(NodeView { ledger, key, store, .. }: NodeView) -> Option<Self> {
        let Lineage { id, generation } = ledger.genesis().find_continued_lineage()?;
        let is_unshared = ledger.genesis().founder == key && !ledger.iter_accounts().any(|account| account.key != key);
        let superseding_generation = is_unshared.then(|| store.get_row(&SUPERSEDING_GENERATION, &()).ok()?).flatten();
        Some(Self { first_group_prefix: id.to_string(), generation, is_unshared, superseding_generation })
    }

    /// A group continues those of its lineage with a lower rank.
    pub(crate) fn get_rank(&self) -> Rank {
        (self.superseding_generation.unwrap_or(self.generation), !self.is_unshared, self.generation)
    }
}

impl crate::Status {
    /// Returns whether this group continues that of `other`, directly or not.
    pub fn continues_group(&self, other: &Self) -> bool {
        self.continuation.as_ref().is_some_and(|own| match &other.continuation {
            Some(other) => other.first_group_prefix == own.first_group_prefix && other.get_rank() < own.get_rank(),
            None => other.group_id.to_string().starts_with(&own.first_group_prefix),
        })
    }
}

/// One group of a [`DebtsView`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct DebtGroupView {
    /// The group's id.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub group_id: GroupId,
    /// The group's name.
    pub name: String,
    /// Whether the group is dissolved.
    pub is_closed: bool,
}

/// A member or a guest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct PartyLabel {
    /// Absent for a guest, who has no account.
    #[cfg_attr(feature = "openapi", schema(value_type = Option<String>))]
    pub key: Option<PublicKey>,
    /// A member's name may be empty and need not be unique.
    pub name: String,
}

/// What one party is owed, or owes if it is negative.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct NetPositionView {
    /// The member or guest.
    pub party: PartyLabel,
    /// The sum of `signed` and `unsigned_shares`.
    pub net: i64,
    /// The part from payments and deposits, which their debtors signed.
    pub signed: i64,
    /// The part from open shares of expenses, which only their creditors signed.
    pub unsigned_shares: i64,
}

/// A payment outside the ledger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct DebtView {
    /// The party who owes.
    pub payer: PartyLabel,
    /// The party who is owed.
    pub payee: PartyLabel,
    /// In minor units.
    pub amount: u64,
}

/// An expense with a share that was not paid.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct ExpenseView {
    /// Identifies the expense in every group: 12 hexadecimal digits.
    pub id: String,
    /// The group to which it was submitted first.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub group_id: GroupId,
    /// Its position in that group. Absent if it is not final there.
    pub position: Option<u64>,
    /// The member who paid it.
    pub author: PartyLabel,
    /// What it was for; may be empty.
    pub reference: String,
    /// The expense, including the author's own part.
    pub total: u64,
    /// Whether one member bears all of it and its `reference` starts with "Cash repayment".
    #[serde(default)]
    #[cfg_attr(feature = "openapi", schema(required))]
    pub is_repayment: bool,
    /// The shares that count.
    pub open_shares: Vec<ExpenseShareView>,
    /// The shares that their debtors declined. They went back to the author.
    pub declined_shares: Vec<ExpenseShareView>,
    /// The request, for the group whose debts were read, that declines this account's open share or withdraws its own
    /// expense. Absent if it has neither.
    pub cancel_request: Option<Request>,
}

/// One party's part of an expense.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct ExpenseShareView {
    /// The member or guest.
    pub debtor: PartyLabel,
    /// In minor units.
    pub amount: u64,
}

/// An entry that a [`DebtsView`] includes although it is not final.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct ProvisionalEntryView {
    /// The group in which it is pending.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub group_id: GroupId,
    /// The member who submitted it.
    pub author: PartyLabel,
    /// `transfer`, `deposit`, `request` for an expense, `cancel_request` or `carried`.
    pub kind: EntryKind,
    /// The payment, or the whole expense.
    pub amount: Option<u64>,
    /// The author's text; may be empty.
    pub reference: String,
    /// The code with which the group would reject it now. It then does not count.
    pub expected_rejection: Option<String>,
    /// Whether it is this account's, is pending in a group that this device has continued, and is not entered again yet.
    pub can_enter_again: bool,
    /// The client's id, if it was submitted through this node.
    pub submission_id: Option<SubmissionId>,
}

/// An entry that was entered again in a later group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct CarriedEntryView {
    /// The group of the original.
    #[serde(default = "get_unknown_group_id")]
    #[cfg_attr(feature = "openapi", schema(value_type = String, required))]
    pub group_id: GroupId,
    /// The original's id, if it was submitted through this node.
    pub submission_id: Option<SubmissionId>,
    /// The member who submitted it.
    pub author: PartyLabel,
    /// The payee of a payment. Absent for an expense.
    pub payee: Option<PartyLabel>,
    /// The payment, or the whole expense.
    pub amount: u64,
    /// The author's text; may be empty.
    pub reference: String,
    /// Which of the two counts.
    pub counted: CountedVersion,
}

/// Which version of an entry that was entered again counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Enum))]
#[serde(rename_all = "snake_case")]
pub enum CountedVersion {
    /// The entry in its first group, final or provisional.
    Original,
    /// One copy.
    Copy,
    /// The original if it was applied, and otherwise none. Only the log of its group shows which.
    Undetermined,
}

/// Replaces an id that a node of 0.5.0 does not send.
fn get_unknown_group_id() -> GroupId {
    GroupId([0; 32])
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    /// Bug 3224.
    #[test]
    fn debts_of_a_node_of_release_0_5_0_are_decoded() {
        let party = json!({"key": "11".repeat(32), "name": "Ann"});
        let expense = json!({
            "id": "00", "group_id": "22".repeat(32), "author": party, "reference": "", "total": 1,
            "open_shares": [], "declined_shares": [],
        });
        let carried_entry = json!({"author": party, "amount": 1, "reference": "", "counted": "copy"});
        let debts = json!({
            "is_provisional": false, "groups": [], "lacks_earlier_group": false, "missing_account_count": 0, "positions": [],
            "payments": [], "expenses": [expense], "provisional_entries": [], "carried_entries": [carried_entry],
        });
        let view: DebtsView = serde_json::from_value(debts).unwrap();
        assert_eq!((view.expenses[0].is_repayment, view.carried_entries[0].amount), (false, 1));
    }
}
