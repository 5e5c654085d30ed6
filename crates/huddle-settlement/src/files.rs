//! Reads and verifies statements, receipts and ticket lists on all cores.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use huddle_ledger::{MAX_FILE_BYTES, Proof, ProofError, VerifiedStatement, verify_proof_file};
use huddle_types::{DirectVerifier, ListedTicket, verify_in_batch};
use rayon::iter::{Either, IndexedParallelIterator, IntoParallelRefIterator, ParallelIterator};
use rayon::slice::ParallelSlice;

/// How many tickets have their signatures checked together.
const BATCH_TICKET_COUNT: usize = 256;

/// Why a file contributes no statement.
#[derive(Debug, thiserror::Error)]
pub enum FileError {
    /// The file cannot be read.
    #[error(transparent)]
    Read(#[from] std::io::Error),
    /// The path is a pipe or a device, whose content may never end.
    #[error("it is not a regular file")]
    NotRegular,
    /// The file exceeds [`MAX_FILE_BYTES`].
    #[error("the file exceeds {MAX_FILE_BYTES} bytes")]
    TooLarge,
    /// The file does not verify.
    #[error(transparent)]
    Proof(#[from] ProofError),
    /// The file is another kind of proof.
    #[error("the file is a valid proof but neither a statement nor a receipt")]
    NotStatement,
    /// The file is a receipt that proves only its record.
    #[error(
        "the receipt holds no balances, because it is from release 0.1 or was saved with --parties-only; export a full receipt or a statement with this release"
    )]
    NoBalances,
}

/// A file that [`read_statements`] left out.
#[derive(Debug)]
pub struct RefusedFile {
    /// The file.
    pub path: PathBuf,
    /// The cause.
    pub error: FileError,
}

/// macOS stores the attributes of the file `NAME` in `._NAME` on other file systems and in archives.
fn has_apple_double_name(path: &Path) -> bool {
    path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"._"))
}

fn read_statement(path: &Path) -> Result<Vec<VerifiedStatement>, FileError> {
    let metadata = path.metadata()?;
    if !metadata.is_file() {
        return Err(FileError::NotRegular);
    }
    if metadata.len() > MAX_FILE_BYTES {
        return Err(FileError::TooLarge);
    }
    let mut content = Vec::with_capacity(metadata.len() as usize);
    File::open(path)?.take(metadata.len()).read_to_end(&mut content)?;
    let proof = match verify_proof_file(&content, None, &DirectVerifier) {
        Err(ProofError::Malformed(_)) if has_apple_double_name(path) => return Ok(Vec::new()),
        result => result?,
    };
    match proof {
        Proof::Statement(statement) => Ok(vec![*statement]),
        Proof::Receipt(receipt) => Ok(vec![receipt.into_statement().ok_or(FileError::NoBalances)?]),
        Proof::HistoryConflict(conflict) => Ok(conflict.statements.into()),
        Proof::SaleReceipt(receipt) => Ok(vec![receipt.into_statement()]),
        Proof::SaleConflict(conflict) => Ok(conflict.into_statements().into()),
        _ => Err(FileError::NotStatement),
    }
}

/// Returns the index of the first of `tickets` that fails [`ListedTicket::verify`].
pub fn find_forged_ticket(tickets: &[ListedTicket]) -> Option<usize> {
    let is_forged = |batch: &[ListedTicket]| {
        !verify_in_batch(&DirectVerifier, |verifier| batch.iter().all(|listed| listed.verify(verifier)))
    };
    let start = tickets.par_chunks(BATCH_TICKET_COUNT).position_first(is_forged)? * BATCH_TICKET_COUNT;
    tickets[start..].iter().position(|listed| !listed.verify(&DirectVerifier)).map(|offset| start + offset)
}

/// Verifies the files at `paths`, and calls `report_progress` after each, from any thread.
pub fn read_statements(
    paths: &[PathBuf],
    report_progress: impl Fn() + Sync,
) -> (Vec<VerifiedStatement>, Vec<RefusedFile>) {
    let (statements, refused): (Vec<_>, _) = paths.par_iter().partition_map(|path| {
        let result = read_statement(path);
        report_progress();
        result.map_or_else(|error| Either::Right(RefusedFile { path: path.clone(), error }), Either::Left)
    });
    (statements.into_iter().flatten().collect(), refused)
}
