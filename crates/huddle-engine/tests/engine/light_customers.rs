//! Purchases by customers that hold no ledger, from their first frame to their receipt.

mod price_references;
mod staff;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use huddle_customer::frame::Frame;
use huddle_customer::{Output, StallState, TrustedRoster, Visit, VisitConfig};
use huddle_engine::{Config, Engine, NewGroup, Phase, Request};
use huddle_link::{CustomerInput, CustomerLink};
use huddle_store::MemoryDisk;
use huddle_types::{
    BearerTicket, Currency, Destination, DirectVerifier, Hash, KeySeed, Medium, PeerId, PurchaseTag, Rejection,
    ResultShare, SaleDraw, SaleReceipt, SaleRequest, SaleResult, SaleTerms, SecretKey, StallCode, TicketRevocation,
    Transmit, VendorIdentity, codec,
};

use crate::network::{Network, derive_key};

const STEP: Duration = Duration::from_millis(5);
/// The customer's index among the senders.
const CUSTOMER: usize = 100;
const TIMEOUT_S: u32 = 30;

fn get_operator_key() -> SecretKey {
    SecretKey::from_seed([1; 32])
}

fn issue_ticket(index: u8) -> BearerTicket {
    BearerTicket::issue(Currency::default(), 5000, KeySeed([10 + index; 32]), &get_operator_key())
}

/// A vendor's stall and one customer.
struct Stall {
    network: Network,
    medium: Medium,
    max_payload_bytes: usize,
    code: StallCode,
    visit: Option<Visit>,
    roster: Option<TrustedRoster>,
    revocations: Vec<TicketRevocation>,
    outputs: Vec<Output>,
    loss_percent: u8,
    /// The devices that neither send nor receive.
    absent: Vec<usize>,
    /// The devices that receive and are not heard.
    muted: Vec<usize>,
    /// Whether the staff hear only the customer.
    are_voters_isolated: bool,
    /// Added to the index from which a new staff device derives its key.
    key_offset: usize,
    sent: Vec<(usize, Transmit)>,
}

impl Stall {
    fn open(staff_count: usize) -> Self {
        Self::open_on(staff_count, Medium::Broadcast, 1400)
    }

    fn open_on(staff_count: usize, medium: Medium, max_payload_bytes: usize) -> Self {
        let identity = VendorIdentity::issue(
            "Tacos".parse().unwrap(),
            Currency::default(),
            4000,
            KeySeed([2; 32]),
            &get_operator_key(),
        );
        let mut network = Network::default();
        network.add_device(MemoryDisk::new(), |config, store, now| {
            let group = NewGroup::new_stall(&config, &identity, None)?;
            Engine::create(Config { medium, max_payload_bytes, ..config }, store, group, now)
        });
        network.devices[0].engine.save_vendor_seed(network.now, identity.seed).unwrap();
        let code = network.devices[0].engine.create_customer_code(network.now).unwrap();
        let (visit, roster, revocations, outputs, absent, muted, sent) = Default::default();
        let mut stall = Self {
            network,
            medium,
            max_payload_bytes,
            code,
            visit,
            roster,
            revocations,
            outputs,
            loss_percent: 0,
            are_voters_isolated: false,
            key_offset: 0,
            absent,
            muted,
            sent,
        };
        stall.add_staff(staff_count - 1);
        stall.print_code();
        stall
    }

    fn add_staff(&mut self, count: usize) {
        let (medium, max_payload_bytes) = (self.medium, self.max_payload_bytes);
        for _ in 0..count {
            let invite = self.network.devices[0].engine.create_invite(self.network.now).unwrap();
            let secret_key = derive_key(self.network.devices.len() + self.key_offset);
            self.network.add_device(MemoryDisk::new(), |config, store, now| {
                Engine::join(Config { secret_key, medium, max_payload_bytes, ..config }, store, &invite, "", now)
            });
            self.run_for(Duration::from_secs(10));
        }
    }

    fn print_code(&mut self) {
        self.code = self.network.devices[0].engine.create_customer_code(self.network.now).unwrap();
    }

    /// Replaces the visit, as a restart of the customer's device does.
    fn start_visit(&mut self) -> &mut Visit {
        let config = VisitConfig {
            code: self.code.clone(),
            roster: self.roster.clone(),
            revocations: self.revocations.clone(),
            medium: self.medium,
            max_payload_bytes: self.max_payload_bytes,
            seed: Hash::compute("visit", &self.network.now).0,
            verifier: Arc::new(DirectVerifier),
        };
        self.visit.insert(Visit::new(config).unwrap())
    }

    fn get_visit(&mut self) -> &mut Visit {
        self.visit.as_mut().unwrap()
    }

    fn run_step(&mut self) {
        let (now, first_index) = (self.network.now, self.sent.len());
        for (index, device) in self.network.devices.iter_mut().enumerate() {
            if device.engine.poll_timeout().is_some_and(|time| time <= now) {
                device.engine.handle_timeout(now);
            }
            self.sent.extend(std::iter::from_fn(|| device.engine.poll_transmit(now)).map(|sent| (index, sent)));
            while device.engine.poll_notification().is_some() {}
        }
        self.sent.extend(std::iter::from_fn(|| self.visit.as_mut()?.poll_transmit(now)).map(|sent| (CUSTOMER, sent)));
        self.network.now += STEP;
        for index in first_index..self.sent.len() {
            self.deliver_datagram(index);
        }
        while let Some(output) = self.visit.as_mut().and_then(Visit::poll_output) {
            match output {
                Output::Roster(roster) => self.roster = Some(roster),
                output => self.outputs.push(output),
            }
        }
    }

    fn deliver_datagram(&mut self, index: usize) {
        let (source, Transmit { destination, payload }) = &self.sent[index];
        assert!(payload.len() <= self.max_payload_bytes);
        let (now, peer) = (self.network.now, PeerId(*source as u64));
        for receiver in (0..self.network.devices.len()).chain([CUSTOMER]).filter(|receiver| receiver != source) {
            let is_addressed = match destination {
                Destination::Broadcast => self.medium == Medium::Broadcast || receiver != CUSTOMER,
                Destination::Peer(peer) => peer.0 == receiver as u64,
            };
            let draw = u16::from_le_bytes(Hash::compute("loss", &(index, receiver, now)).truncate()) % 100;
            let is_cut = self.are_voters_isolated && *source != CUSTOMER && receiver != CUSTOMER
                || self.muted.contains(source)
                || self.absent.contains(source)
                || self.absent.contains(&receiver);
            match (self.network.devices.get_mut(receiver), &mut self.visit) {
                _ if !is_addressed || is_cut || draw < self.loss_percent.into() => {}
                (Some(device), _) => device.engine.handle_datagram(now, peer, payload),
                (None, Some(visit)) => _ = visit.handle_datagram(now, peer, payload),
                (None, None) => {}
            }
        }
    }

    fn run_for(&mut self, duration: Duration) {
        let end = self.network.now + duration;
        while self.network.now < end {
            self.run_step();
        }
    }

    #[track_caller]
    fn wait_for<T>(&mut self, find: impl Fn(&mut Self) -> Option<T>) -> T {
        let deadline = self.network.now + Duration::from_secs(20);
        loop {
            if let Some(value) = find(self) {
                return value;
            }
            assert!(self.network.now < deadline, "timeout");
            self.run_step();
        }
    }

    fn get_stall_state(&mut self) -> StallState {
        let now = self.network.now;
        self.get_visit().get_stall_state(now)
    }

    /// Starts a visit, waits for the stall, and returns the purchase `tag` of `amount` from the offset `start` of `ticket`.
    #[track_caller]
    fn sign_request(&mut self, ticket: &BearerTicket, tag: u8, start: u64, amount: u64) -> SaleRequest {
        let now = self.network.now;
        self.start_visit().set_waiting(now, true);
        let clock_s = self.wait_for(|stall| match stall.get_stall_state() {
            StallState::Available { clock_s } => Some(clock_s),
            _ => None,
        });
        self.get_visit().set_waiting(now, false);
        let ((source, grant), (memo, name)) = (ticket.ticket.to_source(), Default::default());
        let draws = vec![SaleDraw { source, start, amount }];
        let terms = SaleTerms { tag: PurchaseTag([tag; 8]), memo, name, deadline_s: clock_s + TIMEOUT_S, draws };
        SaleRequest::sign(&self.code.genesis.compute_group_id(), terms, [(&ticket.seed.to_secret_key(), grant)])
    }

    fn submit_request(&mut self, request: &SaleRequest) {
        let now = self.network.now;
        self.get_visit().submit_request(now, request.clone());
    }

    fn resume_request(&mut self, request: &SaleRequest) {
        let now = self.network.now;
        self.start_visit().resume_request(now, request.clone());
    }

    /// Waits for a result, and checks that its receipt holds a quorum's shares.
    #[track_caller]
    fn wait_for_result(&mut self) -> SaleResult {
        let Output::Answered { id, result, receipt } = self.wait_for(|stall| stall.outputs.pop()) else { panic!() };
        let (voters, SaleReceipt { genesis, shares, .. }) = (receipt.get_voters(), *receipt);
        assert_eq!(shares.len(), voters.get_quorum());
        assert!(shares.is_sorted_by(|left, right| left.signer_index < right.signer_index));
        for share in shares {
            assert!(share.verify(&genesis.compute_group_id(), &voters, &DirectVerifier));
            assert!(share.find_answer(&id).unwrap().implies(&result));
        }
        result
    }

    #[track_caller]
    fn complete_purchase(&mut self, ticket_index: u8, amount: u64) -> SaleRequest {
        let request = self.sign_request(&issue_ticket(ticket_index), ticket_index, 0, amount);
        self.submit_request(&request);
        assert!(matches!(self.wait_for_result(), SaleResult::Applied { refunded: 0, .. }));
        request
    }

    fn get_takings(&self) -> i64 {
        self.network.devices[0].engine.get_balance().final_balance
    }

    /// Returns how many datagrams the senders for which `is_counted` holds send within `duration`.
    fn count_datagrams(&mut self, duration: Duration, is_counted: impl Fn(usize) -> bool) -> usize {
        self.sent.clear();
        self.run_for(duration);
        self.sent.iter().filter(|(source, _)| is_counted(*source)).count()
    }

    fn list_sent_shares(&self) -> Vec<ResultShare> {
        let mut link = CustomerLink::new(&self.code.genesis.compute_group_id(), self.max_payload_bytes, 0).unwrap();
        let find_share = |(source, sent): &(usize, Transmit)| {
            let input = link.handle_datagram(self.network.now, PeerId(*source as u64), &sent.payload);
            let CustomerInput::Frame(frame) = input else { return None };
            if let Ok(Frame::Share(share)) = codec::decode(&frame) { Some(share) } else { None }
        };
        self.sent.iter().filter_map(find_share).collect()
    }

    fn restart_till(&mut self, disk: crate::network::Disk) {
        let others = self.network.devices.split_off(1);
        self.network.devices.clear();
        self.network.add_device(disk, Engine::open);
        self.network.devices.extend(others);
    }
}

#[test]
fn purchases_complete_under_loss_on_each_medium_and_frame_size() {
    for staff_count in [1, 2, 4, 7] {
        for (medium, max_payload_bytes) in
            [(Medium::Broadcast, 1400), (Medium::Broadcast, 128), (Medium::Unicast, 1400)]
        {
            let mut stall = Stall::open_on(staff_count, medium, max_payload_bytes);
            stall.loss_percent = 20;
            for index in 0..10 {
                stall.roster = None;
                stall.code.chain.retain(|_| index < 5);
                stall.complete_purchase(index, 100);
            }
            assert!(stall.get_visit().is_idle() && stall.get_visit().poll_timeout().is_none());
            assert_eq!(stall.count_datagrams(Duration::from_secs(5), |source| source == CUSTOMER), 0);
            assert_eq!(stall.get_takings(), 1000, "{staff_count} staff, {medium:?}, {max_payload_bytes} bytes");
        }
    }
}

#[test]
fn code_s_chain_replaces_the_roster_proof_only_if_it_verifies() {
    let mut stall = Stall::open(4);
    assert!(matches!(stall.start_visit().poll_output(), Some(Output::Roster(_))));
    stall.code.chain[0].checkpoint.height += 1;
    assert_eq!(stall.start_visit().poll_output(), None);
    stall.complete_purchase(0, 100);
}

#[test]
fn customer_signs_nothing_while_no_quorum_answers() {
    let mut stall = Stall::open(4);
    let now = stall.network.now;
    stall.absent = vec![2, 3];
    stall.start_visit().set_waiting(now, true);
    for _ in 0..2000 {
        stall.run_step();
        assert_eq!(stall.get_stall_state(), StallState::Unheard);
    }
    stall.get_visit().set_waiting(now, false);
    assert_eq!(stall.get_visit().poll_timeout(), None);
}

#[test]
fn purchase_completes_whichever_voter_is_absent() {
    for absent in 0..4 {
        let mut stall = Stall::open(4);
        for index in 0..4 {
            let request = stall.sign_request(&issue_ticket(index), index, 0, 100);
            stall.absent = vec![absent];
            stall.submit_request(&request);
            assert!(matches!(stall.wait_for_result(), SaleResult::Applied { .. }));
        }
    }
}

#[test]
fn shares_of_half_of_the_voters_are_no_result() {
    let mut stall = Stall::open(4);
    let request = stall.complete_purchase(0, 100);
    stall.run_for(Duration::from_secs(2));
    stall.muted = vec![0, 1];
    stall.resume_request(&request);
    stall.run_for(Duration::from_secs(3));
    assert_eq!(stall.outputs, []);
    stall.muted.clear();
    assert!(matches!(stall.wait_for_result(), SaleResult::Applied { .. }));
}

#[test]
fn till_sends_no_share_before_its_commit_has_finished() {
    let mut stall = Stall::open(1);
    let request = stall.sign_request(&issue_ticket(0), 0, 0, 100);
    let disk = stall.network.devices[0].disk.create_copy();
    stall.network.devices[0].engine.delegate_commits();
    stall.submit_request(&request);
    assert_eq!(stall.count_datagrams(Duration::from_secs(3), |source| source == 0), 0);
    stall.restart_till(disk);
    assert_eq!(stall.get_takings(), 0);
    assert!(matches!(stall.wait_for_result(), SaleResult::Applied { .. }));
    assert_eq!(stall.get_takings(), 100);
}

#[test]
fn lost_answer_is_repeated_days_later_and_after_both_devices_restart() {
    for staff_count in [1, 4] {
        let mut stall = Stall::open(staff_count);
        let request = stall.sign_request(&issue_ticket(0), 0, 0, 100);
        stall.submit_request(&request);
        stall.run_step();
        stall.absent = vec![CUSTOMER];
        stall.run_for(Duration::from_secs(60));
        assert_eq!((stall.get_takings(), stall.outputs.len()), (100, 0));
        assert_eq!(stall.get_visit().poll_timeout(), None, "the retries stop after the deadline");

        stall.network.now += Duration::from_secs(2 * 86_400);
        stall.restart_till(stall.network.devices[0].disk.create_copy());
        stall.absent.clear();
        stall.resume_request(&request);
        assert!(matches!(stall.wait_for_result(), SaleResult::Applied { .. }));
        assert_eq!(stall.get_takings(), 100);
    }
}

#[test]
fn lost_request_lapses_at_the_next_visit() {
    for staff_count in [1, 4] {
        let mut stall = Stall::open(staff_count);
        let request = stall.sign_request(&issue_ticket(0), 0, 0, 100);
        stall.run_for(Duration::from_secs(60));
        stall.resume_request(&request);
        assert!(matches!(stall.wait_for_result(), SaleResult::Rejected { reason: Rejection::Lapsed, .. }));
        assert_eq!(stall.get_takings(), 0);
    }
}

#[test]
fn request_that_reaches_a_minority_later_does_not_apply_when_the_quorum_returns() {
    let mut stall = Stall::open(4);
    let request = stall.sign_request(&issue_ticket(0), 0, 0, 100);
    (stall.absent, stall.sent) = (vec![CUSTOMER], Vec::new());
    stall.submit_request(&request);
    stall.run_for(Duration::from_secs(15));
    stall.absent = vec![2, 3];
    // Both the customer's retries and a replay of its first frames reach two voters before the deadline.
    for index in 0..stall.sent.len() {
        if stall.sent[index].0 == CUSTOMER {
            stall.deliver_datagram(index);
        }
    }
    stall.run_for(Duration::from_secs(60));
    stall.absent.clear();
    stall.run_for(Duration::from_secs(10));
    stall.resume_request(&request);
    assert!(matches!(stall.wait_for_result(), SaleResult::Rejected { reason: Rejection::Lapsed, .. }));
}

#[test]
fn restored_device_that_repeats_a_purchase_learns_the_first_result() {
    let mut stall = Stall::open(4);
    let first = stall.sign_request(&issue_ticket(0), 0, 0, 100);
    stall.submit_request(&first);
    let SaleResult::Applied { position, .. } = stall.wait_for_result() else { panic!() };
    let second = stall.sign_request(&issue_ticket(1), 0, 0, 100);
    stall.submit_request(&second);
    assert_eq!(stall.wait_for_result(), SaleResult::Repeated { position, rejection: None });
    assert_eq!(stall.get_takings(), 100);
}

#[test]
fn next_visit_learns_of_a_refund() {
    let mut stall = Stall::open(4);
    let request = stall.sign_request(&issue_ticket(0), 0, 0, 100);
    stall.submit_request(&request);
    let SaleResult::Applied { position, .. } = stall.wait_for_result() else { panic!() };
    stall.run_for(Duration::from_secs(1));
    let refund = Request::Refund { position, amount: Some(30), reference: String::new() };
    stall.network.devices[0].engine.submit(stall.network.now, "refund".parse().unwrap(), refund).unwrap();
    stall.run_for(Duration::from_secs(5));

    let now = stall.network.now;
    stall.start_visit().query_source(now, request.terms.draws[0].source, &issue_ticket(0).seed.to_secret_key());
    let Output::SourceStatus { status, .. } = stall.wait_for(|stall| stall.outputs.pop()) else { panic!() };
    assert_eq!((status.next_offset, status.net_drawn), (100, 70));
    stall.resume_request(&request);
    assert_eq!(stall.wait_for_result(), SaleResult::Applied { position, refunded: 30 });
}

/// Bug 1425: a refresh took a late duplicate of an earlier answer, also if that refresh was still running.
#[test]
fn refresh_ignores_answers_that_were_read_before_it_started() {
    for (is_sale, is_first_answered) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut stall = Stall::open(1);
        let request = stall.sign_request(&issue_ticket(0), 0, 0, 100);
        stall.submit_request(&request);
        let SaleResult::Applied { position, .. } = stall.wait_for_result() else { panic!() };
        let start_refresh = |stall: &mut Stall| {
            let (now, key) = (stall.network.now, issue_ticket(0).seed.to_secret_key());
            match is_sale {
                true => stall.get_visit().query_refunds(now, request.clone()),
                false => stall.get_visit().query_source(now, request.terms.draws[0].source, &key),
            }
            stall.get_visit().restart_retries(now);
        };
        stall.muted.extend((!is_first_answered).then_some(0));
        start_refresh(&mut stall);
        stall.run_for(Duration::from_secs(2));
        assert_eq!(std::mem::take(&mut stall.outputs).len(), usize::from(is_first_answered));
        let earlier_indices = Vec::from_iter((0..stall.sent.len()).filter(|&index| stall.sent[index].0 == 0));
        let refund = Request::Refund { position, amount: Some(30), reference: String::new() };
        stall.network.devices[0].engine.submit(stall.network.now, "refund".parse().unwrap(), refund).unwrap();
        stall.run_for(Duration::from_secs(2));

        stall.muted.clear();
        start_refresh(&mut stall);
        earlier_indices.into_iter().for_each(|index| stall.deliver_datagram(index));
        let refunded = match stall.wait_for(|stall| stall.outputs.pop()) {
            Output::SourceStatus { status, .. } => 100 - status.net_drawn,
            Output::Answered { result, .. } => result.get_returned_amount(100),
            output => panic!("unexpected {output:?}"),
        };
        assert_eq!(refunded, 30, "is_sale = {is_sale}, is_first_answered = {is_first_answered}");
    }
}

/// Bug 974: the retries lasted until the request's deadline.
#[test]
fn query_for_refunds_stops_once_the_stall_has_been_silent_for_10_s() {
    let mut stall = Stall::open(1);
    let request = stall.sign_request(&issue_ticket(0), 0, 0, 100);
    stall.submit_request(&request);
    stall.wait_for_result();
    stall.run_for(Duration::from_secs(1));
    let now = stall.network.now;
    stall.absent.push(0);
    stall.get_visit().query_refunds(now, request);
    stall.run_for(Duration::from_secs(15));
    assert_eq!(stall.get_visit().poll_timeout(), None);
}

/// Bug 1322: the ticket's public key, which every stall learns, was enough.
#[test]
fn only_the_holder_of_a_ticket_can_ask_what_a_stall_has_drawn() {
    let mut stall = Stall::open(1);
    let source = stall.complete_purchase(0, 100).terms.draws[0].source;
    let now = stall.network.now;
    stall.start_visit().query_source(now, source, &issue_ticket(1).seed.to_secret_key());
    stall.sent.clear();
    stall.run_for(Duration::from_secs(5));
    assert_eq!(stall.list_sent_shares(), []);

    let now = stall.network.now;
    stall.start_visit().query_source(now, source, &issue_ticket(0).seed.to_secret_key());
    assert!(matches!(stall.wait_for(|stall| stall.outputs.pop()), Output::SourceStatus { .. }));
    assert_ne!(stall.list_sent_shares(), []);
}

/// Bug 1321: the salt was a prefix of the index's hash, which a customer of an idle stall knows.
#[test]
fn shares_of_an_idle_stall_have_another_salt_for_each_voter_and_question() {
    let mut stall = Stall::open(4);
    let requests = [0, 1].map(|index| stall.complete_purchase(index, 100));
    stall.run_for(Duration::from_secs(2));
    stall.sent.clear();
    for request in &requests {
        stall.resume_request(request);
        stall.wait_for_result();
        stall.run_for(Duration::from_secs(1));
    }
    let shares = stall.list_sent_shares();
    assert_eq!(BTreeSet::from_iter(shares.iter().map(|share| share.mark.length)), [2].into());
    assert_eq!(BTreeSet::from_iter(shares.iter().map(|share| share.mark.salt)).len(), 8);
}

#[test]
fn former_sole_voter_cannot_answer_a_customer_that_knows_a_later_roster() {
    for has_new_code in [false, true] {
        let mut stall = Stall::open(1);
        let early_disk = stall.network.devices[0].disk.create_copy();
        stall.add_staff(3);
        stall.complete_purchase(0, 100);
        if has_new_code {
            stall.print_code();
            stall.roster = None;
        }
        stall.network.devices.truncate(1);
        stall.restart_till(early_disk);
        let request = stall.sign_request(&issue_ticket(1), 1, 0, 70);
        stall.submit_request(&request);
        stall.run_for(Duration::from_secs(10));
        assert_eq!((stall.get_takings(), stall.outputs.len()), (70, 0), "has_new_code = {has_new_code}");
    }
}

#[test]
fn request_with_a_forged_ticket_causes_no_event() {
    let mut stall = Stall::open(4);
    let forged = BearerTicket::issue(Currency::default(), 5000, KeySeed([9; 32]), &SecretKey::from_seed([8; 32]));
    let request = stall.sign_request(&forged, 0, 0, 100);
    let get_sync_count = |stall: &Stall| stall.network.devices[0].engine.get_metrics().counters["engine_syncs"];
    let earlier_count = get_sync_count(&stall);
    stall.submit_request(&request);
    stall.run_for(Duration::from_secs(10));
    assert_eq!((get_sync_count(&stall), stall.outputs.len()), (earlier_count, 0));
}

#[test]
fn replaced_ticket_is_blocked_by_its_owner_s_next_purchase() {
    let mut stall = Stall::open(4);
    let lost = issue_ticket(0);
    stall.revocations = vec![TicketRevocation::sign(lost.ticket.key, &get_operator_key())];
    stall.complete_purchase(1, 100);
    stall.revocations.clear();
    let request = stall.sign_request(&lost, 0, 0, 100);
    stall.submit_request(&request);
    assert!(matches!(stall.wait_for_result(), SaleResult::Rejected { reason: Rejection::TicketBlocked, .. }));
}

#[test]
fn dissolved_stall_says_that_a_lost_request_is_never_ordered() {
    for staff_count in [1, 4] {
        let mut stall = Stall::open(staff_count);
        let request = stall.sign_request(&issue_ticket(0), 0, 0, 100);
        stall.network.devices[0]
            .engine
            .submit(stall.network.now, "end".parse().unwrap(), Request::Dissolve {})
            .unwrap();
        stall.run_for(Duration::from_secs(60));
        stall.resume_request(&request);
        assert_eq!(stall.wait_for_result(), SaleResult::NeverOrdered);
        assert_eq!(stall.get_stall_state(), StallState::Dissolved);
    }
}

/// Bug 1773: a voter that held the request at the dissolution neither answered its polls nor reported it as unknown.
#[test]
fn request_that_races_the_dissolution_gets_a_prompt_result() {
    let get_result = |step_count| {
        let mut stall = Stall::open(4);
        let request = stall.sign_request(&issue_ticket(0), 0, 0, 100);
        let network = &mut stall.network;
        network.devices[0].engine.submit(network.now, "end".parse().unwrap(), Request::Dissolve {}).unwrap();
        stall.run_for(STEP * step_count);
        stall.submit_request(&request);
        let submitted_at = stall.network.now;
        let result = stall.wait_for_result();
        let delay = stall.network.now - submitted_at;
        assert!(delay < Duration::from_secs(5), "{delay:?} for a request {step_count} steps after the dissolve");
        result
    };
    assert!(Vec::from_iter((0..12).map(get_result)).contains(&SaleResult::NeverOrdered));
}

/// Dissolves a stall of four, and then sends `request` while the shares of two voters are lost.
fn dissolve_and_drop_first_shares(stall: &mut Stall, request: &SaleRequest) {
    stall.network.devices[0].engine.submit(stall.network.now, "end".parse().unwrap(), Request::Dissolve {}).unwrap();
    stall.run_for(Duration::from_secs(60));
    stall.resume_request(request);
    stall.wait_for(|stall| (stall.get_stall_state() == StallState::Dissolved).then_some(()));
    stall.muted = vec![0, 1];
    stall.run_for(Duration::from_secs(5));
    stall.muted.clear();
}

/// Bug 1021: after the first share the customer only polled, and no index holds such a result.
#[test]
fn dissolved_stall_s_result_arrives_although_its_first_shares_are_lost() {
    let mut stall = Stall::open(4);
    let request = stall.sign_request(&issue_ticket(0), 0, 0, 100);
    dissolve_and_drop_first_shares(&mut stall, &request);
    assert_eq!(stall.wait_for_result(), SaleResult::NeverOrdered);
}

/// Bug 1210: another request for a paid purchase read `NeverOrdered`.
#[test]
fn dissolved_stall_repeats_the_result_of_a_paid_purchase_although_its_first_shares_are_lost() {
    let mut stall = Stall::open(4);
    let paid_request = stall.complete_purchase(0, 100);
    stall.resume_request(&paid_request);
    let SaleResult::Applied { position, .. } = stall.wait_for_result() else { panic!("the purchase is not applied") };
    let request = stall.sign_request(&issue_ticket(1), 0, 0, 100);
    dissolve_and_drop_first_shares(&mut stall, &request);
    assert_eq!(stall.wait_for_result(), SaleResult::Repeated { position, rejection: None });
}

#[test]
fn old_codes_and_stored_rosters_lead_to_the_present_roster() {
    let mut stall = Stall::open(1);
    let mut starts = vec![(stall.code.clone(), None)];
    for (ticket_index, added_count) in [(0, 3), (1, 1), (2, 2)] {
        stall.add_staff(added_count);
        stall.complete_purchase(ticket_index, 100);
        starts.push((stall.code.clone(), stall.roster.clone()));
        stall.print_code();
        starts.push((stall.code.clone(), None));
    }
    for index in [0, 1, 2] {
        stall.network.devices[index].engine.sleep(stall.network.now).unwrap();
        stall.run_for(Duration::from_secs(10));
        assert_eq!(stall.network.devices[index].engine.get_phase(), Phase::Asleep);
    }
    let mut expected = stall.network.devices[6].engine.get_status(stall.network.now).voters;
    expected.sort();
    for (ticket_index, start) in (3..).zip(starts) {
        (stall.code, stall.roster) = start;
        stall.complete_purchase(ticket_index, 100);
        assert_eq!(stall.roster.as_ref().unwrap().get_voters().as_slice(), expected);
    }
}

/// Bug 229. `staff::outages` has the outages that start after a voter has carried the request.
#[test]
fn request_that_reaches_no_quorum_before_its_deadline_lapses() {
    let mut stall = Stall::open(4);
    let request = stall.sign_request(&issue_ticket(0), 0, 0, 100);
    stall.absent = vec![2, 3];
    stall.submit_request(&request);
    stall.run_for(Duration::from_secs(90));
    stall.absent.clear();
    assert!(matches!(stall.wait_for_result(), SaleResult::Rejected { reason: Rejection::Lapsed, .. }));
    assert_eq!(stall.network.devices[0].engine.list_late_sales().unwrap().len(), 0);
}

#[test]
fn sole_till_sends_only_its_two_answers_per_purchase_and_none_when_idle() {
    let mut stall = Stall::open(1);
    stall.complete_purchase(0, 100);
    stall.run_for(Duration::from_secs(120));
    assert_eq!(Vec::from_iter(stall.sent.iter().map(|(source, _)| *source)), [CUSTOMER, 0, 0, CUSTOMER, 0, 0]);
    assert!(stall.network.devices[0].engine.get_status(stall.network.now).holds_only_copy);

    stall.add_staff(1);
    stall.complete_purchase(1, 100);
    stall.run_for(Duration::from_secs(5));
    assert!(!stall.network.devices[0].engine.get_status(stall.network.now).holds_only_copy);
    assert_eq!(stall.network.devices[1].engine.get_log_head(), stall.network.devices[0].engine.get_log_head());
}

#[test]
fn stall_that_cannot_order_lets_new_customers_wait_unsigned_and_ask_rarely() {
    let mut stall = Stall::open(4);
    let request = stall.sign_request(&issue_ticket(0), 0, 0, 100);
    stall.are_voters_isolated = true;
    stall.submit_request(&request);
    stall.run_for(Duration::from_secs(25));
    let now = stall.network.now;
    stall.start_visit().set_waiting(now, true);
    stall.wait_for(|stall| (stall.get_stall_state() == StallState::Overloaded).then_some(()));
    assert!(stall.count_datagrams(Duration::from_secs(20), |source| source == CUSTOMER) <= 5);
    stall.are_voters_isolated = false;
    stall.wait_for(|stall| matches!(stall.get_stall_state(), StallState::Available { .. }).then_some(()));
}

#[test]
fn chain_from_the_founder_alone_does_not_replace_a_pinned_roster() {
    let mut stall = Stall::open(1);
    let early_disk = stall.network.devices[0].disk.create_copy();
    stall.add_staff(3);
    stall.print_code();
    // The founder starts a second history with other staff, and takes it beyond the pinned epoch.
    stall.network.devices.truncate(1);
    stall.restart_till(early_disk);
    stall.key_offset = 10;
    stall.add_staff(6);
    assert!(stall.network.devices[0].engine.get_status(stall.network.now).epoch > stall.code.epoch.into());
    let request = stall.sign_request(&issue_ticket(0), 0, 0, 100);
    stall.submit_request(&request);
    stall.run_for(Duration::from_secs(10));
    assert_eq!((stall.get_takings(), stall.outputs.len()), (100, 0));
}

/// Bug 1360. The queries of several unanswered requests are further apart than an answer shows the stall to be present.
#[test]
fn several_requests_that_an_outage_delayed_are_sent_once_the_stall_answers() {
    for staff_count in [1, 4] {
        let mut stall = Stall::open(staff_count);
        let requests = [0, 1].map(|index| stall.sign_request(&issue_ticket(index), index, 0, 100));
        stall.absent = vec![CUSTOMER];
        requests.iter().for_each(|request| stall.submit_request(request));
        stall.run_for(Duration::from_secs(9));
        stall.absent.clear();
        for _ in requests {
            assert!(matches!(stall.wait_for_result(), SaleResult::Applied { .. }), "{staff_count} staff");
        }
    }
}

/// Bug 1360. A stall of which only some voters are heard is not silent.
#[test]
fn retries_outlast_the_deadline_while_a_minority_of_the_voters_answers() {
    let mut stall = Stall::open(4);
    let request = stall.sign_request(&issue_ticket(0), 0, 0, 100);
    stall.absent = vec![CUSTOMER];
    stall.submit_request(&request);
    stall.run_for(Duration::from_secs(5));
    (stall.absent, stall.muted) = (Vec::new(), vec![2, 3]);
    stall.run_for(Duration::from_secs(2 * u64::from(TIMEOUT_S)));
    assert!(stall.outputs.is_empty());
    stall.muted.clear();
    assert!(!matches!(stall.wait_for_result(), SaleResult::Applied { .. }));
}

/// Bug 1753.
#[test]
fn idle_voters_summaries_do_not_acknowledge_a_lost_request() {
    let mut stall = Stall::open(4);
    let mut summary_count = 0;
    for index in 0..8 {
        let request = stall.sign_request(&issue_ticket(index), index, 0, 100);
        stall.muted = vec![CUSTOMER];
        stall.submit_request(&request);
        summary_count += stall.count_datagrams(Duration::from_millis(1400), |source| source != CUSTOMER);
        let queries = stall.sent.iter().filter(|(source, _)| *source == CUSTOMER);
        let request_bytes = codec::get_encoded_size(&request);
        assert!(queries.filter(|(_, query)| query.payload.len() > request_bytes).count() >= 5);
        stall.muted.clear();
        assert!(matches!(stall.wait_for_result(), SaleResult::Applied { .. }));
        stall.run_for(Duration::from_secs(5));
    }
    assert!(summary_count > 0);
}
