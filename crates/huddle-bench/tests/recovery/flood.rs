//! A third of the voters flood the channel, so that every round needs every honest voter.

use huddle_bench::scenario::Scenario;
use huddle_bench::sim::create_driver;

use crate::TestGroup;

const SCENARIO: &str = "
    name = 'test'
    duration_s = 40
    drain_s = 30
    group.members = 40
    byzantine = [{ behavior = 'valid_flood', count = 12, at_s = 2 }, { behavior = 'equivocate', at_s = 8 }]
";

#[test]
fn a_flood_neither_stalls_the_group_nor_hides_a_fork() {
    let report = create_driver(&Scenario::parse(SCENARIO, &[]).unwrap()).unwrap().run_scenario().unwrap();
    let findings = &report.findings;
    assert!(report.is_clean() && findings.transfers.pending == 0 && findings.exposed_count == 1, "{report}");
}

/// Returns how many members send at least 1 kB of symbols in the 8 s after a newcomer starts among `flooder_count` flooders.
fn count_stream_senders(flooder_count: usize) -> usize {
    let text = format!(
        "name = 'test'\nduration_s = 100\ngroup.members = 30\nradio.bitrate_bps = 500000\nload.transfers_per_s = 50\n\
         byzantine = [{{ behavior = 'valid_flood', count = {flooder_count} }}]"
    );
    let mut group = TestGroup(create_driver(&Scenario::parse(&text, &[]).unwrap()).unwrap());
    group.0.form_groups().unwrap();
    group.run_for(15.0);
    let list_sent_bytes =
        |group: &TestGroup| Vec::from_iter((0..30).map(|node| group.get_counter(node, "link_sent_urgent_bytes")));
    let initial_bytes = list_sent_bytes(&group);
    group.0.groups_mut()[0].add_newcomer();
    group.run_for(8.0);
    assert!(group.get_status(30).voter_count > 0, "the newcomer has no checkpoint");
    list_sent_bytes(&group).into_iter().zip(initial_bytes).filter(|&(sent, initial)| sent >= initial + 1000).count()
}

#[test]
fn several_voters_send_a_checkpoint_together_only_during_a_flood() {
    let sender_counts = [0, 4].map(count_stream_senders);
    assert!(sender_counts[0] <= 3 && sender_counts[1] >= 6, "sender_counts is {sender_counts:?}");
}
