//! Orders a group's events by virtual voting, with one election per block.
//!
//! [`Consensus`] is the entry point. `docs/protocol/ordering.md` defines the rules and their terms, and
//! `docs/safety.md` proves them.

mod admission;
mod block;
mod block_time;
mod consensus;
mod creation;
mod dag;
mod election;
mod forks;
mod incomplete;
mod rounds;
mod schedule;
mod scope;
mod voter_set;
mod voting;

pub use admission::{MAX_DEPTH, WINDOW_DEPTH};
pub use consensus::{Consensus, Insertion, Output, Statistics};
pub use election::PASSING_VOTER_COUNT;
