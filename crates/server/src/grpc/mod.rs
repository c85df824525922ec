//! The gRPC port: the gateway's two services, the routing service, health and reflection.

mod routing;

use std::time::Duration;

use tally_client::grpc::{WINDOW_BYTES, proto::routing_server::RoutingServer};
use tokio::net::TcpListener;
use tonic::{
    Request, Response, Status,
    transport::{Server, server::TcpIncoming},
};
use tonic_health::{ServingStatus, server::HealthReporter};

pub use self::routing::Routing;
use crate::{
    api::{Api, MAX_MESSAGE_BYTES},
    proto::{cluster_server::*, ledger_server::*, *},
};

/// Routing clients fill a batch to about a megabyte. A call can decode to many times its size.
const MAX_BATCH_BYTES: usize = 4 << 20;

/// Serves until `routing.stop`, and then finishes the calls under way.
pub async fn serve(listener: TcpListener, api: Api, routing: Routing) -> anyhow::Result<()> {
    let (reporter, health) = tonic_health::server::health_reporter();
    report_health(&reporter, ServingStatus::NotServing).await;
    tokio::spawn(watch_health(reporter, api.clone()));
    let reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(DESCRIPTORS)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    let stop = routing.stop.clone().cancelled_owned();
    Server::builder()
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES)
        .max_concurrent_streams(16_384)
        .http2_keepalive_interval(Some(Duration::from_secs(30)))
        .add_service(LedgerServer::new(api.clone()).max_decoding_message_size(MAX_MESSAGE_BYTES))
        .add_service(ClusterServer::new(api))
        .add_service(RoutingServer::new(routing).max_decoding_message_size(MAX_BATCH_BYTES))
        .add_service(health)
        .add_service(reflection().build_v1()?)
        .add_service(reflection().build_v1alpha()?)
        .serve_with_incoming_shutdown(TcpIncoming::from(listener).with_nodelay(Some(true)), stop)
        .await?;
    Ok(())
}

/// Keeps the health service in step with `/readyz`.
async fn watch_health(reporter: HealthReporter, api: Api) {
    let mut was_ready = false;
    loop {
        let ready = api.readiness().await.is_ok();
        if ready != was_ready {
            tracing::info!(ready, "readiness changed");
            let status = if ready { ServingStatus::Serving } else { ServingStatus::NotServing };
            report_health(&reporter, status).await;
        }
        was_ready = ready;
        tokio::time::sleep(Duration::from_millis(250)).await;
    }
}

async fn report_health(reporter: &HealthReporter, status: ServingStatus) {
    for service in ["", ledger_server::SERVICE_NAME, cluster_server::SERVICE_NAME] {
        reporter.set_service_status(service, status).await;
    }
}

/// Implements a service by passing each call to a method of [`Api`].
macro_rules! service {
    ($service:ident { $($call:ident($request:ty) -> $response:ty = $method:path;)* }) => {
        #[tonic::async_trait]
        impl $service for Api {
            $(async fn $call(&self, request: Request<$request>) -> Result<Response<$response>, Status> {
                Ok(Response::new($method(self, request.into_inner()).await?))
            })*
        }
    };
}

service!(Ledger {
    open_account(NewAccount) -> OpenedAccount = Api::open_account;
    open_accounts(OpenAccountsRequest) -> OpenAccountsResponse = Api::open_accounts;
    create_transfer(Transfer) -> Receipt = Api::create_transfer;
    create_transfers(CreateTransfersRequest) -> CreateTransfersResponse = Api::create_transfers;
    get_transfer(GetTransferRequest) -> RecordedTransfer = Api::get_transfer;
    get_account(GetAccountRequest) -> Account = Api::get_account;
    get_balances(GetBalancesRequest) -> Balances = Api::get_balances;
    list_entries(ListEntriesRequest) -> Statement = Api::list_entries;
    run_audit(AuditRequest) -> Audit = Api::run_audit;
});

service!(Cluster {
    get_clock(ClockRequest) -> ClockInterval = Api::get_clock;
    list_ranges(ListRangesRequest) -> Ranges = Api::list_ranges;
    list_nodes(ListNodesRequest) -> Nodes = Api::list_nodes;
    split(SplitRequest) -> Done = Api::split;
    r#move(MoveRequest) -> Done = Api::move_replica;
    lease(LeaseRequest) -> Done = Api::lease;
    decommission(DutyRequest) -> Done = Api::decommission;
    recommission(DutyRequest) -> Done = Api::recommission;
    drain(DrainRequest) -> Done = Api::drain;
    compare_replicas(CompareReplicasRequest) -> Comparison = Api::compare_replicas;
});
