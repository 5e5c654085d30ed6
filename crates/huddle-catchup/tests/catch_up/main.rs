//! Tests of catch-up on real links and stores over the lossy radio model. A scripted group stands in for consensus.

mod dishonest;
mod honest;
mod large_snapshot;
mod network;
mod sales;
