//! The identity that an issuer gives to a vendor, its proof in a stall's genesis record, and price codes.

use serde::{Deserialize, Serialize};

use crate::extension::{self, Extensible, define_extensible_encoding};
use crate::text_form::{TextFormError, decode_text, define_text_form, encode_text};
use crate::{
    Amount, Currency, Genesis, GroupId, Hash, Invite, KeySeed, Memo, Name, Position, PublicKey, SecretKey, Signature,
    Verifier,
};

/// The issuer's permission to open stalls under `name`, whose takings it pays to the vendor's key. Whoever has it can
/// open one. `Display` and `FromStr` use `huddle-vendor:...`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct VendorIdentity {
    /// The key that signed the identity, and whose tickets the stalls accept.
    pub issuer: PublicKey,
    /// The name of each stall.
    pub name: Name,
    /// The currency of each stall.
    pub currency: Currency,
    /// The [`Genesis::draw_limit`] of each stall.
    pub draw_limit: Amount,
    /// The seed of the vendor's key.
    pub seed: KeySeed,
    /// The issuer's signature.
    pub signature: Signature,
    /// The [`Genesis::ticket_cap`] of each stall.
    #[serde(default, skip_serializing_if = "extension::is_default", with = "extension")]
    pub ticket_cap: Option<Amount>,
}

/// No valid `draw_limit` has this bit.
const TICKET_CAP_MARKER: Amount = 1 << 63;

impl Extensible for VendorIdentity {
    type Extension = Option<Amount>;

    fn split_extension(&self) -> Option<(Self, Self::Extension)> {
        (self.ticket_cap.is_some() || self.has_marker())
            .then(|| (Self { draw_limit: self.draw_limit | TICKET_CAP_MARKER, ..self.clone() }, self.ticket_cap))
    }

    fn has_marker(&self) -> bool {
        self.draw_limit & TICKET_CAP_MARKER != 0
    }

    fn join_extension(self, ticket_cap: Self::Extension) -> Self {
        Self { draw_limit: self.draw_limit & !TICKET_CAP_MARKER, ticket_cap, ..self }
    }
}

define_extensible_encoding!(VendorIdentity);
define_text_form!(VendorIdentity, "vendor");

/// Shows that the holder of a [`VendorIdentity`] opened the stall whose genesis record holds this proof.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct VendorProof {
    /// The vendor's key, to which settlement pays the takings.
    pub key: PublicKey,
    /// The issuer's signature over `key` and the genesis record's name, currency, draw limit and ticket cap.
    pub issuer_signature: Signature,
    /// The stall that this one replaces. Settlement reports it if its statement is missing.
    pub previous_group: Option<GroupId>,
    /// The vendor's signature over the rest of the genesis record and `previous_group`.
    pub signature: Signature,
}

fn compute_identity_digest(
    key: &PublicKey,
    name: &Name,
    currency: &Currency,
    draw_limit: Amount,
    ticket_cap: Option<Amount>,
) -> Hash {
    match ticket_cap {
        None => Hash::compute("huddle/vendor", &(key, name, currency, draw_limit)),
        Some(cap) => Hash::compute("huddle/capped-vendor", &(key, name, currency, draw_limit, cap)),
    }
}

fn compute_stall_digest(genesis: &Genesis, previous_group: Option<GroupId>) -> Hash {
    let mut unsigned = genesis.clone();
    unsigned.extension.vendor = None;
    Hash::compute("huddle/stall", &(unsigned, previous_group))
}

impl VendorIdentity {
    /// Issues an identity. `seed` must come from a cryptographic random number generator.
    pub fn issue(name: Name, currency: Currency, draw_limit: Amount, seed: KeySeed, issuer: &SecretKey) -> Self {
        Self::issue_with_cap(name, currency, draw_limit, None, seed, issuer)
    }

    /// Like [`Self::issue`], for stalls that take at most `ticket_cap` from one ticket.
    pub fn issue_with_cap(
        name: Name,
        currency: Currency,
        draw_limit: Amount,
        ticket_cap: Option<Amount>,
        seed: KeySeed,
        issuer: &SecretKey,
    ) -> Self {
        let digest =
            compute_identity_digest(&seed.to_secret_key().get_public_key(), &name, &currency, draw_limit, ticket_cap);
        Self {
            issuer: issuer.get_public_key(),
            name,
            currency,
            draw_limit,
            seed,
            signature: issuer.sign(&digest),
            ticket_cap,
        }
    }

    /// Returns the identity with which the stall of `genesis` was opened, if `seed` is its vendor's.
    pub fn from_genesis(genesis: &Genesis, seed: KeySeed) -> Option<Self> {
        let proof = genesis.extension.vendor.as_ref()?;
        let Genesis { issuer, name, currency, draw_limit, ticket_cap, .. } = genesis.clone();
        Some(Self { issuer, name, currency, draw_limit, seed, signature: proof.issuer_signature, ticket_cap })
            .filter(|identity| identity.get_key() == proof.key)
    }

    /// Returns the key to which settlement pays the takings.
    pub fn get_key(&self) -> PublicKey {
        self.seed.to_secret_key().get_public_key()
    }

    /// Returns `genesis` with this identity's parameters and proof, as a stall that replaces `previous_group`.
    pub fn sign_stall(&self, genesis: Genesis, previous_group: Option<GroupId>) -> Genesis {
        let mut genesis = Genesis {
            name: self.name.clone(),
            founder_name: self.name.clone(),
            issuer: self.issuer,
            currency: self.currency.clone(),
            credit_limit: 0,
            draw_limit: self.draw_limit,
            ticket_cap: self.ticket_cap,
            ..genesis
        };
        let signature = self.seed.to_secret_key().sign(&compute_stall_digest(&genesis, previous_group));
        let proof = VendorProof { key: self.get_key(), issuer_signature: self.signature, previous_group, signature };
        genesis.extension.vendor = Some(Box::new(proof));
        genesis
    }
}

impl VendorProof {
    /// Returns whether the issuer of `genesis` signed this vendor with its parameters, and the vendor signed `genesis`.
    pub fn verify(&self, genesis: &Genesis, verifier: &dyn Verifier) -> bool {
        let digest = compute_identity_digest(
            &self.key,
            &genesis.name,
            &genesis.currency,
            genesis.draw_limit,
            genesis.ticket_cap,
        );
        genesis.credit_limit == 0
            && genesis.get_takings_account().is_some()
            && genesis.founder_name == genesis.name
            && verifier.verify(&genesis.issuer, &digest, &self.issuer_signature)
            && verifier.verify(&self.key, &compute_stall_digest(genesis, self.previous_group), &self.signature)
    }
}

/// What a customer scans: an invite or a stall's code, `huddle-invite:...`, or a stall's code with the price of one
/// order, `huddle-price:...`. `Display` and `FromStr` use these text forms.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct PaymentCode {
    /// The group to join.
    pub invite: Invite,
    /// The order to pay for.
    pub price: Option<Price>,
}

const PRICE_PREFIX: &str = "price:";

/// The price of one order.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Price {
    /// The amount to pay.
    pub amount: Amount,
    /// The memo of the payment, by which the device that shows the code recognizes it.
    pub reference: Memo,
}

impl Price {
    /// Returns a price of `amount` whose reference holds `salt` and the `log_length` at which it is created.
    pub fn new(amount: Amount, salt: u32, log_length: Position) -> Self {
        let reference = format!("{PRICE_PREFIX}{salt:08x}-{log_length}");
        Self { amount, reference: reference.parse().expect("the reference is a valid memo") }
    }

    /// Returns the log length in `memo`, if it has the form of a price's reference.
    pub fn parse_log_length(memo: &str) -> Option<Position> {
        let (prefix, digits) = memo.split_once('-')?;
        let is_reference = Self::is_legacy_reference(prefix) && digits.bytes().all(|byte| byte.is_ascii_digit());
        digits.parse().ok().filter(|_| is_reference)
    }

    /// Returns the salt and the log length in `memo`, if it has the form of a price's reference.
    pub fn parse_reference(memo: &str) -> Option<(u32, Position)> {
        let log_length = Self::parse_log_length(memo)?;
        Some((u32::from_str_radix(memo.strip_prefix(PRICE_PREFIX)?.split_once('-')?.0, 16).ok()?, log_length))
    }

    /// Returns whether `memo` has the form of a price's reference.
    pub fn is_reference(memo: &str) -> bool {
        Self::parse_log_length(memo).is_some()
    }

    /// Returns whether `memo` has the form of a price's reference before group version 5, which lacks the log length.
    pub fn is_legacy_reference(memo: &str) -> bool {
        let is_salt =
            |text: &str| text.len() == 8 && text.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'));
        memo.strip_prefix(PRICE_PREFIX).is_some_and(is_salt)
    }
}

impl std::fmt::Display for PaymentCode {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match &self.price {
            Some(price) => formatter.write_str(&encode_text("price", &(&self.invite, price))),
            None => self.invite.fmt(formatter),
        }
    }
}

impl std::str::FromStr for PaymentCode {
    type Err = TextFormError;

    fn from_str(text: &str) -> Result<Self, TextFormError> {
        match decode_text("price", text) {
            Err(TextFormError::Prefix(_)) => Ok(Self { invite: text.parse()?, price: None }),
            result => result.map(|(invite, price)| Self { invite, price: Some(price) }),
        }
    }
}
