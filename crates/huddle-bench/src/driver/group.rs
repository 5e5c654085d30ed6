//! The driver's state for one group.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::time::Duration;

use huddle_engine::{Metrics, Phase, Status};
use huddle_types::{Hash, Instant, Invite, PublicKey, SecretKey};
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;

use super::agenda::{Action, Agenda};
use super::airtime::FrameClassifier;
use super::audit::Audit;
use super::joining::Joining;
use super::load::Load;
use super::matcher::Matcher;
use super::member::{Member, Presence};
use crate::analysis::GroupAnalysis;
use crate::backend::{Command, NodeId, NodeSpec};
use crate::history::{Content, Record};
use crate::scenario::{Behavior, FaultKind, Scenario};

/// Heads are sampled once a second, or in a long run this many times per node.
const MAX_HEAD_SAMPLE_COUNT: f64 = 2000.0;

/// The next unused ids, shared by all groups of a run.
#[derive(Default)]
pub(super) struct IdCounters {
    pub node: AtomicU32,
    pub transfer: AtomicU32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    Forming,
    Loaded,
    Draining,
}

/// One group of a run.
pub struct Group {
    pub(super) index: usize,
    pub(super) scenario: Scenario,
    pub(super) stage: Stage,
    /// The time of the action in progress, or between actions the start of the next step.
    pub(super) now: Instant,
    pub(super) id_counters: Arc<IdCounters>,
    pub(super) members: BTreeMap<NodeId, Member>,
    pub(super) nodes_by_key: BTreeMap<PublicKey, NodeId>,
    pub(super) nodes_by_account: BTreeMap<u32, NodeId>,
    pub(super) issuer: SecretKey,
    pub(super) agenda: Agenda,
    pub(super) joining: Joining,
    pub(super) load: Load,
    pub(super) matcher: Matcher,
    pub(super) audit: Audit,
    pub(super) fault_rng: Xoshiro256PlusPlus,
    pub(super) churn_rng: Xoshiro256PlusPlus,
    /// Whether churn's next change of membership is a join.
    pub(super) is_join_due: bool,
    pub(super) frame_classifier: Option<FrameClassifier>,
    /// The airtime of its frames since the start of load.
    pub(super) airtime_bytes: u64,
    /// Whether a member was catching up when the present step began.
    pub(super) had_returning_member: bool,
    pub(super) fault_count: u32,
    pub(super) started_fault_counts: BTreeMap<FaultKind, u64>,
    pub(super) analysis: GroupAnalysis,
    pub(super) notes: BTreeSet<String>,
    /// The longest log that any member reported once all transfers had settled.
    settled_length: Option<u64>,
    pub(super) new_nodes: Vec<NodeSpec>,
    pub(super) commands: Vec<(Instant, NodeId, Command)>,
    pub(super) records: Vec<Record>,
}

impl Group {
    pub(super) fn new(index: usize, scenario: Scenario, id_counters: Arc<IdCounters>, now: Instant) -> Self {
        // Separate streams keep the faults of a seed the same when the load changes.
        let derive_seed = |purpose: &str| Hash::compute("huddle-bench/seed", &(scenario.seed, index, purpose)).0;
        let create_rng = |purpose| Xoshiro256PlusPlus::from_seed(derive_seed(purpose));
        let mut agenda = Agenda::default();
        agenda.insert_action(now, Action::CreateGroup);
        Self {
            index,
            stage: Stage::Forming,
            now,
            id_counters,
            members: BTreeMap::new(),
            nodes_by_key: BTreeMap::new(),
            nodes_by_account: BTreeMap::new(),
            issuer: SecretKey::from_seed(derive_seed("issuer")),
            agenda,
            joining: Joining::new(&scenario, create_rng("members")),
            load: Load::new(create_rng("load")),
            matcher: Matcher::default(),
            audit: Audit::default(),
            fault_rng: create_rng("faults"),
            churn_rng: create_rng("churn"),
            is_join_due: false,
            frame_classifier: None,
            airtime_bytes: 0,
            had_returning_member: false,
            fault_count: 0,
            started_fault_counts: BTreeMap::new(),
            analysis: GroupAnalysis::default(),
            notes: BTreeSet::new(),
            settled_length: None,
            new_nodes: Vec::new(),
            commands: Vec::new(),
            records: Vec::new(),
            scenario,
        }
    }

    /// Lists all nodes that ever joined, the founder first.
    pub fn list_nodes(&self) -> Vec<NodeId> {
        self.members.keys().copied().collect()
    }

    /// Lists the honest nodes that are present and awake.
    pub fn list_active_nodes(&self) -> Vec<NodeId> {
        self.select_nodes(Member::is_active)
    }

    /// Finds the first node that the scenario gives `behavior`.
    pub fn find_attacker(&self, behavior: Behavior) -> Option<NodeId> {
        self.select_nodes(|member| member.attack.is_some_and(|attack| attack.behavior == behavior)).first().copied()
    }

    /// Returns the key of `node`.
    pub fn get_key(&self, node: NodeId) -> PublicKey {
        self.members[&node].key
    }

    /// Returns the latest status of `node` since it last returned.
    pub fn get_status(&self, node: NodeId) -> Option<&Status> {
        self.members[&node].status.as_deref()
    }

    /// Returns an invite, which holds the genesis record and the group key, once the founder has made one.
    pub fn get_invite(&self) -> Option<&Invite> {
        self.members.values().next()?.invite.as_deref()
    }

    /// Returns the analysis of the history so far.
    pub fn analysis(&self) -> &GroupAnalysis {
        &self.analysis
    }

    /// Returns how often each kind of fault has affected a member, churn included.
    pub fn started_fault_counts(&self) -> &BTreeMap<FaultKind, u64> {
        &self.started_fault_counts
    }

    /// Starts the scenario's load, churn, faults and attacks.
    pub fn start_load(&mut self) {
        self.stage = Stage::Loaded;
        self.add_group_record(self.now, Content::LoadStart);
        self.plan_load();
        self.plan_churn();
        self.plan_faults();
        for node in self.select_nodes(|member| member.is_honest() && member.is_present_replica()) {
            self.send_command(node, Command::ReadMetrics);
        }
    }

    /// Stops load and churn, and wakes the members that churn put to sleep. Scheduled faults still end on time.
    pub fn stop_load(&mut self) {
        self.stage = Stage::Draining;
        self.record_phase_boundary();
        (self.joining.waiting_count, self.joining.customer_count) = (0, 0);
        self.agenda.remove_actions(|action| !matches!(action, Action::EndFault { .. }));
        for action in self.agenda.remove_actions(|action| matches!(action, Action::EndFault { is_churn: true, .. })) {
            self.agenda.insert_action(self.now, action);
        }
        self.members.values_mut().for_each(|member| member.next_sample_time = self.now);
    }

    /// Returns whether, after [`Self::stop_load`], every transfer has settled, no member has crashed, and every
    /// honest member that is present participates, has nothing pending and has reached the others.
    pub fn is_converged(&self) -> bool {
        let Some(length) = self.settled_length else { return false };
        self.members.values().filter(|member| member.is_honest()).all(|member| match member.presence {
            Presence::Present if member.is_light => true,
            Presence::Present => member.status.as_ref().is_some_and(|status| {
                (member.is_participating() || status.phase == Phase::Dissolved)
                    && status.pending_count == 0
                    && status.log_head.length >= length
            }),
            Presence::Away | Presence::Gone => true,
            Presence::Stopping { .. } | Presence::Crashed => false,
        })
    }

    /// Describes each distinct state that members are in, and the first violation, for error messages.
    pub fn describe_members(&self) -> String {
        let mut nodes_by_state = BTreeMap::<String, Vec<NodeId>>::new();
        for (&node, member) in self.members.iter().filter(|(_, member)| member.presence != Presence::Gone) {
            let details = member.status.as_ref().map_or(String::new(), |status| {
                let Status { phase, epoch, voter_count, pending_count, log_head, .. } = &**status;
                format!(
                    " {phase:?} epoch={epoch} voters={voter_count} length={} pending={pending_count}",
                    log_head.length
                )
            });
            nodes_by_state.entry(format!("{:?}{details}", member.presence)).or_default().push(node);
        }
        let states = nodes_by_state.iter().map(|(state, nodes)| format!("{state}: {nodes:?}"));
        let violation = self.analysis.list_violations().first().map(|violation| format!("{violation:?}"));
        Vec::from_iter(states.chain(violation)).join("; ")
    }

    pub(super) fn has_crashed_member(&self) -> bool {
        self.members.values().any(|member| member.presence == Presence::Crashed)
    }

    pub(super) fn has_returning_member(&self) -> bool {
        self.members.values().any(|member| member.is_returning)
    }

    /// Lists the metrics at the start of load, if any, and at the end, of the honest or the dishonest members.
    pub(super) fn list_metrics(&self, is_honest: bool) -> impl Iterator<Item = (Option<&Metrics>, &Metrics)> {
        let members = self.members.values().filter(move |member| member.is_honest() == is_honest);
        members.filter_map(|member| Some((member.initial_metrics.as_ref(), member.final_metrics.as_ref()?)))
    }

    /// Issues the commands of the step that ends at `deadline`.
    pub(super) fn plan_step(&mut self, deadline: Instant) {
        if self.stage == Stage::Draining && self.settled_length.is_none() && self.analysis.is_settled() {
            self.settled_length = Some(self.analysis.get_log_length());
        }
        self.sample_heads();
        self.retry_submissions();
        self.request_invites();
        self.admit_customers();
        self.release_customers();
        self.appoint_hosts();
        while let Some((time, action)) = self.agenda.pop_action(deadline) {
            self.now = self.now.max(time);
            self.run_action(action);
        }
        self.now = deadline;
    }

    fn run_action(&mut self, action: Action) {
        match action {
            Action::CreateGroup => self.create_group(),
            Action::Join(invite) => self.join_group(invite),
            Action::StartCustomer(code) => self.start_customer(code),
            Action::SetRate(transfers_per_s) => {
                self.record_phase_boundary();
                self.set_rate(transfers_per_s);
            }
            Action::SetChurn { hourly_ratio } => {
                self.record_phase_boundary();
                self.set_churn(hourly_ratio);
            }
            Action::SubmitRandomTransfer => self.submit_random_transfer(),
            Action::SubmitFirstTransfer(node) => self.submit_first_transfer(node),
            Action::ChangeMembership { is_join } => self.change_membership(is_join),
            Action::StartRandomSleep => self.start_random_sleep(),
            Action::CopyDisk(planned, start_time) => self.copy_disk(planned, start_time),
            Action::StartFault(planned) => self.start_planned_fault(planned),
            Action::EndFault { node, kind, is_churn, fault_index } => {
                self.end_fault(node, kind);
                if !is_churn {
                    self.add_record(self.now, node, Content::FaultEnd { fault_index, kind });
                }
            }
            Action::StartAttack(node) => self.start_attack(node),
        }
    }

    fn record_phase_boundary(&mut self) {
        self.add_group_record(self.now, Content::PhaseBoundary { airtime_bytes: self.airtime_bytes });
    }

    /// Reads each member's status periodically, and at every step while it catches up after a return.
    fn sample_heads(&mut self) {
        let interval_s =
            if self.stage == Stage::Loaded { self.scenario.duration_s / MAX_HEAD_SAMPLE_COUNT } else { 0.0 };
        let interval = Duration::from_secs_f64(interval_s.max(1.0));
        for (&node, member) in &mut self.members {
            member.is_returning = member.is_returning && self.analysis.is_catching_up(node);
            if member.is_present_replica() && (member.is_returning || member.next_sample_time <= self.now) {
                member.next_sample_time = self.now + interval;
                self.commands.push((self.now, node, Command::ReadStatus));
            }
        }
    }

    pub(super) fn select_nodes(&self, predicate: impl Fn(&Member) -> bool) -> Vec<NodeId> {
        self.members.iter().filter(|(_, member)| predicate(member)).map(|(&node, _)| node).collect()
    }

    pub(super) fn get_member_mut(&mut self, node: NodeId) -> &mut Member {
        self.members.get_mut(&node).unwrap_or_else(|| panic!("{node} is not a member of group {}", self.index))
    }

    pub(super) fn send_command(&mut self, node: NodeId, command: Command) {
        self.commands.push((self.now, node, command));
    }

    pub(super) fn add_record(&mut self, time: Instant, node: NodeId, content: Content) {
        self.records.push(Record { time_us: time.0, group: self.index, node, content });
    }

    /// Adds a record about the whole group, under the founder's name.
    pub(super) fn add_group_record(&mut self, time: Instant, content: Content) {
        if let Some(&founder) = self.members.keys().next() {
            self.add_record(time, founder, content);
        }
    }
}
