use std::collections::VecDeque;

use super::*;

fn get_address(index: usize) -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], index as u16))
}

/// Peer tables on a lossless network in virtual time. The port of a table's address is its index.
struct Cluster {
    now: Instant,
    tables: Vec<PeerTable>,
    /// Tables below this index are cut off from the others.
    partition_index: usize,
}

impl Cluster {
    /// Every table starts with the address of table 0.
    fn new(table_count: usize) -> Self {
        let now = Instant::now();
        let mut tables: Vec<_> = (0..table_count).map(|_| PeerTable::new(now)).collect();
        tables.iter_mut().for_each(|table| table.add_address(get_address(0), None));
        Self { now, tables, partition_index: 0 }
    }

    fn advance_time(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.now += PROBE_INTERVAL;
            self.tables.iter_mut().for_each(|table| table.handle_tick(self.now));
            let mut senders: VecDeque<_> = (0..self.tables.len()).collect();
            while let Some(sender) = senders.pop_front() {
                for (address, message) in self.tables[sender].take_messages() {
                    let receiver = usize::from(address.port());
                    if (sender < self.partition_index) == (receiver < self.partition_index) {
                        self.tables[receiver].handle_message(self.now, get_address(sender), message);
                        senders.push_back(receiver);
                    }
                }
            }
        }
    }

    fn count_links(&self) -> Vec<usize> {
        self.tables.iter().map(|table| table.list_links().count()).collect()
    }
}

/// Answers the table's probe of address 1 with `peers`.
fn answer_probe(table: &mut PeerTable, now: Instant, peers: Vec<SocketAddr>) {
    let cookie = table.peers[&get_address(1)].cookie;
    table.handle_message(now, get_address(1), Message::Reply { cookie, peers });
}

#[test]
fn one_address_leads_to_every_other_member() {
    let mut cluster = Cluster::new(80);
    cluster.advance_time(Duration::from_secs(3));
    assert_eq!(cluster.count_links(), [79; 80]);
}

#[test]
fn links_expire_in_a_long_partition_and_return_after_it() {
    let mut cluster = Cluster::new(20);
    cluster.advance_time(Duration::from_secs(3));
    cluster.partition_index = 10;
    cluster.advance_time(Duration::from_secs(600));
    assert_eq!(cluster.count_links(), [9; 20]);
    cluster.partition_index = 0;
    cluster.advance_time(Duration::from_secs(3));
    assert_eq!(cluster.count_links(), [19; 20]);
}

#[test]
fn listed_address_that_never_answers_gets_a_few_probes_and_is_forgotten() {
    let now = Instant::now();
    let mut table = PeerTable::new(now);
    table.add_address(get_address(1), None);
    answer_probe(&mut table, now, vec![get_address(2)]);
    (1..100).for_each(|tick| table.handle_tick(now + PROBE_INTERVAL * tick));
    let probe_count = table.take_messages().iter().filter(|(address, _)| *address == get_address(2)).count();
    assert_eq!(probe_count, usize::from(PROBE_COUNT));
    assert_eq!(table.poll_cache_update(), Some(vec![get_address(1)]));
}

#[test]
fn reply_links_only_the_probed_address_with_the_right_cookie() {
    let now = Instant::now();
    let mut table = PeerTable::new(now);
    table.add_address(get_address(1), None);
    let cookie = table.peers[&get_address(1)].cookie;
    table.handle_message(now, get_address(1), Message::Reply { cookie: !cookie, peers: Vec::new() });
    table.handle_message(now, get_address(2), Message::Reply { cookie, peers: Vec::new() });
    assert_eq!(table.list_links().count(), 0);
    answer_probe(&mut table, now, Vec::new());
    assert_eq!(table.list_links().count(), 1);
}

#[test]
fn table_size_is_bounded_per_referrer_and_in_total() {
    let now = Instant::now();
    let mut table = PeerTable::new(now);
    table.add_address(get_address(1), None);
    for first in (100..1000).step_by(MAX_LISTED_PEERS) {
        answer_probe(&mut table, now, (first..first + MAX_LISTED_PEERS).map(get_address).collect());
    }
    assert_eq!(table.peers.len(), 1 + MAX_REFERRALS_PER_PEER);
    for index in 2000..3000 {
        table.handle_message(now, get_address(index), Message::Probe { instance: 0, cookie: 0 });
    }
    assert_eq!((table.peers.len(), table.list_links().count()), (MAX_PEERS, 1));
}

fn take_probed_addresses(table: &mut PeerTable) -> Vec<SocketAddr> {
    let probes = table.take_messages().into_iter().filter(|(_, message)| matches!(message, Message::Probe { .. }));
    probes.map(|(address, _)| address).collect()
}

/// Answers the queued probes of address `index`, and drops all other messages.
fn answer_queued_probes(table: &mut PeerTable, now: Instant, index: usize) {
    for (address, message) in table.take_messages() {
        if let (true, Message::Probe { cookie, .. }) = (address == get_address(index), message) {
            table.handle_message(now, address, Message::Reply { cookie, peers: Vec::new() });
        }
    }
}

/// Makes address `index` complete a handshake and send a frame.
fn connect_peer(table: &mut PeerTable, now: Instant, index: usize) {
    table.handle_message(now, get_address(index), Message::Probe { instance: 0, cookie: 0 });
    answer_queued_probes(table, now, index);
    table.record_frame(now, get_address(index));
}

/// Advances `now` by `duration_s` with no answers, and returns the address of each probe.
fn collect_probes(table: &mut PeerTable, now: &mut Instant, duration_s: u64) -> Vec<SocketAddr> {
    let end = *now + Duration::from_secs(duration_s);
    while *now < end {
        *now += PROBE_INTERVAL;
        table.handle_tick(*now);
    }
    take_probed_addresses(table)
}

fn is_linked(table: &PeerTable, index: usize) -> bool {
    table.list_links().any(|address| address == get_address(index))
}

/// Returns a table to which customers have connected from address 2 on, while a voter at address 1 kept sending frames.
fn create_stall_table(customer_count: usize) -> (PeerTable, Instant) {
    let mut now = Instant::now();
    let mut table = PeerTable::new(now);
    for index in 1..customer_count + 2 {
        now += Duration::from_millis(1);
        connect_peer(&mut table, now, index);
        assert!(is_linked(&table, index) && is_linked(&table, 1), "address {index} or the voter is not linked");
        table.record_frame(now, get_address(1));
    }
    (table, now)
}

#[test]
fn new_peer_replaces_the_link_that_has_sent_no_frame_for_longest() {
    let (table, _) = create_stall_table(1000);
    assert_eq!((table.peers.len(), table.list_links().count()), (MAX_PEERS, MAX_LINKS));
    assert!((1003 - MAX_LINKS..1002).all(|index| is_linked(&table, index)));
}

#[test]
fn frame_from_a_replaced_link_restarts_its_handshake_once() {
    let (mut table, mut now) = create_stall_table(300);
    table.record_frame(now, get_address(2));
    assert!(!is_linked(&table, 2));
    answer_queued_probes(&mut table, now, 2);
    assert!(is_linked(&table, 2));

    table.record_frame(now, get_address(3));
    collect_probes(&mut table, &mut now, 5);
    table.record_frame(now, get_address(3));
    assert_eq!(take_probed_addresses(&mut table), []);
}

#[test]
fn replayed_probes_and_referrals_replace_no_link() {
    let (mut table, now) = create_stall_table(300);
    let links = Vec::from_iter(table.list_links());
    answer_probe(&mut table, now, vec![get_address(2), get_address(5000)]);
    assert_eq!(take_probed_addresses(&mut table), []);
    for index in 2000..3000 {
        table.handle_message(now, get_address(index), Message::Probe { instance: 0, cookie: 0 });
        table.record_frame(now, get_address(index));
    }
    assert_eq!(Vec::from_iter(table.list_links()), links);
}

#[test]
fn reply_lists_an_active_voter_among_idle_customers() {
    let (table, _) = create_stall_table(300);
    for index in 2..100 {
        let referrals = BTreeSet::from_iter(table.select_referrals(get_address(index)));
        assert!(referrals.len() == MAX_LISTED_PEERS && referrals.contains(&get_address(1)), "{referrals:?}");
    }
}

#[test]
fn full_cache_leaves_room_for_an_invite_and_a_new_peer() {
    let now = Instant::now();
    let mut table = PeerTable::new(now);
    let invite_addresses = [1, 2, 3, 4].map(get_address);
    (100..100 + MAX_PEERS)
        .map(get_address)
        .chain(invite_addresses)
        .for_each(|address| table.add_address(address, None));
    assert!(table.poll_cache_update().unwrap().ends_with(&invite_addresses));
    connect_peer(&mut table, now, 5);
    assert!(is_linked(&table, 5));
}

#[test]
fn departed_peers_do_not_delay_probes_of_the_last_lost_link() {
    let (mut table, mut now) = create_stall_table(200);
    collect_probes(&mut table, &mut now, 40);
    for _ in 0..100 {
        let probes = collect_probes(&mut table, &mut now, 4);
        assert!(probes.contains(&get_address(1)) && probes.len() <= 9, "{probes:?}");
    }
}

#[test]
fn stalled_group_probes_every_dormant_address_with_a_bounded_backoff() {
    let (mut table, mut now) = create_stall_table(200);
    collect_probes(&mut table, &mut now, 40);
    table.set_stalled(true);
    for (delay_s, sweep_s) in [(0, 8), (61, 8), (3600, 64)] {
        collect_probes(&mut table, &mut now, delay_s);
        let probes = collect_probes(&mut table, &mut now, sweep_s);
        assert!(probes.len() <= 201 + 2 * sweep_s as usize);
        assert_eq!(BTreeSet::from_iter(probes).len(), 201);
    }
    table.set_stalled(false);
    assert!(collect_probes(&mut table, &mut now, 64).len() <= 128);
}

#[test]
fn stalled_group_broadcasts_long_after_a_network_change() {
    let now = Instant::now();
    let mut table = PeerTable::new(now);
    let mut count_broadcasts = |is_stalled, tick_count| {
        table.set_stalled(is_stalled);
        let broadcasts = (0..tick_count).filter_map(|_| {
            table.handle_tick(now);
            table.poll_broadcast()
        });
        broadcasts.count()
    };
    assert_eq!(count_broadcasts(false, 5000), 13);
    assert_eq!(count_broadcasts(true, 3 * MIN_SWEEP_TICKS), 3);
}

/// Bug 3366.
#[test]
fn link_is_probed_after_a_customers_frame_until_it_sends_one() {
    let mut now = Instant::now();
    let mut table = PeerTable::new(now);
    table.add_address(get_address(1), None);
    answer_probe(&mut table, now, Vec::new());
    // The probes that introduce simultaneous joiners next fall at 16 s.
    collect_probes(&mut table, &mut now, 8);
    table.expect_frames();
    assert_eq!(collect_probes(&mut table, &mut now, 2).len(), usize::from(REPROBE_COUNT));
    table.expect_frames();
    table.record_frame(now, get_address(1));
    assert!(collect_probes(&mut table, &mut now, 2).is_empty());
    assert_eq!(table.list_links().count(), 1);
}
