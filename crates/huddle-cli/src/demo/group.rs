//! The demo's running group and its radio.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use huddle_api::{GroupClient, StreamQuery, Update};
use huddle_engine::Phase;
use huddle_radio::{Emulator, Partition, RadioFault};
use huddle_types::{PeerId, PublicKey};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::tracker::PaymentTracker;

pub struct Member {
    pub name: String,
    pub key: PublicKey,
    pub client: GroupClient,
    pub wallet_url: String,
}

pub struct DemoGroup {
    pub emulator: Emulator,
    pub members: Vec<Member>,
    pub tracker: Mutex<PaymentTracker>,
    pub payments_per_s: watch::Sender<u16>,
    /// Indices of the members that are cut off from the rest.
    partitioned_indices: Mutex<BTreeSet<usize>>,
    /// Members that are asleep or gone, and so take no part in automatic payments.
    inactive_keys: Mutex<BTreeSet<PublicKey>>,
}

pub fn get_station(member_index: usize) -> PeerId {
    PeerId(member_index as u64 + 1)
}

impl DemoGroup {
    pub fn new(emulator: Emulator, members: Vec<Member>, payments_per_s: u16) -> Self {
        Self {
            emulator,
            members,
            tracker: Mutex::new(PaymentTracker::new()),
            payments_per_s: watch::Sender::new(payments_per_s),
            partitioned_indices: Mutex::default(),
            inactive_keys: Mutex::default(),
        }
    }

    /// Cuts the members at `indices` off from the rest. An empty set heals the radio.
    pub fn set_partition(&self, indices: BTreeSet<usize>) {
        for index in 0..self.members.len() {
            let partition = indices.contains(&index).then_some(Partition { id: 1, one_way: false });
            self.emulator.set_fault(get_station(index), RadioFault::Partition(partition));
        }
        *self.partitioned_indices.lock() = indices;
    }

    pub fn is_partitioned(&self, index: usize) -> bool {
        self.partitioned_indices.lock().contains(&index)
    }

    pub fn list_active_indices(&self) -> Vec<usize> {
        let inactive_keys = self.inactive_keys.lock();
        (0..self.members.len()).filter(|&index| !inactive_keys.contains(&self.members[index].key)).collect()
    }

    /// Records what `member`'s node reports, until that fails.
    pub async fn follow_entries(&self, member: &Member) -> Result<()> {
        let mut stream = member.client.stream_updates(StreamQuery::default()).await?;
        loop {
            match stream.read_update().await.with_context(|| format!("{}'s node failed", member.name))? {
                Update::Entry(entry) => self.tracker.lock().record_entry(*entry)?,
                Update::Status(status) if matches!(status.phase, Phase::Voting | Phase::Resuming) => {
                    self.inactive_keys.lock().remove(&member.key);
                }
                _ => drop(self.inactive_keys.lock().insert(member.key)),
            }
        }
    }
}
