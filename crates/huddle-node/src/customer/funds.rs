//! Chooses the tickets and top-ups that pay a purchase.

use std::cmp::Reverse;

use huddle_engine::{Error, HeldTicket, Result};
use huddle_ledger::PrepareError;
use huddle_types::{Amount, Genesis, PaymentSource, Rejection, SaleDraw, SaleTerms, SourceGrant};

use super::records::Order;
use super::tables::{CustomerTables, RefusedSources};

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
    /// Top-ups precede tickets, the oldest come first, and those that the stall has refused, or this device's account there has
    /// drawn on, come last.
    remainders: Vec<Remainder>,
    refused_sources: &'a RefusedSources,
    blocked_sources: &'a RefusedSources,
    has_unconfirmed_ticket: bool,
    are_all_tickets_blocked: bool,
    /// The value of the tickets that exceeds the stall's cap.
    capped_value: Amount,
}

fn sum_amounts(remainders: &[Remainder]) -> Amount {
    remainders.iter().map(|remainder| remainder.amount).fold(0, Amount::saturating_add)
}

/// Returns the first of `usable` that cover `amount`, or else the largest. They may not cover it.
fn select_remainders(usable: &[Remainder], amount: Amount) -> Vec<Remainder> {
    let mut selected = usable.to_vec();
    if sum_amounts(&usable[..usable.len().min(SaleTerms::MAX_DRAWS)]) < amount {
        selected.sort_by_key(|remainder| Reverse(remainder.amount));
    }
    selected.truncate(SaleTerms::MAX_DRAWS);
    let covering_count = (1..selected.len()).find(|&count| sum_amounts(&selected[..count]) >= amount);
    selected.truncate(covering_count.unwrap_or(selected.len()));
    selected
}

/// Like [`select_remainders`], for a selection that covers `amount` and includes no set of `refusals`. A rejection does not name
/// its source, and uses up the offsets of all. Fails with the reason of a set that prevents every selection, if there is one.
fn avoid_refused_sources(
    usable: &[Remainder],
    amount: Amount,
    refusals: &[&RefusedSources],
) -> Result<Vec<Remainder>, Option<Rejection>> {
    let selected = Some(select_remainders(usable, amount)).filter(|each| sum_amounts(each) >= amount).ok_or(None)?;
    let is_selected = |source: &PaymentSource| selected.iter().any(|remainder| remainder.source == *source);
    let refused = refusals.iter().copied().flatten().filter(|(sources, _)| sources.iter().all(is_selected));
    let Some((sources, &reason)) = refused.min_by_key(|(sources, _)| sources.len()) else { return Ok(selected) };
    let select_without = |suspect: &Remainder| {
        let others = Vec::from_iter(usable.iter().copied().filter(|remainder| remainder.source != suspect.source));
        avoid_refused_sources(&others, amount, refusals).ok()
    };
    selected.iter().filter(|remainder| sources.contains(&remainder.source)).find_map(select_without).ok_or(Some(reason))
}

impl<'a> Funds<'a> {
    pub fn new(genesis: &'a Genesis, tables: &'a CustomerTables, tickets: &[HeldTicket]) -> Self {
        let group_id = genesis.compute_group_id();
        let (purchases, mut remainders) = (tables.get_purchases(group_id), Vec::new());
        for record in purchases.top_ups.values() {
            let Some(foreign) = record.foreign_use else { continue };
            let (source, grant) = record.top_up.to_source();
            // An archived account's credit shows only in such a rejection.
            if purchases.refused_sources.get(&[source].into()) == Some(&Rejection::DepositUsed) {
                continue;
            }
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
        let is_used_by_account = |source: PaymentSource| {
            accepted
                .iter()
                .any(|held| held.bearer.ticket.to_source().0 == source && held.get_signed_end_in(&group_id) > 0)
        };
        remainders.sort_by_key(|each| {
            (purchases.get_source_use(&each.source).refusal_count, is_used_by_account(each.source))
        });
        Self {
            genesis,
            remainders,
            capped_value,
            refused_sources: &purchases.refused_sources,
            blocked_sources: &tables.blocked_sources,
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
        let is_allowed = |remainder: &Remainder| match remainder.source {
            PaymentSource::Ticket(key) => remainder.amount > 0 && order.ticket.is_none_or(|chosen| chosen == key),
            PaymentSource::TopUp { .. } => remainder.amount > 0,
        };
        let usable = Vec::from_iter(self.remainders.iter().copied().filter(is_allowed));
        let total = sum_amounts(&select_remainders(&usable, order.amount));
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
        // A ticket that another stall has blocked is likely to be blocked here too.
        let selected = avoid_refused_sources(&usable, order.amount, &[self.refused_sources, self.blocked_sources])
            .or_else(|_| avoid_refused_sources(&usable, order.amount, &[self.refused_sources]))
            .map_err(|reason| Error::Refused(reason.unwrap_or(Rejection::TicketExhausted).into()))?;
        let (mut draws, mut shortfall) = (Vec::new(), order.amount);
        for Remainder { source, grant, start, amount } in selected {
            let amount = amount.min(shortfall);
            draws.push((SaleDraw { source, start, amount }, grant));
            shortfall -= amount;
        }
        let ticket_draws = draws.iter().filter(|(draw, _)| matches!(draw.source, PaymentSource::Ticket(_)));
        if ticket_draws.map(|(draw, _)| draw.amount).sum::<Amount>() > self.genesis.draw_limit {
            return Err(Error::Refused(Rejection::DrawLimitExceeded.into()));
        }
        for remainder in &mut self.remainders {
            let Some((draw, _)) = draws.iter().find(|(draw, _)| draw.source == remainder.source) else { continue };
            (remainder.start, remainder.amount) = (draw.get_range().end, remainder.amount - draw.amount);
        }
        Ok(draws)
    }
}
