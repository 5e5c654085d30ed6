//! Reads a newline-delimited JSON stream.

use reqwest::Response;

use crate::{Error, Result, Update};

/// An open stream of one group's final entries and status changes.
#[derive(Debug)]
pub struct UpdateStream {
    response: Response,
    buffer: Vec<u8>,
    read_offset: usize,
}

impl UpdateStream {
    pub(crate) fn new(response: Response) -> Self {
        Self { response, buffer: Vec::new(), read_offset: 0 }
    }

    /// Waits for the next entry or status. An [`Update::Error`] is returned as `Err`. Cancelling loses no update.
    pub async fn read_update(&mut self) -> Result<Update> {
        loop {
            let unread = &self.buffer[self.read_offset..];
            if let Some(line_length) = unread.iter().position(|&byte| byte == b'\n') {
                self.read_offset += line_length + 1;
                return match serde_json::from_slice(&unread[..line_length])? {
                    Update::Error(detail) => Err(detail.into()),
                    update => Ok(update),
                };
            }
            let chunk = self.response.chunk().await?.ok_or(Error::StreamClosed)?;
            self.buffer.drain(..std::mem::take(&mut self.read_offset));
            self.buffer.extend_from_slice(&chunk);
        }
    }
}
