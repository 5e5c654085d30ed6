//! The operator's lists are verified, and each of their rows is accounted for.

use huddle_types::ListedTicket;

use super::*;
use crate::operator_files::get_error_message;

/// Bug 2201.
#[tokio::test]
async fn altered_ticket_or_revocation_is_neither_paid_nor_reissued() {
    let event = Event::create().await;
    event.close_listed_stall();
    let [genuine, other] =
        [0, 1].map(|index| ListedTicket { ticket: event.issue_ticket(index).ticket, revocation: None });
    let mut altered = genuine.clone();
    altered.ticket.value *= 100;
    let self_signed = TicketRevocation::sign(other.ticket.key, &derive_key(FOUNDER));
    let misattributed = TicketRevocation { issuer: genuine.ticket.issuer, ..self_signed.clone() };
    let replacements =
        [self_signed, misattributed].map(|each| ListedTicket { revocation: Some(each), ..genuine.clone() });
    for forged in replacements.iter().chain([&altered]) {
        // The forged row is in the second batch of signatures.
        event.write_list("tickets.csv", "ticket", std::iter::repeat_n(&other, 300).chain([forged]));
        for output in [event.run_final_payout("--json").await, event.run_reissue("--accept-stale").await] {
            let message = get_error_message(output, "invalid_csv");
            assert!(message.contains("row 302") && message.contains("does not verify"), "{message}");
        }
    }
}

/// Bugs 2208 and 2651.
#[tokio::test]
async fn unused_top_up_is_paid_back_in_its_own_currency_whatever_its_group() {
    let event = Event::create().await;
    event.close_listed_stall();
    let (mut campsite, lost_stall) = (event.found_stall(1, true), event.open_stall("Tacos", 2));
    event.close_stall("campsite", &mut campsite);
    let payees = [7, 8, 9].map(AccountId);
    let top_ups = [
        event.issue_top_up(&campsite, payees[0], 2000),
        event.issue_top_up(&lost_stall, payees[1], 700),
        event
            .issue_top_up(&event.open_stall("Tacos", 0), payees[2], 300)
            .with_currency(Currency::from_code("USD", None).unwrap()),
    ];
    event.write_list("top-ups.csv", "top_up", &top_ups);
    let lost_id = lost_stall.ledger.group();
    let text = event.run_final_payout("--top-ups top-ups.csv").await.expect_text(3);
    assert!(
        text.contains(&format!("({lost_id}): no valid statement")) && text.contains("RESERVED: 7.00 EUR"),
        "{text}"
    );
    event.run_final_payout(&format!("--top-ups top-ups.csv --lost-stall {lost_id}")).await.expect_text(0);
    assert_eq!(payees.map(|id| event.sum_payments(get_key(id))), [2000, 700, 300]);
    assert_eq!(event.sum_rows(|row| row["currency"] == "USD"), 300);
}

/// Bug 2210.
#[tokio::test]
async fn each_stall_of_one_founder_has_its_own_rate_and_columns() {
    let event = Event::create().await;
    let rows = [(0, 10), (1, 30)].map(|(index, rate)| {
        let mut stall = event.found_stall(index.into(), false);
        stall.sell(&event.get_source(index), 0..4000);
        event.close_stall(&format!("stall-{index}"), &mut stall);
        format!("{},{rate},account-{index}", stall.ledger.group())
    });
    event.write_list("stalls.csv", "group,commission_percent,iban", rows);
    event.run_payout("--stalls stalls.csv").await.expect_text(0);
    assert_eq!(["account-0", "account-1"].map(|iban| event.sum_rows(|row| row["iban"] == iban)), [3600, 2800]);
}

/// Bug 2211.
#[tokio::test]
async fn rate_of_a_vendor_without_sales_is_recorded() {
    let (event, tacos) = (Event::create().await, "Tacos");
    event.save_answer("tacos", &mut event.open_stall(tacos, 0), FOUNDER);
    event.write_list("vendors.csv", "vendor,commission_percent", [format!("{},20", event.issue_vendor(tacos))]);
    event.run_payout("--commission 2").await.expect_text(0);
    event.write_list("vendors.csv", "vendor", [event.issue_vendor(tacos)]);
    event.close_listed_stall();
    event.run_payout("").await.expect_text(0);
    assert_eq!(event.sum_payments(event.issue_vendor(tacos).get_key()), 800);
}

/// Bug 2234.
#[tokio::test]
async fn nightly_payout_reads_the_recorded_decisions() {
    let event = Event::create().await;
    let mut stall = event.open_stall("Tacos", 0);
    stall.sell(&event.get_source(0), 0..1000);
    event.block_ticket(&mut stall, 0);
    event.save_answer("tacos", &mut stall, FOUNDER);
    event.operator.run_text(format!("issuer block {} --key issuer.key", event.get_ticket_key(0))).await;
    assert!(event.run_payout("").await.expect_text(0).contains("BLOCKED by your decision"));
}

/// Bug 2646.
#[tokio::test]
async fn reissue_records_its_block_whenever_it_prints_it() {
    for (options, exit_code) in [("", 1), ("--accept-stale", 0)] {
        let event = Event::create().await;
        event.close_listed_stall();
        assert!(event.run_reissue(options).await.expect_text(exit_code).contains("huddle-block:"));
        let output = event.operator.run_command("issuer block-list --key issuer.key --output blocks.bin --json").await;
        assert_eq!(output.expect_json(0)["block_count"], 1);
    }
}

#[tokio::test]
async fn replacement_in_a_file_without_secrets_can_be_printed_again() {
    let event = Event::create().await;
    event.write_list(
        "tickets.csv",
        "ticket",
        [ListedTicket { ticket: event.issue_ticket(0).ticket, revocation: None }],
    );
    event.close_listed_stall();
    get_error_message(event.run_reissue("--reprint").await, "invalid_argument");
    let replacement = event.run_reissue("--accept-stale").await.expect_json(0);
    assert!(get_error_message(event.run_reissue("--accept-stale").await, "invalid_argument").contains("--reprint"));
    assert_eq!(event.run_reissue("--reprint").await.expect_json(0)["ticket"], replacement["ticket"]);
    assert_eq!(event.operator.read_csv("tickets.csv").len(), 2);
}

/// Bug 2232.
#[tokio::test]
async fn sales_index_is_not_decoded_beyond_its_certified_length() {
    let event = Event::create().await;
    let mut stall = event.open_stall("Tacos", 0);
    let statement = stall.export_sales_statement(..);
    let mut file: serde_json::Value = event.build_answer(&stall, statement, FOUNDER).parse().unwrap();
    // Two refunds, and then bytes that do not decode.
    file["proof"]["statement"]["sales"] = serde_json::json!({ "entries": "AQAAAQAA////", "requests": "" });
    event.save_file("padded", file.to_string());
    assert!(event.run_with_files("settle", "").await.expect_text(3).contains("exceeds its certified length"));
}

/// Bug 2648.
#[tokio::test]
async fn lookup_lists_a_sale_whose_signed_request_is_missing() {
    let event = Event::create().await;
    let mut stall = event.open_stall("Tacos", 0);
    stall.sell(&event.get_source(0), 0..3000);
    let statement = stall.export_sales_statement(..0);
    event.save_file("staff", event.build_answer(&stall, statement, FOUNDER));
    let line = format!("issuer lookup {} --statements statements", event.get_ticket_key(0));
    assert!(event.operator.run_text(line).await.contains("30.00 EUR"));
}

/// Bug 2649. The request omits its ticket's value, as each after the first does.
#[tokio::test]
async fn receipt_that_staff_save_settles_its_sale() {
    let event = Event::create().await;
    let (mut stall, source) = (event.open_stall("Tacos", 0), event.get_source(0));
    stall.sell(&source, 0..100);
    let position = stall.log.len() as u64;
    stall.carry_sale(&stall.ledger.abridge_request(&stall.sign_sale(&source, 100..3100)));
    let statement = stall.export_sales_statement(..0);
    let proof = stall.build_proof(position, stall.ledger.get_checkpointed_length()).unwrap();
    let receipt =
        huddle_ledger::Receipt::from_checkpoint(statement, (position, stall.log[position as usize].clone(), proof));
    event.save_file("receipt", Proof::Receipt(Box::new(receipt.unwrap())).to_json());
    let report = event.run_with_files("settle", "--tickets tickets.csv --json").await.expect_json(3);
    assert_eq!(crate::operator_files::get_totals(&report), [3000, 100, 6900]);
}

/// Bug 2816.
#[tokio::test]
async fn rate_in_the_row_of_a_vendors_stall_applies_unless_the_vendor_has_another() {
    let event = Event::create().await;
    event.close_listed_stall();
    let (vendor, id) = (event.issue_vendor("Tacos"), *event.open_stall("Tacos", 0).ledger.group());
    event.write_list("stalls.csv", "group,commission_percent", [format!("{id},30")]);
    event.write_list("vendors.csv", "vendor,commission_percent", [format!("{vendor},5")]);
    get_error_message(event.run_payout("--stalls stalls.csv --json").await, "invalid_csv");
    event.write_list("vendors.csv", "vendor,iban", [format!("{vendor},DE1")]);
    event.run_payout("--stalls stalls.csv --commission 2").await.expect_text(0);
    assert_eq!(event.sum_payments(vendor.get_key()), 700);
}
