//! The HTTP interface: the gRPC services as JSON, and the pages that operators' tools expect.

mod actions;
mod changes;
mod cluster;
pub mod extract;
mod holds;
pub mod json;
mod ledger;
mod lookups;
mod openapi;
mod periods;
mod query;
mod shortcut;
mod tokens;

use std::sync::Arc;

use axum::{
    Extension, Json, Router,
    body::Bytes,
    extract::State,
    http::{Uri, header::CONTENT_TYPE},
    middleware::from_fn,
    response::IntoResponse,
    routing::get,
};
use utoipa::OpenApi;
use utoipa_axum::{router::OpenApiRouter, routes};

use self::shortcut::Shortcut;
use crate::{Config, access, api::Api, body, history::WithHistory, port::Site, proto::Problem};

type Answer<T> = Result<Json<T>, Problem>;

const ABOUT: &str = "Any node takes any request. Account ids, amounts and timestamps are written as \
    decimal strings, and may be sent as numbers too. Amounts are minor units, negative for a debit. \
    Timestamps are nanoseconds since the Unix epoch. A moment to read may also be an RFC 3339 time, \
    and one before the books began is invalid. So is a query parameter that is unknown or repeated. \
    Replies name the history of the books in the header `tallydb-history`. A request may send it back, \
    and is refused as `history_changed` if the cluster has another. A moment in a gap needs it.";

#[derive(OpenApi)]
#[openapi(info(title = "TallyDB", description = ABOUT), components(schemas(Problem)))]
struct Document;

/// The routes that `/openapi.json` describes.
pub fn routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::with_openapi(Document::openapi())
        .merge(ledger::routes())
        .merge(holds::routes())
        .merge(lookups::routes())
        .merge(periods::routes())
        .merge(changes::routes())
        .merge(cluster::routes())
        .merge(tokens::routes())
        .merge(actions::routes())
        .routes(routes!(healthz))
        .routes(routes!(readyz))
        .routes(routes!(metrics))
}

/// Everything on the HTTP port. `other_routes` are left out of the OpenAPI document, but pass
/// through the same layers.
pub fn router(api: Arc<Api>, config: &Config, other_routes: Router) -> impl Site + use<> {
    let (router, document) = routes().split_for_parts();
    let document = openapi::complete(document, api.authorizer.is_secure());
    let text = Bytes::from(document.to_json().expect("it is plain data"));
    let serve_document = async move || ([(CONTENT_TYPE, "application/json")], text);
    let router = router
        .route("/openapi.json", get(serve_document))
        .with_state(api.clone())
        .merge(other_routes);
    let router = query::layer(router, &document)
        .fallback(async |uri: Uri| Problem::not_found(format!("there is no {}", uri.path())))
        .method_not_allowed_fallback(async || Problem::wrong_method())
        .layer(Extension(extract::BodyTimeout(config.client_timeout)));
    let router = access::layers::http(router, &api.authorizer).layer(from_fn(body::read_leftovers));
    // Giving it its state builds each route now, and not for each request.
    let known = api.history.clone();
    WithHistory { site: Shortcut::new(api, router.with_state(())), known, is_grpc: false }
}

/// Answers while the process is alive.
#[utoipa::path(get, path = "/healthz",
    responses((status = 200, body = String, description = "Done.")))]
async fn healthz() -> &'static str {
    "alive\n"
}

/// Answers 200 while the node is caught up and serving, and otherwise 503.
#[utoipa::path(get, path = "/readyz",
    responses((status = 200, body = String, description = "Done.")))]
async fn readyz(State(api): State<Arc<Api>>) -> Result<&'static str, Problem> {
    api.health.readiness().await.map(|()| "ready\n")
}

/// This node's metrics, for Prometheus.
#[utoipa::path(get, path = "/metrics",
    responses((status = 200, body = String, description = "Done.")))]
async fn metrics(State(api): State<Arc<Api>>) -> impl IntoResponse {
    ([(CONTENT_TYPE, prometheus::TEXT_FORMAT)], api.metrics.render(api.health.reading().await))
}
