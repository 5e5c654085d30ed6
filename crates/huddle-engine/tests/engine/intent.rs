//! A request keeps the meaning that it had on arrival, however old its node's ledger was.

use std::time::Duration;

use huddle_engine::{Engine, Participant, Phase, Request, SubmissionState};
use huddle_store::MemoryDisk;
use huddle_types::PublicKey;

use crate::network::{Disk, Network, derive_key};

const BEN: usize = 5;

fn get_key(index: usize) -> PublicKey {
    derive_key(index).get_public_key()
}

impl Network {
    /// Adds a member that `inviter` invites, while device 0 hears nothing unless it is the inviter.
    fn add_named_member(&mut self, inviter: usize, name: &str) {
        let invite = self.devices[inviter].engine.create_invite(self.now).unwrap();
        self.add_device(MemoryDisk::new(), |config, store, now| Engine::join(config, store, &invite, name, now));
        self.run_with_filter(Duration::from_secs(10), |source, target| inviter == 0 || source != 0 && target != 0);
        assert_eq!(self.devices[inviter].engine.list_members().len(), self.devices.len());
    }

    fn submit_by_name(&mut self, id: &str, request: &Request, names: &[&str]) -> Result<(), &'static str> {
        let names = Vec::from_iter(names.iter().map(|name| name.to_string()));
        let engine = &mut self.devices[0].engine;
        let result = engine.queue_submission_by_name(self.now, id.parse().unwrap(), request.clone(), &names);
        result.map_err(|error| error.get_code())
    }

    /// Returns the reason of the ordered result of submission `id` of device `index`.
    fn wait_for_reason(&mut self, index: usize, id: &str) -> Option<String> {
        let id = id.parse().unwrap();
        self.wait_until(index, |engine| engine.get_submission(&id).is_ok_and(|view| view.position.is_some()));
        self.devices[index].engine.get_submission(&id).unwrap().reason
    }

    fn appoint_host(&mut self, index: usize) {
        self.submit_by_name("appointment", &Request::AppointHost { account: get_key(index) }, &[]).unwrap();
        assert_eq!(self.wait_for_reason(0, "appointment"), None);
        self.run_for(Duration::from_secs(2));
    }
}

fn form_group_with_ben() -> Network {
    let mut network = Network::form_group(BEN);
    network.appoint_host(1);
    network.add_named_member(0, "Ben");
    network
}

fn list_requests_that_name_ben() -> [Request; 5] {
    list_requests_that_name(BEN)
}

fn list_requests_that_name(member: usize) -> [Request; 5] {
    let (key, reference) = (get_key(member), String::new());
    let participants = [1, member].map(|index| Participant { account: get_key(index), weight: 1 }).into();
    [
        Request::Transfer { payee: key, amount: 10, reference: reference.clone() },
        Request::Deposit { account: key, amount: 10 },
        Request::RequestPayment { payer: key, amount: 10, reference: reference.clone() },
        Request::Split { total: 10, participants, reference },
        Request::AppointHost { account: key },
    ]
}

#[test]
fn request_by_name_is_rejected_exactly_if_a_namesake_joined_unseen() {
    for (newcomer, expected) in [("BEN", Some("ambiguous_account")), ("Bea", None)] {
        for (is_asleep, is_restarted) in [(false, false), (false, true), (true, false), (true, true)] {
            let mut network = form_group_with_ben();
            if is_asleep {
                network.devices[0].engine.sleep(network.now).unwrap();
                network.wait_for_phase(0, Phase::Asleep);
            }
            network.add_named_member(1, newcomer);
            for (index, request) in list_requests_that_name_ben().iter().enumerate() {
                network.submit_by_name(&format!("name-{index}"), request, &["ben"]).unwrap();
                network.submit_by_name(&format!("key-{index}"), request, &[]).unwrap();
            }
            network.run_with_filter(Duration::from_secs(1), |source, target| source != 0 && target != 0);
            if is_restarted {
                network.replace_device(0, network.devices[0].disk.create_copy());
            }
            network.devices[0].engine.wake(network.now).unwrap();
            for index in 0..list_requests_that_name_ben().len() {
                let reasons = ["name", "key"].map(|kind| network.wait_for_reason(0, &format!("{kind}-{index}")));
                assert_eq!(reasons, [expected.map(str::to_owned), None], "bug 249: {is_asleep} {is_restarted} {index}");
            }
        }
    }
}

#[test]
fn repetition_gets_the_first_result_however_it_selects_the_payee() {
    let (mut network, [transfer, ..]) = (form_group_with_ben(), list_requests_that_name_ben());
    assert_eq!(network.submit_by_name("lunch", &transfer, &["Bea"]), Err("invalid_argument"));
    assert_eq!(network.submit_by_name("lunch", &transfer, &["Ben"; 49]), Err("invalid_argument"));
    network.submit_by_name("lunch", &transfer, &["Ben"]).unwrap();
    assert_eq!(network.wait_for_reason(0, "lunch"), None);
    network.add_named_member(0, "Ben");
    for names in [&[][..], &["Ben"]] {
        network.submit_by_name("lunch", &transfer, names).unwrap();
        assert_eq!(network.wait_for_reason(0, "lunch"), None);
    }
    assert_eq!(network.devices[BEN].engine.get_balance().final_balance, 10);
}

/// Bug 934.
#[test]
fn lost_id_with_another_account_is_a_conflict_and_with_the_same_one_a_repetition() {
    for (member, is_submitted_before_catch_up) in [(BEN, false), (BEN, true), (2, false), (2, true)] {
        let mut network = form_group_with_ben();
        let backup = network.devices[0].disk.store.create_copy();
        for (index, request) in list_requests_that_name_ben().iter().enumerate() {
            network.submit_by_name(&index.to_string(), request, &[]).unwrap();
            assert_eq!(network.wait_for_reason(0, &index.to_string()), None);
        }
        let counter = network.devices[0].disk.counter.create_copy();
        let expected_members = Vec::from_iter(network.devices[0].engine.list_members().split_off(1));
        network.replace_device(0, Disk { store: backup, counter });
        if !is_submitted_before_catch_up {
            network.run_for(Duration::from_secs(20));
        }
        let requests = list_requests_that_name(member).into_iter().enumerate();
        let results =
            Vec::from_iter(requests.map(|(index, each)| network.submit_by_name(&index.to_string(), &each, &[])));
        network.run_for(Duration::from_secs(20));
        for (index, result) in results.into_iter().enumerate() {
            assert_eq!(result.is_ok(), member == BEN || is_submitted_before_catch_up);
            let outcome = result.map_err(str::to_owned).and_then(|()| {
                let view = network.devices[0].engine.get_submission(&index.to_string().parse().unwrap()).unwrap();
                view.reason.map_or(Ok(view.state), Err)
            });
            let expected =
                if member == BEN { Ok(SubmissionState::Applied) } else { Err("submission_id_conflict".into()) };
            assert_eq!(outcome, expected, "{member} {is_submitted_before_catch_up} {index}");
        }
        assert_eq!(network.devices[0].engine.list_members()[1..], expected_members);
    }
}

#[test]
fn vote_of_a_sleeper_stays_a_vote_if_it_is_a_host_when_it_signs() {
    let mut network = Network::form_group(5);
    network.devices[4].engine.sleep(network.now).unwrap();
    network.wait_for_phase(4, Phase::Asleep);
    network.devices[4].engine.submit(network.now, "vote".parse().unwrap(), Request::Dissolve {}).unwrap();
    network.appoint_host(4);
    network.replace_device(4, network.devices[4].disk.create_copy());
    network.devices[4].engine.wake(network.now).unwrap();
    assert_eq!(network.wait_for_reason(4, "vote"), None);
    assert!(!network.devices[4].engine.has_ended(), "bug 729");
    let id = network.devices[4].engine.submit(network.now, "end".parse().unwrap(), Request::Dissolve {}).unwrap().id;
    network.wait_for_phase(4, Phase::Dissolved);
    assert_eq!(network.devices[4].engine.get_submission(&id).unwrap().state, SubmissionState::Applied);
}

/// Bug 1140.
#[test]
fn host_that_lost_its_store_repeats_its_earlier_vote_without_ending_the_group() {
    let mut network = Network::form_group(5);
    network.devices[4].engine.submit(network.now, "vote".parse().unwrap(), Request::Dissolve {}).unwrap();
    assert_eq!(network.wait_for_reason(4, "vote"), None);
    let expected = network.devices[4].engine.get_submission(&"vote".parse().unwrap()).unwrap();
    network.appoint_host(4);
    network.complete_transfers(1, 4, 1500);
    let invite = network.devices[0].engine.create_invite(network.now).unwrap();
    network.devices.pop();
    network.add_device(MemoryDisk::new(), |config, store, now| Engine::join(config, store, &invite, "", now));
    network.devices[4].engine.submit(network.now, expected.id.clone(), Request::Dissolve {}).unwrap();
    network.wait_for_reason(4, "vote");
    assert_eq!(network.devices[4].engine.get_submission(&expected.id).unwrap(), expected);
    assert!(!network.devices[0].engine.has_ended());
}
