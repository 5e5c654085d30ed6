//! Starts an engine on its store, and restarts it after a full disk.

use std::collections::BTreeMap;

use huddle_catchup::{CatchUp, CatchUpConfig};
use huddle_gossip::{Gossip, GossipConfig};
use huddle_link::{Link, LinkConfig};
use huddle_store::{Direction, Store, StoreError};
use huddle_types::{Admission, Genesis, GroupKey, Instant, Invite, Join, Name, RosterPin, VoterId};
use rand::rngs::ChaCha20Rng;
use rand::{RngExt, SeedableRng};

use super::Engine;
use crate::beacons::Beacons;
use crate::clock::WallClock;
use crate::late_sales::LateSales;
use crate::log_replication::LogReplication;
use crate::monitor::Monitor;
use crate::outbox::Outbox;
use crate::pending_pool::PendingPool;
use crate::presence::Progress;
use crate::report::Report;
use crate::signer::Signer;
use crate::signer::counter::restore_unmatched_signer;
use crate::statements::load_ledger;
use crate::tables::{LOCAL_STATE, LocalState, SIGNER};
use crate::till::Till;
use crate::view::STORAGE_FAULT_CODE;
use crate::view::check_invite;
use crate::{Config, Error, NewGroup, Result};

impl LocalState {
    fn new(group_key: GroupKey, pin: RosterPin, join: Option<Join>, min_voter_id: Option<VoterId>) -> Self {
        Self {
            group_key,
            pin,
            join,
            is_leaving: false,
            min_voter_id,
            last_event: None,
            missed_ranges: Vec::new(),
            unknown_entries_end: 0,
        }
    }
}

impl Engine {
    /// Founds `group` on an empty `store`.
    pub fn create(config: Config, store: Store, group: NewGroup, now: Instant) -> Result<Self> {
        let pin = RosterPin::new(&group.genesis.get_initial_roster());
        let local = LocalState::new(group.group_key, pin, None, Some(VoterId(0)));
        Self::initialize(config, store, group.genesis, &local, now)
    }

    /// Starts joining a group on an empty `store`, under the display name `name`. A member that lost its disk calls
    /// this with its key and any invite, used or not.
    pub fn join(config: Config, store: Store, invite: &Invite, name: &str, now: Instant) -> Result<Self> {
        let secret = invite.secret.as_ref().ok_or(Error::InvalidInvite("it admits ticket holders only".to_owned()))?;
        let group = invite.genesis.compute_group_id();
        let admission = Admission::from_invite(&group, &config.secret_key.get_public_key(), secret);
        Self::join_with_admission(config, store, invite, name, admission, now)
    }

    /// Like [`join`](Self::join), with an `admission` that need not come from `invite`.
    pub fn join_with_admission(
        config: Config,
        store: Store,
        invite: &Invite,
        name: &str,
        admission: Admission,
        now: Instant,
    ) -> Result<Self> {
        check_invite(invite)?;
        let join = Join { name: Name::parse_typed(name).map_err(Error::for_parameter("name"))?, admission };
        let local = LocalState::new(invite.group_key, invite.get_trusted_pin(), Some(join), None);
        Self::initialize(config, store, invite.genesis.clone(), &local, now)
    }

    /// Stores the group key and the pin of `invite` if they differ from those of a join that has fetched no ledger. Only
    /// a vendor's signature authenticates them before that, so the earlier invite may have been altered. Returns whether they
    /// differed: the caller must then drop this engine and [`open`](Self::open) its store.
    pub fn replace_invite(&mut self, now: Instant, invite: &Invite) -> Result<bool> {
        check_invite(invite)?;
        let (previous, latest) = ((self.local.group_key, self.local.pin), (invite.group_key, invite.get_trusted_pin()));
        if self.has_ledger() || previous == latest {
            return Ok(false);
        }
        self.begin_call(now);
        let save_fields = |engine: &mut Self, fields| {
            (engine.local.group_key, engine.local.pin) = fields;
            engine.save_local_state();
        };
        save_fields(self, latest);
        self.sync_for_client(|engine| save_fields(engine, previous)).map(|()| true)
    }

    fn initialize(
        config: Config,
        mut store: Store,
        genesis: Genesis,
        local: &LocalState,
        now: Instant,
    ) -> Result<Self> {
        if store.get_identity().is_some() {
            return Err(Error::for_parameter("store")("it already holds a group"));
        }
        store.initialize(genesis, config.secret_key.get_public_key());
        store.put_row(&LOCAL_STATE, &(), local);
        store.commit()?;
        Self::start_on_store(config, store, now, true)
    }

    /// Restarts on a `store` that [`create`](Self::create) or [`join`](Self::join) initialized. The engine starts awake,
    /// unless it [is an archive](Self::is_archive).
    pub fn open(config: Config, mut store: Store, now: Instant) -> Result<Self> {
        if store.get_identity().is_some_and(|(genesis, _)| genesis.is_v5()) {
            restore_unmatched_signer(&mut store)?;
        }
        Self::start_on_store(config, store, now, false)
    }

    fn start_on_store(config: Config, store: Store, now: Instant, is_new: bool) -> Result<Self> {
        let mut engine = Self::assemble(config, store, now)?;
        with_context!(engine, |context| engine.evidence.load_evidence(context))?;
        if engine.has_ledger() {
            engine.replay_journal()?;
        }
        engine.report_stored_state();
        // An archive never becomes current, so it withholds no stored entry. It signs no event, so it ignores its counter.
        if !engine.is_archive() {
            engine.load_report()?;
            engine.verify_store(is_new)?;
            engine.stage_late_sales()?;
            engine.start_recovery_after_restart();
        }
        engine.update_phase();
        engine.advance();
        Ok(engine)
    }

    /// Ends a restart. Clients see the stored prefix, and nothing after it until the node has caught up.
    fn report_stored_state(&mut self) {
        self.report.is_restarting = false;
        self.report.stage_state(&self.ledger, self.order.own_account);
        self.report.publish_state(&self.commits.finish_replay(self.local.last_event));
    }

    /// Withholds again the stored entries that clients had not seen before the restart.
    fn load_report(&mut self) -> Result<()> {
        let Some(saved) = self.report.load_state(&self.store)? else { return Ok(()) };
        // Such a node needs no proof of being current, and may not turn its radio on.
        if self.ledger.is_dissolved() || self.is_account_closed() && self.creator.get_voter().is_none() {
            return Ok(());
        }
        let withheld_range = saved.get_log_length()..self.ledger.log().length();
        let records = self.store.read_own_records(withheld_range, Direction::Ascending, usize::MAX)?;
        let positions = Vec::from_iter(records.into_iter().map(|(position, _)| position));
        for id in self.store.read_labels(&positions)?.into_values() {
            let submission = self.get_submission(&id.try_into()?)?;
            self.commits.stage_result(self.now, submission);
        }
        saved.overwrite_report(&mut self.report, &self.ledger);
        Ok(())
    }

    pub(super) fn has_storage_fault(&self) -> bool {
        self.fault.as_ref().is_some_and(|fault| fault.code == STORAGE_FAULT_CODE)
    }

    /// Returns whether only a storage fault keeps this account from taking part in its group.
    pub fn is_member_awaiting_storage(&self) -> bool {
        self.has_storage_fault() && !(self.ledger.is_closed() || self.local.is_leaving || self.is_account_closed())
    }

    pub(super) fn schedule_sync_retry(&mut self) {
        let retry_at = self.commits.schedule_retry(self.now);
        self.set_deadline(Some(retry_at));
    }

    pub(super) fn retry_failed_sync(&mut self) {
        if !self.check_timer(self.commits.get_retry_time()) {
            return;
        }
        self.commits.cancel_retry();
        match if self.commits.must_discard_event() { self.restart_from_store() } else { self.repeat_commit() } {
            Ok(()) => tracing::info!("the store is writable again"),
            Err(Error::Storage(message)) if message == StoreError::DiskFull.to_string() => self.schedule_sync_retry(),
            Err(error) => {
                self.fault = None;
                self.halt(STORAGE_FAULT_CODE, error.to_string());
            }
        }
    }

    fn repeat_commit(&mut self) -> Result<()> {
        self.sync_store()?;
        self.fault = None;
        self.commits.clear_error();
        self.start_recovery();
        self.update_phase();
        Ok(())
    }

    /// Replaces this engine by one that starts from the last durable commit, as after a crash. It keeps the caller's
    /// settings, a requested sleep and the awaited barriers.
    fn restart_from_store(&mut self) -> Result<()> {
        let store = self.store.reopen_files()?;
        let config = Config {
            secret_key: self.secret_key.clone(),
            medium: self.medium,
            max_payload_bytes: self.max_payload_bytes,
            seed: self.rng.random(),
            unix_time_ms: self.wall_clock.get_unix_time_ms(self.now),
            verifier: self.verifier.clone(),
        };
        let previous = std::mem::replace(self, Self::open(config, store, self.now)?);
        self.set_bitrate(previous.link.get_supplied_bitrate_bps());
        self.commits.replace_pipeline(&previous.commits);
        self.ticket_store = previous.ticket_store;
        self.submissions.take_failure_store(previous.submissions);
        self.hook = previous.hook;
        self.membership.adopt_sleep_request(&previous.membership);
        self.freshness.adopt_barriers(previous.freshness);
        self.submissions.mark_stale();
        self.has_input = true;
        Ok(())
    }

    fn assemble(config: Config, store: Store, now: Instant) -> Result<Self> {
        let Config { secret_key, medium, max_payload_bytes, seed, unix_time_ms, verifier } = config;
        let (genesis, &key) = store.get_identity().ok_or(StoreError::Uninitialized)?;
        if key != secret_key.get_public_key() {
            return Err(Error::for_parameter("secret_key")(format!("the store belongs to the key {key}")));
        }
        let local = store.get_row(&LOCAL_STATE, &())?.ok_or(StoreError::Uninitialized)?;
        let ledger = load_ledger(&store, genesis.clone(), verifier.clone())?;
        let signer = if genesis.is_v5() { store.get_row(&SIGNER, &())? } else { None };
        let mut rng = ChaCha20Rng::from_seed(seed);
        let link_config = LinkConfig {
            group_key: local.group_key,
            member: (&key).into(),
            medium,
            max_payload_bytes,
            seed: rng.random(),
        };
        let mut link = Link::new(link_config, now).map_err(Error::for_parameter("max_payload_bytes"))?;
        if genesis.accepts_sale_requests() {
            link.enable_customer_frames(ledger.group());
        }
        let max_frame_bytes = link.get_max_frame_bytes();
        let gossip_config =
            GossipConfig { member: (&key).into(), group: *ledger.group(), medium, max_frame_bytes, seed: rng.random() };
        let catch_up_config = CatchUpConfig {
            genesis: genesis.clone(),
            secret_key: secret_key.clone(),
            unix_time_ms,
            pin: local.pin,
            medium,
            verifier: verifier.clone(),
            seed: rng.random(),
        };
        Ok(Self {
            gossip: Gossip::new(gossip_config, verifier.clone(), link.get_channel_estimate(), now),
            consensus: ledger.create_consensus(),
            catch_up: CatchUp::new(catch_up_config, now),
            outbox: Outbox::load(&store)?.with_started_timeouts(now, unix_time_ms),
            wall_clock: WallClock { read_at: now, unix_time_ms },
            progress: Progress::new(now),
            report: Report::new(&ledger),
            items: Default::default(),
            carry_schedule: Default::default(),
            signer: signer.unwrap_or_else(|| Signer::new(0, local.min_voter_id)),
            chain_wait: Default::default(),
            requested_checkpoint_length: 0,
            commits: Default::default(),
            sync_trigger: Default::default(),
            beacons: Beacons::new(link.is_broadcast()),
            pauses: Default::default(),
            handover: Default::default(),
            intake: Default::default(),
            creator: Default::default(),
            evidence: Default::default(),
            stall_listing: Default::default(),
            ticket_blocks: Default::default(),
            block_list_sync: Default::default(),
            replication: LogReplication::load(&store)?,
            late_sales: LateSales::load(&store, WallClock { read_at: now, unix_time_ms })?,
            till: Till::new(&local.group_key, medium),
            pending_pool: PendingPool::load(&store)?,
            dormancy: Default::default(),
            membership: Default::default(),
            monitor: Monitor::new(link.is_broadcast()),
            order: Default::default(),
            freshness: Default::default(),
            renewal: Default::default(),
            replacement: Default::default(),
            watchdog: Default::default(),
            fault: None,
            is_idle_since_start: true,
            has_input: false,
            arrivals: Default::default(),
            deadline: None,
            counters: BTreeMap::new(),
            hook: None,
            ticket_store: None,
            purchases: Default::default(),
            clock_correction: Default::default(),
            submissions: Default::default(),
            returns: Default::default(),
            secret_key,
            key,
            verifier,
            rng,
            medium,
            max_payload_bytes,
            now,
            store,
            link,
            ledger,
            local,
        })
    }
}
