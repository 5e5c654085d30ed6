//! Runs a [`Standby`] for each stall in which this device is one of several staff, and only the till votes. So does a restored
//! till for the stall that it has reopened.
//!
//! It has no timer unless a till is suspected or invites are due. Whatever writes a store runs on its worker: `node/failover.rs`.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use huddle_customer::{Standby, StandbyConfig, StandbyOutput, TillState};
use huddle_engine::{Engine, MemberState, MemberView, Phase, Request};
use huddle_types::{GroupId, Instant, PublicKey};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::Node;
use crate::device::{Device, Frame};
use crate::device_store::StallEnd;
use crate::environment::Worker;
use crate::error::Result;
use crate::group::Group;

/// How often the staff of each stall are read while frames arrive.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// The interval between the invites to the other staff doubles from [`REFRESH_INTERVAL`] up to this. A lost till
/// then costs about 250 bit/s.
const MAX_INVITE_INTERVAL: Duration = Duration::from_secs(16);

pub(crate) struct Failover {
    state: Mutex<State>,
    worker: Box<dyn Worker>,
    /// Marks each change of a [`TillState`].
    pub changes: watch::Sender<()>,
}

#[derive(Default)]
struct State {
    watches: BTreeMap<GroupId, Watch>,
    next_refresh_at: Instant,
}

struct Watch {
    standby: Standby,
    next_invite_at: Instant,
    invite_interval: Duration,
    /// Whether any frame has arrived since the last invites.
    has_heard_frame: bool,
    /// The length of the stall's log at the last refresh.
    log_length: u64,
}

/// Lists the open accounts of the staff, by id.
pub(crate) fn list_staff(engine: &Engine) -> Vec<MemberView> {
    let is_staff =
        |member: &MemberView| member.is_host && matches!(member.state, MemberState::Voter | MemberState::Suspended);
    engine.list_members().into_iter().filter(is_staff).collect()
}

/// Returns the rank of the device with `key` if it must watch the stall of `engine`. The till's is `None`.
fn find_rank(engine: &Engine, key: PublicKey) -> Option<Option<u32>> {
    if engine.get_vendor_key().is_none() || engine.has_ended() || !engine.is_radio_on() {
        return None;
    }
    let (voters, others): (Vec<_>, Vec<_>) =
        list_staff(engine).into_iter().partition(|each| each.state == MemberState::Voter);
    let is_closing =
        || engine.list_pending_submissions().iter().any(|view| matches!(view.request, Request::Dissolve {}));
    // The till of a failover stall may be lost before it has answered this device's join.
    let is_joining_failover = engine.get_genesis().get_failover_origin().is_some()
        && engine.get_own_stall_issuer().is_some()
        && voters.iter().all(|voter| voter.key != key);
    let index = others.iter().position(|member| member.key == key).or(is_joining_failover.then_some(others.len()));
    let rank = index.map(|index| index as u32);
    let is_watched = match &voters[..] {
        [] => is_joining_failover,
        [till] => rank.is_some() || till.key == key && !others.is_empty(),
        _ => false,
    };
    (is_watched && !is_closing()).then_some(rank)
}

/// Returns whether this device is a till that cannot answer at the stall of `engine` because of a lost store, and has
/// reopened that stall. It then redirects the customers itself.
fn has_replaced_own_stall(device: &Device, engine: &Engine, now: Instant) -> bool {
    let group_id = engine.get_genesis().compute_group_id();
    let is_replaced = |vendor| device.read_known_stalls(vendor).has_own_successor(group_id);
    engine.get_vendor_key().is_some_and(is_replaced) && !engine.has_ended() && engine.is_radio_on() && {
        let status = engine.get_status(now);
        status.voters == [status.key] && !status.is_current && status.store_notice.is_some()
    }
}

impl Watch {
    fn start(device: &Device, group: &Group, log_length: u64, now: Instant) -> Option<Self> {
        let read_keys = |engine: &Engine, _| Ok((engine.get_group_key(), engine.get_vendor_identity()?));
        let ((group_key, identity), properties) =
            (group.read(read_keys).ok()?, device.context.transport.get_properties());
        let config = StandbyConfig {
            group: group.get_id(),
            group_key,
            vendor_seed: identity?.seed,
            key: device.context.secret_key.get_public_key(),
            seed: device.context.environment.generate_seed(),
            medium: properties.medium,
            max_payload_bytes: properties.max_payload_bytes,
        };
        Some(Self {
            standby: Standby::new(now, config).ok()?,
            next_invite_at: now,
            invite_interval: REFRESH_INTERVAL,
            has_heard_frame: false,
            log_length,
        })
    }
}

impl Failover {
    pub fn new(worker: Box<dyn Worker>) -> Self {
        Self { state: Mutex::default(), worker, changes: watch::Sender::default() }
    }

    pub fn close(&self) {
        self.state.lock().watches.clear();
        self.changes.send_replace(());
    }

    /// Returns `None` unless this device watches the stall `group_id`.
    pub fn get_till_state(&self, group_id: GroupId) -> Option<TillState> {
        self.state.lock().watches.get(&group_id).map(|watch| watch.standby.get_till_state())
    }

    /// Passes `frames` to every standby, and sends what is due.
    pub fn advance_watches(&self, device: &Arc<Device>, frames: &[Frame]) {
        let now = device.context.environment.read_monotonic();
        let state = self.state.lock();
        // A device that has gone to sleep or left must not send a probe.
        let is_probe_due =
            state.watches.values().filter_map(|watch| watch.standby.poll_timeout()).any(|time| time <= now);
        let is_refresh_due = is_probe_due || now >= state.next_refresh_at;
        drop(state);
        if is_refresh_due {
            self.refresh_watches(device, now);
        }
        for (&group_id, watch) in &mut self.state.lock().watches {
            // A till that has returned may send nothing more, so the first refresh after the next invites are due needs a timer.
            watch.has_heard_frame |= !frames.is_empty();
            if watch.has_heard_frame
                && watch.next_invite_at + REFRESH_INTERVAL > now
                && watch.invite_interval > REFRESH_INTERVAL
            {
                device.context.environment.schedule_deadline(watch.next_invite_at + REFRESH_INTERVAL);
            }
            self.drive_standby(device, group_id, &mut watch.standby, |standby, _| {
                frames
                    .iter()
                    .for_each(|frame| standby.handle_datagram(frame.arrival_time, frame.source, frame.payload));
            });
        }
    }

    /// Runs `command` on the standby of the stall `group_id`, if this device must watch that now.
    pub fn update_standby(&self, device: &Arc<Device>, group_id: GroupId, command: impl FnOnce(&mut Standby, Instant)) {
        self.refresh_watches(device, device.context.environment.read_monotonic());
        if let Some(watch) = self.state.lock().watches.get_mut(&group_id) {
            self.drive_standby(device, group_id, &mut watch.standby, command);
        }
    }

    fn drive_standby(
        &self,
        device: &Arc<Device>,
        group_id: GroupId,
        standby: &mut Standby,
        input: impl FnOnce(&mut Standby, Instant),
    ) {
        let (context, earlier_state) = (&device.context, standby.get_till_state());
        let now = context.environment.read_monotonic();
        standby.set_read_horizon(context.get_read_horizon(now));
        input(standby, now);
        while let Some(transmit) = standby.poll_transmit(now) {
            context.send_frame(group_id, &transmit);
        }
        while let Some(output) = standby.poll_output() {
            self.submit_job(device, move |node| match output {
                StandbyOutput::RedirectNeeded => node.redirect_customers(group_id),
                StandbyOutput::Invite(invite) => node.join_failover_stall(group_id, &invite),
            });
        }
        standby.poll_timeout().into_iter().for_each(|deadline| context.environment.schedule_deadline(deadline));
        if standby.get_till_state() != earlier_state {
            self.changes.send_replace(());
        }
    }

    /// Starts and stops watches, and has the staff invited to this device's failover stalls.
    fn refresh_watches(&self, device: &Arc<Device>, now: Instant) {
        let (key, mut ranks, mut own_stalls) =
            (device.context.secret_key.get_public_key(), BTreeMap::new(), Vec::new());
        for group in device.list_responsive_groups() {
            let read_role = |engine: &Engine, now| {
                let genesis = engine.get_genesis();
                let origin = genesis
                    .get_failover_origin()
                    .filter(|_| genesis.founder == key && engine.get_phase() == Phase::Voting && !engine.has_ended());
                let rank =
                    if has_replaced_own_stall(device, engine, now) { Some(Some(0)) } else { find_rank(engine, key) };
                // A restore may have taken the store back to before the dissolution.
                let end = device.context.store.lock_tables().get_stall_end(engine.get_group_id());
                Ok(if end == Some(StallEnd::Dissolved) { (None, None) } else { (rank, origin) })
            };
            let (rank, origin) = group.read(read_role).unwrap_or_default();
            own_stalls.extend(origin.map(|origin| (origin, group.get_id())));
            let read_length = |group: &Group| group.read(|engine, _| Ok(engine.get_log_head().length)).unwrap_or(0);
            ranks.extend(rank.map(|rank| (group.get_id(), (read_length(&group), group, rank))));
        }
        let mut state = self.state.lock();
        state.next_refresh_at = now + REFRESH_INTERVAL;
        if state.watches.extract_if(.., |group_id, _| !ranks.contains_key(group_id)).count() > 0 {
            self.changes.send_replace(());
        }
        ranks.retain(|group_id, (log_length, _, rank)| {
            let Some(watch) = state.watches.get_mut(group_id) else { return true };
            let earlier_state = watch.standby.get_till_state();
            watch.standby.set_rank(*rank);
            if std::mem::replace(&mut watch.log_length, *log_length) < *log_length {
                watch.standby.handle_block();
            }
            if watch.standby.get_till_state() != earlier_state {
                self.changes.send_replace(());
            }
            false
        });
        // A device that has left or lost a failover stall and joined it again can be the till of two with one origin.
        own_stalls.retain(|(origin, _)| state.watches.get(origin).is_some_and(|watch| watch.next_invite_at <= now));
        for (origin, own_id) in own_stalls {
            if let Some(watch) = state.watches.get_mut(&origin).filter(|watch| watch.next_invite_at <= now) {
                (watch.next_invite_at, watch.has_heard_frame) = (now + watch.invite_interval, false);
                watch.invite_interval = (watch.invite_interval * 2).min(MAX_INVITE_INTERVAL);
            }
            self.submit_job(device, move |node| node.invite_staff(origin, own_id));
        }
        // An engine must not be called under this lock, because a late timer runs within that call.
        drop(state);
        for (group_id, (log_length, group, rank)) in ranks {
            if let Some(watch) = Watch::start(device, &group, log_length, now)
                && let Entry::Vacant(entry) = self.state.lock().watches.entry(group_id)
            {
                entry.insert(watch).standby.set_rank(rank);
            }
        }
    }

    /// The next `Hello` or invite repeats a `job` that has failed.
    fn submit_job(&self, device: &Arc<Device>, job: impl FnOnce(&Node) -> Result<()> + Send + 'static) {
        let node = Node::from_device(device.clone());
        let run_job =
            move || job(&node).unwrap_or_else(|error| tracing::warn!(%error, "a step of a failover has failed"));
        if let Err(error) = self.worker.submit_job(Box::new(run_job)) {
            tracing::warn!(%error, "failed to start the failover thread");
        }
    }
}
