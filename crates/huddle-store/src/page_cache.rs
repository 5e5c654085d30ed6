//! Makes the page cache of a file agree with the disk.
//!
//! After a failed sync ext4 keeps clean pages whose extents are still marked as unwritten. Writing such a page again
//! does not change that mark, so it would read as zeros after a reboot.

use std::fs::File;
use std::io;
use std::num::NonZeroU64;
use std::os::unix::fs::FileExt;

use rustix::fs::{Advice, fadvise};
use rustix::io::Errno;

/// A multiple of the largest folio with 4 KiB pages, since a folio is evicted only if the range covers it.
const CHUNK_BYTES: u64 = 2 << 20;

/// Replaces the cached pages of `file` by what the disk holds.
pub(crate) fn reload_file(file: &File) -> io::Result<()> {
    // Only clean pages can be evicted.
    file.sync_data()?;
    reload_chunks(file, file.metadata()?.len(), |offset| {
        Ok(fadvise(file, offset, NonZeroU64::new(CHUNK_BYTES), Advice::DontNeed)?)
    })?;
    file.sync_data()
}

fn reload_chunks(file: &impl FileExt, length: u64, evict_chunk: impl Fn(u64) -> io::Result<()>) -> io::Result<()> {
    for offset in (0..length).step_by(CHUNK_BYTES as usize) {
        let mut cached = vec![0; CHUNK_BYTES.min(length - offset) as usize];
        file.read_exact_at(&mut cached, offset)?;
        evict_chunk(offset)?;
        match file.read_exact_at(&mut vec![0; cached.len()], offset) {
            // The block of a failed write can be unreadable until it is written again.
            Err(error) if Errno::from_io_error(&error) == Some(Errno::IO) => file.write_all_at(&cached, offset)?,
            result => result?,
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};

    use super::*;

    /// Each byte is its chunk's index. The chunk at `failed_offset` is unreadable once it is evicted.
    #[derive(Default)]
    struct FaultyFile {
        failed_offset: u64,
        evicted_offset: Cell<Option<u64>>,
        writes: RefCell<Vec<(u64, Vec<u8>)>>,
    }

    impl FileExt for FaultyFile {
        fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
            if offset == self.failed_offset && self.evicted_offset.get() == Some(offset) {
                return Err(Errno::IO.into());
            }
            buffer.fill((offset / CHUNK_BYTES) as u8);
            Ok(buffer.len())
        }

        fn write_at(&self, buffer: &[u8], offset: u64) -> io::Result<usize> {
            self.writes.borrow_mut().push((offset, buffer.to_vec()));
            Ok(buffer.len())
        }
    }

    #[test]
    #[should_panic(expected = "bug 462")]
    fn file_reloads_after_the_kernel_has_evicted_the_page_of_a_failed_write() {
        let file = FaultyFile { evicted_offset: Cell::new(Some(0)), ..FaultyFile::default() };
        reload_chunks(&file, CHUNK_BYTES, |_| Ok(())).expect("bug 462");
    }

    #[test]
    fn only_an_unreadable_chunk_is_written_again_from_the_cache() {
        for (index, byte_count) in [(0, CHUNK_BYTES as usize), (1, CHUNK_BYTES as usize), (2, 100)] {
            let file = FaultyFile { failed_offset: index * CHUNK_BYTES, ..FaultyFile::default() };
            let evict_chunk = |offset| {
                file.evicted_offset.set(Some(offset));
                Ok(())
            };
            reload_chunks(&file, 2 * CHUNK_BYTES + 100, evict_chunk).unwrap();
            assert!(file.writes.take() == [(file.failed_offset, vec![index as u8; byte_count])], "chunk {index}");
        }
    }
}
