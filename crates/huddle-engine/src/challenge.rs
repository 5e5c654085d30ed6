//! The restart challenge, with which a voter checks that its disk is not old before it signs again.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_link::{PeerTable, RateLimit, TokenBucket};
use huddle_types::{
    Epoch, EventId, GroupId, Hash, Instant, MAX_VOTERS, PeerId, PublicKey, Roster, SecretKey, Signature, SignedHeader,
    Verifier, VoterId,
};
use serde::{Deserialize, Serialize};

/// Replies are spread over this long per voter, so that they batch and do not fill the channel at once.
const REPLY_SPREAD_PER_VOTER: Duration = Duration::from_millis(4);
/// In replies that one peer causes.
const CLAIM_LIMIT: RateLimit = RateLimit { tokens_per_s: 0.1, burst_tokens: 8.0 };
/// What a claim costs if it joins a reply that is due anyway.
const BATCHED_CLAIM_COST: f64 = 0.05;
/// The sustained number of replies per second from a whole group, however many challenges its members send.
const GROUP_REPLIES_PER_S: f64 = 20.0;
const REPLY_BURST_COUNT: f64 = 5.0;
/// How long an unverified event keeps a voter from confirming a claim that it would refute.
const ABSTENTION_TIMEOUT: Duration = Duration::from_secs(10);

/// A voter's statement of the last event that it signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Claim {
    /// The event's id, with sequence 0 if there is none.
    pub last_event: EventId,
    /// Random bytes, which prevent the replay of an old reply.
    pub salt: [u8; 8],
}

/// Asks the voters whether they hold an event above `claim`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Challenge {
    /// What the challenger's disk says.
    pub claim: Claim,
    /// The challenger's epoch.
    pub epoch: Epoch,
    /// One bit per index in that epoch's roster, set for the voters that need not reply again.
    pub replied: u128,
    /// Whether the challenge is relayed beyond the neighbors, so that replies must be too.
    pub is_relayed: bool,
}

/// One voter's answer to all the challenges that it has heard since its last reply.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reply {
    /// The length of the replier's log.
    pub log_length: u64,
    /// The claims above which the replier holds no event.
    pub confirmed: Vec<Claim>,
    /// The replier's signature over `log_length` and `confirmed`.
    pub signature: Signature,
    /// The events that refute other claims. They carry their creators' signatures.
    pub refutations: Vec<SignedHeader>,
}

impl Reply {
    fn compute_digest(group: &GroupId, log_length: u64, confirmed: &[Claim]) -> Hash {
        Hash::compute("huddle/challenge-reply", &(group, log_length, confirmed))
    }

    /// Builds a reply signed by `key`.
    pub fn sign(
        group: &GroupId,
        key: &SecretKey,
        log_length: u64,
        confirmed: Vec<Claim>,
        refutations: Vec<SignedHeader>,
    ) -> Self {
        let signature = key.sign(&Self::compute_digest(group, log_length, &confirmed));
        Self { log_length, confirmed, signature, refutations }
    }

    pub(crate) fn verify(&self, group: &GroupId, key: &PublicKey, verifier: &dyn Verifier) -> bool {
        verifier.verify(key, &Self::compute_digest(group, self.log_length, &self.confirmed), &self.signature)
    }
}

/// The challenge that this node has open.
pub(crate) struct Challenger {
    pub claim: Claim,
    /// The log length in each verified reply that confirms `claim`.
    pub confirmations: BTreeMap<PublicKey, u64>,
    pub send_at: Instant,
    pub sent_count: u64,
}

impl Challenger {
    pub fn build_challenge(&self, roster: &Roster) -> Challenge {
        let has_replied = roster.voters.iter().map(|voter| self.confirmations.contains_key(&voter.key));
        let replied = has_replied.enumerate().map(|(index, has_replied)| u128::from(has_replied) << index).sum();
        // Just after a restart the link knows no neighbors, and would have each message relayed several times.
        let is_relayed = self.sent_count > if 2 * self.confirmations.len() < roster.get_quorum() { 1 } else { 2 };
        Challenge { claim: self.claim, epoch: roster.epoch, replied, is_relayed }
    }

    /// Once a quorum of `roster` has confirmed the claim, returns the median of their log lengths. Honest voters are
    /// the majority of a quorum, so the median lies between two honest values.
    pub fn get_confirmed_log_length(&self, roster: &Roster) -> Option<u64> {
        let mut lengths: Vec<u64> =
            roster.voters.iter().filter_map(|voter| self.confirmations.get(&voter.key).copied()).collect();
        let middle = lengths.len() / 2;
        (lengths.len() >= roster.get_quorum()).then(|| *lengths.select_nth_unstable(middle).1)
    }
}

/// The claims that this node has yet to answer.
#[derive(Default)]
pub(crate) struct ReplyQueue {
    claims: BTreeMap<(VoterId, PeerId), Claim>,
    claim_buckets: PeerTable<TokenBucket>,
    reply_bucket: TokenBucket,
    /// For each challenger's last verified event, when this node first abstained because a successor may exist.
    abstentions: BTreeMap<EventId, Instant>,
    pub send_at: Option<Instant>,
    pub is_relayed: bool,
}

impl ReplyQueue {
    /// Queues `claim` unless `peer` is over its limit. `phase`, from 0 to 1, is this node's offset among the repliers.
    pub fn push_claim(&mut self, now: Instant, peer: PeerId, claim: Claim, voter_count: usize, phase: f64) -> bool {
        let cost = if self.send_at.is_some() { BATCHED_CLAIM_COST } else { 1.0 };
        let is_admitted = self.claims.len() < 2 * MAX_VOTERS
            && self.claim_buckets.get_or_insert(now, peer).try_consume(now, CLAIM_LIMIT, cost);
        if is_admitted {
            self.claims.insert((claim.last_event.voter, peer), claim);
            self.send_at.get_or_insert(now + REPLY_SPREAD_PER_VOTER.mul_f64(voter_count as f64 * (0.5 + phase)));
        }
        is_admitted
    }

    /// Returns whether the unverified successor of `last_verified` still has time to verify.
    pub fn should_abstain(&mut self, now: Instant, last_verified: EventId, roster: &Roster) -> bool {
        let is_relevant = |id: &EventId| {
            *id == last_verified || id.voter != last_verified.voter && roster.find_index(id.voter).is_some()
        };
        self.abstentions.retain(|id, _| is_relevant(id));
        now - *self.abstentions.entry(last_verified).or_insert(now) < ABSTENTION_TIMEOUT
    }

    /// Returns the distinct claims to answer now.
    pub fn take_due_claims(&mut self, now: Instant, voter_count: usize) -> Option<Vec<Claim>> {
        self.send_at.take_if(|send_at| *send_at <= now)?;
        let tokens_per_s = GROUP_REPLIES_PER_S / voter_count.max(1) as f64;
        if !self.reply_bucket.try_consume(now, RateLimit { tokens_per_s, burst_tokens: REPLY_BURST_COUNT }, 1.0) {
            self.send_at = Some(now + Duration::from_secs_f64(0.5 / tokens_per_s));
            return None;
        }
        let mut claims: Vec<Claim> = std::mem::take(&mut self.claims).into_values().collect();
        claims.dedup();
        Some(claims)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn abstention_ends_at_its_timeout_and_starts_again_only_after_a_verified_event() {
        let (mut queue, roster) = (ReplyQueue::default(), Roster { epoch: 0, voters: Vec::new() });
        let deadline = Instant(0) + ABSTENTION_TIMEOUT;
        for (now, sequence, is_expected) in [(Instant(0), 5, true), (deadline, 5, false), (deadline, 6, true)] {
            assert_eq!(queue.should_abstain(now, EventId { voter: VoterId(1), sequence }, &roster), is_expected);
        }
    }
}
