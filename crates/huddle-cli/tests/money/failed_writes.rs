//! Fails or kills each operator's command at each of its writes in turn. Needs `strace`.

use std::collections::BTreeMap;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use tokio::process::Command;

use crate::common::{PROGRAM, run_with_timeout};
use crate::operator_files::Festival;
use crate::support::Operator;

const GATE_FILES: &str = "--batch batch.csv --journal gate.csv";

/// The content of each file, by its relative path.
type Snapshot = BTreeMap<PathBuf, Vec<u8>>;

fn read_snapshot(directory: &Path) -> Snapshot {
    let entries = walkdir::WalkDir::new(directory).into_iter().map(Result::unwrap);
    let paths = entries.filter(|entry| entry.file_type().is_file()).map(walkdir::DirEntry::into_path);
    paths.map(|path| (path.strip_prefix(directory).unwrap().to_owned(), std::fs::read(&path).unwrap())).collect()
}

fn restore_snapshot(directory: &Path, snapshot: &Snapshot) {
    std::fs::remove_dir_all(directory).unwrap();
    for (path, content) in snapshot {
        std::fs::create_dir_all(directory.join(path).parent().unwrap()).unwrap();
        std::fs::write(directory.join(path), content).unwrap();
        std::fs::set_permissions(directory.join(path), PermissionsExt::from_mode(0o600)).unwrap();
    }
}

/// Runs `line` with `fault` at call number `call_number` of `syscall`. Returns whether it succeeded and what it printed, or
/// `None` if it makes fewer calls.
async fn run_with_fault(
    directory: &Path,
    line: &str,
    (syscall, call_number, fault): (&str, usize, &str),
) -> Option<(bool, String)> {
    let trace = tempfile::NamedTempFile::new().unwrap();
    let mut command = Command::new("strace");
    command.arg("-o").arg(trace.path()).arg(format!("--trace={syscall}"));
    command.arg(format!("--inject={syscall}:{fault}:when={call_number}")).arg(PROGRAM).args(line.split_whitespace());
    let output = run_with_timeout(command.current_dir(directory).kill_on_drop(true).output()).await;
    let (output, trace) = (output.expect("strace is installed"), std::fs::read_to_string(trace.path()).unwrap());
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    (trace.contains("(INJECTED)") || trace.contains("killed by")).then_some((output.status.success(), text))
}

/// Asserts that each failure of `line` either changes no file, or says that its result is written or recorded.
async fn assert_failures_are_reported(operator: &Operator, line: &str) {
    let directory = operator.get_path("");
    let (snapshot, mut failure_count) = (read_snapshot(&directory), 0);
    for syscall in ["write", "fsync", "/^rename"] {
        for call_number in 1.. {
            let result = run_with_fault(&directory, line, (syscall, call_number, "error=ENOSPC")).await;
            let is_changed = read_snapshot(&directory) != snapshot;
            restore_snapshot(&directory, &snapshot);
            let Some((is_success, text)) = result else { break };
            let is_reported = ["is recorded", "is written"].iter().any(|each| text.contains(each));
            assert!(is_success || is_reported == is_changed, "`{line}`, {syscall} {call_number}: {text}");
            failure_count += usize::from(!is_success);
        }
    }
    assert!(failure_count >= 3, "`{line}` failed {failure_count} times");
    operator.run_text(line).await;
}

#[tokio::test]
async fn failed_issuer_or_gate_command_changes_nothing_or_says_what_it_recorded() {
    let operator = Operator::create().await;
    operator.write_file("orders.csv", "name,amount\nTacos,5\n");
    for line in [
        "issuer ticket --csv orders.csv --output tickets.csv --key issuer.key",
        "issuer vendor --csv orders.csv --output vendors.csv --key issuer.key",
        "issuer redact --tickets tickets.csv --output listed.csv",
        "issuer batch 3x20 --cashier Ann --key issuer.key --output batch.csv --journal gate.csv",
        &format!("gate sell 20 {GATE_FILES}"),
        &format!("gate close --drawer 20 {GATE_FILES}"),
        "issuer block-list --key issuer.key --output blocks.bin --add tickets.csv",
    ] {
        assert_failures_are_reported(&operator, line).await;
    }
}

#[tokio::test]
async fn failed_payout_settlement_or_reissue_changes_nothing_or_says_what_it_recorded() {
    let festival = Festival::start().await;
    festival.serve_new_customer("Ada", &festival.ticket["ticket"], "40").await;
    festival.till.run_line(format!("ticket block {}", festival.issue_block("").await)).await;
    festival.close_stall("Bar").await;
    let (operator, lists) = (&festival.operator, "--tickets tickets.csv --vendors vendors.csv");
    let terms = format!("statements --issuer {} {lists} {}", operator.issuer, operator.challenge_option);
    for line in [
        format!("issuer reissue {} --key issuer.key {lists} --statements statements", festival.ticket["ticket_key"]),
        format!("settle {terms} --output settlement"),
        format!("payout {terms} --journal payouts --new-journal"),
    ] {
        assert_failures_are_reported(operator, &line).await;
    }
}

#[tokio::test]
async fn recorded_sale_whose_ticket_was_not_shown_is_printed_by_the_advised_command() {
    let operator = Operator::create().await;
    operator.run_text("issuer batch 3x20 --cashier Ann --key issuer.key --output batch.csv --journal gate.csv").await;
    let line = format!("gate sell 20 {GATE_FILES}");
    let (_, text) = run_with_fault(&operator.get_path(""), &line, ("/^rename", 2, "error=EIO")).await.unwrap();
    let id = text.split_once("--id ").expect(&text).1.split(|each: char| !each.is_alphanumeric()).next().unwrap();
    let sale = operator.run_command(format!("{line} --id {id} --json")).await.expect_json(0);
    assert_eq!((&sale["is_new"], operator.read_csv("gate.csv").len()), (&false.into(), 1));
    assert_eq!(sale["ticket_key"], operator.read_csv("gate.csv")[0]["ticket_key"]);
}

#[tokio::test]
async fn killed_sale_leaves_no_secret_that_later_sales_do_not_erase() {
    let operator = Operator::create().await;
    operator.run_text("issuer batch 20x20 --cashier Ann --key issuer.key --output batch.csv --journal gate.csv").await;
    let (directory, line) = (operator.get_path(""), format!("gate sell 20 {GATE_FILES}"));
    for call_number in 1..=4 {
        run_with_fault(&directory, &line, ("fsync", call_number, "signal=KILL")).await.unwrap();
        let secret = operator.run_text(&line).await;
        operator.run_text(&line).await;
        for (path, content) in read_snapshot(&directory) {
            assert!(!String::from_utf8_lossy(&content).contains(&secret), "fsync {call_number}: {}", path.display());
        }
    }
}
