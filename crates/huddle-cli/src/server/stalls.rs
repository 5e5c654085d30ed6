//! Routes with which a vendor runs a stall, and a customer previews its code.

use axum::extract::State;
use huddle_api::{NewPrice, NewStall, SalesQuery, ScannedCode};
use huddle_engine::{CodePreview, EntryPage, EntryView, PriceCodeView, Status};
use huddle_node::{Group, Node};
use huddle_types::GroupId;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::entries::build_page_query;
use super::error::{ApiError, ApiResult};
use super::extract::{GroupPath, Json, Path, PositionPath, Query, SelectedGroup};

pub fn build_routes() -> OpenApiRouter<Node> {
    OpenApiRouter::new()
        .routes(routes!(open_stall))
        .routes(routes!(reopen_stall))
        .routes(routes!(find_serving_stall))
        .routes(routes!(list_previous_stalls))
        .routes(routes!(list_known_stalls))
        .routes(routes!(create_price_code))
        .routes(routes!(read_sales))
        .routes(routes!(list_late_sales))
        .routes(routes!(record_late_sale_display))
        .routes(routes!(accept_late_sale))
        .routes(routes!(preview_code))
}

/// Open a stall under an operator-signed vendor identity
///
/// If this device is already the till of an open stall of that vendor, this returns it.
#[utoipa::path(post, path = "/v1/stalls", tag = "stalls", request_body = NewStall,
    responses((status = OK, body = Status)))]
async fn open_stall(State(node): State<Node>, Json(request): Json<NewStall>) -> ApiResult<Json<Status>> {
    let identity = request.vendor.parse().map_err(ApiError::from_invalid_argument)?;
    run_opening(move || node.open_stall(&identity)).await
}

/// Open a stall that replaces this one, as one of its staff
///
/// It needs no quorum. Settlement pays both stalls to the vendor. Repeating the request returns the latest
/// replacement, or replaces that if it has ended.
#[utoipa::path(post, path = "/v1/groups/{group_id}/reopen", tag = "stalls", params(GroupPath),
    responses((status = OK, body = Status)))]
async fn reopen_stall(State(node): State<Node>, SelectedGroup(group): SelectedGroup) -> ApiResult<Json<Status>> {
    run_opening(move || node.reopen_stall(&group)).await
}

/// Get the stall at which this one's customers can pay now, for a price code
///
/// That is this stall, unless its only voter is silent for 2 s. A staff device then uses a failover stall, and opens one if need be.
#[utoipa::path(post, path = "/v1/groups/{group_id}/serving-stall", tag = "stalls", params(GroupPath),
    responses((status = OK, body = Status)))]
async fn find_serving_stall(State(node): State<Node>, SelectedGroup(group): SelectedGroup) -> ApiResult<Json<Status>> {
    run_opening(move || node.find_serving_stall(&group)).await
}

/// List the ids of the stalls that this one replaces, latest first
///
/// The list continues through the device's deleted stalls, and ends at the first stall of which it has no record.
#[utoipa::path(get, path = "/v1/groups/{group_id}/previous-stalls", tag = "stalls", params(GroupPath),
    responses((status = OK, body = Vec<String>)))]
async fn list_previous_stalls(
    State(node): State<Node>,
    SelectedGroup(group): SelectedGroup,
) -> ApiResult<Json<Vec<GroupId>>> {
    Ok(Json(node.list_previous_stalls(&group)?))
}

/// List the ids of the vendor's other stalls of whose staff this device is or was
///
/// The device's statements name them, so settlement expects a statement of each. The list includes deleted stalls.
#[utoipa::path(get, path = "/v1/groups/{group_id}/known-stalls", tag = "stalls", params(GroupPath),
    responses((status = OK, body = Vec<String>)))]
async fn list_known_stalls(
    State(node): State<Node>,
    SelectedGroup(group): SelectedGroup,
) -> ApiResult<Json<Vec<GroupId>>> {
    Ok(Json(node.list_known_stalls(&group)?))
}

/// Runs `open_group` on the blocking pool, because it can wait for a quorum, and returns the stall's status.
async fn run_opening(
    open_group: impl FnOnce() -> huddle_node::Result<Group> + Send + 'static,
) -> ApiResult<Json<Status>> {
    let group = tokio::task::spawn_blocking(open_group).await.expect("opening a stall does not panic")?;
    Ok(Json(group.get_status()?))
}

/// Get the stall's code with the price of one order, as a host
#[utoipa::path(post, path = "/v1/groups/{group_id}/price-codes", tag = "stalls", params(GroupPath),
    request_body = NewPrice, responses((status = OK, body = PriceCodeView)))]
async fn create_price_code(
    SelectedGroup(group): SelectedGroup,
    Json(price): Json<NewPrice>,
) -> ApiResult<Json<PriceCodeView>> {
    super::groups::check_host_role(&group).await?;
    let create_code = move || group.create_order_code(price.amount, price.with_ledger);
    Ok(Json(tokio::task::spawn_blocking(create_code).await.expect("creating a code does not panic")?))
}

/// Read a page of the stall's sales and their refunds
///
/// A page may be short or empty. There is no more once `next_cursor` stops changing.
#[utoipa::path(get, path = "/v1/groups/{group_id}/sales", tag = "stalls", params(GroupPath, SalesQuery),
    responses((status = OK, body = EntryPage)))]
async fn read_sales(
    SelectedGroup(group): SelectedGroup,
    Query(query): Query<SalesQuery>,
) -> ApiResult<Json<EntryPage>> {
    Ok(Json(group.read(|engine, _| engine.read_sales(build_page_query(query.order, query.cursor, query.limit)))?))
}

/// List the newest 100 sales that are late or charge an order twice, and are neither accepted nor refunded
#[utoipa::path(get, path = "/v1/groups/{group_id}/late-sales", tag = "stalls", params(GroupPath),
    responses((status = OK, body = Vec<EntryView>)))]
async fn list_late_sales(SelectedGroup(group): SelectedGroup) -> ApiResult<Json<Vec<EntryView>>> {
    Ok(Json(group.read(|engine, _| engine.list_late_sales())?))
}

/// Report that staff can see the warning about a late sale
///
/// If `late_sale.is_refund_automatic` is true, the node refunds the sale five minutes after the first such request.
#[utoipa::path(post, path = "/v1/groups/{group_id}/late-sales/{position}/display", tag = "stalls",
    params(GroupPath, PositionPath), responses((status = OK, body = EntryView)))]
async fn record_late_sale_display(
    SelectedGroup(group): SelectedGroup,
    Path(path): Path<PositionPath>,
) -> ApiResult<Json<EntryView>> {
    Ok(Json(group.update(|engine, now| engine.record_late_sale_display(now, path.position))?))
}

/// Accept a late sale, which cancels its automatic refund
///
/// Serve the order only once this has succeeded. It fails with `sale_refunded` once the refund is submitted.
#[utoipa::path(post, path = "/v1/groups/{group_id}/late-sales/{position}/accept", tag = "stalls",
    params(GroupPath, PositionPath), responses((status = OK, body = EntryView)))]
async fn accept_late_sale(
    SelectedGroup(group): SelectedGroup,
    Path(path): Path<PositionPath>,
) -> ApiResult<Json<EntryView>> {
    Ok(Json(group.update(|engine, now| engine.accept_late_sale(now, path.position))?))
}

/// Describe an invite, a stall's code or a price code, without joining
#[utoipa::path(post, path = "/v1/code-preview", tag = "stalls", request_body = ScannedCode,
    responses((status = OK, body = CodePreview)))]
async fn preview_code(State(node): State<Node>, Json(request): Json<ScannedCode>) -> ApiResult<Json<CodePreview>> {
    Ok(Json(node.preview_code(&request.code)?))
}
