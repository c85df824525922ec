//! The log on a disk whose calls fail.

use std::sync::{
    Arc, Mutex,
    atomic::{AtomicUsize, Ordering::SeqCst},
};

use super::*;

/// Has `count` calls in a row fail, from the `first` on. Returns the count of all calls.
fn fail_calls(folder: &MemoryFolder, first: usize, count: usize) -> Arc<AtomicUsize> {
    let calls = Arc::new(AtomicUsize::new(0));
    let counted = Arc::clone(&calls);
    folder.fail_when(move |_| (first..first + count).contains(&counted.fetch_add(1, SeqCst)));
    calls
}

#[test]
fn calls_that_fail_at_a_start_are_no_damage_and_lose_nothing() {
    let pair = Pair::after(1, 60);
    let (files, expected) = (pair.log.folder().files(), contents(&pair.model));
    for files in [without_mirror(files.clone()), files] {
        for count in [1, 2, 40, 1_000_000] {
            for first in 0.. {
                let folder = MemoryFolder::with(files.clone());
                let calls = fail_calls(&folder, first, count);
                let opened = SegmentedLog::open(folder.clone(), LogOptions::TINY, 7);
                assert!(matches!(opened, Ok(_) | Err(Error::Io(_))), "call {first} of {count}");
                assert!(contents(&open(folder.files()).unwrap()) == expected, "call {first}");
                if calls.load(SeqCst) <= first {
                    assert!(first > 20);
                    break;
                }
            }
        }
    }
}

#[test]
fn a_page_that_can_never_be_read_is_given_up_only_if_the_other_copy_has_it() {
    let pair = Pair::after(2, 60);
    let (files, expected) = (pair.log.folder().files(), contents(&pair.model));
    let mut refusals = 0;
    for (name, bytes) in files.iter().filter(|(name, _)| !name.is_mirror) {
        for at in (0..bytes.len()).step_by(PAGE) {
            for in_both in [false, true] {
                let (folder, name) = (MemoryFolder::with(files.clone()), *name);
                folder.fail_when(move |call| {
                    matches!(call, FileCall::Read(read, bytes) if bytes.contains(&at)
                        && (read == name || in_both && read.kind == name.kind))
                });
                match SegmentedLog::open(folder.clone(), LogOptions::TINY, 7) {
                    Ok((log, _)) => assert!(contents(&log) == expected),
                    Err(Error::Io(_)) if in_both => refusals += 1,
                    Err(error) => panic!("{error}"),
                }
                assert!(contents(&open(folder.files()).unwrap()) == expected);
            }
        }
    }
    assert!(refusals > 3);
}

#[test]
fn after_any_call_has_failed_a_write_is_durable_or_it_and_all_later_ones_fail() {
    for first in 0..300 {
        let mut pair = Pair::after(3, 5);
        fail_calls(pair.log.folder(), first, 1);
        let mut acknowledged = contents(&pair.model);
        for _ in 0..300 {
            let write = pair.next_write();
            if pair.log.write(&[write], true).is_err() {
                assert!(matches!(pair.log.write(&[], true), Err(Error::Io(_))));
                break;
            }
            acknowledged = contents(&pair.model);
            pair.log.do_upkeep();
        }
        let found = contents(&open(pair.log.folder().files()).unwrap());
        assert!(found == acknowledged || found == contents(&pair.model), "call {first}");
    }
}

/// When a sync fails, Linux keeps the bytes in its cache, and no later sync writes them.
#[test]
fn what_is_recovered_after_a_failed_sync_is_on_the_disk_before_it_is_built_on() {
    let append = |index| [(BUSY, LogWrite::Append(vec![entry(index, 1, 900)]))];
    let log = open(Files::new()).unwrap();
    write(&log, &append(1));
    let on_disk = log.folder().files();
    fail_calls(log.folder(), 0, 1);
    log.write(&append(2), true).unwrap_err();

    // The machine reboots, and keeps of the failed write only what the next process has written again.
    let (cached, folder) = (log.folder().files(), MemoryFolder::with(log.folder().files()));
    let written = Arc::new(Mutex::new(Vec::new()));
    let noted = Arc::clone(&written);
    folder.fail_when(move |call| {
        noted.lock().unwrap().push(call);
        false
    });
    let (next, _) = SegmentedLog::open(folder, LogOptions::TINY, 7).unwrap();
    write(&next, &append(3));
    let (mut rebooted, mut unsynced) = (next.folder().files(), 0);
    for (name, old) in &on_disk {
        for at in (0..old.len()).filter(|at| old[*at] != cached[name][*at]) {
            let has_it = |call: &FileCall| matches!(call, FileCall::Write(names, bytes) if names.contains(name) && bytes.contains(&at));
            unsynced += 1;
            if !written.lock().unwrap().iter().any(has_it) {
                rebooted.get_mut(name).unwrap()[at] = old[at];
            }
        }
    }
    assert!(unsynced > 0);
    assert_eq!(open(rebooted).unwrap().read(BUSY, 1, 4, usize::MAX).unwrap().len(), 3);
}
