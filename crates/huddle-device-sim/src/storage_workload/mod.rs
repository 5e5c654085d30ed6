//! The further steps and oracles of the seeds from [`FIRST_STORAGE_SEED`] on: disk faults, small quotas and ticket blocks.
//!
//! The lower seeds draw none of these steps, so each keeps its run.

pub mod oracles;
mod steps;

use std::collections::{BTreeMap, BTreeSet};

use huddle_types::{BearerTicket, GroupId, PublicKey};

use crate::WeightedStep;
use crate::world::{DeviceId, GroupIndex};

/// The first seed whose run has disk faults, small quotas and ticket blocks.
pub const FIRST_STORAGE_SEED: u64 = 1_000_000_000_000;

pub const STEPS: &[WeightedStep] =
    &[(8, steps::block_ticket), (6, steps::attest_statement), (10, steps::break_disk), (2, steps::shrink_quota)];

/// What devices have acknowledged, shown or attested. No fault takes any of it from that device.
#[derive(Default)]
pub struct DeviceFacts {
    /// The tickets whose block each device has acknowledged. No user holds them.
    blocked_tickets: BTreeMap<DeviceId, Vec<BearerTicket>>,
    /// The keys that each later attestation of the device must list.
    revoked_keys: BTreeMap<DeviceId, BTreeSet<PublicKey>>,
    /// The stalls that each later statement of the device must name.
    known_stalls: BTreeMap<DeviceId, BTreeSet<GroupId>>,
    /// The log length of the last statement that each device has saved of a stall.
    pub saved_lengths: BTreeMap<(DeviceId, GroupIndex), u64>,
}
