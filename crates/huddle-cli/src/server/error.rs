//! The one format of every error response.

use axum::extract::rejection::{JsonRejection, PathRejection, QueryRejection};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use huddle_api::{ErrorBody, ErrorDetail};
use huddle_engine::ErrorClass;

use super::extract::{Json, MAX_BODY_BYTES};

pub type ApiResult<T> = Result<T, ApiError>;

/// A refusal and its HTTP status.
#[derive(Debug)]
pub struct ApiError {
    status: StatusCode,
    pub detail: ErrorDetail,
}

impl ApiError {
    pub fn new(status: StatusCode, code: &str, message: impl ToString) -> Self {
        let retryable = status == StatusCode::SERVICE_UNAVAILABLE;
        Self { status, detail: ErrorDetail { code: code.into(), message: message.to_string(), retryable } }
    }

    /// Builds the 400 response for a parameter that is malformed or out of range.
    pub fn from_invalid_argument(message: impl ToString) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "invalid_argument", message)
    }

    /// Builds the 413 response for a body of more than `max_bytes`.
    pub fn from_body_limit(max_bytes: usize) -> Self {
        Self::new(
            StatusCode::PAYLOAD_TOO_LARGE,
            "request_too_large",
            format!("the request body exceeds {max_bytes} bytes"),
        )
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        tracing::debug!(status = self.status.as_u16(), code = self.detail.code, "refused an HTTP request");
        let headers = match self.status {
            StatusCode::SERVICE_UNAVAILABLE => Some([(header::RETRY_AFTER, "1")]),
            StatusCode::UNAUTHORIZED => Some([(header::WWW_AUTHENTICATE, "Bearer")]),
            _ => None,
        };
        (self.status, headers, Json(ErrorBody { error: self.detail })).into_response()
    }
}

impl From<huddle_node::Error> for ApiError {
    fn from(error: huddle_node::Error) -> Self {
        let status = match error.get_class() {
            ErrorClass::InvalidInput => StatusCode::BAD_REQUEST,
            ErrorClass::NotFound => StatusCode::NOT_FOUND,
            ErrorClass::Forbidden => StatusCode::FORBIDDEN,
            ErrorClass::Conflict => StatusCode::CONFLICT,
            ErrorClass::Retryable => StatusCode::SERVICE_UNAVAILABLE,
            ErrorClass::Internal => StatusCode::INTERNAL_SERVER_ERROR,
        };
        Self::new(status, error.get_code(), error)
    }
}

/// The demo's server forwards calls to nodes.
impl From<huddle_api::Error> for ApiError {
    fn from(error: huddle_api::Error) -> Self {
        Self::new(StatusCode::BAD_GATEWAY, error.get_code(), &error)
    }
}

impl From<JsonRejection> for ApiError {
    fn from(rejection: JsonRejection) -> Self {
        match rejection.status() {
            StatusCode::PAYLOAD_TOO_LARGE => Self::from_body_limit(MAX_BODY_BYTES),
            status @ StatusCode::UNSUPPORTED_MEDIA_TYPE => {
                Self::new(status, "unsupported_media_type", rejection.body_text())
            }
            _ => Self::from_invalid_argument(rejection.body_text()),
        }
    }
}

impl From<QueryRejection> for ApiError {
    fn from(rejection: QueryRejection) -> Self {
        Self::from_invalid_argument(rejection.body_text())
    }
}

impl From<PathRejection> for ApiError {
    fn from(rejection: PathRejection) -> Self {
        Self::from_invalid_argument(rejection.body_text())
    }
}
