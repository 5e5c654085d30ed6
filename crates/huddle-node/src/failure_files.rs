//! Records each failed request of a group as an empty file in the state directory.

use std::fs::File;
use std::io;
use std::path::PathBuf;

use huddle_engine::FailureStore;
use huddle_types::EntryTag;

use crate::directory::create_private_file;

pub(crate) struct FailureFiles {
    /// The path of the group's rollback counter. The files differ from it in their extensions.
    pub counter_path: PathBuf,
}

impl FailureFiles {
    fn get_path(&self, tag: EntryTag) -> PathBuf {
        self.counter_path.with_extension(tag.0.map(|byte| format!("{byte:02x}")).concat() + ".failed")
    }
}

impl FailureStore for FailureFiles {
    fn save_tag(&self, tag: EntryTag) -> io::Result<()> {
        create_private_file(&self.get_path(tag))?.sync_all()?;
        File::open(self.counter_path.with_file_name("."))?.sync_all()
    }

    fn contains_tag(&self, tag: EntryTag) -> io::Result<bool> {
        self.get_path(tag).try_exists()
    }
}
