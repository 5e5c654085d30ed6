//! Parameters of an engine and of a new group.

use std::sync::Arc;

use huddle_types::{
    Currency, Genesis, GenesisExtension, GroupId, GroupKey, Hash, Medium, Name, PublicKey, SecretKey, VendorIdentity,
    Verifier,
};
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// What the host supplies each time it starts an engine.
pub struct Config {
    /// The device's identity key.
    pub secret_key: SecretKey,
    /// Whether the transport can broadcast.
    pub medium: Medium,
    /// Size of the largest datagram that the transport carries.
    pub max_payload_bytes: usize,
    /// Seed of all randomness, including encryption nonces and the salts of entries. It must be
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
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
#[serde(default, deny_unknown_fields)]
pub struct GroupSettings {
    /// Display name of the group.
    pub name: String,
    /// Display name of the founder's account.
    pub founder_name: String,
    /// Currency code, such as `EUR`.
    pub currency: String,
    /// Number of decimal digits in one major unit of the currency. Defaults to the number in ISO 4217, or to 2 for
    /// another code. A status always has it.
    pub decimal_places: Option<u8>,
    /// Key that signs deposits and tickets. Defaults to the founder's key.
    #[cfg_attr(feature = "openapi", schema(value_type = Option<String>))]
    pub issuer: Option<PublicKey>,
    /// How far below zero a balance may go, in minor units.
    pub credit_limit: u64,
    /// Suspension never takes the roster below this size.
    pub min_voters: u8,
    /// The most that one payment (in a version-2 group, one ticket in all) may draw from tickets, in minor units.
    pub draw_limit: u64,
    /// Whether members who join with a ticket vote. Off by default, so that customers who walk off cannot stop a stall.
    /// Turn it on where ticket holders stay for long and should not have to trust the staff.
    #[cfg_attr(feature = "uniffi", uniffi(default = false))]
    pub can_ticket_holders_vote: bool,
}

impl Default for GroupSettings {
    fn default() -> Self {
        Self {
            name: "Huddle".to_owned(),
            founder_name: String::new(),
            currency: "EUR".to_owned(),
            decimal_places: None,
            issuer: None,
            credit_limit: 0,
            min_voters: Genesis::DEFAULT_MIN_VOTERS,
            draw_limit: Genesis::DEFAULT_DRAW_LIMIT,
            can_ticket_holders_vote: false,
        }
    }
}

impl GroupSettings {
    /// Returns the currency that `currency` and `decimal_places` describe.
    pub fn get_currency(&self) -> Result<Currency> {
        Currency::from_code(&self.currency, self.decimal_places).map_err(Error::for_parameter("currency"))
    }
}

/// A validated genesis record and group key. Its id lets the host name the store before it calls
/// [`Engine::create`](crate::Engine::create).
pub struct NewGroup {
    pub(crate) genesis: Genesis,
    pub(crate) group_key: GroupKey,
}

impl NewGroup {
    /// Validates `settings` and derives the group's id and key from `config.seed`.
    pub fn new(config: &Config, settings: GroupSettings) -> Result<Self> {
        let founder = config.secret_key.get_public_key();
        let salt = Hash::compute("huddle/genesis-salt", &config.seed);
        let genesis = Genesis {
            name: Name::parse_required(&settings.name).map_err(Error::for_parameter("name"))?,
            founder_name: Name::parse_typed(&settings.founder_name).map_err(Error::for_parameter("founder_name"))?,
            issuer: settings.issuer.unwrap_or(founder),
            currency: settings.get_currency()?,
            credit_limit: settings.credit_limit,
            draw_limit: settings.draw_limit,
            min_voters: settings.min_voters,
            extension: GenesisExtension {
                can_ticket_holders_vote: settings.can_ticket_holders_vote,
                ..GenesisExtension::default()
            },
            ..Genesis::new(founder, salt.truncate(), config.unix_time_ms)
        };
        genesis.check_limits().map_err(Error::for_parameter("settings"))?;
        Ok(Self { genesis, group_key: GroupKey(Hash::compute("huddle/group-key", &config.seed).0) })
    }

    /// Like [`Self::new`], for a stall of the vendor `identity` that replaces `previous_group`.
    pub fn new_stall(config: &Config, identity: &VendorIdentity, previous_group: Option<GroupId>) -> Result<Self> {
        Self::sign_stall(config, identity, previous_group, Genesis::compute_key_commitment)
    }

    /// Like [`Self::new_stall`], for a stall that serves the customers of `origin` while its till is silent.
    pub fn new_failover_stall(config: &Config, identity: &VendorIdentity, origin: GroupId) -> Result<Self> {
        Self::sign_stall(config, identity, Some(origin), Genesis::compute_failover_salt)
    }

    fn sign_stall(
        config: &Config,
        identity: &VendorIdentity,
        previous_group: Option<GroupId>,
        compute_salt: fn(&GroupKey) -> [u8; 16],
    ) -> Result<Self> {
        let group = Self::new(config, GroupSettings::default())?;
        let salt = compute_salt(&group.group_key);
        let genesis = identity.sign_stall(Genesis { salt, ..group.genesis }, previous_group);
        genesis.check_limits().map_err(Error::for_parameter("vendor"))?;
        Ok(Self { genesis, ..group })
    }

    /// Like [`Self::new`], for a group that continues `previous`. It has the same name, currency and credit limit, and its
    /// founder is its issuer.
    pub fn new_continuation(config: &Config, previous: &Genesis, founder_name: &str) -> Result<Self> {
        let settings = GroupSettings { founder_name: founder_name.to_owned(), issuer: None, ..previous.into() };
        let group = Self::new(config, GroupSettings { name: GroupSettings::default().name, ..settings })?;
        let salt = previous.compute_continuation_salt();
        let salt =
            salt.ok_or_else(|| Error::for_parameter("group_id")("it is the 255th continuation; create a new group"))?;
        let (name, currency) = (previous.name.clone(), previous.currency.clone());
        Ok(Self { genesis: Genesis { salt, name, currency, ..group.genesis }, ..group })
    }

    /// Returns the id that the group will have.
    pub fn get_group_id(&self) -> GroupId {
        self.genesis.compute_group_id()
    }
}

impl From<&Genesis> for GroupSettings {
    fn from(genesis: &Genesis) -> Self {
        Self {
            name: genesis.name.to_string(),
            founder_name: genesis.founder_name.to_string(),
            currency: genesis.currency.code().to_owned(),
            decimal_places: Some(genesis.currency.minor_digits()),
            issuer: Some(genesis.issuer),
            credit_limit: genesis.credit_limit,
            min_voters: genesis.min_voters,
            draw_limit: genesis.draw_limit,
            can_ticket_holders_vote: genesis.extension.can_ticket_holders_vote || !genesis.is_v3(),
        }
    }
}
