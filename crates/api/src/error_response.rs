//! The HTTP response of a refused request.

use crate::{Refusal, RefusalCode};
use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};

/// The error type of every handler.
pub struct ErrorResponse(pub Refusal);

impl From<Refusal> for ErrorResponse {
    fn from(refusal: Refusal) -> Self {
        Self(refusal)
    }
}

impl IntoResponse for ErrorResponse {
    fn into_response(self) -> Response {
        let status = match self.0.code {
            RefusalCode::InvalidRequest | RefusalCode::ExceedsRating => StatusCode::BAD_REQUEST,
            RefusalCode::Timeout => StatusCode::REQUEST_TIMEOUT,
            RefusalCode::Unauthenticated => StatusCode::UNAUTHORIZED,
            RefusalCode::Forbidden => StatusCode::FORBIDDEN,
            RefusalCode::StaleSequence
            | RefusalCode::StaleTime
            | RefusalCode::StaleGateways
            | RefusalCode::ManualControl
            | RefusalCode::Overridden
            | RefusalCode::Interrupted
            | RefusalCode::TooManyLimits
            | RefusalCode::Stopped => StatusCode::CONFLICT,
            RefusalCode::RateLimited => StatusCode::TOO_MANY_REQUESTS,
            RefusalCode::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        };
        let mut response = (status, Json(self.0)).into_response();
        if status == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(
                header::WWW_AUTHENTICATE,
                HeaderValue::from_static("Basic realm=\"nexbridge\""),
            );
        }
        response
    }
}

impl From<QueryRejection> for ErrorResponse {
    fn from(rejection: QueryRejection) -> Self {
        Self(Refusal::new(
            RefusalCode::InvalidRequest,
            rejection.body_text(),
        ))
    }
}
