//! The routes of the `Tokens` service.

use std::sync::Arc;

use axum::{Json, extract::State};
use utoipa_axum::{router::OpenApiRouter, routes};

use super::{Answer, extract::Payload};
use crate::{access::Caller, api::Api, proto::*};

pub fn routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new()
        .routes(routes!(create_token, list_tokens))
        .routes(routes!(rotate_token))
        .routes(routes!(revoke_token))
}

/// Makes a token. This is the only time that it is shown.
#[utoipa::path(post, path = "/v1/admin/tokens", request_body = NewToken,
    responses((status = 200, body = CreatedToken, description = "Done.")))]
async fn create_token(
    State(api): State<Arc<Api>>,
    caller: Caller,
    body: Payload<NewToken>,
) -> Answer<CreatedToken> {
    api.create_token(&caller, body.0).await.map(Json)
}

/// Lists the tokens that have not been revoked.
#[utoipa::path(get, path = "/v1/admin/tokens",
    responses((status = 200, body = TokenList, description = "Done.")))]
async fn list_tokens(State(api): State<Arc<Api>>) -> Answer<TokenList> {
    api.list_tokens(ListTokensRequest {}).await.map(Json)
}

/// Gives a name a new token, and ends its earlier ones after an overlap. This is the only time that it is shown.
#[utoipa::path(post, path = "/v1/admin/tokens/rotate", request_body = RotateTokenRequest,
    responses((status = 200, body = CreatedToken, description = "Done.")))]
async fn rotate_token(
    State(api): State<Arc<Api>>,
    caller: Caller,
    body: Payload<RotateTokenRequest>,
) -> Answer<CreatedToken> {
    api.rotate_token(&caller, body.0).await.map(Json)
}

/// Ends a token: at once on this node, and in about a second on the others.
#[utoipa::path(post, path = "/v1/admin/tokens/revoke", request_body = RevokeTokenRequest,
    responses((status = 200, body = TokenHolder, description = "Done.")))]
async fn revoke_token(
    State(api): State<Arc<Api>>,
    caller: Caller,
    body: Payload<RevokeTokenRequest>,
) -> Answer<TokenHolder> {
    api.revoke_token(&caller, body.0).await.map(Json)
}
