//! An HTTP server that only the holder of its token can call.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Context;
use axum::Router;
use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::uri::Authority;
use axum::http::{StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use huddle_api::Endpoint;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use subtle::ConstantTimeEq;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::{AbortHandle, JoinHandle, JoinSet};

use super::assets;
use super::error::{ApiError, ApiResult};
use super::extract::MAX_BODY_BYTES;

/// At this count the oldest connection that has shown no token is closed. If there is none, further connections wait in
/// the listen backlog, so that clients cannot exhaust the node's file descriptors.
const MAX_CONNECTION_COUNT: usize = 512;
/// A connection is closed if its next request head takes longer than this, which includes idle connections.
const HEADER_TIMEOUT: Duration = Duration::from_secs(30);
/// Size limit of a connection's buffers, and so of a request head.
const MAX_BUFFER_BYTES: usize = 32 * 1024;
/// How long a stopping server waits for its clients to read their last responses.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const CONTENT_SECURITY_POLICY: &str =
    "default-src 'self'; img-src 'self' data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

/// What a server serves.
pub struct Site {
    /// The routes that require the token.
    pub api: Router,
    /// The embedded page to serve at `/`.
    pub index_path: &'static str,
}

/// A running server on 127.0.0.1 with a new random token. Dropping it closes all its connections.
pub struct LoopbackServer {
    endpoint: Endpoint,
    task: JoinHandle<()>,
    is_stopping: watch::Sender<bool>,
}

/// Whether a request on this connection has had the token.
#[derive(Clone, Default)]
struct ConnectionAuthorization(Arc<AtomicBool>);

impl LoopbackServer {
    pub async fn start(port: u16, site: Site) -> anyhow::Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port))
            .await
            .with_context(|| format!("cannot listen on 127.0.0.1:{port}"))?;
        let url = format!("http://{}", listener.local_addr()?);
        let token = hex::encode(rand::random::<[u8; 16]>());
        let (is_stopping, receiver) = watch::channel(false);
        let task = tokio::spawn(accept_connections(listener, build_router(site, &token), receiver));
        Ok(Self { endpoint: Endpoint { url, token }, task, is_stopping })
    }

    /// Stops once the running responses are sent, or after [`SHUTDOWN_TIMEOUT`].
    pub async fn drain_connections(mut self) {
        self.is_stopping.send_replace(true);
        let _ = tokio::time::timeout(SHUTDOWN_TIMEOUT, &mut self.task).await;
    }

    pub fn endpoint(&self) -> &Endpoint {
        &self.endpoint
    }
}

impl Drop for LoopbackServer {
    fn drop(&mut self) {
        self.task.abort();
    }
}

fn build_router(site: Site, token: &str) -> Router {
    let reject_method =
        async || ApiError::new(StatusCode::METHOD_NOT_ALLOWED, "method_not_allowed", "this path has no such method");
    site.api
        .route_layer(middleware::from_fn_with_state(Arc::<str>::from(token), check_token))
        .merge(assets::build_router(site.index_path))
        .method_not_allowed_fallback(reject_method)
        .fallback(async || ApiError::new(StatusCode::NOT_FOUND, "unknown_path", "no route has this path"))
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .layer(middleware::from_fn(enforce_same_origin))
        // Builds each route's service now instead of once per request.
        .with_state(())
}

async fn accept_connections(listener: TcpListener, router: Router, mut is_stopping: watch::Receiver<bool>) {
    let mut connections = JoinSet::new();
    let mut anonymous: Vec<(AbortHandle, ConnectionAuthorization)> = Vec::new();
    loop {
        tokio::select! {
            accepted = listener.accept(), if connections.len() < MAX_CONNECTION_COUNT => match accepted {
                Ok((stream, _)) => {
                    anonymous.retain(|(task, authorization)| !task.is_finished() && !authorization.0.load(Ordering::Relaxed));
                    if connections.len() + 1 == MAX_CONNECTION_COUNT && !anonymous.is_empty() {
                        anonymous.remove(0).0.abort();
                    }
                    let authorization = ConnectionAuthorization::default();
                    let connection = serve_connection(stream, router.clone(), authorization.clone(), is_stopping.clone());
                    anonymous.push((connections.spawn(connection), authorization));
                }
                Err(error) => {
                    tracing::warn!(%error, "failed to accept an HTTP connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            },
            Some(result) = connections.join_next() => tracing::trace!(?result, "HTTP connection ended"),
            _ = is_stopping.changed() => break,
        }
    }
    drop(listener);
    while connections.join_next().await.is_some() {}
}

async fn serve_connection(
    stream: TcpStream,
    router: Router,
    authorization: ConnectionAuthorization,
    mut is_stopping: watch::Receiver<bool>,
) -> anyhow::Result<()> {
    // Nagle's algorithm would hold a stream's line until the previous one is acknowledged.
    stream.set_nodelay(true)?;
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(HEADER_TIMEOUT).max_buf_size(MAX_BUFFER_BYTES);
    let router = TowerToHyperService::new(router);
    let service = service_fn(move |mut request: hyper::Request<hyper::body::Incoming>| {
        request.extensions_mut().insert(authorization.clone());
        router.call(request)
    });
    let mut connection = std::pin::pin!(builder.serve_connection(TokioIo::new(stream), service));
    tokio::select! {
        result = connection.as_mut() => return Ok(result?),
        _ = is_stopping.changed() => connection.as_mut().graceful_shutdown(),
    }
    Ok(connection.await?)
}

async fn check_token(State(expected_token): State<Arc<str>>, request: Request, next: Next) -> ApiResult<Response> {
    let credentials =
        request.headers().get(header::AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
    let is_authorized = credentials.is_some_and(|(scheme, token)| {
        scheme.eq_ignore_ascii_case("bearer") && token.as_bytes().ct_eq(expected_token.as_bytes()).into()
    });
    if !is_authorized {
        let message = "expected the header `Authorization: Bearer TOKEN` with the token of this run of the server";
        return Err(ApiError::new(StatusCode::UNAUTHORIZED, "unauthorized", message));
    }
    if let Some(ConnectionAuthorization(is_authorized)) = request.extensions().get() {
        is_authorized.store(true, Ordering::Relaxed);
    }
    Ok(next.run(request).await)
}

/// Refuses requests from other web origins, including a domain name that was rebound to the loopback address.
async fn enforce_same_origin(request: Request, next: Next) -> ApiResult<Response> {
    let host = request.headers().get(header::HOST).and_then(|value| Authority::try_from(value.as_bytes()).ok());
    let is_same_origin = host.is_some_and(|host| {
        matches!(host.host(), "127.0.0.1" | "localhost")
            && request.headers().get(header::ORIGIN).is_none_or(|origin| *origin == format!("http://{host}"))
    });
    if !is_same_origin {
        let message = "Host must be 127.0.0.1 or localhost, and Origin, if present, must be this server";
        return Err(ApiError::new(StatusCode::FORBIDDEN, "forbidden_origin", message));
    }
    let headers = [
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CACHE_CONTROL, "no-store"),
    ];
    Ok((headers, next.run(request).await).into_response())
}
