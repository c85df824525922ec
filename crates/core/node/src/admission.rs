//! Admission control: the one place where clients' calls wait for a node, or are refused by it.
//!
//! ```text
//!            ┌─ routes, pings, scans ──────────────────▶ lane ─┐
//!   a call ──┼─ reads ─────────────────────────────────▶ lane ─┼─▶ the node, a turn's
//!            └─ writes ─▶ bulkheads ─┬─ idle accounts ─▶ lane ─┤   worth at a time
//!                                    └─ busy accounts ─▶ lane ─┘
//! ```
//!
//! A call that is still here has had no effect, so refusing it is cheap and the refusal is certain.
//! Once the node has taken a write, only finishing it can tell the client what happened. So the
//! node takes no more than it can finish soon, and the excess waits here for a short while.
//!
//! - The [`queue`] shares each turn between its lanes, and closes a lane while the engine or other
//!   nodes are behind.
//! - A [`lane`] absorbs a burst or a stall, and refuses what has waited too long.
//! - The [`bulkheads`] keep one crowded or stuck account from filling the node.
//! - A [`window`] sizes each limit on work under way by how quickly that work finishes.
//! - A [`quota`] limits the rate of large writes.
//! - Once the node has taken them, clients' [`scans`] take turns at the storage engine.
//!
//! Every number is in [`limits`]. `node/admission.rs` connects these parts to the node.

pub(crate) mod bulkheads;
mod lane;
pub(crate) mod limits;
mod permits;
pub(crate) mod queue;
pub(crate) mod quota;
pub(crate) mod scans;
mod window;
