//! Keeps a restored or empty store from acting on a membership state that a later store of its key has changed.
//!
//! Such a store may sync from a neighbor that lags, and a voter may still hold a lost store's `Join`. So it treats its account
//! as closed only once the group has ordered a `Barrier` of it, which *fences* every run that a lost store has signed. Without
//! a live account nothing can be ordered, and the voters attest their log lengths instead.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use huddle_link::{MemberId, Recipient, Sender};
use huddle_types::{GroupId, Hash, Instant, PublicKey, Signature, Voter, VoterId};
use rand::RngExt;

use super::Freshness;
use crate::context::{Context, Effect};
use crate::message::Message;
use crate::node_view::NodeView;

/// The interval between queries doubles from the first to the second.
const QUERY_INTERVALS: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(4));
/// Limits the signatures that queries cost a voter.
const MIN_REPLY_INTERVAL: Duration = Duration::from_millis(100);
const MAX_PENDING_QUERY_COUNT: usize = 16;

impl NodeView<'_> {
    /// Returns whether another store of this key may have signed entries that the ledger lacks, and that have executed or still
    /// can. No entry follows a dissolution or an expulsion, and none of an archived account executes without a revival.
    fn is_unfenced(&self) -> bool {
        !(self.status.is_verified
            || self.status.is_fresh
            || self.status.has_ordered_entry
            || self.status.is_attested && self.own_account.is_some_and(|account| self.ledger.is_archived(account))
            || self.ledger.is_dissolved()
            || self.find_own_account_state().is_some_and(|account| account.is_expelled()))
    }

    /// Like [`Self::is_unfenced`], and no quorum has attested its log length since recovery started.
    pub fn is_unattested(&self) -> bool {
        self.is_unfenced() && !self.status.is_attested
    }

    /// Like [`Self::is_unfenced`], if the rollback counter has shown that another store existed, or if this store finds the
    /// account of a former member.
    pub fn is_unfenced_backup(&self) -> bool {
        self.is_unfenced() && (self.status.is_restored || self.is_account_closed() && !self.is_customer())
    }

    /// Returns whether the account is closed, and no lost store has reopened it or still can.
    pub fn is_closure_confirmed(&self) -> bool {
        self.is_account_closed() && !self.is_unfenced_backup()
    }
}

#[derive(Default)]
pub(crate) struct Attestation {
    is_complete: bool,
    salt: Option<[u8; 8]>,
    /// The first log length that each voter has signed with `salt`.
    log_lengths: BTreeMap<PublicKey, u64>,
    query_interval: Duration,
    next_query_at: Instant,
    next_reply_at: Instant,
    /// Oldest first.
    pending_queries: VecDeque<PendingQuery>,
}

/// A query that this voter answers once it has passed the barrier `barrier_number`.
struct PendingQuery {
    member: MemberId,
    salt: [u8; 8],
    barrier_number: u64,
}

fn hash_attestation(group: &GroupId, salt: [u8; 8], log_length: u64) -> Hash {
    Hash::compute("huddle/attestation", &(group, salt, log_length))
}

impl Attestation {
    pub(super) fn is_complete(&self) -> bool {
        self.is_complete
    }

    /// Completes the attestation once the ledger has reached the log lengths of a quorum of its own roster. Any later
    /// roster was certified by a quorum of this one, which shares a voter with it.
    pub(super) fn check_log_lengths(&mut self, context: &mut Context) {
        if self.is_complete || self.log_lengths.is_empty() {
            return;
        }
        let roster = context.ledger.roster();
        let log_lengths = roster.voters.iter().filter_map(|voter| self.log_lengths.get(&voter.key));
        if log_lengths.filter(|&&length| length <= context.ledger.log().length()).count() >= roster.get_quorum() {
            self.is_complete = true;
            context.push_effect(Effect::OutboxStale);
        }
    }

    /// Sends a query if one is due. It then returns the greatest attested length, if the ledger has not reached it.
    pub fn send_query(&mut self, context: &mut Context) -> Option<u64> {
        if !context.status.is_ready || !context.check_timer(self.next_query_at) {
            return None;
        }
        self.query_interval = (2 * self.query_interval).clamp(QUERY_INTERVALS.0, QUERY_INTERVALS.1);
        // The jitter keeps two senders from always falling into one `MIN_REPLY_INTERVAL`.
        self.next_query_at = context.now + self.query_interval.mul_f64(context.rng.random_range(0.75..1.0));
        let salt = *self.salt.get_or_insert_with(|| context.rng.random());
        let has_replied = |voter: &&Voter| self.log_lengths.contains_key(&voter.key);
        let replied_voters = context.ledger.roster().voters.iter().filter(has_replied).map(|voter| voter.id).collect();
        context.set_deadline(Some(self.next_query_at));
        context.send_message(Recipient::All, Message::AttestationQuery { salt, replied_voters });
        self.log_lengths.values().copied().max().filter(|&length| length > context.ledger.log().length())
    }

    pub fn handle_reply(&mut self, node: NodeView, key: PublicKey, log_length: u64, signature: &Signature) {
        if let Some(salt) = self.salt.filter(|_| !self.is_complete)
            && node.ledger.roster().find_voter_by_key(&key).is_some()
            && !self.log_lengths.contains_key(&key)
            && node.verifier.verify(&key, &hash_attestation(node.ledger.group(), salt, log_length), signature)
        {
            self.log_lengths.insert(key, log_length);
        }
    }
}

impl Freshness {
    /// Requests a barrier for the query with `salt`. An entry can be final at another member before any voter has decided it.
    pub fn handle_attestation_query(
        &mut self,
        context: &mut Context,
        sender: Sender,
        salt: [u8; 8],
        replied_voters: &[VoterId],
    ) {
        let is_asked = context.status.signing_voter.is_some_and(|voter| !replied_voters.contains(&voter));
        let Attestation { pending_queries, next_reply_at, .. } = &self.attestation;
        if is_asked && context.now >= *next_reply_at && pending_queries.iter().all(|query| query.salt != salt) {
            let query = PendingQuery { member: sender.member, salt, barrier_number: self.request_barrier() };
            let attestation = &mut self.attestation;
            attestation.next_reply_at = context.now + MIN_REPLY_INTERVAL;
            if attestation.pending_queries.len() == MAX_PENDING_QUERY_COUNT {
                attestation.pending_queries.pop_front();
            }
            attestation.pending_queries.push_back(query);
        }
    }

    /// Answers the queries whose barriers have passed.
    pub fn send_attestations(&mut self, context: &mut Context) {
        while let Some(PendingQuery { member, salt, .. }) =
            self.attestation.pending_queries.pop_front_if(|query| self.barriers.is_proven(query.barrier_number))
        {
            let (key, log_length) = (context.key, context.ledger.log().length());
            let signature = context.secret_key.sign(&hash_attestation(context.ledger.group(), salt, log_length));
            context.send_message(Recipient::Member(member), Message::Attestation { key, log_length, signature });
        }
    }
}
