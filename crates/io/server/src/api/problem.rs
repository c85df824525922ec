//! Errors, as HTTP and gRPC show them.

use std::sync::OnceLock;

use axum::{
    http::{HeaderValue, StatusCode, header},
    response::{IntoResponse, Response},
};
use tally_client::Backfill;
use tally_ledger::{Error, Invalid};
use tally_types::{Denial, Overload};
use tonic::Code;

use crate::{overloads, proto::Problem};

/// That of the process's node. A request that waited for it fails as one that found no leaseholder does.
pub(super) static BACKFILL: OnceLock<Backfill> = OnceLock::new();
const MIGRATING: &str = "the request was not served before its deadline: the migration of the books is \
    unfinished, and new payments wait for it; `tallydb status` shows its progress";

impl Problem {
    fn new(status: StatusCode, code: &str, detail: impl ToString) -> Self {
        Self {
            status: status.as_u16().into(),
            title: status.canonical_reason().unwrap_or_default().into(),
            code: code.into(),
            detail: detail.to_string(),
            field: None,
        }
    }

    pub(crate) fn invalid(field: &str, problem: impl Into<String>) -> Self {
        Invalid::new(field, problem).into()
    }

    pub(crate) fn too_large(detail: impl ToString) -> Self {
        Self::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", detail)
    }

    pub(crate) fn head_too_large(limit: u32) -> Self {
        let detail = format!("a request's head has at most {limit} bytes");
        Self::new(StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE, "too_large", detail)
    }

    /// Refuses a request that neither the gateway nor a node has seen, and counts the refusal.
    pub(crate) fn overloaded(reason: Overload) -> Self {
        overloads::count(reason);
        Error::Overloaded.into()
    }

    pub(crate) fn not_found(detail: impl ToString) -> Self {
        Self::new(StatusCode::NOT_FOUND, "not_found", detail)
    }

    pub(crate) fn no_account(id: u64) -> Self {
        Self::not_found(format!("there is no account {id}"))
    }

    /// For a read that may be of the past.
    pub fn no_account_yet(id: u64, at: Option<u64>) -> Self {
        match at {
            Some(at) => Self::not_found(format!(
                "there was no account {id} at {at}; it may have been opened since"
            )),
            None => Self::no_account(id),
        }
    }

    pub(crate) fn conflict() -> Self {
        let detail = "something that the transaction read has changed; run it again";
        Self::new(StatusCode::PRECONDITION_FAILED, "conflict", detail)
    }

    pub(crate) fn wrong_method() -> Self {
        let detail = "this path does not take that method";
        Self::new(StatusCode::METHOD_NOT_ALLOWED, "method_not_allowed", detail)
    }

    /// The same problem, in other words.
    pub(crate) fn because(error: Error, detail: &str) -> Self {
        Self { detail: detail.into(), ..error.into() }
    }

    /// The problem of one part of a request, as a problem of the whole.
    pub(crate) fn within(self, part: &str) -> Self {
        let Some(field) = &self.field else { return self };
        let (field, detail) = (format!("{part}.{field}"), format!("{part}.{}", self.detail));
        Self { field: Some(field), detail, ..self }
    }

    /// The answer to a gRPC request that a layer refuses before any service has seen it.
    pub(crate) fn into_grpc_response(self) -> Response {
        tonic::Status::from(self).into_http()
    }

    fn http_status(&self) -> StatusCode {
        StatusCode::from_u16(self.status as u16).expect("it was made from one")
    }
}

impl From<Error> for Problem {
    fn from(error: Error) -> Self {
        let (status, field) = match &error {
            Error::Invalid(invalid) => (StatusCode::BAD_REQUEST, Some(invalid.field.clone())),
            Error::HistoryChanged(doubt) => (StatusCode::GONE, Some(doubt.field.clone())),
            Error::Fenced(_) => (StatusCode::GONE, None),
            Error::IdConflict(_) => (StatusCode::CONFLICT, None),
            Error::Denied(Denial::Unauthenticated) => (StatusCode::UNAUTHORIZED, None),
            Error::Denied(Denial::Forbidden) => (StatusCode::FORBIDDEN, None),
            Error::Overloaded | Error::DiskFull => (StatusCode::TOO_MANY_REQUESTS, None),
            Error::Unavailable | Error::ClockUncertain | Error::Archive(_) | Error::Importing => {
                (StatusCode::SERVICE_UNAVAILABLE, None)
            }
            Error::OutcomeUnknown | Error::ReasonArchived(_) | Error::Unintelligible => {
                (StatusCode::GATEWAY_TIMEOUT, None)
            }
        };
        if error == Error::Unavailable && BACKFILL.get().is_some_and(Backfill::is_under_way) {
            return Self::new(status, error.code(), MIGRATING);
        }
        Self { field, ..Self::new(status, error.code(), &error) }
    }
}

impl From<Invalid> for Problem {
    fn from(invalid: Invalid) -> Self {
        Error::from(invalid).into()
    }
}

impl From<Denial> for Problem {
    fn from(denial: Denial) -> Self {
        Error::from(denial).into()
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let status = self.http_status();
        let kind = [(header::CONTENT_TYPE, "application/problem+json")];
        let mut response = (status, kind, axum::Json(self)).into_response();
        if status == StatusCode::UNAUTHORIZED {
            response
                .headers_mut()
                .insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        if status == StatusCode::TOO_MANY_REQUESTS {
            response.headers_mut().insert(header::RETRY_AFTER, HeaderValue::from_static("1"));
        }
        response
    }
}

impl From<Problem> for tonic::Status {
    fn from(problem: Problem) -> Self {
        let code = match problem.http_status() {
            StatusCode::BAD_REQUEST => Code::InvalidArgument,
            StatusCode::PAYLOAD_TOO_LARGE => Code::OutOfRange,
            StatusCode::UNAUTHORIZED => Code::Unauthenticated,
            StatusCode::FORBIDDEN => Code::PermissionDenied,
            StatusCode::NOT_FOUND => Code::NotFound,
            StatusCode::CONFLICT => Code::AlreadyExists,
            StatusCode::GONE => Code::FailedPrecondition,
            StatusCode::PRECONDITION_FAILED => Code::Aborted,
            StatusCode::TOO_MANY_REQUESTS => Code::ResourceExhausted,
            StatusCode::SERVICE_UNAVAILABLE => Code::Unavailable,
            StatusCode::GATEWAY_TIMEOUT => Code::DeadlineExceeded,
            _ => Code::Unknown,
        };
        let mut status = Self::new(code, problem.detail);
        for (key, text) in [("tallydb-code", Some(problem.code)), ("tallydb-field", problem.field)]
        {
            if let Some(Ok(value)) = text.map(TryInto::try_into) {
                status.metadata_mut().insert(key, value);
            }
        }
        status
    }
}
