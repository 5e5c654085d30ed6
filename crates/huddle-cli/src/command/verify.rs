//! Lists fork proofs, and checks any proof file offline.

use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result};
use huddle_ledger::{Proof, verify_proof_file};
use huddle_types::DirectVerifier;
use serde_json::json;

use super::context::Context;
use super::format::format_table;
use super::output::build_error;

const MAX_FILE_BYTES: u64 = 256 << 20;

/// List the proofs against members who signed conflicting events
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  huddle proofs\n  huddle proofs --output ./proofs")]
pub struct ProofsCommand {
    /// Also write each proof to fork-KEY.json in this directory, for `huddle verify`
    #[arg(long = "output", value_name = "DIRECTORY")]
    output_directory: Option<PathBuf>,
}

impl ProofsCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let views = context.connect_group().await?.client.list_fork_proofs().await?;
        if views.is_empty() {
            return context.output.print_value(&views, "This node knows of no member who signed conflicting events.");
        }
        if let Some(directory) = &self.output_directory {
            for view in &views {
                let path = directory.join(format!("fork-{}.json", view.accused));
                fs::create_dir_all(directory)
                    .and_then(|()| fs::write(&path, Proof::Fork(view.proof.clone().into()).to_json()))
                    .with_context(|| format!("cannot write {}", path.display()))?;
            }
        }
        let rows = views.iter().map(|view| {
            [view.name.clone(), if view.is_expelled { "final" } else { "pending" }.to_owned(), view.accused.to_string()]
        });
        context.output.print_value(&views, format_table(&["ACCUSED", "EXPULSION", "KEY"], rows))
    }
}

/// Check a fork proof, double-draw proof, receipt or statement, with no node and no group state
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  huddle verify fork.json\n  huddle verify receipt.json --group GROUP_ID")]
pub struct VerifyCommand {
    /// The JSON file to check
    file: PathBuf,
}

impl VerifyCommand {
    pub fn run(self, context: &Context) -> Result<()> {
        let expected_group = context.group.as_deref().map(str::parse).transpose();
        let expected_group =
            expected_group.map_err(|_| build_error("invalid_argument", "--group must be a whole group id here"))?;
        let content = read_file(&self.file).with_context(|| format!("cannot read {}", self.file.display()))?;
        let proof = verify_proof_file(&content, expected_group, &DirectVerifier)
            .map_err(|error| build_error("invalid_proof", error))?;
        let finding = json!({ "group_ids": proof.list_groups(), "finding": proof.to_string() });
        context.output.print_value(&finding, format!("Verified: {proof}."))
    }
}

fn read_file(path: &Path) -> Result<Vec<u8>> {
    let mut content = Vec::new();
    if File::open(path)?.take(MAX_FILE_BYTES + 1).read_to_end(&mut content)? as u64 > MAX_FILE_BYTES {
        return Err(build_error("invalid_proof", format!("the file exceeds {MAX_FILE_BYTES} bytes")));
    }
    Ok(content)
}
