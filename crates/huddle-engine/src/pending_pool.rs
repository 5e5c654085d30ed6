//! Keeps members' signed entries while the group has no quorum, and exchanges them with any neighbor.
//!
//! Invariants:
//! - The runs of an account continue its chain in the ledger without a gap, by at most [`MAX_ENTRY_COUNT`] entries, unless
//!   they come from [dropped events](counted_runs).
//! - A held run has no effect until a voter's event orders it, exactly as if its author had sent it.
//! - Only a restored store, the sender of a dissolution or a node without a quorum sends summaries unasked. A node that is ordering
//!   does not answer the last.
//!
//! A holder broadcasts the end of each account's chain. A neighbor that has more sends its runs, and one that has less
//! replies with its own summary. A holder that cannot order sends its runs unasked once the group may have a quorum.

mod counted_runs;
mod dissolution;
mod dissolution_query;
pub(crate) mod exchange;
mod lost_entries;
pub(crate) mod portable_runs;
mod restore_query;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use huddle_ledger::{Ledger, affects_debts};
use huddle_store::{Direction, Result as StoreResult, Store, Table};
use huddle_types::{
    Account, AccountId, ChannelEstimate, Entries, Hash, Instant, Item, Nonce, Operation, Payload, PublicKey, SecretKey,
    SignedEntries, Verifier, codec,
};
use serde::{Deserialize, Serialize};

use self::counted_runs::CountedRuns;
use self::dissolution::DissolutionNotice;
use self::dissolution_query::{DissolutionQuery, QUERY_MARKER};
use self::lost_entries::LostEntries;
use self::restore_query::RestoreQuery;
use crate::outbox::{ChainHead, Outbox};
use crate::presence::STALL_TIMEOUT;

/// By account id and end nonce, both big-endian.
const RUNS: Table<[u8; 12], (AccountId, SignedEntries)> = Table::new("engine.pending_runs");

/// The most entries of one account beyond its final nonce.
const MAX_ENTRY_COUNT: Nonce = 64;
/// A run or a message grows to this size, which keeps it to one datagram on most links.
const MAX_BATCH_BYTES: usize = 1000;
/// A phone that wakes finds out about the missing quorum after this long, and so waits no longer for a summary.
const SUMMARY_INTERVAL: Duration = STALL_TIMEOUT;
/// A submitted run that is in no live event after this long is submitted again. A roster change drops unordered events.
const RESUBMISSION_DELAY: Duration = STALL_TIMEOUT;
/// Spreads the replies to one message, so that the first cancels the others.
const MAX_REPLY_DELAY: Duration = Duration::from_millis(250);
/// All neighbors together use at most the inverse of this as a part of the group's airtime.
const AIRTIME_DIVISOR: u32 = 10;
/// Above this many neighbors that part shrinks in proportion. Half of a large group then keeps the channel free for the
/// events that it must exchange when the partition heals.
const MAX_SMALL_NEIGHBOR_COUNT: u32 = 8;

/// A run's account and end nonce.
type RunKey = (AccountId, Nonce);

/// What the holders of pending entries tell each other.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PendingMessage {
    /// For each member's account, the nonce after its last entry that the sender knows, final or not.
    Summary(Vec<(AccountId, Nonce)>),
    /// Runs that a summary lacked.
    Runs(Vec<SignedEntries>),
}

/// What the pool needs to know of the group's state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum QuorumState {
    /// Ordering has stalled, and too few voters are heard.
    Missing,
    /// An event was ordered within [`STALL_TIMEOUT`].
    Ordering,
    /// Neither, as in an idle group or just after a wake.
    Unknown,
}

/// Call [`Self::prune_runs`] before the other methods whenever the ledger may have changed.
#[derive(Default)]
pub(crate) struct PendingPool {
    /// By account and end nonce.
    runs: BTreeMap<(AccountId, Nonce), SignedEntries>,
    /// The keys of `runs` whose stored value is out of date.
    changed: BTreeSet<(AccountId, Nonce)>,
    pruned_length: u64,
    /// The runs that a neighbor lacks.
    requested: BTreeSet<(AccountId, Nonce)>,
    /// Whether one of them is for a [restored store](restore_query), whose summary names only its own account.
    is_queried: bool,
    /// Whether one of them is for the [sender of a dissolution](dissolution_query), which waits only briefly.
    is_dissolution_queried: bool,
    /// Whether a neighbor holds a run that this node lacks.
    is_behind: bool,
    reply_at: Option<Instant>,
    summary_at: Instant,
    has_neighbor: bool,
    /// The time and the size of the last message. The wait that it causes shrinks when the neighbors leave.
    last_sent: (Instant, u32),
    /// Since when this node can order items, and when it has last submitted each run since.
    submission: Option<(Instant, BTreeMap<RunKey, Instant>)>,
    /// When this node, which cannot order items, next sends its runs to the voters.
    offer_at: Option<Instant>,
    counted_runs: CountedRuns,
    pub lost_entries: LostEntries,
    pub dissolution: DissolutionNotice,
    dissolution_query: DissolutionQuery,
    pub restore_query: RestoreQuery,
}

fn encode_key((account, end): (AccountId, Nonce)) -> [u8; 12] {
    let bytes = (u128::from(account.0) << 64 | u128::from(end)).to_be_bytes();
    std::array::from_fn(|index| bytes[index + 4])
}

/// A draw would hold ticket value, and a purchase has a deadline.
fn can_share(operation: &Operation) -> bool {
    !matches!(operation, Operation::Purchase(_) | Operation::PurchaseRefund(_)) && operation.get_draws().is_empty()
}

/// Removes the entries from `end_nonce` on, which must not precede the first.
fn truncate_run(run: &mut Entries, end_nonce: Nonce) {
    let count = run.operations.len().min((end_nonce - run.first_nonce) as usize);
    run.spent_total -= run.operations.drain(count..).map(|each| each.get_debit()).sum::<u64>();
    run.tags.truncate(count);
    run.conditions.retain(|&(index, _)| usize::from(index) < count);
}

/// Returns the time for which each sent byte keeps this node quiet. `member_count` includes this node.
pub(crate) fn compute_byte_interval(channel: &ChannelEstimate, member_count: u32, is_broadcast: bool) -> Duration {
    let copy_count = if is_broadcast { 1 } else { member_count };
    let divisor = AIRTIME_DIVISOR * member_count.div_ceil(MAX_SMALL_NEIGHBOR_COUNT);
    let bytes_per_s = (channel.bytes_per_s * channel.airtime_share).max(1.0) / f64::from(divisor);
    Duration::from_secs_f64(f64::from(member_count) * f64::from(copy_count) / bytes_per_s)
}

/// Returns the head after the entries of `run` that execute at `head`.
fn extend_head(head: ChainHead, run: &Entries) -> ChainHead {
    run.iter_executable(head.nonce, head.digest).fold(head, |head, (tag, operation)| ChainHead {
        nonce: head.nonce + 1,
        digest: head.digest.append_entry(tag, operation),
    })
}

fn iter_members(ledger: &Ledger) -> impl Iterator<Item = &Account> {
    ledger.iter_accounts().filter(|account| is_member(ledger, account))
}

fn is_member(ledger: &Ledger, account: &Account) -> bool {
    account.is_open() && !ledger.is_customer(account.id) && !ledger.is_dissolved()
}

impl PendingPool {
    pub fn load(store: &Store) -> StoreResult<Self> {
        let rows = store.read_rows(&RUNS, .., Direction::Ascending, usize::MAX)?.into_iter();
        let runs = rows.map(|(_, (account, run))| ((account, run.entries.get_nonces().end), run));
        let (lost_entries, counted_runs) = (LostEntries::load(store)?, CountedRuns::load(store)?);
        Ok(Self { runs: runs.collect(), lost_entries, counted_runs, ..Self::default() })
    }

    pub fn is_idle(&self) -> bool {
        self.runs.is_empty() && self.changed.is_empty() && self.reply_at.is_none() && self.counted_runs.is_idle()
    }

    /// Iterates over the runs, by account and nonce.
    pub fn iter_runs(&self) -> impl Iterator<Item = (AccountId, &Entries)> {
        self.runs.iter().map(|(&(account, _), run)| (account, &run.entries))
    }

    /// Returns whether it holds a run that `ledger` can execute, of another account than `own_account`.
    pub fn has_foreign_runs(&mut self, ledger: &Ledger, own_account: AccountId) -> bool {
        self.prune_runs(ledger);
        self.iter_runs().any(|(account, _)| account != own_account)
    }

    /// Returns the first runs of other accounts than `own_account`, if it is time to send them to the voters. Later ones follow
    /// once those are ordered. `is_needed` says that the group may have a quorum in which this node orders nothing.
    pub fn poll_offer(
        &mut self,
        now: Instant,
        own_account: AccountId,
        is_needed: bool,
        byte_interval: Duration,
    ) -> Option<PendingMessage> {
        let mut foreign_runs = self.runs.iter().filter(|((account, _), _)| *account != own_account).peekable();
        if !is_needed || foreign_runs.peek().is_none() {
            self.offer_at = None;
            return None;
        }
        if now < *self.offer_at.get_or_insert(now + SUMMARY_INTERVAL) || !std::mem::take(&mut self.has_neighbor) {
            return None;
        }
        let mut runs = Vec::new();
        while let Some((_, run)) = foreign_runs.next_if(|_| codec::get_encoded_size(&runs) < MAX_BATCH_BYTES / 2) {
            runs.push(run.clone());
        }
        let message = PendingMessage::Runs(runs);
        self.offer_at = Some(now + SUMMARY_INTERVAL.max(byte_interval * codec::get_encoded_size(&message) as u32));
        Some(message)
    }

    /// Returns the head of `account` after its runs.
    fn compute_head(&self, account: &Account) -> ChainHead {
        let runs = self.runs.range((account.id, 0)..=(account.id, Nonce::MAX));
        runs.fold(ChainHead::from_account(Some(account)), |head, (_, run)| extend_head(head, &run.entries))
    }

    /// Brings the runs up to date with `ledger`.
    pub fn prune_runs(&mut self, ledger: &Ledger) {
        self.drop_obsolete_runs(ledger);
        self.recover_dropped_runs(ledger);
    }

    /// Drops the runs whose nonces are consumed, or that no longer continue their account's chain.
    fn drop_obsolete_runs(&mut self, ledger: &Ledger) {
        if self.runs.is_empty() {
            self.dissolution.expire_notice(ledger);
        }
        if std::mem::replace(&mut self.pruned_length, ledger.log().length()) == ledger.log().length() {
            return;
        }
        let mut heads: BTreeMap<AccountId, ChainHead> = BTreeMap::new();
        let dropped = self.runs.extract_if(.., |&(id, _), run| {
            // A decline may follow its sender's `Leave`.
            let Some(account) =
                ledger.get_account(id).filter(|account| !account.is_expelled() && !ledger.is_dissolved())
            else {
                return true;
            };
            let head = heads.entry(id).or_insert(ChainHead::from_account(Some(account)));
            std::mem::replace(head, extend_head(*head, &run.entries)) == *head
        });
        self.changed.extend(dropped.map(|(key, _)| key));
    }

    /// Adds `run` if it extends its account's chain by at most `max_entry_count` entries and `is_authentic`. Returns whether it did.
    fn insert_run(
        &mut self,
        ledger: &Ledger,
        run: SignedEntries,
        max_entry_count: Nonce,
        is_authentic: impl Fn(&SignedEntries) -> bool,
    ) -> bool {
        let Some(account) = ledger.find_account(&run.key).filter(|account| is_member(ledger, account)) else {
            return false;
        };
        let (head, key) = (self.compute_head(account), (account.id, run.entries.get_nonces().end));
        let is_valid = extend_head(head, &run.entries) != head
            && key.1 <= account.next_nonce + max_entry_count
            && run.entries.operations.iter().all(can_share)
            && Payload { items: vec![Item::Carried(Box::new(run.clone()))] }.is_within_limits()
            && is_authentic(&run);
        if is_valid {
            self.runs.insert(key, run);
            self.changed.insert(key);
        }
        is_valid
    }

    /// Signs the entries in `outbox`, which must be durable, up to the last that affects debts.
    pub fn add_own_entries(&mut self, ledger: &Ledger, outbox: &Outbox, account: &Account, key: &SecretKey) {
        let operations = outbox.iter_operations(account.next_nonce).take(MAX_ENTRY_COUNT as usize);
        let operations = Vec::from_iter(operations.take_while(|operation| can_share(operation)));
        let Some(last_index) = operations.iter().rposition(|operation| affects_debts(operation)) else { return };
        let end = account.next_nonce + last_index as Nonce + 1;
        while let first_nonce = self.compute_head(account).nonce
            && first_nonce < end
            && let Some(mut entries) = outbox.build_entries(Some(account), first_nonce, MAX_BATCH_BYTES)
        {
            truncate_run(&mut entries, end);
            if !self.insert_run(ledger, SignedEntries::sign(ledger.group(), entries, key), MAX_ENTRY_COUNT, |_| true) {
                return;
            }
        }
    }

    /// Records that a frame of this group has arrived.
    pub fn record_neighbor(&mut self) {
        self.has_neighbor = true;
    }

    pub fn handle_message(
        &mut self,
        now: Instant,
        ledger: &Ledger,
        verifier: &dyn Verifier,
        own_key: &PublicKey,
        message: PendingMessage,
    ) {
        match message {
            PendingMessage::Runs(runs) => {
                for run in runs {
                    if let Some(account) = ledger.find_account_id(&run.key) {
                        self.requested.remove(&(account, run.entries.get_nonces().end));
                    }
                    let own_account = ledger.find_account(own_key).filter(|_| run.key == *own_key);
                    let own_run = own_account.map(|account| (self.compute_head(account), run.entries.clone()));
                    if own_run.as_ref().is_some_and(|(head, entries)| entries.first_nonce > head.nonce)
                        && run.verify(ledger.group(), verifier)
                    {
                        self.restore_query.record_early_answer();
                    }
                    if !self.insert_run(ledger, run, MAX_ENTRY_COUNT, |run| run.verify(ledger.group(), verifier)) {
                        continue;
                    }
                    self.dissolution_query.record_answer();
                    if let Some((head, entries)) = own_run {
                        self.lost_entries.add_run(head, &entries);
                        self.restore_query.record_answer();
                    }
                }
            }
            PendingMessage::Summary(ends) => {
                self.is_dissolution_queried |= ends.contains(&QUERY_MARKER);
                let (ends, mut is_equal) = (BTreeMap::from_iter(ends), true);
                for account in iter_members(ledger) {
                    let Some(&end) = ends.get(&account.id) else { continue };
                    let own_end = self.compute_head(account).nonce;
                    is_equal &= end == own_end;
                    self.is_behind |= end > own_end;
                    // A neighbor below the final nonce must catch up before a run continues its chain. A restored store
                    // learns from the run that it must wait for that.
                    if end < own_end && (end >= account.next_nonce || ends.len() == 1) {
                        let lacking = self.runs.range((account.id, end + 1)..=(account.id, own_end));
                        self.requested.extend(lacking.map(|(key, _)| key));
                    }
                }
                self.is_queried |= ends.len() == 1;
                if is_equal {
                    self.summary_at = now + SUMMARY_INTERVAL;
                } else {
                    let jitter = Hash::compute("huddle/pending-jitter", &(own_key, now)).0[0];
                    self.reply_at.get_or_insert(now + MAX_REPLY_DELAY * jitter.into() / 256);
                }
            }
        }
    }

    /// Returns the message that is due. `byte_interval` is from [`compute_byte_interval`].
    pub fn poll_message(
        &mut self,
        now: Instant,
        ledger: &Ledger,
        quorum: QuorumState,
        byte_interval: Duration,
    ) -> Option<PendingMessage> {
        self.is_queried &= !self.requested.is_empty();
        self.is_dissolution_queried &= !self.requested.is_empty();
        if quorum == QuorumState::Ordering && !self.is_queried && !self.is_dissolution_queried {
            (self.requested, self.is_behind, self.reply_at) = Default::default();
        }
        if self.poll_timeout(quorum, byte_interval).is_none_or(|time| time > now) {
            return None;
        }
        let mut runs = Vec::new();
        while codec::get_encoded_size(&runs) < MAX_BATCH_BYTES / 2
            && let Some(key) = self.requested.pop_first()
        {
            runs.extend(self.runs.get(&key).cloned());
        }
        let is_summary_due = runs.is_empty()
            && (std::mem::take(&mut self.is_behind) || self.get_summary_time(quorum).is_some_and(|time| time <= now));
        self.reply_at.take_if(|_| self.requested.is_empty() && !self.is_behind);
        let message = if is_summary_due {
            (self.summary_at, self.has_neighbor) = (now + SUMMARY_INTERVAL, false);
            PendingMessage::Summary(iter_members(ledger).map(|each| (each.id, self.compute_head(each).nonce)).collect())
        } else {
            PendingMessage::Runs(Some(runs).filter(|runs| !runs.is_empty())?)
        };
        self.last_sent = (now, codec::get_encoded_size(&message) as u32);
        Some(message)
    }

    fn get_summary_time(&self, quorum: QuorumState) -> Option<Instant> {
        (quorum == QuorumState::Missing && self.has_neighbor && !self.runs.is_empty()).then_some(self.summary_at)
    }

    /// Returns when to call [`Self::poll_message`].
    pub fn poll_timeout(&self, quorum: QuorumState, byte_interval: Duration) -> Option<Instant> {
        let (sent_at, byte_count) = self.last_sent;
        let wait = byte_interval * byte_count;
        let wait = if self.is_dissolution_queried { wait.min(MAX_REPLY_DELAY) } else { wait };
        self.reply_at.into_iter().chain(self.get_summary_time(quorum)).min().map(|time| time.max(sent_at + wait))
    }

    /// Returns the runs that this node should put into an event now, and when the next is due. `get_delay` returns how long
    /// to leave the run of an account with an end nonce to others, or `None` to leave it for now. A node that cannot order passes no
    /// function.
    pub fn poll_items(
        &mut self,
        now: Instant,
        get_delay: Option<impl Fn(AccountId, Nonce) -> Option<Duration>>,
    ) -> (Vec<Item>, Option<Instant>) {
        let Some(get_delay) = get_delay.filter(|_| !self.runs.is_empty()) else {
            self.submission = None;
            return (Vec::new(), None);
        };
        let (since, submitted) = self.submission.get_or_insert((now, BTreeMap::new()));
        submitted.retain(|key, _| self.runs.contains_key(key));
        let (mut items, mut next_time) = (Vec::new(), None);
        for (&key, run) in &self.runs {
            let start = submitted.get(&key).map_or(*since, |&time| time + RESUBMISSION_DELAY);
            match get_delay(key.0, key.1).map(|delay| start + delay) {
                Some(time) if time <= now => {
                    submitted.insert(key, now);
                    items.push(Item::Carried(Box::new(run.clone())));
                }
                time => next_time = next_time.into_iter().chain(time).min(),
            }
        }
        (items, next_time)
    }

    /// Writes the changes since the last call to `store`, without committing. Returns whether there were any.
    pub fn save_changes(&mut self, store: &mut Store) -> bool {
        for &key in &self.changed {
            match self.runs.get(&key) {
                Some(run) => store.put_row(&RUNS, &encode_key(key), &(key.0, run.clone())),
                None => store.delete_row(&RUNS, &encode_key(key)),
            }
        }
        self.lost_entries.save_changes(store)
            | self.counted_runs.save_changes(store)
            | !std::mem::take(&mut self.changed).is_empty()
    }
}

#[cfg(test)]
mod tests {
    use huddle_types::GroupId;

    use super::*;

    /// Bug 2604.
    #[test]
    fn run_that_is_in_no_live_event_is_submitted_again() {
        let entries = Entries::new(0, 0, vec![Operation::CancelRequest(1)]);
        let run = SignedEntries::sign(&GroupId([0; 32]), entries, &SecretKey::from_seed([1; 32]));
        let mut pool = PendingPool { runs: [((AccountId(1), 1), run)].into(), ..PendingPool::default() };
        let mut count_items = |time_ms, is_in_event: bool| {
            let get_delay = move |_, _| (!is_in_event).then_some(Duration::ZERO);
            pool.poll_items(Instant::default() + Duration::from_millis(time_ms), Some(get_delay)).0.len()
        };
        let counts = [(0, false), (100, false), (5000, true), (5100, false)]
            .map(|(time_ms, is_in_event)| count_items(time_ms, is_in_event));
        assert_eq!(counts, [1, 0, 0, 1]);
    }
}
