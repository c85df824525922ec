//! Puts an [`Authorizer`] in front of every route. A handler finds its [`Grant`] among the
//! request's extensions, unless the request needed no token.

use std::{
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use axum::{
    Router,
    extract::{ConnectInfo, MatchedPath, Request, State},
    http::{HeaderMap, Method, header::AUTHORIZATION},
    middleware::{Next, from_fn_with_state},
    response::{IntoResponse, Response},
};
use parking_lot::Mutex;
use tally_security::{AUDIT_HEADER, Permission};
use tally_types::{Denial, Map, Overload};
use tracing::Instrument;

use super::{
    Authorizer, Grant, confining,
    rules::{OPERATIONS, is_for_all_accounts},
};
use crate::{
    connections::Connection,
    proto::{Problem, method_of},
};

/// Refusals are logged at most this often, so that a stranger cannot fill the disk.
const REFUSAL_LOG_INTERVAL: Duration = Duration::from_millis(100);

/// Whether a refusal may be logged now. All ports and sessions share the limit.
pub fn may_log_refusal() -> bool {
    static LAST_LOGGED: Mutex<Option<Instant>> = Mutex::new(None);
    let mut last = LAST_LOGGED.lock();
    let is_due = last.is_none_or(|last| last.elapsed() >= REFUSAL_LOG_INTERVAL);
    if is_due {
        *last = Some(Instant::now());
    }
    is_due
}

/// Guards the routes of the HTTP port.
pub fn http(router: Router, authorizer: &Authorizer) -> Router {
    let rules =
        OPERATIONS.iter().filter_map(|(route, _, need)| Some((route.split_once(' ')?, *need)));
    let rules: Map<_, _> = rules.collect();
    let need = move |request: &Request| {
        // An unknown path has only a 404 to show.
        let Some(path) = request.extensions().get::<MatchedPath>() else {
            return Permission::Observe;
        };
        let method = if request.method() == Method::HEAD { &Method::GET } else { request.method() };
        rules.get(&(method.as_str(), path.as_str())).copied().unwrap_or(Permission::Administer)
    };
    AuthLayer::wrap(router, authorizer, need, Problem::into_response)
}

/// Guards the methods of the gRPC port.
pub fn grpc(router: Router, authorizer: &Authorizer) -> Router {
    let rules = OPERATIONS.iter().map(|(_, method, need)| (*method, *need));
    let rules: Map<_, _> = rules.filter(|(method, _)| !method.is_empty()).collect();
    let need = move |request: &Request| match method_of(request) {
        "Routing/Session" if request.headers().contains_key(AUDIT_HEADER) => Permission::Audit,
        method => rules.get(method).copied().unwrap_or(Permission::Administer),
    };
    AuthLayer::wrap(router, authorizer, need, Problem::into_grpc_response)
}

/// Middleware that checks the token of each request on one port.
struct AuthLayer {
    authorizer: Authorizer,
    /// Gives the permission that a request needs.
    need: Box<dyn Fn(&Request) -> Permission + Send + Sync>,
    refuse: fn(Problem) -> Response,
}

impl AuthLayer {
    fn wrap(
        router: Router,
        authorizer: &Authorizer,
        need: impl Fn(&Request) -> Permission + Send + Sync + 'static,
        refuse: fn(Problem) -> Response,
    ) -> Router {
        if !authorizer.is_secure() {
            return router;
        }
        let layer = Self { authorizer: authorizer.clone(), need: Box::new(need), refuse };
        router.layer(from_fn_with_state(Arc::new(layer), Self::check))
    }

    async fn check(
        State(layer): State<Arc<Self>>,
        ConnectInfo(from): ConnectInfo<SocketAddr>,
        mut request: Request,
        next: Next,
    ) -> Response {
        let need = (layer.need)(&request);
        let grant = match layer.authorizer.authorize(bearer(request.headers()), need).await {
            Ok(None) => return next.run(request).await,
            Ok(Some(grant)) => grant,
            Err(problem) => {
                Self::log_refusal(from, &request, &problem);
                return (layer.refuse)(problem);
            }
        };
        let tenant = grant.holder.rights.tenant();
        if tenant.is_some() && is_for_all_accounts(&request) {
            return (layer.refuse)(Denial::Forbidden.into());
        }
        let connection = request.extensions().get::<Arc<Connection>>().expect("the port adds it");
        if !connection.identify(Some(grant.holder.name.clone()), Some(grant.hash)) {
            return (layer.refuse)(Problem::overloaded(Overload::OpenRequests));
        }
        let span = (need == Permission::Administer).then(|| grant.span(from));
        request.extensions_mut().insert(grant);
        let Some(span) = span else { return confining(tenant, next.run(request)).await };
        // Before it runs, since it may take effect even if the client hangs up.
        let (method, path) = (request.method(), request.uri().path());
        tracing::info!(parent: &span, %method, path, "an administrative request");
        confining(tenant, next.run(request)).instrument(span).await
    }

    fn log_refusal(from: SocketAddr, request: &Request, problem: &Problem) {
        if may_log_refusal() {
            // The route's pattern, since the path itself is a stranger's text.
            let route = request.extensions().get().map(MatchedPath::as_str);
            tracing::warn!(%from, route, code = problem.code, "refused a request");
        }
    }
}

impl Grant {
    /// Names the caller in whatever is logged within.
    pub fn span(&self, from: SocketAddr) -> tracing::Span {
        tracing::error_span!("caller", name = &*self.holder.name, %from)
    }
}

/// The token that a request shows.
pub fn bearer(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then_some(token.trim())
}
