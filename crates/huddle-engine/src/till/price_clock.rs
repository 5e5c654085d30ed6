//! Keeps an idle period from shortening the life of price codes.
//!
//! The ledger dates a code's payment by the previous block, and expires every older code 11 minutes after that date. So
//! after an idle period, a sole voter orders a block before it carries such a payment. Among several voters that would delay
//! the payment, so the code's creator has the block ordered: no payment is then dated before a code that it can expire.

use huddle_types::{Item, Price};

use crate::node_view::NodeView;

/// A payment is dated at most this much too early.
const MAX_CLOCK_LAG_S: i64 = 30;

impl NodeView<'_> {
    /// Returns whether this node is a voter, and the last block is too old to date a payment.
    pub fn is_block_clock_stale(&self) -> bool {
        self.get_clock_lead_s().is_some_and(|lead_s| lead_s > MAX_CLOCK_LAG_S)
    }
}

/// Returns whether this node is a sole voter that must order a block before it carries `item`.
pub(crate) fn needs_current_block_clock(node: NodeView, item: &Item) -> bool {
    let is_price = |memo: &str| Price::parse_log_length(memo).is_some();
    let pays_price = || match item {
        Item::Sale(request) => is_price(request.terms.memo.as_str()),
        _ => node.ledger.expand_entries(item).is_some_and(|signed| {
            signed.entries.operations.iter().filter_map(|each| each.as_transfer()).any(|each| is_price(each.get_memo()))
        }),
    };
    node.ledger.roster().voters.len() == 1 && node.is_block_clock_stale() && pays_price() && node.ledger.can_carry(item)
}
