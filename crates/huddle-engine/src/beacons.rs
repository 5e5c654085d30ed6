//! Tells a returning member that it lacks entries, where no voter gossips: after a dissolution, or once a till is gone.
//!
//! A beacon is not signed. It only makes its receiver wait for a block, and so probe its neighbors.

use std::ops::Range;
use std::time::Duration;

use huddle_gossip::Gossip;
use huddle_ledger::Ledger;
use huddle_link::Recipient;
use huddle_types::{AccountId, Instant};
use rand::RngExt;

use crate::Phase;
use crate::context::Context;
use crate::message::{Beacon, Message};
use crate::node_view::NodeView;

/// A sole voter that is in range sends a summary about every second.
const GOSSIP_TIMEOUT: Duration = Duration::from_secs(5);
const BEACON_INTERVAL: Range<Duration> = Duration::from_secs(4)..Duration::from_secs(8);
/// Limits the rate of replies, and lets the first one cancel the others.
const REPLY_DELAY: Range<Duration> = Duration::from_millis(500)..Duration::from_secs(2);
/// A relayed beacon and its reply cross many lossy hops, so a waiting node repeats its own this many times.
const RELAYED_REPEAT_COUNT: u32 = 2;
/// How long a beacon makes a node wait. It exceeds the longest interval between two probes.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(crate) struct Beacons {
    is_broadcast: bool,
    /// When the next unsolicited beacon is due.
    periodic_at: Option<Instant>,
    reply_at: Option<Instant>,
    /// Whether that beacon goes beyond the neighbors.
    is_reply_relayed: bool,
    /// How many relayed beacons follow that one.
    repeat_count: u32,
    /// The last beacon that was ahead of this node, and when it expires.
    claim: Option<(Beacon, Instant)>,
}

fn build_beacon(ledger: &Ledger) -> Beacon {
    if ledger.is_closed() { Beacon::Closed } else { Beacon::Open { log_length: ledger.log().length() } }
}

/// Returns whether no voter in range tells returning members what the group has ordered.
pub(crate) fn is_gossip_silent(node: NodeView, gossip: &Gossip) -> bool {
    let is_audible = |voter| gossip.get_last_heard(voter).is_some_and(|time| node.now - time < GOSSIP_TIMEOUT);
    node.ledger.is_closed()
        || node.has_ledger()
            && node.status.voter.is_none()
            && !node.ledger.roster().voters.iter().any(|voter| is_audible(voter.id))
}

/// Returns whether a node that is awake in `phase` must send beacons unasked, because idle non-voters send no gossip.
fn needs_periodic_beacons(node: NodeView, gossip: &Gossip, phase: Phase) -> bool {
    let ledger = node.ledger;
    // Ids are consecutive, so these include an archived account if there is one. It may be a customer's.
    let may_have_customer = || {
        let mut ids = (0..=ledger.iter_accounts().count() as u32).map(AccountId);
        ids.any(|id| ledger.is_customer(id) || ledger.is_archived(id))
    };
    // A closed group only answers, so a member that has missed the dissolution must send first.
    let is_idle_non_voter =
        matches!(phase, Phase::Following | Phase::Resuming) && node.progress.get_stall_time().is_none();
    is_gossip_silent(node, gossip)
        && (is_idle_non_voter || ledger.genesis().extension.vendor.is_some() || may_have_customer())
        && !node.is_customer()
}

impl Beacons {
    pub fn new(is_broadcast: bool) -> Self {
        Self { is_broadcast, ..Self::default() }
    }

    pub fn handle_beacon(&mut self, context: &mut Context, gossip: &Gossip, beacon: Beacon) {
        let own_beacon = build_beacon(context.ledger);
        if beacon < own_beacon {
            if context.status.voter.is_some() && !is_gossip_silent(context.node(), gossip) {
                self.schedule_relayed_beacon(context);
            }
            return self.schedule_reply(context, gossip);
        }
        if beacon > own_beacon {
            self.claim = Some((beacon, context.now + CLAIM_TIMEOUT));
        }
        if self.is_broadcast {
            (self.periodic_at, self.reply_at, self.is_reply_relayed, self.repeat_count) = Default::default();
        }
    }

    /// Sends a beacon soon, unless gossip does its job. A neighbor that is ahead answers it.
    pub fn schedule_reply(&mut self, context: &mut Context, gossip: &Gossip) {
        if self.reply_at.is_none() && is_gossip_silent(context.node(), gossip) {
            self.reply_at = Some(context.now + context.rng.random_range(REPLY_DELAY));
        }
    }

    /// Notes that the neighbors keep telling this node that it lacks nothing, although it waits for a block.
    ///
    /// They may be idle customers that are behind too, and a distant voter's reply then makes them sync. Or this node may be
    /// the only path to voters that have not heard of the payload, and its summary then makes them pull it.
    pub fn handle_strict_probe(&mut self, context: &mut Context, gossip: &mut Gossip) {
        if is_gossip_silent(context.node(), gossip) {
            self.repeat_count = RELAYED_REPEAT_COUNT;
            self.schedule_relayed_beacon(context);
        } else if context.status.voter.is_none() {
            gossip.request_probe();
        }
    }

    fn schedule_relayed_beacon(&mut self, context: &mut Context) {
        if self.is_broadcast {
            self.reply_at.get_or_insert_with(|| context.now + context.rng.random_range(REPLY_DELAY));
            self.is_reply_relayed = true;
        }
    }

    /// Returns whether a recent beacon has claimed entries that `ledger` lacks.
    pub fn has_later_claim(&self, now: Instant, ledger: &Ledger) -> bool {
        self.claim.is_some_and(|(beacon, expiry)| now < expiry && beacon > build_beacon(ledger))
    }

    /// Sends the relayed beacon that is due, or returns the one for every link of the device. `awake_phase` is `None` after
    /// a notice of sleep.
    pub fn poll_beacon(
        &mut self,
        context: &mut Context,
        gossip: &Gossip,
        awake_phase: Option<Phase>,
    ) -> Option<Message> {
        if !awake_phase.is_some_and(|phase| needs_periodic_beacons(context.node(), gossip, phase)) {
            self.periodic_at = None;
        } else if self.periodic_at.is_none_or(|time| time <= context.now) {
            let due_at = self.periodic_at.replace(context.now + context.rng.random_range(BEACON_INTERVAL));
            self.reply_at = due_at.or(self.reply_at);
        }
        // The neighbors that are behind too may have missed the relayed beacon.
        if self.claim.take_if(|(beacon, _)| *beacon <= build_beacon(context.ledger)).is_some() && self.is_broadcast {
            self.schedule_reply(context, gossip);
        }
        context.set_deadline(self.periodic_at);
        self.reply_at.take_if(|time| context.check_timer(*time))?;
        context.increment_counter("sent_beacons");
        let message = Message::Beacon(build_beacon(context.ledger));
        if !std::mem::take(&mut self.is_reply_relayed) {
            return Some(message);
        }
        context.send_message(Recipient::All, message);
        if self.repeat_count > 0 {
            self.repeat_count -= 1;
            self.schedule_relayed_beacon(context);
            context.set_deadline(self.reply_at);
        }
        None
    }
}
