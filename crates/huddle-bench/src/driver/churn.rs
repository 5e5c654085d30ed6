//! Random joins, departures and sleeps.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;

use super::agenda::{Action, sample_exponential};
use super::faults::PlannedFault;
use super::group::Group;
use super::member::Presence;
use crate::backend::NodeId;
use crate::scenario::{Fault, FaultKind};

impl Group {
    pub(super) fn plan_churn(&mut self) {
        self.plan_membership_change(false);
        self.plan_random_sleep();
        for phase in &self.scenario.churn.phases {
            let time = self.now + Duration::from_secs_f64(phase.at_s);
            self.agenda.insert_action(time, Action::SetChurn { hourly_ratio: phase.hourly_ratio });
        }
    }

    /// Changes the rate of joins and departures from now on.
    pub(super) fn set_churn(&mut self, hourly_ratio: f64) {
        self.scenario.churn.hourly_ratio = hourly_ratio;
        self.agenda.remove_actions(|action| matches!(action, Action::ChangeMembership { .. }));
        self.plan_membership_change(self.is_join_due);
    }

    /// Departures and joins alternate, which keeps the group at its initial size or one below.
    pub(super) fn change_membership(&mut self, is_join: bool) {
        if is_join {
            self.add_newcomer();
            return self.plan_membership_change(false);
        }
        let node = self.exclude_residents(self.list_active_nodes()).choose(&mut self.churn_rng).copied();
        if let Some(node) = node {
            self.start_absence(node, FaultKind::Kill, FaultKind::Leave, None);
        }
        self.plan_membership_change(node.is_some());
    }

    /// Draws among sleeping members too, and then does nothing, so that each awake member sleeps at a constant rate.
    pub(super) fn start_random_sleep(&mut self) {
        let node = self.list_possible_sleepers().choose(&mut self.churn_rng).copied();
        if let Some(node) = node.filter(|node| self.members[node].is_active()) {
            let duration_s = sample_exponential(&mut self.churn_rng) * self.scenario.churn.sleep_mean_s;
            self.start_absence(node, FaultKind::Pause, FaultKind::Sleep, Some(duration_s));
        }
        self.plan_random_sleep();
    }

    fn list_possible_sleepers(&self) -> Vec<NodeId> {
        self.exclude_residents(self.select_nodes(|member| member.is_honest() && member.presence != Presence::Gone))
    }

    fn exclude_residents(&self, mut nodes: Vec<NodeId>) -> Vec<NodeId> {
        let resident_count = self.scenario.churn.resident_count.max(self.scenario.group.staff_count);
        let last_resident = self.members.keys().take(resident_count).next_back();
        nodes.retain(|node| Some(node) > last_resident);
        nodes
    }

    fn plan_membership_change(&mut self, is_join: bool) {
        self.is_join_due = is_join;
        let rate_per_s = self.scenario.churn.hourly_ratio * self.scenario.group.members as f64 / 3600.0;
        self.agenda.insert_arrival(self.now, rate_per_s, &mut self.churn_rng, Action::ChangeMembership { is_join });
    }

    fn plan_random_sleep(&mut self) {
        let churn = &self.scenario.churn;
        let member_rate_per_s = churn.asleep_ratio / (1.0 - churn.asleep_ratio) / churn.sleep_mean_s;
        let rate_per_s = member_rate_per_s * self.list_possible_sleepers().len() as f64;
        self.agenda.insert_arrival(self.now, rate_per_s, &mut self.churn_rng, Action::StartRandomSleep);
    }

    fn start_absence(&mut self, node: NodeId, silent_kind: FaultKind, notice_kind: FaultKind, duration_s: Option<f64>) {
        let kind = if self.churn_rng.random_bool(self.scenario.churn.silent_ratio) { silent_kind } else { notice_kind };
        let fault = Fault { kind, duration_s, ..Fault::default() };
        self.start_planned_fault(PlannedFault { fault, index: 0, node: Some(node), is_churn: true });
    }
}
