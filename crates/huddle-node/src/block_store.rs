//! The device store's segments of block lists, and the blocks that it knows only by a stall's fingerprints. Both only grow.

use std::collections::{BTreeMap, BTreeSet};

use huddle_types::{
    BlockSegment, Fingerprint, GroupId, Hash, KeyPrefix, PublicKey, Signature, TicketRevocation, get_key_prefix,
};

#[derive(Default)]
struct IssuerBlocks {
    segments: BTreeMap<Hash, BlockSegment>,
    /// The entries of all `segments`.
    entries: BTreeSet<(KeyPrefix, Signature)>,
    /// By the stall whose ledger holds them.
    fingerprints: BTreeMap<GroupId, BTreeSet<Fingerprint>>,
}

#[derive(Default)]
pub(crate) struct BlockStore {
    by_issuer: BTreeMap<PublicKey, IssuerBlocks>,
}

impl BlockStore {
    /// Adds the verified `segment`, and returns whether it is new.
    pub fn insert_segment(&mut self, segment: &BlockSegment) -> bool {
        let blocks = self.by_issuer.entry(segment.issuer).or_default();
        blocks.entries.extend(&segment.entries);
        blocks.segments.insert(segment.compute_id(), segment.clone()).is_none()
    }

    /// Records that the stall `group_id` of `issuer` blocks the ticket with `fingerprint`, and returns whether that is new.
    pub fn insert_fingerprint(&mut self, issuer: PublicKey, group_id: GroupId, fingerprint: Fingerprint) -> bool {
        self.by_issuer.entry(issuer).or_default().fingerprints.entry(group_id).or_default().insert(fingerprint)
    }

    pub fn find_segment(&self, id: &Hash) -> Option<&BlockSegment> {
        self.by_issuer.values().find_map(|blocks| blocks.segments.get(id))
    }

    /// Returns whether there is a segment or a fingerprint of `issuer`.
    pub fn has_issuer(&self, issuer: &PublicKey) -> bool {
        self.by_issuer.contains_key(issuer)
    }

    pub fn has_segments(&self, issuer: &PublicKey) -> bool {
        self.by_issuer.get(issuer).is_some_and(|blocks| !blocks.segments.is_empty())
    }

    pub fn list_segment_ids(&self, issuer: &PublicKey) -> BTreeSet<Hash> {
        self.by_issuer.get(issuer).into_iter().flat_map(|blocks| blocks.segments.keys().copied()).collect()
    }

    /// Returns a revocation for each entry with the prefix of `key`. Only its signature shows whether it is that ticket's.
    pub fn list_candidates(&self, issuer: &PublicKey, key: &PublicKey) -> Vec<TicketRevocation> {
        let prefix = get_key_prefix(key);
        let range = (prefix, Signature([0; 64]))..=(prefix, Signature([u8::MAX; 64]));
        let entries = self.by_issuer.get(issuer).into_iter().flat_map(|blocks| blocks.entries.range(range.clone()));
        entries.map(|&(_, signature)| TicketRevocation { issuer: *issuer, key: *key, signature }).collect()
    }

    /// Returns whether a segment holds `revocation`.
    pub fn is_listed(&self, revocation: &TicketRevocation) -> bool {
        let entry = (get_key_prefix(&revocation.key), revocation.signature);
        self.by_issuer.get(&revocation.issuer).is_some_and(|blocks| blocks.entries.contains(&entry))
    }

    /// Returns whether a stall of `issuer` has the fingerprint of the ticket with `key`.
    pub fn has_fingerprint(&self, issuer: &PublicKey, key: &PublicKey) -> bool {
        let mut stalls = self.by_issuer.get(issuer).into_iter().flat_map(|blocks| &blocks.fingerprints);
        stalls.any(|(group_id, fingerprints)| fingerprints.contains(&Fingerprint::compute(group_id, &key.0)))
    }

    pub fn contains_fingerprint(&self, issuer: &PublicKey, group_id: &GroupId, fingerprint: &Fingerprint) -> bool {
        let fingerprints = self.by_issuer.get(issuer).and_then(|blocks| blocks.fingerprints.get(group_id));
        fingerprints.is_some_and(|fingerprints| fingerprints.contains(fingerprint))
    }
}
