//! Runs scenarios against whole groups, and judges Huddle's promises from what clients saw.

pub mod backend;
pub mod process;
pub mod scenario;
