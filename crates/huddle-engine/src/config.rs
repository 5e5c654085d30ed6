//! Parameters of an engine and of a new group.

use std::sync::Arc;

use huddle_types::{Genesis, GroupId, Medium, PublicKey, SecretKey, Verifier};
use serde::{Deserialize, Serialize};

use crate::Result;

/// What the host supplies each time it starts an engine.
pub struct Config {
    /// The device's identity key.
    pub secret_key: SecretKey,
    /// Whether the transport can broadcast.
    pub medium: Medium,
    /// Size of the largest datagram that the transport carries.
    pub max_payload_bytes: usize,
    /// Seed of all randomness, including encryption nonces and restart challenges. It must be
    /// unpredictable and different at every start.
    pub seed: [u8; 32],
    /// Wall-clock time at the `now` passed to the constructor.
    pub unix_time_ms: u64,
    /// Checks signatures.
    pub verifier: Arc<dyn Verifier>,
}

/// What a founder chooses. The genesis record fixes it for the life of the group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default, deny_unknown_fields)]
pub struct GroupSettings {
    /// Display name of the group.
    pub name: String,
    /// Display name of the founder's account.
    pub founder_name: String,
    /// Currency code, such as `EUR`.
    pub currency: String,
    /// Number of decimal digits in one major unit of the currency.
    pub decimal_places: u8,
    /// Key that signs deposits and tickets. Defaults to the founder's key.
    #[cfg_attr(feature = "openapi", schema(value_type = Option<String>))]
    pub issuer: Option<PublicKey>,
    /// How far below zero a balance may go, in minor units.
    pub credit_limit: u64,
    /// Suspension never takes the roster below this size.
    pub min_voters: u8,
    /// The most that one prepaid ticket may draw in this group, in minor units.
    pub draw_limit: u64,
}

impl Default for GroupSettings {
    fn default() -> Self {
        Self {
            name: "Huddle".to_owned(),
            founder_name: String::new(),
            currency: "EUR".to_owned(),
            decimal_places: 2,
            issuer: None,
            credit_limit: 0,
            min_voters: Genesis::DEFAULT_MIN_VOTERS,
            draw_limit: Genesis::DEFAULT_DRAW_LIMIT,
        }
    }
}

/// A validated genesis record and group key. Its id lets the host name the store before it calls
/// [`Engine::create`](crate::Engine::create).
pub struct NewGroup {}

impl NewGroup {
    /// Validates `settings` and derives the group's id and key from `config.seed`.
    pub fn new(_config: &Config, _settings: GroupSettings) -> Result<Self> {
        todo!()
    }

    /// Returns the id that the group will have.
    pub fn get_group_id(&self) -> GroupId {
        todo!()
    }
}
