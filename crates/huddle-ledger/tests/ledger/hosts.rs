//! The succession of hosts.

use huddle_ledger::testing::{FOUNDER, TestGroup, create_genesis, issue_ticket};
use huddle_types::{AccountId, Genesis, GroupVersion, Item, Operation};

use crate::support::{ALICE, BOB, CAROL, assert_every_snapshot_resumes, create_fork_proof};

fn list_open_hosts(group: &TestGroup) -> Vec<AccountId> {
    let accounts = group.ledger.iter_accounts().filter(|account| account.is_open());
    accounts.map(|account| account.id).filter(|&id| group.ledger.is_host(id)).collect()
}

#[test]
fn a_member_succeeds_the_last_host_that_leaves_or_is_expelled() {
    let mut group = TestGroup::with_voters(create_genesis(0), 6);
    group.submit_operation(FOUNDER, Operation::AppointHost(CAROL)).unwrap();
    group.submit_operation(FOUNDER, Operation::Leave).unwrap();
    assert_eq!(list_open_hosts(&group), [CAROL]);
    group.submit_operation(CAROL, Operation::Leave).unwrap();
    assert_eq!(list_open_hosts(&group), [ALICE]);
    group.carry_item(Item::Expel(create_fork_proof(&group, ALICE)));
    assert_eq!(list_open_hosts(&group), [BOB]);
    group.certify_checkpoint();
    assert_every_snapshot_resumes(&group);
}

#[test]
fn no_customer_and_no_member_of_a_version_2_group_succeeds_a_host() {
    let mut stall = TestGroup::new(create_genesis(0));
    stall.join_by_ticket(&issue_ticket(0, 500)).unwrap();
    let released = TestGroup::with_voters(Genesis { version: GroupVersion::V2, ..create_genesis(0) }, 3);
    for mut group in [stall, released] {
        group.submit_operation(FOUNDER, Operation::Leave).unwrap();
        assert_eq!(list_open_hosts(&group), []);
    }
}
