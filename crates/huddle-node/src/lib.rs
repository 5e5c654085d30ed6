//! Huddle's embedding API: one device's key, storage, transport and groups.
//!
//! Open a [`Transport`], pass it to [`Node::open`], and create or join groups. Each [`Group`] wraps one
//! [`engine::Engine`], which the node feeds with datagrams and timer ticks from two background threads.
//!
//! Handles are cheap to clone and can be used from any thread. Ordinary calls block for at most a few disk syncs and
//! never wait for the network. Calls that wait for the group are `async` and work with any executor.
//!
//! ```
#![doc = include_str!("../examples/pay.rs")]
//! ```

mod clock;
mod commit_worker;
mod directory;
mod error;
mod failure_files;
mod group;
mod node;
mod proof_carrier;
mod quota;
mod runtime;
mod stall_files;
mod subscription;
mod ticket_file;
mod timer;
pub mod transport;

pub use directory::{KEY_FILE_NAME, load_key, load_or_create_key, register_new_key, store_key, write_private_file};
pub use error::{Error, Result};
pub use group::Group;
pub use huddle_engine as engine;
pub use huddle_types as types;
pub use node::{Node, NodeConfig, PurchaseOptions};
pub use subscription::{Feed, Subscription};
pub use transport::{Transport, TransportConfig};
