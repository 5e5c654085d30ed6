//! Moves the files of releases 0.1.0 to 0.5.0 into the [`DeviceStore`](crate::device_store::DeviceStore).
//!
//! Each start repeats whatever is left, so a crash or a full disk can stop it at any write. No old file is replaced or
//! removed before the store durably holds its content. A restore may bring old files back, which changes nothing.

mod block_files;
mod grow_only;
#[cfg(test)]
mod tests;
mod tickets;

pub(crate) use block_files::migrate_block_files;
pub(crate) use grow_only::migrate_grow_only_files;
pub(crate) use tickets::{TicketMigration, decode_old_ticket_file};
