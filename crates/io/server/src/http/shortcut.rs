//! Serves the most frequent request, a strong read of one account, without the router.
//!
//! Each of the router's layers allocates for every request, and together they cost more than the
//! read does. The shortcut takes only requests that no layer would object to, and refuses nothing.
//! A query, a body, an odd path or a doubtful token all go the long way.

use std::{net::SocketAddr, sync::Arc};

use axum::{
    Json, Router,
    body::HttpBody,
    extract::Request,
    http::Method,
    response::{IntoResponse, Response},
};
use tally_security::Permission;

use super::json::decimal;
use crate::{
    access::{confining, layers::bearer, rules},
    api::Api,
    port::Site,
    proto::GetAccountRequest,
};

#[derive(Clone)]
pub struct Shortcut(Arc<Shared>);

struct Shared {
    api: Arc<Api>,
    need: Permission,
    router: Router,
}

impl Shortcut {
    /// `router` serves every other request.
    pub fn new(api: Arc<Api>, router: Router) -> Self {
        Self(Arc::new(Shared { api, need: rules::of_route("GET /v1/accounts/{id}"), router }))
    }

    /// The account that `request` reads, if it can take the shortcut.
    fn account(&self, request: &Request) -> Option<u64> {
        let id = decimal::from_text(request.uri().path().strip_prefix("/v1/accounts/")?)?;
        let is_plain = request.method() == Method::GET
            && request.uri().query().is_none()
            && request.body().is_end_stream();
        let Shared { api, need, .. } = &*self.0;
        (is_plain && api.authorizer.is_known_to_permit(bearer(request.headers()), *need))
            .then_some(id)
    }
}

impl Site for Shortcut {
    async fn answer(self, request: Request, from: SocketAddr) -> Response {
        let Some(id) = self.account(&request) else {
            return self.0.router.clone().answer(request, from).await;
        };
        // Its head is in the connection's buffer, which can be used again only once it is dropped.
        drop(request);
        let read = self.0.api.get_account(GetAccountRequest { id, ..Default::default() });
        confining(None, read).await.map(Json).into_response()
    }
}
