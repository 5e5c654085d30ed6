//! Runs scenarios against whole groups, and judges Huddle's promises from what clients saw.

pub mod analysis;
pub mod backend;
pub mod byzantine;
pub mod campaign;
pub mod driver;
pub mod history;
pub mod process;
pub mod report;
pub mod scenario;
pub mod sim;
pub mod site;
pub mod suite;
