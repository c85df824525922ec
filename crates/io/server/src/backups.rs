//! The node's part in backups and restores: the `Backups` service, which runs a command's tasks.
//!
//! [`tally_backup::Host`] limits where a task may go, and a [`TaskGateway`] what it may ask of the cluster.

mod marks;
mod places;
mod standby;

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use tally_backup::{Answer, Call, Direction, Host, Job, TASK_BYTES, in_background};
use tally_client::{
    Client, Cluster, Via,
    grpc::proto::{BackupMessage, backups_server},
};
use tally_security::Permission;
use tally_types::{
    DataRequest, Denial, Failure, MAX_BACKUP_LEAD, NodeId, Request, Response, Timestamp, wire,
};
use tokio::{sync::Semaphore, time::sleep};
use tokio_util::sync::CancellationToken;
use tonic::Status;

use self::{marks::Mark, places::Places};
use crate::{
    Config,
    access::{Caller, Stored, TokenTable, rules},
    budget::Budget,
    connections::Connection,
    proto::Problem,
    upgrade::Upgrade,
};

/// How often a node reads the newest backup's moment, in case it was not told.
const REFRESH_INTERVAL: Duration = Duration::from_secs(60);
/// How long a task's request may take. The command then gives the task to another node.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// How long the node's own replica may take over a scan, before others are asked.
const LOCAL_TIMEOUT: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_millis(100);

pub struct Backups {
    me: NodeId,
    host: Arc<Host>,
    gateway: Client,
    /// The memory for tasks, which is some of what clients leave.
    budget: Arc<Budget>,
    slots: usize,
    free_slots: Semaphore,
    /// The timestamp of the newest complete backup, or zero.
    newest: Arc<AtomicU64>,
    /// The age at which the node archives history, if it does, and its memory in bytes.
    archiving: Option<(Duration, u64)>,
    places: Places,
    is_secure: bool,
    upgrade: Arc<Upgrade>,
    stop: CancellationToken,
}

impl Backups {
    /// Tasks end at `stop`. It keeps `newest` current, for the metrics.
    pub fn start(
        config: &Config,
        gateway: Client,
        budget: Arc<Budget>,
        newest: Arc<AtomicU64>,
        upgrade: Arc<Upgrade>,
        stop: CancellationToken,
    ) -> Self {
        tokio::spawn(follow_newest(gateway.clone(), newest.clone()));
        let Config { cluster, backup_places, archive, .. } = config.clone();
        let slots = usize::from(config.member().cores).max(2).min(budget.limit() / TASK_BYTES);
        Self {
            me: NodeId(config.id),
            archiving: archive
                .as_ref()
                .map(|_| (config.archive_after, (config.memory_mib as u64) << 20)),
            places: Places::new(),
            is_secure: config.certs.is_some(),
            host: Host::new(cluster, backup_places, archive).into(),
            gateway,
            budget,
            slots,
            free_slots: Semaphore::new(slots),
            newest,
            upgrade,
            stop,
        }
    }

    async fn answer(&self, call: Call, caller: Caller) -> Result<Answer, Status> {
        let failed = |error: tally_backup::Error| Status::failed_precondition(error.to_string());
        let host = self.host.clone();
        match call {
            Call::Enlist(job) => {
                in_background(async move || host.enlist(&job).await).await.map_err(failed)?;
                Ok(Answer::Slots(self.slots))
            }
            Call::Run(job, task, number) => {
                let _slot = self.free_slots.acquire().await;
                let mut memory = self.budget.charge(0);
                while !memory.try_grow(TASK_BYTES) {
                    sleep(PAUSE).await;
                }
                let client = Client::over(TaskGateway {
                    me: self.me,
                    gateway: self.gateway.with_timeout(REQUEST_TIMEOUT),
                    caller,
                    is_behind: Arc::default(),
                });
                let run = async move || {
                    let _memory = memory;
                    host.run(client, &job, *task, number).await
                };
                in_background(run).await.map_err(failed)
            }
            Call::Saved(backup) => Ok(self.note_saved(backup).await.map(|()| Answer::Done)?),
            Call::Tokens => {
                let table = TokenTable::read(&self.gateway).await.map_err(Problem::from)?;
                Ok(Answer::Tokens(table.encode()))
            }
            Call::Loaded { restore, parts } => {
                let raised = Mark::loaded_parts(restore).raise(&self.gateway, parts).await;
                Ok(Answer::Loaded(raised.map_err(Problem::from)?))
            }
            Call::Archiving => {
                let now = self.gateway.clock().await.map_err(Problem::from)?.earliest;
                let due = |(age, memory)| (tally_node::archive_cutoff(age, now), memory);
                Ok(Answer::Archiving(self.archiving.map(due)))
            }
            Call::Source(told) => {
                let known = standby::source(&self.gateway, told).await;
                Ok(Answer::Source(known.map_err(Problem::from)?))
            }
            Call::Origin(at, told) => {
                let known = standby::origin(&self.gateway, at, told).await;
                Ok(Answer::Origin(known.map_err(Problem::from)?))
            }
            Call::Place { hash, has_backup } => {
                let noted =
                    self.places.is_noted(&self.gateway, hash, has_backup.then_some(&caller));
                Ok(Answer::Place(noted.await?))
            }
            Call::TakeOver(row) => {
                let tokens = standby::take_over(&self.gateway, &caller, &row, self.is_secure).await;
                Ok(Answer::TakenOver(tokens.map_err(Problem::from)?))
            }
        }
    }

    async fn note_saved(&self, backup: Timestamp) -> Result<(), Problem> {
        let (began, now) = (self.gateway.history().await?.began, self.gateway.clock().await?);
        if !(began..=now.latest + MAX_BACKUP_LEAD).contains(&backup) {
            return Err(Problem::invalid("backup", "is no moment of these books"));
        }
        self.newest.fetch_max(backup.0, Relaxed);
        Mark::NEWEST_BACKUP.raise(&self.gateway, backup.0).await?;
        Ok(())
    }
}

async fn follow_newest(gateway: Client, newest: Arc<AtomicU64>) {
    loop {
        let read = Mark::NEWEST_BACKUP.raise(&gateway, 0).await;
        let known = read.map(|backup| newest.fetch_max(backup, Relaxed));
        sleep(if known.is_ok() { REFRESH_INTERVAL } else { Duration::from_secs(1) }).await;
    }
}

#[tonic::async_trait]
impl backups_server::Backups for Backups {
    async fn work(
        &self,
        request: tonic::Request<BackupMessage>,
    ) -> Result<tonic::Response<BackupMessage>, Status> {
        self.upgrade.admit(request.metadata())?;
        let caller = Caller::of(request.extensions());
        let call: Call = wire::decode(&request.get_ref().payload)
            .map_err(|error| Status::invalid_argument(error.to_string()))?;
        if !caller.role.may(permission_for(&call)) {
            return Err(Problem::from(Denial::Forbidden).into());
        }
        let connection = request.extensions().get::<Arc<Connection>>().expect("the port adds it");
        if let Call::Enlist(Job { place, .. }) | Call::Run(Job { place, .. }, ..) = &call
            && connection.begins_task(&caller.name, "uses a place")
        {
            let place = &place[..place.floor_char_boundary(500)];
            tracing::info!(caller = ?caller.name, ?place, "an operator names a place of backups");
        }
        let answer = self.stop.run_until_cancelled(self.answer(call, caller)).await;
        let answer = answer.ok_or_else(|| Status::unavailable("it is stopping"))??;
        Ok(tonic::Response::new(BackupMessage { payload: wire::encode(&answer).into() }))
    }
}

fn permission_for(call: &Call) -> Permission {
    match call {
        Call::Enlist(job) | Call::Run(job, ..) => match job.direction {
            Direction::Backup { .. } => Permission::Audit,
            Direction::Restore(_) => Permission::Administer,
        },
        Call::Saved(_) | Call::Tokens | Call::Place { .. } => Permission::Audit,
        Call::Loaded { .. }
        | Call::Archiving
        | Call::Source(_)
        | Call::TakeOver(_)
        | Call::Origin(..) => Permission::Administer,
    }
}

/// The gateway, for one task. It passes only what the task's caller could ask for as a routing client,
/// and has this node's own replica serve a scan if it can.
#[derive(Clone)]
struct TaskGateway {
    me: NodeId,
    gateway: Client,
    caller: Caller,
    /// Whether a scan has waited in vain for this node.
    is_behind: Arc<AtomicBool>,
}

impl Cluster for TaskGateway {
    async fn call(&self, request: Request, via: Via) -> Result<Response, Failure> {
        if self.caller.confirm().is_err() || !self.caller.role.may(rules::of_request(&request)) {
            return Err(Failure::Denied(Denial::Forbidden));
        }
        tally_ledger::user_keys::admit(&request).map_err(|it| Failure::Invalid(it.to_string()))?;
        let is_scan =
            matches!(request, Request::Data(DataRequest::Scan { .. }) | Request::Salvage(_));
        if is_scan && !self.is_behind.load(Relaxed) {
            let (local, began) = (self.gateway.with_timeout(LOCAL_TIMEOUT), Instant::now());
            if let Ok(page) = local.cluster().call(request.clone(), Via::Node(self.me)).await {
                return Ok(page);
            }
            self.is_behind.store(began.elapsed() >= LOCAL_TIMEOUT / 2, Relaxed);
        }
        self.gateway.cluster().call(request, via).await
    }
}
