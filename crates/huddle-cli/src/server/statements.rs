//! Routes for open payment requests, statements and receipts.

use axum::http::header;
use axum::response::IntoResponse;
use huddle_engine::{Engine, PaymentRequestView, StatementView};
use huddle_node::Node;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::error::ApiResult;
use super::extract::{GroupPath, Json, Path, SelectedGroup};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct PositionPath {
    /// The entry's position in the log.
    position: u64,
}

pub fn build_routes() -> OpenApiRouter<Node> {
    OpenApiRouter::new()
        .routes(routes!(list_payment_requests))
        .routes(routes!(export_statement))
        .routes(routes!(export_receipt))
}

/// List the open payment requests to or from this account
#[utoipa::path(get, path = "/v1/groups/{group_id}/requests", tag = "group", params(GroupPath),
    responses((status = OK, body = Vec<PaymentRequestView>)))]
async fn list_payment_requests(SelectedGroup(group): SelectedGroup) -> ApiResult<Json<Vec<PaymentRequestView>>> {
    Ok(Json(group.read(|engine, _| engine.list_payment_requests())?))
}

/// Get the statement at the latest certified checkpoint
///
/// It needs no quorum. If later entries exist, the node requests a checkpoint, so that a repeated request covers them.
#[utoipa::path(get, path = "/v1/groups/{group_id}/statement", tag = "log", params(GroupPath),
    responses((status = OK, body = StatementView)))]
async fn export_statement(SelectedGroup(group): SelectedGroup) -> ApiResult<Json<StatementView>> {
    Ok(Json(group.update(Engine::export_statement)?))
}

/// Get the receipt of a final entry as a file for `huddle verify`
///
/// Until a checkpoint covers the entry, the node requests one and answers with the retryable error `not_certified`.
#[utoipa::path(get, path = "/v1/groups/{group_id}/receipts/{position}", tag = "log", params(GroupPath, PositionPath),
    responses((status = OK, body = Object)))]
async fn export_receipt(
    SelectedGroup(group): SelectedGroup,
    Path(path): Path<PositionPath>,
) -> ApiResult<impl IntoResponse> {
    Ok((
        [(header::CONTENT_TYPE, "application/json")],
        group.update(|engine, now| engine.export_receipt(now, path.position))?,
    ))
}
