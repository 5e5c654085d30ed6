//! What the nodes of a version-3 stall do, whose ledger rules cannot change.

use huddle_types::{Currency, Genesis, GroupVersion, KeySeed, TicketRevocation, VendorIdentity};

use super::*;
use crate::roster::{create_group_with_genesis, create_version_3_group};

fn open_version_3_stall(wallet: &Arc<Wallet>) -> Stall {
    let issuer = Some(derive_key(FOUNDER).get_public_key());
    let network = create_version_3_group(GroupSettings { issuer, ..Default::default() });
    let mut stall = Stall { network, customer: 1, wallet: wallet.clone() };
    stall.add_customer(Disk::default(), 0);
    stall
}

#[test]
fn purchases_apply_and_lapse_after_repeated_resets_of_the_clock_of_the_till() {
    for is_restarted in [false, true] {
        let mut stall = open_version_3_stall(&Wallet::create(&[5000]));
        stall.complete_purchase("first", 100);
        for (index, base_ms) in [0, 1_800_000_000_000].repeat(5).into_iter().enumerate() {
            let network = &mut stall.network;
            let unix_time_ms = base_ms + network.now.0 / 1000;
            if is_restarted {
                let (customer, till) = (network.devices.pop(), network.devices.pop().unwrap());
                let disk = till.disk.create_copy();
                network
                    .add_device(disk, |config, store, now| Engine::open(Config { unix_time_ms, ..config }, store, now));
                network.devices.extend(customer);
            } else {
                network.devices[0].engine.set_wall_clock(network.now, unix_time_ms);
            }
            stall.network.run_for(Duration::from_secs(30));
            stall.complete_purchase(&index.to_string(), 100);
        }
        stall.network.run_for(Duration::from_secs(30));
        stall.lose_purchase("abandoned", 100);
        stall.run_without(&[stall.customer], 62);
        assert_eq!(stall.wait_for_result("abandoned"), "Rejected: lapsed", "is_restarted: {is_restarted}");
    }
}

#[test]
#[should_panic(expected = "bug 421")]
fn purchases_apply_after_repeated_jumps_of_the_clock_of_the_till_into_the_future() {
    let mut stall = open_version_3_stall(&Wallet::create(&[5000]));
    stall.complete_purchase("first", 100);
    for base_ms in [3_600_000_000_000, 1_800_000_000_000].repeat(3) {
        let now = stall.network.now;
        stall.network.devices[0].engine.set_wall_clock(now, base_ms + now.0 / 1000);
        stall.network.run_for(Duration::from_secs(30));
    }
    stall.submit_purchase("last", 100, None);
    stall.network.run_for(Duration::from_secs(90));
    assert_eq!(stall.wait_for_result("last"), "applied", "bug 421: the group's clock has overflowed");
}

/// Returns the value of two tickets after a purchase from both is refunded. Those at `used_indices` had paid 500 before.
fn refund_divided_purchase(used_indices: &[usize]) -> Vec<u64> {
    let mut stall = open_version_3_stall(&Wallet::create(&[1000, 5000]));
    for &index in used_indices {
        stall.submit_purchase(&index.to_string(), 500, Some(stall.wallet.list_tickets()[index].bearer.ticket.key));
        assert_eq!(stall.wait_for_result(&index.to_string()), "applied");
    }
    stall.complete_purchase("divided", 1100);
    let position = stall.get_submission("divided").position.unwrap();
    stall.submit_request(0, "refund", Request::Refund { position, amount: None, reference: String::new() });
    stall.network.run_for(Duration::from_secs(30));
    stall.wallet.list_remaining()
}

#[test]
fn each_ticket_gets_back_what_it_paid_if_at_most_one_had_paid_before() {
    assert_eq!([&[][..], &[0], &[1]].map(refund_divided_purchase), [[1000, 5000], [500, 5000], [1000, 4500]]);
}

#[test]
#[should_panic(expected = "bug 227")]
fn each_ticket_gets_back_what_it_paid_if_both_had_paid_before() {
    let remaining = refund_divided_purchase(&[0, 1]);
    assert_eq!(remaining.iter().sum::<u64>(), 5000);
    assert_eq!(remaining, [500, 4500], "bug 227: a ticket got the other ticket's part");
}

#[test]
fn till_with_staff_can_leave_only_once_its_store_is_restored() {
    let (name, issuer) = ("Tacos".parse().unwrap(), derive_key(FOUNDER));
    let identity = VendorIdentity::issue(name, Currency::default(), 4000, KeySeed([2; 32]), &issuer);
    let settings = GroupSettings { issuer: Some(identity.issuer), ..Default::default() };
    let mut network = create_group_with_genesis(settings, |genesis| {
        identity.sign_stall(Genesis { version: GroupVersion::V3, ..genesis }, None)
    });
    network.start_member();
    network.wait_for_phase(1, Phase::Following);
    network.devices[0].engine.leave(network.now).unwrap_err();

    network.replace_device(0, network.devices[0].disk.store.create_copy().into());
    network.run_for(Duration::from_secs(5));
    network.devices[0].engine.leave(network.now).unwrap();
    network.run_for(Duration::from_secs(60));
    assert_eq!(network.devices[0].engine.get_phase(), Phase::Leaving);
    assert!(!network.devices[0].engine.is_needed_leaver(network.now));
    assert!(!network.devices[1].engine.has_ended());
}

fn revoke_ticket_at_version_2_stall() -> huddle_engine::Result<bool> {
    let revocation = TicketRevocation::sign(issue_ticket(0, 100).ticket.key, &derive_key(FOUNDER));
    let settings = GroupSettings { issuer: Some(revocation.issuer), ..Default::default() };
    let mut network = create_group_with_genesis(settings, |genesis| Genesis {
        version: GroupVersion::V2,
        extension: Default::default(),
        ..genesis
    });
    network.devices[0].engine.submit_revocation(network.now, &revocation)
}

#[test]
fn version_2_stall_reports_that_it_cannot_block_a_ticket() {
    let message = revoke_ticket_at_version_2_stall().unwrap_err().to_string();
    assert!(message.contains("still accepts the ticket"), "{message}");
}

#[test]
#[should_panic(expected = "bug 706")]
fn version_2_stall_blocks_a_ticket() {
    revoke_ticket_at_version_2_stall().expect("bug 706");
}
