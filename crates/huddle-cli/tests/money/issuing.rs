//! The issuer's offline commands.

use std::os::unix::fs::PermissionsExt;

use encoding_rs::{Encoding, GBK, UTF_8, WINDOWS_1252, WINDOWS_1257};
use futures_util::future::join_all;
use huddle_types::{BearerTicket, DirectVerifier, TopUp};

use crate::common::Network;
use crate::support::{CsvRow, Operator};

const ISSUE_TICKETS: &str = "issuer ticket --csv orders.csv --output tickets.csv --key issuer.key";

#[tokio::test]
async fn batch_keeps_the_input_columns_is_private_and_is_never_replaced() {
    let operator = Operator::create().await;
    operator.write_file("orders.csv", "Order,Amount (EUR),Name\n007,\"86,40\",=Zoë\nA8,12.50,Ben\n");
    assert_eq!(operator.run_text(ISSUE_TICKETS).await, "Issued 98.90 EUR for 2 rows to tickets.csv.");
    let rows = operator.read_csv("tickets.csv");
    assert_eq!([&rows[0]["order"], &rows[0]["name"], &rows[0]["amount"]], ["007", "'=Zoë", "86.40"]);
    let ticket = rows[0]["ticket"].parse::<BearerTicket>().unwrap().ticket;
    assert!(ticket.verify(&DirectVerifier));
    assert_eq!((ticket.value, ticket.issuer.to_string()), (8640, operator.issuer.clone()));
    for file_name in ["tickets.csv", "issuer.key"] {
        assert_eq!(operator.get_path(file_name).metadata().unwrap().permissions().mode() & 0o077, 0);
    }
    for command in [ISSUE_TICKETS, "issuer create-key issuer.key"] {
        assert!(operator.run_command(command).await.stderr.contains("already exists"));
    }
    assert_eq!(operator.read_csv("tickets.csv"), rows);
    assert_eq!(operator.run_text("issuer show-key issuer.key").await, operator.issuer);
}

#[tokio::test]
async fn one_bad_row_issues_nothing() {
    let operator = Operator::create().await;
    for (last_row, expected_cause) in [
        ("Cy;1,250;EUR", "ambiguous"),
        ("Cy;0;EUR", "zero"),
        ("Cy;-5;EUR", "negative"),
        ("Cy;5;GBP", "--currency EUR"),
        ("Total;30;EUR", "total"),
        (";30;EUR", "total"),
    ] {
        operator.write_file("orders.csv", format!("name;amount;currency\nAda;10;EUR\nBo;20;EUR\n{last_row}\n"));
        let output = operator.run_command(ISSUE_TICKETS).await;
        assert!(output.stderr.contains("orders.csv: row 4: ") && output.stderr.contains(expected_cause), "{output:?}");
        assert!(output.exit_code == 1 && !operator.get_path("tickets.csv").exists());
    }
}

#[tokio::test]
async fn equal_top_up_rows_get_distinct_series() {
    let operator = Operator::create().await;
    let (group, account) = ("ab".repeat(32), "cd".repeat(32));
    operator.write_file("cash.csv", "group,account,amount\n".to_owned() + &format!("{group},{account},20\n").repeat(2));
    operator.run_text("issuer top-up --csv cash.csv --output top-ups.csv --key issuer.key").await;
    let top_ups: Vec<TopUp> =
        operator.read_csv("top-ups.csv").iter().map(|row| row["top_up"].parse().unwrap()).collect();
    let deposit = &top_ups[0].deposit;
    assert_eq!((top_ups[0].group.to_string(), deposit.payee.to_string(), deposit.amount), (group, account, 2000));
    assert_ne!(deposit.signed_total.series, top_ups[1].deposit.signed_total.series);
}

#[tokio::test]
async fn a_total_row_is_refused_in_any_language_and_position() {
    let operator = Operator::create().await;
    let orders = "Ann,1,50\nBen,1,30\nCy,1,20\n";
    for rows in [
        format!("{orders}Total Result,3,100\n"),
        format!("{orders}Yhteensä,3,100\n"),
        format!("{orders},,100\n,Orders,3\n"),
        format!("Gesamtergebnis,3,100\n{orders}"),
        format!("Di,1,7\n{orders}Friday total,3,100\nEd,1,9\n"),
    ] {
        operator.write_file("orders.csv", format!("name,quantity,amount\n{rows}"));
        let output = operator.run_command(ISSUE_TICKETS).await;
        assert!(output.stderr.contains("total of other rows") && !operator.get_path("tickets.csv").exists(), "{rows}");
    }
    operator.write_file("orders.csv", "name,amount\nAnn,10\nBen,25\nCy,30\nDi Summers,30\n");
    assert_eq!(operator.run_text(ISSUE_TICKETS).await, "Issued 95.00 EUR for 4 rows to tickets.csv.");
}

#[tokio::test]
async fn reissue_through_a_symbolic_link_updates_its_target() {
    let (operator, network) = (Operator::create().await, Network::start().await);
    operator.write_file("orders.csv", "amount\n50\n");
    operator.run_text(ISSUE_TICKETS).await;
    let stall = operator.open_stall(&network, "Tacos", "Tia").await;
    stall.vendor.run_line(format!("statement --output {}", operator.get_path("Tacos.json").display())).await;
    std::os::unix::fs::symlink("tickets.csv", operator.get_path("link.csv")).unwrap();
    let key = &operator.read_csv("tickets.csv")[0]["ticket_key"];
    let line = format!("issuer reissue {key} --key issuer.key --accept-stale --statements Tacos.json --tickets");
    operator.run_text(format!("{line} link.csv")).await;
    assert!(operator.get_path("link.csv").is_symlink());
    assert!(operator.run_command(format!("{line} tickets.csv")).await.stderr.contains("already reissued"));
}

/// Runs `issuer COMMAND` on a file with the one `row` in `encoding`. Returns the issued name, or the error message.
async fn issue_encoded_row(
    operator: &Operator,
    command: &str,
    encoding: &'static Encoding,
    row: &str,
) -> Result<String, String> {
    operator.write_file("input.csv", encoding.encode(&format!("name;amount\r\n{row}\r\n")).0);
    let output =
        operator.run_command(format!("issuer {command} --csv input.csv --output output.csv --key issuer.key")).await;
    assert_eq!(operator.get_path("output.csv").exists(), output.exit_code == 0, "{output:?}");
    if output.exit_code != 0 {
        return Err(output.stderr);
    }
    // As a spreadsheet on the input's system reads it: by its byte order mark, or else in that system's code page.
    let text = encoding.decode(&std::fs::read(operator.get_path("output.csv")).unwrap()).0.into_owned();
    let row: CsvRow = csv::Reader::from_reader(text.as_bytes()).deserialize().next().unwrap().unwrap();
    let name = row["name"].clone();
    std::fs::remove_file(operator.get_path("output.csv")).unwrap();
    Ok(name)
}

#[tokio::test]
async fn code_pages_give_the_original_text_and_ambiguous_text_needs_the_encoding() {
    let operator = Operator::create().await;
    for (label, currency, row, is_ambiguous) in [
        ("windows-1252", "GBP", "Ann;£12.50", false),
        ("windows-1252", "EUR", "Café Größe 1;12,50\u{a0}€", false),
        ("windows-1250", "EUR", "József Müller;5", false),
        ("windows-1252", "EUR", "Søren Åberg;€12,50", true),
        ("windows-1250", "PLN", "Łukasz Wałęsa;12,50 zł", true),
        ("windows-1250", "GBP", "Łukasz;5", true),
        ("windows-1250", "CZK", "Čaj 1;5", true),
        ("windows-1251", "EUR", "Иван Петров;5", true),
        ("windows-1251", "EUR", "Шашлычная 1;5", true),
        ("windows-1251", "RUB", "Бар 1;5", true),
        ("windows-1251", "EUR", "Pizza Дуду;5", true),
        ("windows-1254", "TRY", "Şiş 1;5", true),
        ("windows-1257", "EUR", "Tēja 1;5", true),
        ("shift_jis", "EUR", "山田さくら;5", true),
        ("shift_jis", "JPY", "餃;5", true),
    ] {
        let encoding = Encoding::for_label(label.as_bytes()).unwrap();
        let expected = Ok(row.split_once(';').unwrap().0.to_owned());
        for kind in ["ticket", "vendor"] {
            let command = format!("{kind} --currency {currency}");
            let result = issue_encoded_row(&operator, &command, encoding, row).await;
            if is_ambiguous {
                let message = result.expect_err(row);
                assert!(["row 2: ", "--encoding", "CSV UTF-8"].iter().all(|part| message.contains(part)), "{message}");
            } else {
                assert_eq!(result, expected);
            }
            assert_eq!(
                issue_encoded_row(&operator, &format!("{command} --encoding {label}"), encoding, row).await,
                expected
            );
        }
    }
    assert_eq!(issue_encoded_row(&operator, "ticket", WINDOWS_1252, "Zoë Müller;5").await.unwrap(), "Zoë Müller");
    assert!(issue_encoded_row(&operator, "vendor", WINDOWS_1257, "Eglė;5").await.is_err());
    assert_eq!(issue_encoded_row(&operator, "vendor", WINDOWS_1257, "Tacos;Tēja").await.unwrap(), "Tacos");
}

#[tokio::test]
async fn encoding_that_contradicts_the_file_is_refused() {
    let operator = Operator::create().await;
    for (label, encoding, expected_cause) in
        [("windows-1252", UTF_8, "valid UTF-8"), ("utf-8", WINDOWS_1252, "not UTF-8")]
    {
        let result = issue_encoded_row(&operator, &format!("vendor --encoding {label}"), encoding, "Café;5").await;
        assert!(result.unwrap_err().contains(expected_cause));
    }
}

#[tokio::test]
async fn no_break_space_that_may_be_a_letter_needs_the_encoding() {
    let operator = Operator::create().await;
    for kind in ["ticket", "vendor"] {
        for row in ["M\u{a0}laga;5", "Bogot\u{a0};5", "El \u{a0}rbol;5"] {
            let message = issue_encoded_row(&operator, kind, WINDOWS_1252, row).await.expect_err(row);
            assert!(message.contains("row 2: the file is not UTF-8"), "{message}");
        }
        issue_encoded_row(&operator, kind, WINDOWS_1252, "Bar\u{a0}1;1\u{a0}250\u{a0}EUR").await.unwrap();
    }
}

#[tokio::test]
async fn multibyte_encoding_prevails_over_valid_utf8() {
    let result = issue_encoded_row(&Operator::create().await, "vendor --encoding gbk", GBK, "小谢;5").await;
    assert_eq!(result.unwrap(), "小谢");
}

#[tokio::test]
#[should_panic(expected = "bug 554")]
async fn gbk_name_that_is_also_valid_utf8_is_unchanged_or_refused() {
    let result = issue_encoded_row(&Operator::create().await, "vendor", GBK, "小谢;5").await;
    assert!(result.ok().is_none_or(|name| name == "小谢"), "bug 554");
}

#[tokio::test]
async fn lithuanian_order_without_an_encoding_is_unchanged_or_refused() {
    let result = issue_encoded_row(&Operator::create().await, "ticket", WINDOWS_1257, "Eglė;5").await;
    assert!(result.ok().is_none_or(|name| name == "Eglė"), "bug 554");
}

#[tokio::test]
async fn ticket_list_keeps_an_unknown_code_page_until_the_encoding_is_named() {
    let (operator, network) = (Operator::create().await, Network::start().await);
    operator.write_file("orders.csv", WINDOWS_1257.encode("name;amount\nEglė Müller;50\nRenė;30\n").0);
    operator.run_text(ISSUE_TICKETS).await;
    let stall = operator.open_stall(&network, "Tacos", "Tia").await;
    stall.vendor.run_line(format!("statement --output {}", operator.get_path("Tacos.json").display())).await;
    let read_rows = |expected_encoding| {
        let bytes = std::fs::read(operator.get_path("tickets.csv")).unwrap();
        let (text, encoding, _) = WINDOWS_1257.decode(&bytes);
        assert_eq!(encoding, expected_encoding);
        Vec::<CsvRow>::from_iter(csv::Reader::from_reader(text.as_bytes()).deserialize().map(Result::unwrap))
    };
    for (row, options) in read_rows(WINDOWS_1257).iter().zip(["", "--encoding windows-1257"]) {
        read_rows(WINDOWS_1257);
        let files = "--key issuer.key --statements Tacos.json --tickets tickets.csv";
        operator.run_text(format!("issuer reissue {} --accept-stale {files} {options}", row["ticket_key"])).await;
    }
    let names = Vec::from_iter(read_rows(UTF_8).iter().map(|row| row["name"].clone()));
    assert_eq!(names, ["Eglė Müller", "Renė", "Eglė Müller", "Renė"]);
}

#[tokio::test]
async fn concurrent_reissues_with_copies_of_the_key_keep_every_row() {
    const ORDER_COUNT: usize = 500;
    let (operator, network) = (Operator::create().await, Network::start().await);
    operator.write_file("orders.csv", format!("amount\n{}", "50\n".repeat(ORDER_COUNT)));
    operator.run_text(ISSUE_TICKETS).await;
    let stall = operator.open_stall(&network, "Tacos", "Tia").await;
    stall.vendor.run_line(format!("statement --output {}", operator.get_path("Tacos.json").display())).await;
    let lines = Vec::from_iter(operator.read_csv("tickets.csv")[..8].iter().map(|row| {
        let key = &row["ticket_key"];
        std::fs::copy(operator.get_path("issuer.key"), operator.get_path(&format!("{key}.key"))).unwrap();
        format!("issuer reissue {key} --key {key}.key --accept-stale --statements Tacos.json --tickets tickets.csv")
    }));
    join_all(lines.iter().map(|line| operator.run_text(line))).await;
    assert_eq!(operator.read_csv("tickets.csv").len(), ORDER_COUNT + lines.len());
}

#[tokio::test]
async fn only_one_of_concurrent_commands_creates_a_file() {
    let operator = Operator::create().await;
    let rows = String::from_iter((0..200).map(|index| format!("Stall {index},50\n")));
    operator.write_file("orders.csv", format!("name,amount\n{rows}"));
    let issue_vendors = "issuer vendor --csv orders.csv --output vendors.csv --key issuer.key";
    for line in [ISSUE_TICKETS, issue_vendors, "issuer create-key new.key"] {
        let outputs = join_all((0..8).map(|_| operator.run_command(line))).await;
        let (successes, failures): (Vec<_>, Vec<_>) = outputs.iter().partition(|output| output.exit_code == 0);
        assert_eq!(successes.len(), 1, "{line}");
        assert!(failures.iter().all(|output| output.stderr.contains("already exists")), "{failures:?}");
    }
}

#[tokio::test]
async fn rule_header_and_row_count_of_a_table_are_not_issued_as_vendors() {
    let operator = Operator::create().await;
    let line = "issuer vendor --csv names.csv --output vendors.csv --key issuer.key";
    for (content, row_number) in [
        ("| name | food |\n|---|---|\n| Tacos | a |\n", 2),
        ("| name | food |\n|:-:|--:|\n| Tacos | a |\n", 2),
        ("name\n────\nTacos\n", 2),
        ("Name,food\nTacos,a\nName,food\nBeer,b\n", 3),
        ("\u{feff}name\r\nTacos\r\n\u{feff}name\r\nBeer\r\n", 3),
        ("\u{feff}\"name\"\r\nTacos\r\n\u{feff}\"name\"\r\nBeer\r\n", 3),
        ("name\nTacos\nBeer\n(2 rows)\n", 4),
        ("name\nTacos\n1 row selected.\n", 3),
        ("name\nTacos\nBeer\n2 rows in set (0.00 sec)\n", 4),
        ("name\n———\nTacos\n", 2),
    ] {
        operator.write_file("names.csv", content);
        let output = operator.run_command(line).await;
        assert!(output.stderr.contains(&format!("row {row_number}: it is a table's")), "{content}: {output:?}");
        assert!(!operator.get_path("vendors.csv").exists());
    }
    operator.write_file("names.csv", "\u{feff}name\r\nTacos\u{feff}Name\r\nBeer");
    assert!(operator.run_command(line).await.stderr.contains("row 2: it ends in the header of another file"));
    operator.write_file("names.csv", "name\n- Tacos -\n🌮\nNo Name\n2 Rows\n(Beer)\n");
    assert_eq!(operator.run_text(line).await, "Issued 5 vendor identities to vendors.csv.");
}

#[tokio::test]
async fn vendor_files_that_are_joined_without_a_line_break_are_refused() {
    let operator = Operator::create().await;
    let line = "issuer vendor --csv names.csv --output vendors.csv --key issuer.key";
    for (content, options, expected_cause) in [
        ("\u{feff}name\r\nTacos\u{feff}Beer\r\n", "", "row 2: it has a byte order mark"),
        ("\u{feff}name\r\nTacos\u{feff}stall\r\nBeer\r\n", "", "row 2: it has a byte order mark"),
        ("name\nPizza\nTacosName\nBeer\n", "--expected-count 3", "row 3: it ends in the header of another file"),
        ("name\nTacosBeer\n", "--expected-count 2", "fewer rows than --expected-count 2"),
    ] {
        operator.write_file("names.csv", content);
        let output = operator.run_command(format!("{line} {options}")).await;
        assert!(output.stderr.contains(expected_cause) && !operator.get_path("vendors.csv").exists(), "{output:?}");
    }
    operator.write_file("names.csv", "name\nDim Sum\nBeer\n");
    operator.run_text(format!("{line} --expected-count 2")).await;
}

/// The files `name`, `Pizza`, `Tacos` and `stall`, `Beer` have, when joined, the bytes of a list with `Tacosstall`.
#[tokio::test]
#[should_panic(expected = "bug 718")]
async fn vendor_file_with_another_header_that_is_joined_without_a_line_break_is_refused() {
    let operator = Operator::create().await;
    operator.write_file("names.csv", ["name\nPizza\nTacos", "stall\nBeer\n"].concat());
    operator
        .run_command("issuer vendor --csv names.csv --output vendors.csv --key issuer.key --expected-count 3")
        .await;
    assert!(!operator.get_path("vendors.csv").exists(), "bug 718");
}

#[tokio::test]
async fn output_replaces_no_pipe_and_no_dangling_link() {
    let (operator, network) = (Operator::create().await, Network::start().await);
    let [ann] = network.form_group(["Ann"]).await;
    let (pipe_path, link_path) = (operator.get_path("pipe"), operator.get_path("link"));
    rustix::fs::mkfifoat(rustix::fs::CWD, &pipe_path, rustix::fs::Mode::RWXU).unwrap();
    std::os::unix::fs::symlink("missing", &link_path).unwrap();
    for command in [&["statement"][..], &["receipt", "0"], &["export"]] {
        for path in [&pipe_path, &link_path] {
            ann.expect_error(&[command, &["--output", path.to_str().unwrap()]].concat(), "file_exists").await;
            assert!(!path.symlink_metadata().unwrap().is_file());
        }
    }
}

#[tokio::test]
async fn saved_records_replace_no_key_and_no_issued_batch() {
    let (operator, network) = (Operator::create().await, Network::start().await);
    let [ann] = network.form_group(["Ann"]).await;
    operator.write_file("orders.csv", "name,amount\nTacos,5\n");
    operator.run_text(ISSUE_TICKETS).await;
    operator.run_text("issuer vendor --csv orders.csv --output vendors.csv --key issuer.key").await;
    for command in [&["statement"][..], &["receipt", "0"], &["export"]] {
        for file_name in ["issuer.key", "tickets.csv", "vendors.csv"] {
            let path = operator.get_path(file_name);
            let expected = std::fs::read(&path).unwrap();
            ann.expect_error(&[command, &["--output", path.to_str().unwrap()]].concat(), "file_exists").await;
            assert_eq!(std::fs::read(&path).unwrap(), expected);
        }
        let path = operator.get_path(command[0]);
        for _ in 0..2 {
            ann.run_text(&[command, &["--output", path.to_str().unwrap()]].concat()).await;
        }
    }
}

#[tokio::test]
async fn command_finishes_while_its_caller_locks_the_output_directory_and_leaves_no_lock_file() {
    let operator = Operator::create().await;
    let directory = std::fs::File::open(operator.get_path(".")).unwrap();
    rustix::fs::flock(&directory, rustix::fs::FlockOperation::LockExclusive).unwrap();
    let count_files = || operator.get_path(".").read_dir().unwrap().count();
    let file_count = count_files();
    operator.run_text("issuer create-key new.key").await;
    assert_eq!(count_files(), file_count + 1);
}
