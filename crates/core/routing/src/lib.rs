//! Request routing: gets each request to a node that can answer it, or says exactly why it could not.
//!
//! Clients, gateways, the nodes themselves and the simulator all use the same [`Router`]. The router
//! does no I/O: give it requests, replies and the time, and take from it calls to send and results.
//! A *call* is one copy of a request, and a *route* is a range's bounds, members and leader.
//!
//! # Techniques
//!
//! - **A location cache, corrected on use**, as in Chang et al., [Bigtable: A Distributed Storage
//!   System for Structured Data][bigtable], 2006. Bigtable's client goes back to the metadata table
//!   when a location is stale. Ours is corrected by the node that it wrongly called.
//! - **Request coalescing**, against a thundering herd: all the requests for a range without a
//!   leader wait behind one probe.
//! - **Exponential back-off with jitter** (`backoff.rs`), and a **failure detector** by pings
//!   (`peers.rs`).
//! - **A retry budget** (`budget.rs`), which the routers of a [`RouterPool`] share.
//! - **At-least-once delivery.** The router may send a write twice, which is safe because
//!   transactions are idempotent (`tally_txn`).
//!
//! # Example: a stale route
//!
//! 1. The cache ([`Routes`]) says that node 2 leads the range of Alice's key, so the router sends
//!    Alice's transfer there.
//! 2. The lease has moved to node 3. A route is only a hint, since every range checks its own keys
//!    and lease, so node 2 answers with a redirect that carries the newer route.
//! 3. The router caches that route, and sends a second copy to node 3 at once. A route is replaced
//!    only by a newer route, so two stale nodes cannot bounce a request between them.
//! 4. Node 3 dies without answering. The second copy may have taken effect, so from here on the
//!    transfer can only succeed or end with `OutcomeUnknown`.
//! 5. The transfer waits in a *search*, whose probe finds that node 4 has been elected. A third copy
//!    goes to node 4, which commits the transfer or returns the outcome that it already has.
//!
//! # When there is nowhere to go
//!
//! If a range's leader is unknown, is silent, or denies that it leads, the range's requests wait
//! together in a search. The search sends one *probe*, a `Describe` request, at a time to the range's
//! replicas, so the cost of an election does not grow with the load.
//!
//! Each gap in the cache has a search too, which probes the replicas of the range before the gap,
//! and then the seed nodes. The directory is asked only when probes teach nothing, and then for many
//! routes at once. So traffic on known routes never depends on the directory. A node that a client
//! probes looks the route up for that client, so the directory hears mostly from nodes.
//!
//! # In a large cluster
//!
//! If every caller sent to every leaseholder, packets would carry less and less as nodes were
//! added. Given [`Relays`], a request's first copy goes to the range's replica in the caller's own
//! zone. That *relay* passes the call on in a frame that it was sending anyway, so a caller talks to
//! one zone only. If anything goes wrong, the next copy goes directly. If that shows the relay
//! to have been at fault, the router avoids it for a while. A refusal that can only be the leaseholder's is final, as if it had come directly.
//!
//! Among thousands of clients and ranges, a client seldom uses a route twice. So a client need not
//! learn a route before it calls: a request with no route goes through any node nearby. The cache
//! is refreshed on the side, with one page for a hundred requests at most.
//!
//! # Detecting failures
//!
//! A reply can rightly spend over a second in commit wait, so a call's age says little. Instead, a
//! node that owes replies and has gone quiet is pinged, and is suspected if it stays quiet while others answer. That
//! node's calls then go elsewhere, and it gets nothing but pings until it is heard again.
//!
//! A failover is quicker than that, so after one unanswered ping the router also asks other replicas
//! about the silent node's range. They answer as soon as the range has a new leader.
//!
//! It may be only the link to the node that has failed. So a suspect is pinged through other nodes
//! too, as in Das, Gupta and Motivala, "SWIM: Scalable Weakly-consistent Infection-style Process
//! Group Membership Protocol", 2002. If such a ping is answered, calls take the same *detour*, until
//! a direct ping is answered again.
//!
//! # When everything is late
//!
//! No timer adds traffic merely because all answers are late, or the lateness would feed itself. Silence is
//! judged against other nodes' answers (`lag.rs`), and a call is sent again only once its node has answered later
//! ones. If no node answers, calls stay where they are, and new requests wait until their node is heard.
//! What timers do send is paid from the budget, except for decisions and their recovery. A request's move
//! away from a node that has been given up is free too.
//!
//! # Errors are exact
//!
//! While any copy of a write is unanswered, the only error that the write can end with is
//! `OutcomeUnknown`. Every other error means that each copy was turned away, however late. A write
//! is not sent again once there is too little time left to hear of it. Probes are reads, and
//! suspected nodes get no writes, so a range that has lost its majority mostly gives a definite
//! error.
//!
//! # Left out
//!
//! A bound on the number of pending requests, which is for the caller to keep.
//!
//! [bigtable]: https://research.google.com/archive/bigtable-osdi06.pdf

mod backoff;
mod budget;
mod lag;
mod peers;
mod pending;
mod pool;
mod relays;
mod router;
mod routes;
mod search;
mod table;

pub use pending::RESEND_AFTER;
pub use pool::{PooledRouter, RouterPool};
pub use relays::{RELAY_ABOVE, Relays};
pub use router::{Counters, Router};
pub use routes::Routes;
pub use tally_types::WRONG_RELEASE;

/// How many routes to ask the directory for at once.
pub const LOOKUP_LIMIT: u32 = 1024;
