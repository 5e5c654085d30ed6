//! The short form of a customer's usual request, which omits the key and the ticket that the ledger already holds.

use serde::{Deserialize, Serialize};

use crate::{
    Account, AccountId, Amount, Draw, Entries, EntryDigest, EntryTag, Nonce, Operation, Purchase, PurchaseTerms,
    Signature, SignedEntries, SignedRange, Ticket, Transfer,
};

/// [`SignedEntries`] whose operations are all purchases from one ticket. A single purchase takes about 160 bytes
/// instead of 340 once the account has drawn on that ticket, and each further one 80.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AbridgedPurchases {
    /// The signer's account.
    pub account: AccountId,
    /// The nonce of the first purchase.
    pub first_nonce: Nonce,
    spent_total: Amount,
    previous_digest: EntryDigest,
    ticket: TicketReference,
    purchases: Vec<AbridgedPurchase>,
    /// The signature over the expanded entries.
    signature: Signature,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
enum TicketReference {
    /// An index in [`Account::draws`].
    Drawn(u8),
    New(Box<Ticket>),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct AbridgedPurchase {
    tag: EntryTag,
    transfer: Transfer,
    range: SignedRange,
    deadline_s: u32,
}

impl AbridgedPurchases {
    /// Returns the short form of `signed`, if [`Self::expand`] restores it from `account`.
    pub fn new(signed: &SignedEntries, account: &Account) -> Option<Self> {
        let Entries { first_nonce, spent_total, ref operations, ref tags, previous_digest, .. } = signed.entries;
        let ticket = &operations.first()?.get_draws().first()?.ticket;
        let abridge_purchase = |(operation, &tag): (&Operation, &EntryTag)| {
            let Operation::Purchase(purchase) = operation else { return None };
            let (range, deadline_s) = (purchase.terms.draws.first()?.range, purchase.terms.deadline_s);
            Some(AbridgedPurchase { tag, transfer: purchase.transfer.clone(), range, deadline_s })
        };
        let abridged = Self {
            account: account.id,
            first_nonce,
            spent_total,
            previous_digest: previous_digest?,
            ticket: match account.draws.iter().position(|drawn| drawn.ticket == *ticket) {
                Some(index) => TicketReference::Drawn(index.try_into().ok()?),
                None => TicketReference::New(Box::new(ticket.clone())),
            },
            purchases: operations.iter().zip(tags).map(abridge_purchase).collect::<Option<_>>()?,
            signature: signed.signature,
        };
        (abridged.expand(account).as_ref() == Some(signed)).then_some(abridged)
    }

    /// Restores the signed entries, or returns `None` if `account` lacks the ticket. It checks no signature.
    pub fn expand(&self, account: &Account) -> Option<SignedEntries> {
        let ticket = match &self.ticket {
            TicketReference::Drawn(index) => &account.draws.get(usize::from(*index))?.ticket,
            TicketReference::New(ticket) => &**ticket,
        };
        let expand_purchase = |purchase: &AbridgedPurchase| {
            let draws = vec![Draw { ticket: ticket.clone(), range: purchase.range }];
            let terms = PurchaseTerms { draws, deadline_s: purchase.deadline_s };
            (purchase.tag, Operation::Purchase(Box::new(Purchase { transfer: purchase.transfer.clone(), terms })))
        };
        let (tags, operations) = self.purchases.iter().map(expand_purchase).unzip();
        let (first_nonce, spent_total, previous_digest) =
            (self.first_nonce, self.spent_total, Some(self.previous_digest));
        let entries = Entries { first_nonce, spent_total, operations, tags, previous_digest, conditions: Vec::new() };
        Some(SignedEntries { key: account.key, entries, signature: self.signature })
    }

    /// Iterates over the transfer and the `deadline_s` of each purchase.
    pub(crate) fn iter_purchases(&self) -> impl Iterator<Item = (&Transfer, u32)> {
        self.purchases.iter().map(|purchase| (&purchase.transfer, purchase.deadline_s))
    }

    /// Returns the number of entries.
    pub fn count_purchases(&self) -> usize {
        self.purchases.len()
    }
}
