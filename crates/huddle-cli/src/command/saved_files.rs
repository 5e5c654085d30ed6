//! Decides what a statement, a receipt or an export may replace.
//!
//! Invariant: an output replaces only an empty file or one of its own kind, and no evidence in that file is lost. It may be
//! the only copy, since the store can have been restored, damaged or deleted since.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufReader, Read};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use huddle_ledger::{
    GroupDebts, HistoryConflict, Proof, ProofError, VerifiedProof, VerifiedStatement, verify_proof_file,
};
use huddle_types::{Hash, MemoizingVerifier, PublicKey};
use serde::Deserialize;
use serde_json::Value;

use super::files::{OutputFile, lock_parent_directory, lock_parent_directory_within, read_file, write_file};
use super::output::build_error;

const CSV_EXPORT_PREFIX: &str = "\u{feff}position,time,kind,account,";
const EXPORT_PREFIXES: [&str; 3] = [CSV_EXPORT_PREFIX, "[{\"position\":", "[]\n"];
const PROOF_PREFIXES: [&str; 2] = ["{\"version\":1,\"proof\":", "{\"version\":2,\"proof\":"];

fn build_refusal(path: &Path, cause: &str) -> anyhow::Error {
    build_error("file_exists", format!("{} holds {cause}; choose another path", path.display()))
}

/// Returns whether the file at `path` starts with one of `prefixes`, or is truncated within it.
fn has_prefix(path: &Path, prefixes: &[&str]) -> Result<bool> {
    let mut start = Vec::new();
    (File::open(path).and_then(|file| file.take(64).read_to_end(&mut start)))
        .with_context(|| format!("cannot read {}", path.display()))?;
    Ok(prefixes.iter().any(|prefix| start.starts_with(prefix.as_bytes()) || prefix.as_bytes().starts_with(&start)))
}

/// Returns whether `new` continues the history of `old`, and has all of its accounts, sale requests and known stalls.
fn covers_statement(new: &VerifiedStatement, old: &VerifiedStatement) -> bool {
    let collect_account_ids =
        |statement: &VerifiedStatement| BTreeSet::from_iter(statement.list_accounts().iter().map(|account| account.id));
    new.group() == old.group()
        && (new.is_closed(), new.log().length()) >= (old.is_closed(), old.log().length())
        && HistoryConflict::find(new, std::slice::from_ref(old)).is_none()
        && collect_account_ids(new).is_superset(&collect_account_ids(old))
        && new.list_proven_sales().is_superset(&old.list_proven_sales())
        && old.get_known_stalls().is_none_or(|old| {
            new.get_known_stalls().is_some_and(|new| old.stalls.iter().all(|stall| new.stalls.contains(stall)))
        })
}

/// Returns whether `new` proves everything for which `old` was saved.
fn covers_proof(new: &VerifiedProof, old: &VerifiedProof) -> bool {
    match (new, old) {
        (Proof::Statement(new), Proof::Statement(old)) => covers_statement(new, old),
        (Proof::Receipt(new), Proof::Receipt(old)) => {
            let is_covered = |old| new.statement.as_ref().is_some_and(|new| covers_statement(new, old));
            (&new.genesis, new.position, &new.record) == (&old.genesis, old.position, &old.record)
                && old.statement.as_ref().is_none_or(is_covered)
        }
        (Proof::SaleReceipt(new), Proof::SaleReceipt(old)) => {
            (new.group, new.id) == (old.group, old.id)
                && new.result.implies(&old.result)
                && new.is_endorsed >= old.is_endorsed
        }
        _ => false,
    }
}

/// Returns whether `new` shows all that the device of `old` has attested to the operator.
fn covers_attestation(new: &VerifiedStatement, old: &VerifiedStatement) -> bool {
    let [new_attestation, old_attestation] =
        [new, old].map(|statement| statement.get_known_stalls().and_then(|known| known.get_attestation()));
    old_attestation.is_none_or(|old_attestation| {
        new.get_exporter() == old.get_exporter()
            && new_attestation.is_some_and(|new_attestation| {
                (old_attestation.challenge)
                    .is_none_or(|each| each.is_nonce() || new_attestation.challenge == Some(each))
                    && new_attestation.blocked_tickets.is_superset(&old_attestation.blocked_tickets)
            })
    })
}

/// Returns whether `new` lists each transfer of `old` that a settlement can use. That reads only the lists of the longest log.
fn covers_transfers(new: &VerifiedStatement, old: &VerifiedStatement) -> bool {
    let collect_positions = |statement: &VerifiedStatement| {
        BTreeSet::from_iter(statement.iter_listed_transfers().map(|(position, _)| position))
    };
    new.log() != old.log() || collect_positions(new).is_superset(&collect_positions(old))
}

/// Fails unless the proof `content` may replace the file at `path`. Returns whether that file must be kept beside it.
fn check_proof_replaceable(path: &Path, content: &str, verifier: &MemoizingVerifier) -> Result<bool> {
    let is_comparable = path.metadata()?.len() <= huddle_ledger::MAX_FILE_BYTES;
    ensure!(is_comparable, build_refusal(path, "more than a proof can have"));
    let old = match verify_proof_file(&read_file(path)?, None, verifier) {
        Ok(old) => old,
        Err(error @ (ProofError::Version(_) | ProofError::ReplayTimeout(_))) => {
            return Err(build_refusal(path, &format!("a proof that cannot be compared ({error})")));
        }
        Err(_) if has_prefix(path, &PROOF_PREFIXES)? => return Ok(false),
        Err(_) => return Err(build_refusal(path, "a file that is not a statement or a receipt")),
    };
    let new = verify_proof_file(content.as_bytes(), None, verifier)?;
    match (&new, &old, covers_proof(&new, &old)) {
        (Proof::Statement(new), Proof::Statement(old), true) => {
            let covers_links = GroupDebts::from_statement(new).covers_links(&GroupDebts::from_statement(old));
            Ok(!covers_attestation(new, old) || !covers_transfers(new, old) || !covers_links)
        }
        (Proof::Receipt(_) | Proof::SaleReceipt(_), Proof::Receipt(_) | Proof::SaleReceipt(_), is_covered) => {
            Ok(!is_covered)
        }
        _ => Err(build_refusal(path, &format!("a proof that the new file does not cover ({old})"))),
    }
}

/// Copies the file at `path` to a name beside it that has its hash, and returns that path.
fn keep_copy(path: &Path, extension: &str) -> Result<PathBuf> {
    let content = read_file(path)?;
    let suffix = hex::encode(&Hash::compute("huddle/replaced-receipt", &content).0[..8]);
    let copy_path = path.with_extension(format!("{suffix}.{extension}"));
    write_file(&copy_path, content)?;
    Ok(copy_path)
}

/// Writes the proof `content`, unless `path` holds a file of another kind or a statement that it does not continue. A
/// replaced receipt, attestation, list of transfers or proof of a link that it does not cover is kept at the returned path. It waits up to `lock_timeout` for the
/// directory's lock.
pub fn write_proof_file(path: &Path, content: &str, lock_timeout: Duration) -> Result<Option<PathBuf>> {
    let _lock = lock_parent_directory_within(path, lock_timeout)?;
    replace_proof_file(path, content, &MemoizingVerifier::default())
}

/// Like [`write_proof_file`], with no timeout, and with a `verifier` that may have checked `content` already.
pub fn write_proof_file_with_verifier(
    path: &Path,
    content: &str,
    verifier: &MemoizingVerifier,
) -> Result<Option<PathBuf>> {
    let _lock = lock_parent_directory(path);
    replace_proof_file(path, content, verifier)
}

/// The caller must hold the lock of the directory of `path`.
fn replace_proof_file(path: &Path, content: &str, verifier: &MemoizingVerifier) -> Result<Option<PathBuf>> {
    let needs_copy = path.is_file() && check_proof_replaceable(path, content, verifier)?;
    let copy_path = needs_copy.then(|| keep_copy(path, "json")).transpose()?;
    write_file(path, content)?;
    Ok(copy_path)
}

/// What identifies an entry of an export. Only JSON has the labels, and only CSV has their keys as fields.
#[derive(Deserialize)]
struct ExportedEntry {
    position: u64,
    kind: String,
    account: Option<Value>,
    account_key: Option<String>,
    counterparty: Option<Value>,
    counterparty_key: Option<String>,
    amount: Option<Value>,
    #[serde(alias = "memo")]
    reference: Option<String>,
}

impl ExportedEntry {
    /// A field is `None` if the node may not know it, as it may lack the key of an archived account.
    fn into_fields(self) -> (u64, [Option<String>; 5]) {
        let get_key = |label: Option<Value>| Some(label?["key"].as_str()?.to_owned());
        // Release 0.5.0 omitted the guests' shares of an expense.
        let amount = self.amount.filter(|_| self.kind != "request").map(|amount| amount.to_string());
        let account_key = self.account_key.or(get_key(self.account));
        let counterparty_key = self.counterparty_key.or(get_key(self.counterparty));
        (self.position, [Some(self.kind), account_key, counterparty_key, amount, self.reference])
    }
}

struct ExportRow {
    fields: [Option<String>; 5],
    /// The CSV columns with a value or a user's note.
    filled_columns: BTreeSet<usize>,
    /// The CSV columns for the name and the key of each account whose key the row has.
    label_columns: BTreeSet<usize>,
}

impl ExportRow {
    /// Returns whether this row fills each cell that `old` fills, except for an archived account that the node no longer knows.
    fn has_cells_of(&self, old: &Self) -> bool {
        let is_forgotten = |index| old.label_columns.contains(index) && !self.label_columns.contains(index);
        old.filled_columns.difference(&self.filled_columns).all(is_forgotten)
    }
}

/// The column names of an export, which are `None` for JSON, and its entries by position.
type Export = (Option<csv::StringRecord>, BTreeMap<u64, ExportRow>);

/// Returns the value of [`ExportRow::label_columns`].
fn list_label_columns(header: &csv::StringRecord, record: &csv::StringRecord) -> BTreeSet<usize> {
    let is_label = |name: &str| {
        let key_column = format!("{}_key", name.trim_end_matches("_key"));
        header.iter().zip(record).any(|(name, cell)| name == key_column && cell.parse::<PublicKey>().is_ok())
    };
    (0..record.len()).filter(|&index| is_label(&header[index])).collect()
}

fn read_export(path: &Path) -> Result<Export> {
    let reader = BufReader::new(File::open(path)?);
    let build_row = |entry: ExportedEntry, (filled_columns, label_columns)| {
        let (position, fields) = entry.into_fields();
        (position, ExportRow { fields, filled_columns, label_columns })
    };
    if !has_prefix(path, &[CSV_EXPORT_PREFIX])? {
        let entries: Vec<ExportedEntry> = serde_json::from_reader(reader)?;
        return Ok((None, entries.into_iter().map(|entry| build_row(entry, Default::default())).collect()));
    }
    let mut reader = csv::Reader::from_reader(reader);
    let (header, mut rows) = (reader.headers()?.clone(), BTreeMap::new());
    for record in reader.records() {
        let record = record?;
        let filled_columns = (0..record.len()).filter(|&index| !record[index].is_empty()).collect();
        let columns = (filled_columns, list_label_columns(&header, &record));
        rows.extend([build_row(record.deserialize(Some(&header))?, columns)]);
    }
    Ok((Some(header), rows))
}

/// Returns whether the content of `path` is the start of that of `new_path`.
fn is_start_of(path: &Path, new_path: &Path) -> Result<bool> {
    let mut new_bytes = BufReader::new(File::open(new_path)?).bytes();
    for byte in BufReader::new(File::open(path)?).bytes() {
        if Some(byte?) != new_bytes.next().transpose()? {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Returns whether `new` is in the format of `old`, and has each of its columns, entries and filled cells.
fn covers_export((new_header, new_entries): &Export, (old_header, old_entries): &Export) -> bool {
    let has_columns = match (new_header, old_header) {
        (Some(new), Some(old)) => old.iter().eq(new.iter().take(old.len())),
        (new, old) => new == old,
    };
    let is_same = |(old, new): (&Option<String>, &Option<String>)| old.is_none() || new.is_none() || old == new;
    let has_entry = |(position, old): (_, &ExportRow)| {
        new_entries
            .get(position)
            .is_some_and(|new: &ExportRow| old.fields.iter().zip(&new.fields).all(is_same) && new.has_cells_of(old))
    };
    has_columns && old_entries.iter().all(has_entry)
}

/// Commits the export in `file` to `path`. Another export there that it does not cover is kept at the returned path. It
/// fails instead if that export has each of its entries, or unless the node `is_current`.
pub fn commit_export(path: &Path, file: OutputFile, is_current: bool) -> Result<Option<PathBuf>> {
    let (_lock, mut copy_path) = (lock_parent_directory(path), None);
    if path.is_file() && !is_start_of(path, file.get_temporary_path())? {
        ensure!(has_prefix(path, &EXPORT_PREFIXES)?, build_refusal(path, "a file that is not an export"));
        // An edited export may not parse.
        let (old, new) = (read_export(path).ok(), read_export(file.get_temporary_path())?);
        if !old.as_ref().is_some_and(|old| covers_export(&new, old)) {
            let is_part = old.is_some_and(|old| covers_export(&old, &new));
            ensure!(is_current && !is_part, build_refusal(path, "an export with content that the new one lacks"));
            copy_path = Some(keep_copy(path, if has_prefix(path, &[CSV_EXPORT_PREFIX])? { "csv" } else { "json" })?);
        }
    }
    file.commit()?;
    Ok(copy_path)
}

#[cfg(test)]
mod tests {
    use huddle_ledger::Statement;
    use huddle_ledger::testing::{FOUNDER, TestGroup, create_genesis, derive_key, derive_seed};
    use huddle_types::{AccountId, Currency, Genesis, Operation, TopUp, VendorIdentity};

    use super::*;

    const LOCK_TIMEOUT: Duration = Duration::from_secs(600);

    /// Returns whether `new` replaces a file that holds `old`, and asserts that a refusal leaves the file unchanged.
    fn try_replace(old: &Statement, new: &Statement) -> bool {
        let file = tempfile::NamedTempFile::new().unwrap();
        let [old, new] = [old, new].map(|statement| Proof::Statement(Box::new(statement.clone())).to_json());
        write_proof_file(file.path(), &old, LOCK_TIMEOUT).unwrap();
        let is_replaced = write_proof_file(file.path(), &new, LOCK_TIMEOUT).is_ok();
        assert_eq!(std::fs::read_to_string(file.path()).unwrap(), if is_replaced { new } else { old });
        is_replaced
    }

    /// Bug 3622.
    #[test]
    fn statement_with_transfers_that_the_new_one_lacks_is_kept() {
        let mut genesis = huddle_ledger::sale_testing::create_stall_genesis(0, 0);
        genesis.extension.vendor = None;
        let mut stall = TestGroup::new(genesis);
        let (member, operator_key) = (stall.join_by_invite(), huddle_ledger::sale_testing::derive_operator_key());
        let top_up = TopUp::issue(*stall.ledger.group(), derive_key(FOUNDER).get_public_key(), 5, 1, &operator_key);
        stall.submit_operation(FOUNDER, Operation::Deposit(Box::new(top_up.deposit))).unwrap();
        stall.submit_operation(FOUNDER, Operation::new_transfer(member, 5)).unwrap();
        let listed = stall.export_sales_statement(..);
        let [listed, unlisted] = [listed.clone(), listed.with_founder_transfers(Vec::new())]
            .map(|statement| Proof::Statement(Box::new(statement)).to_json());
        let directory = tempfile::tempdir().unwrap();
        let write_statement =
            |content| write_proof_file(&directory.path().join("bar.json"), content, LOCK_TIMEOUT).unwrap();
        assert_eq!([&unlisted, &listed, &listed].map(|content| write_statement(content)), [None, None, None]);
        assert_eq!(std::fs::read_to_string(write_statement(&unlisted).unwrap()).unwrap(), listed);
    }

    /// Bug 3203.
    #[test]
    fn export_covers_a_filled_name_cell_only_if_it_has_a_name_or_lacks_the_account() {
        let key = derive_key(FOUNDER).get_public_key();
        let [noted, nameless, forgotten] = [format!("note,{key}"), format!(",{key}"), ",".to_owned()].map(|cells| {
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(file.path(), format!("{CSV_EXPORT_PREFIX}account_key\n1,noon,sale,{cells}\n")).unwrap();
            read_export(file.path()).unwrap()
        });
        assert!(!covers_export(&nameless, &noted));
        assert!(covers_export(&noted, &nameless) && covers_export(&forgotten, &noted));
    }

    #[test]
    fn statement_is_not_replaced_by_another_history() {
        let kitty = TestGroup::with_voters(Genesis { credit_limit: 10, ..create_genesis(0) }, 2);
        let [first, second] = [1, 2].map(|amount| {
            let mut group = kitty.clone();
            group.submit_operation(FOUNDER, Operation::new_transfer(AccountId(1), amount)).unwrap();
            group.certify_checkpoint();
            group.export_statement()
        });
        assert!(try_replace(&kitty.export_statement(), &first));
        assert!(!try_replace(&first, &second));
    }

    #[test]
    fn statement_is_not_replaced_by_one_that_omits_a_known_stall() {
        let (name, seed) = ("Tacos".parse().unwrap(), derive_seed("vendor", 0));
        let identity = VendorIdentity::issue(name, Currency::default(), 10, seed, &derive_key(AccountId(9)));
        let stalls = [0, 1].map(|index| identity.sign_stall(create_genesis(index), None));
        let unsigned = Statement::from_genesis(stalls[0].clone());
        let [short, long] =
            [1, 2].map(|count| unsigned.clone().sign_known_stalls(&stalls[..count], 0, &seed.to_secret_key()));
        assert!(try_replace(&unsigned, &short) && try_replace(&short, &long));
        assert!(!try_replace(&long, &short) && !try_replace(&short, &unsigned));
    }
}
