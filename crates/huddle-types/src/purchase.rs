//! Payments that tickets fund and that lapse.

use serde::{Deserialize, Serialize};

use crate::{Draw, Item, Operation, Transfer};

/// A transfer with the terms of a purchase.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Purchase {
    /// The payment, or its refund. It has no draw of its own.
    pub transfer: Transfer,
    /// The terms of the payment. A refund repeats them to rebuild the record that it refunds.
    pub terms: PurchaseTerms,
}

/// How a purchase is funded and when it lapses.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PurchaseTerms {
    /// Up to [`Self::MAX_DRAWS`] draws on distinct tickets. They and the transfer apply together or not at all.
    pub draws: Vec<Draw>,
    /// The last reading of the group's clock at which the purchase applies.
    pub deadline_s: u32,
}

impl PurchaseTerms {
    /// With this many draws, the refund of a purchase still fits into one payload.
    pub const MAX_DRAWS: usize = 4;
    /// A deadline that is further ahead comes from a false reading of the group's clock, and counts as lapsed.
    pub const MAX_TIMEOUT_S: u32 = 600;
}

impl Item {
    /// Returns the `deadline_s` of each purchase or sale request in the item.
    pub fn list_deadlines(&self) -> Vec<u32> {
        match self {
            Self::Sale(request) => vec![request.terms.deadline_s],
            _ => self.list_purchases().into_iter().map(|(_, deadline_s)| deadline_s).collect(),
        }
    }

    /// Returns the transfer and the `deadline_s` of each [`Operation::Purchase`] in the item.
    pub fn list_purchases(&self) -> Vec<(&Transfer, u32)> {
        if let Self::CarriedPurchases(run) = self {
            return run.iter_purchases().collect();
        }
        (self.get_entries().into_iter().flat_map(|entries| &entries.operations))
            .filter_map(|operation| match operation {
                Operation::Purchase(purchase) => Some((&purchase.transfer, purchase.terms.deadline_s)),
                _ => None,
            })
            .collect()
    }
}
