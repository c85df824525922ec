//! Puts the parts together, and shuts them down gracefully.

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use anyhow::{Context, bail, ensure};
use tally_clock::Clock;
use tally_security::Identity;
use tally_system::open_files;
use tally_types::NodeId;
use tokio::{
    net::{TcpListener, TcpSocket},
    runtime::Handle,
    signal::unix::{Signal, SignalKind, signal},
    time::{sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use crate::{
    Config, IdInUse,
    access::Authorizer,
    advice,
    api::{Api, gates},
    backups::Backups,
    body,
    boot_token::TokenFile,
    connections::Connections,
    console,
    data_dir::DataDir,
    drains::Drains,
    driver::Driver,
    gateway, grpc,
    health::Health,
    http,
    inbox::Inbox,
    lab::Controls,
    logging,
    metrics::Metrics,
    peer::Peers,
    port::{Gate, IDLE_TIMEOUT_FACTOR, Port},
    process, replaced,
    session_threads::SessionThreads,
    sessions::Sessions,
    store::DiskHealth,
    stream_threads::{self, StreamThreads},
    transit::Transit,
    unsent::AnswerBudget,
    upgrade::Upgrade,
};

/// How long a node that is told to stop tries to transfer its leases.
const LEASE_TRANSFER_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a node that stops waits for its log.
const LAST_SYNC_TIMEOUT: Duration = Duration::from_secs(1);
/// The node then stays this long, to vote for its successors and to redirect clients to them.
const LINGER: Duration = Duration::from_millis(200);

/// Runs a node. On an empty data dir the node joins the seeds' cluster.
///
/// This starts its own threads, and returns only if the node cannot start. Otherwise it ends the
/// process: gracefully on SIGTERM or SIGINT, and at once on a panic or a disk error.
pub fn run(config: Config) -> anyhow::Result<()> {
    config.validate_to_serve()?;
    process::end_on_panic();
    open_files::raise_limit()?;
    crate::room::find_reserve(&config.data_dir);
    let dir = Arc::new(DataDir::open(&config.data_dir, &config.cluster, config.id)?);
    let boot_token = TokenFile::open(&config, &dir)?;
    ensure!(!dir.is_replaced()?, IdInUse);
    let cores = usize::from(config.member().cores);
    // One thread is enough, and several spend much of their time waking each other.
    let frames = process::runtime("frames", 1)?;
    let calls = process::runtime("calls", (cores / 2).clamp(2, 16))?;
    let session_threads = SessionThreads::start(cores)?;
    let threads = (session_threads.clone(), stream_threads::start(cores)?);
    calls.block_on(async {
        let server = Server::listen(&config, frames.handle().clone())?;
        if let Err(error) = server.serve(config, dir, boot_token, threads).await {
            tracing::error!("stopping: {error:#}");
            process::exit(1);
        }
        tracing::info!("stopped");
        process::exit(0)
    })
}

/// Everything whose failure should stop a node before it touches its store.
struct Server {
    frame_runtime: Handle,
    peer: TcpListener,
    grpc: Port,
    http: Port,
    identity: Option<Identity>,
    clock: Clock,
    signals: Signals,
}

impl Server {
    fn listen(config: &Config, frame_runtime: Handle) -> anyhow::Result<Self> {
        let signals = Signals([signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?]);
        let identity = config.identity()?;
        let clock = Clock::start_as(NodeId(config.id), &config.clock(), identity.as_ref())?;
        let grpc = Port::new(bind(config.grpc_listen)?, config, identity.as_ref(), "h2");
        let http = Port::new(bind(config.http_listen)?, config, identity.as_ref(), "http/1.1");
        let peer = {
            let _on = frame_runtime.enter();
            bind(config.peer_listen)?
        };
        if config.insecure {
            tracing::warn!("insecure: whoever reaches a port can read and change everything");
        }
        if let Some(address) = config.pg_listen {
            listen_for_sql(address, config.clone(), identity.clone())?;
        }
        let release = format!("{} ({})", crate::release(), tally_types::describe_formats());
        let memory_mib = config.memory_mib;
        tracing::info!(cluster = config.cluster, member = ?config.member(), release, memory_mib, "listening");
        Ok(Self { frame_runtime, peer, grpc, http, identity, clock, signals })
    }

    async fn serve(
        mut self,
        config: Config,
        dir: Arc<DataDir>,
        boot_token: Option<TokenFile>,
        (session_threads, stream_threads): (Arc<SessionThreads>, Vec<stream_threads::Started>),
    ) -> anyhow::Result<()> {
        let inbox = Arc::new(Inbox::with_room_for(config.inbox_weight()));
        let budgets = config.budgets();
        let sessions = Sessions::new(inbox.clone(), budgets.gateways.clone());
        let (frames, threads) = (self.frame_runtime.clone(), session_threads.clone());
        let calls = move || threads.next().clone();
        let peers = Peers::new(
            &config,
            self.identity.clone(),
            dir.format(),
            inbox.clone(),
            sessions.clone(),
            frames,
            calls,
        );
        peers.keep_addresses(&dir)?;
        self.frame_runtime.spawn(peers.clone().listen(self.peer));

        let start = |limits| gateway::start(&config, limits, peers.clone(), sessions.clone());
        // The feed bounds its own scans. Tokens are read the same way, so that no flood delays a revocation.
        let unlimited = start((usize::MAX, usize::MAX));
        let gateway = start((config.weight_under_way(), config.stage_bytes()));
        let authorizer = Authorizer::new(&config, self.clock.clone());
        let pools = [gateway.clone(), unlimited.clone()];
        tokio::spawn(authorizer.clone().follow(unlimited.clone(), pools));
        let stall_timeout = IDLE_TIMEOUT_FACTOR * config.client_timeout;
        let budget = AnswerBudget::new(budgets.unsent.clone(), stall_timeout);
        tokio::spawn(budget.clone().enforce());
        let connections = Connections::new(budgets.connections.clone(), budget);
        body::set_budget(budgets.bodies.clone());
        let gate = Gate { authorizer: authorizer.clone(), connections };
        let health = Health::new(
            &config,
            self.clock.clone(),
            inbox.clone(),
            sessions.clone(),
            peers.clone(),
            authorizer.clone(),
            Drains::read(dir.clone())?,
        );
        health.report_certificates(config.member().grpc);
        let metrics = Metrics::new(&config, self.identity.as_ref());
        let stop = CancellationToken::new();
        gates::start([&gateway, &unlimited], peers.clone(), &dir, &config.cluster);
        tokio::spawn(tally_client::feed::IdSwitch::of(unlimited.clone()).run(dir.format()));
        tokio::spawn(crate::earlier_gaps::run(
            unlimited.clone(),
            Arc::downgrade(&dir),
            dir.format(),
        ));
        let api = Arc::new(Api::new(
            &gateway,
            &unlimited,
            (&config, &budgets),
            authorizer,
            health,
            metrics,
            stop.clone(),
        ));
        let disk = DiskHealth::new(config.faults.disk);

        let lab = config.lab.then(|| Controls { peers: peers.clone(), disk: disk.clone() });
        if let Some((lab, file)) = lab.clone().zip(config.file.clone()) {
            lab.reload_on_resume(file)?;
        }
        let lab_routes = lab.map(Controls::routes).unwrap_or_default();
        let other_routes = console::routes(api.clone(), &config).merge(lab_routes);
        let site = http::router(api.clone(), &config, other_routes);
        let http = self.http.serve(site, gate.clone(), stop.clone());
        let upgrade = Upgrade::new(dir.format());
        let routing = grpc::Routing {
            me: NodeId(config.id),
            cluster: config.cluster.clone(),
            peers: peers.clone(),
            sessions: sessions.clone(),
            threads: session_threads,
            validator: grpc::WriteValidator::new(gateway.clone()),
            upgrade: upgrade.clone(),
            saves: Arc::default(),
            stop: stop.clone(),
        };
        let (for_tasks, newest) =
            (start((usize::MAX, usize::MAX)), api.metrics.newest_backup.clone());
        let backups = Backups::start(
            &config,
            for_tasks,
            budgets.backups.clone(),
            newest,
            upgrade.clone(),
            stop.clone(),
        );
        let streams = StreamThreads::new(stream_threads, || {
            let timed = gateway.with_timeout(config.request_timeout);
            gateway::start_task(&timed, NodeId(config.id), peers.clone(), sessions.clone())
        });
        let site = grpc::router(api.clone(), &config, routing, streams, backups).await?;
        let grpc = self.grpc.serve(site, gate, stop.clone());
        let mut ports = tokio::spawn(futures::future::join(http, grpc));

        tokio::spawn(logging::log_status_changes(inbox.clone(), peers.clone()));
        let (is_alone, drain_wait, data_dir) = (config.is_alone, config.drain_wait, dir.clone());
        let finishing = config.request_timeout + LINGER;
        let (clock, gateway) = (self.clock, (gateway, tokio::runtime::Handle::current()));
        Driver {
            config,
            dir,
            boot_token,
            disk,
            clock,
            inbox,
            peers: peers.clone(),
            gateway,
            sessions,
            transit: Transit::new(budgets.transit),
        }
        .start();

        tokio::select! {
            ended = &mut ports => return Ok(ended.map(drop)?),
            () = peers.prove_duplicate() => match api.health.has_no_data().await {
                true => replaced::exit_for_now(),
                false => replaced::exit_for_good(&data_dir),
            },
            Err(error) = upgrade.follow(data_dir.clone()) => return Err(error),
            () = peers.prove_unwanted() => bail!(advice::NEVER_GROWS),
            () = self.signals.next() => tracing::info!("handing leases away"),
        }
        let leave = async {
            if !is_alone {
                tokio::join!(step_down(&api.health), sleep(drain_wait));
            }
            stop.cancel();
            drop(timeout(finishing, ports).await);
            timeout(LAST_SYNC_TIMEOUT, api.health.give_up_leases()).await
        };
        tokio::select! {
            _ = leave => {}
            () = self.signals.next() => {}
        }
        Ok(())
    }
}

/// Transfers the leases to other nodes.
async fn step_down(health: &Health) {
    if !health.transfer_leases(LEASE_TRANSFER_TIMEOUT).await {
        tracing::warn!("no other node took all the leases, so they will run out");
    }
    sleep(LINGER).await;
}

struct Signals([Signal; 2]);

impl Signals {
    async fn next(&mut self) {
        let [terminate, interrupt] = &mut self.0;
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    }
}

/// Transfers do not need SQL, so the node does not wait for a port that something else holds.
fn listen_for_sql(
    address: SocketAddr,
    config: Config,
    identity: Option<Identity>,
) -> anyhow::Result<()> {
    let listen = move || {
        let listener = bind(address)?.into_std()?;
        crate::packing::unpacked(|| crate::sql::watch(listener, &config, identity.clone()))?;
        anyhow::Ok(())
    };
    match listen() {
        Err(error)
            if error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::AddrInUse) =>
        {
            tracing::warn!(%address, "the SQL port is in use; serving SQL once it is free");
            tokio::spawn(async move {
                while listen().is_err() {
                    sleep(Duration::from_millis(100)).await;
                }
            });
            Ok(())
        }
        result => result,
    }
}

fn bind(address: SocketAddr) -> anyhow::Result<TcpListener> {
    let listen = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        // Thousands of clients may connect at once.
        socket.listen(8192)
    };
    listen().with_context(|| format!("cannot listen on {address}"))
}
