//! Keys, genesis records, invites and top-ups, all derived from the seed so that shards need not exchange them.

use std::sync::Arc;

use anyhow::Result;
use huddle_engine::{Config, Engine, GroupSettings, NewGroup, Request};
use huddle_store::{MemoryDisk, Store};
use huddle_types::{
    AccountId, DirectVerifier, GroupId, Hash, Instant, Invite, InviteSecret, KeySeed, Medium, SecretKey, TopUp,
};

use super::plan::{Membership, Plan};

/// What the issuer credits to each member of each group.
pub(super) const TOP_UP_AMOUNT: u64 = 1_000_000_000;
const TOP_UP_SERIES: u64 = 1;

impl Plan {
    pub fn derive_device_key(&self, device: usize) -> SecretKey {
        SecretKey::from_seed(Hash::compute("site device", &(self.scenario.seed, device)).0)
    }

    pub fn derive_issuer_key(&self) -> SecretKey {
        SecretKey::from_seed(Hash::compute("site issuer", &self.scenario.seed).0)
    }

    pub fn derive_new_group(&self, group: usize) -> Result<NewGroup> {
        let issuer = Some(self.derive_issuer_key().get_public_key());
        let settings = GroupSettings { name: format!("g{group}"), issuer, ..GroupSettings::default() };
        Ok(NewGroup::new(&self.derive_founder_config(group), settings)?)
    }

    /// Returns an invite that pins the group's first roster.
    pub fn derive_invite_template(&self, group: usize) -> Result<Invite> {
        let (config, store) = (self.derive_founder_config(group), Store::open_memory(&MemoryDisk::new())?);
        Ok(Engine::create(config, store, self.derive_new_group(group)?, Instant(0))?.create_invite(Instant(0))?)
    }

    /// Returns the single-use part of the invite of `member`.
    pub fn derive_invite_secret(&self, group_id: GroupId, member: Membership) -> InviteSecret {
        let founder_key = self.derive_device_key(self.groups[member.group].members[0].device);
        let seed = KeySeed(Hash::compute("site invite", &(group_id, member.device)).0);
        InviteSecret::issue(&group_id, AccountId(0), &founder_key, seed)
    }

    pub fn derive_top_up(&self, group_id: GroupId, device: usize) -> Request {
        let key = self.derive_device_key(device).get_public_key();
        Request::TopUp { top_up: TopUp::issue(group_id, key, TOP_UP_AMOUNT, TOP_UP_SERIES, &self.derive_issuer_key()) }
    }

    fn derive_founder_config(&self, group: usize) -> Config {
        Config {
            secret_key: self.derive_device_key(self.groups[group].members[0].device),
            medium: Medium::Broadcast,
            max_payload_bytes: self.scenario.radio.max_payload_bytes,
            seed: Hash::compute("site group", &(self.scenario.seed, group)).0,
            unix_time_ms: 0,
            verifier: Arc::new(DirectVerifier),
        }
    }
}
