//! Builds a [`DebtsView`] from the groups of one lineage, and the carried entries that repeat a group's pending ones.

use std::collections::BTreeSet;

use huddle_ledger::{CopyState, CountedExpense, Debts, GroupDebts, Ledger, VerifiedStatement};
use huddle_types::{
    Amount, CarriedAction, CarriedEntry, CopiedContent, EntryCopy, EntryOrigin, EntryRecord, GroupId, Hash, Operation,
    Party, Position, PublicKey, Purpose,
};

use crate::{
    CarriedEntryView, CountedVersion, DebtGroupView, DebtView, DebtsView, EntryKind, ExpenseShareView, ExpenseView,
    NetPositionView, PartyLabel, ProvisionalEntryView, Request,
};

/// One group's input to [`DebtsView::sum_groups`].
#[derive(Clone, Debug)]
pub struct DebtReport {
    pub(crate) debts: GroupDebts,
    pub(crate) generation: u8,
    /// Whether the node knows of every final entry.
    pub(crate) is_current: bool,
    /// The number of records that clients see as final.
    pub(crate) final_length: u64,
    /// The entries after those, each with its sender's key.
    pub(crate) provisional_entries: Vec<(PublicKey, EntryRecord)>,
    /// The carried entry for each of this account's entries that has no position and would be applied.
    pub(crate) own_pending_entries: Vec<CarriedEntry>,
}

impl DebtReport {
    /// Reads `statement`.
    pub fn from_statement(statement: &VerifiedStatement) -> Self {
        Self::from_final_state(GroupDebts::from_statement(statement), statement.genesis().get_lineage().generation)
    }

    pub(crate) fn from_final_state(debts: GroupDebts, generation: u8) -> Self {
        let (provisional_entries, own_pending_entries) = Default::default();
        Self { debts, generation, is_current: true, final_length: u64::MAX, provisional_entries, own_pending_entries }
    }

    /// Lists the entries of which this group holds a copy, each with the lowest position that it can have.
    pub fn list_copied_origins(&self) -> Vec<(EntryOrigin, Position)> {
        self.debts.iter_copies().map(|(origin, copy)| (*origin, copy.min_position)).collect()
    }

    /// Lists what the own `key` must submit to the group of `target` to enter its pending entries of this group again.
    pub fn list_missing_copies(&self, key: &PublicKey, target: &Self) -> Vec<CarriedEntry> {
        let is_missing = |entry: &&CarriedEntry| !target.debts.has_carried_entry(key, entry);
        self.own_pending_entries
            .iter()
            .filter(|_| self.generation < target.generation)
            .filter(is_missing)
            .cloned()
            .collect()
    }

    /// Lists the positions of this group's final expenses that the own `key` has declined or withdrawn only in the group of `later`.
    pub fn list_missing_cancellations(&self, key: &PublicKey, later: &Self) -> Vec<Position> {
        let is_cancelled = |expense: &&CountedExpense| {
            let cancellation = CarriedEntry { origin: expense.origin, action: CarriedAction::Cancel };
            expense.can_cancel(key) && later.debts.has_carried_entry(key, &cancellation)
        };
        let positions = self.debts.iter_expenses().filter(is_cancelled).filter_map(|expense| expense.position);
        positions.filter(|&position| position < self.final_length).collect()
    }
}

/// Returns the carried entry with the effect of `entry`, which has no position in `ledger`, on who owes whom.
pub(crate) fn build_carried_entry(ledger: &Ledger, entry: &EntryRecord) -> Option<CarriedEntry> {
    let find_key = |id| ledger.get_account(id).map(|account| account.key);
    let (memo, content) = match &entry.operation {
        Operation::Carried(carried) => return Some((**carried).clone()),
        Operation::CancelRequest(position) => {
            return Some(CarriedEntry {
                origin: ledger.find_expense_origin(*position)?,
                action: CarriedAction::Cancel,
            });
        }
        // The share counts already, and its payment only replaces it.
        Operation::Transfer(transfer) if matches!(transfer.get_purpose(), Purpose::Request(position) if ledger.is_open_expense(position)) =>
        {
            return None;
        }
        Operation::Transfer(transfer) => {
            let content = CopiedContent::Payment { payee: find_key(transfer.payee)?, amount: transfer.amount };
            (transfer.get_memo().parse().ok()?, content)
        }
        Operation::Expense(expense) => {
            let request = &expense.split.request;
            let shares =
                request.shares.iter().map(|share| Some((Party::Member(find_key(share.debtor)?), share.amount)));
            let guests =
                expense.guest_shares.iter().map(|share| Some((Party::Guest(share.name.clone()), share.amount)));
            let shares = shares.chain(guests).collect::<Option<_>>()?;
            (request.memo.clone(), CopiedContent::Expense { total: expense.split.total, shares })
        }
        _ => return None,
    };
    let account = ledger.get_account(entry.account)?;
    let copy = EntryCopy { min_nonce: account.next_nonce, min_position: ledger.log().length(), memo, content };
    let origin = EntryOrigin { group: *ledger.group(), author: account.key, tag: entry.tag };
    Some(CarriedEntry { origin, action: CarriedAction::Copy(copy) })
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

fn saturate_amount(amount: i128) -> i64 {
    amount.clamp(i64::MIN.into(), i64::MAX.into()) as i64
}

/// Returns whether a generation below that of one of `reports` has none.
fn has_generation_gap(reports: &[DebtReport]) -> bool {
    let generations = BTreeSet::from_iter(reports.iter().map(|report| usize::from(report.generation)));
    generations.last().is_some_and(|&last| last >= generations.len())
}

struct ViewBuilder<'a> {
    debts: Debts,
    reports: &'a [DebtReport],
    /// The reader's key, and the group to which it submits.
    reader: Option<(PublicKey, GroupId)>,
}

impl ViewBuilder<'_> {
    fn build_label(&self, party: &Party) -> PartyLabel {
        let name = self.debts.positions.get(party).map(|position| position.name.to_string()).unwrap_or_default();
        PartyLabel { key: if let Party::Member(key) = party { Some(*key) } else { None }, name }
    }

    fn build_expense(&self, expense: &CountedExpense) -> ExpenseView {
        let origin = expense.origin;
        let report = self.reports.iter().find(|report| report.debts.group == origin.group);
        let position = expense.position.filter(|&position| report.is_some_and(|each| position < each.final_length));
        let build_shares = |shares: &[(Party, Amount)]| {
            let build_share = |(debtor, amount): &(Party, Amount)| ExpenseShareView {
                debtor: self.build_label(debtor),
                amount: *amount,
            };
            shares.iter().map(build_share).collect()
        };
        let cancel_request = self.reader.filter(|(key, _)| expense.can_cancel(key)).map(|(_, group)| match position {
            Some(position) if group == origin.group => Request::CancelRequest { position },
            _ => Request::Carry { entry: CarriedEntry { origin, action: CarriedAction::Cancel } },
        });
        ExpenseView {
            id: format!("{:.12}", Hash::compute("huddle/expense-id", &origin)),
            group_id: origin.group,
            position,
            author: self.build_label(&Party::Member(origin.author)),
            reference: expense.memo.to_string(),
            total: expense.total,
            open_shares: build_shares(&expense.open_shares),
            declined_shares: build_shares(&expense.declined_shares),
            cancel_request,
        }
    }

    fn build_provisional_entry(
        &self,
        report: &DebtReport,
        author: PublicKey,
        entry: &EntryRecord,
    ) -> ProvisionalEntryView {
        let (kind, (amount, reference)) = match &entry.operation {
            Operation::Transfer(transfer) => (EntryKind::Transfer, (Some(transfer.amount), transfer.get_memo())),
            Operation::Deposit(deposit) => (EntryKind::Deposit, (Some(deposit.amount), "")),
            Operation::Expense(each) => {
                (EntryKind::Request, (Some(each.split.total), each.split.request.memo.as_str()))
            }
            Operation::Carried(carried) => (EntryKind::Carried, describe_carried_entry(carried)),
            _ => (EntryKind::CancelRequest, (None, "")),
        };
        let origin = EntryOrigin { group: report.debts.group, author, tag: entry.tag };
        let is_continued = self.reports.iter().any(|other| other.generation > report.generation);
        ProvisionalEntryView {
            group_id: report.debts.group,
            author: self.build_label(&Party::Member(author)),
            kind,
            amount,
            reference: reference.to_owned(),
            expected_rejection: entry.rejection.map(|rejection| rejection.get_code().to_owned()),
            can_enter_again: is_continued
                && report.own_pending_entries.iter().any(|pending| pending.origin == origin)
                && !self.debts.copies.contains_key(&origin),
        }
    }

    fn build_carried_entry(&self, origin: &EntryOrigin, copy: &EntryCopy, state: CopyState) -> CarriedEntryView {
        CarriedEntryView {
            author: self.build_label(&Party::Member(origin.author)),
            payee: match copy.content {
                CopiedContent::Payment { payee, .. } => Some(self.build_label(&Party::Member(payee))),
                CopiedContent::Expense { .. } => None,
            },
            amount: get_copy_amount(copy),
            reference: copy.memo.to_string(),
            counted: match state {
                CopyState::Counted => CountedVersion::Copy,
                CopyState::Superseded => CountedVersion::Original,
                CopyState::Undetermined => CountedVersion::Undetermined,
            },
        }
    }
}

impl DebtsView {
    /// Sums `reports`, which must have one currency. `reader` is the key of the account that reads the view, and the group
    /// to which it submits.
    pub fn sum_groups(reports: &[DebtReport], reader: Option<(PublicKey, GroupId)>) -> Self {
        let mut reports = reports.to_vec();
        reports.sort_by_key(|each| (each.generation, each.debts.group, std::cmp::Reverse(each.debts.get_log_length())));
        let debts = Debts::sum_groups(&Vec::from_iter(reports.iter().map(|report| report.debts.clone())));
        let mut group_ids = BTreeSet::new();
        reports.retain(|report| group_ids.insert(report.debts.group));
        let (reports, lacks_earlier_group) = (&reports[..], has_generation_gap(&reports));
        let builder = ViewBuilder { debts, reports, reader };
        let debts = &builder.debts;
        let positions = debts.positions.iter().map(|(party, position)| NetPositionView {
            party: builder.build_label(party),
            net: saturate_amount(position.signed + position.shares),
            signed: saturate_amount(position.signed),
            unsigned_shares: saturate_amount(position.shares),
        });
        let payments = debts.payments.iter().map(|payment| DebtView {
            payer: builder.build_label(&payment.payer),
            payee: builder.build_label(&payment.payee),
            amount: payment.amount,
        });
        let provisional_entries = reports.iter().flat_map(|report| {
            report
                .provisional_entries
                .iter()
                .map(|(author, entry)| builder.build_provisional_entry(report, *author, entry))
        });
        let groups = reports.iter().map(|DebtReport { debts, .. }| DebtGroupView {
            group_id: debts.group,
            name: debts.name.to_string(),
            is_closed: debts.is_closed,
        });
        let is_unsettled = |report: &DebtReport| {
            !report.is_current || !report.provisional_entries.is_empty() || reports.len() > 1 && !report.debts.is_closed
        };
        let is_undetermined = debts.copies.values().any(|(_, state)| *state == CopyState::Undetermined);
        let lacks_origin = debts.copies.keys().any(|origin| !group_ids.contains(&origin.group));
        Self {
            is_provisional: lacks_earlier_group || lacks_origin || is_undetermined || reports.iter().any(is_unsettled),
            groups: groups.collect(),
            lacks_earlier_group,
            missing_account_count: debts.missing_account_count as u64,
            positions: positions.collect(),
            payments: payments.collect(),
            expenses: debts.expenses.iter().map(|expense| builder.build_expense(expense)).collect(),
            provisional_entries: provisional_entries.collect(),
            carried_entries: (debts.copies.iter())
                .map(|(origin, (copy, state))| builder.build_carried_entry(origin, copy, *state))
                .collect(),
        }
    }
}
