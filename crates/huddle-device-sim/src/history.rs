//! What clients sent and saw. The oracles judge a run from this alone.

use std::collections::{BTreeMap, BTreeSet};

use huddle_engine::{EntryKind, EntryResult, EntryView, Request, SubmissionId, SubmissionState, SubmissionView};
use huddle_types::{PublicKey, TopUp};

use crate::oracles::debts::ShownEntries;
use crate::oracles::late_marks::PricedSale;
use crate::oracles::requests::SentRequests;
use crate::storage_workload::DeviceFacts;
use crate::world::{DeviceId, GroupIndex, UserId};

/// A payment or refund under one id, however often and wherever its user has sent it.
#[derive(Clone)]
pub struct Submission {
    pub user: UserId,
    /// Also the request's `reference`, by which its entries are recognized.
    pub id: SubmissionId,
    pub request: Request,
    /// The group to which it was sent first.
    pub group: GroupIndex,
    /// The device from which it was sent first.
    pub device: DeviceId,
    /// Whether a fault or a deletion has since taken the store to which it was sent first.
    pub has_lost_store: bool,
    /// Whether its user has since changed to a device that lacks the latest data directory.
    pub has_lost_device: bool,
    /// Whether its client sets [`huddle_node::PurchaseOptions::is_new_id`], as the wallet does, until it has another sender.
    pub is_new_id: bool,
    /// Whether it was sent from another device too.
    pub has_other_sender: bool,
    /// Whether its first store has shown it as withdrawn in its first group, so that its client may say "nothing was paid".
    pub is_withdrawn: bool,
    /// The last state that its first store has shown.
    pub first_store_state: Option<SubmissionState>,
    /// Each group to which it was sent, with the first terminal answer from there.
    pub answers: BTreeMap<GroupIndex, Option<Answer>>,
}

impl Submission {
    /// Returns whether the store of `group` on `device` is the one to which it was sent first.
    pub fn is_first_store(&self, device: DeviceId, group: GroupIndex) -> bool {
        !self.has_lost_store && (device, group) == (self.device, self.group)
    }
}

/// The part of a [`SubmissionView`] that must not change once it is terminal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Answer {
    pub state: SubmissionState,
    pub position: Option<u64>,
}

impl From<&SubmissionView> for Answer {
    fn from(view: &SubmissionView) -> Self {
        Self { state: view.state, position: view.position }
    }
}

/// A user's last request to be in a group or not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Intent {
    Join,
    Leave,
}

/// What one store has shown since its device's last start.
#[derive(Default)]
pub struct Observation {
    /// The last traced summary of its status.
    pub status_text: String,
    pub log_cursor: u64,
    pub history_cursor: u64,
    /// The last traced summary of each submission, by its index in [`History::submissions`].
    pub answer_texts: BTreeMap<usize, String>,
}

#[derive(Default)]
pub struct History {
    pub submissions: Vec<Submission>,
    /// Every entry that any device has shown as final, by group and position.
    pub entries: BTreeMap<(GroupIndex, u64), EntryView>,
    /// Each acknowledged intent that the user's present store holds, with whether its backup holds it too.
    pub intents: BTreeMap<(UserId, GroupIndex), (Intent, bool)>,
    /// The statements that users saved during the run, which may be stale.
    pub saved_statements: Vec<String>,
    /// Whether an earlier device of any user has run again, so that nobody may confirm a device.
    pub has_reused_device: bool,
    /// The sales that each user's devices have shown as timely, or have accepted.
    pub served_sales: BTreeSet<(UserId, GroupIndex, u64)>,
    pub priced_sales: Vec<PricedSale>,
    /// The owner and the wall clock's offset of each start of a device.
    pub clock_offsets_ms: Vec<(UserId, i64)>,
    /// The users whose wall clock a fault has stepped.
    pub stepped_users: BTreeSet<UserId>,
    /// Whether any device has displayed a late sale that it refunds automatically.
    pub has_displayed_late_sale: bool,
    /// The users whose device was not observed since their last store loss, which may have taken a group that nobody has seen.
    pub unobserved_losses: BTreeSet<UserId>,
    /// The stores that users have deleted, perhaps with a crash.
    pub deletions: BTreeSet<(DeviceId, GroupIndex)>,
    /// The groups of which a user has deleted an unconfirmed copy.
    pub groups_with_lost_copy: BTreeSet<GroupIndex>,
    /// The keys of the tickets that two users have added to their devices.
    pub cloned_tickets: BTreeSet<PublicKey>,
    /// Each top-up that the operator has sold, with its payee and its stall.
    pub top_ups: Vec<(UserId, GroupIndex, TopUp)>,
    /// What is left of each user's top-ups at each stall that could tell its last device after the healing.
    pub top_up_balances: BTreeMap<(UserId, GroupIndex), i64>,
    pub device_facts: DeviceFacts,
    pub sent_requests: SentRequests,
    pub shown_entries: ShownEntries,
    pub observations: BTreeMap<(DeviceId, GroupIndex), Observation>,
}

impl History {
    pub fn forget_intents(&mut self, user: UserId) {
        self.intents.retain(|&(each, _), _| each != user);
    }

    pub fn iter_submissions_mut(&mut self, user: UserId) -> impl Iterator<Item = &mut Submission> {
        self.submissions.iter_mut().filter(move |submission| submission.user == user)
    }

    /// Iterates over the top-ups of `user`, with their stalls.
    pub fn iter_top_ups(&self, user: UserId) -> impl Iterator<Item = (GroupIndex, &TopUp)> {
        self.top_ups.iter().filter(move |(payee, ..)| *payee == user).map(|(_, group, top_up)| (*group, top_up))
    }

    /// Iterates over the shown entries of `group`, by position.
    pub fn iter_entries(&self, group: GroupIndex) -> impl DoubleEndedIterator<Item = &EntryView> {
        self.entries.range((group, 0)..(group + 1, 0)).map(|(_, entry)| entry)
    }

    /// Iterates over the applied payments, refunds and expenses that carry the reference of `submission`, with their groups.
    pub fn iter_executions(&self, submission: &Submission) -> impl Iterator<Item = (GroupIndex, &EntryView)> {
        let entries = self.entries.iter().map(|(&(group, _), entry)| (group, entry));
        entries.filter(|(_, entry)| {
            matches!(entry.kind, EntryKind::Transfer | EntryKind::Request)
                && entry.result == EntryResult::Applied
                && entry.reference == submission.id.as_str()
        })
    }

    pub fn iter_applied_transfers(&self) -> impl Iterator<Item = (GroupIndex, &EntryView)> {
        let entries = self.entries.iter().map(|(&(group, _), entry)| (group, entry));
        entries.filter(|(_, entry)| entry.kind == EntryKind::Transfer && entry.result == EntryResult::Applied)
    }

    /// Returns the length of the prefix of the log of `group` in which every entry was shown.
    pub fn measure_shown_prefix(&self, group: GroupIndex) -> u64 {
        (0..).take_while(|&position| self.entries.contains_key(&(group, position))).count() as u64
    }
}
