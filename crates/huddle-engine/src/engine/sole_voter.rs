//! Makes the only voter of a stored roster ask its neighbors before it signs again.
//!
//! Its challenge passes by itself, although the disk may be a backup from before others joined. Whatever it then
//! confirmed would be reversed.

use std::time::Duration;

use super::Engine;

/// Long enough for about six catch-up requests.
const LISTENING_TIME: Duration = Duration::from_secs(2);
/// The neighbors' claims are not authenticated, so they delay the voter for at most this long.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(60);

impl Engine {
    /// Starts the check if the store that was just opened has a roster of this node alone.
    pub(super) fn start_sole_voter_check(&mut self) {
        if self.creator.voter.is_some() && self.ledger.roster().voters.len() == 1 {
            self.sole_voter_since = Some(self.now);
            self.start_catch_up();
        }
    }

    /// Returns whether the check must continue. `claimed_length` is the length of the neighbors' log.
    pub(super) fn check_sole_voter(&mut self, claimed_length: Option<u64>) -> bool {
        let is_contradicted = claimed_length > Some(self.ledger.log().length())
            || self.catch_up.needs_checkpoint()
            || self.gossip.is_group_far_ahead(self.now);
        let timeout = if is_contradicted { CLAIM_TIMEOUT } else { LISTENING_TIME };
        let deadline = self.sole_voter_since.map(|since| since + timeout);
        if self.ledger.roster().voters.len() > 1 || self.check_timer(deadline) {
            self.sole_voter_since = None;
        }
        self.sole_voter_since.is_some()
    }
}
