//! The range of the group's clock, and the alignment of its voters.

use huddle_ledger::testing::{TestGroup, create_genesis, derive_key};
use huddle_types::{AccountId, Event, Genesis, GroupVersion};

/// Returns the seconds that the clock counts in a minute, after several jumps of 57 years.
fn measure_minute_after_jumps(genesis: Genesis) -> u32 {
    let mut group = TestGroup::new(genesis);
    for interval_ms in [1_800_000_000_000, 60_000].repeat(5) {
        group.block_interval_ms = interval_ms;
        group.run_block();
    }
    let start_s = group.ledger.get_block_clock_s();
    group.run_block();
    group.ledger.get_block_clock_s() - start_s
}

#[test]
fn clock_runs_after_jumps_that_exceed_its_range() {
    assert_eq!(measure_minute_after_jumps(create_genesis(0)), 60);
}

/// A voter's node therefore ignores a reset of its wall clock in such a group.
#[test]
fn version_3_clock_saturates_as_in_its_release() {
    assert_eq!(measure_minute_after_jumps(Genesis { version: GroupVersion::V3, ..create_genesis(0) }), 0);
}

/// Orders one event of each of four voters, whose clocks are `leads_s` ahead of the test's. Each cites the others' last
/// events if `is_citing`.
fn run_skewed_block(group: &mut TestGroup, leads_s: [u64; 4], is_citing: bool) {
    let events = [0, 1, 2, 3].map(|account| group.sign_event(AccountId(account), Vec::new()));
    for (event, lead_s) in events.iter().zip(leads_s) {
        let mut body = event.body().clone();
        body.timestamp_ms += 1000 * lead_s;
        if is_citing {
            body.parents = events.iter().flat_map(|event| event.body().parents.clone()).collect();
        }
        let account = group.ledger.roster().find_voter(body.id.voter).unwrap().account;
        group.execute_event(Event::sign(group.ledger.group(), body, &derive_key(account)));
    }
    group.ledger.finish_block(group.ledger.ordering().clone());
}

fn get_time_ms(group: &TestGroup) -> u64 {
    group.sign_event(AccountId(0), Vec::new()).body().timestamp_ms
}

fn read_clock_leads_s(group: &TestGroup, leads_s: [u64; 4]) -> [i64; 4] {
    let read_clock_s = |index: usize| {
        group.ledger.get_voter_clock_s(AccountId(index as u32), get_time_ms(group) + 1000 * leads_s[index])
    };
    std::array::from_fn(|index| read_clock_s(index) - i64::from(group.ledger.get_block_clock_s()))
}

/// Bug 1020: each voter in turn was taken for one whose clock had jumped, and the group's clock lost the outage.
#[test]
fn first_events_after_an_outage_set_no_clock_back() {
    let mut group = TestGroup::with_voters(create_genesis(0), 4);
    run_skewed_block(&mut group, [0; 4], true);
    let start_s = group.ledger.get_block_clock_s();
    for leads_s in [[90, 0, 0, 0], [90, 90, 0, 0], [90; 4]] {
        run_skewed_block(&mut group, leads_s, false);
        assert!(group.ledger.get_voter_clock_s(AccountId(0), get_time_ms(&group) + 90_000) >= i64::from(start_s) + 90);
    }
    assert_eq!((group.ledger.get_block_clock_s(), read_clock_leads_s(&group, [90; 4])), (start_s + 90, [0; 4]));
}

#[test]
fn voter_whose_clock_jumps_ahead_is_aligned_once_a_later_event_disagrees() {
    let mut group = TestGroup::with_voters(create_genesis(0), 4);
    (0..2).for_each(|_| run_skewed_block(&mut group, [90, 0, 0, 0], true));
    assert_eq!(read_clock_leads_s(&group, [90, 0, 0, 0]), [0; 4]);
}

/// Orders one event of each of `accounts`, whose clocks are `lead_s` ahead of the test's, and records the frontier.
fn run_partial_block(group: &mut TestGroup, accounts: &[u32], lead_s: u64, is_citing: bool) {
    let last_events =
        [0, 1, 2, 3].map(|account| group.sign_event(AccountId(account), Vec::new()).body().parents.clone());
    let mut ordering = group.ledger.ordering().clone();
    for account in accounts.iter().copied().map(AccountId) {
        let mut body = group.sign_event(account, Vec::new()).body().clone();
        body.timestamp_ms += 1000 * lead_s;
        if is_citing {
            body.parents = last_events.concat();
        }
        ordering.frontier.insert(body.id.voter, body.id.sequence);
        group.execute_event(Event::sign(group.ledger.group(), body, &derive_key(account)));
    }
    group.ledger.finish_block(ordering);
}

/// Bug 1160: a voter whose event had waited for the end of an outage was taken for one whose clock was set back.
#[test]
fn voter_that_is_behind_is_aligned_only_once_it_cites_the_ordered_events() {
    for is_citing in [false, true] {
        let mut group = TestGroup::with_voters(create_genesis(0), 4);
        run_partial_block(&mut group, &[0, 1, 2, 3], 0, true);
        run_partial_block(&mut group, &[0, 1], 90, true);
        run_partial_block(&mut group, &[2, 3], 0, is_citing);
        let expected_lead_s = if is_citing { 90 } else { 0 };
        assert_eq!(read_clock_leads_s(&group, [90; 4]), [0, 0, expected_lead_s, expected_lead_s]);
    }
}
