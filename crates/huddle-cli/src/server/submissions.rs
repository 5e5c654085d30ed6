//! Routes that submit requests and report their outcome.

use std::time::Duration;

use axum::extract::State;
use huddle_api::WaitQuery;
use huddle_engine::{Request, SubmissionId, SubmissionView};
use huddle_node::{Group, Node};
use huddle_types::GroupId;
use serde::Deserialize;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::error::{ApiError, ApiResult};
use super::extract::{GroupPath, Json, Path, Query, SelectedGroup};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct SubmissionPath {
    /// Chosen by the client: 1 to 64 ASCII letters, digits, `-`, `_` or `:`.
    #[param(value_type = String)]
    id: SubmissionId,
}

#[derive(Default, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum ListedState {
    #[default]
    Pending,
    Withdrawn,
    Failed,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct ListQuery {
    /// `pending`, which is the default and omits the withdrawn ones, `withdrawn` or `failed`. The entries hold the rest.
    #[serde(default)]
    #[param(inline)]
    state: ListedState,
}

/// Parses the query of a submission, whose parameter `by_name` can repeat.
fn parse_submit_query(parameters: Vec<(String, String)>) -> ApiResult<(Duration, Vec<String>)> {
    let (mut wait_ms, mut names) = (None, Vec::new());
    for (key, value) in parameters {
        match key.as_str() {
            "by_name" => names.push(value),
            "wait_ms" if wait_ms.is_none() => {
                let build_error = |error| ApiError::from_invalid_argument(format!("invalid wait_ms: {error}"));
                wait_ms = Some(value.parse().map_err(build_error)?);
            }
            _ => {
                let message = format!("unknown or repeated parameter `{key}`; expected `wait_ms` or `by_name`");
                return Err(ApiError::from_invalid_argument(message));
            }
        }
    }
    Ok((parse_timeout(WaitQuery { wait_ms: wait_ms.unwrap_or(0) })?, names))
}

pub fn build_routes() -> OpenApiRouter<Node> {
    OpenApiRouter::new()
        .routes(routes!(submit_request, get_submission))
        .routes(routes!(list_submissions))
        .routes(routes!(look_up_submission))
        .routes(routes!(find_deleted_submission))
}

/// Submit a transfer or another request
///
/// The request is on disk when this returns. Repeating it with the same id has no further effect.
#[utoipa::path(put, path = "/v1/groups/{group_id}/submissions/{id}", tag = "submissions",
    params(GroupPath, SubmissionPath, WaitQuery, ("by_name" = Option<Vec<String>>, Query,
        description = "Each name by which the user selected an account of the request. The group rejects the request as \
            `ambiguous_account` unless the name is still that account's alone when it executes.")),
    request_body = Request,
    responses((status = OK, body = SubmissionView)))]
async fn submit_request(
    SelectedGroup(group): SelectedGroup,
    Path(path): Path<SubmissionPath>,
    Query(parameters): Query<Vec<(String, String)>>,
    Json(request): Json<Request>,
) -> ApiResult<Json<SubmissionView>> {
    let (timeout, names) = parse_submit_query(parameters)?;
    let submission = group.submit_by_name_async(path.id, request, &names).await?;
    wait_for_outcome(&group, submission, timeout).await
}

/// Get a submission's state
#[utoipa::path(get, path = "/v1/groups/{group_id}/submissions/{id}", tag = "submissions",
    params(GroupPath, SubmissionPath, WaitQuery), responses((status = OK, body = SubmissionView)))]
async fn get_submission(
    SelectedGroup(group): SelectedGroup,
    Path(path): Path<SubmissionPath>,
    Query(wait): Query<WaitQuery>,
) -> ApiResult<Json<SubmissionView>> {
    wait_for_outcome(&group, group.get_submission(&path.id)?, parse_timeout(wait)?).await
}

/// Check whether a request was submitted, without submitting it
///
/// Unlike GET, this also finds a request that was executed before the store was lost or restored. It fails with
/// `not_caught_up` or `log_unavailable` while the node lacks entries that may hold the request.
#[utoipa::path(post, path = "/v1/groups/{group_id}/submissions/{id}/lookup", tag = "submissions",
    params(GroupPath, SubmissionPath), request_body = Request,
    responses((status = OK, body = bool, content_type = "application/json")))]
async fn look_up_submission(
    SelectedGroup(group): SelectedGroup,
    Path(path): Path<SubmissionPath>,
    Json(request): Json<Request>,
) -> ApiResult<Json<bool>> {
    Ok(Json(group.look_up_submission(path.id, request)?))
}

/// Find another group in which this node submitted an id, even if its store is deleted or lost
///
/// The response is that group's id, or null. It submits nothing.
#[utoipa::path(post, path = "/v1/groups/{group_id}/submissions/{id}/deleted-group", tag = "submissions",
    params(GroupPath, SubmissionPath), request_body = Request,
    responses((status = OK, body = Option<String>, content_type = "application/json")))]
async fn find_deleted_submission(
    State(node): State<Node>,
    SelectedGroup(group): SelectedGroup,
    Path(path): Path<SubmissionPath>,
    Json(request): Json<Request>,
) -> ApiResult<Json<Option<GroupId>>> {
    Ok(Json(node.find_deleted_submission(group.get_id(), path.id, request)?))
}

/// List the pending, withdrawn or failed submissions, oldest first
#[utoipa::path(get, path = "/v1/groups/{group_id}/submissions", tag = "submissions", params(GroupPath, ListQuery),
    responses((status = OK, body = Vec<SubmissionView>)))]
async fn list_submissions(
    SelectedGroup(group): SelectedGroup,
    Query(query): Query<ListQuery>,
) -> ApiResult<Json<Vec<SubmissionView>>> {
    Ok(Json(match query.state {
        ListedState::Pending => group.list_pending_submissions(),
        ListedState::Withdrawn => group.list_withdrawn_submissions(),
        ListedState::Failed => group.list_failed_submissions(),
    }?))
}

pub(super) fn parse_timeout(WaitQuery { wait_ms }: WaitQuery) -> ApiResult<Duration> {
    if wait_ms > WaitQuery::MAX_WAIT_MS {
        let message = format!("wait_ms is {wait_ms}; the limit is {}", WaitQuery::MAX_WAIT_MS);
        return Err(ApiError::from_invalid_argument(message));
    }
    Ok(Duration::from_millis(wait_ms))
}

async fn wait_for_outcome(
    group: &Group,
    submission: SubmissionView,
    timeout: Duration,
) -> ApiResult<Json<SubmissionView>> {
    if !timeout.is_zero()
        && let Ok(outcome) = tokio::time::timeout(timeout, group.wait_for_submission(&submission.id)).await
        // A stored submission stays pending when the node stops.
        && !matches!(outcome, Err(huddle_node::Error::GroupUnavailable { .. }))
    {
        match outcome {
            // It stays pending. An immediate answer would make a polling client spin.
            Err(huddle_node::Error::Engine(huddle_engine::Error::GroupArchived)) => tokio::time::sleep(timeout).await,
            outcome => return Ok(Json(outcome?)),
        }
    }
    Ok(Json(submission))
}
