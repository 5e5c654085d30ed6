//! Who is present, who has caught up, and which side of a partition holds a quorum.

use std::collections::{BTreeMap, BTreeSet};

use huddle_types::{PublicKey, get_quorum};

use crate::backend::NodeId;
use crate::history::{Content, Record};
use crate::scenario::Behavior;

/// How long after an absence or a partition a voter's suspension may still be due to it.
const SUSPENSION_DELAY_US: u64 = 30_000_000;

/// A catch-up in progress.
struct CatchUp {
    start_us: u64,
    start_control_bytes: u64,
    target_length: u64,
    is_return: bool,
}

pub(super) struct CatchUpSample {
    pub duration_us: u64,
    pub bytes: u64,
}

pub(super) struct Member {
    pub key: PublicKey,
    pub is_honest: bool,
    /// Whether it is a customer without a ledger, which has nothing to catch up on.
    pub is_light: bool,
    pub attack: Option<Behavior>,
    /// Since when it has had both a forking attack and a vote. A member without a vote signs no event, and so no fork.
    pub forking_since_us: Option<u64>,
    /// Whether the member runs and is in radio range.
    pub is_present: bool,
    /// Whether the voters on its side that send anything form a quorum.
    pub has_quorum: bool,
    /// Since when the voters that hear it, dishonest ones included, have lacked a quorum and gained no member.
    pub isolated_since_us: Option<u64>,
    /// From when on nothing in the scenario justifies its suspension.
    undisturbed_from_us: u64,
    side: Option<u32>,
    /// Whether it also hears the members outside any partition.
    is_one_way: bool,
    catch_up: Option<CatchUp>,
}

#[derive(Default)]
pub(super) struct Members {
    pub by_node: BTreeMap<NodeId, Member>,
    /// The latest time of any record. A record can be older when the transfer that it names was identified late.
    pub now_us: u64,
    /// Since when some side has had a quorum.
    pub quorum_since_us: Option<u64>,
    pub is_fault_bound_exceeded: bool,
    pub false_suspension_count: usize,
    pub catch_ups: Vec<CatchUpSample>,
    /// The newest epoch that any honest node reported.
    epoch: Option<u64>,
    voters: BTreeSet<NodeId>,
    /// The longest log that any honest node reported.
    pub log_length: u64,
    control_bytes: u64,
}

impl Members {
    pub fn handle_record(&mut self, record: &Record) {
        self.now_us = self.now_us.max(record.time_us);
        let node = record.node;
        self.record_disturbance(record);
        match &record.content {
            Content::Final { transfer, .. } => self.log_length = self.log_length.max(transfer.position + 1),
            &Content::Head { position, .. } => {
                self.log_length = self.log_length.max(position);
                self.finish_catch_up(node, position);
            }
            Content::ControlTraffic { bytes } => self.control_bytes += bytes,
            Content::Roster { epoch, voters } if Some(*epoch) > self.epoch => {
                self.epoch = Some(*epoch);
                self.replace_voters(voters.iter().copied().collect());
                self.record_forkers();
                self.update_sides(true);
            }
            &Content::Join { key, is_honest } => {
                let member = Member {
                    key,
                    is_honest,
                    is_light: false,
                    attack: None,
                    forking_since_us: None,
                    is_present: true,
                    has_quorum: false,
                    isolated_since_us: None,
                    undisturbed_from_us: 0,
                    side: None,
                    is_one_way: false,
                    catch_up: is_honest.then(|| self.start_catch_up(false)),
                };
                self.by_node.insert(node, member);
                self.update_sides(true);
            }
            Content::Return { .. } => {
                let catch_up = (!self.is_light(node)).then(|| self.start_catch_up(true));
                self.update_member(node, true, |member| (member.is_present, member.catch_up) = (true, catch_up));
            }
            Content::Ticket { .. } => {
                self.update_member(node, false, |member| (member.is_light, member.catch_up) = (true, None));
            }
            Content::Notice => self.update_member(node, false, |member| member.catch_up = None),
            Content::Depart { .. } | Content::Crash { .. } => {
                self.update_member(node, false, |member| (member.is_present, member.catch_up) = (false, None));
            }
            &Content::Partition { side, one_way } => {
                self.update_member(node, true, |member| (member.side, member.is_one_way) = (side, one_way))
            }
            &Content::Attack { behavior } => {
                self.update_member(node, false, |member| member.attack = Some(behavior));
                self.record_forkers();
            }
            Content::End => {
                for node in Vec::from_iter(self.by_node.keys().copied()) {
                    self.finish_catch_up(node, u64::MAX);
                }
            }
            _ => {}
        }
    }

    pub fn is_voter(&self, node: NodeId) -> bool {
        self.voters.contains(&node)
    }

    pub fn list_voters(&self) -> impl Iterator<Item = NodeId> {
        self.voters.iter().copied()
    }

    pub fn is_honest(&self, node: NodeId) -> bool {
        self.by_node.get(&node).is_some_and(|member| member.is_honest)
    }

    pub fn is_light(&self, node: NodeId) -> bool {
        self.by_node.get(&node).is_some_and(|member| member.is_light)
    }

    pub fn is_catching_up(&self, node: NodeId) -> bool {
        self.by_node.get(&node).is_some_and(|member| member.catch_up.is_some())
    }

    /// Lists the members that have had a vote during an attack which signs forks.
    pub fn list_forkers(&self) -> impl Iterator<Item = (NodeId, &Member)> {
        let members = self.by_node.iter().map(|(&node, member)| (node, member));
        members.filter(|(_, member)| member.forking_since_us.is_some())
    }

    fn record_forkers(&mut self) {
        for (node, member) in &mut self.by_node {
            if self.voters.contains(node) && member.attack.is_some_and(Behavior::is_forking) {
                member.forking_since_us.get_or_insert(self.now_us);
            }
        }
    }

    fn record_disturbance(&mut self, record: &Record) {
        let Some(member) = self.by_node.get_mut(&record.node) else { return };
        member.undisturbed_from_us = match record.content {
            Content::Notice => u64::MAX,
            Content::Return { .. } => self.now_us + SUSPENSION_DELAY_US,
            Content::Partition { .. } => member.undisturbed_from_us.max(self.now_us + SUSPENSION_DELAY_US),
            _ => return,
        };
    }

    fn replace_voters(&mut self, voters: BTreeSet<NodeId>) {
        let removed = self.voters.difference(&voters).filter_map(|node| self.by_node.get(node));
        let is_undisturbed = |voter: &&Member| voter.has_quorum && voter.undisturbed_from_us <= self.now_us;
        self.false_suspension_count += removed.filter(|voter| voter.is_honest).filter(is_undisturbed).count();
        self.voters = voters;
    }

    fn start_catch_up(&self, is_return: bool) -> CatchUp {
        let target_length = self.log_length;
        CatchUp { start_us: self.now_us, start_control_bytes: self.control_bytes, target_length, is_return }
    }

    fn finish_catch_up(&mut self, node: NodeId, length: u64) {
        let Some(member) = self.by_node.get_mut(&node) else { return };
        if let Some(catch_up) = member.catch_up.take_if(|catch_up| length >= catch_up.target_length)
            && catch_up.is_return
        {
            let bytes = self.control_bytes - catch_up.start_control_bytes;
            self.catch_ups.push(CatchUpSample { duration_us: self.now_us - catch_up.start_us, bytes });
        }
    }

    fn update_member(&mut self, node: NodeId, can_enable_progress: bool, update: impl FnOnce(&mut Member)) {
        if let Some(member) = self.by_node.get_mut(&node) {
            update(member);
            self.update_sides(can_enable_progress);
        }
    }

    /// Agreement is asynchronous, so voters that take turns can order entries although no quorum is ever connected at
    /// once. A change with `can_enable_progress` therefore restarts every interval of isolation.
    fn update_sides(&mut self, can_enable_progress: bool) {
        let quorum = get_quorum(self.voters.len());
        let voters = || self.voters.iter().filter_map(|node| self.by_node.get(node));
        let dishonest_count = voters().filter(|voter| voter.attack.is_some()).count();
        self.is_fault_bound_exceeded |= dishonest_count > 0 && 3 * dishonest_count >= self.voters.len();

        let mut counts = BTreeMap::<Option<u32>, (usize, usize)>::new();
        for voter in voters().filter(|voter| voter.is_present) {
            let (present_count, sending_count) = counts.entry(voter.side).or_default();
            *present_count += 1;
            *sending_count += usize::from(voter.attack != Some(Behavior::Silent));
        }
        let listener_count = voters().filter(|voter| voter.is_present && voter.is_one_way).count();
        for member in self.by_node.values_mut() {
            let side_counts = counts.get(&member.side).filter(|_| member.is_present);
            let (present_count, sending_count) = side_counts.copied().unwrap_or_default();
            member.has_quorum = sending_count >= quorum;
            let since_us = member.isolated_since_us.filter(|_| !can_enable_progress).unwrap_or(self.now_us);
            let reached_count =
                present_count + if member.is_present && member.side.is_none() { listener_count } else { 0 };
            member.isolated_since_us = (reached_count < quorum).then_some(since_us);
        }
        let has_quorum = counts.values().any(|&(_, sending_count)| sending_count >= quorum);
        self.quorum_since_us = has_quorum.then(|| self.quorum_since_us.unwrap_or(self.now_us));
    }
}
