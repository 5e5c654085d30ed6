//! Routes for open payment requests, debts, continuations, statements and receipts.

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use huddle_api::{ContinueQuery, SavedStatement, StatementQuery};
use huddle_engine::{DebtsView, PaymentRequestView, StatementView, Status};
use huddle_node::Node;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::error::{ApiError, ApiResult};
use super::extract::{GroupPath, Json, Path, PositionPath, Query, SelectedGroup};

pub fn build_routes() -> OpenApiRouter<Node> {
    OpenApiRouter::new()
        .routes(routes!(list_payment_requests))
        .routes(routes!(get_payment_request))
        .routes(routes!(get_debts))
        .routes(routes!(continue_group))
        .routes(routes!(export_statement))
        .routes(routes!(record_saved_statement))
        .routes(routes!(export_receipt))
        .routes(routes!(export_conflict_proof))
}

/// List the open payment requests to or from this account
#[utoipa::path(get, path = "/v1/groups/{group_id}/requests", tag = "group", params(GroupPath),
    responses((status = OK, body = Vec<PaymentRequestView>)))]
async fn list_payment_requests(SelectedGroup(group): SelectedGroup) -> ApiResult<Json<Vec<PaymentRequestView>>> {
    Ok(Json(if group.is_visit() { Vec::new() } else { group.read(|engine, _| engine.list_payment_requests())? }))
}

/// Get who owes whom, with the open shares of expenses
///
/// It sums this group and those on the device that it continues or that continue it. It includes every member's pending
/// entries that the node holds, and `is_provisional` is then true. It needs no contact with the group.
#[utoipa::path(get, path = "/v1/groups/{group_id}/debts", tag = "group", params(GroupPath),
    responses((status = OK, body = DebtsView)))]
async fn get_debts(State(node): State<Node>, SelectedGroup(group): SelectedGroup) -> ApiResult<Json<DebtsView>> {
    Ok(Json(node.get_debts(&group)?))
}

/// Continue this kitty in a new group, and enter this account's pending entries again
///
/// It needs no quorum. If the device has already founded or joined a continuation, this returns the latest. Each entry
/// counts once toward who owes whom, even if this group regains its quorum. It fails with `entries_not_entered` after it
/// has tried every entry, and with `already_continued` if the latest group has ended or is not on this device.
#[utoipa::path(post, path = "/v1/groups/{group_id}/continue", tag = "group", params(GroupPath, ContinueQuery),
    responses((status = OK, body = Status)))]
async fn continue_group(
    State(node): State<Node>,
    SelectedGroup(group): SelectedGroup,
    Query(query): Query<ContinueQuery>,
) -> ApiResult<Json<Status>> {
    let continue_group = if query.separate { Node::continue_group_separately } else { Node::continue_group };
    let result = tokio::task::spawn_blocking(move || continue_group(&node, &group)).await;
    Ok(Json(result.expect("continuing a group does not panic")?.get_status()?))
}

/// Get the final balances, who pays whom, and the file that proves them
///
/// It covers every entry that this node has reported as final, and needs no contact with the group.
#[utoipa::path(get, path = "/v1/groups/{group_id}/statement", tag = "log", params(GroupPath, StatementQuery),
    responses((status = OK, body = StatementView)))]
async fn export_statement(
    State(node): State<Node>,
    SelectedGroup(group): SelectedGroup,
    Query(query): Query<StatementQuery>,
) -> ApiResult<Json<StatementView>> {
    let challenge = query.challenge.as_deref().map(str::parse).transpose().map_err(ApiError::from_invalid_argument)?;
    Ok(Json(node.export_statement(&group, challenge)?))
}

/// Record that the file of a statement is saved
///
/// Staff can delete a stall only once a saved statement holds its sales.
#[utoipa::path(put, path = "/v1/groups/{group_id}/saved-statement", tag = "log", params(GroupPath),
    request_body = SavedStatement, responses((status = NO_CONTENT)))]
async fn record_saved_statement(SelectedGroup(group): SelectedGroup, Json(saved): Json<SavedStatement>) -> StatusCode {
    group.record_saved_extent(saved.log_length, saved.missing_count);
    StatusCode::NO_CONTENT
}

/// Get the receipt of a final entry as a file for `huddle verify` and `huddle settle`
///
/// The file includes the balances of the group's active accounts, unless the node is a customer without a ledger.
#[utoipa::path(get, path = "/v1/groups/{group_id}/receipts/{position}", tag = "log", params(GroupPath, PositionPath),
    responses((status = OK, body = Object)))]
async fn export_receipt(
    SelectedGroup(group): SelectedGroup,
    Path(path): Path<PositionPath>,
) -> ApiResult<impl IntoResponse> {
    Ok(([(header::CONTENT_TYPE, "application/json")], group.export_receipt_async(path.position).await?))
}

/// Get a payment request or split expense with the state of each share, also once it is closed
#[utoipa::path(get, path = "/v1/groups/{group_id}/requests/{position}", tag = "group", params(GroupPath, PositionPath),
    responses((status = OK, body = PaymentRequestView)))]
async fn get_payment_request(
    SelectedGroup(group): SelectedGroup,
    Path(path): Path<PositionPath>,
) -> ApiResult<Json<PaymentRequestView>> {
    Ok(Json(group.update_with_barrier_async(|engine, _| engine.get_payment_request(path.position)).await?))
}

/// Get the proof behind the fault `conflicting_certificates` as a file for `huddle verify` and `huddle settle`
///
/// The body is `null` if this node holds no such proof.
#[utoipa::path(get, path = "/v1/groups/{group_id}/conflict-proof", tag = "log", params(GroupPath),
    responses((status = OK, body = Option<Object>)))]
async fn export_conflict_proof(SelectedGroup(group): SelectedGroup) -> ApiResult<impl IntoResponse> {
    let file = group.read(|engine, _| engine.export_conflict_proof())?;
    Ok(([(header::CONTENT_TYPE, "application/json")], file.unwrap_or_else(|| "null".to_owned())))
}
