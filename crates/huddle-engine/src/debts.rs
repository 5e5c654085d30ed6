//! One group's part of who owes whom, and the rows that describe its entries without a position.

mod continuation;
mod omissions;
mod sum;

use std::collections::BTreeMap;

use huddle_ledger::{CountedExpense, GroupDebts, VerifiedStatement};
use huddle_store::Table;
use huddle_types::{
    Amount, CarriedAction, CarriedEntry, CopiedContent, EntryCopy, EntryOrigin, EntryRecord, EntryTag, GroupId, Memo,
    Operation, Position, PublicKey, Rejection,
};

pub(crate) use self::continuation::build_carried_entry;
use crate::{EntryKind, ExpenseView, Request, SubmissionId};

/// The row of [`crate::ContinuationView::superseding_generation`].
pub(crate) const SUPERSEDING_GENERATION: Table<(), u8> = Table::new("engine.superseding_generation");

/// The generation with which a group competes, whether it is shared, and its own generation.
pub(crate) type Rank = (u8, bool, u8);

/// One group's input to [`DebtsView::sum_groups`](crate::DebtsView::sum_groups).
#[derive(Clone, Debug)]
pub struct DebtReport {
    pub(crate) debts: GroupDebts,
    /// A group continues those of its lineage with a lower rank.
    pub(crate) rank: Rank,
    /// Whether the node knows of every final entry.
    pub(crate) is_current: bool,
    /// The number of records that clients see as final.
    pub(crate) final_length: u64,
    /// The entries after those.
    pub(crate) provisional_entries: Vec<EntryRow>,
    /// The cancellations among those that have no tag, each with its sender. They repeat one of another group.
    pub(crate) repeated_cancellations: Vec<(PublicKey, Option<CarriedEntry>)>,
    /// The other members' entries among those that have no position, each with its author.
    pub(crate) foreign_records: Vec<(PublicKey, EntryRecord)>,
    /// The links that this node has received and `debts` lacks: each group, its generation and the sender.
    pub(crate) unapplied_links: Vec<(GroupId, u8, PublicKey)>,
    /// The requests and entries whose effect the node cannot tell yet.
    pub(crate) undecided_requests: Vec<EntryRow>,
    /// Those that have failed, are withdrawn or cannot be ordered.
    pub(crate) ended_requests: Vec<EntryRow>,
    /// The carried entry for each of this account's entries that has no position and would be applied.
    pub(crate) own_pending_entries: Vec<CarriedEntry>,
    /// The ids of this account's requests in the rows above, and of its entries that another group has copied.
    pub(crate) submission_ids: BTreeMap<EntryTag, SubmissionId>,
}

/// An entry or a request that affects who owes whom and is not final.
#[derive(Clone, Debug)]
pub(crate) struct EntryRow {
    pub author: PublicKey,
    pub tag: EntryTag,
    pub kind: EntryKind,
    pub amount: Option<Amount>,
    pub reference: String,
    /// The code of the reason why it does not count.
    pub reason: Option<String>,
}

impl DebtReport {
    /// Reads `statement`.
    pub fn from_statement(statement: &VerifiedStatement) -> Self {
        Self::from_final_state(GroupDebts::from_statement(statement))
    }

    pub(crate) fn from_final_state(mut debts: GroupDebts) -> Self {
        debts.remove_invented_copies();
        Self {
            rank: (debts.lineage.generation, true, debts.lineage.generation),
            debts,
            is_current: true,
            final_length: u64::MAX,
            provisional_entries: Vec::new(),
            repeated_cancellations: Vec::new(),
            foreign_records: Vec::new(),
            unapplied_links: Vec::new(),
            undecided_requests: Vec::new(),
            ended_requests: Vec::new(),
            own_pending_entries: Vec::new(),
            submission_ids: BTreeMap::new(),
        }
    }

    /// Lists the entries of which this group holds a copy, each with the lowest position that it can have.
    pub fn list_copied_origins(&self) -> Vec<(EntryOrigin, Position)> {
        self.debts.iter_copies().map(|(origin, copy)| (*origin, copy.min_position)).collect()
    }
}

impl EntryRow {
    pub fn get_origin(&self, group: GroupId) -> EntryOrigin {
        EntryOrigin { group, author: self.author, tag: self.tag }
    }

    /// Returns `None` for a link, and for any other entry that changes no debt.
    pub fn from_entry(author: PublicKey, entry: &EntryRecord) -> Option<Self> {
        Self::from_operation(author, entry.tag, &entry.operation, entry.rejection.map(Rejection::get_code))
    }

    fn from_operation(author: PublicKey, tag: EntryTag, operation: &Operation, reason: Option<&str>) -> Option<Self> {
        let (kind, (amount, reference)) = match operation {
            Operation::Transfer(transfer) => (EntryKind::Transfer, (Some(transfer.amount), transfer.get_memo())),
            Operation::Deposit(deposit) => (EntryKind::Deposit, (Some(deposit.amount), "")),
            Operation::Expense(each) => {
                (EntryKind::Request, (Some(each.split.total), each.split.request.memo.as_str()))
            }
            Operation::Carried(carried) if carried.as_link().is_none() => {
                (EntryKind::Carried, describe_carried_entry(carried))
            }
            Operation::CancelRequest(_) => (EntryKind::CancelRequest, (None, "")),
            _ => return None,
        };
        Some(Self { author, tag, kind, amount, reference: reference.to_owned(), reason: reason.map(str::to_owned) })
    }

    pub fn from_expense(expense: &CountedExpense) -> Self {
        let (EntryOrigin { author, tag, .. }, reference) = (expense.origin, expense.memo.to_string());
        Self { author, tag, kind: EntryKind::Request, amount: Some(expense.total), reference, reason: None }
    }

    /// Returns `None` if `request` changes no debt.
    pub fn from_request(author: PublicKey, tag: EntryTag, request: &Request, reason: &str) -> Option<Self> {
        let (kind, (amount, reference)) = match request {
            Request::Transfer { amount, reference, .. } => (EntryKind::Transfer, (Some(*amount), reference.as_str())),
            Request::Refund { amount, reference, .. } => (EntryKind::Transfer, (*amount, reference.as_str())),
            Request::PayRequest { .. } => (EntryKind::Transfer, (None, "")),
            Request::Deposit { amount, .. } => (EntryKind::Deposit, (Some(*amount), "")),
            Request::TopUp { top_up } => (EntryKind::Deposit, (Some(top_up.deposit.amount), "")),
            Request::Split { total, reference, .. }
            | Request::SplitAmongAll { total, reference }
            | Request::SplitWithGuests { total, reference, .. } => {
                (EntryKind::Request, (Some(*total), reference.as_str()))
            }
            Request::Carry { entry } => (EntryKind::Carried, describe_carried_entry(entry)),
            Request::CancelRequest { .. } => (EntryKind::CancelRequest, (None, "")),
            _ => return None,
        };
        Some(Self { author, tag, kind, amount, reference: reference.to_owned(), reason: Some(reason.to_owned()) })
    }
}

/// Returns whether an expense of `total`, of which a member owes `share`, is a cash repayment to that member.
pub(crate) fn is_repayment(total: Amount, share: Amount, memo: &Memo) -> bool {
    share == total && memo.as_str().starts_with(ExpenseView::REPAYMENT_MEMO)
}

/// Returns the amount and the memo of `entry`.
pub(crate) fn describe_carried_entry(entry: &CarriedEntry) -> (Option<Amount>, &str) {
    match &entry.action {
        CarriedAction::Copy(copy) => (Some(get_copy_amount(copy)), copy.memo.as_str()),
        CarriedAction::Cancel => (None, ""),
    }
}

fn get_copy_amount(copy: &EntryCopy) -> Amount {
    let (CopiedContent::Payment { amount, .. } | CopiedContent::Expense { total: amount, .. }) = copy.content;
    amount
}
