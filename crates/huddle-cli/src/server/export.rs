//! The route that exports final entries as one CSV or JSON file.

use axum::body::Body;
use axum::http::header;
use axum::response::IntoResponse;
use futures_util::{StreamExt, stream};
use huddle_api::{ExportFormat, ExportQuery, IS_CURRENT_HEADER, Scope};
use huddle_engine::{AccountLabel, EntryKind, EntryResult, EntryView, Error as EngineError, PageQuery};
use huddle_node::{Group, Node};
use huddle_types::{Currency, PublicKey};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::entries::read_scope;
use super::error::{ApiError, ApiResult};
use super::extract::{GroupPath, Query, SelectedGroup};
use crate::spreadsheet::{BYTE_ORDER_MARK, encode_rows, escape_text, format_time};

const CSV_HEADER: &[u8] = b"position,time,kind,account,account_key,counterparty,counterparty_key,amount,own_change,\
                            currency,result,reason,memo,refunded_position,request_position\n";

pub fn build_routes() -> OpenApiRouter<Node> {
    OpenApiRouter::new().routes(routes!(export_entries))
}

/// Export the final entries, oldest first
///
/// Fails with `log_unavailable` rather than omit an entry that the node lacks, and with `not_caught_up` on an
/// empty store. The header `Huddle-Is-Current` is `false` if the group may have later entries.
#[utoipa::path(get, path = "/v1/groups/{group_id}/export", tag = "log", params(GroupPath, ExportQuery),
    responses((status = OK, content((String = "text/csv"), (Vec<EntryView> = "application/json")))))]
async fn export_entries(
    SelectedGroup(group): SelectedGroup,
    Query(query): Query<ExportQuery>,
) -> ApiResult<impl IntoResponse> {
    let (content_type, prefix, suffix) = match query.format {
        ExportFormat::Csv => ("text/csv; charset=utf-8", [BYTE_ORDER_MARK, CSV_HEADER].concat(), Vec::new()),
        ExportFormat::Json => ("application/json", b"[".to_vec(), b"]\n".to_vec()),
    };
    let export = Export::new(group, query)?;
    let headers =
        [(header::CONTENT_TYPE.as_str(), content_type.to_owned()), (IS_CURRENT_HEADER, export.is_current.to_string())];
    let pages = stream::try_unfold(export, async |mut export| {
        tokio::task::yield_now().await;
        export.encode_next_page().map(|bytes| bytes.map(|bytes| (bytes, export)))
    });
    let chunks = stream::iter([Ok(prefix)]).chain(pages).chain(stream::iter([Ok(suffix)]));
    Ok((headers, Body::from_stream(chunks)))
}

struct Export {
    group: Group,
    query: ExportQuery,
    currency: Currency,
    own_key: PublicKey,
    holds_takings: bool,
    is_current: bool,
    /// The positions that are not exported yet.
    positions: std::ops::Range<u64>,
}

impl Export {
    fn new(group: Group, query: ExportQuery) -> ApiResult<Self> {
        let (status, is_current) = (group.get_status()?, group.get_balance()?.is_current);
        if !status.is_visit || query.scope == Scope::All {
            group.read(|engine, _| {
                let position = match query.scope {
                    Scope::Own => engine.find_history_gap(),
                    Scope::All => engine.find_log_gap(),
                };
                match position {
                    Some(position) => Err(engine.create_gap_error(position)),
                    None if status.log_head.length == 0 && !status.is_current => Err(EngineError::NotCaughtUp),
                    None => Ok(()),
                }
            })?;
        }
        let currency = status.settings.get_currency().map_err(ApiError::from_invalid_argument)?;
        if query.scope == Scope::Own {
            // An error must precede the response's header.
            group.read_known_history(PageQuery { cursor: 0, limit: 1, is_descending: false })?;
        }
        let end = if query.scope == Scope::Own { group.get_history_end()? } else { status.log_head.length };
        let holds_takings = status.stall.is_some_and(|stall| stall.till == status.key);
        Ok(Self { group, query, currency, own_key: status.key, holds_takings, is_current, positions: 0..end })
    }

    fn encode_next_page(&mut self) -> huddle_node::Result<Option<Vec<u8>>> {
        if self.positions.is_empty() {
            return Ok(None);
        }
        let query = PageQuery { cursor: self.positions.start, limit: PageQuery::MAX_LIMIT, is_descending: false };
        let mut page = match self.query.scope {
            Scope::Own => self.group.read_known_history(query)?,
            Scope::All => read_scope(&self.group, Scope::All, query)?,
        };
        page.entries.retain(|entry| self.positions.contains(&entry.position));
        let is_first_page = std::mem::replace(&mut self.positions.start, page.next_cursor) == 0;
        Ok((!page.entries.is_empty()).then(|| match self.query.format {
            ExportFormat::Csv => encode_rows(page.entries.iter().map(|entry| self.build_row(entry))),
            ExportFormat::Json => {
                let encode = |entry| serde_json::to_string(entry).expect("an entry has no map");
                let objects: Vec<_> = page.entries.iter().map(encode).collect();
                format!("{}{}", if is_first_page { "" } else { "," }, objects.join(",")).into_bytes()
            }
        }))
    }

    fn build_row(&self, entry: &EntryView) -> Vec<String> {
        let format_label = |label: &AccountLabel| [escape_text(&label.name), format_cell(&label.key)];
        let mut row = vec![entry.position.to_string(), format_time(entry.unix_time_ms), format_cell(&entry.kind)];
        row.extend(
            [&entry.account, &entry.counterparty]
                .into_iter()
                .flat_map(|label| label.as_ref().map(format_label).unwrap_or_default()),
        );
        row.extend([
            entry.amount.map(|amount| self.currency.format_amount(amount)).unwrap_or_default(),
            self.currency.format_amount(self.compute_own_change(entry)),
            self.currency.code().to_owned(),
            format_cell(&entry.result),
            format_cell(&entry.reason),
            escape_text(&entry.reference),
            format_cell(&entry.refunded_position),
            format_cell(&entry.request_position),
        ]);
        row
    }

    /// Returns what `entry` adds to this node's balance.
    fn compute_own_change(&self, entry: &EntryView) -> i128 {
        let get_own_amount = |label: &Option<AccountLabel>| {
            let is_own = label.as_ref().is_some_and(|label| label.key == Some(self.own_key));
            entry.amount.filter(|_| is_own).map_or(0, i128::from)
        };
        let has_no_account =
            |label: &Option<AccountLabel>| label.as_ref().is_some_and(|label| label.id == AccountLabel::NO_ACCOUNT);
        let is_visit_purchase = entry.submission_id.is_some() && has_no_account(&entry.account);
        match (entry.kind, entry.result) {
            // A purchase without an account has no entries for its refunds.
            (EntryKind::Transfer, EntryResult::Applied) if is_visit_purchase => {
                i128::from(entry.refunded_amount.unwrap_or(0)) - get_own_amount(&entry.account)
            }
            // The takings pay such a refund, whichever staff device submits it.
            (EntryKind::Transfer, EntryResult::Applied) if has_no_account(&entry.counterparty) => {
                -entry.amount.filter(|_| self.holds_takings).map_or(0, i128::from)
            }
            (EntryKind::Funded, _) => get_own_amount(&entry.account),
            (EntryKind::Returned, _) => -get_own_amount(&entry.account),
            (EntryKind::Transfer | EntryKind::RefundFunded, EntryResult::Applied) => {
                get_own_amount(&entry.counterparty) - get_own_amount(&entry.account)
            }
            _ => 0,
        }
    }
}

/// Formats a number, a key or a code, and `None` as an empty cell.
fn format_cell(value: &impl serde::Serialize) -> String {
    serde_plain::to_string(value).unwrap_or_default()
}
