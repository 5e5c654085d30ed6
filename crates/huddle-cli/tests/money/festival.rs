//! The commands of `docs/operator-guide.md`, from issuing tickets to settlement. Expected totals are sums of the
//! amounts that the test typed. Its customers hold the stalls' ledgers; `customers.rs` settles the others.

use std::collections::BTreeMap;

use huddle_engine::{EntryKind, EntryView};

use crate::common::{Network, Phone, wait_until};
use crate::support::{CsvRow, Operator, Stall, get_remaining_value, parse_cents, start_customer};

const ORDERS: &str = "\u{feff}Name;Amount\r\nAda;50,00\r\nBo;30\r\nCy;40,00 €\r\nDee;86,40\r\n";
const FORMULA_NAME: &str = "=SUM(A1)";

/// The amounts that the test pays, in cents.
mod paid {
    pub const ADA_TACOS: i64 = 1250;
    pub const ADA_REFUND: i64 = 250;
    pub const ADA_TACOS_FROM_REFUND: i64 = 100;
    pub const ADA_TACOS_NET: i64 = ADA_TACOS - ADA_REFUND + ADA_TACOS_FROM_REFUND;
    pub const ADA_BEER: i64 = 800;
    pub const ADA_CREPES: i64 = 600;
    pub const ADA_CREPES_LAST: i64 = 175;
    pub const BO_TOP_UP: i64 = 2000;
    pub const BO_TACOS: i64 = 2500;
    pub const CY_TACOS: i64 = 3500;
    pub const CY_BEER: i64 = 3000;
}

async fn save_statement(operator: &Operator, phone: &Phone, group: &str, file_stem: &str) -> String {
    let path = operator.get_path(&format!("statements/{file_stem}.json"));
    std::fs::create_dir_all(path.parent().unwrap()).unwrap();
    phone.run_text(&["statement", "--group", group, "--output", path.to_str().unwrap()]).await
}

#[tokio::test]
async fn festival_settles_to_the_amounts_paid() {
    let (operator, network) = (Operator::create().await, Network::start().await);
    operator.write_file("orders.csv", ORDERS);
    operator.run_text("issuer ticket --csv orders.csv --output tickets.csv --key issuer.key").await;
    let tickets = operator.read_csv("tickets.csv");
    tokio::join!(run_stalls(&operator, &network, &tickets), run_kitty(&operator, &network));

    let command = format!("settle statements --issuer {} --tickets tickets.csv", operator.issuer);
    let summary =
        operator.run_command(format!("{command} --stalls stalls.csv --output settlement")).await.expect_text(3);
    assert!(summary.trim_end().lines().last().unwrap().starts_with("NOT CLOSED \"Crepes\""), "{summary}");
    assert!(summary.starts_with("Settled groups: 4, of which NOT CLOSED: 1."), "{summary}");
    check_payouts(&operator);
    check_tickets(&operator, &tickets).await;
    let payments = operator.read_csv("settlement/payments.csv");
    let mut payments: Vec<_> = payments.iter().map(|row| [&row["payer"], &row["payee"], &row["amount"]]).collect();
    payments.sort();
    assert_eq!(payments, [["Ann", "Ben", "33.34"], ["Cleo", "Ben", "28.33"]]);

    let genuine = std::fs::read_to_string(operator.get_path("statements/Beer.json")).unwrap();
    operator.write_file("statements/forged.json", genuine.replace("\"draw_limit\":4000", "\"draw_limit\":9000"));
    let unregistered = operator.run_command(format!("{command} --json")).await.expect_json(3);
    assert_eq!(unregistered["refused_files"][0]["path"], "statements/forged.json");
    assert_eq!(unregistered["currencies"][0]["totals"]["disputed"], 2 * paid::CY_BEER);
}

async fn run_stalls(operator: &Operator, network: &Network, tickets: &[CsvRow]) {
    let tacos = operator.open_stall_with_ledger(network, "Tacos", "Tia").await;
    let beer = operator.open_stall_with_ledger(network, "Beer", FORMULA_NAME).await;
    let crepes = operator.open_stall_with_ledger(network, "Crepes", "Cal").await;
    operator.write_file("stalls.csv", format!("group\n{}\n{}\n{}\n", tacos.group_id, beer.group_id, crepes.group_id));

    let mut ada = start_customer(network, "Ada", &tickets[0]["ticket"]).await;
    let position = tacos.serve_customer(&ada, "12,50").await;
    check_receipt(operator, &tacos, &ada, position).await;
    tacos.vendor.run_line(format!("refund {position} 2.50")).await;
    assert_eq!(tacos.vendor.expect_rejection(format!("refund {position} 10.01")).await, "refund_too_large");
    wait_until(async || get_remaining_value(&ada).await == 5000 - paid::ADA_TACOS + paid::ADA_REFUND).await;
    tacos.serve_customer(&ada, "1").await;
    beer.serve_customer(&ada, "8").await;
    assert_eq!(get_remaining_value(&ada).await, 5000 - paid::ADA_TACOS_NET - paid::ADA_BEER);
    save_statement(operator, &ada, "Tacos", "older-copy").await;

    let bo = start_customer(network, "Bo", &tickets[1]["ticket"]).await;
    let key = bo.run_line(format!("join {} --name Bo", tacos.code)).await["key"].take();
    let target = format!("--group {} --account {}", tacos.group_id, key.as_str().unwrap());
    let top_up = operator.run_text(format!("issuer top-up 20 {target} --key issuer.key")).await;
    bo.run_line(format!("top-up {top_up}")).await;
    assert_eq!(bo.expect_rejection(format!("top-up {top_up}")).await, "deposit_used");
    tacos.serve_customer(&bo, "25").await;

    let cy = start_customer(network, "Cy", &tickets[2]["ticket"]).await;
    let accomplice = start_customer(network, "Cy2", &tickets[2]["ticket"]).await;
    tacos.serve_customer(&cy, "35").await;
    beer.serve_customer(&accomplice, "30").await;
    crepes.serve_customer(&ada, "6").await;
    wait_until(async || has_blocked_ticket(&crepes.vendor).await).await;
    assert_eq!(cy.expect_rejection(format!("buy {} 5", crepes.code)).await, "ticket_blocked");

    for stall in [&tacos, &beer] {
        stall.vendor.run_line("dissolve").await;
        let text = save_statement(operator, &stall.vendor, stall.vendor.name, stall.vendor.name).await;
        assert!(text.starts_with("Closing statement"), "{text}");
    }
    save_statement(operator, &bo, "Tacos", "duplicate").await;

    save_statement(operator, &crepes.vendor, "Crepes", "before-last-sale").await;
    crepes.serve_customer(&ada, "1.75").await;
    ada.process.kill().await.unwrap();
    let text = save_statement(operator, &crepes.vendor, "Crepes", "Crepes").await;
    assert!(text.starts_with("NOT CLOSED") && text.contains("7.75 EUR"), "{text}");
}

async fn has_blocked_ticket(member: &Phone) -> bool {
    let entries: Vec<EntryView> = serde_json::from_value(member.run_line("export --all").await).unwrap();
    entries.iter().any(|entry| entry.kind == EntryKind::TicketBlocked)
}

async fn check_receipt(operator: &Operator, stall: &Stall, customer: &Phone, position: u64) {
    let path = operator.get_path("receipt.json");
    customer.run_json(&["receipt", &position.to_string(), "--output", path.to_str().unwrap()]).await;
    let finding = operator.run_text(format!("verify receipt.json --group {}", stall.group_id)).await;
    let members = stall.connect_member(customer).list_members().await.unwrap();
    let expected = format!("12.50 EUR from {} (\"Ada\") to {} (\"Tia\"), applied", members[1].key, members[0].key);
    assert!(finding.contains(&expected), "{finding}");
    operator.run_command(format!("verify receipt.json --group {}", operator.issuer)).await.expect_text(1);
    let settle_receipt =
        async || operator.run_command(format!("settle receipt.json --issuer {} --json", operator.issuer)).await;
    assert_eq!(settle_receipt().await.expect_json(3)["currencies"][0]["totals"]["owed"], paid::ADA_TACOS);

    stall.vendor.run_line(format!("receipt {position} --parties-only --output {}", path.display())).await;
    assert_eq!(operator.run_text("verify receipt.json").await, finding);
    assert!(!std::fs::read_to_string(path).unwrap().contains("balance"));
    assert_eq!(settle_receipt().await.expect_json(3)["refused_files"][0]["path"], "receipt.json");
}

/// Ann holds her own deposit of 100. Ben pays 100 for all three, and Cleo pays 5 for Ben.
async fn run_kitty(operator: &Operator, network: &Network) {
    let [ann, ben, cleo] =
        [network.start_phone("Ann").await, network.start_phone("Ben").await, network.start_phone("Cleo").await];
    ann.run_line("create Camp --name Ann --credit-limit 40").await;
    ann.run_line("deposit 100").await;
    for member in [&cleo, &ben] {
        member.run_json(&["join", &ann.run_text(&["invite"]).await, "--name", member.name]).await;
    }
    ben.run_line("split 100 --memo @Groceries").await;
    pay_open_request(&ann, 3334).await;
    pay_open_request(&cleo, 3333).await;
    assert_eq!(cleo.expect_rejection("pay Ben 6.68").await, "insufficient_funds");
    ben.wait_for_balance(6667).await;
    cleo.run_line("request Ben 12").await;
    let position = pay_open_request(&ben, 1200).await;
    cleo.wait_for_balance(1200 - 3333).await;
    cleo.run_line(format!("refund {position} 7 --memo =1+1")).await;
    ann.run_line("dissolve").await;
    let text = save_statement(operator, &ann, "Camp", "Camp").await;
    let words = text.split_whitespace().filter(|word| !word.starts_with('@')).collect::<Vec<_>>().join(" ");
    assert!(words.contains("Ann holds 100.00 EUR in cash") && words.contains("Ann Ben 33.34 EUR"), "{text}");

    operator.write_file("history.csv", cleo.run_text(&["export"]).await);
    let history = operator.read_csv("history.csv");
    assert_eq!(history.iter().map(|row| parse_cents(&row["own_change"])).sum::<i64>(), 500 - 3333);
    let refund = history.iter().find(|row| row["refunded_position"] == position.to_string()).unwrap();
    assert_eq!([&refund["amount"], &refund["memo"]], ["7.00", "'=1+1"]);
}

/// Returns the payment's position.
async fn pay_open_request(debtor: &Phone, expected_share: i64) -> u64 {
    let group = debtor.connect_group().await;
    wait_until(async || !group.list_payment_requests().await.unwrap().is_empty()).await;
    let balance_before = group.get_balance().await.unwrap().final_balance;
    let submission = debtor.run_line(format!("pay-request {}", debtor.run_line("requests").await[0]["position"])).await;
    assert_eq!(balance_before - group.get_balance().await.unwrap().final_balance, expected_share);
    submission["position"].as_u64().unwrap()
}

fn check_payouts(operator: &Operator) {
    use paid::*;
    let rows = operator.read_csv("settlement/payouts.csv");
    let parse_amounts =
        |row: &CsvRow| ["owed", "owed_from_unclosed_groups", "disputed"].map(|column| parse_cents(&row[column]));
    let payouts: BTreeMap<_, _> = rows.iter().map(|row| (row["name"].as_str(), parse_amounts(row))).collect();
    let expected = BTreeMap::from([
        ("Tia", [ADA_TACOS_NET + BO_TACOS + CY_TACOS, 0, 0]),
        ("'=SUM(A1)", [ADA_BEER + CY_BEER, 0, 0]),
        ("Cal", [ADA_CREPES + ADA_CREPES_LAST, ADA_CREPES + ADA_CREPES_LAST, 0]),
    ]);
    assert_eq!(payouts, expected);

    let report: serde_json::Value =
        serde_json::from_slice(&std::fs::read(operator.get_path("settlement/settlement.json")).unwrap()).unwrap();
    let totals = &report["currencies"][0]["totals"];
    let [reserved, leftover, overdraft] =
        ["reserved", "leftover", "overdraft"].map(|name| totals["tickets"][name].as_i64().unwrap());
    let cash_received = 5000 + 3000 + 4000 + 8640 + BO_TOP_UP;
    assert_eq!(totals["owed"].as_i64().unwrap() + reserved + leftover, cash_received + overdraft);
}

async fn check_tickets(operator: &Operator, issued: &[CsvRow]) {
    use paid::*;
    let ada_drawn = ADA_TACOS_NET + ADA_BEER + ADA_CREPES + ADA_CREPES_LAST;
    let expected = [
        [ada_drawn, 0, 5000 - ada_drawn, 0],
        [BO_TACOS - BO_TOP_UP, 0, 3000 + BO_TOP_UP - BO_TACOS, 0],
        [CY_TACOS + CY_BEER, 0, 0, CY_TACOS + CY_BEER - 4000],
        [0, 0, 8640, 0],
    ];
    let rows = operator.read_csv("settlement/tickets.csv");
    let rows: Vec<_> = issued
        .iter()
        .map(|ticket| rows.iter().find(|row| row["ticket_key"] == ticket["ticket_key"]).unwrap())
        .collect();
    let parse_amounts =
        |row: &&CsvRow| ["drawn", "reserved", "leftover", "overdraft"].map(|column| parse_cents(&row[column]));
    assert_eq!(rows.iter().map(parse_amounts).collect::<Vec<_>>(), expected);
    assert_eq!(rows.iter().filter(|row| !row["proof"].is_empty()).count(), 1);
    let finding = operator.run_text(format!("verify settlement/{}", rows[2]["proof"])).await;
    assert!(
        finding.contains(&format!("ticket {} was drawn twice for 30.00 EUR", issued[2]["ticket_key"])),
        "{finding}"
    );
}
