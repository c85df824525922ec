//! Clients that choose their moment: they stop reading, or hold a request back, or outlast their token.

use std::time::{Duration, Instant};

use futures::{Stream, StreamExt, channel::mpsc, stream};
use serde_json::{Value, json};
use tally_client::grpc::{
    proto::{Batch, routing_client::RoutingClient},
    state_format,
};
use tally_ledger::{AccountId, Leg, TransferId, keys};
use tally_security::Role;
use tally_server::proto::{self, ledger_client::LedgerClient, stream_answer, stream_request};
use tally_types::{Call, CallId, DataRequest, NodeId, Request, When, wire};
use tokio::time::{sleep, timeout};
use tonic::{
    Code, Status, Streaming,
    transport::{self, Certificate, Channel, ClientTlsConfig},
};
use tonic_prost::ProstCodec;

use crate::{
    Cluster, eventually,
    grpc::pay,
    security::{NO_TOKEN, Secure},
    stream::gist,
    transfer,
};

const TIMEOUT: Duration = Duration::from_secs(120);
/// An HTTP/2 window so small that a stream which is not polled leaves its answers with the node.
const WINDOW_BYTES: u32 = 1 << 10;

/// One HTTP/2 connection to node 1.
pub struct Connection {
    channel: Channel,
    token: String,
}

impl Connection {
    pub async fn open(secure: &Secure, token: &str) -> Self {
        Self::with_window(secure, token, WINDOW_BYTES).await
    }

    async fn with_window(secure: &Secure, token: &str, window: u32) -> Self {
        Self::try_open(secure, token, window).await.unwrap()
    }

    async fn try_open(secure: &Secure, token: &str, window: u32) -> Result<Self, transport::Error> {
        let ca = Certificate::from_pem(&*secure.credentials(token).ca.pem());
        let endpoint = Channel::from_shared(format!("https://{}", secure.0.node(1).grpc)).unwrap();
        let endpoint = endpoint.tls_config(ClientTlsConfig::new().ca_certificate(ca)).unwrap();
        let channel = endpoint.initial_stream_window_size(window).connect().await?;
        Ok(Self { channel, token: token.into() })
    }

    fn request<T>(&self, message: T) -> tonic::Request<T> {
        let mut request = tonic::Request::new(message);
        state_format(request.metadata_mut(), tally_types::FORMATS.newest);
        if self.token != NO_TOKEN {
            let bearer = format!("Bearer {}", self.token).parse().unwrap();
            request.metadata_mut().insert("authorization", bearer);
        }
        request
    }

    /// Calls any method as if it streamed both ways, and returns once the response has a head.
    pub async fn begin<T: prost::Message + 'static, R: prost::Message + Default + 'static>(
        &self,
        path: &'static str,
        messages: impl Stream<Item = T> + Send + 'static,
    ) -> Result<Streaming<R>, Status> {
        let mut client =
            tonic::client::Grpc::new(self.channel.clone()).max_decoding_message_size(usize::MAX);
        client.ready().await.map_err(|error| Status::from_error(error.into()))?;
        let (request, path) = (self.request(messages), path.parse().unwrap());
        Ok(client.streaming(request, path, ProstCodec::default()).await?.into_inner())
    }

    /// Sends one message in a session of its own, and ends its half of the stream.
    pub async fn session(&self, calls: Vec<Call>) -> Result<Streaming<Batch>, Status> {
        let batch = Batch { payload: wire::encode(&calls).into() };
        let mut client = RoutingClient::new(self.channel.clone());
        Ok(client.session(self.request(stream::iter([batch]))).await?.into_inner())
    }
}

/// A secure node on which account 1 has paid 10,000 to account 2, and has 16 KB of metadata.
fn books(flags: &str) -> Secure {
    let secure = Secure::up(&format!("--secure --nodes 1{flags}"), "info");
    let post = |path: &str, body| {
        secure.ask(1, &secure.token(Role::Admin), &format!("POST {path}"), body).ok()
    };
    for id in [1, 2, 300] {
        post("/v1/accounts", json!({"id": id, "allow_negative": id == 1}));
    }
    post("/v1/transfers", transfer("sale", 1, 2, 10_000));
    post("/v1/accounts/1/metadata", json!({"id": "large", "metadata": "m".repeat(16_000)}));
    secure
}

fn balance(secure: &Secure, account: u64) -> Value {
    let route = format!("GET /v1/accounts/{account}");
    secure.ask(1, &secure.token(Role::App), &route, Value::Null).ok()["balance"].take()
}

fn metric(secure: &Secure, name: &str) -> f64 {
    let page = secure.ask(1, &secure.token(Role::Auditor), "GET /metrics", Value::Null).text;
    let line = page.lines().find(|line| line.starts_with(name)).unwrap();
    line.rsplit(' ').next().unwrap().parse().unwrap()
}

pub fn numbered(requests: impl IntoIterator<Item = Request>) -> Vec<Call> {
    (0..).zip(requests).map(|(serial, it)| Call::new(CallId(serial << 8 | 1), it)).collect()
}

/// Reads whose replies take 16 KB each.
fn large_reads(count: usize) -> Vec<Call> {
    let read = DataRequest::Read { key: keys::metadata(AccountId(1)), when: When::Now };
    numbered(vec![read.into(); count])
}

fn payment(id: &str, from: u64, to: u64) -> tally_ledger::Transfer {
    let legs = [Leg::new(AccountId(from), -10_000), Leg::new(AccountId(to), 10_000)];
    tally_ledger::Transfer::new(TransferId::new(id).unwrap(), legs).unwrap()
}

/// The status that a stream ends with.
async fn ending<T>(mut stream: Streaming<T>) -> Code {
    let read = async {
        while stream.message().await?.is_some() {}
        Ok::<_, Status>(())
    };
    let ending = timeout(TIMEOUT, read).await.expect("the stream never ended");
    ending.map_or_else(|status| status.code(), |()| Code::Ok)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_session_that_has_finished_calling_still_ends_with_its_token() {
    let secure = books("");
    let connection = Connection::open(&secure, &secure.create("stolen", Role::App)).await;
    let mut replies = connection.session(large_reads(1)).await.unwrap();
    replies.message().await.unwrap();
    secure.revoke("stolen");
    assert_eq!(ending(replies).await, Code::Unauthenticated);
}

/// If it did, its client could choose when it takes effect, and keep the node's permits till then.
#[tokio::test(flavor = "multi_thread")]
async fn a_write_that_was_taken_does_not_wait_for_its_client_to_read() {
    let secure = books("");
    let admin = secure.connect(&secure.token(Role::Admin)).await.unwrap();
    admin.transfer(&payment("again", 1, 2)).await.unwrap();
    let metadata = "m".repeat(60_000);
    let mut draft = tally_client::TransactionBuilder::default();
    draft.write(b"large", Some(metadata.as_bytes())).unwrap();
    admin.commit(&draft.finish(b"id").unwrap().unwrap()).await.unwrap();

    // These are few enough to be taken together, and their replies are far beyond backpressure.
    let key = tally_ledger::user_keys::keys::row(b"large").unwrap();
    let read = Request::from(DataRequest::Read { key, when: When::Now });
    let refund = payment("refund", 2, 1).reversing(&payment("sale", 1, 2)).unwrap();
    let calls = numbered(std::iter::repeat_n(read, 200).chain([refund.request()]));
    // A busy node may turn the one copy away. A session that has been dropped takes no more calls.
    for _ in 0..6 {
        let connection = Connection::open(&secure, &secure.token(Role::App)).await;
        let _unread = connection.session(calls.clone()).await.unwrap();
        let began = Instant::now();
        while began.elapsed() < TIMEOUT / 6 {
            if balance(&secure, 2) == "10000" {
                return;
            }
            sleep(Duration::from_millis(50)).await;
        }
    }
    panic!("the refund waits for its client");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_body_that_ends_after_the_revocation_is_refused() {
    let secure = books(" -- --client-timeout 10min");
    let connection = Connection::open(&secure, &secure.create("stolen", Role::App)).await;
    let (body, messages) = mpsc::unbounded();
    body.unbounded_send(pay("late", 5, 5)).unwrap();
    let path = "/tallydb.v1.Ledger/CreateTransfer";
    let call =
        tokio::spawn(async move { connection.begin::<_, proto::Receipt>(path, messages).await });
    sleep(Duration::from_millis(500)).await;
    secure.revoke("stolen");
    drop(body);
    assert_eq!(call.await.unwrap().err().map(|it| it.code()), Some(Code::Unauthenticated));
    assert_eq!(balance(&secure, 300), "0");
}

fn ordered_batch() -> proto::CreateTransfersRequest {
    let transfers = (0..1000).map(|id| pay(&id.to_string(), 1, 1)).collect();
    proto::CreateTransfersRequest { transfers, mode: Some("ordered".into()) }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_ordered_batch_ends_with_its_token() {
    let secure = books("");
    let connection = Connection::open(&secure, &secure.create("stolen", Role::App)).await;
    let batch = tokio::spawn(async move {
        let mut ledger = LedgerClient::new(connection.channel.clone());
        ledger.create_transfers(connection.request(ordered_batch())).await.unwrap().into_inner()
    });
    eventually(|| (balance(&secure, 300) != "0").then_some(()));
    secure.revoke("stolen");
    let paid = || balance(&secure, 300).as_str().unwrap().parse::<u64>().unwrap();
    let at_revocation = paid();
    let results = gist(&stream_answer::Reply::Results(batch.await.unwrap()));
    assert!(paid() <= at_revocation + 1, "only the transfer under way may end: {results}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_ordered_batch_is_answered_when_its_node_is_told_to_stop() {
    let cluster = Cluster::start(3);
    let channel = tally_client::grpc::channel(&cluster.node(3).grpc.to_string(), None).await;
    let call = Some(stream_request::Call::CreateTransfers(ordered_batch()));
    let requests = proto::StreamRequests { requests: vec![proto::StreamRequest { tag: 1, call }] };
    let mut client = proto::ledger_stream_client::LedgerStreamClient::new(channel.unwrap());
    let mut answers = client.exchange(stream::iter([requests])).await.unwrap().into_inner();
    eventually(|| (cluster.balance(300) != "0").then_some(()));
    cluster.lab.stop(NodeId(3)).unwrap();

    let answer = answers.message().await.expect("the batch got no answer").unwrap();
    let results = gist(answer.answers[0].reply.as_ref().unwrap());
    let (committed, unknown) = (results.matches("committed"), results.matches("outcome_unknown"));
    let (committed, unknown) = (committed.count(), unknown.count());
    let paid: usize = cluster.balance(300).as_str().unwrap().parse().unwrap();
    assert!((committed..=committed + unknown).contains(&paid), "{paid} {results}");
}

#[tokio::test(flavor = "multi_thread")]
async fn sessions_share_one_limit_on_logging_refusals() {
    let secure = books("");
    let connection = Connection::open(&secure, &secure.token(Role::Auditor)).await;
    let began = Instant::now();
    for _ in 0..300 {
        let forbidden = Call::new(CallId(1), payment("no", 2, 1).request());
        connection.session(vec![forbidden]).await.unwrap().message().await.unwrap();
    }
    let allowed = began.elapsed().as_millis() as usize / 100 + 1;
    let logged = secure.0.logs().matches("refused a call").count();
    assert!((1..=allowed).contains(&logged), "{logged} were logged, and {allowed} allowed");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stranger_cannot_leave_many_answers_unread() {
    use tonic_health::pb::{HealthCheckRequest, HealthCheckResponse};
    let secure = books("");
    let connection = Connection::with_window(&secure, NO_TOKEN, 1).await;
    let check = || stream::iter([HealthCheckRequest::default()]);
    let mut unread: Vec<Streaming<HealthCheckResponse>> = Vec::new();
    while let Ok(answer) = connection.begin("/grpc.health.v1.Health/Check", check()).await {
        unread.push(answer);
        assert!(unread.len() < 1000, "the node keeps them all");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn unread_answers_are_held_to_the_budget_and_others_are_served() {
    const BUDGET: usize = 32 << 20;
    const ANSWER: usize = 4 << 20;
    let secure = books("");
    let admin = secure.connect(&secure.token(Role::Admin)).await.unwrap();
    let mut draft = tally_client::TransactionBuilder::default();
    draft.write(b"large", Some(&[7; ANSWER / 128])).unwrap();
    admin.commit(&draft.finish(b"id").unwrap().unwrap()).await.unwrap();
    let get = async |connection: &Connection| {
        let request = proto::GetKeysRequest { keys: vec![b"large".into(); 128], at: None };
        let path = "/tallydb.v1.Keys/Get";
        connection.begin::<_, proto::GetKeysResponse>(path, stream::iter([request])).await
    };

    // A connection can be evicted before its next request is refused, so three may not be enough.
    let refusals = || metric(&secure, "tallydb_overloads_total{reason=\"unread_replies\"");
    let (mut unread, mut connections, began) = (Vec::new(), 0, Instant::now());
    while connections < 3 || refusals() == 0.0 {
        assert!(began.elapsed() < TIMEOUT || connections < 3, "no request was ever refused");
        connections += 1;
        let (connection, before) =
            (Connection::open(&secure, &secure.token(Role::Auditor)).await, unread.len());
        while let Ok(answer) = get(&connection).await {
            unread.push(answer);
            assert!((unread.len() - before) * ANSWER <= BUDGET, "the node keeps them all");
        }
    }
    assert_eq!(balance(&secure, 2), "10000");
    let honest = Connection::with_window(&secure, &secure.token(Role::App), 16 << 20).await;
    let served = async {
        loop {
            if let Ok(mut answer) = get(&honest).await
                && let Some(Ok(answer)) = answer.next().await
            {
                return answer.items.len();
            }
        }
    };
    assert_eq!(timeout(TIMEOUT, served).await, Ok(128));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_sessions_of_one_connection_share_its_budget() {
    let secure = books("");
    let connection = Connection::open(&secure, &secure.token(Role::Auditor)).await;
    let mut unread = Vec::new();
    // Each is within the limits of one session, and together they are ten times the budget.
    for _ in 0..100 {
        unread.extend(connection.session(large_reads(200)).await);
    }
    let refusals = "tallydb_overloads_total{reason=\"unread_replies\"";
    eventually(|| (metric(&secure, refusals) >= 1.0).then_some(()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_answers_pings_and_reads_nothing_is_dropped() {
    let secure = books(" -- --client-timeout 2s");
    let token = secure.token(Role::Auditor);
    // On a busy machine the first request can miss that timeout. Even if all these reads are turned
    // away, their replies overfill the window.
    let (began, calls) = (Instant::now(), large_reads(500));
    let before = metric(&secure, "tallydb_sessions");
    let (_connection, _unread) = loop {
        if let Ok(connection) = Connection::try_open(&secure, &token, WINDOW_BYTES).await
            && let Ok(unread) = connection.session(calls.clone()).await
        {
            break (connection, unread);
        }
        assert!(began.elapsed() < TIMEOUT, "no session could be opened");
    };
    eventually(|| (metric(&secure, "tallydb_sessions") == before).then_some(()));
}
