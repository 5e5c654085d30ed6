//! Request extractors that fail with an [`ApiError`].

use axum::extract::{FromRequest, FromRequestParts};
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use huddle_node::{Group, Node};
use huddle_types::GroupId;
use serde::{Deserialize, Serialize};
use utoipa::IntoParams;

use super::error::{ApiError, ApiResult};

pub const MAX_BODY_BYTES: usize = 64 * 1024;

/// A JSON request or response body.
#[derive(FromRequest)]
#[from_request(via(axum::Json), rejection(ApiError))]
pub struct Json<T>(pub T);

impl<T: Serialize> IntoResponse for Json<T> {
    fn into_response(self) -> Response {
        axum::Json(self.0).into_response()
    }
}

#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Query), rejection(ApiError))]
pub struct Query<T>(pub T);

#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Path), rejection(ApiError))]
pub struct Path<T>(pub T);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct PositionPath {
    /// The entry's position in the log.
    pub position: u64,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct GroupPath {
    /// The group's id, in hexadecimal.
    #[param(value_type = String)]
    pub group_id: GroupId,
}

/// The group that the path's `{group_id}` names.
pub struct SelectedGroup(pub Group);

impl FromRequestParts<Node> for SelectedGroup {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, node: &Node) -> ApiResult<Self> {
        let Path(GroupPath { group_id }) = Path::from_request_parts(parts, node).await?;
        Ok(Self(node.get_group(group_id)?))
    }
}
