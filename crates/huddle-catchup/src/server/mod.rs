//! Service to neighbors.

mod checkpoint;
mod query;
mod served;

use huddle_types::{PublicKey, Roster};

pub(crate) use self::checkpoint::CheckpointServer;
pub(crate) use self::query::QueryServer;
use crate::wire::Responders;

/// A member outside the roster is selected only after several attempts have failed.
const MIN_NON_VOTER_RANK: u8 = 24;

/// Returns the rank of the member with `key` among `responders`, or `None` if it is not selected.
fn find_rank(responders: Responders, roster: &Roster, key: &PublicKey) -> Option<u8> {
    let voter_count = roster.voters.len();
    let rank = match roster.voters.iter().position(|voter| voter.key == *key) {
        Some(index) => ((index + voter_count - usize::from(responders.offset) % voter_count) % voter_count) as u8,
        None => MIN_NON_VOTER_RANK + key.0[0] % (Responders::MAX_COUNT - MIN_NON_VOTER_RANK),
    };
    (rank < responders.count).then_some(rank)
}
