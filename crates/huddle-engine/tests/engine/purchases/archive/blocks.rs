//! The evidence against tickets that a stall had before a customer came.

use std::time::Duration;

use huddle_engine::{Engine, TicketStore};
use huddle_ledger::DrawIndex;
use huddle_ledger::testing::{FOUNDER, derive_key, issue_ticket};
use huddle_types::{DoubleDrawProof, GroupDraw, GroupId, Item, TicketRevocation};
use rand::rngs::ChaCha20Rng;
use rand::{RngExt, SeedableRng};

use super::{Disk, Stall, Wallet, get_key};

fn block_ticket(stall: &mut Stall, index: u64, is_revocation: bool) {
    let (bearer, now, till) = (issue_ticket(index, 100), stall.network.now, &mut stall.network.devices[0].engine);
    if is_revocation {
        till.submit_revocation(now, &TicketRevocation::sign(bearer.ticket.key, &derive_key(FOUNDER))).unwrap();
    } else {
        let draws = [1, 2].map(|byte| {
            let (group, account_key) = (GroupId([byte; 32]), get_key(50));
            GroupDraw { group, account_key, range: bearer.sign_draw(&group, &account_key, 0..100).range }
        });
        till.submit_double_draw_proof(now, &DoubleDrawProof { ticket: bearer.ticket.clone(), draws }).unwrap();
    }
    stall.network.wait_until(0, |engine| engine.is_ticket_blocked(&bearer.ticket.key));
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
#[should_panic(expected = "bug 296")]
fn queued_ticket_block_precedes_a_later_purchase() {
    let mut stall = Stall::open("Tacos", &[0, 0], &Wallet::create(&[5000]));
    let blocked_key = stall.wallet.list_tickets()[0].bearer.ticket.key;
    let keys = (100..300).map(|index| issue_ticket(index, 100).ticket.key).chain([blocked_key]);
    let items = keys.map(|key| Item::RevokeTicket(Box::new(TicketRevocation::sign(key, &derive_key(FOUNDER)))));
    stall.network.devices[0].engine.queue_ticket_blocks(stall.network.now, items.collect());
    stall.submit_purchase("lunch", 500, None);
    let result = stall.wait_for_result("lunch");
    assert_ne!(result, "applied", "bug 296: the purchase with the blocked ticket applied");
}
