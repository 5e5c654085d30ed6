//! Lists where one ticket was spent.

use std::collections::BTreeMap;

use huddle_ledger::{SaleBook, VerifiedStatement};
use huddle_types::{
    Amount, Currency, GroupId, Memo, Name, PaymentSource, Position, PublicKey, SaleResult, TimestampMs,
};
use serde::Serialize;

use crate::Terms;
use crate::selection::Selection;

/// What a ticket paid in one sale, or in all purchases of an account that joined the group.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct TicketUse {
    /// The stall's id.
    pub group: GroupId,
    /// The stall's name.
    pub name: Name,
    /// Whether the ticket's issuer signed that name.
    pub is_verified: bool,
    /// The unit of the amounts.
    pub currency: Currency,
    /// What the ticket paid, before refunds.
    pub amount: Amount,
    /// The part of `amount` that went back to the ticket.
    pub refunded: Amount,
    /// The sale's position in the stall's log, if a statement holds it.
    pub position: Option<Position>,
    /// The sale's deadline by the stall's clock, by default 60 s after the purchase. For an account, the time of the
    /// statement's last block.
    pub paid_before_ms: TimestampMs,
    /// The sale's note.
    pub memo: Memo,
}

/// Lists what `statements` show the ticket with `key` to have paid, oldest first.
pub fn list_ticket_uses(statements: Vec<VerifiedStatement>, key: &PublicKey) -> Vec<TicketUse> {
    let mut copies_by_group: BTreeMap<GroupId, Vec<VerifiedStatement>> = BTreeMap::new();
    statements.into_iter().for_each(|statement| copies_by_group.entry(*statement.group()).or_default().push(statement));
    let mut uses = Vec::new();
    for (group, mut copies) in copies_by_group {
        copies.sort_by_key(|copy| copy.log().length());
        let sales = SaleBook::new(&copies);
        let sale_terms = sales.iter_requests().map(|request| &request.terms);
        let own_terms =
            sale_terms.filter(|terms| terms.draws.iter().any(|draw| draw.source == PaymentSource::Ticket(*key)));
        let terms_by_account = BTreeMap::from_iter(own_terms.map(|terms| (terms.compute_key(&group), terms)));
        let terms = Terms { issuer: Some(copies[0].genesis().issuer), ..Terms::default() };
        let statement = Selection::new(copies, &terms, &|_| true).statement;
        let genesis = statement.genesis();
        for account in statement.list_accounts().into_iter().filter(|each| !each.get_drawn_ranges(key).is_empty()) {
            let (sale, refunded) = (terms_by_account.get(&account.key), account.get_ticket_returns(key).refunded);
            let result = sale.and_then(|terms| statement.sales().find_request(&terms.compute_sale_id(&group)));
            let deadline_ms = sale.map(|terms| genesis.created_ms.saturating_add(u64::from(terms.deadline_s) * 1000));
            uses.push(TicketUse {
                group,
                name: genesis.name.clone(),
                is_verified: genesis.extension.vendor.is_some(),
                currency: genesis.currency.clone(),
                amount: (account.get_net_drawn(key) + i128::from(refunded)) as Amount,
                refunded,
                position: if let Some(SaleResult::Applied { position, .. }) = result { Some(position) } else { None },
                paid_before_ms: deadline_ms.unwrap_or(statement.get_time_ms()),
                memo: sale.map(|terms| terms.memo.clone()).unwrap_or_default(),
            });
        }
    }
    uses.sort_by_key(|each| (each.paid_before_ms, each.group, each.position));
    uses
}
