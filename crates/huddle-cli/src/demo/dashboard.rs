//! The API behind the demo's live page.

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::routing::{get, post};
use futures_util::future::try_join_all;
use huddle_engine::{Balance, EventView, Phase, Status};
use serde::{Deserialize, Serialize};

use super::MAX_PAYMENTS_PER_S;
use super::group::DemoGroup;
use super::tracker::{Sample, Totals};
use crate::server::{ApiError, ApiResult, Json, Site};

#[derive(Serialize)]
struct Snapshot {
    members: Vec<MemberSnapshot>,
    /// The member whose `status` and `events` these are: an active one, if possible on the larger side of a partition.
    observer_index: usize,
    status: Status,
    events: Vec<EventView>,
    totals: Totals,
    samples: Vec<Sample>,
    payments_per_s: u16,
}

#[derive(Serialize)]
struct MemberSnapshot {
    name: String,
    wallet_url: String,
    phase: Phase,
    pending_count: u32,
    log_length: u64,
    balance: Balance,
    is_partitioned: bool,
}

/// Members are named by index.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Control {
    Sleep(usize),
    Wake(usize),
    Partition(BTreeSet<usize>),
    PaymentsPerS(u16),
}

pub fn build_site(group: Arc<DemoGroup>) -> Site {
    let api = Router::new().route("/snapshot", get(get_snapshot)).route("/control", post(apply_control));
    Site { api: api.with_state(group), index_path: "demo/index.html" }
}

async fn get_snapshot(State(group): State<Arc<DemoGroup>>) -> ApiResult<Json<Snapshot>> {
    let members = try_join_all((0..group.members.len()).map(|index| get_member_snapshot(&group, index))).await?;
    let is_majority_partitioned = members.iter().filter(|member| member.is_partitioned).count() * 2 > members.len();
    let observers = group.list_active_indices().into_iter();
    let observer_index =
        observers.min_by_key(|&index| members[index].is_partitioned != is_majority_partitioned).unwrap_or(0);
    let observer = &group.members[observer_index].client;
    let (status, events) = tokio::try_join!(observer.get_status(), observer.list_recent_events())?;
    let tracker = group.tracker.lock();
    let (totals, samples, payments_per_s) =
        (tracker.get_totals(), tracker.list_samples(), *group.payments_per_s.borrow());
    Ok(Json(Snapshot { members, observer_index, status, events, totals, samples, payments_per_s }))
}

async fn get_member_snapshot(group: &DemoGroup, index: usize) -> ApiResult<MemberSnapshot> {
    let member = &group.members[index];
    let status = member.client.get_status().await?;
    Ok(MemberSnapshot {
        name: member.name.clone(),
        wallet_url: member.wallet_url.clone(),
        phase: status.phase,
        pending_count: status.pending_count,
        log_length: status.log_head.length,
        balance: member.client.get_balance().await?,
        is_partitioned: group.is_partitioned(index),
    })
}

async fn apply_control(State(group): State<Arc<DemoGroup>>, Json(control): Json<Control>) -> ApiResult<Json<Snapshot>> {
    let find_member = |index: usize| {
        group.members.get(index).ok_or_else(|| ApiError::from_invalid_argument(format!("no member has index {index}")))
    };
    match control {
        Control::Sleep(index) => drop(find_member(index)?.client.sleep().await?),
        Control::Wake(index) => drop(find_member(index)?.client.wake().await?),
        Control::Partition(indices) => group.set_partition(indices),
        Control::PaymentsPerS(rate) => drop(group.payments_per_s.send_replace(rate.min(MAX_PAYMENTS_PER_S))),
    }
    get_snapshot(State(group)).await
}
