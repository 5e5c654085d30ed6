//! The groups that release 0.5.0 left running in `write_running_fixture.py`. Each later build must show what that release
//! showed, and continue them.

use futures_util::future::join_all;
use serde_json::{Value, json};

use crate::common::{Phone, wait_for_value, wait_until};
use crate::{CHALLENGE, Fixture, assert_extends};

/// The fields that depend on when a device without a quorum is asked, by command.
const VARIABLE_FIELDS: [(&str, &[&str]); 5] = [
    ("status", &["phase", "is_current", "height", "needed_voter_count", "missing_voters", "store_notice"]),
    ("balance", &["is_current", "is_refreshing"]),
    ("history", &["is_current"]),
    ("stall", &["is_current"]),
    // The export makes a sole voter certify a checkpoint. The next command verifies the file.
    ("statement", &["file", "uncertified_entry_count"]),
];

impl Fixture {
    async fn start_phones<const COUNT: usize>(&self, names: [&'static str; COUNT]) -> [Phone; COUNT] {
        join_all(names.map(|name| self.0.start_phone(name))).await.try_into().ok().unwrap()
    }
}

/// Parses the CSV `text` into one object per row, so that a later release may add columns.
fn parse_rows(text: &str) -> Value {
    let rows = csv::Reader::from_reader(text.as_bytes()).into_deserialize();
    json!(rows.collect::<Result<Vec<std::collections::BTreeMap<String, String>>, _>>().unwrap())
}

/// Waits until `phone` shows no provisional entry, and returns its net positions by name.
async fn wait_for_net_positions(phone: &Phone) -> Value {
    let read_debts =
        async || Some(phone.run_json(&["debts"]).await).filter(|debts| debts["provisional_entries"] == json!([]));
    let debts = wait_for_value(read_debts).await;
    let parse_position = |each: &Value| (each["party"]["name"].as_str().unwrap().to_owned(), each["net"].clone());
    Value::Object(debts["positions"].as_array().unwrap().iter().map(parse_position).collect())
}

/// Corrects what release 0.5.0 printed for the command `line` of the device `name` because of bugs 2306 and 2322.
fn correct_kitty_output(name: &str, line: &str, expected: &mut Value) {
    if line.starts_with("statement") && matches!(name, "Eva" | "Fay") {
        let debts = &mut expected["debts"];
        debts["is_provisional"] = json!(true);
        debts["lacks_earlier_group"] = json!(debts["groups"][0]["group_id"].as_str().unwrap().starts_with("28d09de2"));
    }
    let rows = if expected.is_object() { expected.get_mut("entries") } else { Some(expected) };
    for row in rows.and_then(Value::as_array_mut).into_iter().flatten().filter(|row| row["kind"] == "request") {
        let ben_key = "7eb12f33c0cc746c89d1b107aca0163fa31209ac0718c6dd3ad295c4f9c95646";
        match (row["position"].as_u64(), row["position"].as_str()) {
            // An expense with a guest's share of 10.00.
            (Some(13), _) => row["amount"] = json!(4000),
            (_, Some("13")) => row["amount"] = json!("40.00"),
            // A cash repayment.
            (Some(17), _) => row["counterparty"] = json!({ "id": 1, "key": ben_key, "name": "Ben" }),
            (_, Some("17")) => (row["counterparty"], row["counterparty_key"]) = (json!("Ben"), json!(ben_key)),
            _ => {}
        }
    }
}

/// Adds the prefix that release 0.5.0 omitted because of bug 2131. Only the fixture's failover stall has an order 000.
fn correct_order_numbers(value: &mut Value) {
    match value {
        Value::Array(items) => items.iter_mut().for_each(correct_order_numbers),
        Value::Object(fields) if fields.get("order_number") == Some(&json!("000")) => {
            fields["order_number"] = json!("JY000")
        }
        Value::Object(fields) => fields.values_mut().for_each(correct_order_numbers),
        _ => {}
    }
}

#[tokio::test]
async fn read_commands_print_what_release_0_5_0_printed() {
    let fixture = Fixture::unpack(&["v5", "v5-golden"]).await;
    for (path, group_ids) in fixture.read_json("files.json").as_object().unwrap() {
        assert_eq!(fixture.run_json(&format!("verify {path}")).await["group_ids"], *group_ids, "{path}");
    }
    for (name, records) in fixture.read_json("golden.json").as_object().unwrap() {
        let mut phone = fixture.0.start_phone(name.clone().leak()).await;
        for record in records.as_array().unwrap() {
            let (line, mut expected) = (record["line"].as_str().unwrap(), record["output"].clone());
            let context = format!("{name} `{line}`");
            let output = fixture.run_command(&format!("{line} --data-dir {name}")).await;
            assert_eq!(output.exit_code, record["exit_code"], "{context}: {output:?}");
            if let Some(expected_text) = expected.as_str() {
                let mut rows = parse_rows(expected_text);
                correct_kitty_output(name, line, &mut rows);
                assert_extends(&parse_rows(&output.stdout), &rows, &context);
                continue;
            }
            let actual: Value = serde_json::from_str(&output.stdout).unwrap();
            if let Some(expected_error) = expected.get("error") {
                assert_eq!(actual["error"]["code"], expected_error["code"], "{context}");
                continue;
            }
            for (_, fields) in VARIABLE_FIELDS.iter().filter(|(command, _)| line.split(' ').next() == Some(command)) {
                expected.as_object_mut().unwrap().retain(|field, _| !fields.contains(&field.as_str()));
            }
            correct_kitty_output(name, line, &mut expected);
            correct_order_numbers(&mut expected);
            assert_extends(&actual, &expected, &context);
        }
        phone.process.kill().await.unwrap();
    }
}

#[tokio::test]
async fn kitty_of_release_0_5_0_orders_its_pending_entries_and_admits_its_invite() {
    let fixture = Fixture::unpack(&["v5"]).await;
    let [ann, ben, cleo, _dev, nia] = fixture.start_phones(["Ann", "Ben", "Cleo", "Dev", "Nia"]).await;
    ben.run_json(&["wait", "pending-payment", "--timeout", "80"]).await;
    ann.run_json(&["wait", "pending-expense", "--timeout", "80"]).await;
    // The positions below show that the repeated id pays nothing.
    ann.run_json(&["pay", "Ben", "12.50", "--memo", "Groceries", "--id", "groceries"]).await;
    nia.run_json(&["join", &fixture.read_text("invite.txt"), "--name", "Nia", "--timeout", "80"]).await;
    nia.run_json(&["pay", "Cleo", "1", "--timeout", "80"]).await;
    cleo.wait_for_balance(-900).await;
    let expected = json!({ "Ann": -800, "Ben": 2800, "Cleo": -900, "Dev": 0, "Gus": -1000, "Nia": -100 });
    assert_eq!(wait_for_net_positions(&cleo).await, expected);
}

#[tokio::test]
async fn continuation_of_release_0_5_0_counts_its_copy_once_after_the_old_group_revives() {
    let fixture = Fixture::unpack(&["v5"]).await;
    let old_group_id = fixture.read_group_id("kitties/Trip-old.json").await;
    let [eva, fay, _hal, _ida] = fixture.start_phones(["Eva", "Fay", "Hal", "Ida"]).await;
    eva.run_json(&["wait", "carried", "--group", &old_group_id, "--timeout", "80"]).await;
    fay.run_json(&["split", "2", "Eva", "Fay", "--timeout", "80"]).await;
    let expected = json!({ "Eva": -400, "Fay": -1600, "Hal": 3000, "Ida": -1000 });
    assert_eq!(wait_for_net_positions(&fay).await, expected);
}

#[tokio::test]
async fn stall_of_release_0_5_0_keeps_its_blocks_its_failover_and_its_payout_journal() {
    let fixture = Fixture::unpack(&["v5"]).await;
    let (code, issuer) = (fixture.read_text("code.txt"), fixture.read_text("issuer.txt"));
    let payout_line = format!("payout statements --issuer {issuer} --vendors vendors.csv --journal payouts");
    assert_eq!(fixture.run_json(&payout_line).await["is_new"], false);

    // Only the failover stall runs, so its till must have kept the block list.
    let [sam, cat, dan, eli] = fixture.start_phones(["Sam", "Cat", "Dan", "Eli"]).await;
    let purchase = cat.run_json(&["buy", &code, "7", "--timeout", "80"]).await;
    let failover_id = purchase["failover_group_id"].as_str().unwrap();
    let refused = eli.run_command(&["buy", &code, "1", "--timeout", "80", "--json"]).await.expect_json(3);
    assert_eq!(refused["reason"], "ticket_blocked");

    let vic = fixture.0.start_phone("Vic").await;
    dan.run_json(&["buy", &code, "1", "--timeout", "80"]).await;
    let count_groups = async |phone: &Phone| phone.run_json(&["groups"]).await["groups"].as_array().unwrap().len();
    wait_until(async || count_groups(&vic).await == 2).await;
    let groups = vic.run_json(&["groups"]).await;
    let group_ids =
        Vec::from_iter(groups["groups"].as_array().unwrap().iter().map(|each| each["group_id"].as_str().unwrap()));
    for group_id in &group_ids {
        let till = if *group_id == failover_id { &sam } else { &vic };
        till.run_json(&["dissolve", "--group", group_id, "--timeout", "80"]).await;
    }
    for (phone, group_id) in [&vic, &sam].into_iter().flat_map(|phone| group_ids.iter().map(move |id| (phone, id))) {
        let (name, options) = (phone.name, format!("--group {group_id} --challenge {CHALLENGE} --timeout 80"));
        fixture
            .run_json(&format!("statement --data-dir {name} {options} --output statements/{name}-{group_id}.json"))
            .await;
    }
    let lists = "--tickets tickets.csv --tickets gate.csv --top-ups top-ups.csv";
    fixture.run_json(&format!("{payout_line} {lists} --challenge {CHALLENGE} --final")).await;
    let rows = parse_rows(&fixture.read_text("payouts/batch-3.csv"));
    let sum_payments = |kind: &str| -> u64 {
        let rows = rows.as_array().unwrap().iter().filter(|row| (row["kind"] == "vendor") == (kind == "vendor"));
        rows.map(|row| row["pay"].as_str().unwrap().replace('.', "").parse::<u64>().unwrap()).sum()
    };
    // The vendor has sold 8.00 more at a commission of 10%. Of the 130.00 issued, it has 31.00, and the blocked 25.00 is reserved.
    assert_eq!([sum_payments("vendor"), sum_payments("customer")], [720, 7400], "{rows:#}");
}
