//! Conversions that spare a wallet its own amount parser and QR codec.

use axum::body::Body;
use axum::http::StatusCode;
use huddle_node::Node;
use huddle_types::Currency;
use qrcode::render::svg;
use qrcode::{EcLevel, QrCode};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::error::{ApiError, ApiResult};
use super::extract::{Json, Query};
use crate::qr_decoder::decode_qr_code;

/// Limit on the width and the height of an image to scan, in pixels.
const MAX_IMAGE_SIDE: usize = 1280;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct AmountQuery {
    /// Major units as a person types them, such as `12.50` or `12,50`.
    text: String,
    /// The group's `currency`.
    currency: String,
    /// The group's `decimal_places`. Defaults as for a new group.
    decimal_places: Option<u8>,
}

#[derive(Serialize, ToSchema)]
struct ParsedAmount {
    /// The amount in minor units.
    amount: u64,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct ImageQuery {
    /// Pixels per row.
    width: usize,
}

#[derive(Serialize, Deserialize, ToSchema)]
struct QrCodeText {
    /// The content of a QR code.
    text: String,
}

#[derive(Serialize, ToSchema)]
struct QrCodeImage {
    /// An SVG document.
    svg: String,
}

pub fn build_routes() -> OpenApiRouter<Node> {
    OpenApiRouter::new().routes(routes!(parse_amount)).routes(routes!(render_qr_code)).routes(routes!(scan_qr_code))
}

/// Convert a typed amount to minor units
#[utoipa::path(get, path = "/v1/amount", tag = "conversions", params(AmountQuery),
    responses((status = OK, body = ParsedAmount)))]
async fn parse_amount(Query(query): Query<AmountQuery>) -> ApiResult<Json<ParsedAmount>> {
    let currency =
        Currency::from_code(&query.currency, query.decimal_places).map_err(ApiError::from_invalid_argument)?;
    match currency.parse_amount(&query.text) {
        Ok(amount) => Ok(Json(ParsedAmount { amount })),
        Err(error) => Err(ApiError::new(StatusCode::BAD_REQUEST, "invalid_amount", error)),
    }
}

/// Render text as a QR code
#[utoipa::path(post, path = "/v1/qr-code", tag = "conversions", request_body = QrCodeText,
    responses((status = OK, body = QrCodeImage)))]
async fn render_qr_code(Json(request): Json<QrCodeText>) -> ApiResult<Json<QrCodeImage>> {
    let code =
        QrCode::with_error_correction_level(request.text, EcLevel::L).map_err(ApiError::from_invalid_argument)?;
    Ok(Json(QrCodeImage { svg: code.render::<svg::Color>().module_dimensions(1, 1).build() }))
}

/// Read the QR code in a grayscale image
///
/// The body has one byte per pixel, row by row, and at most 1280 × 1280 pixels. Decoding stops after 2 s.
#[utoipa::path(post, path = "/v1/qr-code/scan", tag = "conversions", params(ImageQuery),
    request_body(content = Vec<u8>, content_type = "application/octet-stream"),
    responses((status = OK, body = QrCodeText)))]
async fn scan_qr_code(Query(ImageQuery { width }): Query<ImageQuery>, body: Body) -> ApiResult<Json<QrCodeText>> {
    let max_bytes = MAX_IMAGE_SIDE * MAX_IMAGE_SIDE;
    let pixels = axum::body::to_bytes(body, max_bytes).await.map_err(|_| ApiError::from_body_limit(max_bytes))?;
    if pixels.is_empty() || !pixels.len().is_multiple_of(width) {
        return Err(ApiError::from_invalid_argument(format!("expected whole rows of {width} bytes")));
    }
    match decode_qr_code(&pixels, width).await {
        Ok(Some(text)) => Ok(Json(QrCodeText { text })),
        Ok(None) => {
            let message =
                "the image shows no readable QR code; take a sharp photo of one whole code, or paste its text";
            Err(ApiError::new(StatusCode::BAD_REQUEST, "unreadable_qr_code", message))
        }
        Err(error) => {
            let message = format!("cannot run the QR decoder: {error}; restart the node, or paste the code's text");
            Err(ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, "decoder_failed", message))
        }
    }
}
