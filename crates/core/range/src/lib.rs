//! One replica of one range: Raft consensus, the leader lease, safe time and follower reads.
//!
//! A *range* is a span of the key space, replicated by its own Raft group. A [`Replica`] is one
//! node's member of that group, with the [`RangeState`] that the group's log builds. The Raft
//! leader keeps a lease, and is then the *leaseholder*. Inside the lease it runs a
//! [`Tenure`](tally_txn::Tenure): the transaction layer, for one unbroken spell of serving.
//!
//! The crate does no I/O. A replica is handed its node's [`Host`], and leaves messages and writes
//! there for the node to carry out.
//!
//! # Techniques
//!
//! - **Raft** (Ongaro and Ousterhout, [In Search of an Understandable Consensus Algorithm][raft],
//!   2014), by way of raft-rs, with the pre-vote, learners, joint consensus and leadership transfer
//!   of Ongaro's thesis ([Consensus: Bridging Theory and Practice][thesis], 2014). We do not use
//!   the library's timers, heartbeats or snapshots: a node coalesces the heartbeats of all its
//!   ranges, and streams snapshots itself. See `group.rs`.
//! - **Leader leases** (Gray and Cheriton, [Leases: An Efficient Fault-Tolerant Mechanism for
//!   Distributed File Cache Consistency][leases], 1989), as disjoint intervals of TrueTime (Corbett
//!   et al., [Spanner: Google's Globally-Distributed Database][spanner], 2012). Spanner logs lease
//!   votes, and we keep them only in memory. See `leader/lease.rs` and `promises.rs`.
//! - **Safe time and follower reads**, also from Spanner. CockroachDB calls the safe time a *closed
//!   timestamp*. Ours travels on heartbeats, so an idle range advances it without writing to its
//!   log. See `safe_time.rs` and `replica/follower_reads.rs`.
//! - **Recovery from amnesia** (Michael, Ports, Sharma and Szekeres, [Recovering Shared Objects
//!   Without Stable Storage][amnesia], 2017). Our replicas do have disks, but do not assume that a
//!   disk is current. See `quorum.rs`, `store_table.rs`, `group/trust.rs` and `group/election.rs`.
//!
//! # The way of a call
//!
//! A read first tries [`Replica::safe_read`], which any replica can serve. Every other call comes
//! in at the method for its kind, such as [`Replica::serve_data`]. Those methods check the lease.
//! They pass reads and writes to the tenure, and splits, merges and moves to `leader/admin.rs`.
//!
//! # Leases
//!
//! A lease is a span of timestamps. Ten times a second the leader sends a [`Heartbeat`] that asks
//! for a lease until some timestamp, and a follower that is still in the leader's term *promises*
//! that lease. The lease ends at the highest timestamp that a quorum has promised. Followers also
//! tell a new leader what they promised in earlier terms, and the new leader waits until that time
//! has certainly passed. So two leases never overlap, and a process may pause anywhere without
//! giving a wrong answer.
//!
//! The leader's node chooses how long a lease to ask for, and the followers' election timeout follows
//! from that. Neither matters to safety. If a lease lapses, its tenure is suspended until the lease
//! is renewed or the leader steps down.
//!
//! Promises are not written to disk. A follower refuses to promise too far ahead, so after a
//! restart it can assume the furthest promise possible. That holds even if its disk is an old copy.
//!
//! Two things keep reads right when a clock is not. A strong read waits for a quorum to confirm the
//! leader (`leader_checks.rs`), and no read is served above a ceiling in the log
//! (`leader/ceiling.rs`).
//!
//! A tenure starts with `Open` in the log. If it ends gracefully, it logs `Close` with the highest
//! timestamp that it served, and the next tenure need not wait for the old lease to end. Splits,
//! merges and lease transfers all happen while the range is closed, so no work is in flight for
//! them to disturb. `leader/merge.rs` tells how a merge is decided, and `stall.rs` why a leader
//! with a good lease may still step down.
//!
//! # Example: a failover
//!
//! Nodes A, B and C replicate a range, and A leads. Times are in seconds, and the clock's
//! uncertainty is left out. The intervals are in [`timing`].
//!
//! ```text
//! 10.0  A's heartbeat asks for a lease until 10.4. B and C promise it. Then A dies.
//! 10.3  B has heard nothing for its election timeout. It campaigns, and C elects it.
//!       C answers B's first heartbeat: "in earlier terms I promised up to 10.4".
//!       The log has A's Open and no Close, so A may still be serving. B waits.
//! 10.4  B's clock says that 10.4 has certainly passed. B logs Open, and once that is
//!       applied it serves, with timestamps above 10.4.
//! ```
//!
//! Meanwhile B and C can both serve follower reads, up to the last safe time that A published.
//!
//! # Disks that were wiped or rolled back
//!
//! A restarted replica cannot know whether its disk is current, so it is *doubted*, and takes no
//! entries until a leader *vouches* for it. A leader vouches once a quorum has granted a renewal
//! that the leader asked for after hearing of the restart. The replica's votes stay doubted until
//! it has caught up with that leader ([`ReplicaTrust`]). A vote cast before the restart counts only
//! if the voter still remembers it. None of this reads a clock.
//!
//! A quorum that needs doubted votes must have one member more than a majority, which is safe with
//! one old disk at a time. A node with no data never votes at all: it first gets a snapshot of the
//! range, from the leader or, if no leader can be elected, from any replica.
//!
//! A disk that was wiped, or is known to be a copy, gets a new [`StoreId`]. Until a range's log has
//! admitted that store, the store can only be that extra member, unless every voter is present. So
//! any number of such disks are safe, as long as one holder of each commit remembers it.
//!
//! # The storage engine
//!
//! Applying an entry reads nothing. The entry's changes wait in [`Writes`], and reach the engine in
//! one batch with the range's state. A new tenure starts once the engine has all earlier changes. A
//! command that is too large for one entry takes several, and is applied with the last
//! (`fragment.rs`).
//!
//! # Left out
//!
//! Deciding when to split, merge or move a range is the directory's job (`tally_directory`).
//!
//! [raft]: https://raft.github.io/raft.pdf
//! [thesis]: https://github.com/ongardie/dissertation
//! [leases]: https://doi.org/10.1145/74850.74870
//! [spanner]: https://www.usenix.org/conference/osdi12/technical-sessions/presentation/corbett
//! [amnesia]: https://doi.org/10.4230/LIPIcs.DISC.2017.36

mod adoption;
mod answers;
mod archive;
mod call_lists;
mod commit_rule;
mod deferred;
mod eras;
mod farewell;
mod fragment;
mod geography;
mod group;
mod host;
mod lane_table;
mod leader;
mod leader_checks;
mod meetings;
mod message;
mod node_ceiling;
mod presumed_lost;
mod promises;
mod quorum;
mod replay;
mod replica;
mod safe_time;
mod saves;
mod stall;
mod state;
mod steps;
mod store_table;
pub mod timing;
mod transition;
mod writes;

pub use adoption::Adoption;
pub use answers::{Address, Answers};
pub use archive::{ArchiveState, ArchiveStep, ArchiveTask, FilePoll, PollResult, end_of_period};
pub use call_lists::{PlainCommit, StrongRead};
pub use commit_rule::CommitRule;
pub use farewell::Farewell;
pub use geography::Geography;
pub use group::{Fetch, ReplicaTrust};
pub use host::{
    Actions, Event, Fitness, Host, Incarnation, LogBatch, LogPressure, RangeEffect, Stores,
    TenureId,
};
pub use lane_table::{LaneChange, LaneTable};
pub use leader::{Batch, MergeFailure, RunningTenure};
pub use leader_checks::{LeaderCheck, LeaderChecks};
pub use meetings::{Meetings, Process};
pub use message::{FollowerReply, Heartbeat, HeartbeatResponse, RaftBlock, RaftMessage, Renewal};
pub use node_ceiling::NodeCeiling;
pub use presumed_lost::PresumedLost;
pub use quorum::Disk;
pub use replay::{Proof, Replayed, read_up_to_damage, replay};
pub use replica::{Hindrance, Replica, Work};
pub use state::{Child, Command, MergeData, RangeState};
pub use store_table::{Admission, Sender, StoreId};
pub use writes::Writes;
