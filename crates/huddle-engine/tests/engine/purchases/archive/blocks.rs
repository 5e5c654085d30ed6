//! The evidence against tickets that a stall had before a customer came.

use std::time::Duration;

use huddle_engine::{Engine, Phase};
use huddle_ledger::DrawIndex;
use huddle_ledger::testing::{FOUNDER, derive_key, issue_ticket};
use huddle_types::{DoubleDrawProof, GroupDraw, GroupId, Item, TicketRevocation};
use rand::rngs::ChaCha20Rng;
use rand::{RngExt, SeedableRng};

use super::{Disk, Stall, Wallet, get_key};

fn create_block(index: u64, value: u64, is_revocation: bool) -> Item {
    let bearer = issue_ticket(index, value);
    if is_revocation {
        return Item::RevokeTicket(Box::new(TicketRevocation::sign(bearer.ticket.key, &derive_key(FOUNDER))));
    }
    let draws = [1, 2].map(|byte| {
        let (group, account_key) = (GroupId([byte; 32]), get_key(50));
        GroupDraw { group, account_key, range: bearer.sign_draw(&group, &account_key, 0..100).range }
    });
    Item::BlockTicket(Box::new(DoubleDrawProof { ticket: bearer.ticket, draws }))
}

fn block_ticket(stall: &mut Stall, index: u64, is_revocation: bool) {
    let (key, now, till) =
        (issue_ticket(index, 100).ticket.key, stall.network.now, &mut stall.network.devices[0].engine);
    match create_block(index, 100, is_revocation) {
        Item::RevokeTicket(revocation) => _ = till.submit_revocation(now, &revocation).unwrap(),
        Item::BlockTicket(proof) => till.submit_double_draw_proof(now, &proof).unwrap(),
        item => panic!("expected a block, got {item:?}"),
    }
    stall.network.wait_until(0, |engine| engine.is_ticket_blocked(&key));
}

/// Queues 500 unrelated revocations on `device`, followed by `blocks`.
fn queue_block_backlog(stall: &mut Stall, device: usize, blocks: impl IntoIterator<Item = Item>) {
    let items = (100..600).map(|index| create_block(index, 100, true)).chain(blocks).collect();
    stall.network.devices[device].engine.queue_ticket_blocks(stall.network.now, items);
}

#[test]
fn late_customer_fetches_every_block_and_the_archived_draws() {
    for (seed, block_count) in (0..).zip([0, 1, 8, 9, 70]) {
        let mut rng = ChaCha20Rng::seed_from_u64(seed);
        let mut stall = Stall::open("Tacos", &[0, 0], &Wallet::create(&[5000]));
        stall.record_sale("early", 700);
        (0..block_count).for_each(|index| block_ticket(&mut stall, 100 + index, rng.random()));
        stall.network.suspend_device(1);
        stall.network.archive_accounts(1..2, &[1]);
        stall.network.add_checkpoint(&[1], rng.random_range(1..12));

        (stall.customer, stall.wallet) = (2, Wallet::create(&[5000, 5000]));
        stall.wallet.tickets.lock().unwrap().remove(0);
        stall.add_customer(Disk::default(), 0);
        stall.network.devices[2].engine.request_ticket_evidence(stall.network.now);
        stall.complete_purchase("late", 1);
        stall.network.run_for(Duration::from_secs(10));
        stall.network.reopen_device(2);

        let list_blocks =
            |engine: &Engine| (engine.list_revocations().unwrap(), engine.list_double_draw_proofs().unwrap());
        let [till, _, customer] = &stall.network.devices[..] else { panic!("expected three devices") };
        assert_eq!(list_blocks(&customer.engine), list_blocks(&till.engine), "{block_count} blocks");
        let mut index = DrawIndex::default();
        customer.engine.index_archived_draws(&mut index).unwrap();
        let draws = Vec::from_iter(index.iter_tickets().map(|(ticket, draws)| (ticket.key, draws[0].range.end)));
        assert_eq!(draws, [(issue_ticket(0, 5000).ticket.key, 700)]);
    }
}

#[test]
fn queued_ticket_block_precedes_a_later_purchase() {
    for (staff_count, is_member, is_revocation) in
        [(1, false, true), (1, false, false), (1, true, true), (1, true, false), (4, false, true), (4, true, false)]
    {
        let mut stall = Stall::open("Tacos", &vec![0; staff_count + 1], &Wallet::create(&[5000]));
        if is_member {
            stall.complete_purchase("early", 100);
        }
        for device in 0..staff_count {
            queue_block_backlog(&mut stall, device, [create_block(0, 5000, is_revocation)]);
        }
        stall.submit_purchase("lunch", 500, None);
        let result = stall.wait_for_result("lunch");
        assert!(result.ends_with("ticket_blocked"), "{result}: {staff_count}, {is_member}, {is_revocation}");
    }
}

#[test]
fn purchase_follows_blocks_that_exceed_one_payload() {
    let mut stall = Stall::open("Tacos", &[0, 0], &Wallet::create(&[200; 4]));
    stall.complete_purchase("early", 1);
    queue_block_backlog(&mut stall, 0, (0..4).map(|index| create_block(index, 200, false)));
    stall.submit_purchase("lunch", 700, None);
    assert_eq!(stall.wait_for_result("lunch"), "Rejected: ticket_blocked");
}

#[test]
fn purchase_does_not_wait_for_the_blocks_of_other_tickets() {
    let mut stall = Stall::open("Tacos", &[0, 0], &Wallet::create(&[5000]));
    queue_block_backlog(&mut stall, 0, [create_block(1, 100, true)]);
    stall.complete_purchase("lunch", 500);
    assert!(!stall.network.devices[0].engine.is_ticket_blocked(&issue_ticket(1, 100).ticket.key));
}

#[test]
fn sole_voter_orders_its_queued_blocks_before_a_staff_join() {
    let mut stall = Stall::open("Tacos", &[0, 0], &Wallet::create(&[5000]));
    queue_block_backlog(&mut stall, 0, [create_block(1, 100, true)]);
    let invite = stall.network.devices[0].engine.create_invite(stall.network.now).unwrap();
    stall.network.add_device(Disk::default(), |config, store, now| Engine::join(config, store, &invite, "", now));
    stall.network.wait_for_phase(2, Phase::Voting);
    assert!(stall.network.devices[2].engine.is_ticket_blocked(&issue_ticket(1, 100).ticket.key));
}
