//! A model of a slow, lossy radio, and an emulator that passes UDP datagrams through it.
//!
//! [`Radio`] is deterministic and does no I/O: the simulator drives it in virtual time. [`Emulator`] drives the same
//! model in real time for node processes. Both treat frames as opaque bytes.

mod access_point;
mod channel;
mod config;
mod contention;
pub mod emulator;
mod loss;
mod model;
mod statistics;
mod topology;

pub use config::{ConfigError, RadioConfig};
pub use emulator::{Emulator, EmulatorStatistics};
pub use model::{CapturedFrame, Delivery, Radio, RadioFault};
pub use statistics::{RadioStatistics, StationStatistics};
pub use topology::{Partition, Placement};
