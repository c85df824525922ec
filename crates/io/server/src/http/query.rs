//! Refuses query parameters that a route does not take, and those that are empty or unreadable.
//!
//! A misspelt parameter must not pass for one that took effect. The OpenAPI document is the list of
//! what each route takes, so the two cannot differ, and a route that is not in it takes none.

use std::sync::Arc;

use axum::{
    Router,
    extract::{MatchedPath, Request, State},
    http::Method,
    middleware::{Next, from_fn_with_state},
    response::Response,
};
use percent_encoding::percent_decode_str;
use tally_types::Map;
use utoipa::openapi::{OpenApi, RefOr, path::ParameterIn};

use crate::{api::cursors::refusal_of_after, proto::Problem};

/// A name is a stranger's text, so an error quotes only this much of it.
const MAX_QUOTED_BYTES: usize = 100;

/// The names of the query parameters of each method and path.
type Declared = Map<(Method, String), Vec<String>>;

/// Guards all the routes that `router` has.
pub fn layer(router: Router, document: &OpenApi) -> Router {
    let mut declared = Declared::default();
    for (path, item) in &document.paths.paths {
        let methods =
            [(Method::GET, &item.get), (Method::HEAD, &item.get), (Method::POST, &item.post)];
        for (method, operation) in methods {
            let names = declared.entry((method, path.clone())).or_default();
            for parameter in operation.iter().flat_map(|it| it.parameters.iter().flatten()) {
                if let RefOr::T(parameter) = parameter
                    && parameter.parameter_in == ParameterIn::Query
                {
                    names.push(parameter.name.clone());
                }
            }
        }
    }
    router.route_layer(from_fn_with_state(Arc::new(declared), check_parameters))
}

async fn check_parameters(
    State(declared): State<Arc<Declared>>,
    path: MatchedPath,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    if let Some(query) = request.uri().query() {
        let known = declared.get(&(request.method().clone(), path.as_str().into()));
        check(path.as_str(), query, known.map_or(&[], Vec::as_slice))?;
    }
    Ok(next.run(request).await)
}

fn check(path: &str, query: &str, known: &[String]) -> Result<(), Problem> {
    let mut seen = Vec::new();
    for pair in query.split('&') {
        let Some((name, value)) = form_urlencoded::parse(pair.as_bytes()).next() else { continue };
        if name == "after" && matches!(path, "/v1/changes" | "/v1/actions") {
            return Err(refusal_of_after().into());
        }
        if !known.iter().any(|known| *known == name) {
            let takes = if known.is_empty() { "none".into() } else { known.join(", ") };
            let problem = format!("is not a query parameter of this route, which takes {takes}");
            return Err(Problem::invalid(
                &name[..name.floor_char_boundary(MAX_QUOTED_BYTES)],
                problem,
            ));
        }
        if seen.contains(&name) {
            return Err(Problem::invalid(&name, "is given twice"));
        }
        // The parser puts U+FFFD in place of such bytes, which makes other text of them.
        if percent_decode_str(pair).decode_utf8().is_err() {
            return Err(Problem::invalid(&name, "is not UTF-8"));
        }
        if value.is_empty() && !may_be_empty(path, &name) {
            return Err(Problem::invalid(&name, "is empty; give it a value, or leave it out"));
        }
        seen.push(name);
    }
    Ok(())
}

/// An empty value is usually a variable that was never set, and the default would answer another question.
/// But a loop over pages starts with nothing, and how a list is cut into pages changes nothing that it says.
fn may_be_empty(path: &str, name: &str) -> bool {
    matches!(
        (path, name),
        (_, "cursor" | "limit" | "wait_ms" | "prefix") | ("/v1/ranges", "account")
    )
}
