//! The route of the `Actions` service.

use std::sync::Arc;

use axum::{
    Json,
    extract::{RawQuery, State},
};
use utoipa_axum::{router::OpenApiRouter, routes};

use super::{
    Answer,
    extract::{moment, parameter, text},
};
use crate::{access::Caller, api::Api, proto::*};

pub fn routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new().routes(routes!(list_actions))
}

/// Reads who changed accounts, tokens or the cluster, oldest first.
#[utoipa::path(get, path = "/v1/actions",
    params(
        ("account" = Option<String>, Query, description = "Only actions on this account."),
        ("cursor" = Option<String>, Query, description = "The `cursor` of the previous page. Without this or `since`, the first page."),
        ("since" = Option<String>, Query, description = "In place of a cursor: only actions later than this timestamp or RFC 3339 time."),
        ("limit" = Option<u32>, Query, description = "1 to 1,000; 100 by default.")),
    responses((status = 200, body = ActionPage, description = "Done.")))]
async fn list_actions(
    State(api): State<Arc<Api>>,
    caller: Caller,
    RawQuery(query): RawQuery,
) -> Answer<ActionPage> {
    let request = ListActionsRequest {
        account: parameter(&query, "account")?,
        cursor: text(&query, "cursor"),
        since: moment(&query, "since")?,
        after: None,
        limit: parameter(&query, "limit")?,
    };
    api.list_actions(&caller, request).await.map(Json)
}
