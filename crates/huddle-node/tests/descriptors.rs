//! The limit on open files belongs to the process, so this test has a program of its own.

use huddle_node::engine::GroupSettings;
use huddle_node::{Node, NodeConfig, TransportConfig};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

const SOFT_LIMIT: u64 = 64;

#[test]
fn node_holds_more_groups_than_the_initial_soft_limit_allows() {
    setrlimit(Resource::Nofile, Rlimit { current: Some(SOFT_LIMIT), ..getrlimit(Resource::Nofile) }).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let config = NodeConfig {
        state_directory: Some(directory.path().join("state")),
        ..NodeConfig::new(directory.path().join("data"))
    };
    let transport = "unicast:127.0.0.1:0".parse::<TransportConfig>().unwrap().open().unwrap();
    let node = Node::open(config, transport).unwrap();
    for _ in 0..SOFT_LIMIT {
        node.create_group(GroupSettings::default()).unwrap();
    }
    assert_eq!(node.list_groups().len() as u64, SOFT_LIMIT);
}
