//! Holds gRPC's single messages to the limits of HTTP's bodies, in size, time and total memory.

use std::{sync::Arc, time::Duration};

use axum::{
    Router,
    extract::{Request, State},
    middleware::{Next, from_fn_with_state},
    response::Response,
};
use tally_types::Set;

use super::{method, refusal};
use crate::{http::extract::Text, proto};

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
    if limits.streams.contains(method(&request)) {
        return next.run(request).await;
    }
    // Anybody may ask about health, and must not use up the room for large messages.
    let small = method(&request).starts_with("Health/");
    let (head, body) = request.into_parts();
    match Text::read(body, small, limits.timeout).await {
        Ok(mut text) => {
            next.run(Request::from_parts(head, std::mem::take(&mut text.bytes).into())).await
        }
        Err(problem) => refusal(problem),
    }
}
