//! Audits and trial balances, from one snapshot.
//!
//! An audit is made in whichever of three ways suits its question:
//!
//! | Question | Way | Work |
//! |---|---|---|
//! | The totals of all accounts | Each range sums its own rows | Nothing travels but the sums |
//! | A prefix that few names have | The index of names lists them, and each is read | In proportion to those names |
//! | Any other | A [join] of what the ranges have summed for each account | A few bytes travel for each account |
//!
//! See `journal/trial-balance.md`.

mod join;

use std::{
    collections::{BTreeMap, VecDeque},
    ops::RangeInclusive,
    sync::Mutex,
};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use tally_ledger::{
    AccountId, Audit, AuditQuery, Day, Error, NameEntry, TrialBalance,
    dates::{self, Correction},
    keys,
};
use tally_types::{
    NodeId, Response, ScanKind, Scanned, Span, Sum, Timestamp,
    testhooks::{Limit, limit, reached},
};

use self::join::Join;
use crate::{
    Client, Cluster, Via, moments::Moment, scan_limit::ScanLimit, scans::pieces_by_leaseholder,
};

/// How many ranges an audit has at work at once for each leaseholder. A node of eight cores has as many
/// threads for them.
const SCANS_PER_NODE: usize = 4;

/// The bounds on that for the whole cluster.
const PARALLEL_SCANS: RangeInclusive<usize> = 64..=1024;

/// How many joins are under way at once. Each keeps a few megabytes, and all of them share the caller's one thread.
const PARALLEL_JOINS: usize = 16;
/// For each range of accounts, so many accounts are read by name sooner than all are scanned. There is a bound on
/// that for the whole ledger.
const LOOKUPS_PER_RANGE: usize = 2000;
const MAX_LOOKUPS: usize = 200_000;
/// A read by business date costs as much as this many others.
const DATED_LOOKUP_COST: usize = 20;

/// How far an audit has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AuditProgress {
    /// How many accounts it has passed, whether it counts them or not.
    pub accounts: u64,
    /// How many parts it has, of about one range each.
    pub parts: usize,
    /// How many of those are done.
    pub done: usize,
}

impl<C: Cluster> Client<C> {
    /// Sums all stored balances at `at`, or at a moment after every commit acknowledged so far.
    /// A moment before the books began is invalid.
    pub async fn audit(&self, at: Option<Timestamp>) -> Result<Audit, Error> {
        Ok(self.trial_balance(&AuditQuery { at, ..AuditQuery::default() }, |_| ()).await?.audit)
    }

    /// As [`Self::audit`], but of the balances [through](Self::balances_through) `day`. It counts every account that
    /// existed at the audit's moment.
    pub async fn audit_through(&self, day: Day, at: Option<Timestamp>) -> Result<Audit, Error> {
        let query = AuditQuery { at, effective_through: Some(day), ..AuditQuery::default() };
        Ok(self.trial_balance(&query, |_| ()).await?.audit)
    }

    /// As [`Self::audit`], for the accounts whose names start with `prefix`.
    pub async fn audit_prefix(&self, prefix: &str, at: Option<Timestamp>) -> Result<Audit, Error> {
        self.audit_prefix_through(prefix, None, at).await
    }

    /// The same, but of their [balances through](Self::balances_through) a `day`, if one is given.
    pub async fn audit_prefix_through(
        &self,
        prefix: &str,
        day: Option<Day>,
        at: Option<Timestamp>,
    ) -> Result<Audit, Error> {
        let query = AuditQuery {
            at,
            prefix: Some(prefix.into()),
            effective_through: day,
            group_by_depth: None,
        };
        Ok(self.trial_balance(&query, |_| ()).await?.audit)
    }

    /// Any audit, with the totals of each class if the `query` asks for those. It tells `report` how far it has got.
    pub async fn trial_balance(
        &self,
        query: &AuditQuery,
        report: impl Fn(AuditProgress) + Sync,
    ) -> Result<TrialBalance, Error> {
        query.check()?;
        let report = &report;
        let read = |at: Moment| async move {
            let mut ended = at;
            if let Some(day) = query.effective_through {
                ended = at.or_earlier(self.calendar().await?.end_of(day));
            }
            Auditor { client: self, query, at, ended, report, progress: Mutex::default() }
                .run()
                .await
        };
        // A few names can be summed without the ledger's first range.
        let near = query.prefix.as_deref().map_or(keys::span(), keys::names_starting).start;
        Ok(Box::pin(self.read_at(near, query.at, read)).await?.value)
    }
}

/// One audit that is under way.
struct Auditor<'a, C> {
    client: &'a Client<C>,
    query: &'a AuditQuery,
    at: Moment,
    /// The same, or else the end of the day that it is through, if that is earlier.
    ended: Moment,
    report: &'a (dyn Fn(AuditProgress) + Sync),
    progress: Mutex<AuditProgress>,
}

/// One term of a balance by [business date](dates): some rows, at some moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Term {
    /// The accounts that exist, and their balances if those count.
    Accounts { counts: bool },
    /// The balances as the day ended.
    Ended,
    /// All the tallies as the day ended, which are subtracted.
    TalliedThen,
    /// The tallies up to this day.
    TalliedThrough(Day),
}

impl Term {
    fn prefix(self) -> u8 {
        match self {
            Self::Accounts { .. } | Self::Ended => keys::PREFIX,
            Self::TalliedThen | Self::TalliedThrough(_) => keys::TALLY_PREFIX,
        }
    }

    fn weight(self) -> i128 {
        match self {
            Self::Accounts { counts } => counts.into(),
            Self::Ended | Self::TalliedThrough(_) => 1,
            Self::TalliedThen => -1,
        }
    }

    fn last_day(self) -> Day {
        if let Self::TalliedThrough(day) = self { day } else { Day::LAST }
    }
}

impl<C: Cluster> Auditor<'_, C> {
    async fn run(&self) -> Result<TrialBalance, Error> {
        let ranges = pieces_by_leaseholder(self.client, keys::span()).await;
        if let Some(prefix) = &self.query.prefix
            && let Some(balance) = self.look_up(prefix, ranges.len()).await?
        {
            return Ok(balance);
        }
        // The corrections of a transfer are made from its legs, and so sum to zero, but only over all accounts.
        let is_corrected =
            self.query.effective_through.is_some() && self.client.cluster.tenant().is_some();
        if self.query.needs_names() || is_corrected {
            self.join(ranges).await
        } else {
            self.sum(ranges).await.map(TrialBalance::from)
        }
    }

    /// What the balances are made of, each with the moment at which it is read. The accounts come first.
    fn terms(&self) -> Vec<(Term, Moment)> {
        let Some(day) = self.query.effective_through else {
            return vec![(Term::Accounts { counts: true }, self.at)];
        };
        let ended = self.ended;
        let mut terms = vec![(Term::Accounts { counts: ended == self.at }, self.at)];
        terms.extend((ended != self.at).then_some((Term::Ended, ended)));
        terms.extend([(Term::TalliedThen, ended), (Term::TalliedThrough(day), self.at)]);
        terms
    }

    fn empty(&self) -> TrialBalance {
        Audit::new(self.at.timestamp()).into()
    }

    fn advance(&self, change: impl FnOnce(&mut AuditProgress)) {
        let mut progress = self.progress.lock().expect("no holder panics");
        change(&mut progress);
        (self.report)(*progress);
    }

    /// Reads each account that has the `prefix`, unless those are too many for a ledger of so many `ranges`.
    async fn look_up(&self, prefix: &str, ranges: usize) -> Result<Option<TrialBalance>, Error> {
        let Self { client, query, .. } = *self;
        let cost = if query.effective_through.is_some() { DATED_LOOKUP_COST } else { 1 };
        let most = limit(Limit::AuditLookups, (ranges * LOOKUPS_PER_RANGE).min(MAX_LOOKUPS) / cost);
        let at = self.at.timestamp();
        let rows = client.rows(NameEntry::span(prefix, None)?, at, most + 1).await?;
        if rows.len() > most {
            return Ok(None);
        }
        let named = client.accounts_of(NameEntry::from_rows(&rows)?, at).await?;
        let (names, mut accounts): (Vec<_>, Vec<_>) = named.into_iter().unzip();
        if let Some(day) = query.effective_through {
            accounts = client.redated(accounts, day, self.at).await?;
        }
        let mut balance = self.empty();
        for (name, account) in names.iter().zip(accounts) {
            balance.add(query, Some(name.as_str()), account.currency, account.balance.into())?;
        }
        self.advance(|it| *it = AuditProgress { accounts: names.len() as u64, parts: 1, done: 1 });
        Ok(Some(balance))
    }

    /// Has each range sum its rows. The `ranges` are those of the accounts.
    async fn sum(&self, ranges: Vec<(Span, Option<NodeId>)>) -> Result<Audit, Error> {
        let mut tallies = Vec::new();
        if self.query.effective_through.is_some() {
            tallies = pieces_by_leaseholder(self.client, Span::of_prefix(keys::TALLY_PREFIX)).await;
        }
        let parts = self.terms().into_iter().flat_map(|(term, at)| {
            let pieces = if term.prefix() == keys::PREFIX { &ranges } else { &tallies };
            pieces.iter().map(move |(span, node)| ((span.clone(), term, at), *node))
        });
        let (parts, mut audit) = (parts.collect(), self.empty().audit);
        let sum = |(span, term, at)| async move { Ok((term, self.sum_of(span, at).await?)) };
        let count = |(term, sums): (Term, Vec<Sum>)| {
            for sum in sums {
                let total = term.weight() * sum.total;
                if term.prefix() == keys::PREFIX {
                    let rows = if term == Term::Ended { 0 } else { sum.rows };
                    audit.add(&Sum { rows, total, ..sum })?;
                    self.advance(|it| it.accounts += rows);
                } else {
                    let (currency, day) = dates::of_sum(&sum)?;
                    audit.count(0, currency, if day <= term.last_day() { total } else { 0 });
                }
            }
            Ok(())
        };
        self.do_parts(parts, usize::MAX, sum, count).await?;
        Ok(audit)
    }

    async fn sum_of(&self, span: Span, at: Moment) -> Result<Vec<Sum>, Error> {
        let (mut all, mut rest) = (Vec::new(), Some(span));
        while let Some(span) = rest {
            let scan = self.client.scan(span, at.timestamp(), ScanKind::Sum, Via::RouteWithRetries);
            let (Scanned::Sums(sums), more) = scan.await? else {
                return Err(Error::Unintelligible);
            };
            all.extend(sums);
            rest = more;
        }
        Ok(all)
    }

    /// Joins each stretch of accounts by itself. A stretch ends wherever a range of balances, of names or of tallies does.
    async fn join(&self, ranges: Vec<(Span, Option<NodeId>)>) -> Result<TrialBalance, Error> {
        reached("an audit joined its rows");
        let everyone = AccountId(0)..=AccountId(u64::MAX);
        let ids = self.client.cluster.tenant().map_or(everyone, |tenant| tenant.accounts());
        let others = [keys::TERMS_PREFIX, keys::TALLY_PREFIX]
            .map(|it| pieces_by_leaseholder(self.client, Span::of_prefix(it)));
        let pieces = join_all(others).await.into_iter().flatten().chain(ranges);
        let mut starts =
            BTreeMap::from_iter(pieces.map(|(it, node)| (keys::account_at(&it.start), node)));
        starts.entry(*ids.start()).or_default();
        starts.retain(|start, _| ids.contains(start));
        let lasts = starts.keys().skip(1).map(|next| AccountId(next.0 - 1)).chain([*ids.end()]);
        let parts =
            starts.iter().zip(lasts).map(|((first, node), last)| (*first..=last, *node)).collect();

        let mut corrected_at = None;
        if self.query.effective_through.is_some() && !ids.is_empty() {
            let Response::Row { at, .. } =
                self.client.call(Correction::barrier(*ids.start())).await?
            else {
                return Err(Error::Unintelligible);
            };
            corrected_at = Some(at);
        }
        let mut whole = self.empty();
        let join = |ids| Join::new(self, ids, corrected_at).run();
        self.do_parts(parts, PARALLEL_JOINS, join, |part| Ok(whole.merge(part)?)).await?;
        Ok(whole)
    }

    /// Does the `work` of each part, with every node at work but at most `most` parts under way, and has `take` count each result.
    async fn do_parts<P: Clone, T, F: Future<Output = Result<T, Error>>>(
        &self,
        parts: Vec<(P, Option<NodeId>)>,
        most: usize,
        work: impl Fn(P) -> F,
        mut take: impl FnMut(T) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let (mut unasked, nodes) = take_turns(parts);
        self.advance(|progress| progress.parts = unasked.len());
        let at_once =
            (SCANS_PER_NODE * nodes).clamp(*PARALLEL_SCANS.start(), *PARALLEL_SCANS.end());
        let mut limit = ScanLimit(unasked.len().min(at_once).min(most));
        let mut working = FuturesUnordered::new();
        loop {
            let at_once = limit.0;
            while working.len() < at_once
                && let Some(part) = unasked.pop_front()
            {
                let result = work(part.clone());
                working.push(async move { (part, at_once, result.await) });
            }
            let Some((part, one_of, result)) = working.next().await else { return Ok(()) };
            if limit.backs_off(one_of, &result) {
                unasked.push_back(part);
                continue;
            }
            take(result?)?;
            self.advance(|progress| progress.done += 1);
        }
    }
}

/// Orders pieces so that their nodes take turns, since neighbouring ranges often share a node. Also
/// returns how many nodes there are.
fn take_turns<T>(pieces: Vec<(T, Option<NodeId>)>) -> (VecDeque<T>, usize) {
    let (mut turns, mut numbered) = (BTreeMap::<_, usize>::new(), Vec::new());
    for (piece, node) in pieces {
        let turn = turns.entry(node).or_default();
        numbered.push((*turn, piece));
        *turn += 1;
    }
    numbered.sort_by_key(|(turn, _)| *turn);
    (numbered.into_iter().map(|(_, piece)| piece).collect(), turns.len())
}
