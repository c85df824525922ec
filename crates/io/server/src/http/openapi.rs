//! What `/openapi.json` says of every operation alike. The rest comes from the handlers and
//! `proto/`.

use tally_security::Permission;
use utoipa::openapi::{
    Content, OpenApi, Ref, RefOr, ResponseBuilder, Schema,
    path::{Operation, ParameterIn},
    security::{Http, HttpAuthScheme, SecurityRequirement, SecurityScheme},
};

use crate::access::rules::OPERATIONS;

const PROBLEMS: &str =
    "400, 401, 403, 404, 409, 410, 413, 429, 503 or 504. Only after 504 may it take effect.";
const DIGITS: &str = "^[0-9]{1,20}$";
const MOMENTS: [&str; 4] = ["at", "after", "since", "through"];
const TEXTS: [&str; 5] = ["cursor", "name", "prefix", "reference", "tag"];
const TOKEN: &str = "token";

/// Adds the problems, the form of parameters and, on a secure node, which operations need a token.
pub fn complete(mut document: OpenApi, is_secure: bool) -> OpenApi {
    let problem = Content::new(Some(Ref::from_schema_name("Problem")));
    let problem =
        ResponseBuilder::new().description(PROBLEMS).content("application/problem+json", problem);
    let problem = problem.build();
    for (path, item) in &mut document.paths.paths {
        for (method, operation) in [("GET", &mut item.get), ("POST", &mut item.post)] {
            let Some(operation) = operation else { continue };
            operation.responses.responses.insert("default".into(), problem.clone().into());
            mark_numbers(path, operation);
            let route = format!("{method} {path}");
            let is_public = OPERATIONS.iter().any(|it| it.0 == route && it.2 == Permission::Public);
            if is_secure && !is_public {
                operation.security = Some(vec![SecurityRequirement::new(TOKEN, [""; 0])]);
            }
        }
    }
    if is_secure {
        let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
        document.components.get_or_insert_default().add_security_scheme(TOKEN, bearer);
    }
    document
}

/// A parameter with no pattern of its own is a number or a moment, unless it is users' text.
fn mark_numbers(path: &str, operation: &mut Operation) {
    for parameter in operation.parameters.iter_mut().flatten() {
        let RefOr::T(parameter) = parameter else { continue };
        let is_account = path.starts_with(&format!("/v1/accounts/{{{}}}", parameter.name));
        if let Some(RefOr::T(Schema::Object(schema))) = &mut parameter.schema
            && schema.format.is_none()
            && schema.pattern.is_none()
            && !TEXTS.contains(&parameter.name.as_str())
            && (is_account || parameter.parameter_in == ParameterIn::Query)
        {
            let is_moment = MOMENTS.contains(&parameter.name.as_str());
            schema.pattern = Some(if is_moment { env!("MOMENT_PATTERN") } else { DIGITS }.into());
        }
    }
}
