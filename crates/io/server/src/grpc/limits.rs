//! Holds gRPC's single messages to the limits of HTTP's bodies, in size, time and total memory.

use std::{sync::Arc, time::Duration};

use axum::{
    Router,
    extract::{Request, State},
    middleware::{Next, from_fn_with_state},
    response::Response,
};
use tally_types::{Overload, Set};
use tokio::sync::Semaphore;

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

async fn limit(State(limits): State<Arc<Limits>>, request: Request, next: Next) -> Response {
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
    match WholeBody::read(body, limit, limits.timeout, head.extensions.get()).await {
        Ok(mut body) => {
            next.run(Request::from_parts(head, std::mem::take(&mut body.bytes).into())).await
        }
        Err(problem) => problem.into_grpc_response(),
    }
}
