//! Gets every voter's events to every member over a lossy shared channel.
//!
//! Voters take turns. A turn's frame holds the voter's new event and, about every other turn, a random linear
//! combination of recent events, which fills a different gap at each receiver. Requests and summaries back the coding
//! up, so that delivery depends neither on it nor on honest repair data. [`Gossip`] is the entry point.

mod budget;
mod coding;
mod collisions;
mod gossip;
mod loss_meter;
mod neighborhood;
mod pacer;
mod peers;
mod pool;
mod repair_rate;
mod requester;
mod responder;
mod rotation;
mod statistics;
mod subscription;
mod unicast;
pub mod wire;

pub use gossip::{Gossip, GossipConfig};
pub use statistics::GossipStatistics;
