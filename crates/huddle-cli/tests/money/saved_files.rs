//! No output replaces a file of another kind, or one with more evidence.

use std::fmt::Write;

use crate::operator_files::{Festival, get_error_message};
use crate::support::Operator;

#[tokio::test]
async fn output_replaces_only_an_empty_file_or_one_of_its_kind() {
    let festival = Festival::start().await;
    let (operator, till) = (&festival.operator, &festival.till);
    festival.serve_new_customer("Ada", &festival.ticket["ticket"], "40").await;
    festival.issue_block("").await;
    festival.save_statement("Bar").await;
    let terms = format!("statements --issuer {} --vendors vendors.csv", operator.issuer);
    operator.run_text(format!("payout {terms} --journal payouts --new-journal")).await;
    operator.write_file("notes.json", "[{\"note\":1}]");
    std::fs::File::create(operator.get_path("large.bin")).unwrap().set_len(300 << 20).unwrap();
    for (command, other_command) in [("statement", "export"), ("receipt 0", "export"), ("export", "statement")] {
        let format_line = |command, name| format!("{command} --output {}", operator.get_path(name).display());
        till.run_line(format_line(other_command, other_command)).await;
        let names = ["huddle-decisions.csv", "payouts/batch-1.json", "payouts/batch-1.csv", "notes.json", "large.bin"];
        for name in names.into_iter().chain([other_command]) {
            let get_inode = || std::os::unix::fs::MetadataExt::ino(&operator.get_path(name).metadata().unwrap());
            let expected_inode = get_inode();
            assert_eq!(till.expect_rejection(format_line(command, name)).await, "file_exists", "{command} {name}");
            assert_eq!(get_inode(), expected_inode);
        }
        operator.write_file("own", "");
        till.run_line(format_line(command, "own")).await;
        // A truncated file is still of its kind.
        operator.write_file("own", &std::fs::read(operator.get_path("own")).unwrap()[..30]);
        till.run_line(format_line(command, "own")).await;
        till.run_line(format_line(command, "own")).await;
    }
}

/// Asserts that `command` replaces the file `name`, and that another file then has its content.
async fn assert_is_kept(operator: &Operator, name: &str, command: impl Future) {
    let expected = std::fs::read(operator.get_path(name)).unwrap();
    command.await;
    assert_ne!(std::fs::read(operator.get_path(name)).unwrap(), expected);
    let mut paths = operator.get_path("").read_dir().unwrap().map(|entry| entry.unwrap().path());
    assert!(paths.any(|path| std::fs::read(path).is_ok_and(|content| content == expected)), "{name}");
}

#[tokio::test]
async fn export_replaces_only_an_export_whose_entries_it_has() {
    let (operator, network) = (Operator::create().await, crate::common::Network::start().await);
    let ([ann, _ben], [cy]) = (network.form_group(["Ann", "Ben"]).await, network.form_group(["Cy"]).await);
    for format in ["csv", "json"] {
        let line = format!("export --format {format} --output {}", operator.get_path(format).display());
        ann.run_line(&line).await;
        assert_is_kept(&operator, format, cy.run_line(&line)).await;
        ann.run_line("deposit 1").await;
        ann.run_line(format!("{line} --all")).await;
        assert_eq!(ann.expect_rejection(&line).await, "file_exists");
    }
}

#[tokio::test]
async fn later_statements_keep_each_devices_answer_to_the_challenge() {
    let festival = Festival::start().await;
    let (operator, sam) = (&festival.operator, festival.network.start_phone("Sam").await);
    sam.run_line(format!("join {} --name Sam", festival.till.run_text(&["invite"]).await)).await;
    festival.close_stall("Bar").await;
    sam.wait_for_status(|status| status.phase == huddle_engine::Phase::Dissolved).await;
    festival.save_answer(&sam, "Bar", &operator.challenge_option).await;
    festival.save_answer(&sam, "Bar", "").await;
    festival.run_settle("").await.expect_text(0);

    std::fs::remove_dir_all(operator.get_path("statements")).unwrap();
    operator.run_collector(&festival.network, &operator.challenge_option).await.expect_json(0);
    for _ in 0..2 {
        operator.run_collector(&festival.network, "").await.expect_json(0);
        festival.run_settle("").await.expect_text(0);
        // The register, and of each device its answer and its latest statement.
        assert_eq!(operator.get_path("statements").read_dir().unwrap().count(), 5);
    }
}

#[tokio::test]
async fn gate_finds_its_columns_under_other_spellings_and_keeps_replacement_characters() {
    let (operator, files) = (Operator::create().await, "--batch batch.csv --journal gate.csv --json");
    operator
        .run_text("issuer batch 3x20 --cashier Zo\u{fffd} --key issuer.key --output batch.csv --journal gate.csv")
        .await;
    operator.run_text(format!("gate sell 20 --id \u{fffd} {files}")).await;
    let journal = std::fs::read_to_string(operator.get_path("gate.csv")).unwrap();
    operator.write_file("gate.csv", journal.replace("sale_id", "Sale ID").replace("ticket_key", "ticket-key"));
    for expected in [true, false] {
        assert_eq!(
            operator.run_command(format!("gate sell 20 --id 2 {files}")).await.expect_json(0)["is_new"],
            expected
        );
    }
    assert!(operator.read_csv("gate.csv").iter().all(|row| row.values().all(|cell| !cell.is_empty())));
}

#[tokio::test]
async fn redact_omits_only_columns_with_a_secret_and_names_them() {
    let operator = Operator::create().await;
    let secret = operator.run_text("issuer ticket 5 --key issuer.key").await;
    let link = format!("https://fair.example/?t={}", secret.replace(':', "%3A"));
    operator.write_file("sold.csv", format!("ticket,email,link\n{secret},huddle-tickets@fair.example,{link}\n"));
    let output = operator.run_command("issuer redact --tickets sold.csv --output listed.csv").await;
    assert!(output.stderr.contains("\"link\""), "{output:?}");
    let row = operator.read_csv("listed.csv").remove(0);
    assert_eq!(
        (Vec::from_iter(row.keys()), &*row["email"]),
        (vec![&"email".into(), &"ticket".into()], "huddle-tickets@fair.example")
    );
}

#[tokio::test]
async fn csv_file_past_a_limit_is_refused_with_that_limit() {
    let operator = Operator::create().await;
    let format_header = |count| {
        (1..count).fold("amount".to_owned(), |mut text, index| {
            write!(text, ",c{index}").unwrap();
            text
        })
    };
    for (text, expected_cause) in [
        (format!("{}\n5\n", format_header(300_000)), "1024 columns"),
        (format!("{}\n5\n", format_header(1024)), "the output: row 1: the file has over 1024 columns"),
        (format!("{}\n{}", format_header(1000), "5\n".repeat(6000)), "5000000 cells"),
        (format!("amount\n5{}\n", ",".repeat(6_000_000)), "5000000 cells"),
        (format!("amount\n{}", "5\n".repeat(1_000_001)), "1000000 lines"),
    ] {
        operator.write_file("orders.csv", text);
        let output =
            operator.run_command("issuer ticket --csv orders.csv --output out.csv --key issuer.key --json").await;
        let message = get_error_message(output, "invalid_csv");
        assert!(message.contains(expected_cause), "{message:.200}");
    }
}

#[tokio::test]
async fn vendors_columns_reach_the_payouts_whatever_their_names() {
    let festival = Festival::start().await;
    let operator = &festival.operator;
    operator.write_file("more.csv", "name,vendor,currency,group\nBeer,V-17,CHF,North\n");
    operator.run_text("issuer vendor --csv more.csv --output beer.csv --key issuer.key").await;
    festival.till.run_line("dissolve").await;
    festival.till.run_line(format!("stall open {}", operator.read_csv("beer.csv")[0]["vendor"])).await;
    festival.serve_new_customer("Ada", &festival.ticket["ticket"], "4").await;
    festival.save_statement("Beer").await;
    let terms = format!("statements --issuer {} --vendors beer.csv", operator.issuer);
    operator.run_text(format!("payout {terms} --journal payouts --new-journal")).await;
    let row = operator.read_csv("payouts/batch-1.csv").remove(0);
    assert_eq!(["input_vendor", "input_currency", "group"].map(|name| &*row[name]), ["V-17", "CHF", "North"]);
}

#[tokio::test]
async fn edited_ticket_in_a_gates_files_is_neither_counted_nor_blocked() {
    let (operator, files) = (Operator::create().await, "--journal gate.csv --json");
    operator.run_text("issuer batch 2x20 --cashier Ann --key issuer.key --output batch.csv --journal gate.csv").await;
    for _ in 0..2 {
        operator.run_text(format!("gate sell 20 --batch batch.csv {files}")).await;
    }
    let text = operator.read_csv("gate.csv")[0]["ticket"].clone();
    let mut edited: huddle_types::ListedTicket = text.parse().unwrap();
    edited.ticket.value = 1;
    for name in ["gate.csv", "batch.csv"] {
        let content = std::fs::read_to_string(operator.get_path(name)).unwrap();
        operator.write_file(name, content.replace(&text, &edited.to_string()));
        for command in ["gate report --batch", "issuer block-list --key issuer.key --output blocks.bin --add-unsold"] {
            get_error_message(operator.run_command(format!("{command} batch.csv {files}")).await, "invalid_csv");
        }
    }
}

#[tokio::test]
async fn export_keeps_an_edited_export_and_that_of_a_similar_group() {
    let (operator, network) = (Operator::create().await, crate::common::Network::start().await);
    let [ann] = network.form_group(["Ann"]).await;
    ann.run_line("create Other --name Ann").await;
    ann.run_line("deposit 5 --group Other").await;
    for (format, old, new) in [("csv", "\n", "\nDay 1\n"), ("csv", "\n", ",note\n"), ("json", "]\n", "]\n[]\n")] {
        let line = format!("export --format {format} --output {} --group", operator.get_path(format).display());
        operator.write_file(format, "");
        ann.run_line(format!("{line} Camp")).await;
        assert_is_kept(&operator, format, ann.run_line(format!("{line} Other"))).await;
        operator.write_file(format, std::fs::read_to_string(operator.get_path(format)).unwrap().replace(old, new));
        assert_is_kept(&operator, format, ann.run_line(format!("{line} Camp"))).await;
    }
}

/// Bug 2933.
#[tokio::test]
async fn export_keeps_notes_that_were_typed_into_empty_cells() {
    let (operator, network) = (Operator::create().await, crate::common::Network::start().await);
    let [ann] = network.form_group(["Ann"]).await;
    ann.run_line("deposit 5").await;
    let line = format!("export --format csv --output {}", operator.get_path("csv").display());
    ann.run_line(&line).await;
    let export = std::fs::read_to_string(operator.get_path("csv")).unwrap();
    let (start, last_row) = export.trim_end().rsplit_once('\n').unwrap();
    let cells = Vec::from_iter(last_row.split(','));
    assert_eq!(cells[12], "", "the memo is not empty");
    for index in (0..cells.len()).filter(|&index| cells[index].is_empty()) {
        let mut edited = cells.clone();
        edited[index] = "note";
        operator.write_file("csv", format!("{start}\n{}\n", edited.join(",")));
        assert_eq!(ann.expect_rejection(&line).await, "file_exists", "column {index}");
    }
    ann.run_line("deposit 1").await;
    assert_is_kept(&operator, "csv", ann.run_line(&line)).await;
}

#[tokio::test]
async fn wide_row_costs_no_memory_for_later_rows_and_is_refused_below_the_header() {
    let operator = Operator::create().await;
    let title = format!("Orders{}\n", ",".repeat(16_000));
    for (text, expected_cause) in [
        (format!("{title}ticket,note\n{}", "x,y\n".repeat(60_000)), "row 3: column \"ticket\""),
        (format!("ticket,note\n{}\n", "\"a\nb\",".repeat(400_000)), "1024 columns"),
    ] {
        operator.write_file("sold.csv", text);
        let script = "ulimit -v 2097152 && exec \"$0\" issuer redact --tickets sold.csv --output out.csv --json";
        let mut command = tokio::process::Command::new("sh");
        command.args(["-c", script, crate::common::PROGRAM]).current_dir(operator.get_path("")).kill_on_drop(true);
        let message = get_error_message(crate::common::CommandOutput::capture(&mut command).await, "invalid_csv");
        assert!(message.contains(expected_cause), "{message:.200}");
    }
}

/// Bug 3721.
#[tokio::test]
async fn wait_for_the_output_lock_ends_at_the_timeout() {
    let festival = Festival::start().await;
    let (operator, till) = (&festival.operator, &festival.till);
    festival.serve_new_customer("Ada", &festival.ticket["ticket"], "40").await;
    for (command, name) in [("statement", "statement.json"), ("receipt 0", "receipt.json")] {
        let line = format!("{command} --output {}", operator.get_path(name).display());
        till.run_line(&line).await;
        std::fs::remove_file(operator.get_path(name)).unwrap();
        let lock = std::fs::File::create(operator.get_path(".huddle-output.lock")).unwrap();
        rustix::fs::flock(&lock, rustix::fs::FlockOperation::LockExclusive).unwrap();
        let arguments = Vec::from_iter(line.split(' ').chain(["--timeout", "1"]));
        let message = till.expect_error(&arguments, "command_failed").await;
        assert!(message.contains(".huddle-output.lock") && !operator.get_path(name).exists(), "{message}");
        drop(lock);
        till.run_line(&line).await;
    }
}
