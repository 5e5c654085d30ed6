//! The files through which a node tells its owner's programs where its API is.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use rustix::fs::{FlockOperation, flock};
use rustix::io::Errno;
use tempfile::NamedTempFile;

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
        for path in [TOKEN_FILE_NAME, URL_FILE_NAME].map(|file_name| data_directory.join(file_name)) {
            // This frees the space of the new files on a full disk. Either file may be absent.
            let _ = (fs::remove_file(path.with_extension(RESERVED_EXTENSION)), fs::remove_file(path));
        }
        // The URL is written first and read last, so that no reader sends this token to an earlier run's port.
        create_private_file(data_directory, &self.url)?.persist(data_directory.join(URL_FILE_NAME))?;
        let token_file = create_private_file(data_directory, &self.token)?;
        flock(&token_file, FlockOperation::LockExclusive)?;
        let locked_file = token_file.persist(data_directory.join(TOKEN_FILE_NAME))?;
        Ok(PublishedEndpoint { data_directory: data_directory.into(), _locked_file: locked_file })
    }

    /// Returns the link that opens the server's web page. The token is in the fragment, which browsers do not send.
    pub fn get_page_url(&self) -> String {
        format!("{}/#token={}", self.url, self.token)
    }
}

/// `tempfile` creates files with mode 0600.
fn create_private_file(directory: &Path, content: &str) -> io::Result<NamedTempFile> {
    let mut file = NamedTempFile::new_in(directory)?;
    file.write_all(content.as_bytes())?;
    Ok(file)
}

/// Marks an [`Endpoint`] as live until it is dropped or the process ends.
#[derive(Debug)]
pub struct PublishedEndpoint {
    data_directory: PathBuf,
    _locked_file: File,
}

impl Drop for PublishedEndpoint {
    fn drop(&mut self) {
        for file_name in [TOKEN_FILE_NAME, URL_FILE_NAME] {
            // Readers ignore files that remain, because the lock is released.
            let path = self.data_directory.join(file_name);
            let _ = fs::rename(&path, path.with_extension(RESERVED_EXTENSION));
        }
    }
}
