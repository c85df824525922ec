//! The log, the engine and the archive in memory. They are deterministic, and a clone is a disk image.

mod archive;
mod engine;
mod folder;
mod log;

pub use archive::{ArchiveHealth, MemoryArchive};
pub use engine::MemoryEngine;
pub use folder::{FileCall, Files, MemoryFile, MemoryFolder};
pub use log::MemoryLog;
