//! Read-only calls.

mod accounts;
mod fingerprints;

use std::collections::{BTreeMap, BTreeSet};

use huddle_ledger::Ledger;
use huddle_store::Direction;
use huddle_types::{Amount, Event, GroupId, GroupKey, Instant, Item, LogRecord, Operation, Position, Voter};
use serde_json::{Value, json};

use super::Engine;
use crate::{
    AccountLabel, Balance, EntryPage, Error, EventView, LogHead, MemberView, Metrics, PageQuery, Phase, Result, Status,
};

impl Engine {
    /// Returns the group's id.
    pub fn get_group_id(&self) -> GroupId {
        *self.ledger.group()
    }

    /// Returns the secret that the group's members share.
    pub fn get_group_key(&self) -> GroupKey {
        self.local.group_key
    }

    /// Returns what this node is doing. Cheaper than [`get_status`](Self::get_status).
    pub fn get_phase(&self) -> Phase {
        match self.lifecycle.phase {
            Phase::Left if self.is_cancelled_join() => Phase::JoinWithdrawn,
            phase => phase,
        }
    }

    /// Returns a summary of this node and its group.
    pub fn get_status(&self, now: Instant) -> Status {
        let roster = &self.report.roster;
        let missing_voters = if self.is_archive() { Vec::new() } else { self.list_unavailable_voters(now) };
        let build_label = |voter: &Voter| {
            let name = self.ledger.get_account(voter.account).map(|account| account.name.to_string());
            AccountLabel { id: voter.account.0, key: Some(voter.key), name: name.unwrap_or_default() }
        };
        Status {
            group_id: self.get_group_id(),
            key: self.key,
            settings: self.ledger.genesis().into(),
            stall: crate::StallView::from_genesis(self.ledger.genesis()),
            continuation: crate::ContinuationView::from_genesis(self.ledger.genesis()),
            phase: self.get_phase(),
            is_customer: self.is_customer(),
            is_visit: false,
            fault: self.fault.clone(),
            is_current: self.is_current() && !self.is_refresh_unattested(),
            epoch: roster.epoch.into(),
            voters: roster.voters.iter().map(|voter| voter.key).collect(),
            height: self.report.height,
            log_head: self.report.head,
            missing_entry_count: self.replication.get_log_gaps().iter().map(|gap| gap.end - gap.start).sum(),
            is_restoring_log: self.is_restoring_log(),
            has_unconfirmed_copy: self.has_unconfirmed_copy(),
            holds_only_copy: self.holds_only_copy(),
            new_id_prefix: self.compute_new_id_prefix().filter(|_| !self.is_archive()),
            voter_count: roster.voters.len() as u32,
            quorum: roster.get_quorum() as u32,
            tolerated_fault_count: roster.voters.len().saturating_sub(1) as u32 / 3,
            needed_voter_count: self.compute_quorum_shortfall(&missing_voters) as u32,
            missing_voters: missing_voters.into_iter().map(build_label).collect(),
            store_notice: self
                .build_store_notice()
                .filter(|_| !matches!(self.lifecycle.phase, Phase::Left | Phase::Archived)),
            is_offline: false,
            withdrawn_request: self.find_withdrawn_request(),
            pending_count: (self.outbox.get_request_count() + self.iter_unreported_results().count()) as u32,
        }
    }

    /// Returns this account's final and spendable balance.
    pub fn get_balance(&self) -> Balance {
        let member = self.order.own_account.and_then(|id| self.report.members.get(&id));
        let read_archived = || self.store.get_archived_account(self.order.own_account?).ok().flatten();
        let final_balance =
            member.map(|member| member.balance).or_else(|| Some(read_archived()?.account.balance)).unwrap_or(0);
        let assigned = self.outbox.iter_operations(self.report.own_nonce).map(Operation::get_debit);
        let unassigned = self.outbox.iter_unassigned().map(|(_, client)| self.estimate_debit(&client.request));
        let unreported = self.iter_unreported_results().map(|view| self.get_unreported_debit(view));
        let pending_outgoing = assigned.chain(unassigned).chain(unreported).fold(0, Amount::saturating_add);
        let available = self.ledger.compute_spendable_funds(&self.key, final_balance);
        let is_unfetched = self.order.own_account.is_some() && self.find_own_account_state().is_none();
        let is_closed = self.is_account_closed() || self.is_cancelled_join() || self.ledger.is_dissolved();
        let can_pay = !is_unfetched && !self.is_archive() && !is_closed;
        let spendable = if can_pay { available.saturating_sub(pending_outgoing) } else { 0 };
        // A closed account can still be refunded, and a node whose radio is off does not hear of it.
        let is_current =
            self.is_current() && !is_unfetched && (self.ledger.is_dissolved() || !self.is_account_closed());
        let is_refreshing = self.lifecycle.phase == Phase::Left && self.is_radio_on() && !self.may_have_lost_vote();
        Balance { final_balance, pending_outgoing, spendable, is_current, is_refreshing }
    }

    /// Returns what a purchase can spend before it draws on tickets. It reopens an account that has left.
    pub fn get_purchase_funds(&self) -> Amount {
        let balance = self.get_balance();
        if self.is_archive() || self.ledger.is_dissolved() || !self.needs_rejoin() {
            return balance.spendable;
        }
        self.ledger.compute_spendable_funds(&self.key, balance.final_balance).saturating_sub(balance.pending_outgoing)
    }

    /// Returns the accounts that are not archived, by id.
    pub fn list_members(&self) -> Vec<MemberView> {
        self.report.members.values().cloned().collect()
    }

    /// Returns the length and Merkle root of the final, synced log.
    pub fn get_log_head(&self) -> LogHead {
        self.report.head
    }

    /// Returns the head that the log had at `length` entries.
    pub fn get_log_head_at(&self, length: u64) -> Result<LogHead> {
        let root = if length <= self.report.head.length { self.store.compute_log_root(length)? } else { None };
        Ok(LogHead { length, root: root.ok_or(Error::LogUnavailable { position: length.saturating_sub(1) })? })
    }

    /// Reads a page of the group's log. It stops before an entry that this node lacks, and fails with
    /// [`Error::LogUnavailable`] or [`Error::LogDiscarded`] if it starts at one.
    pub fn read_log(&self, query: PageQuery) -> Result<EntryPage> {
        let positions = self.select_positions(query, self.replication.get_log_gaps())?;
        let cursor = if query.is_descending { positions.end } else { positions.start };
        let limit = (positions.end - positions.start).min(query.limit as u64) as usize;
        let records = self.store.read_log(cursor, get_direction(query), limit)?;
        if records.is_empty() && limit > 0 {
            // A discard that failed has recorded no gap.
            return Err(self.create_gap_error(cursor - u64::from(query.is_descending)));
        }
        self.build_page(query, records)
    }

    /// Like [`Self::read_log`], for the final entries that involve this account. It never skips one.
    pub fn read_history(&self, query: PageQuery) -> Result<EntryPage> {
        let positions = self.select_positions(query, self.replication.get_history_gaps())?;
        self.build_page(query, self.store.read_own_records(positions, get_direction(query), query.limit)?)
    }

    /// Returns the first position at which an entry that involves this account may not be fetched yet.
    pub fn find_history_gap(&self) -> Option<Position> {
        self.replication
            .get_history_gaps()
            .first()
            .map(|gap| gap.start)
            .filter(|&start| start < self.report.head.length)
    }

    /// Returns the first position that awaits backfill or was discarded.
    pub fn find_log_gap(&self) -> Option<Position> {
        self.replication.get_log_gaps().first().map(|gap| gap.start)
    }

    pub(super) fn build_page(&self, query: PageQuery, records: Vec<(Position, LogRecord)>) -> Result<EntryPage> {
        let mut page =
            EntryPage { entries: Vec::new(), next_cursor: query.cursor, is_current: self.get_balance().is_current };
        let mut labels = self.store.read_labels(&records.iter().map(|(position, _)| *position).collect::<Vec<_>>())?;
        for (position, record) in records.iter().filter(|(position, _)| *position < self.report.head.length) {
            let submission_id = labels.remove(position).and_then(|label| label.try_into().ok());
            page.entries.push(self.build_entry_view(*position, record, submission_id)?);
            page.next_cursor = position + u64::from(!query.is_descending);
        }
        Ok(page)
    }

    /// Returns up to `limit` of the newest events that this node holds, oldest first.
    pub fn list_recent_events(&self, limit: usize) -> Vec<EventView> {
        let ordered = &self.order.recently_ordered;
        let ordered_hashes: BTreeSet<_> = ordered.iter().map(|event| event.hash()).collect();
        let unordered = self.consensus.iter_live_events().filter(|event| !ordered_hashes.contains(&event.hash()));
        let events: Vec<_> =
            ordered.iter().map(|event| (event, true)).chain(unordered.map(|event| (event, false))).collect();
        let newest = &events[events.len().saturating_sub(limit)..];
        newest.iter().map(|(event, is_ordered)| build_event_view(&self.ledger, event, *is_ordered)).collect()
    }

    /// Returns the counters and gauges of all layers.
    pub fn get_metrics(&self) -> Metrics {
        let mut counters = BTreeMap::new();
        flatten_counters("engine", &json!(self.counters), &mut counters);
        flatten_counters("link", &json!(self.link.get_statistics()), &mut counters);
        flatten_counters("gossip", &json!(self.gossip.get_statistics()), &mut counters);
        let slots = self.consensus.statistics();
        let slots = json!({
            "unanimous": slots.unanimous_slot_count,
            "certified": slots.certified_slot_count,
            "passed": slots.passed_slot_count,
            "voted": slots.voted_slot_count,
        });
        flatten_counters("consensus_slots", &slots, &mut counters);
        flatten_counters("catch_up", &json!(self.catch_up.get_statistics()), &mut counters);
        let gauges = [
            ("live_events", self.consensus.get_live_event_count() as u64),
            ("tracked_voters", self.gossip.count_tracked_voters() as u64),
            ("pending_submissions", self.outbox.get_request_count() as u64),
            ("period_ms", self.gossip.get_period().as_millis() as u64),
            ("round_trip_ms", self.gossip.get_round_trip().as_millis() as u64),
            ("channel_bytes_per_s", self.link.get_channel_estimate().bytes_per_s as u64),
        ];
        Metrics { counters, gauges: gauges.into_iter().map(|(name, value)| (name.to_owned(), value)).collect() }
    }
}

pub(super) fn get_direction(query: PageQuery) -> Direction {
    if query.is_descending { Direction::Descending } else { Direction::Ascending }
}

fn build_event_view(ledger: &Ledger, event: &Event, is_ordered: bool) -> EventView {
    let body = event.body();
    let creator = ledger.roster().find_voter(body.id.voter).and_then(|voter| ledger.get_account(voter.account));
    EventView {
        name: creator.map(|account| account.name.to_string()).unwrap_or_default(),
        voter: body.id.voter.0,
        sequence: body.id.sequence,
        parents: body.parents.iter().map(|parent| [parent.id.voter.0, parent.id.sequence]).collect(),
        entry_count: body.payload.items.iter().map(Item::count_entries).sum::<usize>() as u32,
        is_ordered,
    }
}

/// Adds each integer in `value` to `counters`, named by `prefix` and the path of field names that leads to it.
fn flatten_counters(prefix: &str, value: &Value, counters: &mut BTreeMap<String, u64>) {
    counters.extend(value.as_u64().map(|count| (prefix.to_owned(), count)));
    for (name, field) in value.as_object().into_iter().flatten() {
        flatten_counters(&format!("{prefix}_{name}"), field, counters);
    }
}
