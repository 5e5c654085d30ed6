//! What needs the node's private state.

use std::time::Duration;

use huddle_types::{SecretKey, TicketRevocation};

use super::*;
use crate::TransportConfig;
use crate::device_store::Row;
use crate::proof_carrier::ProofCarrier;

fn get_environment(node: &Node) -> &SystemEnvironment {
    &node.runtime.as_ref().unwrap().environment
}

fn open_node(directory: &tempfile::TempDir, name: &str) -> Node {
    let state_directory = Some(directory.path().join("state"));
    let config = NodeConfig { state_directory, ..NodeConfig::new(directory.path().join(name)) };
    Node::open(config, "unicast:127.0.0.1:0".parse::<TransportConfig>().unwrap().open().unwrap()).unwrap()
}

#[test]
fn restarted_group_has_the_stored_ticket_blocks_before_any_timer_runs() {
    let directory = tempfile::tempdir().unwrap();
    let (node, issuer) = (open_node(&directory, "till"), SecretKey::from_seed([1; 32]));
    let revocation = TicketRevocation::sign(SecretKey::from_seed([2; 32]).get_public_key(), &issuer);
    let stall = node.create_group(GroupSettings { issuer: Some(revocation.issuer), ..Default::default() }).unwrap();
    let store = &node.device.context.store;
    get_environment(&node).timer.close();
    stall.stop("it is restarting");
    store.commit_rows(&[Row::Revocation(Box::new(revocation.clone()))]).unwrap();
    *node.device.proof_carrier.lock() = ProofCarrier::load_blocks(store);

    node.device.restart_group(&stall).unwrap();
    assert!(!stall.read(|engine, _| Ok(engine.needs_ticket_block(&revocation.issuer, &revocation.key))).unwrap());
}

#[tokio::test]
async fn balance_is_not_current_after_a_suspend_until_the_group_has_ordered_again() {
    let directory = tempfile::tempdir().unwrap();
    let (founder, member) = (open_node(&directory, "founder"), open_node(&directory, "member"));
    let invite = founder.create_group(GroupSettings::default()).unwrap().create_invite().unwrap();
    let group = member.join_group(&invite, "member").unwrap();
    let wait_for_voting =
        || tokio::time::timeout(Duration::from_secs(60), group.wait_for_phase(|phase| phase == Phase::Voting));
    let suspend_device = || *get_environment(&member).clock.simulated_suspend.lock() += Duration::from_secs(2);
    let is_current = || group.read(|engine, _| Ok(engine.get_balance().is_current)).unwrap();
    wait_for_voting().await.unwrap().unwrap();
    suspend_device();
    wait_for_voting().await.unwrap().unwrap();
    assert!(is_current());

    founder.close();
    suspend_device();
    assert!(!is_current());
}
