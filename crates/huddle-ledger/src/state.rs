//! The content of a snapshot.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use huddle_types::codec::{self, DecodeError};
use huddle_types::{
    Account, AccountId, Amount, Fingerprint, Hash, Height, OrderingState, PublicKey, Rejection, extension,
};
use serde::{Deserialize, Serialize};

use crate::archive::{Archive, CustomerSweep};
use crate::clock::GroupClock;
use crate::execution::conditions::NameCounts;
use crate::merkle::Accumulator;
use crate::requests::OpenRequests;
use crate::roster_plan::{RosterPlanner, Silence, StallPlanner};
use crate::sales::{HeldSale, SalesSummary};
use crate::stall::price_codes::PaidPriceCodes;

/// Everything that ordering and execution read, except the genesis record and the roster.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct State {
    pub height: Height,
    pub ordering: OrderingState,
    pub log: Accumulator,
    /// The log's root at the latest checkpoints, by length. A refund proves its original against one of them.
    pub recent_log_roots: BTreeMap<u64, Hash>,
    /// The active accounts: all that are not archived.
    #[serde(with = "serde_with::rust::maps_duplicate_key_is_error")]
    pub accounts: BTreeMap<AccountId, Account>,
    /// The number of accounts ever opened, which is also the next account id.
    pub account_count: u32,
    pub archive: Archive,
    /// Holds the keys too, so that a host's invites stay valid while its account is archived.
    pub hosts: BTreeMap<AccountId, PublicKey>,
    pub requests: OpenRequests,
    pub blocked_tickets: BTreeSet<Fingerprint>,
    pub planner: RosterPlanner,
    /// The certified checkpoints that a `Resume` may name, oldest first. The group id stands for genesis.
    pub recent_checkpoints: VecDeque<Fingerprint>,
    pub dissolve_votes: BTreeSet<AccountId>,
    pub is_dissolved: bool,
    #[serde(default, skip_serializing_if = "extension::is_default", with = "extension")]
    pub extension: StateExtension,
    #[serde(default, skip_serializing_if = "extension::is_default", with = "extension")]
    pub v4_extension: StateExtensionV4,
    /// The default takes no bytes, and is the only value outside a vendor's version-4 stall.
    #[serde(default, skip_serializing_if = "extension::is_default", with = "extension")]
    pub stall_planner: StallPlanner,
    /// The latest paid price codes with their payers, oldest first. `None` takes no bytes, and is the only value before
    /// an [`huddle_types::Item::TrackPriceCodes`] and from version 5 on.
    #[serde(default, skip_serializing_if = "extension::is_default", with = "extension")]
    pub paid_price_codes: Option<VecDeque<(Fingerprint, AccountId)>>,
    #[serde(default, skip_serializing_if = "extension::is_default", with = "extension")]
    pub v5_extension: StateExtensionV5,
    /// The default takes no bytes, and is the only value before a stall's first sale request.
    #[serde(default, skip_serializing_if = "extension::is_default", with = "extension")]
    pub sales: SalesSummary,
    /// An empty list takes no bytes.
    #[serde(default, skip_serializing_if = "extension::is_default", with = "extension")]
    pub held_sales: Vec<HeldSale>,
    /// Whether a majority sent [`huddle_types::Item::DeferSuspensions`] while the last certified checkpoint was pending.
    /// `false` takes no bytes.
    #[serde(default, skip_serializing_if = "extension::is_default", with = "extension")]
    pub is_deferring_suspensions: bool,
}

/// The version-3 state of a group. The default takes no bytes, and is the only value in a version-2 group.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StateExtension {
    /// The time since an account last asked a roster of one or two for a vote, while that roster waits for more.
    pub arrival_silence: Option<Silence>,
    pub customer_sweep: CustomerSweep,
    /// The height of the block that ordered the latest `Suspend` or `Leave` of a voter.
    pub notice_height: Height,
    pub clock: GroupClock,
}

/// The version-4 state of a group. The default takes no bytes, and is the only value in an older group.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StateExtensionV4 {
    /// The latest hosts that left, oldest first, with the keys that verify their invites.
    pub former_hosts: VecDeque<(AccountId, PublicKey)>,
    /// The height of the block in which an account outside the roster asked for a vote while no other was waiting.
    pub addition_height: Height,
}

/// The version-5 state of a group. The default takes no bytes, and is the only value in an older group.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StateExtensionV5 {
    pub name_counts: NameCounts,
    /// The archived accounts that are open and no customers.
    pub archived_members: BTreeSet<AccountId>,
    pub price_codes: PaidPriceCodes,
    /// The sum of all draws less their refunds, if the group restricts ticket value. The takings never hold less.
    pub takings_ticket_value: Amount,
    /// The other stalls of the vendor that an [`huddle_types::Item::ListStall`] has named.
    pub listed_stalls: BTreeSet<huddle_types::GroupId>,
    pub expense_book: crate::expenses::ExpenseBook,
    /// The accounts with an entry that may have asked to dissolve the group and did not end it.
    pub dissolve_requesters: BTreeSet<AccountId>,
    /// The tag of the voter id that each waiting account asked for last.
    pub voter_tags: BTreeMap<AccountId, u16>,
    pub leading_events: crate::clock::LeadingEvents,
    /// Whether a certified checkpoint has removed a voter id.
    pub has_removed_voter: bool,
}

impl State {
    /// Returns the bytes of a snapshot: the version-2 fields, and then the extensions up to the last that is not the
    /// default.
    pub fn encode(&self) -> Vec<u8> {
        let codes = self.paid_price_codes.clone().unwrap_or_default();
        let v5_fields = (self, &self.extension, &self.v4_extension, &self.stall_planner, &codes, &self.v5_extension);
        if self.is_deferring_suspensions {
            codec::encode(&(v5_fields, self.sales, &self.held_sales, true))
        } else if !self.held_sales.is_empty() {
            codec::encode(&(v5_fields, self.sales, &self.held_sales))
        } else if self.sales != SalesSummary::default() {
            codec::encode(&(v5_fields, self.sales))
        } else if self.v5_extension != StateExtensionV5::default() {
            codec::encode(&v5_fields)
        } else if self.paid_price_codes.is_some() {
            codec::encode(&(self, &self.extension, &self.v4_extension, &self.stall_planner, codes))
        } else if self.stall_planner != StallPlanner::default() {
            codec::encode(&(self, &self.extension, &self.v4_extension, &self.stall_planner))
        } else if self.v4_extension != StateExtensionV4::default() {
            codec::encode(&(self, &self.extension, &self.v4_extension))
        } else if self.extension == StateExtension::default() {
            codec::encode(self)
        } else {
            codec::encode(&(self, &self.extension))
        }
    }

    /// Decodes `bytes`, which must be exactly an output of [`Self::encode`].
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut remainder = bytes;
        let mut state: Self = codec::decode_prefix(&mut remainder)?;
        if !remainder.is_empty() {
            state.extension = codec::decode_prefix(&mut remainder)?;
        }
        if !remainder.is_empty() {
            state.v4_extension = codec::decode_prefix(&mut remainder)?;
        }
        if !remainder.is_empty() {
            state.stall_planner = codec::decode_prefix(&mut remainder)?;
        }
        if !remainder.is_empty() {
            state.paid_price_codes = Some(codec::decode_prefix(&mut remainder)?);
        }
        if !remainder.is_empty() {
            (state.paid_price_codes, state.v5_extension) = (None, codec::decode_prefix(&mut remainder)?);
        }
        if !remainder.is_empty() {
            state.sales = codec::decode_prefix(&mut remainder)?;
        }
        if !remainder.is_empty() {
            state.held_sales = codec::decode_prefix(&mut remainder)?;
        }
        if !remainder.is_empty() {
            state.is_deferring_suspensions = codec::decode_prefix(&mut remainder)?;
        }
        if state.encode() == bytes { Ok(state) } else { Err(DecodeError::NotCanonical) }
    }

    /// Returns the active account `id`, or the reason that there is none.
    pub fn get_account(&self, id: AccountId) -> Result<&Account, Rejection> {
        let rejection = if id.0 < self.account_count { Rejection::AccountArchived } else { Rejection::UnknownAccount };
        self.accounts.get(&id).ok_or(rejection)
    }

    /// Returns the account `id` if it is active and open.
    pub fn get_open_recipient(&self, id: AccountId) -> Result<&Account, Rejection> {
        Some(self.get_account(id)?).filter(|account| account.is_open()).ok_or(Rejection::RecipientClosed)
    }

    /// Returns the account `id`, which the caller has already found to be active.
    pub fn get_account_mut(&mut self, id: AccountId) -> &mut Account {
        self.accounts.get_mut(&id).expect("the caller checked that the account is active")
    }
}
