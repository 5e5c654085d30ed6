//! Repeats one query until a neighbor gives an answer that the caller accepts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use huddle_link::{BlobId, Link, Priority, Recipient, Sender};
use huddle_types::{Instant, PeerId};
use rand::RngExt;

use super::{SURVEY_DURATION, SURVEY_RESPONDER_COUNT};
use crate::context::Shared;
use crate::wire::{Answer, Digest, Query, ReplyBody, Responders};
use crate::{Context, Message};

const URGENT_RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// How long the first reply waits for one that holds the answer itself.
const INLINE_REPLY_TIMEOUT: Duration = Duration::from_millis(40);
const SPARE_RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// Each attempt lengthens the interval by this factor, since congestion may be delaying the replies.
const BACKOFF_FACTOR: f64 = 1.5;
const MAX_BACKOFF_COUNT: i32 = 5;
/// No honest answer is longer.
const MAX_ANSWER_BYTES: usize = 64 * 1024;
const MAX_INLINE_BYTES: usize = 4096;
const MAX_PEER_COUNT: usize = 256;

/// The reply whose answer is being fetched or verified.
struct Choice {
    sender: Sender,
    body: ReplyBody,
    bytes: Option<Vec<u8>>,
}

struct Task {
    query: Query,
    digest: Digest,
    /// The count of the last message; 0 before the first.
    responder_count: u8,
    attempt_count: i32,
    send_time: Instant,
    replies: BTreeMap<PeerId, (Sender, ReplyBody)>,
    /// How long to collect replies from the first one on.
    survey_duration: Duration,
    choice_time: Instant,
    choice: Option<Choice>,
    /// When an optional query is abandoned.
    deadline: Option<Instant>,
}

#[derive(Default)]
pub(super) struct Requester {
    task: Option<Task>,
    /// Peers that sent a wrong answer or none. They get another chance once nobody else answers.
    excluded: BTreeSet<PeerId>,
    /// Half the count that drew the last accepted answer. The next part is probably as rare.
    first_responder_count: u8,
}

impl Requester {
    /// Replaces the query, unless it is equal. Returns whether it did.
    pub fn set_query(&mut self, now: Instant, link: &mut Link, query: Option<Query>) -> bool {
        if self.task.as_ref().map(|task| &task.query) == query.as_ref() {
            return false;
        }
        self.cancel_query(link);
        self.task = query.map(|query| Task {
            digest: Digest::compute(&query),
            query,
            responder_count: 0,
            attempt_count: 0,
            send_time: now,
            replies: BTreeMap::new(),
            survey_duration: INLINE_REPLY_TIMEOUT,
            choice_time: now,
            choice: None,
            deadline: None,
        });
        true
    }

    /// Starts a query that only saves time. It ends with its first answer, right or wrong, or once `timeout` has
    /// passed and no answer is being fetched.
    pub fn set_optional_query(&mut self, context: &mut Context, query: Query, timeout: Duration) {
        self.set_query(context.now, context.link, Some(query));
        self.task.iter_mut().for_each(|task| task.deadline = Some(context.now + context.scale_duration(timeout)));
    }

    /// Replaces [`Self::poll_answer`] and [`Self::finish_answer`] for an optional query.
    pub fn poll_optional_answer(&mut self, context: &mut Context, shared: &mut Shared) -> Option<Answer> {
        let is_expired = self.task.as_ref()?.deadline <= Some(context.now) && !self.is_fetching();
        let answer = if is_expired { None } else { self.poll_answer(context, shared) };
        if is_expired || answer.is_some() {
            self.cancel_query(context.link);
        }
        answer.map(|(_, answer)| answer)
    }

    pub fn cancel_query(&mut self, link: &mut Link) {
        if let Some(Choice { body: ReplyBody::Blob(id), .. }) = self.task.take().and_then(|task| task.choice) {
            link.cancel_fetch(&id);
        }
    }

    /// Returns whether [`Self::poll_answer`] would send the query at `now`.
    pub fn is_send_due(&self, now: Instant) -> bool {
        self.task.as_ref().is_some_and(|task| task.choice.is_none() && task.replies.is_empty() && task.send_time <= now)
    }

    pub fn has_query(&self) -> bool {
        self.task.is_some()
    }

    /// Returns whether the query has a reply, or this node is widening its search for one.
    pub fn is_in_progress(&self) -> bool {
        self.task
            .as_ref()
            .is_some_and(|task| task.attempt_count > 1 || task.choice.is_some() || !task.replies.is_empty())
    }

    pub fn is_fetching(&self) -> bool {
        self.task.as_ref().is_some_and(|task| task.choice.is_some())
    }

    pub fn postpone_send(&mut self, time: Instant) {
        if let Some(task) = &mut self.task {
            task.send_time = time;
        }
    }

    /// Counts a neighbor's equal query as the own next attempt, since the replies go to all neighbors.
    pub fn handle_overheard_query(&mut self, now: Instant, responders: Responders, query: &Query) {
        if let Some(task) = self
            .task
            .as_mut()
            .filter(|task| task.query == *query && responders.count.min(Responders::MAX_COUNT) > task.responder_count)
        {
            task.responder_count = responders.count.min(Responders::MAX_COUNT);
            task.send_time = now + 2 * URGENT_RETRY_INTERVAL;
        }
    }

    pub fn handle_reply(&mut self, now: Instant, sender: Sender, digest: Digest, body: &ReplyBody) {
        let Some(task) = self.task.as_mut().filter(|task| task.digest == digest) else { return };
        let is_within_limit = match body {
            ReplyBody::Inline(bytes) => bytes.len() <= MAX_INLINE_BYTES,
            ReplyBody::Blob(id) => id.get_length() <= MAX_ANSWER_BYTES,
        };
        if is_within_limit && !self.excluded.contains(&sender.peer) && task.replies.len() < MAX_PEER_COUNT {
            if task.replies.is_empty() {
                task.choice_time = now + task.survey_duration;
            }
            task.replies.insert(sender.peer, (sender, body.clone()));
        }
    }

    /// `bytes` is `None` if the fetch failed.
    pub fn handle_blob(&mut self, now: Instant, id: BlobId, bytes: Option<&[u8]>) {
        let Some(task) = &mut self.task else { return };
        let Some(choice) = task.choice.as_mut().filter(|choice| choice.body == ReplyBody::Blob(id)) else { return };
        choice.bytes = bytes.map(Vec::from);
        if bytes.is_none() {
            // The same blob from another peer resumes the transfer.
            let peer = choice.sender.peer;
            self.restart_without(now, [peer]);
        }
    }

    /// Sends the query when due, and returns an answer with its source once there is one. The caller then calls
    /// [`Self::finish_answer`].
    pub fn poll_answer(&mut self, context: &mut Context, shared: &mut Shared) -> Option<(PeerId, Answer)> {
        let task = self.task.as_mut()?;
        let is_fetching = task.choose_reply(context);
        if let Some(choice) = &mut task.choice {
            match choice.bytes.take().map(|bytes| Answer::from_bytes(&bytes)) {
                None if is_fetching => return None,
                Some(Some(answer)) => return Some((choice.sender.peer, answer)),
                _ => self.finish_answer(context.now, shared, false),
            }
        }
        if self.is_send_due(context.now) {
            self.send_query(context, shared);
        }
        None
    }

    /// Ends the query if its answer `is_accepted`, and otherwise asks again without the peers that gave that answer.
    pub fn finish_answer(&mut self, now: Instant, shared: &mut Shared, is_accepted: bool) {
        if is_accepted {
            self.first_responder_count = self.task.take().map_or(0, |task| task.responder_count / 2);
        } else if let Some(Task { choice: Some(choice), replies, query, .. }) = &self.task {
            tracing::debug!(peer = ?choice.sender.peer, ?query, "rejected an answer");
            shared.statistics.rejected_count += 1;
            let supporters = replies.iter().filter(|(_, (_, body))| *body == choice.body).map(|(&peer, _)| peer);
            self.restart_without(now, supporters.chain([choice.sender.peer]).collect::<Vec<_>>());
        }
    }

    pub fn readmit_peers(&mut self) {
        self.excluded.clear();
    }

    pub fn exclude_peers(&mut self, peers: impl IntoIterator<Item = PeerId>) {
        if self.excluded.len() >= MAX_PEER_COUNT {
            self.excluded.clear();
        }
        self.excluded.extend(peers);
    }

    fn restart_without(&mut self, now: Instant, peers: impl IntoIterator<Item = PeerId>) {
        self.exclude_peers(peers);
        let Some(task) = &mut self.task else { return };
        task.choice = None;
        if task.survey_duration == SURVEY_DURATION {
            return task.replies.retain(|peer, _| !self.excluded.contains(peer));
        }
        // Dishonest peers reply first and unselected, so only a survey outnumbers them.
        task.replies.clear();
        task.survey_duration = SURVEY_DURATION;
        task.responder_count = task.responder_count.clamp(SURVEY_RESPONDER_COUNT / 2, SURVEY_RESPONDER_COUNT);
        task.send_time = now;
    }

    fn send_query(&mut self, context: &Context, shared: &mut Shared) {
        let Some(task) = &mut self.task else { return };
        let priority = task.query.get_priority();
        let voter_count = context.ledger.map_or(Responders::MAX_COUNT.into(), |ledger| ledger.roster().voters.len());
        if task.responder_count > SURVEY_RESPONDER_COUNT && usize::from(task.responder_count) >= voter_count {
            self.excluded.clear();
        }
        task.responder_count = task
            .responder_count
            .saturating_mul(2)
            .clamp(shared.initial_responder_count.max(self.first_responder_count), Responders::MAX_COUNT);
        let interval = if priority == Priority::Urgent { URGENT_RETRY_INTERVAL } else { SPARE_RETRY_INTERVAL };
        task.send_time = context.now
            + context
                .scale_duration(interval)
                .mul_f64(shared.rng.random_range(1.0..1.5) * BACKOFF_FACTOR.powi(task.attempt_count));
        task.attempt_count = (task.attempt_count + 1).min(MAX_BACKOFF_COUNT);
        let responders = Responders { offset: task.digest.to_offset(), count: task.responder_count };
        // Only this query's round trip is on the path to a checkpoint, so a second copy is cheaper than a timeout.
        let copy_count = if matches!(task.query, Query::Signatures { .. }) { 2 } else { 1 };
        for _ in 0..copy_count {
            shared.send_message(Recipient::Neighbors, Message::Query(responders, task.query.clone()));
        }
    }

    /// Returns whether every member was selected, and none answered.
    pub fn is_exhausted(&self, now: Instant) -> bool {
        self.is_send_due(now) && self.task.as_ref().is_some_and(|task| task.responder_count == Responders::MAX_COUNT)
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let task = self.task.as_ref().filter(|task| task.choice.is_none())?;
        let time = if task.replies.is_empty() { task.send_time } else { task.choice_time };
        task.deadline.into_iter().chain([time]).min()
    }
}

impl Task {
    /// Chooses the most frequent reply when due. Returns false if the link refuses to fetch it.
    fn choose_reply(&mut self, context: &mut Context) -> bool {
        if self.choice.is_some() || context.now < self.choice_time {
            return true;
        }
        let is_preferred = |body| self.survey_duration < SURVEY_DURATION && matches!(body, &ReplyBody::Inline(_));
        let count_support = |body| self.replies.values().filter(|(_, other)| other == body).count();
        let Some((sender, body)) =
            self.replies.values().max_by_key(|(_, body)| (is_preferred(body), count_support(body))).cloned()
        else {
            return true;
        };
        let (bytes, result) = match &body {
            ReplyBody::Inline(bytes) => (Some(bytes.clone()), Ok(())),
            ReplyBody::Blob(id) => (None, context.link.fetch_blob(context.now, *id, sender, self.query.get_priority())),
        };
        self.choice = Some(Choice { sender, body, bytes });
        result.is_ok()
    }
}
