//! Keeps members' signed entries while the group has no quorum, and exchanges them with any neighbor.
//!
//! Invariants:
//! - The runs of an account continue its chain in the ledger without a gap, by at most [`MAX_ENTRY_COUNT`] entries, unless
//!   they come from [unordered events](shown_entries). After a restore they may form [several chains](own_runs).
//! - An entry stays [known](known_entries) after its run is dropped, until the log has its result.
//! - A held run has no effect until a voter's event orders it, exactly as if its author had sent it.
//! - Only a restored store, the sender of a dissolution or a node without a quorum sends summaries unasked. A node that is ordering
//!   does not answer the last.
//!
//! A holder broadcasts the end of each account's chain. A neighbor that has more sends its runs, and one that has less
//! replies with its own summary. A holder that cannot order sends its runs unasked once the group may have a quorum.

mod dissolution;
mod dissolution_query;
mod entry_tree;
pub(crate) mod exchange;
pub(crate) mod known_entries;
mod link_search;
mod own_runs;
pub(crate) mod portable_runs;
mod restore_query;
mod shown_entries;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use huddle_ledger::Ledger;
use huddle_store::{Direction, Result as StoreResult, Store, Table};
use huddle_types::{
    Account, AccountId, ChannelEstimate, Entries, EntryDigest, Hash, Instant, Item, Nonce, Operation, Payload,
    PublicKey, SignedEntries, Verifier, codec,
};
use serde::{Deserialize, Serialize};

use self::dissolution::DissolutionNotice;
use self::dissolution_query::{DissolutionQuery, QUERY_MARKER};
use self::entry_tree::{EntryTree, decode_leaf_row, encode_leaf_row, find_start};
use self::known_entries::KnownEntries;
use self::link_search::LinkSearch;
use self::restore_query::RestoreQuery;
use crate::outbox::ChainHead;
use crate::presence::STALL_TIMEOUT;

/// By [`encode_key`].
const RUNS: Table<[u8; 12], (AccountId, SignedEntries)> = Table::new("engine.pending_runs");

/// The most entries of one account beyond its final nonce.
const MAX_ENTRY_COUNT: Nonce = 64;
/// The most runs of one account that this node accepts from its neighbors: four whole chains of one entry per run.
const MAX_RUN_COUNT: usize = 4 * MAX_ENTRY_COUNT as usize;
/// A summary names the chains of this many accounts. With those of 80 it would be four times as long.
const MAX_LEAF_ACCOUNT_COUNT: usize = 8;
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

/// A run's account, and the head after its last entry.
type RunKey = (AccountId, ChainHead);

/// What the holders of pending entries tell each other.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PendingMessage {
    /// For each member's account, the nonce after its last entry that the sender knows, final or not. Further rows name the
    /// ends of some accounts' pending chains.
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
    runs: BTreeMap<RunKey, SignedEntries>,
    /// The keys of `runs` whose stored value is out of date.
    changed: BTreeSet<RunKey>,
    pruned_length: u64,
    /// The runs that a neighbor lacks.
    requested: BTreeSet<RunKey>,
    /// Whether one of them is for a [restored store](restore_query), whose summary names only its own account.
    is_queried: bool,
    /// Whether one of them is for the [sender of a dissolution](dissolution_query), which waits only briefly.
    is_dissolution_queried: bool,
    /// Whether a neighbor holds a run that this node lacks.
    is_behind: bool,
    /// The ends of the own account's chains in the last summary.
    own_neighbor_leaves: Vec<ChainHead>,
    reply_at: Option<Instant>,
    summary_at: Instant,
    has_neighbor: bool,
    /// The time and the size of the last message. The wait that it causes shrinks when the neighbors leave.
    last_sent: (Instant, u32),
    /// Since when this node can order items, and when it has last submitted each run since.
    submission: Option<(Instant, BTreeMap<RunKey, Instant>)>,
    /// When this node, which cannot order items, next sends its runs to the voters.
    offer_at: Option<Instant>,
    pub known_entries: KnownEntries,
    are_loaded_runs_known: bool,
    link_search: LinkSearch,
    pub dissolution: DissolutionNotice,
    dissolution_query: DissolutionQuery,
    pub restore_query: RestoreQuery,
}

/// Returns the account id, the digest and the low half of the nonce, big-endian. Release 0.5.0 has zeros for the digest.
fn encode_key((account, end): RunKey) -> [u8; 12] {
    let parts = [account.0.to_be_bytes(), end.digest.0, (end.nonce as u32).to_be_bytes()];
    std::array::from_fn(|index| parts[index / 4][index % 4])
}

fn compute_key(account: AccountId, run: &Entries) -> RunKey {
    let start = find_start(run).unwrap_or(ChainHead { nonce: run.first_nonce, digest: EntryDigest::INITIAL });
    (account, extend_head(start, run))
}

fn get_key_range(account: AccountId) -> RangeInclusive<RunKey> {
    let build_key = |nonce, byte| (account, ChainHead { nonce, digest: EntryDigest([byte; 4]) });
    build_key(0, 0)..=build_key(Nonce::MAX, u8::MAX)
}

fn can_execute_at(head: ChainHead, run: &Entries) -> bool {
    run.get_nonces().contains(&head.nonce) && run.iter_executable(head.nonce, head.digest).next().is_some()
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
        let runs = rows.map(|(_, (account, run))| (compute_key(account, &run.entries), run));
        Ok(Self {
            runs: runs.collect(),
            known_entries: KnownEntries::load(store)?,
            link_search: LinkSearch::load(store)?,
            ..Self::default()
        })
    }

    pub fn is_idle(&self) -> bool {
        self.runs.is_empty() && self.changed.is_empty() && self.reply_at.is_none()
    }

    /// Iterates over the runs, by account and nonce.
    pub fn iter_runs(&self) -> impl Iterator<Item = (AccountId, &Entries)> {
        self.runs.iter().map(|(&(account, _), run)| (account, &run.entries))
    }

    /// Lists the links that `own_key` must sign, because their senders' runs cannot apply them.
    pub fn list_orphaned_links(&mut self, ledger: &Ledger, own_key: PublicKey) -> Vec<Operation> {
        self.prune_runs(ledger);
        self.known_entries.list_orphaned_links(ledger, own_key, |account, link| {
            self.runs.range(get_key_range(account)).any(|(_, run)| run.entries.operations.contains(link))
        })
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

    /// Iterates over the heads of `account` in the ledger and after each of its runs, by nonce.
    fn iter_heads(&self, account: &Account) -> impl DoubleEndedIterator<Item = ChainHead> {
        let ends = self.runs.range(get_key_range(account.id)).map(|(&(_, end), _)| end);
        [ChainHead::from_account(Some(account))].into_iter().chain(ends)
    }

    /// Returns the nonce after the longest chain of `account`.
    fn get_end_nonce(&self, account: &Account) -> Nonce {
        self.iter_heads(account).next_back().map_or(account.next_nonce, |head| head.nonce)
    }

    fn build_tree(&self, account: &Account) -> EntryTree<'_> {
        EntryTree::new(account, self.runs.range(get_key_range(account.id)).map(|(_, run)| &run.entries))
    }

    /// Drops the runs whose nonces are consumed, or that no longer continue their account's chain.
    pub fn prune_runs(&mut self, ledger: &Ledger) {
        if self.runs.is_empty() {
            self.dissolution.expire_notice(ledger);
        }
        if std::mem::replace(&mut self.pruned_length, ledger.log().length()) == ledger.log().length() {
            return;
        }
        let mut heads: BTreeMap<AccountId, Vec<ChainHead>> = BTreeMap::new();
        let dropped = self.runs.extract_if(.., |&(id, end), run| {
            let Some(account) = ledger.get_account(id) else { return true };
            let heads = heads.entry(id).or_insert_with(|| vec![ChainHead::from_account(Some(account))]);
            let is_executable = heads.iter().rev().any(|&head| can_execute_at(head, &run.entries));
            heads.extend(is_executable.then_some(end));
            if !is_executable {
                self.known_entries.mark_displaced_run(id, &run.entries);
            }
            // A decline may follow its sender's `Leave`.
            !is_executable || account.is_expelled() || ledger.is_dissolved()
        });
        self.changed.extend(dropped.map(|(key, _)| key));
    }

    /// Returns the head of `account` that `run` continues, if it has a new entry and ends at most `max_entry_count` entries
    /// beyond the final nonce.
    fn find_parent(&self, account: &Account, run: &Entries, max_entry_count: Nonce) -> Option<ChainHead> {
        let key @ (_, end) = find_start(run).map(|_| compute_key(account.id, run))?;
        let is_valid = !self.runs.contains_key(&key)
            && end.nonce <= account.next_nonce + max_entry_count
            && run.operations.iter().all(can_share);
        let parent = self.iter_heads(account).rfind(|&head| is_valid && can_execute_at(head, run))?;
        let is_longest = end.nonce > self.get_end_nonce(account);
        (is_longest || !self.build_tree(account).contains_head(end)).then_some(parent)
    }

    /// Adds `run` if it has a [parent](Self::find_parent) and `is_authentic`. Returns that parent then.
    fn insert_run(
        &mut self,
        ledger: &Ledger,
        run: SignedEntries,
        max_entry_count: Nonce,
        is_authentic: impl Fn(&SignedEntries) -> bool,
    ) -> Option<ChainHead> {
        let account = ledger.find_account(&run.key).filter(|account| is_member(ledger, account))?;
        let parent = self.find_parent(account, &run.entries, max_entry_count).filter(|_| {
            Payload { items: vec![Item::Carried(Box::new(run.clone()))] }.is_within_limits() && is_authentic(&run)
        })?;
        let key = compute_key(account.id, &run.entries);
        self.runs.insert(key, run);
        self.changed.insert(key);
        Some(parent)
    }

    /// Records that a frame of this group has arrived.
    pub fn record_neighbor(&mut self) {
        self.has_neighbor = true;
    }

    fn handle_run(&mut self, ledger: &Ledger, verifier: &dyn Verifier, own_key: &PublicKey, run: SignedEntries) {
        let Some(account) = ledger.find_account(&run.key) else { return };
        self.requested.remove(&compute_key(account.id, &run.entries));
        let is_own = run.key == *own_key;
        if is_own && run.entries.first_nonce > self.get_end_nonce(account) && run.verify(ledger.group(), verifier) {
            self.restore_query.record_early_answer();
        }
        if self.iter_heads(account).count() <= MAX_RUN_COUNT
            && let Some(head) =
                self.insert_run(ledger, run.clone(), MAX_ENTRY_COUNT, |run| run.verify(ledger.group(), verifier))
        {
            self.known_entries.add_run(ledger, account, head, &run.entries);
            self.dissolution_query.record_answer();
            if is_own {
                self.restore_query.record_answer();
            }
        }
    }

    /// Lists the runs of `account` that a neighbor lacks whose longest chain ends at the nonce `end`. `leaves` are the ends of
    /// all its chains, unless it holds none or does not name them.
    fn list_lacking_runs(&self, account: &Account, end: Nonce, leaves: &[ChainHead]) -> Vec<RunKey> {
        let keys = self.runs.range(get_key_range(account.id)).map(|(&key, _)| key);
        // A longer chain may continue any of these. Its holder can tell, and answers this node's summary.
        if leaves.is_empty() || end > self.get_end_nonce(account) {
            return keys.filter(|(_, head)| head.nonce > end).collect();
        }
        let tree = self.build_tree(account);
        let held_heads =
            BTreeSet::from_iter(leaves.iter().flat_map(|&leaf| tree.iter_path(leaf)).map(|(head, ..)| head));
        keys.filter(|(_, head)| !held_heads.contains(head)).collect()
    }

    fn handle_summary(&mut self, now: Instant, ledger: &Ledger, own_key: &PublicKey, rows: &[(AccountId, Nonce)]) {
        self.is_dissolution_queried |= rows.contains(&QUERY_MARKER);
        self.is_queried |= rows.len() == 1;
        let (ends, mut is_equal) = (BTreeMap::from_iter(rows.iter().copied()), true);
        let all_leaves = Vec::from_iter(rows.iter().filter_map(decode_leaf_row));
        for account in iter_members(ledger) {
            let Some(&end) = ends.get(&account.id) else { continue };
            let leaves = all_leaves.iter().filter(|(id, _)| *id == account.id).map(|&(_, leaf)| leaf);
            let leaves = Vec::from_iter(leaves.take(MAX_RUN_COUNT));
            let (lacking, own_end) = (self.list_lacking_runs(account, end, &leaves), self.get_end_nonce(account));
            is_equal &= end == own_end && lacking.is_empty();
            self.is_behind |= end > own_end;
            // A neighbor below the final nonce must catch up before a run continues its chain. A restored store
            // learns from the run that it must wait for that.
            if end >= account.next_nonce || rows.len() == 1 {
                self.requested.extend(lacking);
            }
            if !leaves.is_empty() {
                let tree = self.build_tree(account);
                is_equal &= leaves.iter().all(|&leaf| tree.contains_head(leaf));
            }
            if account.key == *own_key && (!leaves.is_empty() || end <= account.next_nonce) {
                self.own_neighbor_leaves = leaves;
            }
        }
        if is_equal {
            self.summary_at = now + SUMMARY_INTERVAL;
        } else {
            let jitter = Hash::compute("huddle/pending-jitter", &(own_key, now)).0[0];
            self.reply_at.get_or_insert(now + MAX_REPLY_DELAY * jitter.into() / 256);
        }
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
                runs.into_iter().for_each(|run| self.handle_run(ledger, verifier, own_key, run))
            }
            PendingMessage::Summary(rows) => self.handle_summary(now, ledger, own_key, &rows),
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
            PendingMessage::Summary(self.list_summary_rows(now, iter_members(ledger)))
        } else {
            PendingMessage::Runs(Some(runs).filter(|runs| !runs.is_empty())?)
        };
        self.last_sent = (now, codec::get_encoded_size(&message) as u32);
        Some(message)
    }

    /// Lists the end nonce of each of `accounts`, and the leaves of some of those with runs. Which ones changes with `now`.
    fn list_summary_rows<'a>(
        &self,
        now: Instant,
        accounts: impl Iterator<Item = &'a Account>,
    ) -> Vec<(AccountId, Nonce)> {
        let mut accounts = Vec::from_iter(accounts);
        let mut rows = Vec::from_iter(accounts.iter().map(|account| (account.id, self.get_end_nonce(account))));
        accounts.retain(|account| self.get_end_nonce(account) > account.next_nonce);
        accounts.sort_by_cached_key(|account| Hash::compute("huddle/pending-leaves", &(account.id, now)));
        for account in accounts.into_iter().take(MAX_LEAF_ACCOUNT_COUNT) {
            let leaves = self.build_tree(account).list_leaves();
            rows.extend(leaves.into_iter().map(|leaf| encode_leaf_row(account.id, leaf)));
        }
        rows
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
            match get_delay(key.0, key.1.nonce).map(|delay| start + delay) {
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
        for &key @ (account, end) in &self.changed {
            match self.runs.get(&key) {
                Some(run) => store.put_row(&RUNS, &encode_key(key), &(account, run.clone())),
                None => {
                    let former_key = (account, ChainHead { digest: EntryDigest([0; 4]), ..end });
                    [key, former_key].into_iter().for_each(|key| store.delete_row(&RUNS, &encode_key(key)));
                }
            }
        }
        self.link_search.save_changes(store);
        self.known_entries.save_changes(store) | !std::mem::take(&mut self.changed).is_empty()
    }
}

#[cfg(test)]
mod tests {
    use huddle_types::{GroupId, SecretKey};

    use super::*;

    /// Bug 2604.
    #[test]
    fn run_that_is_in_no_live_event_is_submitted_again() {
        let entries = Entries::new(0, 0, vec![Operation::CancelRequest(1)]);
        let run = SignedEntries::sign(&GroupId([0; 32]), entries, &SecretKey::from_seed([1; 32]));
        let mut pool =
            PendingPool { runs: [(compute_key(AccountId(1), &run.entries), run)].into(), ..PendingPool::default() };
        let mut count_items = |time_ms, is_in_event: bool| {
            let get_delay = move |_, _| (!is_in_event).then_some(Duration::ZERO);
            pool.poll_items(Instant::default() + Duration::from_millis(time_ms), Some(get_delay)).0.len()
        };
        let counts = [(0, false), (100, false), (5000, true), (5100, false)]
            .map(|(time_ms, is_in_event)| count_items(time_ms, is_in_event));
        assert_eq!(counts, [1, 0, 0, 1]);
    }
}
