//! What each party sees of a split expense.

mod sleeping_phones;

use std::time::Duration;

use huddle_engine::{EntryKind, PageQuery, Participant, Phase, Request, ShareState};

use crate::network::Network;

/// Submits `request` and returns its position.
fn complete_request(network: &mut Network, device: usize, id: &str, request: Request) -> u64 {
    let id = network.devices[device].engine.submit(network.now, id.parse().unwrap(), request).unwrap().id;
    network.run_for(Duration::from_secs(3));
    let view = network.devices[device].engine.get_submission(&id).unwrap();
    assert_eq!(view.reason, None);
    view.position.unwrap()
}

/// Has device 1 split 100.00 among all devices.
fn split_expense(network: &mut Network) -> u64 {
    let members = network.devices[0].engine.list_members().into_iter();
    let participants = members.map(|member| Participant { account: member.key, weight: 1 }).collect();
    complete_request(network, 1, "split", Request::Split { total: 10_000, participants, reference: "Fuel".into() })
}

#[test]
fn split_keeps_its_total_and_each_answer_reaches_the_other_history() {
    let mut network = Network::form_group(4);
    let position = split_expense(&mut network);
    complete_request(&mut network, 0, "pay", Request::PayRequest { position });
    complete_request(&mut network, 2, "decline", Request::CancelRequest { position });
    complete_request(&mut network, 1, "withdraw", Request::CancelRequest { position });
    for device in &network.devices {
        let view = device.engine.get_payment_request(position).unwrap();
        let shares: Vec<_> = view.shares.iter().map(|share| (share.debtor.id, share.amount, share.state)).collect();
        assert_eq!((view.total, view.reference.as_str(), view.payee.id), (Some(10_000), "Fuel", 1));
        assert_eq!(
            shares,
            [(0, 2500, ShareState::Paid), (2, 2500, ShareState::Declined), (3, 2500, ShareState::Withdrawn)]
        );
    }
    for (device, kind, sender) in [(1, EntryKind::ShareDeclined, 2), (3, EntryKind::ShareWithdrawn, 1)] {
        let query = PageQuery { cursor: position, limit: 100, is_descending: false };
        let entries = network.devices[device].engine.read_history(query).unwrap().entries;
        let entry = entries.into_iter().find(|entry| entry.kind == kind).unwrap();
        assert_eq!(
            (entry.account.unwrap().id, entry.amount, entry.request_position),
            (sender, Some(2500), Some(position))
        );
    }
}

#[test]
fn unpaid_shares_outlast_their_creditor_and_the_group() {
    let mut network = Network::form_group(4);
    let position = split_expense(&mut network);
    network.devices[1].engine.leave(network.now).unwrap();
    network.wait_for_phase(1, Phase::Left);
    complete_request(&mut network, 2, "pay", Request::PayRequest { position });
    complete_request(&mut network, 0, "close", Request::Dissolve {});
    let statement = network.devices[3].engine.export_statement(network.now).unwrap();
    let [request] = &statement.unpaid_requests[..] else { panic!("expected one request") };
    assert_eq!(request.shares.iter().map(|share| share.debtor.id).collect::<Vec<_>>(), [0, 3]);
    assert_eq!((statement.is_closed, statement.balances[1].balance), (true, 2500));
}

#[test]
fn request_stays_on_the_statement_after_its_payee_or_debtor_leaves() {
    for (leaver, is_out_of_range) in [(0, false), (1, false), (1, true)] {
        let mut network = Network::form_group(2);
        let request = Request::SplitAmongAll { total: 600, reference: String::new() };
        network.devices[1].engine.submit(network.now, "split".parse().unwrap(), request).unwrap();
        network.run_with_filter(Duration::from_secs(10), |_, _| !is_out_of_range);
        network.devices[leaver].engine.leave(network.now).unwrap();
        network.wait_for_phase(leaver, Phase::Left);
        let statement = network.devices[1 - leaver].engine.export_statement(network.now).unwrap();
        assert_eq!(statement.unpaid_requests.len(), 1, "leaver: {leaver}, is_out_of_range: {is_out_of_range}");
    }
}

#[test]
fn balance_counts_a_share_and_a_whole_refund_that_have_no_nonce_yet() {
    let mut network = Network::form_group(4);
    let position = split_expense(&mut network);
    network.complete_transfer(0, "payment", 3, 700);
    network.run_for(Duration::from_secs(1));
    let payment = network.devices[0].engine.get_submission(&"payment".parse().unwrap()).unwrap().position.unwrap();
    network.devices[3].engine.sleep(network.now).unwrap();
    network.wait_for_phase(3, Phase::Asleep);
    let engine = &mut network.devices[3].engine;
    engine.submit(network.now, "share".parse().unwrap(), Request::PayRequest { position }).unwrap();
    let refund = Request::Refund { position: payment, amount: None, reference: String::new() };
    engine.submit(network.now, "refund".parse().unwrap(), refund).unwrap();
    let balance = engine.get_balance();
    assert_eq!((balance.pending_outgoing, balance.spendable), (3200, 1_000_000 - 2500));
}

#[test]
fn member_that_left_fetches_a_later_refund_and_never_calls_its_balance_current() {
    let mut network = Network::form_group(5);
    let payee = network.devices[0].engine.get_status(network.now).key;
    let position =
        complete_request(&mut network, 4, "pay", Request::Transfer { payee, amount: 700, reference: String::new() });
    network.devices[4].engine.leave(network.now).unwrap();
    network.wait_for_phase(4, Phase::Left);
    let refresh_balance = |network: &mut Network| {
        network.devices[4].engine.wake(network.now).unwrap();
        let start = network.now;
        network.wait_until(4, |engine| !engine.get_balance().is_refreshing);
        assert!(network.now - start < Duration::from_secs(5));
        let balance = network.devices[4].engine.get_balance();
        (balance.final_balance, balance.is_current, network.devices[4].engine.get_phase())
    };
    for (id, idle_s, expected) in [("first", 0, -600), ("second", 100, -500)] {
        complete_request(
            &mut network,
            0,
            id,
            Request::Refund { position, amount: Some(100), reference: String::new() },
        );
        network.run_for(Duration::from_secs(idle_s));
        assert!(!network.devices[4].engine.get_balance().is_current);
        assert_eq!(refresh_balance(&mut network), (expected, false, Phase::Left));
    }
    complete_request(&mut network, 0, "last", Request::Refund { position, amount: None, reference: String::new() });
    complete_request(&mut network, 0, "close", Request::Dissolve {});
    assert_eq!(refresh_balance(&mut network), (0, true, Phase::Dissolved));
}
