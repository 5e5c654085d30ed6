//! Which of a stall's staff devices the operator collects, and when they may delete their copy.

use crate::operator_files::Festival;

/// Bug 2105.
#[tokio::test]
async fn stall_with_sales_is_deleted_only_after_its_statement_has_reached_a_file() {
    for is_collected in [false, true] {
        let festival = Festival::start().await;
        let (operator, till) = (&festival.operator, &festival.till);
        festival.serve_new_customer("Cat", &festival.ticket["ticket"], "30").await;
        till.run_line("dissolve").await;
        till.run_line("statement").await;
        let unwritable_path = operator.get_path("tickets.csv/statement.json");
        assert_eq!(till.run_command(&["statement", "--output", unwritable_path.to_str().unwrap()]).await.exit_code, 1);
        till.expect_error(&["delete", "--discard-records"], "unconfirmed_copy").await;
        if is_collected {
            operator.run_collector(&festival.network, "").await.expect_json(0);
        } else {
            festival.save_statement("bar").await;
        }
        till.run_line("delete --discard-records").await;
    }
}

/// Bug 2653.
#[tokio::test]
async fn cancelled_staff_join_does_not_fail_a_collection() {
    let mut festival = Festival::start().await;
    let (invite, helper) = (festival.till.run_text(&["invite"]).await, festival.network.start_phone("Sam").await);
    festival.till.process.kill().await.unwrap();
    helper.run_line(format!("join {invite} --no-wait")).await;
    helper.run_line("leave").await;
    let _till = festival.network.start_phone("Till").await;
    festival.operator.run_collector(&festival.network, "").await.expect_json(0);
}

/// Bug 2645.
#[tokio::test]
async fn block_that_only_a_former_till_holds_is_reported_until_the_stall_has_ordered_it() {
    let festival = Festival::start().await;
    let (operator, network) = (&festival.operator, &festival.network);
    let mut successor = network.start_phone("Sam").await;
    successor.run_line(format!("join {} --name Sam", festival.till.run_text(&["invite"]).await)).await;
    festival.till.run_line("leave --timeout 80").await;
    successor.process.kill().await.unwrap();
    festival.issue_block("").await;
    operator.run_text("issuer block-list --key issuer.key --output blocks.bin").await;
    let summary = operator.run_collector(network, "--blocks blocks.bin").await.expect_json(3);
    assert_eq!(summary["stalls"][0]["missing_blocks"], 1);
    let _successor = network.start_phone("Sam").await;
    operator.run_collector(network, "--blocks blocks.bin").await.expect_json(0);
}
