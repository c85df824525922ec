//! How much memory a start takes. This is the only test here, since it measures the whole process.

use std::fs;

use tally_storage::{Entry, Log, LogOptions, LogWrite};
use tally_storage_disk::DiskLog;
use tally_types::RangeId;

fn peak_mib() -> u64 {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    peak.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10
}

#[test]
fn opening_a_log_takes_no_more_than_one_file_and_its_mirror() {
    let dir = tempfile::tempdir().unwrap();
    let log = DiskLog::open(&dir).unwrap();
    let noise = Vec::from_iter((0..1 << 20).map(|_| rand::random::<u8>()));
    for index in 1..=100 {
        let entry = Entry { index, term: 1, data: noise.clone().into(), ..Entry::default() };
        log.write(&[(RangeId(1), LogWrite::Append(vec![entry]))], true).unwrap();
    }
    drop(log);
    let (before, file_mib) = (peak_mib(), LogOptions::default().max_file_bytes as u64 >> 20);
    for start in ["a start", "a start that repairs every file"] {
        DiskLog::open(&dir).unwrap();
        let taken = peak_mib() - before;
        assert!(taken < 3 * file_mib, "{start} took {taken} MiB for files of {file_mib}");
        fs::remove_dir_all(dir.path().join("mirror")).unwrap();
    }
}
