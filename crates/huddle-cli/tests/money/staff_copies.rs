//! What a stall's devices answer and keep after a handover, a failover, a cancelled join or damage.

use std::time::Duration;

use huddle_collector::{Collector, Report};
use huddle_node::TransportConfig;
use huddle_node::transport::NextRead;
use huddle_types::{BlockList, Challenge, GroupId, Instant};

use crate::operator_files::Festival;
use crate::support::start_customer;

/// Bug 2105.
#[tokio::test]
async fn stall_with_sales_is_deleted_only_after_its_statement_has_reached_a_file() {
    for is_collected in [false, true] {
        let festival = Festival::start().await;
        let (operator, till) = (&festival.operator, &festival.till);
        festival.serve_new_customer("Cat", &festival.ticket["ticket"], "30").await;
        till.run_line("dissolve").await;
        till.run_line("statement").await;
        let unwritable_path = operator.get_path("tickets.csv/statement.json");
        assert_eq!(till.run_command(&["statement", "--output", unwritable_path.to_str().unwrap()]).await.exit_code, 1);
        till.expect_error(&["delete", "--discard-records"], "unconfirmed_copy").await;
        if is_collected {
            operator.run_collector(&festival.network, "").await.expect_json(0);
        } else {
            festival.save_statement("bar").await;
        }
        till.run_line("delete --discard-records").await;
    }
}

/// Bug 2653.
#[tokio::test]
async fn cancelled_staff_join_does_not_fail_a_collection() {
    let mut festival = Festival::start().await;
    let (invite, helper) = (festival.till.run_text(&["invite"]).await, festival.network.start_phone("Sam").await);
    festival.till.process.kill().await.unwrap();
    helper.run_line(format!("join {invite} --no-wait")).await;
    helper.run_line("leave").await;
    let _till = festival.network.start_phone("Till").await;
    festival.operator.run_collector(&festival.network, "").await.expect_json(0);
}

/// Bug 2645.
#[tokio::test]
async fn block_that_only_a_former_till_holds_is_reported_until_the_stall_has_ordered_it() {
    let festival = Festival::start().await;
    let (operator, network) = (&festival.operator, &festival.network);
    let mut successor = network.start_phone("Sam").await;
    successor.run_line(format!("join {} --name Sam", festival.till.run_text(&["invite"]).await)).await;
    festival.till.run_line("leave --timeout 80").await;
    successor.process.kill().await.unwrap();
    festival.issue_block("").await;
    operator.run_text("issuer block-list --key issuer.key --output blocks.bin").await;
    let summary = operator.run_collector(network, "--blocks blocks.bin").await.expect_json(3);
    assert_eq!(summary["stalls"][0]["missing_blocks"], 1);
    let _successor = network.start_phone("Sam").await;
    operator.run_collector(network, "--blocks blocks.bin").await.expect_json(0);
}

/// Bugs 2130 and 2131.
#[tokio::test]
async fn failover_stall_has_its_own_order_numbers_and_admits_new_staff() {
    let mut festival = Festival::start().await;
    let [standby, newcomer] = [festival.network.start_phone("Sam").await, festival.network.start_phone("Nia").await];
    standby.run_line(format!("join {} --name Sam", festival.till.run_text(&["invite"]).await)).await;
    let code = festival.till.run_text(&["invite", "--stall"]).await;
    festival.till.process.kill().await.unwrap();
    let customer = start_customer(&festival.network, "Cat", &festival.ticket["ticket"]).await;
    let text = customer.run_text(&["buy", &code, "1", "--timeout", "80"]).await;
    let purchase = &customer.run_line("purchases").await["purchases"][0];
    let order_number = purchase["order_number"].as_str().unwrap();
    assert!(
        order_number.starts_with(char::is_alphabetic) && text.contains(&format!("Order {order_number}.")),
        "{text}"
    );
    assert!(standby.run_text(&["stall", "sales"]).await.contains(order_number));
    let status = newcomer.run_line(format!("join {} --name Nia", standby.run_text(&["invite"]).await)).await;
    assert_eq!(status["group_id"], purchase["group_id"]);
}

/// Bug 2138.
#[tokio::test]
async fn purchases_are_listed_while_the_device_store_is_damaged() {
    let festival = Festival::start().await;
    let mut customer = festival.serve_new_customer("Cat", &festival.ticket["ticket"], "12.34").await;
    customer.process.kill().await.unwrap();
    let state_path =
        customer.data_directory.with_extension("state").read_dir().unwrap().next().unwrap().unwrap().path();
    std::fs::File::options().write(true).open(state_path.join("device.redb")).unwrap().set_len(1000).unwrap();
    let customer = festival.network.start_phone("Cat").await;
    customer.expect_error(&["ticket", "list"], "tickets_unavailable").await;
    for command in ["purchases", "history"] {
        assert!(customer.run_text(&[command]).await.contains("12.34"), "{command}");
    }
    customer.run_line("balance").await;
}

/// Bug 2872.
#[tokio::test]
async fn stall_that_continues_on_a_retired_device_is_reported_until_it_is_collected() {
    let festival = Festival::start().await;
    festival.till.run_line("retire-device").await;
    festival.serve_new_customer("Cat", &festival.ticket["ticket"], "30").await;
    festival.till.run_line("dissolve").await;
    let summary = festival.operator.run_collector(&festival.network, "").await.expect_json(3);
    assert!(summary["problems"][0].as_str().unwrap().contains("does not sign the challenge"), "{summary}");
    festival.till.run_line("confirm-device").await;
    let summary = festival.operator.run_collector(&festival.network, "").await.expect_json(0);
    assert_eq!((&summary["seen_count"], &summary["stalls"][0]["takings"]), (&1.into(), &"30.00".into()), "{summary}");
}

/// Bug 3121. This collector fetches the statement, and drops it as it would one that does not verify.
#[tokio::test]
async fn statement_that_the_collector_has_not_saved_does_not_allow_a_deletion() {
    let festival = Festival::start().await;
    festival.serve_new_customer("Cat", &festival.ticket["ticket"], "30").await;
    festival.till.run_line("dissolve").await;
    let identity = festival.operator.run_text("issuer collector --key issuer.key").await.parse().unwrap();
    let transport = festival.network.get_transport().parse::<TransportConfig>().unwrap().open().unwrap();
    let channel = (transport.get_properties().max_payload_bytes, 1_000_000.try_into().unwrap());
    let inputs = (BlockList::default(), Challenge::from_nonce(rand::random()));
    let mut collector = Collector::new(identity, inputs, rand::random(), channel).unwrap();
    let ((sender, receiver), receiving_transport) = (std::sync::mpsc::channel(), transport.clone());
    std::thread::spawn(move || {
        receiving_transport.receive_frames(&mut |frames| {
            frames.iter().for_each(|frame| _ = sender.send((frame.source, frame.payload.to_vec())));
            NextRead::Blocking
        });
    });
    let (started_at, mut finished_at) = (tokio::time::Instant::now(), None);
    let read_clock = || Instant::default() + started_at.elapsed();
    // The last call gets no report, and is repeated until it is answered.
    while finished_at.is_none_or(|time| read_clock() < time + Duration::from_secs(5)) {
        assert!(started_at.elapsed() < Duration::from_secs(80), "the till has sent no statement");
        let mut transmits = collector.handle_timeout(read_clock());
        for (source, payload) in receiver.try_iter() {
            let (replies, report) = collector.handle_frame(read_clock(), source, &payload);
            transmits.extend(replies);
            finished_at = finished_at.or(matches!(report, Some(Report::Statement { .. })).then(read_clock));
        }
        transmits.iter().for_each(|each| _ = transport.send_frame(GroupId([0; 32]), each));
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    transport.close();
    festival.till.expect_error(&["delete", "--discard-records"], "unconfirmed_copy").await;
}

/// Bug 3122.
#[tokio::test]
async fn stall_whose_store_does_not_open_is_deleted_only_as_a_last_copy() {
    for has_vendor_identity in [true, false] {
        let mut festival = Festival::start().await;
        let status = match has_vendor_identity {
            true => festival.till.run_line("status").await,
            false => festival.till.run_line(format!("create Tea --issuer {}", festival.operator.issuer)).await,
        };
        let group_id = status["group_id"].as_str().unwrap();
        festival.till.process.kill().await.unwrap();
        std::fs::write(festival.till.data_directory.join(format!("groups/{group_id}.redb")), "damaged").unwrap();
        let till = festival.network.start_phone("Till").await;
        till.expect_error(&["delete", "--group", group_id, "--discard-records"], "unconfirmed_copy").await;
        till.run_line(format!("delete --group {group_id} --discard-records --discard-last-copy")).await;
    }
}

/// Bug 2914.
#[tokio::test]
async fn till_that_once_paid_its_own_stall_is_current_and_shows_the_refund() {
    let festival = Festival::start().await;
    let successor = festival.serve_new_customer("Cat", &festival.ticket["ticket"], "30").await;
    let position = successor.run_line("purchases").await["purchases"][0]["position"].clone();
    successor.run_line(format!("join {} --name Cat", festival.till.run_text(&["invite"]).await)).await;
    festival.till.run_line("leave --timeout 80").await;
    successor.wait_for_status(|status| status.voters == [status.key]).await;
    successor.run_line(format!("refund {position} 10")).await;
    successor.run_line("wake --timeout 20").await;
    assert_eq!(successor.run_line("balance").await["is_current"], true);
    let history = successor.run_line("history").await;
    let sale = history["entries"].as_array().unwrap().iter().find(|entry| entry["position"] == position).unwrap();
    assert_eq!(sale["refunded_amount"], 1000, "{history}");
}

/// Bug 3202.
#[tokio::test]
async fn barrier_of_one_of_four_voters_fetches_the_refund_of_its_purchase() {
    let festival = Festival::start().await;
    let customer = festival.serve_new_customer("Cat", &festival.ticket["ticket"], "1").await;
    let status = customer.run_line("status").await;
    let [group_id, key] = ["group_id", "key"].map(|field| status[field].as_str().unwrap());
    let line = format!("issuer top-up 40 --group {group_id} --account {key} --key issuer.key");
    customer.run_text(&["top-up", festival.operator.run_text(line).await.trim()]).await;
    let position = customer.run_line(festival.format_purchase("30").await).await["position"].clone();
    let staff = [festival.network.start_phone("Ann").await, festival.network.start_phone("Ben").await];
    for phone in staff.iter().chain([&customer]) {
        phone.run_line(format!("join {} --name Staff", festival.till.run_text(&["invite"]).await)).await;
    }
    customer.wait_for_status(|status| status.voters.len() == 4).await;
    festival.till.run_line(format!("refund {position} 10")).await;
    let client = customer.connect_group().await;
    client.list_accounts_with_barrier_timeout(Some(20_000)).await.unwrap();
    let balance = client.get_balance().await.unwrap();
    assert_eq!((balance.final_balance, balance.is_current), (2000, true));
}

/// Bug 3202.
#[tokio::test]
async fn sole_voter_gets_back_the_refunded_value_of_its_ticket_and_of_its_top_up() {
    let festival = Festival::start().await;
    let successor = festival.serve_new_customer("Cat", &festival.ticket["ticket"], "30").await;
    let ticket_position = successor.run_line("purchases").await["purchases"][0]["position"].clone();
    let status = successor.run_line("status").await;
    let [group_id, key] = ["group_id", "key"].map(|field| status[field].as_str().unwrap());
    let line = format!("issuer top-up 40 --group {group_id} --account {key} --key issuer.key");
    successor.run_text(&["top-up", festival.operator.run_text(line).await.trim()]).await;
    let top_up_position = successor.run_line(festival.format_purchase("30").await).await["position"].clone();
    successor.run_line(format!("join {} --name Cat", festival.till.run_text(&["invite"]).await)).await;
    festival.till.run_line("leave --timeout 80").await;
    successor.wait_for_status(|status| status.voters == [status.key]).await;
    let client = successor.connect_group().await;
    let read_ticket_value = async || successor.run_line("ticket list").await[0]["remaining"].as_u64().unwrap();
    let earlier_value = read_ticket_value().await;
    successor.run_line(format!("refund {ticket_position} 7")).await;
    successor.run_line(format!("refund {top_up_position} 10")).await;
    successor.run_line("wake --timeout 20").await;
    let balance = client.get_balance().await.unwrap();
    assert_eq!((balance.final_balance, balance.is_current), (2000, true));
    assert_eq!(read_ticket_value().await, earlier_value + 700);
}
