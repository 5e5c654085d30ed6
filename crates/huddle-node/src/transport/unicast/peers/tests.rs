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
