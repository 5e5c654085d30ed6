use huddle_ledger::testing::{FOUNDER, TestGroup};
use huddle_ledger::verify_chain;
use huddle_store::Store;
use huddle_store::testing::{Replica, certify_state, create_group, replace_voters};
use huddle_types::{AccountId, DirectVerifier, VoterId};
use itertools::Itertools;

fn assert_serves_every_roster(store: &Store, group: &TestGroup) {
    assert!(store.get_missing_epochs().is_empty());
    for roster in group.certificates.iter().map(|certificate| &certificate.checkpoint.roster).dedup() {
        assert_eq!(store.read_roster(roster.epoch).unwrap().as_ref(), Some(roster));
        let chain = store.read_chain(roster).unwrap().unwrap();
        assert_eq!(verify_chain(group.ledger.group(), roster, &chain, &DirectVerifier).ok(), group.certificates.last());
    }
}

#[test]
fn few_certificates_serve_every_past_roster() {
    let mut group = create_group(16);
    replace_voters(&mut group, 0..40);
    let mut replica = Replica::new(&group, FOUNDER);
    replica.follow_group(&group);
    assert_serves_every_roster(&replica.store, &group);
    let epoch_count = group.ledger.roster().epoch;
    let runs = (0..epoch_count).map(|epoch| replica.store.read_epoch_run(epoch).unwrap().unwrap().certificate);
    assert!(runs.dedup().count() < epoch_count as usize / 5);
}

#[test]
fn backfilled_runs_link_genesis_across_several_absences() {
    let mut group = create_group(10);
    let (mut server, mut client) = (Replica::new(&group, FOUNDER), Replica::new(&group, AccountId(3)));
    for first_account in [0, 10, 20] {
        replace_voters(&mut group, first_account..first_account + 7);
        let certified = certify_state(&mut group);
        client.install_checkpoint(&group, &certified);
        replace_voters(&mut group, first_account + 7..first_account + 10);
        client.follow_group(&group);
    }
    server.follow_group(&group);
    assert_eq!(client.store.read_chain(&group.ledger.genesis().get_initial_roster()), Ok(None));
    while let Some(epoch) = client.store.get_missing_epochs().next() {
        let run = server.store.read_epoch_run(epoch).unwrap().unwrap();
        assert!(run.follows_roster(&client.store.read_roster(epoch).unwrap().unwrap()));
        client.store.insert_epoch_run(&run).unwrap();
        assert!(client.store.get_missing_epochs().start > epoch);
    }
    assert_serves_every_roster(&client.store, &group);
}

#[test]
fn run_with_altered_changes_does_not_follow_its_roster() {
    let mut group = create_group(16);
    let first = group.ledger.roster().clone();
    replace_voters(&mut group, 0..2);
    let mut replica = Replica::new(&group, FOUNDER);
    replica.follow_group(&group);
    let mut run = replica.store.read_epoch_run(first.epoch).unwrap().unwrap();
    assert!(run.follows_roster(&first));
    run.changes[0].added[0].id = VoterId(999);
    assert!(!run.follows_roster(&first));
}

#[test]
fn chain_from_genesis_needs_no_backfill_and_follows_later_checkpoints() {
    let mut group = create_group(10);
    let (mut server, mut client) = (Replica::new(&group, FOUNDER), Replica::new(&group, AccountId(3)));
    server.follow_group(&group);
    let outdated_chain = server.store.read_genesis_chain().unwrap().unwrap();
    replace_voters(&mut group, 0..15);
    let certified = certify_state(&mut group);
    client.install_checkpoint(&group, &certified);
    server.follow_group(&group);
    assert_eq!(client.store.insert_genesis_chain(&outdated_chain), Ok(false));
    assert!(client.store.lacks_genesis_chain());
    assert_eq!(client.store.insert_genesis_chain(&server.store.read_genesis_chain().unwrap().unwrap()), Ok(true));

    replace_voters(&mut group, 15..30);
    client.follow_group(&group);
    assert!(!client.store.lacks_genesis_chain() && !client.store.get_missing_epochs().is_empty());
    let (chain, founder) =
        (client.store.read_genesis_chain().unwrap().unwrap(), group.ledger.genesis().get_initial_roster());
    assert_eq!(verify_chain(group.ledger.group(), &founder, &chain, &DirectVerifier).ok(), group.certificates.last());
}
