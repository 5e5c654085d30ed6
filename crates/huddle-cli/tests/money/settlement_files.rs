//! The files that settlement reads and writes.

use huddle_ledger::sale_testing::{TestSource, create_stall_genesis, derive_operator_key};
use huddle_ledger::testing::{TestGroup, create_genesis};
use huddle_ledger::{Proof, Statement};
use huddle_types::{AccountId, Operation, SaleResult, TopUp};

use crate::common::{CommandOutput, Network, build_command};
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
async fn receipts_top_ups_and_conflicting_results_are_settled_from_files() {
    settle_receipts(450, 0).await;
    // Without --vendors and --challenge, a ticket's leftover is provisional.
    settle_receipts(1000, 3).await;
}

/// Settles a sale of 450 from a ticket of `ticket_value`. With consistent files, the exit status must be `complete_exit_code`.
async fn settle_receipts(ticket_value: u64, complete_exit_code: i32) {
    let (operator, mut stall) = (Operator::create().await, TestGroup::new(create_stall_genesis(0, 0)));
    let (ticket, issuer) = (TestSource::issue_ticket(0, ticket_value), derive_operator_key());
    let (position, request) = stall.sell(&ticket, 0..450);
    stall.submit_operation(AccountId(0), Operation::Dissolve).unwrap();
    operator.write_file("stall.json", Proof::Statement(Box::new(stall.export_sales_statement(..))).to_json());
    for (name, refunded) in [("paid.json", 0), ("refunded.json", 50)] {
        let receipt = stall.sign_sale_receipt(&request, SaleResult::Applied { position, refunded });
        operator.write_file(name, Proof::SaleReceipt(Box::new(receipt.endorse(&ticket.key))).to_json());
    }
    let top_up = TopUp::issue(*stall.ledger.group(), *ticket.source.get_key(), 2000, 1, &issuer);
    operator.write_file("top-ups.csv", format!("top_up\n{top_up}\n"));
    assert!(operator.run_text("verify paid.json").await.contains("purchase of 4.50 EUR"));

    let settle = async |arguments: &str, exit_code| {
        let line = format!("settle {arguments} --issuer {} --json", issuer.get_public_key());
        let report = operator.run_command(line).await.expect_json(exit_code);
        let fields = ["stale_sources", "withheld_groups", "missing_vendors", "refused_files"];
        let causes = Vec::from_iter(fields.into_iter().filter(|&field| !report[field].as_array().unwrap().is_empty()));
        (report["currencies"][0]["totals"]["owed"].as_u64().unwrap(), causes)
    };
    assert_eq!(settle("paid.json", 3).await, (450, vec!["stale_sources"]));
    assert_eq!(settle("stall.json paid.json --top-ups top-ups.csv", complete_exit_code).await, (2450, vec![]));
    assert_eq!(settle("stall.json refunded.json --output result", 3).await, (400, vec!["withheld_groups"]));
    let proof_path = format!("result/proofs/conflicting-results-{}.json", stall.ledger.group());
    assert!(operator.run_text(format!("verify {proof_path}")).await.contains("with 0.50 EUR REFUNDED"));
    let line = format!("settle stall.json --issuer {} --top-ups top-ups.csv", operator.issuer);
    operator.run_command(line).await.expect_text(1);
}

#[tokio::test]
async fn statement_with_a_byte_order_mark_is_settled() {
    let (operator, statement) = (Operator::create().await, Statement::from_genesis(create_genesis(0)));
    operator.write_file("marked.json", format!("\u{feff}{}\r\n", Proof::Statement(Box::new(statement)).to_json()));
    assert!(operator.run_text("settle marked.json").await.starts_with("Settled groups: 1"));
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
        customer.run_line("wake").await;
        assert_eq!(get_remaining_value(&customer).await, 3000);
        customer.run_line(format!("ticket evidence --output {}", directory.display())).await;
    }
    assert_eq!(std::fs::read_dir(directory).unwrap().count(), 2);
}

/// A library that replaces `fsync`, and prints the path of each call to standard error.
const SYNC_LOGGER_SOURCE: &str = r#"
#include <stdio.h>
#include <unistd.h>
int fsync(int descriptor) {
    char link[64], path[4096];
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    return fprintf(stderr, "%.*s\n", (int)readlink(link, path, sizeof path), path) < 0;
}
"#;

#[tokio::test]
async fn every_written_file_and_directory_is_synced() {
    let operator = Operator::create().await;
    for amount in [1, 2] {
        let mut group = TestGroup::with_voters(create_genesis(0), 2);
        group.deposit_amount(AccountId(1), amount).unwrap();
        group.certify_checkpoint();
        operator.write_file(&format!("{amount}.json"), Proof::Statement(Box::new(group.export_statement())).to_json());
    }
    operator.write_file("logger.c", SYNC_LOGGER_SOURCE);
    let directory = operator.get_path(".").canonicalize().unwrap();
    let arguments = ["-shared", "-fPIC", "logger.c", "-o", "logger.so"];
    assert!(std::process::Command::new("cc").args(arguments).current_dir(&directory).status().unwrap().success());
    let mut command = build_command(&["settle", "1.json", "2.json", "--output", "settlement"]);
    let output = CommandOutput::capture(command.current_dir(&directory).env("LD_PRELOAD", "./logger.so")).await;

    // Each file and the output directory are synced under their temporary names.
    let synced_paths = std::collections::BTreeSet::from_iter(output.stderr.lines());
    assert_eq!(std::fs::read_dir(directory.join("settlement/proofs")).unwrap().count(), 1);
    assert_eq!(synced_paths.len(), walkdir::WalkDir::new(directory.join("settlement")).into_iter().count() + 1);
    assert_eq!(output.stderr.lines().last(), directory.to_str());
}
