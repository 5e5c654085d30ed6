//! Decides when this voter creates an event, and which of its own entries and signatures the event holds.

pub(crate) mod budget;
pub(crate) mod crowding;

use std::sync::Arc;
use std::time::Duration;

use huddle_consensus::{Consensus, WINDOW_DEPTH};
use huddle_gossip::Gossip;
use huddle_ledger::Ledger;
use huddle_types::{Event, EventId, Height, Instant, Item, Nonce, Payload, Sequence, VoterId, codec};

use self::budget::EntryBudget;
use crate::carry::ItemQueue;
use crate::context::Context;
use crate::node_view::NodeView;
use crate::outbox::Outbox;
use crate::pending_pool::portable_runs::sign_portable_run;

/// Bounds the events that a voter creates while it lags.
const MAX_LAGGING_EVENT_COUNT: Sequence = 40;
/// How long a voter with an uncited chain lets the others wait for a block, per started
/// [`EVENTS_PER_UNCITED_CHAIN_TIMEOUT`] beyond [`WINDOW_DEPTH`]. So a slow group does not make that chain grow for ever.
const UNCITED_CHAIN_TIMEOUT: Duration = Duration::from_secs(1);
const EVENTS_PER_UNCITED_CHAIN_TIMEOUT: Sequence = 16;
/// Ordering counts as interrupted after this many carrier delays without an ordered event.
const ORDERING_GAP_DELAY_COUNT: u32 = 4;
/// With more sale requests under way, the stall is busy, and periodic turns with coded repair cost less per sale.
const MAX_SELF_CLOCKED_SALE_COUNT: usize = 16;
/// Gossip has brought an idle customer level by then, unless it is stuck.
const IDLE_BLOCK_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct EventCreator {
    /// This node's id in the roster, unless it must never sign under that id.
    voter: Option<VoterId>,
    /// Whether an input of the creation rule has changed since the rule was last evaluated.
    is_rule_stale: bool,
    is_active: bool,
    /// Whether the group orders only a few sale requests, or last did so.
    is_self_clocked: bool,
    /// The last result of [`Self::check_chain_limit`].
    is_chain_limited: bool,
    /// The height at which other voters wait for a block without citing this voter's long chain, and since when.
    awaited_since: Option<(Height, Instant)>,
    /// The first nonce that no event of `voter` holds, as far as this run knows.
    unsent_nonce: Nonce,
    /// The end of the last own signed run in those events.
    signed_nonce: Nonce,
    /// The first own event since ordering was last interrupted.
    progress_barrier: Option<EventId>,
    budget: EntryBudget,
    signed_checkpoint: Option<Height>,
    /// The height at which this customer has something unordered, and since when.
    unordered_since: Option<(Height, Instant)>,
}

impl EventCreator {
    /// Makes the next event start at the account's final nonce again.
    pub fn forget_sent_entries(&mut self) {
        (self.unsent_nonce, self.signed_nonce) = (0, 0);
    }

    pub fn set_voter(&mut self, voter: Option<VoterId>) {
        if voter != self.voter {
            *self = Self { voter, is_rule_stale: true, ..Self::default() };
        }
    }

    pub fn get_voter(&self) -> Option<VoterId> {
        self.voter
    }

    /// Records that an input of the creation rule has changed.
    pub fn mark_stale(&mut self) {
        self.is_rule_stale = true;
    }

    /// Returns whether this voter takes turns.
    pub fn is_active(&self) -> bool {
        self.is_active
    }

    pub fn record_decision(&mut self, is_active: bool) {
        (self.is_active, self.is_rule_stale) = (is_active, false);
    }

    pub fn budget(&self) -> &EntryBudget {
        &self.budget
    }

    /// Records the `payload` of another voter's event.
    pub fn record_payload(&mut self, payload: &Payload, voter_count: usize) {
        self.budget.record_payload(payload, voter_count);
    }

    /// Updates whether this voter's chain is at its limit, and whether its turns are self-clocked.
    pub fn update_modes(&mut self, context: &mut Context, outbox: &Outbox, items: &ItemQueue, consensus: &Consensus) {
        let is_chain_limited = self.check_chain_limit(context, consensus);
        self.is_rule_stale |= std::mem::replace(&mut self.is_chain_limited, is_chain_limited) != is_chain_limited;
        if self.is_rule_stale && context.ledger.genesis().accepts_sale_requests() {
            self.is_self_clocked =
                self.has_only_few_sales(context.node(), outbox, items, consensus).unwrap_or(self.is_self_clocked);
        }
    }

    /// Returns this voter's id, if the rule asks it for an event. [`Self::record_decision`] must follow.
    pub fn select_voter(
        &self,
        node: NodeView,
        consensus: &Consensus,
        gossip: &Gossip,
        has_payload: bool,
    ) -> Option<VoterId> {
        let voter = node.status.signing_voter.filter(|_| !node.ledger.is_closed() && !self.is_chain_limited);
        voter.filter(|&voter| {
            needs_event(node, consensus, voter, has_payload)
                || self.is_lagging_behind_quorum(node, consensus, gossip, voter)
        })
    }

    /// Returns whether this voter must not extend its chain, because that fills the others' window and they do not cite it.
    ///
    /// A voter that hears the group without being heard would otherwise outgrow what any node admits, and could then never
    /// complete a quorum. It continues once the others have waited for a block, since they may need it.
    fn check_chain_limit(&mut self, context: &mut Context, consensus: &Consensus) -> bool {
        let (height, awaited_since) = (context.ledger.height(), self.awaited_since.take());
        let Some(voter) = context.status.signing_voter else { return false };
        let excess_count = self.count_unordered_events(context.node(), voter).checked_sub(WINDOW_DEPTH as Sequence);
        let Some(excess_count) = excess_count.filter(|_| !consensus.is_chain_cited(voter)) else { return false };
        if !context.status.needs_blocks && consensus.iter_payload_creators().all(|creator| creator == voter) {
            return true;
        }
        let since = awaited_since.filter(|&(other, _)| other == height).map_or(context.now, |(_, since)| since);
        self.awaited_since = Some((height, since));
        !context.check_timer(since + UNCITED_CHAIN_TIMEOUT * (1 + excess_count / EVENTS_PER_UNCITED_CHAIN_TIMEOUT))
    }

    fn count_unordered_events(&self, node: NodeView, voter: VoterId) -> Sequence {
        node.get_last_event_id(voter).sequence.saturating_sub(node.get_ordered_sequence(voter))
    }

    /// Returns whether the group has to order nothing but a few sale requests, or `None` if it has nothing to order.
    fn has_only_few_sales(
        &self,
        node: NodeView,
        outbox: &Outbox,
        items: &ItemQueue,
        consensus: &Consensus,
    ) -> Option<bool> {
        if node.status.needs_blocks || outbox.iter_operations(node.get_final_nonce()).next().is_some() {
            return Some(false);
        }
        let live_items = consensus.iter_live_events().flat_map(|event| &event.body().payload.items);
        let mut items = live_items.chain(items.iter_queued_items());
        let held_count = node.ledger.iter_held_sales().count();
        match items.try_fold(held_count, |count, item| matches!(item, Item::Sale(_)).then_some(count + 1)) {
            Some(0) => None,
            count => Some(count.is_some_and(|count| count <= MAX_SELF_CLOCKED_SALE_COUNT)),
        }
    }

    /// Returns whether a quorum keeps creating events that this node cannot verify yet. It then takes its turns with
    /// old parents, because silence would get a present, honest voter suspended. In a stalled group such events would
    /// only add to the backlog.
    fn is_lagging_behind_quorum(&self, node: NodeView, consensus: &Consensus, gossip: &Gossip, voter: VoterId) -> bool {
        self.count_unordered_events(node, voter) < MAX_LAGGING_EVENT_COUNT
            && gossip.is_lagging(node.now)
            && (node.status.needs_blocks || consensus.has_unordered_payload())
    }

    pub fn is_self_clocked(&self) -> bool {
        self.is_self_clocked
    }

    /// Returns whether to call [`Self::select_voter`].
    pub fn is_decision_due(&self, now: Instant, gossip: &Gossip) -> bool {
        // An active voter with periodic turns needs the rule only at its turn.
        self.is_active && gossip.is_turn_due(now) || self.is_rule_stale && (!self.is_active || self.is_self_clocked)
    }

    /// Returns whether this node should ask for a block that does not come. `is_due` says that the group has something to order.
    /// An idle customer passes when it last heard a voter, and asks only if that is [`IDLE_BLOCK_TIMEOUT`] into the wait.
    pub fn should_await_blocks(
        &mut self,
        node: NodeView,
        is_due: bool,
        idle_customer_contact: Option<Option<Instant>>,
    ) -> bool {
        self.unordered_since.take_if(|(height, _)| !is_due || *height != node.ledger.height());
        let Some(heard_at) = idle_customer_contact.filter(|_| is_due) else { return is_due };
        let (_, since) = *self.unordered_since.get_or_insert((node.ledger.height(), node.now));
        heard_at > Some(since + IDLE_BLOCK_TIMEOUT)
    }

    /// Records that an event has just been ordered, before `node.progress` does.
    pub fn record_progress(&mut self, node: NodeView, carrier_delay: Duration) {
        let barrier = self.progress_barrier.filter(|_| has_ordered_recently(node, carrier_delay));
        self.progress_barrier = barrier.or_else(|| node.get_next_event_id());
    }

    /// Returns whether the order shows that a quorum receives events. Recent progress alone does not: after an idle period, a
    /// minority's new events can complete the ordering of old ones.
    pub fn is_quorum_receiving(&self, node: NodeView, carrier_delay: Duration) -> bool {
        let is_ordered = |id: EventId| node.get_ordered_sequence(id.voter) >= id.sequence;
        node.ledger.roster().get_quorum() == 1
            || has_ordered_recently(node, carrier_delay) && self.progress_barrier.is_some_and(is_ordered)
    }

    pub fn has_unsent_entries(&self, node: NodeView, outbox: &Outbox) -> bool {
        outbox.iter_operations(self.unsent_nonce.max(node.get_final_nonce())).next().is_some()
    }

    /// Returns the height of the pending checkpoint, unless an event of this run has signed it.
    pub fn find_unsigned_checkpoint(&self, ledger: &Ledger) -> Option<Height> {
        Some(ledger.get_pending_checkpoint()?.height).filter(|&height| self.signed_checkpoint != Some(height))
    }

    /// Returns the signature of the checkpoint at `checkpoint_height`, the `roster_items` and the next own entries.
    pub fn build_payload(
        &mut self,
        node: NodeView,
        outbox: &Outbox,
        checkpoint_height: Option<Height>,
        roster_items: impl Iterator<Item = Item>,
    ) -> Payload {
        let mut payload = Payload::default();
        if checkpoint_height.is_some() {
            self.signed_checkpoint = checkpoint_height;
            payload.items.extend(node.ledger.sign_checkpoint(node.secret_key));
        }
        payload.items.extend(roster_items);
        let mut entries =
            outbox.build_entries(node.get_own_account(), self.unsent_nonce, self.budget.compute_entry_budget(node));
        let portable_run =
            entries.as_mut().and_then(|entries| sign_portable_run(node, outbox, self.signed_nonce, &payload, entries));
        self.budget.record_own_entries(entries.as_ref().map_or(0, codec::get_encoded_size));
        if let Some(entries) = entries.filter(|entries| !entries.operations.is_empty()) {
            let end_nonce = entries.get_nonces().end;
            if payload.try_push(Item::Own(entries)).is_ok() {
                self.unsent_nonce = end_nonce;
            }
        }
        if let Some(run) = portable_run {
            self.signed_nonce = run.entries.get_nonces().end;
            payload.items.push(Item::Carried(Box::new(run)));
        }
        payload
    }
}

/// Returns whether the events that this node holds require another event of `voter`.
pub(crate) fn needs_event(node: NodeView, consensus: &Consensus, voter: VoterId, has_payload: bool) -> bool {
    consensus.should_create_event(voter, has_payload)
        || node.status.needs_blocks && consensus.can_advance_agreement(voter)
}

fn has_ordered_recently(node: NodeView, carrier_delay: Duration) -> bool {
    node.progress.ordered_at.is_some_and(|time| node.now - time <= carrier_delay * ORDERING_GAP_DELAY_COUNT)
}

/// Returns whether at most two unordered events hold entries. Otherwise skipped turns would make the chains uneven, which
/// splits the votes.
pub(crate) fn is_group_quiet(consensus: &Consensus) -> bool {
    let has_entries = |event: &&Arc<Event>| event.body().payload.items.iter().any(|item| item.count_entries() > 0);
    consensus.iter_payload_events().filter(has_entries).nth(2).is_none()
}
