//! Pays cumulative settlements in batches.
//!
//! Invariant: the total that a journal has paid to a payee equals the highest entitlement that any of its batches found.
//! A batch pays the entitlement less that total, and never less than zero. Subtracting the previous entitlement instead
//! would pay 140 for entitlements of 100, 60 and 100.

use std::collections::{BTreeMap, BTreeSet};

use huddle_types::{AccountId, Currency, GroupId, Hash, Name, PublicKey, SaleId};
use serde::{Deserialize, Serialize};

use crate::{IssuerSettlement, Settlement, Terms};

const PARTS_PER_MILLION: u32 = 1_000_000;

/// The operator's share of takings, in millionths. `Display` and `FromStr` use a percentage, such as `2.5`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommissionRate(u32);

impl CommissionRate {
    /// Returns the commission on `takings`, rounded down.
    pub fn compute_commission(self, takings: i128) -> i128 {
        takings * i128::from(self.0) / i128::from(PARTS_PER_MILLION)
    }
}

impl std::str::FromStr for CommissionRate {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let text = text.trim().strip_suffix('%').unwrap_or(text).trim();
        let (whole, fraction) = text.split_once(['.', ',']).unwrap_or((text, ""));
        let digits = format!("{whole}{fraction:0<4}");
        let is_valid = !whole.is_empty() && fraction.len() <= 4 && digits.bytes().all(|byte| byte.is_ascii_digit());
        (digits.parse().ok().filter(|&parts| is_valid && parts <= PARTS_PER_MILLION).map(Self))
            .ok_or("expected a percentage from 0 to 100 with at most 4 decimal places, such as 2.5")
    }
}

impl std::fmt::Display for CommissionRate {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let text = format!("{}.{:04}", self.0 / 10_000, self.0 % 10_000);
        formatter.write_str(text.trim_end_matches('0').trim_end_matches('.'))
    }
}

/// What a payee is paid for. Only a final batch pays the last two.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PayeeKind {
    /// The takings of a vendor identity.
    Vendor,
    /// The takings of the founder of one of [`Terms::registered_groups`].
    Stall,
    /// Any other account's balance.
    Member,
    /// A ticket's leftover.
    Ticket,
}

/// Whom a [`PayoutLine`] pays.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Payee {
    /// What it is paid for.
    pub kind: PayeeKind,
    /// The key of the vendor, the account or the ticket.
    pub key: PublicKey,
    /// The unit of its amounts.
    pub currency: Currency,
}

/// One payee of a [`PayoutBatch`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PayoutLine {
    /// Who is paid.
    pub payee: Payee,
    /// The name of a vendor or an account.
    pub name: Name,
    /// What the settlement owes since the start of the event, before the commission.
    pub owed: i128,
    /// The operator's share of `owed`.
    pub commission: i128,
    /// The sum that the earlier batches paid.
    pub paid_before: i128,
}

impl PayoutLine {
    /// Returns what this batch pays.
    pub fn compute_payment(&self) -> i128 {
        (self.owed - self.commission - self.paid_before).max(0)
    }

    /// Returns what the earlier batches paid beyond the present entitlement. Later takings offset it.
    pub fn compute_overpayment(&self) -> i128 {
        (self.paid_before + self.commission - self.owed).max(0)
    }
}

/// One run's payments, and the logs that they are based on.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PayoutBatch {
    /// The id of the preceding batch.
    pub previous_id: Option<Hash>,
    /// The operator's key.
    pub issuer: PublicKey,
    /// Whether it also pays leftovers and members' balances.
    pub is_final: bool,
    /// The rate of each payee that has none of its own.
    pub commission_rate: CommissionRate,
    /// The payees that have a rate of their own, by key.
    pub own_rates: BTreeMap<PublicKey, CommissionRate>,
    /// The length of each settled group's log.
    pub log_lengths: BTreeMap<GroupId, u64>,
    /// The group and the id of each sale that had a receipt among the files, which may prove more than any log.
    pub receipt_sales: BTreeSet<(GroupId, SaleId)>,
    /// By payee.
    pub lines: Vec<PayoutLine>,
}

impl PayoutBatch {
    /// Returns the hash that identifies this batch and all before it.
    pub fn compute_id(&self) -> Hash {
        Hash::compute("huddle/payout-batch", self)
    }

    fn has_same_inputs(&self, other: &Self) -> bool {
        let list_entitlements = |batch: &Self| {
            Vec::from_iter(batch.lines.iter().map(|line| (line.payee.clone(), line.owed, line.commission)))
        };
        (self.is_final, self.commission_rate, &self.own_rates, &self.log_lengths)
            == (other.is_final, other.commission_rate, &other.own_rates, &other.log_lengths)
            && self.receipt_sales == other.receipt_sales
            && list_entitlements(self) == list_entitlements(other)
    }
}

/// The operator's choices for one batch.
#[derive(Debug, Clone, Default)]
pub struct PayoutOptions {
    /// Whether to pay leftovers and members' balances too.
    pub is_final: bool,
    /// The rate for all takings since the start of the event. By default it is that of the last batch, or zero.
    pub commission_rate: Option<CommissionRate>,
    /// The payees that have a rate of their own, by key. Any other keeps its own rate of the last batch, if it had one.
    pub own_rates: BTreeMap<PublicKey, CommissionRate>,
}

/// Why a batch is not added to a [`PayoutJournal`].
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum PayoutError {
    /// The batch does not name the journal's last one.
    #[error("it does not follow the preceding batch; restore the journal's files")]
    BrokenChain,
    /// The terms name no issuer, or not the journal's.
    #[error("--issuer is missing, or is not that of the journal")]
    Issuer,
    /// The files show less of a group than the last batch had.
    #[error(
        "the last batch paid for {expected_length} entries of group {group}, and these files settle {length}; pass the earlier statements too"
    )]
    ShorterLog {
        /// The group.
        group: GroupId,
        /// The length of its log in the last batch.
        expected_length: u64,
        /// The length in the settlement, or 0 if that omits the group.
        length: u64,
    },
    /// The files lack a customer's receipt from this group that the last batch had.
    #[error(
        "the last batch had a customer's receipt from group {0} that these files lack; pass the earlier receipts too"
    )]
    MissingReceipt(GroupId),
    /// A final batch needs [`Settlement::are_leftovers_final`].
    #[error("the settlement is incomplete or its leftovers are provisional")]
    NotFinal,
}

/// The batches that the operator has paid.
#[derive(Debug, Clone, Default)]
pub struct PayoutJournal {
    batches: Vec<PayoutBatch>,
    paid_totals: BTreeMap<Payee, (Name, i128)>,
}

impl PayoutJournal {
    /// The batches, oldest first.
    pub fn batches(&self) -> &[PayoutBatch] {
        &self.batches
    }

    /// Appends `batch`, which must follow the last one.
    pub fn append_batch(&mut self, batch: PayoutBatch) -> Result<(), PayoutError> {
        if batch.previous_id != self.batches.last().map(PayoutBatch::compute_id) {
            return Err(PayoutError::BrokenChain);
        }
        for line in &batch.lines {
            self.paid_totals.entry(line.payee.clone()).or_insert((line.name.clone(), 0)).1 += line.compute_payment();
        }
        self.batches.push(batch);
        Ok(())
    }

    /// Returns the batch that pays `settlement`, or `None` if the last batch had the same inputs.
    pub fn plan_batch(
        &self,
        settlement: &Settlement,
        terms: &Terms,
        options: &PayoutOptions,
    ) -> Result<Option<PayoutBatch>, PayoutError> {
        let last = self.batches.last();
        let issuer =
            terms.issuer.filter(|&key| last.is_none_or(|last| last.issuer == key)).ok_or(PayoutError::Issuer)?;
        let groups = settlement.groups.iter().filter(|group| group.issuer == issuer);
        let log_lengths = BTreeMap::from_iter(groups.clone().map(|group| (group.group, group.log_length)));
        for (&group, &expected_length) in last.into_iter().flat_map(|last| &last.log_lengths) {
            let length = log_lengths.get(&group).copied().unwrap_or(0);
            if length < expected_length {
                return Err(PayoutError::ShorterLog { group, expected_length, length });
            }
        }
        let receipt_sales =
            BTreeSet::from_iter(groups.flat_map(|group| group.receipt_sales.iter().map(|&id| (group.group, id))));
        if let Some(&(group, _)) = last.and_then(|last| last.receipt_sales.difference(&receipt_sales).next()) {
            return Err(PayoutError::MissingReceipt(group));
        }
        if options.is_final && !settlement.are_leftovers_final {
            return Err(PayoutError::NotFinal);
        }
        let commission_rate = options.commission_rate.or(last.map(|last| last.commission_rate)).unwrap_or_default();
        let mut own_rates = last.map(|last| last.own_rates.clone()).unwrap_or_default();
        own_rates.extend(&options.own_rates);
        let mut claims =
            BTreeMap::from_iter(self.paid_totals.iter().map(|(payee, (name, _))| (payee.clone(), (name.clone(), 0))));
        claims.extend(
            settlement.currencies.iter().flat_map(|book| list_claims(book, settlement, &terms.registered_groups)),
        );
        let lines = claims.into_iter().filter_map(|(payee, (name, owed))| {
            let is_takings = matches!(payee.kind, PayeeKind::Vendor | PayeeKind::Stall);
            let rate = own_rates.get(&payee.key).copied().unwrap_or(commission_rate);
            let commission = if is_takings { rate.compute_commission(owed) } else { 0 };
            let paid_before = self.paid_totals.get(&payee).map_or(0, |(_, total)| *total);
            let is_listed = (is_takings || options.is_final) && (owed > 0 || paid_before > 0);
            is_listed.then_some(PayoutLine { payee, name, owed, commission, paid_before })
        });
        let (previous_id, is_final) = (last.map(PayoutBatch::compute_id), options.is_final);
        let lines = lines.collect();
        let batch = PayoutBatch {
            previous_id,
            issuer,
            is_final,
            commission_rate,
            own_rates,
            log_lengths,
            receipt_sales,
            lines,
        };
        Ok(last.is_none_or(|last| !last.has_same_inputs(&batch)).then_some(batch))
    }
}

/// Lists each payee of `book`, with its name and what it is owed.
fn list_claims(
    book: &IssuerSettlement,
    settlement: &Settlement,
    registered_groups: &BTreeSet<GroupId>,
) -> Vec<(Payee, (Name, i128))> {
    let mut takings_by_founder: BTreeMap<PublicKey, i128> = BTreeMap::new();
    let groups =
        settlement.groups.iter().filter(|group| (group.issuer, &group.currency) == (book.issuer, &book.currency));
    for group in groups.filter(|group| group.vendor.is_none() && registered_groups.contains(&group.group)) {
        let Some(founder) = group.find_account(AccountId(0)) else { continue };
        *takings_by_founder.entry(founder.key).or_default() +=
            (i128::from(founder.owed_by_issuer) - founder.deposited).max(0);
    }
    let build_payee = |kind, key| Payee { kind, key, currency: book.currency.clone() };
    let mut claims = Vec::new();
    for payout in &book.payouts {
        let takings = takings_by_founder.get(&payout.key).copied().unwrap_or(0);
        let parts = if payout.is_vendor {
            vec![(PayeeKind::Vendor, payout.amount)]
        } else {
            vec![(PayeeKind::Stall, takings), (PayeeKind::Member, payout.amount - takings)]
        };
        claims
            .extend(parts.into_iter().map(|(kind, owed)| (build_payee(kind, payout.key), (payout.name.clone(), owed))));
    }
    let leftovers = book.tickets.iter().map(|ticket| (ticket.key, ticket.amounts.leftover));
    claims.extend(leftovers.map(|(key, leftover)| (build_payee(PayeeKind::Ticket, key), (Name::default(), leftover))));
    claims
}
