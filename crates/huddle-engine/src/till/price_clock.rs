//! Keeps an idle period from shortening the life of price codes.
//!
//! The ledger dates a code's payment by the previous block, and expires every older code 11 minutes after that date. So a
//! voter has a block ordered before it carries such a payment after an idle period.

use huddle_types::{Item, Price};

use crate::node_view::NodeView;

/// A payment is dated at most this much too early.
const MAX_CLOCK_LAG_S: i64 = 30;

/// Returns whether `item` pays a price code, and the last block is too old to date that payment.
pub(crate) fn needs_current_block_clock(node: NodeView, item: &Item) -> bool {
    let is_price = |memo: &str| Price::parse_log_length(memo).is_some();
    let pays_price = || match item {
        Item::Sale(request) => is_price(request.terms.memo.as_str()),
        _ => node.ledger.expand_entries(item).is_some_and(|signed| {
            signed.entries.operations.iter().filter_map(|each| each.as_transfer()).any(|each| is_price(each.get_memo()))
        }),
    };
    node.get_clock_lead_s().is_some_and(|lead_s| lead_s > MAX_CLOCK_LAG_S)
        && pays_price()
        && node.ledger.can_carry(item)
}
