//! One node, without I/O.

mod config;
mod io;

pub use config::*;
pub use io::*;

/// Everything that one node has to say to another at one moment.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Frame {}
