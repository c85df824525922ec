//! The `LedgerStream` service: the life of one stream. [`Window`] runs its requests.
//!
//! A stream has no task of its own. It reads requests only while the transport asks it for answers,
//! so a client that stops reading is soon not read from either.
//!
//! The memory of all streams together is bounded. Only so many are open, each holds one message and
//! decodes a request only to start it, and their windows share a limit.

use std::{
    future,
    sync::{Arc, LazyLock},
    time::{Duration, Instant},
};

use axum::{body::Body, http};
use bytes::{Buf, BufMut, Bytes};
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, OptionFuture},
    stream,
    stream::BoxStream,
};
use prost::{
    DecodeError, Message,
    encoding::{DecodeContext, decode_key},
};
use tally_client::Error;
use tally_types::Overload;
use tokio_util::sync::CancellationToken;
use tonic::{
    Request, Response, Status, Streaming,
    codec::{Codec, DecodeBuf, Decoder, EncodeBuf, Encoder},
    metadata::AsciiMetadataValue,
    server::{Grpc, StreamingService},
};

use super::census;
use crate::{
    access::{Caller, Grant},
    api::{Api, Window, take_plain_read},
    body::SMALL_BODY,
    connections::Connection,
    proto::{Problem, StreamRequest, StreamRequests},
    slots::{Slot, Slots},
    stream_threads::StreamThreads,
};

pub const PATH: &str = "/tallydb.v1.LedgerStream/Exchange";
/// The largest message of requests.
const MAX_REQUESTS_BYTES: usize = 1 << 20;
/// With this header, a client asks for heartbeats, and says how often.
const HEARTBEAT_HEADER: &str = "tallydb-heartbeat-ms";
const MIN_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(20);
const REQUESTS_FIELD: u32 = 1;
/// Other tasks get a turn after this many of a message's requests have been started.
const REQUESTS_PER_TURN: usize = 1024;
/// The streams that the process has open.
static OPEN_STREAMS: LazyLock<Arc<Slots>> = LazyLock::new(|| Slots::new(128));

/// An encoded [`StreamAnswers`](crate::proto::StreamAnswers).
type Encoded = Vec<u8>;
type Answers = BoxStream<'static, Result<Encoded, Status>>;

/// Takes the place of the generated server, which would decode each message whole.
#[derive(Clone)]
pub struct LedgerStream {
    pub api: Arc<Api>,
    pub threads: StreamThreads,
    /// Has every stream finish what it has started, and end.
    pub stop: CancellationToken,
}

impl StreamingService<Unstarted> for LedgerStream {
    type Response = Encoded;
    type ResponseStream = Answers;
    type Future = future::Ready<Result<Response<Answers>, Status>>;

    fn call(&mut self, request: Request<Streaming<Unstarted>>) -> Self::Future {
        future::ready(self.exchange(request))
    }
}

impl LedgerStream {
    pub async fn serve(self, request: http::Request<Body>) -> http::Response<tonic::body::Body> {
        let mut grpc = Grpc::new(LazyCodec).max_decoding_message_size(MAX_REQUESTS_BYTES);
        grpc.streaming(self, request).await
    }

    fn exchange(
        &self,
        request: Request<Streaming<Unstarted>>,
    ) -> Result<Response<Answers>, Status> {
        let (headers, mut extensions, messages) = request.into_parts();
        let heartbeat_interval = headers.get(HEARTBEAT_HEADER).map(parse_interval).transpose()?;
        let reader = extensions.remove().expect("the port adds it");
        let connection = extensions.get::<Arc<Connection>>().expect("the port adds it");
        let thread = self.threads.adopt(&connection.runtime);
        let window = Window::new(self.api.clone(), Caller::of(&extensions), reader, thread);
        let (grant, stop) = (extensions.remove::<Grant>(), self.stop.clone());
        let slot = OPEN_STREAMS.take(grant.as_ref().map(|grant| grant.holder.name.clone()));
        let slot = slot.ok_or_else(|| Problem::overloaded(Overload::OpenStreams))?;
        let cut_off =
            async move {
                let lapse = stop.run_until_cancelled(Grant::lapse(grant.as_ref())).await;
                last_status(lapse.unwrap_or_else(|| {
                    Problem::because(Error::Unavailable, "the node is stopping")
                }))
            };
        let exchange = Exchange {
            messages,
            unstarted: Unstarted::default(),
            window,
            cut_off: cut_off.boxed(),
            heartbeat_interval,
            heartbeat: None,
            ending: None,
            _slot: slot,
        };
        let answers = stream::unfold(Box::new(exchange), async |mut exchange| {
            Some((exchange.next().await?, exchange))
        });
        Ok(Response::new(answers.fuse().boxed()))
    }
}

fn parse_interval(header: &AsciiMetadataValue) -> Result<Duration, Problem> {
    let millis = header.to_str().ok().and_then(|text| text.parse::<u32>().ok());
    let millis = millis
        .ok_or_else(|| Problem::invalid(HEARTBEAT_HEADER, "must be a number of milliseconds"))?;
    Ok(Duration::from_millis(millis.into()).max(MIN_HEARTBEAT_INTERVAL))
}

/// A problem's code would promise that nothing happened, which only a request's own answer can.
fn last_status(problem: Problem) -> Status {
    let status = Status::from(problem);
    Status::new(status.code(), status.message())
}

struct Exchange {
    messages: Streaming<Unstarted>,
    unstarted: Unstarted,
    window: Window,
    /// Says why, once the node stops or the caller's token lapses.
    cut_off: BoxFuture<'static, Status>,
    heartbeat_interval: Option<Duration>,
    /// Ends when a heartbeat is due. There is one only while answers are owed.
    heartbeat: Option<BoxFuture<'static, ()>>,
    /// How the stream ends once its window is empty. No request is started after this is known.
    ending: Option<Result<(), Status>>,
    _slot: Slot,
}

impl Exchange {
    /// Starts requests until there are answers to send, or the stream ends.
    async fn next(&mut self) -> Option<Result<Encoded, Status>> {
        while self.ending.is_none() {
            let (has_room, has_unstarted) = (self.window.has_room(), !self.unstarted.0.is_empty());
            if self.window.is_empty() {
                self.heartbeat = None;
            } else if let Some(interval) = self.heartbeat_interval {
                self.heartbeat.get_or_insert_with(|| self.window.reach_cluster(interval).boxed());
            }
            let heartbeat = OptionFuture::from(self.heartbeat.as_mut());
            tokio::select! {
                biased;
                status = &mut self.cut_off => self.ending = Some(Err(status)),
                answers = self.window.answers() => return Some(Ok(answers)),
                Some(()) = heartbeat => {
                    self.heartbeat = None;
                    return Some(Ok(Encoded::new()));
                }
                () = tokio::task::yield_now(), if has_room && has_unstarted => self.start_some(),
                message = self.messages.message(), if has_room && !has_unstarted => match message {
                    Ok(Some(requests)) => {
                        self.unstarted = requests;
                        self.start_some();
                    }
                    ending => self.ending = Some(ending.map(drop)),
                },
            }
        }
        if !self.window.is_empty() {
            return Some(Ok(self.window.answers().await));
        }
        self.ending.replace(Ok(()))?.err().map(Err)
    }

    fn start_some(&mut self) {
        if let Err(problem) = self.window.confirm() {
            return self.ending = Some(Err(last_status(problem)));
        }
        let now = Instant::now();
        let mut decoded = StreamRequests::default();
        for _ in 0..REQUESTS_PER_TURN {
            if let Some((tag, account)) = take_plain_read(&mut self.unstarted.0) {
                self.window.start_read(tag, account, now);
            } else {
                match self.unstarted.next(&mut decoded) {
                    Ok(Some(Ok(request))) => self.window.start(request, now),
                    Ok(Some(Err((tag, problem)))) => self.window.refuse(tag, problem),
                    Ok(None) => return,
                    Err(error) => {
                        return self.ending = Some(Err(Status::internal(error.to_string())));
                    }
                }
            }
            if !self.window.has_room() {
                return;
            }
        }
    }
}

/// What is left of a [`StreamRequests`], still encoded. Decoded, it could be 60 times as large.
#[derive(Default)]
pub struct Unstarted(Bytes);

/// A request, or else the tag of one that is too large to decode or is malformed, with its answer.
type Decoded = Result<StreamRequest, (u64, Problem)>;

/// A [`StreamRequest`] without its call.
#[derive(Message)]
struct Tag {
    #[prost(uint64, tag = "1")]
    tag: u64,
}

impl Unstarted {
    /// Decodes one more request, by way of the empty `scratch`.
    fn next(&mut self, scratch: &mut StreamRequests) -> Result<Option<Decoded>, DecodeError> {
        while scratch.requests.is_empty() && !self.0.is_empty() {
            let mut rest = &self.0[..];
            if let Some((REQUESTS_FIELD, Some(request))) = census::next_field(&mut rest)
                && request.len() > SMALL_BODY
                && let Err(problem) = census::count(".tallydb.v1.StreamRequest", request)
            {
                let tag = Tag::decode(request)?.tag;
                self.0.advance(self.0.len() - rest.len());
                return Ok(Some(Err((tag, problem))));
            }
            let mut rest = &self.0[..];
            let (field, wire_type) = decode_key(&mut rest)?;
            if let Err(error) =
                scratch.merge_field(field, wire_type, &mut rest, DecodeContext::default())
            {
                scratch.requests.clear();
                return self.skip_unreadable(error).map(Some);
            }
            self.0.advance(self.0.len() - rest.len());
        }
        Ok(scratch.requests.pop().map(Ok))
    }

    /// Has a request that does not decode fail alone, if its tag can be read.
    fn skip_unreadable(&mut self, error: DecodeError) -> Result<Decoded, DecodeError> {
        let mut rest = &self.0[..];
        let Some((REQUESTS_FIELD, Some(request))) = census::next_field(&mut rest) else {
            return Err(error);
        };
        let tag = Tag::decode(request)?.tag;
        self.0.advance(self.0.len() - rest.len());
        Ok(Err((tag, Problem::invalid("call", error.to_string()))))
    }
}

/// Takes answers that are encoded already, and leaves requests encoded.
struct LazyCodec;

impl Codec for LazyCodec {
    type Encode = Encoded;
    type Decode = Unstarted;
    type Encoder = Self;
    type Decoder = Self;

    fn encoder(&mut self) -> Self {
        Self
    }

    fn decoder(&mut self) -> Self {
        Self
    }
}

impl Encoder for LazyCodec {
    type Item = Encoded;
    type Error = Status;

    fn encode(&mut self, answers: Encoded, message: &mut EncodeBuf<'_>) -> Result<(), Status> {
        message.put_slice(&answers);
        Ok(())
    }
}

impl Decoder for LazyCodec {
    type Item = Unstarted;
    type Error = Status;

    fn decode(&mut self, message: &mut DecodeBuf<'_>) -> Result<Option<Unstarted>, Status> {
        Ok(Some(Unstarted(message.copy_to_bytes(message.remaining()))))
    }
}
