//! Keeps the files of all groups within the device's quota.

use std::fs;

use huddle_engine::Engine;

use crate::directory::{DataDirectory, GroupFile};
use crate::error::{Error, Result};
use crate::group::Group;

/// Reclamation starts above this percentage of the quota, which leaves active groups room to grow between checks.
const RECLAIM_THRESHOLD_PERCENT: u64 = 80;

/// Discards other members' entries of groups that this node has left, largest store first, while usage is above the
/// threshold. Staff keep their stalls whole, because a statement needs every sale. Fails with [`Error::QuotaExceeded`] if usage then still exceeds `quota_bytes`.
pub(crate) fn enforce_quota(directory: &DataDirectory, mut groups: Vec<Group>, quota_bytes: u64) -> Result<()> {
    let threshold_bytes = quota_bytes / 100 * RECLAIM_THRESHOLD_PERCENT;
    let mut used_bytes = directory.measure_used_bytes()?;
    let has_takings =
        |engine: &Engine, _| Ok(engine.get_genesis().accepts_sale_requests() && engine.is_or_was_stall_staff());
    groups.retain(|group| !group.read(has_takings).unwrap_or(true));
    groups.sort_by_cached_key(|group| {
        fs::metadata(directory.get_path(group.get_id(), GroupFile::Store)).map_or(0, |metadata| metadata.len())
    });
    while used_bytes > threshold_bytes
        && let Some(group) = groups.pop()
    {
        if let Err(error) = group.reclaim_space() {
            tracing::warn!(%error, "failed to reclaim disk space");
        }
        used_bytes = directory.measure_used_bytes()?;
    }
    if used_bytes > quota_bytes { Err(Error::QuotaExceeded { used_bytes, quota_bytes }) } else { Ok(()) }
}
