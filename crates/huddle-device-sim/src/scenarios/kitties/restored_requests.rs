//! A request that a backup holds without a nonce counts if the lost store has signed it and a holder returns that entry.

use huddle_engine::SubmissionState;
use huddle_node::Group;

use super::pending_entries::EXCHANGE_TIME;
use super::{ANN, BEN, CLEO, DEV, EVE, KITTY, form_kitty};
use crate::scenarios::TIMEOUT;
use crate::world::World;

/// Ben's backup has his expense, or his payment, without a nonce. He then signs it, and only Cleo holds it.
fn hold_entry_that_a_backup_has_unsigned(is_payment: bool) -> World {
    let mut world = form_kitty(7);
    world.save_backup(BEN);
    world.submit_split(DEV, KITTY, "first", 2, &[DEV, EVE]);
    world.advance_time(TIMEOUT);
    world.set_partition(&[BEN], Some(2));
    world.restore_backup(BEN);
    match is_payment {
        true => world.submit_transfer(BEN, "hotel", ANN, 20),
        false => world.submit_split(BEN, KITTY, "hotel", 40, &[ANN, BEN]),
    }
    world.save_backup(BEN);
    world.set_partition(&[BEN, CLEO], Some(1));
    world.advance_time(EXCHANGE_TIME);
    assert_eq!(world.read_net(CLEO, BEN).0.abs(), 20);
    world
}

/// Bug 3563.
#[test]
fn restored_author_counts_its_unsigned_request_once_a_holder_returns_the_entry() {
    for (is_payment, first_neighbor, carrier) in
        [(false, CLEO, BEN), (false, CLEO, CLEO), (false, EVE, BEN), (false, EVE, CLEO), (true, CLEO, BEN)]
    {
        let case = format!("is_payment: {is_payment}, first_neighbor: {first_neighbor}, carrier: {carrier}");
        let mut world = hold_entry_that_a_backup_has_unsigned(is_payment);
        let expected_net = world.read_net(CLEO, BEN).0;
        world.set_partition(&[BEN, first_neighbor], Some(2));
        world.restore_backup(BEN);
        world.advance_time(EXCHANGE_TIME);
        world.set_partition(&[BEN, CLEO], Some(1));
        world.advance_time(EXCHANGE_TIME);
        assert_eq!([BEN, CLEO].map(|reader| world.read_net(reader, BEN)), [(expected_net, true); 2], "{case}");
        let pending_outgoing = world.run_on_group(BEN, KITTY, Group::get_balance).pending_outgoing;
        assert_eq!(pending_outgoing, if is_payment { 20 } else { 0 }, "{case}");
        for users in [&[carrier][..], &[BEN, CLEO, EVE]] {
            world.set_partition(users, None);
            world.advance_time(TIMEOUT);
            assert_eq!(world.read_net(ANN, BEN), (expected_net, false), "{case}");
        }
        for reader in [BEN, CLEO] {
            let result = (world.read_net(reader, BEN), world.list_omissions(reader));
            assert_eq!(result, ((expected_net, false), Vec::new()), "{case}");
        }
        assert_eq!(world.wait_for_submission(BEN, KITTY, "hotel").state, SubmissionState::Applied, "{case}");
    }
}

/// Bug 3563.
#[test]
fn restored_author_lists_its_unsigned_request_as_undecided_while_a_holder_can_have_it_ordered() {
    let mut world = hold_entry_that_a_backup_has_unsigned(false);
    world.set_partition(&[BEN, EVE], Some(2));
    world.restore_backup(BEN);
    for users in [&[CLEO][..], &[BEN, EVE]] {
        world.advance_time(TIMEOUT);
        let view = world.read_debts(BEN, KITTY);
        assert!(view.is_provisional && view.provisional_entries.iter().all(|entry| entry.reference != "hotel"));
        assert_eq!(world.list_omissions(BEN), ["hotel: not_caught_up"]);
        world.set_partition(users, None);
    }
    world.advance_time(TIMEOUT);
    assert_eq!((world.read_net(BEN, BEN), world.list_omissions(BEN)), ((20, false), Vec::new()));
}
