//! Which stall `open_stall` and `reopen_stall` return, and which other stalls its statement names.

use std::collections::BTreeSet;
use std::fs;

use huddle_ledger::{Proof, VerifiedStatement, verify_proof_file};
use huddle_node::Group;
use huddle_node::engine::{Engine, ErrorClass, Phase, Request};
use huddle_node::types::{DirectVerifier, Genesis, GroupId, Instant};

use crate::support::*;
use crate::tickets::{complete_purchase, issue_ticket, issue_vendor_identity, open_vendor_stall};

fn get_previous_group(group: &Group) -> Option<GroupId> {
    group.get_status().unwrap().stall.unwrap().previous_group
}

fn export_statement(group: &Group) -> VerifiedStatement {
    let file = group.update(Engine::export_statement).unwrap().file;
    match verify_proof_file(file.as_bytes(), None, &DirectVerifier).unwrap() {
        Proof::Statement(statement) => *statement,
        proof => panic!("expected a statement, got {proof}"),
    }
}

/// Returns the ids of the stalls that the vendor's key lists in the statement of `group`.
pub fn export_known_stalls(group: &Group) -> BTreeSet<GroupId> {
    export_statement(group).get_known_stalls().unwrap().stalls.iter().map(Genesis::compute_group_id).collect()
}

async fn wait_for_listed_stalls(group: &Group, expected: &[GroupId]) {
    let expected = BTreeSet::from_iter(expected.iter().copied());
    await_with_timeout(async {
        while BTreeSet::from_iter(export_statement(group).iter_listed_stalls()) != expected {
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
    })
    .await;
}

fn open_stall(till: &Device) -> Group {
    till.node.open_stall(&issue_vendor_identity()).unwrap()
}

/// Restarts `device` with `content` as the store of `group_id`, or without that store.
pub fn replace_store(device: &mut Device, group_id: GroupId, content: Option<&[u8]>) {
    device.node.close();
    let path = device.directory.path().join(format!("data/groups/{group_id}.redb"));
    content.map_or_else(|| fs::remove_file(&path), |content| fs::write(&path, content)).unwrap();
    device.restart_node(LOOPBACK_UNICAST);
}

pub async fn dissolve_group(group: &Group) {
    group.submit("end".parse().unwrap(), Request::Dissolve {}).unwrap();
    wait_for_phase(group, Phase::Dissolved).await;
}

pub async fn wait_for_engine(group: &Group, is_expected: impl Fn(&Engine, Instant) -> bool) {
    await_with_timeout(async {
        while !group.read(|engine, now| Ok(is_expected(engine, now))).unwrap() {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
    })
    .await;
}

/// Adds `device` to the staff of `stall`, and waits until it holds the whole log.
pub async fn join_staff(device: &Device, stall: &Group) -> Group {
    let joined = device.node.join_group(&stall.create_invite().unwrap(), "staff").unwrap();
    wait_for_phase(&joined, Phase::Following).await;
    wait_for_engine(&joined, |engine, now| engine.get_status(now).missing_entry_count == 0).await;
    joined
}

/// Has the only voter leave `stall`, and waits until `successor` has its vote.
pub async fn hand_over_vote(stall: &Group, successor: &Group) {
    stall.update(Engine::leave).unwrap();
    let key = successor.get_status().unwrap().key;
    wait_for_engine(successor, |engine, now| engine.get_status(now).voters == [key]).await;
    wait_for_phase(successor, Phase::Voting).await;
    wait_for_phase(stall, Phase::Left).await;
}

async fn dissolve_and_delete_group(device: &Device, group: &Group) {
    dissolve_group(group).await;
    group.record_saved_statement(&device.node.export_statement(group, None).unwrap());
    device.node.delete_group(group.get_id(), true).unwrap();
}

#[tokio::test]
async fn new_stall_names_the_latest_one_whose_store_is_damaged_or_absent() {
    let (mut till, ..) = open_vendor_stall();
    let first = till.get_group();
    let mut latest_id = till.node.reopen_stall(&first).unwrap().get_id();
    for should_reopen in [false, true] {
        for content in [Some(&b"damaged"[..]), None] {
            replace_store(&mut till, latest_id, content);
            let open_next = || match should_reopen {
                true => till.node.reopen_stall(&till.node.get_group(first.get_id()).unwrap()).unwrap(),
                false => open_stall(&till),
            };
            let next = open_next();
            assert_eq!(get_previous_group(&next), Some(latest_id), "{should_reopen}, {content:?}");
            assert_eq!(open_next().get_id(), next.get_id());
            latest_id = next.get_id();
        }
    }
}

#[tokio::test]
async fn new_stall_names_a_deleted_one_whose_statement_is_kept_if_it_had_no_sale() {
    let (till, code, customer) = open_vendor_stall();
    complete_purchase(&customer, &code, "order").await;
    let mut stall = till.get_group();
    for has_sale in [true, false] {
        let deleted_id = stall.get_id();
        dissolve_and_delete_group(&till, &stall).await;
        stall = open_stall(&till);
        assert_eq!(get_previous_group(&stall), Some(deleted_id));
        assert_eq!(till.node.list_ticket_evidence().unwrap().contains_key(&deleted_id), !has_sale);
    }
}

#[tokio::test]
async fn deleting_an_empty_stall_keeps_its_successor_the_latest() {
    for should_delete_successor in [false, true] {
        let (till, code, customer) = open_vendor_stall();
        complete_purchase(&customer, &code, "order").await;
        dissolve_and_delete_group(&till, &till.get_group()).await;
        let empty = open_stall(&till);
        dissolve_group(&empty).await;
        let successor = till.node.reopen_stall(&empty).unwrap();
        till.node.delete_group(empty.get_id(), true).unwrap();
        successor.submit("end".parse().unwrap(), Request::Dissolve {}).unwrap();
        wait_for_phase(&successor, Phase::Dissolved).await;
        let expected_id = successor.get_id();
        if should_delete_successor {
            till.node.delete_group(successor.get_id(), true).unwrap();
        }
        assert_eq!(get_previous_group(&open_stall(&till)), Some(expected_id), "{should_delete_successor}");
    }
}

/// Stalls 1 and 3 lose their store, and the device has no records, as after `delete` in release 0.3.0.
#[tokio::test]
async fn new_stall_names_the_latest_one_across_missing_records() {
    for is_first_store_lost in [false, true] {
        let (mut till, ..) = open_vendor_stall();
        let (mut stall, mut group_ids) = (till.get_group(), Vec::new());
        for index in 0..5 {
            if index > 0 {
                stall = open_stall(&till);
            }
            stall.submit("end".parse().unwrap(), Request::Dissolve {}).unwrap();
            wait_for_phase(&stall, Phase::Dissolved).await;
            group_ids.push(stall.get_id());
        }
        drop(stall);
        for group_id in [group_ids[1], group_ids[3]] {
            replace_store(&mut till, group_id, None);
        }
        till.node.close();
        for name in [format!("state/{}/device.redb", till.node.get_public_key()), "data/device-export.redb".to_owned()]
        {
            fs::remove_file(till.directory.path().join(name)).unwrap();
        }
        till.restart_node(LOOPBACK_UNICAST);
        if is_first_store_lost {
            replace_store(&mut till, group_ids[0], None);
        }
        assert_eq!(get_previous_group(&open_stall(&till)), Some(group_ids[4]), "{is_first_store_lost}");
    }
}

/// Release 0.4 kept no genesis record of a deleted stall, so only `previous_group` can name it.
#[tokio::test]
async fn new_stall_names_one_that_release_0_4_deleted_and_lists_the_current_one() {
    let (mut till, code, _) = open_vendor_stall();
    let (current_id, deleted_id) = (till.get_group().get_id(), GroupId([7; 32]));
    dissolve_group(&till.get_group()).await;
    let file_name = format!("data/{}.{deleted_id}.stall", code.genesis.extension.vendor.unwrap().key);
    fs::write(till.directory.path().join(file_name), "\n1\ntrue\n").unwrap();
    till.restart_node(LOOPBACK_UNICAST);
    let stall = open_stall(&till);
    assert_eq!((get_previous_group(&stall), export_known_stalls(&stall)), (Some(deleted_id), [current_id].into()));
}

#[tokio::test]
async fn stall_whose_store_is_temporarily_inaccessible_is_not_replaced() {
    let (mut till, code, _) = open_vendor_stall();
    till.node.close();
    let counter_file = crate::store_files::lock_counter(&till);
    till.restart_node(LOOPBACK_UNICAST);
    assert_eq!(till.node.open_stall(&issue_vendor_identity()).unwrap_err().get_code(), "group_unavailable");
    drop(counter_file);
    assert_eq!(open_stall(&till).get_id(), code.genesis.compute_group_id());
}

#[tokio::test]
async fn stall_of_a_restored_sole_till_is_not_reported_as_open() {
    let (mut till, code, _) = open_vendor_stall();
    let group_id = code.genesis.compute_group_id();
    till.node.close();
    let backup = fs::read(till.get_store_path()).unwrap();
    till.restart_node(LOOPBACK_UNICAST);
    dissolve_and_delete_group(&till, &open_stall(&till)).await;
    replace_store(&mut till, group_id, Some(&backup));
    let error = till.node.open_stall(&issue_vendor_identity()).unwrap_err();
    assert!(error.to_string().contains("reopen it"), "{error}");
    let replacement = till.node.reopen_stall(&till.get_group()).unwrap();
    assert_eq!(open_stall(&till).get_id(), replacement.get_id());
}

#[tokio::test]
async fn repeated_reopening_returns_no_restored_or_dissolved_replacement() {
    let (mut till, ..) = open_vendor_stall();
    let first_id = till.get_group().get_id();
    let reopen_stall = |till: &Device, group_id| till.node.reopen_stall(&till.node.get_group(group_id).unwrap());
    let restored_id = reopen_stall(&till, first_id).unwrap().get_id();
    till.node.close();
    let backup = fs::read(till.directory.path().join(format!("data/groups/{restored_id}.redb"))).unwrap();
    till.restart_node(LOOPBACK_UNICAST);
    dissolve_and_delete_group(&till, &reopen_stall(&till, first_id).unwrap()).await;
    replace_store(&mut till, restored_id, Some(&backup));
    let message = reopen_stall(&till, first_id).unwrap_err().to_string();
    assert!(message.contains(&restored_id.to_string()) && message.contains("reopen it"), "{message}");

    let third = reopen_stall(&till, restored_id).unwrap();
    assert_eq!(reopen_stall(&till, first_id).unwrap().get_id(), third.get_id());
    third.submit("end".parse().unwrap(), Request::Dissolve {}).unwrap();
    wait_for_phase(&third, Phase::Dissolved).await;
    let fourth = reopen_stall(&till, first_id).unwrap();
    assert_eq!(get_previous_group(&fourth), Some(third.get_id()));
    assert_eq!(reopen_stall(&till, first_id).unwrap().get_id(), fourth.get_id());
}

#[tokio::test]
async fn stall_of_a_sleeping_till_is_not_reported_as_open() {
    let (till, code, _) = open_vendor_stall();
    till.node.enter_background().await;
    let error = till.node.open_stall(&issue_vendor_identity()).unwrap_err();
    assert!(error.to_string().contains("wake it"), "{error}");
    till.node.enter_foreground();
    assert_eq!(open_stall(&till).get_id(), code.genesis.compute_group_id());
}

/// Returns the till and the other staff of a stall without a sale.
async fn open_stall_with_four_voters() -> (Device, [Device; 3]) {
    open_stall_with_voting_staff().await
}

async fn open_stall_with_voting_staff<const STAFF_COUNT: usize>() -> (Device, [Device; STAFF_COUNT]) {
    let (till, ..) = open_vendor_stall();
    let staff = [(); STAFF_COUNT].map(|()| Device::open(open_transport(LOOPBACK_UNICAST)));
    let create_invite = || till.get_group().create_invite().unwrap();
    for group in staff.each_ref().map(|device| device.node.join_group(&create_invite(), "staff").unwrap()) {
        wait_for_phase(&group, Phase::Voting).await;
    }
    wait_for_engine(&till.get_group(), |engine, now| engine.get_status(now).voters.len() == STAFF_COUNT + 1).await;
    (till, staff)
}

#[tokio::test]
async fn suspended_voter_opens_no_second_counter() {
    let (till, [mut staff, _others @ ..]) = open_stall_with_voting_staff::<4>().await;
    let (stall, key) = (till.get_group(), staff.node.get_public_key());
    staff.node.enter_background().await;
    wait_for_engine(&stall, |engine, now| !engine.get_status(now).voters.contains(&key)).await;
    staff.restart_node(LOOPBACK_UNICAST);
    match staff.node.open_stall(&issue_vendor_identity()) {
        Ok(group) => assert_eq!(group.get_id(), stall.get_id()),
        Err(error) => assert_eq!(error.get_code(), "not_caught_up", "{error}"),
    }
}

/// Has the staff `device` leave `stall`, and buy there as a customer.
async fn return_as_customer(device: &Device, stall: &Group) {
    device.get_group().update(Engine::leave).unwrap();
    wait_for_phase(&device.get_group(), Phase::Left).await;
    device.node.add_ticket(issue_ticket(0)).unwrap();
    complete_purchase(device, &stall.create_stall_code().unwrap(), "order").await;
}

#[tokio::test]
async fn former_voter_that_is_a_customer_opens_a_new_stall() {
    let (till, [staff, _others @ ..]) = open_stall_with_voting_staff::<4>().await;
    return_as_customer(&staff, &till.get_group()).await;
    assert_eq!(get_previous_group(&open_stall(&staff)), Some(till.get_group().get_id()));
}

#[tokio::test]
async fn former_staff_that_is_a_customer_opens_a_new_stall_without_the_till() {
    let (till, _, staff) = open_vendor_stall();
    let stall_id = join_staff(&staff, &till.get_group()).await.get_id();
    return_as_customer(&staff, &till.get_group()).await;
    till.node.close();
    assert_eq!(get_previous_group(&open_stall(&staff)), Some(stall_id));
}

#[tokio::test]
async fn new_stall_names_the_tills_own_counter_of_two_with_one_predecessor() {
    let (till, _, staff) = open_vendor_stall();
    let joined = join_staff(&staff, &till.get_group()).await;
    dissolve_group(&till.get_group()).await;
    wait_for_phase(&joined, Phase::Dissolved).await;
    let [own, other] = [&till, &staff].map(open_stall);
    dissolve_group(&join_staff(&till, &other).await).await;
    dissolve_group(&own).await;
    assert_eq!(get_previous_group(&open_stall(&till)), Some(own.get_id()));
}

#[tokio::test]
async fn stall_with_a_quorum_is_reported_as_open_immediately_after_a_wake() {
    let (till, _staff) = open_stall_with_four_voters().await;
    till.node.enter_background().await;
    till.node.enter_foreground();
    assert_eq!(open_stall(&till).get_id(), till.get_group().get_id());
}

#[tokio::test]
async fn idle_stall_is_not_reported_as_open_immediately_after_losing_its_quorum() {
    let (till, staff) = open_stall_with_four_voters().await;
    let stall = open_stall(&till);
    staff[..2].iter().for_each(|device| device.node.close());
    let error = till.node.open_stall(&issue_vendor_identity()).unwrap_err();
    assert_eq!((error.get_code(), error.get_class()), ("not_caught_up", ErrorClass::Retryable));
    assert_eq!(get_previous_group(&till.node.reopen_stall(&stall).unwrap()), Some(stall.get_id()));
}

#[tokio::test]
async fn stall_without_a_quorum_is_not_reported_as_open() {
    let (mut till, staff) = open_stall_with_four_voters().await;
    staff.iter().for_each(|device| device.node.close());
    till.restart_node(LOOPBACK_UNICAST);
    let error = till.node.open_stall(&issue_vendor_identity()).unwrap_err();
    assert!(error.to_string().contains("voters"), "{error}");
}

#[tokio::test]
async fn new_stall_prefers_another_branch_to_one_that_was_deleted_without_a_sale() {
    let (till, code, staff) = open_vendor_stall();
    dissolve_and_delete_group(&staff, &open_stall(&staff)).await;
    let joined = staff.node.join_group(&till.get_group().create_invite().unwrap(), "staff").unwrap();
    wait_for_phase(&joined, Phase::Following).await;
    till.get_group().submit("end".parse().unwrap(), Request::Dissolve {}).unwrap();
    wait_for_phase(&joined, Phase::Dissolved).await;
    assert_eq!(get_previous_group(&open_stall(&staff)), Some(code.genesis.compute_group_id()));
}

#[tokio::test]
async fn second_counter_does_not_name_the_running_stall() {
    let (till, _, staff) = open_vendor_stall();
    join_staff(&staff, &till.get_group()).await;
    assert_eq!(get_previous_group(&open_stall(&staff)), None);
}

#[tokio::test]
async fn staff_of_a_lost_till_open_no_stall_that_omits_it() {
    for has_predecessor in [false, true] {
        let (till, _, staff) = open_vendor_stall();
        let mut joined = join_staff(&staff, &till.get_group()).await;
        if has_predecessor {
            dissolve_group(&joined).await;
            wait_for_phase(&till.get_group(), Phase::Dissolved).await;
            joined = join_staff(&staff, &open_stall(&till)).await;
        }
        till.node.close();
        let counter = open_stall(&staff);
        assert!(export_known_stalls(&counter).contains(&joined.get_id()));
        wait_for_listed_stalls(&counter, &[joined.get_id()]).await;

        let replacement = staff.node.reopen_stall(&joined).unwrap();
        assert_eq!(open_stall(&staff).get_id(), replacement.get_id());
        dissolve_group(&replacement).await;
        assert_eq!(open_stall(&staff).get_id(), counter.get_id());
        dissolve_group(&counter).await;
        assert_eq!(get_previous_group(&open_stall(&staff)), Some(counter.get_id()));
    }
}

/// Bug 285.
#[tokio::test]
async fn new_stall_names_both_an_own_stall_and_that_of_a_lost_till() {
    let (till, _, staff) = open_vendor_stall();
    let own = open_stall(&staff);
    dissolve_group(&own).await;
    let lost = join_staff(&staff, &till.get_group()).await;
    till.node.close();
    assert_eq!(export_known_stalls(&open_stall(&staff)), [own.get_id(), lost.get_id()].into());
}

#[tokio::test]
async fn new_stall_names_two_lost_stalls_that_do_not_name_each_other_after_a_move() {
    let (till, _, mut staff) = open_vendor_stall();
    let lost_ids = [join_staff(&staff, &till.get_group()).await.get_id(), open_stall(&staff).get_id()];
    lost_ids.iter().for_each(|&group_id| replace_store(&mut staff, group_id, None));
    staff.node.close();
    fs::remove_dir_all(staff.directory.path().join("state")).unwrap();
    staff.restart_node(LOOPBACK_UNICAST);
    let stall = open_stall(&staff);
    assert_eq!(export_known_stalls(&stall), lost_ids.into());
    assert_eq!(BTreeSet::from_iter(staff.node.list_known_stalls(&stall).unwrap()), lost_ids.into());
}

#[tokio::test]
async fn statement_of_an_earlier_stall_names_the_later_ones() {
    let (till, ..) = open_vendor_stall();
    let first = till.get_group();
    dissolve_group(&first).await;
    let second = open_stall(&till);
    assert_eq!(export_known_stalls(&first), [second.get_id()].into());
    assert_eq!(export_statement(&second).iter_listed_stalls().count(), 0);
}

/// The till never joins the staff of these stalls, and their only device is then lost.
#[tokio::test]
async fn statement_of_the_till_lists_the_stalls_that_its_staff_opened_before_and_after_joining() {
    let (till, _, staff) = open_vendor_stall();
    let earlier = open_stall(&staff);
    dissolve_group(&earlier).await;
    join_staff(&staff, &till.get_group()).await;
    wait_for_listed_stalls(&till.get_group(), &[earlier.get_id()]).await;
    let later = open_stall(&staff);
    wait_for_listed_stalls(&till.get_group(), &[earlier.get_id(), later.get_id()]).await;
}

/// Bug 912. The till never joins the staff of the replacement.
#[tokio::test]
async fn statement_of_a_working_till_lists_the_stall_that_replaced_it() {
    let (till, _, staff) = open_vendor_stall();
    let joined = join_staff(&staff, &till.get_group()).await;
    let replacement = staff.node.reopen_stall(&joined).unwrap();
    wait_for_listed_stalls(&till.get_group(), &[replacement.get_id()]).await;
}

/// Bug 701.
#[tokio::test]
async fn closing_statement_of_former_staff_that_is_a_customer_has_the_vendors_signature() {
    let (till, _, staff) = open_vendor_stall();
    let earlier = open_stall(&staff);
    dissolve_and_delete_group(&staff, &earlier).await;
    join_staff(&staff, &till.get_group()).await;
    return_as_customer(&staff, &till.get_group()).await;
    dissolve_group(&till.get_group()).await;
    assert_eq!(export_known_stalls(&staff.get_group()), [earlier.get_id()].into());
}

/// Has staff reopen a working stall, and its till join the successor. Returns whether `open_stall` on that till returns its own.
async fn open_stall_after_joining_successor(is_successor_dissolved: bool) -> bool {
    let (till, _, staff) = open_vendor_stall();
    let first = till.get_group();
    let second = staff.node.reopen_stall(&join_staff(&staff, &first).await).unwrap();
    let joined = join_staff(&till, &second).await;
    if is_successor_dissolved {
        dissolve_group(&joined).await;
    }
    open_stall(&till).get_id() == first.get_id()
}

#[tokio::test]
async fn working_till_returns_its_stall_after_joining_the_successor() {
    assert!(open_stall_after_joining_successor(false).await);
}

/// Bug 294.
#[tokio::test]
async fn working_till_returns_its_stall_after_the_successor_has_dissolved() {
    assert!(open_stall_after_joining_successor(true).await, "the till founded a third stall");
}

#[tokio::test]
async fn new_stall_names_the_tills_own_stall_and_a_later_counter() {
    for is_counter_dissolved in [false, true] {
        let (till, _, other_till) = open_vendor_stall();
        let first = till.get_group();
        dissolve_group(&first).await;
        let counter = open_stall(&other_till);
        let joined = join_staff(&till, &counter).await;
        if is_counter_dissolved {
            dissolve_group(&counter).await;
            wait_for_phase(&joined, Phase::Dissolved).await;
        }
        let stall = open_stall(&till);
        assert_eq!(export_known_stalls(&stall), [first.get_id(), counter.get_id()].into());
        assert_eq!(get_previous_group(&stall), Some(if is_counter_dissolved { counter } else { first }.get_id()));
    }
}

#[tokio::test]
async fn staff_continue_the_stall_that_they_took_over_and_not_an_earlier_one() {
    let (till, _, staff) = open_vendor_stall();
    dissolve_group(&open_stall(&staff)).await;
    dissolve_group(&till.get_group()).await;
    let stall = open_stall(&till);
    let joined = join_staff(&staff, &stall).await;
    hand_over_vote(&stall, &joined).await;
    assert_eq!(open_stall(&staff).get_id(), stall.get_id());
    dissolve_group(&joined).await;
    assert_eq!(get_previous_group(&open_stall(&staff)), Some(stall.get_id()));
}

/// Bug 288: the device cannot tell a lost till from one that still sells, so it keeps no statement. It keeps the stall's
/// genesis record, with which the operator can declare the stall lost.
#[tokio::test]
async fn leaver_keeps_the_record_but_no_empty_statement_of_a_stall_that_may_still_sell() {
    for is_till_reachable in [true, false] {
        let (till, _, mut staff) = open_vendor_stall();
        join_staff(&staff, &till.get_group()).await;
        if !is_till_reachable {
            till.node.close();
            staff.restart_node(LOOPBACK_UNICAST);
        }
        let joined = staff.get_group();
        joined.update(Engine::leave).unwrap();
        wait_for_phase(&joined, if is_till_reachable { Phase::Left } else { Phase::Leaving }).await;
        if let Err(error) = staff.node.delete_group(joined.get_id(), true) {
            assert_eq!((error.get_code(), is_till_reachable), ("unconfirmed_copy", false));
            staff.node.delete_last_copy(joined.get_id()).unwrap();
        }
        assert!(staff.node.list_ticket_evidence().unwrap().is_empty(), "{is_till_reachable}");
        assert_eq!(export_known_stalls(&open_stall(&staff)), [joined.get_id()].into());
    }
}
