//! A name selects the same account when a request executes as when it was submitted, or none.

use huddle_engine::Request;

use crate::common::Network;

#[tokio::test]
async fn every_command_by_name_is_rejected_if_a_namesake_joined_while_its_node_slept() {
    let network = Network::start().await;
    let [ann, _ben, cy, _di, _ed] = network.form_group(["Ann", "Ben", "Cy", "Di", "Ed"]).await;
    ann.run_line("appoint-host Cy").await;
    ann.suspend_voter().await;
    let namesake = network.start_phone("Namesake").await;
    namesake.run_line(format!("join {} --name ben", cy.run_text(&["invite"]).await)).await;
    let ambiguous_lines =
        ["pay Ben 1", "deposit 1 --to Ben", "request Ben 1", "split 3 Ann Cy Ben", "appoint-host Ben"];
    let unique_lines = ["pay Cy 1", "pay @1 1", "split 3 Ann Cy @1"];
    for (index, line) in ambiguous_lines.iter().chain(&unique_lines).chain(&["split 6"]).enumerate() {
        ann.run_line(format!("{line} --id line-{index} --no-wait")).await;
    }
    ann.run_line("wake").await;
    for index in 0..ambiguous_lines.len() {
        assert_eq!(ann.expect_rejection(format!("wait line-{index}")).await, "ambiguous_account", "bug 249: {index}");
    }
    for index in 5..8 {
        assert_eq!(ann.run_line(format!("wait line-{index}")).await["state"], "applied");
    }
    assert_eq!(ann.expect_rejection("wait line-8").await, "ambiguous_participants");
}

#[tokio::test]
async fn http_api_checks_each_name_against_the_accounts_of_the_request() {
    let network = Network::start().await;
    let [ann, _zoe] = network.form_group(["Ann", "Zoë & Al, Jr"]).await;
    let client = ann.process.client();
    let group = client.select_group(client.list_groups().await.unwrap().groups[0].group_id);
    let payee = group.list_members().await.unwrap()[1].key;
    let (id, request) = ("lunch".parse().unwrap(), Request::Transfer { payee, amount: 1, reference: String::new() });
    for name in ["Ann", ""] {
        let error = group.submit_by_name(&id, &request, &[name.to_owned()]).await.unwrap_err();
        assert_eq!(error.get_code(), "invalid_argument");
    }
    group.submit_by_name(&id, &request, &["zoë & al, jr".to_owned()]).await.unwrap();
    assert_eq!(group.wait_for_outcome(&id).await.unwrap().reason, None);
}
