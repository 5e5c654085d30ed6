//! Starts the demo's nodes and forms their group through the ledger.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use huddle_api::{Client, GroupClient, JoinRequest, NodeLaunch, NodeProcess};
use huddle_engine::{GroupSettings, Phase, Request, SubmissionState};
use huddle_node::TransportConfig;
use huddle_radio::{Emulator, Placement};
use huddle_types::GroupId;

use super::group::{Member, get_station};
use super::progress::Progress;

const FORMATION_TIMEOUT: Duration = Duration::from_secs(180);
const INITIAL_BALANCE: u64 = 100_000;
const NAMES: [&str; 20] = [
    "Ann", "Ben", "Cleo", "Dev", "Eva", "Finn", "Gita", "Hugo", "Iris", "Jon", "Kai", "Lena", "Milo", "Nia", "Omar",
    "Pia", "Quinn", "Rosa", "Sami", "Tess",
];

fn get_member_name(index: usize) -> String {
    match (NAMES[index % NAMES.len()], index / NAMES.len()) {
        (name, 0) => name.to_owned(),
        (name, repetition) => format!("{name}{}", repetition + 1),
    }
}

pub async fn spawn_nodes(
    emulator: &Emulator,
    directory: &Path,
    count: usize,
    processes: &mut Vec<NodeProcess>,
) -> Result<()> {
    let program = std::env::current_exe()?;
    for index in 0..count {
        let station = get_station(index);
        emulator.add_station(station, Placement::default());
        let transport = TransportConfig::Radio { address: emulator.get_address().to_string(), station: Some(station) };
        let launch = NodeLaunch::new(&program, &directory.join(get_member_name(index)), &transport.to_string());
        processes.push(NodeProcess::spawn(&launch).await?);
    }
    Ok(())
}

/// Makes every node a voter of a group that the first one founds, and credits each with money.
pub async fn form_group(processes: &[NodeProcess], progress: &Progress) -> Result<Vec<Member>> {
    let started_at = Instant::now();
    let settings = GroupSettings { name: "Demo camp".into(), founder_name: get_member_name(0), ..Default::default() };
    let group_id = processes[0].client().create_group(&settings).await?.group_id;
    let founder = processes[0].client().select_group(group_id);
    let formation = async {
        let admissions = processes
            .iter()
            .enumerate()
            .map(|(index, process)| admit_member(&founder, group_id, process.client(), index));
        let (members, ()) =
            tokio::try_join!(try_join_all(admissions), wait_for_roster(&founder, processes.len(), progress))?;
        try_join_all(members.iter().map(|member| credit_member(&founder, member))).await?;
        progress.print_line(&format!("The group formed in {:.1} s.", started_at.elapsed().as_secs_f64()));
        Ok(members)
    };
    tokio::time::timeout(FORMATION_TIMEOUT, formation)
        .await
        .with_context(|| format!("the group did not form in {FORMATION_TIMEOUT:?}"))?
}

async fn admit_member(founder: &GroupClient, group_id: GroupId, node: &Client, index: usize) -> Result<Member> {
    let name = get_member_name(index);
    if index > 0 {
        node.join_group(&JoinRequest { invite: founder.create_invite().await?.invite, name: name.clone() }).await?;
    }
    let client = node.select_group(group_id);
    let status = client.wait_for_status(|status| status.phase == Phase::Voting).await;
    let key = status.with_context(|| format!("{name} failed to join"))?.key;
    Ok(Member { name, key, client, wallet_url: node.endpoint().get_page_url() })
}

async fn wait_for_roster(founder: &GroupClient, member_count: usize, progress: &Progress) -> Result<()> {
    let mut voter_count = 0;
    while (voter_count as usize) < member_count {
        voter_count = founder.wait_for_status(|status| status.voter_count != voter_count).await?.voter_count;
        progress.show_state(format!("Forming the group: {voter_count} of {member_count} members vote."));
    }
    Ok(())
}

async fn credit_member(founder: &GroupClient, member: &Member) -> Result<()> {
    let id = format!("deposit-{}", member.name).parse()?;
    founder.submit(&id, &Request::Deposit { account: member.key, amount: INITIAL_BALANCE }).await?;
    let outcome = founder.wait_for_outcome(&id).await?;
    ensure!(outcome.state == SubmissionState::Applied, "the deposit for {} failed: {:?}", member.name, outcome.reason);
    Ok(())
}
