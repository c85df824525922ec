//! The console: a page that is built into the binary, and the overview that the page polls.
//!
//! The page's files are in `console/`, and are served as they are written. It reads statements and
//! audits through the ordinary API, with its user's token. The routes here are its own, and may
//! change from one version to the next.

mod overview;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use axum::{
    Router,
    body::Bytes,
    extract::State,
    http::{StatusCode, header},
    response::IntoResponse,
    routing::{get, put},
};
use clap::ValueEnum;
use parking_lot::Mutex;
use tally_ledger::Tenant;
use tally_security::Permission;
use tokio::sync::OnceCell;

use self::overview::Overview;

use crate::{Act, Acts, Config, access::Caller, api::Api, http::extract::Segments, proto::Problem};

/// However many consoles of one audience are open on a node, it surveys the cluster no more often than this.
const REUSE_FOR: Duration = Duration::from_millis(400);
/// The page may load nothing from elsewhere, and may not be framed.
const POLICY: &str = "default-src 'self'; base-uri 'none'; frame-ancestors 'none'";

macro_rules! files {
    ($($name:literal),* $(,)?) => { &[$(($name, include_str!(concat!("../console/", $name)))),*] };
}

const FILES: &[(&str, &str)] = files![
    "index.html",
    "console.css",
    "icon.svg",
    "main.js",
    "api.js",
    "books.js",
    "charts.js",
    "dom.js",
    "format.js",
    "heat.js",
    "history.js",
    "lab.js",
    "nodes.js",
    "ranges.js",
    "zones.js",
    "vendor/uPlot.iife.min.js",
    "vendor/uPlot.min.css",
    "vendor/uPlot.LICENSE",
];

/// An overview, and when it was made.
type Surveyed = (Instant, Result<Bytes, Problem>);

/// Callers who are shown the same overview.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Audience {
    /// They may read the whole ledger.
    Readers,
    Tenant(Tenant),
    /// They may read no account.
    Monitors,
}

impl Audience {
    fn of(caller: &Caller) -> Self {
        match caller.tenant {
            Some(tenant) => Self::Tenant(tenant),
            None if caller.role.may(Permission::Read) => Self::Readers,
            None => Self::Monitors,
        }
    }
}

struct Console {
    api: Arc<Api>,
    cluster: String,
    node: u16,
    acts: Option<Acts>,
    /// The overviews that are being made, or are recent.
    latest: Mutex<Vec<(Audience, Arc<OnceCell<Surveyed>>)>>,
}

pub fn routes(api: Arc<Api>, config: &Config) -> Router {
    let acts = config.file.as_deref().filter(|_| config.lab).and_then(Acts::of_config_file);
    let (cluster, node, latest) = (config.cluster.clone(), config.id, Default::default());
    Router::new()
        .route("/", get(async || file("index.html")))
        .route("/console/files/{*name}", get(async |Segments::<String>(name)| file(&name)))
        .route("/console/overview", get(overview))
        .route("/console/tenant", get(tenant))
        .route("/console/acts", get(progress))
        .route("/console/acts/{act}", put(begin).delete(end))
        .with_state(Arc::new(Console { api, cluster, node, acts, latest }))
}

fn file(name: &str) -> Result<impl IntoResponse + use<>, Problem> {
    let (_, text) = FILES
        .iter()
        .find(|(known, _)| *known == name)
        .ok_or_else(|| Problem::not_found("the console has no such file"))?;
    let kind = match name.rsplit('.').next() {
        Some("html") => "text/html; charset=utf-8",
        Some("css") => "text/css; charset=utf-8",
        Some("js") => "text/javascript; charset=utf-8",
        Some("svg") => "image/svg+xml",
        _ => "text/plain; charset=utf-8",
    };
    let headers = [
        (header::CONTENT_TYPE, kind),
        (header::CACHE_CONTROL, "no-cache"),
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    ];
    Ok((headers, *text))
}

async fn overview(
    State(console): State<Arc<Console>>,
    caller: Caller,
) -> Result<impl IntoResponse, Problem> {
    let audience = Audience::of(&caller);
    let survey = || async {
        let answer = console.survey(audience).await;
        (Instant::now(), answer)
    };
    let latest = console.latest(audience);
    let (_, answer) = latest.get_or_init(survey).await;
    Ok(([(header::CONTENT_TYPE, "application/json")], answer.clone()?))
}

/// The accounts that the caller is confined to, if any.
async fn tenant(caller: Caller) -> impl IntoResponse {
    axum::Json(caller.tenant.map(|tenant| tenant.to_string()))
}

async fn progress(State(console): State<Arc<Console>>) -> Result<impl IntoResponse, Problem> {
    Ok(axum::Json(console.acts()?.progress()))
}

async fn begin(
    State(console): State<Arc<Console>>,
    Segments(name): Segments<String>,
) -> Result<StatusCode, Problem> {
    let (acts, act) = (console.acts()?, act(&name)?);
    tracing::warn!(?act, "begun from the console");
    acts.launch(act, console.node).map_err(|error| {
        Problem::because(tally_client::Error::Unavailable, &format!("cannot begin: {error}"))
    })?;
    Ok(StatusCode::NO_CONTENT)
}

async fn end(
    State(console): State<Arc<Console>>,
    Segments(name): Segments<String>,
) -> Result<StatusCode, Problem> {
    console.acts()?.dismiss(act(&name)?);
    Ok(StatusCode::NO_CONTENT)
}

fn act(name: &str) -> Result<Act, Problem> {
    Act::from_str(name, false).map_err(|_| Problem::not_found("there is no such act"))
}

impl Console {
    fn acts(&self) -> Result<&Acts, Problem> {
        self.acts.as_ref().ok_or_else(|| Problem::not_found("this node is not in a lab"))
    }

    /// Where the overview for this audience is, or is to be put.
    fn latest(&self, audience: Audience) -> Arc<OnceCell<Surveyed>> {
        let mut latest = self.latest.lock();
        latest.retain(|(_, cell)| match cell.get() {
            Some((made, _)) => made.elapsed() < REUSE_FOR,
            None => Arc::strong_count(cell) > 1,
        });
        let known = latest.iter().position(|(other, _)| *other == audience);
        let place = known.unwrap_or_else(|| {
            latest.push((audience, Arc::default()));
            latest.len() - 1
        });
        latest[place].1.clone()
    }

    /// The API confines the survey to the caller's tenant, as it does a list of ranges.
    async fn survey(&self, audience: Audience) -> Result<Bytes, Problem> {
        let (at, nodes, ranges) = self.api.survey().await?;
        // If a range is down, there is worse to tell, and the clock might not answer.
        let import = match ranges.iter().all(|range| range.fresh) {
            true => self.api.unfinished_import().await,
            false => None,
        };
        let (cluster, node, lab) = (self.cluster.clone(), self.node, self.acts.is_some());
        // Thousands of ranges take milliseconds, which calls on this thread should not wait for.
        let encode = move || {
            let reads_all = audience == Audience::Readers;
            let mut overview =
                Overview { cluster, node, lab, reads_all, ..Overview::of(at, &nodes, &ranges) };
            overview.advice = overview.advice.or(import.map(String::from));
            if audience == Audience::Monitors {
                overview.hide_keys(&ranges);
            }
            serde_json::to_vec(&overview).expect("it is plain data")
        };
        Ok(tokio::task::spawn_blocking(encode).await.expect("a panic ends the process").into())
    }
}
