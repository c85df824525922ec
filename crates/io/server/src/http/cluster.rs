//! The routes of the `Cluster` service.

use std::sync::Arc;

use axum::{
    Json,
    extract::{RawQuery, State},
};
use utoipa_axum::{router::OpenApiRouter, routes};

use super::{
    Answer,
    extract::{Payload, parameter, text},
};
use crate::{access::Caller, api::Api, proto::*};

pub fn routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new()
        .routes(routes!(get_clock))
        .routes(routes!(list_ranges))
        .routes(routes!(list_nodes))
        .routes(routes!(probe_nodes))
        .routes(routes!(split))
        .routes(routes!(move_replica))
        .routes(routes!(lease))
        .routes(routes!(decommission))
        .routes(routes!(recommission))
        .routes(routes!(drain))
        .routes(routes!(presume_lost))
        .routes(routes!(compare_replicas))
}

/// Reads this node's clock.
#[utoipa::path(get, path = "/v1/clock",
    responses((status = 200, body = ClockInterval, description = "Done.")))]
async fn get_clock(State(api): State<Arc<Api>>) -> Answer<ClockInterval> {
    api.get_clock(ClockRequest {}).await.map(Json)
}

/// Lists all ranges, a page of them, or the one that holds an account.
#[utoipa::path(get, path = "/v1/ranges",
    params(("account" = Option<String>, Query),
        ("limit" = Option<u32>, Query, description = "1 to 10,000; all by default."),
        ("cursor" = Option<String>, Query, format = "hex", description = "The `next` of the previous page.")),
    responses((status = 200, body = Ranges, description = "Done.")))]
async fn list_ranges(State(api): State<Arc<Api>>, RawQuery(query): RawQuery) -> Answer<Ranges> {
    let (account, limit) = (parameter(&query, "account")?, parameter(&query, "limit")?);
    let request = ListRangesRequest { account, limit, cursor: text(&query, "cursor") };
    api.list_ranges(request).await.map(Json)
}

/// Lists the nodes, as the directory sees them.
#[utoipa::path(get, path = "/v1/nodes",
    responses((status = 200, body = Nodes, description = "Done.")))]
async fn list_nodes(State(api): State<Arc<Api>>) -> Answer<Nodes> {
    api.list_nodes(ListNodesRequest {}).await.map(Json)
}

/// Pings every node that this one knows of. Unlike `/v1/nodes`, it works with no majority.
#[utoipa::path(get, path = "/v1/nodes/probe",
    responses((status = 200, body = NodeProbes, description = "Done.")))]
async fn probe_nodes(State(api): State<Arc<Api>>) -> Answer<NodeProbes> {
    api.probe_nodes(ProbeNodesRequest {}).await.map(Json)
}

/// Declares a `POST` route that passes its body to the method of [`Api`] with the same name.
macro_rules! order {
    ($doc:literal, $path:literal, $name:ident($request:ident) -> $response:ident) => {
        #[doc = $doc]
        #[utoipa::path(post, path = $path, request_body = $request,
                            responses((status = 200, body = $response, description = "Done.")))]
        async fn $name(
            State(api): State<Arc<Api>>,
            caller: Caller,
            body: Payload<$request>,
        ) -> Answer<$response> {
            api.$name(&caller, body.0).await.map(Json)
        }
    };
}

order!("Answers once a range starts at an account.", "/v1/admin/split", split(SplitRequest) -> Done);
order!("Answers once a replica has moved.", "/v1/admin/move", move_replica(MoveRequest) -> Done);
order!("Answers once a lease has changed hands.", "/v1/admin/lease", lease(LeaseRequest) -> Done);
order!(
    "Starts moving every replica off a node. `/v1/nodes` shows the progress.",
    "/v1/admin/decommission",
    decommission(DutyRequest) -> Done
);
order!(
    "Lets a decommissioned node hold replicas again.",
    "/v1/admin/recommission",
    recommission(DutyRequest) -> Done
);
order!(
    "Answers once this node has no leases. It takes none until it is restarted.",
    "/v1/admin/drain",
    drain(DrainRequest) -> Done
);
order!(
    "After a blackout, has ranges go on without nodes that are gone. It needs the root token.",
    "/v1/admin/presume_lost",
    presume_lost(PresumeLostRequest) -> PresumedLost
);

/// Has every replica hash its data up to one timestamp, and compares them.
#[utoipa::path(post, path = "/v1/admin/checksums", request_body = CompareReplicasRequest,
    responses((status = 200, body = Comparison, description = "Done.")))]
async fn compare_replicas(
    State(api): State<Arc<Api>>,
    Payload(request): Payload<CompareReplicasRequest>,
) -> Answer<Comparison> {
    api.compare_replicas(request).await.map(Json)
}
