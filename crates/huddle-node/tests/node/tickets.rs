//! What a customer's device brings to a stall: its code, and the blocks of tickets.

use huddle_node::Group;
use huddle_node::engine::{GroupSettings, Phase, Request, SubmissionState};
use huddle_node::types::{
    BearerTicket, Currency, Genesis, GroupVersion, Invite, KeySeed, ReplacementTicket, SecretKey, TicketRevocation,
    VendorIdentity,
};

use crate::stalls::wait_for_engine;
use crate::support::{Device, LOOPBACK_UNICAST, await_with_timeout, open_transport, wait_for_phase};

pub fn get_issuer() -> SecretKey {
    SecretKey::from_seed([1; 32])
}

pub fn issue_ticket(index: u8) -> BearerTicket {
    BearerTicket::issue(Currency::default(), 100, KeySeed([100 + index; 32]), &get_issuer())
}

fn open_stall() -> (Device, Invite) {
    let till = Device::open(open_transport(LOOPBACK_UNICAST));
    let settings = GroupSettings { issuer: Some(get_issuer().get_public_key()), ..GroupSettings::default() };
    let code = till.node.create_group(settings).unwrap().create_stall_code().unwrap();
    (till, code)
}

fn submit_purchase(customer: &Device, code: &Invite, id: &str) -> Group {
    customer.node.pay_stall(code, "customer", id.parse().unwrap(), 5, String::new()).unwrap();
    customer.node.get_group(code.genesis.compute_group_id()).unwrap()
}

pub async fn complete_purchase(customer: &Device, code: &Invite, id: &str) -> Group {
    let group = submit_purchase(customer, code, id);
    let submission = await_with_timeout(group.wait_for_submission(&id.parse().unwrap())).await.unwrap();
    assert_eq!(submission.state, SubmissionState::Applied, "{submission:?}");
    group
}

fn is_blocked(till: &Device, ticket_index: u8) -> bool {
    till.get_group().read(|engine, _| Ok(engine.is_ticket_blocked(&issue_ticket(ticket_index).ticket.key))).unwrap()
}

pub fn issue_vendor_identity() -> VendorIdentity {
    VendorIdentity::issue("Tacos".parse().unwrap(), Currency::default(), 100, KeySeed([2; 32]), &get_issuer())
}

/// Returns the till of a vendor's stall, its code, and a customer that holds a ticket.
pub fn open_vendor_stall() -> (Device, Invite, Device) {
    let [till, customer] = [(); 2].map(|()| Device::open(open_transport(LOOPBACK_UNICAST)));
    let code = till.node.open_stall(&issue_vendor_identity()).unwrap().create_stall_code().unwrap();
    customer.node.add_ticket(issue_ticket(0)).unwrap();
    (till, code, customer)
}

/// Bug 913.
#[tokio::test]
async fn moved_customer_whose_join_was_refused_pays_with_a_new_ticket() {
    let (till, code, mut customer) = open_vendor_stall();
    let revocation = TicketRevocation::sign(issue_ticket(0).ticket.key, &get_issuer());
    till.get_group().update(|engine, now| engine.submit_revocation(now, &revocation)).unwrap();
    wait_for_engine(&till.get_group(), |engine, _| engine.is_ticket_blocked(&revocation.key)).await;
    wait_for_phase(&submit_purchase(&customer, &code, "refused"), Phase::Halted).await;

    customer.node.close();
    std::fs::remove_dir_all(customer.directory.path().join("state")).unwrap();
    customer.restart_node(LOOPBACK_UNICAST);
    customer.node.add_ticket(issue_ticket(1)).unwrap();
    complete_purchase(&customer, &code, "paid").await;
}

#[tokio::test]
async fn vendor_code_with_an_altered_group_key_is_refused() {
    let (_till, code, customer) = open_vendor_stall();
    assert!(customer.node.preview_code(&code.to_string()).unwrap().is_verified);
    let mut altered = code.clone();
    altered.group_key.0[0] ^= 1;
    let assert_refused = || {
        let preview_error = customer.node.preview_code(&altered.to_string()).unwrap_err();
        let purchase_error =
            customer.node.pay_stall(&altered, "", "order".parse().unwrap(), 5, String::new()).unwrap_err();
        for error in [preview_error, purchase_error] {
            assert!(error.to_string().contains("group key"), "{error}");
        }
    };
    assert_refused();
    assert!(customer.node.list_groups().is_empty());
    complete_purchase(&customer, &code, "order").await;
    assert_refused();
}

#[tokio::test]
async fn code_of_an_older_stall_with_an_altered_group_key_is_refused() {
    let (_till, mut code, customer) = open_vendor_stall();
    // Releases up to 0.3.0 chose a random salt.
    code.genesis =
        issue_vendor_identity().sign_stall(Genesis { salt: [7; 16], version: GroupVersion::V4, ..code.genesis }, None);
    code.group_key.0[0] ^= 1;
    let preview_error = customer.node.preview_code(&code.to_string()).unwrap_err();
    let purchase_error = customer.node.pay_stall(&code, "", "order".parse().unwrap(), 5, String::new()).unwrap_err();
    assert_eq!([preview_error.get_code(), purchase_error.get_code()], ["group_archived"; 2]);
    assert!(customer.node.list_groups().is_empty());
}

#[tokio::test]
async fn pin_of_a_vendor_code_is_trusted_only_with_the_vendor_key() {
    let (till, mut code, customer) = open_vendor_stall();
    let genesis_pin = code.pin;
    code.pin.hash.0[0] ^= 1;
    complete_purchase(&customer, &code, "order").await;

    let staff_invite = Invite { pin: code.pin, ..till.get_group().create_invite().unwrap() };
    assert_eq!(staff_invite.get_trusted_pin(), code.pin);
    for vendor_seed in [None, Some(KeySeed([3; 32]))] {
        let mut secret = staff_invite.secret.clone().unwrap();
        secret.vendor_seed = vendor_seed;
        assert_eq!(Invite { secret: Some(secret), ..code.clone() }.get_trusted_pin(), genesis_pin);
    }
}

#[tokio::test]
async fn genuine_code_pays_after_an_altered_one() {
    let (_till, code) = open_stall();
    for index in 0..4 {
        let (mut altered, mut customer) = (code.clone(), Device::open(open_transport(LOOPBACK_UNICAST)));
        match index % 2 {
            0 => altered.group_key.0[0] ^= 1,
            _ => altered.pin.hash.0[0] ^= 1,
        }
        customer.node.add_ticket(issue_ticket(index)).unwrap();
        submit_purchase(&customer, &altered, "altered");
        if index >= 2 {
            customer.restart_node(LOOPBACK_UNICAST);
        }
        // With the genuine key the first purchase may be signed already, and then only its id can be repeated.
        if index > 0 {
            complete_purchase(&customer, &code, "altered").await;
        }
        complete_purchase(&customer, &code, "genuine").await;
        // The device keeps a key with which it has reached the stall.
        complete_purchase(&customer, &altered, "altered-again").await;
    }
}

#[tokio::test]
async fn blocks_reach_the_stall_before_their_carrier_stops_sleeps_or_leaves() {
    let (till, code) = open_stall();
    for (departure, lost_indices) in [("stop", 0..1), ("sleep", 1..3), ("leave", 3..5)] {
        let customer = Device::open(open_transport(LOOPBACK_UNICAST));
        for index in lost_indices.clone() {
            let revocation = TicketRevocation::sign(issue_ticket(index).ticket.key, &get_issuer());
            let replacement = ReplacementTicket { bearer: issue_ticket(10 + index), revocation };
            customer.node.add_ticket_text(&replacement.to_string()).unwrap();
        }
        let group = complete_purchase(&customer, &code, "order").await;
        match departure {
            "sleep" => customer.node.enter_background().await,
            "leave" => {
                group.update(|engine, now| engine.leave(now)).unwrap();
                wait_for_phase(&group, Phase::Left).await;
            }
            _ => {}
        }
        customer.node.close();
        assert!(lost_indices.into_iter().all(|index| is_blocked(&till, index)), "{departure}");
    }
}

#[tokio::test]
async fn purchase_id_sent_concurrently_to_two_stalls_of_a_vendor_is_accepted_by_one() {
    let ((_first_till, first_code, customer), (_second_till, second_code, _)) =
        (open_vendor_stall(), open_vendor_stall());
    let stalls = [
        (complete_purchase(&customer, &first_code, "first").await, first_code),
        (complete_purchase(&customer, &second_code, "second").await, second_code),
    ];
    for round in 0..10 {
        let id: huddle_node::engine::SubmissionId = format!("order-{round}").parse().unwrap();
        let send_purchase = |(group, code): &(Group, Invite)| {
            let (payee, amount, reference) = (code.genesis.founder, 1, String::new());
            match round % 2 {
                0 => customer.node.pay_stall(code, "customer", id.clone(), amount, reference),
                _ => group
                    .submit(id.clone(), Request::Purchase { payee, amount, reference, ticket: None, timeout_s: None }),
            }
        };
        let start_barrier = std::sync::Barrier::new(stalls.len());
        let send_after_barrier = |stall| {
            start_barrier.wait();
            send_purchase(stall)
        };
        let results = std::thread::scope(|scope| {
            stalls
                .each_ref()
                .map(|stall| scope.spawn(move || send_after_barrier(stall)))
                .map(|thread| thread.join().unwrap())
        });
        assert_ne!(results[0].is_ok(), results[1].is_ok(), "round {round}: {results:?}");
        let accepted_index = usize::from(results[1].is_ok());
        let submission = await_with_timeout(stalls[accepted_index].0.wait_for_submission(&id)).await.unwrap();
        assert_eq!(submission.state, SubmissionState::Applied);
        assert_eq!(send_purchase(&stalls[1 - accepted_index]).unwrap_err().get_code(), "ambiguous_group");
    }
}

/// Bug 871: neither stall replaces another, so only the recorded vendor relates them.
#[tokio::test]
async fn id_from_a_lost_store_is_refused_at_the_stalls_of_its_vendor_only() {
    let (_till, code, mut customer) = open_vendor_stall();
    let group_id = complete_purchase(&customer, &code, "order").await.get_id();
    crate::stalls::replace_store(&mut customer, group_id, None);
    let (other_till, parallel_code, _) = open_vendor_stall();
    let result = customer.node.pay_stall(&parallel_code, "customer", "order".parse().unwrap(), 5, String::new());
    assert_eq!(result.unwrap_err().get_code(), "ambiguous_group");

    let name = "Crepes".parse().unwrap();
    let other_vendor = VendorIdentity::issue(name, Currency::default(), 100, KeySeed([3; 32]), &get_issuer());
    let replacement = other_till.node.reopen_stall(&other_till.node.open_stall(&other_vendor).unwrap()).unwrap();
    complete_purchase(&customer, &replacement.create_stall_code().unwrap(), "order").await;
}
