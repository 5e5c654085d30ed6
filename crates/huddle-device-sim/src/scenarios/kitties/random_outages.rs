//! Members meet in random small sets, record entries, crash and restore backups. Each entry that a phone has shown is then
//! counted once or listed there.

use std::collections::BTreeSet;
use std::time::Duration;

use huddle_engine::Request;
use rand::{RngExt, SeedableRng};

use super::{ANN, BEN, CLEO, DEV, EVE, KITTY, form_kitty};
use crate::Rng;
use crate::scenarios::TIMEOUT;
use crate::world::{UserId, World};

/// The members that record entries.
const AUTHORS: [UserId; 3] = [BEN, CLEO, DEV];
/// A restored store signs nothing before it has met an intact one, such as Eve's.
const HOLDERS: [UserId; 4] = [BEN, CLEO, DEV, EVE];
const STEP_COUNT: u32 = 16;

struct Outage {
    world: World,
    /// Entry `index` makes Ann owe or be owed `1 << index`, so that a sum names its entries. Each mask has those of one user.
    shown_masks: Vec<u64>,
    entry_count: u32,
}

impl Outage {
    /// Returns the masks of the entries that the view of `reader` counts and omits, and checks them against earlier views.
    fn check_view(&mut self, reader: UserId, seed: u64) -> (u64, u64) {
        let view = self.world.read_debts(reader, KITTY);
        let position = view.positions.iter().find(|each| each.party.key == Some(self.world.users[ANN].key));
        let counted_mask = position.map_or(0, |each| each.signed - each.unsigned_shares).unsigned_abs();
        let omitted_amounts = BTreeSet::from_iter(view.omitted_entries.iter().filter_map(|entry| entry.amount));
        let omitted_mask = omitted_amounts.into_iter().sum::<u64>();
        let shown_mask = &mut self.shown_masks[reader];
        assert_eq!(*shown_mask & !(counted_mask | omitted_mask), 0, "seed {seed}, user {reader}: {view:?}");
        *shown_mask |= counted_mask;
        (counted_mask, omitted_mask)
    }

    fn run_step(&mut self, seed: u64) {
        let (world, index) = (&mut self.world, self.entry_count);
        let author = world.choose(AUTHORS).unwrap();
        let action = world.rng.random_range(0..10);
        self.entry_count += u32::from(action < 6);
        match action {
            // The credit limit covers these payments.
            0..3 if index < 12 => {
                let payee = world.users[ANN].key;
                let request = Request::Transfer { payee, amount: 1 << index, reference: String::new() };
                world.submit_request(author, KITTY, &format!("entry{index}"), request);
            }
            0..6 => world.submit_split(author, KITTY, &format!("entry{index}"), 1 << index, &[ANN]),
            6 => world.restart_device(author),
            7 => world.save_backup(author),
            _ => {
                world.restore_backup(author);
                self.shown_masks[author] = 0;
            }
        }
        if world.rng.random_bool(0.4) {
            for user in AUTHORS {
                let partition = world.rng.random_range(1..=2);
                world.set_partition(&[user], Some(partition));
            }
        }
        let duration =
            if world.rng.random_bool(0.3) { world.choose_duration(0..1500) } else { Duration::from_secs(12) };
        world.advance_time(duration);
        AUTHORS.into_iter().for_each(|reader| _ = self.check_view(reader, seed));
    }
}

/// Of 7 members nobody has a quorum. Of 13, the others go on and suspend the holders.
fn run_outage(member_count: usize, seed: u64) {
    let mut world = form_kitty(member_count);
    world.rng = Rng::seed_from_u64(seed);
    AUTHORS.into_iter().for_each(|user| world.save_backup(user));
    world.set_partition(&HOLDERS, Some(1));
    world.submit_request(ANN, KITTY, "busy", Request::AppointHost { account: world.users[member_count - 1].key });
    let mut outage = Outage { world, shown_masks: vec![0; member_count], entry_count: 0 };
    (0..STEP_COUNT).for_each(|_| outage.run_step(seed));
    outage.world.set_partition(&HOLDERS, Some(1));
    outage.world.advance_time(TIMEOUT);
    let masks = HOLDERS.map(|reader| outage.check_view(reader, seed));
    assert_eq!(masks, [(masks[0].0, 0); 4], "seed {seed}: the members in range differ");
    // A carrier may hold a lost store's entry that its author cannot see, and that displaces others until the author returns.
    let holder = outage.world.choose(AUTHORS).unwrap();
    for users in [&[holder, EVE][..], &HOLDERS] {
        outage.world.set_partition(users, None);
        outage.world.advance_time(TIMEOUT);
        outage.check_view(EVE, seed);
    }
    let final_masks = Vec::from_iter((0..member_count).map(|reader| outage.check_view(reader, seed)));
    let counted_mask = final_masks[EVE].0 | masks[0].0;
    assert_eq!(final_masks, vec![(counted_mask, 0); member_count], "seed {seed}");
}

#[test]
fn entries_that_were_shown_while_nobody_had_a_quorum_count_once() {
    (0..16).step_by(2).chain([236, 264]).for_each(|seed| run_outage(7, seed));
}

#[test]
fn entries_that_were_shown_among_suspended_members_count_once() {
    (1..8).step_by(2).chain([57]).for_each(|seed| run_outage(13, seed));
}
