//! The route of the `Actions` service.

use std::sync::Arc;

use axum::{
    Json,
    extract::{RawQuery, State},
};
use utoipa_axum::{router::OpenApiRouter, routes};

use super::{
    Answer,
    extract::{moment, parameter},
};
use crate::{access::Caller, api::Api, proto::*};

pub fn routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new().routes(routes!(list_actions))
}

/// Reads who changed accounts, tokens or the cluster, oldest first.
#[utoipa::path(get, path = "/v1/actions",
    params(
        ("account" = Option<String>, Query, description = "Only actions on this account."),
        ("after" = Option<String>, Query, description = "A timestamp or an RFC 3339 time, such as the `through` of the previous page."),
        ("limit" = Option<u32>, Query, description = "1 to 1,000; 100 by default.")),
    responses((status = 200, body = ActionPage, description = "Done.")))]
async fn list_actions(
    State(api): State<Arc<Api>>,
    caller: Caller,
    RawQuery(query): RawQuery,
) -> Answer<ActionPage> {
    let request = ListActionsRequest {
        account: parameter(&query, "account")?,
        after: moment(&query, "after")?,
        limit: parameter(&query, "limit")?,
    };
    api.list_actions(&caller, request).await.map(Json)
}
