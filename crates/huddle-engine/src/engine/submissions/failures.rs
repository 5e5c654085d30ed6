//! Keeps a failed request from executing when its client repeats it after the store was lost or restored.

use huddle_store::{Direction, Result as StoreResult};

use crate::engine::Engine;
use crate::outbox::{Cancellation, ClientRequest, SubmissionIndex};
use crate::tables::{OUTCOMES, Outcome};
use crate::{Error, FailureStore, Result};

impl Engine {
    /// From now on, a request that has failed is also recorded in `failure_store`, and a repetition of one that this store
    /// does not know fails as `store_restored`. The failures that the store already holds are added first.
    pub fn set_failure_store(&mut self, failure_store: Box<dyn FailureStore>) -> Result<()> {
        self.commits.failure_store = Some(failure_store);
        for (id, outcome) in self.store.read_rows(&OUTCOMES, .., Direction::Ascending, usize::MAX)? {
            match outcome {
                Outcome::Final { .. } => {}
                Outcome::Failed { request, reason }
                | Outcome::FailedAt { request, reason, .. }
                | Outcome::FailedAtLength { request, reason, .. } => {
                    self.save_failure(&ClientRequest { id: id.try_into()?, request }, &reason)?;
                }
            }
        }
        Ok(())
    }

    /// Durably records that `client` fails with the error code `reason`.
    pub(super) fn save_failure(&self, client: &ClientRequest, reason: &str) -> StoreResult<()> {
        // A dissolved group executes nothing.
        if let Some(failure_store) = &self.commits.failure_store
            && reason != Error::Dissolved.get_code()
            && !failure_store.contains_tag(client.compute_tag())?
        {
            failure_store.save_tag(client.compute_tag())?;
        }
        Ok(())
    }

    /// Cancels the new submission `index` if it has failed under another store. An entry with its tag still prevails.
    pub(super) fn cancel_failed_request(&mut self, index: SubmissionIndex) -> StoreResult<()> {
        if let Some((failure_store, client)) = self.commits.failure_store.as_ref().zip(self.outbox.get_request(index))
            && failure_store.contains_tag(client.compute_tag())?
        {
            self.outbox.cancel_request(index, Cancellation::StoreRestored);
        }
        Ok(())
    }
}
