//! Reads the parts of a request, so that every way of getting one wrong ends in a [`Problem`].

use std::time::Duration;

use axum::{
    extract::{FromRequest, FromRequestParts, Path, Request},
    http::request::Parts,
};
use serde::de::DeserializeOwned;

use super::json::{self, decimal};
use crate::{
    body::{MAX_MESSAGE_BYTES, WholeBody},
    proto::Problem,
};

/// How long a body may take to arrive. Every request has it among its extensions.
#[derive(Clone, Copy)]
pub struct Patience(pub Duration);

impl<S: Sync> FromRequest<S> for WholeBody {
    type Rejection = Problem;

    async fn from_request(request: Request, _: &S) -> Result<Self, Problem> {
        let Patience(patience) = *request.extensions().get().expect("the router adds it");
        Self::read(request.into_body(), MAX_MESSAGE_BYTES, patience).await
    }
}

/// A JSON body, whatever its `Content-Type` says. An empty body stands for `{}`.
pub struct Payload<T>(pub T);

impl<S: Sync, T: DeserializeOwned> FromRequest<S> for Payload<T> {
    type Rejection = Problem;

    async fn from_request(request: Request, state: &S) -> Result<Self, Problem> {
        let body = WholeBody::from_request(request, state).await?;
        Ok(Self(json::parse(if body.bytes.is_empty() { b"{}" } else { &body.bytes })?))
    }
}

/// The variable parts of the path, as text.
pub struct Segments<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned + Send> FromRequestParts<S> for Segments<T> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Problem> {
        let path = Path::from_request_parts(parts, state).await;
        path.map(|Path(segments)| Self(segments))
            .map_err(|rejection| Problem::invalid("path", rejection.body_text()))
    }
}

/// Reads the number in a path segment or a query parameter.
pub fn number<T: decimal::Integer>(field: &str, text: &str) -> Result<T, Problem> {
    decimal::from_text(text)
        .ok_or_else(|| Problem::invalid(field, format!("must be {}", T::EXPECTED)))
}

/// Reads a query parameter that is a number. An empty one counts as absent.
pub fn parameter<T: decimal::Integer>(
    query: &Option<String>,
    name: &str,
) -> Result<Option<T>, Problem> {
    let pairs = form_urlencoded::parse(query.as_deref().unwrap_or_default().as_bytes());
    let mut values = pairs.filter(|(key, value)| key == name && !value.is_empty());
    match (values.next(), values.next()) {
        (_, Some(_)) => Err(Problem::invalid(name, "is given twice")),
        (first, None) => first.map(|(_, text)| number(name, &text)).transpose(),
    }
}
