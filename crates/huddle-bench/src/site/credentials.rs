//! Keys, genesis records, invites, codes, tickets and top-ups, all derived from the seed so that shards need not exchange them.

use std::sync::Arc;

use anyhow::Result;
use huddle_engine::{Config, Engine, GroupSettings, NewGroup, Request};
use huddle_store::{MemoryDisk, Store};
use huddle_types::{
    AccountId, BearerTicket, Currency, CustomerCode, DirectVerifier, GroupId, Hash, Instant, Invite, InviteSecret,
    KeySeed, Medium, Name, SecretKey, TopUp, VendorIdentity,
};

use super::plan::{GroupKind, Membership, Plan};

/// What the issuer credits to each member of a peak group, and the credit limit of a kitty.
pub(super) const TOP_UP_AMOUNT: u64 = 1_000_000_000;
const TOP_UP_SERIES: u64 = 1;
/// The value of each customer's ticket, and the draw limit of each stall.
pub(super) const TICKET_VALUE: u64 = 10_000_000;

impl Plan {
    pub fn derive_device_key(&self, device: usize) -> SecretKey {
        SecretKey::from_seed(Hash::compute("site device", &(self.scenario.seed, device)).0)
    }

    pub fn derive_issuer_key(&self) -> SecretKey {
        SecretKey::from_seed(Hash::compute("site issuer", &self.scenario.seed).0)
    }

    pub fn derive_vendor(&self, group: usize) -> VendorIdentity {
        let name = Name::parse_required(&format!("g{group}")).expect("the name is valid");
        let seed = KeySeed(Hash::compute("site vendor", &(self.scenario.seed, group)).0);
        VendorIdentity::issue(name, Currency::default(), TICKET_VALUE, seed, &self.derive_issuer_key())
    }

    pub fn derive_ticket(&self, device: usize) -> BearerTicket {
        let seed = KeySeed(Hash::compute("site ticket", &(self.scenario.seed, device)).0);
        BearerTicket::issue(Currency::default(), TICKET_VALUE, seed, &self.derive_issuer_key())
    }

    pub fn derive_new_group(&self, group: usize) -> Result<NewGroup> {
        let (config, settings) = (
            self.derive_founder_config(group),
            GroupSettings { name: format!("g{group}"), ..GroupSettings::default() },
        );
        let issuer = Some(self.derive_issuer_key().get_public_key());
        Ok(match self.groups[group].kind {
            GroupKind::Peak => NewGroup::new(&config, GroupSettings { issuer, ..settings }),
            GroupKind::Kitty => NewGroup::new(&config, GroupSettings { credit_limit: TOP_UP_AMOUNT, ..settings }),
            GroupKind::Stall => NewGroup::new_stall(&config, &self.derive_vendor(group), None),
        }?)
    }

    /// Returns an invite, and for a stall its customers' code. Both pin the group's first roster.
    pub fn derive_codes(&self, group: usize) -> Result<(Invite, Option<CustomerCode>)> {
        let (config, store) = (self.derive_founder_config(group), Store::open_memory(&MemoryDisk::new())?);
        let (mut engine, now) = (Engine::create(config, store, self.derive_new_group(group)?, Instant(0))?, Instant(0));
        if self.groups[group].kind != GroupKind::Stall {
            return Ok((engine.create_invite(now)?, None));
        }
        engine.save_vendor_seed(now, self.derive_vendor(group).seed)?;
        let code = CustomerCode { stall: engine.create_customer_code(now)?, price: None };
        Ok((engine.create_invite(now)?, Some(code)))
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
