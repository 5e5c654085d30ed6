//! Tests of links that talk through the radio model in virtual time.

mod blobs;
mod customers;
mod estimation;
mod frames;
mod messages;
mod network;
mod recovery;
