//! The embedding API, with real files, threads and loopback sockets.

mod closing;
mod customers;
mod directory;
mod failed_ids;
mod groups;
mod polling;
mod stall_chain;
mod stalls;
mod store_files;
mod support;
mod tickets;
mod transports;
