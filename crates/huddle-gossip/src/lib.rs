//! Gets every voter's recent events to every member over a lossy channel.
//!
//! Voters take turns. A turn's frame holds the voter's new event and random linear combinations of recent events, which
//! fill a different gap at each receiver. A member pulls what those do not supply. All of this only accelerates ordering:
//! a member that still waits gets a neighbor's journal from `huddle-catchup`. [`Gossip`] is the entry point.

mod answer_tracker;
mod coding;
mod collisions;
mod cpu_load;
mod gossip;
mod loss_meter;
mod neighborhood;
mod own_events;
mod pacer;
mod peers;
mod pool;
mod puller;
mod relay;
mod repair_rate;
mod responder;
mod statistics;
mod unicast;
pub mod wire;

pub use gossip::{Gossip, GossipConfig, OutgoingFrame};
pub use responder::compute_repayment_time;
pub use statistics::GossipStatistics;
