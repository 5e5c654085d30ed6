//! Tests of the store through its public interface.

mod counter;
mod durability;
mod epochs;
mod faults;
mod journal;
mod log;
mod table_file;
mod tables;
