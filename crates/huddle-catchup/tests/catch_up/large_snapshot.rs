//! Snapshots that take longer than an attempt, or exceed a blob: bugs 2412 and 2413.

use huddle_catchup::Message;
use huddle_catchup::wire::Subject;
use huddle_ledger::testing::{TestGroup, issue_ticket};
use huddle_link::blob::{BlobTag, MAX_BLOB_BYTES};
use huddle_radio::RadioConfig;
use huddle_store::testing::{create_group, pay_accounts};
use huddle_types::{AccountId, Item};

use crate::network::{Network, Node};

const VOTER_COUNT: usize = 4;
const NEWCOMER: AccountId = AccountId(1000);

/// Returns a group in which the accounts hold 200 signed ranges of each of `ticket_count` tickets, which take 14 kB.
fn create_full_group(ticket_count: u64) -> TestGroup {
    add_signed_ranges(create_group(VOTER_COUNT), ticket_count)
}

fn add_signed_ranges(mut group: TestGroup, ticket_count: u64) -> TestGroup {
    let mut account = AccountId(0);
    for index in 0..ticket_count {
        let ticket = issue_ticket(index, 1000);
        if index % 10 == 0 {
            account = group.join_by_ticket(&ticket).unwrap();
        }
        (0..400).step_by(2).for_each(|start| group.pay_from_ticket(account, &ticket, start..start + 1, 1).unwrap());
    }
    group.certify_checkpoint();
    group
}

fn get_snapshot_bytes(network: &Network) -> u64 {
    network.groups[0].snapshots.last().unwrap().bytes.len() as u64
}

fn sum_urgent_bytes(network: &Network) -> u64 {
    network.nodes.iter().map(|node| node.link.get_statistics().sent_urgent_bytes).sum()
}

fn count_offline_nodes(network: &Network) -> usize {
    network.nodes.iter().filter(|node| !node.is_online).count()
}

/// Runs until node `index` follows the group, which pays and starts a checkpoint every second.
fn wait_for_checkpoint(
    network: &mut Network,
    index: usize,
    timeout_s: u64,
    mut inject_fault: impl FnMut(&mut Network),
) {
    for _ in 0..timeout_s {
        if network.nodes[index].is_following {
            return;
        }
        pay_accounts(&mut network.groups[0], 0, 1..VOTER_COUNT as u32);
        network.groups[0].carry_item(Item::RequestCheckpoint);
        inject_fault(network);
        network.run_for(1.0);
    }
    panic!("node {index} has no checkpoint after {timeout_s} s and {} bytes", sum_urgent_bytes(network));
}

#[test]
fn snapshot_above_the_blob_limit_arrives_once_although_checkpoints_and_servers_change() {
    let mut network = Network::new(create_full_group(100), 0);
    let snapshot_bytes = get_snapshot_bytes(&network);
    assert!(snapshot_bytes > 5 * MAX_BLOB_BYTES as u64 / 4, "{snapshot_bytes} bytes");
    let newcomer = network.add_newcomer(NEWCOMER);
    network.start_catch_up(&[newcomer]);
    wait_for_checkpoint(&mut network, newcomer, 60, |network| {
        // The two lowest ranks leave in turn.
        let is_due = |node: &Node| node.is_online && node.link.get_statistics().sent_urgent_bytes > snapshot_bytes / 3;
        if let Some(index) = network.nodes.iter().position(is_due).filter(|_| count_offline_nodes(network) < 2) {
            network.disconnect_node(index);
        }
    });
    assert_eq!(count_offline_nodes(&network), 2);
    let sent_bytes = sum_urgent_bytes(&network);
    assert!(sent_bytes < 2 * snapshot_bytes, "{sent_bytes} bytes for a snapshot of {snapshot_bytes}");
}

#[test]
fn returner_fetches_only_the_parts_that_changed() {
    const RETURNER: usize = 3;
    let mut network = Network::new(create_full_group(30), 0);
    network.run_for(0.1);
    network.disconnect_node(RETURNER);
    pay_accounts(&mut network.groups[0], 0, [1; 2000]);
    (0..3).for_each(|_| _ = network.groups[0].certify_checkpoint());
    network.start_catch_up(&[RETURNER]);
    wait_for_checkpoint(&mut network, RETURNER, 10, |_| {});
    assert!(sum_urgent_bytes(&network) < get_snapshot_bytes(&network) / 4, "{} bytes", sum_urgent_bytes(&network));
}

#[test]
fn restarted_sync_keeps_its_parts() {
    let mut network = Network::new(create_full_group(30), 0);
    let newcomer = network.add_newcomer(NEWCOMER);
    network.start_catch_up(&[newcomer]);
    wait_for_checkpoint(&mut network, newcomer, 40, |network| {
        network.nodes[newcomer].catch_up.stop();
        network.nodes[newcomer].catch_up.start(network.now);
    });
}

/// Release 0.5.0 sends no marker, and a server of that release ignores it.
#[test]
fn member_that_announces_no_base_gets_the_whole_snapshot() {
    let mut network = Network::new(create_full_group(11), 0);
    assert!(get_snapshot_bytes(&network) > 128 * 1024);
    let newcomer = network.add_newcomer(NEWCOMER);
    network.nodes[newcomer].alter_message = Box::new(|message| {
        if let Message::Request(request) = message
            && let Some(Subject::Sync(state)) = &mut request.subject
            && state.chunk_tags.contains(&BlobTag::compute(b"huddle/base"))
        {
            assert_eq!(state.chunk_tags.pop(), Some(BlobTag::compute(b"huddle/base")), "an index arrived");
        }
    });
    network.start_catch_up(&[newcomer]);
    network.run_until(15, |network| network.nodes[newcomer].is_following);
}

/// The only voter ignores the marker, as release 0.5.0 does, so it offers a snapshot that it cannot send.
#[test]
#[should_panic(expected = "bug 3260")]
fn follower_serves_a_large_snapshot_that_the_only_voter_cannot_send() {
    const TIMEOUT_S: u32 = 60;
    // A follower that misses the voter's offer makes its own, and the newcomer can then name it.
    let config = RadioConfig { loss: 0.0, ..RadioConfig::default() };
    let mut network = Network::with_radio(add_signed_ranges(create_group(1), 80), config, 0);
    assert!(get_snapshot_bytes(&network) > MAX_BLOB_BYTES as u64, "{} bytes", get_snapshot_bytes(&network));
    network.add_follower(AccountId(1));
    network.nodes[0].alter_message = Box::new(|message| {
        if let Message::Request(request) = message
            && let Some(Subject::Sync(state)) = &mut request.subject
        {
            state.chunk_tags.retain(|tag| *tag != BlobTag::compute(b"huddle/base"));
        }
    });
    let [has_joined_without_voter, has_joined] = [false, true].map(|is_voter_online| {
        network.nodes[0].is_online = is_voter_online;
        let newcomer = network.add_newcomer(AccountId(NEWCOMER.0 + u32::from(is_voter_online)));
        network.start_catch_up(&[newcomer]);
        let has_joined = (0..TIMEOUT_S).any(|_| {
            network.run_for(1.0);
            network.nodes[newcomer].is_following
        });
        network.disconnect_node(newcomer);
        has_joined
    });
    assert!(has_joined_without_voter, "the follower alone has sent no snapshot in {TIMEOUT_S} s");
    assert!(has_joined, "bug 3260: the newcomer has no checkpoint after {TIMEOUT_S} s");
}
