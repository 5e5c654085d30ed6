//! Order files whose rows may not all be orders.

use crate::support::Operator;

/// Issues tickets for `rows` under `header`, and returns the error message, if any.
async fn find_refusal(operator: &Operator, header: &str, rows: &[&str], options: &str) -> Option<String> {
    operator.write_file("orders.csv", format!("{header}\n{}\n", rows.join("\n")));
    let line = format!("issuer ticket --csv orders.csv --output tickets.csv --key issuer.key {options}");
    let output = operator.run_command(line).await;
    assert_eq!(std::fs::remove_file(operator.get_path("tickets.csv")).is_ok(), output.exit_code == 0, "{output:?}");
    (output.exit_code != 0).then_some(output.stderr)
}

/// Returns the control totals of `orders`, whose last cells are their amounts.
fn build_options(orders: &[&str]) -> String {
    let total: u32 = orders.iter().map(|row| row.rsplit(',').next().unwrap().parse::<u32>().unwrap()).sum();
    format!("--expected-count {} --expected-total {total}", orders.len())
}

/// Asserts that `rows` are refused with and without control totals, and that the orders among them are issued. A row that
/// starts with a space is a sum.
async fn assert_only_orders_are_issued(operator: &Operator, rows: &[&str]) {
    let orders = Vec::from_iter(rows.iter().copied().filter(|row| !row.starts_with(' ')));
    let options = build_options(&orders);
    for (options, expected_cause) in
        [("", "total of other rows"), (options.as_str(), "more rows than --expected-count")]
    {
        let message = find_refusal(operator, "day,name,amount", rows, options).await;
        assert!(message.as_ref().is_some_and(|message| message.contains(expected_cause)), "{rows:?}: {message:?}");
    }
    assert_eq!(find_refusal(operator, "day,name,amount", &orders, &options).await, None);
}

#[tokio::test]
async fn subtotals_are_never_issued() {
    let operator = Operator::create().await;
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
        "Mo,Al,10|Tu,Bo,5|Tu,Cy,7| ,,12|We,Di,20",
        "Mo,Al,5|Mo,Bo,5| ,,10|Tu,Cy,10|Tu,Di,20",
        "Fr,Al,50|Fr,Bo,50| Fr,Friday,100|Sa,Cy,100|Sa,Di,50| Sa,Saturday,150",
        "Mo,Al,50|Mo,Bo,30| x,All,80",
        "Mo,Al,50|Mo,Bo,30| x,Orders,2| x,All,80",
        "Mo,Al,5| Mo,x,5|Tu,Bo,7| Tu,x,7|We,Cy,9| We,x,9| All,x,21",
        "Mo,1,50|Tu,2,30| All,3,80",
        "A1,Al,50|A2,Bo,30| ,All,80",
    ] {
        assert_only_orders_are_issued(&operator, &Vec::from_iter(sheet.split('|'))).await;
    }
}

#[tokio::test]
async fn subtotal_of_any_length_among_many_unlabeled_orders_is_never_issued() {
    let operator = Operator::create().await;
    for summand_count in [2, 4, 8] {
        let build_orders = |custom_amount| [("Mo,Al", 20), ("Mo,Bo", 20), (",", 25), ("Mo,Cy", custom_amount)];
        let mut rows = Vec::from_iter((51..81).flat_map(build_orders));
        rows.insert(60, (" ,", rows[60 - summand_count..60].iter().map(|(_, amount)| amount).sum::<u32>()));
        let rows = Vec::from_iter(rows.iter().map(|(label, amount)| format!("{label},{amount}")));
        assert_only_orders_are_issued(&operator, &Vec::from_iter(rows.iter().map(String::as_str))).await;
    }
}

#[tokio::test]
async fn orders_that_resemble_totals_are_issued_with_their_control_totals() {
    let operator = Operator::create().await;
    for sheet in [
        "Ann,Total Fest,50|Ben,Total Fest,50|Cy,Total Fest,100|Di,Total Fest,5",
        "Ann,paid,50|Ben,,50|Cy,paid,20|Di,paid,30",
        "Ann,paid,50|Ben,paid,50|Eva Sommer,paid,100|Di,paid,30",
        "Mo,Al,10|Mo,Bo,5|Mo,Cy,5|,,10|Tu,Di,20",
        "Mo,Al,20|,,10|Mo,Bo,5|Mo,Cy,5|Tu,Di,10",
        "Mo,Al,10|Mo,Bo,20|Mo,Cy,30|Tu,Di,10|Tu,Ed,20|Tu,Fay,30",
        "Tageskarte,Al,5|Tageskarte,Bo,5|Gesamtkarte,Cy,10|Tageskarte,Di,5",
        "day,Al,5|day,Bo,5|vip,Cy,10|day,Di,5|day,Ed,5|vip,Fay,10",
        "Mo,Al,5|Mo,Bo,5|,Cy,10|Tu,Di,9",
        "Mo,Al,5|Tu,Bo,5|Mo,Cy,5|Tu,Di,5|Mo,Ed,5|Tu,Fay,5|Mo,Gus,15",
        "Mo,Al,5|Mo,Bo,5|Mo,Total Energies,5|Tu,Cy,9",
        "Mo,Bo,7|Mo,Al,5|Mo,Suma Rao,5|Tu,Cy,9",
        "Mo,\"Al\nHigh St\",5|Tu,Bo,7",
    ] {
        let orders = Vec::from_iter(sheet.split('|'));
        let message = find_refusal(&operator, "day,name,amount", &orders, "").await.expect(sheet);
        assert!(message.contains("--expected-count and --expected-total"), "{message}");
        assert_eq!(find_refusal(&operator, "day,name,amount", &orders, &build_options(&orders)).await, None, "{sheet}");
    }
}

#[tokio::test]
async fn identified_orders_and_lists_without_a_sum_need_no_control_totals() {
    let operator = Operator::create().await;
    for (header, sheet) in [
        ("order,name,amount", "A9,Al,10|A10,Bo,20|A11,Cy,30"),
        ("order,name,amount", "1007,Al,10|1003,,20|1004,Cy,30"),
        ("name,email,amount", "Al,al@example.org,10|Bo,bo@example.org,20|Cy,cy@example.org,30"),
        ("name,amount", "Al,50|Bo,50|Cy,50"),
        ("day,name,amount", "Mo,Al,5|Mo,Al guest,5|Tu,Cy,9|Tu,Cy guest,9"),
        ("name,amount", "Al,50|Eva Sommer,30|Cy,45|Di,50"),
    ] {
        assert_eq!(find_refusal(&operator, header, &Vec::from_iter(sheet.split('|')), "").await, None, "{sheet}");
    }
}

#[tokio::test]
async fn control_totals_are_checked_for_a_file_that_needs_none() {
    let operator = Operator::create().await;
    for (options, expected_cause) in [
        ("--expected-count 3 --expected-total 80", "fewer rows than --expected-count 3"),
        ("--expected-count 2 --expected-total 79.99", "sum to more than --expected-total"),
        ("--expected-count 2 --expected-total 80,01", "sum to less than --expected-total"),
        ("--expected-count 2 --expected-total 1,250", "--expected-total: "),
        ("--expected-count 2", "--expected-total"),
    ] {
        let message = find_refusal(&operator, "order,amount", &["A1,50", "A2,30"], options).await.expect(options);
        assert!(message.contains(expected_cause), "{message}");
    }
}
