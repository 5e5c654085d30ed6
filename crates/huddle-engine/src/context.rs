//! The argument through which a component writes to the store and returns its outputs.
//!
//! A component reaches other state only if the engine passes it as an argument, as it does with the outbox and the signer.
//! Any other request is an [`Effect`], which the engine applies when the call has returned.

use std::borrow::Cow;

use huddle_ledger::Ledger;
use huddle_link::{MemberId, Recipient};
use huddle_store::{Result as StoreResult, Store};
use huddle_types::{
    Account, AccountId, EventRef, Instant, Item, PeerId, Position, PublicKey, ReadHorizon, SecretKey, Verifier, VoterId,
};
use rand::rngs::ChaCha20Rng;

use crate::clock::WallClock;
use crate::message::Message;
use crate::node_view::{NodeStatus, NodeView};
use crate::presence::Progress;
use crate::tables::{LOCAL_STATE, LocalState};
use crate::{Fault, SubmissionView};

/// An output of a component.
pub(crate) enum Effect {
    Message(Recipient, Message),
    /// A message, or a reply to this address, that needs relays although its recipient seems to be in range.
    RelayedMessage(Option<PeerId>, Recipient, Message),
    /// A message that answers a request from this address.
    Reply(PeerId, Recipient, Message),
    /// The group must order this item.
    Item(Item),
    /// The group must certify a checkpoint that covers this position.
    Checkpoint(Position),
    /// Catch-up must fetch the archived state of this account.
    FetchAccount(AccountId),
    /// Catch-up must fetch the record at this position, with its Merkle path.
    FetchRecord(Position),
    Counter(&'static str),
    /// The store must commit before anything else is sent.
    UrgentSync,
    /// The store must commit soon.
    DelayedSync,
    StatusChanged,
    /// A submission has this result, which clients see once it is durable and current.
    Result(Box<SubmissionView>),
    /// Like `Result`, for a submission that has ended without a position.
    Failure(Box<SubmissionView>),
    /// An earlier copy of the store could execute a request that this one has signed or withdrawn.
    IrreversibleRequest,
    /// An input of the assignment of nonces has changed.
    OutboxStale,
    /// Nonces must be assigned again at this time, which replaces an earlier one.
    OutboxRetry(Option<Instant>),
    /// The reported state is not current until the next commit.
    ReportOutdated,
    /// The signer has changed which voter ids this store may use.
    VoterIdsChanged,
    /// Gossip must pull this event.
    PullEvent(EventRef),
    /// This member says that it holds the events that gossip must pull.
    SuggestPullServer(MemberId),
    /// An input of the rule for creating an event has changed.
    CreationRuleStale,
    /// Another member has pinged this voter.
    OverheardPing(VoterId),
    /// Consensus must stop citing this voter, which has forked.
    ExposeVoter(VoterId),
    /// The group's voters have certified two histories.
    HaltForConflict,
    /// The next request for a carrier must not wait for earlier retries.
    ResetCarrySchedule,
    /// The engine must run again at once.
    AnotherStep,
}

/// What one call of a component has returned, besides its value.
#[derive(Default)]
pub(crate) struct Outputs {
    /// When the engine must run again at the latest.
    pub deadline: Option<Instant>,
    pub effects: Vec<Effect>,
}

/// A [`NodeView`] with write access to the store, and with randomness and [`Outputs`].
pub(crate) struct Context<'a> {
    pub now: Instant,
    pub read_horizon: ReadHorizon,
    pub wall_clock: WallClock,
    pub key: PublicKey,
    pub secret_key: &'a SecretKey,
    pub verifier: &'a dyn Verifier,
    pub ledger: &'a Ledger,
    /// A write joins the next commit. No component commits.
    pub store: &'a mut Store,
    pub local: &'a mut LocalState,
    pub own_account: Option<AccountId>,
    pub progress: &'a Progress,
    pub fault: Option<&'a Fault>,
    pub status: NodeStatus,
    pub rng: &'a mut ChaCha20Rng,
    pub outputs: Outputs,
}

impl Context<'_> {
    pub fn node(&self) -> NodeView<'_> {
        let Self { now, wall_clock, key, secret_key, verifier, ledger, own_account, progress, fault, status, .. } =
            *self;
        let (store, local) = (&*self.store, &*self.local);
        NodeView {
            now,
            wall_clock,
            key,
            secret_key,
            verifier,
            ledger,
            store,
            local,
            own_account,
            progress,
            fault,
            status,
        }
    }

    pub fn push_effect(&mut self, effect: Effect) {
        self.outputs.effects.push(effect);
    }

    pub fn send_message(&mut self, recipient: Recipient, message: Message) {
        self.push_effect(Effect::Message(recipient, message));
    }

    pub fn submit_item(&mut self, item: Item) {
        self.push_effect(Effect::Item(item));
    }

    pub fn increment_counter(&mut self, name: &'static str) {
        self.push_effect(Effect::Counter(name));
    }

    /// Like [`NodeView::find_account_state`], and asks the neighbors for a missing state.
    pub fn fetch_account_state(&mut self, id: AccountId) -> StoreResult<Option<Account>> {
        let account = self.node().find_account_state(id)?.map(Cow::into_owned);
        if account.is_none() && self.ledger.is_archived(id) {
            self.push_effect(Effect::FetchAccount(id));
        }
        Ok(account)
    }

    pub fn save_local_state(&mut self) {
        self.store.put_row(&LOCAL_STATE, &(), self.local);
    }

    pub fn set_deadline(&mut self, time: Option<Instant>) {
        self.outputs.deadline = self.outputs.deadline.into_iter().chain(time).min();
    }

    /// Returns whether `time` has come. If not, the engine runs again then.
    pub fn check_timer(&mut self, time: impl Into<Option<Instant>>) -> bool {
        let time = time.into();
        let is_due = time.is_some_and(|time| time <= self.now);
        if !is_due {
            self.set_deadline(time);
        }
        is_due
    }

    /// Like [`Self::check_timer`], for a timeout that shows loss or silence only once the input up to `time` has been read.
    pub fn check_receive_timer(&mut self, time: impl Into<Option<Instant>>) -> bool {
        self.check_timer(time.into().map(|time| self.read_horizon.defer_timeout(time)))
    }
}
