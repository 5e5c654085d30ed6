//! A group of link, gossip and consensus instances with a fixed roster, on the radio model in virtual time.

use std::collections::{BTreeMap, HashSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use huddle_consensus::{Consensus, Output};
use huddle_gossip::wire::Frame;
use huddle_gossip::{Gossip, GossipConfig, GossipStatistics, OutgoingFrame};
use huddle_link::{Link, LinkConfig, LinkEvent, MemberId};
use huddle_radio::{Delivery, Placement, Radio, RadioConfig};
use huddle_types::{
    AccountId, ChannelEstimate, Destination, DirectVerifier, Event, EventBody, EventId, EventRef, ForkProof, GroupId,
    GroupKey, Hash, Instant, OrderingState, Payload, PeerId, PublicKey, Roster, SecretKey, Signature, Transmit,
    Verifier, Voter, VoterId,
};

pub const GROUP: GroupId = GroupId([7; 32]);

#[derive(Default)]
struct CachingVerifier(Mutex<HashSet<(Hash, Signature, PublicKey)>>);

impl Verifier for CachingVerifier {
    fn verify(&self, key: &PublicKey, digest: &Hash, signature: &Signature) -> bool {
        let (mut valid, entry) = (self.0.lock().unwrap(), (*digest, *signature, *key));
        valid.contains(&entry) || DirectVerifier.verify(key, digest, signature) && valid.insert(entry)
    }
}

pub struct Member {
    pub voter: VoterId,
    /// The source of its frames. Frames to an earlier address are lost.
    pub address: PeerId,
    pub key: SecretKey,
    link: Link,
    /// Replaces the link's estimate.
    pub channel: Option<ChannelEstimate>,
    pub gossip: Gossip,
    pub consensus: Consensus,
    pub is_creating: bool,
    /// Alters each frame that this member sends.
    pub tamper: Option<fn(&mut Frame)>,
    /// If set, the only members that this one hears.
    pub audible_peers: Option<Vec<PeerId>>,
    pub last_event: Option<Arc<Event>>,
    pub ordered: Vec<(EventRef, Instant)>,
    pub fork_proofs: Vec<ForkProof>,
    timeout: Option<Instant>,
}

pub struct Network {
    pub now: Instant,
    pub radio: Radio,
    pub roster: Roster,
    pub members: Vec<Member>,
    pub created_at: BTreeMap<EventId, Instant>,
    transmits: Vec<(Instant, PeerId, Transmit)>,
}

fn get_channel(config: &RadioConfig) -> ChannelEstimate {
    ChannelEstimate {
        bytes_per_s: config.bitrate_bps as f64 / 8.0,
        frame_overhead_bytes: config.frame_overhead_bytes as f64,
        airtime_share: 0.67,
        is_busy: false,
        beacon: None,
    }
}

impl Network {
    pub fn new(member_count: u32, config: RadioConfig, seed: u64) -> Self {
        let now = Instant(0);
        let keys: Vec<SecretKey> = (0..member_count).map(|index| SecretKey::from_seed([index as u8; 32])).collect();
        let voters = keys.iter().zip(0..).map(|(key, id)| Voter {
            id: VoterId(id),
            account: AccountId(id),
            key: key.get_public_key(),
        });
        let roster = Roster { epoch: 0, voters: voters.collect() };
        let channel = get_channel(&config);
        let (medium, max_payload_bytes) = (config.medium, config.max_payload_bytes);
        let verifier = Arc::new(CachingVerifier::default());
        let mut radio = Radio::new(config, seed).unwrap();
        let members = keys.into_iter().zip(0_u32..).map(|(key, index)| {
            let position = f64::from(index) / f64::from(member_count);
            radio.add_station(now, PeerId(index.into()), Placement { position, ..Placement::default() });
            let (member, seed) = (MemberId::from(&key.get_public_key()), seed * 1000 + u64::from(index));
            let config = LinkConfig { group_key: GroupKey([7; 32]), member, medium, max_payload_bytes, seed };
            let mut link = Link::new(config, now).unwrap();
            link.set_voting(true);
            link.set_voter_count(member_count as usize);
            let config =
                GossipConfig { group: GROUP, member, medium, max_frame_bytes: link.get_max_frame_bytes(), seed };
            let mut gossip = Gossip::new(config, verifier.clone(), channel, now);
            gossip.restore(now, &roster, None, &BTreeMap::new(), &[]);
            gossip.set_roster(now, &roster, Some(VoterId(index)));
            Member {
                voter: VoterId(index),
                address: PeerId(index.into()),
                key,
                link,
                channel: None,
                gossip,
                consensus: Consensus::new(GROUP, roster.clone(), VoterId(member_count), OrderingState::default()),
                is_creating: true,
                tamper: None,
                audible_peers: None,
                last_event: None,
                ordered: Vec::new(),
                fork_proofs: Vec::new(),
                timeout: Some(now),
            }
        });
        let members = members.collect();
        Self { now, radio, roster, members, created_at: BTreeMap::new(), transmits: Vec::new() }
    }

    /// Returns an instance that knows the roster and has never had a voter id.
    pub fn create_listener(&self) -> Gossip {
        let &RadioConfig { medium, max_payload_bytes, .. } = self.radio.get_config();
        let config = GossipConfig {
            group: GROUP,
            member: MemberId([0; 4]),
            medium,
            max_frame_bytes: max_payload_bytes,
            seed: 0,
        };
        let mut gossip = Gossip::new(config, Arc::new(DirectVerifier), get_channel(self.radio.get_config()), self.now);
        gossip.restore(self.now, &self.roster, None, &BTreeMap::new(), &[]);
        gossip
    }

    /// Steps each member through one link latency at a time, in which no member can affect another.
    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            let step_end = end.min(self.now + Duration::from_secs_f64(self.radio.get_config().latency_ms / 1e3));
            self.radio.handle_timeout(self.now);
            let deliveries: Vec<Delivery> = std::iter::from_fn(|| self.radio.poll_delivery(step_end)).collect();
            for index in 0..self.members.len() {
                self.poll_member(index, self.now);
                for delivery in deliveries.iter().filter(|delivery| delivery.receiver == PeerId(index as u64)) {
                    if self.members[index].audible_peers.as_ref().is_some_and(|peers| !peers.contains(&delivery.source))
                    {
                        continue;
                    }
                    self.fire_timers(index, delivery.time);
                    let source = self.members[delivery.source.0 as usize].address;
                    self.members[index].link.handle_datagram(delivery.time, source, &delivery.payload);
                    self.poll_member(index, delivery.time);
                }
                self.fire_timers(index, step_end);
            }
            self.transmits.sort_by_key(|&(time, ..)| time);
            for (time, source, Transmit { destination, payload }) in self.transmits.drain(..) {
                let destination = match destination {
                    Destination::Broadcast => destination,
                    Destination::Peer(address) => {
                        match self.members.iter().position(|member| member.address == address) {
                            Some(index) => Destination::Peer(PeerId(index as u64)),
                            None => continue,
                        }
                    }
                };
                self.radio.handle_transmit(time, source, destination, &payload);
            }
            self.now = step_end;
        }
    }

    fn fire_timers(&mut self, index: usize, end: Instant) {
        while let Some(timeout) = self.members[index].timeout.filter(|&timeout| timeout <= end) {
            self.poll_member(index, timeout);
        }
    }

    fn poll_member(&mut self, index: usize, now: Instant) {
        let member = &mut self.members[index];
        member.link.handle_timeout(now);
        while let Some(LinkEvent::Gossip { peer, frame }) = member.link.poll_event() {
            member.gossip.handle_frame(now, peer, &frame);
        }
        member
            .gossip
            .set_channel(member.channel.unwrap_or(member.link.get_channel_estimate()), member.link.count_members());
        member.link.set_turn_loss(member.gossip.get_turn_loss());
        while let Some(event) = member.gossip.poll_event() {
            member.consensus.insert_event(event);
        }
        member.fork_proofs.extend(member.gossip.poll_fork_proof());
        member.gossip.set_active(now, member.is_creating && member.consensus.can_advance_agreement(member.voter));
        member.gossip.set_waiting(now, member.is_creating);
        if member.gossip.is_turn_due(now) {
            self.created_at.insert(member.create_event(now), now);
        }
        while let Some(output) = member.consensus.poll_output() {
            match output {
                Output::Ordered(events) => member.ordered.extend(events.iter().map(|event| (event.to_ref(), now))),
                Output::BlockEnd(state) => {
                    member.gossip.set_frontier(now, &state.frontier);
                    member.consensus.start_block(self.roster.clone(), VoterId(self.roster.voters.len() as u32));
                }
            }
        }
        while let Some(frame) = member.gossip.poll_frame(now, |class| member.link.get_grant_time(class)) {
            let OutgoingFrame { class, destination, mut bytes } = frame;
            if let Some(tamper) = member.tamper {
                let mut frame = Frame::parse(&bytes, member.gossip.get_epochs()).unwrap();
                tamper(&mut frame);
                bytes = frame.encode(member.gossip.get_epochs());
            }
            member.link.send_gossip(now, class, destination, &bytes).unwrap();
        }
        let transmits = std::iter::from_fn(|| member.link.poll_transmit());
        self.transmits.extend(transmits.map(|transmit| (now, PeerId(index as u64), transmit)));
        if member.gossip.is_turn_due(now) {
            return self.poll_member(index, now);
        }
        member.timeout = member.gossip.poll_timeout(|class| member.link.get_grant_time(class));
        assert!(member.timeout.is_none_or(|timeout| timeout > now), "a timeout in the past makes the host spin");
    }

    pub fn sum_statistic(&self, select: impl Fn(GossipStatistics) -> u64) -> u64 {
        self.members.iter().map(|member| select(member.gossip.get_statistics())).sum()
    }
}

impl Member {
    pub fn create_event(&mut self, now: Instant) -> EventId {
        let self_parent = self.last_event.as_ref().map(|event| event.to_ref());
        let id = EventId { voter: self.voter, sequence: self_parent.map_or(1, |parent| parent.id.sequence + 1) };
        let body = EventBody {
            id,
            timestamp_ms: now.0 / 1000 / EventBody::TIMESTAMP_STEP_MS * EventBody::TIMESTAMP_STEP_MS,
            coin: now.0.is_multiple_of(2),
            parents: self.consensus.select_parents(self.voter, self_parent),
            payload: Payload::default(),
        };
        let event = Arc::new(Event::sign(&GROUP, body, &self.key));
        self.consensus.insert_trusted_event(event.clone());
        self.gossip.publish_event(now, event.clone());
        self.last_event = Some(event);
        id
    }
}
