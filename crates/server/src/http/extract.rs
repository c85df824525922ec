//! Reads the parts of a request, so that every way of getting one wrong ends in a [`Problem`].

use std::time::Duration;

use axum::{
    body::Body,
    extract::{FromRequest, FromRequestParts, Path, Request},
    http::request::Parts,
};
use futures::StreamExt;
use serde::de::DeserializeOwned;
use tally_ledger::Error;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::json::{self, decimal};
use crate::{api::MAX_MESSAGE_BYTES, proto::Problem};

/// Bodies up to this size are always taken, so that large ones cannot crowd them out.
const SMALL_BODY: usize = 16 << 10;
/// The bytes of larger ones that the process holds at once.
static LARGE_BODIES: Semaphore = Semaphore::const_new(8 * MAX_MESSAGE_BYTES);

/// How long a body may take to arrive. Every request has it among its extensions.
#[derive(Clone, Copy)]
pub struct Patience(pub Duration);

/// A body's bytes, which count against [`LARGE_BODIES`] until this is dropped.
#[derive(Default)]
pub struct Text {
    pub bytes: Vec<u8>,
    share: Option<SemaphorePermit<'static>>,
}

impl Text {
    /// Reads a body, which may have to be `small`.
    pub async fn read(body: Body, small: bool, patience: Duration) -> Result<Self, Problem> {
        let mut chunks = body.into_data_stream();
        let mut text = Ok(Self::default());
        // A refused body is still read to its end, or its sender might never see the answer.
        let read = async {
            while let Some(chunk) = chunks.next().await {
                let chunk = chunk.map_err(|error| Problem::invalid("body", error.to_string()))?;
                if let Ok(so_far) = &mut text
                    && let Err(problem) =
                        so_far.push(&chunk, if small { SMALL_BODY } else { MAX_MESSAGE_BYTES })
                {
                    text = Err(problem);
                }
            }
            Ok(())
        };
        let late = || Err(Problem::invalid("body", "took too long to arrive"));
        let ending = tokio::time::timeout(patience, read).await.unwrap_or_else(|_| late());
        text.and_then(|text| ending.map(|()| text))
    }

    fn push(&mut self, chunk: &[u8], limit: usize) -> Result<(), Problem> {
        let size = self.bytes.len() + chunk.len();
        if size > limit {
            return Err(Problem::too_large(format!("a body has at most {limit} bytes")));
        }
        if size > SMALL_BODY {
            let share = LARGE_BODIES.try_acquire_many(chunk.len() as u32);
            let share = share.map_err(|_| Error::Overloaded)?;
            match &mut self.share {
                Some(held) => held.merge(share),
                None => self.share = Some(share),
            }
        }
        self.bytes.extend_from_slice(chunk);
        Ok(())
    }
}

impl<S: Sync> FromRequest<S> for Text {
    type Rejection = Problem;

    async fn from_request(request: Request, _: &S) -> Result<Self, Problem> {
        let Patience(patience) = *request.extensions().get().expect("the router adds it");
        Self::read(request.into_body(), false, patience).await
    }
}

/// A JSON body, whatever its `Content-Type` says. An empty body stands for `{}`.
pub struct Payload<T>(pub T);

impl<S: Sync, T: DeserializeOwned> FromRequest<S> for Payload<T> {
    type Rejection = Problem;

    async fn from_request(request: Request, state: &S) -> Result<Self, Problem> {
        let text = Text::from_request(request, state).await?;
        Ok(Self(json::parse(if text.bytes.is_empty() { b"{}" } else { &text.bytes })?))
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
