//! Two nodes in one process form a group over loopback UDP, and one pays the other.

use huddle_node::engine::{EntryKind, GroupSettings, Phase, Request};
use huddle_node::{Feed, Node, NodeConfig, TransportConfig};

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let directory = tempfile::tempdir()?;
    let transport: TransportConfig = "unicast:127.0.0.1:0".parse()?;
    let alice = Node::open(NodeConfig::new(directory.path().join("alice")), transport.open()?)?;
    let bob = Node::open(NodeConfig::new(directory.path().join("bob")), transport.open()?)?;

    let alice_group = alice.create_group(GroupSettings { credit_limit: 5000, ..GroupSettings::default() })?;
    let bob_group = bob.join_group(&alice_group.create_invite()?, "Bob")?;
    bob_group.wait_for_phase(|phase| phase == Phase::Voting).await?;

    let transfer = Request::Transfer { payee: alice.get_public_key(), amount: 1250, reference: "Lunch".into() };
    bob_group.submit("lunch-1".parse()?, transfer)?;

    let mut history = alice_group.subscribe(Feed::History, 0);
    loop {
        let entry = history.next_entry().await?;
        if entry.kind == EntryKind::Transfer {
            println!("{} is final at position {}: {:?}", entry.reference, entry.position, entry.result);
            return Ok(());
        }
    }
}
