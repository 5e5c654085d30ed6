//! What a payer knows of its group's clock, which gives a purchase its deadline, and of whether a quorum is in range.
//!
//! Answers are not signed, because a joiner knows no roster. A false one can only make a purchase lapse, or delay its
//! deadline up to [`huddle_types::PurchaseTerms::MAX_TIMEOUT_S`].

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_link::MemberId;
use huddle_types::{Instant, MAX_VOTERS, PublicKey};
use serde::{Deserialize, Serialize};

/// For how long a quorum's answers show that the group is in range.
pub(crate) const PRESENCE_TIMEOUT: Duration = Duration::from_millis(1500);
/// A reading that nothing has confirmed for this long is dropped, because the group may have stopped. Replayed frames
/// cannot extend it.
const READING_LIFETIME: Duration = Duration::from_secs(4);
/// The answers to one salt count together for this long. It is also the longest interval between queries.
const ROUND_DURATION: Duration = Duration::from_secs(4);
/// The interval between queries starts at about a round trip, and grows by half from the second on, because on a
/// channel with many groups the answers are queued rather than lost.
const FIRST_QUERY_INTERVAL: Duration = Duration::from_millis(150);
/// Later queries are relayed, in case the voters are several hops away.
const NEIGHBOR_QUERY_COUNT: u32 = 6;

/// Asks each voter for a [`ClockReply`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClockQuery {
    /// Makes the answers useless for any later round.
    pub salt: [u8; 4],
    /// Whether the query goes beyond the sender's neighbors, so that a reply needs a route.
    pub is_relayed: bool,
    /// The voters that need not answer again.
    pub answered: Vec<MemberId>,
    /// The key of the credential with which the sender is joining. A voter that would refuse it does not answer, because
    /// a refused join gets no record, and its draws could not be given back.
    pub credential: Option<PublicKey>,
}

/// A voter's answer to a [`ClockQuery`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ClockReply {
    /// The query's salt.
    pub salt: [u8; 4],
    /// The voter's reading of the group's clock.
    pub clock_s: u32,
    /// The number of voters that ordering requires.
    pub quorum: u8,
}

#[derive(Clone, Copy)]
struct Reading {
    at: Instant,
    clock_s: u32,
}

impl Reading {
    fn extrapolate(self, now: Instant) -> u32 {
        self.clock_s.saturating_add((now - self.at).as_secs().try_into().unwrap_or(u32::MAX))
    }
}

struct Round {
    salt: [u8; 4],
    started_at: Instant,
    replies: BTreeMap<MemberId, (Reading, u8)>,
}

#[derive(Default)]
pub(crate) struct StallClock {
    /// The reading, and when an answer or a block last confirmed it.
    reading: Option<(Reading, Instant)>,
    /// When a quorum's answers last arrived.
    quorum_heard_at: Option<Instant>,
    /// When the round of those answers started.
    answered_round_started_at: Option<Instant>,
    round: Option<Round>,
    query_count: u32,
    next_query_at: Instant,
}

impl StallClock {
    /// Returns the group's clock, if it is known.
    pub fn get_clock_s(&self, now: Instant) -> Option<u32> {
        let (reading, _) = self.reading.filter(|&(_, confirmed_at)| now - confirmed_at < READING_LIFETIME)?;
        Some(reading.extrapolate(now))
    }

    /// Returns the group's clock, if a quorum's answers arrived within [`PRESENCE_TIMEOUT`].
    pub fn get_recent_clock_s(&self, now: Instant) -> Option<u32> {
        self.quorum_heard_at.filter(|&time| now - time < PRESENCE_TIMEOUT).and(self.get_clock_s(now))
    }

    /// Returns whether a quorum has answered a salt that was first sent at `time` or later.
    pub fn has_quorum_answered_since(&self, time: Instant) -> bool {
        self.answered_round_started_at >= Some(time)
    }

    /// Returns whether an answer or a block shows that the group was running within [`PRESENCE_TIMEOUT`].
    pub fn has_recent_confirmation(&self, now: Instant) -> bool {
        self.reading.is_some_and(|(_, confirmed_at)| now - confirmed_at < PRESENCE_TIMEOUT)
    }

    /// Records a block that has just been executed. It confirms the reading as of the time at which the block was made.
    pub fn handle_block(&mut self, now: Instant, clock_s: u32) {
        if let Some((reading, confirmed_at)) = &mut self.reading {
            let age = Duration::from_secs(reading.extrapolate(now).saturating_sub(clock_s).into());
            *confirmed_at = now.saturating_sub(age).max(*confirmed_at);
            if clock_s > reading.extrapolate(now) {
                *reading = Reading { at: now, clock_s };
            }
        }
    }

    /// Returns when to call [`Self::create_query`], while a reading is needed.
    pub fn get_query_time(&self) -> Instant {
        self.next_query_at
    }

    /// Makes the next query due at once.
    pub fn cancel_backoff(&mut self) {
        (self.query_count, self.next_query_at) = (0, Instant::default());
    }

    /// Returns the next query. `salt` must be unpredictable.
    pub fn create_query(&mut self, now: Instant, salt: [u8; 4], credential: Option<PublicKey>) -> ClockQuery {
        self.round.take_if(|round| now - round.started_at >= ROUND_DURATION);
        let round = self.round.get_or_insert(Round { salt, started_at: now, replies: BTreeMap::new() });
        self.query_count = self.query_count.saturating_add(1);
        let backoff = 1.5_f64.powi(self.query_count.saturating_sub(2).min(32) as i32);
        self.next_query_at = now + FIRST_QUERY_INTERVAL.mul_f64(backoff).min(ROUND_DURATION);
        let answered = round.replies.keys().copied().collect();
        ClockQuery { salt: round.salt, is_relayed: self.query_count > NEIGHBOR_QUERY_COUNT, answered, credential }
    }

    /// Records the `reply` of `voter`. One without the salt of the open round may be a replay, and is ignored.
    pub fn handle_reply(&mut self, now: Instant, voter: MemberId, reply: ClockReply) {
        let is_open = |round: &&mut Round| {
            round.salt == reply.salt && now - round.started_at < ROUND_DURATION && round.replies.len() < MAX_VOTERS
        };
        let Some(Round { replies, started_at, .. }) = self.round.as_mut().filter(is_open) else { return };
        replies.insert(voter, (Reading { at: now, clock_s: reply.clock_s }, reply.quorum));
        let clock_s = get_median(replies.values().map(|(reading, _)| reading.extrapolate(now)));
        self.reading = Some((Reading { at: now, clock_s }, now));
        // While answers arrive, the missing ones are more likely queued than lost.
        self.next_query_at = self.next_query_at.max(now + FIRST_QUERY_INTERVAL / 2);
        if replies.len() >= get_median(replies.values().map(|&(_, quorum)| quorum)).into() {
            self.answered_round_started_at = Some(*started_at);
            (self.quorum_heard_at, self.round) = (Some(now), None);
            self.cancel_backoff();
        }
    }
}

/// Returns the upper median of `values`, which must not be empty.
fn get_median<T: Copy + Ord>(values: impl Iterator<Item = T>) -> T {
    let mut values: Vec<_> = values.collect();
    let index = values.len() / 2;
    *values.select_nth_unstable(index).1
}
