//! What the commands of a kitty select, report and warn of.

use std::time::Duration;

use serde_json::json;

use super::{form_kitty, join_kitty, read_nets, wait_for_debts};
use crate::common::{Network, Phone, wait_until};
use crate::support::Operator;

async fn get_group_id(phone: &Phone) -> String {
    phone.run_line("status").await["group_id"].as_str().unwrap().to_owned()
}

async fn find_expense_id(phone: &Phone, memo: &str) -> String {
    let debts = phone.run_line("debts").await;
    let expense = debts["expenses"].as_array().unwrap().iter().find(|each| each["reference"] == memo);
    expense.unwrap()["id"].as_str().unwrap().to_owned()
}

/// Bugs 2316, 2317 and 2319.
#[tokio::test]
async fn continuation_without_a_quorum_is_not_continued_and_is_missed_if_its_store_is_damaged() {
    let network = Network::start().await;
    let [mut ann, mut ben, mut cy] = form_kitty(&network, ["Ann", "Ben", "Cy"]).await;
    ann.run_line("split 10 Ann Ben").await;
    wait_for_debts(&ben, &[("Ann", 500), ("Ben", -500)], 0).await;
    let old_id = get_group_id(&ann).await;
    cy.process.kill().await.unwrap();
    ann.run_line("continue").await;
    join_kitty(&ben, &ann).await;
    let new_id = get_group_id(&ben).await;
    let warning = ben.run_command(&["pay", "Ann", "5"]).await.stderr;
    assert!(warning.contains("your share of their expense still counts"), "{warning}");

    // `Phone::wait_for_status` reads the first listed group, which may be the old one.
    wait_until(async || ben.run_line("status").await["voter_count"] == 2).await;
    ann.process.kill().await.unwrap();
    ben.run_line("pay @0 1 --no-wait").await;
    wait_until(async || ben.run_line("status").await["needed_voter_count"] == 1).await;
    assert_eq!(ben.run_line("continue").await["group_id"], new_id);

    ben.process.kill().await.unwrap();
    let path = ben.data_directory.join(format!("groups/{new_id}.redb"));
    std::fs::write(&path, &std::fs::read(&path).unwrap()[..8192]).unwrap();
    let ben = network.start_phone("Ben").await;
    let debts = ben.run_line(format!("debts --group {old_id}")).await;
    assert_eq!((&debts["is_provisional"], &debts["missing_groups"][0]["group_id"]), (&json!(true), &json!(new_id)));
    ben.expect_error(&["continue", "--group", "Camp"], "already_continued").await;
}

/// Bug 2304.
#[tokio::test]
async fn rejected_payment_whose_copy_counts_is_reported_as_counted() {
    let network = Network::start().await;
    let [ann, mut ben, cy] = form_kitty(&network, ["Ann", "Ben", "Cy"]).await;
    let old_id = get_group_id(&ann).await;
    let position = ben.run_line("request Ann 7").await["position"].take();
    ann.run_line("wake").await;
    // Ann's payment follows Ben's cancellation in the group's order. Her provisional view executes her own account first.
    cy.process.pause().unwrap();
    ben.run_line(format!("cancel-request {position} --no-wait")).await;
    ann.wait_for_status(|status| status.needed_voter_count > 0).await;
    ann.run_line(format!("pay-request {position} --id taxi --no-wait")).await;
    ann.run_line("continue").await;
    cy.process.resume().unwrap();
    let outcome = ann.run_line(format!("wait taxi --group {old_id}")).await;
    assert_eq!((&outcome["state"], &outcome["is_copy_counted"]), (&json!("rejected"), &json!(true)));
    assert_eq!(read_nets(&ann.run_line("debts").await)["Ann"], -700);
    let warning = ann.run_command(&["split", "7", "Ann", "--guest", "Gus"]).await.stderr;
    assert!(warning.contains("was entered again and counts"), "{warning}");
    ben.process.kill().await.unwrap();
}

/// Bugs 2320, 2322, 2323, 2324 and 2835.
#[tokio::test]
async fn history_and_cancellations_state_what_happened() {
    let network = Network::start().await;
    let [ann, ben, _cy] = form_kitty(&network, ["Ann", "Ben", "Cy"]).await;
    ann.run_line("split 30 Ann Ben --guest Gus --memo Taxi").await;
    ann.run_json(&["repay", "Ben", "4", "--memo", "Cash repayment"]).await;
    let entries = ann.run_line("history --limit 2").await["entries"].take();
    assert_eq!((&entries[0]["counterparty"]["name"], &entries[1]["amount"]), (&json!("Ben"), &json!(2000)));

    ann.run_line("split 5 Ben").await;
    let expenses = ann.run_line("debts").await["expenses"].take();
    assert_eq!([1, 2].map(|index| expenses[index]["is_repayment"].clone()), [true, false]);

    ben.run_line(format!("pay-request {}", ann.run_line("split 90 --memo Dinner").await["position"])).await;
    ann.wait_for_balance(3000).await;
    let (dinner_id, taxi_id) = (find_expense_id(&ann, "Dinner").await, find_expense_id(&ann, "Taxi").await);
    let warning = ann.run_command(&["cancel-expense", &dinner_id, "--id", "first"]).await.stderr;
    assert!(warning.contains("30.00 EUR by Ben"), "{warning}");
    ann.run_line(format!("cancel-expense {dinner_id} --id first")).await;
    for other_id in [&taxi_id[..], "000000000000"] {
        ann.expect_error(&["cancel-expense", other_id, "--id", "first"], "submission_id_conflict").await;
    }

    let key = ann.run_line("status").await["key"].take();
    let copy =
        json!({"min_nonce": 0, "min_position": 0, "memo": "", "content": {"payment": {"payee": key, "amount": 1}}});
    for (tag, action) in [("ab", json!({"copy": copy})), ("00", json!("cancel"))] {
        let origin = json!({"group": "11".repeat(32), "author": key, "tag": tag.repeat(6)});
        let request =
            serde_json::from_value(json!({"carry": {"entry": {"origin": origin, "action": action}}})).unwrap();
        let result = ann.connect_group().await.submit_by_name(&"invented".parse().unwrap(), &request, &[]).await;
        assert_eq!(result.unwrap_err().get_code(), "invalid_argument");
    }
}

/// Bugs 2327 and 2328.
#[tokio::test]
async fn visited_stall_never_displaces_a_kitty_and_its_purchases_are_found() {
    let (operator, network) = (Operator::create().await, Network::start().await);
    let [ann] = form_kitty(&network, ["Ann"]).await;
    let kitty_id = get_group_id(&ann).await;
    let till = network.start_phone("Till").await;
    till.run_json(&["stall", "open", &operator.run_text("issuer vendor Tacos --key issuer.key").await]).await;
    let code = till.run_text(&["invite", "--stall"]).await;
    ann.run_line(format!("ticket add {}", operator.run_text("issuer ticket 50 --key issuer.key").await)).await;
    till.process.pause().unwrap();
    let text = ann.run_text(&["buy", &code, "4", "--id", "taco", "--no-wait", "--lapse-after", "600"]).await;
    till.process.resume().unwrap();
    assert!(text.contains(&format!("`huddle wait taco --group {:.8}`", get_group_id(&till).await)), "{text}");
    assert_eq!(ann.run_line("wait taco").await["state"], "applied");
    ann.run_line("dissolve").await;
    wait_until(async || ann.run_line(format!("status --group {kitty_id}")).await["phase"] == "dissolved").await;
    assert_eq!(get_group_id(&ann).await, kitty_id);
}

/// Bug 2920: release 0.5.0 sent `repay` as this split, and its id must stay the same request.
#[tokio::test]
async fn repayment_without_a_memo_is_the_request_of_release_0_5() {
    let network = Network::start().await;
    let [ann, _ben] = network.form_group(["Ann", "Ben"]).await;
    let position = ann.run_line("split 4 Ben --id cash").await["position"].take();
    assert_eq!(ann.run_line("repay Ben 4 --id cash").await["position"], position);
}

/// Runs `repay` with `options`, and returns the expense's `is_repayment` and `reference`.
async fn read_repayment(options: &str) -> (bool, String) {
    let network = Network::start().await;
    let [ann, _ben] = network.form_group(["Ann", "Ben"]).await;
    ann.run_line(format!("repay Ben 4{options}")).await;
    let expense = ann.run_line("debts").await["expenses"][0].take();
    (expense["is_repayment"] == true, expense["reference"].as_str().unwrap().to_owned())
}

/// Bug 2835.
#[tokio::test]
async fn repayment_is_labeled_with_or_without_a_memo() {
    assert_eq!(read_repayment("").await, (true, "Cash repayment".to_owned()));
    assert_eq!(read_repayment(" --memo Lunch").await, (true, "Cash repayment: Lunch".to_owned()));
}

#[tokio::test]
#[should_panic(expected = "bug 2835")]
async fn repayment_with_a_chosen_id_is_labeled() {
    assert!(read_repayment(" --id cash").await.0, "bug 2835");
}

/// Bug 3466.
#[tokio::test]
async fn dissolution_just_after_a_return_names_only_the_member_that_is_still_absent() {
    let network = Network::start().await;
    let [ann, ben, cy, dev] = form_kitty(&network, ["Ann", "Ben", "Cy", "Dev"]).await;
    [&ben, &cy, &dev].into_iter().for_each(|phone| phone.process.pause().unwrap());
    ann.run_line("split 4 Ben --no-wait").await;
    wait_until(async || ann.run_line("status").await["missing_voters"].as_array().unwrap().len() == 3).await;
    // A voter counts as present until the group has ordered for 3 s without it.
    tokio::time::sleep(Duration::from_secs(4)).await;
    let resume_members = async {
        tokio::time::sleep(Duration::from_millis(200)).await;
        [&ben, &cy].into_iter().for_each(|phone| phone.process.resume().unwrap());
    };
    let (output, ()) = tokio::join!(ann.run_command(&["dissolve"]), resume_members);
    let names = Vec::from_iter(["Ben", "Cy", "Dev"].into_iter().filter(|name| output.stderr.contains(name)));
    assert_eq!(names, ["Dev"], "{}", output.stderr);
}
