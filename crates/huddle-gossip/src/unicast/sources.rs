//! From which neighbor a node pulls, and how it notices a hub that fails or cheats.

use std::time::Duration;

use huddle_types::{EventId, Instant, Medium, PeerId, VoterId};
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};

use super::Unicast;
use super::route::{PULLERS_PER_VOTER, Route};
use crate::pacer::Pacer;
use crate::pool::Pool;

/// An exchange goes to another neighbor with this probability although the source supplies events, because it may be slow.
const ROTATION_PROBABILITY: f64 = 0.25;

/// A neighbor that was heard this recently still has a link.
const RECENT_FRAME_AGE: Duration = Duration::from_secs(15);
/// A node that has waited this long without a new event pulls from non-voters too.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// An own event that lags by this many turns counts as censored.
const MAX_LAGGING_TURNS: u32 = 3;

impl Unicast {
    /// Returns whether another node relays this node's events to the group.
    pub(super) fn has_hub(&self) -> bool {
        self.route == Route::Hub && self.source.is_some()
    }

    /// Makes the oldest voter that answers the source. This node has none if it is that voter.
    pub(super) fn select_hub(&mut self, now: Instant, pool: &Pool) {
        let voters = pool.table.get_voters();
        let candidates = self.neighbors.peers.iter().filter(|&(&peer, neighbor)| {
            neighbor.is_voter(voters) && neighbor.avoided_until <= now && !pool.peers.is_muted(now, peer)
        });
        let ranked = candidates.filter_map(|(&peer, neighbor)| Some((neighbor.voter?, now - neighbor.heard_at, peer)));
        let is_older = |voter| self.own_voter.is_none_or(|own| voter < own) && !pool.forks.is_exposed(voter);
        self.source = ranked.filter(|&(voter, ..)| is_older(voter)).min().map(|(.., peer)| peer);
        self.source_period.take_if(|_| self.source.is_none());
    }

    pub(super) fn select_peer(
        &mut self,
        now: Instant,
        pool: &Pool,
        pacer: &Pacer,
        rng: &mut impl Rng,
    ) -> Option<PeerId> {
        let is_new = self.puller.get_exchange_start().is_none();
        let is_usable =
            |peer: &PeerId| self.neighbors.peers.get(peer).is_some_and(|neighbor| neighbor.avoided_until <= now);
        let previous = self.exchange_peer.filter(is_usable);
        self.exchange_peer = match self.route {
            Route::Hub if !is_new && previous.is_some() => previous,
            Route::Hub => {
                self.select_hub(now, pool);
                // Exchanges with random neighbors spread all events even if the hub withholds them.
                self.is_testing_source = is_new
                    && previous == self.source
                    && (self.puller.progress_at < self.puller.synced_at || rng.random_bool(ROTATION_PROBABILITY))
                    && self.is_starved(now, pool, pacer);
                self.source.filter(|_| !self.is_testing_source).or_else(|| self.draw_source(now, pool, rng))
            }
            Route::Direct if self.is_in_relaying_crowd() => self.draw_source(now, pool, rng),
            Route::Direct | Route::PulledMesh if !is_new && previous.is_some() => previous,
            Route::Direct if previous.is_some() && !rng.random_bool(ROTATION_PROBABILITY) => previous,
            Route::Direct => self.draw_source(now, pool, rng),
            Route::PushedMesh | Route::PulledMesh => {
                let peers = self.neighbors.list_matching(|neighbor| neighbor.avoided_until <= now);
                let next = peers.iter().find(|&&peer| Some(peer) > self.exchange_peer).or(peers.first());
                next.copied().or_else(|| self.draw_source(now, pool, rng))
            }
        };
        if self.route != Route::Hub {
            self.source = self.exchange_peer;
        }
        self.exchange_peer
    }

    fn is_in_relaying_crowd(&self) -> bool {
        self.medium == Medium::Unicast
            && self.own_voter.is_none()
            && self.topology.non_voter_count as f64 > PULLERS_PER_VOTER * self.topology.copy_count as f64
            && self.topology.is_crowded
    }

    /// Draws a neighbor that answers, preferably a voter unless the voters' links are busy.
    fn draw_source(&self, now: Instant, pool: &Pool, rng: &mut impl Rng) -> Option<PeerId> {
        let voters = pool.table.get_voters();
        let voter_fraction = PULLERS_PER_VOTER * self.topology.copy_count as f64 / self.topology.non_voter_count as f64;
        let is_voter = !self.is_in_relaying_crowd() || rng.random::<f64>() < voter_fraction;
        let preferred = self
            .neighbors
            .list_matching(|neighbor| neighbor.avoided_until <= now && neighbor.is_voter(voters) == is_voter);
        // The links to some voters may have been replaced by links to non-voters.
        let is_stalled =
            self.waiting_since.is_some_and(|since| now - since.max(self.puller.progress_at) > STALL_TIMEOUT);
        let candidate = preferred
            .choose(rng)
            .filter(|peer| !is_stalled && !self.neighbors.peers[peer].is_silent() || rng.random())
            .copied();
        candidate
            .or_else(|| {
                self.neighbors.list_matching(|neighbor| now - neighbor.heard_at < RECENT_FRAME_AGE).choose(rng).copied()
            })
            .or_else(|| self.neighbors.list_matching(|_| true).choose(rng).copied())
    }

    /// Returns whether this voter's events are ordered later than most, and over a third of the voters keep creating events
    /// that do not descend from them, as when the hub drops them.
    pub(super) fn is_censored(&self, now: Instant, pool: &Pool, pacer: &Pacer) -> bool {
        let table = &pool.table;
        let Some((voter, chain)) = self.own_voter.and_then(|voter| Some((voter, table.get_chain(voter)?))) else {
            return false;
        };
        let id = EventId { voter, sequence: chain.complete.saturating_sub(MAX_LAGGING_TURNS) };
        let start = now.saturating_sub(pacer.get_period());
        let is_active = |voter| table.get_chain(voter).is_some_and(|chain| chain.verified_at > Some(start));
        let ignoring = table.get_voters().iter().filter(|&&other| is_active(other) && !table.has_cited(other, id));
        let count_unordered =
            |&voter: &VoterId| table.get_chain(voter).map_or(0, |chain| chain.complete.saturating_sub(chain.ordered));
        let ahead = table
            .get_voters()
            .iter()
            .filter(|other| count_unordered(other) + MAX_LAGGING_TURNS <= count_unordered(&voter));
        2 * ahead.count() > table.get_voters().len() && 3 * ignoring.count() > table.get_voters().len()
    }
}
