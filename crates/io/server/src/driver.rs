//! The node's own thread, which runs its event loop.
//!
//! Each *turn* of the loop takes everything in the inbox, reads the clock, lets the node work, and
//! passes the output to other threads. This thread bounds the node's throughput, so it leaves the
//! encoding of messages to others. It makes system calls only to sleep, to wake other threads, and
//! after a restart to read the log entries that the node has yet to apply.

pub mod archive;
mod audit_pace;
mod copy_guard;
mod tenure_threads;
mod work_queue;
mod workers;

use std::{io, mem, sync::Arc, thread, time::Duration};

use tally_client::Client;
use tally_clock::Clock;
use tally_node::{Arrival, ClientId, Halt, Input, Node, Output};
use tally_storage::{Engine, Error};
use tally_types::{Now, Rejection, Reply, ReplyBatch, Uptime};
use tokio::{runtime::Handle, time::timeout};

use self::{tenure_threads::TenureThreads, workers::Workers};
use crate::{
    Config, advice,
    boot_token::TokenFile,
    data_dir::{DataDir, Seal},
    inbox::{Batch, Inbox},
    peer::Peers,
    process, replaced,
    sessions::Sessions,
    store::{DiskHealth, Store},
    transit::Transit,
};

/// The node sleeps no longer than this, because a sleep does not count the time for which the
/// machine is suspended.
const MAX_SLEEP: Duration = Duration::from_millis(100);

/// By this long after a node has stopped, no leader is left that relies on its promises.
const LEASES_EXPIRE: Duration = Duration::from_secs(3);
/// How long a node whose store is suspect waits to hear that its ranges can spare it.
const SPARE_CHECK_TIMEOUT: Duration = Duration::from_secs(5);

/// See [`timed`].
const SLOW_STEP: Duration = Duration::from_millis(4);

/// A store that is suspect for this reason gets another try first. The volume may have been away.
const UNREADABLE: &str = "a start could not read the store";

fn is_bad_sector(error: &Error) -> bool {
    error.to_string().contains("Input/output error")
}

/// Everything that the node's thread needs.
pub struct Driver {
    pub config: Config,
    pub dir: Arc<DataDir>,
    pub boot_token: Option<TokenFile>,
    pub disk: Arc<DiskHealth>,
    pub clock: Clock,
    pub inbox: Arc<Inbox>,
    pub peers: Arc<Peers>,
    /// For asking the other nodes before this one runs.
    pub gateway: (Client, Handle),
    pub sessions: Arc<Sessions>,
    pub transit: Arc<Transit>,
}

/// A node's settings, with what its copy guard and its boot token say of its store.
pub fn node_config(
    config: &Config,
    dir: &DataDir,
    boot_token: Option<tally_node::BootToken>,
) -> io::Result<tally_node::Config> {
    let (mut node, seal, is_guarded) = (config.node(), dir.seal()?, dir.copy_guard_matches()?);
    // A cluster that never has a second node is wherever its user has copied it.
    node.is_copy = !is_guarded && !config.is_alone;
    node.has_moved = seal.address.is_some_and(|it| it != node.member.peer) && !config.is_alone;
    node.sealed = seal.synced;
    node.format = dir.format();
    node.known_zones = dir.zones().unwrap_or_default().into_iter().collect();
    // The token is not of such a copy. No other copy is saved by it.
    node.boot_token = boot_token.filter(|_| is_guarded || node.is_copy).map(|token| {
        // Only releases whose tokens have generations leave that note, and none goes back to an earlier one.
        let is_before_disk = token.lacks_generation() && dir.were_books_open(&config.cluster);
        // The copies of a cluster that never has a second node may take turns at one path.
        if is_before_disk || config.is_alone { token.as_earliest() } else { token }
    });
    Ok(node)
}

impl Driver {
    /// Opens the store and runs the node, on a new thread.
    pub fn start(self) {
        process::spawn("node", move || match self.recover() {
            Ok((node, store)) => self.run(node, store),
            Err(error @ Error::Corrupt(_)) => {
                tracing::error!(%error, "cannot start");
                let has_peers = self.config.has_other_seeds();
                // The next try may find the store mended, or the other nodes serving.
                if self.give_up_if_spared(&error.to_string()) || has_peers {
                    process::restart()
                }
                process::exit(1)
            }
            Err(error) => {
                tracing::error!(%error, "cannot start");
                if is_bad_sector(&error) {
                    // A mark that cannot be read may be the bad sector.
                    let is_first_failure = matches!(self.dir.suspicion(), Ok(None));
                    if !is_first_failure && self.give_up_if_spared(&error.to_string()) {
                        return self.start();
                    }
                    drop(self.dir.mark_suspect(UNREADABLE));
                }
                process::exit(1);
            }
        });
    }

    /// Sets the store aside if every range is served without this node, or would be with an empty one in
    /// its place. Others then have all that was ever committed. Returns whether it has.
    fn give_up_if_spared(&self, reason: &str) -> bool {
        // A lease that this node helped to grant shows nothing: a majority may have stopped with it.
        thread::sleep(LEASES_EXPIRE);
        let (gateway, runtime) = &self.gateway;
        let ask = async {
            let (ranges, nodes) = tokio::try_join!(gateway.ranges(), gateway.nodes()).ok()?;
            // Damaged replicas serve what they can read, and this store may have the rest.
            let is_sound = nodes.iter().flat_map(|it| &it.health).all(|it| it.damaged.is_none());
            Some(is_sound && ranges.iter().all(|it| it.fresh))
        };
        let answer = runtime.block_on(async { timeout(SPARE_CHECK_TIMEOUT, ask).await });
        let is_served = answer == Ok(Some(true));
        let me = self.config.member().id;
        if !is_served && !tally_node::may_stand_in(me, &runtime.block_on(self.peers.census())) {
            tracing::error!(
                "keeping a damaged store, since its ranges may not be able to spare it. See \"A store \
                 that cannot be opened\" in the runbook"
            );
            return false;
        }
        self.dir.set_aside(reason).and_then(|()| self.dir.clear_suspicion()).is_ok()
    }

    fn recover(&self) -> tally_storage::Result<(Node, Arc<Store>)> {
        let io_error = |error: io::Error| Error::Io(error.to_string());
        if let Some(objection) = self.dir.objection().map_err(io_error)? {
            return Err(Error::Corrupt(objection));
        }
        let suspicion = self.dir.suspicion().map_err(io_error)?;
        if let Some(reason) = suspicion.filter(|reason| reason != UNREADABLE) {
            self.give_up_if_spared(&reason);
        }
        self.dir.sync_if_copied().map_err(io_error)?;
        let token = self.boot_token.as_ref().map_or(Ok(None), TokenFile::read).map_err(io_error)?;
        let config = node_config(&self.config, &self.dir, token).map_err(io_error)?;
        let is_copy = config.is_copy;
        if !is_copy && config.boot_token.is_none() && config.sealed > 0 {
            tracing::info!("there is no boot token, so each range must admit the store again");
        }
        if is_copy {
            tracing::warn!("the data directory is new or a copy; peers will bring it up to date");
        }
        let store = Arc::new(Store::open(self.dir.clone(), &self.config, self.disk.clone())?);
        let node = Node::start(config, store.clone(), store.engine(), self.await_clock())?;
        if let Some(loss) = node.loss().filter(|_| !is_copy) {
            tracing::warn!("{loss}; peers will bring the store up to date");
        }
        if let Some(file) = &self.boot_token {
            file.write(node.boot_token()).map_err(io_error)?;
        }
        self.dir.clear_suspicion().map_err(io_error)?;
        store.enter_service();
        Ok((node, store))
    }

    fn address(&self) -> String {
        self.config.member().peer
    }

    /// Rejects every call until the time servers have answered.
    fn await_clock(&self) -> Now {
        let mut batch = Batch::default();
        loop {
            let now = self.clock.wait(MAX_SLEEP);
            if now.interval.is_some() {
                return now;
            }
            self.inbox.take(&mut batch, Duration::ZERO);
            batch.status_requests.clear();
            let refuse = |id| Reply { id, result: Err(Rejection::ClockUncertain) };
            for input in mem::take(&mut batch.inputs) {
                match input {
                    Input::Calls(Arrival { client, calls, .. }) => {
                        let replies = Vec::from_iter(calls.iter().map(|call| refuse(call.id)));
                        self.deliver(vec![(client, replies.into())], 0, &mut batch);
                    }
                    Input::Drain => self.inbox.post(input),
                    _ => {}
                }
            }
        }
    }

    /// Has one task pass a turn's replies to their sessions, however many clients they are for. New
    /// calls wait while such tasks are behind, and the engine waits while they have too many `bytes`.
    fn deliver(&self, replies: Vec<(ClientId, ReplyBatch)>, bytes: usize, batch: &mut Batch) {
        let held = (self.transit.charge(bytes), batch.call_permits.take());
        let (sessions, (_, any_runtime)) = (self.sessions.clone(), &self.gateway);
        batch.callers_runtime.as_ref().unwrap_or(any_runtime).spawn(async move {
            sessions.deliver(replies);
            drop(held);
        });
    }

    /// Reads the clock. The node hears of a step before it can use a reading from after that step.
    fn read_clock(&self, node: &mut Node, steps_reported: &mut u64) -> Now {
        let (now, steps) = self.clock.read();
        if mem::replace(steps_reported, steps) != steps {
            node.handle(now, Input::ClockStepped);
        }
        now
    }

    /// Does what a node that has halted asks for.
    fn halt(&self, halt: Halt) -> ! {
        let noted = self.dir.break_copy_guard();
        let Some(reason) = advice::on_restart(halt) else { replaced::exit_for_good(&self.dir) };
        if let Err(error) = noted {
            tracing::error!(%error, "stopping: {reason}");
            process::exit(1);
        }
        tracing::warn!("restarting: {reason}");
        process::restart()
    }

    fn run(mut self, mut node: Node, store: Arc<Store>) {
        if node.cluster().is_some_and(|id| !id.fits(&self.config.cluster)) {
            tracing::error!(
                "stopping: the folder `store` is another cluster's than its data directory"
            );
            process::exit(1);
        }
        // A node can be its own only seed, and have peers all the same.
        if self.config.regions.is_none() && !node.is_alone() {
            tracing::error!("stopping: {}", advice::NO_REGIONS);
            process::exit(1);
        }
        if let Some(cluster) = node.cluster().filter(|_| node.is_alone()) {
            // The store may be an old volume, of a cluster that grew in an earlier release.
            if self.config.has_other_seeds() {
                tracing::error!("stopping: `seeds` names other nodes, but {}", advice::NEVER_GROWS);
                process::exit(1);
            }
            if self.config.regions.as_ref().is_some_and(|it| it.0.commit_in_two()) {
                tracing::error!(
                    "stopping: `regions` asks for commits in two regions, but {}",
                    advice::NEVER_GROWS
                );
                process::exit(1);
            }
            if !self.peers.stay_alone(cluster, self.dir.clone()) {
                process::exit(1);
            }
        }
        let seal = Seal { synced: node.synced_count(), address: Some(self.address()) };
        let seal = copy_guard::keep_renewing(&self.dir, seal);
        self.peers.join(node.cluster());
        crate::room::keep_reserve(&self.config, self.inbox.clone());
        tracing::info!("recovered");
        let (cores, records) = (self.config.member().cores.into(), store.engine().record_filter());
        node.set_executor(Box::new(TenureThreads::new(cores, records, &self.inbox)));
        let transit = self.transit.clone();
        let (inbox, boot_token) = (self.inbox.clone(), self.boot_token.take());
        let workers = Workers::start(store, boot_token, inbox, transit.clone(), &self.config);
        let mut _paced;
        let mut batch = Batch::default();
        let mut sleep = Duration::ZERO;
        let mut offset_noted_at = Uptime::ZERO;
        let (mut steps_reported, mut quarantined) = (0, false);
        loop {
            self.inbox.take(&mut batch, sleep);
            // Only a reading taken after an input arrived can stamp it in real-time order.
            let now = self.read_clock(&mut node, &mut steps_reported);
            let began = now.uptime;
            if began - offset_noted_at > MAX_SLEEP {
                offset_noted_at = began;
                node.note_clock_offset(tally_clock::offset(now).unwrap_or(0));
            }
            let inputs = self.inbox.take_session_changes().chain(batch.inputs.drain(..));
            timed("inputs", || inputs.for_each(|input| node.handle(now, input)));
            if let Some(log) = timed("poll for the log", || node.poll_log()) {
                workers.write(log, node.boot_token());
            }
            let now = self.read_clock(&mut node, &mut steps_reported);
            let Output {
                frames,
                replies,
                reply_bytes,
                paced_bytes,
                log,
                fetches,
                engine,
                queries,
                placement,
                members,
                denylist,
                plan,
                overloads,
                wake_at,
                gather_until,
            } = timed("poll", || node.poll(now));
            if let Some(halt) = node.halt() {
                self.halt(halt);
            }
            seal.lock().synced = node.synced_count();
            self.peers.join(node.cluster());
            crate::overloads::add(overloads);
            let was_quarantined = mem::replace(&mut quarantined, node.is_clock_quarantined());
            match (was_quarantined, quarantined) {
                (false, true) => {
                    tracing::warn!("the clock is quarantined until peers agree with it")
                }
                (true, false) => tracing::info!("the clock is out of quarantine"),
                _ => {}
            }
            if let Some(members) = members {
                self.peers.list(members);
            }
            if let Some(denylist) = denylist {
                self.peers.refuse(denylist);
            }
            if let Some(plan) = plan {
                self.inbox.set_plan(plan);
            }
            if !frames.is_empty() {
                self.peers.send(frames);
            }
            // Frames went first, since they have to reach the other nodes before the next time slot.
            if let Some(log) = log {
                workers.write(log, node.boot_token());
            }
            workers.submit(fetches, engine, queries);
            if let Some(round) = placement {
                workers.place(round);
            }
            if !replies.is_empty() || batch.call_permits.is_some() {
                self.deliver(replies, reply_bytes, &mut batch);
            }
            // What is left of the engine's answers is now in replies.
            _paced = transit.charge(paced_bytes);
            batch.in_transit.clear();
            if !batch.status_requests.is_empty() {
                let status = node.status(now);
                for request in batch.status_requests.drain(..) {
                    let _ = request.send(status.clone());
                }
            }
            let worked = tally_clock::uptime() - began;
            node.note_turn(worked);
            thread::sleep(gather_until - (began + worked));
            sleep = (wake_at - tally_clock::uptime()).min(MAX_SLEEP);
        }
    }
}

/// Runs a step that commits wait for, and logs the step if it was slow. These steps make the tail
/// latency.
fn timed<T>(step: &str, work: impl FnOnce() -> T) -> T {
    let began = tally_clock::uptime();
    let result = work();
    let took = tally_clock::uptime() - began;
    if took > SLOW_STEP {
        tracing::debug!(step, micros = took.as_micros(), "slow");
    }
    result
}
