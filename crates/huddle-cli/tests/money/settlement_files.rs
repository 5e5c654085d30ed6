//! The files that settlement reads and writes.

use huddle_ledger::Proof;
use huddle_ledger::testing::{TestGroup, create_genesis};

use crate::common::{Network, wait_until};
use crate::support::{Operator, get_remaining_value, start_customer};

#[tokio::test]
async fn unreadable_entries_are_named_and_the_rest_is_settled() {
    let (operator, mut group) = (Operator::create().await, TestGroup::with_voters(create_genesis(0), 2));
    group.certify_checkpoint();
    std::fs::create_dir(operator.get_path("files")).unwrap();
    operator.write_file("files/valid.json", Proof::Statement(Box::new(group.export_statement())).to_json());
    for (target, name) in [("absent", "files/dangling.txt"), ("/dev/zero", "files/endless.json"), (".", "files/loop")] {
        std::os::unix::fs::symlink(target, operator.get_path(name)).unwrap();
    }
    std::fs::File::create(operator.get_path("files/sparse.json")).unwrap().set_len((256 << 20) + 1).unwrap();
    let report = operator.run_command("settle files --json").await.expect_json(3);
    let refused_files = report["refused_files"].as_array().unwrap();
    let paths = Vec::from_iter(refused_files.iter().map(|file| file["path"].as_str().unwrap()));
    assert_eq!(paths, ["files/dangling.txt", "files/loop", "files/endless.json", "files/sparse.json"]);
    assert!(refused_files[3]["reason"].as_str().unwrap().contains("exceeds"));
    assert_eq!(report["groups"][0]["group"], group.ledger.group().to_string());
    operator.run_command("settle files/valid.json absent --json").await.expect_json(1);
}

#[tokio::test]
async fn evidence_of_two_holders_shares_a_directory() {
    let (operator, network) = (Operator::create().await, Network::start().await);
    let stall = operator.open_stall(&network, "Tacos", "Tia").await;
    let directory = operator.get_path("new/statements");
    for name in ["Ann", "Ben"] {
        let ticket = operator.run_text("issuer ticket 30 --key issuer.key").await;
        let customer = start_customer(&network, name, &ticket).await;
        let position = stall.serve_customer(&customer, "30").await;
        stall.vendor.run_line(format!("refund {position} 30")).await;
        wait_until(async || get_remaining_value(&customer).await == 3000).await;
        customer.run_line(format!("ticket evidence --output {}", directory.display())).await;
    }
    assert_eq!(std::fs::read_dir(directory).unwrap().count(), 2);
}
