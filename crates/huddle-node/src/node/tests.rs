//! What needs the node's private clock.

use super::*;
use crate::TransportConfig;

#[tokio::test]
async fn balance_is_not_current_after_a_suspend_until_the_group_has_ordered_again() {
    let directory = tempfile::tempdir().unwrap();
    let open_node = |name| {
        let state_directory = Some(directory.path().join("state"));
        let config = NodeConfig { state_directory, ..NodeConfig::new(directory.path().join(name)) };
        Node::open(config, "unicast:127.0.0.1:0".parse::<TransportConfig>().unwrap().open().unwrap()).unwrap()
    };
    let (founder, member) = (open_node("founder"), open_node("member"));
    let invite = founder.create_group(GroupSettings::default()).unwrap().create_invite().unwrap();
    let group = member.join_group(&invite, "member").unwrap();
    let wait_for_voting =
        || tokio::time::timeout(Duration::from_secs(60), group.wait_for_phase(|phase| phase == Phase::Voting));
    let suspend_device = || *member.device.runtime.clock.simulated_suspend.lock() += Duration::from_secs(2);
    let is_current = || group.read(|engine, _| Ok(engine.get_balance().is_current)).unwrap();
    wait_for_voting().await.unwrap().unwrap();
    suspend_device();
    wait_for_voting().await.unwrap().unwrap();
    assert!(is_current());

    founder.close();
    suspend_device();
    assert!(!is_current());
}
