//! Links on one radio, with a stand-in for gossip that paces itself from the channel estimate.

use std::collections::BTreeSet;
use std::time::Duration;

use huddle_link::{Link, LinkConfig, LinkEvent, MemberId, Sender, TrafficClass};
use huddle_radio::{Placement, Radio, RadioConfig, RadioStatistics};
use huddle_types::{Destination, GroupKey, Instant, Medium, PeerId};

pub const GOSSIP_BYTES: usize = 121;
const MIN_PERIOD: Duration = Duration::from_millis(20);

pub fn create_link(index: usize, group: usize, config: &RadioConfig, seed: u64) -> Link {
    let config = LinkConfig {
        group_key: GroupKey([group as u8; 32]),
        member: get_sender(index).member,
        medium: config.medium,
        max_payload_bytes: config.max_payload_bytes,
        seed: seed << 32 | index as u64,
    };
    Link::new(config, Instant(0)).unwrap()
}

pub fn get_sender(index: usize) -> Sender {
    Sender { member: MemberId((index as u32).to_le_bytes()), peer: PeerId(index as u64) }
}

pub fn generate_bytes(length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    blake3::Hasher::new().update(&length.to_le_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

pub struct Node {
    pub link: Link,
    /// Everything but gossip frames.
    pub events: Vec<(Instant, LinkEvent)>,
    pub sent_gossip_count: usize,
    /// The speed of the clock that the link sees. Any value but 1 falsifies its reports.
    pub clock_rate: f64,
    group: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Timer {
    Link { index: usize },
    Gossip { group: usize, turn: usize },
}

pub struct Network {
    pub now: Instant,
    pub radio: Radio,
    pub nodes: Vec<Node>,
    timers: BTreeSet<(Instant, Timer)>,
    seed: u64,
}

impl Network {
    pub fn new(config: RadioConfig, group_sizes: &[usize], seed: u64) -> Self {
        let radio = Radio::new(config, seed).unwrap();
        let mut network = Self { now: Instant(0), radio, nodes: Vec::new(), timers: BTreeSet::new(), seed };
        for (group, &size) in group_sizes.iter().enumerate() {
            for rank in 0..size {
                let index = network.add_node(group, rank as f64 / (size - 1) as f64);
                network.nodes[index].link.set_voter_count(size);
                network.nodes[index].link.set_voting(true);
            }
        }
        network
    }

    pub fn add_node(&mut self, group: usize, position: f64) -> usize {
        let index = self.nodes.len();
        let link = create_link(index, group, self.radio.get_config(), self.seed);
        self.radio.add_station(self.now, get_sender(index).peer, Placement { network: group as u32, position });
        self.nodes.push(Node { link, events: Vec::new(), sent_gossip_count: 0, clock_rate: 1.0, group });
        index
    }

    /// Moves a one-hop broadcast network to a new radio. Queued frames are lost.
    pub fn replace_radio(&mut self, config: RadioConfig) {
        self.radio = Radio::new(config, self.seed).unwrap();
        for index in 0..self.nodes.len() {
            self.radio.add_station(self.now, get_sender(index).peer, Placement { network: 0, position: 0.0 });
        }
    }

    pub fn start_gossip(&mut self, group: usize) {
        self.timers.insert((self.now, Timer::Gossip { group, turn: 0 }));
    }

    pub fn stop_gossip(&mut self) {
        self.timers.retain(|(_, timer)| matches!(timer, Timer::Link { .. }));
    }

    /// Calls `operation` on one link, and passes its outputs on.
    pub fn call_link<T>(&mut self, index: usize, operation: impl FnOnce(&mut Link, Instant) -> T) -> T {
        let node = &mut self.nodes[index];
        let result = operation(&mut node.link, Instant((self.now.0 as f64 * node.clock_rate) as u64));
        while let Some(transmit) = node.link.poll_transmit() {
            assert!(transmit.payload.len() <= self.radio.get_config().max_payload_bytes);
            self.radio.handle_transmit(self.now, get_sender(index).peer, transmit.destination, &transmit.payload);
        }
        while let Some(event) = node.link.poll_event() {
            if !matches!(event, LinkEvent::Gossip { .. }) {
                node.events.push((self.now, event));
            }
        }
        if let Some(time) = node.link.poll_timeout() {
            self.timers.insert((time, Timer::Link { index }));
        }
        result
    }

    pub fn run_for(&mut self, duration_s: f64) {
        let end_time = self.now + Duration::from_secs_f64(duration_s);
        while let Some(time) =
            self.radio.poll_timeout().into_iter().chain(self.timers.first().map(|timer| timer.0)).min()
            && time <= end_time
        {
            self.now = self.now.max(time);
            self.radio.handle_timeout(self.now);
            while let Some(delivery) = self.radio.poll_delivery(self.now) {
                let index = delivery.receiver.0 as usize;
                self.call_link(index, |link, now| link.handle_datagram(now, delivery.source, &delivery.payload));
            }
            while self.timers.first().is_some_and(|timer| timer.0 <= self.now) {
                match self.timers.pop_first().unwrap().1 {
                    Timer::Link { index } => self.call_link(index, Link::handle_timeout),
                    Timer::Gossip { group, turn } => self.run_gossip_turn(group, turn),
                }
            }
        }
        self.now = end_time;
    }

    pub fn get_statistics(&mut self) -> RadioStatistics {
        self.radio.get_statistics(self.now)
    }

    pub fn measure_airtime_ratio(&mut self, duration_s: f64) -> f64 {
        let start = self.get_statistics();
        self.run_for(duration_s);
        self.get_statistics().compute_airtime_ratio(&start)
    }

    /// The members of `group` send in rotation, at the median of the intervals that they derive.
    fn run_gossip_turn(&mut self, group: usize, turn: usize) {
        let members: Vec<usize> = (0..self.nodes.len()).filter(|&index| self.nodes[index].group == group).collect();
        let index = members[turn % members.len()];
        let links = self.radio.list_links(get_sender(index).peer);
        let link_index = (turn / members.len() + index).checked_rem(links.len());
        let destination = link_index.map_or(Destination::Broadcast, |link_index| Destination::Peer(links[link_index]));
        self.call_link(index, |link, now| link.send_gossip(now, TrafficClass::Turn, destination, &[0; GOSSIP_BYTES]))
            .unwrap();
        self.nodes[index].sent_gossip_count += 1;

        let estimates = members.iter().map(|&index| self.nodes[index].link.get_channel_estimate());
        let mut intervals: Vec<_> =
            estimates.map(|estimate| estimate.get_frame_interval(GOSSIP_BYTES as f64)).collect();
        let median = *intervals.select_nth_unstable(members.len() / 2).1;
        let member_count = members.len() as u32;
        let period = if self.radio.get_config().medium == Medium::Unicast { median } else { median * member_count };
        self.timers.insert((self.now + period.max(MIN_PERIOD) / member_count, Timer::Gossip { group, turn: turn + 1 }));
    }
}
