//! Embedded nodes, whose directories a `huddle node` process can take over.

use std::path::Path;

use huddle_api::{GroupClient, NodeLaunch};
use huddle_engine::{Request, SubmissionId, SubmissionState, SubmissionView};
use huddle_node::{Group, Node, NodeConfig, TransportConfig};
use huddle_types::{Currency, Hash, KeySeed, VendorIdentity};

use crate::common::{Network, PROGRAM, Phone, run_with_timeout};
use crate::customer_load::get_issuer;
use crate::timing::time_operation;

const START_REPETITION_COUNT: usize = 5;

/// Starts a radio without loss or delay, so that a duration is the nodes' own.
pub async fn start_lossless_network() -> Network {
    Network::start_with_radio_options(&["--latency-ms=0", "--jitter-ms=0", "--loss=0", "--bitrate-bps=50000000"]).await
}

/// Opens the directories of `Network::start_phone(name)` in this process.
pub fn open_node(network: &Network, name: &str) -> Node {
    let (data_directory, transport) = (network.directory.path().join(name), network.get_transport());
    let state_directory = Some(NodeLaunch::new(Path::new(PROGRAM), &data_directory, &transport).state_directory);
    let transport = transport.parse::<TransportConfig>().unwrap().open().unwrap();
    Node::open(NodeConfig { state_directory, ..NodeConfig::new(data_directory) }, transport).unwrap()
}

/// Closes `node`, times both kinds of start on its directories, and returns the running process.
pub async fn restart_as_process(network: &Network, name: &'static str, node: Node) -> Phone {
    node.close();
    time_operation("Node::open, close", START_REPETITION_COUNT, async || open_node(network, name).close()).await;
    let restart_process = async || network.start_phone(name).await.process.kill().await.unwrap();
    time_operation("huddle node, until it serves", START_REPETITION_COUNT, restart_process).await;
    network.start_phone(name).await
}

pub fn issue_vendor(index: u64) -> VendorIdentity {
    let (name, seed) = (format!("Stall{index}").parse().unwrap(), KeySeed(Hash::compute("vendor", &index).0));
    VendorIdentity::issue(name, Currency::default(), 5000, seed, &get_issuer())
}

pub fn generate_id() -> SubmissionId {
    hex::encode(rand::random::<[u8; 8]>()).parse().unwrap()
}

/// Returns the position of `view`, which must be applied.
pub fn get_applied_position(view: SubmissionView) -> u64 {
    assert_eq!(view.state, SubmissionState::Applied, "{view:?}");
    view.position.unwrap()
}

/// Waits until the submission `id` is applied, and returns its position.
pub async fn wait_until_applied(group: &Group, id: &SubmissionId) -> u64 {
    get_applied_position(run_with_timeout(group.wait_for_submission(id)).await.unwrap())
}

pub async fn apply_request(group: &Group, request: Request) -> u64 {
    wait_until_applied(group, &group.submit_async(generate_id(), request).await.unwrap().id).await
}

pub async fn apply_http_request(group: &GroupClient, request: &Request) -> u64 {
    let id = group.submit(&generate_id(), request).await.unwrap().id;
    get_applied_position(run_with_timeout(group.wait_for_outcome(&id)).await.unwrap())
}
