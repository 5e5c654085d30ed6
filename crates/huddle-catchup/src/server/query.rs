//! Answers queries from the store.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use huddle_ledger::Ledger;
use huddle_link::{PeerTable, Priority, RateLimit, Recipient, Sender, TokenBucket};
use huddle_store::{Result, Store};
use huddle_types::{Epoch, Instant, Medium, codec};

use super::find_rank;
use crate::context::Shared;
use crate::wire::{Answer, Digest, Query, ReplyBody, Responders};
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
const MAX_REDUNDANT_INLINE_BYTES: usize = 64;
/// An upper bound on what the layers below add to an inline answer.
const REPLY_OVERHEAD_BYTES: usize = 48;
/// A list of certificates or runs ends with the element that takes it past this size.
const PAGE_BYTES: usize = 32 * 1024;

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
        let answer = answer_query(context.store, ledger, query)?;
        if let Query::Slice(slice_query) = query {
            limits.work.try_consume(now, WORK_LIMIT, slice_query.estimate_scan_length() as f64 / RECORDS_PER_TOKEN);
        }
        let Some(bytes) = answer.as_ref().map(codec::encode) else { return Ok(()) };
        let is_short = bytes.len() + REPLY_OVERHEAD_BYTES <= context.link.get_max_frame_bytes()
            && (rank == Some(0) || bytes.len() <= MAX_REDUNDANT_INLINE_BYTES);
        let body = if is_short && is_within_peer_limit && priority == Priority::Urgent {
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

fn answer_query(store: &Store, ledger: &Ledger, query: &Query) -> Result<Option<Answer>> {
    match query {
        Query::Chain { epoch, needs_roster, target_epoch } => read_chain(store, *epoch, *needs_roster, *target_epoch),
        Query::Slice(query) => Ok(store.read_slice(query)?.map(Answer::Slice)),
        Query::RevivalProof(id) => Ok(store.find_revival_proof(ledger, *id)?.map(Box::new).map(Answer::RevivalProof)),
        Query::EpochRuns(epochs) => read_epoch_runs(store, epochs.clone()),
    }
}

fn read_chain(store: &Store, epoch: Epoch, needs_roster: bool, target_epoch: Option<Epoch>) -> Result<Option<Answer>> {
    let Some(roster) = store.read_roster(epoch)? else { return Ok(None) };
    let chain = match target_epoch {
        // The client fetches a newer certificate than the last one.
        None => store.read_chain(&roster)?.and_then(|mut chain| chain.pop().map(|_| chain)),
        Some(target_epoch) => match store.read_epoch_run(target_epoch.saturating_sub(1))? {
            Some(run) => store.read_chain_to(&roster, &run.certificate)?,
            None => None,
        },
    };
    let Some(mut chain) = chain else { return Ok(None) };
    let mut page_bytes = 0;
    chain.retain(|certificate| {
        let has_room = page_bytes < PAGE_BYTES;
        page_bytes += codec::get_encoded_size(certificate);
        has_room
    });
    Ok(Some(Answer::Chain(needs_roster.then_some(roster), chain)))
}

fn read_epoch_runs(store: &Store, mut epochs: Range<Epoch>) -> Result<Option<Answer>> {
    let mut runs = Vec::new();
    let mut page_bytes = 0;
    while page_bytes < PAGE_BYTES
        && !epochs.is_empty()
        && let Some(run) = store.read_epoch_run(epochs.start)?
    {
        epochs.start = run.certificate.checkpoint.roster.epoch + 1;
        page_bytes += codec::get_encoded_size(&run);
        runs.push(run);
    }
    Ok((!runs.is_empty()).then_some(Answer::EpochRuns(runs)))
}
