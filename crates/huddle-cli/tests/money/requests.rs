//! Shares of a split that are still unpaid when the group ends.

use crate::common::{Network, wait_until};
use crate::support::Operator;

#[tokio::test]
async fn unpaid_share_stays_on_the_statement_and_in_the_settlement() {
    let (operator, network) = (Operator::create().await, Network::start().await);
    let [ann, ben, cy] =
        [network.start_phone("Ann").await, network.start_phone("Ben").await, network.start_phone("Cy").await];
    ann.run_line("create Camp --name Ann --credit-limit 100").await;
    for member in [&ben, &cy] {
        member.run_json(&["join", &ann.run_text(&["invite"]).await, "--name", member.name]).await;
    }
    wait_until(async || ann.run_line("members").await.as_array().unwrap().len() == 3).await;
    let position = ann.run_line("split 90 --memo =Groceries").await["position"].to_string();
    wait_until(async || ben.run_line("requests").await[0].is_object()).await;
    ben.run_line(format!("cancel-request {position}")).await;
    ann.run_line("dissolve").await;

    let details = ann.run_text(&["requests", &position]).await;
    let words = details.split_whitespace().filter(|word| !word.starts_with('@')).collect::<Vec<_>>().join(" ");
    assert!(
        words.contains("90.00 EUR in total") && words.ends_with("Ben 30.00 EUR declined Cy 30.00 EUR unpaid"),
        "{details}"
    );
    assert!(ann.run_text(&["history"]).await.contains("share declined"));
    let statement = ann.run_text(&["statement", "--output", operator.get_path("Camp.json").to_str().unwrap()]).await;
    let settlement = operator.run_text("settle Camp.json --output settlement").await;
    assert!(settlement.contains("has expenses, which settlement omits"), "{settlement}");
    for (text, title) in [(statement, "Shares of expenses"), (settlement, "Unpaid requests")] {
        let line = text.split_once(title).unwrap().1.lines().find(|each| each.contains("Cy")).unwrap();
        assert!(["Cy", "Ann", "30.00 EUR", "=Groceries"].iter().all(|part| line.contains(part)), "{text}");
    }
    let [row] = &operator.read_csv("settlement/unpaid.csv")[..] else { panic!("expected one row") };
    assert_eq!([&row["debtor"], &row["payee"], &row["amount"], &row["memo"]], ["Cy", "Ann", "30.00", "'=Groceries"]);
}

/// Bug 2235.
#[tokio::test]
async fn share_of_a_guest_is_listed_as_unpaid() {
    let (operator, network) = (Operator::create().await, Network::start().await);
    let ann = network.start_phone("Ann").await;
    for line in ["create Camp --name Ann", "split 36 Ann --guest Pia --memo Ferry", "dissolve"] {
        ann.run_line(line).await;
    }
    ann.run_text(&["statement", "--output", operator.get_path("Camp.json").to_str().unwrap()]).await;
    operator.run_text("settle Camp.json --output settlement").await;
    let [row] = &operator.read_csv("settlement/unpaid.csv")[..] else { panic!("expected one row") };
    assert_eq!(["debtor", "debtor_key", "payee", "amount"].map(|name| &row[name]), ["Pia", "", "Ann", "18.00"]);
}
