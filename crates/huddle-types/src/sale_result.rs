//! How a stall's voters tell customers their results, and the receipt that a quorum's shares make.

use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    Amount, Certificate, Genesis, GroupId, Hash, IndexHead, Position, PublicKey, PurchaseId, Rejection, Roster, SaleId,
    SaleRequest, SecretKey, Signature, Verifier, codec, get_quorum,
};

/// The final result of a [`SaleRequest`]. Only `refunded` ever changes, and it never falls.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SaleResult {
    /// The purchase is paid.
    Applied {
        /// The position of its record.
        position: Position,
        /// The sum of its refunds so far.
        refunded: Amount,
    },
    /// Nothing is paid.
    Rejected {
        /// The position of its record.
        position: Position,
        /// Why it was rejected.
        reason: Rejection,
    },
    /// This request paid nothing, because an earlier one has the same [`PurchaseId`]. It has no record itself if the stall
    /// is dissolved or has closed one of its sources.
    Repeated {
        /// The position of the earlier request's record.
        position: Position,
        /// `None` if the earlier request was applied.
        rejection: Option<Rejection>,
    },
    /// The stall is dissolved, and no request with this one's [`PurchaseId`] has a record.
    NeverOrdered,
    /// The request has no record and will get none, because the stall has closed one of its sources. A request with other
    /// sources can still pay its [`PurchaseId`].
    SourceClosed,
}

impl SaleResult {
    /// Returns how much of a request for `amount` is back with its sources.
    pub fn get_returned_amount(&self, amount: Amount) -> Amount {
        if let Self::Applied { refunded, .. } = *self { refunded.min(amount) } else { amount }
    }

    /// Returns whether a voter that signed `self` has thereby also confirmed `other`.
    pub fn implies(&self, other: &Self) -> bool {
        match (*self, *other) {
            (Self::Applied { position, refunded }, Self::Applied { position: other_position, refunded: earlier }) => {
                position == other_position && refunded >= earlier
            }
            _ => self == other,
        }
    }

    /// Returns whether no single history gives one request both results.
    pub fn contradicts(&self, other: &Self) -> bool {
        !self.implies(other) && !other.implies(self)
    }

    /// Returns the latest result that `quorum` of the `results` confirm. Each must come from another voter.
    pub fn find_confirmed(results: &[Self], quorum: usize) -> Option<Self> {
        let is_confirmed = |result: &Self| results.iter().filter(|each| each.implies(result)).count() >= quorum;
        results.iter().copied().filter(is_confirmed).max_by_key(|result| result.get_returned_amount(Amount::MAX))
    }
}

/// What a stall has recorded of one ticket or top-up.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceStatus {
    /// The highest end of a draw in an applied or rejected request.
    pub next_offset: Amount,
    /// The sum of the applied draws, less their refunds.
    pub net_drawn: Amount,
}

/// A secret of one customer and the staff, under which a [`ResultShare`] seals an answer.
pub trait ResultSubject: Serialize {
    /// The answer, which encodes to at most 32 bytes.
    type Answer: Serialize + DeserializeOwned;
    /// Separates the kinds of subject.
    const KIND: u8;
}

impl ResultSubject for SaleId {
    type Answer = SaleResult;
    const KIND: u8 = 0;
}

/// The answer is the result of the first request with this id, if one has a record so far.
impl ResultSubject for PurchaseId {
    type Answer = Option<SaleResult>;
    const KIND: u8 = 1;
}

/// The answer is whether the key has or had an account, whose purchases have no [`PurchaseId`].
impl ResultSubject for PublicKey {
    type Answer = bool;
    const KIND: u8 = 3;
}

/// The subject is a source's signature over its query, which only its holder can make.
impl ResultSubject for Signature {
    type Answer = SourceStatus;
    const KIND: u8 = 2;
}

/// What all answers of one share are sealed with.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexMark {
    /// The length of the sales index from which the voter answers.
    pub length: u32,
    /// Nobody but the voter can predict it, so a customer cannot search for two answers whose sealed forms collide.
    #[serde(alias = "hash_prefix")]
    pub salt: [u8; 8],
}

impl IndexMark {
    /// Returns the mark of the share in which the voter with `key` answers `subjects` from the index with `head`.
    pub fn derive(key: &SecretKey, head: IndexHead, subjects: &impl Serialize) -> Self {
        Self {
            length: head.length,
            salt: Hash::compute("huddle/share-salt", &(key.to_seed(), head, subjects)).truncate(),
        }
    }
}

/// An answer that only those who know its subject can recognize and read.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedResult {
    commitment: [u8; 12],
    masked_answer: Vec<u8>,
}

fn compute_commitment<S: ResultSubject>(subject: &S, mark: &IndexMark, answer: &[u8]) -> [u8; 12] {
    Hash::compute("huddle/result-commitment", &(S::KIND, subject, mark, answer)).truncate()
}

/// The mask depends on `commitment`, so it is never used for two answers.
fn apply_mask<S: ResultSubject>(subject: &S, commitment: &[u8; 12], bytes: &[u8]) -> Vec<u8> {
    let mask = Hash::compute("huddle/result-mask", &(S::KIND, subject, commitment));
    bytes.iter().zip(mask.0).map(|(byte, mask)| byte ^ mask).collect()
}

impl SealedResult {
    /// Seals `answer` for a share with `mark`.
    pub fn seal<S: ResultSubject>(subject: &S, mark: &IndexMark, answer: &S::Answer) -> Self {
        let answer = codec::encode(answer);
        let commitment = compute_commitment(subject, mark, &answer);
        Self { commitment, masked_answer: apply_mask(subject, &commitment, &answer) }
    }

    fn open<S: ResultSubject>(&self, subject: &S, mark: &IndexMark) -> Option<S::Answer> {
        let answer = apply_mask(subject, &self.commitment, &self.masked_answer);
        (compute_commitment(subject, mark, &answer) == self.commitment).then(|| codec::decode(&answer).ok())?
    }
}

define_byte_array!(
    /// The hash of [`VoterKeys`].
    RosterDigest,
    16
);

/// The keys of a roster in increasing order. A voter that sleeps and resumes under a new id does not change them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoterKeys(Vec<PublicKey>);

impl From<&Roster> for VoterKeys {
    fn from(roster: &Roster) -> Self {
        let mut keys: Vec<_> = roster.voters.iter().map(|voter| voter.key).collect();
        keys.sort_unstable();
        Self(keys)
    }
}

impl VoterKeys {
    /// Returns the keys.
    pub fn as_slice(&self) -> &[PublicKey] {
        &self.0
    }

    /// Returns the number of voters that form a quorum.
    pub fn get_quorum(&self) -> usize {
        get_quorum(self.0.len())
    }

    /// Returns the index of `key`.
    pub fn find_index(&self, key: &PublicKey) -> Option<u8> {
        self.0.binary_search(key).ok()?.try_into().ok()
    }

    /// Returns the hash that shares sign and codes pin.
    pub fn compute_digest(&self) -> RosterDigest {
        RosterDigest(Hash::compute("huddle/voter-keys", self).truncate())
    }
}

/// One voter's signature over results that it has stored durably. It is not encrypted, and serves every customer in range.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResultShare {
    /// The signer's index in the [`VoterKeys`] of its roster.
    pub signer_index: u8,
    /// Names the signer's sales index, which holds every record that `results` name.
    pub mark: IndexMark,
    /// The signer's reading of the group's clock.
    pub clock_s: u32,
    /// The answers, each sealed with `mark`.
    pub results: Vec<SealedResult>,
    /// The signature, which also covers the group and the [`RosterDigest`].
    pub signature: Signature,
}

impl ResultShare {
    /// Signs `results` as a member of `voters`. Returns `None` if `key` is not one.
    pub fn sign(
        group: &GroupId,
        voters: &VoterKeys,
        mark: IndexMark,
        clock_s: u32,
        results: Vec<SealedResult>,
        key: &SecretKey,
    ) -> Option<Self> {
        let signer_index = voters.find_index(&key.get_public_key())?;
        let share = Self { signer_index, mark, clock_s, results, signature: Signature([0; 64]) };
        Some(Self { signature: key.sign(&share.compute_digest(group, voters)), ..share })
    }

    fn compute_digest(&self, group: &GroupId, voters: &VoterKeys) -> Hash {
        Hash::compute("huddle/result-share", &(group, voters.compute_digest(), self.mark, self.clock_s, &self.results))
    }

    /// Returns the key that `signer_index` names among `voters`.
    pub fn get_signer<'a>(&self, voters: &'a VoterKeys) -> Option<&'a PublicKey> {
        voters.0.get(usize::from(self.signer_index))
    }

    /// Returns whether one of `voters` signed this share for `group`, as a member of exactly that roster.
    pub fn verify(&self, group: &GroupId, voters: &VoterKeys, verifier: &dyn Verifier) -> bool {
        let digest = self.compute_digest(group, voters);
        self.get_signer(voters).is_some_and(|key| verifier.verify(key, &digest, &self.signature))
    }

    /// Returns the answer about `subject`, if the share has one. It checks no signature.
    pub fn find_answer<S: ResultSubject>(&self, subject: &S) -> Option<S::Answer> {
        self.results.iter().find_map(|result| result.open(subject, &self.mark))
    }
}

/// A customer's proof of one request's result. `huddle_ledger::VerifiedSaleReceipt` checks it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SaleReceipt {
    /// The stall's parameters.
    pub genesis: Genesis,
    /// The certificates that lead from the founder to the signers' roster: see [`Self::get_voters`].
    pub chain: Vec<Certificate>,
    /// The request, with every grant.
    pub request: SaleRequest,
    /// A quorum's shares that answer the request's [`SaleId`], from distinct voters.
    pub shares: Vec<ResultShare>,
    /// See [`Self::endorse`].
    pub endorsement: Option<Signature>,
}

impl SaleReceipt {
    /// Returns the roster that follows the last certificate of `chain`, or the founder if there is none.
    pub fn get_voters(&self) -> VoterKeys {
        let roster = self.chain.last().map(|certificate| certificate.checkpoint.get_next_roster());
        VoterKeys::from(&roster.unwrap_or_else(|| self.genesis.get_initial_roster()))
    }

    fn compute_endorsement_digest(&self) -> Hash {
        Hash::compute("huddle/sale-receipt", &(self.genesis.compute_group_id(), &self.request.terms, &self.shares))
    }

    /// Marks `shares` as those that the customer saw. `key` is that of any source of the request. Settlement charges a sale
    /// back only for an endorsed receipt, so that former voters cannot cancel other people's sales.
    pub fn endorse(self, key: &SecretKey) -> Self {
        Self { endorsement: Some(key.sign(&self.compute_endorsement_digest())), ..self }
    }

    /// Returns whether the holder of one of the request's sources made `endorsement`.
    pub fn is_endorsed(&self, verifier: &dyn Verifier) -> bool {
        let digest = self.compute_endorsement_digest();
        let mut keys = self.request.terms.draws.iter().map(|draw| draw.source.get_key());
        self.endorsement.is_some_and(|signature| keys.any(|key| verifier.verify(key, &digest, &signature)))
    }
}
