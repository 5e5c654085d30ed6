//! The file's layout: a versioned header, the extent map, the write-ahead log, and the extents that hold redb's pages.
//!
//! redb doubles its length whenever it runs out of pages, and uses a few at the new end first. So its address space is
//! mapped onto the file one extent at a time, in the order of first writes, and the file is as long as its content.

use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use redb::{BackendError, StorageBackend};

use crate::StoreError;
use crate::container::sync_disk;

/// The version of the file layout, the tables and the encoding of their values.
pub const FORMAT_VERSION: u32 = 5;
/// The oldest version that opens. Its rows are valid in [`FORMAT_VERSION`] too.
pub const MIN_FORMAT_VERSION: u32 = 2;

const MAGIC: &[u8; 12] = b"huddle-store";
const VERSION_OFFSET: u64 = 12;
/// Holds [`CREATING_MARKER`] until redb has initialized its pages. Only that value makes a creation start again.
const MARKER_OFFSET: u64 = 16;
const CREATING_MARKER: &[u8; 8] = b"CREATING";
const CREATED_MARKER: &[u8; 8] = b"created\0";
/// Holds the length of redb's address space.
const LENGTH_OFFSET: u64 = 24;
/// Holds the version from which the file was migrated, or zero.
const ORIGINAL_VERSION_OFFSET: u64 = 32;
/// Holds the bitwise complement of the version. It is zero until a release after 0.4.0 has opened the file.
const VERSION_COMPLEMENT_OFFSET: u64 = 36;
/// Holds a sequence number of the write-ahead log below which every commit is durable. It has a sector to itself.
pub(crate) const DURABLE_SEQUENCE_OFFSET: u64 = 512;
/// For each extent of the file, 1 plus its index in the address space as a `u16`. A zero ends the map.
const MAP_OFFSET: u64 = 4096;
const MAX_EXTENT_COUNT: u64 = 16 * 1024;
pub(crate) const WAL_OFFSET: u64 = MAP_OFFSET + 2 * MAX_EXTENT_COUNT;
pub(crate) const WAL_BYTES: u64 = 256 * 1024;
pub(crate) const EXTENTS_OFFSET: u64 = WAL_OFFSET + WAL_BYTES;
const EXTENT_BYTES: u64 = 512 * 1024;
const MAX_LENGTH: u64 = 2 * MAX_EXTENT_COUNT * EXTENT_BYTES;

/// Reads `out` at `offset` of a `disk` of `disk_length` bytes, with zeros beyond its end.
pub(crate) fn read_padded(
    disk: &dyn StorageBackend,
    disk_length: u64,
    offset: u64,
    out: &mut [u8],
) -> Result<(), BackendError> {
    let (existing, missing) = out.split_at_mut(disk_length.saturating_sub(offset).min(out.len() as u64) as usize);
    missing.fill(0);
    if existing.is_empty() { Ok(()) } else { disk.read(offset, existing) }
}

/// Writes `range` of `disk` again, so that the next sync covers it. After a failed sync, Linux keeps the pages in its
/// cache and never writes them.
pub(crate) fn rewrite_range(disk: &dyn StorageBackend, range: Range<u64>) -> Result<(), BackendError> {
    for offset in range.clone().step_by(EXTENT_BYTES as usize) {
        let mut bytes = vec![0; (range.end - offset).min(EXTENT_BYTES) as usize];
        read_padded(disk, disk.len()?, offset, &mut bytes)?;
        disk.write(offset, &bytes)?;
    }
    Ok(())
}

/// Fails unless `byte_count` bytes at `offset` lie within `disk_length`, as redb requires of a read.
pub(crate) fn check_read_bounds(disk_length: u64, offset: u64, byte_count: usize) -> io::Result<()> {
    let is_within_bounds = offset.saturating_add(byte_count as u64) <= disk_length;
    if is_within_bounds { Ok(()) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
}

pub(crate) fn read_field<const LENGTH: usize>(
    disk: &dyn StorageBackend,
    offset: u64,
) -> Result<[u8; LENGTH], BackendError> {
    let mut bytes = [0; LENGTH];
    disk.read(offset, &mut bytes).map(|()| bytes)
}

/// Splits `length` bytes at `offset` into each block's index, the offset in that block, and the range in those bytes.
pub(crate) fn split_into_blocks(
    offset: u64,
    length: usize,
    block_bytes: u64,
) -> impl Iterator<Item = (u64, u64, Range<usize>)> {
    let end = offset + length as u64;
    (offset / block_bytes..end.div_ceil(block_bytes)).filter(move |_| length > 0).map(move |index| {
        let (first, last) = (offset.max(index * block_bytes), end.min((index + 1) * block_bytes));
        (index, first % block_bytes, (first - offset) as usize..(last - offset) as usize)
    })
}

#[derive(Debug)]
struct Map {
    length: u64,
    file_length: u64,
    /// For each extent of the file, its index in the address space.
    extents: Vec<u64>,
}

impl Map {
    fn find_file_offset(&self, extent: u64) -> Option<u64> {
        Some(EXTENTS_OFFSET + self.extents.iter().position(|&mapped| mapped == extent)? as u64 * EXTENT_BYTES)
    }
}

/// redb's address space. A write that fails can be repeated.
#[derive(Debug)]
pub(crate) struct MappedDisk {
    file: Arc<dyn StorageBackend>,
    map: Mutex<Map>,
    /// The version that the file had before it was migrated, or else [`FORMAT_VERSION`].
    pub original_version: u32,
}

impl MappedDisk {
    /// Changes no file that may hold a commit.
    pub fn open(file: Arc<dyn StorageBackend>) -> Result<Self, StoreError> {
        if file.len()? == 0 {
            file.write(0, &[&MAGIC[..], &FORMAT_VERSION.to_le_bytes(), CREATING_MARKER, &[0; 12]].concat())?;
            // A header that a failed sync dropped would later read as a foreign file.
            sync_disk(&*file).inspect_err(|_| _ = file.set_len(0).and_then(|()| file.sync_data()))?;
        }
        if read_field(&*file, 0)? != *MAGIC {
            return Err(StoreError::Corrupt("the file does not start with a store header".into()));
        }
        let version = u32::from_le_bytes(read_field(&*file, VERSION_OFFSET)?);
        if !(MIN_FORMAT_VERSION..=FORMAT_VERSION).contains(&version) {
            let expected = read_field(&*file, VERSION_COMPLEMENT_OFFSET).map(|bytes| !u32::from_le_bytes(bytes));
            return Err(match expected {
                Ok(expected @ MIN_FORMAT_VERSION..=FORMAT_VERSION) => {
                    StoreError::Corrupt(format!("the format version is {version}, but was written as {expected}"))
                }
                _ => StoreError::UnknownVersion(version),
            });
        }
        let stored_version = u32::from_le_bytes(read_field(&*file, ORIGINAL_VERSION_OFFSET)?);
        let original_version = if stored_version == 0 { version } else { stored_version };
        if !(MIN_FORMAT_VERSION..=version).contains(&original_version) {
            return Err(StoreError::Corrupt(format!("the original format version {original_version} is invalid")));
        }
        let mut map = Map { length: 0, file_length: file.len()?, extents: Vec::new() };
        if read_field(&*file, MARKER_OFFSET)? == *CREATING_MARKER {
            file.set_len(MAP_OFFSET)?;
            map.file_length = MAP_OFFSET;
        } else {
            map.length = u64::from_le_bytes(read_field(&*file, LENGTH_OFFSET)?);
            let bytes: [u8; 2 * MAX_EXTENT_COUNT as usize] = read_field(&*file, MAP_OFFSET)?;
            let entries = bytes.as_chunks().0.iter().map(|&entry| u64::from(u16::from_le_bytes(entry)));
            map.extents = entries.map_while(|entry| entry.checked_sub(1)).collect();
            if !(1..=MAX_LENGTH).contains(&map.length) || map.extents.first() != Some(&0) {
                return Err(StoreError::Corrupt("the extent map is invalid".into()));
            }
        }
        Ok(Self { file, map: Mutex::new(map), original_version })
    }

    /// Makes the header and the extent map durable as they were read, and migrates an older version.
    pub fn sync_header(&self) -> Result<(), StoreError> {
        let file = &*self.file;
        rewrite_range(file, 0..ORIGINAL_VERSION_OFFSET + 4)?;
        rewrite_range(file, MAP_OFFSET..MAP_OFFSET + 2 * (self.lock_map().extents.len() as u64 + 1))?;
        // This is durable before a new version is, so that an older build never takes a migrated file for a damaged one.
        file.write(VERSION_COMPLEMENT_OFFSET, &(!FORMAT_VERSION).to_le_bytes())?;
        if u32::from_le_bytes(read_field(file, VERSION_OFFSET)?) < FORMAT_VERSION {
            file.write(ORIGINAL_VERSION_OFFSET, &self.original_version.to_le_bytes())?;
            sync_disk(file)?;
            // The older build must refuse the file before it holds a row that only this one can read.
            file.write(VERSION_OFFSET, &FORMAT_VERSION.to_le_bytes())?;
        }
        sync_disk(file)
    }

    /// Records that redb has initialized its pages.
    pub fn finish_creation(&self) -> Result<(), StoreError> {
        if read_field(&*self.file, MARKER_OFFSET)? == *CREATING_MARKER {
            self.file.write(MARKER_OFFSET, CREATED_MARKER)?;
            sync_disk(&*self.file)?;
        }
        Ok(())
    }

    /// Zeroes the parts of `range` of the address space that the file still holds from before it shrank.
    fn zero_range(&self, map: &Map, range: Range<u64>) -> Result<(), BackendError> {
        let byte_count = range.end.saturating_sub(range.start) as usize;
        for (extent, extent_offset, part) in split_into_blocks(range.start, byte_count, EXTENT_BYTES) {
            let file_offset = map.find_file_offset(extent).unwrap_or(map.file_length) + extent_offset;
            if file_offset < map.file_length {
                self.file
                    .write(file_offset, &vec![0; (map.file_length - file_offset).min(part.len() as u64) as usize])?;
            }
        }
        Ok(())
    }

    fn lock_map(&self) -> MutexGuard<'_, Map> {
        self.map.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns the offset of `extent` in the file, after appending it if necessary.
    fn allocate_extent(&self, extent: u64) -> Result<u64, BackendError> {
        let mut map = self.lock_map();
        if let Some(file_offset) = map.find_file_offset(extent) {
            return Ok(file_offset);
        }
        let index = map.extents.len() as u64;
        if index == MAX_EXTENT_COUNT {
            return Err(io::Error::from(io::ErrorKind::FileTooLarge).into());
        }
        self.file.write(MAP_OFFSET + 2 * index, &(extent as u16 + 1).to_le_bytes())?;
        map.extents.push(extent);
        Ok(EXTENTS_OFFSET + index * EXTENT_BYTES)
    }
}

impl StorageBackend for MappedDisk {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.lock_map().length)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let map = self.lock_map();
        check_read_bounds(map.length, offset, out.len())?;
        for (extent, extent_offset, range) in split_into_blocks(offset, out.len(), EXTENT_BYTES) {
            let file_offset = map.find_file_offset(extent).unwrap_or(map.file_length) + extent_offset;
            read_padded(&*self.file, map.file_length, file_offset, &mut out[range])?;
        }
        Ok(())
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        if length > MAX_LENGTH {
            return Err(io::Error::from(io::ErrorKind::FileTooLarge).into());
        }
        let mut map = self.lock_map();
        self.zero_range(&map, map.length..length)?;
        self.file.write(LENGTH_OFFSET, &length.to_le_bytes())?;
        map.length = length;
        while map.extents.last().is_some_and(|extent| extent * EXTENT_BYTES >= length) {
            self.file.write(MAP_OFFSET + 2 * (map.extents.len() as u64 - 1), &[0; 2])?;
            map.extents.pop();
        }
        let unused_bytes = map.extents.last().map_or(0, |extent| ((extent + 1) * EXTENT_BYTES).saturating_sub(length));
        let file_length = EXTENTS_OFFSET + map.extents.len() as u64 * EXTENT_BYTES - unused_bytes;
        if file_length < map.file_length {
            self.file.set_len(file_length)?;
            map.file_length = file_length;
        }
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.file.sync_data()
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        for (extent, extent_offset, range) in split_into_blocks(offset, data.len(), EXTENT_BYTES) {
            let (file_offset, part) = (self.allocate_extent(extent)? + extent_offset, &data[range]);
            self.file.write(file_offset, part)?;
            let mut map = self.lock_map();
            map.file_length = map.file_length.max(file_offset + part.len() as u64);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryDisk;
    use crate::container::Container;

    #[test]
    fn backends_zero_new_positions_and_refuse_reads_beyond_their_length() {
        let open_mapped = || Arc::new(MappedDisk::open(MemoryDisk::new().open_connection()).unwrap());
        for backend in [open_mapped() as Arc<dyn StorageBackend>, Arc::new(Container::new(open_mapped()))] {
            backend.set_len(3 * EXTENT_BYTES).unwrap();
            for extent in [0, 2, 1] {
                backend.write(extent * EXTENT_BYTES, &vec![1; EXTENT_BYTES as usize]).unwrap();
            }
            backend.set_len(EXTENT_BYTES + 10).unwrap();
            assert!(backend.read(EXTENT_BYTES, &mut [0; 11]).is_err());
            backend.set_len(3 * EXTENT_BYTES).unwrap();
            let mut bytes = vec![2; 3 * EXTENT_BYTES as usize];
            backend.read(0, &mut bytes).unwrap();
            assert!((0..).zip(bytes).all(|(offset, byte)| byte == u8::from(offset < EXTENT_BYTES + 10)));
        }
    }
}
