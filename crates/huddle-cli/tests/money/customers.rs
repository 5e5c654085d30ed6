//! Customers that pay a stall without holding its ledger, on real processes.

use std::collections::BTreeMap;
use std::process::Command;
use std::time::Duration;

use huddle_api::{PurchaseQuery, StallPayment};
use huddle_engine::PurchaseState;
use serde_json::{Value, json};

use crate::common::{Network, Phone, wait_until};
use crate::support::{Operator, get_remaining_value, start_customer};

/// A vendor's stall, and a customer with a ticket of 50.00.
struct Market {
    operator: Operator,
    network: Network,
    till: Phone,
    code: String,
    ada: Phone,
}

impl Market {
    async fn start(network: Network) -> Self {
        let (operator, till) = (Operator::create().await, network.start_phone("Till").await);
        operator.write_file("applications.csv", "name\nTacos\n");
        operator.write_file("orders.csv", "amount\n50\n50\n");
        operator.run_text("issuer vendor --csv applications.csv --output vendors.csv --key issuer.key").await;
        operator.run_text("issuer ticket --csv orders.csv --output tickets.csv --key issuer.key").await;
        till.run_line(format!("stall open {}", operator.read_csv("vendors.csv")[0]["vendor"])).await;
        let code = till.run_text(&["invite", "--stall"]).await.trim().to_owned();
        let ada = start_customer(&network, "Ada", &operator.read_csv("tickets.csv")[0]["ticket"]).await;
        Self { operator, network, till, code, ada }
    }

    fn run_script(&self, script: &str) {
        assert!(
            Command::new("sh").args(["-ec", script]).current_dir(&self.network.directory).status().unwrap().success()
        );
    }

    /// Runs the command `line` on `phone`, with the operator's file `name` as its output.
    async fn save_output(&self, phone: &Phone, line: &str, name: &str) {
        let option = if line == "statement" { &self.operator.challenge_option } else { "" };
        phone.run_line(format!("{line} {option} --output {}", self.operator.get_path(name).display())).await;
    }

    /// Settles `files`, and returns the exit status, the vendor's payout and the first ticket's leftover.
    async fn settle_files(&self, files: &str) -> (i32, String, String) {
        let lists = format!("--tickets tickets.csv --vendors vendors.csv {}", self.operator.challenge_option);
        _ = std::fs::remove_dir_all(self.operator.get_path("out"));
        let output = self
            .operator
            .run_command(format!("settle {files} --issuer {} {lists} --output out", self.operator.issuer))
            .await;
        let (payouts, tickets) = (self.operator.read_csv("out/payouts.csv"), self.operator.read_csv("out/tickets.csv"));
        let key = &self.operator.read_csv("tickets.csv")[0]["ticket_key"];
        let leftover = tickets.iter().find(|row| row["ticket_key"] == *key).unwrap()["leftover"].clone();
        (output.exit_code, payouts[0]["owed"].clone(), leftover)
    }

    /// Returns the position of each applied sale by its memo, and fails if a memo has two.
    async fn list_sales(&self) -> BTreeMap<String, Value> {
        let (mut sales, page) = (BTreeMap::new(), self.till.run_line("stall sales --limit 1000").await);
        for entry in page["entries"].as_array().unwrap() {
            let memo = entry["reference"].as_str().unwrap().to_owned();
            assert_eq!(sales.insert(memo, entry["position"].clone()), None, "{entry}");
        }
        sales
    }
}

#[tokio::test]
async fn commands_of_a_member_keep_working_for_a_customer() {
    let Market { operator, network: _network, till, code, ada } = Market::start(Network::start().await).await;
    assert!(code.starts_with("huddle-stall:"));
    assert!(till.run_text(&["status"]).await.contains("Only this device holds the stall's sales"));
    let position = ada.run_line(format!("buy {code} 12,50 --id lunch --name Ada")).await["position"].take();
    assert_eq!(ada.run_line("wait lunch").await["position"], position);
    let price_code = till.run_line("stall price 4.50").await["code"].take();
    let price_code = price_code.as_str().unwrap();
    ada.expect_error(&["buy", price_code, "4"], "invalid_argument").await;
    assert!(ada.run_text(&["buy", price_code, "4.50"]).await.contains("to the verified stall \"Tacos\""));
    assert_eq!(ada.expect_rejection(format!("buy {price_code} 4.50")).await, "price_code_paid");
    assert!(till.run_text(&["stall", "sales"]).await.contains("customer Ada"));

    till.run_line(format!("refund {position} 2.50")).await;
    let history = ada.run_line("history").await;
    assert_eq!((&history["entries"][2]["refunded_amount"], &history["is_current"]), (&json!(250), &json!(true)));
    assert!(ada.run_text(&["balance"]).await.contains("35.50 EUR"));
    assert!(ada.run_text(&["export"]).await.contains(",12.50,-10.00,EUR,applied"));
    assert!(ada.run_text(&["purchases"]).await.contains("2.50 EUR refunded"));

    let status = ada.run_line("status").await;
    let [group_id, key] = ["group_id", "key"].map(|field| status[field].as_str().unwrap());
    let top_up =
        operator.run_text(format!("issuer top-up 20 --group {group_id} --account {key} --key issuer.key")).await;
    let output = ada.run_text(&["top-up", top_up.trim()]).await;
    assert!(output.contains("Final: ") && !output.contains("position"), "{output}");
    ada.run_line(format!("buy {code} 15")).await;
    assert_eq!(
        (ada.run_line("balance").await["final"].take(), get_remaining_value(&ada).await),
        (json!(500), json!(3550))
    );

    for command in [&["statement"][..], &["history", "--all"], &["invite"]] {
        ada.expect_error(command, "customer_only").await;
    }
    for line in ["pending", "sleep", "wake", "leave", "delete"] {
        ada.run_line(line).await;
    }
    assert_eq!(ada.run_line("groups").await["groups"], json!([]));
    assert_eq!(ada.run_line(format!("buy {code} 12,50 --id lunch")).await["position"], position);
    till.wait_for_balance(2950).await;
}

/// The till is killed, and then the first failover's device is paused. Both return, and settlement pays every sale.
#[tokio::test]
async fn printed_code_keeps_selling_while_one_of_three_staff_devices_runs() {
    let mut market = Market::start(Network::start().await).await;
    let (sam, uma) = (market.network.start_phone("Sam").await, market.network.start_phone("Uma").await);
    for staff in [&sam, &uma] {
        staff.run_line(format!("join {} --name {}", market.till.run_text(&["invite"]).await.trim(), staff.name)).await;
    }
    let buy = async |market: &Market| market.ada.run_line(format!("buy {} 2", market.code)).await;
    let wait_for_stalls = async |phone: &Phone, count: usize| {
        let is_following = |status: &Value| status["is_current"] == true && status["missing_entry_count"] == 0;
        let count_stalls =
            |list: Value| list["groups"].as_array().unwrap().iter().filter(|each| is_following(each)).count();
        wait_until(async || count_stalls(phone.run_line("groups").await) >= count).await;
    };
    assert_eq!(buy(&market).await["failover_group_id"], Value::Null);
    market.till.process.kill().await.unwrap();
    // A customer signs for a till that it has just heard.
    tokio::time::sleep(huddle_customer::PRESENCE_TIMEOUT).await;
    let second = buy(&market).await;
    assert!(second["failover_group_id"].is_string(), "{second}");
    let repetition = format!("buy {} 2 --id {}", market.code, second["id"].as_str().unwrap());
    assert_eq!(market.ada.run_line(repetition).await, second);
    let price_code = uma.run_line("stall price 3").await["code"].take();
    market.ada.run_line(format!("buy {} 3", price_code.as_str().unwrap())).await;
    wait_for_stalls(&uma, 2).await;
    wait_until(async || uma.run_text(&["stall", "sales"]).await.contains("3.00 EUR")).await;
    uma.expect_error(&["refund", "0"], "ambiguous_group").await;

    sam.process.pause().unwrap();
    tokio::time::sleep(huddle_customer::PRESENCE_TIMEOUT).await;
    let third = buy(&market).await;
    assert!(
        third["failover_group_id"].is_string() && third["failover_group_id"] != second["failover_group_id"],
        "{third}"
    );
    sam.process.resume().unwrap();
    market.till = market.network.start_phone("Till").await;
    wait_for_stalls(&market.till, 3).await;

    let first_id = market.ada.run_line("purchases").await["purchases"][3]["group_id"].take();
    std::fs::create_dir(market.operator.get_path("all")).unwrap();
    for (phone, id) in
        [(&market.till, &first_id), (&sam, &second["failover_group_id"]), (&uma, &third["failover_group_id"])]
    {
        let id = id.as_str().unwrap();
        market.till.run_line(format!("dissolve --group {id}")).await;
        let path = market.operator.get_path(&format!("all/{id}.json"));
        let line = format!("statement --group {id} {} --output {}", market.operator.challenge_option, path.display());
        wait_until(async || phone.run_line(&line).await["is_closed"] == true).await;
    }
    assert_eq!(market.settle_files("all").await, (0, "9.00".to_owned(), "41.00".to_owned()));
}

#[tokio::test]
async fn ticket_cap_limits_each_ticket_under_both_kinds_of_code_until_a_refund() {
    for code_line in [&["invite", "--stall"][..], &["invite", "--stall", "--with-ledger"]] {
        let Market { operator, network, ada, till: _till, .. } = Market::start(Network::start().await).await;
        let line = "issuer vendor --csv applications.csv --output capped.csv --key issuer.key --ticket-cap 20";
        assert!(operator.run_text(line).await.contains("can spend at most 20.00 EUR"));
        let till = network.start_phone("Capped").await;
        till.run_line(format!("stall open {}", operator.read_csv("capped.csv")[0]["vendor"])).await;
        let code = till.run_text(code_line).await.trim().to_owned();
        let position = ada.run_line(format!("buy {code} 15")).await["position"].take();
        till.run_line(format!("refund {position} 1")).await;
        ada.run_line(format!("buy {code} 6")).await;
        ada.expect_error(&["buy", &code, "1"], "ticket_cap_exceeded").await;
        ada.run_line(format!("ticket add {}", operator.read_csv("tickets.csv")[1]["ticket"])).await;
        ada.run_line(format!("buy {code} 20")).await;
        ada.expect_error(&["buy", &code, "1"], "ticket_cap_exceeded").await;
        till.wait_for_balance(4000).await;
    }
}

#[tokio::test]
async fn visited_stall_is_not_the_default_group_of_a_member() {
    let Market { network: _network, till: _till, code, ada, .. } = Market::start(Network::start().await).await;
    ada.run_line("create Camp").await;
    ada.run_line(format!("buy {code} 1 --id first")).await;
    ada.run_line("deposit 7 --id first").await;
    assert_eq!(ada.run_line("balance").await["final"], 700);
    assert_eq!(ada.run_line("status --group Tacos").await["is_visit"], true);
}

/// Bug 1180. The second ticket is unused, so the stall would accept it under either kind of code.
#[tokio::test]
async fn id_is_refused_under_the_other_kind_of_code_after_a_restore_or_a_deletion() {
    for is_first_with_ledger in [true, false] {
        let mut market = Market::start(Network::start().await).await;
        market.ada.run_line(format!("ticket add {}", market.operator.read_csv("tickets.csv")[1]["ticket"])).await;
        market.run_script("cp -a Ada backup");
        let ledger_code = market.till.run_text(&["invite", "--stall", "--with-ledger"]).await.trim().to_owned();
        let [first_code, second_code] =
            if is_first_with_ledger { [ledger_code, market.code.clone()] } else { [market.code.clone(), ledger_code] };
        let first_line = format!("buy {first_code} 50 --id lunch");
        let position = market.ada.run_line(&first_line).await["position"].take();
        if is_first_with_ledger {
            market.ada.process.kill().await.unwrap();
            market.run_script("rm -r Ada; cp -a backup Ada");
            market.ada = market.network.start_phone("Ada").await;
        } else {
            market.ada.run_line("delete").await;
        }
        market.ada.expect_error(&["buy", &second_code, "50", "--id", "lunch"], "ambiguous_group").await;
        assert_eq!(market.ada.run_line(&first_line).await["position"], position);
        assert_eq!(market.list_sales().await.len(), 1);
    }
}

/// The delay before each kill sweeps the exchange, which takes two round trips of 40 ms.
#[tokio::test]
async fn kills_and_restores_during_purchases_pay_each_id_once_and_conserve_the_ticket() {
    let mut market = Market::start(Network::start_with_radio_options(&["--latency-ms=20", "--loss=0.05"]).await).await;
    market.run_script("cp -a Ada backup");
    let mut interrupted_states = Vec::new();
    for index in 0..24 {
        let payment =
            json!({ "id": format!("id-{index}"), "code": market.code, "amount": 100, "reference": index.to_string() });
        let payment: StallPayment = serde_json::from_value(payment).unwrap();
        let client = market.ada.process.client().clone();
        client.pay_stall(&payment).await.unwrap();
        tokio::time::sleep(Duration::from_millis(index / 3 * 15)).await;
        interrupted_states.push(client.list_purchases(PurchaseQuery::default()).await.unwrap().purchases[0].state);
        market.ada.process.kill().await.unwrap();
        match index % 3 {
            0 => market.run_script("rm -r Ada; cp -a backup Ada"),
            1 => {
                market.till.process.kill().await.unwrap();
                market.till = market.network.start_phone("Till").await;
            }
            _ => {}
        }
        market.ada = market.network.start_phone("Ada").await;
        let line = format!("buy {} 1 --id id-{index} --memo {index}", market.code);
        let position = market.ada.run_line(line).await["position"].take();
        wait_until(async || market.list_sales().await.get(&index.to_string()) == Some(&position)).await;
        assert_eq!(get_remaining_value(&market.ada).await, 5000 - 100 * (index + 1));
    }
    assert_eq!(market.list_sales().await.len(), 24);
    for expected in [PurchaseState::Waiting, PurchaseState::Unanswered] {
        assert!(interrupted_states.contains(&expected), "{interrupted_states:?}");
    }
}

#[tokio::test]
async fn four_tills_sell_refund_and_close_and_the_vendor_is_paid_the_net_sales() {
    let market = Market::start(Network::start().await).await;
    let mut staff = Vec::new();
    for name in ["Sam", "Sue", "Sid"] {
        staff.push(market.network.start_phone(name).await);
        staff[staff.len() - 1].run_line(format!("join {}", market.till.run_text(&["invite"]).await)).await;
    }
    market.till.wait_for_status(|status| status.voter_count == 4).await;
    market.save_output(&market.till, "statement", "empty.json").await;
    market.save_output(&staff[0], "statement", "early.json").await;
    let position = market.ada.run_line(format!("buy {} 12", market.code)).await["position"].take();
    market.save_output(&market.ada, &format!("receipt {position}"), "receipt.json").await;
    assert!(market.operator.run_text("verify receipt.json").await.contains("12.00 EUR"));
    staff[0].process.kill().await.unwrap();
    market.ada.run_line(format!("buy {} 5", market.code)).await;
    staff[1].run_line(format!("refund {position} 2")).await;
    market.save_output(&staff[1], "statement", "sue.json").await;
    market.ada.run_line("wake").await;
    assert_eq!(get_remaining_value(&market.ada).await, 3500);

    market.till.run_line("dissolve").await;
    // The customer still signs if it has heard the stall within 2 s.
    let reason = market.ada.expect_rejection(format!("buy {} 1", market.code)).await;
    assert!(reason == "dissolved" || reason == "never_ordered", "{reason}");
    assert_eq!(get_remaining_value(&market.ada).await, 3500);
    market.save_output(&staff[2], "statement", "statement.json").await;
    market.save_output(&market.ada, "ticket evidence", "evidence").await;
    for files in ["empty.json early.json statement.json", "empty.json early.json statement.json receipt.json evidence"]
    {
        // Bug 1810: the settlement is complete only with the answer of each voter.
        for (files, exit_status) in [(files.to_owned(), 3), (format!("{files} sue.json"), 0)] {
            let expected = (exit_status, "15.00".to_owned(), "35.00".to_owned());
            assert_eq!(market.settle_files(&files).await, expected, "{files}");
        }
    }
}

#[tokio::test]
async fn receipts_pay_the_sales_that_only_a_lost_till_recorded() {
    let mut market = Market::start(Network::start().await).await;
    market.ada.run_line(format!("buy {} 12", market.code)).await;
    market.save_output(&market.till, "statement", "noon.json").await;
    market.ada.run_line(format!("buy {} 5", market.code)).await;
    market.till.process.kill().await.unwrap();
    market.save_output(&market.ada, "ticket evidence --all-receipts", "receipts").await;
    for (files, owed, leftover) in
        [("noon.json", "12.00", "38.00"), ("receipts", "17.00", "33.00"), ("noon.json receipts", "17.00", "33.00")]
    {
        assert_eq!(market.settle_files(files).await, (3, owed.to_owned(), leftover.to_owned()), "{files}");
    }
}

#[tokio::test]
async fn receipt_exposes_a_till_that_was_rolled_back_with_its_counter() {
    let mut market = Market::start(Network::start().await).await;
    market.till.process.kill().await.unwrap();
    market.run_script("mkdir clone; cp -a Till Till.state clone");
    market.till = market.network.start_phone("Till").await;
    let position = market.ada.run_line(format!("buy {} 12", market.code)).await["position"].take();
    market.save_output(&market.ada, &format!("receipt {position}"), "ada.json").await;
    market.till.process.kill().await.unwrap();
    market.run_script("rm -r Till Till.state; mv clone/* .");
    market.till = market.network.start_phone("Till").await;
    let bo = start_customer(&market.network, "Bo", &market.operator.read_csv("tickets.csv")[1]["ticket"]).await;
    bo.run_line(format!("buy {} 10", market.code)).await;
    market.till.run_line("dissolve").await;
    market.save_output(&market.till, "statement", "vendor.json").await;
    assert_eq!(market.settle_files("ada.json vendor.json").await, (3, "22.00".to_owned(), "38.00".to_owned()));
    assert_eq!(std::fs::read_dir(market.operator.get_path("out/proofs")).unwrap().count(), 1);
}

#[tokio::test]
async fn receipts_pay_a_lost_tills_sale_to_a_customer_with_a_ledger() {
    let mut festival = crate::operator_files::Festival::start().await;
    let code = festival.till.run_text(&["invite", "--stall", "--with-ledger"]).await;
    let customer = start_customer(&festival.network, "Ada", &festival.ticket["ticket"]).await;
    customer.run_line(format!("buy {code} 30")).await;
    festival.till.process.kill().await.unwrap();
    let distant = festival.operator.open_stall_with_ledger(&Network::start().await, "Beer", "Bea").await;
    customer.run_line(format!("join {} --no-wait", distant.code)).await;
    let directory = festival.operator.get_path("statements");
    customer.run_line(format!("ticket evidence --all-receipts --output {}", directory.display())).await;
    let report = festival.run_settle("--json").await.expect_json(3);
    assert_eq!(crate::operator_files::get_totals(&report)[0], 3000);
}

#[tokio::test]
async fn each_staff_devices_export_sums_to_its_balance_after_refunds_by_any_of_them() {
    let festival = crate::operator_files::Festival::start().await;
    let (till, sam) = (&festival.till, &festival.network.start_phone("Sam").await);
    sam.run_line(format!("join {} --name Sam", till.run_text(&["invite"]).await)).await;
    let customer = start_customer(&festival.network, "Ada", &festival.ticket["ticket"]).await;
    let position = customer.run_line(festival.format_purchase("10").await).await["position"].as_u64().unwrap();
    sam.wait_for_status(|status| status.log_head.length > position).await;
    sam.run_line(format!("refund {position} 4")).await;
    let last_position = till.run_line(format!("refund {position} 1")).await["position"].as_u64().unwrap();
    sam.wait_for_status(|status| status.log_head.length > last_position && status.missing_entry_count == 0).await;
    for (phone, expected, scope) in [(till, 500, ""), (till, 500, "--all"), (sam, 0, ""), (sam, 0, "--all")] {
        let name = format!("{}{scope}.csv", phone.name);
        phone
            .run_line(format!("export {scope} --format csv --output {}", festival.operator.get_path(&name).display()))
            .await;
        let changes =
            festival.operator.read_csv(&name).into_iter().map(|row| crate::support::parse_cents(&row["own_change"]));
        assert_eq!(changes.sum::<i64>(), expected, "{name}");
    }
}
