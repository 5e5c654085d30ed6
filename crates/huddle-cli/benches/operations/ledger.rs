//! A group of four members, when it is new and after `ENTRY_COUNT` payments of the measured node.

use std::time::Duration;

use futures_util::{StreamExt, stream};
use huddle_engine::{Phase, Request};

use crate::common::{Network, Phone};
use crate::timing::{REPETITION_COUNT, print_header, read_size, time_command, time_operation, time_request};

const DEFAULT_ENTRY_COUNT: u64 = 100_000;
const CONCURRENT_SUBMISSION_COUNT: usize = 8;

async fn time_reads(phone: &Phone) {
    let group = phone.connect_group().await;
    let middle = group.get_log_head(None).await.unwrap().length / 2;
    let (page_path, head_path) =
        (format!("/entries?scope=all&limit=1000&cursor={middle}"), format!("/head?length={middle}"));
    for path in
        ["", "/balance", "/members", "/submissions", "/entries?order=descending", &page_path, &head_path, "/metrics"]
    {
        time_request(&format!("GET …{path}"), || group.build_request(reqwest::Method::GET, path)).await;
    }
    for command in ["status", "balance", "members", "pending", "history", "history --all --limit 1000", "invite --qr"] {
        time_command(phone, REPETITION_COUNT, command).await;
    }
}

async fn time_exports(network: &Network, phone: &Phone) {
    let position = phone.connect_group().await.get_log_head(None).await.unwrap().length / 2;
    for command in [&format!("receipt {position}"), "statement", "export", "export --all --json"] {
        let path = network.directory.path().join("export");
        let arguments: Vec<_> = command.split(' ').chain(["--output", path.to_str().unwrap()]).collect();
        time_operation(&format!("huddle {command}"), 1, async || phone.run_text(&arguments).await).await;
        std::fs::remove_file(&path).unwrap();
    }
}

async fn time_membership(network: &Network, host: &Phone, newcomer_name: &'static str) {
    let (newcomer, invite) = (network.start_phone(newcomer_name).await, host.run_text(&["invite"]).await);
    time_operation("huddle join", 1, async || newcomer.run_text(&["join", &invite]).await).await;
    for commands in [&["sleep", "wake"][..], &["leave"]] {
        newcomer.wait_for_status(|status| status.phase == Phase::Voting).await;
        for command in commands {
            time_command(&newcomer, 1, command).await;
        }
    }
}

async fn fill_log(payer: &Phone, payee: &Phone, entry_count: u64) {
    let group = payer.connect_group().await;
    let payee = payee.process.client().get_node_info().await.unwrap().key;
    let request = Request::Transfer { payee, amount: 1, reference: String::new() };
    let submit_payment = async |index: u64| {
        let id = format!("{index:08}").parse().unwrap();
        while let Err(error) = group.submit(&id, &request).await {
            assert!(error.is_retryable(), "payment {index}: {error}");
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        if (index + 1).is_multiple_of(DEFAULT_ENTRY_COUNT) {
            eprintln!("submitted {} of {entry_count} payments", index + 1);
        }
    };
    stream::iter(0..entry_count).for_each_concurrent(CONCURRENT_SUBMISSION_COUNT, &submit_payment).await;
    // Payments are ordered by nonce, so this one waits for all the others.
    payer.run_text(&["pay", &payee.to_string(), "1"]).await;
}

pub async fn time_ledger() {
    let entry_count = read_size("ENTRY_COUNT", DEFAULT_ENTRY_COUNT);
    let network = Network::start().await;
    let [mut ann, ben, _cleo, _dev] = network.form_group(["Ann", "Ben", "Cleo", "Dev"]).await;
    ann.run_text(&["deposit", "1000000"]).await;
    for (entry_count, newcomer_name) in [(0, "Eva"), (entry_count, "Finn")] {
        print_header(&format!("After {entry_count} payments"));
        time_operation("Making those payments over HTTP", 1, async || fill_log(&ann, &ben, entry_count).await).await;
        time_reads(&ann).await;
        time_exports(&network, &ann).await;
        for command in ["pay Ben 1 --no-wait", "pay Ben 1", "deposit 1"] {
            time_command(&ann, REPETITION_COUNT, command).await;
        }
        // These stay open, and an account may have only a few open requests.
        for command in ["request Ben 1", "split 4"] {
            time_command(&ann, 3, command).await;
        }
        time_membership(&network, &ann, newcomer_name).await;
        let restart_node = async || {
            ann.process.kill().await.unwrap();
            ann = network.start_phone("Ann").await;
            ann.wait_for_status(|status| status.is_current).await
        };
        time_operation("huddle node, from SIGKILL until current", 3, restart_node).await;
    }
    time_command(&ann, 1, "dissolve").await;
}
