//! The requests that a device has withdrawn. The log may have no trace of them.

use std::io;

use huddle_types::EntryTag;

/// The tags of one group's withdrawn requests, in a place that a loss or restore of the group's store leaves unchanged.
pub trait FailureStore: Send + Sync {
    /// Adds `tag`, and syncs it.
    fn save_tag(&self, tag: EntryTag) -> io::Result<()>;

    /// Returns whether `tag` was saved.
    fn contains_tag(&self, tag: EntryTag) -> io::Result<bool>;
}
