//! What an event submits for ordering.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{
    AbridgedPurchases, AccountId, Amount, ArchivedAccount, Condition, DoubleDrawProof, EntryDigest, EntryTag,
    ForkProof, Genesis, GroupId, Hash, Height, Operation, PublicKey, SaleRequest, SecretKey, Signature, SignedHeader,
    TicketRevocation, Verifier, VoterId, codec,
};

/// The number of an entry among its account's entries, from 0.
pub type Nonce = u64;

/// The items of one event, which execute in order. A payload beyond the limits has no effect.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payload {
    /// At most one of them is [`Item::Own`].
    pub items: Vec<Item>,
}

impl Payload {
    /// The most items in one payload.
    pub const MAX_ITEMS: usize = 16;
    /// The most account entries in one payload, own and carried together.
    pub const MAX_ENTRIES: usize = 256;
    /// The largest encoding of one payload. Any single valid operation fits.
    pub const MAX_BYTES: usize = 2048;

    /// Returns whether there is nothing to order.
    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    /// Returns the creator's running total of debits, if the payload holds entries of its own.
    pub fn get_spent_total(&self) -> Option<Amount> {
        self.items.iter().find_map(|item| if let Item::Own(entries) = item { Some(entries.spent_total) } else { None })
    }

    /// Returns whether the ledger will execute this payload.
    pub fn is_within_limits(&self) -> bool {
        let entry_count: usize = self.items.iter().map(Item::count_entries).sum();
        self.items.len() <= Self::MAX_ITEMS
            && entry_count <= Self::MAX_ENTRIES
            && self.items.iter().filter(|item| matches!(item, Item::Own(_))).count() <= 1
            && codec::get_encoded_size(self) <= Self::MAX_BYTES
    }

    /// Appends `item`, or returns it if the payload would exceed a limit.
    pub fn try_push(&mut self, item: Item) -> Result<(), Item> {
        self.items.push(item);
        if self.is_within_limits() { Ok(()) } else { self.items.pop().map_or(Ok(()), Err) }
    }
}

/// One element of a [`Payload`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Item {
    /// Entries of the event's creator, which the event's signature covers.
    Own(Entries),
    /// Entries of an account outside the roster.
    Carried(Box<SignedEntries>),
    /// The creator's signature over a checkpoint.
    CheckpointSignature {
        /// The checkpoint's height.
        height: Height,
        /// The signature over [`crate::Checkpoint::compute_hash`].
        signature: Signature,
    },
    /// Asks for a checkpoint as soon as the rate limit allows.
    RequestCheckpoint,
    /// Removes a forker for good.
    Expel(Box<ForkProof>),
    /// Makes the group refuse a ticket.
    BlockTicket(Box<DoubleDrawProof>),
    /// Returns an archived account to the active state, so that it can pay and be paid.
    Revive(Box<ArchivedAccount>),
    /// The voters that the creator no longer hears. Reports by a majority within one block suspend a voter.
    ReportSilence(Vec<VoterId>),
    /// Makes the group refuse a ticket, by its issuer's order.
    RevokeTicket(Box<TicketRevocation>),
    /// [`Item::Carried`] in its short form.
    CarriedPurchases(Box<AbridgedPurchases>),
    /// A part of an [`Item::Revive`] that is too large for one payload.
    RevivalPart(Box<RevivalPart>),
    /// From the only voter of a vendor's stall: passes the vote to the founder, whose `Resume` is queued.
    YieldVote,
    /// Made a group of version 3 or 4 record who pays each price code. It has no effect in other versions.
    TrackPriceCodes,
    /// Makes the state of a vendor's stall list another stall of that vendor, so that settlement expects its statement.
    ListStall(Box<Genesis>),
    /// A purchase of a customer without an account.
    Sale(Box<SaleRequest>),
    /// With those of a majority while a checkpoint is pending, a few silent voters may stay in the roster from its certificate
    /// to the next. It has no effect before version 5.
    DeferSuspensions,
}

/// Consecutive bytes of an encoded [`ArchivedAccount`]. The account is revived once one voter has had all parts ordered
/// since the last checkpoint started.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RevivalPart {
    /// The archived account.
    pub account: AccountId,
    /// The index of this part, below `part_count`.
    pub index: u8,
    /// The number of parts.
    pub part_count: u8,
    /// The content.
    pub bytes: Vec<u8>,
}

/// How a carried run of entries names its account.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RunSender {
    /// By its key.
    Key(PublicKey),
    /// By its id.
    Account(AccountId),
}

/// The nonces that a carried run of entries uses.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct CarriedRun {
    /// The account.
    pub sender: RunSender,
    /// One nonce per entry.
    pub nonces: Range<Nonce>,
}

impl Item {
    /// Returns the account and the nonces of the entries, if the item carries another account's.
    pub fn get_carried_run(&self) -> Option<CarriedRun> {
        match self {
            Self::Carried(signed) => {
                Some(CarriedRun { sender: RunSender::Key(signed.key), nonces: signed.entries.get_nonces() })
            }
            Self::CarriedPurchases(run) => {
                let nonces = run.first_nonce..run.first_nonce.saturating_add(run.count_purchases() as u64);
                Some(CarriedRun { sender: RunSender::Account(run.account), nonces })
            }
            _ => None,
        }
    }

    /// Returns the number of account entries and sale requests in the item.
    pub fn count_entries(&self) -> usize {
        match self {
            Self::CarriedPurchases(run) => run.count_purchases(),
            Self::Sale(_) => 1,
            _ => self.get_entries().map_or(0, |entries| entries.operations.len()),
        }
    }

    /// Returns whether the item is evidence about a key, a ticket or a stall, which any member may submit.
    pub fn is_proof(&self) -> bool {
        matches!(self, Self::Expel(_) | Self::BlockTicket(_) | Self::RevokeTicket(_) | Self::ListStall(_))
    }

    /// Returns the item's account entries, own or carried, unless they are abridged.
    pub fn get_entries(&self) -> Option<&Entries> {
        match self {
            Self::Own(entries) => Some(entries),
            Self::Carried(signed) => Some(&signed.entries),
            _ => None,
        }
    }
}

/// Entries of one account with consecutive nonces. Each executes only if its nonce is the account's next, so a run
/// may repeat entries that already have a result.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Entries {
    /// The nonce of `operations[0]`.
    pub first_nonce: Nonce,
    /// The account's spent total if all these and all earlier pending entries are applied. The ledger rejects a
    /// transfer that would take the spent total beyond it.
    pub spent_total: Amount,
    /// One operation per nonce.
    pub operations: Vec<Operation>,
    /// The tags of the first operations. The others have [`EntryTag::NONE`].
    pub tags: Vec<EntryTag>,
    /// The account's digest before `first_nonce`. If present, an entry executes only if the account's earlier entries
    /// are exactly those that the signer expected.
    pub previous_digest: Option<EntryDigest>,
    /// What must hold for an entry to apply, each with the entry's index in `operations`. An empty list takes no bytes.
    pub conditions: Vec<(u8, Condition)>,
}

/// The last two fields of [`Entries`]. The first two variants have the encoding of `previous_digest` alone, which is all
/// that groups before version 5 have.
#[derive(Serialize, Deserialize)]
enum EntriesTrailer<C> {
    Empty,
    Digest(EntryDigest),
    Conditional(Option<EntryDigest>, C),
}

impl Serialize for Entries {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let trailer = match self.previous_digest {
            digest if !self.conditions.is_empty() => EntriesTrailer::Conditional(digest, &self.conditions),
            digest => digest.map_or(EntriesTrailer::Empty, EntriesTrailer::Digest),
        };
        (self.first_nonce, self.spent_total, &self.operations, &self.tags, trailer).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Entries {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (first_nonce, spent_total, operations, tags, trailer) = Deserialize::deserialize(deserializer)?;
        let (previous_digest, conditions) = match trailer {
            EntriesTrailer::Empty => (None, Vec::new()),
            EntriesTrailer::Digest(digest) => (Some(digest), Vec::new()),
            EntriesTrailer::Conditional(digest, conditions) => (digest, conditions),
        };
        Ok(Self { first_nonce, spent_total, operations, tags, previous_digest, conditions })
    }
}

impl Entries {
    /// `spent_before` is the account's final spent total plus the debits of its pending entries below `first_nonce`.
    pub fn new(first_nonce: Nonce, spent_before: Amount, operations: Vec<Operation>) -> Self {
        let spent_total = operations.iter().map(Operation::get_debit).fold(spent_before, Amount::saturating_add);
        Self { first_nonce, spent_total, operations, ..Self::default() }
    }

    /// Returns the nonces of the entries.
    pub fn get_nonces(&self) -> Range<Nonce> {
        self.first_nonce..self.first_nonce.saturating_add(self.operations.len() as u64)
    }

    /// Iterates over the conditions of the entry with `nonce`.
    pub fn iter_conditions(&self, nonce: Nonce) -> impl Iterator<Item = &Condition> {
        let offset = nonce.checked_sub(self.first_nonce);
        self.conditions.iter().filter(move |(index, _)| Some(Nonce::from(*index)) == offset).map(|(_, each)| each)
    }

    /// Iterates over the entries that execute for an account with `next_nonce` and `entry_digest`.
    pub fn iter_executable(
        &self,
        next_nonce: Nonce,
        entry_digest: EntryDigest,
    ) -> impl Iterator<Item = (EntryTag, &Operation)> {
        let mut entries = self.tags.iter().copied().chain(std::iter::repeat(EntryTag::NONE)).zip(&self.operations);
        let offset = next_nonce.checked_sub(self.first_nonce).and_then(|offset| usize::try_from(offset).ok());
        let mut digest = self.previous_digest;
        for (tag, operation) in entries.by_ref().take(offset.unwrap_or(usize::MAX)) {
            digest = digest.map(|digest| digest.append_entry(tag, operation));
        }
        entries.take_while(move |_| digest.is_none_or(|digest| digest == entry_digest))
    }
}

/// [`Entries`] under their account's own signature, which any voter can carry.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedEntries {
    /// The account's key. A joiner has no account id yet.
    pub key: PublicKey,
    /// The signed content.
    pub entries: Entries,
    /// The signature by `key`.
    pub signature: Signature,
}

fn hash_entries(entries: &Entries) -> Hash {
    Hash::compute("huddle/entries", entries)
}

fn compute_entries_digest(group: &GroupId, spent_total: Amount, entries_hash: &Hash) -> Hash {
    Hash::compute("huddle/signed-entries", &(group, spent_total, entries_hash))
}

impl SignedEntries {
    /// Signs `entries` for `group`.
    pub fn sign(group: &GroupId, entries: Entries, key: &SecretKey) -> Self {
        let signature = key.sign(&compute_entries_digest(group, entries.spent_total, &hash_entries(&entries)));
        Self { key: key.get_public_key(), entries, signature }
    }

    /// Returns whether `key` signed the entries for `group`.
    pub fn verify(&self, group: &GroupId, verifier: &dyn Verifier) -> bool {
        self.to_debit_evidence().verify(group, &self.key, verifier)
    }

    /// Returns the signature in the form that proves the spent total without the entries.
    pub fn to_debit_evidence(&self) -> DebitEvidence {
        let entries_hash = hash_entries(&self.entries);
        DebitEvidence::Carried { spent_total: self.entries.spent_total, entries_hash, signature: self.signature }
    }
}

/// An account's signature over its spent total.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DebitEvidence {
    /// The header of an event with [`Item::Own`].
    Event(SignedHeader),
    /// The signature of [`SignedEntries`].
    Carried {
        /// The entries' spent total.
        spent_total: Amount,
        /// The hash of the entries.
        entries_hash: Hash,
        /// The account's signature.
        signature: Signature,
    },
}

impl DebitEvidence {
    /// Returns the total of debits that the signature authorizes.
    pub fn get_spent_total(&self) -> Amount {
        match self {
            Self::Event(signed) => signed.header.spent_total.unwrap_or(0),
            Self::Carried { spent_total, .. } => *spent_total,
        }
    }

    /// Returns whether `key` made the signature in `group`.
    pub fn verify(&self, group: &GroupId, key: &PublicKey, verifier: &dyn Verifier) -> bool {
        match self {
            Self::Event(signed) => signed.verify(group, key, verifier),
            Self::Carried { spent_total, entries_hash, signature } => {
                verifier.verify(key, &compute_entries_digest(group, *spent_total, entries_hash), signature)
            }
        }
    }
}
