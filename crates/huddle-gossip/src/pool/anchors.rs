//! Anchors: what a node that starts from a checkpoint needs of the last ordered events to expand the next ones.
//!
//! Anchors are not authenticated. A wrong one only makes a signature check fail, and the node then requests that event
//! with whole hashes.

use std::collections::BTreeSet;

use huddle_types::{EventId, Frontier, Hash, MAX_VOTERS, Sequence, TimestampMs, VoterId, codec};
use serde::{Deserialize, Serialize};

use super::table::{Record, Table, VectorClock};
use crate::wire::{EpochTable, Reader, WireError, Writer};

const MAX_DEPTH: usize = 16;

/// Returns how many ordered events per voter are normally described. A small group has more in flight.
fn get_max_depth(voter_count: usize) -> usize {
    (96 / voter_count.max(1)).clamp(3, MAX_DEPTH)
}

#[derive(Serialize, Deserialize)]
struct Anchors {
    epochs: EpochTable,
    /// The last ordered sequence of each voter, retired ones included.
    tips: Vec<EventId>,
    events: Vec<(EventId, Hash, TimestampMs)>,
    /// For each event and each tip, how far the event's ancestry is below that tip, in gamma codes.
    clocks: Vec<u8>,
}

impl Table {
    pub fn export_anchors(&self, frontier: &Frontier) -> Vec<u8> {
        let mut epochs = EpochTable::default();
        let mut tips = frontier.clone();
        for (epoch, voters) in self.epochs.iter().filter(|&(epoch, _)| self.epoch.checked_sub(1) == Some(epoch)) {
            epochs.insert(epoch, voters.to_vec());
            for &voter in voters {
                tips.entry(voter).or_insert(self.get_chain(voter).map_or(0, |chain| chain.latest));
            }
        }
        let tips: Vec<EventId> = tips.into_iter().map(|(voter, sequence)| EventId { voter, sequence }).collect();
        let mut events = Vec::new();
        let mut clocks = Writer::new();
        for id in self.list_anchors(&tips) {
            let Some(record) = self.get_records(id).first() else { continue };
            events.push((id, record.hash, record.timestamp_ms));
            for tip in &tips {
                clocks.write_gamma(tip.sequence.saturating_sub(self.get_next_sequence(Some(record), tip.voter) - 1));
            }
        }
        codec::encode(&Anchors { epochs, tips, events, clocks: clocks.finish() })
    }

    /// Lists the ordered events that the held events above `tips` cite, and those that later events may cite.
    fn list_anchors(&self, tips: &[EventId]) -> BTreeSet<EventId> {
        let is_ordered = |id: &EventId| {
            tips.binary_search_by_key(&id.voter, |tip| tip.voter).is_ok_and(|index| id.sequence <= tips[index].sequence)
        };
        let mut anchors = BTreeSet::new();
        let mut latest_records = Vec::new();
        for &EventId { voter, sequence } in tips {
            let complete = self.get_chain(voter).map_or(0, |chain| chain.complete).max(sequence);
            let records = (sequence..complete).flat_map(|last| self.get_records(EventId { voter, sequence: last + 1 }));
            let parents = records.filter_map(|record| record.event.as_ref()).flat_map(|event| &event.body().parents);
            anchors.extend(parents.map(|parent| parent.id).filter(is_ordered));
            let latest = self.get_records(EventId { voter, sequence: complete }).first();
            latest_records.extend(latest.map(|record| (record, complete > sequence)));
        }
        // While most voters have unordered events, one that has none is probably gone, and would triple the anchors.
        if 2 * latest_records.iter().filter(|(_, is_live)| *is_live).count() > latest_records.len() {
            latest_records.retain(|(_, is_live)| *is_live);
        }
        let latest_records = Vec::from_iter(latest_records.into_iter().map(|(record, _)| record));
        anchors.extend(tips.iter().flat_map(|&tip| self.list_citable_events(tip, &latest_records)));
        // One voter that cites old events would otherwise multiply their number.
        let get_depth =
            |id: &EventId| tips.iter().find(|tip| tip.voter == id.voter).map(|tip| tip.sequence - id.sequence);
        let mut anchors = Vec::from_iter(anchors);
        anchors.sort_by_cached_key(get_depth);
        anchors.into_iter().take(tips.len() * (1 + get_max_depth(tips.len()))).collect()
    }

    /// Lists `tip` and the events below it that one of the voters' `latest_records` does not descend from.
    fn list_citable_events(&self, tip: EventId, latest_records: &[&Record]) -> impl Iterator<Item = EventId> + use<> {
        let uncited = latest_records.iter().map(|record| self.get_next_sequence(Some(record), tip.voter));
        let max_depth = get_max_depth(latest_records.len()) as Sequence;
        let recent = uncited.filter(|sequence| sequence.saturating_add(max_depth) > tip.sequence);
        let first = recent.fold(tip.sequence, Sequence::min);
        (first..=tip.sequence).map(move |sequence| EventId { voter: tip.voter, sequence })
    }

    /// Loads `bytes` into a table that holds only the checkpoint's roster and `frontier`.
    pub fn import_anchors(&mut self, bytes: &[u8], frontier: &Frontier) -> Result<(), WireError> {
        let anchors: Anchors = codec::decode(bytes)?;
        if anchors.tips.len() > 2 * MAX_VOTERS || anchors.events.len() > 2 * MAX_VOTERS * MAX_DEPTH {
            return Err(WireError::Malformed);
        }
        // A voter of an earlier epoch that is not in the roster counts as retired, so it must not be a future voter.
        let last_voter = self.get_voters().last().copied().unwrap_or_default();
        let is_roster = |voters: &[VoterId]| (1..=MAX_VOTERS).contains(&voters.len()) && voters.is_sorted();
        for (epoch, voters) in anchors.epochs.iter() {
            if self.epoch.checked_sub(1) == Some(epoch) && is_roster(voters) && voters.last() <= Some(&last_voter) {
                self.add_epoch(epoch, voters.to_vec());
            }
        }
        let mut clocks = Reader::new(&anchors.clocks);
        for (id, hash, timestamp_ms) in anchors.events {
            let mut clock = VectorClock::default();
            for tip in &anchors.tips {
                let sequence = tip.sequence.saturating_sub(clocks.read_gamma()?);
                if let Some(chain) = self.get_chain(tip.voter) {
                    clock.raise(chain.column, sequence);
                }
            }
            if frontier.get(&id.voter).is_none_or(|&ordered| id.sequence <= ordered) {
                self.insert_record(id, Record { hash, timestamp_ms, clock, event: None, compact: None, index: 0 });
            }
        }
        Ok(())
    }
}
