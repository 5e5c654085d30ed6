//! The signed request with which a customer that has no account pays a stall, and what the ledger records of it.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{
    Amount, DepositTotal, Genesis, GroupDraw, GroupId, Hash, MAX_AMOUNT, Memo, Name, Position, PublicKey,
    PurchaseTerms, Rejection, SecretKey, Signature, SignedRange, Ticket, TopUp, Verifier, ticket,
};

define_byte_array!(
    /// Chosen by the customer's device, which derives it from its secret key and the client's submission id. The retry of an
    /// order at another stall differs from the first attempt only in the last byte.
    PurchaseTag,
    8
);
define_byte_array!(
    /// Identifies a tag, an amount and a memo at one stall. Only the first request with it can apply.
    PurchaseId,
    8
);
define_byte_array!(
    /// Identifies the terms of a request at one stall. Only the customer and the staff can compute it.
    SaleId,
    16
);
define_byte_array!(
    /// Identifies a [`PaymentSource`] at one stall.
    SourceFingerprint,
    12
);

impl PurchaseTag {
    /// Returns the tag of the submission `id`, which every device of `device_key` computes alike and nobody else can.
    pub fn compute(device_key: &SecretKey, id: &str) -> Self {
        let signature = device_key.sign(&Hash::compute("huddle/purchase-tag-input", &id));
        Self(Hash::compute("huddle/purchase-tag", &signature).truncate())
    }
}

/// Equal for the attempts of one order at the stalls of a vendor. It is the customer's claim, and proves nothing about what
/// staff have served.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct OrderKey(PurchaseTag, Amount);

/// Precedes the tag of the order's first attempt at the end of a retry's [`SaleTerms::name`].
const RETRY_MARKER: &str = " retry:";

impl OrderKey {
    /// Returns the [`SaleTerms::name`] of a request by the customer `name`, which retries the order `retried` if that is `Some`.
    /// A retry keeps the tag of its own id, by which every device of the key finds its result.
    pub fn encode_name(retried: Option<Self>, name: &Name) -> Name {
        let mut name = name.as_str();
        while let Some((prefix, _)) = split_retry_name(name) {
            name = prefix;
        }
        let suffix = retried.map(|Self(tag, _)| format!("{RETRY_MARKER}{tag}")).unwrap_or_default();
        let prefix = &name[..name.floor_char_boundary(Name::MAX_LENGTH - suffix.len())];
        format!("{prefix}{suffix}").parse().expect("both parts are valid, and fit")
    }
}

/// Joins the keys of one order. A retry has two: that of its first attempt, and that of its own id, which another device can pay again.
#[derive(Debug, Default)]
pub struct OrderLinks(std::collections::BTreeMap<OrderKey, OrderKey>);

impl OrderLinks {
    /// Records that both of `keys`, from [`SaleTerms::list_order_keys`], belong to one order.
    pub fn insert_link(&mut self, keys: [OrderKey; 2]) {
        let [root, other] = keys.map(|key| self.find_root(key));
        self.0.extend((root != other).then_some((other, root)));
    }

    /// Returns the key that stands for all that are linked to `key`.
    pub fn find_root(&mut self, key: OrderKey) -> OrderKey {
        let path = Vec::from_iter(std::iter::successors(Some(key), |key| self.0.get(key).copied()));
        let (&root, others) = path.split_last().expect("it starts with `key`");
        self.0.extend(others.iter().map(|&key| (key, root)));
        root
    }
}

fn split_retry_name(name: &str) -> Option<(&str, PurchaseTag)> {
    let (prefix, tag) = name.rsplit_once(RETRY_MARKER)?;
    Some((prefix, tag.parse().ok()?))
}

impl PurchaseId {
    /// Returns the id in `group` of the purchase with this `tag`, `amount` and `memo`.
    pub fn compute(group: &GroupId, tag: PurchaseTag, amount: Amount, memo: &Memo) -> Self {
        Self(Hash::compute("huddle/purchase-id", &(group, tag, amount, memo)).truncate())
    }
}

/// Prepaid value that a customer can draw on.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PaymentSource {
    /// The ticket with this key.
    Ticket(PublicKey),
    /// A [`TopUp`], which only one stall accepts.
    TopUp {
        /// The key of the customer's device.
        payee: PublicKey,
        /// The top-up's series, which is not 0.
        series: u64,
    },
}

impl PaymentSource {
    /// Returns the key that signs the draws on this source.
    pub fn get_key(&self) -> &PublicKey {
        let (Self::Ticket(key) | Self::TopUp { payee: key, .. }) = self;
        key
    }

    /// Returns the hash by which the sales index of `group` names this source.
    pub fn compute_fingerprint(&self, group: &GroupId) -> SourceFingerprint {
        SourceFingerprint(Hash::compute("huddle/payment-source", &(group, self)).truncate())
    }

    /// Returns the end of the offsets that draws may cover, if the source has `value`.
    pub fn get_offset_limit(&self, value: Amount) -> Amount {
        match self {
            Self::Ticket(_) => ticket::compute_offset_limit(value),
            Self::TopUp { .. } => MAX_AMOUNT,
        }
    }
}

/// The issuer's signature over the value of a [`PaymentSource`]. The stall's genesis record supplies the rest.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceGrant {
    /// The prepaid amount.
    pub value: Amount,
    /// [`Ticket::signature`] or [`DepositTotal::signature`].
    pub signature: Signature,
}

impl SourceGrant {
    /// Returns the ticket with `key` that this grant describes at the stall of `genesis`.
    pub fn to_ticket(&self, genesis: &Genesis, key: PublicKey) -> Ticket {
        let Self { value, signature } = *self;
        Ticket { issuer: genesis.issuer, key, currency: genesis.currency.clone(), value, signature }
    }

    /// Returns the total of the top-up with `series` that this grant describes.
    pub fn to_deposit_total(&self, series: u64) -> DepositTotal {
        DepositTotal { series, total: self.value, signature: self.signature }
    }

    /// Returns whether the issuer of `genesis`, whose id is `group`, signed this grant for `source`.
    pub fn verify(&self, genesis: &Genesis, group: &GroupId, source: &PaymentSource, verifier: &dyn Verifier) -> bool {
        self.value <= MAX_AMOUNT
            && match *source {
                PaymentSource::Ticket(key) => self.to_ticket(genesis, key).verify(verifier),
                PaymentSource::TopUp { payee, series } => {
                    series != 0 && self.to_deposit_total(series).verify(group, &payee, &genesis.issuer, verifier)
                }
            }
    }
}

impl Ticket {
    /// Returns how a [`SaleRequest`] names this ticket and proves its value.
    pub fn to_source(&self) -> (PaymentSource, SourceGrant) {
        (PaymentSource::Ticket(self.key), SourceGrant { value: self.value, signature: self.signature })
    }
}

impl TopUp {
    /// Returns how a [`SaleRequest`] names this top-up and proves its value.
    pub fn to_source(&self) -> (PaymentSource, SourceGrant) {
        let DepositTotal { series, total, signature } = self.deposit.signed_total;
        (PaymentSource::TopUp { payee: self.deposit.payee, series }, SourceGrant { value: total, signature })
    }
}

/// The offsets `start..start + amount` of one source.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SaleDraw {
    /// The ticket or top-up.
    pub source: PaymentSource,
    /// The first offset.
    pub start: Amount,
    /// The number of offsets.
    pub amount: Amount,
}

impl SaleDraw {
    /// Returns the offsets.
    pub fn get_range(&self) -> Range<Amount> {
        self.start..self.start.saturating_add(self.amount)
    }

    /// A draw on a ticket has the digest of a [`crate::Draw`] with `terms_key` as the account's key. A
    /// [`crate::DoubleDrawProof`] can therefore hold one of each kind.
    fn compute_digest(&self, group: &GroupId, terms_key: &PublicKey) -> Hash {
        match &self.source {
            PaymentSource::Ticket(key) => ticket::compute_draw_digest(key, group, terms_key, self.get_range()),
            PaymentSource::TopUp { series, .. } => Hash::compute("huddle/top-up-draw", &(group, terms_key, series)),
        }
    }
}

/// One purchase and the value that pays for it. A retry sends the same terms.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SaleTerms {
    /// Ties the purchase to the client's id.
    pub tag: PurchaseTag,
    /// The payer's note, or the reference of a price code.
    pub memo: Memo,
    /// The result of [`OrderKey::encode_name`].
    pub name: Name,
    /// The last reading of the group's clock at which the purchase applies.
    pub deadline_s: u32,
    /// 1 to [`Self::MAX_DRAWS`] nonempty draws on distinct sources. Their sum is the amount of the purchase.
    pub draws: Vec<SaleDraw>,
}

impl SaleTerms {
    /// The most draws of one purchase.
    pub const MAX_DRAWS: usize = PurchaseTerms::MAX_DRAWS;

    /// Returns the amount of the purchase.
    pub fn get_amount(&self) -> Amount {
        self.draws.iter().map(|draw| draw.amount).fold(0, Amount::saturating_add)
    }

    /// Returns whether `draws` is within its documented limits. Any other request has no effect.
    pub fn is_well_formed(&self) -> bool {
        let is_valid = |(index, draw): (usize, &SaleDraw)| {
            draw.amount > 0 && self.draws[..index].iter().all(|other| other.source != draw.source)
        };
        (1..=Self::MAX_DRAWS).contains(&self.draws.len())
            && self.get_amount() <= MAX_AMOUNT
            && self.draws.iter().enumerate().all(is_valid)
    }

    /// Returns the hash of the terms, which stands for the account's key in their draws. Nobody can sign for it.
    pub fn compute_key(&self, group: &GroupId) -> PublicKey {
        PublicKey(Hash::compute("huddle/sale-terms", &(group, self)).0)
    }

    /// Returns the id of the request in `group`. It covers no signature and no grant.
    pub fn compute_sale_id(&self, group: &GroupId) -> SaleId {
        SaleId(Hash(self.compute_key(group).0).truncate())
    }

    /// Returns the id of the purchase in `group`.
    pub fn compute_purchase_id(&self, group: &GroupId) -> PurchaseId {
        PurchaseId::compute(group, self.tag, self.get_amount(), &self.memo)
    }

    /// Returns what this request has in common with the other attempts of its order.
    pub fn get_order_key(&self) -> OrderKey {
        OrderKey(split_retry_name(self.name.as_str()).map_or(self.tag, |(_, tag)| tag), self.get_amount())
    }

    /// Returns [`Self::get_order_key`] and the key of this request's own id. They differ for a retry.
    pub fn list_order_keys(&self) -> [OrderKey; 2] {
        [self.get_order_key(), OrderKey(self.tag, self.get_amount())]
    }

    /// Returns the customer's display name, which may be empty.
    pub fn get_customer_name(&self) -> Name {
        OrderKey::encode_name(None, &self.name)
    }

    /// Returns what refunds of `refunded` in total give back to each of `draws`.
    pub fn split_refunds(&self, refunded: Amount) -> Vec<Amount> {
        split_refunds(self.draws.iter().map(|draw| draw.amount), refunded)
    }
}

/// Refunds go to the last draw first.
fn split_refunds(amounts: impl DoubleEndedIterator<Item = Amount>, mut refunded: Amount) -> Vec<Amount> {
    let take_part = |amount: Amount| {
        let part = amount.min(refunded);
        refunded -= part;
        part
    };
    let mut parts: Vec<_> = amounts.rev().map(take_part).collect();
    parts.reverse();
    parts
}

/// The signatures behind one [`SaleDraw`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DrawAuthorization {
    /// By [`PaymentSource::get_key`], over the draw and the hash of the terms.
    pub signature: Signature,
    /// May be `None` once the stall has applied a purchase from this source.
    pub grant: Option<SourceGrant>,
}

/// A purchase that any voter of the stall can carry. It needs no nonce, and has at most one result.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SaleRequest {
    /// The signed content.
    pub terms: SaleTerms,
    /// One for each of `terms.draws`.
    pub authorizations: Vec<DrawAuthorization>,
}

impl SaleRequest {
    /// Signs `terms` for `group`. `signers` holds the secret key and the grant of each draw's source, in their order.
    ///
    /// The holder must durably record the terms first, and never sign one of their offsets for other terms.
    pub fn sign<'a>(
        group: &GroupId,
        terms: SaleTerms,
        signers: impl IntoIterator<Item = (&'a SecretKey, SourceGrant)>,
    ) -> Self {
        let terms_key = terms.compute_key(group);
        let authorize = |(draw, (key, grant)): (&SaleDraw, (&SecretKey, SourceGrant))| DrawAuthorization {
            signature: key.sign(&draw.compute_digest(group, &terms_key)),
            grant: Some(grant),
        };
        Self { authorizations: terms.draws.iter().zip(signers).map(authorize).collect(), terms }
    }

    /// Iterates over the draws with their signatures.
    pub fn iter_draws(&self) -> impl Iterator<Item = (&SaleDraw, &DrawAuthorization)> {
        self.terms.draws.iter().zip(&self.authorizations)
    }

    /// Returns a copy without the grant of each source for which `is_known` holds.
    pub fn omit_grants(&self, is_known: impl Fn(&PaymentSource) -> bool) -> Self {
        let abridge = |(draw, authorization): (&SaleDraw, &DrawAuthorization)| DrawAuthorization {
            grant: authorization.grant.filter(|_| !is_known(&draw.source)),
            ..*authorization
        };
        Self { terms: self.terms.clone(), authorizations: self.iter_draws().map(abridge).collect() }
    }

    /// Returns whether the terms are well formed, and every draw and every included grant is signed for the stall of
    /// `genesis`, whose id is `group`. The caller checks the offsets against each source's value.
    pub fn verify_signatures(&self, genesis: &Genesis, group: &GroupId, verifier: &dyn Verifier) -> bool {
        let terms_key = self.terms.compute_key(group);
        self.terms.is_well_formed()
            && self.authorizations.len() == self.terms.draws.len()
            && self.iter_draws().all(|(draw, DrawAuthorization { signature, grant })| {
                grant.is_none_or(|grant| grant.verify(genesis, group, &draw.source, verifier))
                    && verifier.verify(draw.source.get_key(), &draw.compute_digest(group, &terms_key), signature)
            })
    }

    /// Iterates over the key of each ticket, and its draw in the form of a [`crate::DoubleDrawProof`].
    pub fn iter_ticket_draws(&self, group: &GroupId) -> impl Iterator<Item = (PublicKey, GroupDraw)> {
        let (group, account_key) = (*group, self.terms.compute_key(group));
        self.iter_draws().filter_map(move |(draw, authorization)| {
            let PaymentSource::Ticket(key) = draw.source else { return None };
            let range =
                SignedRange { start: draw.start, end: draw.get_range().end, signature: authorization.signature };
            Some((key, GroupDraw { group, account_key, range }))
        })
    }
}

/// An executed [`SaleRequest`] in the log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SaleRecord {
    /// The request as it was ordered.
    pub request: SaleRequest,
    /// `None` if it was applied.
    pub rejection: Option<Rejection>,
}

/// A host's order to return all or part of an applied [`SaleRecord`] to its sources.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SaleRefund {
    /// The position of the sale.
    pub position: Position,
    /// The amount, which the takings bear.
    pub amount: Amount,
    /// The host's note.
    pub memo: Memo,
}

/// What later execution needs of one log record: an element of a stall's *sales index*.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum IndexEntry {
    /// For a [`SaleRecord`].
    Sale(IndexedSale),
    /// For an applied [`SaleRefund`].
    Refund {
        /// The position of the sale.
        position: Position,
        /// The amount of the refund.
        amount: Amount,
    },
}

/// A [`SaleRecord`] without its text, keys and signatures.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexedSale {
    /// The record's position in the log.
    pub position: Position,
    /// The id of the request.
    pub id: SaleId,
    /// The id of the purchase.
    pub purchase: PurchaseId,
    /// `None` if it was applied.
    pub rejection: Option<Rejection>,
    /// One for each draw of the terms.
    pub draws: Vec<IndexedDraw>,
}

/// One draw of an [`IndexedSale`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexedDraw {
    /// The ticket or top-up.
    pub source: SourceFingerprint,
    /// Whether it is a top-up.
    pub is_top_up: bool,
    /// The value of the source.
    pub value: Amount,
    /// The first offset.
    pub start: Amount,
    /// The number of offsets.
    pub amount: Amount,
}

impl IndexedDraw {
    /// Returns the offsets.
    pub fn get_range(&self) -> Range<Amount> {
        self.start..self.start.saturating_add(self.amount)
    }
}

impl IndexedSale {
    /// Describes the request with `terms` at `position`, whose sources have these `values`.
    pub fn new(
        group: &GroupId,
        position: Position,
        terms: &SaleTerms,
        values: impl IntoIterator<Item = Amount>,
        rejection: Option<Rejection>,
    ) -> Self {
        let index_draw = |(draw, value): (&SaleDraw, Amount)| IndexedDraw {
            source: draw.source.compute_fingerprint(group),
            is_top_up: matches!(draw.source, PaymentSource::TopUp { .. }),
            value,
            start: draw.start,
            amount: draw.amount,
        };
        let draws = terms.draws.iter().zip(values).map(index_draw).collect();
        Self {
            position,
            id: terms.compute_sale_id(group),
            purchase: terms.compute_purchase_id(group),
            rejection,
            draws,
        }
    }

    /// Returns the amount of the purchase.
    pub fn get_amount(&self) -> Amount {
        self.draws.iter().map(|draw| draw.amount).fold(0, Amount::saturating_add)
    }

    /// See [`SaleTerms::split_refunds`].
    pub fn split_refunds(&self, refunded: Amount) -> Vec<Amount> {
        split_refunds(self.draws.iter().map(|draw| draw.amount), refunded)
    }
}

/// The length and running hash of a sales index, which is all that a snapshot holds of it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexHead {
    /// The number of entries.
    pub length: u32,
    /// A hash chain over them.
    pub hash: Hash,
}

impl Default for IndexHead {
    fn default() -> Self {
        Self { length: 0, hash: Hash::ZERO }
    }
}

impl IndexHead {
    /// Returns the head after one more `entry`.
    pub fn append_entry(self, entry: &IndexEntry) -> Self {
        Self { length: self.length.saturating_add(1), hash: Hash::compute("huddle/sales-index", &(self, entry)) }
    }
}
