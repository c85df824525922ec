//! Balances and statements by business date, and the closing of periods. [`tally_ledger::dates`] has the idea.

use std::collections::BTreeMap;

use futures::{
    StreamExt, TryStreamExt,
    future::{try_join_all, try_join3},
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

use crate::{Client, Cluster, Via};

/// The most accounts in one read by business date.
pub const MAX_DATED_ACCOUNTS: usize = 1000;
/// How many accounts one such read has at work at once.
const PARALLEL: usize = 64;
/// The most tallies whose histories one statement reads at once.
const MAX_WAVE: usize = 128;

/// Writes by their timestamp. Each is an amount and its cause, and those of one timestamp are in order.
type Writes = BTreeMap<Timestamp, Vec<(i64, Option<Key>)>>;

/// One account's books through a day, as of some moment.
struct Dated {
    balance: i64,
    /// The account's tallies, each with its day.
    tallies: Vec<(Day, Key, Head)>,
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
        let AsOf { timestamp, value: accounts } = self.balances(ids, when).await?;
        let mut redated = self
            .redated(accounts.iter().flatten().copied().collect(), day, timestamp)
            .await?
            .into_iter();
        Ok(AsOf {
            timestamp,
            value: accounts.iter().map(|found| found.and_then(|_| redated.next())).collect(),
        })
    }

    /// These accounts, which were read at `at`, with their balances through `day`.
    pub(crate) async fn redated(
        &self,
        accounts: Vec<Account>,
        day: Day,
        at: Timestamp,
    ) -> Result<Vec<Account>, Error> {
        let end = self.calendar().await?.end_of(day);
        let redated = stream::iter(accounts).map(|account| async move {
            let balance = self.dated(account.id, (day, end), at, 0).await?.balance;
            let held = i128::from(account.balance) - i128::from(account.available);
            Ok(Account { balance, available: narrow(i128::from(balance) - held)?, ..account })
        });
        redated.buffered(PARALLEL).try_collect().await.map_err(Error::at_picked_timestamp)
    }

    /// Reads an account's books through `day`, whose last moment is `end`, as of `at`, with the `most` newest of its corrected entries.
    async fn dated(
        &self,
        id: AccountId,
        (day, end): (Day, Timestamp),
        at: Timestamp,
        most: usize,
    ) -> Result<Dated, Error> {
        let ended = at.min(end);
        let reads = try_join3(
            self.read_account(id, When::At(ended)),
            self.tallies(id, at),
            self.corrections(id, day, at, most),
        );
        let (then, tallies, (correction, corrected)) = reads.await?;
        let undated = match then.value {
            None => 0,
            Some(then) if tallies.iter().all(|(.., head)| head.written <= ended) => {
                i128::from(then.balance) - total(&tallies, Day::LAST)
            }
            Some(then) => {
                i128::from(then.balance) - total(&self.tallies(id, ended).await?, Day::LAST)
            }
        };
        Ok(Dated {
            balance: narrow(undated + total(&tallies, day) + correction)?,
            tallies,
            corrected,
        })
    }

    async fn tallies(&self, id: AccountId, at: Timestamp) -> Result<Vec<(Day, Key, Head)>, Error> {
        let mut tallies = Vec::new();
        let keep = |key: Key, head| {
            dates::parse_tally(&key).map(|(_, day)| tallies.push((day, key, head)))
        };
        self.visit_rows(dates::tallies_of(id), at, keep).await?;
        Ok(tallies)
    }

    /// What an account's corrections add to its balance through `day`, and the `most` newest that add anything.
    async fn corrections(
        &self,
        id: AccountId,
        day: Day,
        at: Timestamp,
        most: usize,
    ) -> Result<(i128, Writes), Error> {
        let Response::Row { at: complete, head: mark } = self.call(Correction::barrier(id)).await?
        else {
            return Err(Error::Unintelligible);
        };
        let (mut sum, mut newest) = (0, Writes::new());
        let count = |_, head: Head| {
            let correction = Correction::from_value(&head.row.ok_or(Error::Unintelligible)?.value)?;
            if correction.change(day, at) != 0 {
                sum += correction.change(day, at);
                newest
                    .entry(correction.timestamp)
                    .or_default()
                    .push((correction.amount, Some(correction.cause)));
                keep_newest(&mut newest, most);
            }
            Ok(())
        };
        if mark.row.is_some() {
            self.visit_rows(Correction::span(id, day), complete, count).await?;
        }
        Ok((sum, newest))
    }

    async fn visit_rows(
        &self,
        span: Span,
        at: Timestamp,
        mut visit: impl FnMut(Key, Head) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let mut rest = Some(span);
        while let Some(span) = rest {
            let (Scanned::Rows(rows), more) =
                self.scan(span, at, ScanKind::Rows(MAX_PAGE), Via::Route).await?
            else {
                return Err(Error::Unintelligible);
            };
            rows.into_iter().try_for_each(|(key, head)| visit(key, head))?;
            rest = more;
        }
        Ok(())
    }

    /// As [`Self::versions`], for an account that had only the entries that are dated up to `day`.
    ///
    /// After that day's end, those are the entries of its tallies up to the day. Before, they are all the
    /// account's own, but for those of its later tallies.
    pub(crate) async fn dated_versions(
        &self,
        id: AccountId,
        day: Day,
        (after, at): (Timestamp, Timestamp),
        limit: u32,
    ) -> Result<(Vec<Version>, Option<Timestamp>), Error> {
        let end = self.calendar().await?.end_of(day);
        let Dated { balance, tallies, mut corrected } =
            self.dated(id, (day, end), at, limit as usize).await?;
        let (up_to, later) = tallies.split_at(tallies.partition_point(|(dated, ..)| *dated <= day));
        let (ended, since) = (at.min(end), after.max(end));
        let mut writes = corrected.split_off(&since.next());
        self.add_newest(up_to, since, limit, &mut writes).await?;
        let room = limit - writes.len() as u32;
        if room == 0 || ended <= after {
            let next = writes.keys().next().filter(|_| room == 0).map(|oldest| oldest.previous());
            return Ok((as_versions(writes, balance)?, next));
        }
        let (own, next) = self.history_of(keys::account(id), (after, ended), room).await?;
        let since = own.last().map_or(at, |oldest| oldest.head.written.previous());
        let later = match later.iter().all(|(.., head)| head.written <= ended) || own.is_empty() {
            true => later.to_vec(),
            false => Vec::from_iter(
                self.tallies(id, ended).await?.into_iter().filter(|(dated, ..)| *dated > day),
            ),
        };
        self.add_newest(&later, since, limit, &mut corrected).await?;
        for version in own {
            let postdated = corrected.remove(&version.head.written).unwrap_or_default();
            let postdated =
                tally_types::Set::from_iter(postdated.into_iter().map(|(_, cause)| cause));
            let written = version.head.written;
            let kept = in_order(version).map(|(amount, cause)| {
                (if postdated.contains(&cause) { 0 } else { amount }, cause)
            });
            writes.insert(written, kept.collect());
        }
        Ok((as_versions(writes, balance)?, next))
    }

    /// Adds the writes of these `tallies` above `after` to `newest`, and keeps the `limit` newest timestamps. This is a
    /// merge of their histories, which reads no tally that has nothing new enough.
    async fn add_newest(
        &self,
        tallies: &[(Day, Key, Head)],
        after: Timestamp,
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
            let reads =
                (0..next.len()).map(|i| self.last_versions(next[i].1, (after, next[i].0), limit));
            for version in try_join_all(reads).await?.into_iter().flatten() {
                newest.entry(version.head.written).or_default().extend(in_order(version));
            }
            wave = MAX_WAVE.min(wave * 8);
        }
    }

    /// A row's `limit` newest versions in a span of time, or all that it has there.
    async fn last_versions(
        &self,
        key: &Key,
        (after, at): (Timestamp, Timestamp),
        limit: u32,
    ) -> Result<Vec<Version>, Error> {
        let (mut all, mut from) = (Vec::new(), Some(at));
        while let Some(at) = from.filter(|at| *at > after && all.len() < limit as usize) {
            let (page, next) =
                self.history_of(key.clone(), (after, at), limit - all.len() as u32).await?;
            all.extend(page.into_iter().filter(|version| version.head.written > after));
            from = next;
        }
        Ok(all)
    }
}

/// The sum of the tallies up to the day `last`.
fn total(tallies: &[(Day, Key, Head)], last: Day) -> i128 {
    let rows = tallies.iter().filter(|(day, ..)| *day <= last).flat_map(|(.., head)| &head.row);
    rows.map(|row| i128::from(row.total)).sum()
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
