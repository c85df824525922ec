//! The first stage: sorts events into steps, mentions of transfers, and what the replay starts
//! from.

use std::mem::take;

use serde::{Deserialize, Serialize};

use crate::{
    Act, Change, Entry, Event, Failure, FeedPage, IndexOp, Op, Opened, Outcome, Reason, Report,
    Request, Terms, TransferId, Violation, When,
    block::Timed,
    identity::{Mention, Said},
    step::{Assertion, Context, Step},
};

/// What must be known before the replay begins.
#[derive(Default, Serialize, Deserialize)]
pub struct Survey {
    pub report: Report,
    /// The timestamp of the baseline, if there is one.
    pub baseline: Option<u64>,
    pub inherited: Vec<(u64, Terms, i64)>,
    /// Opens that may have taken effect at a timestamp that nobody saw.
    pub doubtful: Vec<(u64, Terms)>,
    /// Timestamps, and how many accounts lay outside the history then.
    pub untouched: Vec<(u64, u64)>,
    /// The accounts of transfers whose outcome was never learned.
    pub tainted: Vec<u64>,
    /// The transfers that something reverses. The replay keeps only their legs.
    pub originals: Vec<TransferId>,
    /// The accounts that are read by business date.
    pub dated: Vec<u64>,
    pub zone: Option<crate::Zone>,
    /// Each with its start and its end.
    pub index_ops: Vec<(u64, u64, IndexOp)>,
    /// The requests that were refused as invalid.
    pub invalid: Vec<Request>,
}

impl Survey {
    pub fn take(
        &mut self,
        event: Event,
        mut step: impl FnMut(Step),
        mut mention: impl FnMut(Mention),
    ) {
        let Event { start, end, op } = event;
        self.report.counts.events += 1;
        let mut assertion =
            |timestamp, start, assertion| step(Step { timestamp, start, end, assertion });
        let mut mention = |id, act, legs, said, context| {
            mention(Mention { id, act, start, end, legs, said, context });
        };
        match op {
            Op::Open { account, terms, answer } => match answer {
                Ok(Opened::Created(at)) => {
                    assertion(at, start, Assertion::Created { account, terms })
                }
                Ok(Opened::Existed(at)) => {
                    self.doubtful.push((account, terms));
                    assertion(at, 0, Assertion::Existed { account, terms });
                }
                Err(Failure::Unknown) => self.doubtful.push((account, terms)),
                Err(Failure::Refused | Failure::Conflict | Failure::Excluded) => {}
            },
            Op::Transfer { id, legs, answer } => {
                mention(id, Act::Pay, legs, Said::Sent(answer), None)
            }
            Op::Lookup { id, legs, answer } => {
                mention(id, Act::Pay, legs, Said::Found(answer), None)
            }
            Op::Act { id, act, legs, answer } => mention(id, act, legs, Said::Sent(answer), None),
            Op::Send { requests, answer } => {
                self.originals.extend(requests.iter().filter_map(|it| it.links.reverses));
                let batch = if requests.len() > 1 { requests.clone() } else { Vec::new() };
                if let (Ok(outcomes), [first, _, ..]) = (&answer, &batch[..])
                    && is_torn(outcomes)
                {
                    self.report
                        .add(Violation::TornBatch { id: first.id, outcomes: outcomes.clone() });
                }
                for (Request { id, act, legs, links }, place) in requests.into_iter().zip(0..) {
                    let answer = answer.as_ref().map(|all| all[place as usize]).map_err(|it| *it);
                    let context = Context { links, batch: batch.clone(), place };
                    mention(id, act, legs, Said::Sent(answer), Some(Box::new(context)));
                }
            }
            Op::Find { request, answer } => {
                let Request { id, act, legs, links } = *request;
                let context = Context { links, ..Context::default() };
                mention(id, act, legs, Said::Found(answer), Some(Box::new(context)));
            }
            Op::Sequence { timestamps } => {
                for pair in timestamps.windows(2).filter(|pair| pair[0].1 >= pair[1].1) {
                    self.report.add(Violation::OutOfSequence { id: pair[1].0, earlier: pair[0].0 });
                }
            }
            Op::Seen { when, timestamp, fact } => {
                if let crate::Fact::Dated { account, .. } | crate::Fact::Period { account, .. } =
                    fact
                {
                    self.dated.push(account);
                }
                assertion(
                    timestamp,
                    self.bound(when, timestamp, start),
                    Assertion::Fact(Box::new(fact)),
                );
            }
            Op::Read { when, timestamp, balances } => {
                let (start, closing) = (self.bound(when, timestamp, start), when == When::Closing);
                assertion(timestamp, start, Assertion::Balances { balances, closing });
            }
            Op::Statement { account, when, timestamp, entries, complete } => {
                let (mut at, mut start) = (timestamp, self.bound(when, timestamp, start));
                let links = entries.chunk_by(|a, b| a.timestamp == b.timestamp);
                for link in links.chain(complete.then_some(&[][..])) {
                    assertion(at, start, Assertion::Newest { account, entries: link.to_vec() });
                    at = link
                        .first()
                        .map_or(0, |Entry { timestamp, .. }| timestamp.saturating_sub(1));
                    start = 0;
                }
            }
            Op::Audit { when, timestamp: at, accounts, totals } => {
                for (currency, total) in totals.into_iter().filter(|(_, total)| *total != 0) {
                    self.report.add(Violation::Unbalanced { at, currency, total });
                }
                assertion(at, self.bound(when, at, start), Assertion::Audit { accounts });
            }
            Op::Feed(page) => {
                let FeedPage { after, through, is_strong, ref changes, .. } = *page;
                let is_within = |(at, _): &(u64, _)| after < *at && *at <= through;
                if after > through
                    || !changes.iter().all(is_within)
                    || !changes.is_sorted_by_key(|it| it.0)
                {
                    return self.report.add(Violation::DisorderlyFeed { after, through });
                }
                for (at, change) in changes {
                    if let Change::Open { account, terms } = *change {
                        assertion(*at, 0, Assertion::FedOpening { account, terms });
                    }
                }
                assertion(through, if is_strong { start } else { 0 }, Assertion::FedThrough);
                assertion(after.saturating_add(1), 0, Assertion::Feed(page));
            }
            Op::Index(op) => self.index_ops.push((start, end, *op)),
            Op::Zone(zone) => self.zone = Some(zone),
            Op::Invalid(request) => self.invalid.push(*request),
            Op::Baseline { timestamp, accounts } => {
                self.baseline = self.baseline.max(Some(timestamp));
                self.inherited.extend(accounts);
            }
            Op::Untouched { timestamp, accounts } => self.untouched.push((timestamp, accounts)),
        }
    }

    /// The moment by which a commit must have been known for this read to owe it a place.
    fn bound(&mut self, when: When, at: u64, start: u64) -> u64 {
        match when {
            When::Strong | When::Closing => start,
            When::Within(staleness) => start.saturating_sub(staleness),
            When::At(asked) => {
                if asked != at {
                    self.report.add(Violation::WrongMoment { asked, at });
                }
                0
            }
        }
    }

    /// What the shard with these accounts starts from. The first also takes all that is of no shard.
    pub fn part(&mut self, has: impl Fn(u64) -> bool, is_first: bool) -> Self {
        let common = Self {
            baseline: self.baseline,
            doubtful: self.doubtful.iter().filter(|it| has(it.0)).copied().collect(),
            untouched: self.untouched.clone(),
            tainted: self.tainted.iter().copied().filter(|account| has(*account)).collect(),
            ..Self::default()
        };
        if !is_first {
            return common;
        }
        Self {
            report: take(&mut self.report),
            originals: take(&mut self.originals),
            zone: self.zone.take(),
            dated: take(&mut self.dated),
            index_ops: take(&mut self.index_ops),
            invalid: take(&mut self.invalid),
            ..common
        }
    }

    pub fn absorb(&mut self, other: Survey) {
        self.report.absorb(other.report);
        self.baseline = self.baseline.max(other.baseline);
        self.inherited.extend(other.inherited);
        self.doubtful.extend(other.doubtful);
        self.untouched.extend(other.untouched);
        self.index_ops.extend(other.index_ops);
        self.tainted.extend(other.tainted);
        self.originals.extend(other.originals);
        self.dated.extend(other.dated);
        self.zone = self.zone.take().or(other.zone);
        self.invalid.extend(other.invalid);
    }
}

/// An inherited account. Neighbours' numbers are close, as times are.
impl Timed for (u64, Terms, i64) {
    fn times(&mut self) -> [Option<&mut u64>; 3] {
        [Some(&mut self.0), None, None]
    }
}

/// Whether an atomic batch neither committed whole nor was declined whole, with one reason. Either way
/// it has one timestamp.
fn is_torn(outcomes: &[Outcome]) -> bool {
    let reasons = outcomes.iter().map(|outcome| outcome.declined);
    match outcomes[0].declined {
        None => outcomes.iter().any(|outcome| *outcome != outcomes[0]),
        Some(_) if outcomes.iter().any(|it| it.timestamp != outcomes[0].timestamp) => true,
        Some(_) if reasons.clone().any(|reason| reason.is_none()) => true,
        Some(_) => reasons.filter(|it| *it != Some(Reason::BatchDeclined)).count() != 1,
    }
}
