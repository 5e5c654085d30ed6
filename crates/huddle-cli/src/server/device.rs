//! Routes that concern the whole node.

use axum::extract::State;
use huddle_api::{ClockOffset, GroupList, GroupQuery, JoinRequest, NodeInfo, UnavailableGroup};
use huddle_engine::{GroupSettings, ScannedCode, Status};
use huddle_node::Node;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::error::ApiResult;
use super::extract::{Json, Query};

pub fn build_routes() -> OpenApiRouter<Node> {
    OpenApiRouter::new()
        .routes(routes!(get_node_info))
        .routes(routes!(set_clock_offset))
        .routes(routes!(list_groups, create_group))
        .routes(routes!(join_group))
        .routes(routes!(confirm_upgrade))
        .routes(routes!(confirm_device))
        .routes(routes!(retire_device))
}

/// Get the node's key and version
#[utoipa::path(get, path = "/v1/node", tag = "node", responses((status = OK, body = NodeInfo)))]
async fn get_node_info(State(node): State<Node>) -> Json<NodeInfo> {
    Json(NodeInfo { key: node.get_public_key(), version: env!("CARGO_PKG_VERSION").into() })
}

/// Shift the wall clock that the node writes into its events
#[utoipa::path(put, path = "/v1/node/clock-offset", tag = "node", request_body = ClockOffset,
    responses((status = OK, body = ClockOffset)))]
async fn set_clock_offset(State(node): State<Node>, Json(offset): Json<ClockOffset>) -> Json<ClockOffset> {
    node.set_clock_offset(offset.offset_ms);
    Json(offset)
}

/// List the node's groups and the stalls that it has visited
#[utoipa::path(get, path = "/v1/groups", tag = "node", params(GroupQuery), responses((status = OK, body = GroupList)))]
async fn list_groups(State(node): State<Node>, Query(query): Query<GroupQuery>) -> Json<GroupList> {
    let visits = if query.omit_visits { Vec::new() } else { node.list_visited_stalls() };
    let mut list = GroupList { unsynced: node.list_unsynced_groups(), ..GroupList::default() };
    for group in node.list_groups().into_iter().chain(visits) {
        match group.get_status() {
            Ok(status) => list.groups.push(status),
            Err(error) => {
                list.unavailable.push(UnavailableGroup { group_id: group.get_id(), message: error.to_string() })
            }
        }
    }
    Json(list)
}

/// Confirm that a data directory from release 0.1 is not a backup
#[utoipa::path(post, path = "/v1/confirm-upgrade", tag = "node", responses((status = OK, body = GroupList)))]
async fn confirm_upgrade(node: State<Node>) -> ApiResult<Json<GroupList>> {
    node.confirm_upgrade()?;
    Ok(list_groups(node, Query(GroupQuery::default())).await)
}

/// Confirm that no other device has replaced this one, in the groups that show `device_unconfirmed`
#[utoipa::path(post, path = "/v1/confirm-device", tag = "node", responses((status = OK, body = GroupList)))]
async fn confirm_device(node: State<Node>) -> ApiResult<Json<GroupList>> {
    node.confirm_device()?;
    Ok(list_groups(node, Query(GroupQuery::default())).await)
}

/// Give up this device's votes, before its data directory moves to another device
#[utoipa::path(post, path = "/v1/retire-device", tag = "node", responses((status = OK, body = GroupList)))]
async fn retire_device(node: State<Node>) -> ApiResult<Json<GroupList>> {
    let retiring_node = node.0.clone();
    // It waits for the other voters' answers.
    tokio::task::spawn_blocking(move || retiring_node.retire_device()).await.expect("retiring does not panic")?;
    Ok(list_groups(node, Query(GroupQuery::default())).await)
}

/// Found a group
#[utoipa::path(post, path = "/v1/groups", tag = "node", request_body = GroupSettings,
    responses((status = OK, body = Status)))]
async fn create_group(State(node): State<Node>, Json(settings): Json<GroupSettings>) -> ApiResult<Json<Status>> {
    Ok(Json(node.create_group(settings)?.get_status()?))
}

/// Start joining a group
///
/// Returns at once. The phase leaves `joining` when the join is final, and becomes `halted` if it is rejected.
#[utoipa::path(post, path = "/v1/join", tag = "node", request_body = JoinRequest,
    responses((status = OK, body = Status)))]
async fn join_group(State(node): State<Node>, Json(request): Json<JoinRequest>) -> ApiResult<Json<Status>> {
    let code = ScannedCode::parse(&request.invite).map_err(huddle_node::Error::from)?;
    Ok(Json(node.join_code(&code, &request.name)?.get_status()?))
}
