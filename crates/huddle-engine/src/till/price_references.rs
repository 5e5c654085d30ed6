//! Keeps references that a payer makes up from expiring the displayed price codes.
//!
//! The ledger remembers every paid reference, and expires unpaid codes early once it is full. So the salt of a reference ends with
//! a MAC that only staff can compute. **While the ledger is over half full, a voter carries a reference without that MAC only for
//! a payer with few purchases.** Staff on release 0.5.0 create no MAC, and their customers are such payers.

use huddle_types::{AccountId, Amount, GroupKey, Hash, Item, Operation, Position, Price};

use crate::node_view::NodeView;
use crate::tables::VENDOR_SEED;
use crate::ticket_blocks::WithheldItem;

/// A payer that guesses needs eight million requests to fill the other half. The remaining 20 bits tell codes apart.
const MAC_BIT_COUNT: u32 = 12;
/// How many sales of a ticket or top-up, or entries of an account, count as few.
const MAX_PURCHASE_COUNT: usize = 16;

/// Returns the key of the MACs. Customers with a ledger hold `group_key`, so it serves only a stall without a vendor identity.
fn derive_key(node: NodeView, group_key: &GroupKey) -> Hash {
    let vendor_seed = node.store.get_row(&VENDOR_SEED, &()).ok().flatten();
    Hash::compute("huddle/price-reference-key", &(vendor_seed, group_key))
}

fn build_price(key: &Hash, amount: Amount, index: u32, log_length: Position) -> Price {
    let prefix = index << MAC_BIT_COUNT;
    let mac =
        u32::from_le_bytes(Hash::compute("huddle/price-reference", &(key, amount, prefix, log_length)).truncate());
    Price::new(amount, prefix | mac >> (u32::BITS - MAC_BIT_COUNT), log_length)
}

/// Numbers this device's references, so that none repeats within a run.
#[derive(Default)]
pub(crate) struct PriceReferences {
    last_index: Option<u32>,
}

impl PriceReferences {
    /// Returns a price of `amount` with a new reference. `random_index` starts the numbering.
    pub fn create_price(&mut self, node: NodeView, group_key: &GroupKey, amount: Amount, random_index: u32) -> Price {
        let index = *self.last_index.insert(self.last_index.unwrap_or(random_index).wrapping_add(1));
        build_price(&derive_key(node, group_key), amount, index, node.ledger.log().length())
    }
}

/// Returns `Some` if this voter must not carry `item` yet. It can be carried once the group's clock has passed its deadline.
pub(crate) fn screen_price_references(node: NodeView, group_key: &GroupKey, item: &Item) -> Option<WithheldItem> {
    let ledger = node.ledger;
    let takings = ledger.genesis().get_takings_account()?;
    let (block_clock_s, voter_clock_s) = (ledger.get_block_clock_s(), node.read_voter_clock_s());
    let clock_s = voter_clock_s.and_then(|clock_s| clock_s.try_into().ok()).unwrap_or(block_clock_s);
    if !ledger.are_price_codes_half_full(block_clock_s) || !ledger.are_price_codes_half_full(clock_s) {
        return None;
    }
    let screen_payment = |payee: AccountId, amount: Amount, memo: &str, deadline_s: Option<u32>| {
        let (salt, log_length) = Price::parse_reference(memo)?;
        let expected = build_price(&derive_key(node, group_key), amount, salt >> MAC_BIT_COUNT, log_length);
        let has_lapsed = |clock_s| deadline_s.is_some_and(|deadline_s| clock_s > deadline_s);
        let is_harmless = payee == takings && expected.reference.as_str() == memo || has_lapsed(block_clock_s);
        // Any block advances the group's clock.
        let prerequisite = Some(Item::RequestCheckpoint).filter(|item| has_lapsed(clock_s) && ledger.has_effect(item));
        (!is_harmless).then_some(WithheldItem { prerequisite })
    };
    if let Item::Sale(request) = item {
        let terms = &request.terms;
        let mut sources = terms.draws.iter().map(|draw| draw.source.compute_fingerprint(ledger.group()));
        sources.find(|&source| ledger.sales().has_draw_count(source, MAX_PURCHASE_COUNT))?;
        return screen_payment(takings, terms.get_amount(), terms.memo.as_str(), Some(terms.deadline_s));
    }
    let entries = ledger.expand_entries(item)?.entries;
    let free_count = MAX_PURCHASE_COUNT.saturating_sub(entries.first_nonce as usize);
    entries.operations.iter().skip(free_count).find_map(|operation| {
        let payment = operation.as_transfer().filter(|transfer| transfer.get_original().is_none())?;
        let deadline_s =
            if let Operation::Purchase(purchase) = operation { Some(purchase.terms.deadline_s) } else { None };
        screen_payment(payment.payee, payment.amount, payment.get_memo(), deadline_s)
    })
}
