//! Members whose accounts are archived.

use crate::common::{Network, wait_until};
use crate::support::{Operator, start_customer};

/// A stall archives at least 4 customers together, and never the 8 most recent.
const CUSTOMER_NAMES: [&str; 12] = ["Ben", "Cy", "Di", "Eve", "Fay", "Gus", "Hal", "Ida", "Jo", "Kim", "Lou", "Max"];

#[tokio::test]
async fn name_of_an_archived_member_is_ambiguous_with_its_namesake() {
    let (operator, network) = (Operator::create().await, Network::start().await);
    let stall = operator.open_stall_with_ledger(&network, "Tacos", "Tia").await;
    let issue_ticket = async || operator.run_text("issuer ticket 30 --key issuer.key").await;
    for name in CUSTOMER_NAMES {
        stall.serve_customer(&start_customer(&network, name, &issue_ticket().await).await, "10").await;
    }
    let namesake = start_customer(&network, "Namesake", &issue_ticket().await).await;
    let till = stall.connect_member(&stall.vendor);
    for offset_ms in (1..=4).map(|step| step * 31_000) {
        stall.vendor.process.client().set_clock_offset(offset_ms).await.unwrap();
        stall.vendor.run_line("request Max 1").await;
        // An export requests a checkpoint.
        wait_until(async || till.export_statement().await.unwrap().uncertified_entry_count == 0).await;
    }
    assert!(till.list_members().await.unwrap().iter().all(|member| member.name != "Ben"));
    namesake.run_line(format!("buy {} 1 --name Ben", stall.code)).await;
    wait_until(async || till.list_members().await.unwrap().iter().any(|member| member.name == "Ben")).await;

    // The namesake must first fetch the archived accounts.
    for payer in [&stall.vendor, &namesake] {
        assert_eq!(payer.expect_rejection("pay Ben 4").await, "ambiguous_account");
    }
    let key = namesake.run_line("status").await["key"].take();
    let (group_id, key) = (till.get_status().await.unwrap().group_id, key.as_str().unwrap());
    let top_up =
        operator.run_text(&format!("issuer top-up 4 --group {group_id} --account {key} --key issuer.key")).await;
    namesake.run_line(format!("top-up {top_up}")).await;
    namesake.run_line("pay @1 4").await;
    wait_until(async || till.list_members().await.unwrap().iter().any(|member| member.id == 1 && member.balance > 0))
        .await;
    assert_eq!(till.list_accounts().await.unwrap().accounts[1].balance, 400);
}
