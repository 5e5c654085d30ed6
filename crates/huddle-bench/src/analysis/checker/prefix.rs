//! Checks that log heads agree (P2), never shrink (P1), and are not stale after a restart (P6).

use std::collections::BTreeMap;

use huddle_types::{Hash, get_quorum};

use super::{Verdict, require};
use crate::analysis::members::Members;
use crate::backend::NodeId;
use crate::history::{Content, Record};

#[derive(Default)]
pub(super) struct Prefixes {
    /// The root of each reported length, and the first node that reported it.
    roots: BTreeMap<u64, (Hash, NodeId)>,
    /// The length of each node's last head since it last lost its disk.
    head_lengths: BTreeMap<NodeId, u64>,
    /// One more than the highest position that each node reported since it last lost its disk.
    final_lengths: BTreeMap<NodeId, u64>,
    /// The length that each restarted node must reach before it reports a head.
    required_lengths: BTreeMap<NodeId, u64>,
}

impl Prefixes {
    pub fn check_record(&mut self, record: &Record, members: &Members) -> Verdict {
        let node = record.node;
        match record.content {
            Content::Prefix { position, log_root } => self.check_root(node, position, log_root)?,
            Content::Head { position, log_root, .. } => {
                let previous = self.head_lengths.insert(node, position).unwrap_or(0);
                let required = self.required_lengths.remove(&node).unwrap_or(0);
                self.check_root(node, position, log_root)?;
                require!(P1, position >= previous, "the log shrank from {previous} to {position} entries");
                require!(
                    P6,
                    position >= required,
                    "{position} entries are reported as current, but {required} were final before the restart"
                );
            }
            Content::Final { transfer, .. } => {
                let length = self.final_lengths.entry(node).or_default();
                *length = (*length).max(transfer.position + 1);
            }
            Content::Return { cause } if cause.is_restart() => {
                let quorum_length = self.get_quorum_length(members);
                if cause.is_disk_loss() {
                    self.head_lengths.remove(&node);
                    self.final_lengths.remove(&node);
                }
                let own_length = self.final_lengths.get(&node).copied().unwrap_or(0);
                self.required_lengths.insert(node, own_length.max(quorum_length));
            }
            _ => {}
        }
        Ok(())
    }

    fn check_root(&mut self, node: NodeId, length: u64, root: Hash) -> Verdict {
        let (known_root, reporter) = *self.roots.entry(length).or_insert((root, node));
        require!(P2, root == known_root, "the root of {length} entries is {root}, but {reporter} reported {known_root}");
        Ok(())
    }

    /// Returns the largest length that a quorum of voters has reported.
    fn get_quorum_length(&self, members: &Members) -> u64 {
        let get_length = |voter| self.head_lengths.get(&voter).copied().unwrap_or(0);
        let mut lengths: Vec<u64> = members.list_voters().map(get_length).collect();
        lengths.sort_unstable();
        lengths.iter().rev().nth(get_quorum(lengths.len()) - 1).copied().unwrap_or(0)
    }
}
