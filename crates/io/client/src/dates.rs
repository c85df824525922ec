//! Balances and statements by business date, and the closing of periods. [`tally_ledger::dates`] has the idea.

use std::collections::BTreeMap;

use futures::{
    StreamExt, TryStreamExt,
    future::{try_join, try_join_all, try_join4},
    stream,
};
use tally_ledger::{
    Account, AccountId, AsOf, Day, Error, Invalid, MAX_PAGE, PeriodClosing, Receipt,
    dates::{self, Correction},
    keys,
};
use tally_types::{
    Head, Key, Response, Row, ScanKind, Scanned, Span, Timestamp, Value, Version, When,
};

use crate::{
    Client, Cluster, Via,
    moments::Moment,
    payments::{first_row, read_accounts},
    reservations::total_at,
};

/// The most accounts in one read by business date.
pub const MAX_DATED_ACCOUNTS: usize = 1000;
/// How many accounts one such read has at work at once.
const PARALLEL: usize = 64;
/// The most tallies whose histories one statement reads at once.
const MAX_WAVE: usize = 128;

/// Writes by their timestamp. Each is an amount and its cause, and those of one timestamp are in order.
type Writes = BTreeMap<Timestamp, Vec<(i64, Option<Key>)>>;

/// An account's entries that are dated on a run of days.
pub(crate) struct DatedBook {
    account: AccountId,
    /// The day before the first, if there is a first, with its last moment.
    after: Option<(Day, Timestamp)>,
    /// The last day, with its last moment.
    through: (Day, Timestamp),
    /// What its balances start from.
    carried: i64,
}

impl DatedBook {
    fn has(&self, day: Day) -> bool {
        self.after.is_none_or(|(after, _)| after < day) && day <= self.through.0
    }

    /// The last moment before its days.
    fn eve(&self) -> Timestamp {
        self.after.map_or(Timestamp::ZERO, |(_, eve)| eve)
    }
}

/// A counter of what is dated on one day.
type Tally = (Day, Key, Head);

/// A [`DatedBook`] as of some moment.
struct Dated {
    balance: i64,
    /// All the account's tallies.
    tallies: Vec<Tally>,
    /// The newest of the entries of format 9 that count otherwise than their commits would have them.
    corrected: Writes,
}

impl<C: Cluster> Client<C> {
    /// Closes every day up to one, which must have ended. From the receipt's timestamp on, whatever is dated
    /// on those days is declined.
    pub async fn close_period(&self, closing: &PeriodClosing) -> Result<Receipt, Error> {
        let calendar = self.settled_calendar().await?;
        closing.check_has_ended(&self.call(PeriodClosing::clock_request()).await?, &calendar)?;
        closing.receipt(self.call(closing.request()).await?)
    }

    /// The last day that is closed, if any is.
    pub async fn closed_through(&self) -> Result<AsOf<Option<Day>>, Error> {
        PeriodClosing::last(self.call(PeriodClosing::last_request(When::Now)).await?)
    }

    /// As [`Self::balances`], but each balance has only the entries that are dated up to `day`. An entry with no
    /// date counts on the day of its commit. What is available is that balance, less the holds in force at the moment read.
    pub async fn balances_through(
        &self,
        ids: &[AccountId],
        day: Day,
        when: When,
    ) -> Result<AsOf<Vec<Option<Account>>>, Error> {
        if ids.len() > MAX_DATED_ACCOUNTS {
            let problem = format!("must be at most {MAX_DATED_ACCOUNTS}, with `effective_through`");
            return Err(Invalid::new("accounts", problem).into());
        }
        let read = |when| async move {
            let (at, accounts) = read_accounts(self, ids, when).await?;
            let found = accounts.iter().flatten().copied().collect();
            let mut redated = self.redated(found, day, at).await?.into_iter();
            let value = accounts.iter().map(|found| found.and_then(|_| redated.next())).collect();
            Ok(AsOf { timestamp: at.timestamp(), value })
        };
        self.read_when(first_row(ids)?, when, read).await
    }

    /// These accounts, which were read at `at`, with their balances through `day`.
    pub(crate) async fn redated(
        &self,
        accounts: Vec<Account>,
        day: Day,
        at: Moment,
    ) -> Result<Vec<Account>, Error> {
        let through = (day, self.calendar().await?.end_of(day));
        let redated = stream::iter(accounts).map(|account| async move {
            let book = DatedBook { account: account.id, after: None, through, carried: 0 };
            let balance = dated_balance(self, &book, at).await?;
            let held = i128::from(account.balance) - i128::from(account.available);
            Ok(Account { balance, available: narrow(i128::from(balance) - held)?, ..account })
        });
        redated.buffered(PARALLEL).try_collect().await.map_err(Error::at_picked_timestamp)
    }
}

/// The book of the days after one and through another. It starts from the balance that the earlier days had at `at`.
pub(crate) async fn dated_book<C: Cluster>(
    client: &Client<C>,
    account: AccountId,
    (after, through): (Option<Day>, Day),
    at: Moment,
) -> Result<DatedBook, Error> {
    let calendar = client.calendar().await?;
    let with_end = |day| (day, calendar.end_of(day));
    let mut book = DatedBook { account, after: None, through: with_end(through), carried: 0 };
    if let Some(after) = after.map(with_end) {
        book.carried = dated_balance(client, &DatedBook { through: after, ..book }, at).await?;
        book.after = Some(after);
    }
    Ok(book)
}

/// A book's balance as of `at`.
pub(crate) async fn dated_balance<C: Cluster>(
    client: &Client<C>,
    book: &DatedBook,
    at: Moment,
) -> Result<i64, Error> {
    match at.timestamp() {
        Timestamp::ZERO => Ok(book.carried),
        _ => Ok(dated(client, book, at, 0).await?.balance),
    }
}

/// Reads a book as of `at`, with the `most` newest of its corrected entries.
async fn dated<C: Cluster>(
    client: &Client<C>,
    book: &DatedBook,
    at: Moment,
    most: usize,
) -> Result<Dated, Error> {
    let (id, ended, eve) = (book.account, at.or_earlier(book.through.1), at.or_earlier(book.eve()));
    let before =
        async { if book.after.is_some() { total_at(client, id, eve).await } else { Ok(0) } };
    let reads = try_join4(
        total_at(client, id, ended),
        before,
        tallies(client, id, at),
        corrections(client, book, at.timestamp(), most),
    );
    let (then, before, tallies, (correction, corrected)) = reads.await?;
    let (dated_then, dated_before) =
        try_join(back_to(client, id, &tallies, ended), back_to(client, id, &tallies, eve)).await?;
    let undated =
        (i128::from(then) - total(&dated_then)) - (i128::from(before) - total(&dated_before));
    let own = total(tallies.iter().filter(|(day, ..)| book.has(*day)));
    let balance = narrow(i128::from(book.carried) + undated + own + correction)?;
    Ok(Dated { balance, tallies, corrected })
}

async fn tallies<C: Cluster>(
    client: &Client<C>,
    id: AccountId,
    at: Moment,
) -> Result<Vec<Tally>, Error> {
    let mut tallies = Vec::new();
    let keep =
        |key: Key, head| dates::parse_tally(&key).map(|(_, day)| tallies.push((day, key, head)));
    visit_rows(client, dates::tallies_of(id), at.timestamp(), keep).await?;
    Ok(tallies)
}

/// An account's tallies at `at`, given them at a `later` moment.
async fn back_to<C: Cluster>(
    client: &Client<C>,
    id: AccountId,
    later: &[Tally],
    at: Moment,
) -> Result<Vec<Tally>, Error> {
    match at.timestamp() {
        Timestamp::ZERO => Ok(Vec::new()),
        at if later.iter().all(|(.., head)| head.written <= at) => Ok(later.to_vec()),
        _ => tallies(client, id, at).await,
    }
}

/// What an account's corrections add to a book's balance, and the `most` newest that add anything.
async fn corrections<C: Cluster>(
    client: &Client<C>,
    book: &DatedBook,
    at: Timestamp,
    most: usize,
) -> Result<(i128, Writes), Error> {
    let (id, after, (last, _)) = (book.account, book.after.map(|(day, _)| day), book.through);
    let Response::Row { at: complete, head: mark } = client.call(Correction::barrier(id)).await?
    else {
        return Err(Error::Unintelligible);
    };
    let (mut sum, mut newest) = (0, Writes::new());
    let count = |_, head: Head| {
        let correction = Correction::from_value(&head.row.ok_or(Error::Unintelligible)?.value)?;
        let change =
            correction.change(last, at) - after.map_or(0, |day| correction.change(day, at));
        if change != 0 {
            sum += change;
            newest
                .entry(correction.timestamp)
                .or_default()
                .push((correction.amount, Some(correction.cause)));
            keep_newest(&mut newest, most);
        }
        Ok(())
    };
    if mark.row.is_some() {
        visit_rows(client, Correction::span(id, after.unwrap_or(last)), complete, count).await?;
    }
    Ok((sum, newest))
}

async fn visit_rows<C: Cluster>(
    client: &Client<C>,
    span: Span,
    at: Timestamp,
    mut visit: impl FnMut(Key, Head) -> Result<(), Error>,
) -> Result<(), Error> {
    let mut rest = Some(span);
    while let Some(span) = rest {
        let (Scanned::Rows(rows), more) =
            client.scan(span, at, ScanKind::Rows(MAX_PAGE), Via::Route).await?
        else {
            return Err(Error::Unintelligible);
        };
        rows.into_iter().try_for_each(|(key, head)| visit(key, head))?;
        rest = more;
    }
    Ok(())
}

/// As [`Client::history_of`], for an account that had only the entries of a `book`.
///
/// While its days last, those are all the account's own, but for those of the other days' tallies. Before and
/// afterwards, they are the entries of its own days' tallies.
pub(crate) async fn dated_versions<C: Cluster>(
    client: &Client<C>,
    book: &DatedBook,
    (after, at): (Timestamp, Moment),
    limit: u32,
) -> Result<(Vec<Version>, Option<Timestamp>), Error> {
    let Dated { balance, tallies, mut corrected } = dated(client, book, at, limit as usize).await?;
    let (id, eve, end) = (book.account, book.eve().max(after), book.through.1.max(after));
    let tallies_at = async |at, are_own| {
        let all = back_to(client, id, &tallies, at).await?.into_iter();
        Ok::<_, Error>(Vec::from_iter(all.filter(|(day, ..)| book.has(*day) == are_own)))
    };
    let mut writes = corrected.split_off(&end.next());
    let mut foreign = corrected.split_off(&eve.next());
    add_newest(client, &tallies_at(at, true).await?, (end, at), limit, &mut writes).await?;

    let (ended, mut next) = (at.or_earlier(end), None);
    let room = |writes: &Writes| limit - writes.len() as u32;
    if room(&writes) > 0 && ended.timestamp() > eve {
        let (mut own, older) =
            client.history_of(keys::account(id), (eve, ended), room(&writes)).await?;
        own.retain(|version| version.head.written > eve);
        if let Some(oldest) = own.last() {
            let stretch = (oldest.head.written.previous(), ended);
            let others = tallies_at(ended, false).await?;
            add_newest(client, &others, stretch, limit, &mut foreign).await?;
        }
        writes.extend(own.into_iter().map(|version| without(version, &mut foreign)));
        next = older.filter(|older| *older > eve);
    }
    if next.is_none() && room(&writes) > 0 && eve > after {
        let (eve, mut early) = (at.or_earlier(eve), corrected.split_off(&after.next()));
        let own = tallies_at(eve, true).await?;
        add_newest(client, &own, (after, eve), room(&writes), &mut early).await?;
        writes.append(&mut early);
    }
    if room(&writes) == 0 {
        next = writes.keys().next().map(|oldest| oldest.previous());
    }
    Ok((as_versions(writes, balance)?, next))
}

/// Adds the writes of these `tallies`, which were read at `at`, above `after` to `newest`, and keeps the `limit` newest timestamps. This is a
/// merge of their histories, which reads no tally that has nothing new enough.
async fn add_newest<C: Cluster>(
    client: &Client<C>,
    tallies: &[Tally],
    (after, at): (Timestamp, Moment),
    limit: u32,
    newest: &mut Writes,
) -> Result<(), Error> {
    let mut unread = Vec::from_iter(
        tallies.iter().map(|(_, key, head)| (head.written, key)).filter(|it| it.0 > after),
    );
    unread.sort_unstable();
    // Each head is a version, so the heads alone show how far back the others can matter.
    unread.iter().for_each(|(written, _)| _ = newest.entry(*written).or_default());
    let mut wave = 1;
    loop {
        let after = after.max(keep_newest(newest, limit as usize));
        unread.retain(|(written, _)| *written > after);
        if unread.is_empty() {
            return Ok(());
        }
        let next = unread.split_off(unread.len().saturating_sub(wave));
        let reads = (0..next.len())
            .map(|i| last_versions(client, next[i].1, (after, at.or_earlier(next[i].0)), limit));
        for version in try_join_all(reads).await?.into_iter().flatten() {
            newest.entry(version.head.written).or_default().extend(in_order(version));
        }
        wave = MAX_WAVE.min(wave * 8);
    }
}

/// A row's `limit` newest versions in a span of time, or all that it has there.
async fn last_versions<C: Cluster>(
    client: &Client<C>,
    key: &Key,
    (after, newest): (Timestamp, Moment),
    limit: u32,
) -> Result<Vec<Version>, Error> {
    let (mut all, mut from) = (Vec::new(), Some(newest.timestamp()));
    while let Some(at) = from.filter(|at| *at > after && all.len() < limit as usize) {
        let (page, next) = client
            .history_of(key.clone(), (after, newest.or_earlier(at)), limit - all.len() as u32)
            .await?;
        all.extend(page.into_iter().filter(|version| version.head.written > after));
        from = next;
    }
    Ok(all)
}

fn total<'a>(tallies: impl IntoIterator<Item = &'a Tally>) -> i128 {
    tallies.into_iter().flat_map(|(.., head)| &head.row).map(|row| i128::from(row.total)).sum()
}

/// A version's timestamp and its writes, of which those that are among the `foreign` move nothing.
fn without(version: Version, foreign: &mut Writes) -> (Timestamp, Vec<(i64, Option<Key>)>) {
    let written = version.head.written;
    let foreign = foreign.remove(&written).into_iter().flatten();
    let foreign = tally_types::Set::from_iter(foreign.map(|(_, cause)| cause));
    let kept = in_order(version)
        .map(|(amount, cause)| (if foreign.contains(&cause) { 0 } else { amount }, cause));
    (written, kept.collect())
}

fn narrow(balance: i128) -> Result<i64, Invalid> {
    balance.try_into().map_err(|_| {
        Invalid::new("effective_through", "gives a balance that does not fit in 64 bits")
    })
}

/// Keeps the `most` newest timestamps. Returns one at and below which no other write could be among those.
fn keep_newest(writes: &mut Writes, most: usize) -> Timestamp {
    while writes.len() > most {
        writes.pop_first();
    }
    writes
        .keys()
        .next()
        .filter(|_| writes.len() == most)
        .map_or(Timestamp::ZERO, |oldest| oldest.previous())
}

fn in_order(version: Version) -> impl Iterator<Item = (i64, Option<Key>)> {
    version.tied.into_iter().chain([(version.delta, version.cause)])
}

/// The versions, newest first, of a row that these writes leave with this `total`. The balance after each write must fit.
fn as_versions(writes: Writes, total: i64) -> Result<Vec<Version>, Invalid> {
    let (mut versions, mut total) = (Vec::new(), i128::from(total));
    for (written, mut tied) in writes.into_iter().rev() {
        let head = Head { written, row: Some(Row::new(Value::default(), narrow(total)?, 0)) };
        for (amount, _) in tied.iter().rev() {
            narrow(total)?;
            total -= i128::from(*amount);
        }
        versions.extend(tied.pop().map(|(delta, cause)| Version { head, delta, cause, tied }));
    }
    Ok(versions)
}

#[test]
fn a_balance_on_the_way_must_fit_too() {
    let writes = |versions: &[&[i64]]| {
        let tied = versions.iter().map(|tied| tied.iter().map(|amount| (*amount, None)).collect());
        (1..).map(Timestamp).zip(tied).collect()
    };
    assert!(as_versions(writes(&[&[10], &[-10]]), i64::MAX).is_err());
    assert!(as_versions(writes(&[&[10, -10]]), i64::MAX).is_err());
    assert!(as_versions(writes(&[&[-10], &[10]]), i64::MIN).is_err());
    // The balance before the oldest write is not shown.
    assert_eq!(as_versions(writes(&[&[-10, 10], &[0]]), i64::MAX - 10).unwrap().len(), 2);
    assert_eq!(as_versions(writes(&[&[-10]]), i64::MAX).unwrap().len(), 1);
}
