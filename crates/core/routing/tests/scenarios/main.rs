//! What the router does as ranges change and nodes fail. Times are virtual milliseconds.

mod cache;
mod failures;
mod finding;
mod first_copies;
mod lateness;
mod pool;
mod relays;
mod world;
