//! What a member reported as final settles from its file alone, and nothing else does.

use std::sync::Arc;
use std::time::Duration;

use huddle_engine::{Engine, Phase, Request, SubmissionState};
use huddle_ledger::{Proof, ProofError, Tail, VerifiedStatement, verify_proof_file};
use huddle_settlement::{GroupSettlement, Terms, settle};
use huddle_store::MemoryDisk;
use huddle_types::{
    AccountId, DirectVerifier, Entries, Event, EventBody, EventCodec, EventId, GroupId, InvalidEvent, Item, Operation,
    Payload,
};
use serde_json::Value;
use serde_with::{As, base64::Base64};

use crate::network::{Network, derive_key};

pub fn verify_file(file: &str) -> Result<VerifiedStatement, ProofError> {
    match verify_proof_file(file.as_bytes(), None, &DirectVerifier)? {
        Proof::Statement(statement) => Ok(*statement),
        Proof::Receipt(receipt) => Ok(receipt.statement.unwrap()),
        other => panic!("expected a statement or a receipt: {other}"),
    }
}

fn settle_file(file: &str) -> GroupSettlement {
    let mut settlement = settle(vec![verify_file(file).unwrap()], &Terms::default());
    assert_eq!(settlement.withheld_groups, []);
    settlement.groups.remove(0)
}

fn list_debts(group: &GroupSettlement) -> Vec<(u32, u32, u64)> {
    group.payments.iter().map(|payment| (payment.payer.0, payment.payee.0, payment.amount)).collect()
}

/// Returns four voters, of which member 1 has paid 700 to member 2 since the last checkpoint, and that position.
fn create_uncertified_payment() -> (Network, u64) {
    let mut network = Network::form_group(4);
    network.run_for(Duration::from_secs(30));
    network.complete_transfer(1, "final", 2, 700);
    let position = network.devices[1].engine.get_submission(&"final".parse().unwrap()).unwrap().position.unwrap();
    (network, position)
}

#[test]
fn payment_settles_from_the_payers_files_after_the_quorum_is_lost() {
    let (mut network, position) = create_uncertified_payment();
    network.devices.truncate(2);
    let pending_id = network.submit_transfer(1, "pending", 0, 50);
    network.run_for(Duration::from_secs(20));
    let disk = network.devices.pop().unwrap().disk;
    network.add_device(disk.create_copy(), Engine::open);
    let (now, engine) = (network.now, &mut network.devices[1].engine);
    assert_eq!(engine.get_submission(&pending_id).unwrap().state, SubmissionState::Pending);
    let view = engine.export_statement(now).unwrap();
    assert!(position >= view.log_length - view.uncertified_entry_count, "a checkpoint covers the payment");
    assert_eq!(view.balances[1].balance, -700);
    for file in [view.file, engine.export_receipt(now, position).unwrap()] {
        assert_eq!(list_debts(&settle_file(&file)), [(1, 2, 700)]);
    }
}

#[test]
fn newcomer_settles_its_first_payment_from_its_own_files_after_the_first_voters_have_left() {
    let mut network = Network::form_group(5);
    for _ in 0..8 {
        network.add_member();
    }
    let invite = network.devices[0].engine.create_invite(network.now).unwrap();
    network.devices[0].engine.leave(network.now).unwrap();
    network.wait_for_phase(0, Phase::Left);
    network.devices[1].engine.leave(network.now).unwrap();
    network.run_for(Duration::from_secs(30));
    let (newcomer, join_time) = (network.devices.len(), network.now);
    network.add_device(MemoryDisk::new(), |config, store, now| Engine::join(config, store, &invite, "", now));
    network.complete_transfer(newcomer, "first", 2, 700);
    let (now, engine) = (network.now, &mut network.devices[newcomer].engine);
    assert!(now - join_time < Duration::from_secs(3), "the payment waited for backfill");
    let position = engine.get_submission(&"first".parse().unwrap()).unwrap().position.unwrap();
    for file in [engine.export_statement(now).unwrap().file, engine.export_receipt(now, position).unwrap()] {
        assert_eq!(list_debts(&settle_file(&file)), [(newcomer as u32, 2, 700)]);
    }
}

#[test]
fn payment_that_a_checkpoint_skipped_has_a_receipt_with_no_further_contact() {
    let mut network = Network::form_group(5);
    network.devices[4].engine.sleep(network.now).unwrap();
    network.wait_for_phase(4, Phase::Asleep);
    (0..200).for_each(|index| network.complete_transfer(1, &index.to_string(), if index == 99 { 4 } else { 2 }, 700));
    let position = network.devices[1].engine.get_submission(&"99".parse().unwrap()).unwrap().position.unwrap();
    network.devices[4].engine.wake(network.now).unwrap();
    network.wait_until(4, |engine| engine.get_balance().final_balance == 700 && engine.find_history_gap().is_none());
    let file = network.devices[4].engine.export_receipt(network.now, position).unwrap();
    assert!(list_debts(&settle_file(&file)).contains(&(1, 4, 700)));

    let json: Value = serde_json::from_str(&file).unwrap();
    for (pointer, value) in [("position", position + 1), ("record/elapsed_s", 0), ("history/account", 1)] {
        let mut edited = json.clone();
        *edited.pointer_mut(&format!("/proof/receipt/{pointer}")).unwrap() = value.into();
        assert!(matches!(verify_file(&edited.to_string()), Err(ProofError::Invalid(_))), "{pointer}");
    }
}

#[test]
fn statement_has_the_reported_log_at_every_moment_of_roster_changes_and_dissolution() {
    let mut network = Network::form_group(1);
    let mut tail_count = 0;
    let mut run_and_check = |network: &mut Network| {
        for _ in 0..20 {
            network.run_for(Duration::from_millis(70));
            let (now, engine) = (network.now, &mut network.devices[0].engine);
            let reported_length = engine.get_log_head().length;
            let view = engine.export_statement(now).unwrap();
            let statement = verify_file(&view.file).unwrap();
            assert!(view.log_length >= reported_length);
            assert_eq!((statement.log().length(), statement.is_closed()), (view.log_length, view.is_closed));
            let balances = statement.list_accounts().into_iter().map(|account| account.balance);
            assert!(balances.eq(view.balances.iter().map(|line| line.balance)));
            tail_count += usize::from(view.uncertified_entry_count > 0);
        }
    };
    for index in 1..6 {
        network.start_member();
        run_and_check(&mut network);
        network.wait_for_phase(index, Phase::Voting);
        network.submit_transfer(index, "payment", 0, 10);
    }
    network.devices[5].engine.leave(network.now).unwrap();
    run_and_check(&mut network);
    network.devices[0].engine.submit(network.now, "end".parse().unwrap(), Request::Dissolve {}).unwrap();
    run_and_check(&mut network);
    assert!(network.devices[0].engine.export_statement(network.now).unwrap().is_closed);
    assert!(tail_count >= 10, "only {tail_count} statements had a tail");
}

#[test]
fn statement_says_who_pays_whom_as_settlement_does() {
    let mut network = Network::form_group(3);
    let deposit = Request::Deposit { account: derive_key(0).get_public_key(), amount: 20_000 };
    network.devices[0].engine.submit(network.now, "cash".parse().unwrap(), deposit).unwrap();
    network.complete_transfer(0, "groceries", 1, 14_334);
    network.complete_transfer(2, "fuel", 1, 500);
    network.run_for(Duration::from_secs(1));
    let view = network.devices[1].engine.export_statement(network.now).unwrap();
    let lines = Vec::from_iter(view.balances.iter().map(|line| (line.balance, line.cash_held, line.net)));
    assert_eq!(lines, [(5666, 20_000, -14_334), (14_834, 0, 14_834), (-500, 0, -500)]);
    let payments = Vec::from_iter(view.payments.iter().map(|each| (each.payer.id, each.payee.id, each.amount)));
    assert_eq!(payments, [(0, 1, 14_334), (2, 1, 500)]);
    assert_eq!(list_debts(&settle_file(&view.file)), payments);
}

/// A proof file whose statement at `pointer` gets other events, and so loses its exporter's signature.
struct EditableFile {
    json: Value,
    pointer: &'static str,
    events: Vec<Arc<Event>>,
}

impl EditableFile {
    fn parse(group: &GroupId, file: &str, pointer: &'static str) -> Self {
        let mut json: Value = serde_json::from_str(file).unwrap();
        json.pointer_mut(pointer).unwrap()["exporter"].take();
        let bytes: Vec<u8> = As::<Base64>::deserialize(&json.pointer(pointer).unwrap()["events"]).unwrap();
        let (mut codec, mut input, mut events) = (EventCodec::default(), &bytes[..], Vec::new());
        while !input.is_empty() {
            events.push(Arc::new(codec.decode_event(group, &mut input).unwrap()));
        }
        Self { json, pointer, events }
    }

    fn verify_with(&self, events: impl IntoIterator<Item = Arc<Event>>) -> Result<VerifiedStatement, ProofError> {
        let mut json = self.json.clone();
        json.pointer_mut(self.pointer).unwrap()["events"] = serde_json::to_value(Tail::from_iter(events)).unwrap();
        verify_file(&json.to_string())
    }
}

/// Returns `events` and 20 further rounds of `voters`, signed with the key of `get_signer(voter)`. The first event of
/// voter 3 pays 900 from account 3 to account 0.
fn forge_rounds(
    group: &GroupId,
    (events, next_nonce): (&[Arc<Event>], u64),
    voters: &[u32],
    get_signer: impl Fn(u32) -> usize,
) -> Vec<Arc<Event>> {
    let mut events = events.to_vec();
    let mut items = vec![Item::Own(Entries::new(next_nonce, 0, vec![Operation::new_transfer(AccountId(0), 900)]))];
    let ids = Vec::from_iter(std::collections::BTreeSet::from_iter(events.iter().map(|event| event.id().voter)));
    for &voter in voters.iter().cycle().take(20 * voters.len()) {
        let find_tip = |index: u32| events.iter().rfind(|event| event.id().voter == ids[index as usize]).unwrap();
        let (tip, parents) = (find_tip(voter).body(), (0..4).map(|voter| find_tip(voter).to_ref()).collect());
        let id = EventId { sequence: tip.id.sequence + 1, ..tip.id };
        let payload = Payload { items: if voter == 3 { std::mem::take(&mut items) } else { Vec::new() } };
        let body = EventBody { id, parents, payload, ..tip.clone() };
        events.push(Arc::new(Event::sign(group, body, &derive_key(get_signer(voter)))));
    }
    events
}

#[test]
fn forged_tail_proves_nothing() {
    let (mut network, position) = create_uncertified_payment();
    let (now, engine) = (network.now, &mut network.devices[1].engine);
    let (file, receipt) = (engine.export_statement(now).unwrap().file, engine.export_receipt(now, position).unwrap());
    let genuine = verify_file(&file).unwrap();
    let (group, next_nonce) = (genuine.group(), genuine.list_accounts()[3].next_nonce);
    let statement = EditableFile::parse(group, &file, "/proof/statement");
    let is_forgery = |result| matches!(result, Err(ProofError::Event(InvalidEvent::Signature)));

    let raise_amount = |event: &Arc<Event>| {
        let mut body = event.body().clone();
        if let Some(Item::Own(entries)) = body.payload.items.first_mut() {
            *entries = Entries::new(entries.first_nonce, 0, vec![Operation::new_transfer(AccountId(2), 7000)]);
        }
        Arc::new(Event::from_trusted_parts(group, body, event.signed_header().signature))
    };
    assert!(is_forgery(statement.verify_with(statement.events.iter().map(raise_amount))));

    let verify_rounds = |voters: &[u32], get_signer: fn(u32) -> usize| {
        statement.verify_with(forge_rounds(group, (&statement.events, next_nonce), voters, get_signer))
    };
    let get_forger_balance = |voters| verify_rounds(voters, |voter| voter as usize).unwrap().list_accounts()[3].balance;
    assert!(is_forgery(verify_rounds(&[3, 0, 1, 2], |_| 3)));
    assert_eq!([get_forger_balance(&[3]), get_forger_balance(&[3, 2])], [0, 0]);
    assert_eq!(get_forger_balance(&[3, 0, 1, 2]), -900, "the rounds must be decisive when every voter signs them");

    let [exporter, other] = [1, 2].map(|index| format!("\"exporter\":[\"{}", derive_key(index).get_public_key()));
    assert!(matches!(verify_file(&file.replace(&exporter, &other)), Err(ProofError::Invalid(_))));
    let edited = receipt.replace("\"amount\":700", "\"amount\":7000");
    assert!(edited != receipt && matches!(verify_file(&edited), Err(ProofError::Invalid(_))));
    let receipt = EditableFile::parse(group, &receipt, "/proof/receipt/statement");
    let payment_index = receipt.events.iter().rposition(|event| event.body().payload.get_spent_total() == Some(700));
    let undecided = receipt.events[..=payment_index.unwrap()].iter().cloned();
    assert!(matches!(receipt.verify_with(undecided), Err(ProofError::Invalid(_))));
}
