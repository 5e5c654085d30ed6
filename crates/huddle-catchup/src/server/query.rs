//! Answers queries from the store.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use huddle_ledger::Ledger;
use huddle_link::{PeerTable, Priority, RateLimit, Recipient, Sender, TokenBucket};
use huddle_store::{EpochRun, Result, SliceQuery, Store};
use huddle_types::{Certificate, Epoch, Height, Instant, Medium, Roster, codec};

use super::{CheckpointServer, find_rank};
use crate::context::Shared;
use crate::wire::{Answer, CHAIN_PAGE_BYTES, Dictionary, Digest, Query, ReplyBody, Responders, SignatureBlob};
use crate::{Context, Message};

/// The replies that one peer can always draw from the whole group. Every node counts them, selected or not.
const PEER_REPLY_LIMIT: RateLimit = RateLimit { tokens_per_s: 0.25, burst_tokens: 60.0 };
/// The most replies to one query that count toward that limit.
const GUARANTEED_RANK_COUNT: u8 = 12;
/// The further replies that all peers share.
const GROUP_REPLIES_PER_S: f64 = 8.0;
const SHARED_BURST_COUNT: f64 = 1.0;
/// A token stands for about one millisecond of work.
const WORK_LIMIT: RateLimit = RateLimit { tokens_per_s: 2.0, burst_tokens: 100.0 };
const MIN_REPEAT_INTERVAL: Duration = Duration::from_millis(180);
const RECORDS_PER_TOKEN: f64 = 8192.0;
/// Only the first responder sends a longer answer without being asked for its blob.
const MAX_REDUNDANT_INLINE_BYTES: usize = 256;
/// An upper bound on what the layers below add to an inline answer.
const REPLY_OVERHEAD_BYTES: usize = 48;
/// A trusted roster needs one remaining voter beyond its quorum per this many, since some will not sign in time.
const VOTERS_PER_SPARE_SIGNER: usize = 12;

#[derive(Default)]
struct PeerLimits {
    replies: TokenBucket,
    work: TokenBucket,
}

#[derive(Default)]
pub(crate) struct QueryServer {
    /// By priority, so that a peer's backfill cannot exhaust its limits for urgent queries.
    peer_limits: PeerTable<[PeerLimits; 2]>,
    shared_replies: TokenBucket,
    /// The queries that were just answered, to all neighbors.
    answer_times: BTreeMap<Digest, Instant>,
}

impl QueryServer {
    pub fn handle_query(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        checkpoints: &mut CheckpointServer,
        sender: Sender,
        responders: Responders,
        query: &Query,
    ) -> Result<()> {
        let (now, Some(ledger)) = (context.now, context.ledger) else { return Ok(()) };
        let (priority, voter_count) = (query.get_priority(), ledger.roster().voters.len() as f64);
        let limits = &mut self.peer_limits.get_or_insert(now, sender.peer)[priority as usize];
        let reply_count = voter_count.min(responders.count.min(GUARANTEED_RANK_COUNT).into());
        let is_within_peer_limit = limits.replies.try_consume(now, PEER_REPLY_LIMIT, reply_count);
        let digest = Digest::compute(query);
        self.answer_times.retain(|_, time| now - *time < MIN_REPEAT_INTERVAL);
        let rank = find_rank(responders, ledger.roster(), &shared.key);
        if rank.is_none() || self.answer_times.contains_key(&digest) {
            return Ok(());
        }
        let is_within_peer_limit = is_within_peer_limit && rank < Some(GUARANTEED_RANK_COUNT);
        let shared_limit =
            RateLimit { tokens_per_s: GROUP_REPLIES_PER_S / voter_count, burst_tokens: SHARED_BURST_COUNT };
        if !(limits.work.try_consume(now, WORK_LIMIT, 1.0)
            && (is_within_peer_limit || self.shared_replies.try_consume(now, shared_limit, 1.0)))
        {
            shared.statistics.rate_limited_count += 1;
            return Ok(());
        }
        let recipient = if shared.medium == Medium::Broadcast {
            self.answer_times.insert(digest, now);
            Recipient::Neighbors
        } else {
            Recipient::Member(sender.member)
        };
        let answer =
            answer_query(context.store, ledger, query, |height| checkpoints.find_signatures(now, shared, height))?;
        limits.work.try_consume(now, WORK_LIMIT, estimate_scan_length(query) as f64 / RECORDS_PER_TOKEN);
        let Some(bytes) = answer.as_ref().map(Answer::to_bytes) else { return Ok(()) };
        let inline_rank_count =
            if matches!(query, Query::Signatures { .. }) { 3 } else { (priority == Priority::Urgent).into() };
        let frame_bytes = context.link.get_max_frame_bytes().saturating_sub(REPLY_OVERHEAD_BYTES);
        let is_short = if rank < Some(inline_rank_count) {
            bytes.len() <= frame_bytes.max(MAX_REDUNDANT_INLINE_BYTES)
        } else {
            bytes.len() <= frame_bytes.min(MAX_REDUNDANT_INLINE_BYTES)
        };
        let body = if is_short && is_within_peer_limit {
            Ok(ReplyBody::Inline(bytes))
        } else {
            context.link.publish_blob(now, &bytes, priority).map(ReplyBody::Blob)
        };
        match body {
            Ok(body) => shared.send_message(recipient, Message::Reply(digest, body)),
            Err(error) => tracing::warn!(%error, ?query, "cannot serve an answer"),
        }
        Ok(())
    }
}

fn estimate_scan_length(query: &Query) -> u64 {
    match query {
        Query::Slice(query) => query.estimate_scan_length(),
        Query::History(id, range) => SliceQuery { range: range.clone(), filter: Some((*id, 0)) }.estimate_scan_length(),
        _ => 0,
    }
}

fn answer_query(
    store: &Store,
    ledger: &Ledger,
    query: &Query,
    find_signatures: impl FnOnce(Height) -> Option<SignatureBlob>,
) -> Result<Option<Answer>> {
    match query {
        Query::Chain { epoch, needs_roster, target_epoch } => read_chain(store, *epoch, *needs_roster, *target_epoch),
        Query::History(id, range) => Ok(store.read_history_page(*id, range.clone())?.map(Answer::History)),
        Query::Record(range, position) => Ok(store.read_record_slice(range.clone(), *position)?.map(Answer::Slice)),
        Query::Page(query) => Ok(store.read_page(query)?.map(Answer::Page)),
        Query::Slice(query) => Ok(store.read_slice(query)?.map(Answer::Slice)),
        Query::RevivalProof(id) => Ok(store.find_revival_proof(ledger, *id)?.map(Box::new).map(Answer::RevivalProof)),
        Query::EpochRuns(epochs) => read_epoch_runs(store, epochs.clone()),
        Query::RosterChanges(epochs) if epochs.len() >= EpochRun::MAX_LENGTH => Ok(None),
        Query::RosterChanges(epochs) => Ok(store.read_changes(epochs.clone())?.map(Answer::RosterChanges)),
        Query::Dictionary => Ok(Some(Answer::Dictionary(Dictionary::from_ledger(Some(ledger)).into_stable_prefix()))),
        Query::Signatures { height, indices, count } => {
            let useful = find_signatures(*height).into_iter().flatten().filter(|(index, _)| indices.contains(index));
            let signatures = SignatureBlob::from_iter(useful.take(usize::from(*count)));
            Ok((signatures.len() == usize::from(*count)).then_some(Answer::Signatures(signatures)))
        }
    }
}

fn read_chain(store: &Store, epoch: Epoch, needs_roster: bool, target_epoch: Option<Epoch>) -> Result<Option<Answer>> {
    let Some(roster) = store.read_roster(epoch)? else { return Ok(None) };
    let chain = match target_epoch {
        None => read_recent_chain(store, &roster)?,
        Some(target_epoch) => read_chain_to_epoch(store, &roster, target_epoch)?,
    };
    let Some(mut chain) = chain else { return Ok(None) };
    let mut page_bytes = 0;
    chain.retain(|certificate| {
        let has_room = page_bytes < CHAIN_PAGE_BYTES;
        page_bytes += codec::get_encoded_size(certificate);
        has_room
    });
    Ok(Some(Answer::Chain(needs_roster.then_some(roster), chain)))
}

/// Returns a chain after which the client's roster will probably endorse the next certificate.
fn read_recent_chain(store: &Store, trusted: &Roster) -> Result<Option<Vec<Certificate>>> {
    let Some(mut chain) = store.read_chain(trusted)? else { return Ok(None) };
    let Some(latest) = chain.pop() else { return Ok(None) };
    let last_roster = chain.last().map_or_else(|| trusted.clone(), |last| last.checkpoint.get_next_roster());
    let present = latest.checkpoint.get_next_roster();
    let remaining = last_roster.voters.iter().filter(|voter| present.find_voter_by_key(&voter.key).is_some());
    let min_count = last_roster.get_quorum() + last_roster.voters.len().div_ceil(VOTERS_PER_SPARE_SIGNER);
    if last_roster.epoch < present.epoch
        && remaining.count() < min_count.min(last_roster.voters.len())
        && let Some(steps) = read_chain_to_epoch(store, &last_roster, present.epoch)?
    {
        chain.extend(steps);
    }
    Ok(Some(chain))
}

fn read_chain_to_epoch(store: &Store, trusted: &Roster, epoch: Epoch) -> Result<Option<Vec<Certificate>>> {
    match store.read_epoch_run(epoch.saturating_sub(1))? {
        Some(run) => store.read_chain_to(trusted, &run.certificate),
        None => Ok(None),
    }
}

fn read_epoch_runs(store: &Store, mut epochs: Range<Epoch>) -> Result<Option<Answer>> {
    let mut runs = Vec::new();
    let mut page_bytes = 0;
    while page_bytes < CHAIN_PAGE_BYTES
        && !epochs.is_empty()
        && let Some(run) = store.read_epoch_run(epochs.start)?
    {
        epochs.start = run.certificate.checkpoint.roster.epoch + 1;
        page_bytes += codec::get_encoded_size(&run);
        runs.push(run);
    }
    Ok((!runs.is_empty()).then_some(Answer::EpochRuns(runs)))
}
