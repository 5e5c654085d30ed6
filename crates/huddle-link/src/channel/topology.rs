//! Who shares the channel with this node.

use huddle_types::{Destination, Medium};

/// The most that hidden senders are assumed to multiply the traffic in range by.
const MAX_HIDDEN_FACTOR: f64 = 4.0;

/// So few neighbors can all be non-voters, and flooding among them costs little.
const MAX_SPARSE_NEIGHBOR_COUNT: usize = 3;
/// Radios that form meshes hold about 6 links, and a link that was replaced still counts for a minute.
const MAX_MESH_LINK_COUNT: usize = 12;
/// With unicast links to this fraction of the voters, the rest are more likely absent than out of range.
const MIN_LINKED_FRACTION: f64 = 0.7;

#[derive(Debug, Clone, Copy)]
pub(crate) struct Topology {
    pub medium: Medium,
    pub voter_count: usize,
    /// Members heard directly in the last minute.
    pub neighbor_count: usize,
}

impl Topology {
    pub fn is_sparse(self) -> bool {
        self.neighbor_count <= MAX_SPARSE_NEIGHBOR_COUNT
    }

    pub fn is_mesh(self) -> bool {
        self.medium == Medium::Unicast
            && self.neighbor_count <= MAX_MESH_LINK_COUNT
            && 2 * self.neighbor_count < self.voter_count
    }

    /// Returns whether some voter may well be out of range.
    pub fn has_hidden_voters(self) -> bool {
        if self.medium == Medium::Broadcast {
            self.neighbor_count + 1 < self.voter_count || self.is_sparse()
        } else {
            // The members of a shared channel have no limit on their links, and a flood there delays all of them.
            self.is_sparse()
                || self.medium == Medium::Unicast && self.neighbor_count <= MAX_MESH_LINK_COUNT
                || ((self.neighbor_count + 1) as f64) < MIN_LINKED_FRACTION * self.voter_count as f64
        }
    }

    /// Returns how many times a datagram to `destination` is transmitted.
    pub fn count_copies(self, destination: Destination) -> usize {
        let is_copied = destination == Destination::Broadcast && self.medium != Medium::Broadcast;
        if is_copied { self.neighbor_count.max(1) } else { 1 }
    }

    /// Returns the ratio of the other senders' traffic on the channel to the part of it that can reach this node.
    pub fn get_hidden_factor(self) -> f64 {
        let other_count = self.voter_count.saturating_sub(1).max(1) as f64;
        match self.medium {
            Medium::Broadcast => (other_count / self.neighbor_count.max(1) as f64).clamp(1.0, MAX_HIDDEN_FACTOR),
            Medium::Unicast => 1.0,
            Medium::SharedUnicast => other_count.max(self.neighbor_count as f64),
        }
    }
}
