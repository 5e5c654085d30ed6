//! Counters and gauges, as JSON and for Prometheus.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use huddle_engine::Metrics;
use huddle_node::{Group, Node};
use prometheus_client::encoding::prometheus_text;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::error::ApiResult;
use super::extract::{GroupPath, Json, SelectedGroup};

type Labels = Vec<(&'static str, String)>;

pub fn build_routes() -> OpenApiRouter<Node> {
    OpenApiRouter::new().routes(routes!(get_group_metrics)).routes(routes!(export_metrics))
}

/// Get one group's counters and gauges
#[utoipa::path(get, path = "/v1/groups/{group_id}/metrics", tag = "diagnostics", params(GroupPath),
    responses((status = OK, body = Metrics)))]
async fn get_group_metrics(SelectedGroup(group): SelectedGroup) -> ApiResult<Json<Metrics>> {
    Ok(Json(collect_group_metrics(&group)?))
}

/// Get the metrics of the node and all its groups in the Prometheus text format
#[utoipa::path(get, path = "/metrics", tag = "diagnostics", responses((status = OK, body = String)))]
async fn export_metrics(State(node): State<Node>) -> impl IntoResponse {
    let mut families = Families::default();
    families.add_metrics(&Vec::new(), node.get_metrics());
    for group in node.list_groups() {
        let result = collect_group_metrics(&group);
        let is_available = result.is_ok();
        let mut metrics = result.unwrap_or_default();
        metrics.gauges.insert("is_available".into(), is_available.into());
        families.add_metrics(&vec![("group", group.get_id().to_string())], metrics);
    }
    ([(header::CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], families.encode_text())
}

fn collect_group_metrics(group: &Group) -> huddle_node::Result<Metrics> {
    let (mut metrics, status) = group.read(|engine, now| Ok((engine.get_metrics(), engine.get_status(now))))?;
    let gauges = [
        ("is_current", status.is_current.into()),
        ("is_halted", status.fault.is_some().into()),
        ("epoch", status.epoch),
        ("height", status.height),
        ("log_entries", status.log_head.length),
        ("voters", status.voter_count.into()),
        ("needed_voters", status.needed_voter_count.into()),
        ("pending_submissions", status.pending_count.into()),
    ];
    metrics.gauges.extend(gauges.map(|(name, value)| (name.to_owned(), value)));
    Ok(metrics)
}

/// Samples grouped by metric name, as the text format requires.
#[derive(Default)]
struct Families {
    counters: BTreeMap<String, Family<Labels, Counter>>,
    gauges: BTreeMap<String, Family<Labels, Gauge<u64, AtomicU64>>>,
}

impl Families {
    fn add_metrics(&mut self, labels: &Labels, metrics: Metrics) {
        for (name, value) in metrics.counters {
            self.counters.entry(name).or_default().get_or_create(labels).inc_by(value);
        }
        for (name, value) in metrics.gauges {
            self.gauges.entry(name).or_default().get_or_create(labels).set(value);
        }
    }

    fn encode_text(self) -> String {
        let mut registry = Registry::with_prefix("huddle");
        self.counters.into_iter().for_each(|(name, family)| registry.register(&name, name.replace('_', " "), family));
        self.gauges.into_iter().for_each(|(name, family)| registry.register(&name, name.replace('_', " "), family));
        let mut text = String::new();
        prometheus_text::encode(&mut text, &registry).expect("writing to a String cannot fail");
        text
    }
}
