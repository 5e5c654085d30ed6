//! Deterministic authenticated encryption of datagrams: the SIV construction over keyed BLAKE3.
//!
//! A datagram is a header, a tag and the ciphertext. The tag is a MAC of the header and the plaintext, and also selects
//! the keystream. There is no nonce, so no state has to survive a restart or a disk rollback. The header's count only
//! shows every receiver what it has missed, and may repeat.

use huddle_types::GroupKey;

/// Covers every frame and message encoding and the ordering rules, so that builds which differ in one do not form a group.
/// A new variant of an entry, item or message changes it too, since an older build cannot decode that.
const WIRE_VERSION: usize = 5;
/// The two bits that a datagram has for it, which tell four consecutive versions apart.
const VERSION_FIELD: u8 = [1, 0, 2, 3][WIRE_VERSION % 4];
const VERSION_SHIFT: u8 = 6;
const PACKET_FLAG: u8 = 0b10_0000;
const GROUP_HINT_MASK: u8 = 0b1_1111;
/// The hint of all stalls' customer datagrams, which no group has.
pub const CUSTOMER_HINT: u8 = GROUP_HINT_MASK;
/// The same for all groups' probes on a broadcast medium.
pub const PROBE_HINT: u8 = CUSTOMER_HINT - 1;
const HEADER_BYTES: usize = 2;
const TAG_BYTES: usize = 8;

/// How much longer a datagram is than its plaintext.
pub(crate) const SEAL_OVERHEAD_BYTES: usize = HEADER_BYTES + TAG_BYTES;

/// What the plaintext of a datagram holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Content {
    /// A gossip frame and nothing else.
    Gossip,
    /// A [`Header`](crate::packet::Header) and its body.
    Packet,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum OpenError {
    Truncated,
    UnknownVersion,
    WrongKey,
}

/// Returns the bits of `datagram` that are the same for all of its group.
pub(crate) fn get_group_hint(datagram: &[u8]) -> u8 {
    datagram.first().map_or(0, |header| header & GROUP_HINT_MASK)
}

/// Returns whether `datagram` is the bare gossip frame of a turn, which needs no key to tell.
pub(crate) fn is_turn(datagram: &[u8]) -> bool {
    datagram.first().is_some_and(|header| header & PACKET_FLAG == 0)
}

/// Returns the low five bits of the first byte of the datagrams of the group with `group_key`.
pub fn compute_group_hint(group_key: &GroupKey) -> u8 {
    blake3::derive_key("huddle link v1 hint", &group_key.0)[0] % PROBE_HINT
}

/// Returns how many datagrams the sender of `datagram` has sent to its group, modulo 256, if it has this wire version.
pub(crate) fn get_datagram_count(datagram: &[u8]) -> Option<u8> {
    let &[flags, count] = datagram.first_chunk()?;
    (flags >> VERSION_SHIFT == VERSION_FIELD).then_some(count)
}

pub(crate) struct Cipher {
    mac_key: [u8; 32],
    stream_key: [u8; 32],
    /// Lets a receiver reject the datagrams of 29 in 30 other groups without hashing them.
    group_hint: u8,
    sealed_count: u8,
}

impl Cipher {
    pub fn new(group_key: &GroupKey) -> Self {
        Self {
            mac_key: blake3::derive_key("huddle link v1 mac", &group_key.0),
            stream_key: blake3::derive_key("huddle link v1 stream", &group_key.0),
            group_hint: compute_group_hint(group_key),
            sealed_count: 0,
        }
    }

    /// Returns a cipher whose datagrams every receiver recognizes as customer traffic.
    pub fn for_customers(key: &GroupKey) -> Self {
        Self { group_hint: CUSTOMER_HINT, ..Self::new(key) }
    }

    /// Returns the cipher with a public key, with which every group measures every group's probes.
    pub fn for_probes() -> Self {
        Self { group_hint: PROBE_HINT, ..Self::new(&GroupKey([0; 32])) }
    }

    pub fn seal_datagram(&mut self, content: Content, plaintext: &[u8]) -> Vec<u8> {
        let flag = if content == Content::Packet { PACKET_FLAG } else { 0 };
        self.sealed_count = self.sealed_count.wrapping_add(1);
        let header = [VERSION_FIELD << VERSION_SHIFT | flag | self.group_hint, self.sealed_count];
        let tag = self.compute_tag(header, plaintext);
        let mut datagram = [&header, &tag[..], plaintext].concat();
        self.apply_keystream(&tag, &mut datagram[SEAL_OVERHEAD_BYTES..]);
        datagram
    }

    pub fn open_datagram(&self, datagram: &[u8]) -> Result<(Content, Vec<u8>), OpenError> {
        let (&header, remainder) = datagram.split_first_chunk().ok_or(OpenError::Truncated)?;
        let [flags, _] = header;
        let (tag, ciphertext) = remainder.split_first_chunk().ok_or(OpenError::Truncated)?;
        if flags >> VERSION_SHIFT != VERSION_FIELD {
            return Err(OpenError::UnknownVersion);
        }
        if flags & GROUP_HINT_MASK != self.group_hint {
            return Err(OpenError::WrongKey);
        }
        let mut plaintext = ciphertext.to_vec();
        self.apply_keystream(tag, &mut plaintext);
        if !constant_time_eq::constant_time_eq_n(tag, &self.compute_tag(header, &plaintext)) {
            return Err(OpenError::WrongKey);
        }
        Ok((if flags & PACKET_FLAG == 0 { Content::Gossip } else { Content::Packet }, plaintext))
    }

    fn compute_tag(&self, header: [u8; HEADER_BYTES], plaintext: &[u8]) -> [u8; TAG_BYTES] {
        let digest = blake3::Hasher::new_keyed(&self.mac_key).update(&header).update(plaintext).finalize();
        std::array::from_fn(|index| digest.as_bytes()[index])
    }

    fn apply_keystream(&self, tag: &[u8; TAG_BYTES], bytes: &mut [u8]) {
        let mut keystream = blake3::Hasher::new_keyed(&self.stream_key).update(tag).finalize_xof();
        let mut block = [0; blake3::BLOCK_LEN];
        for chunk in bytes.chunks_mut(block.len()) {
            keystream.fill(&mut block);
            chunk.iter_mut().zip(&block).for_each(|(byte, mask)| *byte ^= mask);
        }
    }
}
