//! Piles credits up behind one that is undecided, and reports for how long that holds up the node's thread: at each
//! sweep, and when a successor inherits the pile.
//!
//!     scripts/cargo run --release -p tally-txn --example pile -- 500000

use std::time::{Duration, Instant};

use tally_storage::Answer;
use tally_txn::*;
use tally_types::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CALLER: Caller = Caller::new(Origin::Node(NodeId(1)), CallId(1));
const CREDITS_PER_ENTRY: u64 = 1000;

fn time<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let (began, result) = (Instant::now(), work());
    println!("{:7.1} ms {what}", began.elapsed().as_secs_f64() * 1e3);
    result
}

/// Makes every intent overdue, and sweeps twice.
fn sweep(whose: &str, tenure: &mut Tenure, guard: &mut LeaseGuard) {
    guard.uptime = guard.uptime + Duration::from_secs(2);
    for which in ["first", "second"] {
        time(&format!("for the {whose}'s {which} sweep"), || tenure.sweep(guard));
    }
    println!("        and it has {} effects", tenure.take_effects().count());
}

fn main() {
    let count: u64 = std::env::args().nth(1).and_then(|it| it.parse().ok()).expect("give a count");
    let (zero, span, key) = (Timestamp::ZERO, Span::of_prefix(1), Key::new(&[1; 10]));
    let timestamps = &mut TimestampAllocator::new(Some(TimestampLane(1)), 0, zero);
    let clock = Interval { earliest: zero, latest: zero };
    let guard =
        &mut LeaseGuard { uptime: Uptime::ZERO, clock, lease_end: Timestamp::MAX, timestamps };

    let (mut locks, mut implied) = (Locks::default(), ImpliedChanges::default());
    let mut tenure = Tenure::new(guard, span.clone(), zero, &locks, zero, 1);
    tenure.set_spare_intents(count as usize);
    tenure.serve_data(guard, CALLER, DataRequest::Read { key: key.clone(), when: When::Now });
    tenure.loaded(guard, &key, Answer::Head(Head::default()));
    for number in 1..=count {
        let attempt = Attempt { began: Timestamp(number << 10), incarnation: 1 };
        let id = Key::concat(&[&[2], &number.to_be_bytes(), format!("\0{number:016x}").as_bytes()]);
        let ranked =
            Op { key: key.clone(), expect: Expect::Anything, action: Action::Add(1) }.into();
        tenure.serve_protocol(guard, CALLER, ProtocolRequest::Prepare { id, attempt, ranked });
        if number > 1 {
            let (key, decision) = (key.clone(), Decision::Commit(attempt.began));
            tenure.serve_protocol(
                guard,
                CALLER,
                ProtocolRequest::Resolve { key, attempt, decision },
            );
        }
        if number.is_multiple_of(CREDITS_PER_ENTRY) {
            let redo = tenure.take_redo(number / CREDITS_PER_ENTRY).expect("it has new intents");
            redo.apply_to(&mut locks, &mut implied);
            tenure.take_effects().for_each(drop);
        }
    }
    sweep("leaseholder", &mut tenure, guard);
    let mut successor = time("to inherit", || Tenure::new(guard, span, zero, &locks, zero, 1));
    sweep("successor", &mut successor, guard);
}
