//! Gets the entries and proofs of an account outside the roster into one voter's event.
//!
//! On a broadcast medium a request is one frame that all voters hear. It names a first carrier, and the next few voters
//! of the roster carry it in turn once the earlier ones have evidently missed it, so a lost frame rarely costs a retry.

use std::time::Duration;

use huddle_ledger::Ledger;
use huddle_link::{MemberId, Recipient, TrafficClass};
use huddle_store::Result as StoreResult;
use huddle_types::{AccountId, Event, Height, Instant, Item, RunSender, SignedEntries, Voter, codec};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::Engine;
use crate::carry::{Backlog, CARRIER_COUNT, HeldItem, is_event_live};
use crate::message::{CarryRequest, Message, PrerequisiteRequest};
use crate::outbox::ChainHead;

/// Extends a backup's longest wait for a carrier that it still hears to about the time that a full queue takes.
const BACKLOG_TIMEOUT_FACTOR: u32 = 4;
/// After this many unanswered broadcasts, every other request is routed, in case no voter is in range.
const BROADCAST_COUNT: u32 = 3;
/// The limit on the entries of one request, before they are abridged.
const MAX_ENTRY_BYTES: usize = 2560;
const MAX_ITEM_BYTES: usize = 1200;
/// The limit while this node fetches a checkpoint.
const MAX_SYNCING_ENTRY_BYTES: usize = 640;
/// A second copy may take this much of the group's share of the channel.
const MAX_COPY_DURATION: Duration = Duration::from_millis(25);
const RESENT_EVENT_COUNT: usize = 2;
/// How much likelier a voter that was just heard is to be asked than another, and again one that is in range.
const PRESENT_WEIGHT: u32 = 64;

/// Returns the account whose entries `item` carries.
fn find_sender(ledger: &Ledger, item: &Item) -> Option<AccountId> {
    match item.get_carried_run()?.sender {
        RunSender::Key(key) => ledger.find_account_id(&key),
        RunSender::Account(account) => Some(account),
    }
}

impl Engine {
    /// Asks the voters to carry what this node cannot order by itself, if that is due.
    pub(super) fn request_carrier(&mut self) {
        // After an absence a voter cannot create events until it has caught up, but its nonces still hold.
        let is_following = self.has_ledger() && !self.catch_up.needs_checkpoint();
        let can_order = self.get_signing_voter().is_some() && is_following && !self.watchdog.is_chain_broken();
        if can_order || !(self.freshness.is_ready() || self.can_pay_before_sync()) {
            return;
        }
        let proof = self.items.find_proof(|item| self.ledger.has_effect(item));
        let mut items = Vec::from_iter(proof);
        let is_archived = self.order.own_account.is_some_and(|account| self.ledger.is_archived(account));
        // A voter that is not heard retries sooner with a short request, and so notices when it is heard again.
        let is_unheard = self.watchdog.is_chain_broken() && self.carry_schedule.get_attempt_count() >= BROADCAST_COUNT;
        let max_bytes = if is_following && !is_unheard { MAX_ENTRY_BYTES } else { MAX_SYNCING_ENTRY_BYTES };
        let final_nonce = self.get_final_nonce();
        let pending_count = if is_archived { 0 } else { self.outbox.iter_operations(final_nonce).count() };
        if pending_count == 0 && items.is_empty() && !self.submissions.has_prerequisites() {
            return;
        }
        let voter_count = self.ledger.roster().voters.len();
        let backlog = Backlog {
            pending: final_nonce..final_nonce + pending_count as u64,
            echo_timeout: (is_following && (voter_count == 1 || !self.gossip.is_lagging(self.now)))
                .then(|| self.get_echo_timeout()),
            byte_interval: self.get_byte_interval() * 2 * self.link.count_members() as u32,
            batch_interval: 2 * self.get_carrier_delay(),
            has_backups: self.link.is_broadcast() && voter_count >= 3,
            heard_at: self.get_roster_last_heard(),
        };
        if !self.check_timer(self.carry_schedule.get_send_time(&backlog)) {
            return;
        }
        // A retry that waits in the link's queue delays newer entries, whose timeouts then add further retries.
        if self.is_customer()
            && backlog.has_backups
            && self.carry_schedule.is_retry(&backlog)
            && !self.check_timer(self.link.get_grant_time(TrafficClass::Message))
        {
            return;
        }
        let build_run = |max_bytes| {
            let first_nonce = self.carry_schedule.get_first_nonce(&backlog);
            let entries =
                self.outbox.build_entries(self.get_own_account(), first_nonce, max_bytes).filter(|_| !is_archived)?;
            Some(self.ledger.abridge_entries(SignedEntries::sign(self.ledger.group(), entries, &self.secret_key)))
        };
        let run = build_run(max_bytes)
            .filter(|run| codec::get_encoded_size(run) <= MAX_ITEM_BYTES)
            .or_else(|| build_run(MAX_ITEM_BYTES));
        let nonces = run.as_ref().and_then(Item::get_carried_run).map_or(0..0, |run| run.nonces);
        let sent_bytes = run.as_ref().map_or(0, codec::get_encoded_size);
        items.extend(run);
        let retry_count = self.carry_schedule.record_sent(self.now, &nonces, sent_bytes, self.rng.random());
        self.check_timer(self.carry_schedule.get_send_time(&backlog));
        self.send_carry_request(items, retry_count);
    }

    /// Returns the time per byte at the group's share of the channel.
    fn get_byte_interval(&self) -> Duration {
        let channel = self.link.get_channel_estimate();
        Duration::from_secs_f64((channel.bytes_per_s * channel.airtime_share).max(1.0).recip())
    }

    /// Returns how long a carrier takes to answer with an event.
    pub(super) fn get_carrier_delay(&self) -> Duration {
        self.gossip.get_round_trip() + self.gossip.get_turn_delay()
    }

    /// Allows for one backup, if there is one.
    fn get_echo_timeout(&self) -> Duration {
        let has_backup = self.link.is_broadcast() && self.ledger.roster().voters.len() > 1;
        self.get_carrier_delay() * (1 + u32::from(has_backup)) + self.gossip.get_period()
    }

    fn send_carry_request(&mut self, items: Vec<Item>, retry_count: u32) {
        let Some((index, carrier)) = self.choose_carrier() else { return };
        // The voters in range of a member that is far behind may all be newer than its roster.
        let names_carrier = self.link.is_broadcast()
            && retry_count >= BROADCAST_COUNT
            && retry_count % 2 == 1
            && !self.gossip.is_group_far_ahead(self.now);
        let is_routed = self.has_ledger() && (!self.link.is_broadcast() || names_carrier);
        let (recipient, carrier_index) = match is_routed {
            // A message to a distant member of a mesh is flooded, which takes hundreds of copies.
            true if !names_carrier && self.link.needs_large_flood(carrier) => (Recipient::NearestVoter, None),
            true => (Recipient::Member(carrier), None),
            false if self.has_ledger() => (Recipient::Neighbors, Some(index as u8)),
            false => (Recipient::Neighbors, Some(self.rng.random())),
        };
        // Without backups, a second copy is cheaper than the timeout that a lost request costs.
        let lacks_backups = is_routed || self.is_customer() && self.ledger.roster().voters.len() == 1;
        let request = CarryRequest { carrier_index, items };
        let message = match self.submissions.has_prerequisites() {
            true => {
                Message::CarryWithPrerequisites(request, Box::new(self.submissions.sign_prerequisites(self.node())))
            }
            false => Message::Carry(request),
        };
        let is_cheap = self.get_byte_interval() * codec::get_encoded_size(&message) as u32 <= MAX_COPY_DURATION;
        self.increment_counter("sent_carry_requests");
        (0..1 + u32::from(lacks_backups && is_cheap)).for_each(|_| self.send_message(recipient, &message));
    }

    /// Returns the roster index and the link address of a voter that is probably present.
    fn choose_carrier(&mut self) -> Option<(usize, MemberId)> {
        let others = self.ledger.roster().voters.iter().enumerate().filter(|(_, voter)| voter.key != self.key);
        let candidates: Vec<_> = others.map(|(index, voter)| (index, voter, self.get_last_heard(voter))).collect();
        let latest = candidates.iter().filter_map(|&(_, _, heard_at)| heard_at).max();
        let cutoff = latest.map(|latest| latest.saturating_sub(3 * self.gossip.get_period()));
        let find_neighbor =
            |voter: &Voter| self.gossip.find_neighbor(voter.id).filter(|&(_, time)| Some(time) >= cutoff);
        let get_weight = |&(_, voter, heard_at): &(usize, &Voter, Option<Instant>)| {
            PRESENT_WEIGHT.pow(u32::from(heard_at >= cutoff) + u32::from(find_neighbor(voter).is_some()))
        };
        let &(index, carrier, _) = candidates.choose_weighted(&mut self.rng, get_weight).ok()?;
        let member = MemberId::from(&carrier.key);
        if let Some((peer, heard_at)) = find_neighbor(carrier) {
            self.link.record_neighbor(heard_at, member, peer);
        }
        Some((index, member))
    }

    /// Stops the retries for the entries of this account that `event` carries.
    pub(super) fn record_carried_entries(&mut self, event: &Event) {
        let heard_at = self.gossip.find_neighbor(event.id().voter).map(|(_, time)| time);
        // A request reaches all voters at about the same time, and an event takes half a round trip and some jitter.
        let created_at = heard_at.map(|time| time.saturating_sub(self.gossip.get_round_trip() * 2 / 3));
        self.items.record_event(self.now, event, created_at);
        for item in self.till.handle_event(self.now, &self.ledger, event) {
            self.items.remove_item(item);
        }
        let own_senders = [Some(RunSender::Key(self.key)), self.order.own_account.map(RunSender::Account)];
        for item in &event.body().payload.items {
            if let Some(run) = item.get_carried_run()
                && own_senders.contains(&Some(run.sender))
                && self.ledger.can_carry(item)
            {
                self.carry_schedule.record_carried(run.nonces.end);
            }
        }
    }

    /// Queues the items that are authentic. No limit precedes that check, because a source address can be forged.
    pub(super) fn handle_carry_request(
        &mut self,
        request: CarryRequest,
        prerequisites: Option<&PrerequisiteRequest>,
    ) -> StoreResult<()> {
        let roster = self.ledger.roster();
        let Some(own_index) = self.creator.voter.and_then(|voter| roster.find_index(voter)) else { return Ok(()) };
        let voter_count = roster.voters.len();
        let first_index = request.carrier_index.map_or(own_index, |index| usize::from(index) % voter_count);
        let rank = (own_index + voter_count - first_index) % voter_count;
        if rank >= CARRIER_COUNT {
            return Ok(());
        }
        let carriers = Vec::from_iter((0..rank).rev().map(|rank| roster.voters[(first_index + rank) % voter_count].id));
        let mut items =
            prerequisites.map(|request| self.accept_prerequisites(request)).transpose()?.unwrap_or_default();
        let requested = request.items.into_iter().take(CarryRequest::MAX_ITEMS);
        for item in requested.filter(|item| item.get_carried_run().is_some() || item.is_proof()) {
            for account in self.list_required_revivals(&item)? {
                items.extend(self.prepare_revival(account, Height::MAX)?);
            }
            items.push(item);
        }
        for item in items {
            if self.items.is_full() {
                self.increment_counter("refused_carry_requests");
            } else if self.ledger.can_carry(&item) {
                self.items.hold_item(HeldItem {
                    item,
                    carriers: carriers.clone(),
                    due_since: self.now,
                    received_at: self.now,
                });
            } else if voter_count == 1 && item.get_carried_run().is_some() {
                // The sender missed the event that executed its entries, and no later turn repairs that.
                let latest = self.order.recently_ordered.iter().rev().take(RESENT_EVENT_COUNT).rev();
                self.gossip.resend_events(self.now, latest.map(|event| event.to_ref()));
            }
        }
        Ok(())
    }

    /// Returns the accounts that the sender of `item` may not know to be archived. If it is one of them, its retry succeeds.
    fn list_required_revivals(&mut self, item: &Item) -> StoreResult<Vec<AccountId>> {
        let sender = find_sender(&self.ledger, item).map(|id| self.fetch_account_state(id)).transpose()?.flatten();
        Ok(sender.map(|sender| self.ledger.list_required_revivals(&sender, item)).unwrap_or_default())
    }

    /// Takes over the items that their first carrier has not put into an event.
    pub(super) fn release_backup_items(&mut self) {
        let delay = self.get_carrier_delay();
        let is_busy = self.consensus.has_unordered_payload();
        // Under a backlog the carriers' queues are long too, and a takeover would only order an item twice.
        let max_delay_count = CARRIER_COUNT as u32 * if self.items.is_full() { BACKLOG_TIMEOUT_FACTOR } else { 1 };
        let mut items = std::mem::take(&mut self.items);
        // A carrier that is still heard probably awaits the answers to its clock query, or has carried the item in an event
        // that this node cannot read yet.
        let get_timeout = |carrier, &HeldItem { ref item, due_since, .. }: &HeldItem| {
            // In an idle group the carrier of a sale request speaks at once, and its event takes one link delay.
            if matches!(item, Item::Sale(_)) && self.gossip.get_last_frame_time() < due_since && !is_busy {
                return due_since + self.gossip.get_round_trip() * 2 / 3 + self.gossip.get_turn_delay();
            }
            let heard_at = self.ledger.roster().find_voter(carrier).and_then(|voter| self.get_last_heard(voter));
            let silent_at = heard_at.unwrap_or_default() + 2 * delay;
            silent_at.clamp(due_since + delay, due_since + max_delay_count * delay)
        };
        let is_early = |item: &Item| {
            item.get_carried_run().is_some_and(|run| {
                let account = find_sender(&self.ledger, item).and_then(|id| self.ledger.get_account(id));
                run.nonces.start > ChainHead::from_account(account).nonce
            })
        };
        let is_live = |id| is_event_live(&self.ledger, id);
        let can_carry = |item: &Item| self.ledger.can_carry(item);
        // In a busy group the earlier carriers wait for the same frames. In an idle one, only a takeover starts a query.
        let awaits_quorum = |held: &HeldItem| (is_busy || held.carriers.is_empty()) && self.awaits_quorum(held);
        let timeout = items.release_items(self.now, get_timeout, is_early, awaits_quorum, can_carry, is_live);
        self.items = items;
        self.creator.is_rule_stale |= !self.items.is_empty();
        self.set_deadline(timeout);
    }
}
