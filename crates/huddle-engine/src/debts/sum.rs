//! Builds a [`DebtsView`] from the reports of some groups.
//!
//! Invariant: the view is final only if it holds every group that its reports name.

use std::collections::{BTreeMap, BTreeSet};

use huddle_ledger::{CopyState, CountedExpense, Debts};
use huddle_types::{
    Amount, CarriedAction, CarriedEntry, CopiedContent, EntryCopy, EntryOrigin, EntryTag, GroupId, Hash, Lineage,
    Party, PublicKey,
};

use super::{DebtReport, EntryRow, get_copy_amount, is_repayment};
use crate::{
    CarriedEntryView, CountedVersion, DebtGroupView, DebtView, DebtsView, ExpenseShareView, ExpenseView,
    MissingGroupView, NetPositionView, PartyLabel, ProvisionalEntryView, Request, SubmissionId,
};

fn saturate_amount(amount: i128) -> i64 {
    amount.clamp(i64::MIN.into(), i64::MAX.into()) as i64
}

/// Returns whether one of `reports` lacks the generation before it in its own lineage.
fn has_generation_gap(reports: &[DebtReport]) -> bool {
    let lineages = Vec::from_iter(reports.iter().map(|report| report.debts.lineage));
    let lacks_predecessor = |&Lineage { id, generation }: &Lineage| {
        generation > 0 && !lineages.contains(&Lineage { id, generation: generation - 1 })
    };
    lineages.iter().any(lacks_predecessor)
}

struct ViewBuilder<'a> {
    debts: Debts,
    reports: &'a [DebtReport],
    /// The reader's key, and the group to which it submits.
    reader: Option<(PublicKey, GroupId)>,
}

impl ViewBuilder<'_> {
    fn find_report(&self, group: GroupId) -> Option<&DebtReport> {
        self.reports.iter().find(|report| report.debts.group == group)
    }

    fn find_submission_id(&self, origin: &EntryOrigin) -> Option<SubmissionId> {
        let report =
            self.find_report(origin.group).filter(|_| self.reader.is_some_and(|(key, _)| key == origin.author));
        report?.submission_ids.get(&origin.tag).cloned()
    }

    fn build_label(&self, party: &Party) -> PartyLabel {
        let name = self.debts.positions.get(party).map(|position| position.name.to_string()).unwrap_or_default();
        PartyLabel { key: if let Party::Member(key) = party { Some(*key) } else { None }, name }
    }

    fn build_expense(&self, expense: &CountedExpense) -> ExpenseView {
        let origin = expense.origin;
        let report = self.find_report(origin.group);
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
        let mut shares = expense.open_shares.iter().chain(&expense.declined_shares);
        ExpenseView {
            id: ExpenseView::compute_id(&origin),
            group_id: origin.group,
            position,
            author: self.build_label(&Party::Member(origin.author)),
            reference: expense.memo.to_string(),
            total: expense.total,
            is_repayment: shares.any(|(debtor, amount)| {
                matches!(debtor, Party::Member(_)) && is_repayment(expense.total, *amount, &expense.memo)
            }),
            open_shares: build_shares(&expense.open_shares),
            declined_shares: build_shares(&expense.declined_shares),
            cancel_request,
        }
    }

    fn build_row(&self, report: &DebtReport, row: &EntryRow) -> ProvisionalEntryView {
        let origin = row.get_origin(report.debts.group);
        let is_continued = self.reports.iter().any(|other| other.rank > report.rank);
        ProvisionalEntryView {
            group_id: report.debts.group,
            author: self.build_label(&Party::Member(row.author)),
            kind: row.kind,
            amount: row.amount,
            reference: row.reference.clone(),
            expected_rejection: row.reason.clone(),
            can_enter_again: is_continued
                && report.own_pending_entries.iter().any(|pending| pending.origin == origin)
                && !self.debts.copies.contains_key(&origin),
            submission_id: self.find_submission_id(&origin),
        }
    }

    /// Returns whether the sum already has each cancellation that `author` is repeating in the group of `report`.
    fn has_repeated_cancellations(&self, report: &DebtReport, author: &PublicKey) -> bool {
        let others = Vec::from_iter(self.reports.iter().filter(|other| other.debts.group != report.debts.group));
        let is_summed = |entry: &CarriedEntry| others.iter().any(|other| other.debts.has_carried_entry(author, entry));
        let mut cancellations = report.repeated_cancellations.iter().filter(|(sender, _)| sender == author);
        cancellations.all(|(_, entry)| entry.as_ref().is_some_and(is_summed))
    }

    /// An entry without a tag only repeats a cancellation of another group, and so may have no further effect.
    fn list_provisional_entries(&self) -> Vec<ProvisionalEntryView> {
        let rows =
            self.reports.iter().flat_map(|report| report.provisional_entries.iter().map(move |row| (report, row)));
        rows.filter(|(report, row)| row.tag != EntryTag::NONE || !self.has_repeated_cancellations(report, &row.author))
            .map(|(report, row)| self.build_row(report, row))
            .collect()
    }

    fn list_omitted_entries(&self) -> Vec<ProvisionalEntryView> {
        let mut entries = Vec::new();
        for report in self.reports {
            let lacks_copy = |row: &&EntryRow| !self.debts.copies.contains_key(&row.get_origin(report.debts.group));
            let rows = report.undecided_requests.iter().chain(&report.ended_requests).filter(lacks_copy);
            entries.extend(rows.map(|row| self.build_row(report, row)));
        }
        entries
    }

    /// Lists the groups that a link or a copy names and that have no report. The first group is not among them.
    fn list_missing_groups(&self) -> Vec<MissingGroupView> {
        let mut groups = BTreeMap::new();
        for DebtReport { debts, unapplied_links, .. } in self.reports {
            for (group, generation, sender) in debts.iter_links().chain(unapplied_links.iter().copied()) {
                groups.entry(group).or_insert((Some(generation), sender));
            }
        }
        for DebtReport { debts, .. } in self.reports {
            for (origin, _) in
                debts.iter_copies().filter(|(origin, _)| !origin.group.0.starts_with(&debts.lineage.id.0))
            {
                groups.entry(origin.group).or_insert((None, origin.author));
            }
        }
        groups.retain(|&group, _| self.find_report(group).is_none());
        let build_view = |(group_id, (generation, sender))| MissingGroupView {
            group_id,
            generation,
            named_by: Some(self.build_label(&Party::Member(sender))),
        };
        groups.into_iter().map(build_view).collect()
    }

    fn count_unentered_entries(&self) -> Option<usize> {
        let (key, group) = self.reader?;
        let target = self.find_report(group)?;
        Some(self.reports.iter().map(|report| report.list_missing_copies(&key, target).len()).sum())
    }

    fn build_carried_entry(&self, origin: &EntryOrigin, copy: &EntryCopy, state: CopyState) -> CarriedEntryView {
        CarriedEntryView {
            group_id: origin.group,
            submission_id: self.find_submission_id(origin),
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

    fn is_unsettled(&self, report: &DebtReport) -> bool {
        !report.is_current
            || report.debts.may_lack_link
            || !report.provisional_entries.is_empty()
            || !report.undecided_requests.is_empty()
            || !report.debts.unpaid_requests.is_empty()
            || self.reports.len() > 1 && !report.debts.is_closed
    }
}

impl ExpenseView {
    /// Starts the memo of a cash repayment.
    pub const REPAYMENT_MEMO: &str = "Cash repayment";

    /// Returns the `id` of the expense with this `origin`.
    pub fn compute_id(origin: &EntryOrigin) -> String {
        format!("{:.12}", Hash::compute("huddle/expense-id", origin))
    }
}

impl DebtsView {
    /// Sums `reports`, which must have one currency. `reader` is the key of the account that reads the view, and the group
    /// to which it submits.
    pub fn sum_groups(reports: &[DebtReport], reader: Option<(PublicKey, GroupId)>) -> Self {
        let mut reports = reports.to_vec();
        reports.sort_by_key(|each| (each.rank, each.debts.group, std::cmp::Reverse(each.debts.get_log_length())));
        let debts = Debts::sum_groups(&Vec::from_iter(reports.iter().map(|report| report.debts.clone())));
        // Only some statements of a group may hold the record of a rejected link.
        reports.dedup_by(|other, longest| {
            let is_same_group = other.debts.group == longest.debts.group;
            if is_same_group {
                longest.debts.merge_links(&other.debts);
            }
            is_same_group
        });
        let mut group_ids = BTreeSet::new();
        reports.retain(|report| group_ids.insert(report.debts.group));
        let builder = ViewBuilder { debts, reports: &reports, reader };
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
        let groups = reports.iter().map(|DebtReport { debts, .. }| DebtGroupView {
            group_id: debts.group,
            name: debts.name.to_string(),
            is_closed: debts.is_closed,
        });
        let unpaid_requests =
            reports.iter().flat_map(|report| &report.debts.unpaid_requests).map(|request| ExpenseView {
                id: String::new(),
                is_repayment: false,
                cancel_request: None,
                ..builder.build_expense(request)
            });
        let (lacks_earlier_group, missing_groups) = (has_generation_gap(&reports), builder.list_missing_groups());
        Self {
            is_provisional: lacks_earlier_group
                || !missing_groups.is_empty()
                || debts.missing_account_count > 0
                || debts.copies.values().any(|(_, state)| *state == CopyState::Undetermined)
                || reports.iter().any(|report| builder.is_unsettled(report)),
            groups: groups.collect(),
            lacks_earlier_group,
            missing_groups,
            missing_account_count: debts.missing_account_count as u64,
            positions: positions.collect(),
            payments: payments.collect(),
            expenses: debts.expenses.iter().map(|expense| builder.build_expense(expense)).collect(),
            provisional_entries: builder.list_provisional_entries(),
            carried_entries: (debts.copies.iter())
                .map(|(origin, (copy, state))| builder.build_carried_entry(origin, copy, *state))
                .collect(),
            omitted_entries: builder.list_omitted_entries(),
            unpaid_requests: unpaid_requests.collect(),
            unentered_count: builder.count_unentered_entries().unwrap_or(0) as u64,
        }
    }

    /// Adds the omitted entries of this view's groups, and the groups that a member has named, from the device's view `source`.
    pub fn add_omissions(&mut self, source: Self) {
        let is_summed = |group_id| self.groups.iter().any(|group| group.group_id == group_id);
        self.omitted_entries.extend(source.omitted_entries.into_iter().filter(|entry| is_summed(entry.group_id)));
        for group in source.missing_groups.into_iter().filter(|group| group.named_by.is_some()) {
            if self.missing_groups.iter().all(|known| known.group_id != group.group_id) {
                self.is_provisional = true;
                self.missing_groups.push(group);
            }
        }
    }

    /// Records that the reader's device knows of `group_id`, which belongs to the sum or may do so.
    pub fn require_group(&mut self, group_id: GroupId, generation: Option<u8>) {
        if self.groups.iter().any(|group| group.group_id == group_id) {
            return;
        }
        self.is_provisional = true;
        if generation == Some(0) {
            self.lacks_earlier_group = true;
        } else if self.missing_groups.iter().all(|group| group.group_id != group_id) {
            self.missing_groups.push(MissingGroupView { group_id, generation, named_by: None });
        }
    }
}

#[cfg(test)]
mod tests {
    use huddle_ledger::split_expense;
    use huddle_ledger::testing::{FOUNDER, TestGroup, create_genesis};
    use huddle_types::{AccountId, DirectVerifier, Genesis, GroupVersion, Memo, Operation};

    use super::*;

    const MEMBER: AccountId = AccountId(1);

    fn sum_statement(mut group: TestGroup) -> DebtsView {
        group.certify_checkpoint();
        let statement = group.export_statement().verify(&DirectVerifier).unwrap();
        DebtsView::sum_groups(&[DebtReport::from_statement(&statement)], None)
    }

    /// Bug 2324.
    #[test]
    fn copy_in_a_first_group_does_not_count() {
        let mut group = TestGroup::with_voters(create_genesis(0), 2);
        let [payee, author] = [FOUNDER, MEMBER].map(|id| group.get_account(id).key);
        let content = CopiedContent::Payment { payee, amount: 100 };
        let copy = EntryCopy { min_nonce: 0, min_position: 0, memo: Memo::default(), content };
        let origin = EntryOrigin { group: GroupId([1; 32]), author, tag: EntryTag([1; 6]) };
        let entry = CarriedEntry { origin, action: CarriedAction::Copy(copy) };
        group.submit_operation(MEMBER, Operation::Carried(Box::new(entry))).unwrap();
        let view = sum_statement(group);
        assert_eq!((view.is_provisional, view.payments), (false, Vec::new()));
    }

    /// Bug 2325.
    #[test]
    fn unpaid_split_of_an_archive_is_listed_and_keeps_its_sum_provisional() {
        for (version, expected_amounts) in [(GroupVersion::V4, vec![15]), (GroupVersion::V5, Vec::new())] {
            let mut group = TestGroup::with_voters(Genesis { version, ..create_genesis(0) }, 2);
            let request = split_expense(FOUNDER, 30, &[(FOUNDER, 1), (MEMBER, 1)], Memo::default()).unwrap();
            group.submit_operation(FOUNDER, Operation::Request(Box::new(request))).unwrap();
            let view = sum_statement(group);
            let amounts = Vec::from_iter(view.unpaid_requests.iter().map(|request| request.open_shares[0].amount));
            assert_eq!((view.is_provisional, amounts), (!expected_amounts.is_empty(), expected_amounts), "{version:?}");
        }
    }
}
