//! The log and the engine in memory. They are deterministic, and a clone is a disk image.

mod engine;
mod log;

pub use engine::MemoryEngine;
pub use log::MemoryLog;
