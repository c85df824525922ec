//! One node, as a state machine with no I/O.
//!
//! The server and the simulator drive the same [`Node`]: they give it each [`Input`] with the time
//! at which it had arrived, and carry out the [`Output`] of [`Node::poll`].
//!
//! Packets and syncs cost far more than bytes do, so the node's job is mostly to share them out.
//! All its ranges write to one log batch and one engine batch, and all that it has to say to a
//! peer travels in one [`Frame`]. Ranges log their work together every couple of milliseconds,
//! which commit wait has to spare.
//!
//! - `node/admission` decides all about overload: when calls wait at the `door`, and what is refused.
//! - `node/calls` finds the replica for a call. If there is none, `node/guide` shows the way.
//! - `node/relay` passes calls on to a leaseholder, in a large cluster.
//! - `node/past` answers from the engine whatever can no longer change.
//! - `gate` holds *every* reply until the timestamps that it reveals have certainly passed.
//! - `node/pulse` renews all the leases shared with a peer at once, and `health` decides from
//!   the peers' pulses whether this node's clock and disk are good enough to hold any.
//!   `listing` leaves out of them what has not changed, so idle ranges add nothing to the traffic.
//! - `disk` says when the next batches are due, and `node/queries` keeps what the engine was asked.
//! - `node/lifecycle` opens and destroys replicas, as ranges split, merge and move.
//! - `node/snapshots` and `node/merges` carry a range's data to another node or range.
//! - `node/directory` reports to the directory, and keeps it while this node holds its lease.
//!
//! The node asks other ranges for things, as a coordinator or as the directory, through the same
//! router that clients use.
//!
//! Left out: threads and sockets, and knowing who is calling. The driver checks that a client may
//! make a call, and refuses those for which the node says it has no room.

mod config;
mod disk;
mod door;
mod frame;
mod gate;
mod health;
mod io;
mod listing;
mod node;
mod quota;
mod recovery;
mod replicas;
mod timings;

pub use config::*;
pub use door::MOST_WAITING_CALLS;
pub use frame::Frame;
pub use io::*;
pub use node::{Node, found};
pub use timings::Timings;
