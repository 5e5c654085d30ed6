//! What a newcomer learns of earlier members, and they of it.

use huddle_engine::{Phase, Request};
use huddle_store::{Store, Table};
use huddle_types::{Event, EventBody, EventId, ForkProof, Payload, VoterId};

use crate::network::{Network, derive_key};

const SLEEPER: usize = 4;

fn form_group_with_sleeper() -> Network {
    let mut network = Network::form_group(SLEEPER + 1);
    network.devices[SLEEPER].engine.sleep(network.now).unwrap();
    network.wait_for_phase(SLEEPER, Phase::Asleep);
    network
}

#[test]
fn split_among_all_right_after_a_wake_does_not_omit_a_newcomer() {
    let mut network = form_group_with_sleeper();
    network.add_member();
    let (engine, request) =
        (&mut network.devices[SLEEPER].engine, Request::SplitAmongAll { total: 600, reference: String::new() });
    engine.wake(network.now).unwrap();
    let id = engine.submit(network.now, "stale".parse().unwrap(), request.clone()).unwrap().id;
    network.wait_until(SLEEPER, |engine| engine.list_pending_submissions().is_empty());
    let engine = &mut network.devices[SLEEPER].engine;
    assert_eq!(engine.get_submission(&id).unwrap().reason.as_deref(), Some("ambiguous_participants"));
    let id = engine.submit(network.now, "split".parse().unwrap(), request).unwrap().id;
    network.wait_until(SLEEPER, |engine| engine.list_pending_submissions().is_empty());
    let engine = &network.devices[SLEEPER].engine;
    let view = engine.get_payment_request(engine.get_submission(&id).unwrap().position.unwrap()).unwrap();
    assert_eq!(Vec::from_iter(view.shares.iter().map(|share| share.amount)), [100; 5]);
}

#[test]
fn newcomer_lists_the_proof_against_an_archived_forker() {
    let (mut network, secret_key) = (form_group_with_sleeper(), derive_key(SLEEPER));
    let (group, key) = (network.devices[0].engine.get_group_id(), secret_key.get_public_key());
    let id = EventId { voter: VoterId(SLEEPER as u32), sequence: 1 };
    let bodies = [1, 2].map(|timestamp_ms| EventBody {
        id,
        timestamp_ms,
        coin: false,
        parents: Vec::new(),
        payload: Payload::default(),
    });
    let proof = ForkProof::new(group, key, bodies.map(|body| *Event::sign(&group, body, &secret_key).signed_header()));
    let disk = network.devices[0].disk.create_copy();
    let mut store = Store::open_memory(&disk.store).unwrap();
    store.put_row(&Table::new("engine.fork_proofs"), &key, &proof);
    store.commit().unwrap();
    drop(store);
    network.replace_device(0, disk);
    while network.devices[0].engine.list_members().iter().any(|member| member.key == key) {
        let visitor = network.add_member();
        assert!(visitor < 200, "the forker was not archived");
        network.devices[visitor].engine.leave(network.now).unwrap();
    }
    let newcomer = network.add_member();
    network.wait_until(newcomer, |engine| engine.find_log_gap().is_none());
    let views = network.devices[newcomer].engine.list_fork_proofs();
    assert_eq!(Vec::from_iter(views.into_iter().map(|view| (view.proof, view.is_expelled))), [(proof, true)]);
}
