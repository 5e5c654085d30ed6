//! `collect` and the block list, on real nodes.

use serde_json::Value;

use crate::common::{CommandOutput, Network};
use crate::operator_files::{Festival, get_error_message, get_totals};
use crate::support::{Operator, start_customer};

impl Operator {
    /// Collects into `statements`, with a new identity from `issuer.key`.
    pub async fn run_collector(&self, network: &Network, options: &str) -> CommandOutput {
        let identity = self.run_text("issuer collector --key issuer.key").await;
        let transport = network.get_transport();
        self.run_command(format!("collect {identity} --transport {transport} --output statements --json {options}"))
            .await
    }
}

/// Returns a file with one row for each of `indices`: `prefix`, and a key that no ticket has.
fn format_unused_keys(header: &str, prefix: &str, indices: std::ops::Range<u64>) -> String {
    let keys = indices.map(|index| format!("{prefix}{}\n", huddle_types::Hash::compute("test", &index)));
    format!("{header}\n{}", String::from_iter(keys))
}

#[tokio::test]
async fn collector_delivers_600_blocks_so_that_a_reissue_costs_at_most_the_tickets_value() {
    let festival = Festival::start().await;
    let operator = &festival.operator;
    let lost = festival.serve_new_customer("Lost", &festival.ticket["ticket"], "60").await;
    operator.run_collector(&festival.network, "").await.expect_json(0);
    get_error_message(festival.run_reissue("").await, "stale_statement");

    operator.write_file("huddle-decisions.csv", format_unused_keys("decision,id", "blocked_ticket,", 0..599));
    festival.issue_block("").await;
    operator.run_text("issuer block-list --key issuer.key --output blocks.bin").await;
    lost.run_line(festival.format_purchase("15").await).await;
    let summary = operator.run_collector(&festival.network, "--blocks blocks.bin").await.expect_json(0);
    assert_eq!(
        (&summary["stalls"][0]["takings"], &summary["stalls"][0]["missing_blocks"]),
        (&"75.00".into(), &0.into())
    );
    assert_eq!(festival.run_reissue("").await.expect_json(0)["amount"], 2500);
    assert_eq!(lost.expect_rejection(festival.format_purchase("1").await).await, "ticket_blocked");

    festival.till.run_line("dissolve").await;
    operator.run_collector(&festival.network, &operator.challenge_option).await.expect_json(0);
    assert_eq!(get_totals(&festival.run_settle("--json").await.expect_json(0)), [7500, 0, 2500]);
    assert_eq!(operator.get_path("statements").read_dir().unwrap().count(), 2);
}

#[tokio::test]
async fn list_of_60000_tickets_blocks_each_kind_of_customer_after_a_restart() {
    let mut festival = Festival::start().await;
    let mut tickets = Vec::new();
    for _ in 0..3 {
        tickets.push(festival.operator.run_text("issuer ticket 20 --key issuer.key").await);
    }
    let keys = format_unused_keys("Ticket key", "", 0..59_998);
    festival.operator.write_file("stolen.csv", format!("{keys}{}\n{}\n", tickets[0], tickets[1]));
    festival.operator.run_text("issuer block-list --key issuer.key --output blocks.bin --add stolen.csv").await;
    let line = format!("ticket block {}", festival.operator.get_path("blocks.bin").display());
    assert_eq!(festival.till.run_line(&line).await["block_count"], 60_000);
    festival.till.process.kill().await.unwrap();
    festival.till = festival.network.start_phone("Till").await;

    let thief = start_customer(&festival.network, "Thief", &tickets[0]).await;
    assert_eq!(thief.expect_rejection(festival.format_purchase("1").await).await, "ticket_blocked");
    let code = festival.till.run_text(&["invite", "--stall", "--with-ledger"]).await;
    let member = start_customer(&festival.network, "Member", &tickets[1]).await;
    assert_eq!(member.expect_rejection(format!("buy {code} 1")).await, "ticket_blocked");
    festival.serve_new_customer("Ada", &tickets[2], "5").await;
    assert_eq!(thief.expect_rejection(&line).await, "invalid_argument");
}

#[tokio::test]
async fn another_issuers_collector_gets_nothing_and_a_damaged_list_is_refused() {
    let (festival, other) = (Festival::start().await, Operator::create().await);
    let summary = other.run_collector(&festival.network, "").await.expect_json(3);
    assert_eq!(summary["stalls"], Value::Array(Vec::new()));

    festival.issue_block("").await;
    festival.operator.run_text("issuer block-list --key issuer.key --output blocks.bin").await;
    let content = std::fs::read(festival.operator.get_path("blocks.bin")).unwrap();
    other.write_file("blocks.bin", &content);
    festival.operator.write_file("blocks.bin", &content[..content.len() - 2]);
    for operator in [&other, &festival.operator] {
        get_error_message(operator.run_collector(&festival.network, "--blocks blocks.bin").await, "invalid_argument");
    }
    get_error_message(
        other.run_command("issuer block-list --key issuer.key --output issuer.key --json").await,
        "file_exists",
    );
}
