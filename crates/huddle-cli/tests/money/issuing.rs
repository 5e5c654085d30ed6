//! The issuer's offline commands.

use std::os::unix::fs::PermissionsExt;

use encoding_rs::{Encoding, GBK, UTF_8, WINDOWS_1252, WINDOWS_1257};
use futures_util::future::join_all;
use huddle_types::{BearerTicket, DirectVerifier, TopUp};

use crate::common::Network;
use crate::support::Operator;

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
    operator.write_file("orders.csv", "name,amount\nAnn,10\nBen,20\nCy,30\nDi Summers,30\n");
    assert_eq!(operator.run_text(ISSUE_TICKETS).await, "Issued 90.00 EUR for 4 rows to tickets.csv.");
}

#[tokio::test]
async fn orders_that_happen_to_sum_their_neighbors_are_issued() {
    for rows in [
        "Ann,Total Fest,50\nBen,Total Fest,50\nCy,Total Fest,100\nDi,Total Fest,5\n",
        "Ann,paid,50\nBen,,50\nCy,paid,20\nDi,paid,30\n",
        "Ann,paid,50\nBen,paid,50\nEva Sommer,paid,100\nDi,paid,30\n",
    ] {
        let operator = Operator::create().await;
        operator.write_file("orders.csv", format!("name,note,amount\n{rows}"));
        assert!(operator.run_text(ISSUE_TICKETS).await.contains("for 4 rows"));
    }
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
    let line = format!("issuer reissue {key} --key issuer.key --statements Tacos.json --tickets");
    operator.run_text(format!("{line} link.csv")).await;
    assert!(operator.get_path("link.csv").is_symlink());
    assert!(operator.run_command(format!("{line} tickets.csv")).await.stderr.contains("already reissued"));
}

/// Issues tickets for `rows` under the header `day,name,amount`, and returns the error message, if any.
async fn find_refusal(operator: &Operator, rows: &[&str]) -> Option<String> {
    operator.write_file("orders.csv", format!("day,name,amount\n{}\n", rows.join("\n")));
    let output = operator.run_command(ISSUE_TICKETS).await;
    std::fs::remove_file(operator.get_path("tickets.csv")).is_err().then_some(output.stderr)
}

#[tokio::test]
async fn deleting_the_rows_that_refusals_name_leaves_exactly_the_orders() {
    let operator = Operator::create().await;
    // A row that starts with a space is a sum.
    for sheet in [
        "Mo,Al,5|Mo,Bo,7| Mo Ergebnis,,12|Di,Cy,9|Di,Ed,4| Di Ergebnis,,13| Gesamtergebnis,,25",
        "Mo,Al,5|Mo,Bo,5| Mo,Yhteensä,10|Tu,Cy,5|Tu,Ed,5| Tu,Yhteensä,10| Kaikki,x,20",
        " Mo,Yhteensä,12|Mo,Al,5|Mo,Bo,7| Tu,Yhteensä,13|Tu,Cy,9|Tu,Ed,4",
        "Mo,Al,5|Mo,Bo,7| x,Monday,12|Tu,Cy,9|Tu,Ed,4| y,Tuesday,13| z,Week,25",
        "Mo,Al,5|Mo,Bo,7| Mo,,12|Tu,Cy,9|Tu,Ed,4| Tu,,13",
        "Mo,Al,5|Tu,Cy,9|Tu,Ed,4| ,,13|We,Bo,8",
        " ,,21|Mo,Al,5|Mo,Bo,7|Tu,Cy,9",
        "Mo,Al,5|Mo,Bo,7|Tu,Cy,9| Total Tuesday,,9| Total of the week,,21",
        "Mo,Al,5|Mo,Bo,5|Tu,Cy,5| Tu,Cy Total,5|Tu,Ed,8",
        "Mo,Al,5|Tu,Cy,9|Tu,Ed,4| Tu,Tagessumme,13|We,Bo,8",
        "Mo,Al,5|Mo,Bo,7|Tu,Cy,9| Total (EUR):,,12",
        "Mo,Al,5|Mo,Bo,5| ,,10|Tu,Cy,9|,,4|Tu,Di,7",
        "Mo,Al,5|,,5|Mo,Bo,7| ,,17|Tu,Cy,9|,,3|Tu,Ed,4| ,,16",
        " ,,12|Mo,Al,5|Mo,Bo,7| ,,16|Tu,Cy,9|,,3|Tu,Ed,4",
        "Mo,Al,5|Mo,Bo,7| Mo,,12|Tu,Cy,9|Tu,,3|Tu,Ed,4| Tu,,16",
    ] {
        let mut rows = Vec::from_iter(sheet.split('|'));
        while let Some(message) = find_refusal(&operator, &rows).await {
            assert!(message.contains("total of other rows"), "{message}");
            let numbers = message.rsplit(|character: char| !character.is_ascii_digit()).flat_map(str::parse::<usize>);
            numbers.for_each(|number| _ = rows.remove(number - 2));
        }
        assert_eq!(rows, Vec::from_iter(sheet.split('|').filter(|row| !row.starts_with(' '))));
    }
}

#[tokio::test]
async fn unlabeled_order_at_a_common_price_is_issued() {
    let operator = Operator::create().await;
    for sheet in ["Mo,Al,10|Mo,Bo,5|Mo,Cy,5|,,10|Tu,Di,20", "Mo,Al,20|,,10|Mo,Bo,5|Mo,Cy,5|Tu,Di,10"] {
        assert_eq!(find_refusal(&operator, &Vec::from_iter(sheet.split('|'))).await, None, "{sheet}");
    }
    for sheet in ["Mo,Al,10|Tu,Bo,5|Tu,Cy,7|,,12|We,Di,20", "Mo,Al,5|Mo,Bo,5|,,10|Tu,Cy,10|Tu,Di,20"] {
        assert!(find_refusal(&operator, &Vec::from_iter(sheet.split('|'))).await.is_some(), "{sheet}");
    }
}

/// Returns whether 120 orders, 30 of them unlabeled, are refused with an unlabeled sum of `summand_count` rows among them.
async fn is_inserted_sum_refused(summand_count: usize) -> bool {
    let build_orders = |custom_amount| [("Mo,Al", 20), ("Mo,Bo", 20), (",", 25), ("Mo,Cy", custom_amount)];
    let mut orders = Vec::from_iter((51..81).flat_map(build_orders));
    orders.insert(60, (",", orders[60 - summand_count..60].iter().map(|(_, amount)| amount).sum::<u32>()));
    let rows = Vec::from_iter(orders.iter().map(|(label, amount)| format!("{label},{amount}")));
    find_refusal(&Operator::create().await, &[&rows.join("\n")]).await.is_some()
}

#[tokio::test]
async fn coincidental_sum_among_many_unlabeled_orders_is_issued_and_a_large_subtotal_is_refused() {
    assert!(!is_inserted_sum_refused(2).await);
    assert!(is_inserted_sum_refused(8).await);
}

#[tokio::test]
#[should_panic(expected = "bug 561")]
async fn small_subtotal_among_many_unlabeled_orders_is_refused() {
    assert!(is_inserted_sum_refused(4).await, "bug 561");
}

#[tokio::test]
async fn orders_that_resemble_subtotals_are_issued() {
    let operator = Operator::create().await;
    for sheet in [
        "Mo,Al,10|Mo,Bo,20|Mo,Cy,30|Tu,Di,10|Tu,Ed,20|Tu,Fay,30",
        "Mo,Al,5|Tu,Bo,5|Mo,Cy,5|Tu,Di,5|Mo,Ed,5|Tu,Fay,5|Mo,Gus,15",
        "Mo,Al,5|Mo,Al guest,5|Tu,Cy,9|Tu,Cy guest,9",
        "Mo,Al,5|Mo,Bo,5|Mo,Total Energies,5|Tu,Cy,9",
        "Tageskarte,Al,5|Tageskarte,Bo,5|Gesamtkarte,Cy,10|Tageskarte,Di,5",
        "Mo,Bo,7|Mo,Al,5|Mo,Suma Rao,5|Tu,Cy,9",
        "day,Al,5|day,Bo,5|vip,Cy,10|day,Di,5|day,Ed,5|vip,Fay,10",
        "Mo,Al,5|Mo,Bo,5|,Cy,10|Tu,Di,9",
    ] {
        assert_eq!(find_refusal(&operator, &Vec::from_iter(sheet.split('|'))).await, None, "{sheet}");
    }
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
    let name = operator.read_csv("output.csv")[0]["name"].clone();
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
async fn refusal_of_a_code_page_that_is_also_valid_utf8_shows_the_utf8_text() {
    let message =
        issue_encoded_row(&Operator::create().await, "vendor --encoding gbk", GBK, "小谢;5").await.unwrap_err();
    assert!(message.contains("\"Сл\". If that text is wrong, first save"), "{message}");
}

#[tokio::test]
#[should_panic(expected = "bug 554")]
async fn gbk_name_that_is_also_valid_utf8_is_unchanged_or_refused() {
    let result = issue_encoded_row(&Operator::create().await, "vendor", GBK, "小谢;5").await;
    assert!(result.ok().is_none_or(|name| name == "小谢"), "bug 554");
}

#[tokio::test]
#[should_panic(expected = "bug 554")]
async fn lithuanian_order_without_an_encoding_is_unchanged_or_refused() {
    let result = issue_encoded_row(&Operator::create().await, "ticket", WINDOWS_1257, "Eglė;5").await;
    assert!(result.ok().is_none_or(|name| name == "Eglė"), "bug 554");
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
        format!("issuer reissue {key} --key {key}.key --statements Tacos.json --tickets tickets.csv")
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
        ann.run_text(&["export", "--output", path.to_str().unwrap()]).await;
        ann.run_text(&[command, &["--output", path.to_str().unwrap()]].concat()).await;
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
