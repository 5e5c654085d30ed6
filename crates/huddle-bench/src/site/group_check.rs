//! Checks one group's results from all shards against each other and against its statement.

use std::collections::BTreeMap;

use huddle_engine::Phase;
use huddle_ledger::{Proof, VerifiedStatement, verify_proof_file};
use huddle_types::{AccountStatus, DirectVerifier};
use serde::{Deserialize, Serialize};

use super::outcomes::PaymentCounts;
use super::plan::{GroupKind, Plan};
use super::result::{MemberResult, Sample, compute_sample_stride};
use super::transfers::{Schedule, Transfer};
use super::usage::WINDOW_S;
use crate::analysis::Distribution;

/// One measured transfer or purchase.
#[derive(Clone, Copy)]
pub(super) struct Payment {
    pub transfer: Transfer,
    /// The microseconds until the payer's node accepted it, from then until it was final there, and from then until it
    /// was final at the payee too.
    pub stages_us: [u64; 3],
}

impl Payment {
    pub fn get_latency_us(&self) -> u64 {
        self.stages_us.iter().sum()
    }
}

/// One group's figures.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct GroupReport {
    pub index: usize,
    pub kind: GroupKind,
    pub member_count: usize,
    /// Whether a shard with one of its members, or with its emulator, was lost, restarted or partitioned.
    pub is_disrupted: bool,
    /// False if it is not closed, and the shards that lost their data held its emulator, or a third of its honest members.
    pub has_quorum: bool,
    /// Whether a member exported a closing statement.
    pub is_closed: bool,
    /// The number of honest members in each phase at the end. Those of a lost shard are missing.
    pub final_phases: BTreeMap<String, usize>,
    pub counts: PaymentCounts,
    /// Members whose final entries sum to their balance in the closing statement.
    pub reconciled_count: usize,
    pub expelled_count: usize,
    pub latency_ms: Distribution,
    /// For a peak group, the time until the earlier of payer and payee reported the transfers that fell due in each 10 s
    /// of the load. That shows whether the group went on while some members were down.
    pub latency_ms_by_window: Vec<Distribution>,
}

pub(super) struct GroupCheck<'a> {
    plan: &'a Plan,
    index: usize,
    members: &'a [MemberResult],
    statements: Vec<VerifiedStatement>,
    /// Every transfer. A sample stands for those that it skips.
    pub payments: Vec<Payment>,
    pub violations: Vec<String>,
}

impl<'a> GroupCheck<'a> {
    pub fn new(plan: &'a Plan, index: usize, members: &'a [MemberResult]) -> Self {
        Self { plan, index, members, statements: Vec::new(), payments: Vec::new(), violations: Vec::new() }
    }

    /// Requires a statement of each of a stall's staff that has joined, unless `is_excused` holds for its device.
    pub fn check_staff_statements(&mut self, is_excused: impl Fn(usize) -> bool) {
        let (members, group) = (self.members, &self.plan.groups[self.index]);
        for member in members.iter().filter(|member| !group.customers.contains(&member.device)) {
            let error = match &member.audit {
                Some(audit) => audit.export_error.as_deref().filter(|_| audit.phase != Phase::Joining),
                None => Some("its audit failed"),
            };
            if let Some(error) = error.filter(|_| !is_excused(member.device)) {
                self.add_violation(member, &format!("settlement: this till exported no statement: {error}"));
            }
        }
    }

    pub fn find_closing_statement(&self) -> Option<&VerifiedStatement> {
        self.statements.iter().find(|statement| statement.is_closed())
    }

    /// Fills [`Self::payments`] and [`Self::violations`], and returns the figures.
    pub fn run_checks(&mut self, is_disrupted: bool, has_quorum: bool) -> GroupReport {
        let (group, schedule) = (&self.plan.groups[self.index], Schedule::new(self.plan, self.index));
        self.check_audits();
        let (payments, windows_us) = self.check_samples(&schedule, is_disrupted);
        let closing = self.find_closing_statement().cloned();
        let stride = compute_sample_stride(schedule.transfers.len());
        self.payments = payments.iter().flat_map(|&payment| std::iter::repeat_n(payment, stride)).collect();
        let accounts = self.statements.first().map(VerifiedStatement::list_accounts).unwrap_or_default();
        let summarize = |latencies_us: &Vec<u64>| Distribution::from_micros(latencies_us.iter().copied());
        GroupReport {
            index: self.index,
            kind: group.kind,
            member_count: group.members.len(),
            is_disrupted,
            has_quorum: has_quorum || closing.is_some(),
            is_closed: closing.is_some(),
            final_phases: self.count_final_phases(),
            counts: PaymentCounts {
                scheduled: schedule.transfers.len(),
                unmeasured: schedule.transfers.len().saturating_sub(self.payments.len()),
                ..self.members.iter().map(PaymentCounts::from_member).sum()
            },
            expelled_count: accounts
                .iter()
                .filter(|account| matches!(account.status, AccountStatus::Expelled(_)))
                .count(),
            reconciled_count: closing.map_or(0, |statement| self.check_balances(&statement)),
            latency_ms: Distribution::from_micros(payments.iter().map(Payment::get_latency_us)),
            latency_ms_by_window: windows_us.iter().filter(|_| group.kind == GroupKind::Peak).map(summarize).collect(),
        }
    }

    fn count_final_phases(&self) -> BTreeMap<String, usize> {
        let (customers, mut counts) = (&self.plan.groups[self.index].customers, BTreeMap::new());
        for member in self.members.iter().filter(|member| !customers.contains(&member.device)) {
            let phase = member.audit.as_ref().map_or("Stopped".to_owned(), |audit| format!("{:?}", audit.phase));
            *counts.entry(phase).or_default() += 1;
        }
        counts
    }

    fn add_violation(&mut self, member: &MemberResult, description: &str) {
        self.violations.push(format!("group {}, device {}: {description}", self.index, member.device));
    }

    fn check_audits(&mut self) {
        let mut roots = BTreeMap::new();
        for member in self.members {
            member.violations.iter().for_each(|violation| self.add_violation(member, violation));
            let Some(audit) = &member.audit else { continue };
            audit.violations.iter().for_each(|violation| self.add_violation(member, violation));
            if *roots.entry(audit.head.length).or_insert(audit.head.root) != audit.head.root {
                self.add_violation(
                    member,
                    &format!("P2: another member has another log of length {}", audit.head.length),
                );
            }
            match audit.statement.as_ref().map(|file| verify_proof_file(file.as_bytes(), None, &DirectVerifier)) {
                Some(Ok(Proof::Statement(statement))) => self.statements.push(*statement),
                Some(Ok(_)) => self.add_violation(member, "P1: its statement is another kind of proof"),
                Some(Err(error)) => self.add_violation(member, &format!("P1: its statement is invalid: {error}")),
                None => {}
            }
        }
    }

    /// Compares the members with the closing `statement`, and returns how many balances match it.
    fn check_balances(&mut self, statement: &VerifiedStatement) -> usize {
        let (accounts, log) = (statement.list_accounts(), statement.log());
        let mut reconciled_count = 0;
        let (members, customers) = (self.members, &self.plan.groups[self.index].customers);
        for member in members.iter().filter(|member| !customers.contains(&member.device)) {
            let key = self.plan.derive_device_key(member.device).get_public_key();
            let account = accounts.iter().find(|account| account.key == key);
            if account.is_some_and(|account| matches!(account.status, AccountStatus::Expelled(_))) {
                self.add_violation(member, "P5: an honest member was expelled");
            }
            let certified_balance = account.map_or(0, |account| account.balance);
            reconciled_count += usize::from(account.is_some() && member.balance == certified_balance);
            let Some(audit) = &member.audit else { continue };
            let has_closing_log = (audit.head.length, audit.head.root) == (log.length(), log.compute_root());
            if audit.head.length >= log.length() && !has_closing_log {
                self.add_violation(member, "P2: its log differs from the closing statement's");
            }
            if (has_closing_log || audit.phase == Phase::Left) && !audit.has_gap && member.balance != certified_balance
            {
                let description =
                    format!("P1: its entries sum to {}, but its balance is {certified_balance}", member.balance);
                self.add_violation(member, &description);
            }
        }
        reconciled_count
    }

    /// Checks that payer and payee saw each sampled transfer at one position, and returns the microseconds until both
    /// had, and by window until one had. A transfer that a party never reported counts as the time until that
    /// party stopped for good, unless a disruption may have cost the record.
    fn check_samples(&mut self, schedule: &Schedule, is_disrupted: bool) -> (Vec<Payment>, Vec<Vec<u64>>) {
        let members: BTreeMap<_, _> = self.members.iter().map(|member| (member.device, member)).collect();
        let mut samples = BTreeMap::<usize, BTreeMap<usize, Sample>>::new();
        for member in self.members {
            for &sample in &member.samples {
                samples.entry(sample.0).or_default().insert(member.device, sample);
            }
        }
        let mut payments = Vec::new();
        let load_start_s = self.plan.scenario.get_load_start_s();
        let mut windows_us = vec![Vec::new(); (self.plan.scenario.duration_s / WINDOW_S) as usize + 1];
        let stride = compute_sample_stride(schedule.transfers.len()).max(1);
        for (index, transfer) in schedule.transfers.iter().enumerate().step_by(stride) {
            let ends = samples.remove(&index).unwrap_or_default();
            let devices = [transfer.payer, transfer.payee];
            if let [Some(first), Some(second)] = devices.map(|device| ends.get(&device)?.1)
                && first != second
            {
                let description = format!("P2: transfer {index} is at {first}, and for its payee at {second}");
                self.add_violation(members[&transfer.payer], &description);
            }
            let [payer_us, payee_us] = devices.map(|device| {
                let is_observed = match ends.get(&device) {
                    Some(Sample(_, Some(_), latency_ms, _)) => return latency_ms.map(|ms| u64::from(ms) * 1000),
                    _ if !is_disrupted => true,
                    Some(_) if self.plan.groups[self.index].customers.contains(&device) => true,
                    _ => !ends.is_empty() && members.get(&device)?.audit.as_ref()?.observed_since_s <= transfer.time_s,
                };
                let stop_s = self.plan.devices[device].uptimes.last()?.interval_s.end;
                is_observed.then_some(((stop_s - transfer.time_s) * 1e6) as u64)
            });
            let window = &mut windows_us[((transfer.time_s - load_start_s) / WINDOW_S) as usize];
            window.extend(payer_us.into_iter().chain(payee_us).min());
            let Some((payer_us, payee_us)) = payer_us.zip(payee_us) else { continue };
            let accepted_ms = ends.get(&transfer.payer).and_then(|sample| sample.3);
            let accepted_us = accepted_ms.map_or(payer_us, |accepted_ms| payer_us.min(u64::from(accepted_ms) * 1000));
            let stages_us = [accepted_us, payer_us - accepted_us, payee_us.saturating_sub(payer_us)];
            payments.push(Payment { transfer: *transfer, stages_us });
        }
        (payments, windows_us)
    }
}
