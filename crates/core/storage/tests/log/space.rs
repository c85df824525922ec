//! How much the log writes, and how much room it takes.

use super::*;

const FILE_BYTES: usize = LogOptions::TINY.max_file_bytes;

/// How many of the largest files one copy would fill.
fn files_worth(log: &RealLog) -> usize {
    log.folder().tamper(|files| files.values().map(Vec::len).sum::<usize>()) / 2 / FILE_BYTES
}

/// Logs an entry of the busy range, which is truncated once in `kept` entries.
fn log_busy(log: &RealLog, index: u64, bytes: usize, kept: u64) {
    let mut writes = vec![(BUSY, LogWrite::Append(vec![entry(index, 1, bytes)]))];
    let base = LogWrite::Truncate(LogPoint { index: index - 1, term: 1 });
    writes.extend(index.is_multiple_of(kept).then_some((BUSY, base)));
    write(log, &writes);
    log.folder().settle();
}

#[test]
fn a_write_takes_one_step_unless_it_begins_a_segment() {
    let (log, mut steps) = (open(Files::new()).unwrap(), Vec::new());
    for index in 1..=1000 {
        log.do_upkeep();
        log.folder().settle();
        log.write(&[(BUSY, LogWrite::Append(vec![entry(index, 1, 400)]))], true).unwrap();
        steps.push(log.folder().steps());
    }
    assert!(steps.iter().all(|steps| [1, 3].contains(steps)));
    assert!(steps.iter().filter(|steps| **steps == 1).count() > 970);
}

#[test]
fn changes_that_need_no_sync_wait_for_the_next_batch() {
    let log = open(Files::new()).unwrap();
    log.folder().settle();
    let vote = HardState { term: 2, vote: 3, ..HardState::default() };
    log.write(&[(BUSY, LogWrite::HardState(vote))], false).unwrap();
    assert_eq!(log.folder().steps(), 0);
    (0..2).for_each(|_| log.write(&[], true).unwrap());
    assert_eq!(log.folder().steps(), 1);
    assert!(contents(&open(log.folder().files()).unwrap()) == contents(&log));
}

#[test]
fn once_its_files_are_made_a_busy_log_writes_each_byte_twice_and_little_else() {
    let options = LogOptions { max_file_bytes: 1 << 20, ..LogOptions::default() };
    let (log, _) = SegmentedLog::open(MemoryFolder::default(), options, 7).unwrap();
    write(&log, &[(RangeId(2), LogWrite::Append(vec![entry(1, 1, 100)]))]);
    (1..=400).for_each(|index| log_busy(&log, index, 60_000, 100));
    let before = log.folder().written_bytes();
    (401..=800).for_each(|index| log_busy(&log, index, 60_000, 100));
    let written = log.folder().written_bytes() - before;
    assert!(written < 400 * 60_000 * 2 * 105 / 100, "{written}");
}

#[test]
fn a_range_that_is_never_truncated_holds_few_files_back_with_restarts_or_without() {
    for (kept_bytes, restarts) in [(10, false), (10, true), (1000, false), (1000, true)] {
        let mut log = open(Files::new()).unwrap();
        for index in 1..=2000 {
            if index % 20 == 0 && index <= 1200 {
                let kept = entry(index / 20, 1, kept_bytes);
                write(&log, &[(RangeId(2), LogWrite::Append(vec![kept]))]);
            }
            log_busy(&log, index, 1000, 10);
            if restarts && index % 7 == 0 {
                log = open(log.folder().files()).unwrap();
            }
            assert!(files_worth(&log) <= 16, "{} at {index}", files_worth(&log));
        }
        let kept = log.read(RangeId(2), 1, 61, usize::MAX).unwrap();
        assert!(kept.into_iter().eq((1..=60).map(|index| entry(index, 1, kept_bytes))));
    }
}

#[test]
fn a_log_that_does_nothing_but_restart_stays_small() {
    let mut log = open(Files::new()).unwrap();
    for index in 1..=300 {
        log.write(&[(BUSY, LogWrite::Append(vec![entry(index, 1, 10)]))], true).unwrap();
        log = open(log.folder().files()).unwrap();
    }
    assert!(files_worth(&log) <= 4, "{}", files_worth(&log));
    assert_eq!(log.read(BUSY, 1, 301, usize::MAX).unwrap().len(), 300);
}

#[test]
fn small_batches_take_little_more_room_than_their_entries() {
    let options = LogOptions { block_bytes: PAGE, ..LogOptions::TINY };
    let (log, _) = SegmentedLog::open(MemoryFolder::default(), options, 7).unwrap();
    (1..=5000).for_each(|index| log_busy(&log, index, 200, u64::MAX));
    let live = 5000 * 200 / FILE_BYTES;
    assert!(files_worth(&log) <= live * 3 / 2 + 14, "{} for {live}", files_worth(&log));
}

#[test]
fn the_room_that_a_lagging_range_took_is_given_back() {
    let log = open(Files::new()).unwrap();
    (1..2000).for_each(|index| log_busy(&log, index, 3000, 2000));
    assert!(files_worth(&log) > 180);
    log_busy(&log, 2000, 3000, 2000);
    assert!(files_worth(&log) <= 66, "{}", files_worth(&log));
}

#[test]
fn on_a_full_disk_small_batches_need_no_new_files_though_nothing_is_truncated() {
    let options = LogOptions { max_file_bytes: 2 << 20, ..LogOptions::default() };
    let (log, _) = SegmentedLog::open(MemoryFolder::default(), options, 7).unwrap();
    (1..=200).for_each(|index| log_busy(&log, index, 60_000, u64::MAX));
    log.folder().fill();
    let names = || log.folder().tamper(|files| Vec::from_iter(files.keys().copied()));
    let before = names();
    (201..=5000).for_each(|index| log_busy(&log, index, 10, u64::MAX));
    assert_eq!(names(), before);
    let bytes = |index| if index <= 200 { 60_000 } else { 10 };
    let all = log.read(BUSY, 1, 5001, usize::MAX).unwrap();
    assert!(all.into_iter().eq((1..=5000).map(|index| entry(index, 1, bytes(index)))));
}

#[test]
fn on_a_full_disk_it_gives_back_the_files_that_it_kept_for_reuse() {
    let log = open(Files::new()).unwrap();
    (1..=1000).for_each(|index| log_busy(&log, index, 1000, 1000));
    assert!(files_worth(&log) > 30, "{}", files_worth(&log));
    log.folder().fill();
    (1001..=1100).for_each(|index| log_busy(&log, index, 1000, 10));
    assert!(files_worth(&log) <= 5, "{}", files_worth(&log));
}
