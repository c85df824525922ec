//! The directory leader: the state machine that the leaseholder of the directory's range runs.

mod answers;
mod changes;
mod format;
mod leavers;
mod operators;
mod rounds;

use std::{collections::BTreeMap, time::Duration};

use tally_types::{
    DirectoryRequest, Duty, Failure, NodeId, Order, OrderId, RangeId, Regions, Rejection, Report,
    ReportResponse, Request, Response, RollCall, Route, Timestamp, Uptime,
};

use self::{format::FormatRow, operators::Operator};
use crate::{
    Policy, RegionLimits,
    absences::Absences,
    change_queue::ChangeQueue,
    done_orders::DoneOrders,
    ids::Ids,
    node_table::{NodeTable, REPORT_TTL},
    orders::Orders,
    placement::{Cause, ChangeKind, Spread},
    range_table::RangeTable,
    round::{News, PlacementRound},
    store::{Fact, Loader, Slot, Store},
    suitability::Verdicts,
};

/// How long the directory's rows are left alone after a request for them has failed.
const BACKOFF: Duration = Duration::from_millis(100);
/// At most this many routes are compared with their rows in one step. All seem changed to a new leader.
const MAX_ROUTES_AT_ONCE: usize = 1024;
/// How often a node that does not report is shown where the directory is.
const GREETING_INTERVAL: Duration = Duration::from_secs(1);

/// Names a request that a [`DirectoryLeader`] has made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Task {
    /// When that directory leader began, so that no successor mistakes the result for its own.
    directory_leader: Uptime,
    purpose: Purpose,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Purpose {
    Load,
    Reserve,
    Save(Slot),
    Reshape(RangeId),
}

/// A change that a range has been asked to make.
#[derive(Debug)]
struct Job {
    kind: ChangeKind,
    /// The range's leaseholder when the change began.
    sender: Option<NodeId>,
    /// The operator's order that asked for the change, or `None` if placement did.
    order: Option<Order>,
}

/// The directory, for as long as one node holds its lease. `C` names a caller.
///
/// Feed it with [`handle`](Self::handle), [`finished`](Self::finished) and [`tick`](Self::tick).
/// After any of them, route its [requests](Self::take_requests) and deliver its
/// [replies](Self::take_replies). Every request must be finished in the end, if only by a failure.
/// Likewise run its [rounds of placement](Self::take_round).
#[derive(Debug)]
pub struct DirectoryLeader<C> {
    policy: Policy,
    regions: Regions,
    began: Uptime,

    range_table: RangeTable,
    node_table: NodeTable,
    verdicts: Verdicts,
    judged_at: Uptime,
    /// The last roll call that was begun. Number zero asks nothing.
    roll_call: RollCall,
    /// The highest timestamp that any node has reported from its logs.
    highest_logged: Timestamp,
    /// The ranges that an operator has placed, and until when placement leaves each alone.
    manual_until: BTreeMap<RangeId, Uptime>,

    loader: Loader,
    store: Store,
    ids: Ids,
    format: FormatRow,
    backoff_until: Uptime,

    /// Queries that cannot be answered yet, and when they were asked.
    queries: Vec<(C, DirectoryRequest, Uptime)>,
    orders: Orders<Operator<C>>,
    done_orders: DoneOrders,
    /// Orders that came before those were read.
    early_orders: Vec<(C, Order, Option<OrderId>)>,
    /// Answers to orders, each after the row that it waits for.
    unsaved_answers: Vec<(Slot, C, Response)>,
    jobs: BTreeMap<RangeId, Job>,
    /// The ranges whose last change failed, and until when placement backs off from each.
    backoffs: BTreeMap<RangeId, Uptime>,

    /// Placement's own range table, unless a round has it.
    placed_ranges: Option<RangeTable>,
    /// What that table lacks.
    news: Vec<(Uptime, News)>,
    /// A round that has yet to be taken.
    round: Option<Box<PlacementRound>>,
    queue: ChangeQueue,
    absences: Absences,
    /// See [`View::anchor_zone`](crate::placement::View::anchor_zone).
    anchor_zone: Option<u16>,
    /// As of the last round.
    spread: Spread,
    /// See [`View::is_redealing`](crate::placement::View::is_redealing).
    redealing_until: Uptime,
    planned_at: Uptime,
    /// When placement last had something to do, or a node had news of its leases.
    active_at: Uptime,

    /// When the silent nodes are next greeted.
    greet_at: Uptime,
    review_leavers_at: Uptime,

    requests: Vec<(Task, Request)>,
    replies: Vec<(C, Result<Response, Rejection>)>,
    causes: Vec<Cause>,
}

impl<C: Copy> DirectoryLeader<C> {
    /// A directory leader that knows nothing yet. It starts by reading what its predecessors
    /// stored.
    ///
    /// `tenure` is higher than that of any earlier directory leader. No row was written later than
    /// `written`.
    pub fn new(
        policy: Policy,
        regions: Regions,
        tenure: u64,
        written: Timestamp,
        now: Uptime,
    ) -> Self {
        let mut directory_leader = Self {
            policy,
            regions,
            began: now,
            range_table: RangeTable::default(),
            node_table: NodeTable::default(),
            verdicts: Verdicts::default(),
            judged_at: now,
            roll_call: RollCall { directory_leader: tenure, number: 0 },
            highest_logged: Timestamp::ZERO,
            manual_until: BTreeMap::new(),
            loader: Loader::new(written),
            store: Store::default(),
            ids: Ids::default(),
            format: FormatRow::default(),
            backoff_until: now,
            queries: Vec::new(),
            orders: Orders::new(),
            done_orders: DoneOrders::default(),
            early_orders: Vec::new(),
            unsaved_answers: Vec::new(),
            jobs: BTreeMap::new(),
            backoffs: BTreeMap::new(),
            placed_ranges: Some(RangeTable::default()),
            news: Vec::new(),
            round: None,
            queue: ChangeQueue::default(),
            absences: Absences::new(now),
            anchor_zone: None,
            spread: Spread::Done,
            redealing_until: now,
            planned_at: now,
            active_at: now,
            greet_at: now + REPORT_TTL,
            review_leavers_at: now,
            requests: Vec::new(),
            replies: Vec::new(),
            causes: Vec::new(),
        };
        directory_leader.sync_rows(now);
        directory_leader
    }

    /// Takes a request. It gets exactly one reply, now or later.
    pub fn handle(&mut self, now: Uptime, caller: C, request: DirectoryRequest) {
        match request {
            DirectoryRequest::Order(order, id) => self.take_order(now, caller, order, id),
            query => self.ask(now, caller, query, now),
        }
    }

    /// Takes a node's report, and replies at once. The caller supplies `led_since`, `outside_at` and
    /// `lane` in `report_response`, because the directory leader cannot see the Raft group of its own
    /// range.
    pub fn take_report(
        &mut self,
        now: Uptime,
        caller: C,
        report: Report,
        report_response: ReportResponse,
    ) {
        let result = self
            .process_report(now, report, report_response)
            .map(|report_response| Response::ReportResponse(Box::new(report_response)));
        self.replies.push((caller, result));
    }

    /// Takes the result of one of its requests.
    pub fn finished(&mut self, now: Uptime, task: Task, result: Result<Response, Failure>) {
        if task.directory_leader != self.began {
            return;
        }
        if result.is_err() && !matches!(task.purpose, Purpose::Reshape(_)) {
            self.backoff_until = now + BACKOFF;
        }
        match task.purpose {
            Purpose::Load => {
                for fact in self.loader.finished(result, &mut self.store) {
                    self.restore_fact(now, fact);
                }
                for (caller, order, id) in std::mem::take(&mut self.early_orders) {
                    self.take_order(now, caller, order, id);
                }
            }
            Purpose::Reserve => self.ids.finished(result),
            Purpose::Save(slot) => self.store.finished(slot, result),
            Purpose::Reshape(range) => self.reshaped(now, range, result),
        }
        self.sync_rows(now);
    }

    /// Lets time pass. Call it every 10 ms or so.
    pub fn tick(&mut self, now: Uptime) {
        self.expire(now);
        self.run_orders(now);
        self.review_format(now);
        self.release_saved_answers();
        self.review_leavers(now);
        self.judge_nodes(now);
        self.start_queued(now);
        self.begin_round(now);
        self.sync_rows(now);
        for (caller, query, asked) in std::mem::take(&mut self.queries) {
            self.ask(now, caller, query, asked);
        }
    }

    /// The requests to route.
    pub fn take_requests(&mut self) -> Vec<(Task, Request)> {
        std::mem::take(&mut self.requests)
    }

    /// The cause of each change that those requests ask for.
    pub fn take_causes(&mut self) -> Vec<Cause> {
        std::mem::take(&mut self.causes)
    }

    /// The replies to deliver.
    pub fn take_replies(&mut self) -> Vec<(C, Result<Response, Rejection>)> {
        std::mem::take(&mut self.replies)
    }

    /// The nodes to tell where the directory is. A node that does not report may be up, and know of no
    /// node that knows that: its seeds may all have restarted with it.
    pub fn take_greetings(&mut self, now: Uptime) -> Vec<NodeId> {
        if now < self.greet_at {
            return Vec::new();
        }
        self.greet_at = now + GREETING_INTERVAL;
        let has_replica = |id| self.range_table.holding(id).replicas > 0;
        let silent = self.node_table.iter().filter(|(_, node)| node.health(now).is_none());
        let needed = silent.filter(|(id, node)| node.duty == Duty::Serve || has_replica(*id));
        needed.map(|(id, _)| id).collect()
    }

    /// Ends the directory leader, and returns the callers whose reply has not been taken. Their
    /// orders may yet take effect.
    pub fn take_callers(self) -> Vec<C> {
        let asking = self.queries.into_iter().map(|(caller, ..)| caller);
        let answered = self.replies.into_iter().map(|(caller, _)| caller);
        let unsaved = self.unsaved_answers.into_iter().map(|(_, caller, _)| caller);
        let ordering = self.orders.into_callers().map(|operator| operator.caller);
        let early = self.early_orders.into_iter().map(|(caller, ..)| caller);
        asking.chain(answered).chain(early).chain(unsaved).chain(ordering).collect()
    }

    /// Whether the stored rows are read, and every node has reported or had time to.
    fn is_informed(&self, now: Uptime) -> bool {
        let has_heard_all = || self.range_table.len() > 0 && self.node_table.has_heard_all();
        self.loader.is_done() && (now >= self.began + self.policy.warm_up || has_heard_all())
    }

    fn region_limits(&self, now: Uptime) -> RegionLimits {
        RegionLimits::new(&self.regions, &self.node_table, now)
    }

    /// Takes a fact that a predecessor stored. Reports that came in meanwhile are newer.
    fn restore_fact(&mut self, now: Uptime, fact: Fact) {
        match fact {
            Fact::Duty(node, duty, orders) => self.node_table.assign(node, duty, orders),
            Fact::Left(node, orders) => {
                self.node_table.assign(node, Duty::Decommission, orders);
                self.node_table.set_has_left(node, true);
            }
            // Uptimes mean nothing on another node, so the period starts over.
            Fact::ManualPlacement(range) => self.mark_manual(now, range),
            Fact::AnchorZone(zone) => self.anchor_zone = Some(zone),
            Fact::DoneOrder(done) => self.done_orders.restore(done),
            Fact::Distance(a, b, _) => self.store.remove(Slot::Distance(a, b)),
            Fact::Regions { .. } => self.store.remove(Slot::Regions),
            Fact::Format(format) => self.format.wanted = Some(format),
            Fact::Lost(node) => self.absences.restore_lost(node),
            Fact::Outage(zone, length) => self.absences.restore_outage(now, zone, length),
            Fact::Member(member) => {
                if self.node_table.get_or_insert(member.id).member.is_none() {
                    self.node_table.describe(&member);
                }
            }
            Fact::Route(descriptor) => {
                let id = descriptor.id;
                self.learn(now, Route { descriptor: descriptor.into(), term: 0, leader: None });
                if self.range_table.get(id).is_none() {
                    self.store.remove(Slot::Route(id));
                }
            }
        }
    }

    /// Keeps placement away from a range that an operator has placed, for [`Policy::hold`].
    fn mark_manual(&mut self, now: Uptime, range: RangeId) {
        self.manual_until.insert(range, now + self.policy.hold);
        self.store.put(Fact::ManualPlacement(range));
    }

    fn expire(&mut self, now: Uptime) {
        for (range, _) in self.manual_until.extract_if(.., |_, until| now >= *until) {
            self.store.remove(Slot::ManualPlacement(range));
        }
        self.backoffs.retain(|_, until| now < *until);
    }

    /// Reads the rows if that is still to do, and otherwise writes those that have changed.
    fn sync_rows(&mut self, now: Uptime) {
        if self.loader.is_done() {
            for member in self.node_table.take_changed() {
                self.store.put(Fact::Member(member));
            }
            for id in self.range_table.take_changed(MAX_ROUTES_AT_ONCE) {
                let Some(descriptor) = self.range_table.get(id).map(|entry| entry.descriptor())
                else {
                    self.store.remove(Slot::Route(id));
                    continue;
                };
                for node in descriptor.members() {
                    self.node_table.get_or_insert(node);
                }
                self.store.put(Fact::Route((**descriptor).clone()));
            }
        }
        if now < self.backoff_until {
            return;
        }
        if let Some(request) = self.loader.poll() {
            self.send(Purpose::Load, request);
        }
        if let Some(read_at) = self.loader.read_at() {
            if let Some(request) = self.ids.poll(read_at) {
                self.send(Purpose::Reserve, request);
            }
            while let Some((slot, request)) = self.store.poll() {
                self.send(Purpose::Save(slot), request);
            }
        }
    }

    fn send(&mut self, purpose: Purpose, request: Request) {
        self.requests.push((Task { directory_leader: self.began, purpose }, request));
    }
}
