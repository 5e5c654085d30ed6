//! Lists where one ticket was spent.

use std::collections::{BTreeMap, BTreeSet};

use huddle_ledger::{SaleBook, VerifiedStatement};
use huddle_types::{
    Amount, Currency, Fingerprint, GroupId, Memo, Name, PaymentSource, Position, PublicKey, SaleResult, TimestampMs,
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
    /// Whether the ticket may have paid more, because an account used it whose last state is in no file.
    pub is_incomplete: bool,
    /// The part of `amount` that went back to the ticket.
    pub refunded: Amount,
    /// The sale's position in the stall's log, if a statement holds it.
    pub position: Option<Position>,
    /// The sale's deadline by the stall's clock, by default 60 s after the purchase. For an account, or a sale whose
    /// signed request is missing, the time of the statement's last block.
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
        let Selection { statement, unpaid_sales, missing_credentials, .. } = Selection::new(copies, &terms, &|_| true);
        let genesis = statement.genesis();
        let empty_use = TicketUse {
            group,
            name: genesis.name.clone(),
            is_verified: genesis.extension.vendor.is_some(),
            currency: genesis.currency.clone(),
            amount: 0,
            is_incomplete: false,
            refunded: 0,
            position: None,
            paid_before_ms: statement.get_time_ms(),
            memo: Memo::default(),
        };
        let first_index = uses.len();
        for account in statement.list_accounts().into_iter().filter(|each| !each.get_drawn_ranges(key).is_empty()) {
            let (sale, refunded) = (terms_by_account.get(&account.key), account.get_ticket_returns(key).refunded);
            let result = sale.and_then(|terms| statement.sales().find_request(&terms.compute_sale_id(&group)));
            let deadline_ms = sale.map(|terms| genesis.created_ms.saturating_add(u64::from(terms.deadline_s) * 1000));
            uses.push(TicketUse {
                amount: (account.get_net_drawn(key) + i128::from(refunded)) as Amount,
                refunded,
                position: if let Some(SaleResult::Applied { position, .. }) = result { Some(position) } else { None },
                paid_before_ms: deadline_ms.unwrap_or(statement.get_time_ms()),
                memo: sale.map(|terms| terms.memo.clone()).unwrap_or_default(),
                ..empty_use.clone()
            });
        }
        let source = PaymentSource::Ticket(*key).compute_fingerprint(&group);
        let listed_positions = BTreeSet::from_iter(uses[first_index..].iter().filter_map(|each| each.position));
        let has_missing_sale = unpaid_sales.missing_sources.contains_key(&source);
        for sale in statement.sales().iter_applied_sales().take_while(|_| has_missing_sale) {
            let mut draws =
                sale.draws.iter().zip(sale.split_refunds(statement.sales().get_refunded_total(sale.position)));
            if let Some((draw, refunded)) = draws.find(|(draw, _)| draw.source == source)
                && !listed_positions.contains(&sale.position)
            {
                uses.push(TicketUse {
                    amount: draw.amount,
                    refunded,
                    position: Some(sale.position),
                    ..empty_use.clone()
                });
            }
        }
        if missing_credentials.contains(&Fingerprint::compute(&group, &key.0)) {
            uses.push(TicketUse { is_incomplete: true, ..empty_use });
        }
    }
    uses.sort_by_key(|each| (each.paid_before_ms, each.group, each.position));
    uses
}
