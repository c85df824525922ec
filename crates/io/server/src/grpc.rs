//! The gRPC port: the gateway's services, the routing service, health and reflection.

mod census;
mod changes;
mod lapse;
mod limits;
mod routing;
mod session_body;
mod stream;
mod write_validator;

use std::{sync::Arc, time::Duration};

use axum::{Router, middleware::from_fn, routing::post};
use tally_backup::MAX_CALL_BYTES;
use tally_client::grpc::proto::{backups_server::BackupsServer, routing_server::RoutingServer};
use tonic::{Request, Response, Status, service::Routes};
use tonic_health::{ServingStatus, server::HealthReporter};

pub use self::stream::PATH as STREAM_PATH;
pub use self::{routing::Routing, write_validator::WriteValidator};
use crate::{
    Config,
    access::{self, Caller},
    api::Api,
    backups::Backups,
    body::{MAX_MESSAGE_BYTES, SMALL_BODY},
    history::WithHistory,
    port::Site,
    proto::{
        actions_server::*, cluster_server::*, keys_server::*, ledger_server::*, tokens_server::*, *,
    },
    stream_threads::StreamThreads,
};

pub async fn router(
    api: Arc<Api>,
    config: &Config,
    routing: Routing,
    threads: StreamThreads,
    backups: Backups,
) -> anyhow::Result<impl Site + use<>> {
    let (reporter, health) = tonic_health::server::health_reporter();
    report_health(&reporter, ServingStatus::NotServing).await;
    tokio::spawn(watch_health(reporter, api.clone()));
    let reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(DESCRIPTORS)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    let streams = stream::LedgerStream { api: api.clone(), threads, stop: routing.stop.clone() };
    let standard = Routes::default()
        .add_service(health)
        .add_service(reflection().build_v1()?.max_decoding_message_size(SMALL_BODY))
        .add_service(reflection().build_v1alpha()?.max_decoding_message_size(SMALL_BODY));
    let routes =
        Routes::from(standard.into_axum_router().route_layer(from_fn(lapse::end_with_token)))
            .add_service(
                LedgerServer::from_arc(api.clone()).max_decoding_message_size(MAX_MESSAGE_BYTES),
            )
            .add_service(changes_server::ChangesServer::new(changes::Changes(api.clone())))
            .add_service(
                KeysServer::from_arc(api.clone()).max_decoding_message_size(MAX_MESSAGE_BYTES),
            )
            .add_service(ClusterServer::from_arc(api.clone()))
            .add_service(ActionsServer::from_arc(api.clone()))
            .add_service(TokensServer::from_arc(api.clone()))
            .add_service(RoutingServer::new(routing))
            .add_service(BackupsServer::new(backups).max_decoding_message_size(MAX_CALL_BYTES));
    let exchange = post(move |request| streams.serve(request));
    let router = routes.into_axum_router().route(stream::PATH, exchange);
    let router = limits::layer(router, config.client_timeout);
    // Giving it its state builds each route now, and not for each request.
    let site: Router = access::layers::grpc(router, &api.authorizer).with_state(());
    Ok(WithHistory { site, known: api.history.clone(), is_grpc: true })
}

/// Keeps the health service in step with `/readyz`.
async fn watch_health(reporter: HealthReporter, api: Arc<Api>) {
    let mut was_ready = false;
    loop {
        let ready = api.health.readiness().await.is_ok();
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
    for service in [
        "",
        ledger_server::SERVICE_NAME,
        ledger_stream_server::SERVICE_NAME,
        changes_server::SERVICE_NAME,
        keys_server::SERVICE_NAME,
        cluster_server::SERVICE_NAME,
    ] {
        reporter.set_service_status(service, status).await;
    }
}

/// Implements a service by passing each call to a method of [`Api`]. One that is marked `for Caller`
/// is also told who is calling.
macro_rules! service {
    ($service:ident { $($call:ident($request:ty) $(for $caller:ident)? -> $response:ty = $method:path;)* }) => {
        #[tonic::async_trait]
        impl $service for Api {
            $(async fn $call(&self, request: Request<$request>) -> Result<Response<$response>, Status> {
                Ok(Response::new($method(self, $(&$caller::of(request.extensions()),)? request.into_inner()).await?))
            })*
        }
    };
}

service!(Ledger {
    open_account(NewAccount) for Caller -> OpenedAccount = Api::open_account;
    open_accounts(OpenAccountsRequest) for Caller -> OpenAccountsResponse = Api::open_accounts;
    create_transfer(Transfer) for Caller -> Receipt = Api::create_transfer;
    create_transfers(CreateTransfersRequest) for Caller -> CreateTransfersResponse = Api::create_transfers;
    get_transfer(GetTransferRequest) -> RecordedTransfer = Api::get_transfer;
    find_transfer(FindRequest) -> RecordedTransfer = Api::find_transfer;
    get_account(GetAccountRequest) -> Account = Api::get_account;
    list_tagged_transfers(ListTaggedRequest) -> TransferPage = Api::list_tagged_transfers;
    list_tagged_holds(ListTaggedRequest) -> HoldPage = Api::list_tagged_holds;
    find_account(FindAccountRequest) -> Account = Api::find_account;
    list_accounts(ListAccountsRequest) for Caller -> AccountPage = Api::list_accounts;
    get_balances(GetBalancesRequest) -> Balances = Api::get_balances;
    list_entries(ListEntriesRequest) -> Statement = Api::list_entries;
    run_audit(AuditRequest) for Caller -> Audit = Api::run_audit;
    place_hold(Hold) -> HoldReceipt = Api::place_hold;
    close_period(ClosePeriodRequest) for Caller -> Receipt = Api::close_period;
    get_periods(GetPeriodsRequest) -> Periods = Api::get_periods;
    adjust_hold(AdjustHoldRequest) -> HoldReceipt = Api::adjust_hold;
    capture_hold(CaptureHoldRequest) for Caller -> Receipt = Api::capture_hold;
    void_hold(VoidHoldRequest) -> Receipt = Api::void_hold;
    get_hold(GetHoldRequest) -> RecordedHold = Api::get_hold;
    find_hold(FindRequest) -> RecordedHold = Api::find_hold;
    list_holds(ListHoldsRequest) -> HoldPage = Api::list_holds;
    freeze_account(ChangeStateRequest) for Caller -> Receipt = Api::freeze_account;
    unfreeze_account(ChangeStateRequest) for Caller -> Receipt = Api::unfreeze_account;
    close_account(ChangeStateRequest) for Caller -> Receipt = Api::close_account;
    set_credit_limit(SetCreditLimitRequest) for Caller -> Receipt = Api::set_credit_limit;
    set_limits(SetLimitsRequest) for Caller -> Receipt = Api::set_limits;
    set_metadata(SetMetadataRequest) for Caller -> Receipt = Api::set_metadata;
    get_metadata(GetAccountRequest) -> AccountMetadata = Api::get_metadata;
});

service!(Keys {
    get(GetKeysRequest) -> GetKeysResponse = Api::get_keys;
    scan(ScanKeysRequest) for Caller -> ScanKeysResponse = Api::scan_keys;
    commit(CommitRequest) -> CommitResponse = Api::commit_keys;
});

service!(Cluster {
    get_clock(ClockRequest) -> ClockInterval = Api::get_clock;
    list_ranges(ListRangesRequest) -> Ranges = Api::list_ranges;
    list_nodes(ListNodesRequest) -> Nodes = Api::list_nodes;
    probe_nodes(ProbeNodesRequest) -> NodeProbes = Api::probe_nodes;
    split(SplitRequest) for Caller -> Done = Api::split;
    r#move(MoveRequest) for Caller -> Done = Api::move_replica;
    lease(LeaseRequest) for Caller -> Done = Api::lease;
    decommission(DutyRequest) for Caller -> Done = Api::decommission;
    recommission(DutyRequest) for Caller -> Done = Api::recommission;
    drain(DrainRequest) for Caller -> Done = Api::drain;
    presume_lost(PresumeLostRequest) for Caller -> PresumedLost = Api::presume_lost;
    compare_replicas(CompareReplicasRequest) -> Comparison = Api::compare_replicas;
});

service!(Tokens {
    create_token(NewToken) for Caller -> CreatedToken = Api::create_token;
    list_tokens(ListTokensRequest) -> TokenList = Api::list_tokens;
    rotate_token(RotateTokenRequest) for Caller -> CreatedToken = Api::rotate_token;
    revoke_token(RevokeTokenRequest) for Caller -> TokenHolder = Api::revoke_token;
});

service!(Actions {
    list_actions(ListActionsRequest) for Caller -> ActionPage = Api::list_actions;
});
