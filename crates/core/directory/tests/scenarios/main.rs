//! The real directory leader, in a toy cluster.

mod cells;
mod directory_leader;
mod holding_still;
mod late_orders;
mod outages;
mod placement;
mod queues;
mod regions;
mod rest;
mod room;
mod splits;
mod toy;
