//! Reads the checkpoint signatures in buffered frames, whose events a node that is behind cannot verify yet.

use std::collections::BTreeMap;

use huddle_types::{Checkpoint, Item, Signature};

use super::Gossip;
use crate::wire::{CompactEvent, EpochTable, Frame};

impl Gossip {
    /// Returns the first overheard signature of each voter for the height of `checkpoint`, by roster index. None is
    /// verified.
    pub fn find_overheard_signatures(&self, checkpoint: &Checkpoint) -> BTreeMap<u8, Signature> {
        let roster = &checkpoint.roster;
        let mut epochs = EpochTable::default();
        epochs.insert(roster.epoch, roster.voters.iter().map(|voter| voter.id).collect());
        let compact_events = self.history.iter_frames().filter_map(|bytes| Frame::parse(bytes, &epochs).ok()?.event);
        let mut signatures = BTreeMap::new();
        for event in compact_events.filter_map(|bytes| CompactEvent::parse(&mut &bytes[..], &epochs).ok()) {
            if let Some(&Item::CheckpointSignature { height, signature }) = event.payload.items.first()
                && height == checkpoint.height
                && let Some(index) = roster.find_index(event.voter)
            {
                signatures.entry(index as u8).or_insert(signature);
            }
        }
        signatures
    }
}
