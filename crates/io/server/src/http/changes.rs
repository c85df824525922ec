//! The route of the `Changes` service.

use std::sync::Arc;

use axum::{
    Extension, Json,
    extract::{RawQuery, State},
};
use utoipa_axum::{router::OpenApiRouter, routes};

use super::{
    Answer,
    extract::{moment, parameter, text},
};
use crate::{access::Grant, api::Api, proto::*};

pub fn routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new().routes(routes!(list_changes))
}

/// Reads a page of the change feed: everything that commits, in order of timestamp.
#[utoipa::path(get, path = "/v1/changes",
    params(
        ("cursor" = Option<String>, Query, description = "The `cursor` of the previous page. Without this or `since`, the first page."),
        ("since" = Option<String>, Query, description = "In place of a cursor: only changes later than this timestamp or RFC 3339 time."),
        ("limit" = Option<u32>, Query, description = "1 to 10,000; 1,000 by default. Changes with one timestamp are never parted."),
        ("wait_ms" = Option<u32>, Query, description = "How long to wait for a change; at most 60,000."),
        ("first_account" = Option<String>, Query, description = "Only changes whose `payer` or `account` is at least this."),
        ("last_account" = Option<String>, Query, description = "Only changes whose `payer` or `account` is at most this.")),
    responses((status = 200, body = ChangePage, description = "Done.")))]
async fn list_changes(
    State(api): State<Arc<Api>>,
    grant: Option<Extension<Grant>>,
    RawQuery(query): RawQuery,
) -> Answer<ChangePage> {
    let request = ListChangesRequest {
        cursor: text(&query, "cursor"),
        since: moment(&query, "since")?,
        after: None,
        limit: parameter(&query, "limit")?,
        wait_ms: parameter(&query, "wait_ms")?,
        first_account: parameter(&query, "first_account")?,
        last_account: parameter(&query, "last_account")?,
    };
    api.list_changes(request, grant.map(|Extension(grant)| grant)).await.map(Json)
}
