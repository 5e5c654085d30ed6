//! The stalls that were opened with the operator's vendor identities.

use std::collections::{BTreeMap, BTreeSet};

use huddle_ledger::VerifiedStatement;
use huddle_types::{Genesis, GroupId, Name, PublicKey};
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

/// Every stall that a collected file names.
#[derive(Default)]
pub(crate) struct VendorStalls {
    /// The stalls whose genesis record is known.
    vendors: BTreeMap<GroupId, Vendor>,
    /// The founder and the predecessor of each of those stalls, by the vendor's key.
    origins: BTreeMap<PublicKey, BTreeMap<GroupId, (PublicKey, Option<GroupId>)>>,
    /// The stalls that another one names by id, with the name of that one.
    referenced: BTreeMap<GroupId, Name>,
}

impl VendorStalls {
    /// The verification of a statement covers its vendor proof, and those of its known stalls.
    pub fn new(statements: &[VerifiedStatement], terms: &Terms) -> Self {
        let mut stalls = Self::default();
        let is_vendor_stall =
            |genesis: &Genesis| terms.issuer == Some(genesis.issuer) && genesis.extension.vendor.is_some();
        for statement in statements.iter().filter(|statement| is_vendor_stall(statement.genesis())) {
            statement.iter_listed_stalls().for_each(|group| stalls.add_reference(group, &statement.genesis().name));
            let known_stalls = statement.get_known_stalls().into_iter().flat_map(|known| &known.stalls);
            for genesis in known_stalls.chain([statement.genesis()]) {
                let Some(proof) = &genesis.extension.vendor else { continue };
                let group = genesis.compute_group_id();
                stalls.origins.entry(proof.key).or_default().insert(group, (genesis.founder, proof.previous_group));
                stalls.vendors.insert(group, Vendor { key: proof.key, name: genesis.name.clone() });
                proof.previous_group.into_iter().for_each(|group| stalls.add_reference(group, &genesis.name));
            }
        }
        stalls
    }

    /// Keeps the least name, so that the order of the files has no effect.
    fn add_reference(&mut self, group: GroupId, name: &Name) {
        let kept_name = self.referenced.entry(group).or_insert_with(|| name.clone());
        if name.as_str() < kept_name.as_str() {
            *kept_name = name.clone();
        }
    }

    /// Iterates over the id and the name of each stall. If an id repeats, its last name is from its genesis record.
    pub fn iter_named_groups(&self) -> impl Iterator<Item = (GroupId, Name)> {
        let known = self.vendors.iter().map(|(group, vendor)| (group, &vendor.name));
        self.referenced.iter().chain(known).map(|(&group, name)| (group, name.clone()))
    }

    /// Iterates over the vendor of each stall.
    pub fn iter_vendors(&self) -> impl Iterator<Item = &Vendor> {
        self.vendors.values()
    }

    /// Iterates over the ids of the stalls of the vendor with `key`.
    pub fn iter_groups(&self, key: &PublicKey) -> impl Iterator<Item = GroupId> {
        self.origins.get(key).into_iter().flat_map(BTreeMap::keys).copied()
    }

    /// Iterates over the founder of each stall.
    pub fn iter_founders(&self) -> impl Iterator<Item = PublicKey> {
        self.origins.values().flat_map(BTreeMap::values).map(|&(founder, _)| founder)
    }

    /// Lists the stalls of the vendor with `key` that their own founder has not replaced, each with that founder.
    pub fn list_last_stalls(&self, key: &PublicKey) -> Vec<(GroupId, PublicKey)> {
        let origins = self.origins.get(key).into_iter().flatten();
        let replaced = BTreeSet::from_iter(origins.clone().map(|(_, origin)| *origin));
        let stalls = origins.map(|(&group, &(founder, _))| (group, founder));
        stalls.filter(|&(group, founder)| !replaced.contains(&(founder, Some(group)))).collect()
    }

    pub fn get_claimant(&self, group: &GroupId, terms: &Terms) -> Claimant {
        match self.vendors.get(group) {
            Some(vendor) => Claimant::Vendor(vendor.key),
            None if terms.registered_groups.contains(group) => Claimant::Registered(*group),
            None => Claimant::Unregistered(*group),
        }
    }

    /// Returns whether the operator accepts the draws of `group`, if that names it as its issuer. It accepts all if it
    /// has registered none.
    pub fn is_accepted(&self, group: &GroupId, terms: &Terms) -> bool {
        self.get_claimant(group, terms) != Claimant::Unregistered(*group)
            || terms.registered_groups.is_empty() && terms.vendors.is_empty() && self.vendors.is_empty()
    }
}
