//! Drives load, churn and faults against a [`Backend`], and records the history.

mod agenda;
mod airtime;
mod audit;
mod churn;
mod customers;
mod faults;
mod group;
mod joining;
mod load;
mod matcher;
mod member;
mod observation;
mod submission;

use std::collections::BTreeMap;
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use huddle_radio::RadioStatistics;
use huddle_types::Instant;

pub(crate) use self::airtime::TotalsByKind;
pub use self::group::Group;
use self::group::IdCounters;
pub(crate) use self::load::draw_zipf;
use crate::analysis::{Distribution, Findings};
use crate::backend::Backend;
use crate::report::{EngineFigures, FrameKindFigures, RadioFigures, Report};
use crate::scenario::Scenario;

/// The interval at which the driver reacts to observations. Commands keep their exact times within a step.
const STEP: Duration = Duration::from_millis(50);
/// The longest wait for the next answer during the final audit.
const AUDIT_TIMEOUT: Duration = Duration::from_secs(30);

/// A group did not form within `formation_timeout_s`, or one of its members crashed first.
#[derive(Debug, thiserror::Error)]
#[error("group {index} has not formed after {elapsed:?}: {member_states}")]
pub struct FormationError {
    index: usize,
    /// The time since the start of the run.
    pub elapsed: Duration,
    member_states: String,
}

/// Runs groups on a backend.
///
/// [`run_scenario`](Self::run_scenario) does a whole run. A scripted test calls [`form_groups`](Self::form_groups),
/// alternates between [`run_for`](Self::run_for) and the methods of [`Group`], and ends with
/// [`finish_run`](Self::finish_run).
pub struct Driver<B> {
    /// What runs the nodes.
    pub backend: B,
    scenario: Scenario,
    groups: Vec<Group>,
    /// The index of each node's group.
    node_groups: Vec<usize>,
    id_counters: Arc<IdCounters>,
    history: Option<Box<dyn Write + Send>>,
    now: Instant,
    load_start: Instant,
    radio_at_load_start: RadioStatistics,
    frame_totals: TotalsByKind,
}

impl<B: Backend> Driver<B> {
    /// Prepares a run of `scenario` on a `backend` that has no nodes yet.
    pub fn new(scenario: &Scenario, mut backend: B) -> Self {
        Self {
            radio_at_load_start: backend.get_radio_statistics(),
            backend,
            scenario: scenario.clone(),
            groups: Vec::new(),
            node_groups: Vec::new(),
            id_counters: Arc::default(),
            history: None,
            now: Instant(0),
            load_start: Instant(0),
            frame_totals: TotalsByKind::new(),
        }
    }

    /// Writes each later record to `writer` as a line of JSON.
    pub fn set_history_writer(&mut self, writer: impl Write + Send + 'static) {
        self.history = Some(Box::new(writer));
    }

    /// Returns the time since the start of the run.
    pub fn get_time(&self) -> Instant {
        self.now
    }

    /// Returns the groups, by index.
    pub fn groups(&self) -> &[Group] {
        &self.groups
    }

    /// Returns the groups, by index, for scripting.
    pub fn groups_mut(&mut self) -> &mut [Group] {
        &mut self.groups
    }

    /// Starts to form a group with the members, load, churn, faults and attacks of `scenario`, and returns its index.
    pub fn add_group(&mut self, scenario: &Scenario) -> usize {
        let index = self.groups.len();
        self.groups.push(Group::new(index, scenario.clone(), self.id_counters.clone(), self.now));
        index
    }

    /// Forms the groups, runs the load to its end, and reports.
    pub fn run_scenario(&mut self) -> Result<Report> {
        self.form_groups()?;
        self.run_for(Duration::from_secs_f64(self.scenario.duration_s))?;
        self.finish_run()
    }

    /// Forms the scenario's groups through their ledgers, then starts their load, churn and faults.
    pub fn form_groups(&mut self) -> Result<()> {
        for kind in self.scenario.list_group_kinds() {
            for _ in 0..kind.group.count {
                self.add_group(&kind);
            }
        }
        let timeout = Duration::from_secs_f64(self.scenario.formation_timeout_s);
        self.run_until(timeout, |driver| {
            driver.groups.iter().all(Group::is_formed) || driver.groups.iter().any(Group::has_crashed_member)
        })?;
        for (index, group) in self.groups.iter_mut().enumerate() {
            let elapsed = self.now - Instant(0);
            ensure!(group.is_formed(), FormationError { index, elapsed, member_states: group.describe_members() });
            group.start_load();
        }
        self.load_start = self.now;
        self.radio_at_load_start = self.backend.get_radio_statistics();
        self.backend.start_measurement();
        Ok(())
    }

    /// Advances the clock by `duration`, rounded up to a whole step of 50 ms.
    pub fn run_for(&mut self, duration: Duration) -> Result<()> {
        self.run_until(duration, |_| false).map(drop)
    }

    /// Advances the clock until `predicate` holds or `timeout` passes, and returns whether it holds.
    pub fn run_until(&mut self, timeout: Duration, mut predicate: impl FnMut(&mut Self) -> bool) -> Result<bool> {
        let deadline = self.now + timeout;
        while !predicate(self) {
            if self.now >= deadline {
                return Ok(false);
            }
            self.run_step()?;
        }
        Ok(true)
    }

    /// Stops the load, waits up to `drain_s` for the groups to converge, audits their logs, and reports.
    pub fn finish_run(&mut self) -> Result<Report> {
        let radio_at_load_end = self.backend.get_radio_statistics();
        let load_end = self.now;
        self.groups.iter_mut().for_each(Group::stop_load);
        self.run_step()?;
        let drain_timeout = Duration::from_secs_f64(self.scenario.drain_s);
        let is_converged = self.run_until(drain_timeout, |driver| driver.groups.iter().all(Group::is_converged))?;
        let drain_ms = (self.now - load_end).as_secs_f64() * 1000.0;

        self.groups.iter_mut().for_each(Group::start_audit);
        self.run_until(Duration::MAX, |driver| {
            driver.groups.iter().all(|group| group.is_audit_finished(AUDIT_TIMEOUT))
        })?;
        self.groups.iter_mut().for_each(Group::record_end);
        self.write_records()?;
        self.history.as_mut().map_or(Ok(()), Write::flush).context("cannot write the history")?;

        let mut resources = self.backend.measure_resources()?;
        resources.notes.extend(self.groups.iter().flat_map(|group| group.notes.iter().cloned()));
        let mut report = Report {
            name: self.scenario.name.clone(),
            seed: self.scenario.seed,
            findings: Findings::from_groups(&Vec::from_iter(self.groups.iter().map(Group::analysis))),
            latency_ms_by_kind: self.summarize_latency_by_kind(),
            is_converged,
            formation_ms: self.load_start.0 as f64 / 1000.0,
            drain_ms,
            airtime_ratio: radio_at_load_end.compute_airtime_ratio(&self.radio_at_load_start),
            radio: RadioFigures::from_interval(&self.radio_at_load_start, &radio_at_load_end),
            frame_kinds: FrameKindFigures::from_totals(
                &self.frame_totals,
                load_end - self.load_start,
                self.scenario.radio.bitrate_bps as f64,
            ),
            resources,
            engine: EngineFigures::from_nodes(self.groups.iter().flat_map(|group| group.list_metrics(true))),
            attackers: EngineFigures::from_nodes(self.groups.iter().flat_map(|group| group.list_metrics(false))),
            missed_limits: Vec::new(),
        };
        report.missed_limits = report.list_missed_limits(&self.scenario.limits);
        Ok(report)
    }

    fn summarize_latency_by_kind(&self) -> BTreeMap<usize, Distribution> {
        if self.scenario.neighbors.is_empty() {
            return BTreeMap::new();
        }
        let mut analyses = self.groups.iter().map(Group::analysis);
        let summarize_kind = |kind: Scenario| {
            Findings::from_groups(&Vec::from_iter(analyses.by_ref().take(kind.group.count))).latency_ms
        };
        self.scenario.list_group_kinds().into_iter().map(summarize_kind).enumerate().collect()
    }

    fn run_step(&mut self) -> Result<()> {
        let deadline = self.now + STEP;
        for (index, group) in self.groups.iter_mut().enumerate() {
            group.plan_step(deadline);
            for spec in group.new_nodes.drain(..) {
                self.node_groups.push(index);
                self.backend.add_node(spec)?;
            }
            for (time, node, command) in group.commands.drain(..) {
                self.backend.schedule_command(time, node, command);
            }
        }
        self.record_traffic();
        for observation in self.backend.advance_to(deadline)? {
            self.groups[self.node_groups[observation.node.0 as usize]].handle_observation(observation);
        }
        self.now = deadline;
        self.write_records()
    }

    fn record_traffic(&mut self) {
        let mut frames_by_group = vec![Vec::new(); self.groups.len()];
        for frame in self.backend.capture_frames(true) {
            // A test may add stations of its own.
            if let Some(&index) = self.node_groups.get(frame.source.0 as usize) {
                frames_by_group[index].push(frame);
            }
        }
        for (group, frames) in self.groups.iter_mut().zip(frames_by_group) {
            group.record_traffic(self.now, &frames, &mut self.frame_totals);
        }
    }

    fn write_records(&mut self) -> Result<()> {
        let mut records: Vec<_> = self.groups.iter_mut().flat_map(|group| group.records.drain(..)).collect();
        records.sort_by_key(|record| record.time_us);
        for record in records {
            self.groups[record.group].analysis.handle_record(&record);
            if let Some(writer) = &mut self.history {
                let mut line = serde_json::to_vec(&record)?;
                line.push(b'\n');
                writer.write_all(&line).context("cannot write the history")?;
            }
        }
        Ok(())
    }
}
