//! Describes how old the operator's files are.

use huddle_settlement::{StaleSource, Vendor};
use huddle_types::{GroupId, PublicKey, TimestampMs};
use jiff::{SignedDuration, Timestamp};

use crate::spreadsheet::format_time;

/// Returns the time in UTC, and how long ago that was.
pub fn format_age(time_ms: TimestampMs) -> String {
    let age_s = Timestamp::now().as_second().saturating_sub_unsigned(time_ms / 1000).max(0);
    format!("{}, {:#} ago", format_time(time_ms), SignedDuration::from_secs(age_s))
}

pub fn describe_stale_source(source: &StaleSource) -> String {
    format!("{source}; known until {}", format_age(source.known_until_ms))
}

pub fn describe_lost_device(key: &PublicKey) -> String {
    format!("LOST device {key}, by your decision: sales at a stall that only it knows are not deducted from any ticket")
}

pub fn describe_lost_vendor(Vendor { key, name }: &Vendor) -> String {
    format!(
        "LOST vendor \"{name}\" ({key}), by your decision: it needs no statement, and sales that no file shows are not deducted from any ticket"
    )
}

pub fn describe_lost_stall(group: &GroupId) -> String {
    format!("LOST stall {group}, by your decision: sales that no file shows are not deducted from any ticket")
}
