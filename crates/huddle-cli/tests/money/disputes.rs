//! Ticket value that was drawn twice, or whose refund is contested.

use huddle_ledger::Proof;
use huddle_ledger::testing::{FOUNDER, TestGroup, create_genesis};
use huddle_types::{Genesis, Memo, Operation, parse_ticket_text};

use crate::common::{Network, wait_until};
use crate::support::{CsvRow, Operator, start_customer};

async fn issue_tickets(operator: &Operator, amounts: &str) -> Vec<CsvRow> {
    operator.write_file("orders.csv", format!("amount\n{amounts}"));
    operator.run_text("issuer ticket --csv orders.csv --output tickets.csv --key issuer.key").await;
    operator.read_csv("tickets.csv")
}

#[tokio::test]
async fn payment_between_honest_customers_bears_no_dispute() {
    let (operator, network) = (Operator::create().await, Network::start().await);
    operator.write_file("applications.csv", "name\nTacos\n");
    operator.run_text("issuer vendor --csv applications.csv --output vendors.csv --key issuer.key").await;
    let vendor = operator.read_csv("vendors.csv").swap_remove(0);
    let tickets = issue_tickets(&operator, "50\n30\n1\n").await;
    let payer = start_customer(&network, "Ada", &tickets[1]["ticket"]).await;
    let payee = start_customer(&network, "Bea", &tickets[2]["ticket"]).await;
    for (till_name, cheat_name) in [("first", "Cy"), ("second", "Di")] {
        let till = network.start_phone(till_name).await;
        till.run_line(format!("stall open {}", vendor["vendor"])).await;
        let code = till.run_text(&["invite", "--stall", "--with-ledger"]).await;
        let cheat = start_customer(&network, cheat_name, &tickets[0]["ticket"]).await;
        cheat.run_line(format!("buy {code} 50")).await;
        if till_name == "second" {
            payee.run_line(format!("join {code} --name Bea")).await;
            payer.run_line(format!("join {code} --name Ada")).await;
            let status = payer.run_line("status").await;
            let [group_id, key] = ["group_id", "key"].map(|field| status[field].as_str().unwrap());
            let line = format!("issuer top-up 30 --group {group_id} --account {key} --key issuer.key");
            payer.run_line(format!("top-up {}", operator.run_text(line).await)).await;
            payer.run_line("pay Bea 30").await;
        }
        till.run_line("dissolve").await;
        wait_until(async || till.run_line("status").await["phase"] == "dissolved").await;
        till.run_line(format!("statement --output {}", operator.get_path(&format!("{till_name}.json")).display()))
            .await;
    }
    let command = format!("settle first.json second.json --issuer {} --json", operator.issuer);
    let report = operator.run_command(command).await.expect_json(0);
    let payouts = report["currencies"][0]["payouts"].as_array().unwrap();
    let find_amounts = |name: &str| {
        let payout = payouts.iter().find(|payout| payout["name"] == name).unwrap();
        ["amount", "disputed"].map(|field| payout[field].as_u64().unwrap())
    };
    assert_eq!(["Tacos", "Bea"].map(find_amounts), [[5000, 5000], [3000, 0]]);
}

#[tokio::test]
async fn reissue_reports_the_contested_refund_that_it_omits() {
    let operator = Operator::create().await;
    let tickets = issue_tickets(&operator, "50\n50\n30\n").await;
    let mut stall = TestGroup::new(Genesis { issuer: operator.issuer.parse().unwrap(), ..create_genesis(0) });
    let mut positions = Vec::new();
    for row in &tickets {
        let (bearer, _) = parse_ticket_text(&row["ticket"]).unwrap();
        let customer = stall.join_by_ticket(&bearer).unwrap();
        positions.push(stall.log.len() as u64);
        stall.pay_from_ticket(customer, &bearer, 0..3000, 3000).unwrap();
    }
    stall.certify_checkpoint();
    let mut copy = stall.clone();
    for position in positions {
        let proof = copy.build_proof(position, copy.ledger.get_checkpointed_length());
        let sale = (position, &copy.log[position as usize], proof);
        let refund = copy.ledger.prepare_refund(FOUNDER, sale, None, Memo::default(), []).unwrap();
        copy.submit_operation(FOUNDER, refund).unwrap();
    }
    for (name, mut group) in [("stall.json", stall), ("copy.json", copy)] {
        group.submit_operation(FOUNDER, Operation::Dissolve).unwrap();
        group.run_until_idle();
        operator.write_file(name, Proof::Statement(Box::new(group.export_statement())).to_json());
    }
    let run_reissue = async |index: usize, option: &str| {
        let arguments = "--key issuer.key --tickets tickets.csv --statements stall.json copy.json";
        operator.run_command(format!("issuer reissue {} {arguments} {option}", tickets[index]["ticket_key"])).await
    };
    let view = run_reissue(0, "--json").await.expect_json(0);
    assert_eq!([&view["amount"], &view["reserved"]], [2000, 3000]);
    let text = run_reissue(1, "").await.expect_text(0);
    assert!(text.contains("Not reissued: 30.00 EUR") && text.contains("at most 50.00 EUR more"), "{text}");
    let refusal = run_reissue(2, "--json").await.expect_json(1);
    assert!(refusal["error"]["message"].as_str().unwrap().contains("30.00 EUR reserved"), "{refusal}");
}
