//! Invites, and the admission that a joiner derives from an invite or a ticket.

use serde::{Deserialize, Serialize};

use crate::extension::{self, Extensible, define_extensible_encoding};
use crate::text_form::define_text_form;
use crate::{
    AccountId, BearerTicket, Certificate, Epoch, Genesis, GroupId, GroupKey, Hash, PublicKey, Roster, SecretKey,
    Signature, Ticket, Verifier,
};

define_byte_array!(
    /// The seed of an invite's or a ticket's signing key.
    KeySeed,
    32
);

impl KeySeed {
    /// Derives the signing key.
    pub fn to_secret_key(&self) -> SecretKey {
        SecretKey::from_seed(self.0)
    }
}

/// A commitment to the roster from which a newcomer's trust starts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterPin {
    /// The roster's epoch.
    pub epoch: Epoch,
    /// The roster's hash.
    pub hash: Hash,
}

impl RosterPin {
    /// Commits to `roster`.
    pub fn new(roster: &Roster) -> Self {
        Self { epoch: roster.epoch, hash: Hash::compute("huddle/roster", roster) }
    }

    /// Returns the pinned roster if `certificate` holds it as its roster or its next roster. `certificate` needs no
    /// verification for this, and gets none from it.
    pub fn find_roster(&self, certificate: &Certificate) -> Option<Roster> {
        let checkpoint = &certificate.checkpoint;
        [checkpoint.roster.clone(), checkpoint.get_next_roster()].into_iter().find(|roster| Self::new(roster) == *self)
    }
}

/// A host's permission for the holder of `key` to open one account.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct InviteGrant {
    /// The host that signed.
    pub host: AccountId,
    /// The invite's own key.
    pub key: PublicKey,
    /// The host's signature.
    pub signature: Signature,
}

fn compute_grant_digest(group: &GroupId, key: &PublicKey) -> Hash {
    Hash::compute("huddle/invite", &(group, key))
}

impl InviteGrant {
    /// Returns whether `host_key` signed this grant for `group`.
    pub fn verify(&self, group: &GroupId, host_key: &PublicKey, verifier: &dyn Verifier) -> bool {
        verifier.verify(host_key, &compute_grant_digest(group, &self.key), &self.signature)
    }
}

/// The single-use part of an [`Invite`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct InviteSecret {
    host: AccountId,
    seed: KeySeed,
    signature: Signature,
    /// In a vendor's stall, the seed of the vendor's key, with which the invited staff can reopen the stall.
    #[serde(default, skip_serializing_if = "extension::is_default", with = "extension")]
    pub vendor_seed: Option<KeySeed>,
}

impl InviteSecret {
    /// Signs a new invite. `seed` must come from a cryptographic random number generator.
    pub fn issue(group: &GroupId, host: AccountId, host_key: &SecretKey, seed: KeySeed) -> Self {
        let digest = compute_grant_digest(group, &seed.to_secret_key().get_public_key());
        Self { host, seed, signature: host_key.sign(&digest), vendor_seed: None }
    }
}

/// What a newcomer needs to find, decrypt and verify a group. `Display` and `FromStr` use `huddle-invite:...`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Invite {
    /// The group's parameters, which also give its id.
    pub genesis: Genesis,
    /// The key that encrypts the group's frames.
    pub group_key: GroupKey,
    /// The inviter's roster when it made the invite. See [`Self::get_trusted_pin`].
    pub pin: RosterPin,
    /// `None` in a stall's reusable code, with which only ticket holders can join.
    pub secret: Option<InviteSecret>,
    /// Transport addresses of members, for networks without broadcast.
    pub addresses: Vec<std::net::SocketAddr>,
}

impl Invite {
    /// Returns the pin from which a newcomer's trust starts. No signature covers `pin`, and anyone can alter a vendor's
    /// public code, so there it is the roster of `genesis`, unless `secret` holds the vendor's key.
    pub fn get_trusted_pin(&self) -> RosterPin {
        let vendor_key =
            self.secret.as_ref().and_then(|secret| Some(secret.vendor_seed?.to_secret_key().get_public_key()));
        match &self.genesis.extension.vendor {
            Some(vendor) if vendor_key != Some(vendor.key) => RosterPin::new(&self.genesis.get_initial_roster()),
            _ => self.pin,
        }
    }
}

/// The marker is a secret together with a vendor proof in the genesis record.
impl Extensible for Invite {
    type Extension = Option<KeySeed>;

    fn split_extension(&self) -> Option<(Self, Self::Extension)> {
        self.secret.as_ref().filter(|_| self.has_marker()).map(|secret| (self.clone(), secret.vendor_seed))
    }

    fn has_marker(&self) -> bool {
        self.secret.is_some() && self.genesis.extension.vendor.is_some()
    }

    fn join_extension(self, vendor_seed: Self::Extension) -> Self {
        Self { secret: self.secret.map(|secret| InviteSecret { vendor_seed, ..secret }), ..self }
    }
}

define_extensible_encoding!(Invite);
define_text_form!(Invite, "invite");

/// The right to open one account.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Credential {
    /// From a host.
    Invite(InviteGrant),
    /// From the group's issuer.
    Ticket(Ticket),
}

impl Credential {
    /// Returns the key that identifies the credential.
    pub fn get_key(&self) -> &PublicKey {
        match self {
            Self::Invite(grant) => &grant.key,
            Self::Ticket(ticket) => &ticket.key,
        }
    }
}

/// A credential bound to one account key, so that a member who carries the join cannot use it for another key.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admission {
    /// The invite or ticket.
    pub credential: Credential,
    /// The admitted key. The log learns an account's key from here.
    pub account_key: PublicKey,
    /// The credential key's signature over the group and the account key.
    pub signature: Signature,
}

fn compute_admission_digest(group: &GroupId, account_key: &PublicKey) -> Hash {
    Hash::compute("huddle/admission", &(group, account_key))
}

impl Admission {
    /// Binds the invite `secret` to `account_key`.
    pub fn from_invite(group: &GroupId, account_key: &PublicKey, secret: &InviteSecret) -> Self {
        let key = secret.seed.to_secret_key();
        let grant = InviteGrant { host: secret.host, key: key.get_public_key(), signature: secret.signature };
        Self {
            credential: Credential::Invite(grant),
            account_key: *account_key,
            signature: key.sign(&compute_admission_digest(group, account_key)),
        }
    }

    /// Binds `bearer`'s ticket to `account_key`.
    pub fn from_ticket(group: &GroupId, account_key: &PublicKey, bearer: &BearerTicket) -> Self {
        let signature = bearer.seed.to_secret_key().sign(&compute_admission_digest(group, account_key));
        Self { credential: Credential::Ticket(bearer.ticket.clone()), account_key: *account_key, signature }
    }

    /// Returns whether the credential's holder bound it to `account_key` in `group`. The ledger checks the credential.
    pub fn verify_binding(&self, group: &GroupId, account_key: &PublicKey, verifier: &dyn Verifier) -> bool {
        self.account_key == *account_key
            && verifier.verify(
                self.credential.get_key(),
                &compute_admission_digest(group, account_key),
                &self.signature,
            )
    }
}
