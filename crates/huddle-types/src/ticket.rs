//! Prepaid tickets, draws on them, and proofs that a holder drew the same value twice.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::text_form::define_text_form;
use crate::{Amount, Currency, GroupId, Hash, KeySeed, PublicKey, SecretKey, Signature, TextFormError, Verifier};

/// The issuer's promise of `value` to whoever holds the secret half of `key`.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ticket {
    /// The key that signed the ticket.
    pub issuer: PublicKey,
    /// Identifies the ticket and verifies its draws.
    pub key: PublicKey,
    /// The unit of `value`.
    pub currency: Currency,
    /// The prepaid amount.
    pub value: Amount,
    /// The issuer's signature.
    pub signature: Signature,
}

fn compute_ticket_digest(key: &PublicKey, currency: &Currency, value: Amount) -> Hash {
    Hash::compute("huddle/ticket", &(key, currency, value))
}

pub(crate) fn compute_draw_digest(
    ticket_key: &PublicKey,
    group: &GroupId,
    account_key: &PublicKey,
    range: Range<Amount>,
) -> Hash {
    Hash::compute("huddle/draw", &(ticket_key, group, account_key, range.start, range.end))
}

pub(crate) fn compute_offset_limit(value: Amount) -> Amount {
    value.saturating_mul(4)
}

impl Ticket {
    /// Returns the end of the offsets that draws may cover.
    ///
    /// No offset is signed twice. Value that comes back to the ticket is spent at offsets from `value` on, so that an
    /// unused or refunded signature never makes a [`DoubleDrawProof`] against an honest holder.
    pub fn get_offset_limit(&self) -> Amount {
        compute_offset_limit(self.value)
    }

    /// Returns whether `issuer` signed this ticket.
    pub fn verify(&self, verifier: &dyn Verifier) -> bool {
        verifier.verify(&self.issuer, &compute_ticket_digest(&self.key, &self.currency, self.value), &self.signature)
    }
}

/// A ticket with its secret key: whoever has it can spend it. `Display` and `FromStr` use `huddle-ticket:...`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BearerTicket {
    /// The public part.
    pub ticket: Ticket,
    /// The seed of `ticket.key`.
    pub seed: KeySeed,
}

define_text_form!(BearerTicket, "ticket");

impl BearerTicket {
    /// Issues a ticket. `seed` must come from a cryptographic random number generator.
    pub fn issue(currency: Currency, value: Amount, seed: KeySeed, issuer: &SecretKey) -> Self {
        let key = seed.to_secret_key().get_public_key();
        let signature = issuer.sign(&compute_ticket_digest(&key, &currency, value));
        Self { ticket: Ticket { issuer: issuer.get_public_key(), key, currency, value, signature }, seed }
    }

    /// Signs `range` of the ticket's value over to the account with `account_key` in `group`.
    ///
    /// The holder must durably record `range.end` first, and never sign any part of the range for another group or
    /// account, even if this draw is rejected: the two signatures would be a [`DoubleDrawProof`].
    pub fn sign_draw(&self, group: &GroupId, account_key: &PublicKey, range: Range<Amount>) -> Draw {
        let digest = compute_draw_digest(&self.ticket.key, group, account_key, range.clone());
        let signature = self.seed.to_secret_key().sign(&digest);
        Draw { ticket: self.ticket.clone(), range: SignedRange { start: range.start, end: range.end, signature } }
    }
}

/// The offsets `start..end` of a ticket, signed over to one account in one group.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedRange {
    /// The inclusive lower bound.
    pub start: Amount,
    /// The exclusive upper bound.
    pub end: Amount,
    /// The signature by the ticket's key.
    pub signature: Signature,
}

impl SignedRange {
    /// Returns the length of the range.
    pub fn get_amount(&self) -> Amount {
        self.end.saturating_sub(self.start)
    }

    /// Returns the length of the intersection with `other`.
    pub fn get_overlap(&self, other: &Self) -> Amount {
        self.count_offsets_in(&(other.start..other.end))
    }

    /// Returns the length of the intersection with `offsets`.
    pub fn count_offsets_in(&self, offsets: &Range<Amount>) -> Amount {
        self.end.min(offsets.end).saturating_sub(self.start.max(offsets.start))
    }

    /// Returns whether this is a nonempty part of `ticket` that its holder signed over to `account_key` in `group`.
    pub fn verify(&self, ticket: &Ticket, group: &GroupId, account_key: &PublicKey, verifier: &dyn Verifier) -> bool {
        let digest = compute_draw_digest(&ticket.key, group, account_key, self.start..self.end);
        self.start < self.end
            && self.end <= ticket.get_offset_limit()
            && verifier.verify(&ticket.key, &digest, &self.signature)
    }
}

/// Moves ticket value into the payer's account as part of a transfer. A range with the same start as one that the
/// account drew before extends it, and credits only the extension.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Draw {
    /// The ticket drawn on.
    pub ticket: Ticket,
    /// The part of its value.
    pub range: SignedRange,
}

/// A [`SignedRange`] with the group and account that its signature covers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupDraw {
    /// The credited group.
    pub group: GroupId,
    /// The credited account's key.
    pub account_key: PublicKey,
    /// The part of the ticket's value.
    pub range: SignedRange,
}

impl GroupDraw {
    /// Returns whether the two draws give the same value to different groups or accounts.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        (self.group, self.account_key) != (other.group, other.account_key) && self.range.get_overlap(&other.range) > 0
    }
}

/// Evidence that a ticket's holder signed the same value over twice. It checks from its own bytes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DoubleDrawProof {
    /// The accused ticket.
    pub ticket: Ticket,
    /// The overlapping draws.
    pub draws: [GroupDraw; 2],
}

impl DoubleDrawProof {
    /// Returns whether the ticket is authentic, the draws conflict, and its holder signed both.
    pub fn verify(&self, verifier: &dyn Verifier) -> bool {
        self.draws[0].conflicts_with(&self.draws[1])
            && self.ticket.verify(verifier)
            && self.draws.iter().all(|draw| draw.range.verify(&self.ticket, &draw.group, &draw.account_key, verifier))
    }
}

/// The issuer's order to refuse a ticket, such as a lost one. It accuses nobody. `Display` and `FromStr` use
/// `huddle-block:...`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TicketRevocation {
    /// The key that signed the ticket and this order.
    pub issuer: PublicKey,
    /// The ticket's key.
    pub key: PublicKey,
    /// The issuer's signature.
    pub signature: Signature,
}

define_text_form!(TicketRevocation, "block");

fn compute_revocation_digest(key: &PublicKey) -> Hash {
    Hash::compute("huddle/ticket-revocation", key)
}

impl TicketRevocation {
    /// Revokes the ticket with this `key`.
    pub fn sign(key: PublicKey, issuer: &SecretKey) -> Self {
        Self { issuer: issuer.get_public_key(), key, signature: issuer.sign(&compute_revocation_digest(&key)) }
    }

    /// Returns whether `issuer` signed this order.
    pub fn verify(&self, verifier: &dyn Verifier) -> bool {
        verifier.verify(&self.issuer, &compute_revocation_digest(&self.key), &self.signature)
    }
}

/// A ticket for the remainder of a lost one. `Display` and `FromStr` use `huddle-replacement:...`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplacementTicket {
    /// The new ticket.
    pub bearer: BearerTicket,
    /// Blocks the lost ticket. The holder's device submits it to every stall that it visits.
    pub revocation: TicketRevocation,
}

define_text_form!(ReplacementTicket, "replacement");

/// Parses the text of a ticket or of a replacement. The second value revokes the ticket that it replaces.
pub fn parse_ticket_text(text: &str) -> Result<(BearerTicket, Option<TicketRevocation>), TextFormError> {
    match text.parse::<ReplacementTicket>() {
        Err(TextFormError::Prefix(_)) => Ok((text.parse()?, None)),
        result => result.map(|ReplacementTicket { bearer, revocation }| (bearer, Some(revocation))),
    }
}
