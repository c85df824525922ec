//! A history on disk gets the same verdict as in memory, on one machine or shared among several.

use std::fs::{self, File};

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tally_checker::*;

#[path = "common/machines.rs"]
mod machines;

use machines::{assert_same_verdict, check_together, write};

const ACCOUNTS: u64 = 1000;

/// A correct serial run, long enough to fill many blocks and windows.
fn history(events: u64) -> Vec<Event> {
    let mut rng = SmallRng::seed_from_u64(1);
    let mut books = vec![100; ACCOUNTS as usize];
    let accounts = (0..ACCOUNTS).map(|account| (account, Terms::default(), 100)).collect();
    let baseline = Event { start: 0, end: 0, op: Op::Baseline { timestamp: 0, accounts } };
    let mut history = vec![baseline];
    for id in 1..events {
        let timestamp = id * 50_000;
        let payer = rng.random_range(0..ACCOUNTS);
        let op = if rng.random() {
            let balances = [(payer, Some(books[payer as usize]))].into();
            Op::Read { when: When::Strong, timestamp, balances }
        } else {
            let (payee, amount) = ((payer + 1) % ACCOUNTS, rng.random_range(1..50));
            let legs: Legs = [(payer, -amount), (payee, amount)]
                .map(|(account, amount)| Leg { account, amount, currency: Currency::USD })
                .into_iter()
                .collect();
            let declined = (books[payer as usize] < amount).then_some(Reason::InsufficientFunds);
            if declined.is_none() {
                legs.iter().for_each(|leg| books[leg.account as usize] += leg.amount);
            }
            let answer = Ok(Outcome { timestamp, declined, blamed: declined.map(|_| payer) });
            Op::Transfer { id: TransferId { payer, id }, legs, answer }
        };
        history.push(Event {
            start: timestamp - 9,
            end: timestamp + rng.random_range(0..1 << 20),
            op,
        });
    }
    history
}

#[test]
fn the_verdict_is_the_same_on_disk() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("history");
    let mut history = history(800_000);
    // A retry at the very end must meet its first copy, from the other end of the file.
    let first = history.iter().position(|event| matches!(event.op, Op::Transfer { .. })).unwrap();
    history.push(history[first].clone());
    write(&history, &path);
    let report = check_file(&File::open(&path).unwrap(), directory.path()).unwrap();
    assert!(report.passed() && report.counts.declined > 0, "{report}");
    assert_eq!(report, check(history.clone()));

    let Some(Event { op: Op::Transfer { answer: Ok(outcome), .. }, .. }) = history.last_mut()
    else {
        unreachable!()
    };
    outcome.timestamp += 1;
    write(&history, &path);
    let report = check_file(&File::open(&path).unwrap(), directory.path()).unwrap();
    assert!(matches!(report.violations[..], [Violation::TwoOutcomes { .. }]), "{report}");
}

#[test]
fn a_damaged_file_is_an_error_and_not_a_verdict() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("history");
    write(&history(1000), &path);
    let whole = fs::read(&path).unwrap();
    let mut flipped = whole.clone();
    flipped[100] ^= 1;
    for damaged in [&flipped[..], &whole[..whole.len() - 1], b"hello"] {
        fs::write(&path, damaged).unwrap();
        assert!(check_file(&File::open(&path).unwrap(), directory.path()).is_err());
    }
}

/// A decline that names no account leaves the replay one shard.
#[test]
fn a_long_history_that_is_not_plain_is_shared_too() {
    let mut history = history(100_000);
    for event in &mut history {
        if let Op::Transfer { answer: Ok(outcome), .. } = &mut event.op {
            outcome.blamed = None;
        }
    }
    assert!(assert_same_verdict(&history, 3).passed());
}

/// Spoils the event at `index`, in one of the ways in which a database could.
fn plant(history: &mut Vec<Event>, index: usize, rng: &mut SmallRng) {
    let mut copy = history[index].clone();
    let Event { start, end, op } = &mut history[index];
    match (op, rng.random_range(0..4)) {
        // It is ordered before writes that were acknowledged before it began.
        (_, 0) => (*start, *end) = (*start + (1 << 21), *end + (1 << 21)),
        (Op::Read { balances, .. }, 1) => balances[0].1 = None,
        (Op::Read { balances, .. }, _) => balances[0].1 = balances[0].1.map(|it| it + 1),
        // It was known before operations with earlier timestamps began.
        (Op::Transfer { .. }, 1) => (*start, *end) = (0, start.saturating_sub(60_000)),
        (Op::Transfer { answer: Ok(outcome), legs, .. }, 2) => {
            outcome.declined = outcome.declined.xor(Some(Reason::InsufficientFunds));
            outcome.blamed = outcome.declined.map(|_| legs[0].account);
        }
        (Op::Transfer { answer: Ok(outcome), .. }, _) => {
            outcome.timestamp += 1;
            copy.end += 1;
            history.push(copy);
        }
        _ => unreachable!(),
    }
}

#[test]
fn planted_errors_are_found_alike_by_any_number_of_machines() {
    let (mut rng, sound) = (SmallRng::seed_from_u64(2), history(5000));
    for trial in 0..60 {
        let mut history = sound.clone();
        plant(&mut history, rng.random_range(100..4000), &mut rng);
        let report = assert_same_verdict(&history, 1 + trial % 5);
        assert!(!report.passed(), "trial {trial}");
    }
}

#[test]
fn one_machine_s_damaged_file_leaves_no_machine_with_a_verdict() {
    let directory = tempfile::tempdir().unwrap();
    let paths = [0, 1, 2].map(|machine| directory.path().join(machine.to_string()));
    paths.iter().for_each(|path| write(&history(1000), path));
    let mut bytes = fs::read(&paths[1]).unwrap();
    bytes[100] ^= 1;
    fs::write(&paths[1], bytes).unwrap();
    assert!(check_together(&paths, 2, |_| directory.path()).iter().all(Result::is_err));

    write(&history(1000), &paths[1]);
    let missing = directory.path().join("missing");
    let scratch = |machine| if machine == 2 { &missing } else { directory.path() };
    assert!(check_together(&paths, 2, scratch).iter().all(Result::is_err));
}
