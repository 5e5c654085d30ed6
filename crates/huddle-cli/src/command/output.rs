//! Prints results and errors, as text or JSON, and chooses the exit status.

use std::fmt::Display;
use std::io::{self, Write};
use std::process::ExitCode;

use huddle_api::{ErrorBody, ErrorDetail};
use serde::Serialize;

use super::files::describe_committed_paths;

#[derive(Clone, Copy, clap::Args)]
pub struct Output {
    /// Print results and errors as JSON on standard output
    #[arg(long = "json", global = true)]
    pub is_json: bool,
}

/// The command printed its result, which is not a success. The discriminant is the exit status.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub enum Unsuccessful {
    #[error("rejected")]
    Rejected = 3,
    #[error("still pending")]
    Pending = 4,
}

impl Output {
    /// Prints `value` as one line of JSON with `--json`, and `text` without.
    pub fn print_value(self, value: &impl Serialize, text: impl Display) -> anyhow::Result<()> {
        if self.is_json { print_line(serde_json::to_string(value)?) } else { print_line(text) }
    }

    pub fn report_error(self, error: &anyhow::Error) -> ExitCode {
        if let Some(&outcome) = error.downcast_ref::<Unsuccessful>() {
            return ExitCode::from(outcome as u8);
        }
        let (mut body, committed_text) = (ErrorBody { error: describe_error(error) }, describe_committed_paths());
        let is_broken_pipe = error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::BrokenPipe);
        let is_silent = is_broken_pipe && committed_text.is_none();
        body.error.message.extend(committed_text.map(|text| format!("; {text}")));
        if !is_silent && (!self.is_json || self.print_value(&body, "").is_err()) {
            eprintln!("error: {}", body.error.message);
        }
        ExitCode::FAILURE
    }
}

/// Unlike `println!`, this returns an error when standard output is closed.
pub fn print_line(text: impl Display) -> anyhow::Result<()> {
    Ok(writeln!(io::stdout(), "{text}")?)
}

/// Builds an error with a stable `code`.
pub fn build_error(code: &str, message: impl ToString) -> anyhow::Error {
    huddle_api::Error::from(ErrorDetail { code: code.into(), message: message.to_string(), retryable: false }).into()
}

fn describe_error(error: &anyhow::Error) -> ErrorDetail {
    let client_error = error.downcast_ref::<huddle_api::Error>();
    let code = match client_error {
        Some(client_error) => client_error.get_code(),
        None => error.downcast_ref().map_or("command_failed", huddle_node::Error::get_code),
    };
    let retryable = client_error.is_some_and(huddle_api::Error::is_retryable);
    ErrorDetail { code: code.into(), message: format!("{error:#}"), retryable }
}
