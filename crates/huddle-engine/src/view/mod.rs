//! Serializable answers to queries, shared by the embedding API, HTTP, bindings and simulator.

mod debts;
mod entry;
mod money;
mod purchase;
mod stall;
mod status;

pub use debts::*;
pub use entry::*;
pub use money::*;
pub use purchase::*;
pub use stall::*;
pub use status::*;

/// A change that the host may want to pass on to its clients.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Notification {
    /// A commit of queued, withdrawn or failed submissions has ended.
    SubmissionsSynced,
    /// An entry that involves this node's account is final and synced. After a catch-up, new entries arrive at once
    /// and the missed ones follow as they are fetched. A restart may skip some, so a resumable stream also reads
    /// [`Engine::read_history`](crate::Engine::read_history) from its cursor.
    OwnEntry(Box<EntryView>),
    /// A submission has left [`SubmissionState::Pending`], or was [withdrawn](SubmissionView::is_withdrawn).
    SubmissionResolved(Box<SubmissionView>),
    /// The reportable log has grown.
    LogAdvanced {
        /// The new number of entries.
        length: u64,
    },
    /// The phase, the roster or the presence of a quorum has changed.
    StatusChanged,
}
