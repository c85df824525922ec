//! The limit that a container or a systemd unit puts on the process.

use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

/// The lowest limit on memory of this process's cgroup and of those above it, in bytes. `None` if they
/// allow more than the machine has.
pub fn memory_limit() -> Option<u64> {
    let (me, mut system) = (Pid::from_u32(std::process::id()), System::new().ok()?);
    let no_details = ProcessRefreshKind::nothing().without_tasks();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[me]), false, no_details);
    Some(system.process(me)?.cgroup_limits()?.total_memory)
}
