//! Damage to one copy is repaired. Damage to both costs only what was there, and a lost vote always shows.

use std::{
    sync::{Arc, mpsc},
    thread,
};

use super::*;

type Harm = fn(&mut Vec<u8>, usize);

const HARMS: [Harm; 6] = [
    |bytes, at| bytes[at] ^= 1 << (at % 8),
    |bytes, at| bytes.iter_mut().skip(at).take(SECTOR).for_each(|byte| *byte = 0),
    |bytes, at| bytes[at - at % SECTOR..][..SECTOR].fill(0xff),
    |bytes, at| bytes[at - at % SECTOR..].fill(0),
    |bytes, at| bytes.truncate(at),
    // A sector that was meant for another place.
    |bytes, at| {
        let (to, length) = (at - at % SECTOR, bytes.len());
        let from = (to + 5 * SECTOR) % length;
        bytes.copy_within(from..from + SECTOR, to);
    },
];

fn harmed(mut files: Files, names: &[FileName], harm: Harm, at: usize) -> Files {
    names.iter().for_each(|name| harm(files.get_mut(name).unwrap(), at));
    files
}

fn readable(found: &Contents) -> usize {
    found.iter().map(|(.., entries)| entries.len()).sum()
}

fn assert_honest((found, is_whole): &(Contents, bool), expected: &Contents) {
    let outlines = |logs: &Contents| Vec::from_iter(logs.iter().map(|it| (it.0, it.1.clone())));
    if *is_whole {
        assert_eq!(outlines(found), outlines(expected), "a synced batch has gone unnoticed");
        for ((.., entries), (.., all)) in found.iter().zip(expected) {
            assert!(entries.iter().all(|entry| all.contains(entry)));
        }
    } else {
        assert!(found.iter().all(|(range, ..)| *range != RECORD), "it does not show its loss");
    }
}

#[test]
fn any_damage_to_any_one_file_costs_nothing() {
    let pair = Pair::after(1, 80);
    let (files, expected) = (pair.log.folder().files(), contents(&pair.model));
    for (name, bytes) in &files {
        let places = (0..bytes.len()).step_by(bytes.len() / 12 + 1).chain([5, 30]);
        let mut images = Vec::from_iter(
            places.flat_map(|at| HARMS.map(|harm| harmed(files.clone(), &[*name], harm, at))),
        );
        images.push(files.clone().into_iter().filter(|(other, _)| other != name).collect());
        for image in images {
            let log = open(image).unwrap();
            assert!(contents(&log) == expected, "{name:?}");
            // The first copy is whole again.
            log.folder().tamper(|files| files.retain(|name, _| !name.is_mirror));
            assert!(contents(&log) == expected, "{name:?}");
        }
    }
}

#[test]
fn either_copy_of_the_whole_log_is_made_again_from_the_other() {
    let pair = Pair::after(2, 80);
    let mut files = pair.log.folder().files();
    for is_mirror in [false, true, false] {
        files.retain(|name, _| name.is_mirror == is_mirror);
        let (log, repairs) =
            SegmentedLog::open(MemoryFolder::with(files), LogOptions::TINY, 7).unwrap();
        assert!(contents(&log) == contents(&pair.model) && repairs.files > 0);
        files = log.folder().files();
    }
}

#[test]
fn a_start_that_repairs_one_copy_leaves_none_of_its_damage_behind() {
    for (steps, first_is_mirror) in (60..70).flat_map(|steps| [(steps, false), (steps, true)]) {
        let pair = Pair::after(2, steps);
        let mut files = pair.log.folder().files();
        for is_mirror in [first_is_mirror, !first_is_mirror] {
            let copy = files.iter_mut().filter(|(name, _)| name.is_mirror == is_mirror);
            copy.for_each(|(_, bytes)| bytes.fill(0));
            let log = open(files).unwrap();
            files = log.folder().files();
            assert!(contents(&log) == contents(&pair.model), "{steps} steps");
        }
    }
}

#[test]
fn two_copies_that_are_damaged_in_different_sectors_make_one() {
    let pair = Pair::after(3, 80);
    let mut files = pair.log.folder().files();
    for (name, bytes) in files.iter_mut().filter(|(name, _)| is_segment(name)) {
        let sectors = bytes.chunks_mut(SECTOR).skip(usize::from(name.is_mirror));
        sectors.step_by(2).for_each(|sector| sector[9] ^= 1);
    }
    assert!(contents(&open(files).unwrap()) == contents(&pair.model));
}

#[test]
fn damage_that_a_running_log_meets_is_read_around_and_then_repaired() {
    let mut pair = Pair::after(4, 80);
    pair.log.folder().tamper(|files| {
        let first_copies = files.iter_mut().filter(|it| is_segment(it.0) && !it.0.is_mirror);
        first_copies.for_each(|(_, bytes)| bytes.fill(0));
    });
    assert!(contents(&pair.log) == contents(&pair.model));
    (0..30).for_each(|_| pair.step());
    pair.log.folder().tamper(|files| files.retain(|name, _| !name.is_mirror));
    assert!(contents(&pair.log) == contents(&pair.model));
}

#[test]
fn no_damage_to_an_acknowledged_batch_is_taken_for_a_torn_write() {
    let (mut pair, mut noticed) = (Pair::new(5), 0);
    for _ in 0..60 {
        let before = pair.log.folder().files();
        let writes = [pair.next_write(), pair.next_write()];
        pair.log.write(&writes, true).unwrap();
        let (files, expected) = (pair.log.folder().files(), contents(&pair.model));
        for (name, bytes) in files.iter().filter(|it| is_segment(it.0) && !it.0.is_mirror) {
            let old = before.get(name).map_or(&[][..], Vec::as_slice);
            let is_new = |at: &usize| old.get(*at..at + SECTOR) != bytes.get(*at..at + SECTOR);
            let changed = Vec::from_iter((0..bytes.len()).step_by(SECTOR).filter(is_new));
            for at in changed.iter().step_by(changed.len() / 4 + 1).chain(changed.last()) {
                for harm in HARMS {
                    let at = at + pair.rng.random_range(0..SECTOR);
                    for image in [
                        harmed(files.clone(), &name.kind.copies(), harm, at),
                        without_mirror(harmed(files.clone(), &[*name], harm, at)),
                    ] {
                        let started = start(image);
                        assert_honest(&started, &expected);
                        noticed += usize::from(!started.1);
                    }
                }
            }
        }
        pair.log.do_upkeep();
    }
    assert!(noticed > 500, "{noticed}");
}

#[test]
fn a_bad_bit_with_no_mirror_costs_one_batch_and_a_lost_vote_always_shows() {
    let (log, model) = (open(Files::new()).unwrap(), MemoryLog::default());
    for index in 1..=150 {
        let (term, base) = (1 + index / 7, index.max(41) - 40);
        let vote =
            HardState { term, vote: 1 + term % 3, commit: index - 1, ..HardState::default() };
        let writes = [
            (BUSY, LogWrite::Append(vec![entry(index, term, 900)])),
            (BUSY, LogWrite::HardState(vote)),
            (BUSY, LogWrite::Truncate(LogPoint { index: base - 1, term: 1 + (base - 1) / 7 })),
            (RECORD, LogWrite::Append(vec![entry(index, 1, 20)])),
            (RECORD, LogWrite::Truncate(LogPoint { index: index - 1, term: 1 })),
        ];
        write(&log, &writes);
        model.write(&writes, true).unwrap();
    }
    let (files, expected) = (without_mirror(log.folder().files()), contents(&model));
    let (mut whole, mut all) = (0, 0);
    for (name, bytes) in files.iter().filter(|(name, _)| is_segment(name)) {
        for at in (0..bytes.len()).step_by(SECTOR - 3) {
            let started = start(harmed(files.clone(), &[*name], HARMS[0], at));
            assert_honest(&started, &expected);
            // A batch has one entry, and the record may go too.
            assert!(readable(&started.0) + 2 >= readable(&expected), "{at} of {name:?}");
            (whole, all) = (whole + usize::from(started.1), all + 1);
        }
    }
    assert!(whole < all && whole * 20 > all * 19, "{whole} of {all} kept their votes");
}

#[test]
fn a_file_that_has_gone_in_both_copies_costs_only_its_entries_or_shows() {
    for steps in 60..80 {
        let pair = Pair::after(6, steps);
        let (files, mut shown) = (pair.log.folder().files(), 0);
        for name in files.keys().filter(|name| is_segment(name) && !name.is_mirror) {
            let image = files.clone().into_iter().filter(|(other, _)| other.kind != name.kind);
            let started = start(image.collect());
            assert_honest(&started, &contents(&pair.model));
            shown += usize::from(!started.1);
        }
        assert_eq!(shown, 1, "only the newest has outlines that are nowhere else");
    }
}

#[test]
fn a_log_whose_manifests_are_lost_or_put_back_keeps_all_else_and_shows_it() {
    let mut pair = Pair::after(7, 20);
    let old = pair.log.folder().files();
    (0..40).for_each(|_| pair.step());
    let (files, expected) = (pair.log.folder().files(), contents(&pair.model));
    let [first, second] = FileKind::Manifest.copies();
    let with = |manifests: [Option<&Files>; 2]| {
        let mut image = files.clone();
        for (name, source) in [first, second].into_iter().zip(manifests) {
            image.remove(&name);
            image.extend(source.map(|source| (name, source[&name].clone())));
        }
        start(image)
    };
    for manifests in [[None, None], [Some(&old), None], [Some(&old), Some(&old)]] {
        assert!(with(manifests) == (expected[1..].to_vec(), false));
    }
    for manifests in [[Some(&old), Some(&files)], [Some(&files), Some(&old)]] {
        assert!(with(manifests) == (expected.clone(), true));
    }
}

#[test]
fn an_entry_that_is_lost_keeps_its_place_and_stays_lost_when_the_rest_is_copied() {
    let log = open(Files::new()).unwrap();
    let marked = Entry { data: vec![b'!'; 3 * SECTOR].into(), ..entry(2, 1, 0) };
    let entries = [entry(1, 1, 100), marked, entry(3, 1, 100)];
    entries.iter().for_each(|it| write(&log, &[(BUSY, LogWrite::Append(vec![it.clone()]))]));
    let mut files = log.folder().files();
    for sector in files.values_mut().flat_map(|bytes| bytes.chunks_mut(SECTOR)) {
        if sector.starts_with(&[b'!'; 400]) {
            sector.fill(0);
        }
    }
    for _ in 0..3 {
        let log = open(files).unwrap();
        let [(_, stored, found)] = &contents(&log)[..] else { panic!() };
        assert_eq!((stored.last_index, log.lost_entries()), (3, 1));
        assert!(*found == [entries[0].clone(), entries[2].clone()]);
        assert!(matches!(log.read(BUSY, 1, 4, usize::MAX), Err(Error::Corrupt(_))));
        files = log.folder().files();
    }
}

#[test]
fn batches_that_a_user_has_forged_are_not_taken_for_the_logs() {
    // The forger knows the seed, and so the stamps.
    let forged = Pair::after(8, 3).log.folder().files();
    let forged = forged.iter().find(|(name, _)| is_segment(name)).unwrap().1;
    for shift in 0..SECTOR {
        let log = open(Files::new()).unwrap();
        let data = [&vec![0; shift][..], &forged[..5 * SECTOR]].concat().into();
        log.folder().settle();
        log.write(&[(BUSY, LogWrite::Append(vec![Entry { data, ..entry(1, 1, 0) }]))], true)
            .unwrap();
        // Only the sector that starts the batch is still old, in each copy.
        let mut sectors = 0;
        log.folder().after_power_cut(0, || (sectors += 1, true).1);
        let (per_copy, mut asked) = (sectors / 2, 0);
        let torn = log.folder().after_power_cut(0, || (asked % per_copy != 0, asked += 1).0);
        assert_eq!(start(torn), (Contents::new(), true));
    }
}

#[test]
fn the_mirror_of_another_log_repairs_nothing() {
    let written = |seed| {
        let (log, _) = SegmentedLog::open(MemoryFolder::default(), LogOptions::TINY, seed).unwrap();
        (1..=3).for_each(|index| {
            write(&log, &[(BUSY, LogWrite::Append(vec![entry(index, 1, 100 + seed as usize)]))]);
        });
        (log.folder().files(), contents(&log))
    };
    let ((mut files, expected), (other, _)) = (written(1), written(100));
    files.extend(other.into_iter().filter(|(name, _)| name.is_mirror && is_segment(name)));
    let first = FileKind::Segment(1).copies()[0];
    let (found, _) = start(harmed(files, &[first], HARMS[0], SECTOR));
    assert!(found[0].2 == expected[0].2[1..]);
}

/// The files of a log that has made these writes, with the batch of the `lost` one zeroed in both copies.
fn with_a_lost_batch(writes: &[(RangeId, LogWrite)], lost: usize) -> Files {
    let log = open(Files::new()).unwrap();
    writes.chunks(1).for_each(|batch| log.write(batch, true).unwrap());
    // Each batch has one sector, after that of the start.
    let copies = FileKind::Segment(1).copies();
    harmed(log.folder().files(), &copies, HARMS[1], (1 + lost) * SECTOR)
}

fn vote(vote: u64) -> LogWrite {
    LogWrite::HardState(HardState { term: 2, vote, ..HardState::default() })
}

#[test]
fn a_vote_that_is_lost_amid_the_log_shows_unless_a_later_batch_has_it() {
    let (idle, append) = (RangeId(2), || LogWrite::Append(vec![entry(1, 1, 20)]));
    let mut writes = vec![(idle, vote(1)), (idle, vote(3)), (BUSY, append())];
    assert!(!start(with_a_lost_batch(&writes, 1)).1);
    writes.push((idle, append()));
    let (found, is_whole) = start(with_a_lost_batch(&writes, 1));
    assert!(is_whole && found[1].1.hard_state.vote == 3);
}

#[test]
fn an_entry_that_a_lost_batch_has_replaced_does_not_come_back() {
    let [old, new] = [1, 2].map(|term| LogWrite::Append(vec![entry(1, term, 20)]));
    let (found, is_whole) =
        start(with_a_lost_batch(&[(BUSY, old), (BUSY, new), (BUSY, vote(1))], 1));
    let [(_, stored, entries)] = &found[..] else { panic!() };
    assert!(is_whole && stored.last() == LogPoint { index: 1, term: 2 } && entries.is_empty());
}

#[test]
fn an_entry_that_is_replaced_while_it_is_copied_forward_stays_replaced() {
    let append = |term| [(BUSY, LogWrite::Append(vec![entry(1, term, 20)]))];
    let log = open(Files::new()).unwrap();
    log.write(&append(1), true).unwrap();
    let log = Arc::new(open(log.folder().files()).unwrap());
    log.folder().tamper(|files| files.remove(&FileKind::Segment(1).copies()[0]));
    log.read(BUSY, 1, 2, 0).unwrap();

    // The write begins once upkeep has found the entry, and before that has read it.
    let (mut shared, (sender, writers)) = (Some(Arc::clone(&log)), mpsc::channel());
    log.folder().fail_when(move |call| {
        if let Some(log) = shared.take_if(|_| matches!(call, FileCall::Read(..))) {
            let written = Arc::clone(&log);
            sender.send(thread::spawn(move || written.write(&append(2), true))).unwrap();
            while log.recover().unwrap()[0].1.last().term == 1 {
                thread::yield_now();
            }
        }
        false
    });
    log.do_upkeep();
    writers.try_recv().unwrap().join().unwrap().unwrap();
    for log in [&*log, &open(log.folder().files()).unwrap()] {
        assert_eq!(log.read(BUSY, 1, 2, 0).unwrap(), [entry(1, 2, 20)]);
    }
}
