//! Routes with which a customer pays stalls, and reads its purchases and money.

use axum::extract::State;
use huddle_api::{GroupSubmission, PurchaseQuery, StallPayment};
use huddle_engine::{CustomerSummary, PurchasePage, ScannedCode};
use huddle_node::{Node, PurchaseOptions};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::entries::DEFAULT_PAGE_LIMIT;
use super::error::ApiResult;
use super::extract::{Json, Query};

pub fn build_routes() -> OpenApiRouter<Node> {
    OpenApiRouter::new()
        .routes(routes!(pay_stall))
        .routes(routes!(list_purchases))
        .routes(routes!(get_customer_summary))
}

/// Pay a stall by its code
///
/// Returns once the payment is on disk. Follow it as a submission of the returned group. It lapses unless the stall
/// orders it in time. Of the purchases that are pending together at one stall, at most one is applied.
#[utoipa::path(post, path = "/v1/stall-payments", tag = "tickets", request_body = StallPayment,
    responses((status = OK, body = GroupSubmission)))]
async fn pay_stall(State(node): State<Node>, Json(payment): Json<StallPayment>) -> ApiResult<Json<GroupSubmission>> {
    let StallPayment { id, code, amount, name, reference, ticket, timeout_s, is_new_id, is_further_order } = payment;
    let code = ScannedCode::parse(&code).map_err(huddle_node::Error::from)?;
    let options = PurchaseOptions { ticket, timeout_s, is_new_id, is_further_order };
    let submission = node.pay_code_async(&code, &name, id, amount, reference, options).await?;
    Ok(Json(GroupSubmission { group_id: code.get_genesis().compute_group_id(), submission }))
}

/// Read a page of the purchases at visited stalls, newest first
#[utoipa::path(get, path = "/v1/purchases", tag = "tickets", params(PurchaseQuery),
    responses((status = OK, body = PurchasePage)))]
async fn list_purchases(State(node): State<Node>, Query(query): Query<PurchaseQuery>) -> ApiResult<Json<PurchasePage>> {
    let (cursor, limit) = (query.cursor.unwrap_or(u64::MAX), query.limit.unwrap_or(DEFAULT_PAGE_LIMIT));
    Ok(Json(node.list_purchases(query.group_id, cursor, limit)?))
}

/// Get the value on the device's tickets, and what its user should do next
#[utoipa::path(get, path = "/v1/customer", tag = "tickets", responses((status = OK, body = CustomerSummary)))]
async fn get_customer_summary(State(node): State<Node>) -> ApiResult<Json<CustomerSummary>> {
    Ok(Json(node.get_customer_summary()?))
}
