//! The files that commands read and write.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, bail, ensure};
use encoding_rs::Encoding;
use huddle_settlement::MAX_FILE_BYTES;
use huddle_types::Hash;
use parking_lot::Mutex;
use rustix::fs::{FlockOperation, flock};
use rustix::io::Errno;
use tempfile::{NamedTempFile, TempPath};

use super::output::build_error;
use crate::spreadsheet::Sheet;

const LOCK_FILE_NAME: &str = ".huddle-output.lock";
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_SECRET_BYTES: u64 = 16 * 1024;

/// What this process has renamed into place, so that any later error can name it.
static COMMITTED_PATHS: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());

/// Makes a rename to `path` durable, and records it.
pub fn sync_parent_directory(path: &Path) -> io::Result<()> {
    COMMITTED_PATHS.lock().push(path.to_owned());
    sync_directory_entry(path)
}

/// Says which files this process has written, or returns `None` if there is none.
pub fn describe_committed_paths() -> Option<String> {
    let paths = COMMITTED_PATHS.lock();
    // The files of a temporary directory are gone.
    let paths = BTreeSet::from_iter(paths.iter().filter(|path| path.exists()));
    let mut parts = Vec::from_iter(paths.iter().take(3).map(|path| format!("{} is written", path.display())));
    parts.extend((paths.len() > parts.len()).then(|| format!("and {} more", paths.len() - parts.len())));
    (!parts.is_empty()).then(|| parts.join(", "))
}

pub fn read_file(path: &Path) -> Result<Vec<u8>> {
    let mut content = Vec::new();
    let byte_count = File::open(path).and_then(|file| file.take(MAX_FILE_BYTES + 1).read_to_end(&mut content));
    if byte_count.with_context(|| format!("cannot read {}", path.display()))? as u64 > MAX_FILE_BYTES {
        return Err(build_error("invalid_argument", format!("{} exceeds {MAX_FILE_BYTES} bytes", path.display())));
    }
    Ok(content)
}

/// Returns `argument`, or standard input if it is `-`.
pub fn read_secret_argument(argument: String) -> Result<String> {
    Ok(if argument == "-" { io::read_to_string(io::stdin().take(MAX_SECRET_BYTES))? } else { argument })
}

/// Reads the CSV file at `path`, whose header has `required_column`, and converts it with `parse_sheet`.
pub fn read_sheet<T>(path: &Path, required_column: &str, parse_sheet: impl FnOnce(Sheet) -> Result<T>) -> Result<T> {
    EncodingOption::default().read_sheet(path, required_column, &[], parse_sheet)
}

/// Returns whether the file at `path` holds `header` and no row, which [`read_sheet`] refuses.
pub fn is_header_only(path: &Path, header: &[&str]) -> bool {
    let normalize_text =
        |text: &str| text.trim_start_matches('\u{feff}').trim().replace([';', '\t'], ",").replace('"', "");
    // A pipe can be read only once.
    path.metadata().is_ok_and(|metadata| metadata.is_file() && metadata.len() <= MAX_SECRET_BYTES)
        && read_file(path).is_ok_and(|content| normalize_text(&String::from_utf8_lossy(&content)) == header.join(","))
}

#[derive(clap::Args, Default)]
pub struct EncodingOption {
    /// The code page of a CSV file that is not UTF-8, such as windows-1252, windows-1251 or shift_jis
    #[arg(long, value_name = "NAME", value_parser = parse_encoding)]
    encoding: Option<&'static Encoding>,
}

fn parse_encoding(label: &str) -> Result<&'static Encoding, &'static str> {
    Encoding::for_label_no_replacement(label.as_bytes())
        .ok_or("expected windows-1250 to windows-1258, windows-874, shift_jis, gbk, big5, euc-kr or macintosh")
}

impl EncodingOption {
    /// Like [`read_sheet`], in this encoding. The title of `required_column` may also name one of `units`.
    pub fn read_sheet<T>(
        &self,
        path: &Path,
        required_column: &str,
        units: &[String],
        parse_sheet: impl FnOnce(Sheet) -> Result<T>,
    ) -> Result<T> {
        (self.convert_to_utf8(read_file(path)?))
            .and_then(|bytes| parse_sheet(Sheet::parse(&bytes, required_column, units)?))
            .map_err(|error| build_error("invalid_csv", format!("{}: {error}", path.display())))
    }

    /// Returns `bytes` unchanged without `--encoding`. A byte order mark takes precedence over it.
    fn convert_to_utf8(&self, bytes: Vec<u8>) -> Result<Vec<u8>> {
        let Some(encoding) = self.encoding else { return Ok(bytes) };
        let (text, encoding, has_errors) = encoding.decode(&bytes);
        // Short text in a multibyte code page is often valid UTF-8 too, so there the option prevails.
        let is_separator = |character: char| character.is_ascii() && !character.is_alphabetic();
        if encoding.is_single_byte()
            && let Some(word) =
                str::from_utf8(&bytes).unwrap_or_default().split(is_separator).find(|word| !word.is_ascii())
        {
            bail!(
                "--encoding is {}, but the file is valid UTF-8, in which it contains {word:?}. If that text is wrong, first \
                 save the file as \"CSV UTF-8\". A file in UTF-8 needs no --encoding",
                encoding.name()
            );
        }
        ensure!(
            !has_errors,
            "the file is not {}; correct --encoding, or save the file as \"CSV UTF-8\"",
            encoding.name()
        );
        Ok(text.into_owned().into_bytes())
    }
}

/// Fails if `path` exists.
pub fn check_absent(path: &Path) -> Result<()> {
    if path.is_symlink() || path.try_exists()? {
        return Err(build_error("file_exists", format!("{} already exists; choose another path", path.display())));
    }
    Ok(())
}

/// Makes the directory entry of `path` durable.
fn sync_directory_entry(path: &Path) -> io::Result<()> {
    File::open(path.with_file_name("."))?.sync_all()
}

/// Durably creates `directory` and its missing ancestors.
pub fn create_directory(directory: &Path) -> Result<()> {
    let missing = Vec::from_iter(directory.ancestors().take_while(|path| path.file_name().is_some() && !path.exists()));
    (std::fs::create_dir_all(directory).and_then(|()| missing.into_iter().try_for_each(sync_directory_entry)))
        .with_context(|| format!("cannot create {}", directory.display()))
}

/// Returns `STEM-HASH.json`, so that files with different `content` never replace each other.
pub fn build_hashed_file_name(stem: &str, content: &str) -> String {
    format!("{stem}-{:.16}.json", Hash::compute("huddle/file-name", content).to_string())
}

/// A file that only its owner can access, and that appears at its path whole or not at all.
pub struct OutputFile<'a> {
    path: &'a Path,
    /// `path` with its symbolic links resolved, because a rename replaces a link and not its target.
    target_path: PathBuf,
    file: NamedTempFile,
}

fn describe_write_error(path: &Path) -> String {
    format!("cannot write {}", path.display())
}

fn resolve_file_link(path: &Path) -> io::Result<PathBuf> {
    if path.is_symlink() && path.is_file() { path.canonicalize() } else { Ok(path.to_owned()) }
}

/// Dropping it removes its lock file, and then releases the lock.
pub struct DirectoryLock {
    _path: TempPath,
    _file: File,
}

/// Waits for an exclusive lock for the directory of the file `path`, which serializes the commands that check that file
/// and then replace it. It locks a file there, because the caller may hold a lock on the directory itself. Returns `None`
/// if that file cannot be created or locked.
#[must_use]
pub fn lock_parent_directory(path: &Path) -> Option<DirectoryLock> {
    acquire_lock(path, FlockOperation::LockExclusive).ok()
}

/// Like [`lock_parent_directory`], but fails if another process holds the lock throughout `timeout`.
pub fn lock_parent_directory_within(path: &Path, timeout: Duration) -> Result<Option<DirectoryLock>> {
    let deadline = Instant::now() + timeout;
    loop {
        match acquire_lock(path, FlockOperation::NonBlockingLockExclusive) {
            Err(error) if Errno::from_io_error(&error) == Some(Errno::WOULDBLOCK) => {}
            result => return Ok(result.ok()),
        }
        ensure!(
            Instant::now() < deadline,
            "{} is not written: another process has held {LOCK_FILE_NAME} in its directory for the --timeout of {} s",
            path.display(),
            timeout.as_secs()
        );
        std::thread::sleep(LOCK_POLL_INTERVAL);
    }
}

fn acquire_lock(path: &Path, operation: FlockOperation) -> io::Result<DirectoryLock> {
    let lock_path = resolve_file_link(path)?.with_file_name(LOCK_FILE_NAME);
    loop {
        let file = File::options().append(true).create(true).open(&lock_path)?;
        flock(&file, operation)?;
        // The previous holder has removed the file that it locked.
        let inode = file.metadata()?.ino();
        if lock_path.metadata().is_ok_and(|metadata| metadata.ino() == inode) {
            return Ok(DirectoryLock { _path: TempPath::try_from_path(lock_path)?, _file: file });
        }
    }
}

impl<'a> OutputFile<'a> {
    /// Fails if `path` is a pipe, a device, a directory or a dangling link, because the rename would replace it.
    pub fn create(path: &'a Path) -> Result<Self> {
        Self::create_with(path, |target_path| NamedTempFile::new_in(target_path.with_file_name(".")))
    }

    /// Writes and syncs `content` under a fixed temporary name, so that it replaces what a killed process has left there.
    /// The caller must hold a lock that covers `path`.
    pub fn stage_locked(path: &'a Path, content: &[u8]) -> Result<Self> {
        let mut output = Self::create_with(path, |target_path| {
            let name = format!(".{}.tmp", target_path.file_name().unwrap_or_default().display());
            // If the file remains, its creation fails.
            _ = std::fs::remove_file(target_path.with_file_name(&name));
            tempfile::Builder::new().prefix(&name).rand_bytes(0).tempfile_in(target_path.with_file_name("."))
        })?;
        output.append_bytes(content)?;
        output.file.as_file().sync_all().with_context(|| describe_write_error(path))?;
        Ok(output)
    }

    fn create_with(path: &'a Path, create_file: impl FnOnce(&Path) -> io::Result<NamedTempFile>) -> Result<Self> {
        if path.symlink_metadata().is_ok() && !path.is_file() {
            let message = format!("{} exists and is not a regular file; choose another path", path.display());
            return Err(build_error("file_exists", message));
        }
        let target_path = resolve_file_link(path)?;
        let file = create_file(&target_path).with_context(|| describe_write_error(path))?;
        Ok(Self { path, target_path, file })
    }

    pub fn append_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        self.file.write_all(bytes).with_context(|| describe_write_error(self.path))
    }

    /// Returns the path of the content so far.
    pub fn get_temporary_path(&self) -> &Path {
        self.file.path()
    }

    /// Durably replaces any file at the path.
    pub fn commit(self) -> Result<()> {
        self.file.as_file().sync_all().with_context(|| describe_write_error(self.path))?;
        self.rename_file()?
    }

    /// Renames the synced file into place. The outer error precedes the rename, and the inner one follows it.
    pub fn rename_file(self) -> Result<Result<()>> {
        let Self { path, target_path, file } = self;
        file.persist(&target_path).map_err(io::Error::from).with_context(|| describe_write_error(path))?;
        Ok(sync_parent_directory(&target_path).with_context(|| format!("cannot sync {}", path.display())))
    }
}

pub fn write_file(path: &Path, content: impl AsRef<[u8]>) -> Result<()> {
    let mut file = OutputFile::create(path)?;
    file.append_bytes(content.as_ref())?;
    file.commit()
}
