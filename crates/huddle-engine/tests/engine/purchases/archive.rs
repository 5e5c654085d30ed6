//! Archived accounts, and the requests that wait for them or for a proof.

mod blocks;
mod debts;

use std::ops::Range;
use std::time::Duration;

use huddle_engine::message::{CarryRequest, Message, PrerequisiteRequest, Prerequisites};
use huddle_engine::{
    Engine, MemberState, NewGroup, PageQuery, Participant, Phase, Request, SubmissionState, SubmissionView, WaitReason,
};
use huddle_ledger::testing::{self, FOUNDER, derive_seed, issue_ticket};
use huddle_link::{Link, LinkConfig, Recipient};
use huddle_store::{MemoryDisk, Store, Table};
use huddle_types::{
    AccountId, Admission, BearerTicket, Currency, Entries, Event, EventBody, EventId, ForkProof, Hash, Item, Join,
    KeySeed, Medium, Operation, Payload, PeerId, PublicKey, SecretKey, SignedEntries, VendorIdentity, VoterId, codec,
};
use rand::rngs::ChaCha20Rng;
use rand::{RngExt, SeedableRng};

use super::{Stall, TWO_HOURS_MS, Wallet};
use crate::network::{Disk, Network, derive_key};

const STAFF: usize = 1;
const CUSTOMER: usize = 2;
/// The indices of the keys of visitors, which have no device, start here.
const FIRST_VISITOR_INDEX: usize = 1000;

fn get_key(index: usize) -> PublicKey {
    derive_key(index).get_public_key()
}

fn build_transfer(payee: usize, amount: u64) -> Request {
    Request::Transfer { payee: get_key(payee), amount, reference: String::new() }
}

fn build_refund(position: u64, amount: Option<u64>) -> Request {
    Request::Refund { position, amount, reference: String::new() }
}

/// Returns a vendor's stall with a till, [`STAFF`], which has no vote, and [`CUSTOMER`].
fn open_vendor_stall(ticket_values: &[u64]) -> Stall {
    let (name, operator) = ("Tacos".parse().unwrap(), testing::derive_key(FOUNDER));
    let identity = VendorIdentity::issue(name, Currency::default(), 4000, KeySeed([2; 32]), &operator);
    let mut stall = Stall { network: Network::default(), customer: CUSTOMER, wallet: Wallet::create(ticket_values) };
    stall.network.add_device(MemoryDisk::new(), |config, store, now| {
        let group = NewGroup::new_stall(&config, &identity, None)?;
        Engine::create(config, store, group, now)
    });
    stall.network.start_member();
    stall.network.wait_for_phase(STAFF, Phase::Following);
    stall.add_customer(Disk::default(), 0);
    stall
}

impl Stall {
    fn record_sale(&mut self, id: &str, amount: u64) -> u64 {
        self.complete_purchase(id, amount);
        self.network.run_for(Duration::from_secs(1));
        self.get_submission(id).position.unwrap()
    }
}

impl Network {
    fn run_except(&mut self, absent: &[usize], duration_ms: u64) {
        let is_delivered = |source, destination| !absent.contains(&source) && !absent.contains(&destination);
        self.run_with_filter(Duration::from_millis(duration_ms), is_delivered);
    }

    fn start_request(&mut self, index: usize, id: &str, request: Request) {
        self.devices[index].engine.submit(self.now, id.parse().unwrap(), request).unwrap();
    }

    fn read_submission(&self, index: usize, id: &str) -> SubmissionView {
        self.devices[index].engine.get_submission(&id.parse().unwrap()).unwrap()
    }

    /// Waits until submission `id` of device `index` is applied, and returns its position.
    #[track_caller]
    fn expect_applied(&mut self, index: usize, id: &str) -> u64 {
        self.wait_until(index, |engine| {
            engine.get_submission(&id.parse().unwrap()).unwrap().state != SubmissionState::Pending
        });
        let view = self.read_submission(index, id);
        assert_eq!(view.state, SubmissionState::Applied, "{view:?}");
        view.position.unwrap()
    }

    /// Waits until the split `id` of device 1 is refused because `accounts` joined or left.
    #[track_caller]
    fn expect_ambiguous_split(&mut self, id: &str, accounts: &str) {
        self.wait_until(1, |engine| engine.list_pending_submissions().is_empty());
        let view = self.read_submission(1, id);
        let expected = (SubmissionState::Rejected, Some("ambiguous_participants"));
        assert_eq!((view.state, view.reason.as_deref()), expected, "expected a change of {accounts}");
    }

    fn suspend_device(&mut self, index: usize) {
        self.devices[index].engine.sleep(self.now).unwrap();
        self.wait_for_phase(index, Phase::Asleep);
    }

    fn reopen_device(&mut self, index: usize) {
        self.replace_device(index, self.devices[index].disk.create_copy());
    }

    /// Delivers `message` to device 0, from a station that holds only the group key.
    fn inject_message(&mut self, message: &Message) {
        let (engine, payload) = (&mut self.devices[0].engine, codec::encode(message));
        let seed = u64::from_le_bytes(Hash::compute("seed", &(&payload, self.now)).truncate());
        let (group_key, member) = (engine.get_group_key(), (&get_key(999)).into());
        let config = LinkConfig { group_key, member, medium: Medium::Broadcast, max_payload_bytes: 1400, seed };
        let mut link = Link::new(config, self.now).unwrap();
        link.send_message(self.now, Recipient::Neighbors, &payload).unwrap();
        link.handle_timeout(self.now + Duration::from_millis(100));
        let datagrams = Vec::from_iter(std::iter::from_fn(|| link.poll_transmit()));
        assert!(!datagrams.is_empty());
        datagrams.iter().for_each(|sent| engine.handle_datagram(self.now, PeerId(999), &sent.payload));
    }

    fn inject_item(&mut self, item: Item) {
        self.inject_message(&Message::Carry(CarryRequest { carrier_index: None, items: vec![item] }));
    }

    fn sign_run(&self, key: &SecretKey, first_nonce: u64, operations: Vec<Operation>) -> Box<SignedEntries> {
        let entries = Entries::new(first_nonce, 0, operations);
        Box::new(SignedEntries::sign(&self.devices[0].engine.get_group_id(), entries, key))
    }

    /// Has `count` accounts join with tickets, and then leave.
    fn inject_visitors(&mut self, count: usize) {
        let first_index = FIRST_VISITOR_INDEX + self.devices[0].engine.list_accounts(self.now).unwrap().accounts.len();
        let status = self.devices[0].engine.get_status(self.now);
        for index in first_index..first_index + count {
            let ticket = match status.settings.issuer.filter(|&issuer| issuer != status.key) {
                Some(_) => issue_ticket(index as u64, 1),
                None => {
                    BearerTicket::issue(Currency::default(), 1, derive_seed("ticket", index as u64), &derive_key(0))
                }
            };
            let admission = Admission::from_ticket(&status.group_id, &get_key(index), &ticket);
            let join = Operation::Join(Box::new(Join { name: Default::default(), admission }));
            self.inject_item(Item::Carried(self.sign_run(&derive_key(index), 0, vec![join, Operation::Leave])));
        }
    }

    /// Extends the log by `visitor_count` visitors, and certifies it without the `absent` devices.
    fn add_checkpoint(&mut self, absent: &[usize], visitor_count: usize) {
        self.inject_visitors(visitor_count);
        self.run_except(absent, 4000);
        // An export requests a checkpoint.
        self.devices[0].engine.export_statement(self.now).unwrap();
        self.run_except(absent, 4000);
    }

    fn is_archived(&self, index: usize) -> bool {
        self.devices[0].engine.list_members().iter().all(|member| member.key != get_key(index))
    }

    /// Runs without the `absent` devices until the accounts of the devices in `indices` are archived.
    fn archive_accounts(&mut self, indices: Range<usize>, absent: &[usize]) {
        let deadline = self.now + Duration::from_secs(600);
        while !indices.clone().all(|index| self.is_archived(index)) {
            assert!(self.now < deadline, "the accounts of devices {indices:?} are not archived");
            self.add_checkpoint(absent, 12);
        }
    }
}

#[test]
fn customer_that_was_archived_while_away_pays_twice_and_has_its_history() {
    for is_restarted in [false, true] {
        let mut stall = Stall::open("Tacos", &[0, 0], &Wallet::create(&[5000]));
        stall.record_sale("first", 1);
        stall.network.archive_accounts(1..2, &[1]);
        (0..3).for_each(|_| stall.network.add_checkpoint(&[1], 1));
        if is_restarted {
            stall.network.reopen_device(1);
            stall.network.devices[1].engine.set_ticket_store(stall.wallet.clone());
        }
        // The till revives the account after the checkpoint that the customer will install.
        stall.network.start_request(
            0,
            "request",
            Request::RequestPayment { payer: get_key(1), amount: 1, reference: String::new() },
        );
        stall.network.run_except(&[1], 1000);
        let positions = [stall.record_sale("second", 20), stall.record_sale("third", 300)];
        let query = PageQuery { cursor: 0, limit: PageQuery::MAX_LIMIT, is_descending: false };
        let history = stall.network.devices[1].engine.read_history(query).unwrap().entries;
        assert!(positions.iter().all(|&position| history.iter().any(|entry| entry.position == position)));
        assert_eq!((stall.get_takings(), stall.wallet.list_remaining()), (321, vec![4679]));
    }
}

#[test]
fn account_that_exceeds_a_payload_is_revived_for_refunds_and_purchases() {
    let mut stall = open_vendor_stall(&[100; 16]);
    let positions = Vec::from_iter((0..15).map(|index| stall.record_sale(&format!("sale-{index}"), 100)));
    for refunder in [0, STAFF] {
        stall.network.archive_accounts(CUSTOMER..CUSTOMER + 1, &[]);
        stall.network.start_request(refunder, "refund", build_refund(positions[refunder], None));
        stall.network.expect_applied(refunder, "refund");
    }
    stall.network.archive_accounts(CUSTOMER..CUSTOMER + 1, &[]);
    stall.record_sale("last", 300);
    assert_eq!(stall.get_takings(), 1600);
}

#[test]
fn split_among_all_includes_archived_accounts_and_joins_that_its_node_missed() {
    let mut network = Network::form_group(6);
    network.suspend_device(5);
    network.archive_accounts(5..6, &[]);
    let list = network.devices[1].engine.list_accounts(network.now).unwrap();
    assert_eq!((list.accounts[5].key, list.missing_ids), (get_key(5), Vec::new()));
    network.suspend_device(1);
    network.add_member();
    network.devices[1].engine.wake(network.now).unwrap();
    let split = Request::SplitAmongAll { total: 700, reference: String::new() };
    network.start_request(1, "stale", split.clone());
    network.expect_ambiguous_split("stale", &format!("@{}", list.accounts.len()));
    network.start_request(1, "split", split.clone());
    let position = network.expect_applied(1, "split");
    let shares = network.devices[1].engine.get_payment_request(position).unwrap().shares;
    let expected = [0, 2, 3, 4, 5, 6].map(|index| (Some(get_key(index)), 100));
    assert_eq!(Vec::from_iter(shares.iter().map(|share| (share.debtor.key, share.amount))), expected);
}

#[test]
fn split_among_all_is_not_repeated_after_a_join_and_a_lost_store() {
    let split = Request::SplitAmongAll { total: 500, reference: "Fuel".into() };
    let mut network = Network::form_group(5);
    let store = network.devices[1].disk.store.create_copy();
    network.start_request(1, "split", split.clone());
    let position = network.expect_applied(1, "split");
    network.add_member();
    network.start_request(1, "split", split.clone());
    network.replace_device(1, Disk { store, counter: network.devices[1].disk.counter.create_copy() });
    network.start_request(1, "split", split);
    assert_eq!(network.expect_applied(1, "split"), position);
}

#[test]
fn archived_closed_account_is_neither_spendable_nor_revived() {
    let mut network = Network::form_group(5);
    network.complete_transfer(0, "gift", 4, 400);
    network.devices[4].engine.leave(network.now).unwrap();
    network.wait_for_phase(4, Phase::Left);
    network.archive_accounts(4..5, &[]);
    network.devices[4].engine.wake(network.now).unwrap();
    for _ in 0..2000 {
        network.run_except(&[], 10);
        let balance = network.devices[4].engine.get_balance();
        assert_eq!((balance.spendable, balance.is_current), (0, false));
    }
    network.reopen_device(4);
    network.wait_for_phase(4, Phase::Left);
    assert_eq!((network.devices[4].engine.get_balance().final_balance, network.is_archived(4)), (400, true));
}

#[test]
fn refund_that_was_signed_before_an_outage_is_applied_before_a_later_leave_or_dissolution() {
    for is_leaving in [false, true] {
        let mut stall = open_vendor_stall(&[5000]);
        let position = stall.record_sale("sale", 1000);
        let network = &mut stall.network;
        network.add_checkpoint(&[], 1);
        network.start_request(STAFF, "refund", build_refund(position, Some(400)));
        match is_leaving {
            true => network.devices[STAFF].engine.leave(network.now).unwrap(),
            false => network.start_request(STAFF, "dissolve", Request::Dissolve {}),
        }
        network.archive_accounts(CUSTOMER..CUSTOMER + 1, &[STAFF]);
        (0..9).for_each(|_| network.add_checkpoint(&[STAFF], 1));
        network.expect_applied(STAFF, "refund");
        network.wait_for_phase(STAFF, if is_leaving { Phase::Left } else { Phase::Dissolved });
        assert_eq!(stall.get_takings(), 600);
    }
}

#[test]
fn carrier_revives_the_payee_of_a_payment_that_was_signed_against_an_old_ledger() {
    let mut network = Network::form_group(6);
    network.suspend_device(5);
    network.suspend_device(4);
    network.archive_accounts(5..6, &[]);
    network.devices[4].engine.wake(network.now).unwrap();
    network.start_request(4, "payment", build_transfer(5, 70));
    network.devices[4].engine.leave(network.now).unwrap();
    network.expect_applied(4, "payment");
}

#[test]
fn staff_refunds_a_sale_that_it_has_not_fetched() {
    let mut stall = open_vendor_stall(&[5000]);
    stall.network.suspend_device(STAFF);
    let position = stall.record_sale("sale", 1000);
    (0..6).for_each(|_| stall.network.add_checkpoint(&[], 12));
    stall.network.reopen_device(STAFF);
    stall.network.start_request(STAFF, "refund", build_refund(position, None));
    stall.network.expect_applied(STAFF, "refund");
}

#[test]
fn refund_of_the_rest_includes_an_earlier_refund_that_is_rejected() {
    let mut network = Network::form_group(3);
    network.start_request(1, "payment", build_transfer(0, 1000));
    let position = network.expect_applied(1, "payment");
    network.complete_transfer(0, "spending", 2, 1_000_500);
    network.add_checkpoint(&[], 0);
    network.start_request(0, "part", build_refund(position, Some(800)));
    network.start_request(0, "deposit", Request::Deposit { account: get_key(0), amount: 500 });
    network.start_request(0, "rest", build_refund(position, None));
    network.expect_applied(0, "rest");
    assert_eq!(network.read_submission(0, "part").reason.as_deref(), Some("insufficient_funds"));
    assert_eq!(network.devices[0].engine.list_members()[1].balance, 0);
}

#[test]
fn fork_proof_expels_an_archived_account_and_stays_listed_once_it_is_archived_again() {
    let mut network = Network::form_group(5);
    network.suspend_device(4);
    network.archive_accounts(4..5, &[]);
    let group = network.devices[0].engine.get_group_id();
    let headers = [false, true].map(|coin| {
        let id = EventId { voter: VoterId(4), sequence: 1 };
        let body = EventBody { id, timestamp_ms: 0, coin, parents: Vec::new(), payload: Payload::default() };
        *Event::sign(&group, body, &derive_key(4)).signed_header()
    });
    // Device 0 alone has found the proof.
    let disk = network.devices[0].disk.create_copy();
    let mut store = Store::open_memory(&disk.store).unwrap();
    store.put_row(&Table::new("engine.fork_proofs"), &get_key(4), &ForkProof::new(group, get_key(4), headers));
    store.commit().unwrap();
    drop(store);
    network.replace_device(0, disk);
    network.wait_until(0, |engine| engine.list_members().iter().any(|member| member.state == MemberState::Expelled));
    network.archive_accounts(4..5, &[]);
    let proofs = network.devices[1].engine.list_fork_proofs();
    assert_eq!(Vec::from_iter(proofs.iter().map(|view| (view.accused, view.is_expelled))), [(get_key(4), true)]);
}

#[test]
fn only_a_signed_request_that_is_not_a_replay_revives_an_account() {
    let mut stall = Stall::open("Tacos", &[0, 0], &Wallet::create(&[5000]));
    stall.record_sale("sale", 100);
    let network = &mut stall.network;
    let build_request = |network: &Network, sender: usize, signer: usize| {
        let status = network.devices[0].engine.get_status(network.now);
        let prerequisites = Prerequisites { accounts: [AccountId(1)].into(), uncovered_position: None };
        let digest = Hash::compute("huddle/prerequisites", &(status.group_id, status.height, &prerequisites));
        let signature = derive_key(signer).sign(&digest);
        let request = PrerequisiteRequest { key: get_key(sender), height: status.height, prerequisites, signature };
        Message::CarryWithPrerequisites(CarryRequest { carrier_index: None, items: Vec::new() }, Box::new(request))
    };
    network.archive_accounts(1..2, &[1]);
    let store = Store::open_memory(&network.devices[0].disk.store.create_copy()).unwrap();
    let archived = store.get_archived_account(AccountId(1)).unwrap().unwrap();
    let mut forged = network.sign_run(&derive_key(7), archived.account.next_nonce, vec![Operation::Suspend]);
    forged.key = get_key(1);
    let executed = network.sign_run(&derive_key(1), 0, vec![Operation::Suspend]);
    [Item::Carried(forged), Item::Carried(executed), Item::Revive(archived.into())]
        .into_iter()
        .for_each(|item| network.inject_item(item));
    [(1, 7), (7, 7)]
        .into_iter()
        .for_each(|(sender, signer)| network.inject_message(&build_request(network, sender, signer)));
    network.run_except(&[1], 3000);
    assert!(network.is_archived(1));

    let request = build_request(network, 1, 1);
    for is_replay in [false, true] {
        network.archive_accounts(1..2, &[1]);
        network.inject_message(&request);
        network.run_except(&[1], 3000);
        assert_eq!(network.is_archived(1), is_replay);
    }
}

#[test]
fn unknown_payee_fails_on_a_device_without_a_vote_and_blocks_no_refund() {
    let mut stall = open_vendor_stall(&[5000]);
    let position = stall.record_sale("sale", 1000);
    stall.network.reopen_device(STAFF);
    stall.network.start_request(STAFF, "unknown", build_transfer(77, 1));
    stall.network.start_request(STAFF, "refund", build_refund(position, None));
    stall.network.expect_applied(STAFF, "refund");
    stall.network.wait_until(STAFF, |engine| engine.list_pending_submissions().is_empty());
    assert_eq!(stall.network.read_submission(STAFF, "unknown").reason.as_deref(), Some("unknown_account"));
}

#[test]
fn unknown_payee_is_rejected_on_a_device_without_a_vote_within_a_second_of_a_later_refund() {
    for outage_ms in (0..=1000).step_by(200) {
        let mut stall = open_vendor_stall(&[5000]);
        let position = stall.record_sale("sale", 1000);
        let network = &mut stall.network;
        // After this refund, the next one needs no new checkpoint and is signed at once.
        network.start_request(STAFF, "first", build_refund(position, Some(1)));
        network.expect_applied(STAFF, "first");
        network.reopen_device(STAFF);
        network.start_request(STAFF, "unknown", build_transfer(77, 1));
        network.start_request(STAFF, "second", build_refund(position, Some(1)));
        network.wait_for_phase(STAFF, Phase::Following);
        network.run_with_filter(Duration::from_millis(outage_ms), |_, destination| destination != STAFF);
        network.expect_applied(STAFF, "second");
        // Its `Void` is signed no later than the refund becomes final.
        network.run_for(Duration::from_secs(1));
        let reason = network.read_submission(STAFF, "unknown").reason;
        assert_eq!(reason.as_deref(), Some("unknown_account"), "outage_ms = {outage_ms}");
    }
}

#[test]
fn barrier_that_an_installed_checkpoint_covers_is_not_repeated() {
    let mut stall = open_vendor_stall(&[5000]);
    let position = stall.record_sale("sale", 1000);
    let network = &mut stall.network;
    let read_log_length = |network: &Network| network.devices[0].engine.get_status(network.now).log_head.length;
    network.start_request(STAFF, "unknown", build_transfer(77, 1));
    // The device misses enough blocks to catch up from a checkpoint.
    for index in 0..60 {
        network.start_request(0, &format!("refund-{index}"), build_refund(position, Some(1)));
        network.run_except(&[STAFF], 1000);
    }
    network.run_with_filter(Duration::from_secs(20), |_, destination| destination != STAFF);
    // An export requests a checkpoint.
    network.devices[0].engine.export_statement(network.now).unwrap();
    network.run_except(&[STAFF], 30_000);
    let expected_length = read_log_length(network);
    network.run_for(Duration::from_secs(30));
    assert_eq!(network.read_submission(STAFF, "unknown").reason.as_deref(), Some("unknown_account"));
    // The only further entry is its `Void`.
    assert_eq!(network.read_submission(STAFF, "unknown").position, Some(expected_length));
    assert_eq!(read_log_length(network), expected_length + 1);
}

#[test]
fn customer_gets_the_checkpoint_for_its_refund() {
    for staff_count in [1, 4] {
        let mut stall = Stall::open("Tacos", &vec![0; staff_count + 1], &Wallet::create_for_issuing_founder(5000));
        stall.record_sale("sale", 1000);
        let network = &mut stall.network;
        network.start_request(0, "change", build_transfer(staff_count, 300));
        let position = network.expect_applied(0, "change");
        network.run_except(&[], 3000);
        network.start_request(staff_count, "refund", build_refund(position, None));
        assert_eq!(network.read_submission(staff_count, "refund").waiting_for, Some(WaitReason::RefundedPayment));
        network.expect_applied(staff_count, "refund");
    }
}

#[test]
fn later_payment_passes_a_waiting_request_unless_it_needs_the_same_funds() {
    let mut network = Network::form_group(4);
    network.start_request(1, "payment", build_transfer(0, 1000));
    let position = network.expect_applied(1, "payment");
    network.run_except(&[], 1000);
    let requests = [
        ("refund", build_refund(position, None), Some(WaitReason::RefundedPayment)),
        ("small", build_transfer(2, 1), None),
        ("large", build_transfer(2, 1_000_500), Some(WaitReason::EarlierRequest)),
        ("dissolve", Request::Dissolve {}, Some(WaitReason::EarlierRequest)),
    ];
    for (id, request, expected_reason) in requests {
        network.start_request(0, id, request);
        assert_eq!(network.read_submission(0, id).waiting_for, expected_reason, "{id}");
    }
    assert!(["small", "refund", "dissolve"].map(|id| network.expect_applied(0, id)).is_sorted());
    assert_eq!(network.read_submission(0, "large").reason.as_deref(), Some("insufficient_funds"));
}

#[test]
fn idle_group_with_over_512_active_accounts_archives_some_for_a_revival() {
    let mut network = Network::form_group(1);
    let payee = FIRST_VISITOR_INDEX + 1;
    network.add_checkpoint(&[], 1);
    network.archive_accounts(payee..payee + 1, &[]);
    // A new checkpoint postpones the next periodic one, which would archive the visitors.
    network.add_checkpoint(&[], 1);
    let count_accounts = |network: &Network| network.devices[0].engine.list_members().len();
    while count_accounts(&network) < 513 {
        let expected_count = (count_accounts(&network) + 150).min(513);
        network.inject_visitors(expected_count - count_accounts(&network));
        network.wait_until(0, |engine| engine.list_members().len() == expected_count);
    }
    network.run_for(Duration::from_secs(10));
    assert_eq!((count_accounts(&network), network.is_archived(payee)), (513, true));
    network.start_request(0, "payment", build_transfer(payee, 1));
    network.wait_until(0, |engine| engine.list_pending_submissions().is_empty());
    assert_eq!(network.read_submission(0, "payment").reason.as_deref(), Some("recipient_closed"));
}

#[test]
fn every_request_is_applied_once_whenever_accounts_are_archived() {
    for seed in 0..6 {
        let mut rng = ChaCha20Rng::seed_from_u64(seed);
        let mut stall = open_vendor_stall(&[50_000]);
        let mut expected_takings = 0;
        for round in 0..5 {
            let (amount, refunder) = (rng.random_range(100..1000), rng.random_range(0..=STAFF));
            let (id, refunded) = (format!("round-{round}"), rng.random_range(1..amount));
            let position = stall.record_sale(&id, amount);
            let absent = Vec::from_iter([STAFF, CUSTOMER].into_iter().filter(|_| rng.random()));
            let submission_index = rng.random_range(0..12);
            for index in 0..12 {
                if index == submission_index {
                    stall.network.start_request(refunder, &id, build_refund(position, Some(refunded)));
                }
                stall.network.add_checkpoint(if index == 0 { &[] } else { &absent }, 3);
            }
            stall.network.expect_applied(refunder, &id);
            expected_takings += amount - refunded;
        }
        stall.record_sale("last", 1);
        stall.network.run_except(&[], 10_000);
        let expected = (expected_takings as i64 + 1, vec![49_999 - expected_takings]);
        assert_eq!((stall.get_takings(), stall.wallet.list_remaining()), expected, "seed={seed}");
    }
}

#[test]
fn request_says_that_it_waits_for_the_missed_own_entries() {
    let mut network = Network::form_group(5);
    let store = network.devices[1].disk.store.create_copy();
    network.complete_transfer(1, "first", 0, 1);
    (0..6).for_each(|_| network.add_checkpoint(&[], 6));
    network.replace_device(1, Disk { store, counter: network.devices[1].disk.counter.create_copy() });
    network.start_request(1, "second", build_transfer(0, 1));
    network.wait_until(1, |engine| engine.list_pending_submissions()[0].waiting_for == Some(WaitReason::OwnHistory));
    network.expect_applied(1, "second");
}

/// Returns a group of five whose device 1 has submitted "split", of 1200 among all, out of range and is suspended.
fn start_split_out_of_range() -> Network {
    let mut network = Network::form_group(5);
    network.suspend_device(1);
    network.start_request(1, "split", Request::SplitAmongAll { total: 1200, reference: String::new() });
    network.run_except(&[1], 5000);
    network
}

#[test]
fn split_among_all_does_not_charge_a_later_joiner() {
    let mut network = start_split_out_of_range();
    network.start_member();
    network.run_except(&[1], 10_000);
    assert_eq!(network.devices[0].engine.list_members().len(), 6);
    network.devices[1].engine.wake(network.now).unwrap();
    network.expect_ambiguous_split("split", "@5");
    network.reopen_device(1);
    network.start_request(1, "split", Request::SplitAmongAll { total: 1200, reference: String::new() });
    network.expect_ambiguous_split("split", "@5");
}

#[test]
fn split_among_all_is_applied_after_a_log_gap_without_membership_changes() {
    let mut network = start_split_out_of_range();
    network.complete_transfers(2, 3, 200);
    network.devices[1].engine.wake(network.now).unwrap();
    network.wait_until(1, |engine| engine.find_log_gap().is_some());
    network.expect_applied(1, "split");
}

#[test]
fn split_among_all_includes_a_join_that_its_node_has_received_but_not_ordered() {
    let mut network = Network::form_group(5);
    network.start_member();
    network.wait_until(1, |engine| !engine.list_pending_joins().is_empty());
    network.start_request(1, "split", Request::SplitAmongAll { total: 1200, reference: String::new() });
    let position = network.expect_applied(1, "split");
    let shares = network.devices[1].engine.get_payment_request(position).unwrap().shares;
    assert_eq!(Vec::from_iter(shares.iter().map(|share| share.debtor.id)), [0, 2, 3, 4, 5]);
}

#[test]
fn split_among_all_fails_if_a_participant_leaves_while_it_waits() {
    let mut network = start_split_out_of_range();
    network.devices[4].engine.leave(network.now).unwrap();
    network.run_except(&[1], 10_000);
    network.devices[1].engine.wake(network.now).unwrap();
    network.expect_ambiguous_split("split", "@4");
}

#[test]
fn split_among_all_does_not_get_the_result_of_a_split_among_some_during_backfill() {
    for is_restored in [false, true] {
        let mut network = Network::form_group(5);
        let store = network.devices[1].disk.store.create_copy();
        let participants = (0..2).map(|index| Participant { account: get_key(index), weight: 1 }).collect();
        network.start_request(1, "taxi", Request::Split { total: 300, participants, reference: String::new() });
        let position = network.expect_applied(1, "taxi");
        network.suspend_device(1);
        network.complete_transfers(2, 3, 200);
        let request = Request::SplitAmongAll { total: 300, reference: String::new() };
        if is_restored {
            network.replace_device(1, Disk { store, counter: network.devices[1].disk.counter.create_copy() });
            network.start_request(1, "taxi", request);
            assert_ne!(network.expect_applied(1, "taxi"), position);
        } else {
            network.devices[1].engine.wake(network.now).unwrap();
            network.wait_until(1, |engine| engine.find_log_gap().is_some());
            let result = network.devices[1].engine.submit(network.now, "taxi".parse().unwrap(), request);
            assert_eq!(result.err().map(|error| error.get_code()), Some("submission_id_conflict"));
        }
    }
}

#[test]
fn split_among_all_conflicts_with_the_id_of_a_split_among_some() {
    let mut network = Network::form_group(3);
    let participants = (0..2).map(|index| Participant { account: get_key(index), weight: 1 }).collect();
    network.start_request(1, "taxi", Request::Split { total: 300, participants, reference: String::new() });
    network.expect_applied(1, "taxi");
    let request = Request::SplitAmongAll { total: 300, reference: String::new() };
    let result = network.devices[1].engine.submit(network.now, "taxi".parse().unwrap(), request);
    assert_eq!(result.err().map(|error| error.get_code()), Some("submission_id_conflict"));
}

#[test]
fn refund_returns_to_the_balance_what_the_balance_paid() {
    let wallet = Wallet::create(&[5000]);
    let mut stall = Stall::open("Bar", &[0, 0], &wallet);
    stall.complete_purchase("earlier", 2000);
    let group_id = stall.network.devices[0].engine.get_status(stall.network.now).group_id;
    let top_up = huddle_types::TopUp::issue(group_id, get_key(stall.customer), 1000, 1, &testing::derive_key(FOUNDER));
    stall.submit_request(0, "top-up", Request::TopUp { top_up });
    stall.network.expect_applied(0, "top-up");
    stall.network.run_for(Duration::from_secs(10));
    let position = stall.record_sale("refunded", 1500);
    assert_eq!(wallet.list_remaining(), [2500]);
    stall.submit_request(0, "refund", build_refund(position, None));
    stall.network.run_for(Duration::from_secs(10));
    assert_eq!(wallet.list_remaining(), [3000]);
    assert_eq!(stall.network.devices[stall.customer].engine.get_balance().final_balance, 1000);
}

#[test]
fn only_the_till_requests_payments_for_a_vendor() {
    let mut stall = open_vendor_stall(&[5000]);
    stall.record_sale("sale", 1000);
    let (account, reference) = (get_key(CUSTOMER), String::new);
    let requests = [
        Request::RequestPayment { payer: account, amount: 700, reference: reference() },
        Request::Split { total: 700, participants: vec![Participant { account, weight: 1 }], reference: reference() },
        Request::SplitAmongAll { total: 700, reference: reference() },
    ];
    for (index, request) in requests.into_iter().enumerate() {
        let id = index.to_string();
        let result =
            stall.network.devices[STAFF].engine.submit(stall.network.now, id.parse().unwrap(), request.clone());
        assert_eq!(result.err().map(|error| error.get_code()), Some("permission_denied"));
        stall.submit_request(0, &id, request);
        stall.network.expect_applied(0, &id);
    }
}

#[test]
fn sales_omit_the_refund_of_a_payment_to_a_staff_account() {
    let mut stall = open_vendor_stall(&[5000]);
    let sale = stall.record_sale("sale", 1000);
    let group_id = stall.network.devices[0].engine.get_group_id();
    let top_up = huddle_types::TopUp::issue(group_id, get_key(CUSTOMER), 700, 1, &testing::derive_key(FOUNDER));
    stall.submit_request(CUSTOMER, "top-up", Request::TopUp { top_up });
    stall.submit_request(CUSTOMER, "tip", build_transfer(STAFF, 700));
    let tip = stall.network.expect_applied(CUSTOMER, "tip");
    for (id, position) in [("tip", tip), ("sale", sale)] {
        stall.submit_request(STAFF, id, build_refund(position, Some(300)));
        stall.network.expect_applied(STAFF, id);
    }
    stall.submit_request(0, "close", Request::Dissolve {});
    [0, STAFF].into_iter().for_each(|index| stall.network.wait_for_phase(index, Phase::Dissolved));
    for (index, is_discarded) in [(STAFF, false), (0, false), (0, true)] {
        let engine = &mut stall.network.devices[index].engine;
        if is_discarded {
            engine.discard_foreign_entries().unwrap();
        }
        let sales = engine.read_sales(PageQuery { cursor: 0, limit: 100, is_descending: false }).unwrap().entries;
        let rows = Vec::from_iter(sales.iter().map(|entry| (entry.amount, entry.refunded_position)));
        assert_eq!(rows, [(Some(1000), None), (Some(300), Some(sale))], "{index} {is_discarded}");
    }
}

#[test]
fn split_among_all_fails_after_unseen_joins_whatever_its_clock_reads() {
    for skew_ms in [0, 5000, -5000, 60_000, -60_000, TWO_HOURS_MS, -TWO_HOURS_MS] {
        for (is_asleep, outage_ms) in [(false, 5000), (false, 100_000), (true, 5000), (true, 100_000)] {
            let mut network = Network::form_group(5);
            let clock_ms = (1_800_000_000_000 + network.now.0 / 1000).saturating_add_signed(skew_ms);
            network.devices[1].engine.set_wall_clock(network.now, clock_ms);
            if is_asleep {
                network.suspend_device(1);
            }
            for is_earlier in [true, false] {
                network.start_member();
                let member_count = network.devices.len();
                while network.devices[0].engine.list_members().len() < member_count {
                    network.run_except(&[1], 100);
                }
                if is_earlier {
                    network.start_request(1, "split", Request::SplitAmongAll { total: 1200, reference: String::new() });
                }
                network.run_except(&[1], if is_earlier { 4000 } else { outage_ms });
            }
            if outage_ms == 5000 {
                network.devices[1].engine.set_wall_clock(network.now, 1_800_000_000_000 + network.now.0 / 1000);
            }
            network.devices[1].engine.wake(network.now).unwrap();
            network.expect_ambiguous_split("split", "@5, @6");
        }
    }
}

#[test]
fn split_among_all_does_not_charge_an_unseen_join_directly_after_it_whichever_clock_is_wrong() {
    // Device 1 submits the split, and any other may carry the join.
    for (skewed_index, skew_ms) in [(1, 60_000), (0, -60_000), (2, -60_000), (3, -60_000), (4, -60_000)] {
        // Event timestamps are rounded to a second.
        for offset_ms in [0, 250, 500, 750] {
            let mut network = Network::form_group(5);
            let clock_ms = (1_800_000_000_000 + network.now.0 / 1000).saturating_add_signed(skew_ms);
            network.devices[skewed_index].engine.set_wall_clock(network.now, clock_ms);
            network.run_except(&[], 5000 + offset_ms);
            network.start_request(1, "split", Request::SplitAmongAll { total: 1200, reference: String::new() });
            network.run_except(&[1], 100);
            network.start_member();
            network.run_except(&[1], 5000);
            assert_eq!(network.devices[0].engine.list_members().len(), 6);
            network.expect_ambiguous_split("split", "@5");
        }
    }
}
