//! The first stage: sorts events into steps, mentions of transfers, and what the replay starts
//! from.

use crate::{
    Act, Change, Entry, Event, Failure, FeedPage, Op, Opened, Report, Terms, Violation, When,
    identity::{Mention, Said},
    step::{Assertion, Step},
};

/// What must be known before the replay begins.
#[derive(Default)]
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
}

impl Survey {
    pub fn take(
        &mut self,
        event: Event,
        mut step: impl FnMut(Step),
        mention: impl FnOnce(Mention),
    ) {
        let Event { start, end, op } = event;
        self.report.counts.events += 1;
        let mut assertion =
            |timestamp, start, assertion| step(Step { timestamp, start, end, assertion });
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
                Err(Failure::Refused | Failure::Conflict) => {}
            },
            Op::Transfer { id, legs, answer } => {
                mention(Mention { id, act: Act::Pay, start, end, legs, said: Said::Sent(answer) });
            }
            Op::Lookup { id, legs, answer } => {
                mention(Mention { id, act: Act::Pay, start, end, legs, said: Said::Found(answer) });
            }
            Op::Act { id, act, legs, answer } => {
                mention(Mention { id, act, start, end, legs, said: Said::Sent(answer) });
            }
            Op::Seen { when, timestamp, fact } => {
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
                for entry in entries.into_iter().map(Some).chain(complete.then_some(None)) {
                    assertion(at, start, Assertion::Newest { account, entry: entry.map(Box::new) });
                    at = entry.map_or(0, |Entry { timestamp, .. }| timestamp.saturating_sub(1));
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

    pub fn absorb(&mut self, other: Survey) {
        self.report.absorb(other.report);
        self.baseline = self.baseline.max(other.baseline);
        self.inherited.extend(other.inherited);
        self.doubtful.extend(other.doubtful);
        self.untouched.extend(other.untouched);
        self.tainted.extend(other.tainted);
    }
}
