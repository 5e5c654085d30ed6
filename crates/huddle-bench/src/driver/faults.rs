//! The start and the end of each kind of fault.

use std::time::Duration;

use huddle_engine::Phase;
use huddle_radio::{Partition, RadioFault};
use huddle_types::Instant;
use rand::seq::IndexedRandom;

use super::agenda::Action;
use super::group::{Group, Stage};
use super::member::Presence;
use crate::backend::{Command, NodeId};
use crate::history::Content;
use crate::scenario::{Fault, FaultKind};

/// How long a fault waits before it checks again whether its chosen member is back.
const DEFERRAL: Duration = Duration::from_secs(1);

/// A fault on one member.
#[derive(Clone, Copy)]
pub(super) struct PlannedFault {
    pub fault: Fault,
    /// The same for all members of one fault, which in a partition hear each other.
    pub index: u32,
    /// `None` until the member is drawn.
    pub node: Option<NodeId>,
    pub is_churn: bool,
}

impl Group {
    /// Applies `fault` to `nodes` now, ignoring its `at_s`, `count` and `spread_s`. A rollback copies the disks now
    /// and starts after its `age_s`. For joins, use [`Self::add_newcomer`].
    pub fn start_fault(&mut self, fault: Fault, nodes: &[NodeId]) {
        self.fault_count += 1;
        for &node in nodes {
            self.plan_fault(fault, Some(node), fault.age_s.unwrap_or(0.0));
        }
    }

    pub(super) fn plan_faults(&mut self) {
        for fault in self.scenario.faults.clone() {
            self.fault_count += 1;
            for index in 0..fault.count {
                self.plan_fault(fault, None, fault.at_s + fault.spread_s * index as f64 / fault.count as f64);
            }
        }
        for (&node, member) in &self.members {
            if let Some(attack) = member.attack {
                self.agenda.insert_action(self.now + Duration::from_secs_f64(attack.at_s), Action::StartAttack(node));
            }
        }
    }

    fn plan_fault(&mut self, fault: Fault, node: Option<NodeId>, delay_s: f64) {
        let planned = PlannedFault { fault, index: self.fault_count, node, is_churn: false };
        let start_time = self.now + Duration::from_secs_f64(delay_s);
        if fault.kind == FaultKind::RollbackDisk {
            let copy_delay = Duration::from_secs_f64((delay_s - fault.age_s.unwrap_or(0.0)).max(0.0));
            self.agenda.insert_action(self.now + copy_delay, Action::CopyDisk(planned, start_time));
        } else {
            self.agenda.insert_action(start_time, Action::StartFault(planned));
        }
    }

    pub(super) fn copy_disk(&mut self, planned: PlannedFault, start_time: Instant) {
        let Some(node) = planned.node.or_else(|| self.draw_node(planned.fault.kind)) else { return };
        self.get_member_mut(node).conditions.insert(FaultKind::RollbackDisk);
        self.send_command(node, Command::CopyDisk);
        self.agenda.insert_action(start_time, Action::StartFault(PlannedFault { node: Some(node), ..planned }));
    }

    pub(super) fn start_planned_fault(&mut self, planned: PlannedFault) {
        let PlannedFault { fault: Fault { kind, duration_s, .. }, is_churn, index: fault_index, .. } = planned;
        if kind == FaultKind::Join {
            return self.add_newcomer();
        }
        let Some(node) = planned.node.or_else(|| self.draw_node(kind)) else { return };
        match self.members[&node].presence {
            _ if kind == FaultKind::Leave && self.members[&node].get_phase() == Some(Phase::Dissolved) => return,
            Presence::Present => {}
            Presence::Gone | Presence::Crashed => return,
            Presence::Stopping { .. } | Presence::Away => {
                return self.agenda.insert_action(self.now + DEFERRAL, Action::StartFault(planned));
            }
        }
        tracing::info!(time_us = self.now.0, %node, ?kind, "fault starts");
        *self.started_fault_counts.entry(kind).or_default() += 1;
        if !is_churn {
            self.add_record(self.now, node, Content::FaultStart { fault_index, kind });
        }
        match kind {
            FaultKind::Partition | FaultKind::Degrade | FaultKind::ClockSkew => {
                self.get_member_mut(node).conditions.insert(kind);
                self.set_condition(node, kind, Some(planned));
            }
            FaultKind::Leave | FaultKind::Sleep => {
                self.get_member_mut(node).presence =
                    Presence::Stopping { kind, is_permanent: duration_s.is_none() || kind == FaultKind::Leave };
                if !self.members[&node].is_light {
                    self.send_command(node, if kind == FaultKind::Leave { Command::Leave } else { Command::Sleep });
                }
                self.add_record(self.now, node, Content::Notice);
            }
            _ => self.remove_member(node, kind, duration_s.is_none()),
        }
        if let Some(duration_s) = duration_s.filter(|_| kind != FaultKind::Leave) {
            let end_time = self.now + Duration::from_secs_f64(duration_s);
            self.agenda.insert_action(end_time, Action::EndFault { node, kind, is_churn, fault_index });
        }
    }

    /// Stops `node` or takes it out of range.
    pub(super) fn remove_member(&mut self, node: NodeId, cause: FaultKind, is_permanent: bool) {
        let command = match cause {
            FaultKind::Disconnect => Command::SetRadioFault(RadioFault::Disconnect(true)),
            _ if is_permanent => Command::Remove,
            FaultKind::Sleep | FaultKind::Pause => Command::Pause,
            _ => Command::Kill { is_power_loss: cause == FaultKind::PowerLoss },
        };
        self.send_command(node, command);
        self.add_record(self.now, node, Content::Depart { cause, is_permanent });
        self.get_member_mut(node).presence = if is_permanent { Presence::Gone } else { Presence::Away };
        if is_permanent {
            self.load.remove_node(node);
        }
    }

    pub(super) fn end_fault(&mut self, node: NodeId, kind: FaultKind) {
        let customer_code = self.joining.customer_code.clone();
        let member = self.get_member_mut(node);
        member.conditions.remove(&kind);
        let commands = match (kind, member.presence) {
            (_, Presence::Gone | Presence::Crashed) => return,
            (FaultKind::Partition | FaultKind::Degrade | FaultKind::ClockSkew, _) => {
                return self.set_condition(node, kind, None);
            }
            (FaultKind::Sleep, Presence::Stopping { .. }) => vec![Command::Wake],
            (FaultKind::Sleep, _) => vec![Command::Resume, Command::Wake],
            (FaultKind::Pause, _) => vec![Command::Resume],
            (FaultKind::Disconnect, _) => vec![Command::SetRadioFault(RadioFault::Disconnect(false))],
            (FaultKind::WipeDisk, _) if member.is_light => Vec::from_iter(customer_code.map(Command::StartCustomer)),
            (FaultKind::WipeDisk, _) => Vec::from_iter(member.invite.clone().map(Command::Join)),
            (FaultKind::RollbackDisk, _) => vec![Command::RestoreDisk, Command::Restart],
            _ => vec![Command::Restart],
        };
        commands.into_iter().for_each(|command| self.send_command(node, command));
        self.handle_return(node, kind);
    }

    pub(super) fn start_attack(&mut self, node: NodeId) {
        let Some(attack) = self.members[&node].attack else { return };
        self.send_command(node, Command::StartAttack);
        self.add_record(self.now, node, Content::Attack { behavior: attack.behavior });
    }

    fn handle_return(&mut self, node: NodeId, cause: FaultKind) {
        tracing::info!(time_us = self.now.0, %node, ?cause, "member returns");
        let member = self.get_member_mut(node);
        member.presence = Presence::Present;
        member.is_returning = true;
        member.status = None;
        member.initial_metrics.take_if(|_| cause.is_restart());
        self.add_record(self.now, node, Content::Return { cause });
        if cause.is_disk_loss() {
            self.abandon_submissions(node);
            self.submit_top_up(node);
        } else if cause.is_restart() {
            self.await_purchases(node);
        }
        if self.stage == Stage::Loaded {
            // As a separate action, it follows the return of all members that are due at the same time.
            self.agenda.insert_action(self.now, Action::SubmitFirstTransfer(node));
        }
    }

    /// Applies a fault that leaves `node` present, or with `None` removes it.
    fn set_condition(&mut self, node: NodeId, kind: FaultKind, planned: Option<PlannedFault>) {
        let fault = planned.map(|planned| planned.fault).unwrap_or_default();
        let command = match kind {
            FaultKind::Partition => {
                let side = planned.map(|planned| planned.index);
                let one_way = fault.one_way.unwrap_or(false);
                self.add_record(self.now, node, Content::Partition { side, one_way });
                Command::SetRadioFault(RadioFault::Partition(side.map(|id| Partition { id, one_way })))
            }
            FaultKind::Degrade => Command::SetRadioFault(RadioFault::Degrade(fault.loss)),
            _ => {
                let member = self.get_member_mut(node);
                member.purchases_at_clock_step.extend(&member.unanswered);
                Command::SetClockOffset((fault.offset_s.unwrap_or(0.0) * 1000.0) as i64)
            }
        };
        self.send_command(node, command);
    }

    fn draw_node(&mut self, kind: FaultKind) -> Option<NodeId> {
        let candidates = self.select_nodes(|member| member.is_active() && !member.conditions.contains(&kind));
        if candidates.is_empty() {
            self.notes.insert(format!("group {}: a {kind:?} fault found fewer members than its count", self.index));
        }
        candidates.choose(&mut self.fault_rng).copied()
    }
}
