//! Tests of ordering through the crate's public interface.

mod commitments;
mod creation;
mod exhaustive;
mod forks;
mod format;
mod isolated_quorums;
mod latency;
mod limits;
mod network;
mod random;
mod reference;
mod script;
mod split_votes;
#[path = "../support/mod.rs"]
mod support;
