//! Describes how old the operator's files are.

use huddle_settlement::StaleSource;
use huddle_types::{GroupId, TimestampMs};
use jiff::{SignedDuration, Timestamp};

use crate::spreadsheet::format_time;

/// Returns the earliest export time of a closing statement that `reissue` accepts as a vendor's latest. Nothing in that
/// file shows the block, and the vendor may have opened a stall since. An hour allows for collecting the files.
pub fn compute_earliest_fresh_time() -> TimestampMs {
    (Timestamp::now() - SignedDuration::from_hours(1)).as_millisecond().try_into().unwrap_or(0)
}

/// Parses the value of `--ended-at`.
pub fn parse_time(text: &str) -> Result<TimestampMs, &'static str> {
    (text.parse::<Timestamp>().ok().and_then(|time| time.as_millisecond().try_into().ok()))
        .ok_or("expected a date and a time with its UTC offset, such as 2027-07-18T23:00+02:00")
}

/// Returns the time in UTC, and how long ago that was.
pub fn format_age(time_ms: TimestampMs) -> String {
    let age_s = Timestamp::now().as_second().saturating_sub_unsigned(time_ms / 1000).max(0);
    format!("{}, {:#} ago", format_time(time_ms), SignedDuration::from_secs(age_s))
}

pub fn describe_stale_source(source: &StaleSource) -> String {
    format!("{source}; known until {}", format_age(source.known_until_ms))
}

pub fn describe_lost_stall(group: &GroupId) -> String {
    format!("LOST stall {group}, by your decision: sales that no file shows are not deducted from any ticket")
}
