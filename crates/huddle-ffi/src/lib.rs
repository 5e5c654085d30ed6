//! Kotlin and Swift bindings for [`huddle_node`], through UniFFI.
//!
//! This crate only converts arguments and forwards calls. The request and view types are those of [`huddle_engine`].

mod group;
mod node;
mod offline;
mod timeout;
mod transport;

use huddle_engine::bindings::HuddleError;
use huddle_types::{GroupId, PublicKey, TopUp};

uniffi::setup_scaffolding!();
uniffi::use_remote_type!(huddle_engine::GroupId);
uniffi::use_remote_type!(huddle_engine::PublicKey);
uniffi::use_remote_type!(huddle_engine::TopUp);

type Result<T, E = HuddleError> = std::result::Result<T, E>;

fn convert_error(error: huddle_node::Error) -> HuddleError {
    HuddleError::new(error.get_code(), error.get_class(), &error)
}
