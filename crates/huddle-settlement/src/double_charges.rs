//! Finds the orders that two stalls of one vendor have both charged.
//!
//! Only the customer's device says that two sales are one order, and a cheat can say so of two that were both served. So
//! both are paid to the vendor, and the operator is told.

use std::collections::BTreeMap;
use std::fmt;

use huddle_ledger::VerifiedStatement;
use huddle_types::{Amount, Currency, GroupId, Name, OrderKey, OrderLinks, Position, PublicKey, SaleResult};
use serde::Serialize;

/// The sales of one order that are not wholly refunded, and together charge more than its price.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct DoubleCharge {
    /// The vendor's name.
    pub vendor: Name,
    /// The unit of `amount`.
    pub currency: Currency,
    /// The price of each sale.
    pub amount: Amount,
    /// The key of the first ticket or top-up that paid.
    pub customer: PublicKey,
    /// The position of the sale at each stall.
    pub sales: BTreeMap<GroupId, Position>,
}

impl fmt::Display for DoubleCharge {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let sales = self.sales.iter().map(|(group, position)| format!("position {position} of stall {group:.8}"));
        write!(
            formatter,
            "PAID TWICE at \"{}\": one order of {} by {}, at {}. The vendor is paid for each; ask it how many it served.",
            self.vendor,
            self.currency.format_money(self.amount),
            self.customer,
            Vec::from_iter(sales).join(" and ")
        )
    }
}

/// The applied sales of each order, each with its price, its customer and the refunds that a file shows.
type Orders = BTreeMap<OrderKey, BTreeMap<(GroupId, Position), (Amount, PublicKey, Amount)>>;

fn collect_orders(statements: &[&VerifiedStatement]) -> Orders {
    let (mut orders, mut links) = (Orders::new(), OrderLinks::default());
    let results = statements.iter().flat_map(|statement| statement.iter_sale_results());
    for (terms, _) in results.filter(|(_, result)| matches!(result, SaleResult::Applied { .. })) {
        links.insert_link(terms.list_order_keys());
    }
    for statement in statements {
        for (terms, result) in statement.iter_sale_results() {
            let (SaleResult::Applied { position, refunded }, Some(draw)) = (result, terms.draws.first()) else {
                continue;
            };
            let sale =
                orders.entry(links.find_root(terms.get_order_key())).or_default().entry((*statement.group(), position));
            let (.., known_refunded) = sale.or_insert((terms.get_amount(), *draw.source.get_key(), 0));
            *known_refunded = refunded.max(*known_refunded);
        }
    }
    orders
}

/// Lists the double charges at the stalls that name `issuer`.
pub fn list_double_charges(statements: &[VerifiedStatement], issuer: Option<PublicKey>) -> Vec<DoubleCharge> {
    let mut files_by_vendor = BTreeMap::<_, Vec<_>>::new();
    for statement in statements.iter().filter(|each| Some(each.genesis().issuer) == issuer) {
        let Some(vendor) = &statement.genesis().extension.vendor else { continue };
        files_by_vendor.entry(vendor.key).or_default().push(statement);
    }
    let mut charges = Vec::new();
    for files in files_by_vendor.values().filter(|files| files.iter().any(|each| each.group() != files[0].group())) {
        // A later statement may have the refund, and lack the request.
        let find_refunded = |&(group, position): &(GroupId, Position)| {
            files
                .iter()
                .filter(|each| *each.group() == group)
                .map(|each| each.sales().get_refunded_total(position))
                .max()
        };
        for mut sales in collect_orders(files).into_values().filter(|sales| sales.len() > 1) {
            sales.retain(|sale, (amount, _, refunded)| {
                *refunded = find_refunded(sale).unwrap_or(0).max(*refunded);
                refunded < amount
            });
            let positions = BTreeMap::from_iter(sales.keys().copied());
            let net_charge: Amount = sales.values().map(|(amount, _, refunded)| amount - refunded).sum();
            if let Some(&(amount, customer, _)) =
                sales.values().next().filter(|sale| positions.len() > 1 && net_charge > sale.0)
            {
                let (vendor, currency) = (files[0].genesis().name.clone(), files[0].genesis().currency.clone());
                charges.push(DoubleCharge { vendor, currency, amount, customer, sales: positions });
            }
        }
    }
    charges
}
