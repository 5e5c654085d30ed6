//! Founding, inviting and joining, all through the ledger.

use std::collections::BTreeSet;
use std::iter;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use huddle_engine::{GroupSettings, Request};
use huddle_radio::Placement;
use huddle_types::{BearerTicket, Currency, CustomerCode, Instant, Invite, KeySeed, SecretKey};
use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;

use super::agenda::Action;
use super::group::{Group, Stage};
use super::member::{Funding, Member, Presence};
use super::submission::create_submission_id;
use crate::backend::{Command, NodeId, NodeSpec};
use crate::history::Content;
use crate::scenario::{Byzantine, FaultKind, Scenario};

/// The number of hosts that the driver keeps in the group, so that a newcomer finds one whoever departs.
const HOST_COUNT: usize = 4;
const APPOINTMENT_INTERVAL: Duration = Duration::from_secs(5);

pub(super) struct Joining {
    /// Newcomers that wait for an invite.
    pub waiting_count: usize,
    /// Newcomers that wait for a stall's staff to join.
    pub customer_count: usize,
    /// Unanswered requests for invites.
    pub request_count: usize,
    /// What the customers without a ledger scan, once the founder has made it.
    pub customer_code: Option<Arc<CustomerCode>>,
    /// The attack, if any, of each initial member that has yet to join, from the back.
    initial_attacks: Vec<Option<Byzantine>>,
    next_appointment_time: Instant,
    rng: Xoshiro256PlusPlus,
}

impl Joining {
    pub fn new(scenario: &Scenario, mut rng: Xoshiro256PlusPlus) -> Self {
        let attacks = scenario.byzantine.iter().flat_map(|&section| iter::repeat_n(Some(section), section.count));
        let mut initial_attacks =
            Vec::from_iter(attacks.chain(iter::repeat(None)).take(scenario.group.count_replicas() - 1));
        initial_attacks.shuffle(&mut rng);
        // The founder gets an invite too, in case it loses its disk.
        let waiting_count = count_invited_members(scenario);
        let customer_count = scenario.group.members - waiting_count;
        Self {
            waiting_count,
            customer_count,
            request_count: 0,
            customer_code: None,
            initial_attacks,
            next_appointment_time: Instant(0),
            rng,
        }
    }
}

fn count_invited_members(scenario: &Scenario) -> usize {
    if scenario.group.staff_count > 0 { scenario.group.staff_count } else { scenario.group.members }
}

impl Group {
    /// Returns whether all initial members are funded and see the invited ones in the roster.
    pub fn is_formed(&self) -> bool {
        let (member_count, voter_count) = (self.scenario.group.members, count_invited_members(&self.scenario));
        let is_ready = |member: &Member| {
            member.funding == Funding::Final
                && member.is_participating()
                && (member.is_light
                    || member.status.as_ref().is_some_and(|status| status.voter_count as usize == voter_count))
        };
        self.get_invite().is_some() && self.members.len() == member_count && self.members.values().all(is_ready)
    }

    /// Lets a new member join as soon as a host has made its invite. At a stall it is a customer.
    pub fn add_newcomer(&mut self) {
        if self.is_stall() {
            self.joining.customer_count += 1;
            self.admit_customers();
        } else {
            self.joining.waiting_count += 1;
        }
    }

    pub(super) fn is_stall(&self) -> bool {
        self.scenario.group.staff_count > 0
    }

    /// Lets the waiting customers join, all with the code that the founder displayed when it opened the stall.
    pub(super) fn admit_customers(&mut self) {
        while self.joining.customer_count > 0
            && self.members.len() >= self.scenario.group.staff_count
            && let Some(action) = self.build_customer_arrival()
        {
            self.joining.customer_count -= 1;
            self.agenda.insert_action(self.now, action);
        }
    }

    fn build_customer_arrival(&self) -> Option<Action> {
        match self.scenario.group.has_light_customers() {
            true => self.joining.customer_code.clone().map(Action::StartCustomer),
            false => Some(Action::Join(Box::new(Invite { secret: None, ..self.get_invite()?.clone() }))),
        }
    }

    pub(super) fn create_group(&mut self) {
        let node = self.add_member(None, false);
        let settings = GroupSettings {
            name: format!("g{}", self.index),
            founder_name: node.to_string(),
            issuer: Some(self.issuer.get_public_key()),
            min_voters: self.scenario.group.min_voters,
            draw_limit: self.scenario.group.initial_balance,
            ..GroupSettings::default()
        };
        self.get_member_mut(node).is_host = true;
        self.send_command(node, Command::Create(Box::new(settings)));
    }

    pub(super) fn request_invites(&mut self) {
        while self.joining.request_count < self.joining.waiting_count
            && let Some(&host) = self.list_available_hosts().first()
        {
            self.joining.request_count += 1;
            self.send_command(host, Command::CreateInvite);
        }
    }

    pub(super) fn handle_invite(&mut self, host: NodeId, invite: Box<Invite>) {
        self.joining.request_count -= 1;
        let Some(waiting_count) = self.joining.waiting_count.checked_sub(1) else { return };
        self.joining.waiting_count = waiting_count;
        if self.get_invite().is_none() {
            self.get_member_mut(host).invite = Some(invite);
            self.submit_top_up(host);
            if self.scenario.group.has_light_customers() {
                self.send_command(host, Command::CreateCustomerCode);
            }
        } else {
            self.agenda.insert_action(self.now, Action::Join(invite));
        }
    }

    pub(super) fn join_group(&mut self, invite: Box<Invite>) {
        let attack = self.joining.initial_attacks.pop().flatten();
        let node = self.add_member(attack, invite.secret.is_none());
        self.get_member_mut(node).invite = Some(invite.clone());
        self.send_command(node, Command::Join(invite));
        self.submit_top_up(node);
        if self.stage == Stage::Loaded {
            *self.started_fault_counts.entry(FaultKind::Join).or_default() += 1;
            self.submit_first_transfer(node);
        }
    }

    /// Appoints further hosts when fewer than [`HOST_COUNT`] are active.
    pub(super) fn appoint_hosts(&mut self) {
        if self.stage == Stage::Draining || self.now < self.joining.next_appointment_time {
            return;
        }
        let host_count = self.members.values().filter(|member| member.is_host && member.is_active()).count();
        if host_count >= HOST_COUNT {
            return;
        }
        let Some(&host) = self.list_available_hosts().first() else { return };
        let candidates = self.select_nodes(|member| !member.is_host && member.is_connected_voter());
        for node in candidates.into_iter().take(HOST_COUNT - host_count) {
            self.joining.next_appointment_time = self.now + APPOINTMENT_INTERVAL;
            let id = create_submission_id(format!("host-{node}-{}", self.now.0));
            self.send_command(host, Command::Submit(id, Request::AppointHost { account: self.get_key(node) }));
        }
    }

    fn list_available_hosts(&self) -> Vec<NodeId> {
        self.select_nodes(|member| member.is_host && member.is_connected_voter())
    }

    pub(super) fn add_member(&mut self, attack: Option<Byzantine>, is_customer: bool) -> NodeId {
        let id = NodeId(self.id_counters.node.fetch_add(1, Ordering::Relaxed));
        let secret_key = SecretKey::from_seed(self.joining.rng.random());
        let key = secret_key.get_public_key();
        // A newcomer takes the position of a member that is still leaving, so turnover leaves at most one gap.
        let remaining = (self.members.values()).filter(|member| {
            !matches!(member.presence, Presence::Gone | Presence::Stopping { is_permanent: true, .. })
        });
        let used_slots: BTreeSet<usize> = remaining.map(|member| member.slot).collect();
        let slot = (0..used_slots.len()).find(|slot| !used_slots.contains(slot)).unwrap_or(used_slots.len());
        let placement = Placement::spread_evenly(self.index as u32, slot, self.scenario.group.members);

        self.members.insert(id, Member { is_customer, ..Member::new(key, slot, attack) });
        self.nodes_by_key.insert(key, id);
        self.load.insert_node(id, &mut self.joining.rng);
        let (behavior, value) = (attack.map(|section| section.behavior), self.scenario.group.initial_balance);
        let ticket = is_customer
            .then(|| BearerTicket::issue(Currency::default(), value, KeySeed(self.joining.rng.random()), &self.issuer));
        // The log names a customer without a ledger by its ticket.
        self.nodes_by_key.extend(ticket.iter().map(|bearer| (bearer.ticket.key, id)));
        self.new_nodes.push(NodeSpec { id, secret_key, placement, behavior, ticket });
        self.add_record(self.now, id, Content::Join { key, is_honest: attack.is_none() });
        id
    }
}
