//! Routes that read final entries, by page or as a stream.

use axum::body::Body;
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use futures_util::{Stream, StreamExt, stream};
use huddle_api::{EntryQuery, HeadQuery, Order, SalesQuery, Scope, StreamQuery, Update};
use huddle_engine::{EntryPage, LogHead, PageQuery, Status};
use huddle_node::{Feed, Group, Node, Subscription};
use tokio::sync::watch;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::error::{ApiError, ApiResult};
use super::extract::{GroupPath, Json, Path, Query, SelectedGroup};

pub const DEFAULT_PAGE_LIMIT: usize = 100;

pub fn build_routes() -> OpenApiRouter<Node> {
    OpenApiRouter::new()
        .routes(routes!(read_entries))
        .routes(routes!(read_submitted_entries))
        .routes(routes!(stream_updates))
        .routes(routes!(get_log_head))
}

pub fn build_page_query(order: Order, cursor: Option<u64>, limit: Option<usize>) -> PageQuery {
    let is_descending = order == Order::Descending;
    let cursor = cursor.unwrap_or(if is_descending { u64::MAX } else { 0 });
    PageQuery { cursor, limit: limit.unwrap_or(DEFAULT_PAGE_LIMIT), is_descending }
}

/// Read a page of final entries
#[utoipa::path(get, path = "/v1/groups/{group_id}/entries", tag = "log", params(GroupPath, EntryQuery),
    responses((status = OK, body = EntryPage)))]
async fn read_entries(
    SelectedGroup(group): SelectedGroup,
    Query(query): Query<EntryQuery>,
) -> ApiResult<Json<EntryPage>> {
    Ok(Json(read_scope(&group, query.scope, build_page_query(query.order, query.cursor, query.limit))?))
}

pub fn read_scope(group: &Group, scope: Scope, query: PageQuery) -> huddle_node::Result<EntryPage> {
    match scope {
        Scope::Own => group.read_history(query),
        Scope::All => group.read(|engine, _| engine.read_log(query)),
    }
}

/// Read a page of the final entries that this account submitted
///
/// With the pending submissions, read first, they are all that can have had an effect. It fails with `log_unavailable`
/// while those of a lost store may be missing, also if the node has to join the group again to fetch them. A page may be
/// short or empty. There is no more once `next_cursor` stops changing.
#[utoipa::path(get, path = "/v1/groups/{group_id}/submitted-entries", tag = "log", params(GroupPath, SalesQuery),
    responses((status = OK, body = EntryPage)))]
async fn read_submitted_entries(
    State(node): State<Node>,
    Path(GroupPath { group_id }): Path<GroupPath>,
    Query(query): Query<SalesQuery>,
) -> ApiResult<Json<EntryPage>> {
    Ok(Json(node.read_submitted_entries(group_id, build_page_query(query.order, query.cursor, query.limit))?))
}

/// Get the Merkle root of the log or of a prefix
#[utoipa::path(get, path = "/v1/groups/{group_id}/head", tag = "log", params(GroupPath, HeadQuery),
    responses((status = OK, body = LogHead)))]
async fn get_log_head(SelectedGroup(group): SelectedGroup, Query(query): Query<HeadQuery>) -> ApiResult<Json<LogHead>> {
    Ok(Json(group.read(|engine, _| match query.length {
        Some(length) => engine.get_log_head_at(length),
        None => Ok(engine.get_log_head()),
    })?))
}

/// Stream final entries and status changes
///
/// The response is one JSON object per line and does not end. Entries arrive in log order, each once.
#[utoipa::path(get, path = "/v1/groups/{group_id}/stream", tag = "log", params(GroupPath, StreamQuery),
    responses((status = OK, body = Update, content_type = "application/x-ndjson")))]
async fn stream_updates(SelectedGroup(group): SelectedGroup, Query(query): Query<StreamQuery>) -> impl IntoResponse {
    let lines = UpdateSource::new(group, query)
        .into_stream()
        .map(|update| serde_json::to_string(&update).map(|line| line + "\n"));
    ([(header::CONTENT_TYPE, "application/x-ndjson")], Body::from_stream(lines))
}

/// Merges a subscription with changes of status. It reads only when polled, so a slow client costs no memory.
struct UpdateSource {
    group: Group,
    subscription: Subscription,
    changes: watch::Receiver<()>,
    last_status: Option<Status>,
}

impl UpdateSource {
    fn new(group: Group, query: StreamQuery) -> Self {
        let feed = match query.scope {
            Scope::Own => Feed::History,
            Scope::All => Feed::Log,
        };
        let mut changes = group.watch_own_changes();
        changes.mark_changed();
        Self { subscription: group.subscribe(feed, query.cursor), group, changes, last_status: None }
    }

    fn into_stream(self) -> impl Stream<Item = Update> {
        stream::unfold(Some(self), async |source| {
            let mut source = source?;
            Some(match source.read_update().await {
                Ok(update) => (update, Some(source)),
                Err(error) => (Update::Error(ApiError::from(error).detail), None),
            })
        })
    }

    async fn read_update(&mut self) -> huddle_node::Result<Update> {
        loop {
            tokio::select! {
                biased;
                Ok(()) = self.changes.changed() => {}
                entry = self.subscription.next_entry() => return Ok(Update::Entry(Box::new(entry?))),
            }
            let status = self.group.get_status()?;
            if self.last_status.as_ref().is_none_or(|last_status| is_reportable_change(last_status, &status)) {
                self.last_status = Some(status.clone());
                return Ok(Update::Status(Box::new(status)));
            }
        }
    }
}

fn is_reportable_change(old: &Status, new: &Status) -> bool {
    let summarize = |status: &Status| (status.phase, status.is_current, status.epoch, status.needed_voter_count);
    summarize(old) != summarize(new) || old.store_notice != new.store_notice || old.new_id_prefix != new.new_id_prefix
}
