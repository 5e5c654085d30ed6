//! Routes for one group's state and membership.

use std::time::{Duration, Instant};

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use huddle_api::{AccountsQuery, DeletionQuery, InviteView, WaitQuery};
use huddle_engine::{AccountList, Balance, Engine, EventView, ForkProofView, MemberView, PendingJoin, Status};
use huddle_ledger::Proof;
use huddle_node::{Group, Node};
use huddle_types::PublicKey;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::error::{ApiError, ApiResult};
use super::extract::{GroupPath, Json, Path, Query, SelectedGroup};
use super::submissions::parse_timeout;

const BARRIER_POLL_INTERVAL: Duration = Duration::from_millis(100);
const RECENT_EVENT_COUNT: usize = 400;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct AccusedPath {
    /// The accused key, in hexadecimal.
    #[param(value_type = String)]
    accused: PublicKey,
}

pub fn build_routes() -> OpenApiRouter<Node> {
    OpenApiRouter::new()
        .routes(routes!(get_status, delete_group))
        .routes(routes!(get_balance))
        .routes(routes!(list_members))
        .routes(routes!(list_accounts))
        .routes(routes!(list_pending_joins))
        .routes(routes!(list_fork_proofs))
        .routes(routes!(export_fork_proof))
        .routes(routes!(list_recent_events))
        .routes(routes!(create_invite))
        .routes(routes!(start_sleep))
        .routes(routes!(end_sleep))
        .routes(routes!(leave_group))
}

/// Get the node's phase and the state of the quorum
#[utoipa::path(get, path = "/v1/groups/{group_id}", tag = "group", params(GroupPath),
    responses((status = OK, body = Status)))]
async fn get_status(SelectedGroup(group): SelectedGroup) -> ApiResult<Json<Status>> {
    Ok(Json(group.get_status()?))
}

/// Waits until the visited stall `group` has told its refunds. Fails with `not_caught_up` once it is silent for 3 s after `deadline`.
async fn refresh_visit(group: &Group, deadline: Instant) -> ApiResult<()> {
    let mut changes = group.watch_changes();
    group.wake()?;
    loop {
        match group.get_balance()? {
            // The node sends a notification for the stall's answer, and none for the timeout.
            balance if balance.is_refreshing => {
                _ = tokio::time::timeout(BARRIER_POLL_INTERVAL, changes.changed()).await
            }
            balance if balance.is_current => return Ok(()),
            _ if Instant::now() >= deadline => {
                return Err(huddle_node::Error::from(huddle_engine::Error::NotCaughtUp).into());
            }
            _ => {
                tokio::time::sleep(BARRIER_POLL_INTERVAL).await;
                group.wake()?;
            }
        }
    }
}

/// `needs_balance` is whether the response includes what is left of the top-ups of a visit.
async fn wait_for_requested_barrier(group: &Group, query: AccountsQuery, needs_balance: bool) -> ApiResult<()> {
    let timeout = parse_timeout(WaitQuery { wait_ms: query.wait_ms.unwrap_or(0) })?;
    if !query.barrier {
        return Ok(());
    }
    let deadline = Instant::now() + timeout;
    if group.get_status()?.is_visit {
        return refresh_visit(group, deadline).await;
    }
    if timeout.is_zero() {
        group.wait_for_barrier().await?
    } else {
        wait_for_engine_barrier(group, deadline).await?
    };
    // The account's entries lack the refunds of the purchases that the device has made without it.
    if !group.has_visit() {
        return Ok(());
    }
    if !group.is_voter() || needs_balance && !group.is_visit_balance_confirmed()? {
        return refresh_visit(group, deadline).await;
    }
    // A voter's store has all that the response needs, so one attempt to return refunded value to the tickets is enough.
    _ = refresh_visit(group, Instant::now()).await;
    Ok(())
}

async fn wait_for_engine_barrier(group: &Group, deadline: Instant) -> ApiResult<()> {
    let barrier = group.update(|engine, now| Ok(engine.request_barrier(now)))?;
    // The engine sends no notification for a barrier that passes after its own timeout.
    loop {
        match group.read(|engine, _| Ok(engine.has_passed_barrier(barrier)))? {
            Ok(true) => return Ok(()),
            Err(error) if Instant::now() >= deadline => return Err(huddle_node::Error::from(error).into()),
            _ => tokio::time::sleep(BARRIER_POLL_INTERVAL).await,
        }
    }
}

/// Get the account's final and spendable balance
#[utoipa::path(get, path = "/v1/groups/{group_id}/balance", tag = "group", params(GroupPath, AccountsQuery),
    responses((status = OK, body = Balance)))]
async fn get_balance(
    SelectedGroup(group): SelectedGroup,
    Query(query): Query<AccountsQuery>,
) -> ApiResult<Json<Balance>> {
    wait_for_requested_barrier(&group, query, true).await?;
    Ok(Json(group.get_balance()?))
}

/// List the accounts that are not archived
#[utoipa::path(get, path = "/v1/groups/{group_id}/members", tag = "group", params(GroupPath),
    responses((status = OK, body = Vec<MemberView>)))]
async fn list_members(SelectedGroup(group): SelectedGroup) -> ApiResult<Json<Vec<MemberView>>> {
    Ok(Json(group.list_members()?))
}

/// List all accounts, including the archived ones
///
/// The node starts to fetch those in `missing_ids`. A name is unique only once that list is empty.
#[utoipa::path(get, path = "/v1/groups/{group_id}/accounts", tag = "group", params(GroupPath, AccountsQuery),
    responses((status = OK, body = AccountList)))]
async fn list_accounts(
    SelectedGroup(group): SelectedGroup,
    Query(query): Query<AccountsQuery>,
) -> ApiResult<Json<AccountList>> {
    wait_for_requested_barrier(&group, query, false).await?;
    if group.is_visit() {
        return Ok(Json(AccountList { accounts: group.list_members()?, missing_ids: Vec::new() }));
    }
    Ok(Json(group.update(Engine::list_accounts)?))
}

/// List one proof for each key that signed conflicting events
#[utoipa::path(get, path = "/v1/groups/{group_id}/fork-proofs", tag = "group", params(GroupPath),
    responses((status = OK, body = Vec<ForkProofView>)))]
async fn list_fork_proofs(SelectedGroup(group): SelectedGroup) -> ApiResult<Json<Vec<ForkProofView>>> {
    Ok(Json(if group.is_visit() { Vec::new() } else { group.read(|engine, _| Ok(engine.list_fork_proofs()))? }))
}

/// Get a fork proof as a file for `huddle verify`
#[utoipa::path(get, path = "/v1/groups/{group_id}/fork-proofs/{accused}", tag = "group",
    params(GroupPath, AccusedPath), responses((status = OK, body = Object)))]
async fn export_fork_proof(group: SelectedGroup, Path(path): Path<AccusedPath>) -> ApiResult<impl IntoResponse> {
    let Json(views) = list_fork_proofs(group).await?;
    let view = views.into_iter().find(|view| view.accused == path.accused);
    let view =
        view.ok_or_else(|| ApiError::new(StatusCode::NOT_FOUND, "unknown_proof", "no proof accuses this key"))?;
    Ok(([(header::CONTENT_TYPE, "application/json")], Proof::Fork(view.proof.into()).to_json()))
}

/// List up to 400 of the newest events of the gossip DAG, oldest first
#[utoipa::path(get, path = "/v1/groups/{group_id}/events", tag = "diagnostics", params(GroupPath),
    responses((status = OK, body = Vec<EventView>)))]
async fn list_recent_events(SelectedGroup(group): SelectedGroup) -> ApiResult<Json<Vec<EventView>>> {
    Ok(Json(group.read(|engine, _| Ok(engine.list_recent_events(RECENT_EVENT_COUNT)))?))
}

/// Waits for an appointment that may be on its way, which `Group::create_invite` would do on the server's only thread.
pub async fn check_host_role(group: &huddle_node::Group) -> ApiResult<()> {
    Ok(group.update_with_barrier_async(Engine::create_stall_code).await.map(drop)?)
}

/// Sign a single-use invite, as a host
///
/// While a kitty waits for a missing host, any member gets one. It lets a member return on a new device, and admits nobody else.
#[utoipa::path(post, path = "/v1/groups/{group_id}/invites", tag = "group", params(GroupPath),
    responses((status = OK, body = InviteView)))]
async fn create_invite(SelectedGroup(group): SelectedGroup) -> ApiResult<Json<InviteView>> {
    if !group.read(|engine, _| Ok(engine.awaits_host()))? {
        check_host_role(&group).await?;
    }
    Ok(Json(InviteView { invite: group.create_invite()?.to_string() }))
}

/// Give notice of sleep
///
/// Returns at once. The phase becomes `asleep` within a few seconds.
#[utoipa::path(post, path = "/v1/groups/{group_id}/sleep", tag = "group", params(GroupPath),
    responses((status = OK, body = Status)))]
async fn start_sleep(group: SelectedGroup) -> ApiResult<Json<Status>> {
    group.0.sleep()?;
    get_status(group).await
}

/// End a sleep, or ask a visited stall for refunds and missing results
#[utoipa::path(post, path = "/v1/groups/{group_id}/wake", tag = "group", params(GroupPath),
    responses((status = OK, body = Status)))]
async fn end_sleep(group: SelectedGroup) -> ApiResult<Json<Status>> {
    group.0.wake()?;
    get_status(group).await
}

/// Close the account after its pending submissions
///
/// Returns at once. The phase becomes `left` when the group has ordered the departure, or at once if this cancels a join
/// that the group has not answered.
#[utoipa::path(post, path = "/v1/groups/{group_id}/leave", tag = "group", params(GroupPath),
    responses((status = OK, body = Status)))]
async fn leave_group(group: SelectedGroup) -> ApiResult<Json<Status>> {
    group.0.leave()?;
    get_status(group).await
}

/// Delete the files of a group that the node has left or is leaving, or that has ended, halted or failed to open
#[utoipa::path(delete, path = "/v1/groups/{group_id}", tag = "group", params(GroupPath, DeletionQuery),
    responses((status = NO_CONTENT)))]
async fn delete_group(
    State(node): State<Node>,
    SelectedGroup(group): SelectedGroup,
    Query(query): Query<DeletionQuery>,
) -> ApiResult<StatusCode> {
    let delete_group = move || match query.discard_last_copy {
        true => node.delete_last_copy(group.get_id()),
        false => node.delete_group(group.get_id(), query.discard_records),
    };
    // It can wait for the other members' confirmations.
    tokio::task::spawn_blocking(delete_group).await.expect("deleting a group does not panic")?;
    Ok(StatusCode::NO_CONTENT)
}

/// List the newcomers whose joins are not final at this node
///
/// To select a member by name, read these and then the members: a namesake's join may be final at its own node.
#[utoipa::path(get, path = "/v1/groups/{group_id}/pending-joins", tag = "group", params(GroupPath),
    responses((status = OK, body = Vec<PendingJoin>)))]
async fn list_pending_joins(SelectedGroup(group): SelectedGroup) -> ApiResult<Json<Vec<PendingJoin>>> {
    Ok(Json(group.read(|engine, _| Ok(engine.list_pending_joins()))?))
}
