//! The body of every response that is no success.

use axum::Json;
use axum::extract::rejection::JsonRejection;
use axum::http::header::{RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use blindrelay_client::admin::AdminError;
use serde::Serialize;
use utoipa::ToSchema;

/// What a program can act on. After a status of 503 the request may have taken effect, and should be repeated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema, strum::IntoStaticStr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
#[non_exhaustive]
pub enum ErrorCode {
    /// The body is not what the path needs.
    InvalidRequest,
    /// The bearer token is missing or unknown.
    Unauthorized,
    /// The member has lapsed, was removed by an administrator, or has no event and only expired tickets.
    MemberLapsed,
    /// The roster has no record of the member.
    UnknownMember,
    /// The service has no such path.
    UnknownPath,
    /// The path needs another method.
    MethodNotAllowed,
    /// The body has not arrived in time.
    RequestTimeout,
    /// The body exceeds its limit.
    RequestTooLarge,
    /// The body is not declared as JSON.
    UnsupportedMediaType,
    /// No roster majority has confirmed the request.
    Unconfirmed,
    /// Too many requests are in progress.
    Overloaded,
    /// The roster has no room for another member.
    RosterFull,
    /// The service's credential has expired or was revoked.
    CredentialRefused,
    /// A clock of the service, the roster or an administrator is wrong.
    ClockMismatch,
    /// The service cannot read its tokens.
    NoTokens,
}

impl ErrorCode {
    fn get_status(self) -> StatusCode {
        match self {
            Self::InvalidRequest => StatusCode::BAD_REQUEST,
            Self::Unauthorized => StatusCode::UNAUTHORIZED,
            Self::MemberLapsed => StatusCode::CONFLICT,
            Self::UnknownMember | Self::UnknownPath => StatusCode::NOT_FOUND,
            Self::MethodNotAllowed => StatusCode::METHOD_NOT_ALLOWED,
            Self::RequestTimeout => StatusCode::REQUEST_TIMEOUT,
            Self::RequestTooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Self::UnsupportedMediaType => StatusCode::UNSUPPORTED_MEDIA_TYPE,
            Self::Unconfirmed
            | Self::Overloaded
            | Self::RosterFull
            | Self::CredentialRefused
            | Self::ClockMismatch
            | Self::NoTokens => StatusCode::SERVICE_UNAVAILABLE,
        }
    }
}

/// A failed request.
#[derive(Debug, Serialize, ToSchema)]
pub struct ApiError {
    /// Is stable across releases.
    pub code: ErrorCode,
    /// An explanation for a person.
    pub message: String,
}

impl ApiError {
    pub(crate) fn new(code: ErrorCode, message: impl ToString) -> Self {
        Self { code, message: message.to_string() }
    }
}

impl From<AdminError> for ApiError {
    fn from(error: AdminError) -> Self {
        let code = match error {
            AdminError::Untrusted(_) | AdminError::ExpiryTooLate { .. } => ErrorCode::CredentialRefused,
            _ if error.is_roster_full() => ErrorCode::RosterFull,
            AdminError::RemovedInFuture { .. } | AdminError::ClockMismatch => ErrorCode::ClockMismatch,
            _ => ErrorCode::Unconfirmed,
        };
        Self::new(code, error)
    }
}

impl From<JsonRejection> for ApiError {
    fn from(rejection: JsonRejection) -> Self {
        let code = match rejection.status() {
            StatusCode::PAYLOAD_TOO_LARGE => ErrorCode::RequestTooLarge,
            StatusCode::UNSUPPORTED_MEDIA_TYPE => ErrorCode::UnsupportedMediaType,
            _ => ErrorCode::InvalidRequest,
        };
        Self::new(code, rejection.body_text())
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let (code, status) = (self.code, self.code.get_status());
        let mut response = (status, Json(self)).into_response();
        match status {
            StatusCode::UNAUTHORIZED => {
                response.headers_mut().insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"))
            }
            StatusCode::SERVICE_UNAVAILABLE => {
                response.headers_mut().insert(RETRY_AFTER, HeaderValue::from_static("1"))
            }
            _ => None,
        };
        response.extensions_mut().insert(code);
        response
    }
}
