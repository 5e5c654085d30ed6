//! The embedding API, with real files, threads and loopback sockets.

mod directory;
mod groups;
mod polling;
mod support;
mod transports;
