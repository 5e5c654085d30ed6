//! The encryption of queries and of their [`Open`] answers: X25519 with an ephemeral key, then AES-256-GCM-SIV.
//!
//! All voters of a stall seal with one key, and keep no counter. GCM-SIV is secure with a fixed nonce, except that equal
//! plaintexts of one session have equal ciphertexts.

use std::collections::BTreeMap;

use aes_gcm_siv::aead::Aead;
use aes_gcm_siv::{Aes256GcmSiv, KeyInit, Nonce};
use huddle_types::{ExchangeKey, GroupKey, Hash, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;
use x25519_dalek::{PublicKey, SharedSecret, StaticSecret};

use crate::frame::{Frame, Open, Query, SessionName};

const SESSIONS_PER_GENERATION: usize = 256;

/// The secret half of a stall's [`ExchangeKey`], and a cache of the latest sessions.
pub struct StallSecret {
    secret: StaticSecret,
    /// By the prefix of their keys: the present generation, and the previous one.
    sessions: [BTreeMap<[u8; 3], Session>; 2],
}

impl StallSecret {
    /// Derives the secret that all staff of the stall with `group_key` share.
    pub fn from_group_key(group_key: &GroupKey) -> Self {
        Self { secret: Hash::compute("huddle/exchange-key", group_key).0.into(), sessions: Default::default() }
    }

    /// Returns the key for the stall's code.
    pub fn get_exchange_key(&self) -> ExchangeKey {
        ExchangeKey(PublicKey::from(&self.secret).to_bytes())
    }

    /// Decrypts the fields of a [`Frame::Query`], and returns the session in which to answer.
    pub fn unseal_query(&mut self, name: SessionName, ciphertext: &[u8]) -> Option<(Session, Query)> {
        let find_session = |prefix| self.sessions.iter().find_map(|sessions| sessions.get(&prefix)).cloned();
        let session = match name {
            SessionName::Prefix(prefix) => find_session(prefix),
            SessionName::Key(key) => find_session(get_prefix(key))
                .filter(|session| session.ephemeral_key == key)
                .or_else(|| Session::derive(key, &self.secret.diffie_hellman(&key.0.into()))),
        }?;
        let query = unseal_value(&session.query_key, ciphertext)?;
        if self.sessions[0].len() == SESSIONS_PER_GENERATION {
            self.sessions[1] = std::mem::take(&mut self.sessions[0]);
        }
        self.sessions[0].insert(get_prefix(session.ephemeral_key), session.clone());
        Some((session, query))
    }
}

fn get_prefix(key: ExchangeKey) -> [u8; 3] {
    Hash(key.0).truncate()
}

/// The keys that one customer shares with a stall's staff.
#[derive(Clone)]
pub struct Session {
    ephemeral_key: ExchangeKey,
    query_key: Hash,
    open_key: Hash,
}

pub(crate) fn seal_value(key: &Hash, value: &impl Serialize) -> Vec<u8> {
    let cipher = Aes256GcmSiv::new(&key.0.into());
    cipher.encrypt(&Nonce::default(), &codec::encode(value)[..]).expect("a frame is far below the cipher's limit")
}

pub(crate) fn unseal_value<T: Serialize + DeserializeOwned>(key: &Hash, ciphertext: &[u8]) -> Option<T> {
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

    /// Returns the frame that holds `query`. If `is_abridged`, only a voter that has read an earlier one can read it.
    pub fn seal_query(&self, query: &Query, is_abridged: bool) -> Frame {
        let key = self.ephemeral_key;
        let session = if is_abridged { SessionName::Prefix(get_prefix(key)) } else { SessionName::Key(key) };
        Frame::Query { session, ciphertext: seal_value(&self.query_key, query) }
    }

    /// Returns the ciphertext of `open`.
    pub fn seal_open(&self, open: &Open) -> Vec<u8> {
        seal_value(&self.open_key, open)
    }

    /// Decrypts a `ciphertext` of a [`Frame::Open`]. It fails for the answers to other customers.
    pub fn unseal_open(&self, ciphertext: &[u8]) -> Option<Open> {
        unseal_value(&self.open_key, ciphertext)
    }
}
