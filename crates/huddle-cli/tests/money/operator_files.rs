//! `settle` and `reissue` trust no unlisted or blocked ticket, no stale statement and no absent stall unasked.

use serde_json::Value;

use crate::common::{CommandOutput, Network, Phone};
use crate::support::{CsvRow, Operator, start_customer};

/// An operator that has listed one ticket of 100.00 and the vendor "Bar", whose till has opened a stall.
pub struct Festival {
    pub operator: Operator,
    pub network: Network,
    pub ticket: CsvRow,
    pub vendor: CsvRow,
    pub till: Phone,
}

impl Festival {
    pub async fn start() -> Self {
        let (operator, network) = (Operator::create().await, Network::start().await);
        operator.write_file("orders.csv", "order,amount\n0042,100\n");
        operator.write_file("applications.csv", "name,IBAN\nBar,DE02 1203\n");
        operator.run_text("issuer ticket --csv orders.csv --output tickets.csv --key issuer.key").await;
        operator.run_text("issuer vendor --csv applications.csv --output vendors.csv --key issuer.key").await;
        std::fs::create_dir(operator.get_path("statements")).unwrap();
        let [ticket, vendor] = ["tickets.csv", "vendors.csv"].map(|name| operator.read_csv(name).remove(0));
        let festival = Self { till: network.start_phone("Till").await, operator, network, ticket, vendor };
        festival.open_stall().await;
        festival
    }

    pub async fn open_stall(&self) -> String {
        let status = self.till.run_line(format!("stall open {}", self.vendor["vendor"])).await;
        status["group_id"].as_str().unwrap().to_owned()
    }

    pub async fn format_purchase(&self, amount: &str) -> String {
        format!("buy {} {amount}", self.till.run_text(&["invite", "--stall"]).await)
    }

    pub async fn serve_new_customer(&self, name: &'static str, ticket: &str, amount: &str) -> Phone {
        let customer = start_customer(&self.network, name, ticket).await;
        customer.run_line(self.format_purchase(amount).await).await;
        customer
    }

    pub async fn save_statement(&self, name: &str) {
        self.save_answer(&self.till, name, &self.operator.challenge_option).await;
    }

    pub async fn save_answer(&self, staff: &Phone, name: &str, options: &str) {
        let path = self.operator.get_path(&format!("statements/{name}.json"));
        staff.run_line(format!("statement {options} --output {}", path.display())).await;
    }

    pub async fn close_stall(&self, name: &str) {
        self.till.run_line("dissolve").await;
        self.save_statement(name).await;
    }

    /// Settles an event that ended before every statement was saved.
    pub async fn run_settle(&self, options: &str) -> CommandOutput {
        self.run_plain_settle(&format!("{} {options}", self.operator.challenge_option)).await
    }

    pub async fn run_plain_settle(&self, options: &str) -> CommandOutput {
        let terms = format!("--issuer {} --tickets tickets.csv --vendors vendors.csv", self.operator.issuer);
        self.operator.run_command(format!("settle statements {terms} {options}")).await
    }

    pub async fn run_reissue(&self, options: &str) -> CommandOutput {
        let files = "--key issuer.key --tickets tickets.csv --vendors vendors.csv --statements statements";
        self.operator
            .run_command(format!("issuer reissue {} {files} --json {options}", self.ticket["ticket_key"]))
            .await
    }

    pub async fn issue_block(&self, options: &str) -> String {
        self.operator.run_text(format!("issuer block {} --key issuer.key {options}", self.ticket["ticket_key"])).await
    }
}

/// Returns the totals `owed`, `reserved` and `leftover`.
pub fn get_totals(report: &Value) -> [i64; 3] {
    let totals = &report["currencies"][0]["totals"];
    [&totals["owed"], &totals["tickets"]["reserved"], &totals["tickets"]["leftover"]].map(|each| each.as_i64().unwrap())
}

pub fn get_error_message(output: CommandOutput, expected_code: &str) -> String {
    let error = output.expect_json(1)["error"].take();
    assert_eq!(error["code"], expected_code, "{error}");
    error["message"].as_str().unwrap().to_owned()
}

/// Bug 801.
#[tokio::test]
async fn unlisted_ticket_is_named_and_its_leftover_is_reserved() {
    let festival = Festival::start().await;
    let ticket = festival.operator.run_text("issuer ticket 1000000 --key issuer.key").await;
    festival.serve_new_customer("Ada", &ticket, "20").await;
    festival.close_stall("Bar").await;
    assert_eq!(get_totals(&festival.run_settle("--json").await.expect_json(3)), [2000, 99_998_000, 10_000]);
    assert!(festival.run_settle("--output out").await.expect_text(3).contains("UNLISTED"));
    assert_eq!(festival.operator.read_csv("out/tickets.csv").iter().filter(|row| row["hold"] == "unlisted").count(), 1);

    festival.operator.write_file("single.csv", format!("ticket\n{ticket}\n"));
    let report = festival.run_settle("--tickets single.csv --json").await.expect_json(0);
    assert_eq!(get_totals(&report), [2000, 0, 100_008_000]);
}

/// Bug 802.
#[tokio::test]
async fn reissue_waits_for_the_block_so_that_a_ticket_costs_at_most_its_value() {
    let festival = Festival::start().await;
    festival.save_statement("Bar").await;
    let lost = festival.serve_new_customer("Lost", &festival.ticket["ticket"], "60").await;
    let message = get_error_message(festival.run_reissue("").await, "stale_statement");
    let block = festival.issue_block("").await;
    assert!(["NOT CLOSED \"Bar\"", " ago", &block].iter().all(|text| message.contains(text)), "{message}");
    assert_eq!(festival.operator.read_csv("tickets.csv").len(), 1);

    festival.till.run_line(format!("ticket block {block}")).await;
    festival.save_statement("Bar").await;
    let replacement = festival.run_reissue("").await.expect_json(0);
    assert_eq!((&replacement["amount"], &replacement["stale_sources"]), (&4000.into(), &Value::Array(Vec::new())));
    assert_eq!(lost.expect_rejection(festival.format_purchase("1").await).await, "ticket_blocked");

    // The device that holds the blocked ticket can spend the replacement too.
    lost.run_json(&["ticket", "add", replacement["ticket"].as_str().unwrap()]).await;
    let selection = format!("--ticket {}", replacement["ticket_key"].as_str().unwrap());
    for amount in ["5".to_owned(), format!("35 {selection}")] {
        lost.run_line(festival.format_purchase(&amount).await).await;
    }
    lost.expect_rejection(festival.format_purchase("0.01").await).await;
    festival.close_stall("Bar").await;
    assert_eq!(get_totals(&festival.run_settle("--json").await.expect_json(0)), [10_000, 0, 0]);
}

/// Bug 802.
#[tokio::test]
async fn reissue_refuses_a_closing_statement_without_the_block() {
    let festival = Festival::start().await;
    festival.close_stall("day1").await;
    festival.open_stall().await;
    let lost = festival.serve_new_customer("Lost", &festival.ticket["ticket"], "60").await;
    assert!(get_error_message(festival.run_reissue("").await, "stale_statement").contains("STALE \"Bar\""));
    festival.close_stall("day2").await;
    get_error_message(festival.run_reissue("").await, "stale_statement");
    festival.till.run_line(format!("ticket block {}", festival.issue_block("").await)).await;
    festival.save_statement("day2").await;
    assert_eq!(festival.run_reissue("").await.expect_json(0)["amount"], 4000);

    festival.open_stall().await;
    assert_eq!(lost.expect_rejection(festival.format_purchase("1").await).await, "ticket_blocked");
}

/// Bug 971.
#[tokio::test]
async fn export_by_a_fast_clock_does_not_make_the_leftovers_final() {
    let festival = Festival::start().await;
    festival.till.run_line("dissolve").await;
    festival.till.process.client().set_clock_offset(24 * 3_600_000).await.unwrap();
    festival.save_answer(&festival.till, "day1", "").await;
    let report = festival.run_settle("--json").await.expect_json(3);
    assert_eq!(report["are_leftovers_final"], false);
}

#[tokio::test]
async fn accepted_stale_statement_is_listed_and_settlement_names_its_stall() {
    let festival = Festival::start().await;
    festival.save_statement("Bar").await;
    let replacement = festival.run_reissue("--accept-stale").await.expect_json(0);
    let group_id = festival.open_stall().await;
    assert_eq!(replacement["stale_sources"][0]["stall"], group_id);
    let text = festival.run_settle("").await.expect_text(3);
    assert!(text.contains(&format!("NOT CLOSED \"Bar\" ({group_id})")) && text.contains(" ago"), "{text}");
}

/// Bug 803.
#[tokio::test]
async fn leftovers_are_provisional_until_each_vendor_has_exported_after_the_event() {
    let festival = Festival::start().await;
    let customer = festival.serve_new_customer("Ada", &festival.ticket["ticket"], "10").await;
    festival.close_stall("day1").await;
    festival.open_stall().await;
    customer.run_line(festival.format_purchase("70").await).await;
    let option = festival.operator.create_challenge_option().await;
    assert!(festival.run_plain_settle("--output interim").await.expect_text(3).contains("PROVISIONAL"));
    assert_eq!(festival.operator.read_csv("interim/tickets.csv")[0]["leftover_state"], "provisional");
    assert!(festival.run_plain_settle(&option).await.expect_text(3).contains("STALE \"Bar\""));

    festival.till.run_line("dissolve").await;
    festival.save_answer(&festival.till, "day2", &option).await;
    let report = festival.run_plain_settle(&format!("{option} --json --output final")).await.expect_json(0);
    assert_eq!((get_totals(&report), &report["are_leftovers_final"]), ([8000, 0, 2000], &true.into()));
    assert_eq!(festival.operator.read_csv("final/tickets.csv")[0]["leftover_state"], "final");
    assert!(festival.run_plain_settle(&option[..option.len() - 1]).await.stderr.contains("truncated"));
}

/// Bug 804.
#[tokio::test]
async fn blocked_ticket_is_marked_and_has_no_leftover() {
    let festival = Festival::start().await;
    let block = festival.issue_block("--decisions other.csv").await;
    festival.till.run_line(format!("ticket block {block}")).await;
    festival.close_stall("Bar").await;
    assert_eq!(get_totals(&festival.run_settle("--json").await.expect_json(3)), [0, 10_000, 0]);
    assert_eq!(get_totals(&festival.run_settle("--json --decisions other.csv").await.expect_json(0)), [0, 10_000, 0]);
    festival.run_settle("--decisions absent.csv").await.expect_text(1);
}

/// Bug 804.
#[tokio::test]
async fn block_that_no_stall_has_entered_holds_until_its_row_is_deleted() {
    let festival = Festival::start().await;
    festival.issue_block("").await;
    festival.close_stall("Bar").await;
    assert!(festival.run_settle("--output out").await.expect_text(0).contains("BLOCKED"));
    let row = festival.operator.read_csv("out/tickets.csv").remove(0);
    assert_eq!(["hold", "reserved", "leftover"].map(|column| &row[column]), ["blocked", "100.00", "0.00"]);

    festival.operator.write_file("huddle-decisions.csv", "decision,id\nblocked,00\n");
    get_error_message(festival.run_settle("--json").await, "invalid_csv");
    festival.operator.write_file("huddle-decisions.csv", "decision,id\n");
    assert_eq!(get_totals(&festival.run_settle("--json").await.expect_json(0)), [0, 0, 10_000]);
}

/// Bug 288.
#[tokio::test]
async fn lost_stall_without_a_file_is_accepted_once_for_all_later_commands() {
    let festival = Festival::start().await;
    let lost_id = festival.open_stall().await;
    festival.till.run_line("dissolve").await;
    festival.open_stall().await;
    festival.till.run_line(format!("ticket block {}", festival.issue_block("--decisions other.csv").await)).await;
    festival.close_stall("day2").await;
    assert!(festival.run_settle("").await.expect_text(3).contains(&lost_id));
    let unknown_option = format!("--lost-stall {}", festival.operator.issuer);
    let message = get_error_message(festival.run_reissue(&unknown_option).await, "invalid_argument");
    assert!(message.contains(&format!("--lost-stall {lost_id}")), "{message}");

    let output = festival.run_reissue(&format!("--lost-stall {lost_id} {unknown_option}")).await;
    assert!(output.stderr.contains("is ignored"), "{output:?}");
    assert_eq!(output.expect_json(0)["amount"], 10_000);
    assert_eq!(
        Vec::from_iter(festival.operator.read_csv("huddle-decisions.csv").iter().map(|row| &row["id"])),
        [&festival.ticket["ticket_key"], &lost_id]
    );
    assert!(festival.run_settle("").await.expect_text(0).contains(&format!("LOST stall {lost_id}")));
}

/// Bug 1810.
#[tokio::test]
async fn standby_of_a_lost_stall_stops_the_settlement_until_it_is_declared_lost() {
    let festival = Festival::start().await;
    let standby = festival.network.start_phone("Sam").await;
    let status = standby.run_line(format!("join {} --name Sam", festival.till.run_text(&["invite"]).await)).await;
    // The sale is final, so a checkpoint covers the earlier join.
    festival.serve_new_customer("Ada", &festival.ticket["ticket"], "10").await;
    festival.save_statement("noon").await;
    let [group_id, key] = ["group_id", "key"].map(|field| status[field].as_str().unwrap());
    let text = festival.run_settle(&format!("--lost-stall {group_id}")).await.expect_text(3);
    assert!(text.contains("device \"Sam\"") && text.contains(&format!("--lost-device {key}")), "{text}");

    let output = festival.run_settle(&format!("--lost-device {}", festival.operator.issuer)).await;
    assert!(output.stderr.contains("is ignored"), "{output:?}");
    output.expect_text(3);
    for options in [&format!("--lost-device {key}"), ""] {
        assert!(festival.run_settle(options).await.expect_text(0).contains(&format!("LOST device {key}")));
    }
}

/// Bug 814.
#[tokio::test]
async fn attribute_files_of_macos_are_skipped_and_a_statement_with_such_a_name_is_not() {
    let festival = Festival::start().await;
    festival.serve_new_customer("Ada", &festival.ticket["ticket"], "10").await;
    festival.close_stall("._Bar").await;
    festival.operator.write_file("statements/._Tacos.json", b"\x00\x05\x16\x07\x00\x02\x00\x00Mac OS X        ");
    assert_eq!(get_totals(&festival.run_settle("--json").await.expect_json(0)), [1000, 0, 9000]);
    assert_eq!(festival.run_reissue("--accept-stale").await.expect_json(0)["amount"], 9000);
}
