//! What a stall's devices answer and keep after a handover, a failover, a cancelled join or damage.

use crate::operator_files::Festival;
use crate::support::start_customer;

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

/// Bugs 2130 and 2131.
#[tokio::test]
async fn failover_stall_has_its_own_order_numbers_and_admits_new_staff() {
    let mut festival = Festival::start().await;
    let [standby, newcomer] = [festival.network.start_phone("Sam").await, festival.network.start_phone("Nia").await];
    standby.run_line(format!("join {} --name Sam", festival.till.run_text(&["invite"]).await)).await;
    let code = festival.till.run_text(&["invite", "--stall"]).await;
    festival.till.process.kill().await.unwrap();
    let customer = start_customer(&festival.network, "Cat", &festival.ticket["ticket"]).await;
    let text = customer.run_text(&["buy", &code, "1", "--timeout", "80"]).await;
    let purchase = &customer.run_line("purchases").await["purchases"][0];
    let order_number = purchase["order_number"].as_str().unwrap();
    assert!(
        order_number.starts_with(char::is_alphabetic) && text.contains(&format!("Order {order_number}.")),
        "{text}"
    );
    assert!(standby.run_text(&["stall", "sales"]).await.contains(order_number));
    let status = newcomer.run_line(format!("join {} --name Nia", standby.run_text(&["invite"]).await)).await;
    assert_eq!(status["group_id"], purchase["group_id"]);
}

/// Bug 2138.
#[tokio::test]
async fn purchases_are_listed_while_the_device_store_is_damaged() {
    let festival = Festival::start().await;
    let mut customer = festival.serve_new_customer("Cat", &festival.ticket["ticket"], "12.34").await;
    customer.process.kill().await.unwrap();
    let state_path =
        customer.data_directory.with_extension("state").read_dir().unwrap().next().unwrap().unwrap().path();
    std::fs::File::options().write(true).open(state_path.join("device.redb")).unwrap().set_len(1000).unwrap();
    let customer = festival.network.start_phone("Cat").await;
    customer.expect_error(&["ticket", "list"], "tickets_unavailable").await;
    for command in ["purchases", "history"] {
        assert!(customer.run_text(&[command]).await.contains("12.34"), "{command}");
    }
    customer.run_line("balance").await;
}

/// Bug 2872.
#[tokio::test]
async fn stall_that_continues_on_a_retired_device_is_reported_until_it_is_collected() {
    let festival = Festival::start().await;
    festival.till.run_line("retire-device").await;
    festival.serve_new_customer("Cat", &festival.ticket["ticket"], "30").await;
    festival.till.run_line("dissolve").await;
    let summary = festival.operator.run_collector(&festival.network, "").await.expect_json(3);
    assert!(summary["problems"][0].as_str().unwrap().contains("does not sign the challenge"), "{summary}");
    festival.till.run_line("confirm-device").await;
    let summary = festival.operator.run_collector(&festival.network, "").await.expect_json(0);
    assert_eq!((&summary["seen_count"], &summary["stalls"][0]["takings"]), (&1.into(), &"30.00".into()), "{summary}");
}
