//! The `process_` metrics that Prometheus's client libraries export, under their usual names.

use procfs::{ProcResult, process::Process};
use prometheus::{Counter, Gauge};

use super::page::Page;

pub fn show(page: &mut Page) -> ProcResult<()> {
    let me = Process::myself()?;
    let stat = me.stat()?;
    let seconds = |ticks: u64| ticks as f64 / procfs::ticks_per_second() as f64;

    let cpu = Counter::new("process_cpu_seconds_total", "User and system CPU time.");
    let cpu = cpu.expect("its name is valid");
    cpu.inc_by(seconds(stat.utime + stat.stime));
    page.collect(&cpu);
    let started = procfs::boot_time_secs()? as f64 + seconds(stat.starttime);
    for (name, help, value) in [
        ("open_fds", "Open files and sockets.", me.fd_count()? as f64),
        ("max_fds", "The limit on those.", tally_system::open_files::limit() as f64),
        ("resident_memory_bytes", "Memory in use.", (stat.rss * procfs::page_size()) as f64),
        ("virtual_memory_bytes", "Address space in use.", stat.vsize as f64),
        ("start_time_seconds", "When it began, since the Unix epoch.", started),
        ("threads", "Its threads.", stat.num_threads as f64),
    ] {
        let gauge = Gauge::new(format!("process_{name}"), help).expect("its name is valid");
        gauge.set(value);
        page.collect(&gauge);
    }
    Ok(())
}
