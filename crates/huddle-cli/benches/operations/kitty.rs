//! A kitty of ten members that share every expense: with 10 unpaid expenses, and with `EXPENSE_COUNT` (up to 2,200).

use futures_util::{StreamExt, stream};
use huddle_engine::{GroupSettings, Phase, Request};
use huddle_node::{Group, Node};
use reqwest::Method;

use crate::common::{Network, run_with_timeout};
use crate::devices::{apply_http_request, apply_request, open_node, restart_as_process, start_lossless_network};
use crate::timing::{REPETITION_COUNT, print_header, read_size, time_call, time_command, time_operation, time_request};

const NAMES: [&str; 10] = ["Ann", "Ben", "Cleo", "Dev", "Eva", "Finn", "Gus", "Hugo", "Ida", "Jo"];
const CONCURRENT_EXPENSE_COUNT: usize = 50;

fn build_expense() -> Request {
    Request::SplitAmongAll { total: 1000, reference: "Groceries".into() }
}

async fn form_kitty(nodes: &[Node]) -> Vec<Group> {
    let mut groups = vec![nodes[0].create_group(GroupSettings::default()).unwrap()];
    for (node, name) in nodes.iter().zip(NAMES).skip(1) {
        groups.push(node.join_group(&groups[0].create_invite().unwrap(), name).unwrap());
    }
    for group in &groups {
        run_with_timeout(group.wait_for_phase(|phase| phase == Phase::Voting)).await.unwrap();
    }
    for group in &groups {
        group.wait_for_barrier().await.unwrap();
    }
    groups
}

/// A device founds a continuation only once, so each interface runs on another member.
async fn time_members(network: &Network, nodes: &[Node], groups: &[Group]) {
    let (node, group) = (&nodes[0], &groups[0]);
    time_operation("Request::SplitAmongAll, until final", REPETITION_COUNT, async || {
        apply_request(group, build_expense()).await
    })
    .await;
    time_call("Node::get_debts", || node.get_debts(group)).await;
    time_call("Engine::list_payment_requests", || group.read(|engine, _| engine.list_payment_requests())).await;
    time_call("Node::export_statement", || node.export_statement(group, None)).await;

    nodes[2].close();
    let cli_member = network.start_phone(NAMES[2]).await;
    let http_member = restart_as_process(network, NAMES[1], nodes[1].clone()).await;
    for member in [&http_member, &cli_member] {
        member.wait_for_status(|status| status.is_current && status.phase == Phase::Voting).await;
    }
    let client = http_member.connect_group().await;
    let submit_expense = async || apply_http_request(&client, &build_expense()).await;
    time_operation("PUT of an expense, until final", REPETITION_COUNT, submit_expense).await;
    for path in ["/debts", "/requests", "/statement"] {
        time_request(&format!("GET …{path}"), || client.build_request(Method::GET, path)).await;
    }
    for command in ["split 10", "debts", "requests", "statement"] {
        time_command(&cli_member, REPETITION_COUNT, command).await;
    }

    time_operation("Node::continue_group", 1, async || node.continue_group(group).unwrap()).await;
    // The other members have the link to that continuation, so a plain `continue` fails with `already_continued`.
    time_operation("POST …/continue", 1, async || client.continue_group_separately().await.unwrap()).await;
    time_command(&cli_member, 1, "continue --separate").await;
    time_call("Node::get_debts, over both groups", || node.get_debts(group)).await;
}

pub async fn time_kitty() {
    for expense_count in [10, read_size("EXPENSE_COUNT", 2000)] {
        let network = start_lossless_network().await;
        let nodes = NAMES.map(|name| open_node(&network, name));
        let groups = form_kitty(&nodes).await;
        let authors = groups.iter().cycle().take(expense_count as usize);
        let add_expense = async |group| _ = apply_request(group, build_expense()).await;
        stream::iter(authors).for_each_concurrent(CONCURRENT_EXPENSE_COUNT, &add_expense).await;
        print_header(&format!("After {expense_count} expenses"));
        time_members(&network, &nodes, &groups).await;
    }
}
