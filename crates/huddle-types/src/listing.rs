//! The text forms of tickets and vendor identities without their secret keys, which is all that settlement needs.

use serde::{Deserialize, Serialize};

use crate::text_form::define_text_form;
use crate::{Name, PublicKey, TextFormError, Ticket, TicketRevocation, VendorIdentity, Verifier, parse_ticket_text};

/// A ticket that cannot be spent. `Display` and `FromStr` use `huddle-listed-ticket:...`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedTicket {
    /// The issuer's promise.
    pub ticket: Ticket,
    /// Revokes the ticket that this one replaces.
    pub revocation: Option<TicketRevocation>,
}

define_text_form!(ListedTicket, "listed-ticket");

impl ListedTicket {
    /// Parses its own text form, or that of a ticket or a replacement. Anybody can edit those: see [`Self::verify`].
    pub fn parse_any_form(text: &str) -> Result<Self, TextFormError> {
        match text.parse() {
            Err(TextFormError::Prefix(_)) => {
                parse_ticket_text(text).map(|(bearer, revocation)| Self { ticket: bearer.ticket, revocation })
            }
            result => result,
        }
    }

    /// Returns whether the ticket's issuer signed both the ticket and the revocation.
    pub fn verify(&self, verifier: &dyn Verifier) -> bool {
        let is_signed =
            |revocation: &TicketRevocation| revocation.issuer == self.ticket.issuer && revocation.verify(verifier);
        self.ticket.verify(verifier) && self.revocation.as_ref().is_none_or(is_signed)
    }
}

/// A vendor identity that opens no stall. `Display` and `FromStr` use `huddle-listed-vendor:...`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedVendor {
    /// The key that signed the identity.
    pub issuer: PublicKey,
    /// The key that is paid the takings.
    pub key: PublicKey,
    /// The name of each stall.
    pub name: Name,
}

define_text_form!(ListedVendor, "listed-vendor");

impl ListedVendor {
    /// Parses its own text form, or that of a vendor identity.
    pub fn parse_any_form(text: &str) -> Result<Self, TextFormError> {
        match text.parse() {
            Err(TextFormError::Prefix(_)) => {
                let identity: VendorIdentity = text.parse()?;
                Ok(Self { issuer: identity.issuer, key: identity.get_key(), name: identity.name })
            }
            result => result,
        }
    }
}
