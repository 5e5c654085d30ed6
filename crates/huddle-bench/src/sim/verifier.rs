//! A signature verifier that all simulated nodes share, so that each signature is checked about once.

use huddle_types::{DirectVerifier, Hash, PublicKey, Signature, Verifier};
use parking_lot::Mutex;

/// Several seconds of a full group's signatures.
const SLOT_COUNT: usize = 1 << 13;

type Query = (PublicKey, Hash, Signature);

/// A direct-mapped cache of verdicts. A hit needs the whole query to be equal, so no verdict differs from
/// [`DirectVerifier`]'s.
pub(crate) struct CachingVerifier {
    slots: Vec<Mutex<Option<(Query, bool)>>>,
}

impl Default for CachingVerifier {
    fn default() -> Self {
        Self { slots: (0..SLOT_COUNT).map(|_| Mutex::new(None)).collect() }
    }
}

impl Verifier for CachingVerifier {
    fn verify(&self, key: &PublicKey, digest: &Hash, signature: &Signature) -> bool {
        let query = (*key, *digest, *signature);
        let index = u16::from_le_bytes([digest.0[0] ^ signature.0[0], digest.0[1] ^ signature.0[1]]);
        let slot = &self.slots[usize::from(index) % SLOT_COUNT];
        if let Some((cached_query, is_valid)) = &*slot.lock()
            && *cached_query == query
        {
            return *is_valid;
        }
        let is_valid = DirectVerifier.verify(key, digest, signature);
        *slot.lock() = Some((query, is_valid));
        is_valid
    }
}
