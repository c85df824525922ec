//! Deals a job's tasks out to the nodes, as the master of a MapReduce does.
//!
//! Tasks wait in one queue for each set of replicas, and go to whichever of those nodes has most room.
//! A node that fails a task gets no more until it has been enlisted again. The command is the worker of
//! last resort: it runs the tasks that no node is left for, and those that nodes keep failing. So only
//! the command's own failures end a job, and a place that no node can reach still works.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    thread,
    time::Duration,
};

use futures::{FutureExt, StreamExt, future::LocalBoxFuture, stream::FuturesUnordered};
use tally_client::Client;
use tally_types::{NodeId, Position, ScanKind, Span, Timestamp, wire};
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

use crate::{
    Error, Progress, Repository, Result, TaskCounts,
    nodes::Nodes,
    repository::OUTAGE_TIMEOUT,
    task::{Answer, Call, Direction, Job, MAX_CALL_BYTES, Task, TimedScan},
    worker::{Worker, in_background},
};

/// A task goes to the command once this many nodes have failed it.
const MAX_FAILURES: u32 = 3;
const ENLIST_TIMEOUT: Duration = Duration::from_secs(5);
/// For a node whose file system hangs. One that has fallen silent loses its connection much sooner.
const TASK_TIMEOUT: Duration = OUTAGE_TIMEOUT.saturating_add(Duration::from_secs(180));
/// Exponential backoff before a node is enlisted again, from the first duration to the second.
const BACKOFF: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(10));
/// How long a job that has failed waits for its other tasks, so that none writes behind its back.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);

/// A task, with the number by which its owner knows it.
pub struct Work {
    pub id: usize,
    pub task: Task,
    /// It is cheapest on the nodes that hold this.
    pub near: Option<Position>,
}

impl Work {
    pub fn new(id: usize, task: Task) -> Self {
        Self { id, near: task.start(), task }
    }
}

/// Who should run the tasks of a queue.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Takers {
    Command,
    Replicas(Vec<NodeId>),
    /// The leaseholder, which spares a load a hop, or else the replicas.
    Leader(NodeId, Vec<NodeId>),
    AnyNode,
}

struct Queued {
    work: Work,
    failures: u32,
}

enum NodeState {
    /// It has yet to answer for the first time. Its tasks wait for it.
    Asked,
    Enlisted {
        slots: usize,
    },
    /// It failed for this reason, and will be asked again.
    Failed(String),
}

struct NodeWorker {
    state: NodeState,
    running: usize,
    backoff: Duration,
}

impl NodeWorker {
    fn is_enlisted(&self) -> bool {
        matches!(self.state, NodeState::Enlisted { .. })
    }
}

/// A task that has ended, in a node or else in the command.
struct Ended {
    queued: Queued,
    node: Option<NodeId>,
    number: u64,
    answer: Result<Answer>,
}

pub struct Scheduler<'a> {
    pub client: &'a Client,
    pub repository: &'a Repository,
    pub progress: &'a dyn Progress,
    pub counts: TaskCounts,
    pub nodes: &'a Nodes,
    job: Job,
    workers: BTreeMap<NodeId, NodeWorker>,
    enlisting: JoinSet<(NodeId, std::result::Result<Answer, String>)>,
    /// How many more tasks the command may run.
    own_room: usize,
    queues: BTreeMap<Takers, VecDeque<Queued>>,
    running: FuturesUnordered<LocalBoxFuture<'a, Ended>>,
    /// The numbers that parts may get: these, and all above the last. A task that fails keeps its number,
    /// since it may yet write.
    free_numbers: BTreeSet<u64>,
}

impl<'a> Scheduler<'a> {
    pub fn new(
        (client, nodes): (&'a Client, &'a Nodes),
        repository: &'a Repository,
        (cluster, direction): (&str, Direction),
        progress: &'a dyn Progress,
    ) -> Self {
        let (place, archive) = (repository.url.clone(), repository.archive.clone());
        let mut scheduler = Self {
            client,
            repository,
            progress,
            counts: TaskCounts::default(),
            nodes,
            job: Job { cluster: cluster.into(), place, archive, direction },
            workers: BTreeMap::new(),
            enlisting: JoinSet::new(),
            own_room: thread::available_parallelism().map_or(1, usize::from).clamp(8, 16),
            queues: BTreeMap::new(),
            running: FuturesUnordered::new(),
            free_numbers: [direction.first_part()].into(),
        };
        for &node in nodes.links.keys() {
            let worker = NodeWorker { state: NodeState::Asked, running: 0, backoff: BACKOFF.0 };
            scheduler.workers.insert(node, worker);
            scheduler.enlist(node, Duration::ZERO);
        }
        scheduler
    }

    /// Scans of these pieces, in one list for each leaseholder and set of replicas.
    pub fn group(&self, pieces: &[Span], at: Timestamp, kind: ScanKind) -> Vec<Vec<TimedScan>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (index, piece) in pieces.iter().enumerate() {
            let route = self.nodes.route(&piece.start);
            let group = route.map(|route| (route.leader, &route.descriptor.voters)).ok_or(index);
            groups.entry(group).or_default().push(TimedScan::new(piece.clone(), at, kind));
        }
        groups.into_values().collect()
    }

    /// Runs tasks until none is left. `take` is given each one's id and answer, and may return more.
    /// After an error the scheduler is of no further use.
    pub async fn run(
        &mut self,
        work: impl IntoIterator<Item = Work>,
        mut take: impl FnMut(usize, Answer) -> Result<Vec<Work>>,
    ) -> Result<()> {
        work.into_iter().for_each(|work| self.queue(Queued { work, failures: 0 }));
        loop {
            self.start_tasks();
            if self.queues.is_empty() && self.running.is_empty() {
                return Ok(());
            }
            tokio::select! {
                Some(Ok((node, answer))) = self.enlisting.join_next() => match answer {
                    Ok(Answer::Slots(slots @ 1..)) => {
                        self.worker(node).state = NodeState::Enlisted { slots };
                    }
                    Ok(_) => self.dismiss(node, Error::UNINTELLIGIBLE.to_string()),
                    Err(why) => self.dismiss(node, why),
                },
                Some(ended) = self.running.next() => if let Err(error) = self.end(ended, &mut take) {
                    let _ = timeout(DRAIN_TIMEOUT, self.running.by_ref().count()).await;
                    return Err(error);
                },
            }
        }
    }

    fn end(
        &mut self,
        Ended { mut queued, node, number, answer }: Ended,
        take: &mut impl FnMut(usize, Answer) -> Result<Vec<Work>>,
    ) -> Result<()> {
        if let Some(node) = node {
            let worker = self.worker(node);
            worker.running -= 1;
            if let Err(error) = answer {
                if worker.is_enlisted() {
                    self.dismiss(node, error.to_string());
                }
                queued.failures += 1;
                self.queue(queued);
                return Ok(());
            }
            worker.backoff = BACKOFF.0;
            self.counts.by_nodes += 1;
        } else {
            self.own_room += 1;
        }
        let answer = answer?;
        if let Answer::Copied(None, _) = answer {
            self.free_numbers.insert(number);
        }
        for work in take(queued.work.id, answer)? {
            self.queue(Queued { work, failures: 0 });
        }
        Ok(())
    }

    fn worker(&mut self, node: NodeId) -> &mut NodeWorker {
        self.workers.get_mut(&node).expect("only known nodes are called")
    }

    fn enlist(&mut self, node: NodeId, after: Duration) {
        let link = Arc::clone(&self.nodes.links[&node]);
        let call = wire::encode(&Call::Enlist(self.job.clone()));
        self.enlisting.spawn(async move {
            sleep(after).await;
            (node, link.call(call, ENLIST_TIMEOUT).await)
        });
    }

    fn dismiss(&mut self, node: NodeId, why: String) {
        let worker = self.worker(node);
        let backoff = worker.backoff;
        (worker.state, worker.backoff) = (NodeState::Failed(why), BACKOFF.1.min(backoff * 2));
        self.enlist(node, backoff);
    }

    fn queue(&mut self, queued: Queued) {
        let is_too_large = wire::size(&(&self.job, &queued.work.task)) > MAX_CALL_BYTES / 2;
        let takers = match queued.work.near.as_ref().and_then(|near| self.nodes.route(near)) {
            _ if queued.failures >= MAX_FAILURES || is_too_large => Takers::Command,
            Some(route) => match (&queued.work.task, route.leader, route.descriptor.voters.clone())
            {
                (Task::Load(..), Some(leader), voters) => Takers::Leader(leader, voters),
                (.., voters) => Takers::Replicas(voters),
            },
            None => Takers::AnyNode,
        };
        let queue = self.queues.entry(takers).or_default();
        if queued.failures > 0 { queue.push_front(queued) } else { queue.push_back(queued) }
    }

    fn start_tasks(&mut self) {
        let mut queues = std::mem::take(&mut self.queues);
        queues.retain(|takers, queue| {
            while !queue.is_empty()
                && let Some(taker) = self.taker(takers)
            {
                self.start(queue.pop_front().expect("it is not empty"), taker);
            }
            !queue.is_empty()
        });
        self.queues = queues;
    }

    /// Who can take a task of this queue now, if anyone: a node, or else the command.
    fn taker(&self, takers: &Takers) -> Option<Option<NodeId>> {
        let nodes: &mut dyn Iterator<Item = _> = match takers {
            Takers::Command => &mut std::iter::empty(),
            Takers::Leader(node, _)
                if self.workers.get(node).is_some_and(NodeWorker::is_enlisted) =>
            {
                &mut self.workers.get_key_value(node).into_iter()
            }
            Takers::Replicas(all) | Takers::Leader(_, all) => {
                &mut all.iter().filter_map(|it| self.workers.get_key_value(it))
            }
            Takers::AnyNode => &mut self.workers.iter(),
        };
        let rooms = nodes.filter_map(|(node, worker)| match worker.state {
            NodeState::Asked => Some((0, *node)),
            NodeState::Enlisted { slots } => Some((slots.saturating_sub(worker.running), *node)),
            NodeState::Failed(_) => None,
        });
        match rooms.max() {
            Some((1.., node)) => Some(Some(node)),
            None if self.own_room > 0 => Some(None),
            _ => None,
        }
    }

    fn start(&mut self, queued: Queued, node: Option<NodeId>) {
        let task = queued.work.task.clone();
        let number = if task.writes_a_part() { self.take_number() } else { 0 };
        let answer = match node {
            Some(node) => self.start_on(node, task, number).boxed_local(),
            None => self.start_here(task, number).boxed_local(),
        };
        let ended = answer.map(move |answer| Ended { queued, node, number, answer });
        self.running.push(ended.boxed_local());
    }

    fn take_number(&mut self) -> u64 {
        let number = self.free_numbers.pop_first().expect("the last is always replaced");
        if self.free_numbers.is_empty() {
            self.free_numbers.insert(number + 1);
        }
        number
    }

    fn start_on(
        &mut self,
        node: NodeId,
        task: Task,
        number: u64,
    ) -> impl Future<Output = Result<Answer>> + use<'a> {
        self.worker(node).running += 1;
        let call = wire::encode(&Call::Run(self.job.clone(), task.into(), number));
        let (link, repository) = (&self.nodes.links[&node], self.repository);
        async move {
            let answer = link.call(call, TASK_TIMEOUT).await.map_err(Error::Refused)?;
            // A part that only its node can read is not in the backup.
            if let Answer::Copied(Some(part), _) = &answer {
                repository.expect_readable(part).await?;
            }
            Ok(answer)
        }
    }

    fn start_here(
        &mut self,
        task: Task,
        number: u64,
    ) -> impl Future<Output = Result<Answer>> + use<> {
        if self.counts.by_command == 0 {
            self.explain_own_work();
        }
        self.counts.by_command += 1;
        self.own_room -= 1;
        let (client, repository) = (self.client.clone(), self.repository.clone());
        let worker = Worker { client, repository, direction: self.job.direction, is_node: false };
        in_background(move || worker.run(task, number))
    }

    fn explain_own_work(&self) {
        for (node, worker) in &self.workers {
            if let NodeState::Failed(why) = &worker.state {
                let note = "some data passes through this command, which is slower";
                return self.progress.note(&format!("{note}. Node {node} cannot help: {why}"));
            }
        }
    }
}
