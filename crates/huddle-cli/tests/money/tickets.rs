//! What a ticket holder can and cannot spend.

use huddle_ledger::testing::{TestGroup, create_genesis};
use huddle_ledger::{Proof, Statement};
use huddle_types::Genesis;

use crate::common::{Network, wait_until};
use crate::support::{Operator, Stall, get_remaining_value, start_customer};

#[tokio::test]
async fn honest_holder_never_signs_a_double_draw_across_restarts_and_return_visits() {
    let (operator, network) = (Operator::create().await, Network::start().await);
    let ticket = operator.run_text("issuer ticket 30 --key issuer.key").await;
    let (tacos, beer) =
        (operator.open_stall(&network, "Tacos", "Tia").await, operator.open_stall(&network, "Beer", "Bert").await);
    let mut ada = start_customer(&network, "Ada", &ticket).await;
    tokio::join!(tacos.serve_customer(&ada, "5"), beer.serve_customer(&ada, "7"));

    let interrupted = format!("buy {} 3 --id round-2", beer.code);
    ada.run_line(format!("{interrupted} --no-wait")).await;
    ada.process.kill().await.unwrap();
    let ada = start_customer(&network, "Ada", &ticket).await;
    ada.run_line(interrupted).await;
    ada.run_line("leave --group Tacos").await;
    tacos.serve_customer(&ada, "4").await;
    assert_eq!(get_remaining_value(&ada).await, 1100);

    assert_eq!(ada.expect_rejection(format!("buy {} 11.01", tacos.code)).await, "ticket_exhausted");
    beer.serve_customer(&ada, "11").await;
    tacos.vendor.wait_for_balance(900).await;
    beer.vendor.wait_for_balance(2100).await;
    assert_eq!(ada.run_line("ticket proofs").await, serde_json::json!([]));
}

#[tokio::test]
async fn shortfall_is_an_error_in_range_and_leaves_the_id_unused() {
    let (operator, network) = (Operator::create().await, Network::start().await);
    let stall = operator.open_stall(&network, "Tacos", "Tia").await;
    let ada = start_customer(&network, "Ada", &operator.run_text("issuer ticket 10 --key issuer.key").await).await;
    stall.serve_customer(&ada, "6").await;
    ada.expect_error(&["buy", &stall.code, "5", "--id", "order"], "ticket_exhausted").await;
    ada.run_line(format!("buy {} 4 --id order", stall.code)).await;
}

#[tokio::test]
async fn stall_refuses_foreign_copied_and_over_limit_tickets_without_using_their_value() {
    let (operator, stranger, network) = (Operator::create().await, Operator::create().await, Network::start().await);
    let stall = operator.open_stall(&network, "Tacos", "Tia").await;
    let ada = start_customer(&network, "Ada", &stranger.run_text("issuer ticket 99 --key issuer.key").await).await;
    ada.expect_error(&["buy", &stall.code, "1"], "invalid_invite").await;

    let ticket = operator.run_text("issuer ticket 100 --key issuer.key").await;
    ada.expect_error(&["ticket", "add", &ticket[..ticket.len() - 4]], "invalid_argument").await;
    ada.run_json(&["ticket", "add", &ticket]).await;
    assert!(ada.expect_error(&["buy", &stall.code, "1,250"], "invalid_amount").await.contains("ambiguous"));
    stall.serve_customer(&ada, "39").await;
    assert_eq!(ada.expect_rejection(format!("buy {} 40.01", stall.code)).await, "draw_limit_exceeded");
    assert_eq!(ada.run_line("ticket list").await[1]["remaining"], 6100);

    let copier = start_customer(&network, "Copier", &ticket).await;
    assert_eq!(copier.expect_rejection(format!("buy {} 1", stall.code)).await, "draw_overlap");
    assert_eq!(get_remaining_value(&copier).await, 10_000);
    assert_eq!(stall.vendor.run_line("balance").await["final"], 3900);
}

#[tokio::test]
async fn proof_from_an_interim_settlement_blocks_the_ticket() {
    let (operator, network) = (Operator::create().await, Network::start().await);
    let ticket = operator.run_text("issuer ticket 30 --key issuer.key").await;
    let mut visits = Vec::new();
    for (stall_name, customer_name) in [("Tacos", "Cy"), ("Beer", "Cy2")] {
        let stall = operator.open_stall(&network, stall_name, stall_name).await;
        let customer = start_customer(&network, customer_name, &ticket).await;
        stall.serve_customer(&customer, "20").await;
        stall.vendor.run_json(&["statement", "--output", operator.get_path(stall_name).to_str().unwrap()]).await;
        visits.push((stall, customer));
    }
    operator
        .run_command(format!("settle Tacos Beer --issuer {} --output interim", operator.issuer))
        .await
        .expect_text(3);
    let proof_path = operator.get_path("interim").join(&operator.read_csv("interim/tickets.csv")[0]["proof"]);
    let (stall, customer) = &visits[0];
    stall.vendor.run_json(&["ticket", "block", proof_path.to_str().unwrap()]).await;
    assert_eq!(customer.expect_rejection(format!("buy {} 1", stall.code)).await, "ticket_blocked");
    stall.vendor.run_json(&["ticket", "proofs", "--output", operator.get_path("held").to_str().unwrap()]).await;
    operator.run_text(format!("verify held/{}", proof_path.file_name().unwrap().display())).await;
}

#[tokio::test]
async fn tickets_combine_and_a_refund_is_spent_at_another_stall() {
    let (operator, network) = (Operator::create().await, Network::start().await);
    let (tacos, beer) =
        (operator.open_stall(&network, "Tacos", "Tia").await, operator.open_stall(&network, "Beer", "Bert").await);
    let ada = start_customer(&network, "Ada", &operator.run_text("issuer ticket 30 --key issuer.key").await).await;
    let second = ada.run_json(&["ticket", "add", &operator.run_text("issuer ticket 30 --key issuer.key").await]).await;
    ada.run_line(format!("buy {} 5 --ticket {}", tacos.code, second["key"].as_str().unwrap())).await;
    assert_eq!(get_remaining_value(&ada).await, 3000);
    let position = tacos.serve_customer(&ada, "40").await;
    tacos.serve_customer(&ada, "15").await;
    ada.expect_error(&["buy", &tacos.code, "1", "--lapse-after", "601"], "invalid_argument").await;

    tacos.vendor.run_line(format!("refund {position} 35")).await;
    ada.run_line("wake").await;
    assert_eq!(get_remaining_value(&ada).await, 2500);
    let history = tacos.vendor.run_line("export").await;
    let payment = history.as_array().unwrap().iter().find(|entry| entry["position"] == position).unwrap();
    assert_eq!(payment["refunded_amount"], 3500);
    beer.serve_customer(&ada, "35").await;

    let directory = operator.get_path("statements");
    ada.run_json(&["ticket", "evidence", "--all-receipts", "--output", directory.to_str().unwrap()]).await;
    beer.vendor.run_json(&["statement", "--output", directory.join("Beer.json").to_str().unwrap()]).await;
    let report =
        operator.run_command(format!("settle statements --issuer {} --json", operator.issuer)).await.expect_json(3);
    let totals = &report["currencies"][0]["totals"];
    assert_eq!([&totals["owed"], &totals["disputed"], &totals["tickets"]["overdraft"]], [6000, 0, 0]);
    assert_eq!(ada.run_line("ticket proofs").await, serde_json::json!([]));
}

#[tokio::test]
async fn lost_ticket_is_reissued_once_and_blocked_without_a_proof() {
    let (operator, network) = (Operator::create().await, Network::start().await);
    operator.write_file("orders.csv", "order,amount\n1001,50\n");
    operator.run_text("issuer ticket --csv orders.csv --output tickets.csv --key issuer.key").await;
    let row = operator.read_csv("tickets.csv").remove(0);
    let (tacos, beer) =
        (operator.open_stall(&network, "Tacos", "Tia").await, operator.open_stall(&network, "Beer", "Bert").await);
    operator.write_file("stalls.csv", format!("group\n{}\n{}\n", tacos.group_id, beer.group_id));
    let save_statement = async |stall: &Stall| {
        let path = operator.get_path(&format!("{}.json", stall.vendor.name));
        stall.vendor.run_json(&["statement", "--output", path.to_str().unwrap()]).await
    };
    let lost = start_customer(&network, "Lost", &row["ticket"]).await;
    tacos.serve_customer(&lost, "12.50").await;
    save_statement(&tacos).await;
    let command = format!(
        "issuer reissue {} --key issuer.key --tickets tickets.csv --stalls stalls.csv --json",
        row["ticket_key"]
    );
    let refusal = operator.run_command(format!("{command} --statements Tacos.json")).await.expect_json(1);
    assert!(refusal["error"]["message"].as_str().unwrap().contains(&beer.group_id), "{refusal}");
    save_statement(&beer).await;
    let command = format!("{command} --statements Tacos.json Beer.json --accept-stale");
    let replacement = operator.run_command(&command).await.expect_json(0);
    assert_eq!(replacement["amount"], 3750);
    operator.run_command(&command).await.expect_json(1);

    // The finder spends before the stalls have the order. Staff enter it at one, and the owner's visit brings it to the other.
    beer.serve_customer(&lost, "2").await;
    beer.vendor.run_json(&["ticket", "block", replacement["block"].as_str().unwrap()]).await;
    let ada = start_customer(&network, "Ada", replacement["ticket"].as_str().unwrap()).await;
    tacos.serve_customer(&ada, "30").await;
    wait_until(async || tacos.vendor.run_line("export --all").await.to_string().contains("ticket_blocked")).await;
    for stall in [&tacos, &beer] {
        assert_eq!(lost.expect_rejection(format!("buy {} 1", stall.code)).await, "ticket_blocked");
        stall.vendor.run_line("dissolve").await;
        save_statement(stall).await;
    }

    let terms = format!("--issuer {} --tickets tickets.csv --stalls stalls.csv", operator.issuer);
    operator.run_text(format!("settle Tacos.json Beer.json {terms} --output settlement")).await;
    let (issued, settled) = (operator.read_csv("tickets.csv"), operator.read_csv("settlement/tickets.csv"));
    let describe = |key: &str| {
        let row = settled.iter().find(|row| row["ticket_key"] == key).unwrap();
        ["drawn", "reissued", "leftover", "overdraft", "proof", "replaced_by"].map(|column| row[column].as_str())
    };
    assert_eq!(issued[1]["order"], "1001");
    assert_eq!(describe(&row["ticket_key"]), ["14.50", "37.50", "0.00", "2.00", "", &issued[1]["ticket_key"]]);
    assert_eq!(describe(&issued[1]["ticket_key"]), ["30.00", "0.00", "7.50", "0.00", "", ""]);
}

#[tokio::test]
async fn settlement_counts_and_names_every_replacement_of_a_ticket() {
    let (operator, network) = (Operator::create().await, Network::start().await);
    operator.write_file("orders.csv", "amount\n50\n");
    operator.run_text("issuer ticket --csv orders.csv --output first.csv --key issuer.key").await;
    std::fs::copy(operator.get_path("first.csv"), operator.get_path("second.csv")).unwrap();
    let stall = operator.open_stall(&network, "Tacos", "Tia").await;
    stall.vendor.run_line("dissolve").await;
    stall.vendor.run_line(format!("statement --output {}", operator.get_path("Tacos.json").display())).await;
    let lost_key = &operator.read_csv("first.csv")[0]["ticket_key"];
    let reissue_line = format!("issuer reissue {lost_key} --key issuer.key --statements Tacos.json --tickets");
    for file_name in ["first.csv", "second.csv"] {
        operator.run_text(format!("{reissue_line} {file_name}")).await;
    }

    assert_eq!(operator.read_csv("first.csv"), operator.read_csv("second.csv"));
    // Release 0.5 gave each replacement a random key.
    let issuer = huddle_node::load_key(&operator.get_path("issuer.key")).unwrap();
    let bearer = huddle_types::BearerTicket::issue(Default::default(), 5000, huddle_types::KeySeed([1; 32]), &issuer);
    let (key, revocation) =
        (bearer.ticket.key, huddle_types::TicketRevocation::sign(lost_key.parse().unwrap(), &issuer));
    let replacement = huddle_types::ReplacementTicket { bearer, revocation };
    operator.write_file("second.csv", format!("ticket_key,ticket\n{key},{replacement}\n"));
    operator.write_file("stalls.csv", format!("group\n{}\n", stall.group_id));

    let settle_line =
        format!("settle Tacos.json --issuer {} --stalls stalls.csv --tickets first.csv --tickets", operator.issuer);
    for (file_name, exit_code, expected_amounts) in
        [("first.csv", 0, [5000, 5000, 0, 0]), ("second.csv", 3, [10_000, 5000, 5000, 5000])]
    {
        let report = operator.run_command(format!("{settle_line} {file_name} --json")).await.expect_json(exit_code);
        let totals = &report["currencies"][0]["totals"]["tickets"];
        assert_eq!(
            ["reissued", "leftover", "reserved", "overdraft"].map(|name| totals[name].as_u64().unwrap()),
            expected_amounts
        );
        assert_eq!(report["repeated_replacements"][lost_key].is_array(), exit_code == 3);
    }
    let text = operator.run_command(format!("{settle_line} second.csv")).await.stdout;
    for file_name in ["first.csv", "second.csv"] {
        assert!(text.contains(&operator.read_csv(file_name).last().unwrap()["ticket_key"]), "{text}");
    }
}

#[tokio::test]
async fn each_file_settles_its_sale_after_the_stall_has_lost_its_quorum() {
    let (operator, network) = (Operator::create().await, Network::start().await);
    let stall = operator.open_stall_with_ledger(&network, "Tacos", "Tia").await;
    let mut staff = Vec::new();
    for name in ["Sam", "Sue", "Sid"] {
        let phone = network.start_phone(name).await;
        phone.run_line(format!("join {} --name {name}", stall.vendor.run_text(&["invite"]).await)).await;
        staff.push(phone);
    }
    stall.vendor.wait_for_status(|status| status.voter_count == 4).await;
    let ada = start_customer(&network, "Ada", &operator.run_text("issuer ticket 30 --key issuer.key").await).await;
    stall.serve_customer(&ada, "2").await;
    let position = stall.serve_customer(&ada, "10").await;
    for phone in &mut staff {
        phone.process.kill().await.unwrap();
    }
    stall.vendor.run_command(&["dissolve", "--timeout", "1"]).await.expect_text(4);
    for phone in [&stall.vendor, &ada] {
        for command in ["statement".to_owned(), format!("receipt {position}")] {
            phone.run_line(format!("{command} --output {}", operator.get_path("file.json").display())).await;
            let line = format!("settle file.json --issuer {} --json", operator.issuer);
            let report = operator.run_command(line).await.expect_json(3);
            std::fs::remove_file(operator.get_path("file.json")).unwrap();
            assert_eq!(report["currencies"][0]["totals"]["owed"], 1200, "{} {command}", phone.name);
        }
    }
}

#[tokio::test]
async fn reissue_refuses_a_statement_that_lacks_the_archived_account_of_the_ticket() {
    let operator = Operator::create().await;
    operator.write_file("orders.csv", format!("amount\n{}", "50\n".repeat(130)));
    operator.run_text("issuer ticket --csv orders.csv --output tickets.csv --key issuer.key").await;
    let mut stall = TestGroup::new(Genesis { issuer: operator.issuer.parse().unwrap(), ..create_genesis(0) });
    let rows = operator.read_csv("tickets.csv");
    for bearer in rows.iter().map(|row| row["ticket"].parse().unwrap()) {
        let customer = stall.join_by_ticket(&bearer).unwrap();
        stall.pay_from_ticket(customer, &bearer, 0..1000, 1000).unwrap();
        stall.run_block();
    }
    let (snapshot, genesis) = (stall.certify_checkpoint(), stall.ledger.genesis());
    let reissue_ticket = async |archived_accounts: &[_]| {
        let chain = stall.select_chain(&genesis.get_initial_roster());
        let statement = Statement::new(genesis.clone(), chain, &snapshot.bytes, archived_accounts).unwrap();
        operator.write_file("stall.json", Proof::Statement(Box::new(statement)).to_json());
        let options = "--key issuer.key --tickets tickets.csv --statements stall.json --accept-stale --json";
        operator.run_command(format!("issuer reissue {} {options}", rows[0]["ticket_key"])).await
    };
    assert_eq!(reissue_ticket(&[]).await.expect_json(1)["error"]["code"], "invalid_argument");
    assert_eq!(reissue_ticket(&stall.list_archived_accounts()).await.expect_json(0)["amount"], 4000);
}

#[tokio::test]
async fn restored_ticket_is_never_drawn_twice() {
    let (operator, network) = (Operator::create().await, Network::start().await);
    let ticket = operator.run_text("issuer ticket 30 --key issuer.key").await;
    let (tacos, beer) =
        (operator.open_stall(&network, "Tacos", "Tia").await, operator.open_stall(&network, "Beer", "Bert").await);
    let mut ada = start_customer(&network, "Ada", &ticket).await;
    let (data_directory, backup) = (ada.data_directory.clone(), network.directory.path().join("backup"));
    let copy_directory = |source: &std::path::Path, target: &std::path::Path| {
        let _ = std::fs::remove_dir_all(target);
        assert!(std::process::Command::new("cp").arg("-a").args([source, target]).status().unwrap().success());
    };
    copy_directory(&data_directory, &backup);
    tacos.serve_customer(&ada, "20").await;

    ada.process.kill().await.unwrap();
    copy_directory(&backup, &data_directory);
    let mut ada = network.start_phone("Ada").await;
    assert_eq!(get_remaining_value(&ada).await, 1000);
    beer.serve_customer(&ada, "6").await;

    ada.process.kill().await.unwrap();
    std::fs::remove_dir_all(&data_directory).unwrap();
    std::fs::create_dir(&data_directory).unwrap();
    std::fs::copy(backup.join("identity.key"), data_directory.join("identity.key")).unwrap();
    let ada = network.start_phone("Ada").await;
    assert_eq!(ada.run_json(&["ticket", "add", &ticket]).await["remaining"], 400);

    copy_directory(&backup, &network.directory.path().join("New phone"));
    let new_phone = start_customer(&network, "New phone", &ticket).await;
    let view = &new_phone.run_line("ticket list").await[0];
    assert_eq!((&view["remaining"], &view["is_unverified"]), (&0.into(), &true.into()));
}
