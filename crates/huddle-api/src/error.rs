//! Errors of the client and the launcher.

use std::io;
use std::path::PathBuf;

use crate::ErrorDetail;

/// Result of a client or launcher call.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a client or launcher call failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The node answered with an error.
    #[error(transparent)]
    Refused(#[from] ErrorDetail),
    /// No node serves the data directory.
    #[error("no node is running on the data directory {0}; start one with `huddle node`")]
    NotRunning(PathBuf),
    /// The connection failed. The node may or may not have executed the request.
    #[error("the request to the node failed")]
    Http(#[from] reqwest::Error),
    /// The node ended a stream, which it does when it stops.
    #[error("the node closed the stream")]
    StreamClosed,
    /// A line of a stream is not an update.
    #[error("the node sent an invalid update")]
    Json(#[from] serde_json::Error),
    /// A node process exited or timed out before it served its API.
    #[error("the node failed to start: {0}")]
    Startup(String),
    /// A file or process operation failed.
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl Error {
    /// Returns a machine-readable code that never changes between releases.
    pub fn get_code(&self) -> &str {
        match self {
            Self::Refused(detail) => &detail.code,
            Self::NotRunning(_) => "node_not_running",
            Self::Http(_) | Self::StreamClosed | Self::Json(_) => "connection_failed",
            Self::Startup(_) => "startup_failed",
            Self::Io(_) => "io_failed",
        }
    }

    /// Returns whether the same call may succeed later.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::Refused(detail) => detail.retryable,
            other => matches!(other, Self::NotRunning(_) | Self::Http(_) | Self::StreamClosed),
        }
    }
}
