//! Sums what each issuer owes across groups, and accounts for each ticket.

use std::collections::BTreeMap;

use huddle_ledger::{DrawIndex, VerifiedStatement};
use huddle_types::{
    AccountId, Amount, Currency, DirectVerifier, DoubleDrawProof, EntryRecord, GroupDraw, GroupId, Name, Operation,
    PublicKey, Ticket,
};
use serde::Serialize;

use crate::{GroupSettlement, Terms};

/// How much each account drew that its holder also drew in another settled group.
pub(crate) type DoubleDrawn = BTreeMap<(GroupId, PublicKey), i128>;

/// What one issuer owes in one currency.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct IssuerSettlement {
    /// The issuer's key.
    pub issuer: PublicKey,
    /// The unit of the amounts.
    pub currency: Currency,
    /// The sums over groups and tickets.
    pub totals: Totals,
    /// What each vendor or other member is owed, by key.
    pub payouts: Vec<Payout>,
    /// Each ticket, by key.
    pub tickets: Vec<TicketSettlement>,
}

/// The sums of an [`IssuerSettlement`]. They reconcile exactly: `owed + disputed == deposited + tickets.drawn`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
pub struct Totals {
    /// The sum of the payouts.
    pub owed: i128,
    /// The value that was drawn twice in groups that are not registered, or in two stalls of one vendor.
    pub disputed: i128,
    /// The sum of the deposits and top-ups that groups credited.
    pub deposited: i128,
    /// The sums over all tickets.
    pub tickets: TicketAmounts,
}

/// What an issuer owes to one key, over all settled groups.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Payout {
    /// The payee's key.
    pub key: PublicKey,
    /// A vendor's name, or the name that any other payee chose in one of its groups.
    pub name: Name,
    /// Whether the issuer signed `key` and `name` as a vendor identity.
    pub is_vendor: bool,
    /// The amount owed.
    pub amount: i128,
    /// The part of `amount` that comes from groups that are not closed.
    pub unclosed_amount: i128,
    /// A further claim, which is not owed: see [`Terms::registered_groups`].
    pub disputed: i128,
}

/// The use of ticket value: `value + overdraft == drawn + reserved + leftover`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
pub struct TicketAmounts {
    /// The prepaid amount.
    pub value: i128,
    /// The draws in settled groups.
    pub drawn: i128,
    /// The value that the holder signed over in uncertified records or withheld groups.
    pub reserved: i128,
    /// The value to return to the holder.
    pub leftover: i128,
    /// The draws beyond the value, which are the issuer's loss.
    pub overdraft: i128,
}

impl TicketAmounts {
    fn new(value: Amount, drawn: i128, signed: i128) -> Self {
        let value = i128::from(value);
        let undrawn = (value - drawn).max(0);
        let reserved = undrawn.min(signed - drawn);
        Self { value, drawn, reserved, leftover: undrawn - reserved, overdraft: (drawn - value).max(0) }
    }
}

impl std::ops::AddAssign for TicketAmounts {
    fn add_assign(&mut self, other: Self) {
        self.value += other.value;
        self.drawn += other.drawn;
        self.reserved += other.reserved;
        self.leftover += other.leftover;
        self.overdraft += other.overdraft;
    }
}

/// The outcome of one ticket.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct TicketSettlement {
    /// The ticket's key.
    pub key: PublicKey,
    /// The use of its value.
    pub amounts: TicketAmounts,
    /// Present if the holder drew any value twice, as it must have for an overdraft.
    pub proof: Option<Box<DoubleDrawProof>>,
}

/// Accumulates the groups of a settlement.
#[derive(Default)]
pub(crate) struct IssuerBooks {
    /// The draws of the settled statements.
    settled_draws: DrawIndex,
    /// Those and every other validly signed draw in any copy.
    signed_draws: DrawIndex,
    by_issuer: BTreeMap<(PublicKey, Currency), IssuerBook>,
}

#[derive(Default)]
struct IssuerBook {
    totals: Totals,
    payouts: BTreeMap<(PublicKey, bool), Payout>,
    tickets: Vec<TicketSettlement>,
}

fn sum_draws(index: &DrawIndex) -> BTreeMap<&Ticket, i128> {
    let sum = |draws: &[GroupDraw]| draws.iter().map(|draw| i128::from(draw.range.get_amount())).sum();
    index.iter_tickets().map(|(ticket, draws)| (ticket, sum(draws))).collect()
}

/// Returns how much of `draw` the conflicting elements of `draws`, which is sorted by start, cover together.
fn measure_conflict<'a>(draw: &GroupDraw, draws: impl Iterator<Item = &'a GroupDraw>) -> Amount {
    let (mut covered, mut cursor) = (0, draw.range.start);
    for other in draws.filter(|other| draw.conflicts_with(other)) {
        let end = other.range.end.min(draw.range.end);
        covered += end.saturating_sub(cursor.max(other.range.start));
        cursor = cursor.max(end);
    }
    covered
}

impl IssuerBooks {
    pub fn add_signed_draws(&mut self, statement: &VerifiedStatement) {
        let group = statement.group();
        let mut keys: BTreeMap<AccountId, PublicKey> = BTreeMap::new();
        for account in statement.list_accounts() {
            self.signed_draws.add_account(group, account);
            keys.insert(account.id, account.key);
        }
        for record in statement.uncertified_records() {
            if let Some(EntryRecord { account, operation: Operation::Join(join), .. }) = record.as_entry() {
                keys.entry(*account).or_insert(join.admission.account_key);
            } else if let Some((payer, transfer)) = record.as_applied_transfer()
                && let (Some(draw), Some(&account_key)) = (transfer.get_draw(), keys.get(&payer))
                && draw.ticket.verify(&DirectVerifier)
                && draw.range.verify(&draw.ticket, group, &account_key, &DirectVerifier)
            {
                self.signed_draws.add_draw(&draw.ticket, GroupDraw { group: *group, account_key, range: draw.range });
            }
        }
    }

    pub fn add_settled_draws(&mut self, statement: &VerifiedStatement) {
        for account in statement.list_accounts() {
            self.settled_draws.add_account(statement.group(), account);
        }
    }

    pub fn add_payouts(&mut self, group: &GroupSettlement) {
        let book = self.by_issuer.entry((group.issuer, group.currency.clone())).or_default();
        book.totals.deposited += group.deposited;
        for account in group.accounts.iter().filter(|account| account.owed_by_issuer + account.disputed > 0) {
            let amount = i128::from(account.owed_by_issuer);
            let vendor = group.vendor.filter(|_| account.account == AccountId(0));
            let (key, name, is_vendor) = (vendor.unwrap_or(account.key), account.name.clone(), vendor.is_some());
            let new_payout = Payout { key, name, is_vendor, amount: 0, unclosed_amount: 0, disputed: 0 };
            let payout = book.payouts.entry((key, is_vendor)).or_insert(new_payout);
            payout.amount += amount;
            payout.unclosed_amount += if group.is_closed { 0 } else { amount };
            payout.disputed += i128::from(account.disputed);
            book.totals.owed += amount;
            book.totals.disputed += i128::from(account.disputed);
        }
    }

    /// Counts a conflict against a draw if `is_counted(its group, the other draw's group)`.
    pub fn sum_double_drawn(&self, is_counted: impl Fn(&GroupId, &GroupId) -> bool) -> DoubleDrawn {
        let mut sums = DoubleDrawn::new();
        for (_, draws) in self.settled_draws.iter_tickets() {
            for draw in draws {
                let others = draws.iter().filter(|other| is_counted(&draw.group, &other.group));
                *sums.entry((draw.group, draw.account_key)).or_default() += i128::from(measure_conflict(draw, others));
            }
        }
        sums
    }

    pub fn into_settlements(mut self, terms: &Terms) -> Vec<IssuerSettlement> {
        let mut proofs: BTreeMap<_, _> =
            self.signed_draws.iter_proofs().map(|proof| (proof.ticket.clone(), Box::new(proof))).collect();
        let drawn = sum_draws(&self.settled_draws);
        let mut signed: BTreeMap<_, _> = terms.issued_tickets.iter().map(|ticket| (ticket, 0)).collect();
        signed.extend(sum_draws(&self.signed_draws));
        for (ticket, signed) in signed {
            let amounts = TicketAmounts::new(ticket.value, drawn.get(ticket).copied().unwrap_or(0), signed);
            let book = self.by_issuer.entry((ticket.issuer, ticket.currency.clone())).or_default();
            book.totals.tickets += amounts;
            book.tickets.push(TicketSettlement { key: ticket.key, amounts, proof: proofs.remove(ticket) });
        }
        (self.by_issuer.into_iter())
            .filter(|((issuer, _), _)| Some(*issuer) == terms.issuer)
            .map(|((issuer, currency), IssuerBook { totals, payouts, tickets })| IssuerSettlement {
                issuer,
                currency,
                totals,
                payouts: payouts.into_values().collect(),
                tickets,
            })
            .collect()
    }
}
