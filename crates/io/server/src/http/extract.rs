//! Reads the parts of a request, so that every way of getting one wrong ends in a [`Problem`].

use std::{borrow::Cow, time::Duration};

use axum::{
    extract::{FromRequest, FromRequestParts, Path, Request},
    http::request::Parts,
};
use serde::de::DeserializeOwned;
use tally_client::parse_moment;

use super::json::{self, decimal};
use crate::{
    body::{MAX_MESSAGE_BYTES, SMALL_BODY, WholeBody},
    proto::Problem,
};

/// How long a body may take to arrive. Every request has it among its extensions.
#[derive(Clone, Copy)]
pub struct BodyTimeout(pub Duration);

impl<S: Sync> FromRequest<S> for WholeBody {
    type Rejection = Problem;

    async fn from_request(request: Request, _: &S) -> Result<Self, Problem> {
        let BodyTimeout(timeout) = *request.extensions().get().expect("the router adds it");
        let (head, body) = request.into_parts();
        let mut body = Self::read(body, MAX_MESSAGE_BYTES, timeout, head.extensions.get()).await?;
        if body.bytes.len() > SMALL_BODY {
            // A real item is no larger decoded than as JSON. Those of `[0,0,0]` are far larger.
            let commas = body.bytes.iter().filter(|byte| **byte == b',').count();
            body.make_room_for(commas.saturating_sub(body.bytes.len() / 16))?;
        }
        Ok(body)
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

/// Reads a query parameter that is a number.
pub fn parameter<T: decimal::Integer>(
    query: &Option<String>,
    name: &str,
) -> Result<Option<T>, Problem> {
    find(query, name).map(|text| number(name, &text)).transpose()
}

/// Reads a query parameter that is a timestamp or an RFC 3339 time.
pub fn moment(query: &Option<String>, name: &str) -> Result<Option<u64>, Problem> {
    let Some(text) = find(query, name) else { return Ok(None) };
    match parse_moment(&text) {
        Ok(moment) => Ok(Some(moment.0)),
        Err(problem) => {
            Err(Problem::invalid(name, format!("{problem}, with any + written as %2B")))
        }
    }
}

/// Reads a query parameter that is `true` or `false`.
pub fn flag(query: &Option<String>, name: &str) -> Result<Option<bool>, Problem> {
    let parsed = find(query, name).map(|text| text.parse()).transpose();
    parsed.map_err(|_| Problem::invalid(name, "must be true or false"))
}

/// Reads a query parameter that is text.
pub fn text(query: &Option<String>, name: &str) -> Option<String> {
    find(query, name).map(Cow::into_owned)
}

/// Refuses the `others`, in a query that has the parameter `chosen`.
pub fn refuse_beside(query: &Option<String>, chosen: &str, others: &[&str]) -> Result<(), Problem> {
    match others.iter().find(|other| find(query, other).is_some()) {
        Some(other) => Err(Problem::invalid(other, format!("cannot go with `{chosen}`"))),
        None => Ok(()),
    }
}

/// Whether a query has this parameter, even if it is empty.
pub fn has(query: &Option<String>, name: &str) -> bool {
    let mut pairs = form_urlencoded::parse(query.as_deref().unwrap_or_default().as_bytes());
    pairs.any(|(key, _)| key == name)
}

/// An empty parameter counts as absent. [`query`](super::query) has refused one that may not be empty, or is repeated.
fn find<'a>(query: &'a Option<String>, name: &str) -> Option<Cow<'a, str>> {
    let mut pairs = form_urlencoded::parse(query.as_deref()?.as_bytes());
    pairs.find(|(key, value)| key == name && !value.is_empty()).map(|(_, value)| value)
}
