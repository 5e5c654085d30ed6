//! Links a group to the groups that continue it.

use crate::Genesis;

/// Starts the salt of a continuation. A random salt has this prefix with probability 2^-32.
const CONTINUATION_PREFIX: &[u8; 4] = b"cont";

define_byte_array!(
    /// The first bytes of the id of a lineage's first group.
    LineageId,
    11
);

/// A group's position among the groups that have one who-owes-whom.
///
/// A continuation names the first group and not its predecessor, so a member who missed one of them still sums the rest.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Lineage {
    /// Equal for a group and all its continuations.
    pub id: LineageId,
    /// 0 for the first group, and otherwise one more than that of the continued group.
    pub generation: u8,
}

impl Genesis {
    /// Returns the group's lineage.
    pub fn get_lineage(&self) -> Lineage {
        let compute_id = || LineageId(crate::Hash(self.compute_group_id().0).truncate());
        self.find_continued_lineage().unwrap_or_else(|| Lineage { id: compute_id(), generation: 0 })
    }

    /// Returns the group's lineage, unless it is the first group.
    pub fn find_continued_lineage(&self) -> Option<Lineage> {
        match self.salt.strip_prefix(CONTINUATION_PREFIX) {
            Some([generation, id @ ..]) if *generation > 0 && self.is_v5() => {
                Some(Lineage { id: LineageId(id.try_into().ok()?), generation: *generation })
            }
            _ => None,
        }
    }

    /// Returns the `salt` of a group that continues this one, or `None` after 255 generations.
    pub fn compute_continuation_salt(&self) -> Option<[u8; 16]> {
        let Lineage { id, generation } = self.get_lineage();
        [&CONTINUATION_PREFIX[..], &[generation.checked_add(1)?], &id.0].concat().try_into().ok()
    }
}
