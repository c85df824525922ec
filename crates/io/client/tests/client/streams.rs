//! The gRPC transport, over real sockets.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU8, Ordering::SeqCst},
    },
    time::Duration,
};

use futures::{StreamExt, future::join_all, stream::BoxStream};
use tally_client::{
    grpc::proto::{routing_server::*, *},
    *,
};
use tally_types::{DataRequest, FORMATS, Key, wire};
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
    runtime::{Builder, Runtime},
};
use tonic::{Request, Response, Streaming, transport::server::TcpIncoming};

use crate::{nodes::Nodes, pool::server_of};

type Answer<T> = Result<Response<T>, tonic::Status>;

/// Where node 1 listens at present.
type Leader = Arc<parking_lot::Mutex<String>>;

/// The last field is its format.
struct Service(NodeId, Nodes, Leader, Arc<AtomicU8>);

#[tonic::async_trait]
impl Routing for Service {
    type SessionStream = BoxStream<'static, Result<Batch, tonic::Status>>;

    async fn session(&self, calls: Request<Streaming<Batch>>) -> Answer<Self::SessionStream> {
        let (node, nodes) = (self.0, self.1.clone());
        let (format, at_first) = (self.3.clone(), self.3.load(SeqCst));
        let mut response =
            Response::<Self::SessionStream>::new(Box::pin(calls.into_inner().map(move |batch| {
                if format.load(SeqCst) != at_first {
                    return Err(tonic::Status::unavailable("it has restarted"));
                }
                let replies = nodes.answer(node, wire::decode(&batch?.payload).unwrap());
                Ok(Batch { payload: wire::encode(&replies).into() })
            })));
        tally_client::grpc::state_format(response.metadata_mut(), at_first);
        tally_client::grpc::state_node(response.metadata_mut(), node, "test");
        Ok(response)
    }

    async fn members(&self, _: Request<MembersRequest>) -> Answer<MembersResponse> {
        let members = vec![MemberAddress { id: 1, zone: 1, grpc: self.2.lock().clone() }];
        let mut response =
            Response::new(MembersResponse { accounts: None, node: self.0.0.into(), members });
        tally_client::grpc::state_format(response.metadata_mut(), self.3.load(SeqCst));
        tally_client::grpc::state_node(response.metadata_mut(), self.0, "test");
        Ok(response)
    }
}

/// Starts a node on a runtime of its own, so that dropping the runtime is like killing it.
fn serve(node: u16, nodes: &Nodes, leader: &Leader) -> (Runtime, String) {
    serve_as(Service(NodeId(node), nodes.clone(), leader.clone(), Arc::new(FORMATS.newest.into())))
}

fn serve_as(service: Service) -> (Runtime, String) {
    let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let incoming =
        runtime.block_on(async { TcpIncoming::bind(([127, 0, 0, 1], 0).into()) }).unwrap();
    let address = incoming.local_addr().unwrap().to_string();
    if service.0 == NodeId(1) {
        service.2.lock().clone_from(&address);
    }
    let service = RoutingServer::new(service);
    runtime.spawn(tonic::transport::Server::builder().serve_with_incoming(service, incoming));
    (runtime, address)
}

fn connect(runtime: &Runtime, address: &str) -> Client {
    runtime.block_on(Client::connect([address])).unwrap().with_timeout(Duration::from_secs(60))
}

#[test]
fn one_address_leads_to_a_node_even_after_it_restarts_elsewhere() {
    let (runtime, nodes, leader) = (Runtime::new().unwrap(), Nodes::new(), Leader::default());
    let ((first_life, _), (_seed, address)) =
        (serve(1, &nodes, &leader), serve(2, &nodes, &leader));
    let client = connect(&runtime, &address);
    assert_eq!(runtime.block_on(server_of(&client, 7)), Ok(1));

    drop(first_life);
    let _second_life = serve(1, &nodes, &leader);
    assert_eq!(runtime.block_on(server_of(&client, 7)), Ok(1));
}

/// This is what ends a `backup --follow` that an upgrade has left behind.
#[test]
fn calls_fail_for_good_once_no_node_is_of_a_format_that_the_client_knows() {
    let (runtime, format) = (Runtime::new().unwrap(), Arc::new(AtomicU8::new(FORMATS.newest)));
    let (_node, address) =
        serve_as(Service(NodeId(1), Nodes::new(), Leader::default(), format.clone()));
    let client = connect(&runtime, &address);
    assert_eq!(runtime.block_on(server_of(&client, 7)), Ok(1));

    format.fetch_add(1, SeqCst);
    let error = runtime.block_on(client.balance(AccountId(7), When::Now)).unwrap_err();
    assert!(!error.is_passing() && error.to_string().contains("too new"), "{error}");
    assert_eq!(error.clone().blaming("cursor"), error);
}

/// These nodes have no directory. The one that the client was given has lost its disk, and with that its pin.
#[test]
fn without_the_directory_the_pinned_format_is_the_highest_that_a_node_has_just_stated() {
    let (runtime, nodes, leader) = (Runtime::new().unwrap(), Nodes::new(), Leader::default());
    let [pinned, blank] = [(); 2].map(|()| Arc::new(AtomicU8::new(FORMATS.oldest)));
    let _one = serve_as(Service(NodeId(1), nodes.clone(), leader.clone(), pinned.clone()));
    let (_two, address) = serve_as(Service(NodeId(2), nodes, leader, blank.clone()));
    let client = connect(&runtime, &address);
    let format = || runtime.block_on(client.cluster().any_node().pinned_format(&client));
    assert_eq!(format(), Ok(FORMATS.oldest));
    pinned.store(FORMATS.newest, SeqCst);
    assert_eq!(format(), Ok(FORMATS.newest));

    [pinned, blank].iter().for_each(|node| node.store(FORMATS.newest + 1, SeqCst));
    assert!(matches!(format(), Err(Error::Invalid(why)) if why.is_wrong_release()));
}

#[test]
fn only_silence_is_worth_another_try_at_connecting() {
    let (runtime, format) = (Runtime::new().unwrap(), Arc::new(AtomicU8::new(FORMATS.newest + 1)));
    let (_node, newer) = serve_as(Service(NodeId(1), Nodes::new(), Leader::default(), format));
    // It takes connections, and never answers.
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let silent = listener.local_addr().unwrap().to_string();
    let refusal = |addresses: &[&str]| {
        runtime.block_on(Client::connect(addresses.iter().copied())).unwrap_err()
    };
    assert!(refusal(&[&silent]).is_passing());
    assert!(!refusal(&["no address:at all"]).is_passing());
    let error = refusal(&[&newer, &silent]);
    let why = std::error::Error::source(&error).unwrap().to_string();
    assert!(!error.is_passing() && why.starts_with("the cluster's format"), "{error}: {why}");
}

/// One address that leads to `first`, and from then on to `rest`.
fn balance(runtime: &Runtime, first: String, rest: String) -> String {
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    runtime.spawn(async move {
        for backend in std::iter::once(first).chain(std::iter::repeat(rest)) {
            let (mut near, _) = listener.accept().await.unwrap();
            let mut far = TcpStream::connect(backend).await.unwrap();
            tokio::spawn(async move { copy_bidirectional(&mut near, &mut far).await });
        }
    });
    address
}

#[test]
fn a_load_balancers_address_is_not_taken_for_the_node_that_first_answered_there() {
    let (runtime, nodes, leader) = (Runtime::new().unwrap(), Nodes::new(), Leader::default());
    let ((_one, first), (_two, rest)) = (serve(1, &nodes, &leader), serve(2, &nodes, &leader));
    let client = connect(&runtime, &balance(&runtime, first, rest));
    assert_eq!(runtime.block_on(server_of(&client, 7)), Ok(1));
}

#[test]
fn a_burst_too_large_for_one_message_arrives_whole() {
    let (runtime, nodes) = (Runtime::new().unwrap(), Nodes::new());
    let (_node, address) = serve(1, &nodes, &Leader::default());
    let client = connect(&runtime, &address);
    // They pile up behind the first probe, to twice what the server would take at once.
    let read = tally_types::Request::Data(DataRequest::Read {
        key: Key::new(&[1; 8192]),
        when: When::Now,
    });
    let calls = (0..1000).map(|_| client.cluster().call(read.clone(), Via::Route));
    assert!(runtime.block_on(join_all(calls)).iter().all(Result::is_ok));
}

#[tokio::test]
async fn connecting_to_nothing_names_the_address() {
    let error = Client::connect(["127.0.0.1:1"]).await.unwrap_err();
    assert_eq!(error.to_string(), "no node answered at 127.0.0.1:1");
}
