//! What a process takes from the system around it, used so that trouble there cannot hang or end it.
//!
//! - [`stderr`] queues the log's lines, since whatever reads them may stop.
//! - [`resolver`] looks up hosts' names, and keeps each answer for when a name server is silent.
//! - [`address`] checks the form of an address before it is needed.
//! - [`open_files`] divides the limit on open files, so that clients cannot take the store's.
//! - [`cgroup`] tells how much memory the process may take before the kernel ends it.
//! - [`panics`] contains those of a library that is given a damaged file.
//! - [`reserve`] holds some of the disk, since another program may fill it.
//!
//! Left out: the store's files and clocks, which have crates of their own.

pub mod address;
pub mod cgroup;
pub mod open_files;
pub mod panics;
pub mod reserve;
pub mod resolver;
pub mod stderr;
