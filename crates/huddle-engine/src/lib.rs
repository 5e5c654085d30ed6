//! One group's state machine: consensus, ledger, storage, dissemination, catch-up and recovery.
//!
//! [`Engine`] has no sockets, threads, clock or ambient randomness. The daemon, the mobile bindings
//! and the simulator drive it through the same calls.

mod arrivals;
mod beacons;
#[cfg(feature = "uniffi")]
pub mod bindings;
mod block_list_sync;
mod carry;
mod chain_wait;
mod clock;
mod clock_correction;
mod clock_estimate;
mod commit_pipeline;
mod config;
mod context;
mod creator;
mod debts;
mod dormancy;
mod engine;
mod error;
mod event_intake;
mod evidence;
mod expiry;
mod failure_store;
mod freshness;
mod handover;
mod late_sales;
mod log_replication;
mod membership;
pub mod message;
mod missed_records;
mod monitor;
mod node_view;
mod order_state;
mod outbox;
mod pending_pool;
mod planner;
mod presence;
mod purchase_clock;
mod reader;
mod renewal;
mod report;
mod request;
mod signer;
mod silence;
mod stall_clock;
mod stall_listing;
mod statements;
mod submissions;
mod sync_trigger;
mod tables;
mod ticket_blocks;
mod ticket_returns;
mod ticket_store;
mod till;
mod unordered;
mod vendor;
mod view;

pub use config::{Config, GroupSettings, NewGroup};
pub use creator::budget::MAX_PENDING_COUNT;
pub use debts::DebtReport;
pub use engine::{Engine, Hook, HookContext};
pub use error::{Error, ErrorClass, Result};
pub use expiry::Expiry;
pub use failure_store::FailureStore;
pub use freshness::Barrier;
pub use reader::orders::{OrderSale, RepeatedSale, SaleScan};
pub use request::{Guest, Participant, Request, SubmissionId};
pub use ticket_store::{HeldTicket, TicketStore, TicketUsage};
pub use view::*;

#[cfg(feature = "uniffi")]
uniffi::setup_scaffolding!();
