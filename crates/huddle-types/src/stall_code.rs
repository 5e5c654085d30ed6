//! The code that a customer scans to pay a stall without joining it. It holds no secret.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::text_form::define_text_form;
use crate::{
    Certificate, Epoch, Genesis, Hash, Price, Roster, RosterDigest, SecretKey, Signature, Verifier, VoterKeys,
};

define_byte_array!(
    /// An X25519 public key.
    ExchangeKey,
    32
);

/// What a customer needs to reach one stall and to verify its answers.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StallCode {
    /// The stall's parameters, which also give its id.
    pub genesis: Genesis,
    /// The key to which the customer encrypts. Staff derive its secret half from the group key.
    pub exchange_key: ExchangeKey,
    /// The epoch of the roster when the code was made.
    pub epoch: Epoch,
    /// That roster. The customer accepts only it and its descendants.
    pub roster_digest: RosterDigest,
    /// The vendor's signature over the fields above. It is `None` in a stall without a vendor identity.
    pub signature: Option<Signature>,
    /// The certificates from the founder to that roster, which prove themselves. If it is empty, as in a price code, a till
    /// sends them to each new customer.
    pub chain: Vec<Certificate>,
    /// Transport addresses of staff, for networks without broadcast.
    pub addresses: Vec<SocketAddr>,
}

impl StallCode {
    /// Returns the code that pins `roster`, with no chain and no addresses. A vendor's stall needs `vendor_key`.
    pub fn new(genesis: Genesis, exchange_key: ExchangeKey, roster: &Roster, vendor_key: Option<&SecretKey>) -> Self {
        let (epoch, roster_digest) = (roster.epoch, VoterKeys::from(roster).compute_digest());
        let code = Self {
            genesis,
            exchange_key,
            epoch,
            roster_digest,
            signature: None,
            chain: Vec::new(),
            addresses: Vec::new(),
        };
        Self { signature: vendor_key.map(|key| key.sign(&code.compute_digest())), ..code }
    }

    fn compute_digest(&self) -> Hash {
        let group = self.genesis.compute_group_id();
        Hash::compute("huddle/stall-code", &(group, self.exchange_key, self.epoch, self.roster_digest))
    }

    /// Returns whether both stalls pay their takings to one vendor of one issuer.
    pub fn has_same_vendor(&self, other: &Self) -> bool {
        let get_keys =
            |code: &Self| code.genesis.extension.vendor.as_ref().map(|vendor| (code.genesis.issuer, vendor.key));
        get_keys(self).is_some() && get_keys(self) == get_keys(other)
    }

    /// Returns whether `genesis` is valid and accepts sale requests, and its vendor, if any, signed the code.
    pub fn verify(&self, verifier: &dyn Verifier) -> bool {
        let is_signed_by = |key| self.signature.is_some_and(|each| verifier.verify(key, &self.compute_digest(), &each));
        self.genesis.check_limits().is_ok()
            && self.genesis.accepts_sale_requests()
            && self.genesis.extension.vendor.as_ref().is_none_or(|vendor| is_signed_by(&vendor.key))
    }
}

/// A stall's printed code, or the code of one order. `Display` and `FromStr` use `huddle-stall:...`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CustomerCode {
    /// The stall to pay.
    pub stall: StallCode,
    /// The order to pay for, which only `stall` accepts.
    pub price: Option<Price>,
}

define_text_form!(CustomerCode, "stall");
