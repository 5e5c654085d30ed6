//! Purchases from tickets while the stall is out of range, idle, or on another clock.

mod archive;
mod deadlines;
mod faults;
mod price_codes;
mod rejoining;
mod remote_voters;
mod restored_leavers;
mod till_faults;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use huddle_engine::{
    Config, Engine, GroupSettings, HeldTicket, NewGroup, Phase, Request, SubmissionState, SubmissionView, TicketStore,
};
use huddle_ledger::testing::{FOUNDER, derive_key, issue_ticket};
use huddle_ledger::{DrawIndex, Proof, verify_proof_file};
use huddle_settlement::{Terms, settle};
use huddle_store::MemoryDisk;
use huddle_types::{Admission, BearerTicket, DirectVerifier, GroupId, KeySeed, PublicKey};

use crate::network::{Disk, Network};
use crate::settlement::verify_file;

const TWO_HOURS_MS: i64 = 7_200_000;

#[derive(Default)]
struct Wallet {
    tickets: Mutex<Vec<HeldTicket>>,
    evidence: Mutex<BTreeMap<GroupId, String>>,
    /// The next draw takes this disk, and leaves a copy in `disk_at_draw`.
    watched_disk: Mutex<Option<Disk>>,
    disk_at_draw: Mutex<Option<Disk>>,
}

impl TicketStore for Wallet {
    fn list_tickets(&self) -> Vec<HeldTicket> {
        self.tickets.lock().unwrap().clone()
    }

    fn update_tickets(&self, update: &mut dyn FnMut(&mut Vec<HeldTicket>)) -> huddle_engine::Result<()> {
        let earlier_remaining = self.list_remaining();
        update(&mut self.tickets.lock().unwrap());
        if let Some(disk) = self.watched_disk.lock().unwrap().take_if(|_| self.list_remaining() < earlier_remaining) {
            *self.disk_at_draw.lock().unwrap() = Some(disk.create_copy());
        }
        Ok(())
    }

    fn save_evidence(&self, group: &GroupId, statement: &str) -> huddle_engine::Result<()> {
        self.evidence.lock().unwrap().insert(*group, statement.to_owned());
        Ok(())
    }
}

impl Wallet {
    fn create(values: &[u64]) -> Arc<Self> {
        let tickets = (0..).zip(values).map(|(index, &value)| HeldTicket::new(issue_ticket(index, value)));
        Arc::new(Self { tickets: Mutex::new(tickets.collect()), ..Self::default() })
    }

    /// Returns a ticket that device 0 issued. Its group is no stall, so tickets pay anyone and device 0 can spend.
    fn create_for_issuing_founder(value: u64) -> Arc<Self> {
        let bearer = BearerTicket::issue(Default::default(), value, KeySeed([1; 32]), &crate::network::derive_key(0));
        Arc::new(Self { tickets: Mutex::new(vec![HeldTicket::new(bearer)]), ..Self::default() })
    }

    fn list_remaining(&self) -> Vec<u64> {
        self.list_tickets().iter().map(HeldTicket::get_remaining_value).collect()
    }
}

/// A stall's staff, and one customer as the last device.
struct Stall {
    network: Network,
    customer: usize,
    wallet: Arc<Wallet>,
}

fn skew_clock(config: Config, skew_ms: i64) -> Config {
    Config { unix_time_ms: config.unix_time_ms.saturating_add_signed(skew_ms), ..config }
}

impl Stall {
    /// `skews_ms` holds the clock error of each staff device and then the customer's.
    fn open(name: &str, skews_ms: &[i64], wallet: &Arc<Wallet>) -> Self {
        let (mut network, customer) = (Network::default(), skews_ms.len() - 1);
        let issuer = Some(wallet.list_tickets()[0].bearer.ticket.issuer);
        network.add_device(MemoryDisk::new(), |config, store, now| {
            let config = skew_clock(config, skews_ms[0]);
            let group = NewGroup::new(&config, GroupSettings { name: name.into(), issuer, ..Default::default() })?;
            Engine::create(config, store, group, now)
        });
        for (index, &skew_ms) in skews_ms.iter().enumerate().take(customer).skip(1) {
            let invite = network.devices[0].engine.create_invite(network.now).unwrap();
            network.add_device(MemoryDisk::new(), |config, store, now| {
                Engine::join(skew_clock(config, skew_ms), store, &invite, "", now)
            });
            network.wait_for_phase(index, Phase::Voting);
        }
        network.run_for(Duration::from_secs(5));
        let mut stall = Self { network, customer, wallet: wallet.clone() };
        stall.add_customer(Disk::default(), skews_ms[customer]);
        stall
    }

    fn add_customer(&mut self, disk: Disk, skew_ms: i64) {
        let code = self.network.devices[0].engine.create_stall_code(self.network.now).unwrap();
        self.network.add_device(disk, |config, store, now| {
            let (group, key) = (code.genesis.compute_group_id(), config.secret_key.get_public_key());
            let admission = Admission::from_ticket(&group, &key, &self.wallet.list_tickets()[0].bearer);
            Engine::join_with_admission(skew_clock(config, skew_ms), store, &code, "", admission, now)
        });
        self.network.devices[self.customer].engine.set_ticket_store(self.wallet.clone());
    }

    fn submit_request(&mut self, device: usize, id: &str, request: Request) {
        self.network.devices[device].engine.submit(self.network.now, id.parse().unwrap(), request).unwrap();
    }

    fn submit_purchase(&mut self, id: &str, amount: u64, ticket: Option<PublicKey>) {
        let payee = self.network.devices[0].engine.get_status(self.network.now).key;
        let request = Request::Purchase { payee, amount, reference: String::new(), ticket, timeout_s: None };
        self.submit_request(self.customer, id, request);
    }

    /// Submits a purchase, and takes the customer out of range at the moment when it signs the draw.
    fn lose_purchase(&mut self, id: &str, amount: u64) {
        let (wallet, customer) = (self.wallet.clone(), self.customer);
        let unsigned = wallet.list_remaining();
        self.submit_purchase(id, amount, None);
        self.network.run_with_filter(Duration::from_secs(2), |source, destination| {
            wallet.list_remaining() == unsigned || ![source, destination].contains(&customer)
        });
        assert_ne!(wallet.list_remaining(), unsigned);
    }

    fn run_without(&mut self, absent: &[usize], duration_s: u64) {
        let is_delivered = |source, destination| !absent.contains(&source) && !absent.contains(&destination);
        self.network.run_with_filter(Duration::from_secs(duration_s), is_delivered);
    }

    fn get_submission(&self, id: &str) -> SubmissionView {
        self.network.devices[self.customer].engine.get_submission(&id.parse().unwrap()).unwrap()
    }

    /// Waits for a result or a withdrawal. Returns `applied`, or the state and the reason.
    #[track_caller]
    fn wait_for_result(&mut self, id: &str) -> String {
        self.wait_for_view(id, |view| !view.is_in_progress())
    }

    /// Like [`Self::wait_for_result`], and also waits while the submission is withdrawn.
    #[track_caller]
    fn wait_for_final_result(&mut self, id: &str) -> String {
        self.wait_for_view(id, |view| view.state != SubmissionState::Pending)
    }

    #[track_caller]
    fn wait_for_view(&mut self, id: &str, is_expected: fn(&SubmissionView) -> bool) -> String {
        self.network
            .wait_until(self.customer, |engine| is_expected(&engine.get_submission(&id.parse().unwrap()).unwrap()));
        let view = self.get_submission(id);
        let state = if view.is_withdrawn { "Withdrawn".to_owned() } else { format!("{:?}", view.state) };
        view.reason.map_or("applied".to_owned(), |reason| format!("{state}: {reason}"))
    }

    #[track_caller]
    fn complete_purchase(&mut self, id: &str, amount: u64) {
        self.submit_purchase(id, amount, None);
        assert_eq!(self.wait_for_result(id), "applied", "{id}");
    }

    fn get_takings(&mut self) -> i64 {
        self.network.run_for(Duration::from_secs(1));
        self.network.devices[0].engine.get_balance().final_balance
    }

    /// Checks that the wallet holds a statement of this stall which verifies, and returns what the customer drew in it.
    fn read_evidence(&self) -> i128 {
        let group = self.network.devices[0].engine.get_group_id();
        let file = self.wallet.evidence.lock().unwrap()[&group].clone();
        let Ok(Proof::Statement(statement)) = verify_proof_file(file.as_bytes(), Some(group), &DirectVerifier) else {
            panic!("expected a valid statement");
        };
        statement.list_accounts().iter().map(|account| account.get_drawn_total()).sum()
    }
}

#[test]
fn signed_purchase_lapses_by_an_ordered_result_whatever_the_clocks_say() {
    let skews: [&[i64]; 6] = [
        &[0, 0],
        &[0, TWO_HOURS_MS],
        &[0, -TWO_HOURS_MS],
        &[0, 0, 0, 0, 0],
        &[0, TWO_HOURS_MS, -TWO_HOURS_MS, TWO_HOURS_MS, 0],
        &[TWO_HOURS_MS, 0, 0, -TWO_HOURS_MS, -TWO_HOURS_MS],
    ];
    for skews_ms in skews {
        let wallet = Wallet::create(&[5000]);
        let mut stall = Stall::open("Tacos", skews_ms, &wallet);
        stall.complete_purchase("first", 500);
        stall.network.run_for(Duration::from_secs(200));
        stall.lose_purchase("delayed", 100);
        stall.run_without(&[stall.customer], 40);
        assert_eq!(stall.wait_for_result("delayed"), "applied", "{skews_ms:?}");

        stall.network.run_for(Duration::from_secs(200));
        stall.lose_purchase("abandoned", 3000);
        stall.run_without(&[stall.customer], 62);
        assert_eq!(
            (stall.get_submission("abandoned").state, wallet.list_remaining()),
            (SubmissionState::Pending, vec![1400])
        );
        assert_eq!(stall.wait_for_result("abandoned"), "Rejected: lapsed", "{skews_ms:?}");
        assert_eq!((stall.get_takings(), wallet.list_remaining(), stall.read_evidence()), (600, vec![4400], 600));
        stall.complete_purchase("again", 4400);
    }
}

#[test]
fn purchase_applies_after_the_wall_clock_of_the_only_till_jumps() {
    for jump_ms in [TWO_HOURS_MS, -TWO_HOURS_MS] {
        let mut stall = Stall::open("Tacos", &[0, 0], &Wallet::create(&[5000]));
        stall.complete_purchase("before", 100);
        stall.network.run_for(Duration::from_secs(30));
        let now = stall.network.now;
        stall.network.devices[0]
            .engine
            .set_wall_clock(now, (1_800_000_000_000 + now.0 / 1000).saturating_add_signed(jump_ms));
        stall.complete_purchase("after", 100);
        stall.network.run_for(Duration::from_secs(30));
        stall.lose_purchase("abandoned", 100);
        stall.run_without(&[stall.customer], 62);
        assert_eq!(stall.wait_for_result("abandoned"), "Rejected: lapsed");
    }
}

#[test]
fn no_draw_is_signed_while_the_stall_or_its_quorum_is_out_of_range() {
    for absent in [&[4][..], &[2, 3]] {
        let wallet = Wallet::create(&[5000]);
        let mut stall = Stall::open("Tacos", &[0; 5], &wallet);
        stall.complete_purchase("first", 500);
        stall.network.run_for(Duration::from_secs(30));
        stall.submit_purchase("unheard", 3000, None);
        stall.run_without(absent, 58);
        assert_eq!(
            (stall.get_submission("unheard").state, wallet.list_remaining()),
            (SubmissionState::Pending, vec![4500])
        );
        stall.run_without(absent, 3);
        assert_eq!(stall.get_submission("unheard").reason.as_deref(), Some("lapsed"));
        stall.network.run_for(Duration::from_secs(30));
        assert_eq!((stall.get_takings(), wallet.list_remaining()), (500, vec![4500]));

        let disk = stall.network.devices.pop().unwrap().disk;
        stall.network.add_device(disk.create_copy(), Engine::open);
        let withdrawn = stall.network.devices[4].engine.list_withdrawn_submissions().unwrap();
        assert_eq!(
            withdrawn.iter().map(|view| (view.id.as_str(), view.failed_at_ms.is_some())).collect::<Vec<_>>(),
            [("unheard", true)]
        );
    }
}

#[test]
fn customer_of_a_busy_stall_needs_no_clock_query() {
    let mut stall = Stall::open("Tacos", &[0; 5], &Wallet::create(&[5000]));
    stall.complete_purchase("first", 100);
    let count_queries =
        |stall: &Stall| stall.network.devices[4].engine.get_metrics().counters["engine_sent_clock_queries"];
    let (query_count, payee) =
        (count_queries(&stall), stall.network.devices[0].engine.get_status(stall.network.now).key);
    for index in 0..40 {
        stall.submit_request(
            1,
            &format!("load-{index}"),
            Request::Transfer { payee, amount: 1, reference: String::new() },
        );
        // The customer hears only a bare quorum, and no voter of it could receive a query.
        stall.network.run_with_filter(Duration::from_millis(50), |source, destination| {
            ![(3, 4), (4, 0), (4, 1), (4, 2)].contains(&(source, destination))
        });
    }
    // A group with nothing to order is always asked.
    stall.submit_request(1, "unordered", Request::Transfer { payee, amount: 1, reference: String::new() });
    stall.network.run_for(Duration::from_millis(25));
    assert_eq!(stall.network.devices[1].engine.get_status(stall.network.now).pending_count, 1);
    stall.submit_purchase("second", 100, None);
    stall.network.run_for(Duration::from_millis(10));
    assert_eq!((count_queries(&stall), stall.wallet.list_remaining()), (query_count, vec![4800]));
}

#[test]
fn applied_purchase_that_is_repeated_after_the_loss_of_the_store_never_fails() {
    for has_counter in [true, false] {
        let mut stall = Stall::open("Tacos", &[0; 2], &Wallet::create(&[5000]));
        stall.complete_purchase("first", 100);
        let counter = stall.network.devices.pop().unwrap().disk.counter;
        stall.add_customer(if has_counter { Disk { counter, ..Disk::default() } } else { Disk::default() }, 0);
        stall.submit_purchase("first", 100, None);
        stall.run_without(&[stall.customer], 70);
        assert_eq!(stall.wait_for_final_result("first"), "applied");
        assert_eq!((stall.get_takings(), stall.wallet.list_remaining()), (100, vec![4900]));
    }
}

#[test]
fn applied_purchase_that_is_repeated_after_a_rollback_never_fails() {
    for (absence_s, are_tickets_old) in [(0, false), (70, false), (70, true)] {
        let mut stall = Stall::open("Tacos", &[0; 2], &Wallet::create(&[5000]));
        stall.complete_purchase("first", 100);
        stall.submit_purchase("pending", 100, None);
        let backup = stall.network.devices[stall.customer].disk.store.create_copy();
        assert_eq!(stall.wait_for_result("pending"), "applied");
        stall.network.run_for(Duration::from_secs(1));
        stall.complete_purchase("repeated", 100);
        let counter = stall.network.devices.pop().unwrap().disk.counter;
        stall.network.add_device(Disk { store: backup, counter }, Engine::open);
        let wallet = if are_tickets_old { Wallet::create(&[5000]) } else { stall.wallet.clone() };
        stall.network.devices[stall.customer].engine.set_ticket_store(wallet);
        stall.submit_purchase("repeated", 100, None);
        stall.run_without(&[stall.customer], absence_s);
        assert_eq!(["pending", "repeated"].map(|id| stall.wait_for_final_result(id)), ["applied"; 2]);
        assert_eq!(stall.get_takings(), 300);
    }
}

#[test]
fn second_attempt_never_pays_twice() {
    for (delay_s, expected) in [(5, ["applied", "Rejected: already_paid"]), (62, ["Rejected: lapsed", "applied"])] {
        let wallet = Wallet::create(&[2500]);
        let mut stall = Stall::open("Tacos", &[0; 5], &wallet);
        stall.complete_purchase("earlier", 500);
        stall.network.run_for(Duration::from_secs(30));
        stall.lose_purchase("first", 1500);
        stall.run_without(&[4], delay_s);
        stall.submit_purchase("second", 1500, None);
        stall.submit_purchase("third", 1500, None);
        stall.run_without(&[4], 1);
        assert_eq!(stall.wait_for_result("second"), "Withdrawn: superseded");
        assert_eq!(["first", "third"].map(|id| stall.wait_for_result(id)), expected);
        assert_eq!((stall.get_takings(), wallet.list_remaining()), (2000, vec![500]));
    }
}

#[test]
fn purchase_that_coincides_with_a_loss_of_the_quorum_stays_pending_and_is_paid_at_most_once() {
    let mut late_count = 0;
    for cut_delay_ms in (0..200).step_by(10) {
        let wallet = Wallet::create(&[5000]);
        let mut stall = Stall::open("Tacos", &[0; 5], &wallet);
        stall.complete_purchase("earlier", 500);
        stall.network.run_for(Duration::from_secs(30));
        stall.submit_purchase("first", 1500, None);
        stall.network.run_for(Duration::from_millis(cut_delay_ms));
        stall.run_without(&[2, 3], 100);
        let reported = stall.get_submission("first");
        if reported.state == SubmissionState::Applied {
            continue;
        }
        let disk = stall.network.devices.pop().unwrap().disk;
        stall.network.add_device(disk.create_copy(), Engine::open);
        stall.network.devices[4].engine.set_ticket_store(wallet.clone());
        stall.submit_purchase("second", 1500, None);
        stall.run_without(&[2, 3], 5);
        let results = ["first", "second"].map(|id| stall.wait_for_result(id));
        match (reported.is_withdrawn, results.each_ref().map(String::as_str)) {
            (false, ["applied", "Rejected: already_paid"]) => late_count += 1,
            (false, ["Rejected: lapsed", "applied"]) => {}
            (true, ["Withdrawn: lapsed", "applied"]) => {}
            other => panic!("cut_delay_ms={cut_delay_ms}: {other:?}"),
        }
        assert_eq!((stall.get_takings(), wallet.list_remaining()), (2000, vec![3000]), "cut_delay_ms={cut_delay_ms}");
    }
    assert!(late_count > 0, "no purchase was in an event when the quorum was lost");
}

/// Adds customers until the till has archived the account of device 1.
fn archive_customer(network: &mut Network, is_in_range: bool) {
    let is_delivered = |source, destination| is_in_range || source != 1 && destination != 1;
    while network.devices[0].engine.list_members().iter().any(|member| member.id == 1) {
        let code = network.devices[0].engine.create_stall_code(network.now).unwrap();
        let bearer = issue_ticket(network.devices.len() as u64, 1);
        assert!(network.devices.len() < 60, "no account was archived");
        network.add_device(MemoryDisk::new(), |config, store, now| {
            let admission =
                Admission::from_ticket(&code.genesis.compute_group_id(), &config.secret_key.get_public_key(), &bearer);
            Engine::join_with_admission(config, store, &code, "", admission, now)
        });
        network.run_with_filter(Duration::from_secs(31), is_delivered);
        // An export requests a checkpoint.
        network.devices[0].engine.export_statement(network.now).unwrap();
        network.run_with_filter(Duration::from_secs(31), is_delivered);
    }
}

#[test]
fn refund_returns_to_a_customer_that_was_archived_before_and_after_it() {
    let mut stall = Stall::open("Tacos", &[0, 0], &Wallet::create(&[5000]));
    stall.complete_purchase("lunch", 5000);
    let position = stall.get_submission("lunch").position.unwrap();
    archive_customer(&mut stall.network, true);
    stall.submit_request(0, "refund", Request::Refund { position, amount: None, reference: String::new() });
    stall.run_without(&[1], 10);
    archive_customer(&mut stall.network, false);
    // The till keeps ordering, at first out of the customer's range, so that the customer skips to a checkpoint.
    for index in 0..630 {
        let payee = crate::network::derive_key(stall.network.devices.len() - 1).get_public_key();
        stall.submit_request(
            0,
            &format!("load-{index}"),
            Request::Transfer { payee, amount: 1, reference: String::new() },
        );
        stall.run_without(if index < 600 { &[1] } else { &[] }, 1);
    }
    assert_eq!(stall.wallet.list_remaining(), [5000]);
}

#[test]
fn customer_keeps_its_receipt_while_it_skips_the_archiving_of_its_account() {
    let mut stall = Stall::open("Tacos", &[0, 0], &Wallet::create(&[5000]));
    stall.complete_purchase("lunch", 1200);
    let (position, network) = (stall.get_submission("lunch").position.unwrap(), &mut stall.network);
    network.devices[1].engine.sleep(network.now).unwrap();
    archive_customer(network, true);
    network.devices[1].engine.wake(network.now).unwrap();
    let mut replaced_count = 0;
    for _ in 0..100 {
        network.run_for(Duration::from_millis(10));
        let engine = &mut network.devices[1].engine;
        let view = engine.export_statement(network.now).unwrap();
        let receipt = verify_file(&engine.export_receipt(network.now, position).unwrap()).unwrap();
        replaced_count += usize::from(receipt.log().length() < view.log_length - view.uncertified_entry_count);
        assert_eq!(settle(vec![receipt], &Terms::default()).groups[0].accounts[0].owed_by_issuer, 1200);
    }
    assert!(replaced_count > 0, "no receipt needed the statement from before the checkpoint");
}

#[test]
fn value_that_a_dissolved_stall_never_ordered_is_spent_at_another() {
    let wallet = Wallet::create(&[5000]);
    let mut tacos = Stall::open("Tacos", &[0; 5], &wallet);
    tacos.complete_purchase("first", 500);
    tacos.network.run_for(Duration::from_secs(30));
    tacos.lose_purchase("second", 3000);
    tacos.submit_request(0, "close", Request::Dissolve {});
    tacos.run_without(&[4], 10);
    assert_eq!(wallet.list_remaining(), [1500]);
    assert_eq!(tacos.wait_for_result("second"), "Failed: dissolved");
    tacos.network.run_for(Duration::from_secs(5));
    assert_eq!((wallet.list_remaining(), tacos.read_evidence()), (vec![4500], 500));
    Stall::open("Tea", &[0, 0], &wallet).complete_purchase("all", 4500);
    assert_eq!(wallet.list_remaining(), [0]);
}

#[test]
fn refund_returns_to_the_tickets_and_makes_no_double_draw() {
    let (wallet, mut index) = (Wallet::create(&[600, 600]), DrawIndex::default());
    let mut tacos = Stall::open("Tacos", &[0, 0], &wallet);
    tacos.complete_purchase("meal", 1000);
    assert_eq!(wallet.list_remaining(), [0, 200]);
    tacos.network.devices[0].engine.index_active_draws(&mut index);

    let position = tacos.get_submission("meal").position.unwrap();
    tacos.submit_request(0, "refund", Request::Refund { position, amount: Some(700), reference: String::new() });
    tacos.network.run_for(Duration::from_secs(10));
    assert_eq!((wallet.list_remaining(), tacos.read_evidence(), tacos.get_takings()), (vec![300, 600], 300, 300));
    assert_eq!(tacos.network.devices[1].engine.get_balance().spendable, 0);

    let mut beer = Stall::open("Beer", &[0, 0], &wallet);
    beer.submit_purchase("too-much", 901, None);
    assert_eq!(beer.wait_for_result("too-much"), "Rejected: ticket_exhausted");
    beer.complete_purchase("beer", 900);
    beer.network.devices[0].engine.index_active_draws(&mut index);
    assert_eq!((index.get_ticket_count(), index.iter_proofs().count()), (2, 0));
}

#[test]
fn each_ticket_gets_back_what_it_paid_of_a_refunded_purchase() {
    for amounts in [&[1100][..], &[50, 100, 950]] {
        let wallet = Wallet::create(&[1000, 5000]);
        let mut stall = Stall::open("Bar", &[0, 0], &wallet);
        stall.submit_purchase("earlier", 700, Some(wallet.list_tickets()[1].bearer.ticket.key));
        assert_eq!(stall.wait_for_result("earlier"), "applied");
        stall.complete_purchase("refunded", 1100);
        stall.complete_purchase("later", 2000);
        let position = stall.get_submission("refunded").position.unwrap();
        for &amount in amounts {
            let refund = Request::Refund { position, amount: Some(amount), reference: String::new() };
            stall.submit_request(0, &format!("refund-{amount}"), refund);
            stall.network.run_for(Duration::from_secs(10));
        }
        assert_eq!(wallet.list_remaining(), [1000, 2300], "{amounts:?}");
    }
}

#[test]
fn purchase_draws_only_on_the_chosen_ticket_and_otherwise_finds_enough() {
    let wallet = Wallet::create(&[1, 1, 1, 1, 600, 600]);
    let mut stall = Stall::open("Tacos", &[0, 0], &wallet);
    let chosen = Some(wallet.list_tickets()[5].bearer.ticket.key);
    stall.submit_purchase("beyond", 601, chosen);
    assert_eq!(stall.wait_for_result("beyond"), "Rejected: ticket_exhausted");
    stall.submit_purchase("within", 100, chosen);
    assert_eq!(
        (stall.wait_for_result("within"), wallet.list_remaining()),
        ("applied".to_owned(), vec![1, 1, 1, 1, 600, 500])
    );
    stall.complete_purchase("large", 1101);
    assert_eq!(wallet.list_remaining(), [0, 1, 1, 1, 0, 0]);
}

#[test]
fn customer_that_walks_off_at_the_moment_of_finality_settles_from_its_own_files() {
    for (staff_count, loss_percent) in [1, 4, 7].into_iter().flat_map(|count| [0, 20, 30].map(|loss| (count, loss))) {
        let mut stall = Stall::open("Tacos", &vec![0; staff_count + 1], &Wallet::create(&[5000]));
        if staff_count == 7 {
            // Without the founder's signature, the latest certificate does not follow from genesis by itself.
            stall.network.devices[0].engine.sleep(stall.network.now).unwrap();
            stall.run_without(&[stall.customer], 20);
            assert_eq!(stall.network.devices[0].engine.get_phase(), Phase::Asleep);
        }
        stall.submit_purchase("lunch", 1200, None);
        let (network, delivery_count) = (&mut stall.network, std::cell::Cell::new(0u64));
        let deadline = network.now + Duration::from_secs(50);
        let position = loop {
            let submission = network.devices[stall.customer].engine.get_submission(&"lunch".parse().unwrap()).unwrap();
            if submission.state == SubmissionState::Applied {
                break submission.position.unwrap();
            }
            assert!(network.now < deadline, "{submission:?}");
            network.run_with_filter(Duration::from_millis(10), |_, _| {
                let hash = huddle_types::Hash::compute("loss", &delivery_count.replace(delivery_count.get() + 1));
                u32::from(hash.0[0]) * 100 >= loss_percent * 256
            });
        };
        let (now, engine) = (network.now, &mut network.devices[stall.customer].engine);
        assert!(!engine.get_status(now).voters.contains(&engine.get_status(now).key));
        for file in [engine.export_statement(now).map(|view| view.file), engine.export_receipt(now, position)] {
            let file = file.unwrap_or_else(|error| panic!("{staff_count} staff, {loss_percent}% loss: {error}"));
            let terms = Terms { issuer: Some(derive_key(FOUNDER).get_public_key()), ..Terms::default() };
            assert_eq!(settle(vec![verify_file(&file).unwrap()], &terms).currencies[0].totals.owed, 1200);
        }
    }
}

#[test]
fn payment_from_a_ticket_to_another_member_is_refused_before_a_draw_is_signed() {
    let mut stall = Stall::open("Tacos", &[0; 5], &Wallet::create(&[5000]));
    stall.complete_purchase("first", 100);
    let payee = crate::network::derive_key(1).get_public_key();
    stall.submit_request(stall.customer, "tip", Request::Transfer { payee, amount: 10, reference: String::new() });
    assert_eq!(stall.wait_for_result("tip"), "Rejected: ticket_restricted");
    assert_eq!(stall.wallet.list_tickets()[0].get_signed_end(), 100);
    assert_eq!((stall.get_takings(), stall.network.devices[0].engine.get_balance().spendable), (100, 0));
}
