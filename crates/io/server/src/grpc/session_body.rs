//! Reads the messages of a routing session, and charges each to its connection while the node has it.
//!
//! A node has thousands of sessions, so what they hold must count against the
//! [budget](crate::unsent). Tonic's own reader cannot be used for that: it keeps a buffer as large as a
//! stream's largest message for as long as the stream lasts. Its writer does the same, so a session's
//! replies go past that too.

use std::{
    convert::Infallible,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use axum::{
    body::{Body, BodyDataStream, HttpBody},
    extract::Request,
    http::Extensions,
    response::Response,
};
use bytes::{Buf, Bytes};
use futures::{Stream, StreamExt};
use http_body::Frame;
use parking_lot::Mutex;
use prost::Message;
use tally_client::grpc::proto::Batch;
use tally_types::limits::MAX_CALLS_BYTES;
use tonic::Status;

use crate::unsent::{Reader, Stay};

pub const METHOD: &str = "Routing/Session";
/// Before each message: whether it is compressed, and its length.
const PREFIX_BYTES: usize = 5;
/// A message up to this size takes less than its session does, and is not charged.
const FREE_BYTES: usize = 4 << 10;

/// The body of a session's request.
pub struct SessionBody {
    chunks: BodyDataStream,
    /// What is left of the latest chunk.
    rest: Bytes,
    reader: Arc<Reader>,
}

/// A body on its way past the generated server, among the extensions of its request or response.
#[derive(Clone)]
struct SetAside(Arc<Mutex<Body>>);

/// Has a session's response begin with these messages.
pub fn set_replies_aside(
    response: &mut Extensions,
    batches: impl Stream<Item = Batch> + Send + 'static,
) {
    let body = Body::from_stream(batches.map(|batch| {
        let mut bytes = Vec::with_capacity(PREFIX_BYTES + batch.encoded_len());
        bytes.push(0);
        bytes.extend((batch.encoded_len() as u32).to_be_bytes());
        batch.encode(&mut bytes).expect("a vector grows");
        Ok::<_, Infallible>(bytes)
    }));
    response.insert(SetAside(Arc::new(Mutex::new(body))));
}

/// Puts the messages that were set aside, if any were, before the generated server's status.
pub fn with_replies(mut response: Response) -> Response {
    let Some(SetAside(replies)) = response.extensions_mut().remove() else { return response };
    let replies = Some(std::mem::take(&mut *replies.lock()));
    response.map(|status| Body::new(ResponseBody { replies, status }))
}

struct ResponseBody {
    replies: Option<Body>,
    status: Body,
}

impl HttpBody for ResponseBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        if let Some(replies) = &mut self.replies
            && let Some(frame) = ready!(Pin::new(replies).poll_frame(context))
        {
            return Poll::Ready(Some(frame));
        }
        self.replies = None;
        Pin::new(&mut self.status).poll_frame(context)
    }
}

impl SessionBody {
    /// Leaves the request with an empty body, and keeps its own for [`Self::of`].
    pub fn set_aside(request: &mut Request) {
        let body = std::mem::take(request.body_mut());
        request.extensions_mut().insert(SetAside(Arc::new(Mutex::new(body))));
    }

    pub fn of(extensions: &Extensions) -> Self {
        let SetAside(body) = extensions.get().expect("the limits' layer sets it aside");
        let reader = extensions.get::<Arc<Reader>>().expect("the port adds it").clone();
        let chunks = std::mem::take(&mut *body.lock()).into_data_stream();
        Self { chunks, rest: Bytes::new(), reader }
    }

    /// The next message, with its charge if it has one. `None` once the client has sent its last.
    pub async fn next(&mut self) -> Result<Option<(Batch, Option<Stay>)>, Status> {
        if !self.has_more().await? {
            return Ok(None);
        }
        let mut prefix = self.take(PREFIX_BYTES).await?;
        let (is_compressed, length) = (prefix.get_u8() != 0, prefix.get_u32() as usize);
        if is_compressed {
            return Err(Status::unimplemented("a session's messages cannot be compressed"));
        }
        if length > MAX_CALLS_BYTES {
            let problem = format!("a session's message has at most {MAX_CALLS_BYTES} bytes");
            return Err(Status::out_of_range(problem));
        }
        let stay = (length > FREE_BYTES).then(|| self.reader.stay(length));
        let batch = Batch::decode(self.take(length).await?);
        Ok(Some((batch.map_err(|error| Status::internal(error.to_string()))?, stay)))
    }

    /// Waits until there is another byte, or the body has ended.
    async fn has_more(&mut self) -> Result<bool, Status> {
        while self.rest.is_empty() {
            // Even an empty rest keeps the transport's buffer.
            self.rest = Bytes::new();
            let Some(chunk) = self.chunks.next().await else { return Ok(false) };
            self.rest = chunk.map_err(|error| Status::from_error(error.into_inner()))?;
        }
        Ok(true)
    }

    async fn take(&mut self, length: usize) -> Result<Bytes, Status> {
        if self.rest.len() >= length {
            return Ok(self.rest.split_to(length));
        }
        // The buffer grows with what has come, since announcing a length costs the client nothing.
        let mut bytes = Vec::new();
        while bytes.len() < length {
            if !self.has_more().await? {
                return Err(Status::internal("the session ended in the middle of a message"));
            }
            let count = self.rest.len().min(length - bytes.len());
            if bytes.len() + count > bytes.capacity() {
                bytes.reserve_exact(bytes.len().max(count).min(length - bytes.len()));
            }
            bytes.extend_from_slice(&self.rest.split_to(count));
        }
        Ok(bytes.into())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::stream;

    use super::*;
    use crate::budget::Budget;
    use crate::unsent::AnswerBudget;

    fn in_chunks(bytes: &[u8], size: usize) -> SessionBody {
        let chunks = Vec::from_iter(bytes.chunks(size).map(|it| Ok::<_, Infallible>(it.to_vec())));
        let chunks = Body::from_stream(stream::iter(chunks)).into_data_stream();
        let reader = AnswerBudget::new(Budget::new(1 << 20), Duration::MAX).reader();
        SessionBody { chunks, rest: Bytes::new(), reader }
    }

    #[tokio::test]
    async fn messages_are_found_wherever_the_chunks_end() {
        let batches = [0, 1, 2 * FREE_BYTES, 3].map(|size| Batch { payload: vec![7; size].into() });
        let mut bytes = Vec::new();
        for batch in &batches {
            bytes.push(0);
            bytes.extend((batch.encoded_len() as u32).to_be_bytes());
            bytes.extend(batch.encode_to_vec());
        }
        for size in [1, 2, 5, 7, 4096, bytes.len()] {
            let mut body = in_chunks(&bytes, size);
            for batch in &batches {
                let (found, stay) = body.next().await.unwrap().unwrap();
                assert_eq!((&found, stay.is_some()), (batch, batch.payload.len() > FREE_BYTES));
            }
            assert!(body.next().await.unwrap().is_none());
        }
        for bad in [&[0, 0, 0][..], &[0, 0, 0, 0, 2, 10], &[1, 0, 0, 0, 0], &[0, 1, 0, 0, 0]] {
            assert!(in_chunks(bad, 2).next().await.is_err(), "{bad:?}");
        }
    }
}
