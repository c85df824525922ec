//! Reads a request's body or single message, within limits of size, time and total memory.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use axum::{
    body::{Body, HttpBody, to_bytes},
    extract::Request,
    http::{HeaderValue, Version, header::CONNECTION},
    middleware::Next,
    response::Response,
};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tally_types::Overload;
use tokio::time::timeout;

use crate::{
    access::{Grant, explain},
    budget::{Budget, Permit},
    proto::Problem,
};

/// The largest request body or message.
pub const MAX_MESSAGE_BYTES: usize = 16 << 20;
/// Bodies up to this size are always taken, so that large ones cannot crowd them out.
pub const SMALL_BODY: usize = 16 << 10;
/// The budget for the bytes of larger bodies that the process holds at once.
static LARGE_BODIES: OnceLock<Arc<Budget>> = OnceLock::new();
/// About what one item of a body's lists takes once it is decoded.
const ITEM_BYTES: usize = 48;
/// This much of a body that no handler read is read all the same, within this time.
const LEFTOVER_BYTES: usize = 64 << 10;
const LEFTOVER_TIMEOUT: Duration = Duration::from_secs(1);

/// Says how much the large bodies may take together. Call it before any port is served.
pub fn set_budget(budget: Arc<Budget>) {
    assert!(budget.limit() >= 2 * MAX_MESSAGE_BYTES);
    LARGE_BODIES.get_or_init(|| budget);
}

fn budget() -> &'static Arc<Budget> {
    LARGE_BODIES.get().expect("it is set at the start")
}

/// A layer that reads what is left of a body once its answer is ready. HTTP/1 would otherwise close
/// the connection under the client's next request. If too much is left, the answer says that it
/// closes.
pub async fn read_leftovers(request: Request, next: Next) -> Response {
    if request.version() >= Version::HTTP_2 || request.body().is_end_stream() {
        return next.run(request).await;
    }
    let (head, body) = request.into_parts();
    let chunks = Arc::new(Mutex::new(body.into_data_stream().fuse()));
    let share = || {
        let chunks = chunks.clone();
        Body::from_stream(stream::poll_fn(move |context| chunks.lock().poll_next_unpin(context)))
    };
    let mut response = next.run(Request::from_parts(head, share())).await;
    if !matches!(timeout(LEFTOVER_TIMEOUT, to_bytes(share(), LEFTOVER_BYTES)).await, Ok(Ok(_))) {
        response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    }
    response
}

/// A body's bytes, which count against [`LARGE_BODIES`] until this is dropped.
#[derive(Default)]
pub struct WholeBody {
    pub bytes: Vec<u8>,
    share: Option<Permit>,
}

impl WholeBody {
    /// Reads a body of up to `limit` bytes. The token that came with its head must still be good.
    pub async fn read(
        body: Body,
        limit: usize,
        time_limit: Duration,
        grant: Option<&Grant>,
    ) -> Result<Self, Problem> {
        let mut chunks = body.into_data_stream();
        let mut whole = Ok(Self::default());
        // A refused body is still read to its end, or its sender might never see the answer.
        let read = async {
            while let Some(chunk) = chunks.next().await {
                let chunk = chunk.map_err(|error| Problem::invalid("body", error.to_string()))?;
                if let Ok(so_far) = &mut whole
                    && let Err(problem) = so_far.push(&chunk, limit)
                {
                    whole = Err(problem);
                }
            }
            Ok(())
        };
        let late = || Err(Problem::invalid("body", "took too long to arrive"));
        let ending = timeout(time_limit, read).await.unwrap_or_else(|_| late());
        Grant::confirm(grant).map_err(explain)?;
        whole.and_then(|whole| ending.map(|()| whole))
    }

    fn push(&mut self, chunk: &[u8], limit: usize) -> Result<(), Problem> {
        let size = self.bytes.len() + chunk.len();
        if size > limit {
            return Err(Problem::too_large(format!("a body has at most {limit} bytes")));
        }
        if size > SMALL_BODY {
            self.take(chunk.len())?;
        }
        self.bytes.extend_from_slice(chunk);
        Ok(())
    }

    /// Counts what decoding this many items will take, as far as one body may.
    pub fn make_room_for(&mut self, items: usize) -> Result<(), Problem> {
        self.take((items * ITEM_BYTES).min(budget().limit() / 4 * 3 - MAX_MESSAGE_BYTES))
    }

    fn take(&mut self, bytes: usize) -> Result<(), Problem> {
        let has_room = self.share.get_or_insert_with(|| budget().charge(0)).try_grow(bytes);
        if has_room { Ok(()) } else { Err(Problem::overloaded(Overload::RequestBodies)) }
    }
}
