//! The files through which a node tells its owner's programs where its API is.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use rustix::fs::{FlockOperation, flock};
use rustix::io::Errno;
use tempfile::{NamedTempFile, TempPath};

use crate::{Error, Result};

const URL_FILE_NAME: &str = "api-url";
const TOKEN_FILE_NAME: &str = "api-token";
/// A stopped node's files get this extension, and reserve the disk space of its next start.
const RESERVED_EXTENSION: &str = "reserved";

/// The address and bearer token of one run of a node.
#[derive(Clone)]
pub struct Endpoint {
    /// Scheme, host and port, such as `http://127.0.0.1:7420`.
    pub url: String,
    /// The bearer token.
    pub token: String,
}

impl Endpoint {
    /// Reads the endpoint of the node that is running on `data_directory`.
    ///
    /// The files of a crashed node give [`Error::NotRunning`], because any local user may have bound its port since.
    pub fn read(data_directory: &Path) -> Result<Self> {
        let token_file = match File::open(data_directory.join(TOKEN_FILE_NAME)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Err(Error::NotRunning(data_directory.into()))?,
            result => result?,
        };
        match flock(&token_file, FlockOperation::NonBlockingLockShared) {
            Ok(()) => Err(Error::NotRunning(data_directory.into())),
            Err(Errno::WOULDBLOCK) => Ok(Self {
                token: io::read_to_string(token_file)?,
                url: fs::read_to_string(data_directory.join(URL_FILE_NAME))?,
            }),
            Err(errno) => Err(io::Error::from(errno).into()),
        }
    }

    /// Writes this endpoint to `data_directory`, readable by the owner only.
    pub fn publish(&self, data_directory: &Path) -> io::Result<PublishedEndpoint> {
        let [token_path, url_path] = [TOKEN_FILE_NAME, URL_FILE_NAME].map(|file_name| data_directory.join(file_name));
        reserve_files(data_directory);
        // The URL is written first and read last, so that no reader sends this token to an earlier run's port.
        create_private_file(&url_path, &self.url)?.persist(&url_path)?;
        let token_file = create_private_file(&token_path, &self.token)?;
        flock(&token_file, FlockOperation::LockExclusive)?;
        let locked_file = token_file.persist(token_path)?;
        Ok(PublishedEndpoint { data_directory: data_directory.into(), _locked_file: locked_file })
    }

    /// Returns the link that opens the server's web page. The token is in the fragment, which browsers do not send.
    pub fn get_page_url(&self) -> String {
        format!("{}/#token={}", self.url, self.token)
    }
}

/// Renames the files of a run that has ended. Either may be absent.
fn reserve_files(data_directory: &Path) {
    for path in [TOKEN_FILE_NAME, URL_FILE_NAME].map(|file_name| data_directory.join(file_name)) {
        // Readers ignore files that remain, because the lock is released.
        let _ = fs::rename(&path, path.with_extension(RESERVED_EXTENSION));
    }
}

/// Returns a temporary file for `path` with `content` and mode 0600, and consumes the reserved file of `path`.
fn create_private_file(path: &Path, content: &str) -> io::Result<NamedTempFile> {
    let reserved_path = TempPath::try_from_path(path.with_extension(RESERVED_EXTENSION))?;
    let mut new_file = NamedTempFile::new_in(path.with_file_name("."))?;
    // The sync allocates the block that a later run on a full disk reuses. After a power loss the file would be empty.
    let result = new_file.write_all(content.as_bytes()).and_then(|()| new_file.as_file().sync_all());
    let Err(error) = result else { return Ok(new_file) };
    // It is overwritten in place, because a store that awaits space could take the blocks that a removal frees.
    let mut file = File::options().write(true).open(&reserved_path).map_err(|_| error)?;
    file.set_permissions(Permissions::from_mode(0o600))?;
    file.write_all(content.as_bytes())?;
    file.set_len(content.len() as u64)?;
    Ok(NamedTempFile::from_parts(file, reserved_path))
}

/// Marks an [`Endpoint`] as live until it is dropped or the process ends.
#[derive(Debug)]
pub struct PublishedEndpoint {
    data_directory: PathBuf,
    _locked_file: File,
}

impl Drop for PublishedEndpoint {
    fn drop(&mut self) {
        reserve_files(&self.data_directory);
    }
}
