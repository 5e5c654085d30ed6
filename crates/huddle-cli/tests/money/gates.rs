//! Gate sales from pre-signed batches.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::operator_files::{Festival, get_error_message, get_totals};
use crate::support::Operator;

const FILES: &str = "--batch ann.csv --journal journal.csv --json";

async fn issue_batch(operator: &Operator, denominations: &str) {
    operator
        .run_text(format!(
            "issuer batch {denominations} --cashier Ann --key issuer.key --output ann.csv --journal journal.csv"
        ))
        .await;
}

/// Each step sells, repeats an earlier sale, or runs two sales at once.
#[tokio::test]
async fn batch_value_equals_sold_plus_unsold_and_no_ticket_is_sold_twice() {
    for seed in 0..4 {
        let (operator, mut rng) = (Operator::create().await, StdRng::seed_from_u64(seed));
        issue_batch(&operator, "6x20 3x7,50").await;
        let (mut sales, mut ids) = (BTreeMap::new(), BTreeSet::new());
        for _ in 0..10 {
            let lines = [(); 2].map(|()| {
                let id = rng.random_range(0..14);
                ids.insert(id);
                (id, format!("gate sell {} --id {id} {FILES}", if id % 2 == 0 { "20" } else { "7.50" }))
            });
            let outputs = tokio::join!(operator.run_command(&lines[0].1), operator.run_command(&lines[1].1));
            for ((id, _), output) in
                lines.iter().zip([outputs.0, outputs.1]).filter(|(_, output)| output.exit_code == 0)
            {
                let sale = output.expect_json(0);
                let sold = (sale["ticket_key"].to_string(), sale["amount"].as_i64().unwrap());
                assert_eq!(*sales.entry(*id).or_insert(sold.clone()), sold, "seed {seed}");
            }
            let amounts_by_key = BTreeMap::from_iter(sales.values().cloned());
            let (report, sold) = (
                operator.run_command(format!("gate report {FILES}")).await.expect_json(0),
                amounts_by_key.values().sum::<i64>(),
            );
            assert_eq!(amounts_by_key.len(), sales.len(), "seed {seed}");
            assert_eq!([&report["sold"], &report["unsold"]], [sold, 14_250 - sold], "seed {seed}");
        }
        let odd_count = ids.iter().filter(|&id| id % 2 == 1).count();
        assert_eq!(sales.len(), (ids.len() - odd_count).min(6) + odd_count.min(3), "seed {seed}");
    }
}

#[tokio::test]
async fn old_or_missing_journal_sells_nothing_and_the_drawer_is_compared() {
    let operator = Operator::create().await;
    issue_batch(&operator, "3x20").await;
    let read_text = |name| std::fs::read_to_string(operator.get_path(name)).unwrap();
    let empty_journal = read_text("journal.csv");
    let sell_ticket = async |options: &str| operator.run_command(format!("gate sell {options} {FILES}")).await;
    let first = sell_ticket("20 --id a").await.expect_json(0);
    get_error_message(sell_ticket("50 --id a").await, "submission_id_conflict");
    get_error_message(sell_ticket("50").await, "sold_out");
    sell_ticket("20").await.expect_json(0);
    assert!(
        !read_text("journal.csv").contains("huddle-ticket:")
            && !read_text("ann.csv").contains(first["ticket"].as_str().unwrap())
    );
    operator.run_command(format!("gate report {FILES} --drawer 40")).await.expect_json(0);
    assert_eq!(
        operator.run_command(format!("gate report {FILES} --drawer 39,99")).await.expect_json(3)["difference"],
        -1
    );

    operator.write_file("journal.csv", empty_journal);
    get_error_message(sell_ticket("20").await, "invalid_journal");
    std::fs::remove_file(operator.get_path("journal.csv")).unwrap();
    sell_ticket("20").await.expect_json(1);
}

#[tokio::test]
async fn ticket_that_a_cashier_spends_without_a_sale_is_flagged() {
    let festival = Festival::start().await;
    let operator = &festival.operator;
    issue_batch(operator, "3x20").await;
    let stolen = operator.read_csv("ann.csv").remove(2);
    let sold = operator.run_command(format!("gate sell 20 {FILES}")).await.expect_json(0);
    festival.serve_new_customer("Ada", sold["ticket"].as_str().unwrap(), "5").await;
    festival.serve_new_customer("Ann", &stolen["ticket"], "7").await;
    festival.close_stall("Bar").await;
    let report = festival.run_settle("--tickets journal.csv --json --output out").await.expect_json(3);
    assert_eq!(get_totals(&report), [1200, 1300, 10_000 + 1500]);
    let rows = operator.read_csv("out/tickets.csv");
    assert_eq!(
        Vec::from_iter(rows.iter().filter(|row| row["hold"] == "unlisted").map(|row| &row["ticket_key"])),
        [&stolen["ticket_key"]]
    );
    assert_eq!(rows.iter().filter(|row| row["cashier"] == "Ann").count(), 1);
}

/// Bug 1471.
#[tokio::test]
async fn journal_that_lacks_the_latest_sale_blocks_and_reports_nothing() {
    let operator = Operator::create().await;
    issue_batch(&operator, "3x20").await;
    let old_journal = std::fs::read(operator.get_path("journal.csv")).unwrap();
    operator.run_text(format!("gate sell 20 {FILES}")).await;
    operator.run_text("issuer redact --tickets ann.csv --output listed.csv").await;
    operator.write_file("journal.csv", old_journal);
    for batch in ["ann.csv", "listed.csv"] {
        for command in ["gate report --batch", "issuer block-list --key issuer.key --output blocks.bin --add-unsold"] {
            let output = operator.run_command(format!("{command} {batch} --journal journal.csv --json")).await;
            get_error_message(output, "invalid_journal");
        }
    }
    assert!(!operator.get_path("huddle-decisions.csv").exists());
}

/// Bug 1472.
#[tokio::test]
async fn batch_is_refused_as_a_file_of_sold_tickets() {
    let festival = Festival::start().await;
    issue_batch(&festival.operator, "3x20").await;
    festival.operator.run_text("issuer redact --tickets ann.csv --output listed.csv").await;
    festival.close_stall("Bar").await;
    for batch in ["ann.csv", "listed.csv"] {
        let output = festival.run_settle(&format!("--tickets {batch} --json")).await;
        assert!(get_error_message(output, "invalid_csv").contains("pass its journal"));
    }
}

const BLOCK_UNSOLD: &str =
    "issuer block-list --key issuer.key --output blocks.bin --journal journal.csv --json --add-unsold";

/// Bug 1660.
#[tokio::test]
async fn gate_sells_no_ticket_that_was_blocked_as_unsold() {
    let operator = Operator::create().await;
    issue_batch(&operator, "3x20").await;
    let sell_ticket = async |options: &str| operator.run_command(format!("gate sell 20 {options} {FILES}")).await;
    let sale = sell_ticket("--id first").await.expect_json(0);
    for _ in 0..2 {
        operator.run_command(format!("gate close {FILES} --drawer 20")).await.expect_json(0);
        assert_eq!(operator.run_command(format!("{BLOCK_UNSOLD} ann.csv")).await.expect_json(0)["block_count"], 2);
        assert_eq!(sell_ticket("--id first").await.expect_json(0)["ticket"], sale["ticket"]);
        assert!(get_error_message(sell_ticket("").await, "sold_out").contains("is closed"));
    }
    let report = operator.run_command(format!("gate report {FILES} --drawer 20")).await.expect_json(0);
    assert_eq!([&report["sold"], &report["unsold"]], [2000, 4000]);
}

/// Bugs 1471 and 1811.
#[tokio::test]
async fn batch_and_journal_that_were_copied_before_a_sale_block_no_sold_ticket() {
    let operator = Operator::create().await;
    issue_batch(&operator, "3x20").await;
    let read_files = || ["ann.csv", "journal.csv"].map(|name| std::fs::read(operator.get_path(name)).unwrap());
    let restore_files = |[batch, journal]: &[Vec<u8>; 2]| {
        operator.write_file("ann.csv", batch);
        operator.write_file("journal.csv", journal);
    };
    let (mut old_copies, mut sold_keys) = (Vec::new(), Vec::new());
    for _ in 0..2 {
        old_copies.push(read_files());
        sold_keys.push(operator.run_command(format!("gate sell 20 {FILES}")).await.expect_json(0)["ticket_key"].take());
    }
    let latest_files = read_files();
    for old_copy in &old_copies {
        restore_files(old_copy);
        let output = operator.run_command(format!("{BLOCK_UNSOLD} ann.csv")).await;
        assert!(get_error_message(output, "invalid_argument").contains("huddle gate close"));
        let output = operator.run_command(format!("gate close {FILES} --drawer 40")).await;
        assert!(get_error_message(output, "invalid_argument").contains("old copies"));
        assert_eq!(&read_files(), old_copy);
    }
    restore_files(&latest_files);
    operator.run_command(format!("gate close {FILES} --drawer 40")).await.expect_json(0);
    let closed_files = read_files();
    restore_files(&[closed_files[0].clone(), old_copies[1][1].clone()]);
    get_error_message(operator.run_command(format!("{BLOCK_UNSOLD} ann.csv")).await, "invalid_journal");
    assert!(!operator.get_path("huddle-decisions.csv").exists() && !operator.get_path("blocks.bin").exists());

    restore_files(&closed_files);
    operator.run_text("issuer redact --tickets ann.csv --output copy.csv").await;
    assert_eq!(operator.run_command(format!("{BLOCK_UNSOLD} copy.csv")).await.expect_json(0)["block_count"], 1);
    assert!(operator.read_csv("huddle-decisions.csv").iter().all(|row| sold_keys.iter().all(|key| *key != row["id"])));
    get_error_message(operator.run_command(format!("gate sell 20 {FILES}")).await, "sold_out");
}

/// Bug 1811.
#[tokio::test]
async fn batch_without_a_sale_is_closed_only_if_it_is_confirmed_as_never_used() {
    let operator = Operator::create().await;
    issue_batch(&operator, "3x20").await;
    let line = format!("gate close {FILES} --drawer 0");
    assert!(get_error_message(operator.run_command(&line).await, "invalid_argument").contains("--never-used"));
    get_error_message(operator.run_command(format!("{BLOCK_UNSOLD} ann.csv")).await, "invalid_argument");
    assert_eq!(operator.run_command(format!("{line} --never-used")).await.expect_json(0)["unsold_count"], 3);
}

#[tokio::test]
#[should_panic(expected = "bug 1811")]
async fn copy_that_is_closed_with_its_own_sales_blocks_no_later_sale() {
    let operator = Operator::create().await;
    issue_batch(&operator, "3x20").await;
    operator.run_command(format!("gate sell 20 {FILES}")).await.expect_json(0);
    for name in ["ann.csv", "journal.csv"] {
        std::fs::copy(operator.get_path(name), operator.get_path(&format!("gate-{name}"))).unwrap();
    }
    let sale = operator.run_command("gate sell 20 --batch gate-ann.csv --journal gate-journal.csv --json").await;
    let key = sale.expect_json(0)["ticket_key"].take();
    operator.run_command(format!("gate close {FILES} --drawer 20")).await.expect_json(0);
    operator.run_command(format!("{BLOCK_UNSOLD} ann.csv")).await.expect_json(0);
    assert!(operator.read_csv("huddle-decisions.csv").iter().all(|row| key != row["id"]), "bug 1811");
}

#[tokio::test]
#[should_panic(expected = "bug 1660")]
async fn gate_sells_no_ticket_that_was_blocked_by_its_key() {
    let (operator, gate) = (Operator::create().await, Operator::create().await);
    issue_batch(&operator, "1x20").await;
    for name in ["ann.csv", "journal.csv"] {
        std::fs::copy(operator.get_path(name), gate.get_path(name)).unwrap();
    }
    let key = operator.read_csv("ann.csv")[0]["ticket_key"].clone();
    operator.run_text(format!("issuer block {key} --key issuer.key")).await;
    assert_ne!(gate.run_command(format!("gate sell 20 {FILES}")).await.exit_code, 0, "bug 1660");
}
