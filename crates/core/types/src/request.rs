//! Everything that can be asked of a node, and what it answers.
//!
//! Clients, gateways and the nodes themselves all use these messages, and the same router.

use std::{sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{
    ArchiveFault, Attempt, CallId, ClusterFormat, Committed, Contents, Decision, Denial,
    DirectoryRequest, Fence, Fenced, Follow, Followed, Head, History, Interval, Key, NodeId,
    NodeStatus, Obstacle, Op, Overload, Position, RangeStatus, RankedOp, Record, Refusal, Report,
    ReportResponse, Reshape, Restore, Route, Row, Span, Timestamp, Transaction, Value, Version,
    Vote, is_collected, is_index, limits::ITEM_BYTES, testhooks::reached,
};

/// A request, numbered by its sender.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Call {
    /// Comes back in the [`Reply`].
    pub id: CallId,
    /// What is asked.
    pub request: Request,
    /// Whether the receiver is to relay the call.
    pub forward: Forward,
    /// How long ago the first copy of the request was sent. A commit's place in a row's queue goes by that.
    pub waited_millis: u16,
}

/// Whether the receiver of a [`Call`] is to relay it to the leaseholder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Forward {
    /// The receiver serves the call, or redirects the caller.
    No,
    /// The receiver relays the call, and tries this node if it knows of no leader.
    Try(NodeId),
    /// The receiver relays the call. The caller has no guess at the leader.
    Anywhere,
    /// The receiver relays the call to this node, which the caller cannot reach.
    To(NodeId),
}

impl Call {
    /// A call for the node that it is sent to.
    pub fn new(id: CallId, request: Request) -> Self {
        Self { id, request, forward: Forward::No, waited_millis: 0 }
    }
}

/// The answer to a [`Call`]. Replies come in any order, and a node that fails may send none.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reply {
    /// The call's id.
    pub id: CallId,
    /// The answer.
    pub result: Result<Response, Rejection>,
}

impl Reply {
    /// A reply that has [read](Self::bytes_read) no more than this is never shed.
    pub const MAX_SMALL_BYTES: usize = 256;

    /// Whether it shows that its sender hears the caller. A node that has stopped hearing anyone
    /// interrupts the calls that it had, and does so only some time later.
    #[inline]
    pub fn is_sign_of_life(&self) -> bool {
        !matches!(self.result, Err(Rejection::Interrupted(_)))
    }

    /// About how many bytes of rows and records it has read. The rest of a reply is small.
    #[inline]
    pub fn bytes_read(&self) -> usize {
        self.result.as_ref().map_or(0, Response::bytes_read)
    }

    /// Load shedding, for a link that has too much to carry: unless the reply is small, a rejection
    /// takes its place. Returns whether the reply was shed, for the caller to count.
    #[must_use]
    pub fn shed(&mut self, reason: Overload) -> bool {
        if self.bytes_read() <= Self::MAX_SMALL_BYTES {
            return false;
        }
        reached("reply shed");
        self.result = Err(match self.result {
            // This call may be the commit that made the record, so the caller cannot be told that
            // nothing happened.
            Ok(Response::Record(_)) => Rejection::Interrupted(Vec::new()),
            _ => Rejection::Overloaded(reason),
        });
        true
    }
}

impl Response {
    /// The same answer, for a request of which another copy may yet commit. A conflict or a stop speaks only
    /// for the copy that met it.
    pub fn with_lost_copy(self) -> Self {
        match self {
            Self::Stopped { at, .. } => Self::Stopped { at, has_lost_copy: true },
            Self::Conflict => Self::Stopped { at: None, has_lost_copy: true },
            other => other,
        }
    }

    /// See [`Reply::bytes_read`].
    #[inline]
    pub fn bytes_read(&self) -> usize {
        match self {
            Self::Record(Some(record)) => record.memo.len(),
            Self::Row { head, .. } => head.row.as_ref().map_or(0, Row::bytes),
            Self::History { versions, .. } => Version::bytes_of_page(versions),
            Self::Scanned { result, .. } => result.bytes(),
            Self::Followed(push) => push.bytes(),
            _ => 0,
        }
    }
}

impl Version {
    /// About how much room a page of versions takes.
    pub fn bytes_of_page(versions: &[Self]) -> usize {
        versions.iter().map(|version| ITEM_BYTES + version.bytes()).sum()
    }
}

impl Scanned {
    /// About how much room its rows and records take.
    pub fn bytes(&self) -> usize {
        let row = |head: &Head| head.row.as_ref().map_or(0, Row::bytes);
        let item = |key: &Key, bytes| ITEM_BYTES + key.len() + bytes;
        match self {
            Self::Rows(all) => all.iter().map(|(key, it)| item(key, row(it))).sum(),
            Self::Versions(all) => all.iter().map(|(key, it)| item(key, it.bytes())).sum(),
            Self::Records(all) => all.iter().map(|(key, it)| item(key, it.memo.len())).sum(),
            Self::Commits(all) => all.iter().map(Committed::bytes).sum(),
            Self::Subtotals(page) => page.bytes(),
            Self::Files(encoded) => encoded.len(),
            Self::History(_, encoded) => encoded.len(),
            Self::Digest(lanes) => size_of_val(&lanes[..]),
            Self::Periods(ends) => size_of_val(&ends[..]),
            Self::Sums(_) | Self::Checksum(_) | Self::LastChange(_) => 0,
        }
    }
}

/// Which moment a read is of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum When {
    /// A strong read, at a timestamp that the leaseholder picks, above every commit acknowledged so
    /// far.
    Now,
    /// A historical read at this timestamp. Any replica answers if its safe time has reached the
    /// timestamp (a follower read).
    At(Timestamp),
    /// A read with bounded staleness: at the replica's safe time if that is at most this old, and
    /// otherwise as [`When::Now`].
    Within(Duration),
}

/// What can be asked. Every request is idempotent, and so safe to send again.
///
/// Each kind has one sort of sender, and one part of a node that handles it. Clients may send the
/// kinds that are "from a client" or "from anyone", as far as their tokens and their schemas allow.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Request {
    /// From a client, to the range that holds the data.
    Data(DataRequest),
    /// From a client, about a range itself.
    Range(RangeRequest),
    /// From a client, to the directory leader.
    Directory(Box<DirectoryRequest>),
    /// From anyone. Answered at once, with `Done`, by whichever node gets it.
    Ping,

    /// From one range's leaseholder to another's.
    Protocol(ProtocolRequest),
    /// From a node, to change the range at this position.
    Reshape { position: Position, change: Box<Reshape> },
    /// From a node, to the directory leader. Answered with `ReportResponse`.
    Report(Box<Report>),

    /// From anyone. Answered at once, with `Name`, by whichever node gets it.
    Name,
    /// From a leaseholder to each voter: an encoded description of a file of the archive, which
    /// the voter is to read whole from its own store. Answered with `Published`.
    VerifyFile(Arc<[u8]>),
    /// From a client: a read that a range serves although it is
    /// [unverified](crate::Descriptor::is_unverified), and so may have parts of torn transactions, or
    /// although its [`Fence`] is sealed.
    Salvage(Box<DataRequest>),
    /// From a consumer of the change feed, to a node with leases. Answered with `Followed`.
    Follow(Box<Follow>),
}

/// A read or a write of rows and records.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum DataRequest {
    /// Runs a transaction unless its id has a record. Answered with `Record`, the old or the new,
    /// or with `Conflict`.
    Commit(Arc<Transaction>),
    /// Looks up a transaction's id, after any attempt under way has ended. Answered with `Record`.
    Find(Key),
    /// A *lone write*: one put or delete whose condition makes it safe to repeat, as when an
    /// account is opened. Unlike a commit, it leaves no record. Answered with `Written`. If a
    /// repeated write is refused, its own first copy may be the reason.
    Write(Box<Op>),
    /// Reads one row. Answered with `Row`.
    Read { key: Key, when: When },
    /// Reads up to `limit` of a row's versions, newest first. Answered with `History`.
    History { key: Key, when: When, limit: u32 },
    /// Goes over as much of `span` as one range holds. Any replica answers, with `Scanned`, once
    /// its safe time has reached `at`, which takes a few tenths of a second from the present.
    Scan { span: Box<Span>, at: Timestamp, kind: ScanKind },
    /// As `History` at `at`, but only the versions above `after`. Older ones may be in the archive.
    HistoryAfter { key: Key, at: Timestamp, after: Timestamp, limit: u32 },
}

/// A request to the leaseholder of the range at a position.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RangeRequest {
    /// Asks about the range. Answered with `Ranges`.
    Describe(Position),
    /// Reads the leaseholder's clock. Answered with `Clock`.
    Clock(Position),
    /// A step of a restore.
    Restore(Arc<Restore>),
    /// Asks when the books began, and which history they have. Answered with `Beginning`, by any node
    /// that knows that for good, and otherwise by the leaseholder.
    Beginning(Position),
    /// The first step of a backup. Answered with `Contents`.
    Backup(Position),
    /// Asks how much of the range's history is in the archive. Answered with `Archived`.
    Archived(Position),
    /// Opens an [unverified](crate::Descriptor::is_unverified) range, and ends its gap at this
    /// timestamp. Answered with `Routes`, once the range is open.
    Resume(Position, Timestamp),
    /// Takes the range on to this fence, if that [may follow](Fence::may_follow) its own. With none, it only asks.
    /// Either way, answered with `Fence`, once the range has committed a new entry.
    Fence(Box<Position>, Option<Fence>),
}

/// A step of the commit protocol, between a transaction's coordinator and one of its rows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum ProtocolRequest {
    /// Asks a row to add an intent for one operation of the transaction `id`. Answered with `Vote`.
    Prepare { id: Key, attempt: Attempt, ranked: Arc<RankedOp> },
    /// Asks, for a recovery, whether a row has an attempt's intent. It adds no intent, and keeps
    /// the attempt from adding one later. Answered with `Vote`.
    QueryIntent { key: Key, attempt: Attempt },
    /// Tells a row how an attempt ended. Never answered: a row that misses it sends
    /// `QueryDecision`.
    Resolve { key: Key, attempt: Attempt, decision: Decision },
    /// Asks the coordinator how an attempt ended. Answered with `Decision`, once the attempt has
    /// ended.
    QueryDecision { id: Key, attempt: Attempt },
    /// Asks the coordinator why an attempt was refused, for a claim that must record that. Answered
    /// with `Record`: the attempt's own, less its memo, or none if the attempt aborted.
    QueryRefusal { id: Key, attempt: Attempt },
    /// Asks a row not to revoke its [revocable](Vote::Revocable) vote. Answered with `Vote`.
    Pin { key: Key, attempt: Attempt },
    /// As `Pin`, for the one vote that a durably staged attempt still lacks. If the row has the intent, the
    /// attempt has thereby committed at `at`. So from now on only the row's answer can abort it.
    Confirm { key: Key, attempt: Attempt, at: Timestamp },
}

// A request is moved several times on its way.
const _: () = assert!(size_of::<Request>() <= 72);

impl Request {
    /// The key and moment that decide which range the request goes to.
    #[inline]
    pub fn target(&self) -> (&[u8], Timestamp) {
        let position = match self {
            Self::Data(request) => return request.target(),
            Self::Salvage(request) => return request.target(),
            Self::Protocol(request) => return (request.key(), Timestamp::MAX),
            Self::Directory(_)
            | Self::Report(_)
            | Self::Ping
            | Self::Name
            | Self::VerifyFile(_) => {
                return (&[], Timestamp::MAX);
            }
            Self::Range(request) => request.position(),
            Self::Reshape { position, .. } => position,
            Self::Follow(follow) => &follow.position,
        };
        (&position.key, position.at)
    }

    /// Whether a lost answer leaves the sender unsure that nothing changed.
    #[inline]
    pub fn may_write(&self) -> bool {
        match self {
            Self::Data(it) => it.is_write(),
            Self::Salvage(it) => it.is_write(),
            Self::Range(it) => matches!(
                it,
                RangeRequest::Restore(_)
                    | RangeRequest::Resume(..)
                    | RangeRequest::Fence(_, Some(_))
            ),
            Self::Directory(it) => matches!(**it, DirectoryRequest::Order(..)),
            Self::Protocol(it) => matches!(it, ProtocolRequest::Prepare { .. }),
            Self::Reshape { .. } => true,
            Self::Follow(_) => false,
            Self::Ping | Self::Name | Self::Report(_) | Self::VerifyFile(_) => false,
        }
    }

    /// Whether it tells how an attempt ended. That is the one request which has no answer.
    pub fn is_decision(&self) -> bool {
        matches!(self, Self::Protocol(request) if request.is_decision())
    }

    /// Whether it asks a range to describe itself, which is how routes and leaders are found.
    pub fn is_describe(&self) -> bool {
        matches!(self, Self::Range(RangeRequest::Describe(_)))
    }
}

impl From<DataRequest> for Request {
    fn from(request: DataRequest) -> Self {
        Self::Data(request)
    }
}

impl From<RangeRequest> for Request {
    fn from(request: RangeRequest) -> Self {
        Self::Range(request)
    }
}

impl From<ProtocolRequest> for Request {
    fn from(request: ProtocolRequest) -> Self {
        Self::Protocol(request)
    }
}

impl DataRequest {
    #[inline]
    fn target(&self) -> (&[u8], Timestamp) {
        match self {
            Self::Commit(transaction) => (&transaction.id, Timestamp::MAX),
            Self::Find(id) => (id, Timestamp::MAX),
            Self::Write(op) => (&op.key, Timestamp::MAX),
            Self::Read { key, when } | Self::History { key, when, .. } => {
                (key, if let When::At(at) = when { *at } else { Timestamp::MAX })
            }
            Self::HistoryAfter { key, at, .. } => (key, *at),
            Self::Scan { span, .. } => (&span.start.key, span.start.at),
        }
    }

    /// Whether it may change anything.
    #[inline]
    pub fn is_write(&self) -> bool {
        matches!(self, Self::Commit(_) | Self::Write(_))
    }

    /// Which moment it reads. Unless that is [`When::Now`], a replica without the lease may be able
    /// to answer.
    pub fn when(&self) -> When {
        match *self {
            Self::Commit(_) | Self::Find(_) | Self::Write(_) => When::Now,
            Self::Read { when, .. } | Self::History { when, .. } => when,
            Self::Scan { at, .. } | Self::HistoryAfter { at, .. } => When::At(at),
        }
    }

    /// Whether it is a scan that waits for the safe time. A transaction's scans cannot wait that
    /// long, nor can look-ups in an index, so above the safe time the leaseholder serves them.
    pub fn awaits_safe_time(&self) -> bool {
        let Self::Scan { span, kind, .. } = self else { return false };
        match kind {
            ScanKind::Rows(_) => !is_collected(&span.start.key) && !is_index(&span.start.key),
            ScanKind::LastChange(_) => !is_collected(&span.start.key),
            _ => true,
        }
    }

    /// Whether it is a scan that should wait for the safe time at the leader, where that comes a
    /// heartbeat sooner than at a follower. The change feed's catch-up scans are.
    pub fn prefers_leader(&self) -> bool {
        matches!(self, Self::Scan { kind: ScanKind::Commits(_), .. })
    }

    /// The timestamp that it names, if any: that of a read, or of the reads that a commit rests on.
    pub fn moment(&self) -> Option<Timestamp> {
        match (self, self.when()) {
            (Self::Commit(transaction), _) => transaction.snapshot(),
            (_, When::At(at)) => Some(at),
            _ => None,
        }
    }
}

impl RangeRequest {
    /// Which range it is for.
    pub fn position(&self) -> &Position {
        match self {
            Self::Describe(position)
            | Self::Clock(position)
            | Self::Beginning(position)
            | Self::Archived(position)
            | Self::Resume(position, _)
            | Self::Backup(position) => position,
            Self::Fence(position, _) => position,
            Self::Restore(step) => step.position(),
        }
    }
}

impl ProtocolRequest {
    /// See [`Request::is_decision`].
    pub fn is_decision(&self) -> bool {
        matches!(self, Self::Resolve { .. })
    }

    fn key(&self) -> &Key {
        match self {
            Self::Prepare { ranked, .. } => &ranked.op.key,
            Self::QueryIntent { key, .. }
            | Self::Resolve { key, .. }
            | Self::Pin { key, .. }
            | Self::Confirm { key, .. } => key,
            Self::QueryDecision { id, .. } | Self::QueryRefusal { id, .. } => id,
        }
    }
}

/// What a scan computes, next to the data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ScanKind {
    /// Counts rows and sums their counters, grouped by value.
    Sum,
    /// Returns up to this many rows.
    Rows(u32),
    /// Hashes every version and record up to the timestamp, to compare replicas.
    Checksum,
    /// Finds when a row was last written or deleted, on behalf of an attempt that wants to commit
    /// at the scan's timestamp. It does not wait for that attempt's own intents.
    LastChange(Attempt),
    /// Returns the versions written after this timestamp, and up to the scan's.
    Versions(Timestamp),
    /// The same for records.
    Records(Timestamp),
    /// The same for whatever is [`Committed`].
    Commits(Timestamp),
    /// Describes the archive's files that the log has named, and that end after this
    /// timestamp. It includes all that were named before the scan's timestamp.
    Files(Timestamp),
    /// What the versions and records after this timestamp add to a `Checksum`, in a span whose
    /// whole history is kept.
    ChecksumAfter(Timestamp),
    /// A hash of the `Commits` after this timestamp. An engine answers with those, and a server hashes them.
    Digest(Timestamp),
    /// What `Versions` and `Records` return together, but packed, in a span whose whole history is kept.
    History(Timestamp),
    /// Sums the counters of the rows whose keys share a [number](crate::Subtotal), for each number. It leaves out a row whose
    /// key goes on with four bytes that are above these.
    Subtotals(u32),
}

/// The result of a scan, one variant per [`ScanKind`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Scanned {
    /// In order of value.
    Sums(Vec<Sum>),
    /// In order of key; only rows that existed at the timestamp.
    Rows(Vec<(Key, Head)>),
    /// The same on every replica.
    Checksum(u64),
    /// Nothing changed after this. Zero if nothing ever did.
    LastChange(Timestamp),
    /// In order of position.
    Versions(Vec<(Key, Version)>),
    /// In order of key.
    Records(Vec<(Key, Record)>),
    /// In no particular order.
    Commits(Vec<Committed>),
    /// An encoded list of the engine's descriptions, in no particular order.
    Files(Vec<u8>),
    /// In place of a checksum or a list: the scan's span of time lies in too many of the archive's
    /// files. Cut it after each of these rising timestamps, and ask again for each period, as far as
    /// this answer reaches. A [`Scan`](crate::Scan) does that.
    Periods(Vec<Timestamp>),
    /// The lanes of a multiset hash. Those of disjoint scans add up.
    Digest(Vec<u16>),
    /// So many versions and records, in order of position, encoded as a log entry's changes are.
    History(u32, Value),
    /// In order of key.
    Subtotals(crate::Subtotals),
}

/// The rows that share one value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sum {
    /// The value.
    pub value: Value,
    /// How many rows have it.
    pub rows: u64,
    /// The sum of their counters.
    pub total: i128,
}

/// What a node answers. Each [`Request`] says which it gets.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Response {
    /// A transaction's record. Only `Find` and `QueryRefusal` can get `None`.
    Record(Option<Record>),
    /// A lone write was done, or refused, at this timestamp.
    Written { timestamp: Timestamp, refusal: Option<Refusal> },
    /// A row as of `at`.
    Row { at: Timestamp, head: Head },
    /// A row's versions as of `at`. If there may be older ones, ask again at `next`.
    History { at: Timestamp, versions: Vec<Version>, next: Option<Timestamp> },
    /// A scan's result. If it stopped short of the span's end, ask again from `next`.
    Scanned { result: Scanned, next: Option<Box<Position>> },
    /// A clock reading.
    Clock(Interval),
    /// Routes, in key order.
    Routes(Vec<Route>),
    /// Ranges, in key order.
    Ranges(Vec<RangeStatus>),
    /// Nodes, in order of id.
    Nodes(Vec<NodeStatus>),
    /// The answer to a report.
    ReportResponse(Box<ReportResponse>),
    /// A row's vote.
    Vote(Vote),
    /// How an attempt ended.
    Decision(Decision),
    /// Nothing to tell.
    Done,
    /// What a transaction read has changed, so no copy of the transaction will ever have an effect.
    /// Its id is still free.
    Conflict,
    /// What a range holds, and where it ends.
    Contents { contents: Contents, end: Box<Position> },
    /// How many of a restore's items the range took.
    Loaded(usize),
    /// The cluster's name.
    Name(String),
    /// The history of the books.
    Beginning(Box<History>),
    /// The range has logged that it will never absorb that merge data.
    MergeRefused,
    /// All of a range's history through this timestamp is published, and where the range ends.
    Archived { through: Timestamp, end: Box<Position> },
    /// Whether the node's store has the file, whole. If not, the file is not staged there either.
    Published(bool),
    /// This id, which a transaction claims, has another's record. So no copy of the transaction will
    /// ever have an effect, and its other ids are still free.
    IdTaken(Key),
    /// A push of the change feed.
    Followed(Box<Followed>),
    /// This very [sequence](crate::Turn) has just committed, at this timestamp.
    Sequenced(Timestamp),
    /// This copy of a sequence left nothing: a member would have been refused, or else the sequence's id has
    /// a record. A router adds whether it has lost another copy, which may have committed, or may yet.
    /// If it has, it gives this in place of a [`Self::Conflict`] too.
    Stopped { at: Option<Box<Obstacle>>, has_lost_copy: bool },
    /// The cluster's format.
    Format(ClusterFormat),
    /// A range's fence, the highest timestamp in its log, and where it ends.
    Fence { fence: Option<Fence>, high: Timestamp, end: Box<Position> },
}

/// Why one node did not answer one call. Except for `Interrupted`, the call changed nothing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Rejection {
    /// Ask elsewhere. These are the node's best routes for the position and its neighbours, or
    /// else for the directory. They may be older than the caller's, and there may be none.
    Redirect(Vec<Route>),
    /// The range's lease or bounds changed with the call under way, or the answer was shed. The
    /// call may have taken effect, or may yet.
    Interrupted(Vec<Route>),
    /// This is the right node, but it cannot answer yet: no lease, or a prepare left in doubt.
    Unavailable,
    /// The node's clock is beyond its limit, or disagrees with its own past or with other clocks.
    ClockUncertain,
    /// The node has too much to do.
    Overloaded(Overload),
    /// The request can never succeed, for this reason, which may begin `field: `.
    Invalid(String),
    /// The caller's token does not allow it.
    Denied(Denial),
    /// The request names a timestamp more than [`MAX_READ_AHEAD`](crate::limits::MAX_READ_AHEAD)
    /// ahead of every clock that the node knows of.
    TooFarAhead,
    /// The answer lies in the archive, which has failed.
    Archive(ArchiveFault),
    /// Another cluster has taken over the caller's addresses. Only the caller's own transport says this.
    OtherCluster,
    /// Several attempts at this commit aborted rather than wait for rivals. Try again after a pause.
    Contended,
    /// The books have only a part of an export, and clients are shut out until they have all of it.
    Importing,
    /// A final backup has fenced the cluster.
    Fenced(Fenced),
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Action, Expect, wire};

    /// Regrouping or reordering the variants is a new format, and nothing else would say so.
    #[test]
    fn requests_keep_their_numbers_on_the_wire() {
        let (key, position, at) = (Key::default, Position::first, Timestamp::ZERO);
        let (attempt, when, decision) =
            (Attempt { began: at, incarnation: 7 }, When::Now, Decision::Abort);
        let op = || Box::new(Op { key: key(), expect: Expect::Anything, action: Action::Delete });
        let transaction = Transaction {
            id: key(),
            ops: Default::default(),
            memo: Default::default(),
            scanned: None,
        };
        let (data, range, protocol) = (Request::Data, Request::Range, Request::Protocol);
        let span = Span::of_schemas().into();
        let restore = Restore::Advance(position(), Contents::Blank).into();
        let split = Reshape::Split { id: crate::RangeId(1), pinned: false }.into();
        let requests: [(&[u8], _); _] = [
            (&[0, 0], data(DataRequest::Commit(transaction.into()))),
            (&[0, 1], data(DataRequest::Find(key()))),
            (&[0, 2], data(DataRequest::Write(op()))),
            (&[0, 3], data(DataRequest::Read { key: key(), when })),
            (&[0, 4], data(DataRequest::History { key: key(), when, limit: 1 })),
            (&[0, 5], data(DataRequest::Scan { span, at, kind: ScanKind::Sum })),
            (&[1, 0], range(RangeRequest::Describe(position()))),
            (&[1, 1], range(RangeRequest::Clock(position()))),
            (&[1, 2], range(RangeRequest::Restore(restore))),
            (&[2, 2], Request::Directory(DirectoryRequest::Nodes.into())),
            (&[3], Request::Ping),
            (
                &[4, 0],
                protocol(ProtocolRequest::Prepare { id: key(), attempt, ranked: (*op()).into() }),
            ),
            (&[4, 1], protocol(ProtocolRequest::QueryIntent { key: key(), attempt })),
            (&[4, 2], protocol(ProtocolRequest::Resolve { key: key(), attempt, decision })),
            (&[4, 3], protocol(ProtocolRequest::QueryDecision { id: key(), attempt })),
            (&[4, 4], protocol(ProtocolRequest::QueryRefusal { id: key(), attempt })),
            (&[5], Request::Reshape { position: position(), change: split }),
        ];
        for (numbers, request) in requests {
            assert!(wire::encode(&request).starts_with(numbers), "{request:?}");
        }
    }
}
