//! The web pages' files, embedded in the binary. They hold no data, so they need no token.

use axum::Router;
use axum::http::header;
use axum::routing::get;

macro_rules! embed_files {
    ($($path:literal),* $(,)?) => {
        &[$(($path, include_str!(concat!("../../web/", $path)))),*]
    };
}

/// Path and content of each file.
const FILES: &[(&str, &str)] = embed_files![
    "common/base.css",
    "common/dom.js",
    "common/format.js",
    "common/http.js",
    "common/icon.svg",
    "demo/chart.js",
    "demo/dag.js",
    "demo/demo.css",
    "demo/index.html",
    "demo/main.js",
    "wallet/activity.js",
    "wallet/attempts.js",
    "wallet/codes.js",
    "wallet/components.js",
    "wallet/continuation.js",
    "wallet/debts.js",
    "wallet/dialog.js",
    "wallet/entry-feed.js",
    "wallet/expense-details.js",
    "wallet/group.js",
    "wallet/home.js",
    "wallet/index.html",
    "wallet/main.js",
    "wallet/members.js",
    "wallet/membership.js",
    "wallet/navigation.js",
    "wallet/notices.js",
    "wallet/overview.js",
    "wallet/payments.js",
    "wallet/purchase.js",
    "wallet/qr-code.js",
    "wallet/requests.js",
    "wallet/scanner.js",
    "wallet/stall.js",
    "wallet/statement.js",
    "wallet/states.js",
    "wallet/tickets.js",
    "wallet/top-up.js",
    "wallet/visit.js",
    "wallet/wallet.css",
];

pub fn build_router(index_path: &str) -> Router {
    FILES.iter().fold(Router::new(), |router, &(path, content)| {
        let route = if path == index_path { "/".to_owned() } else { format!("/{path}") };
        router.route(&route, get(async move || ([(header::CONTENT_TYPE, get_content_type(path))], content)))
    })
}

fn get_content_type(path: &str) -> &'static str {
    match path.rsplit('.').next() {
        Some("html") => "text/html; charset=utf-8",
        Some("css") => "text/css; charset=utf-8",
        Some("svg") => "image/svg+xml",
        _ => "text/javascript; charset=utf-8",
    }
}
