use std::{collections::VecDeque, iter, ops::Range, time::Duration};

use tally_range::StrongRead;
use tally_txn::{Caller, Origin};
use tally_types::{
    Action, Call, CallId, Expect, Key, Map, Op, RangeId, Span, Transaction, Value, When,
};

use super::{super::limits::*, *};
use crate::sorting::describe;

const TURN: u64 = MAX_WEIGHT_PER_TURN as u64;
const ACCOUNT: u64 = MAX_COMMITS_PER_ACCOUNT as u64;
const CLEAR: Backpressure = Backpressure { engine: false, participants: false };
const ENGINE: Backpressure = Backpressure { engine: true, participants: false };
const PARTICIPANTS: Backpressure = Backpressure { engine: false, participants: true };

/// Plays the node. Calls are known by their numbers.
struct Rig {
    queue: AdmissionQueue,
    now: Uptime,
    taken: Vec<u64>,
    refused: Vec<u64>,
    /// Of the calls that were taken.
    callers: Map<u64, Caller>,
}

fn read(_: u64) -> Request {
    DataRequest::Find(Key::default()).into()
}

fn payment(payer: u64, payee: u64) -> Request {
    let op = |account: u64, amount| Op {
        key: Key::new(&account.to_be_bytes()),
        expect: Expect::Anything,
        action: Action::Add(amount),
    };
    let (id, ops) = (Key::default(), vec![op(payer, -1), op(payee, 1)]);
    DataRequest::Commit(Transaction { id, memo: Value::default(), ops, scanned: None }.into())
        .into()
}

fn applicant(number: u64, copy: u64, request: Request, now: Uptime) -> Applicant {
    Applicant::new(Origin::Client(1), Call::new(CallId(number << 8 | copy), request), now)
}

impl Rig {
    fn new(backpressure: Backpressure) -> Self {
        let mut queue = AdmissionQueue::new(&Limits::default());
        queue.end_turn(backpressure);
        Self {
            queue,
            now: Uptime::ZERO,
            taken: Vec::new(),
            refused: Vec::new(),
            callers: Map::default(),
        }
    }

    fn offer(&mut self, numbers: Range<u64>, request: impl Fn(u64) -> Request) {
        self.offer_copies(1, numbers, request);
    }

    fn offer_copies(&mut self, copy: u64, numbers: Range<u64>, request: impl Fn(u64) -> Request) {
        for number in numbers {
            let applicant = applicant(number, copy, request(number), self.now);
            if let Some(admitted) = self.queue.offer(self.now, applicant) {
                self.taken.push(number);
                self.callers.insert(number, admitted.caller());
            }
        }
    }

    /// Offers reads in lists of 64.
    fn offer_lists(&mut self, numbers: Range<u64>) {
        for numbers in Vec::from_iter(numbers).chunks(64) {
            let read = |it: &u64| StrongRead {
                origin: Origin::Client(1),
                id: CallId(it << 8 | 1),
                key: Key::default(),
            };
            let reads = numbers.iter().map(read).collect();
            let list = ReadList {
                range: RangeId::FIRST_DATA,
                layout_version: 1,
                calls: reads,
                arrived: self.now,
            };
            if self.queue.offer_reads(self.now, list).is_some() {
                self.taken.extend(numbers);
            }
        }
    }

    /// Offers commits as one list.
    fn offer_listed(&mut self, numbers: Range<u64>, request: impl Fn(u64) -> Request) {
        let listed = |number| {
            let applicant = applicant(number, 1, request(number), self.now);
            let Request::Data(DataRequest::Commit(it)) = &applicant.call.request else { panic!() };
            describe(applicant.caller(), it.clone(), &Span::of_schemas())
        };
        let mut commits = Vec::from_iter(numbers.map(listed));
        self.queue.offer_commits(self.now, &mut commits, self.now);
        for PlainCommit { caller, .. } in commits {
            self.taken.push(caller.id.0 >> 8);
            self.callers.insert(caller.id.0 >> 8, caller);
        }
    }

    fn answer(&mut self, numbers: Range<u64>) {
        numbers.for_each(|it| self.queue.answered(self.callers[&it].permit, true));
    }

    /// Ends the turn, and returns the calls that it took.
    fn turn(&mut self, then_wait: Duration, backpressure: Backpressure) -> Vec<u64> {
        self.queue.advance(self.now);
        for queued in iter::from_fn(|| self.queue.pop()) {
            match queued {
                Queued::Call(applicant) => {
                    self.taken.push(applicant.call.id.0 >> 8);
                    self.callers.insert(applicant.call.id.0 >> 8, applicant.caller());
                }
                Queued::Reads(list) => self.taken.extend(list.calls.iter().map(|it| it.id.0 >> 8)),
            }
        }
        self.refused.extend(self.queue.take_refusals(self.now).iter().map(|(it, _)| it.id.0 >> 8));
        self.queue.end_turn(backpressure);
        self.now = self.now + then_wait;
        mem::take(&mut self.taken)
    }

    /// Takes turns that are `gap` apart, and returns all that they took.
    fn turns(&mut self, count: usize, gap: Duration) -> Vec<u64> {
        (0..count).flat_map(|_| self.turn(gap, CLEAR)).collect()
    }
}

#[test]
fn a_turn_takes_the_oldest_calls_and_none_while_the_engine_is_behind() {
    let mut rig = Rig::new(CLEAR);
    rig.offer(0..5 * TURN / 2, read);
    assert!(rig.turn(Duration::ZERO, ENGINE).into_iter().eq(0..TURN));
    assert!(rig.turn(Duration::ZERO, CLEAR).is_empty());
    assert!(rig.turn(Duration::ZERO, CLEAR).into_iter().eq(TURN..2 * TURN));
    assert_eq!(rig.queue.waiting(), MAX_WEIGHT_PER_TURN / 2);
}

#[test]
fn commits_in_a_list_are_taken_queued_and_refused_just_as_single_ones_are() {
    // Two in three crowd one account, whose commits are never answered.
    let mixed = |it: u64| payment(if it.is_multiple_of(3) { 2 * it + 2 } else { 1 }, 2 * it + 3);
    let [mut single, mut listed] = [(); 2].map(|()| Rig::new(CLEAR));
    for (turn, pressure) in (0..40).zip([CLEAR, CLEAR, ENGINE, PARTICIPANTS].into_iter().cycle()) {
        let numbers = turn * 3 * TURN / 2..(turn + 1) * 3 * TURN / 2;
        single.offer(numbers.clone(), mixed);
        listed.offer_listed(numbers, mixed);
        let taken = [&mut single, &mut listed].map(|rig| {
            let taken = rig.turn(QUEUE_TIMEOUT / 10, pressure);
            taken.iter().filter(|it| it.is_multiple_of(3)).for_each(|it| rig.answer(*it..*it + 1));
            taken
        });
        assert_eq!(taken[0], taken[1], "in turn {turn}");
        assert_eq!(single.callers, listed.callers);
    }
    assert!(!single.refused.is_empty() && single.refused == listed.refused);
}

#[test]
fn heavy_calls_that_came_together_are_spread_over_turns() {
    let history = |_| {
        Request::from(DataRequest::History { key: Key::default(), when: When::Now, limit: 1000 })
    };
    let mut rig = Rig::new(CLEAR);
    rig.offer(0..100, history);
    let taken = rig.turn(Duration::ZERO, CLEAR).len();
    assert!(taken < 20 && rig.queue.waiting() == (100 - taken) * history(0).weight());
}

#[test]
fn a_burst_that_the_node_works_through_is_taken_whole() {
    let mut rig = Rig::new(CLEAR);
    rig.offer(0..80 * TURN, read);
    assert!(rig.turns(100, QUEUE_TIMEOUT / 100).into_iter().eq(0..80 * TURN));
    assert!(rig.refused.is_empty());
}

#[test]
fn what_a_slow_node_cannot_take_in_time_is_refused_and_never_reaches_it() {
    let mut rig = Rig::new(CLEAR);
    rig.offer(0..5 * TURN, read);
    assert!(rig.turns(5, QUEUE_TIMEOUT * 2 / 5).into_iter().eq(0..3 * TURN));
    assert!(rig.refused.into_iter().eq(3 * TURN..5 * TURN));
}

#[test]
fn a_queue_is_kept_short_only_while_it_stands() {
    let mut rig = Rig::new(CLEAR);
    let mut overload = |turns| {
        for _ in 0..turns {
            rig.offer(0..2 * TURN, read);
            rig.turn(QUEUE_TIMEOUT / 20, CLEAR);
        }
        (rig.queue.waiting(), rig.refused.len())
    };
    assert_eq!(overload(30), (30 * MAX_WEIGHT_PER_TURN, 0), "so far it could be a burst");
    assert!(overload(60).0 <= 2 * MAX_WEIGHT_PER_TURN);

    rig.turns(10, STANDING_QUEUE_MEMORY / 5);
    rig.offer(0..30 * TURN, read);
    assert_eq!(rig.queue.waiting(), 29 * MAX_WEIGHT_PER_TURN);
}

#[test]
fn a_queue_that_fills_before_anything_times_out_stands_and_a_stall_does_not_end_that() {
    let mut rig = Rig::new(ENGINE);
    rig.offer(0..MAX_QUEUED as u64, read);
    rig.turn(OVERLOADED_AFTER, ENGINE);
    rig.offer(0..1, read);
    rig.turn(Duration::ZERO, ENGINE);
    assert_eq!(rig.queue.waiting(), 0);

    rig.offer(0..TURN, read);
    rig.turn(2 * STANDING_QUEUE_MEMORY, ENGINE);
    rig.turn(Duration::ZERO, ENGINE);
    assert_eq!(rig.queue.waiting(), 0);
}

#[test]
fn memory_is_bounded_however_many_accounts_are_crowded() {
    let mut rig = Rig::new(ENGINE);
    let flood = 3 * MAX_QUEUED as u64;
    rig.offer(0..flood, |number| payment(number % 8, 100));
    rig.offer(flood..2 * flood, |number| payment(number, number + flood));
    assert!((2 * MAX_QUEUED..=3 * MAX_QUEUED).contains(&rig.queue.waiting()));
}

#[test]
fn a_small_node_queues_few_reads_and_goes_by_their_number() {
    let history = |_| {
        Request::from(DataRequest::History { key: Key::default(), when: When::Now, limit: 1000 })
    };
    let mut rig = Rig::new(ENGINE);
    rig.queue = AdmissionQueue::new(&Limits { queued_reads: 100, ..Limits::default() });
    rig.queue.end_turn(ENGINE);
    rig.offer(0..150, history);
    assert!(rig.turns(100, Duration::ZERO).into_iter().eq(0..100));
    assert!(rig.refused.into_iter().eq(100..150));
}

#[test]
fn retries_go_before_calls_that_can_still_be_refused() {
    let mut rig = Rig::new(CLEAR);
    rig.offer(0..2 * TURN, read);
    rig.offer_copies(2, 0..TURN, read);
    for expected in [0..TURN, 0..TURN, TURN..2 * TURN] {
        assert!(rig.turn(QUEUE_TIMEOUT / 10, CLEAR).into_iter().eq(expected));
    }
}

#[test]
fn backpressure_holds_back_only_the_calls_that_would_add_to_it() {
    for (backpressure, expected) in [(ENGINE, &[2][..]), (PARTICIPANTS, &[1, 2])] {
        let mut rig = Rig::new(backpressure);
        rig.offer(0..1, |_| payment(1, 2));
        rig.offer(1..2, read);
        rig.offer(2..3, |_| Request::Ping);
        assert_eq!(rig.turn(Duration::ZERO, CLEAR), expected);
    }
}

#[test]
fn a_backlog_of_reads_does_not_starve_writes() {
    let mut rig = Rig::new(ENGINE);
    rig.offer(0..10 * TURN, read);
    rig.offer(10 * TURN..20 * TURN, |number| payment(number % 100, 100 + number % 100));
    rig.turn(Duration::ZERO, CLEAR);
    let writes = rig.turn(Duration::ZERO, CLEAR).into_iter().filter(|it| *it >= 10 * TURN);
    assert!((MAX_WEIGHT_PER_TURN / 2..MAX_WEIGHT_PER_TURN * 3 / 4).contains(&writes.count()));
}

#[test]
fn other_accounts_pass_a_crowded_payer_or_payee() {
    for flood in [|n| payment(1, 10 + n % 100), |n| payment(10 + n % 100, 1)] {
        let mut rig = Rig::new(CLEAR);
        rig.offer(0..3 * ACCOUNT, flood);
        assert!(rig.turns(10, Duration::ZERO).into_iter().eq(0..ACCOUNT));
        rig.offer(99_999..100_000, |_| payment(2, 3));
        assert_eq!(rig.turn(Duration::ZERO, CLEAR), [99_999]);

        rig.answer(0..10);
        assert!(rig.turns(10, Duration::ZERO).into_iter().eq(ACCOUNT..ACCOUNT + 10));
    }
}

#[test]
fn an_idle_account_passes_a_flood_on_many_others() {
    let mut rig = Rig::new(CLEAR);
    rig.offer(0..50 * TURN, |number| payment(number % 100, 100 + number % 100));
    rig.turn(Duration::ZERO, CLEAR);
    rig.offer(99_999..100_000, |_| payment(200, 201));
    assert!(rig.turn(Duration::ZERO, CLEAR).contains(&99_999));
}

#[test]
fn a_stuck_account_gets_a_trickle_and_the_rest_is_refused() {
    let mut rig = Rig::new(CLEAR);
    rig.offer(0..5 * ACCOUNT, |_| payment(1, 2));
    assert!(rig.turns(200, QUEUE_TIMEOUT / 100).into_iter().eq(0..2 * ACCOUNT));
    assert!(rig.refused.into_iter().eq(2 * ACCOUNT..5 * ACCOUNT));
    assert_eq!(rig.queue.waiting(), 0);
}

/// Offers one payer's commits at 200,000 a second for half a second, and answers each after `millis`.
/// Returns the most that were under way.
fn serve_a_hot_payer(rig: &mut Rig, millis: usize, has_outcome: bool) -> usize {
    let (mut under_way, mut most) = (VecDeque::from(vec![Vec::new(); millis]), 0);
    for first in (0..100_000).step_by(200) {
        for number in under_way.pop_front().unwrap() {
            rig.queue.answered(rig.callers[&number].permit, has_outcome);
        }
        rig.offer(first..first + 200, |number| payment(1, 10 + number));
        under_way.push_back(rig.turn(Duration::from_millis(1), CLEAR));
        most = most.max(under_way.iter().map(Vec::len).sum());
    }
    most
}

#[test]
fn an_account_whose_commits_are_prompt_is_not_held_back() {
    let mut rig = Rig::new(CLEAR);
    let most = serve_a_hot_payer(&mut rig, 25, true);
    assert_eq!((rig.queue.waiting(), rig.refused.len()), (0, 0));
    assert!(rig.queue.prepare_limit() >= 2 * most);

    rig.turns(2, Duration::from_secs(1));
    assert_eq!(rig.queue.prepare_limit(), MAX_QUEUED_PREPARES);
}

#[test]
fn neither_slow_commits_nor_prompt_rejections_widen_an_accounts_window() {
    for (millis, has_outcome) in [(100, true), (25, false)] {
        let most = serve_a_hot_payer(&mut Rig::new(CLEAR), millis, has_outcome);
        assert!(most <= MAX_COMMITS_PER_ACCOUNT, "{most}");
    }
}

#[test]
fn distance_is_not_taken_for_a_queue() {
    let mut rig = Rig::new(CLEAR);
    rig.queue.set_distance(Duration::from_millis(60));
    assert!(serve_a_hot_payer(&mut rig, 100, true) >= 2 * MAX_COMMITS_PER_ACCOUNT);
}

#[test]
fn a_turn_takes_more_calls_only_while_turns_are_short() {
    let most_taken = |gap| {
        let mut rig = Rig::new(CLEAR);
        rig.offer(0..60 * TURN, read);
        (0..20).map(|_| rig.turn(gap, CLEAR).len()).max().unwrap()
    };
    assert_eq!(most_taken(TARGET_TURN_TIME / 4), MAX_WINDOW_GROWTH * MAX_WEIGHT_PER_TURN);
    assert_eq!(most_taken(TARGET_TURN_TIME), MAX_WEIGHT_PER_TURN);
}

#[test]
fn a_node_is_overloaded_only_if_calls_wait_for_the_node_itself() {
    for (backpressure, expected) in [(ENGINE, true), (PARTICIPANTS, false)] {
        let mut rig = Rig::new(backpressure);
        rig.offer(0..1, |_| payment(1, 2));
        (0..2).for_each(|_| _ = rig.turn(OVERLOADED_AFTER, backpressure));
        assert_eq!(rig.queue.is_overloaded(rig.now), expected);
        assert!(!rig.queue.is_overloaded(rig.now + OVERLOAD_MEMORY));
    }
}

/// Bug 94.
#[test]
fn a_slow_log_overloads_a_node_once_commits_have_to_wait() {
    let mut rig = Rig::new(CLEAR);
    for (numbers, expected) in [(0..ACCOUNT, false), (ACCOUNT..2 * ACCOUNT, true)] {
        rig.offer(numbers, |_| payment(1, 2));
        rig.turns(10, Duration::ZERO);
        rig.queue.note_sync_time(rig.now, Duration::from_millis(150));
        assert_eq!(rig.queue.is_overloaded(rig.now), expected);
    }
}

#[test]
fn a_list_weighs_as_much_as_its_reads_and_each_of_them_is_refused() {
    let mut rig = Rig::new(CLEAR);
    rig.offer_lists(0..3 * TURN);
    assert!(rig.turn(Duration::ZERO, CLEAR).into_iter().eq(0..TURN));
    assert!(rig.turn(QUEUE_TIMEOUT, ENGINE).into_iter().eq(TURN..2 * TURN));
    assert!(rig.turn(Duration::ZERO, CLEAR).is_empty());
    assert!(rig.refused.into_iter().eq(2 * TURN..3 * TURN));
    assert_eq!(rig.queue.waiting(), 0);
}

fn large_payment(payer: u64, payee: u64) -> Request {
    let Request::Data(DataRequest::Commit(plain)) = payment(payer, payee) else { unreachable!() };
    let memo = Value::new(&[0; FREE_PAYLOAD_BYTES + 500]);
    DataRequest::Commit(Transaction { memo, ..(*plain).clone() }.into()).into()
}

#[test]
fn a_crowded_accounts_large_payloads_leave_room_for_those_of_others() {
    let mut rig = Rig::new(CLEAR);
    rig.queue = AdmissionQueue::new(&Limits { payload_bytes: 10_000, ..Limits::default() });
    rig.offer(0..100, |_| large_payment(1, 2));
    rig.offer(100..101, |_| large_payment(3, 4));
    assert_eq!(rig.turns(2, Duration::ZERO), Vec::from_iter((0..16).chain([100])));
    rig.answer(100..101);
    rig.answer(0..4);
    assert_eq!(rig.turns(2, Duration::ZERO), Vec::from_iter(16..20));
}

#[test]
fn large_payloads_wait_for_each_other_and_plain_transfers_pass_them() {
    let large = |number: u64| large_payment(2 * number, 2 * number + 1);
    let mut rig = Rig::new(CLEAR);
    rig.queue = AdmissionQueue::new(&Limits { payload_bytes: 5000, ..Limits::default() });
    rig.offer(0..30, large);
    rig.offer(30..31, |_| payment(100, 101));
    assert!(rig.turns(2, Duration::ZERO).into_iter().eq((0..10).chain([30])));
    rig.answer(0..4);
    assert!(rig.turns(2, Duration::ZERO).into_iter().eq(10..14));
    assert!(rig.refused.is_empty());
}
