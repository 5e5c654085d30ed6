//! The datagrams, and their encryption: X25519 between the granted key and an ephemeral one, then AES-256-GCM-SIV.
//!
//! GCM-SIV is secure with a fixed nonce, except that equal plaintexts of one session have equal ciphertexts.

use aes_gcm_siv::aead::Aead;
use aes_gcm_siv::{Aes256GcmSiv, KeyInit, Nonce};
use huddle_types::{
    CollectorGrant, CollectorIdentity, DEVICE_FRAME_BYTE, Destination, ExchangeKey, Hash, KeySeed, SecretKey, Transmit,
    codec,
};
use serde::{Deserialize, Serialize};
use x25519_dalek::{PublicKey, StaticSecret};

/// Tells these datagrams from a group's. The last byte is the version.
const PREFIX: &[u8] = &[DEVICE_FRAME_BYTE, b'h', b'c', 1];
/// The most that a [`Body::Chunk`] adds to its bytes: the prefix, 12 of the frame, 16 of the tag and 23 of the message.
pub(crate) const CHUNK_OVERHEAD_BYTES: usize = PREFIX.len() + 12 + 16 + 23;

/// Returns whether `payload` is for a [`Collector`](crate::Collector) or a [`Server`](crate::Server).
pub fn is_collection_frame(payload: &[u8]) -> bool {
    payload.starts_with(PREFIX)
}

/// Grants a new key. `seed` must come from a cryptographic random number generator.
pub fn issue_identity(seed: KeySeed, issuer: &SecretKey) -> CollectorIdentity {
    CollectorIdentity { grant: CollectorGrant::sign(derive_exchange_key(seed.0), issuer), seed }
}

/// Returns whether the secret of `identity` is that of its granted key.
pub fn has_granted_secret(identity: &CollectorIdentity) -> bool {
    derive_exchange_key(identity.seed.0) == identity.grant.key
}

pub(crate) fn derive_exchange_key(seed: [u8; 32]) -> ExchangeKey {
    ExchangeKey(PublicKey::from(&StaticSecret::from(seed)).to_bytes())
}

pub(crate) type SessionId = [u8; 8];

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Hello {
    pub grant: CollectorGrant,
    /// Differs between the runs of a collector.
    pub nonce: [u8; 8],
    pub chunk_bytes: u16,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Frame {
    Hello(Hello),
    Offer { nonce: [u8; 8], ephemeral_key: ExchangeKey },
    Sealed { session: SessionId, ciphertext: Vec<u8> },
}

impl Frame {
    pub fn decode(payload: &[u8]) -> Option<Self> {
        codec::decode(payload.strip_prefix(PREFIX)?).ok()
    }

    pub fn to_transmit(&self, destination: Destination) -> Transmit {
        Transmit { destination, payload: [PREFIX, &codec::encode(self)].concat() }
    }
}

/// The content of a [`Frame::Sealed`]. A server repeats the `sequence` of the poll that it answers.
#[derive(Serialize, Deserialize)]
pub(crate) struct Message {
    pub call: u32,
    pub sequence: u32,
    pub body: Body,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Body {
    /// Asks for the chunks with these indices: of the response from the collector, and of the request from the server.
    /// A server that is computing the response asks for none.
    Poll(Vec<u32>),
    /// Part `index` of a request or response with `length` bytes.
    Chunk { length: u32, index: u32, bytes: Vec<u8> },
}

/// One side's keys of a session.
pub(crate) struct Channel {
    pub id: SessionId,
    pub destination: Destination,
    sending_key: Hash,
    receiving_key: Hash,
}

impl Channel {
    /// Returns `None` if `remote_key` has small order. The server's key is `ephemeral_key`.
    pub fn derive(
        (seed, remote_key): ([u8; 32], &ExchangeKey),
        (hello, ephemeral_key): (&Hello, &ExchangeKey),
        destination: Destination,
    ) -> Option<Self> {
        let secret = StaticSecret::from(seed).diffie_hellman(&remote_key.0.into());
        let mut keys = ["huddle/collector-key", "huddle/collected-key"]
            .map(|domain| Hash::compute(domain, &(secret.as_bytes(), hello, ephemeral_key)));
        if remote_key != ephemeral_key {
            keys.reverse();
        }
        let ([sending_key, receiving_key], id) = (keys, get_session_id(ephemeral_key));
        secret.was_contributory().then_some(Self { id, destination, sending_key, receiving_key })
    }

    pub fn seal_message(&self, message: &Message) -> Transmit {
        let cipher = Aes256GcmSiv::new(&self.sending_key.0.into());
        let ciphertext = cipher.encrypt(&Nonce::default(), &codec::encode(message)[..]);
        Frame::Sealed { session: self.id, ciphertext: ciphertext.expect("a frame is far below the cipher's limit") }
            .to_transmit(self.destination)
    }

    pub fn unseal_message(&self, ciphertext: &[u8]) -> Option<Message> {
        let cipher = Aes256GcmSiv::new(&self.receiving_key.0.into());
        codec::decode(&cipher.decrypt(&Nonce::default(), ciphertext).ok()?).ok()
    }
}

pub(crate) fn get_session_id(ephemeral_key: &ExchangeKey) -> SessionId {
    Hash(ephemeral_key.0).truncate()
}
