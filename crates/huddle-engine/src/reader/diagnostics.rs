//! Describes the latest events and the counters of all layers.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use huddle_catchup::CatchUp;
use huddle_consensus::Consensus;
use huddle_gossip::Gossip;
use huddle_ledger::Ledger;
use huddle_link::Link;
use huddle_types::{Event, Item};
use serde_json::{Value, json};

use crate::{EventView, Metrics};

pub(crate) fn list_recent_events(
    ledger: &Ledger,
    consensus: &Consensus,
    ordered: &VecDeque<Arc<Event>>,
    limit: usize,
) -> Vec<EventView> {
    let ordered_hashes: BTreeSet<_> = ordered.iter().map(|event| event.hash()).collect();
    let unordered = consensus.iter_live_events().filter(|event| !ordered_hashes.contains(&event.hash()));
    let events: Vec<_> =
        ordered.iter().map(|event| (event, true)).chain(unordered.map(|event| (event, false))).collect();
    let newest = &events[events.len().saturating_sub(limit)..];
    newest.iter().map(|(event, is_ordered)| build_event_view(ledger, event, *is_ordered)).collect()
}

pub(crate) fn collect_metrics(
    engine_counters: &BTreeMap<&'static str, u64>,
    link: &Link,
    gossip: &Gossip,
    consensus: &Consensus,
    catch_up: &CatchUp,
    pending_count: usize,
) -> Metrics {
    let mut counters = BTreeMap::new();
    flatten_counters("engine", &json!(engine_counters), &mut counters);
    flatten_counters("link", &json!(link.get_statistics()), &mut counters);
    flatten_counters("gossip", &json!(gossip.get_statistics()), &mut counters);
    let slots = consensus.statistics();
    let slots = json!({
        "unanimous": slots.unanimous_slot_count,
        "certified": slots.certified_slot_count,
        "passed": slots.passed_slot_count,
        "voted": slots.voted_slot_count,
    });
    flatten_counters("consensus_slots", &slots, &mut counters);
    flatten_counters("catch_up", &json!(catch_up.get_statistics()), &mut counters);
    let gauges = [
        ("live_events", consensus.get_live_event_count() as u64),
        ("tracked_voters", gossip.count_tracked_voters() as u64),
        ("pending_submissions", pending_count as u64),
        ("period_ms", gossip.get_period().as_millis() as u64),
        ("round_trip_ms", gossip.get_round_trip().as_millis() as u64),
        ("channel_bytes_per_s", link.get_channel_estimate().bytes_per_s as u64),
    ];
    Metrics { counters, gauges: gauges.into_iter().map(|(name, value)| (name.to_owned(), value)).collect() }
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
