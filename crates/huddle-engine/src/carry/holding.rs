//! Holds the items of other members' requests, as their first carrier or as a backup.

use std::collections::VecDeque;
use std::sync::Arc;

use huddle_gossip::Gossip;
use huddle_ledger::Ledger;
use huddle_store::Result as StoreResult;
use huddle_types::{AccountId, Event, Height, Instant, Item, RunSender, Voter, VoterId};

use super::requests::get_carrier_delay;
use super::{CARRIER_COUNT, HeldItem, ItemQueue, is_event_live};
use crate::context::Context;
use crate::message::{CarryRequest, PrerequisiteRequest};
use crate::node_view::NodeView;
use crate::outbox::ChainHead;
use crate::submissions::prerequisites::{accept_prerequisites, prepare_revival};

/// Extends a backup's longest wait for a carrier that it still hears to about the time that a full queue takes.
const BACKLOG_TIMEOUT_FACTOR: u32 = 4;
const RESENT_EVENT_COUNT: usize = 2;

/// Returns the account whose entries `item` carries.
fn find_sender(ledger: &Ledger, item: &Item) -> Option<AccountId> {
    match item.get_carried_run()?.sender {
        RunSender::Key(key) => ledger.find_account_id(&key),
        RunSender::Account(account) => Some(account),
    }
}

/// Returns the voters that carry `request` before this one, last first. Returns `None` if this node is no carrier of it.
pub(crate) fn list_earlier_carriers(node: NodeView, request: &CarryRequest) -> Option<Vec<VoterId>> {
    let roster = node.ledger.roster();
    let own_index = roster.find_index(node.status.voter?)?;
    let voter_count = roster.voters.len();
    let first_index = request.carrier_index.map_or(own_index, |index| usize::from(index) % voter_count);
    let rank = (own_index + voter_count - first_index) % voter_count;
    (rank < CARRIER_COUNT)
        .then(|| (0..rank).rev().map(|rank| roster.voters[(first_index + rank) % voter_count].id).collect())
}

/// Returns the items of `request`, each after the revivals that it needs.
pub(crate) fn list_requested_items(
    context: &mut Context,
    request: CarryRequest,
    prerequisites: Option<&PrerequisiteRequest>,
) -> StoreResult<Vec<Item>> {
    let mut items =
        prerequisites.map(|request| accept_prerequisites(context, request)).transpose()?.unwrap_or_default();
    let requested = request.items.into_iter().take(CarryRequest::MAX_ITEMS);
    for item in requested.filter(|item| item.get_carried_run().is_some() || item.is_proof()) {
        for account in list_required_revivals(context, &item)? {
            items.extend(prepare_revival(context, account, Height::MAX)?);
        }
        items.push(item);
    }
    Ok(items)
}

/// Returns the accounts that the sender of `item` may not know to be archived. If it is one of them, its retry succeeds.
fn list_required_revivals(context: &mut Context, item: &Item) -> StoreResult<Vec<AccountId>> {
    let sender = find_sender(context.ledger, item).map(|id| context.fetch_account_state(id)).transpose()?.flatten();
    Ok(sender.map(|sender| context.ledger.list_required_revivals(&sender, item)).unwrap_or_default())
}

impl ItemQueue {
    /// Queues the `items` that are authentic. No limit precedes that check, because a source address can be forged.
    pub fn hold_requested_items(
        &mut self,
        context: &mut Context,
        items: Vec<Item>,
        carriers: &[VoterId],
        gossip: &mut Gossip,
        ordered_events: &VecDeque<Arc<Event>>,
    ) {
        for item in items {
            if self.is_full() {
                context.increment_counter("refused_carry_requests");
            } else if context.ledger.can_carry(&item) {
                self.hold_item(HeldItem {
                    item,
                    carriers: carriers.to_vec(),
                    due_since: context.now,
                    received_at: context.now,
                });
            } else if context.ledger.roster().voters.len() == 1 && item.get_carried_run().is_some() {
                // The sender missed the event that executed its entries, and no later turn repairs that.
                let latest = ordered_events.iter().rev().take(RESENT_EVENT_COUNT).rev();
                gossip.resend_events(context.now, latest.map(|event| event.to_ref()));
            }
        }
    }

    /// Takes over the items that their first carrier has not put into an event. Returns when to call it again.
    pub fn release_backup_items(
        &mut self,
        node: NodeView,
        gossip: &Gossip,
        is_busy: bool,
        get_last_heard: impl Fn(&Voter) -> Option<Instant>,
        awaits_quorum: impl Fn(&HeldItem) -> bool,
    ) -> Option<Instant> {
        let delay = get_carrier_delay(gossip);
        // Under a backlog the carriers' queues are long too, and a takeover would only order an item twice.
        let max_delay_count = CARRIER_COUNT as u32 * if self.is_full() { BACKLOG_TIMEOUT_FACTOR } else { 1 };
        // A carrier that is still heard probably awaits the answers to its clock query, or has carried the item in an event
        // that this node cannot read yet.
        let get_timeout = |carrier, &HeldItem { ref item, due_since, .. }: &HeldItem| {
            // In an idle group the carrier of a sale request speaks at once, and its event takes one link delay.
            if matches!(item, Item::Sale(_)) && gossip.get_last_turn_time() < Some(due_since) && !is_busy {
                return due_since + gossip.get_round_trip() * 2 / 3 + gossip.get_turn_delay();
            }
            let heard_at = node.ledger.roster().find_voter(carrier).and_then(&get_last_heard);
            let silent_at = heard_at.unwrap_or_default() + 2 * delay;
            silent_at.clamp(due_since + delay, due_since + max_delay_count * delay)
        };
        let is_early = |item: &Item| {
            item.get_carried_run().is_some_and(|run| {
                let account = find_sender(node.ledger, item).and_then(|id| node.ledger.get_account(id));
                run.nonces.start > ChainHead::from_account(account).nonce
            })
        };
        let is_live = |id| is_event_live(node.ledger, id);
        let can_carry = |item: &Item| node.ledger.can_carry(item);
        // In a busy group the earlier carriers wait for the same frames. In an idle one, only a takeover starts a query.
        let awaits_quorum = |held: &HeldItem| (is_busy || held.carriers.is_empty()) && awaits_quorum(held);
        self.release_items(node.now, get_timeout, is_early, awaits_quorum, can_carry, is_live)
    }
}
