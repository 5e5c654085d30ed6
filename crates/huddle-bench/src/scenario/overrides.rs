//! `--set KEY=VALUE` assignments.

use std::str::FromStr;

use anyhow::{Context, Error, Result};
use toml::{Table, Value};

/// Replaces one value of a scenario, as in `radio.loss=0.3` or `fault.0.count=5`.
#[derive(Clone, Debug)]
pub struct Override {
    path: String,
    value: Value,
}

impl FromStr for Override {
    type Err = Error;

    /// A value that is not valid TOML is a string, so `radio.medium=unicast` needs no quotes.
    fn from_str(text: &str) -> Result<Self> {
        let (path, value) = text.split_once('=').with_context(|| format!("expected KEY=VALUE, found {text:?}"))?;
        Ok(Self { path: path.trim().to_owned(), value: value.trim().parse().unwrap_or_else(|_| value.trim().into()) })
    }
}

impl Override {
    pub(super) fn apply_to(&self, document: &mut Value) -> Result<()> {
        // The keys of `[limits]` contain dots themselves.
        let max_segment_count = if self.path.starts_with("limits.") { 2 } else { usize::MAX };
        let mut target = document;
        for segment in self.path.splitn(max_segment_count, '.') {
            target = match target {
                Value::Table(table) => Some(table.entry(segment).or_insert(Table::new().into())),
                Value::Array(array) => segment.parse().ok().and_then(|index: usize| array.get_mut(index)),
                _ => None,
            }
            .with_context(|| format!("cannot set {}: there is no element {segment:?}", self.path))?;
        }
        *target = self.value.clone();
        Ok(())
    }
}
