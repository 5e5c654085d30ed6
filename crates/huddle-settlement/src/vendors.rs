//! The stalls that were opened with the operator's vendor identities.

use std::collections::BTreeMap;

use huddle_ledger::VerifiedStatement;
use huddle_types::{GroupId, Name, PublicKey};
use serde::Serialize;

use crate::Terms;
use crate::disputes::Claimant;

/// The public part of a vendor identity.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Vendor {
    /// The key that is paid the takings of its stalls.
    pub key: PublicKey,
    /// The name of its stalls.
    pub name: Name,
}

struct Stall {
    vendor: Vendor,
    previous_group: Option<GroupId>,
}

pub(crate) struct VendorStalls(BTreeMap<GroupId, Stall>);

impl VendorStalls {
    /// The verification of a statement covers its vendor proof.
    pub fn new(statements: &[VerifiedStatement], terms: &Terms) -> Self {
        let stalls = statements.iter().filter_map(|statement| {
            let genesis = statement.genesis();
            let proof = genesis.extension.vendor.as_ref().filter(|_| terms.issuer == Some(genesis.issuer))?;
            let vendor = Vendor { key: proof.key, name: genesis.name.clone() };
            let stall = Stall { vendor, previous_group: proof.previous_group };
            Some((*statement.group(), stall))
        });
        Self(stalls.collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Iterates over the id and the name of each stall that another one replaces.
    pub fn iter_replaced_groups(&self) -> impl Iterator<Item = (GroupId, Name)> {
        self.0.values().filter_map(|stall| Some((stall.previous_group?, stall.vendor.name.clone())))
    }

    /// Iterates over the ids of the stalls of the vendor with `key`.
    pub fn iter_groups(&self, key: &PublicKey) -> impl Iterator<Item = GroupId> {
        self.0.iter().filter(move |(_, stall)| stall.vendor.key == *key).map(|(&group, _)| group)
    }

    pub fn get_claimant(&self, group: &GroupId, terms: &Terms) -> Claimant {
        match self.0.get(group) {
            Some(stall) => Claimant::Vendor(stall.vendor.key),
            None if terms.registered_groups.contains(group) => Claimant::Registered(*group),
            None => Claimant::Unregistered(*group),
        }
    }
}
