//! Compares the read commands with what release 0.4.1 printed for the same data directories.

use serde_json::Value;

use crate::{Fixture, RELEASES, assert_extends};

/// The fields in which an archive may differ, by command. Release 0.4.1 ran the group while it answered.
const VARIABLE_FIELDS: [(&str, &[&str]); 5] = [
    // An archive has its own phase and waits for nobody. A sole voter was current, and ordered blocks.
    ("status", &["phase", "is_current", "height", "needed_voter_count", "missing_voters", "store_notice"]),
    ("balance", &["is_current", "is_refreshing", "spendable"]),
    ("history", &["is_current"]),
    ("stall", &["is_current"]),
    // The export made a sole voter certify a checkpoint. The next command verifies the file.
    ("statement", &["file", "uncertified_entry_count"]),
];

/// Asserts that `actual` is the final form of the `expected` error: what an archive lacks never arrives.
#[track_caller]
fn assert_final_error(actual: &Value, expected: &Value, context: &str) {
    let expected_code = if expected["retryable"] == true { "log_unavailable".into() } else { expected["code"].clone() };
    assert_eq!((&actual["code"], &actual["retryable"]), (&expected_code, &false.into()), "{context}");
}

async fn compare_release(release: &str) {
    let fixture = Fixture::unpack(&[release, &format!("{release}-golden")]).await;
    for (name, records) in fixture.read_json("golden.json").as_object().unwrap() {
        let _phone = fixture.0.start_phone(name.clone().leak()).await;
        for record in records.as_array().unwrap() {
            let (line, mut expected) = (record["line"].as_str().unwrap(), record["output"].clone());
            let context = format!("{release} {name} `{line}`");
            let output = fixture.run_command(&format!("{line} --data-dir {name}")).await;
            assert_eq!(output.exit_code, record["exit_code"], "{context}: {output:?}");
            if expected.is_string() {
                assert_eq!(output.stdout.replace("\r\n", "\n"), expected, "{context}");
                continue;
            }
            let actual: Value = serde_json::from_str(&output.stdout).unwrap();
            if let Some(expected_error) = expected.get("error") {
                assert_final_error(&actual["error"], expected_error, &context);
                continue;
            }
            for (_, fields) in VARIABLE_FIELDS.iter().filter(|(command, _)| line.split(' ').next() == Some(command)) {
                expected.as_object_mut().unwrap().retain(|field, _| !fields.contains(&field.as_str()));
            }
            assert_extends(&actual, &expected, &context);
            if line.starts_with("status") {
                assert_eq!(actual["phase"], "archived", "{context}");
                assert_eq!(actual["is_current"], name == "Bea", "{context}: only her stall has dissolved");
            }
        }
    }
}

#[tokio::test]
async fn read_commands_print_what_release_0_4_1_printed() {
    for release in RELEASES {
        compare_release(release).await;
    }
}
