//! Holds back results until the node has the certificate chain from genesis, which its receipts need. It may lose
//! contact as soon as it reports a payment as final.
//!
//! A group can lose that chain with its earlier members. The wait therefore ends once a quorum says that it lacks the
//! chain too, and a store that an earlier release left without one never waits.

use std::collections::BTreeSet;
use std::time::Duration;

use huddle_link::Recipient;
use huddle_store::{Store, Table};
use huddle_types::{Instant, PublicKey, Voter};

use crate::context::{Context, Effect};
use crate::message::{ChainMissing, Message, Signed};
use crate::node_view::NodeView;

/// Has a row from when the store lacks no chain until a quorum has said that it does.
const IS_CHAIN_EXPECTED: Table<(), bool> = Table::new("engine.is_chain_expected");
/// The time before a node first announces that it lacks the chain, and between announcements: a base and a term per voter.
const ANNOUNCEMENT_INTERVAL: (Duration, Duration) = (Duration::from_secs(3), Duration::from_millis(200));

#[derive(Default)]
pub(crate) struct ChainWait {
    is_row_saved: bool,
    waiting_since: Option<Instant>,
    announced_at: Option<Instant>,
    /// The voters that have announced during this wait that they lack the chain.
    lacking_voters: BTreeSet<PublicKey>,
}

/// Returns whether the node must hold back its results.
pub(crate) fn awaits_certificate_chain(store: &Store) -> bool {
    store.lacks_genesis_chain() && store.get_row(&IS_CHAIN_EXPECTED, &()) != Ok(None)
}

impl ChainWait {
    /// Runs the wait, and at its end releases the results.
    pub fn track_certificate_chain(&mut self, context: &mut Context) {
        let has_chain = !context.store.lacks_genesis_chain();
        if !std::mem::replace(&mut self.is_row_saved, has_chain) && has_chain {
            context.store.put_row(&IS_CHAIN_EXPECTED, &(), &true);
        }
        if awaits_certificate_chain(context.store) {
            let since = *self.waiting_since.get_or_insert(context.now);
            let last_time = self.announced_at.map_or(since, |time| time.max(since));
            let interval = self.get_interval(context.node());
            if !(context.check_timer(since + interval) && self.is_chain_lost(context.node())) {
                if context.check_timer(last_time + interval) {
                    self.announce_missing_chain(context, true);
                    context.set_deadline(Some(context.now + interval));
                }
                return;
            }
            tracing::warn!("the voters lack the group's first certificates, so no statement or receipt can be saved");
            context.store.delete_row(&IS_CHAIN_EXPECTED, &());
        }
        if self.waiting_since.take().is_some() {
            self.lacking_voters.clear();
            context.push_effect(Effect::UrgentSync);
        }
    }

    pub fn handle_missing_chain(&mut self, context: &mut Context, signed: &Signed<ChainMissing>) {
        let (roster, ChainMissing { epoch, is_waiting }) = (context.ledger.roster(), signed.content);
        if awaits_certificate_chain(context.store) {
            let is_voter = roster.find_voter_by_key(&signed.key).is_some() && epoch >= roster.epoch;
            if is_voter && signed.is_authentic(context.ledger.group(), context.verifier) {
                self.lacking_voters.insert(signed.key);
            }
        } else if is_waiting
            && context.store.lacks_genesis_chain()
            && roster.find_voter_by_key(&context.key).is_some()
            && self.announced_at.is_none_or(|time| context.now - time >= self.get_interval(context.node()) / 2)
        {
            self.announce_missing_chain(context, false);
        }
    }

    fn is_chain_lost(&self, node: NodeView) -> bool {
        let (roster, lacking) = (node.ledger.roster(), &self.lacking_voters);
        let lacks_chain = |voter: &&Voter| voter.key == node.key || lacking.contains(&voter.key);
        // The voters of a closed group may never meet again.
        roster.voters.iter().filter(lacks_chain).count() >= roster.get_quorum()
            || node.ledger.is_closed() && !lacking.is_empty()
    }

    fn get_interval(&self, node: NodeView) -> Duration {
        ANNOUNCEMENT_INTERVAL.0 + ANNOUNCEMENT_INTERVAL.1 * node.ledger.roster().voters.len() as u32
    }

    fn announce_missing_chain(&mut self, context: &mut Context, is_waiting: bool) {
        self.announced_at = Some(context.now);
        let content = ChainMissing { epoch: context.ledger.roster().epoch, is_waiting };
        let signed = Signed::sign(content, context.ledger.group(), context.secret_key);
        context.send_message(Recipient::All, Message::ChainMissing(Box::new(signed)));
    }
}
