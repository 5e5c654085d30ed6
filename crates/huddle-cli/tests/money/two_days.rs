//! Two festival days as the operator's guide describes them, on the default radio of 1 Mbit/s with 20% loss.

use std::collections::BTreeMap;

use crate::common::{Network, Phone};
use crate::support::{Operator, parse_cents, start_customer};

struct Stall {
    till: Phone,
    group_id: String,
    code: String,
}

impl Stall {
    /// Runs `stall open` or `stall reopen` on `till`.
    async fn open(till: Phone, line: &str) -> Self {
        let group_id = till.run_line(line).await["group_id"].as_str().unwrap().to_owned();
        Self { code: till.run_text(&["invite", "--stall"]).await, till, group_id }
    }

    async fn serve_customer(&self, customer: &Phone, amount: &str) -> u64 {
        customer.run_line(format!("buy {} {amount}", self.code)).await["position"].as_u64().unwrap()
    }
}

/// Returns the column `pay` of batch `number`, by the payee's bank account, order number or cashier.
fn read_batch(operator: &Operator, number: u32) -> BTreeMap<String, i64> {
    let rows = operator.read_csv(&format!("payouts/batch-{number}.csv"));
    let payments = BTreeMap::from_iter(rows.iter().map(|row| {
        let cells = ["iban", "order", "cashier"].into_iter().filter_map(|name| row.get(name));
        (String::from_iter(cells.cloned()), parse_cents(&row["pay"]))
    }));
    assert_eq!(payments.len(), rows.len());
    payments
}

#[tokio::test]
async fn two_days_with_a_lost_phone_a_cloned_ticket_and_a_dead_till_reconcile() {
    let (operator, network) = (Operator::create().await, Network::start_with_radio_options(&[]).await);
    operator.write_file("orders.csv", "order,amount\n1001,100\n1002,60\n1003,50\n1004,25\n");
    operator.write_file("applications.csv", "name,iban\nBar,DE-BAR\nTacos,DE-TACOS\n");
    for line in [
        "issuer ticket --csv orders.csv --expected-count 4 --expected-total 235 --output secret-tickets.csv --key issuer.key",
        "issuer vendor --csv applications.csv --output secret-vendors.csv --key issuer.key",
        "issuer redact --tickets secret-tickets.csv --output tickets.csv",
        "issuer redact --vendors secret-vendors.csv --output vendors.csv",
        "issuer batch 3x20 --cashier Ann --key issuer.key --output ann.csv --journal ann-journal.csv",
    ] {
        operator.run_text(line).await;
    }
    let [tickets, vendors] = ["secret-tickets.csv", "secret-vendors.csv"].map(|name| {
        let rows = operator.read_csv(name);
        std::fs::remove_file(operator.get_path(name)).unwrap();
        rows
    });
    let payout = format!("payout statements --issuer {} --vendors vendors.csv --journal payouts", operator.issuer);

    // The first day.
    let mut bar = Stall::open(network.start_phone("Bar").await, &format!("stall open {}", vendors[0]["vendor"])).await;
    let tacos = Stall::open(network.start_phone("Tacos").await, &format!("stall open {}", vendors[1]["vendor"])).await;
    let sam = network.start_phone("Sam").await;
    sam.run_line(format!("join {} --name Sam", bar.till.run_text(&["invite"]).await)).await;
    let gate_files = "--batch ann.csv --journal ann-journal.csv";
    let gil = start_customer(&network, "Gil", &operator.run_text(format!("gate sell 20 {gate_files}")).await).await;
    let ada = start_customer(&network, "Ada", &tickets[0]["ticket"]).await;
    let lost_phone = start_customer(&network, "Lost", &tickets[1]["ticket"]).await;
    let cheat = start_customer(&network, "Cheat", &tickets[2]["ticket"]).await;
    let clone = start_customer(&network, "Clone", &tickets[2]["ticket"]).await;
    bar.serve_customer(&ada, "12,50").await;
    let refunded_position = tacos.serve_customer(&ada, "9.99").await;
    tacos.serve_customer(&lost_phone, "17").await;
    bar.serve_customer(&cheat, "40").await;
    tacos.serve_customer(&clone, "35").await;
    bar.serve_customer(&gil, "7.77").await;
    operator.run_collector(&network, "--vendors vendors.csv").await.expect_json(0);
    operator.run_text(format!("{payout} --new-journal --commission 2.5")).await;
    let first_batch = read_batch(&operator, 1);
    // The takings are 60.27 and 61.99.
    assert_eq!(first_batch, BTreeMap::from([("DE-BAR".to_owned(), 6027 - 150), ("DE-TACOS".to_owned(), 6199 - 154)]));

    // The next morning, the operator blocks the overdrawn ticket and the lost one, and reissues that.
    let settle = format!(
        "settle statements --issuer {} --vendors vendors.csv --tickets tickets.csv --tickets ann-journal.csv",
        operator.issuer
    );
    operator.run_command(format!("{settle} --output interim")).await.expect_text(3);
    let overdrawn =
        Vec::from_iter(operator.read_csv("interim/tickets.csv").into_iter().filter(|row| row["overdraft"] != "0.00"));
    assert_eq!(Vec::from_iter(overdrawn.iter().map(|row| [&*row["order"], &*row["overdraft"]])), [["1003", "25.00"]]);
    for row in [&overdrawn[0], &tickets[1]] {
        operator.run_text(format!("issuer block {} --key issuer.key", row["ticket_key"])).await;
    }
    operator.run_text(format!("gate close {gate_files} --drawer 20")).await;
    let unsold_ticket = operator.read_csv("ann.csv").remove(2).remove("ticket").unwrap();
    operator
        .run_text(
            "issuer block-list --key issuer.key --output blocks.bin --add-unsold ann.csv --journal ann-journal.csv",
        )
        .await;
    operator.run_collector(&network, "--blocks blocks.bin").await.expect_json(0);
    let files = "--key issuer.key --tickets tickets.csv --vendors vendors.csv --statements statements --json";
    let replacement =
        operator.run_command(format!("issuer reissue {} {files}", tickets[1]["ticket_key"])).await.expect_json(0);
    let new_phone = start_customer(&network, "New", replacement["ticket"].as_str().unwrap()).await;

    // The second day. The bar's till dies after a sale that only it and Sam have.
    let position = bar.serve_customer(&new_phone, "21").await;
    sam.wait_for_status(|status| status.log_head.length > position).await;
    bar.till.process.kill().await.unwrap();
    let new_bar = Stall::open(sam, "stall reopen").await;
    new_bar.serve_customer(&ada, "30").await;
    tacos.till.run_line(format!("refund {refunded_position} 4")).await;
    tacos.serve_customer(&gil, "3").await;
    let thief = start_customer(&network, "Thief", &unsold_ticket).await;
    for phone in [&lost_phone, &clone, &thief] {
        assert_eq!(phone.expect_rejection(format!("buy {} 5", new_bar.code)).await, "ticket_blocked", "{}", phone.name);
    }
    for stall in [&new_bar, &tacos] {
        stall.till.run_line("dissolve").await;
    }
    let challenge = operator.create_challenge_option().await;
    operator.run_collector(&network, &challenge).await.expect_json(0);
    let final_payout = format!("{payout} --tickets tickets.csv --tickets ann-journal.csv {challenge} --final");
    assert!(operator.run_command(&final_payout).await.expect_text(3).contains(&bar.group_id));
    operator.run_text(format!("{final_payout} --lost-stall {}", bar.group_id)).await;
    assert!(operator.run_text(&final_payout).await.starts_with("Nothing new"));

    // The takings are 111.27 and 60.99, so the refund has left Tacos overpaid by 0.98.
    let second_batch = read_batch(&operator, 2);
    let expected = [
        ("DE-BAR", 11_127 - 278 - 5877),
        ("DE-TACOS", 0),
        ("1001", 5151),
        ("1002", 2200),
        ("1004", 2500),
        ("Ann", 923),
    ];
    assert_eq!(second_batch, BTreeMap::from(expected.map(|(payee, amount)| (payee.to_owned(), amount))));
    let rows = operator.read_csv("payouts/batch-2.csv");
    let [commission, overpaid] =
        ["commission", "overpaid"].map(|name| rows.iter().map(|row| parse_cents(&row[name])).sum::<i64>());
    let report = operator.run_command(format!("{settle} {challenge} --json")).await.expect_json(0);
    let overdraft = report["currencies"][0]["totals"]["tickets"]["overdraft"].as_i64().unwrap();
    assert_eq!([commission, overpaid, overdraft], [278 + 152, 98, 2500]);
    let paid: i64 = first_batch.values().chain(second_batch.values()).sum();
    assert_eq!(23_500 + 2000 + overdraft + overpaid, paid + commission);
}
