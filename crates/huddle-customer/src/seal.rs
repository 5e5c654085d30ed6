//! The encryption of queries and of their [`Open`] answers: X25519 with an ephemeral key, then AES-256-GCM-SIV.
//!
//! All voters of a stall seal with one key, and keep no counter. GCM-SIV is secure with a fixed nonce, except that equal
//! plaintexts of one session have equal ciphertexts.

use aes_gcm_siv::aead::Aead;
use aes_gcm_siv::{Aes256GcmSiv, KeyInit, Nonce};
use huddle_types::{ExchangeKey, GroupKey, Hash, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;
use x25519_dalek::{PublicKey, SharedSecret, StaticSecret};

use crate::frame::{Frame, Open, Query};

/// The secret half of a stall's [`ExchangeKey`].
pub struct StallSecret(StaticSecret);

impl StallSecret {
    /// Derives the secret that all staff of the stall with `group_key` share.
    pub fn from_group_key(group_key: &GroupKey) -> Self {
        Self(Hash::compute("huddle/exchange-key", group_key).0.into())
    }

    /// Returns the key for the stall's code.
    pub fn get_exchange_key(&self) -> ExchangeKey {
        ExchangeKey(PublicKey::from(&self.0).to_bytes())
    }

    /// Returns the session of the customer with `ephemeral_key`, unless that key has small order.
    pub fn accept_session(&self, ephemeral_key: ExchangeKey) -> Option<Session> {
        Session::derive(ephemeral_key, &self.0.diffie_hellman(&ephemeral_key.0.into()))
    }
}

/// The keys that one customer shares with a stall's staff.
#[derive(Clone)]
pub struct Session {
    ephemeral_key: ExchangeKey,
    query_key: Hash,
    open_key: Hash,
}

fn seal_value(key: &Hash, value: &impl Serialize) -> Vec<u8> {
    let cipher = Aes256GcmSiv::new(&key.0.into());
    cipher.encrypt(&Nonce::default(), &codec::encode(value)[..]).expect("a frame is far below the cipher's limit")
}

fn unseal_value<T: Serialize + DeserializeOwned>(key: &Hash, ciphertext: &[u8]) -> Option<T> {
    codec::decode(&Aes256GcmSiv::new(&key.0.into()).decrypt(&Nonce::default(), ciphertext).ok()?).ok()
}

impl Session {
    /// Starts a session with the stall that has `exchange_key`, unless that key has small order. `seed` must come from a
    /// cryptographic random number generator.
    pub fn initiate(exchange_key: &ExchangeKey, seed: [u8; 32]) -> Option<Self> {
        let secret = StaticSecret::from(seed);
        Self::derive(ExchangeKey(PublicKey::from(&secret).to_bytes()), &secret.diffie_hellman(&exchange_key.0.into()))
    }

    fn derive(ephemeral_key: ExchangeKey, secret: &SharedSecret) -> Option<Self> {
        let derive_key = |domain| Hash::compute(domain, &(secret.as_bytes(), ephemeral_key));
        secret.was_contributory().then(|| Self {
            ephemeral_key,
            query_key: derive_key("huddle/query-key"),
            open_key: derive_key("huddle/open-key"),
        })
    }

    /// Returns the frame that holds `query`.
    pub fn seal_query(&self, query: &Query) -> Frame {
        Frame::Query { ephemeral_key: self.ephemeral_key, ciphertext: seal_value(&self.query_key, query) }
    }

    /// Decrypts the `ciphertext` of a [`Frame::Query`].
    pub fn unseal_query(&self, ciphertext: &[u8]) -> Option<Query> {
        unseal_value(&self.query_key, ciphertext)
    }

    /// Returns the frame that holds `open`.
    pub fn seal_open(&self, open: &Open) -> Frame {
        Frame::Open { ciphertext: seal_value(&self.open_key, open) }
    }

    /// Decrypts the `ciphertext` of a [`Frame::Open`]. It fails for the answers to other customers.
    pub fn unseal_open(&self, ciphertext: &[u8]) -> Option<Open> {
        unseal_value(&self.open_key, ciphertext)
    }
}
