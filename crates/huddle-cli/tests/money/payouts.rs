//! `payout`, the files without secrets, and the lookup of a ticket.

use crate::common::CommandOutput;
use crate::operator_files::{Festival, get_error_message};

impl Festival {
    async fn run_payout(&self, options: &str) -> CommandOutput {
        let files = "--tickets tickets.csv --vendors vendors.csv --journal payouts";
        self.operator
            .run_command(format!("payout statements --issuer {} {files} {options}", self.operator.issuer))
            .await
    }

    /// Replaces both issued files with copies that hold no secret.
    async fn redact_files(&self) {
        for name in ["tickets", "vendors"] {
            self.operator.run_text(format!("issuer redact --{name} {name}.csv --output listed.csv")).await;
            std::fs::rename(self.operator.get_path("listed.csv"), self.operator.get_path(&format!("{name}.csv")))
                .unwrap();
        }
    }

    fn assert_no_secret(&self, name: &str) {
        let text = std::fs::read_to_string(self.operator.get_path(name)).unwrap();
        assert!(
            !["huddle-ticket:", "huddle-replacement:", "huddle-vendor:"].iter().any(|each| text.contains(each)),
            "{text}"
        );
    }
}

#[tokio::test]
async fn batches_pay_each_sale_once_with_the_inputs_columns_and_no_secret() {
    let festival = Festival::start().await;
    let operator = &festival.operator;
    festival.redact_files().await;
    let customer = festival.serve_new_customer("Ada", &festival.ticket["ticket"], "40").await;
    festival.save_statement("Bar").await;
    get_error_message(festival.run_payout("--json").await, "invalid_journal");
    let first = festival.run_payout("--new-journal --commission 2,5 --json").await.expect_json(0);
    let repeated = festival.run_payout("--json").await.expect_json(0);
    assert_eq!((&repeated["id"], &repeated["is_new"]), (&first["id"], &false.into()));
    let rows = operator.read_csv("payouts/batch-1.csv");
    assert_eq!(
        (rows.len(), ["pay", "commission", "iban"].map(|name| &*rows[0][name])),
        (1, ["39.00", "1.00", "DE02 1203"])
    );

    customer.run_line(festival.format_purchase("20").await).await;
    let final_options = format!("--final {}", operator.challenge_option);
    assert!(festival.run_payout(&final_options).await.expect_text(3).contains("No batch is written"));
    festival.close_stall("Bar").await;
    assert!(festival.run_payout(&final_options).await.expect_text(0).contains("pays 59.50 EUR"));
    let rows = operator.read_csv("payouts/batch-2.csv");
    let cells = Vec::from_iter(rows.iter().map(|row| ["kind", "pay", "iban", "order"].map(|name| &*row[name])));
    assert_eq!(cells, [["vendor", "19.50", "DE02 1203", ""], ["ticket", "40.00", "", "0042"]]);

    festival.run_settle("--output out").await.expect_text(0);
    assert_eq!(operator.read_csv("out/payouts.csv")[0]["iban"], "DE02 1203");
    assert_eq!(operator.read_csv("out/tickets.csv")[0]["order"], "0042");
    let line = format!("issuer lookup {} --statements statements --json", festival.ticket["ticket_key"]);
    let uses = operator.run_command(line).await.expect_json(0);
    assert_eq!([&uses[0]["amount"], &uses[1]["amount"]], [4000, 2000]);
    let lead_ms = uses[1]["paid_before_ms"].as_i64().unwrap() - jiff::Timestamp::now().as_millisecond();
    assert!((-60_000..=61_000).contains(&lead_ms), "{uses}");
}

#[tokio::test]
async fn damaged_journal_and_omitted_statement_are_refused() {
    let festival = Festival::start().await;
    let operator = &festival.operator;
    festival.save_statement("early").await;
    festival.serve_new_customer("Ada", &festival.ticket["ticket"], "40").await;
    festival.save_statement("Bar").await;
    festival.run_payout("--new-journal").await.expect_text(0);
    let content = std::fs::read_to_string(operator.get_path("payouts/batch-1.json")).unwrap();
    operator.write_file("payouts/batch-1.json", content.replace("\"owed\":4000", "\"owed\":3000"));
    get_error_message(festival.run_payout("--json").await, "invalid_journal");
    std::fs::remove_file(operator.get_path("payouts/batch-1.json")).unwrap();
    get_error_message(festival.run_payout("--json --new-journal").await, "invalid_journal");

    operator.write_file("payouts/batch-1.json", content);
    std::fs::remove_file(operator.get_path("statements/Bar.json")).unwrap();
    assert!(get_error_message(festival.run_payout("--json").await, "invalid_argument").contains("earlier statements"));
    assert_eq!(operator.get_path("payouts").read_dir().unwrap().count(), 2);
}

#[tokio::test]
async fn vendors_own_commission_overrides_the_default_and_two_bank_accounts_are_refused() {
    let festival = Festival::start().await;
    festival.serve_new_customer("Ada", &festival.ticket["ticket"], "40").await;
    festival.save_statement("Bar").await;
    let vendor = &festival.vendor["vendor"];
    for rows in [format!("{vendor},ten,A"), format!("{vendor},10,A\n{vendor},10,B")] {
        festival.operator.write_file("vendors.csv", format!("vendor,commission_percent,iban\n{rows}"));
        get_error_message(festival.run_payout("--new-journal --json").await, "invalid_csv");
    }
    festival.operator.write_file("vendors.csv", format!("vendor,Commission\n{vendor},10"));
    get_error_message(festival.run_payout("--new-journal --json").await, "invalid_csv");
    festival.operator.write_file("vendors.csv", format!("vendor;Commission (%)\n{vendor};10 %"));
    assert_eq!(
        festival.run_payout("--new-journal --commission 1 --json").await.expect_json(0)["lines"][0]["pay"],
        3600
    );
}

#[tokio::test]
async fn reissue_adds_no_secret_to_a_file_without_any() {
    let festival = Festival::start().await;
    let ticket = &festival.ticket["ticket"];
    festival.operator.write_file("tickets.csv", format!("link,ticket\nhttps://example.org/#{ticket},{ticket}\n"));
    festival.redact_files().await;
    festival.till.run_line(format!("ticket block {}", festival.issue_block("").await)).await;
    festival.close_stall("Bar").await;
    assert_eq!(festival.run_reissue("").await.expect_json(0)["amount"], 10_000);
    ["tickets.csv", "vendors.csv"].into_iter().for_each(|name| festival.assert_no_secret(name));
    let totals = festival.run_settle("--json").await.expect_json(0)["currencies"][0]["totals"]["tickets"].take();
    assert_eq!([&totals["reissued"], &totals["leftover"]], [10_000, 10_000]);
}

/// Bug 1470.
#[tokio::test]
async fn vendors_own_commission_outlasts_its_column() {
    let festival = Festival::start().await;
    let customer = festival.serve_new_customer("Ada", &festival.ticket["ticket"], "40").await;
    festival.save_statement("Bar").await;
    let vendor = &festival.vendor["vendor"];
    festival.operator.write_file("vendors.csv", format!("vendor,commission_percent\n{vendor},10"));
    festival.run_payout("--new-journal").await.expect_text(0);
    festival.operator.write_file("vendors.csv", format!("vendor\n{vendor}"));
    assert_eq!(festival.run_payout("--json").await.expect_json(0)["is_new"], false);
    customer.run_line(festival.format_purchase("20").await).await;
    festival.save_statement("Bar").await;
    assert_eq!(festival.run_payout("--json").await.expect_json(0)["lines"][0]["pay"], 1800);
}

/// Bug 1661: the notice read `OVERPAID ""`.
#[tokio::test]
async fn overpaid_ticket_is_named_by_its_kind_and_key() {
    let festival = Festival::start().await;
    let (operator, key) = (&festival.operator, &festival.ticket["ticket_key"]);
    let customer = festival.serve_new_customer("Ada", &festival.ticket["ticket"], "40").await;
    festival.save_statement("Bar").await;
    let group_id = festival.till.run_line("status").await["group_id"].take();
    let options = format!("--final --lost-stall {} {}", group_id.as_str().unwrap(), operator.challenge_option);
    festival.run_payout(&format!("--new-journal {options}")).await.expect_text(0);
    customer.run_line(festival.format_purchase("20").await).await;
    festival.close_stall("Bar").await;
    let text = festival.run_payout(&options).await.expect_text(0);
    assert!(text.contains(&format!("OVERPAID ticket {key} by 20.00 EUR")), "{text}");
}
