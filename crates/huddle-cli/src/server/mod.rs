//! The node's HTTP API and wallet page. Each route module declares its handlers and their OpenAPI description.
//!
//! Handlers call the node directly from the runtime's only thread: such a call waits for a few disk syncs at most.

mod assets;
mod device;
mod entries;
mod error;
mod export;
mod extract;
mod groups;
mod loopback;
mod metrics;
mod purchases;
mod stalls;
mod statements;
mod submissions;
mod tickets;
mod wallet;

use axum::routing::get;
use huddle_api::ErrorBody;
use huddle_node::Node;
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{self, Content, Ref, RefOr, ResponseBuilder};
use utoipa_axum::router::OpenApiRouter;

pub use self::error::{ApiError, ApiResult};
pub use self::extract::Json;
pub use self::loopback::{LoopbackServer, Site};

#[derive(OpenApi)]
#[openapi(
    info(title = "Huddle node API", description = "The local API of one node. Amounts are integers in minor units."),
    components(schemas(ErrorBody)),
    security(("token" = [])),
)]
struct DocumentHeader;

fn build_routes() -> OpenApiRouter<Node> {
    OpenApiRouter::with_openapi(DocumentHeader::openapi())
        .merge(device::build_routes())
        .merge(groups::build_routes())
        .merge(submissions::build_routes())
        .merge(entries::build_routes())
        .merge(export::build_routes())
        .merge(statements::build_routes())
        .merge(stalls::build_routes())
        .merge(tickets::build_routes())
        .merge(purchases::build_routes())
        .merge(metrics::build_routes())
        .merge(wallet::build_routes())
}

/// Returns the API and the wallet page of `node`.
pub fn build_node_site(node: Node) -> Site {
    let api = build_routes().route("/openapi.json", get(async || Json(build_openapi_document())));
    Site { api: axum::Router::from(api).with_state(node), index_path: "wallet/index.html" }
}

/// Describes every route, and adds what they share: the bearer token and the error format.
pub fn build_openapi_document() -> openapi::OpenApi {
    let mut document = build_routes().into_openapi();
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", scheme);
    let error_response = ResponseBuilder::new()
        .description("The request was refused.")
        .content("application/json", Content::new(Some(Ref::from_schema_name("ErrorBody"))))
        .build();
    for item in document.paths.paths.values_mut() {
        for operation in [&mut item.get, &mut item.put, &mut item.post, &mut item.delete].into_iter().flatten() {
            for response in operation.responses.responses.values_mut() {
                // The specification requires a description.
                if let RefOr::T(response) = response
                    && response.description.is_empty()
                {
                    response.description = "The request succeeded.".into();
                }
            }
            operation.responses.responses.insert("default".into(), error_response.clone().into());
        }
    }
    document
}
