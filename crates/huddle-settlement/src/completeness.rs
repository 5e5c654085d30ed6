//! Decides whether a settlement can be paid as it is.

use huddle_types::PublicKey;

use crate::{Settlement, Vendor, WithheldGroup};

/// Why the amounts of a [`Settlement`] may differ from what is really owed. `Display` is one line for the operator.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum IncompleteReason<'a> {
    /// A group is not paid, or only in part.
    #[error("WITHHELD \"{}\" ({}): {}", .0.name, .0.group, .0.reason)]
    WithheldGroup(&'a WithheldGroup),
    /// A listed vendor handed in no statement.
    #[error("MISSING \"{}\": no statement of this vendor", .0.name)]
    MissingVendor(&'a Vendor),
    /// The ticket with the first key has several replacements.
    #[error(
        "REISSUED MORE THAN ONCE: ticket {} has the replacements {}; deduct its overdraft from their leftovers", .0, join_keys(.1)
    )]
    RepeatedReplacement(&'a PublicKey, &'a [PublicKey]),
}

fn join_keys(keys: &[PublicKey]) -> String {
    Vec::from_iter(keys.iter().map(PublicKey::to_string)).join(", ")
}

impl Settlement {
    /// Returns every reason why the operator cannot pay this settlement as it is. `huddle settle` prints them, and exits
    /// with 3 if there is one, or if it refused a file.
    pub fn list_incomplete_reasons(&self) -> Vec<IncompleteReason<'_>> {
        let repeated = self.repeated_replacements.iter();
        (self.withheld_groups.iter().map(IncompleteReason::WithheldGroup))
            .chain(self.missing_vendors.iter().map(IncompleteReason::MissingVendor))
            .chain(repeated.map(|(key, replacements)| IncompleteReason::RepeatedReplacement(key, replacements)))
            .collect()
    }

    /// Returns whether [`Self::list_incomplete_reasons`] is empty.
    pub fn is_complete(&self) -> bool {
        self.list_incomplete_reasons().is_empty()
    }
}
