//! The file that holds the device's prepaid tickets and how far each is spent.

use std::io;
use std::path::{Path, PathBuf};

use huddle_engine::{HeldTicket, TicketStore};
use huddle_types::{Hash, codec};
use parking_lot::Mutex;

use crate::directory::write_private_file;
use crate::error::{PathContext, Result};

const FILE_NAME: &str = "tickets";
const VERSION: u8 = 1;

pub(crate) struct TicketFile {
    path: PathBuf,
    tickets: Mutex<Vec<HeldTicket>>,
}

fn compute_checksum(tickets: &[HeldTicket]) -> Hash {
    Hash::compute("huddle/ticket-file", tickets)
}

/// A corrupt file is refused, because a lowered cursor would make the device sign a double draw.
fn decode_tickets(bytes: &[u8]) -> io::Result<Vec<HeldTicket>> {
    if let Some(version) = bytes.first().filter(|&&version| version != VERSION) {
        return Err(io::Error::other(format!(
            "version {version} is not supported; this build reads version {VERSION}"
        )));
    }
    match codec::decode::<(u8, Vec<HeldTicket>, Hash)>(bytes) {
        Ok((_, tickets, checksum)) if checksum == compute_checksum(&tickets) => Ok(tickets),
        _ => Err(io::Error::other("the file is corrupt; move it away, and do not add its tickets again")),
    }
}

impl TicketFile {
    pub fn open(data_directory: &Path) -> Result<Self> {
        let path = data_directory.join(FILE_NAME);
        let tickets = match std::fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            result => result.and_then(|bytes| decode_tickets(&bytes)).with_path(&path)?,
        };
        Ok(Self { path, tickets: Mutex::new(tickets) })
    }
}

impl TicketStore for TicketFile {
    fn list_tickets(&self) -> Vec<HeldTicket> {
        self.tickets.lock().clone()
    }

    fn update_tickets(&self, update: &mut dyn FnMut(&mut Vec<HeldTicket>)) -> huddle_engine::Result<()> {
        let mut tickets = self.tickets.lock();
        let mut updated = tickets.clone();
        update(&mut updated);
        if updated != *tickets {
            write_private_file(&self.path, &codec::encode(&(VERSION, &updated, compute_checksum(&updated))))
                .map_err(|error| huddle_engine::Error::Storage(error.to_string()))?;
            *tickets = updated;
        }
        Ok(())
    }
}
