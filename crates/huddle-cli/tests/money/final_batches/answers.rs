//! Each device that may have opened a stall answers with its own key, or is declared lost.

use huddle_types::{Admission, GroupVersion, Join};
use serde_json::Value;

use super::*;
use crate::operator_files::get_error_message;

/// Bug 2202.
#[tokio::test]
async fn till_cannot_answer_for_other_staff() {
    let event = Event::create().await;
    let mut stall = event.open_stall("Tacos", 0);
    let staff = stall.join_by_invite();
    event.block_ticket(&mut stall, 0);
    event.close_stall("till", &mut stall);
    let statement = stall.export_sales_statement(..);
    let [mut forged, mut genuine]: [Value; 2] =
        [FOUNDER, staff].map(|id| event.build_answer(&stall, statement.clone(), id).parse().unwrap());
    let genuine_file = genuine.to_string();
    forged["proof"]["statement"]["exporter"] = genuine["proof"]["statement"]["exporter"].take();
    event.save_file("staff", forged.to_string());
    assert!(event.run_final_payout("").await.expect_text(3).contains("REFUSED"));

    forged.as_object_mut().unwrap().remove("countersignature").unwrap();
    event.save_file("staff", forged.to_string());
    assert!(event.run_final_payout("").await.expect_text(3).contains(&format!("--lost-device {}", get_key(staff))));
    get_error_message(event.run_reissue("").await, "stale_statement");

    event.save_file("staff", genuine_file);
    event.run_reissue("").await.expect_json(0);
    event.run_final_payout("").await.expect_text(0);
}

/// Bug 2932. Release 0.5.0 writes no countersignature.
#[tokio::test]
async fn staff_whose_answers_lack_the_countersignature_are_told_to_upgrade() {
    let event = Event::create().await;
    let mut stall = event.open_stall("Tacos", 0);
    let staff = stall.join_by_invite();
    event.block_ticket(&mut stall, 0);
    dissolve_stall(&mut stall);
    let statement = stall.export_sales_statement(..);
    for id in [FOUNDER, staff] {
        let mut answer: Value = event.build_answer(&stall, statement.clone(), id).parse().unwrap();
        answer.as_object_mut().unwrap().remove("countersignature").unwrap();
        event.save_file(&id.0.to_string(), answer.to_string());
    }
    let reissue_message = get_error_message(event.run_reissue("").await, "stale_statement");
    for text in [event.run_final_payout("").await.expect_text(3), reissue_message] {
        assert!(text.contains("2 of those devices") && text.contains("upgrade"), "{text}");
    }
}

/// Bug 2205.
#[tokio::test]
async fn former_till_must_answer_a_reissue_also_if_its_stall_is_lost() {
    let event = Event::create().await;
    let mut stall = event.open_stall("Tacos", 0);
    let staff = stall.join_by_invite();
    stall.resume_account(staff);
    stall.run_until_idle();
    event.block_ticket(&mut stall, 0);
    stall.submit_operation(FOUNDER, Operation::Leave).unwrap();
    stall.run_until_idle();
    event.save_answer("staff", &mut stall, staff);
    let option = format!("--lost-device {}", get_key(FOUNDER));
    for options in [String::new(), format!("--lost-stall {}", stall.ledger.group())] {
        assert!(get_error_message(event.run_reissue(&options).await, "stale_statement").contains(&option));
    }
    event.run_reissue(&option).await.expect_json(0);
}

/// Bug 2206.
#[tokio::test]
async fn former_staff_must_answer_after_it_rejoins_as_a_customer() {
    let event = Event::create().await;
    let mut stall = event.open_stall("Tacos", 0);
    let staff = stall.join_by_invite();
    stall.submit_operation(staff, Operation::Leave).unwrap();
    stall.run_until_idle();
    let admission = Admission::from_ticket(stall.ledger.group(), &get_key(staff), &event.issue_ticket(1));
    stall.submit_operation(staff, Operation::Join(Box::new(Join { name: Default::default(), admission }))).unwrap();
    event.close_stall("till", &mut stall);
    assert!(event.run_final_payout("").await.expect_text(3).contains(&format!("--lost-device {}", get_key(staff))));
    event.save_answer("staff", &mut stall, staff);
    event.run_final_payout("").await.expect_text(0);
}

/// Bug 2207.
#[tokio::test]
async fn vendor_that_no_list_has_is_checked_and_named() {
    let event = Event::create().await;
    let [mut listed, mut unlisted] = ["Tacos", "Latecomer"].map(|name| event.open_stall(name, 0));
    event.block_ticket(&mut listed, 0);
    event.close_stall("tacos", &mut listed);
    event.close_stall("late", &mut unlisted);
    assert!(event.run_final_payout("").await.expect_text(0).contains("NOT LISTED \"Latecomer\""));
    assert!(get_error_message(event.run_reissue("").await, "stale_statement").contains("STALE \"Latecomer\""));
}

/// Bug 2215.
#[tokio::test]
async fn vendors_without_any_file_are_declared_lost_one_by_one() {
    let event = Event::create().await;
    let vendors = ["Tacos", "Beer", "Coffee"].map(|name| event.issue_vendor(name));
    event.write_list("vendors.csv", "vendor", &vendors);
    event.close_listed_stall();
    let [stall_option, vendor_option] = [
        format!("--lost-stall {}", event.open_stall("Beer", 0).ledger.group()),
        format!("--lost-vendor {}", vendors[2].get_key()),
    ];
    assert!(event.run_final_payout(&stall_option).await.expect_text(3).contains(&vendor_option));
    event.run_final_payout(&vendor_option).await.expect_text(3);
    assert!(event.run_final_payout(&stall_option).await.expect_text(0).contains("LOST vendor \"Beer\""));
    assert_eq!(event.list_ticket_payments(), [4000, 5000]);
}

/// Bug 2640.
#[tokio::test]
async fn stall_that_was_declared_lost_before_the_challenge_does_not_exempt_its_till() {
    let event = Event::create().await;
    let mut stall = event.open_stall("Tacos", 0);
    let earlier_run = Event { challenge: Challenge([1; 10]), ..event };
    earlier_run.save_answer("till", &mut stall, FOUNDER);
    let (event, option) = (earlier_run, format!("--lost-stall {}", stall.ledger.group()));
    event.run_payout(&option).await.expect_text(0);
    let device_option = format!("--lost-device {}", get_key(FOUNDER));
    assert!(event.run_final_payout("").await.expect_text(3).contains(&device_option));
    for options in [&option, ""] {
        let text = event.run_final_payout(&format!("{options} --json")).await.expect_text(0);
        assert!(text.contains(&format!("LOST device {}", get_key(FOUNDER))), "{text}");
    }
}

/// Bugs 2640 and 2641.
#[tokio::test]
async fn till_and_staff_of_an_archive_must_answer() {
    let event = Event::create().await;
    let genesis = Genesis { version: GroupVersion::V4, ..create_genesis(0) };
    let mut stall = TestGroup::new(event.issue_vendor("Tacos").sign_stall(genesis, None));
    let staff = stall.join_by_invite();
    let event = Event { challenge: Challenge([1; 10]), ..event };
    event.save_answer("till", &mut stall, FOUNDER);
    let text = event.run_final_payout(&format!("--lost-stall {}", stall.ledger.group())).await.expect_text(3);
    assert!([FOUNDER, staff].iter().all(|&id| text.contains(&format!("--lost-device {}", get_key(id)))), "{text}");
}

/// Bug 2209.
#[tokio::test]
async fn open_group_with_a_top_up_needs_a_final_statement_although_it_is_not_registered() {
    let event = Event::create().await;
    event.close_listed_stall();
    let mut stall = event.found_stall(1, false);
    let member = stall.join_by_invite();
    event.redeem_top_up(&mut stall, member, 2000);
    event.save_answer("bar", &mut stall, FOUNDER);
    assert!(event.run_final_payout("").await.expect_text(3).contains("NOT CLOSED"));
    stall.submit_operation(member, Operation::new_transfer(FOUNDER, 1500)).unwrap();
    event.close_stall("bar", &mut stall);
    event.run_final_payout("").await.expect_text(0);
    assert_eq!(event.sum_payments(get_key(member)), 500);
}

/// Bug 803.
#[tokio::test]
async fn provisional_leftovers_never_exit_with_0() {
    let event = Event::create().await;
    event.close_listed_stall();
    let line = format!("settle statements --issuer {} --tickets tickets.csv", event.operator.issuer);
    assert!(event.operator.run_command(line).await.expect_text(3).contains("PROVISIONAL"));
}

#[tokio::test]
async fn event_without_vendors_accepts_a_challenge() {
    let event = Event::create().await;
    let mut stall = event.found_stall(0, false);
    event.close_stall("bar", &mut stall);
    event.write_list("stalls.csv", "group", [stall.ledger.group()]);
    let (issuer, challenge) = (&event.operator.issuer, &event.operator.challenge_option);
    event
        .operator
        .run_text(format!("settle statements --issuer {issuer} --stalls stalls.csv --tickets tickets.csv {challenge}"))
        .await;
}

/// Bug 2207.
#[tokio::test]
async fn vendor_that_was_issued_singly_is_expected_although_no_file_shows_it() {
    let event = Event::create().await;
    event.close_listed_stall();
    for name in ["Latecomer", "=Beer"] {
        event.operator.run_text(format!("issuer vendor {name} --key issuer.key")).await;
    }
    let text = event.run_final_payout("").await.expect_text(3);
    assert!(text.contains("MISSING \"Latecomer\"") && text.contains("MISSING \"=Beer\""), "{text}");
    assert!(get_error_message(event.run_reissue("--accept-stale").await, "invalid_argument").contains("Latecomer"));
    let rows = event.operator.read_csv("huddle-vendors.csv");
    assert!(rows.iter().all(|row| row["vendor"].starts_with("huddle-listed-vendor:")), "{rows:?}");
    let options = String::from_iter(rows.iter().map(|row| format!(" --lost-vendor {}", row["vendor_key"])));
    event.run_final_payout(&options).await.expect_text(0);
}

/// Bugs 2202 and 2206, on nodes.
#[tokio::test]
async fn former_staff_that_has_rejoined_as_a_customer_can_answer() {
    let festival = crate::operator_files::Festival::start().await;
    let staff = crate::support::start_customer(&festival.network, "Sam", &festival.ticket["ticket"]).await;
    staff.run_line(format!("join {} --name Sam", festival.till.run_text(&["invite"]).await)).await;
    staff.run_line("leave").await;
    staff.run_line(format!("buy {} 2", festival.till.run_text(&["invite", "--stall", "--with-ledger"]).await)).await;
    festival.close_stall("till").await;
    assert!(festival.run_settle("").await.expect_text(3).contains("has not answered"));
    festival.save_answer(&staff, "staff", &festival.operator.challenge_option).await;
    festival.run_settle("").await.expect_text(0);
}

/// Bug 2813.
#[tokio::test]
async fn reissue_waits_for_an_open_group_that_has_taken_tickets() {
    let event = Event::create().await;
    let (mut listed, mut unlisted) = (event.open_stall("Tacos", 0), event.found_stall(1, false));
    event.block_ticket(&mut listed, 0);
    event.close_stall("tacos", &mut listed);
    unlisted.sell(&event.get_source(1), 0..500);
    event.save_answer("bar", &mut unlisted, FOUNDER);
    let message = get_error_message(event.run_reissue("").await, "stale_statement");
    assert!(message.contains(&unlisted.ledger.group().to_string()), "{message}");
    event.block_ticket(&mut unlisted, 0);
    event.save_answer("bar", &mut unlisted, FOUNDER);
    event.run_reissue("").await.expect_json(0);
}

/// Bug 2814.
#[tokio::test]
async fn decisions_of_earlier_commands_excuse_no_vendor_from_the_challenge() {
    let event = Event::create().await;
    let vendors = ["Tacos", "Beer"].map(|name| event.issue_vendor(name));
    event.write_list("vendors.csv", "vendor", &vendors);
    event.close_listed_stall();
    let mistyped_id = "ab".repeat(32);
    event.write_list("stalls.csv", "group", [&mistyped_id]);
    let options = format!("--lost-stall {mistyped_id} --lost-vendor {}", vendors[1].get_key());
    event.run_with_files("settle", &format!("--stalls stalls.csv {options}")).await.expect_text(3);
    event.run_reissue(&format!("--accept-stale {options}")).await.expect_json(0);
    assert!(
        event
            .run_final_payout(&format!("--lost-stall {mistyped_id}"))
            .await
            .expect_text(3)
            .contains("MISSING \"Beer\"")
    );
}
