//! The real directory leader, in a toy cluster.

mod cells;
mod directory_leader;
mod placement;
mod rest;
mod splits;
mod toy;
