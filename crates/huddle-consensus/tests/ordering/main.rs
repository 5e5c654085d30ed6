//! Tests of ordering through the crate's public interface.

mod creation;
mod exhaustive;
mod forks;
mod format;
mod latency;
mod limits;
mod network;
mod random;
mod reference;
#[path = "../support/mod.rs"]
mod support;
