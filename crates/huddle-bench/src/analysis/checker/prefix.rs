//! Checks that log heads agree (P2), never shrink (P1), and are not stale after a restart (P6).

use std::collections::BTreeMap;

use huddle_types::{Hash, get_quorum};

use super::{Verdict, require};
use crate::analysis::members::Members;
use crate::backend::NodeId;
use crate::history::{Content, Record};

/// Heads that arrive over concurrent connections within this interval may be out of order.
const REORDERING_US: u64 = 3_000_000;

#[derive(Default)]
pub(super) struct Prefixes {
    /// The root of each reported length, and the first node that reported it.
    roots: BTreeMap<u64, (Hash, NodeId)>,
    /// The length of each node's last head since it last lost its disk.
    head_lengths: BTreeMap<NodeId, u64>,
    /// The time and length of the head with which each node's later heads are compared.
    earlier_heads: BTreeMap<NodeId, (u64, u64)>,
    /// The longest prefix that each node reported as final since it last lost its disk.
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
                self.head_lengths.insert(node, position);
                self.record_final_length(node, position);
                let required = self.required_lengths.remove(&node).unwrap_or(0);
                self.check_root(node, position, log_root)?;
                self.check_growth(node, record.time_us, position)?;
                require!(
                    P6,
                    position >= required,
                    "{position} entries are reported as current, but {required} were final before the restart"
                );
            }
            Content::Final { transfer, .. } => self.record_final_length(node, transfer.position + 1),
            Content::Return { cause } => {
                self.earlier_heads.remove(&node);
                let quorum_length = self.get_quorum_length(members);
                if cause.is_disk_loss() {
                    self.head_lengths.remove(&node);
                    self.final_lengths.remove(&node);
                }
                let own_length = self.final_lengths.get(&node).copied().unwrap_or(0);
                if cause.is_restart() {
                    self.required_lengths.insert(node, own_length.max(quorum_length));
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn record_final_length(&mut self, node: NodeId, length: u64) {
        let known_length = self.final_lengths.entry(node).or_default();
        *known_length = length.max(*known_length);
    }

    fn check_growth(&mut self, node: NodeId, time_us: u64, length: u64) -> Verdict {
        let (earlier_us, earlier_length) = *self.earlier_heads.entry(node).or_insert((time_us, length));
        if time_us >= earlier_us + REORDERING_US {
            self.earlier_heads.insert(node, (time_us, length));
            require!(P1, length >= earlier_length, "the log shrank from {earlier_length} to {length} entries");
        }
        Ok(())
    }

    fn check_root(&mut self, node: NodeId, length: u64, root: Hash) -> Verdict {
        let (known_root, reporter) = *self.roots.entry(length).or_insert((root, node));
        require!(
            P2,
            root == known_root,
            "the root of {length} entries is {root}, but {reporter} reported {known_root}"
        );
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
