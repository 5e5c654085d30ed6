//! The error type of the Kotlin and Swift bindings, and the conversions of types that those languages lack.

use std::collections::{BTreeMap, HashMap};
use std::fmt::Display;
use std::str::FromStr;

use huddle_ledger::{Proof, verify_proof_file};
use huddle_types::{CarriedEntry, DirectVerifier, ForkProof, GroupId, Hash, PublicKey, TopUp};

use crate::{Error, ErrorClass, SubmissionId};

/// Why a call failed.
// It is defined in this crate because UniFFI treats a failed conversion below as a panic, unless the conversion's error
// has the same type as that of the exported function.
#[derive(Debug, thiserror::Error, uniffi::Error)]
pub enum HuddleError {
    /// The call had no effect.
    #[error("{reason}")]
    Failed {
        /// A machine-readable code that never changes between releases, such as `unknown_account`.
        code: String,
        /// The category of `code`.
        error_class: ErrorClass,
        /// The cause, for people.
        reason: String,
    },
}

impl HuddleError {
    /// Creates an error from its fields.
    pub fn new(code: &str, error_class: ErrorClass, reason: impl Display) -> Self {
        Self::Failed { code: code.to_owned(), error_class, reason: reason.to_string() }
    }
}

impl From<Error> for HuddleError {
    fn from(error: Error) -> Self {
        Self::new(error.get_code(), error.get_class(), &error)
    }
}

/// Parses `text`, or returns an `invalid_argument` error that names `parameter`.
pub fn parse_argument<T: FromStr<Err: Display>>(parameter: &'static str, text: &str) -> Result<T, HuddleError> {
    Ok(text.parse().map_err(Error::for_parameter(parameter))?)
}

macro_rules! export_as_text {
    ($name:ident, $parameter:literal $(, $remote:ident)?) => {
        uniffi::custom_type!($name, String, {
            $($remote,)?
            lower: |value| value.to_string(),
            try_lift: |text| Ok(parse_argument($parameter, &text)?),
        });
    };
}

export_as_text!(GroupId, "group_id", remote);
export_as_text!(Hash, "hash", remote);
export_as_text!(PublicKey, "key", remote);
export_as_text!(SubmissionId, "id");
export_as_text!(TopUp, "top_up", remote);

uniffi::custom_type!(ForkProof, String, {
    remote,
    lower: |proof| Proof::Fork(proof.into()).to_json(),
    try_lift: |file| match verify_proof_file(file.as_ref(), None, &DirectVerifier)? {
        Proof::Fork(proof) => Ok(*proof),
        _ => Err(HuddleError::new("invalid_proof", ErrorClass::InvalidInput, "expected a fork proof").into()),
    },
});

uniffi::custom_type!(CarriedEntry, String, {
    remote,
    lower: |entry| serde_json::to_string(&entry).expect("it has no map"),
    try_lift: |json| Ok(serde_json::from_str(&json).map_err(|error| HuddleError::from(Error::for_parameter("entry")(error)))?),
});

type MetricValues = BTreeMap<String, u64>;

uniffi::custom_type!(MetricValues, HashMap<String, u64>, {
    remote,
    lower: |values| values.into_iter().collect(),
    try_lift: |values| Ok(values.into_iter().collect()),
});
