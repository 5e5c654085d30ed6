//! Stalls, recoveries and suspensions.

use std::collections::BTreeMap;

use super::members::Members;
use super::transfers::Transfers;
use crate::backend::NodeId;
use crate::history::{Content, Record};

#[derive(Default)]
pub(super) struct Timeline {
    pub suspensions_us: Vec<u64>,
    pub recoveries_us: Vec<u64>,
    pub longest_stall_us: u64,
    /// When each voter that is still in the roster departed silently.
    departures_us: BTreeMap<NodeId, u64>,
    /// Whether the quorum was lost after the last transfer became final.
    is_recovering: bool,
    stall_start_us: Option<u64>,
}

impl Timeline {
    /// `has_progressed` says that `record` is the first report that a transfer is final.
    pub fn handle_record(&mut self, record: &Record, has_progressed: bool, members: &Members, transfers: &Transfers) {
        self.update_suspensions(record, members);
        self.update_recovery(record, has_progressed, members);
        self.update_stall(has_progressed, members, transfers);
    }

    fn update_suspensions(&mut self, record: &Record, members: &Members) {
        match record.content {
            Content::Depart { cause, .. } if !cause.has_notice() && members.is_voter(record.node) => {
                self.departures_us.insert(record.node, record.time_us);
            }
            Content::Return { .. } => {
                self.departures_us.remove(&record.node);
            }
            Content::Roster { .. } | Content::End => {
                let is_end = record.content == Content::End;
                let completed = self.departures_us.extract_if(.., |&node, _| is_end || !members.is_voter(node));
                self.suspensions_us.extend(completed.map(|(_, start_us)| members.now_us - start_us));
            }
            _ => {}
        }
    }

    fn update_recovery(&mut self, record: &Record, has_progressed: bool, members: &Members) {
        let is_stalled_at_end = record.content == Content::End && self.stall_start_us.is_some();
        match members.quorum_since_us {
            None => self.is_recovering = true,
            Some(_) if record.content == Content::LoadStart => self.is_recovering = false,
            Some(since_us) if self.is_recovering && (has_progressed || is_stalled_at_end) => {
                self.recoveries_us.push(members.now_us - since_us);
                self.is_recovering = false;
            }
            Some(_) => {}
        }
    }

    fn update_stall(&mut self, has_progressed: bool, members: &Members, transfers: &Transfers) {
        let now_us = members.now_us;
        self.longest_stall_us = self.longest_stall_us.max(now_us - self.stall_start_us.unwrap_or(now_us));
        let has_quorum = |payer| members.by_node.get(payer).is_some_and(|member| member.has_quorum);
        let start_us = self.stall_start_us.filter(|_| !has_progressed).unwrap_or(now_us);
        self.stall_start_us = transfers.pending.keys().any(has_quorum).then_some(start_us);
    }
}
