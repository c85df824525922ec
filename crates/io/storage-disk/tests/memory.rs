//! How much memory a start takes. This is the only test here, since it measures the whole process.

use std::{fs, process::Command};

use tally_storage::{Entry, Log, LogWrite};
use tally_storage_disk::DiskLog;
use tally_types::RangeId;

fn peak_mib() -> u64 {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    peak.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10
}

#[test]
fn opening_a_log_takes_no_more_than_one_file_and_its_mirror() {
    const FILE_MIB: u64 = 40;
    let dir = tempfile::tempdir().unwrap();
    let log = DiskLog::open(&dir).unwrap();
    let noise = Vec::from_iter((0..1 << 20).map(|_| rand::random::<u8>()));
    for index in 1..=FILE_MIB {
        let entry = Entry { index, term: 1, data: noise.clone().into(), ..Entry::default() };
        log.write(&[(RangeId(1), LogWrite::Append(vec![entry]))], true).unwrap();
    }
    // Only a start after a crash has to look for the log's end.
    let last = Entry { index: FILE_MIB + 1, term: 1, ..Entry::default() };
    log.write(&[(RangeId(1), LogWrite::Append(vec![last]))], true).unwrap();
    let crashed = tempfile::tempdir().unwrap();
    assert!(
        Command::new("cp")
            .arg("-rT")
            .args([dir.path(), crashed.path()])
            .status()
            .unwrap()
            .success()
    );
    drop(log);
    let file_mib = dir.path().join(format!("{:016}.raftlog", 1)).metadata().unwrap().len() >> 20;
    let before = peak_mib();
    for (start, dir) in [("a clean start", &dir), ("a start after a crash", &crashed)] {
        DiskLog::open(dir).unwrap();
        let taken = peak_mib() - before;
        assert!(taken < 3 * file_mib, "{start} took {taken} MiB for a file of {file_mib}");
    }
}
