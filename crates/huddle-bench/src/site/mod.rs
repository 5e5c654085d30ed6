//! A whole site: many groups of real node processes, sharded over machines with no coordinator.
//!
//! Every shard derives the same plan from the scenario and the shard count, and runs its own devices against a start
//! time that all shards are given. Shards exchange nothing but the nodes' frames. Each writes a result file, and
//! [`merge_results`] checks those against each other.

mod audit;
mod credentials;
mod customer;
mod device;
mod group_check;
mod journal;
mod machines;
mod merge;
mod outcomes;
mod placement;
mod plan;
mod result;
mod scenario;
mod session;
mod settlement;
mod shard;
mod sizing;
mod submission;
mod timing;
mod trace;
mod transfers;
mod usage;

pub use merge::{SiteReport, merge_results};
pub use scenario::SiteScenario;
pub use shard::{ShardOptions, run_shard};
pub use sizing::{SizingOptions, predict_load};
