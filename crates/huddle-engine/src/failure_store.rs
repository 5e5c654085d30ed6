//! The requests that have failed on a device. The log has no trace of them.

use std::io;

use huddle_types::EntryTag;

/// The tags of one group's failed requests, in a place that a loss or restore of the group's store leaves unchanged.
pub trait FailureStore: Send + Sync {
    /// Adds `tag`, and syncs it.
    fn save_tag(&self, tag: EntryTag) -> io::Result<()>;

    /// Returns whether `tag` was saved.
    fn contains_tag(&self, tag: EntryTag) -> io::Result<bool>;
}
