//! The change feed: each page must list exactly the writes that the replay comes to in its time.

use std::collections::{HashMap, VecDeque};

use foldhash::fast::FixedState;

use super::Replay;
use crate::{
    Act, Change, Currency, Leg, Legs, Report, State, Terms, Violation,
    step::{Assertion, Step},
};

/// A page whose span of time the replay is in.
struct OpenPage {
    through: u64,
    accounts: (u64, u64),
    /// When its consumer had it.
    received: u64,
    /// The changes that the replay has not come to.
    unmatched: VecDeque<(u64, Change)>,
}

#[derive(Default)]
pub struct Feeds {
    pages: Vec<OpenPage>,
    /// The openings that the feed was the first to put a timestamp to.
    openings: HashMap<u64, (u64, Terms), FixedState>,
}

impl Feeds {
    /// Reports what pages have below `at` that no write has matched, and drops those that end there.
    pub fn pass(&mut self, at: u64, report: &mut Report) {
        for page in &mut self.pages {
            while let Some((at, change)) = page.unmatched.pop_front_if(|next| next.0 < at) {
                report.add(Violation::WronglyFed { at, change });
            }
        }
        self.pages.retain(|page| page.through >= at);
    }

    /// Strikes a write off every page that must have it. Returns when a consumer first had it.
    fn strike(&mut self, at: u64, change: &Change, report: &mut Report) -> Option<u64> {
        let (account, mut first_received) = (change.account(), None::<u64>);
        let pages = self.pages.iter_mut();
        for page in pages.filter(|page| (page.accounts.0..=page.accounts.1).contains(&account)) {
            // Writes with one timestamp may come in any order.
            let mut tied = page.unmatched.iter().take_while(|next| next.0 == at);
            match tied.position(|next| next.1 == *change) {
                Some(index) => {
                    page.unmatched.remove(index);
                    report.counts.changes += 1;
                    first_received = Some(first_received.unwrap_or(u64::MAX).min(page.received));
                }
                None => {
                    let (through, change) = (page.through, change.clone());
                    report.add(Violation::NotFed { at, through, change });
                }
            }
        }
        first_received
    }
}

impl Replay {
    /// Takes a step before the model does. `rest` has its legs, if its request does not name them.
    pub(super) fn compare_with_feed(&mut self, step: &Step, rest: Option<&Legs>) {
        let at = step.timestamp;
        self.feeds.pass(at, &mut self.report);
        let change = match step.assertion {
            Assertion::Feed(ref page) => {
                let (through, accounts, received) = (page.through, page.accounts, step.end);
                let unmatched = page.changes.iter().cloned().collect();
                return self.feeds.pages.push(OpenPage { through, accounts, received, unmatched });
            }
            Assertion::FedOpening { account, terms } if self.may_be_opening(account, terms) => {
                self.feeds.openings.insert(account, (at, terms));
                Change::Open { account, terms }
            }
            Assertion::Created { account, terms } => match self.feeds.openings.get(&account) {
                None => Change::Open { account, terms },
                Some(fed) if *fed == (at, terms) => return,
                Some(&(at, terms)) => {
                    let change = Change::Open { account, terms };
                    return self.report.add(Violation::WronglyFed { at, change });
                }
            },
            Assertion::Transfer { id, act, ref legs, declined: None, .. }
                if !self.feeds.pages.is_empty() && !self.changes_nothing(id.payer, act) =>
            {
                if self.links.sweeps == Some(true) {
                    let legs = Legs::from_slice(&[Leg {
                        account: id.payer,
                        amount: 0,
                        currency: Currency::USD,
                    }]);
                    self.feeds.strike(
                        at,
                        &Change::Act { id, act: Act::Close, legs },
                        &mut self.report,
                    );
                }
                Change::Act { id, act, legs: rest.unwrap_or(legs).clone() }
            }
            _ => return,
        };
        if let Some(received) = self.feeds.strike(at, &change, &mut self.report) {
            self.known_by(received, change.account(), (at, self.latest_start));
        }
    }

    /// Whether some request may have opened the account on these terms, and nothing has shown yet
    /// that it did.
    fn may_be_opening(&self, account: u64, terms: Terms) -> bool {
        let Some(known) = self.accounts.get(&account) else { return false };
        let is_alike = known.terms == terms || self.ambiguous.contains(&account);
        known.doubtful && is_alike && !self.feeds.openings.contains_key(&account)
    }

    /// Whether an act finds the account in the state that it wants.
    fn changes_nothing(&self, account: u64, act: Act) -> bool {
        let wanted = match act {
            Act::Freeze => State::Frozen,
            Act::Unfreeze => State::Open,
            Act::Close => State::Closed,
            Act::ClosePeriod(day) => return self.dates.is_closed(Some(day)),
            _ => return false,
        };
        self.lifecycles.of(account).state == wanted
    }
}
