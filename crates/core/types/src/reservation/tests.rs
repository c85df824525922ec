use std::{collections::BTreeSet, time::Duration};

use super::*;
use crate::{DataRequest, Head, Key, Response, Row, Uptime, Value, Version, wire};

/// A row's history, beside a plain list of what is left of each reservation.
#[derive(Default)]
struct Books {
    heads: Vec<Head>,
    reserved: Reservations,
    index: Option<ReservationIndex>,
    found: FoundReservations,
    model: Vec<(Reservation, u64)>,
}

impl Books {
    fn head(&self) -> &Head {
        self.heads.last().unwrap()
    }

    fn write(&mut self, change: Option<Note>, at: Timestamp) {
        let is_tied = self.heads.pop_if(|last| last.written == at).is_some();
        self.reserved.write(change, (at, is_tied), &mut self.index, &mut self.found);
        let row = Row { reserved: self.reserved.clone(), ..Row::new(Value::default(), 0, 0) };
        let row = Some(wire::decode(&wire::encode(&row)).unwrap());
        self.heads.push(Head { written: at, row });
    }

    /// Returns whether the page was the last.
    fn read_page(&self, rebuild: &mut Rebuild, limit: usize) -> bool {
        rebuild.add_page(self.page(rebuild.request(1), limit)).unwrap()
    }

    fn page(&self, request: DataRequest, limit: usize) -> Response {
        let DataRequest::HistoryAfter { at, after, .. } = request else { panic!() };
        let heads = self.heads.iter().rev().skip_while(|head| head.written > at);
        let heads = heads.take_while(|head| head.written > after).take(limit);
        let versions = Vec::from_iter(heads.map(|head| Version::new(head.clone(), 0, None)));
        let next = versions.last().map(|last| last.head.written.previous());
        Response::History { at, versions, next }
    }

    fn check(&self, at: Timestamp) {
        let in_force = || self.model.iter().filter(|(each, _)| at < each.until);
        let (count, sum) = (in_force().count(), in_force().map(|it| i128::from(it.1)).sum());
        let (exact, bound) = (Reserved { count, sum, is_exact: true }, self.reserved.at(at, None));
        assert!(bound.count >= count && bound.sum >= sum && (!bound.is_exact || bound == exact));
        let lapses = self.model.iter().map(|(each, _)| each.until).filter(|until| *until <= at);
        assert!(lapses.max().unwrap_or_default() <= self.head().changed_by(at));
        let index = self.index.as_ref();
        if index.is_some() || !self.reserved.is_summarized() {
            assert_eq!(self.reserved.at(at, index), exact);
            assert_eq!(self.reserved.in_force(at, index).len(), count);
            assert!(
                in_force().all(|(it, left)| self.reserved.left_of(it, at, index) == Some(*left))
            );
        }
    }
}

fn random() -> impl FnMut(u64) -> u64 {
    let mut state = 1u64;
    move |bound| {
        state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (state >> 33) % bound
    }
}

/// Rows fill and empty, writes tie, and indexes are lost and then rebuilt while writes go on.
#[test]
fn summaries_and_rebuilt_indexes_agree_with_a_plain_list() {
    let mut below = random();
    let (mut books, mut at, mut rebuild) = (Books::default(), Timestamp(1), None::<Rebuild>);
    let (mut rebuilt, mut relisted, mut follower) = (0, 0, IndexFollower::default());
    for step in 0..60_000 {
        at.0 += if below(5000) == 0 { 100_000 } else { below(8) };
        books.model.retain(|(each, _)| at < each.until);
        let reserves = if step / 1000 % 2 == 0 { 5 } else { 1 };
        let place = below(books.model.len().max(1) as u64) as usize;
        let change = match (below(10), books.model.get_mut(place)) {
            (kind, _) if kind < reserves => {
                let (until, amount) = (Timestamp(at.0 + 1 + below(5000)), 1 + below(100));
                let reservation = Reservation { owner: step, since: at, until, amount };
                books.model.push((reservation, amount));
                Some(Note::Stands(reservation, 0))
            }
            (7, Some((reservation, left))) => {
                let amount = below(*left + 1);
                *left -= amount;
                Some(Note::Taken(*reservation, amount))
            }
            (8, Some(_)) => {
                let (reservation, left) = books.model.swap_remove(place);
                Some(Note::Released(reservation, below(left + 1)))
            }
            _ => None,
        };
        let was_summarized = books.reserved.is_summarized();
        books.write(change, at);
        relisted += usize::from(was_summarized && !books.reserved.is_summarized());

        rebuild.take_if(|rebuild| !rebuild.add_write(books.head()));
        if let Some(done) = rebuild.take_if(|rebuild| books.read_page(rebuild, 20)) {
            (books.index, rebuilt) = (Some(done.finish()), rebuilt + 1);
        } else if below(100) == 0 {
            (books.index, rebuild) = (None, Rebuild::new(&Key::default(), books.head()));
            // No rebuild begins in the middle of a version.
            at.0 += 1;
        }
        if step % 7 == 0 && step % 3000 < 2000 && books.reserved.is_summarized() {
            follower.aim_at(&Key::default(), books.head());
            while let Some(request) = follower.request(1) {
                follower.add_page(books.page(request, 5)).unwrap();
            }
            assert_eq!(
                follower.index().in_force(at).count(),
                books.model.iter().filter(|it| at < it.0.until).count()
            );
            assert!(
                books.model.iter().all(|(it, left)| follower.index().left_of(it) == Some(*left))
            );
        }
        for ahead in [0, below(300)] {
            books.check(Timestamp(at.0 + ahead));
        }
    }
    assert!(rebuilt > 100 && relisted > 5, "{rebuilt} rebuilds, and {relisted} returns to a list");
}

/// Searches race writes to what they seek, and are narrowed early or late. Now and then the row has a checkpoint.
#[test]
fn searches_agree_with_a_plain_list() {
    let mut below = random();
    let (mut books, mut at, mut search) = (Books::default(), Timestamp(1), None::<Rebuild>);
    let (mut ever, mut standing, mut gone) = (Vec::new(), 0, 0);
    for step in 0..30_000 {
        at.0 += below(3);
        let place = below(books.model.len().max(1) as u64) as usize;
        let change = if books.model.len() < 30 + below(20) as usize {
            let reservation =
                Reservation { owner: step, since: at, until: Timestamp::MAX, amount: 1000 };
            books.model.push((reservation, 1000));
            ever.push(reservation);
            Note::Stands(reservation, 0)
        } else if below(3) == 0 {
            let (reservation, left) = books.model.swap_remove(place);
            Note::Released(reservation, below(left + 1))
        } else {
            let (reservation, left) = &mut books.model[place];
            let amount = below(*left / 2 + 1);
            *left -= amount;
            Note::Taken(*reservation, amount)
        };
        let is_exact = |books: &Books| books.reserved.at(at, None).is_exact;
        let stays_exact = is_exact(&books) && books.found.knows(change.reservation());
        books.write(Some(change), at);
        assert!(is_exact(&books) || !stays_exact);
        books.check(at);

        let latest = &ever[ever.len().saturating_sub(100)..];
        search.take_if(|search| !search.add_write(books.head()));
        if let Some(search) = search.as_mut().filter(|_| below(2) == 0) {
            let sought = (0..=below(5)).map(|_| latest[below(latest.len() as u64) as usize]);
            search.narrow(&BTreeSet::from_iter(sought));
        }
        match search.take_if(|search| books.read_page(search, 10)) {
            Some(done) if done.is_search() => done.finish_search(&mut books.found, Uptime::ZERO),
            _ if search.is_some() => {}
            _ => {
                (books.index, search) = (None, Rebuild::new(&Key::default(), books.head()));
                if let Some(mut whole) = search.take_if(|_| below(2) == 0) {
                    assert!(books.read_page(&mut whole, usize::MAX));
                    books.index.insert(whole.finish()).hurry_checkpoint();
                }
                at.0 += 1;
            }
        }
        for each in latest.iter().filter(|each| books.found.knows(each)) {
            let left = books.model.iter().find(|(it, _)| it == each).map(|(_, left)| *left);
            assert_eq!(books.found.left_of(each), left);
            *if left.is_some() { &mut standing } else { &mut gone } += 1;
        }
        if step % 500 == 0 {
            books.found.forget_older(Duration::ZERO, Uptime::ZERO);
        }
    }
    assert!(standing > 1000 && gone > 1000, "{standing} stood, and {gone} were gone");
}

/// Indexes go at any moment, also after reads ahead of the writes. Most releases know what was left.
#[test]
fn schedules_of_lapses_agree_with_a_plain_list() {
    let mut below = random();
    let (mut books, mut at, mut told) = (Books::default(), Timestamp(1), 0);
    // It is never lost, so it can say what a search would have found.
    let mut twin = Books::default();
    for step in 0..60_000 {
        at.0 += if below(5000) == 0 { 100_000 } else { below(8) };
        books.model.retain(|(each, _)| at < each.until);
        let place = below(books.model.len().max(1) as u64) as usize;
        let change = match (below(10), books.model.get_mut(place)) {
            (..5, _) => {
                let (until, amount) = (Timestamp((at.0 / 5 + 1 + below(1000)) * 5), below(100));
                let reservation = Reservation { owner: step, since: at, until, amount };
                books.model.push((reservation, amount));
                Some(Note::Stands(reservation, 0))
            }
            (5, Some((reservation, left))) => {
                let amount = below(*left + 1);
                *left -= amount;
                Some(Note::Taken(*reservation, amount))
            }
            (6, Some(_)) => {
                let (reservation, left) = books.model.swap_remove(place);
                if let Some(index) = twin.index.as_ref().filter(|_| below(20) > 0) {
                    books.found.copy(&reservation, index, Uptime::ZERO);
                }
                Some(Note::Released(reservation, below(left + 1)))
            }
            _ => None,
        };
        twin.write(change, at);
        if !books.reserved.is_summarized() {
            books.found = FoundReservations::default();
        }
        books.write(change, at);
        if below(30) == 0
            && let Some(mut rebuild) = Rebuild::new(&Key::default(), books.head())
        {
            assert!(books.read_page(&mut rebuild, usize::MAX));
            books.index = Some(rebuild.finish());
            // No rebuild begins in the middle of a version.
            at.0 += 1;
        }
        books.check(Timestamp(at.0 + below(30)));
        if let Some(index) = books.index.take_if(|_| below(2) == 0) {
            books.found.succeed(index);
        }
        for then in [0, below(100)].map(|ahead| Timestamp(at.0 + ahead)) {
            let Some((reserved, next_lapse)) = books.found.reserved(then) else { continue };
            let in_force = || books.model.iter().filter(|(each, _)| then < each.until);
            let (count, sum) = (in_force().count(), in_force().map(|it| i128::from(it.1)).sum());
            assert_eq!(reserved, Reserved { count, sum, is_exact: true });
            assert!(then < next_lapse && in_force().all(|(each, _)| next_lapse <= each.until));
            told += 1;
        }
    }
    assert!(told > 20_000, "it could tell only {told} times");
}

#[test]
fn versions_stay_small_and_a_rebuild_reads_about_one_for_each_reservation() {
    const COUNT: u64 = 5000;
    let mut books = Books::default();
    for at in (1..=5 * COUNT).map(Timestamp) {
        let reservation = Reservation { owner: 1, since: at, until: Timestamp::MAX, amount: 1 };
        books.write((at.0 <= COUNT).then_some(Note::Stands(reservation, 0)), at);
    }
    let bytes = books.heads.iter().map(|head| wire::encode(head).len()).sum::<usize>();
    assert!(bytes < 100 * books.heads.len(), "{bytes} bytes");
    let mut rebuild = Rebuild::new(&Key::default(), books.head()).unwrap();
    assert!(books.read_page(&mut rebuild, COUNT as usize + 200));
    assert_eq!(rebuild.finish().len(), COUNT as usize);
}

#[test]
fn a_list_is_encoded_as_in_format_9_however_long() {
    let reservation =
        |owner| Reservation { owner, since: Timestamp(1), until: Timestamp(9), amount: 3 };
    let list = Vec::from_iter((0..1024).map(|owner| (reservation(owner), 1u64)));
    let old = wire::encode(&Some(&list));
    let mut books = Books { reserved: wire::decode(&old).unwrap(), ..Books::default() };
    assert_eq!(wire::encode(&books.reserved), old);

    books.model = list.iter().map(|(each, _)| (*each, 2)).collect();
    books.write(None, Timestamp(2));
    assert!(books.reserved.is_summarized());
    books.check(Timestamp(8));
}
