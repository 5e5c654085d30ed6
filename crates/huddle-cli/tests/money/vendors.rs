//! A stall with a vendor identity, from the operator's list of vendors to the payout.

use huddle_api::NewPrice;
use huddle_engine::Request;
use nix::sys::signal::Signal;

use crate::common::{Network, wait_until};
use crate::retries::send_signal;
use crate::support::{Operator, start_customer};

#[tokio::test]
async fn staff_refund_and_reopen_and_the_vendor_is_paid_for_both_stalls() {
    let (operator, network) = (Operator::create().await, Network::start().await);
    operator.write_file("applications.csv", "Name;Contact\nTacos;Tia\nCrepes;Cal\n");
    operator.run_text("issuer vendor --csv applications.csv --output vendors.csv --key issuer.key").await;
    let vendor = operator.read_csv("vendors.csv").swap_remove(0);
    operator.write_file("orders.csv", "amount\n50\n");
    operator.run_text("issuer ticket --csv orders.csv --output tickets.csv --key issuer.key").await;
    let ticket = operator.read_csv("tickets.csv").swap_remove(0);
    let customer = start_customer(&network, "Ada", &ticket["ticket"]).await;
    let (till, staff) = (network.start_phone("Till").await, network.start_phone("Sam").await);
    let opened = till.run_line(format!("stall open {}", vendor["vendor"])).await;
    assert_eq!(till.run_line(format!("stall open {}", vendor["vendor"])).await["group_id"], opened["group_id"]);
    staff.run_line(format!("join {} --name Sam", till.run_text(&["invite"]).await)).await;

    let price =
        staff.connect_group().await.create_price_code(NewPrice { amount: 1250, with_ledger: false }).await.unwrap();
    let code = &price.code;
    // A standby would take a pause of the till for its loss, and open a further stall.
    staff.run_line("sleep").await;
    assert_eq!(customer.expect_rejection(format!("buy {code} 1")).await, "invalid_argument");
    let position = customer.run_line(format!("buy {code} 12.50")).await["position"].take();
    staff.run_line("wake").await;
    wait_until(async || staff.run_line("stall sales").await["entries"][0]["position"] == position).await;
    staff.run_line(format!("refund {position} 2.50")).await;
    let sales = staff.run_line("stall sales").await["entries"].take();
    let order_number = format!("{:03}", position.as_u64().unwrap());
    assert!(sales[0]["order_number"] == order_number && sales[1]["order_number"] == order_number, "{sales}");
    let newest = staff.run_line("stall sales --limit 1").await;
    let older = staff.run_line(format!("stall sales --before {}", newest["next_cursor"])).await;
    assert_eq!([&newest["entries"][0], &older["entries"][0]], [&sales[0], &sales[1]]);
    assert_eq!(sales[1]["reference"], price.reference);
    assert_eq!(customer.expect_rejection("stall reopen").await, "customer_only");

    drop(till);
    let reopened = staff.run_line("stall reopen").await;
    assert_eq!(reopened["stall"]["previous_group"], opened["group_id"]);
    customer.run_line(format!("buy {code} 12.50 --no-wait")).await;
    let second_attempt = format!("buy {} 4", staff.run_text(&["invite", "--stall"]).await);
    assert_eq!(customer.expect_rejection(&second_attempt).await, "purchase_pending");
    customer.run_line(format!("leave --no-wait --group {}", opened["group_id"].as_str().unwrap())).await;
    customer.run_line(second_attempt).await;
    staff.run_line("dissolve").await;
    let next_day = staff.run_line(format!("stall open {}", vendor["vendor"])).await;
    assert_eq!(next_day["stall"]["previous_group"], reopened["group_id"]);
    for (status, file_name) in [(opened, "first.json"), (reopened, "second.json"), (next_day, "third.json")] {
        let (group_id, path) = (status["group_id"].as_str().unwrap(), operator.get_path(file_name));
        staff.run_line(format!("statement --group {group_id} --output {}", path.display())).await;
    }
    let line = format!(
        "settle first.json second.json third.json --issuer {} --vendors vendors.csv --output out",
        operator.issuer
    );
    assert!(operator.run_command(line).await.expect_text(3).contains("MISSING \"Crepes\""));
    let payouts = operator.read_csv("out/payouts.csv");
    let payouts: Vec<_> = payouts.iter().filter(|row| row["kind"] == "vendor").collect();
    let rows: Vec<_> = payouts.iter().map(|row| [&row["name"], &row["key"], &row["owed"]]).collect();
    assert_eq!(rows, [["Tacos", &vendor["vendor_key"], "14.00"]]);

    let options = "--key issuer.key --tickets tickets.csv --statements first.json second.json third.json --vendors vendors.csv --json";
    let refusal =
        operator.run_command(format!("issuer reissue {} {options}", ticket["ticket_key"])).await.expect_json(1);
    assert!(refusal["error"]["message"].as_str().unwrap().contains("from the staff of \"Crepes\""), "{refusal}");
}

#[tokio::test]
async fn a_list_with_a_repeated_name_or_a_total_issues_nothing() {
    let operator = Operator::create().await;
    for content in ["name\nTacos\nTACOS \n", "name,fee\nTacos,20\nTotal,20\n"] {
        operator.write_file("applications.csv", content);
        let line = "issuer vendor --csv applications.csv --output out.csv --key issuer.key --json";
        assert_eq!(operator.run_command(line).await.expect_json(1)["error"]["code"], "invalid_csv");
        assert!(!operator.get_path("out.csv").exists());
    }
}

#[tokio::test]
async fn closing_markdown_fence_is_refused_with_its_row() {
    let operator = Operator::create().await;
    let line = "issuer vendor --csv applications.csv --output out.csv --key issuer.key";
    for fence in ["```", "````", "~~~"] {
        for header in ["name", "name,fee"] {
            operator.write_file("applications.csv", format!("{fence}csv\n{header}\nTacos\n{fence}\n"));
            let output = operator.run_command(line).await;
            assert!(output.stderr.contains("row 4: it is a Markdown code fence"), "{output:?}");
            assert!(!operator.get_path("out.csv").exists());
        }
    }
    operator.write_file("applications.csv", "name\n~~~ Tacos ~~~\nJoe`s\n");
    assert_eq!(operator.run_text(line).await, "Issued 2 vendor identities to out.csv.");
}

#[tokio::test]
async fn unsigned_purchase_holds_back_one_at_the_reopened_stall_and_is_withdrawn_by_a_leave() {
    let (operator, network) = (Operator::create().await, Network::start().await);
    let customer = start_customer(&network, "Ada", &operator.run_text("issuer ticket 50 --key issuer.key").await).await;
    let (mut till, staff) = (network.start_phone("Till").await, network.start_phone("Sam").await);
    let opened =
        till.run_line(format!("stall open {}", operator.run_text("issuer vendor Tacos --key issuer.key").await)).await;
    staff.run_line(format!("join {} --name Sam", till.run_text(&["invite"]).await)).await;
    let (old_code, old_group) = (till.run_text(&["invite", "--stall"]).await, opened["group_id"].as_str().unwrap());
    till.process.kill().await.unwrap();
    customer.run_line(format!("buy {old_code} 10 --id order --lapse-after 600 --no-wait")).await;

    let payee = staff.run_line("stall reopen").await["key"].as_str().unwrap().parse().unwrap();
    let new_code = staff.run_text(&["invite", "--stall"]).await;
    let new_group = customer.run_line(format!("join {new_code}")).await["group_id"].as_str().unwrap().parse().unwrap();
    let client = huddle_api::Client::connect(&customer.data_directory).unwrap().select_group(new_group);
    let request = Request::Purchase { payee, amount: 1000, reference: String::new(), ticket: None, timeout_s: None };
    let refusal = client.submit(&"order".parse().unwrap(), &request).await.unwrap_err();
    assert!(refusal.to_string().contains(&format!("{old_group} is pending")), "{refusal}");

    customer.run_line(format!("leave --no-wait --group {old_group}")).await;
    customer.run_line(format!("buy {new_code} 10 --id order")).await;
    let result = customer.run_command(&["wait", "order", "--group", old_group, "--json"]).await;
    assert_eq!(result.expect_json(4)["reason"], "lapsed");
}

#[tokio::test]
async fn second_customer_cannot_pay_a_paid_price_code() {
    let (operator, network) = (Operator::create().await, Network::start().await);
    operator.write_file("applications.csv", "name\nTacos\n");
    operator.run_text("issuer vendor --csv applications.csv --output vendors.csv --key issuer.key").await;
    operator.write_file("orders.csv", "amount\n50\n50\n");
    operator.run_text("issuer ticket --csv orders.csv --output tickets.csv --key issuer.key").await;
    let tickets = operator.read_csv("tickets.csv");
    let ada = start_customer(&network, "Ada", &tickets[0]["ticket"]).await;
    let ben = start_customer(&network, "Ben", &tickets[1]["ticket"]).await;
    let till = network.start_phone("Till").await;
    till.run_line(format!("stall open {}", operator.read_csv("vendors.csv")[0]["vendor"])).await;
    let price = till.run_line("stall price 4.50").await;
    let code = price["code"].as_str().unwrap();
    ada.run_line(format!("buy {code} 4.50")).await;

    let output = ben.run_command(&["buy", code, "4.50"]).await;
    assert_ne!(output.exit_code, 0, "one price code was paid twice");
    assert_eq!(till.run_line("balance").await["final"], 450);
    assert_eq!(ben.expect_rejection(format!("buy {code} 4.50")).await, "price_code_paid");
    ben.run_line(format!("buy {} 50", till.run_line("stall price 50").await["code"].as_str().unwrap())).await;
}

#[tokio::test]
async fn successor_is_not_the_default_on_a_device_that_took_over_the_vote() {
    let (operator, network) = (Operator::create().await, Network::start().await);
    let till = network.start_phone("Till").await;
    let (sam, kim) = (network.start_phone("Sam").await, network.start_phone("Kim").await);
    till.run_json(&["stall", "open", &operator.run_text("issuer vendor Tacos --key issuer.key").await]).await;
    let key = sam.run_line(format!("join {}", till.run_text(&["invite"]).await)).await["key"].take();
    till.run_line("leave --no-wait").await;
    wait_until(async || sam.run_line("status").await["voters"] == serde_json::json!([key])).await;
    kim.run_line(format!("join {}", sam.run_text(&["invite"]).await)).await;
    kim.run_line("stall reopen").await;
    sam.run_line(format!("join {}", kim.run_text(&["invite"]).await)).await;
    sam.expect_error(&["dissolve"], "ambiguous_group").await;
}

/// Bug 3440.
#[tokio::test]
async fn price_code_of_a_standby_is_paid_also_if_the_till_is_paused() {
    let (operator, network) = (Operator::create().await, Network::start().await);
    let customer = start_customer(&network, "Ada", &operator.run_text("issuer ticket 50 --key issuer.key").await).await;
    let (till, staff) = (network.start_phone("Till").await, network.start_phone("Sam").await);
    till.run_json(&["stall", "open", &operator.run_text("issuer vendor Tacos --key issuer.key").await]).await;
    staff.run_line(format!("join {} --name Sam", till.run_text(&["invite"]).await)).await;
    for is_paused in [false, true, false] {
        send_signal(&till, if is_paused { Signal::SIGSTOP } else { Signal::SIGCONT });
        let price = staff.run_line("stall price 12,50").await;
        customer.run_line(format!("buy {} 12.50", price["code"].as_str().unwrap())).await;
    }
    assert_eq!(customer.run_line("ticket list").await[0]["remaining"], 1250);
}
