//! The gRPC port, for gateways' clients and for those that route.

use std::{
    io::{Read, Write},
    net::TcpStream,
    time::Duration,
};

use futures::{TryStreamExt, future::join, stream};
use tally_client::{
    AccountId, Client, When,
    grpc::proto::{Batch, routing_client::RoutingClient},
};
use tally_security::Role;
use tally_server::proto::{cluster_client::ClusterClient, ledger_client::LedgerClient, *};
use tally_types::{
    Action, Call, CallId, DataRequest, Expect, Op, Rejection, Reply, Request, Response, wire,
};
use tonic::{Code, Status, transport::Channel};
use tonic_health::pb::{HealthCheckRequest, health_check_response, health_client::HealthClient};
use tonic_reflection::pb::v1::{
    ServerReflectionRequest, server_reflection_client::ServerReflectionClient,
    server_reflection_request::MessageRequest,
};

use crate::{Cluster, security::Secure};

pub async fn connect(cluster: &Cluster) -> Channel {
    let address = format!("http://{}", cluster.node(1).grpc);
    Channel::from_shared(address).unwrap().connect().await.unwrap()
}

/// Calls again while the answer says to, as it may on a busy machine.
pub async fn settle<T>(
    mut call: impl AsyncFnMut() -> Result<tonic::Response<T>, Status>,
) -> Result<T, Status> {
    let passing = [Code::Unavailable, Code::DeadlineExceeded, Code::ResourceExhausted];
    for _ in 0..20 {
        match call().await {
            Err(status) if passing.contains(&status.code()) => {}
            result => return result.map(tonic::Response::into_inner),
        }
    }
    panic!("the call never settled");
}

pub fn pay(id: &str, debit: i64, credit: i64) -> Transfer {
    let leg = |account, amount| Leg { account, amount, ..Default::default() };
    Transfer { id: id.into(), legs: vec![leg(2, -debit), leg(300, credit)], ..Default::default() }
}

#[tokio::test]
async fn grpc_offers_what_http_does() {
    let cluster = Cluster::start(1);
    let mut ledger = LedgerClient::new(connect(&cluster).await);
    let mut send = async |transfer: Transfer| {
        settle(async || ledger.create_transfer(transfer.clone()).await).await
    };
    let lunch = Transfer { metadata: Some("not JSON".into()), ..pay("lunch", 300, 300) };
    let paid = send(lunch).await.unwrap();
    let seen = cluster.get("/v1/accounts/2/transfers/lunch").ok();
    assert_eq!([&seen["timestamp"], &seen["metadata"]], [&paid.timestamp.to_string(), "not JSON"]);
    assert_eq!(send(pay("yacht", 701, 701)).await.unwrap().reason(), "insufficient_funds");
    assert_eq!(send(pay("lunch", 1, 1)).await.unwrap_err().code(), Code::AlreadyExists);

    let unbalanced = send(pay("odd", 2, 1)).await.unwrap_err();
    assert_eq!(unbalanced.code(), Code::InvalidArgument);
    let detail = |key| unbalanced.metadata().get(key).unwrap().to_str().unwrap();
    assert_eq!([detail("tallydb-code"), detail("tallydb-field")], ["invalid", "legs"]);

    let mut read = async |id| {
        settle(async || {
            ledger.get_account(GetAccountRequest { id, at: None, ..Default::default() }).await
        })
        .await
    };
    assert_eq!(read(300).await.unwrap().balance, 300);
    assert_eq!(read(404).await.unwrap_err().code(), Code::NotFound);
    let audit = settle(async || ledger.run_audit(AuditRequest::default()).await).await.unwrap();
    assert_eq!((audit.accounts, audit.balanced), (3, true));

    let mut admin = ClusterClient::new(connect(&cluster).await);
    settle(async || admin.split(SplitRequest { account: 200, id: None }).await).await.unwrap();
    let ranges = settle(async || admin.list_ranges(ListRangesRequest::default()).await).await;
    assert!(ranges.unwrap().ranges.iter().any(|range| range.start == Some(200)));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_streams_of_health_and_reflection_end_when_their_token_is_revoked() {
    let secure = Secure::start(1);
    let credentials = secure.credentials(&secure.create("former", Role::App));
    let address = secure.0.node(1).grpc.to_string();
    let channel = tally_client::grpc::channel(&address, Some(&credentials)).await.unwrap();
    let mut health = HealthClient::new(channel.clone());
    let changes = health.watch(HealthCheckRequest::default()).await.unwrap().into_inner();
    let mut reflection = ServerReflectionClient::new(channel);
    let answers = reflection.server_reflection_info(stream::pending()).await.unwrap().into_inner();
    secure.revoke("former");
    let endings = join(changes.try_collect::<Vec<_>>(), answers.try_collect::<Vec<_>>());
    let (changes, answers) = tokio::time::timeout(Duration::from_secs(60), endings).await.unwrap();
    assert_eq!(
        [changes.unwrap_err().code(), answers.unwrap_err().code()],
        [Code::Unauthenticated; 2]
    );
}

#[tokio::test]
async fn health_and_reflection_answer() {
    let cluster = Cluster::start(1);
    let mut health = HealthClient::new(connect(&cluster).await);
    let mut changes = health.watch(HealthCheckRequest::default()).await.unwrap().into_inner();
    let serving = async {
        let wanted = health_check_response::ServingStatus::Serving;
        while changes.message().await.unwrap().unwrap().status() != wanted {}
    };
    tokio::time::timeout(Duration::from_secs(120), serving).await.unwrap();

    let message_request = Some(MessageRequest::ListServices(String::new()));
    let question = stream::iter([ServerReflectionRequest { message_request, host: String::new() }]);
    let mut reflection = ServerReflectionClient::new(connect(&cluster).await);
    let mut answers = reflection.server_reflection_info(question).await.unwrap().into_inner();
    let services = format!("{:?}", answers.message().await.unwrap());
    for service in ["Ledger", "Cluster", "Routing"] {
        assert!(services.contains(&format!("tallydb.v1.{service}")), "{services}");
    }
}

#[tokio::test]
async fn a_routing_client_cannot_mint_money_or_hurt_the_node() {
    let cluster = Cluster::start(1);
    let channel = tally_client::grpc::channel(&cluster.node(1).grpc.to_string(), None).await;
    let mut routing = RoutingClient::new(channel.unwrap());
    let mut converse = async |payload: Vec<u8>| {
        let batch = stream::iter([Batch { payload: payload.into() }]);
        routing.session(batch).await.unwrap().into_inner()
    };

    let key = tally_ledger::keys::account(AccountId(300));
    let mint =
        DataRequest::Write(Box::new(Op { key, expect: Expect::Anything, action: Action::Add(1) }))
            .into();
    let calls = vec![Call::new(CallId(1), mint), Call::new(CallId(2), Request::Ping)];
    let (mut session, mut replies) = (converse(wire::encode(&calls)).await, Vec::<Reply>::new());
    while replies.len() < 2 {
        let batch = session.message().await.unwrap().unwrap();
        replies.extend(wire::decode::<Vec<Reply>>(&batch.payload).unwrap());
    }
    assert!(matches!(replies[0], Reply { id: CallId(1), result: Err(Rejection::Invalid(_)) }));
    assert_eq!(replies[1], Reply { id: CallId(2), result: Ok(Response::Done) });

    for garbage in [vec![], vec![0xff; 64], wire::encode(&u64::MAX), vec![0, 0]] {
        let ending = converse(garbage).await.message().await;
        assert_eq!(ending.unwrap_err().code(), Code::InvalidArgument);
    }

    let client = Client::connect([cluster.node(1).grpc.to_string()]).await.unwrap();
    let read =
        client.with_timeout(Duration::from_secs(90)).balance(AccountId(300), When::Now).await;
    assert_eq!(read.unwrap().value.unwrap().balance, 0);
}

#[tokio::test]
async fn a_client_or_a_peer_of_a_distant_release_is_told_so() {
    let cluster = Cluster::start(1);
    // A new node takes its cluster's format a moment after it is ready.
    crate::eventually(|| cluster.run("upgrade finalize").ok());
    for (format, words) in [(99, "format 99 is too new"), (12, "format 12 is too old")] {
        let mut request = tonic::Request::new(stream::empty::<Batch>());
        request.metadata_mut().insert("tallydb-format", format.into());
        let refusal =
            RoutingClient::new(connect(&cluster).await).session(request).await.unwrap_err();
        assert_eq!(refusal.code(), Code::FailedPrecondition);
        assert!(refusal.message().starts_with(words), "{refusal}");
    }

    let (mut peer, mut opening) = (TcpStream::connect(cluster.node(1).peer).unwrap(), [0; 8]);
    peer.write_all(b"tallydb\x63 and a hello that cannot be read").unwrap();
    peer.read_exact(&mut opening).unwrap();
    assert_eq!(opening[7], tally_types::FORMATS.newest);
}

#[tokio::test]
async fn grpc_holds_money_and_freezes_accounts() {
    let cluster = Cluster::start(1);
    let mut ledger = LedgerClient::new(connect(&cluster).await);
    let Transfer { id, legs, metadata, .. } = pay("room", 600, 600);
    let hold = Hold {
        tags: Vec::new(),
        id: id.clone(),
        legs,
        metadata,
        expires_in_ms: 3_600_000,
        reference: None,
        reverses: None,
    };
    let held = settle(async || ledger.place_hold(hold.clone()).await).await.unwrap();
    assert_eq!(held.expires_at(), held.timestamp + 3_600_000_000_000);

    let freeze = ChangeStateRequest { account: 300, id: Some("fraud".into()), sweep_to: None };
    settle(async || ledger.freeze_account(freeze.clone()).await).await.unwrap();
    let capture = CaptureHoldRequest { payer: 2, id: id.clone(), ..Default::default() };
    let captured = settle(async || ledger.capture_hold(capture.clone()).await).await.unwrap();
    assert_eq!(captured.reason(), "account_frozen");
    let void = VoidHoldRequest { payer: 2, id };
    assert_eq!(
        settle(async || ledger.void_hold(void.clone()).await).await.unwrap().status,
        "voided"
    );
}
