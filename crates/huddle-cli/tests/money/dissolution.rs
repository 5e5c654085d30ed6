//! The end of a group.

use std::time::Duration;

use huddle_engine::Phase;
use serde_json::{Value, json};

use crate::common::{Network, Phone, wait_until};

/// Returns the closing checkpoint and the balances in the statement of `member`.
async fn read_closing_state(member: &Phone) -> (Value, Value) {
    member.wait_for_status(|status| status.phase == Phase::Dissolved).await;
    let mut view = member.run_line("statement").await;
    assert_eq!(view["is_closed"], true);
    let file: Value = serde_json::from_str(view["file"].as_str().unwrap()).unwrap();
    let chain = file["proof"]["statement"]["chain"].as_array().unwrap();
    (chain.last().unwrap()["checkpoint"].clone(), view["balances"].take())
}

async fn count_sent_datagrams(members: &[&Phone]) -> u64 {
    let mut count = 0;
    for member in members {
        count += member.connect_group().await.get_metrics().await.unwrap().counters["link_sent_count"];
    }
    count
}

#[tokio::test]
async fn absent_member_learns_its_outcomes_and_fetches_the_same_statement_then_the_radio_is_quiet() {
    let network = Network::start().await;
    let [ann, ben, cleo, dev, mut eva] = network.form_group(["Ann", "Ben", "Cleo", "Dev", "Eva"]).await;
    ann.run_line("pay Eva 7").await;
    eva.suspend_voter().await;
    eva.run_line("pay Ben 1 --id late --no-wait").await;
    eva.process.kill().await.unwrap();
    ann.run_line("pay Eva 2").await;
    ann.run_line("dissolve").await;
    ann.expect_error(&["pay", "Ben", "1"], "dissolved").await;
    let expected = read_closing_state(&ann).await;
    assert_eq!(expected.1[4]["balance"], 900);
    let is_quiet = async |members: &[&Phone]| {
        let count_before = count_sent_datagrams(members).await;
        tokio::time::sleep(Duration::from_secs(4)).await;
        count_sent_datagrams(members).await == count_before
    };
    wait_until(async || is_quiet(&[&ann, &ben, &cleo, &dev]).await).await;

    let eva = network.start_phone("Eva").await;
    assert_eq!(eva.expect_rejection("wait late").await, "dissolved");
    for member in [&ben, &cleo, &dev, &eva] {
        assert_eq!(read_closing_state(member).await, expected);
    }
    wait_until(async || is_quiet(&[&ann, &ben, &cleo, &dev, &eva]).await).await;
}

#[tokio::test]
async fn members_dissolve_only_with_a_quorum_of_votes() {
    let network = Network::start().await;
    let [ann, ben, cleo, dev] = network.form_group(["Ann", "Ben", "Cleo", "Dev"]).await;
    for member in [&ben, &cleo] {
        assert!(member.run_text(&["dissolve"]).await.contains("vote to dissolve"));
    }
    let position = ann.run_line("split 10 Ben Cleo --weights 2,1").await["position"].take();
    let shares = ann.run_line("requests").await[0]["shares"].take();
    assert_eq!([&shares[0]["amount"], &shares[1]["amount"]], [667, 333]);
    ann.run_line(format!("cancel-request {position}")).await;
    assert_eq!(ann.run_line("requests").await, json!([]));
    dev.run_line("dissolve").await;
    assert_eq!(read_closing_state(&ann).await, read_closing_state(&dev).await);
}
