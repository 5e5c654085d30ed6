//! Tells a returning member that it lacks entries, where no voter gossips: after a dissolution, or once a till is gone.
//!
//! A beacon is not signed. It only makes its receiver wait for a block, and so probe its neighbors.

use std::ops::Range;
use std::time::Duration;

use huddle_link::Recipient;
use huddle_types::{AccountId, Instant, codec};
use rand::RngExt;

use super::Engine;
use crate::Phase;
use crate::message::{Beacon, Message};

/// A sole voter that is in range sends a summary about every second.
const GOSSIP_TIMEOUT: Duration = Duration::from_secs(5);
const BEACON_INTERVAL: Range<Duration> = Duration::from_secs(4)..Duration::from_secs(8);
/// Limits the rate of replies, and lets the first one cancel the others.
const REPLY_DELAY: Range<Duration> = Duration::from_millis(500)..Duration::from_secs(2);
/// How long a beacon makes a node wait. It exceeds the longest interval between two probes.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct Beacons {
    /// When the next unsolicited beacon is due.
    periodic_at: Option<Instant>,
    reply_at: Option<Instant>,
    /// Whether that beacon goes beyond the neighbors.
    is_reply_relayed: bool,
    /// The last beacon that was ahead of this node, and when it expires.
    claim: Option<(Beacon, Instant)>,
}

impl Engine {
    fn build_beacon(&self) -> Beacon {
        if self.ledger.is_closed() { Beacon::Closed } else { Beacon::Open { log_length: self.ledger.log().length() } }
    }

    pub(super) fn handle_beacon(&mut self, beacon: Beacon) {
        let own_beacon = self.build_beacon();
        if beacon < own_beacon {
            if self.creator.voter.is_some() && !self.is_gossip_silent() {
                self.schedule_relayed_beacon();
            }
            return self.schedule_beacon_reply();
        }
        let beacons = &mut self.beacons;
        if beacon > own_beacon {
            beacons.claim = Some((beacon, self.now + CLAIM_TIMEOUT));
        }
        if self.link.is_broadcast() {
            (beacons.periodic_at, beacons.reply_at, beacons.is_reply_relayed) = Default::default();
        }
    }

    /// Notes a frame or message that only a member of an open group sends.
    pub(super) fn handle_open_group_traffic(&mut self) {
        if self.ledger.is_closed() {
            self.schedule_beacon_reply();
        }
    }

    /// Sends a beacon soon, unless gossip does its job. A neighbor that is ahead answers it.
    pub(super) fn schedule_beacon_reply(&mut self) {
        if self.beacons.reply_at.is_none() && self.is_gossip_silent() {
            self.beacons.reply_at = Some(self.now + self.rng.random_range(REPLY_DELAY));
        }
    }

    /// Notes that the neighbors keep telling this node that it lacks nothing, although it waits for a block.
    ///
    /// They may be idle customers that are behind too, and a distant voter's reply then makes them sync. Or this node may be
    /// the only path to voters that have not heard of the payload, and its summary then makes them pull it.
    pub(super) fn handle_strict_probe(&mut self) {
        if self.is_gossip_silent() {
            self.schedule_relayed_beacon();
        } else if self.creator.voter.is_none() {
            self.gossip.request_probe();
        }
    }

    fn schedule_relayed_beacon(&mut self) {
        if self.link.is_broadcast() {
            let beacons = &mut self.beacons;
            beacons.reply_at.get_or_insert_with(|| self.now + self.rng.random_range(REPLY_DELAY));
            beacons.is_reply_relayed = true;
        }
    }

    /// Returns whether a recent beacon has claimed entries that this node lacks.
    pub(super) fn is_behind_beacon(&self) -> bool {
        self.beacons.claim.is_some_and(|(beacon, expiry)| self.now < expiry && beacon > self.build_beacon())
    }

    /// Returns whether no voter in range tells returning members what the group has ordered.
    pub(super) fn is_gossip_silent(&self) -> bool {
        let is_audible = |voter| self.gossip.get_last_heard(voter).is_some_and(|time| self.now - time < GOSSIP_TIMEOUT);
        self.ledger.is_closed()
            || self.has_ledger()
                && self.creator.voter.is_none()
                && !self.ledger.roster().voters.iter().any(|voter| is_audible(voter.id))
    }

    /// Returns whether this node must send beacons unasked, because idle non-voters send no gossip.
    fn should_send_periodic_beacons(&self) -> bool {
        let ledger = &self.ledger;
        // Ids are consecutive, so these include an archived account if there is one. It may be a customer's.
        let may_have_customer = || {
            let mut ids = (0..=ledger.iter_accounts().count() as u32).map(AccountId);
            ids.any(|id| ledger.is_customer(id) || ledger.is_archived(id))
        };
        // A closed group only answers, so a member that has missed the dissolution must send first.
        let is_idle_non_voter = matches!(self.lifecycle.phase, Phase::Following | Phase::Resuming)
            && self.progress.get_stall_time().is_none();
        self.is_gossip_silent()
            && (is_idle_non_voter || ledger.genesis().extension.vendor.is_some() || may_have_customer())
            && self.lifecycle.sleep_deadline.is_none()
            && !self.is_customer()
    }

    pub(super) fn send_due_beacon(&mut self) {
        if !self.should_send_periodic_beacons() {
            self.beacons.periodic_at = None;
        } else if self.beacons.periodic_at.is_none_or(|time| time <= self.now) {
            let beacons = &mut self.beacons;
            let due_at = beacons.periodic_at.replace(self.now + self.rng.random_range(BEACON_INTERVAL));
            beacons.reply_at = due_at.or(beacons.reply_at);
        }
        self.set_deadline(self.beacons.periodic_at);
        if self.check_timer(self.beacons.reply_at) {
            self.beacons.reply_at = None;
            self.increment_counter("sent_beacons");
            let message = Message::Beacon(self.build_beacon());
            if std::mem::take(&mut self.beacons.is_reply_relayed) {
                self.send_message(Recipient::All, &message);
            } else if self.call_hook(|hook, _| hook.filter_message(&message)).unwrap_or(true) {
                self.link.send_message_to_all_links(self.now, &codec::encode(&message)).expect("a beacon is short");
            }
        }
    }
}
