//! Routes for prepaid tickets, top-ups and double-draw proofs.

use axum::extract::State;
use axum::http::StatusCode;
use huddle_api::{
    BlockListPart, EvidenceQuery, GroupSubmission, InviteView, NewTicket, StallCodeQuery, TicketBlock,
    TicketBlockOrder, TicketEvidence, TopUpRedemption,
};
use huddle_engine::{Request, TicketView};
use huddle_node::Node;
use huddle_types::{BlockList, DoubleDrawProof, TicketRevocation, TopUp};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::error::{ApiError, ApiResult};
use super::extract::{GroupPath, Json, Query, SelectedGroup};

pub fn build_routes() -> OpenApiRouter<Node> {
    OpenApiRouter::new()
        .routes(routes!(list_tickets, add_ticket))
        .routes(routes!(create_stall_code))
        .routes(routes!(redeem_top_up))
        .routes(routes!(list_double_draw_proofs))
        .routes(routes!(block_ticket))
        .routes(routes!(revoke_ticket))
        .routes(routes!(store_block_list))
        .routes(routes!(list_ticket_evidence))
}

/// List the device's prepaid tickets
#[utoipa::path(get, path = "/v1/tickets", tag = "tickets", responses((status = OK, body = Vec<TicketView>)))]
async fn list_tickets(State(node): State<Node>) -> ApiResult<Json<Vec<TicketView>>> {
    node.check_tickets()?;
    Ok(Json(node.list_tickets().into_iter().map(TicketView::from).collect()))
}

/// Store a prepaid ticket on the device
///
/// The ticket then admits the device to its issuer's stalls, and a payment there draws from it what the balance lacks.
#[utoipa::path(post, path = "/v1/tickets", tag = "tickets", request_body = NewTicket,
    responses((status = OK, body = TicketView)))]
async fn add_ticket(State(node): State<Node>, Json(request): Json<NewTicket>) -> ApiResult<Json<TicketView>> {
    Ok(Json(node.add_ticket_text(&request.ticket)?.into()))
}

/// Get a reusable code with which ticket holders pay, as a host
#[utoipa::path(post, path = "/v1/groups/{group_id}/stall-code", tag = "tickets", params(GroupPath, StallCodeQuery),
    responses((status = OK, body = InviteView)))]
async fn create_stall_code(
    SelectedGroup(group): SelectedGroup,
    Query(query): Query<StallCodeQuery>,
) -> ApiResult<Json<InviteView>> {
    super::groups::check_host_role(&group).await?;
    Ok(Json(InviteView { invite: group.create_payment_code(query.with_ledger)?.to_string() }))
}

/// Submit a top-up to the group that it names
#[utoipa::path(post, path = "/v1/top-ups", tag = "tickets", request_body = TopUpRedemption,
    responses((status = OK, body = GroupSubmission)))]
async fn redeem_top_up(
    State(node): State<Node>,
    Json(request): Json<TopUpRedemption>,
) -> ApiResult<Json<GroupSubmission>> {
    let top_up: TopUp = request.top_up.parse().map_err(ApiError::from_invalid_argument)?;
    let group = node.get_group(top_up.group)?;
    Ok(Json(GroupSubmission {
        group_id: group.get_id(),
        submission: group.submit_async(request.id, Request::TopUp { top_up }).await?,
    }))
}

/// List one proof for each ticket that the device's groups show to have been drawn twice
#[utoipa::path(get, path = "/v1/double-draw-proofs", tag = "tickets", responses((status = OK, body = Vec<Object>)))]
async fn list_double_draw_proofs(State(node): State<Node>) -> Json<Vec<DoubleDrawProof>> {
    Json(node.list_double_draw_proofs())
}

/// Have the group refuse the ticket of a double-draw proof
///
/// Repeat the request until `is_blocked` is true.
#[utoipa::path(post, path = "/v1/groups/{group_id}/blocked-tickets", tag = "tickets", params(GroupPath),
    request_body = Object, responses((status = OK, body = TicketBlock)))]
async fn block_ticket(
    SelectedGroup(group): SelectedGroup,
    Json(proof): Json<DoubleDrawProof>,
) -> ApiResult<Json<TicketBlock>> {
    Ok(Json(group.update(|engine, now| {
        let is_blocked = engine.is_ticket_blocked(&proof.ticket.key);
        if !is_blocked {
            engine.submit_double_draw_proof(now, &proof)?;
        }
        Ok(TicketBlock { is_blocked })
    })?))
}

/// Have the group refuse a ticket by its issuer's order
///
/// Repeat the request until `is_blocked` is true. Staff keep the order for their later stalls, so the stall may be closed.
#[utoipa::path(post, path = "/v1/groups/{group_id}/revoked-tickets", tag = "tickets", params(GroupPath),
    request_body = TicketBlockOrder, responses((status = OK, body = TicketBlock)))]
async fn revoke_ticket(
    State(node): State<Node>,
    SelectedGroup(group): SelectedGroup,
    Json(order): Json<TicketBlockOrder>,
) -> ApiResult<Json<TicketBlock>> {
    let revocation: TicketRevocation = order.block.parse().map_err(ApiError::from_invalid_argument)?;
    Ok(Json(TicketBlock { is_blocked: node.revoke_ticket(&group, &revocation)? }))
}

/// Store a part of the issuer's block list, as staff of one of its stalls
///
/// The device keeps the union of all parts, and its stalls then refuse those tickets.
#[utoipa::path(post, path = "/v1/block-list", tag = "tickets", request_body = BlockListPart,
    responses((status = NO_CONTENT)))]
async fn store_block_list(State(node): State<Node>, Json(part): Json<BlockListPart>) -> ApiResult<StatusCode> {
    let list = hex::decode(part.content).ok().and_then(|content| BlockList::decode_file(&content));
    node.store_block_list(&list.ok_or_else(|| ApiError::from_invalid_argument("content is not a block list"))?)?;
    Ok(StatusCode::NO_CONTENT)
}

/// List the statements and receipts which prove that groups gave value back to the device's tickets
#[utoipa::path(get, path = "/v1/ticket-evidence", tag = "tickets", params(EvidenceQuery),
    responses((status = OK, body = Vec<TicketEvidence>)))]
async fn list_ticket_evidence(
    State(node): State<Node>,
    Query(query): Query<EvidenceQuery>,
) -> ApiResult<Json<Vec<TicketEvidence>>> {
    let files = if query.closing_only { node.list_closing_evidence() } else { node.list_ticket_evidence() }?;
    let receipts = if query.closing_only { Vec::new() } else { node.export_sale_receipts(!query.all_receipts)? };
    Ok(Json(files.into_iter().chain(receipts).map(|(group_id, file)| TicketEvidence { group_id, file }).collect()))
}
