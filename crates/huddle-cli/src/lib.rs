//! The `huddle` binary: node daemon, HTTP API, wallet page, commands and demo.
//!
//! Another program can serve the same API for its own [`huddle_node::Node`] with [`daemon::serve_node`]. Scanning
//! a QR code runs the current executable as `decode-qr-code WIDTH`, which [`run_command_line`] handles.

mod command;
pub mod daemon;
mod demo;
mod qr_decoder;
mod server;
mod signal;
mod spreadsheet;

pub use command::run_command_line;
