//! The routes that find transfers and holds, by a reference or by a tag.

use std::sync::Arc;

use axum::{
    Json,
    extract::{RawQuery, State},
};
use serde::Serialize;
use utoipa::ToSchema;
use utoipa_axum::{router::OpenApiRouter, routes};

use super::{
    Answer,
    extract::{has, parameter, refuse_beside, text},
};
use crate::{api::Api, proto::*};

pub fn routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new().routes(routes!(find_transfer)).routes(routes!(find_hold))
}

enum Lookup {
    Reference(FindRequest),
    Tag(ListTaggedRequest),
}

impl Lookup {
    fn parse(query: &Option<String>) -> Result<Self, Problem> {
        if !has(query, "tag") {
            refuse_beside(query, "reference", &["limit", "cursor"])?;
            let reference = text(query, "reference").unwrap_or_default();
            return Ok(Self::Reference(FindRequest { reference }));
        }
        refuse_beside(query, "tag", &["reference"])?;
        Ok(Self::Tag(ListTaggedRequest {
            tag: text(query, "tag").unwrap_or_default(),
            limit: parameter(query, "limit")?,
            cursor: text(query, "cursor"),
            numeric_cursor: None,
        }))
    }
}

/// Defines a route that answers a reference with one item, and a tag with a page.
macro_rules! lookup {
    ($(#[doc = $doc:literal])* $path:literal -> $found:ident: $find:ident -> $one:ident, $list:ident -> $page:ident) => {
        /// One for a `reference`, and a page for a `tag`.
        #[derive(Serialize, ToSchema)]
        #[serde(untagged)]
        enum $found {
            One(Box<$one>),
            Page($page),
        }

        $(#[doc = $doc])*
        #[utoipa::path(get, path = $path,
            params(
                ("reference" = Option<String>, Query),
                ("tag" = Option<String>, Query, description = "In place of a reference."),
                ("limit" = Option<u32>, Query, description = "1 to 1,000; 100 by default."),
                ("cursor" = Option<String>, Query, description = "The `next` of the previous page.")),
            responses((status = 200, body = $found, description = "Done.")))]
        async fn $find(State(api): State<Arc<Api>>, RawQuery(query): RawQuery) -> Answer<$found> {
            Ok(Json(match Lookup::parse(&query)? {
                Lookup::Reference(request) => $found::One(api.$find(request).await?.into()),
                Lookup::Tag(request) => $found::Page(api.$list(request).await?),
            }))
        }
    };
}

lookup! {
    /// Finds the transfer that committed with a reference, or lists those that committed with a tag.
    "/v1/transfers" -> FoundTransfers: find_transfer -> RecordedTransfer, list_tagged_transfers -> TransferPage
}

lookup! {
    /// Finds the hold that was placed with a reference, or lists those that were placed with a tag.
    "/v1/holds" -> FoundHolds: find_hold -> RecordedHold, list_tagged_holds -> HoldPage
}
