//! Serves the gRPC port's HTTP/2 on `h2` itself, so that a client of any size of message meets flow control.
//!
//! `h2` keeps a record for each frame that has not been read, and ends a connection that has too many small ones. Through hyper,
//! to read a frame is also to let the client send another. Here the two are apart. The socket is read in *turns* (`socket.rs`), each
//! too short to reach that limit. After each turn, the frames that wait are taken from `h2` and packed together (`body.rs`).
//! The client gets its window back only once the service has read them. See `journal/bugs/bug-456-small-messages.md`.

mod body;
mod socket;
#[cfg(test)]
mod tests;

use std::{
    future::poll_fn,
    io,
    pin::{Pin, pin},
    task::Poll,
    time::Duration,
};

use axum::{body::Body, extract::Request, http::Response};
use bytes::Bytes;
use futures::FutureExt;
use h2::{
    Ping, PingPong, Reason, SendStream,
    server::{Builder, SendResponse},
};
use http_body::Body as HttpBody;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    time::{sleep_until, timeout},
};
use tokio_util::sync::CancellationToken;

use self::{
    body::Bodies,
    socket::{Meter, MeteredSocket},
};
use super::{MAX_HEAD_BYTES, MAX_STREAMS};
use crate::session_threads::ConnectionRuntime;

/// What a client of HTTP/2 sends first.
pub const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
/// `h2` counts a frame as up to 255 bytes, against half of the window. A frame takes 10 bytes of the socket or more, so a turn of this
/// part of the window counts as two fifths of it at most.
const TURNS_PER_WINDOW: usize = 64;
const PONG_TIMEOUT: Duration = Duration::from_secs(20);

pub struct Http2 {
    /// The bytes of requests that may wait for the service.
    pub window_bytes: u32,
    /// A client that has been silent for this long is pinged.
    pub ping_after: Duration,
    pub runtime: ConnectionRuntime,
    /// Has the connection finish the requests under way, and end.
    pub stop: CancellationToken,
}

impl Http2 {
    /// Serves one connection. Each request's answer is made and sent by a task of its own.
    pub async fn serve<F, B>(
        self,
        socket: impl AsyncRead + AsyncWrite + Unpin,
        answer: impl Fn(Request) -> F,
    ) -> io::Result<()>
    where
        F: Future<Output = Response<B>> + Send + 'static,
        B: HttpBody<Data = Bytes, Error: Send> + Send + 'static,
    {
        let meter = Meter::new(self.window_bytes as usize / TURNS_PER_WINDOW);
        let handshake = self.settings().handshake(MeteredSocket { socket, meter: &meter });
        let mut connection = handshake.await.map_err(io::Error::other)?;
        let pings = connection.ping_pong().expect("it is taken once");
        let mut silence = pin!(self.until_silent(pings, &meter));
        let mut stop = pin!(self.stop.cancelled().fuse());
        let mut bodies = Bodies::default();
        poll_fn(|context| {
            if silence.as_mut().poll(context).is_ready() {
                return Poll::Ready(Err(io::Error::other("it did not answer a ping")));
            }
            if stop.as_mut().poll(context).is_ready() {
                connection.graceful_shutdown();
            }
            loop {
                match connection.poll_accept(context) {
                    Poll::Ready(Some(Ok((request, reply)))) => {
                        let request = request.map(|stream| Body::new(bodies.add(stream)));
                        let response = Box::pin(answer(request));
                        self.runtime.spawn(async { drop(respond(reply, response).await) });
                    }
                    Poll::Ready(Some(Err(error))) => {
                        return Poll::Ready(Err(io::Error::other(error)));
                    }
                    Poll::Ready(None) => return Poll::Ready(Ok(())),
                    Poll::Pending if meter.renew_if_over() => bodies.pack(),
                    Poll::Pending => return Poll::Pending,
                }
            }
        })
        .await
    }

    fn settings(&self) -> Builder {
        let mut settings = Builder::new();
        settings
            .max_header_list_size(MAX_HEAD_BYTES)
            .initial_window_size(self.window_bytes)
            .initial_connection_window_size(self.window_bytes)
            .max_concurrent_streams(MAX_STREAMS)
            // All of a connection's calls may time out while the node pauses. The default ends the
            // connection at 20, and other callers' answers with it.
            .max_pending_accept_reset_streams(MAX_STREAMS as usize);
        settings
    }

    /// Returns once the client has fallen silent, and has not answered a ping.
    async fn until_silent(&self, mut pings: PingPong, meter: &Meter) {
        loop {
            let heard_at = meter.heard_at();
            sleep_until(heard_at + self.ping_after).await;
            if meter.heard_at() == heard_at {
                match timeout(PONG_TIMEOUT, pings.ping(Ping::opaque())).await {
                    Ok(Ok(_)) => {}
                    Ok(Err(_)) | Err(_) => return,
                }
            }
        }
    }
}

/// Sends the `response`, or drops it as soon as the client cancels.
async fn respond<B: HttpBody<Data = Bytes>>(
    mut reply: SendResponse<Bytes>,
    response: Pin<Box<impl Future<Output = Response<B>>>>,
) -> Result<(), h2::Error> {
    let (head, body) = tokio::select! {
        biased;
        response = response => response.into_parts(),
        reason = poll_fn(|context| reply.poll_reset(context)) => return Err(reason?.into()),
    };
    let is_empty = body.is_end_stream();
    let stream = reply.send_response(Response::from_parts(head, ()), is_empty)?;
    if is_empty { Ok(()) } else { send_body(stream, pin!(body)).await }
}

/// Asks `body` for more only once the client's window has had room for all before.
async fn send_body(
    mut stream: SendStream<Bytes>,
    mut body: Pin<&mut impl HttpBody<Data = Bytes>>,
) -> Result<(), h2::Error> {
    loop {
        let frame = tokio::select! {
            biased;
            reason = poll_fn(|context| stream.poll_reset(context)) => return Err(reason?.into()),
            frame = poll_fn(|context| body.as_mut().poll_frame(context)) => frame.map(Result::ok),
        };
        let data = match frame.map(|frame| frame.map(http_body::Frame::into_data)) {
            Some(Some(Ok(data))) => data,
            Some(Some(Err(trailers))) => {
                stream.reserve_capacity(0);
                return stream.send_trailers(trailers.into_trailers().unwrap_or_default());
            }
            Some(None) => {
                stream.send_reset(Reason::INTERNAL_ERROR);
                return Ok(());
            }
            None => return stream.send_data(Bytes::new(), true),
        };
        let is_last = body.is_end_stream();
        if !data.is_empty() {
            // To reserve more would keep the connection's window from other streams.
            stream.reserve_capacity(1);
            while stream.capacity() == 0 {
                poll_fn(|context| stream.poll_capacity(context)).await.ok_or(Reason::CANCEL)??;
            }
        }
        stream.send_data(data, is_last)?;
        if is_last {
            return Ok(());
        }
    }
}
