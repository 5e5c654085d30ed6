use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use huddle_catchup::wire::{Offer, Piece, Query, Request, Signatures, Subject};
use huddle_catchup::{CatchUp, CatchUpConfig, Context, Message, Output};
use huddle_ledger::testing::{Input, TestGroup, derive_key};
use huddle_link::blob::{Order, Requester, Symbol};
use huddle_link::{Link, LinkConfig, LinkEvent, MemberId, Recipient, Sender};
use huddle_radio::{Placement, Radio, RadioConfig};
use huddle_store::testing::Replica;
use huddle_store::{Direction, Store};
use huddle_types::{
    AccountId, Checkpoint, Destination, DirectVerifier, Event, GroupKey, Instant, Item, Medium, PeerId, RosterPin,
    SecretKey, codec,
};

const STEP: Duration = Duration::from_millis(2);
const BLOCK_INTERVAL_US: u64 = 250_000;

/// Returns the pieces with which a dishonest node answers a request.
pub type Forger = Box<dyn Fn(&Store, &Subject) -> Vec<Piece>>;

pub struct Node {
    secret_key: SecretKey,
    /// Replaces the node's answers.
    pub forger: Option<Forger>,
    /// The events that it received in segments.
    pub synced_events: Vec<Arc<Event>>,
    is_stalled: bool,
    /// Alters the context of each call.
    pub alter_context: fn(&mut Context),
    pub replica: Replica,
    pub link: Link,
    pub catch_up: CatchUp,
    /// The index in [`Network::groups`] of the history that this node belongs to.
    group_index: usize,
    pub has_ledger: bool,
    /// Whether the node executes each block of its group at once.
    pub is_following: bool,
    pub follows_after_restore: bool,
    pub is_online: bool,
    /// Whether an altered copy precedes each symbol that the node receives, from the same address.
    pub spoils_symbols: bool,
    /// Alters the messages that the node receives and sends.
    pub alter_message: Box<dyn FnMut(&mut Message)>,
    pub find_overheard_signatures: Box<dyn Fn(&Checkpoint) -> Signatures>,
    /// The outputs other than messages and requests for a checkpoint.
    pub results: Vec<Output>,
}

pub struct Network {
    /// The true history, then any forged ones.
    pub groups: Vec<TestGroup>,
    pub nodes: Vec<Node>,
    pub now: Instant,
    /// Whether the groups order nothing.
    pub is_stalled: bool,
    radio: Radio,
    seed: u64,
}

impl Node {
    fn call_catch_up<T>(&mut self, now: Instant, call: impl FnOnce(&mut CatchUp, &mut Context) -> T) -> T {
        let Replica { ledger, store, .. } = &mut self.replica;
        let ledger = self.has_ledger.then_some(&*ledger);
        let find_overheard_signatures = &*self.find_overheard_signatures;
        let (round_trip, is_stalled, link) = (self.catch_up.get_round_trip(), self.is_stalled, &mut self.link);
        let mut context = Context {
            now,
            round_trip,
            is_stalled,
            is_behind: !self.is_following,
            keeps_whole_log: true,
            is_backfill_proxy: false,
            is_restoring_log: false,
            link,
            store,
            ledger,
            find_overheard_signatures,
        };
        (self.alter_context)(&mut context);
        call(&mut self.catch_up, &mut context)
    }

    fn follow_group(&mut self, now: Instant, group: &TestGroup) {
        for input in
            group.inputs[self.replica.next_input..].iter().take_while(|_| self.is_following).collect::<Vec<_>>()
        {
            self.replica.execute_input(input);
            match input {
                Input::Event(event) => self.catch_up.handle_event(now, event),
                Input::BlockEnd(_) => self.call_catch_up(now, CatchUp::handle_block),
            }
        }
    }

    /// Answers `request` at once, whether or not it selects this node.
    fn send_forgery(&mut self, now: Instant, sender: Sender, request: &Request) {
        let (Some(forger), Some(subject)) = (&self.forger, &request.subject) else { return };
        let signing_key = request.authenticator.map(|_| self.secret_key.clone());
        let (topic, key) = (subject.get_topic(), signing_key.as_ref().map(SecretKey::get_public_key));
        let offer = Offer {
            topic,
            rank: 0,
            height: self.replica.ledger.height(),
            has_data: true,
            requesters: vec![(sender.member, request.serial)],
            key,
        };
        let blobs = Vec::from_iter(forger(&self.replica.store, subject).iter().map(|piece| (piece.to_blob(), 0)));
        self.link.send_message(now, Recipient::Neighbors, &codec::encode(&Message::Offer(offer))).unwrap();
        let (destination, priority) = (Destination::Broadcast, subject.get_priority());
        let order = Order { topic, destination, priority, blobs, report_time: now, signing_key };
        self.link.blob_sender().set_order(now, Requester::Address(sender.peer), request.slot as u8, order);
    }

    fn handle_inputs(&mut self, now: Instant) {
        if self.link.poll_timeout().is_some_and(|time| time <= now) {
            self.link.handle_timeout(now);
        }
        match self.link.poll_event() {
            Some(LinkEvent::Message { sender, payload }) => {
                let mut message = codec::decode(&payload).unwrap();
                (self.alter_message)(&mut message);
                match message {
                    Message::Request(request) if self.forger.is_some() => self.send_forgery(now, sender, &request),
                    _ => self.call_catch_up(now, |catch_up, context| catch_up.handle_message(context, sender, message)),
                }
            }
            Some(LinkEvent::Symbol { peer, symbol }) => {
                let mut altered = symbol.encode();
                *altered.last_mut().unwrap() ^= 1;
                let altered = Symbol::parse(&altered).filter(|_| self.spoils_symbols);
                for symbol in altered.into_iter().chain([symbol]) {
                    self.call_catch_up(now, |catch_up, context| catch_up.handle_symbol(context, peer, &symbol))
                        .unwrap();
                }
            }
            _ if self.catch_up.poll_timeout().is_some_and(|time| time <= now) => {
                self.call_catch_up(now, CatchUp::handle_timeout).unwrap();
            }
            _ => {}
        }
    }

    fn handle_outputs(&mut self, now: Instant, group: &mut TestGroup, is_stalled: bool) {
        self.is_stalled = is_stalled && self.is_following;
        if self.is_stalled {
            self.call_catch_up(now, CatchUp::start_probing);
        }
        while let Some((event, _)) = self.call_catch_up(now, CatchUp::poll_event) {
            self.synced_events.push(event);
        }
        while let Some(output) = self.catch_up.poll_output() {
            match output {
                Output::Message(recipient, mut message) => {
                    (self.alter_message)(&mut message);
                    let is_part_of_transfer = message.is_part_of_transfer(true);
                    let send_message = if is_part_of_transfer { Link::send_sync_message } else { Link::send_message };
                    send_message(&mut self.link, now, recipient, &codec::encode(&message)).unwrap();
                }
                Output::CheckpointNeeded if is_stalled => {}
                Output::CheckpointNeeded => drop(group.carry_item(Item::RequestCheckpoint)),
                Output::Restored(ref ledger, ref certified, _) => {
                    let checkpoint = &certified.certificate.checkpoint;
                    let is_authentic = group.snapshots.iter().any(|snapshot| snapshot.checkpoint == *checkpoint);
                    assert!(is_authentic, "a forged checkpoint was restored");
                    self.replica.install_ledger(group, (**ledger).clone(), certified);
                    self.catch_up.reset_journal(now, &self.replica.ledger);
                    (self.has_ledger, self.is_following) = (true, self.follows_after_restore);
                    self.results.push(output);
                }
                _ => self.results.push(output),
            }
        }
    }
}

impl Network {
    /// Starts one server for each voter of `group`, on a 1 Mbit/s broadcast channel with 20% loss.
    pub fn new(group: TestGroup, seed: u64) -> Self {
        Self::with_radio(group, RadioConfig::default(), seed)
    }

    pub fn with_radio(group: TestGroup, config: RadioConfig, seed: u64) -> Self {
        let radio = Radio::new(config, seed).unwrap();
        let mut network =
            Self { groups: Vec::new(), nodes: Vec::new(), now: Instant(0), is_stalled: false, radio, seed };
        network.add_group(group);
        network
    }

    /// Starts one server for each voter of `group`, and returns their indices.
    pub fn add_group(&mut self, group: TestGroup) -> Vec<usize> {
        let voters = group.ledger.roster().voters.clone();
        self.groups.push(group);
        voters.iter().map(|voter| self.add_node(self.groups.len() - 1, voter.account, true)).collect()
    }

    /// Adds an offline node whose invite pins the present roster.
    pub fn add_newcomer(&mut self, account: AccountId) -> usize {
        self.add_node(0, account, false)
    }

    /// Starts a server that follows the group without a vote.
    pub fn add_follower(&mut self, account: AccountId) -> usize {
        self.add_node(0, account, true)
    }

    fn add_node(&mut self, group_index: usize, account: AccountId, is_member: bool) -> usize {
        let (index, group) = (self.nodes.len(), &self.groups[group_index]);
        let (key, medium, seed) =
            (derive_key(account).get_public_key(), Medium::Broadcast, self.seed << 16 | index as u64);
        let member = MemberId::from(&key);
        let link_config = LinkConfig { group_key: GroupKey([1; 32]), member, medium, max_payload_bytes: 1400, seed };
        let (genesis, pin) = (group.ledger.genesis().clone(), RosterPin::new(group.ledger.roster()));
        let (secret_key, verifier) = (derive_key(account), Arc::new(DirectVerifier));
        let config =
            CatchUpConfig { genesis, secret_key: secret_key.clone(), pin, medium, verifier, unix_time_ms: 0, seed };
        let mut node = Node {
            secret_key,
            forger: None,
            synced_events: Vec::new(),
            alter_context: |_| {},
            is_stalled: false,
            replica: Replica::new(group, account),
            link: Link::new(link_config, self.now).unwrap(),
            catch_up: CatchUp::new(config, self.now),
            group_index,
            has_ledger: is_member,
            is_following: is_member,
            follows_after_restore: true,
            is_online: is_member,
            spoils_symbols: false,
            alter_message: Box::new(|_| {}),
            find_overheard_signatures: Box::new(|_| Signatures::new()),
            results: Vec::new(),
        };
        node.catch_up.reset_journal(self.now, &node.replica.ledger);
        node.follow_group(self.now, group);
        self.nodes.push(node);
        self.radio.add_station(self.now, PeerId(index as u64), Placement::default());
        index
    }

    pub fn disconnect_node(&mut self, index: usize) {
        (self.nodes[index].is_online, self.nodes[index].is_following) = (false, false);
    }

    /// Lets the scripted events age, and then brings the nodes `indices` online to catch up.
    pub fn start_catch_up(&mut self, indices: &[usize]) {
        self.run_for(1.0);
        for &index in indices {
            self.nodes[index].is_online = true;
            self.nodes[index].catch_up.start(self.now);
        }
    }

    /// Makes the queries of node `index` for pages that start in `range` unanswerable.
    pub fn hide_pages(&mut self, index: usize, range: Range<u64>) {
        self.nodes[index].alter_message = Box::new(move |message| {
            if let Message::Request(request) = message
                && let Some(Subject::Query(Query::Page(query))) = &mut request.subject
                && range.contains(&query.range.start)
            {
                query.range = 0..0;
            }
        });
    }

    pub fn get_store(&self, index: usize) -> &Store {
        &self.nodes[index].replica.store
    }

    pub fn run_for(&mut self, duration_s: f64) {
        let end = self.now + Duration::from_secs_f64(duration_s);
        while self.now < end {
            self.run_step();
        }
    }

    #[track_caller]
    pub fn run_until(&mut self, timeout_s: u64, condition: impl Fn(&Self) -> bool) {
        let deadline = self.now + Duration::from_secs(timeout_s);
        while !condition(self) {
            assert!(self.now < deadline, "timed out after {timeout_s} s of virtual time with seed {}", self.seed);
            self.run_step();
        }
    }

    /// Runs until node `index` has a checkpoint and all its own records, and compares those with the group's log.
    #[track_caller]
    pub fn wait_for_history(&mut self, index: usize, timeout_s: u64) {
        self.run_until(timeout_s, |network| {
            network.get_store(index).get_history_length() == network.groups[0].log.len() as u64
                && network.nodes[index].is_following
        });
        let store = self.get_store(index);
        let mut expected: Vec<_> = (0..).zip(self.groups[0].log.iter().cloned()).collect();
        expected.retain(|(_, record)| record.get_involved_accounts().contains(&store.get_own_account().unwrap()));
        assert_eq!(store.read_history(0, Direction::Ascending, usize::MAX).unwrap(), expected);
    }

    /// Runs until node `index` has no gaps, and compares its log with the group's.
    #[track_caller]
    pub fn wait_for_backfill(&mut self, index: usize, timeout_s: u64) {
        self.run_until(timeout_s, |network| {
            network.get_store(index).get_log_gaps().is_empty()
                && network.get_store(index).get_missing_epochs().is_empty()
        });
        let (store, group) = (self.get_store(index), &self.groups[0]);
        let records = store.read_log(0, Direction::Ascending, usize::MAX).unwrap();
        assert!(records.iter().map(|(_, record)| record).eq(&group.log));
        assert!(store.read_chain(&group.ledger.genesis().get_initial_roster()).unwrap().is_some());
    }

    fn run_step(&mut self) {
        self.now += STEP;
        let now = self.now;
        if now.0.is_multiple_of(BLOCK_INTERVAL_US) && !self.is_stalled {
            self.groups
                .iter_mut()
                .filter(|group| group.ledger.needs_blocks())
                .for_each(|group| drop(group.run_block()));
        }
        self.radio.handle_timeout(now);
        while let Some(delivery) = self.radio.poll_delivery(now) {
            let node = &mut self.nodes[delivery.receiver.0 as usize];
            if node.is_online {
                node.link.handle_datagram(now, delivery.source, &delivery.payload);
            }
        }
        for (station, node) in (0..).zip(&mut self.nodes).filter(|(_, node)| node.is_online) {
            let group = &mut self.groups[node.group_index];
            node.handle_inputs(now);
            node.handle_outputs(now, group, self.is_stalled);
            node.follow_group(now, group);
            while let Some(transmit) = node.link.poll_transmit() {
                self.radio.handle_transmit(now, PeerId(station), transmit.destination, &transmit.payload);
            }
        }
    }
}
