//! Sums what each issuer owes across groups, and accounts for each ticket.

use std::collections::BTreeMap;

use huddle_ledger::{DrawIndex, FIRST_SALE_ACCOUNT, VerifiedStatement};
use huddle_types::{
    AccountId, Amount, Currency, DirectVerifier, DoubleDrawProof, EntryRecord, GroupDraw, Name, Operation, PublicKey,
    Ticket,
};
use serde::Serialize;

use crate::ceilings::Ceilings;
use crate::{GroupSettlement, ReservedTopUp, Terms, TicketHold};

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
    /// The value of [`Terms::issued_top_ups`] that is paid to nobody, and is not in `totals`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub reserved_top_ups: Vec<ReservedTopUp>,
}

impl IssuerSettlement {
    /// Moves up to `max_amount` of the leftover of `tickets[index]` to its reserved value, and returns how much.
    pub(crate) fn reserve_leftover(&mut self, index: usize, max_amount: i128) -> i128 {
        let amount = max_amount.min(self.tickets[index].amounts.leftover);
        let change = TicketAmounts { reserved: amount, leftover: -amount, ..TicketAmounts::default() };
        self.tickets[index].amounts += change;
        self.totals.tickets += change;
        amount
    }

    /// Returns the sum of `reserved_top_ups`.
    pub fn sum_reserved_top_ups(&self) -> i128 {
        self.reserved_top_ups.iter().map(|top_up| i128::from(top_up.amount)).sum()
    }
}

/// The sums of an [`IssuerSettlement`]. They reconcile exactly: `owed + disputed == deposited + tickets.drawn`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
pub struct Totals {
    /// The sum of the payouts.
    pub owed: i128,
    /// The value that was drawn twice in groups that are not registered, or in two stalls of one vendor, once for each
    /// account that may bear it, and each group's [`GroupSettlement::unassigned`].
    pub disputed: i128,
    /// The sum of the deposits and top-ups that groups credited, and of the unused top-ups that are paid back.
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

/// The use of ticket value: `value + overdraft == drawn + reserved + reissued + leftover`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
pub struct TicketAmounts {
    /// The prepaid amount.
    pub value: i128,
    /// The draws in settled groups, less their refunds.
    pub drawn: i128,
    /// The value that the holder signed over in uncertified records, withheld groups or sales without a signed
    /// request, or whose refund is contested, and the undrawn value of a ticket with a [`TicketHold`].
    pub reserved: i128,
    /// The value of the tickets that replaced this one.
    pub reissued: i128,
    /// The value to return to the holder.
    pub leftover: i128,
    /// The draws beyond the value, which are the issuer's loss.
    pub overdraft: i128,
}

impl TicketAmounts {
    fn new(value: Amount, drawn: i128, signed: i128, reissued: i128) -> Self {
        let value = i128::from(value);
        let undrawn = value - drawn - reissued;
        let reserved = undrawn.min(signed - drawn).max(0);
        Self { value, drawn, reserved, reissued, leftover: undrawn.max(0) - reserved, overdraft: (-undrawn).max(0) }
    }
}

impl std::ops::AddAssign for TicketAmounts {
    fn add_assign(&mut self, other: Self) {
        self.value += other.value;
        self.drawn += other.drawn;
        self.reserved += other.reserved;
        self.reissued += other.reissued;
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
    /// The key of the first of its [`Terms::replacements`].
    pub replaced_by: Option<PublicKey>,
    /// Present if the holder signed any offset twice. A replaced ticket has none, because anyone may have found it.
    pub proof: Option<Box<DoubleDrawProof>>,
    /// Why its undrawn value is reserved, if it is.
    pub hold: Option<TicketHold>,
}

/// Accumulates the groups of a settlement.
#[derive(Default)]
pub(crate) struct IssuerBooks {
    /// The draws of the settled statements.
    pub settled_draws: DrawIndex,
    /// Those and every other validly signed draw in any copy.
    signed_draws: DrawIndex,
    /// By ticket key.
    contested_refunds: BTreeMap<PublicKey, i128>,
    pub ceilings: Ceilings,
    by_issuer: BTreeMap<(PublicKey, Currency), IssuerBook>,
}

#[derive(Default)]
struct IssuerBook {
    totals: Totals,
    payouts: BTreeMap<(PublicKey, bool), Payout>,
    tickets: Vec<TicketSettlement>,
    reserved_top_ups: Vec<ReservedTopUp>,
}

impl IssuerBook {
    /// Adds the amounts of `added` to the payout of its key.
    fn add_payout(&mut self, added: Payout) {
        if added.amount + added.disputed > 0 {
            let new_payout = Payout { amount: 0, unclosed_amount: 0, disputed: 0, ..added };
            let payout = self.payouts.entry((added.key, added.is_vendor)).or_insert(new_payout);
            payout.amount += added.amount;
            payout.unclosed_amount += added.unclosed_amount;
            payout.disputed += added.disputed;
            self.totals.owed += added.amount;
            self.totals.disputed += added.disputed;
        }
    }
}

impl IssuerBooks {
    pub fn add_signed_draws(&mut self, statement: &VerifiedStatement) {
        if let Some(holder) = statement.get_exporter() {
            self.ceilings.add_statement(statement, Some(holder));
        }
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

    /// Adds the draws of the sale requests in the selected `statement` of a stall, whether or not that is paid.
    pub fn add_sale_draws(&mut self, statement: &VerifiedStatement) {
        for account in statement.list_accounts().into_iter().filter(|account| account.id >= FIRST_SALE_ACCOUNT) {
            self.signed_draws.add_account(statement.group(), account);
        }
    }

    pub fn add_settled_draws(&mut self, statement: &VerifiedStatement) {
        for account in statement.list_accounts() {
            self.settled_draws.add_account(statement.group(), account);
        }
        for &(ticket_key, amount) in statement.get_contested_refunds() {
            *self.contested_refunds.entry(ticket_key).or_default() += amount;
        }
    }

    pub fn add_payouts(&mut self, group: &GroupSettlement) {
        let book = self.by_issuer.entry((group.issuer, group.currency.clone())).or_default();
        book.totals.deposited += group.deposited;
        book.totals.disputed += group.unassigned;
        let mut add_payout = |key, name: &Name, is_vendor, amount: i128, disputed: i128| {
            let unclosed_amount = if group.is_closed { 0 } else { amount };
            book.add_payout(Payout { key, name: name.clone(), is_vendor, amount, unclosed_amount, disputed });
        };
        for account in &group.accounts {
            let (amount, disputed) = (i128::from(account.owed_by_issuer), i128::from(account.disputed));
            if let Some(vendor) = group.vendor.filter(|_| account.account == AccountId(0)) {
                // The issuer signed these top-ups for the device's key, and this account cannot spend them.
                let top_up_total = account.deposited.min(amount);
                add_payout(account.key, &account.name, false, top_up_total, 0);
                // The issuer signed the stall's name, whereas an account chooses its own whenever it joins.
                add_payout(vendor, &group.name, true, amount - top_up_total, disputed);
            } else {
                add_payout(account.key, &account.name, false, amount, disputed);
            }
        }
    }

    /// Adds a top-up that no settled account shows: the `repaid` part, and the `reserved` part.
    pub fn add_unused_top_up(&mut self, book_key: (PublicKey, Currency), repaid: Payout, reserved: ReservedTopUp) {
        let book = self.by_issuer.entry(book_key).or_default();
        book.totals.deposited += repaid.amount;
        book.add_payout(repaid);
        book.reserved_top_ups.extend((reserved.amount > 0).then_some(reserved));
    }

    fn sum_claims<'a>(&self, index: &'a DrawIndex) -> BTreeMap<&'a Ticket, i128> {
        let sum = |ticket: &Ticket, draws| self.ceilings.limit_claims(ticket.key, draws).into_values().sum();
        index.iter_tickets().map(|(ticket, draws)| (ticket, sum(ticket, draws))).collect()
    }

    pub fn into_settlements(mut self, terms: &Terms) -> Vec<IssuerSettlement> {
        let mut proofs: BTreeMap<_, _> =
            self.signed_draws.iter_proofs().map(|proof| (proof.ticket.clone(), Box::new(proof))).collect();
        let drawn = self.sum_claims(&self.settled_draws);
        let mut signed: BTreeMap<_, _> = terms.issued_tickets.iter().map(|ticket| (ticket, 0)).collect();
        signed.extend(self.sum_claims(&self.signed_draws));
        for (ticket, signed) in signed {
            let signed = signed + self.contested_refunds.get(&ticket.key).unwrap_or(&0);
            let replacements = terms.replacements.get(&ticket.key);
            let reissued = replacements.into_iter().flatten().map(|each| i128::from(each.value)).sum();
            let replacement = replacements.and_then(|tickets| tickets.first());
            let amounts = TicketAmounts::new(ticket.value, drawn.get(ticket).copied().unwrap_or(0), signed, reissued);
            let (replaced_by, proof) =
                (replacement.map(|each| each.key), proofs.remove(ticket).filter(|_| replacement.is_none()));
            let book = self.by_issuer.entry((ticket.issuer, ticket.currency.clone())).or_default();
            book.totals.tickets += amounts;
            book.tickets.push(TicketSettlement { key: ticket.key, amounts, replaced_by, proof, hold: None });
        }
        (self.by_issuer.into_iter())
            .filter(|((issuer, _), _)| Some(*issuer) == terms.issuer)
            .map(|((issuer, currency), IssuerBook { totals, payouts, tickets, reserved_top_ups })| IssuerSettlement {
                issuer,
                currency,
                totals,
                payouts: payouts.into_values().collect(),
                tickets,
                reserved_top_ups,
            })
            .collect()
    }
}
