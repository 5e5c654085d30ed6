//! Nodes in temporary directories, and the steps that most tests share.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use huddle_node::engine::{EntryKind, EntryView, GroupSettings, Phase, Request, SubmissionState};
use huddle_node::{Feed, Group, Node, NodeConfig, Subscription, Transport, TransportConfig};
use tempfile::TempDir;

pub struct Device {
    pub node: Node,
    pub directory: TempDir,
}

impl Device {
    pub fn open(transport: Arc<dyn Transport>) -> Self {
        let directory = tempfile::tempdir().unwrap();
        Self { node: Node::open(create_config(&directory), transport).unwrap(), directory }
    }

    pub fn restart_node(&mut self, transport: &str) {
        self.node.close();
        self.node = Node::open(create_config(&self.directory), open_transport(transport)).unwrap();
    }

    /// Returns the device's only group.
    pub fn get_group(&self) -> Group {
        let [group] = self.node.list_groups().try_into().unwrap();
        group
    }

    pub fn get_store_path(&self) -> PathBuf {
        self.directory.path().join(format!("data/groups/{}.redb", self.get_group().get_id()))
    }
}

/// Bounds every wait, so that a hang fails the test. It is not a speed target.
const TIMEOUT: Duration = Duration::from_secs(60);
pub const LOOPBACK_UNICAST: &str = "unicast:127.0.0.1:0";

pub fn create_config(directory: &TempDir) -> NodeConfig {
    NodeConfig {
        state_directory: Some(directory.path().join("state")),
        ..NodeConfig::new(directory.path().join("data"))
    }
}

pub fn open_transport(text: &str) -> Arc<dyn Transport> {
    text.parse::<TransportConfig>().unwrap().open().unwrap()
}

pub async fn await_with_timeout<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(TIMEOUT, future).await.expect("timed out")
}

pub async fn wait_for_phase(group: &Group, expected: Phase) {
    let result = tokio::time::timeout(TIMEOUT, group.wait_for_phase(|phase| phase == expected)).await;
    let state = group.read(|engine, now| Ok((engine.get_status(now), engine.get_metrics())));
    assert!(matches!(result, Ok(Ok(_))), "expected phase {expected:?}, got {state:?}");
}

/// Forms a group in which members may pay on credit, and returns each device's handle.
pub async fn form_group(devices: &[Device]) -> Vec<Group> {
    let settings = GroupSettings { credit_limit: 1_000_000_000, ..GroupSettings::default() };
    let mut groups = vec![devices[0].node.create_group(settings).unwrap()];
    for device in &devices[1..] {
        groups.push(device.node.join_group(&groups[0].create_invite().unwrap(), "member").unwrap());
    }
    for group in &groups {
        wait_for_phase(group, Phase::Voting).await;
    }
    groups
}

pub fn create_transfer(payee: &Group, amount: u64) -> Request {
    Request::Transfer { payee: payee.get_status().unwrap().key, amount, reference: String::new() }
}

pub async fn read_next_transfer(subscription: &mut Subscription) -> EntryView {
    loop {
        let entry = await_with_timeout(subscription.next_entry()).await.unwrap();
        if entry.kind == EntryKind::Transfer {
            return entry;
        }
    }
}

/// Pays `amount`, which must be unique in the test, checks that both sides report the same position, and returns it.
pub async fn complete_transfer(payer: &Group, payee: &Group, amount: u64) -> u64 {
    let id = payer.submit(amount.to_string().parse().unwrap(), create_transfer(payee, amount)).unwrap().id;
    let submission = await_with_timeout(payer.wait_for_submission(&id)).await.unwrap();
    assert_eq!(submission.state, SubmissionState::Applied);
    let position = submission.position.unwrap();
    let entry = read_next_transfer(&mut payee.subscribe(Feed::History, position)).await;
    assert_eq!((entry.position, entry.amount), (position, Some(amount)));
    position
}
