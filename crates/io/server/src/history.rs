//! Names the [history](tally_types::History) of the books in every reply on the HTTP and gRPC ports, and
//! refuses a request that expects another.
//!
//! | Header | In a request |
//! |---|---|
//! | `tallydb-history-seen` | The sender has been talking to this history. The client libraries send the first that they saw |
//! | `tallydb-history` | The same, and the sender's timestamps are of it, so they may lie in a gap |
//!
//! A node that does not know its history yet names only its cluster, by the start of the id. A request
//! that sends this back is held to that cluster. A stream that expects nothing is held to the history that its reply names.

use std::{
    net::SocketAddr,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use axum::{
    extract::Request,
    http::{HeaderMap, HeaderName, HeaderValue},
    response::{IntoResponse, Response},
};
use parking_lot::Mutex;
use tally_client::{Client, Error, Expected, Via};
use tally_types::{BLANK_FOR, History, NodeId, Span};

use crate::{Config, grpc::STREAM_PATH, port::Site, proto::Problem};

const HISTORY: HeaderName = HeaderName::from_static("tallydb-history");
const SEEN: HeaderName = HeaderName::from_static("tallydb-history-seen");
/// How often a node asks for its history, until that is final.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How long a request waits for its own node to say which history it has.
const LOCAL_TIMEOUT: Duration = Duration::from_millis(100);

tokio::task_local! {
    static EXPECTED: Option<Expected>;
}

/// What the request that is being served expects, unless that can make no further difference.
pub fn expected() -> Option<Expected> {
    EXPECTED.try_with(Clone::clone).ok().flatten()
}

/// Does `work` for a request that has this expectation.
pub async fn expecting<T>(expected: Option<Expected>, work: impl Future<Output = T>) -> T {
    EXPECTED.scope(expected, work).await
}

/// What a node knows of its history's id.
pub struct KnownHistory {
    gateway: Client,
    me: NodeId,
    start_of_id: HeaderValue,
    for_good: OnceLock<HeaderValue>,
    /// That of a history that is not final, with when it was asked for.
    for_now: Mutex<Option<(HeaderValue, Instant)>>,
}

impl KnownHistory {
    /// Keeps finding out, on the current runtime, until the history is final.
    pub fn start(gateway: &Client, config: &Config) -> Arc<Self> {
        let known = Arc::new(Self {
            gateway: gateway.clone(),
            me: NodeId(config.id),
            start_of_id: header(History::start_of_id(&config.cluster)),
            for_good: OnceLock::new(),
            for_now: Mutex::default(),
        });
        tokio::spawn(known.clone().follow());
        known
    }

    async fn follow(self: Arc<Self>) {
        while self.for_good.get().is_none() {
            if self.ask_own_node().await.is_none() {
                self.ask(&self.gateway, Via::RouteBriefly).await;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// The first range may have no majority, and this node's replicas know as much.
    async fn ask_own_node(&self) -> Option<HeaderValue> {
        self.ask(&self.gateway.with_timeout(LOCAL_TIMEOUT), Via::Node(self.me)).await
    }

    async fn ask(&self, gateway: &Client, via: Via) -> Option<HeaderValue> {
        let asked = Instant::now();
        let history = gateway.history_from(Span::of_schemas().start, via).await.ok()?;
        let id = header(history.id());
        if history.is_final() {
            self.for_good.get_or_init(|| id.clone());
        }
        *self.for_now.lock() = Some((id.clone(), asked));
        Some(id)
    }

    /// A restore keeps a blank cluster shut for longer than this trusts the word that it is blank.
    fn id(&self) -> Option<HeaderValue> {
        let fresh = || self.for_now.lock().clone().filter(|(_, at)| at.elapsed() < BLANK_FOR / 2);
        self.for_good.get().cloned().or_else(|| Some(fresh()?.0))
    }

    async fn id_or_ask(&self) -> Option<HeaderValue> {
        match self.id() {
            None => Box::pin(self.ask_own_node()).await,
            id => id,
        }
    }

    /// Checks each history that a request expects. Returns the one that its gateway must keep to.
    async fn check(&self, headers: &HeaderMap) -> Result<Option<Expected>, Error> {
        let text = |id: &HeaderValue| String::from_utf8_lossy(id.as_bytes()).into();
        let seen = headers.get_all(SEEN).into_iter().map(|id| Expected::Seen(text(id)));
        let named = headers.get_all(HISTORY).into_iter().map(|id| Expected::Named(text(id)));
        let start: Arc<str> = text(&self.start_of_id);
        let all: Vec<_> = seen.chain(named).filter(|it| it.id() != &*start).collect();
        let present = self.id_or_ask().await.map(|id| text(&id));
        for expected in &all {
            match &present {
                Some(present) => expected.check(present)?,
                // The gateway checks the rest, by asking a range that the request needs anyway.
                None if expected.id().starts_with(&*start) => {}
                None => expected.check(&start)?,
            }
        }
        Ok(all.into_iter().next_back())
    }

    /// A library learns its history from the reply that opens its first stream, and cannot send it back on that stream.
    async fn hold_to_present(&self, headers: &mut HeaderMap) -> Result<(), Problem> {
        let id = match self.id_or_ask().await {
            None => self.ask(&self.gateway, Via::Route).await,
            id => id,
        };
        let mut expected = headers.get_all(SEEN).into_iter().chain(headers.get_all(HISTORY));
        match id {
            Some(id) => _ = headers.append(SEEN, id),
            None if expected.any(|id| *id != self.start_of_id) => {}
            None => {
                return Err(Problem::because(
                    Error::Unavailable,
                    "the node does not know its history yet",
                ));
            }
        }
        Ok(())
    }

    /// Whether a request expects nothing that could be refused, or that its gateway must keep to.
    fn is_plain(&self, headers: &HeaderMap) -> bool {
        let is_present = |seen| self.for_good.get() == Some(seen);
        headers.get_all(SEEN).iter().all(is_present) && !headers.contains_key(HISTORY)
    }
}

fn header(id: String) -> HeaderValue {
    id.try_into().expect("an id is fit for a header")
}

/// A port whose replies name their history.
#[derive(Clone)]
pub struct WithHistory<S> {
    pub site: S,
    pub known: Arc<KnownHistory>,
    pub is_grpc: bool,
}

impl<S: Site> Site for WithHistory<S> {
    async fn answer(self, mut request: Request, from: SocketAddr) -> Response {
        let Self { site, known, is_grpc } = self;
        // Checks of health must not wait for the node's thread.
        let is_api = ["/v1/", "/tallydb."].iter().any(|it| request.uri().path().starts_with(it));
        if request.uri().path() == STREAM_PATH
            && known.for_good.get().is_none()
            && let Err(problem) = Box::pin(known.hold_to_present(request.headers_mut())).await
        {
            return problem.into_grpc_response();
        }
        let mut response = if known.is_plain(request.headers()) {
            site.answer(request, from).await
        } else {
            match known.check(request.headers()).await.map_err(Problem::from) {
                Ok(expected) => Box::pin(expecting(expected, site.answer(request, from))).await,
                Err(problem) if is_grpc => problem.into_grpc_response(),
                Err(problem) => problem.into_response(),
            }
        };
        let id = if is_api { known.id_or_ask().await } else { known.id() };
        response.headers_mut().insert(HISTORY, id.unwrap_or_else(|| known.start_of_id.clone()));
        response
    }
}
