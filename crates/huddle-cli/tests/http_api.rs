//! The HTTP API's access control, error format, paging and stream.

mod common;

use std::os::unix::fs::PermissionsExt;

use common::{CommandOutput, Network, build_command, run_with_timeout};
use huddle_api::{Client, Endpoint, EntryQuery, ErrorBody, Order, Scope, StreamQuery, Update, UpdateStream};
use huddle_engine::{EntryKind, EntryView};
use reqwest::{Method, RequestBuilder};
use serde_json::{Value, json};

async fn expect_refusal(request: RequestBuilder, expected_status: u16, expected_code: &str) {
    let response = request.send().await.unwrap();
    assert_eq!(response.status().as_u16(), expected_status, "{response:?}");
    assert_eq!(response.json::<ErrorBody>().await.unwrap().error.code, expected_code);
}

async fn read_next_credit(stream: &mut UpdateStream) -> EntryView {
    loop {
        if let Update::Entry(entry) = run_with_timeout(stream.read_update()).await.unwrap()
            && entry.kind == EntryKind::Funded
        {
            return *entry;
        }
    }
}

async fn read_openapi_document() -> Value {
    CommandOutput::capture(&mut build_command(&["openapi"])).await.expect_json(0)
}

#[tokio::test]
async fn every_documented_route_requires_the_token_of_the_present_run() {
    let network = Network::start().await;
    let mut ann = network.start_phone("Ann").await;
    let old_token = ann.process.client().endpoint().token.clone();
    assert!(ann.process.stop().await.unwrap().success());
    let ann = network.start_phone("Ann").await;
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let document = read_openapi_document().await;
    let paths = document["paths"].as_object().unwrap();
    assert!(paths.contains_key("/v1/groups/{group_id}/submissions/{id}"));
    for (path, operations) in paths {
        for method in operations.as_object().unwrap().keys() {
            let url = format!("{}{path}", ann.process.client().endpoint().url);
            let build_request = || http.request(method.to_uppercase().parse().unwrap(), &url);
            expect_refusal(build_request(), 401, "unauthorized").await;
            expect_refusal(build_request().bearer_auth(&old_token), 401, "unauthorized").await;
        }
    }
    let token_mode = ann.data_directory.join("api-token").metadata().unwrap().permissions().mode();
    assert_eq!(token_mode & 0o777, 0o600);
}

#[tokio::test]
async fn other_web_origins_are_refused_even_with_the_token() {
    let network = Network::start().await;
    let ann = network.start_phone("Ann").await;
    let client = ann.process.client();
    let build_request = |name, value| client.build_request(Method::GET, "/v1/node").header(name, value);
    for (name, value) in [("host", "shop.example"), ("origin", "https://shop.example"), ("origin", "null")] {
        expect_refusal(build_request(name, value), 403, "forbidden_origin").await;
    }
    assert!(build_request("origin", &client.endpoint().url).send().await.unwrap().status().is_success());
}

#[tokio::test]
async fn malformed_requests_get_the_one_error_format() {
    let network = Network::start().await;
    let [ann] = network.form_group(["Ann"]).await;
    let group = ann.connect_group().await;
    let status = group.get_status().await.unwrap();
    let put = || group.build_request(Method::PUT, "/submissions/first");
    let get = |path| group.build_request(Method::GET, path);
    let deposit = |amount: Value| put().json(&json!({ "deposit": { "account": status.key, "amount": amount } }));
    for amount in [json!(0), json!(-1), json!(1.5), json!("5"), json!(u64::MAX), json!(1e30)] {
        expect_refusal(deposit(amount), 400, "invalid_argument").await;
    }
    for path in ["/entries?limit=0", "/entries?limit=1001", "/entries?limt=5", "/submissions/a%20b", "0"] {
        expect_refusal(get(path), 400, "invalid_argument").await;
    }
    expect_refusal(deposit(json!(1)).query(&[("wait_ms", 20_001)]), 400, "invalid_argument").await;
    expect_refusal(put().header("content-type", "application/json").body("{"), 400, "invalid_argument").await;
    expect_refusal(put().json(&"x".repeat(65_536)), 413, "request_too_large").await;
    expect_refusal(put().body("{}"), 415, "unsupported_media_type").await;
    expect_refusal(get("/sleep"), 405, "method_not_allowed").await;
    expect_refusal(get("/missing"), 404, "unknown_path").await;
    expect_refusal(get("/submissions/first"), 404, "unknown_submission").await;
    assert_eq!(group.get_log_head(None).await.unwrap(), status.log_head);
}

#[tokio::test]
async fn pages_cover_the_log_once_in_each_direction() {
    let network = Network::start().await;
    let [ann] = network.form_group(["Ann"]).await;
    for _ in 0..6 {
        ann.run_json(&["deposit", "1"]).await;
    }
    let group = ann.connect_group().await;
    let mut expected_positions: Vec<u64> = (0..group.get_log_head(None).await.unwrap().length).collect();
    for order in [Order::Ascending, Order::Descending] {
        let mut query = EntryQuery { scope: Scope::All, order, cursor: None, limit: Some(3) };
        for expected_page in expected_positions.chunks(3).chain([&[][..]]) {
            let page = group.read_entries(query).await.unwrap();
            assert_eq!(page.entries.iter().map(|entry| entry.position).collect::<Vec<_>>(), expected_page);
            query.cursor = Some(page.next_cursor);
        }
        expected_positions.reverse();
    }
}

#[tokio::test]
async fn stream_resumes_from_its_cursor_after_the_node_is_killed() {
    let network = Network::start().await;
    let [mut ann] = network.form_group(["Ann"]).await;
    let group = ann.connect_group().await;
    let cursor = group.get_log_head(None).await.unwrap().length;
    let mut stream = group.stream_updates(StreamQuery { scope: Scope::Own, cursor }).await.unwrap();
    for amount in ["1", "2"] {
        ann.run_json(&["deposit", amount]).await;
    }
    let first_entry = read_next_credit(&mut stream).await;
    assert_eq!(first_entry.amount, Some(100));
    ann.process.kill().await.unwrap();

    let ann = network.start_phone("Ann").await;
    let query = StreamQuery { scope: Scope::Own, cursor: first_entry.position + 1 };
    let mut stream = ann.connect_group().await.stream_updates(query).await.unwrap();
    ann.run_json(&["deposit", "3"]).await;
    assert_eq!(read_next_credit(&mut stream).await.amount, Some(200));
    assert_eq!(read_next_credit(&mut stream).await.amount, Some(300));
}

#[tokio::test]
async fn prometheus_metrics_have_one_family_for_all_groups() {
    let network = Network::start().await;
    let [ann] = network.form_group(["Ann"]).await;
    let group_id = ann.run_json(&["create", "Ride"]).await["group_id"].take();
    let response = ann.process.client().build_request(Method::GET, "/metrics").send().await.unwrap();
    let text = response.text().await.unwrap();
    assert_eq!(text.matches("# TYPE huddle_voters gauge\n").count(), 1, "{text}");
    assert_eq!(text.matches("huddle_voters{").count(), 2, "{text}");
    assert!(text.contains(&format!("huddle_voters{{group={group_id}}} 1\n")), "{text}");
}

#[tokio::test]
async fn openapi_document_defines_every_schema_that_it_references() {
    let document = read_openapi_document().await;
    let text = document.to_string();
    let names: Vec<_> = text.split("#/components/schemas/").skip(1).filter_map(|rest| rest.split('"').next()).collect();
    assert!(names.contains(&"ErrorBody"));
    for name in names {
        assert!(document["components"]["schemas"][name].is_object(), "schema {name} is missing");
    }
}

#[tokio::test]
async fn waiting_submission_is_answered_as_pending_when_the_node_stops() {
    let network = Network::start().await;
    let [mut ann, mut ben] = network.form_group(["Ann", "Ben"]).await;
    ben.process.kill().await.unwrap();
    let group = ann.connect_group().await;
    let deposit = json!({ "deposit": { "account": group.get_status().await.unwrap().key, "amount": 1 } });
    let request = group.build_request(Method::PUT, "/submissions/first?wait_ms=20000").json(&deposit);
    let stop_node = async {
        common::wait_until(async || !group.list_pending_submissions().await.unwrap().is_empty()).await;
        ann.process.stop().await.unwrap();
    };
    let (response, ()) = tokio::join!(request.send(), stop_node);
    let body = response.unwrap().json::<Value>().await.unwrap();
    assert_eq!(body["state"], "pending", "{body}");
}

/// Bug 3361. Below an unknown prefix the node answers `unknown_path`, as release 0.5.0 does for this route.
#[tokio::test]
async fn saved_statement_needs_no_record_on_a_node_without_that_route() {
    let network = Network::start().await;
    let [ann] = network.form_group(["Ann"]).await;
    let group = ann.connect_group().await;
    let (statement, group_id) = (group.export_statement().await.unwrap(), group.get_status().await.unwrap().group_id);
    let Endpoint { url, token } = ann.process.client().endpoint().clone();
    let directory = tempfile::tempdir().unwrap();
    let _published = Endpoint { url: format!("{url}/v1/absent"), token }.publish(directory.path()).unwrap();
    let group = Client::connect(directory.path()).unwrap().select_group(group_id);
    assert_eq!(group.get_status().await.unwrap_err().get_code(), "unknown_path");
    group.record_saved_statement(&statement).await.unwrap();
}
