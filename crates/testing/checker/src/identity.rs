//! The second stage: everything said about one transfer must agree.
//!
//! A transfer is known by its payer and its id, and takes that id under each account that it debits.
//! So transfers with one id and different payers are *rivals* if they debit one account, and are
//! judged together: at most one of them has an outcome, and the others are told of a conflict.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{
    Act, Failure, Legs, Links, Outcome, Request, TransferId, Violation,
    block::Timed,
    step::{Assertion, Context, Step},
    survey::Survey,
};

/// A request that names a transfer, or some other act.
#[derive(Debug, Serialize, Deserialize)]
pub struct Mention {
    pub id: TransferId,
    pub act: Act,
    pub start: u64,
    pub end: u64,
    pub legs: Legs,
    pub said: Said,
    pub context: Option<Box<Context>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Said {
    Sent(Result<Outcome, Failure>),
    Found(Option<Outcome>),
}

const UNKNOWN: Said = Said::Sent(Err(Failure::Unknown));
const CONFLICT: Said = Said::Sent(Err(Failure::Conflict));
const REFUSED: Said = Said::Sent(Err(Failure::Refused));
const EXCLUDED: Said = Said::Sent(Err(Failure::Excluded));
const NOT_FOUND: Said = Said::Found(None);

impl Mention {
    fn outcome(&self) -> Option<Outcome> {
        match self.said {
            Said::Sent(answer) => answer.ok(),
            Said::Found(answer) => answer,
        }
    }

    /// What it shares with any rival.
    fn name(&self) -> (u64, u8) {
        (self.id.id, self.act.namespace())
    }

    /// The accounts that it takes its id under. A capture with no id of its own takes none but its payer.
    fn accounts(&self) -> impl Iterator<Item = u64> {
        let debits = self.legs.iter().filter(|leg| leg.amount < 0 && self.act.namespace() == 0);
        let others = debits.map(|leg| leg.account).filter(|account| *account != self.id.payer);
        let mut accounts = Vec::from_iter(std::iter::once(self.id.payer).chain(others));
        accounts.dedup();
        accounts.into_iter()
    }

    fn asks_as(&self, other: &Self) -> bool {
        self.act == other.act && self.legs == other.legs && self.links() == other.links()
    }

    fn links(&self) -> Links {
        self.context.as_ref().map_or_else(Links::default, |context| context.links)
    }

    fn batch(&self) -> &[Request] {
        self.context.as_ref().map_or(&[], |context| &context.batch)
    }

    fn may_have_run(&self) -> bool {
        matches!(self.said, Said::Sent(Ok(_)) | UNKNOWN)
    }
}

impl Timed for Mention {
    fn times(&mut self) -> [Option<&mut u64>; 3] {
        let outcome = match &mut self.said {
            Said::Sent(answer) => answer.as_mut().ok(),
            Said::Found(answer) => answer.as_mut(),
        };
        [Some(&mut self.start), Some(&mut self.end), outcome.map(|known| &mut known.timestamp)]
    }
}

/// Makes a step of each transfer that has an outcome. `mentions` must hold all those of an id, whatever
/// their payer, or none. With `inherited` books, an identity may have been taken before the history.
pub fn resolve(mut mentions: Vec<Mention>, inherited: bool, mut step: impl FnMut(Step)) -> Survey {
    let mut survey = Survey::default();
    mentions.sort_unstable_by_key(|mention| (mention.name(), mention.id.payer, mention.end));
    for namesakes in mentions.chunk_by(|a, b| a.name() == b.name()) {
        let groups = || namesakes.chunk_by(|a, b| a.id == b.id).map(Mentions);
        let is_alone = namesakes[0].id == namesakes[namesakes.len() - 1].id;
        let rivals =
            if is_alone { Rivals::default() } else { Rivals::among(groups(), &mut survey) };
        for group in groups() {
            match group.first_outcome() {
                Some((known, outcome)) => {
                    let steps = group.decided(known, outcome, &rivals, &mut survey);
                    steps.into_iter().for_each(&mut step);
                }
                None => group.undecided(inherited, &rivals, &mut survey),
            }
        }
    }
    survey
}

/// What is known of one id under each account.
#[derive(Default)]
struct Rivals {
    /// The transfer that has it for certain.
    owners: BTreeMap<u64, TransferId>,
    /// The payers of the transfers that may have it, since their outcome was never learned.
    suspects: BTreeMap<u64, Vec<u64>>,
    /// The start of the last look-up that found nothing.
    denials: BTreeMap<u64, u64>,
}

impl Rivals {
    fn among<'a>(groups: impl Iterator<Item = Mentions<'a>>, survey: &mut Survey) -> Self {
        let mut rivals = Self::default();
        for group in groups {
            let id = group.0[0].id;
            rivals.denials.insert(id.payer, group.last_denied());
            let told = group.told().next();
            for account in told.into_iter().flat_map(Mention::accounts) {
                if let Some(owner) = rivals.owners.insert(account, id) {
                    survey.report.add(Violation::IdReused { id, account, owner });
                }
            }
            let doubtful = group.saying(UNKNOWN).filter(|_| told.is_none());
            for sent in doubtful.filter(|sent| !group.was_beaten(sent)) {
                for account in sent.accounts() {
                    rivals.suspects.entry(account).or_default().push(id.payer);
                }
            }
        }
        rivals
    }

    /// Whether another transfer has one of the ids that `sent` needs.
    fn excludes(&self, sent: &Mention) -> bool {
        sent.accounts().any(|account| self.owners.get(&account).is_some_and(|it| *it != sent.id))
    }

    fn may_exclude(&self, sent: &Mention) -> bool {
        let mut suspects = sent.accounts().filter_map(|it| self.suspects.get(&it)).flatten();
        self.excludes(sent) || suspects.any(|payer| *payer != sent.id.payer)
    }

    /// The start of the last look-up that found nothing under any of the accounts of `sent`.
    fn last_denied(&self, sent: &Mention) -> u64 {
        sent.accounts().filter_map(|it| self.denials.get(&it).copied()).max().unwrap_or(0)
    }
}

/// Every mention of one transfer, in the order that they ended.
#[derive(Clone, Copy)]
struct Mentions<'a>(&'a [Mention]);

impl<'a> Mentions<'a> {
    fn saying(self, said: Said) -> impl Iterator<Item = &'a Mention> {
        self.0.iter().filter(move |mention| mention.said == said)
    }

    /// The start of the last look-up that found nothing.
    fn last_denied(self) -> u64 {
        self.saying(NOT_FOUND).map(|mention| mention.start).max().unwrap_or(0)
    }

    /// The outcome that was learned first, and when.
    fn first_outcome(self) -> Option<(u64, Outcome)> {
        self.0.iter().find_map(|mention| Some((mention.end, mention.outcome()?)))
    }

    /// Those that show both an outcome and the legs that it is of.
    fn told(self) -> impl Iterator<Item = &'a Mention> {
        self.0.iter().filter(|told| told.outcome().is_some() && !told.legs.is_empty())
    }

    fn was_beaten(self, sent: &Mention) -> bool {
        self.saying(CONFLICT).any(|loser| loser.asks_as(sent))
    }

    fn decided(
        self,
        known: u64,
        outcome: Outcome,
        rivals: &Rivals,
        survey: &mut Survey,
    ) -> Option<Step> {
        let id = self.0[0].id;
        if let Some(second) = self.0.iter().filter_map(Mention::outcome).find(|o| *o != outcome) {
            survey.report.add(Violation::TwoOutcomes { id, first: outcome, second });
        }
        let winner = self.winner(outcome, survey)?;
        if self.was_beaten(winner) {
            survey.report.add(Violation::FalseConflict { id });
        }
        let causes = self.0.iter().filter(|sent| sent.may_have_run() && sent.asks_as(winner));
        let mut start = causes.map(|mention| mention.start).min().unwrap_or_else(|| {
            survey.report.add(self.uncaused(outcome));
            0
        });
        match self.last_denied().max(rivals.last_denied(winner)) {
            asked if asked > known => {
                survey.report.add(Violation::Forgotten { id, acknowledged: known, asked });
            }
            // A transfer that was not there yet is as good as not yet started.
            asked => start = start.max(asked),
        }
        let Outcome { timestamp, declined, blamed } = outcome;
        let (act, legs) = (winner.act, Box::new(winner.legs.clone()));
        // A request that was sent alone may have been answered with the outcome of its batch.
        let in_batch = self.0.iter().find(|it| it.outcome().is_some() && !it.batch().is_empty());
        let context = in_batch.unwrap_or(winner).context.clone();
        let assertion = Assertion::Transfer { id, act, legs, declined, blamed, context };
        Some(Step { timestamp, start, end: known, assertion })
    }

    /// A request like the one that took the identity.
    fn winner(self, outcome: Outcome, survey: &mut Survey) -> Option<&'a Mention> {
        let mut told = self.told();
        if let Some(first) = told.next() {
            if told.any(|other| !other.asks_as(first)) {
                survey.report.add(Violation::TwoBodies { id: first.id });
            }
            return Some(first);
        }
        let mut candidates = self.saying(UNKNOWN).filter(|sent| !self.was_beaten(sent));
        let Some(first) = candidates.next() else {
            survey.report.add(self.uncaused(outcome));
            return None;
        };
        if candidates.any(|other| !other.asks_as(first)) {
            self.unsettled(survey);
            return None;
        }
        Some(first)
    }

    fn uncaused(self, outcome: Outcome) -> Violation {
        let id = self.0[0].id;
        match self.saying(REFUSED).next() {
            Some(_) => Violation::RefusedButDone { id, outcome },
            None => Violation::NeverSent { id, outcome },
        }
    }

    fn undecided(self, inherited: bool, rivals: &Rivals, survey: &mut Survey) {
        let denied = self.last_denied();
        let settled = |sent: &Mention| {
            sent.end <= denied
                || self.was_beaten(sent)
                || rivals.excludes(sent)
                || self.saying(EXCLUDED).any(|loser| loser.batch() == sent.batch())
        };
        if !self.saying(UNKNOWN).all(settled) {
            self.unsettled(survey);
        } else if !inherited && self.saying(CONFLICT).any(|it| !rivals.may_exclude(it)) {
            survey.report.add(Violation::FalseConflict { id: self.0[0].id });
        }
    }

    fn unsettled(self, survey: &mut Survey) {
        survey.report.counts.unsettled += 1;
        let legs = self.saying(UNKNOWN).flat_map(|mention| &mention.legs);
        survey.tainted.extend(legs.map(|leg| leg.account));
    }
}
