//! Engines on a lossless broadcast medium, for tests that clone or move devices.

use std::sync::Arc;
use std::time::Duration;

use huddle_engine::{Config, Engine, GroupSettings, NewGroup, Phase, Request, SubmissionId, SubmissionState};
use huddle_store::{MemoryDisk, Store};
use huddle_types::{DirectVerifier, Hash, Instant, Medium, PeerId, SecretKey};

const LATENCY: Duration = Duration::from_millis(10);
const TIMEOUT: Duration = Duration::from_secs(60);

pub struct Device {
    pub engine: Engine,
    pub disk: Disk,
}

#[derive(Clone, Default)]
pub struct Disk {
    pub store: MemoryDisk,
    pub counter: MemoryDisk,
}

impl Disk {
    /// Clones the whole device, which the clone cannot notice.
    pub fn create_copy(&self) -> Self {
        Self { store: self.store.create_copy(), counter: self.counter.create_copy() }
    }
}

impl From<MemoryDisk> for Disk {
    fn from(store: MemoryDisk) -> Self {
        Self { store, counter: MemoryDisk::new() }
    }
}

#[derive(Default)]
pub struct Network {
    pub now: Instant,
    pub devices: Vec<Device>,
}

pub fn derive_key(index: usize) -> SecretKey {
    SecretKey::from_seed(Hash::compute("key", &index).0)
}

impl Network {
    pub fn form_group(member_count: usize) -> Self {
        Self::form_group_at(member_count, Duration::ZERO)
    }

    /// Forms the group at `start_offset` after the default start time.
    pub fn form_group_at(member_count: usize, start_offset: Duration) -> Self {
        let mut network = Self { now: Instant::default() + start_offset, ..Self::default() };
        network.add_device(MemoryDisk::new(), |config, store, now| {
            let group = NewGroup::new(&config, GroupSettings { credit_limit: 1_000_000, ..Default::default() })?;
            Engine::create(config, store, group, now)
        });
        for _ in 1..member_count {
            network.add_member();
        }
        network
    }

    /// Starts the device with the next index, which determines its key.
    pub fn add_device(
        &mut self,
        disk: impl Into<Disk>,
        start: impl FnOnce(Config, Store, Instant) -> huddle_engine::Result<Engine>,
    ) {
        let config = Config {
            secret_key: derive_key(self.devices.len()),
            medium: Medium::Broadcast,
            max_payload_bytes: 1400,
            seed: Hash::compute("seed", &(self.devices.len(), self.now)).0,
            unix_time_ms: 1_800_000_000_000 + self.now.0 / 1000,
            verifier: Arc::new(DirectVerifier),
        };
        let disk: Disk = disk.into();
        let store = Store::open_memory(&disk.store).unwrap().with_counter_disk(&disk.counter).unwrap();
        let engine = start(config, store, self.now).unwrap();
        self.devices.push(Device { engine, disk });
    }

    pub fn start_member(&mut self) {
        let invite = self.devices[0].engine.create_invite(self.now).unwrap();
        self.add_device(MemoryDisk::new(), |config, store, now| Engine::join(config, store, &invite, "", now));
    }

    pub fn add_member(&mut self) -> usize {
        self.start_member();
        let index = self.devices.len() - 1;
        self.wait_for_phase(index, Phase::Voting);
        index
    }

    pub fn submit_transfer(&mut self, payer: usize, id: &str, payee: usize, amount: u64) -> SubmissionId {
        let request = Request::Transfer { payee: derive_key(payee).get_public_key(), amount, reference: String::new() };
        self.devices[payer].engine.submit(self.now, id.parse().unwrap(), request).unwrap().id
    }

    #[track_caller]
    pub fn complete_transfer(&mut self, payer: usize, id: &str, payee: usize, amount: u64) {
        let id = self.submit_transfer(payer, id, payee, amount);
        self.wait_until(payer, |engine| engine.get_submission(&id).unwrap().state == SubmissionState::Applied);
    }

    #[track_caller]
    pub fn wait_for_phase(&mut self, index: usize, phase: Phase) {
        self.wait_until(index, |engine| engine.get_phase() == phase);
    }

    #[track_caller]
    pub fn wait_until(&mut self, index: usize, predicate: impl Fn(&Engine) -> bool) {
        let deadline = self.now + TIMEOUT;
        while !predicate(&self.devices[index].engine) {
            assert!(self.now < deadline, "timeout in {:?}", self.devices[index].engine.get_status(self.now));
            self.run_for(LATENCY);
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        self.run_with_filter(duration, |_, _| true);
    }

    /// Delivers a datagram only if `is_delivered(source, destination)`.
    pub fn run_with_filter(&mut self, duration: Duration, is_delivered: impl Fn(usize, usize) -> bool) {
        let end = self.now + duration;
        while self.now < end {
            let mut datagrams = Vec::new();
            for (index, Device { engine, .. }) in self.devices.iter_mut().enumerate() {
                if engine.poll_timeout().is_some_and(|time| time <= self.now) {
                    engine.handle_timeout(self.now);
                }
                datagrams
                    .extend(std::iter::from_fn(|| engine.poll_transmit(self.now)).map(|sent| (index, sent.payload)));
                while engine.poll_notification().is_some() {}
            }
            self.now += LATENCY;
            for (source, datagram) in datagrams {
                for (_, device) in self
                    .devices
                    .iter_mut()
                    .enumerate()
                    .filter(|&(index, _)| index != source && is_delivered(source, index))
                {
                    device.engine.handle_datagram(self.now, PeerId(source as u64), &datagram);
                }
            }
        }
    }
}
