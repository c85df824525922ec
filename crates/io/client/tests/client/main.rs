//! The client's three layers, each against a stand-in for what lies beneath it.

mod audits;
mod backfill;
mod batches;
mod comparisons;
mod many_holds;
mod nodes;
mod operations;
mod pool;
mod ranges;
mod streams;
