//! Pays cumulative settlements in batches.
//!
//! Invariant: the total that a journal has paid to a payee equals the highest entitlement that any of its batches found.
//! A batch pays the entitlement less that total, and never less than zero. Subtracting the previous entitlement instead
//! would pay 140 for entitlements of 100, 60 and 100.

use std::collections::{BTreeMap, BTreeSet};

use huddle_types::{Currency, GroupId, Hash, Name, PublicKey, SaleId};
use serde::{Deserialize, Serialize};

use crate::claims::list_claims;
use crate::continuity::{check_evidence, is_evidence_recorded, record_evidence};
use crate::reserve_limits::release_withheld_draws;
use crate::spent_takings::{list_transfer_totals, offset_earlier_payments};
use crate::{ReserveLimits, Settlement, Terms, TransferTotals};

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
    /// The group whose takings a [`PayeeKind::Stall`] is paid. Release 0.5 summed the groups of one founder.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub group: Option<GroupId>,
}

impl Payee {
    /// Returns the id of its row in the operator's lists: that of its group if it has one, and otherwise its key.
    pub fn get_row_key(&self) -> PublicKey {
        self.group.map_or(self.key, |group| PublicKey(group.0))
    }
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
    /// What the earlier batches paid of this value, in this line or in another.
    pub paid_before: i128,
    /// By stall, the part of a member's `paid_before` that was paid to the founder, who then spent it.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub borne: BTreeMap<GroupId, i128>,
    /// By stall, the part of a member's balance that may be that stall's takings, and so be paid already or bear a commission.
    /// A batch whose files list the stall's transfers decides it, or else [`PayoutOptions::reserve_limits`].
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub reserved: BTreeMap<GroupId, i128>,
    /// By stall, further such value that is not in `reserved`, because it offsets this key's own overpayment. It can cause the
    /// reserves of those whom the key has paid as a founder.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub unreserved: BTreeMap<GroupId, i128>,
}

impl PayoutLine {
    /// Returns what this batch pays.
    pub fn compute_payment(&self) -> i128 {
        (self.owed - self.commission - self.paid_before - self.sum_reserved()).max(0)
    }

    /// Returns the sum of `reserved`.
    pub fn sum_reserved(&self) -> i128 {
        self.reserved.values().sum()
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
    /// The payees that have a rate of their own, by [`Payee::get_row_key`].
    pub own_rates: BTreeMap<PublicKey, CommissionRate>,
    /// The length of the log of each group that the operator accepts or pays.
    pub log_lengths: BTreeMap<GroupId, u64>,
    /// The group and the id of each sale that had a receipt among the files, which may prove more than any log.
    pub receipt_sales: BTreeSet<(GroupId, SaleId)>,
    /// By payee.
    pub lines: Vec<PayoutLine>,
    /// See [`Terms::registered_groups`]. The id of a batch of release 0.5 covers none of the fields from here on.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub registered_groups: BTreeSet<GroupId>,
    /// The stalls that a receipt contradicted.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub contradicted_groups: BTreeSet<GroupId>,
    /// One for each open registered stall.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub transfer_totals: BTreeMap<GroupId, TransferTotals>,
    /// The [`PayoutOptions::reserve_limits`] of this batch and of all earlier ones.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub reserve_limits: ReserveLimits,
}

impl PayoutBatch {
    /// Returns the hash that identifies this batch and all before it.
    pub fn compute_id(&self) -> Hash {
        Hash::compute("huddle/payout-batch", self)
    }

    pub(crate) fn iter_groups(&self) -> impl Iterator<Item = GroupId> {
        self.log_lengths.keys().chain(&self.registered_groups).copied()
    }

    /// Returns `own_rates`. Release 0.5 recorded a stall's rate under its founder's key, which applies only to the stalls of then.
    fn list_own_rates(&self, settlement: &Settlement, terms: &Terms) -> BTreeMap<PublicKey, CommissionRate> {
        let mut rates = self.own_rates.clone();
        for (group, founder, _) in settlement.iter_registered_takings(terms) {
            let is_old_stall = self.registered_groups.is_empty() && self.log_lengths.contains_key(&group.group);
            if let Some(&rate) = self.own_rates.get(&founder).filter(|_| is_old_stall) {
                rates.entry(PublicKey(group.group.0)).or_insert(rate);
                rates.remove(&founder);
            }
        }
        rates
    }

    /// Returns whether this batch pays and records nothing beyond `last`, except for `own_rates`.
    fn is_covered_by(&self, last: &Self) -> bool {
        let sum_entitlements = |batch: &Self| {
            let mut totals: BTreeMap<Payee, (i128, i128, i128)> = BTreeMap::new();
            for line in &batch.lines {
                let total = totals.entry(Payee { group: None, ..line.payee.clone() }).or_default();
                *total = (total.0 + line.owed, total.1 + line.commission, total.2 + line.sum_reserved());
            }
            totals
        };
        (self.is_final, self.commission_rate) == (last.is_final, last.commission_rate)
            && self.reserve_limits == last.reserve_limits
            && is_evidence_recorded(self, last)
            && self.lines.iter().all(|line| line.compute_payment() == 0)
            && sum_entitlements(self) == sum_entitlements(last)
    }
}

/// The operator's choices for one batch.
#[derive(Debug, Clone, Default)]
pub struct PayoutOptions {
    /// Whether to pay leftovers and members' balances too.
    pub is_final: bool,
    /// The rate for all takings since the start of the event. By default it is that of the last batch, or zero.
    pub commission_rate: Option<CommissionRate>,
    /// The payees that have a rate of their own, by [`Payee::get_row_key`]. Any other keeps its own rate of the last batch, if it had one.
    pub own_rates: BTreeMap<PublicKey, CommissionRate>,
    /// The limits to set. Any other account keeps its limit of the last batch, if it had one.
    pub reserve_limits: ReserveLimits,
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
        "the last batch paid for {expected_length} entries of group {group}, and these files settle {length}; pass the earlier statements too, or --lost-stall {group} if no copy of them exists"
    )]
    ShorterLog {
        /// The group.
        group: GroupId,
        /// The length of its log in the last batch.
        expected_length: u64,
        /// The length in the settlement, or 0 if the group has no file.
        length: u64,
    },
    /// The files lack a customer's receipt from this group that the last batch had, and no statement replaces it.
    #[error(
        "the last batch had a customer's receipt from group {0} that these files lack; pass the earlier receipts too, or a later statement of the stall, or --lost-stall {0} if neither exists"
    )]
    MissingReceipt(GroupId),
    /// This group was among the [`Terms::registered_groups`] of the last batch, and is not now.
    #[error("the last batch had stall {0} in --stalls; pass that file again, or --lost-stall {0} to drop the stall")]
    UnregisteredStall(GroupId),
    /// A final batch needs [`Settlement::are_leftovers_final`].
    #[error("the files may omit sales, so the leftovers are provisional")]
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

    /// Lists the groups of the last batch, for [`Terms::paid_groups`].
    pub fn list_groups(&self) -> BTreeSet<GroupId> {
        self.batches.last().into_iter().flat_map(PayoutBatch::iter_groups).collect()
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
        last.map_or(Ok(()), |last| check_evidence(last, &settlement.evidence, terms))?;
        if options.is_final && !settlement.are_leftovers_final {
            return Err(PayoutError::NotFinal);
        }
        let commission_rate = options.commission_rate.or(last.map(|last| last.commission_rate)).unwrap_or_default();
        let mut own_rates = last.map(|last| last.list_own_rates(settlement, terms)).unwrap_or_default();
        let has_new_rate = options.own_rates.iter().any(|(key, rate)| own_rates.get(key) != Some(rate));
        own_rates.extend(&options.own_rates);
        let mut claims =
            BTreeMap::from_iter(self.paid_totals.iter().map(|(payee, (name, _))| (payee.clone(), (name.clone(), 0))));
        claims.extend(list_claims(settlement, terms, last));
        let mut reserve_limits = last.map(|last| last.reserve_limits.clone()).unwrap_or_default();
        for (&group, limits) in &options.reserve_limits {
            reserve_limits.entry(group).or_default().extend(limits);
        }
        let remaining_limits = release_withheld_draws(&mut claims, &reserve_limits, settlement, terms);
        let get_rate = |payee: &Payee| *own_rates.get(&payee.get_row_key()).unwrap_or(&commission_rate);
        let mut lines = Vec::new();
        for (payee, (name, owed)) in claims {
            let is_takings = matches!(payee.kind, PayeeKind::Vendor | PayeeKind::Stall);
            let commission = if is_takings { get_rate(&payee).compute_commission(owed) } else { 0 };
            let paid_before = self.paid_totals.get(&payee).map_or(0, |(_, total)| *total);
            let (borne, reserved, unreserved) = Default::default();
            lines.push(PayoutLine { payee, name, owed, commission, paid_before, borne, reserved, unreserved });
        }
        offset_earlier_payments(&mut lines, &self.batches, settlement, terms, &remaining_limits, get_rate);
        lines.retain(|line| {
            (line.payee.kind <= PayeeKind::Stall || options.is_final) && (line.owed > 0 || line.paid_before > 0)
        });
        let mut batch = PayoutBatch {
            previous_id: last.map(PayoutBatch::compute_id),
            issuer,
            is_final: options.is_final,
            commission_rate,
            own_rates,
            log_lengths: BTreeMap::new(),
            receipt_sales: BTreeSet::new(),
            lines,
            registered_groups: BTreeSet::new(),
            contradicted_groups: BTreeSet::new(),
            transfer_totals: list_transfer_totals(settlement, terms),
            reserve_limits,
        };
        record_evidence(&mut batch, &settlement.evidence, terms);
        Ok(last.is_none_or(|last| has_new_rate || !batch.is_covered_by(last)).then_some(batch))
    }
}
