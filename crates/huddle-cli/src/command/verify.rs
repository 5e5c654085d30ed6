//! Lists fork proofs, and checks any proof file offline.

use std::path::{Path, PathBuf};

use anyhow::Result;
use huddle_ledger::{Proof, verify_proof_file};
use huddle_types::DirectVerifier;
use serde_json::json;

use super::context::Context;
use super::files::{build_hashed_file_name, create_directory, lock_parent_directory, read_file, write_file};
use super::format::format_table;
use super::output::build_error;

/// List the proofs against members who signed conflicting events or histories
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  huddle proofs\n  huddle proofs --output ./proofs")]
pub struct ProofsCommand {
    /// Also write each proof to fork-KEY.json or conflict.json in this directory, for `huddle verify`; a name that
    /// another proof has gets a suffix
    #[arg(long = "output", value_name = "DIRECTORY")]
    output_directory: Option<PathBuf>,
}

impl ProofsCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = context.connect_group().await?.client;
        let (views, conflict) = (client.list_fork_proofs().await?, client.export_conflict_proof().await?);
        if let Some((directory, conflict)) = self.output_directory.as_ref().zip(conflict.as_ref()) {
            write_proof_text(directory, "conflict.json", conflict)?;
        }
        if let Some(directory) = &self.output_directory {
            for view in &views {
                write_proof(
                    directory,
                    &format!("fork-{}.json", view.accused),
                    &Proof::Fork(view.proof.clone().into()),
                )?;
            }
        }
        let rows = views.iter().map(|view| {
            [view.name.clone(), if view.is_expelled { "final" } else { "pending" }.to_owned(), view.accused.to_string()]
        });
        let table = (!views.is_empty()).then(|| format_table(&["ACCUSED", "EXPULSION", "KEY"], rows));
        let finding = conflict.map(|_| "The voters made two histories final; --output saves conflict.json.".to_owned());
        let text = finding.into_iter().chain(table).reduce(|finding, table| format!("{finding}\n{table}"));
        context.output.print_value(
            &views,
            text.as_deref().unwrap_or("This node knows of no member who signed conflicting events."),
        )
    }
}

/// Check a proof, receipt or statement, with no node and no group state
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  huddle verify fork.json\n  huddle verify receipt.json --group GROUP_ID")]
pub struct VerifyCommand {
    /// The JSON file to check
    file: PathBuf,
}

impl VerifyCommand {
    pub fn run(self, context: &Context) -> Result<()> {
        let proof = verify_proof_file(&read_file(&self.file)?, context.parse_group_id()?, &DirectVerifier)
            .map_err(|error| build_error("invalid_proof", error))?;
        let finding = json!({ "group_ids": proof.list_groups(), "finding": proof.to_string() });
        context.output.print_value(&finding, format!("Verified: {proof}."))
    }
}

/// Writes `proof` to `file_name` in `directory`, which is created if necessary. If another proof has that name, this
/// one's gets a hash.
pub fn write_proof(directory: &Path, file_name: &str, proof: &Proof) -> Result<()> {
    write_proof_text(directory, file_name, &proof.to_json())
}

fn write_proof_text(directory: &Path, file_name: &str, text: &str) -> Result<()> {
    create_directory(directory)?;
    let mut path = directory.join(file_name);
    let _lock = lock_parent_directory(&path);
    if read_file(&path).is_ok_and(|content| content != text.as_bytes()) {
        path.set_file_name(build_hashed_file_name(file_name.trim_end_matches(".json"), text));
    }
    write_file(&path, text)
}
