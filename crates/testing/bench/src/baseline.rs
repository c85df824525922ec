//! Reads every account of the cluster at one timestamp, before the load and after it. Each
//! machine reads its own segments of them.

use std::{cell::RefCell, ops::RangeInclusive};

use anyhow::Context;
use futures::{StreamExt, TryStreamExt, stream};
use tally_checker::{Event, Op, Recorder, Team};
use tally_client::{Account, AccountId, Client, Error, Timestamp, When, with_retries};
use tally_ledger::MAX_PAGE;
use tally_workload::recorder as record;
use tokio::runtime::Runtime;

use crate::{
    distributed::Meeting, progress, setup::ACCOUNTS_PER_MINT, worker::Origin, workload::Scope,
};

/// So one machine funds all the accounts of a mint, in the same batches however many machines there are.
const SEGMENT: u64 = ACCOUNTS_PER_MINT;
const PARALLEL_SEGMENTS: usize = 16;

/// Some ids, and all the accounts among them.
pub struct Page {
    pub ids: RangeInclusive<u64>,
    pub accounts: Vec<Account>,
}

impl Page {
    /// Each id of the scope that the page covers, and its account if it has one.
    pub fn within(&self, scope: &Scope) -> impl Iterator<Item = (u64, Option<&Account>)> {
        scope.among(self.ids.clone()).map(|id| {
            let index = self.accounts.binary_search_by_key(&id, |account| account.id.0);
            (id, index.ok().map(|index| &self.accounts[index]))
        })
    }
}

/// A timestamp after every commit that has been acknowledged.
pub async fn present(client: &Client) -> anyhow::Result<Timestamp> {
    Ok(with_retries(|| client.clock()).await.context("cannot read the cluster's clock")?.latest)
}

/// Visits this machine's pages, in no set order. Those of the whole team cover every id once. Returns
/// how many of their accounts lie outside the scope.
pub async fn list(
    client: &Client,
    team: &Team,
    scope: &Scope,
    at: Timestamp,
    visit: impl FnMut(&Page),
) -> anyhow::Result<u64> {
    let (visit, bar) =
        (RefCell::new(visit), progress("reading", scope.funded / team.size() as u64));
    let last = scope.funded / SEGMENT;
    let segments =
        stream::iter((team.me() as u64..=last).step_by(team.size())).map(async |index| {
            let end = if index == last { u64::MAX } else { (index + 1) * SEGMENT - 1 };
            let (mut from, mut untouched) = (index * SEGMENT, 0);
            loop {
                let page = page(client, from..=end, at).await?;
                visit.borrow_mut()(&page);
                bar.inc(page.accounts.len() as u64);
                untouched +=
                    page.accounts.iter().filter(|it| !scope.contains(it.id.0)).count() as u64;
                if *page.ids.end() == end {
                    return Ok::<_, Error>(untouched);
                }
                from = page.ids.end() + 1;
            }
        });
    let counts: Result<Vec<u64>, _> =
        segments.buffer_unordered(PARALLEL_SEGMENTS).try_collect().await;
    Ok(counts.context("cannot list the accounts")?.iter().sum())
}

/// The first page of `ids`.
async fn page(client: &Client, ids: RangeInclusive<u64>, at: Timestamp) -> Result<Page, Error> {
    let (from, end) = ids.into_inner();
    let ids = AccountId(from)..=AccountId(end);
    let accounts = with_retries(|| client.accounts_among(ids.clone(), at, MAX_PAGE)).await?;
    let last = accounts.get(MAX_PAGE as usize - 1).map_or(end, |last| last.id.0);
    Ok(Page { ids: from..=last, accounts })
}

/// One machine's part in recording the books.
pub struct Reader<'a> {
    pub runtime: &'a Runtime,
    pub client: &'a Client,
    pub meeting: &'a Meeting,
    pub scope: &'a Scope,
}

impl Reader<'_> {
    /// Records the books as the history's baseline, and returns its timestamp.
    pub fn record_opening(&self, recorder: &mut Recorder) -> anyhow::Result<Timestamp> {
        let at = self.meeting.by_host(|| self.runtime.block_on(present(self.client)))?;
        let note = |op| recorder.record(Event { start: 0, end: 0, op });
        self.record(at, note, |page| {
            let ours = page.accounts.iter().filter(|account| self.scope.contains(account.id.0));
            let row =
                |it: &Account| (it.id.0, record::terms(it.currency, it.allow_negative), it.balance);
            Op::Baseline { timestamp: at.0, accounts: ours.map(row).collect() }
        })?;
        Ok(at)
    }

    /// Records every balance and an audit, once all else has ended on every machine.
    pub fn record_closing(&self, recorder: &mut Recorder, origin: &Origin) -> anyhow::Result<()> {
        let Self { runtime, client, meeting, scope } = *self;
        let now = || {
            let elapsed = origin.instant.elapsed();
            origin.span(elapsed, elapsed).0
        };
        let (start, at) = meeting.by_host(|| Ok((now()[0], runtime.block_on(present(client))?)))?;
        let mut note = |op| recorder.record(Event { start, end: now()[1], op });
        self.record(at, &mut note, |page| {
            let balances = page.within(scope).map(|(id, found)| (id, found.map(|it| it.balance)));
            let when = tally_checker::When::Closing;
            Op::Read { when, timestamp: at.0, balances: balances.collect() }
        })?;
        meeting.by_host(|| {
            let audit = runtime.block_on(with_retries(|| client.audit(Some(at))));
            note(record::audit(When::At(at), audit.context("cannot audit the books")?));
            Ok(())
        })
    }

    /// Notes each of this machine's pages. The host notes how many other accounts all have met.
    fn record(
        &self,
        at: Timestamp,
        mut note: impl FnMut(Op),
        describe: impl Fn(&Page) -> Op,
    ) -> anyhow::Result<()> {
        let Self { runtime, client, meeting, scope } = *self;
        let listing = list(client, &meeting.team, scope, at, |page| note(describe(page)));
        let untouched = meeting.all(runtime.block_on(listing))?;
        if meeting.is_host() {
            note(Op::Untouched { timestamp: at.0, accounts: untouched.iter().sum() });
        }
        Ok(())
    }
}
