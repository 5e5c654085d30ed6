//! Staff of a stall with one voter, which send its customers to another stall while that till is silent.
//!
//! **A standby sends nothing unless a customer's `Hello` goes unanswered, or its caller asks.** Its verdict only decides where
//! an unsigned purchase is offered, so a wrong one changes no result.
//!
//! Anyone can replay a frame. So an overheard answer only saves the first probe for the customer whom it answers, and nothing
//! but an answer to the present probes, or a new block, shows that the till runs.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use huddle_link::{CustomerInput, CustomerLink, LinkError};
use huddle_types::{
    Destination, GroupId, GroupKey, Hash, Instant, Invite, KeySeed, Medium, PeerId, PublicKey, ReadHorizon, StallCode,
    Transmit, codec,
};

use crate::frame::{Frame, Part, Query, SessionName};
use crate::seal::{Session, StallSecret, seal_value, unseal_value};

/// A customer repeats its `Hello` at this interval, and so does a standby. A standby does not back off: its estimate of the load
/// can be minutes old (bug 1424), and any block of a busy till ends its probes.
const PROBE_INTERVAL: Duration = Duration::from_millis(150);
/// On a broadcast medium, a standby overhears an answer to one of the customer's first three attempts, and sends no probe.
const FIRST_PROBE_DELAY: Duration = Duration::from_millis(450);
/// The probes that [`FIRST_PROBE_DELAY`] saves. A check without a customer sends them too.
const SAVED_PROBE_COUNT: u32 = (FIRST_PROBE_DELAY.as_millis() / PROBE_INTERVAL.as_millis()) as u32;
/// With [`FIRST_PROBE_DELAY`] that is about 2 s. At 20% loss each way, a live till misses all of them once in a million times.
/// Probes are counted and not timed, so a pause of this device does not count against the till.
const PROBE_COUNT: u32 = 10;
/// Each later standby sends this many more, for about a second, in which the earlier one's invite reaches it.
const PROBE_COUNT_PER_RANK: u32 = 7;
/// By the time of the verdict the customers have backed off, so the first redirect is repeated at [`PROBE_INTERVAL`] without
/// their `Hello`s. At 20% loss, all copies are lost once in a million times, like all probes.
const FIRST_REDIRECT_REPETITION_COUNT: u32 = 8;
const MIN_REDIRECT_INTERVAL: Duration = Duration::from_millis(100);
/// Further customers get their redirect after a retry.
const MAX_WAITING_COUNT: usize = 64;
/// No customer asks twice in one query, so these parts mark the probes of staff.
const PROBE_PARTS: [Part; 2] = [Part::Hello, Part::Hello];
const ASSUMED_DELIVERY_RATIO: f64 = 0.8;

/// What a [`Standby`] knows of the till.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum TillState {
    /// It has answered since the last `Hello`.
    Answering,
    /// The standby is probing it.
    Suspected,
    /// It has answered no probe, and nobody since.
    Silent,
}

/// The parameters of a [`Standby`].
pub struct StandbyConfig {
    /// The stall.
    pub group: GroupId,
    /// Its key, which opens the customers' queries.
    pub group_key: GroupKey,
    /// The vendor's secret, which seals the invites. A code that customers join with holds the group key.
    pub vendor_seed: KeySeed,
    /// This device's key.
    pub key: PublicKey,
    /// Unpredictable, and different at every start.
    pub seed: [u8; 32],
    /// How datagrams reach the customers.
    pub medium: Medium,
    /// The size of the largest datagram that the transport carries.
    pub max_payload_bytes: usize,
}

/// What the caller of a [`Standby`] must do.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum StandbyOutput {
    /// Find or open a stall for the waiting customers, and pass its code to [`Standby::send_redirect`].
    RedirectNeeded,
    /// Other staff ask this device to join their failover stall.
    Invite(Box<Invite>),
}

struct RepeatedRedirect {
    frame: Frame,
    destinations: Vec<Destination>,
    due_at: Instant,
    remaining_count: u32,
}

/// One staff device's watch over one stall. It holds nothing that must survive a crash.
///
/// After any call that takes `now`, drain [`poll_transmit`](Self::poll_transmit) and then [`poll_output`](Self::poll_output).
pub struct Standby {
    link: CustomerLink,
    secret: StallSecret,
    /// The seed of the next `probe_session`.
    seed: Hash,
    /// That of the probes since the last answer.
    probe_session: Option<Session>,
    /// The session and the round of each waiting customer's latest `Hello`, until the till is heard to answer it.
    unanswered_hellos: BTreeMap<PeerId, (Session, u8)>,
    invite_key: Hash,
    key: PublicKey,
    medium: Medium,
    /// The index among the staff without a vote. The till has none, and only receives invites.
    rank: Option<u32>,
    is_silent: bool,
    /// When the next probe is due, and how many are unanswered.
    suspicion: Option<(Instant, u32)>,
    /// Whether the present probes are a check that no block has followed yet.
    is_new_check: bool,
    read_horizon: ReadHorizon,
    waiting_customers: BTreeSet<PeerId>,
    /// How often the next redirect is repeated.
    repetition_count: u32,
    repeated_redirect: Option<RepeatedRedirect>,
    next_redirect_at: Instant,
    outputs: VecDeque<StandbyOutput>,
    transmits: VecDeque<Transmit>,
}

impl Standby {
    /// Creates a standby without a rank.
    pub fn new(now: Instant, config: StandbyConfig) -> Result<Self, LinkError> {
        let secret = StallSecret::from_group_key(&config.group_key);
        Ok(Self {
            link: CustomerLink::new(&config.group, config.max_payload_bytes, now.0 as u8)?,
            seed: Hash(config.seed),
            probe_session: None,
            unanswered_hellos: BTreeMap::new(),
            invite_key: Hash::compute("huddle/failover-invite", &config.vendor_seed),
            key: config.key,
            medium: config.medium,
            rank: None,
            is_silent: false,
            suspicion: None,
            is_new_check: false,
            read_horizon: ReadHorizon::default(),
            waiting_customers: BTreeSet::new(),
            repetition_count: 0,
            repeated_redirect: None,
            next_redirect_at: now,
            outputs: VecDeque::new(),
            transmits: VecDeque::new(),
            secret,
        })
    }

    /// Sets this device's index among the staff without a vote, or `None` if it is the till.
    pub fn set_rank(&mut self, rank: Option<u32>) {
        self.rank = rank;
        if rank.is_none() {
            self.clear_suspicion();
        }
    }

    /// Sets how far input has been read. A probe counts as unanswered only up to there.
    pub fn set_read_horizon(&mut self, horizon: ReadHorizon) {
        self.read_horizon = horizon;
    }

    /// Returns the present verdict.
    pub fn get_till_state(&self) -> TillState {
        match (self.is_silent, self.suspicion) {
            (true, _) => TillState::Silent,
            (false, Some(_)) => TillState::Suspected,
            (false, None) => TillState::Answering,
        }
    }

    /// Starts probing the till, although no customer waits.
    pub fn check_till(&mut self, now: Instant) {
        self.is_new_check |= self.get_till_state() == TillState::Answering && self.rank.is_some();
        self.suspect_till(now, 0);
    }

    fn suspect_till(&mut self, first_probe_at: Instant, unanswered_count: u32) {
        if self.rank.is_some() {
            self.suspicion.get_or_insert((first_probe_at, unanswered_count));
        }
    }

    fn clear_suspicion(&mut self) {
        (self.is_silent, self.suspicion, self.waiting_customers, self.repeated_redirect) = Default::default();
        (self.probe_session, self.unanswered_hellos, self.is_new_check) = Default::default();
    }

    /// Records that this device has executed a further block of the stall. The first one during a check may precede the check, and
    /// no customer would repeat that.
    pub fn handle_block(&mut self) {
        if !std::mem::take(&mut self.is_new_check) || self.is_silent {
            self.clear_suspicion();
        }
    }

    fn handle_open(&mut self, now: Instant, ciphertexts: &[Vec<u8>]) {
        let has_answer = |session: &Session, round| {
            ciphertexts.iter().any(|ciphertext| session.unseal_open(ciphertext).is_some_and(|open| open.round == round))
        };
        if self.probe_session.as_ref().is_some_and(|session| has_answer(session, 0)) {
            return self.clear_suspicion();
        }
        let answered = self.unanswered_hellos.extract_if(.., |_, (session, round)| has_answer(session, *round));
        if answered.map(|(peer, _)| self.waiting_customers.remove(&peer)).count() == 0 {
            return;
        }
        if self.is_silent {
            self.suspicion = Some((now, 0));
        } else if self.unanswered_hellos.is_empty() && self.probe_session.is_none() {
            self.clear_suspicion();
        }
    }

    fn send_probe(&mut self) {
        let session = self.probe_session.get_or_insert_with(|| {
            self.seed = Hash::compute("huddle/probe-session", &self.seed);
            Session::initiate(&self.secret.get_exchange_key(), self.seed.0).expect("the key is derived from a hash")
        });
        let (first_voter, roster, trusted_epoch, round, opened) = Default::default();
        let query = Query { first_voter, roster, trusted_epoch, round, opened, parts: PROBE_PARTS.to_vec() };
        let frame = session.seal_query(&query, false);
        self.send_frame(Destination::Broadcast, &frame);
    }

    /// Processes any datagram that the device hears.
    pub fn handle_datagram(&mut self, now: Instant, peer: PeerId, datagram: &[u8]) {
        let CustomerInput::Frame(frame) = self.link.handle_datagram(now, peer, datagram) else { return };
        match codec::decode(&frame) {
            Ok(Frame::Open { ciphertexts, .. }) => self.handle_open(now, &ciphertexts),
            Ok(Frame::Invite(ciphertext)) => {
                let invite = unseal_value(&self.invite_key, &ciphertext).filter(|(key, _)| self.key == *key);
                self.outputs.extend(invite.map(|(_, invite)| StandbyOutput::Invite(invite)));
            }
            Ok(_) if self.rank.is_none() => {}
            Ok(Frame::Query { session, ciphertext }) => self.handle_query(now, peer, session, &ciphertext),
            Ok(Frame::Redirect(_) | Frame::RosterPage(_) | Frame::Share(_)) | Err(_) => {}
        }
    }

    fn handle_query(&mut self, now: Instant, peer: PeerId, session: SessionName, ciphertext: &[u8]) {
        let Some((session, query)) = self.secret.unseal_query(session, ciphertext) else { return };
        if query.parts.contains(&Part::Hello) && query.parts != PROBE_PARTS {
            if self.waiting_customers.len() < MAX_WAITING_COUNT {
                self.waiting_customers.insert(peer);
            }
            self.unanswered_hellos.insert(peer, (session, query.round));
            if self.unanswered_hellos.len() > MAX_WAITING_COUNT {
                self.unanswered_hellos.pop_first();
            }
            self.suspect_till(now + FIRST_PROBE_DELAY, SAVED_PROBE_COUNT);
            self.request_redirect(now);
        }
    }

    fn request_redirect(&mut self, now: Instant) {
        if self.is_silent && !self.waiting_customers.is_empty() && now >= self.next_redirect_at {
            self.next_redirect_at = now + MIN_REDIRECT_INTERVAL;
            self.outputs.push_back(StandbyOutput::RedirectNeeded);
        }
    }

    /// Sends the waiting customers to the stall of `code`, unless the till has answered meanwhile.
    pub fn send_redirect(&mut self, now: Instant, code: StallCode) {
        let mut destinations =
            Vec::from_iter(std::mem::take(&mut self.waiting_customers).into_iter().map(Destination::Peer));
        if self.medium == Medium::Broadcast {
            destinations.truncate(1);
            destinations.fill(Destination::Broadcast);
        }
        let (frame, remaining_count) = (Frame::Redirect(Box::new(code)), std::mem::take(&mut self.repetition_count));
        self.send_copies(now, RepeatedRedirect { frame, destinations, due_at: now, remaining_count });
    }

    /// Sends `redirect` to each of its destinations, and schedules its next repetition.
    fn send_copies(&mut self, now: Instant, redirect: RepeatedRedirect) {
        redirect.destinations.iter().for_each(|&destination| self.send_frame(destination, &redirect.frame));
        if let Some(remaining_count) = redirect.remaining_count.checked_sub(1) {
            self.repeated_redirect =
                Some(RepeatedRedirect { due_at: now + PROBE_INTERVAL, remaining_count, ..redirect });
        }
    }

    /// Sends `invite`, which admits one device to a failover stall, to the staff device with `key`.
    pub fn send_invite(&mut self, key: PublicKey, invite: &Invite) {
        self.send_frame(Destination::Broadcast, &Frame::Invite(seal_value(&self.invite_key, &(key, invite))));
    }

    fn send_frame(&mut self, destination: Destination, frame: &Frame) {
        let datagrams = self.link.seal_frame(&codec::encode(frame), ASSUMED_DELIVERY_RATIO).expect("a code is bounded");
        self.transmits.extend(datagrams.into_iter().map(|payload| Transmit { destination, payload }));
    }

    /// Returns the next thing that the caller must do.
    pub fn poll_output(&mut self) -> Option<StandbyOutput> {
        self.outputs.pop_front()
    }

    /// Returns the next datagram to send to the stall's group.
    pub fn poll_transmit(&mut self, now: Instant) -> Option<Transmit> {
        match self.suspicion.take_if(|(due_at, _)| self.read_horizon.defer_timeout(*due_at) <= now) {
            // Without a broadcast medium, only a probe shows that the till has returned.
            Some(_) if self.is_silent => self.send_probe(),
            Some((_, count))
                if count < SAVED_PROBE_COUNT + PROBE_COUNT + PROBE_COUNT_PER_RANK * self.rank.unwrap_or(0) =>
            {
                self.suspicion = Some((now + PROBE_INTERVAL, count + 1));
                self.send_probe();
            }
            Some(_) => {
                (self.is_silent, self.repetition_count) = (true, FIRST_REDIRECT_REPETITION_COUNT);
                self.request_redirect(now);
            }
            None => {}
        }
        if let Some(redirect) = self.repeated_redirect.take_if(|redirect| redirect.due_at <= now) {
            self.send_copies(now, redirect);
        }
        self.transmits.pop_front()
    }

    /// Returns when to call [`poll_transmit`](Self::poll_transmit).
    pub fn poll_timeout(&self) -> Option<Instant> {
        let redirect_time = self.repeated_redirect.as_ref().map(|redirect| redirect.due_at);
        self.suspicion.map(|(due_at, _)| self.read_horizon.defer_timeout(due_at)).into_iter().chain(redirect_time).min()
    }
}

#[cfg(test)]
mod tests {
    use huddle_types::SecretKey;

    use super::*;
    use crate::frame::{Open, Service};

    fn create_standby(now: Instant) -> Standby {
        let config = StandbyConfig {
            group: GroupId([1; 32]),
            group_key: GroupKey([2; 32]),
            vendor_seed: KeySeed([3; 32]),
            key: SecretKey::from_seed([4; 32]).get_public_key(),
            seed: [6; 32],
            medium: Medium::Broadcast,
            max_payload_bytes: 1200,
        };
        let mut standby = Standby::new(now, config).unwrap();
        standby.set_rank(Some(0));
        standby
    }

    #[test]
    fn probes_whose_answers_may_be_unread_do_not_count() {
        let (mut now, mut standby) = (Instant(0), create_standby(Instant(0)));
        standby.check_till(now);
        let mut run_probes = |read_until: Option<Instant>| {
            for _ in 0..2 * PROBE_COUNT {
                standby.set_read_horizon(ReadHorizon::new(now, read_until.unwrap_or(now)));
                while standby.poll_transmit(now).is_some() {}
                now += PROBE_INTERVAL;
            }
            standby.get_till_state()
        };
        assert_eq!([run_probes(Some(Instant(0))), run_probes(None)], [TillState::Suspected, TillState::Silent]);
    }

    /// Bug 1510.
    #[test]
    fn first_redirect_is_repeated_without_a_further_hello() {
        let mut now = Instant::default();
        let mut standby = create_standby(now);
        let mut customer_link = CustomerLink::new(&GroupId([1; 32]), 1200, 0).unwrap();
        let session = Session::initiate(&standby.secret.get_exchange_key(), [5; 32]).unwrap();
        let (first_voter, roster, trusted_epoch, round, opened) = Default::default();
        let query = Query { first_voter, roster, trusted_epoch, round, opened, parts: vec![Part::Hello] };
        let hello = customer_link.seal_frame(&codec::encode(&session.seal_query(&query, false)), 1.0).unwrap();
        standby.handle_datagram(now, PeerId(1), &hello[0]);
        let genesis = huddle_ledger::testing::create_genesis(0);
        let code =
            StallCode::new(genesis.clone(), standby.secret.get_exchange_key(), &genesis.get_initial_roster(), None);
        let mut redirect_times = Vec::new();
        while let Some(due_at) = standby.poll_timeout() {
            now = due_at;
            let mut transmits = Vec::from_iter(std::iter::from_fn(|| standby.poll_transmit(now)));
            if standby.poll_output() == Some(StandbyOutput::RedirectNeeded) {
                standby.send_redirect(now, code.clone());
                transmits.extend(std::iter::from_fn(|| standby.poll_transmit(now)));
            }
            for Transmit { payload, .. } in transmits {
                if let CustomerInput::Frame(frame) = customer_link.handle_datagram(now, PeerId(0), &payload)
                    && matches!(codec::decode(&frame), Ok(Frame::Redirect(_)))
                {
                    redirect_times.push(now);
                }
            }
        }
        let verdict_time = Instant::default() + FIRST_PROBE_DELAY + PROBE_INTERVAL * PROBE_COUNT;
        assert_eq!(redirect_times, Vec::from_iter((0..9).map(|index| verdict_time + PROBE_INTERVAL * index)));
    }

    /// Bug 1424.
    #[test]
    fn verdict_time_does_not_depend_on_earlier_loss() {
        let mut now = Instant::default();
        let mut standby = create_standby(now);
        // One in 16 datagrams of another group arrives.
        let mut other_link = CustomerLink::new(&GroupId([5; 32]), 1200, 0).unwrap();
        for datagram in (0..1600).flat_map(|_| other_link.seal_frame(&[0], 1.0).unwrap()).step_by(16) {
            now += PROBE_INTERVAL;
            standby.handle_datagram(now, PeerId(1), &datagram);
        }
        let started_at = now + Duration::from_secs(60);
        standby.check_till(started_at);
        while let Some(due_at) = standby.poll_timeout() {
            now = due_at;
            while standby.poll_transmit(now).is_some() {}
        }
        let expected_delay = FIRST_PROBE_DELAY + PROBE_INTERVAL * PROBE_COUNT;
        assert_eq!((standby.get_till_state(), now - started_at), (TillState::Silent, expected_delay));
    }

    /// Bug 3441.
    #[test]
    fn one_late_block_does_not_end_a_check() {
        let mut standby = create_standby(Instant::default());
        standby.check_till(Instant::default());
        for expected in [TillState::Suspected, TillState::Answering] {
            standby.handle_block();
            assert_eq!(standby.get_till_state(), expected);
        }
    }

    /// Bug 2147.
    #[test]
    fn replayed_answers_do_not_delay_the_verdict() {
        let mut now = Instant::default();
        let (mut standby, mut link) = (create_standby(now), CustomerLink::new(&GroupId([1; 32]), 1200, 0).unwrap());
        let mut till_secret = StallSecret::from_group_key(&GroupKey([2; 32]));
        let mut answer_query = |frame: &Frame| {
            let Frame::Query { session, ciphertext } = frame else { panic!("expected a query, got {frame:?}") };
            let (session, Query { round, .. }) = till_secret.unseal_query(*session, ciphertext).unwrap();
            let open = Open {
                round,
                voter_index: 0,
                voter_count: 1,
                is_quorum_present: true,
                service: Service::Available,
                clock_s: 0,
                expected_wait_ms: 0,
                unknown_sales: Vec::new(),
            };
            Frame::Open { ciphertexts: vec![session.seal_open(&open)], roster: None }
        };
        let create_hello = |seed| {
            let exchange_key = StallSecret::from_group_key(&GroupKey([2; 32])).get_exchange_key();
            let (first_voter, roster, trusted_epoch, round, opened) = Default::default();
            let query = Query { first_voter, roster, trusted_epoch, round, opened, parts: vec![Part::Hello] };
            Session::initiate(&exchange_key, seed).unwrap().seal_query(&query, false)
        };
        standby.check_till(now);
        let CustomerInput::Frame(probe) =
            link.handle_datagram(now, PeerId(0), &standby.poll_transmit(now).unwrap().payload)
        else {
            panic!("the probe fits one datagram");
        };
        let hello = create_hello([7; 32]);
        let recording = [answer_query(&codec::decode(&probe).unwrap()), hello.clone(), answer_query(&hello)];
        let mut deliver_frame = |standby: &mut Standby, now, peer, frame: &Frame| {
            standby.handle_datagram(now, PeerId(peer), &link.seal_frame(&codec::encode(frame), 1.0).unwrap()[0]);
        };
        for frames in [&recording[..1], &recording[1..]] {
            frames.iter().for_each(|frame| deliver_frame(&mut standby, now, 1, frame));
            assert_eq!((standby.get_till_state(), standby.poll_timeout()), (TillState::Answering, None));
        }
        deliver_frame(&mut standby, now, 2, &create_hello([8; 32]));
        for _ in 0..=PROBE_COUNT {
            recording.iter().for_each(|frame| deliver_frame(&mut standby, now, 1, frame));
            now = standby.poll_timeout().expect("the replay has ended the probes");
            while standby.poll_transmit(now).is_some() {}
        }
        recording.iter().for_each(|frame| deliver_frame(&mut standby, now, 1, frame));
        assert_eq!(standby.get_till_state(), TillState::Silent);
    }
}
