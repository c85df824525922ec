//! Ends the streams of health and reflection when their token lapses.
//!
//! Those services are tonic's, and know nothing of tokens. Ours end their streams themselves, since they
//! first send the answers that they owe.

use std::{
    pin::Pin,
    task::{Context, Poll},
};

use axum::{
    body::{Body, HttpBody},
    extract::Request,
    http::HeaderMap,
    middleware::Next,
    response::Response,
};
use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use http_body::Frame;
use tonic::Status;

use crate::{access::Grant, proto::Problem};

/// Middleware for the routes of those services.
pub async fn end_with_token(request: Request, next: Next) -> Response {
    let grant = request.extensions().get::<Grant>().cloned();
    let response = next.run(request).await;
    // A response with no body has its status among its headers.
    let Some(grant) = grant.filter(|_| !response.is_end_stream()) else { return response };
    let lapse = async move { Grant::lapse(Some(&grant)).await }.boxed();
    response.map(|body| Body::new(UntilLapse { body, lapse: Some(lapse) }))
}

struct UntilLapse {
    body: Body,
    /// `None` once it has ended the stream.
    lapse: Option<BoxFuture<'static, Problem>>,
}

impl HttpBody for UntilLapse {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let Some(lapse) = &mut self.lapse else { return Poll::Ready(None) };
        let Poll::Ready(problem) = lapse.poll_unpin(context) else {
            return Pin::new(&mut self.body).poll_frame(context);
        };
        self.lapse = None;
        let mut trailers = HeaderMap::new();
        Status::from(problem).add_header(&mut trailers).map_err(axum::Error::new)?;
        Poll::Ready(Some(Ok(Frame::trailers(trailers))))
    }
}
