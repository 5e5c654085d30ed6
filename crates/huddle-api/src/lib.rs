//! The client side of a Huddle node's local HTTP API.
//!
//! [`Client::connect`] finds the node that runs on a data directory, and [`NodeProcess::spawn`] starts one. Most
//! request and response bodies are the view types of `huddle-engine`.

mod client;
mod endpoint;
mod error;
mod group_client;
mod message;
mod money;
mod process;
mod stall;
mod stream;

pub use client::Client;
pub use endpoint::{Endpoint, PublishedEndpoint};
pub use error::{Error, Result};
pub use group_client::GroupClient;
pub use message::*;
pub use money::*;
pub use process::{NodeLaunch, NodeProcess};
pub use stall::*;
pub use stream::UpdateStream;

/// The header of an export that is `false` if the group may have later entries, and otherwise `true`.
pub const IS_CURRENT_HEADER: &str = "huddle-is-current";
