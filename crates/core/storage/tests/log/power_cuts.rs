//! Power cuts that keep any choice of the sectors that were being written, at every step of the life of a
//! log whose files are made, reused, emptied and removed.

use super::*;

/// What power cuts can leave at each step that `folder` remembers.
fn images(folder: &MemoryFolder, rng: &mut SmallRng) -> Vec<Files> {
    let cuts = (0..=folder.steps()).flat_map(|done| [0.1, 0.5, 0.95].map(|kept| (done, kept)));
    cuts.map(|(done, kept)| folder.after_power_cut(done, || rng.random_bool(kept))).collect()
}

/// Opens a log, which must have nothing to repair.
fn reopen(files: Files) -> RealLog {
    let (log, repairs) =
        SegmentedLog::open(MemoryFolder::with(files), LogOptions::TINY, 7).unwrap();
    assert_eq!(repairs, Repairs::default(), "a torn write was taken for damage");
    log
}

#[test]
fn a_cut_at_any_step_leaves_a_prefix_that_has_all_that_was_synced() {
    for seed in 0..4 {
        let (mut pair, mut rng) = (Pair::new(seed), SmallRng::seed_from_u64(seed));
        let (mut allowed, mut cuts) = (vec![Contents::new()], 0);
        for _ in 0..200 {
            let mut writes = Vec::new();
            for _ in 0..rng.random_range(0..4) {
                writes.push(pair.next_write());
                allowed.push(contents(&pair.model));
            }
            let sync = rng.random_bool(0.7);
            pair.log.write(&writes, sync).unwrap();
            pair.log.do_upkeep();
            for image in images(pair.log.folder(), &mut rng) {
                assert!(allowed.contains(&contents(&reopen(image))), "seed {seed}");
                cuts += 1;
            }
            pair.log.folder().settle();
            if sync {
                allowed.drain(..allowed.len() - 1);
                assert!(contents(&reopen(pair.log.folder().files())) == allowed[0]);
            }
        }
        assert!(cuts > 1200);
    }
}

/// A batch that a start has dropped never comes back, and one that it has kept is never lost.
#[test]
fn cuts_amid_a_start_change_nothing_that_a_start_has_shown() {
    let (mut pair, mut rng) = (Pair::new(5), SmallRng::seed_from_u64(5));
    for _ in 0..50 {
        pair.log.folder().settle();
        pair.step();
        let mut torn = images(pair.log.folder(), &mut rng);
        let log = reopen(torn.swap_remove(rng.random_range(0..3)));
        let found = contents(&log);
        for image in images(log.folder(), &mut rng) {
            assert!(contents(&reopen(image)) == found);
        }
        // The last batch may have been whole only in the two copies together.
        for is_mirror in [false, true] {
            let mut files = log.folder().files();
            files.retain(|name, _| name.is_mirror == is_mirror);
            let (log, repairs) =
                SegmentedLog::open(MemoryFolder::with(files), LogOptions::TINY, 7).unwrap();
            assert!(contents(&log) == found && repairs.lost_entries == 0);
        }
    }
}

#[test]
fn cuts_amid_a_repair_lose_nothing() {
    for (seed, is_mirror) in [(1, false), (2, true)] {
        let (pair, mut rng) = (Pair::after(seed, 60), SmallRng::seed_from_u64(seed));
        let mut files = pair.log.folder().files();
        files.retain(|name, _| name.is_mirror == is_mirror);
        for image in images(open(files).unwrap().folder(), &mut rng) {
            assert!(contents(&open(image).unwrap()) == contents(&pair.model));
        }
    }
}

#[test]
fn a_salvage_that_is_cut_short_has_no_record() {
    let (pair, mut rng) = (Pair::after(3, 60), SmallRng::seed_from_u64(3));
    let new = open(Files::new()).unwrap();
    assert!(Import::salvage(pair.log.folder(), &new, RECORD).unwrap());
    for image in images(new.folder(), &mut rng) {
        let found = contents(&open(image).unwrap());
        assert!(found == contents(&pair.model) || found.iter().all(|it| it.0 != RECORD));
    }
}

#[test]
fn no_cut_tears_the_only_copy_of_a_long_manifest() {
    let options = LogOptions { min_file_bytes: PAGE, max_file_bytes: PAGE, ..LogOptions::TINY };
    let open = |files| SegmentedLog::open(MemoryFolder::with(files), options, 7).unwrap().0;
    let (log, mut rng) = (open(Files::new()), SmallRng::seed_from_u64(0));
    for index in 1..=120 {
        log.write(&[(BUSY, LogWrite::Append(vec![entry(index, 1, 3500)]))], true).unwrap();
    }
    for lost in FileKind::Manifest.copies() {
        let mut files = log.folder().files();
        assert!(files.remove(&lost).unwrap()[SECTOR..].iter().any(|byte| *byte != 0));
        let started = open(files);
        for image in (0..3).flat_map(|_| images(started.folder(), &mut rng)) {
            assert_eq!(open(image).recover().unwrap()[0].1.last_index, 120);
        }
    }
}
