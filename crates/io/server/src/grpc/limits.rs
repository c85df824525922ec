//! Holds gRPC's single messages to the limits of HTTP's bodies, in size, time and total memory.

use std::{sync::Arc, time::Duration};

use axum::{
    Router,
    extract::{Request, State},
    middleware::{Next, from_fn_with_state},
    response::Response,
};
use bytes::Bytes;
use tally_types::{Overload, Set};
use tokio::sync::Semaphore;

use super::{
    census,
    session_body::{self, SessionBody},
};
use crate::{
    body::{MAX_MESSAGE_BYTES, SMALL_BODY, WholeBody},
    proto::{self, Problem, method_of},
};

/// Permits for the health checks in flight.
static HEALTH_CHECKS: Semaphore = Semaphore::const_new(256);

struct Limits {
    /// The methods whose callers send a stream, which lasts as long as they like.
    streams: Set<String>,
    timeout: Duration,
}

pub fn layer(router: Router, timeout: Duration) -> Router {
    let streams = proto::methods().filter(|(_, streams)| *streams).map(|(name, _)| name);
    let streams = streams.chain(["ServerReflection/ServerReflectionInfo".into()]).collect();
    router.layer(from_fn_with_state(Arc::new(Limits { streams, timeout }), limit))
}

async fn limit(State(limits): State<Arc<Limits>>, mut request: Request, next: Next) -> Response {
    if method_of(&request) == session_body::METHOD {
        SessionBody::set_aside(&mut request);
        return session_body::with_replies(next.run(request).await);
    }
    if limits.streams.contains(method_of(&request)) {
        return next.run(request).await;
    }
    // Anybody may ask about health, and must not be able to use up memory by asking slowly.
    let is_health_check = method_of(&request).starts_with("Health/");
    let Ok(_permit) = is_health_check.then(|| HEALTH_CHECKS.try_acquire()).transpose() else {
        return Problem::overloaded(Overload::HealthChecks).into_grpc_response();
    };
    let (head, body) = request.into_parts();
    let limit = if is_health_check { SMALL_BODY } else { MAX_MESSAGE_BYTES };
    let mut body = match WholeBody::read(body, limit, limits.timeout, head.extensions.get()).await {
        Ok(body) => body,
        Err(problem) => return problem.into_grpc_response(),
    };
    let bytes = Bytes::from(std::mem::take(&mut body.bytes));
    let request = Request::from_parts(head, bytes.clone().into());
    if bytes.len() > SMALL_BODY {
        let items = count_items(method_of(&request), &bytes);
        if let Err(problem) = items.and_then(|items| body.make_room_for(items)) {
            return problem.into_grpc_response();
        }
    }
    drop(bytes);
    next.run(request).await
}

/// The items of all the messages in a body. A method that takes one message still decodes any others.
fn count_items(method: &str, mut body: &[u8]) -> Result<usize, Problem> {
    let mut items = 0;
    while let Some([_compression, length @ ..]) =
        body.split_off(..5).and_then(<[u8]>::first_chunk::<5>)
        && let Some(message) = body.split_off(..u32::from_be_bytes(*length) as usize)
    {
        items += census::count_input(method, message)?;
    }
    Ok(items)
}
