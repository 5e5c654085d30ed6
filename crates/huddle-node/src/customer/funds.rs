//! Chooses the tickets and top-ups that pay a purchase.

use std::cmp::Reverse;

use huddle_engine::{Error, HeldTicket, Result};
use huddle_ledger::PrepareError;
use huddle_types::{Amount, Genesis, PaymentSource, Rejection, SaleDraw, SaleTerms, SourceGrant};

use super::records::Order;
use super::tables::StallPurchases;

/// The part of a ticket or top-up that is not signed.
#[derive(Clone, Copy)]
struct Remainder {
    source: PaymentSource,
    grant: SourceGrant,
    start: Amount,
    amount: Amount,
}

/// What a device can spend at one stall.
pub(crate) struct Funds<'a> {
    genesis: &'a Genesis,
    /// Top-ups precede tickets, the oldest come first, and those that the stall has refused come last.
    remainders: Vec<Remainder>,
    has_unconfirmed_ticket: bool,
    are_all_tickets_blocked: bool,
    /// The value of the tickets that exceeds the stall's cap.
    capped_value: Amount,
}

impl<'a> Funds<'a> {
    pub fn new(genesis: &'a Genesis, purchases: &StallPurchases, tickets: &[HeldTicket]) -> Self {
        let mut remainders = Vec::new();
        for record in purchases.top_ups.values() {
            let Some(foreign) = record.foreign_use else { continue };
            let (source, grant) = record.top_up.to_source();
            let used = purchases.get_source_use(&source);
            let amount = grant.value.saturating_sub(foreign.net_drawn).saturating_sub(used.held + used.paid);
            remainders.push(Remainder { source, grant, start: used.signed_end.max(foreign.next_offset), amount });
        }
        let accepted = Vec::from_iter(tickets.iter().filter(|held| genesis.accepts_ticket(&held.bearer.ticket)));
        let mut capped_value: Amount = 0;
        for held in accepted.iter().filter(|held| !held.is_unconfirmed) {
            let (source, grant) = held.bearer.ticket.to_source();
            let (used, value) = (purchases.get_source_use(&source), held.get_remaining_value());
            let amount = genesis.ticket_cap.map_or(value, |cap| value.min(cap.saturating_sub(used.paid + used.held)));
            capped_value = capped_value.saturating_add(value - amount);
            remainders.push(Remainder { source, grant, start: held.get_signed_end(), amount });
        }
        remainders.sort_by_key(|remainder| purchases.get_source_use(&remainder.source).refusal_count);
        Self {
            genesis,
            remainders,
            capped_value,
            has_unconfirmed_ticket: accepted.iter().any(|held| held.is_unconfirmed && held.get_remaining_value() > 0),
            are_all_tickets_blocked: !accepted.is_empty() && accepted.iter().all(|held| held.is_blocked),
        }
    }

    /// Returns what is left of the top-ups.
    pub fn sum_top_ups(&self) -> Amount {
        let top_ups = self.remainders.iter().filter(|each| matches!(each.source, PaymentSource::TopUp { .. }));
        top_ups.map(|remainder| remainder.amount).fold(0, Amount::saturating_add)
    }

    /// Removes the amount of `order` from the funds, and returns its draws with their grants.
    pub fn take_draws(&mut self, order: &Order) -> Result<Vec<(SaleDraw, SourceGrant)>> {
        let is_allowed = |remainder: &&mut Remainder| match remainder.source {
            PaymentSource::Ticket(key) => remainder.amount > 0 && order.ticket.is_none_or(|chosen| chosen == key),
            PaymentSource::TopUp { .. } => remainder.amount > 0,
        };
        let mut usable = Vec::from_iter(self.remainders.iter_mut().filter(is_allowed));
        let sum_first = |usable: &[&mut Remainder]| {
            usable.iter().take(SaleTerms::MAX_DRAWS).map(|each| each.amount).fold(0, Amount::saturating_add)
        };
        if sum_first(&usable) < order.amount {
            usable.sort_by_key(|remainder| Reverse(remainder.amount));
        }
        let total = sum_first(&usable);
        if total < order.amount {
            return Err(match total {
                _ if self.has_unconfirmed_ticket => Error::TicketUnconfirmed,
                _ if total.saturating_add(self.capped_value) >= order.amount => {
                    Error::Refused(Rejection::TicketCapExceeded.into())
                }
                0 if self.are_all_tickets_blocked => Error::Refused(Rejection::TicketBlocked.into()),
                _ => PrepareError::TicketExhausted { remaining: self.genesis.currency.format_money(total) }.into(),
            });
        }
        let (mut draws, mut shortfall) = (Vec::new(), order.amount);
        for Remainder { source, grant, start, amount } in usable.iter().map(|each| **each) {
            let amount = amount.min(shortfall);
            draws.extend((amount > 0).then_some((SaleDraw { source, start, amount }, grant)));
            shortfall -= amount;
        }
        let ticket_draws = draws.iter().filter(|(draw, _)| matches!(draw.source, PaymentSource::Ticket(_)));
        if ticket_draws.map(|(draw, _)| draw.amount).sum::<Amount>() > self.genesis.draw_limit {
            return Err(Error::Refused(Rejection::DrawLimitExceeded.into()));
        }
        for (remainder, (draw, _)) in usable.into_iter().zip(&draws) {
            (remainder.start, remainder.amount) = (draw.get_range().end, remainder.amount - draw.amount);
        }
        Ok(draws)
    }
}
