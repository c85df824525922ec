//! A client that makes one HTTP request, or one gRPC call, for each request.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use reqwest::{Certificate, RequestBuilder, StatusCode};
use serde::{Serialize, de::DeserializeOwned};
use tally_client::{Credentials, Error, grpc};
use tally_server::proto::{
    Problem, ledger_client::LedgerClient, stream_answer::Reply, stream_request::Call,
};
use tokio::{
    sync::{OnceCell, Semaphore},
    time::timeout,
};

use super::{Done, Via};
use crate::Args;

/// A thread has at most this many requests with the nodes. Over HTTP each takes a connection.
const MAX_SENT: usize = 1024;
/// A node that did not answer is left alone for this long.
const AVOID_FOR: Duration = Duration::from_millis(500);

pub struct Unary(Arc<Shared>);

struct Shared {
    nodes: Vec<Node>,
    turn: AtomicUsize,
    /// Absent for gRPC.
    http: Option<reqwest::Client>,
    credentials: Option<Credentials>,
    timeout: Duration,
    /// Permits for the requests in flight, and for those of them that have been sent.
    in_flight: Arc<Semaphore>,
    sent: Semaphore,
}

struct Node {
    address: String,
    /// It reconnects by itself.
    channel: OnceCell<grpc::Channel>,
    failed: Mutex<Option<Instant>>,
}

impl Unary {
    pub fn new(
        args: &Args,
        addresses: Vec<String>,
        credentials: Option<Credentials>,
        max_in_flight: usize,
    ) -> anyhow::Result<Self> {
        let mut http = reqwest::Client::builder().no_proxy().tls_built_in_root_certs(false);
        if let Some(credentials) = &credentials {
            let authorities = credentials.authorities()?;
            http = http.add_root_certificate(Certificate::from_pem(authorities.as_bytes())?);
        }
        let node = |address| Node { address, channel: OnceCell::new(), failed: Mutex::default() };
        Ok(Self(Arc::new(Shared {
            nodes: addresses.into_iter().map(node).collect(),
            turn: AtomicUsize::new(0),
            http: (args.via == Via::Http).then(|| http.http1_only().build()).transpose()?,
            credentials,
            timeout: args.timeout,
            in_flight: Arc::new(Semaphore::new(max_in_flight)),
            sent: Semaphore::new(MAX_SENT),
        })))
    }

    pub fn send(&self, call: Call, done: Done) {
        let Ok(permit) = self.0.in_flight.clone().try_acquire_owned() else {
            return done(Err(Error::Overloaded));
        };
        let shared = self.0.clone();
        tokio::spawn(async move {
            done(shared.call(call).await);
            drop(permit);
        });
    }
}

impl Shared {
    async fn call(&self, call: Call) -> Result<Reply, Error> {
        let _sent =
            timeout(self.timeout, self.sent.acquire()).await.map_err(|_| Error::Overloaded)?;
        let node = self.next_node();
        let reply = async {
            match &self.http {
                Some(client) => self.over_http(client, node, call).await,
                None => Box::pin(self.over_grpc(node, call)).await,
            }
        };
        let reply = timeout(self.timeout, reply).await.unwrap_or(Err(Error::OutcomeUnknown));
        reply.inspect_err(|_| *node.failed.lock() = Some(Instant::now()))
    }

    fn next_node(&self) -> &Node {
        let next = || &self.nodes[self.turn.fetch_add(1, Relaxed) % self.nodes.len()];
        let is_well = |node: &&Node| node.failed.lock().is_none_or(|at| at.elapsed() > AVOID_FOR);
        std::iter::repeat_with(next).take(self.nodes.len()).find(is_well).unwrap_or_else(next)
    }

    async fn over_grpc(&self, node: &Node, call: Call) -> Result<Reply, Error> {
        let connect = || grpc::channel(&node.address, self.credentials.as_ref());
        let channel =
            node.channel.get_or_try_init(connect).await.map_err(|_| Error::Unavailable)?;
        let mut ledger = LedgerClient::new(channel.clone());
        let response = match call {
            Call::CreateTransfer(it) => {
                ledger.create_transfer(it).await.map(|it| it.map(Reply::Receipt))
            }
            Call::GetAccount(it) => ledger.get_account(it).await.map(|it| it.map(Reply::Account)),
            Call::GetBalances(it) => {
                ledger.get_balances(it).await.map(|it| it.map(Reply::Balances))
            }
            Call::GetTransfer(it) => {
                ledger.get_transfer(it).await.map(|it| it.map(Reply::Transfer))
            }
            Call::ListEntries(it) => {
                ledger.list_entries(it).await.map(|it| it.map(Reply::Statement))
            }
            Call::OpenAccount(it) => ledger.open_account(it).await.map(|it| it.map(Reply::Opened)),
            other => unreachable!("the benchmark never sends {other:?}"),
        };
        response.map(tonic::Response::into_inner).or_else(|status| {
            // A status without a code promises nothing.
            let code = status.metadata().get("tallydb-code").ok_or(Error::OutcomeUnknown)?;
            let code = code.to_str().map_err(|_| Error::Unintelligible)?.into();
            Ok(Reply::Problem(Problem { code, ..Problem::default() }))
        })
    }

    async fn over_http(
        &self,
        client: &reqwest::Client,
        node: &Node,
        call: Call,
    ) -> Result<Reply, Error> {
        let scheme = if self.credentials.is_some() { "https" } else { "http" };
        let url = |path| format!("{scheme}://{}/v1/{path}", node.address);
        let get = |path: String| client.get(url(path));
        let post = |path: &str, body| client.post(url(path.into())).body(body);
        match call {
            Call::CreateTransfer(it) => {
                self.exchange(post("transfers", json(it)), Reply::Receipt).await
            }
            Call::GetBalances(it) => {
                self.exchange(post("balances", json(it)), Reply::Balances).await
            }
            Call::OpenAccount(it) => self.exchange(post("accounts", json(it)), Reply::Opened).await,
            Call::GetAccount(it) => {
                let query = it.at.map(|at| format!("?at={at}")).unwrap_or_default();
                self.exchange(get(format!("accounts/{}{query}", it.id)), Reply::Account).await
            }
            Call::GetTransfer(it) => {
                let id = percent_encode(&it.id);
                self.exchange(get(format!("accounts/{}/transfers/{id}", it.payer)), Reply::Transfer)
                    .await
            }
            Call::ListEntries(it) => {
                let (account, limit, through) = (it.account, it.limit(), it.through());
                let path = format!("accounts/{account}/entries?limit={limit}&through={through}");
                self.exchange(get(path), Reply::Statement).await
            }
            other => unreachable!("the benchmark never sends {other:?}"),
        }
    }

    async fn exchange<T: DeserializeOwned>(
        &self,
        mut request: RequestBuilder,
        reply: fn(T) -> Reply,
    ) -> Result<Reply, Error> {
        if let Some(credentials) = &self.credentials {
            request = request.bearer_auth(credentials.token.reveal());
        }
        let lost = |error: reqwest::Error| match error.is_connect() {
            true => Error::Unavailable,
            false => Error::OutcomeUnknown,
        };
        let response = request.send().await.map_err(lost)?;
        let (status, body) = (response.status(), response.bytes().await.map_err(lost)?);
        let parsed = match status {
            StatusCode::OK | StatusCode::UNPROCESSABLE_ENTITY => {
                serde_json::from_slice(&body).map(reply)
            }
            _ => serde_json::from_slice(&body).map(Reply::Problem),
        };
        let parsed = parsed.map_err(|_| Error::Unintelligible)?;
        let is_decline = matches!(&parsed, Reply::Receipt(receipt) if receipt.reason.is_some());
        let agrees = is_decline == (status == StatusCode::UNPROCESSABLE_ENTITY);
        agrees.then_some(parsed).ok_or(Error::Unintelligible)
    }
}

fn json(body: impl Serialize) -> Vec<u8> {
    serde_json::to_vec(&body).expect("it is plain data")
}

fn percent_encode(text: &str) -> String {
    text.bytes().map(|byte| format!("%{byte:02X}")).collect()
}
