//! The third stage: a model of the books, taken through the steps in timestamp order.

mod cards;
mod dates;
mod feed;
mod lifecycle;
mod limits;
mod links;
mod ranks;
mod totals;

use std::collections::{HashMap, HashSet};

use foldhash::fast::FixedState;

pub use self::totals::Replayed;
use self::{
    dates::Dates,
    feed::Feeds,
    lifecycle::{Lifecycle, Lifecycles},
    links::Linked,
    totals::Headcount,
};
use crate::{
    Act, Entry, LatestStart, Leg, Legs, Links, Reason, Report, Request, State, Terms, TransferId,
    Violation,
    step::{Assertion, Context, Step},
    survey::Survey,
};

#[derive(Default)]
struct Account {
    terms: Terms,
    balance: i64,
    /// Some request may have opened it, but no answer has shown so yet.
    doubtful: bool,
    /// A transfer of unknown outcome may have changed its balance.
    tainted: bool,
    /// Its newest entry since the baseline.
    newest: Option<Entry>,
    /// The timestamp of its last change, and the [`LatestStart`] as of then.
    changed: (u64, LatestStart),
}

/// What the earlier legs of a write, or of its batch, do to an account.
#[derive(Clone, Copy, Default)]
struct Pending {
    sum: i128,
    /// The size of the debits among them.
    debits: i128,
}

impl Pending {
    fn after(self, leg: &Leg) -> Self {
        let amount = i128::from(leg.amount);
        Self { sum: self.sum + amount, debits: self.debits - amount.min(0) }
    }
}

/// What an account can have against a leg.
const OBJECTIONS: [Reason; 6] = {
    use Reason::*;
    [AccountFrozen, AccountClosed, CurrencyMismatch, InsufficientFunds, Overflow, LimitExceeded]
};

impl Account {
    /// What this account has against `leg`.
    fn objection(&self, lifecycle: &Lifecycle, leg: &Leg, links: &Links) -> Option<Reason> {
        OBJECTIONS
            .into_iter()
            .filter(|reason| !links.passes(*reason))
            .find(|reason| self.objects(lifecycle, Pending::default(), leg, *reason) == Some(true))
    }

    /// Whether `reason` would be true of `leg` once `pending` was added, if that can be known.
    fn objects(
        &self,
        lifecycle: &Lifecycle,
        pending: Pending,
        leg: &Leg,
        reason: Reason,
    ) -> Option<bool> {
        let held = if leg.amount < 0 { lifecycle.held } else { 0 };
        let before = i128::from(self.balance) + pending.sum;
        let after = i64::try_from(before - held + i128::from(leg.amount)).ok();
        match reason {
            Reason::UnknownAccount if self.doubtful => None,
            Reason::InsufficientFunds | Reason::Overflow | Reason::LimitExceeded
                if self.tainted =>
            {
                None
            }
            Reason::LimitExceeded => Some(lifecycle.is_exceeded_by(leg, self.balance, pending)),
            Reason::CurrencyMismatch => Some(self.terms.currency != leg.currency),
            Reason::InsufficientFunds => {
                // Even an account that may be overdrawn ends at the lowest 64-bit number.
                let overdrawn =
                    |after| after < -lifecycle.credit_limit && !self.terms.allow_negative;
                Some(leg.amount < 0 && after.is_none_or(overdrawn))
            }
            Reason::Overflow => Some(after.is_none()),
            Reason::AccountFrozen => Some(lifecycle.state == State::Frozen),
            Reason::AccountClosed => Some(lifecycle.state == State::Closed),
            _ => Some(false),
        }
    }
}

/// What a decline says.
#[derive(Clone, Copy)]
struct Decline {
    id: TransferId,
    act: Act,
    reason: Reason,
    blamed: Option<u64>,
}

impl Decline {
    /// Whether the reason may be about this leg.
    fn blames(self, leg: &Leg) -> bool {
        self.blamed.is_none_or(|account| account == leg.account)
    }
}

pub struct Replay {
    report: Report,
    baseline: Option<u64>,
    accounts: HashMap<u64, Account, FixedState>,
    /// How many of the accounts are doubtful.
    doubtful: u64,
    /// Accounts that may have been opened on any of several terms.
    ambiguous: HashSet<u64, FixedState>,
    untouched: Vec<(u64, u64)>,
    audits: Vec<Headcount>,
    /// Sorted.
    tainted: Vec<u64>,
    latest_start: LatestStart,
    lifecycles: Lifecycles,
    linked: Linked,
    /// An account's entries that came before another with the same timestamp, oldest first.
    tied: HashMap<u64, Vec<Entry>, FixedState>,
    feeds: Feeds,
    dates: Dates,
    /// Those of the write that is being taken.
    links: Links,
    /// What each sweep has moved.
    swept: HashMap<TransferId, i64, FixedState>,
    /// These have no timestamps, and are judged last.
    invalid: Vec<Request>,
}

impl Replay {
    pub fn new(mut survey: Survey) -> Self {
        crate::indexes::check(&survey.index_ops, &mut survey.report);
        let Survey {
            dated,
            zone,
            report,
            baseline,
            inherited,
            doubtful,
            mut untouched,
            mut tainted,
            originals,
            invalid,
            ..
        } = survey;
        untouched.sort_unstable();
        tainted.sort_unstable();
        let mut replay = Self {
            report,
            baseline,
            accounts: HashMap::with_capacity_and_hasher(inherited.len(), FixedState::default()),
            doubtful: 0,
            ambiguous: HashSet::default(),
            untouched,
            audits: Vec::new(),
            tainted,
            latest_start: LatestStart::default(),
            lifecycles: Lifecycles::default(),
            linked: Linked::new(originals),
            tied: HashMap::default(),
            feeds: Feeds::default(),
            dates: Dates::new(dated, zone.unwrap_or_default()),
            links: Links::default(),
            swept: HashMap::default(),
            invalid,
        };
        for (account, terms, balance) in inherited {
            replay.insert(account, Account { terms, balance, ..Account::default() });
        }
        for (account, terms) in doubtful {
            match replay.accounts.get(&account) {
                None => {
                    replay.insert(account, Account { terms, doubtful: true, ..Account::default() })
                }
                Some(known) if known.doubtful && known.terms != terms => {
                    replay.ambiguous.insert(account);
                }
                Some(_) => {}
            }
        }
        replay
    }

    pub fn finish(mut self) -> Replayed {
        self.feeds.pass(u64::MAX, &mut self.report);
        for request in &self.invalid {
            if self.is_owed_an_outcome(request) {
                self.report.add(Violation::WronglyInvalid { id: request.id });
            }
        }
        self.audits.sort_by_key(|audit| (audit.at, audit.found));
        Replayed { report: self.report, audits: self.audits, untouched: self.untouched }
    }

    /// Takes note of an operation at or below the next step, which may be in another shard.
    pub fn learn(&mut self, latest: LatestStart) {
        if latest.start > self.latest_start.start {
            self.latest_start = latest;
        }
    }

    pub fn take(&mut self, step: &Step) {
        let at = step.timestamp;
        if step.is_inherited(self.baseline) {
            return;
        }
        self.lifecycles.expire(at, self.latest_start);
        self.lifecycles.today = self.dates.day_of(at);
        self.learn(LatestStart { start: step.start, timestamp: at, account: step.account() });
        if Some(at) < self.baseline {
            return;
        }
        if matches!(step.assertion, Assertion::Created { .. } | Assertion::Transfer { .. }) {
            self.known_by(step.end, step.account(), (at, self.latest_start));
        }
        self.links = step.links();
        if self.closes_again(&step.assertion) {
            return;
        }
        let rest = self.unnamed_legs(&step.assertion);
        self.compare_with_feed(step, rest.as_ref());
        match &step.assertion {
            Assertion::Created { account, terms } => self.create(*account, *terms, at),
            Assertion::Existed { account, terms } => self.existed(*account, *terms, at),
            Assertion::Transfer { id, act, legs, declined: None, .. } => {
                let legs = rest.as_ref().unwrap_or(legs);
                self.link(*id, *act, legs, at);
                match (self.links.captures, *act) {
                    (Some((hold, _)), Act::Adjust { lasts }) => self.adjust(hold, legs, lasts, at),
                    (Some((hold, is_final)), _) => {
                        self.end_hold(hold, Some((*id, legs)), is_final, at)
                    }
                    (None, _) => self.act(*id, *act, legs, at),
                }
                self.finish_write(*id, legs, at);
            }
            Assertion::Transfer { id, act, legs, declined: Some(reason), blamed, context } => {
                let decline = Decline { id: *id, act: *act, reason: *reason, blamed: *blamed };
                self.decline(decline, rest.as_ref().unwrap_or(legs), context.as_deref(), at);
            }
            Assertion::Legs { id, legs } => self.post_all(*id, legs, at),
            Assertion::Fact(fact) => self.fact(step, **fact),
            Assertion::Balances { balances, closing } => {
                for &(account, found) in balances {
                    self.read(step, account, found, *closing);
                }
            }
            Assertion::Newest { account, entries } => self.entries(step, *account, entries),
            Assertion::Audit { accounts } => self.audit(*accounts, at),
            Assertion::Feed(_) | Assertion::FedOpening { .. } | Assertion::FedThrough => {}
        }
    }

    /// A client knew of a write at `known`, so nothing at or below it may have started later.
    fn known_by(&mut self, known: u64, account: u64, (at, later): (u64, LatestStart)) {
        if later.start > known {
            self.report.add(Violation::OutOfOrder { account, at, known, later });
        }
    }

    fn insert(&mut self, id: u64, mut account: Account) {
        account.tainted = self.tainted.binary_search(&id).is_ok();
        self.doubtful += u64::from(account.doubtful);
        let replaced = self.accounts.insert(id, account);
        self.doubtful -= u64::from(replaced.is_some_and(|old| old.doubtful));
    }

    /// An account that an answer has shown to exist, and so is in doubt no more.
    fn seen(&mut self, id: u64) -> Option<&mut Account> {
        let account = self.accounts.get_mut(&id)?;
        self.doubtful -= u64::from(std::mem::take(&mut account.doubtful));
        Some(account)
    }

    fn create(&mut self, account: u64, terms: Terms, at: u64) {
        if self.accounts.get(&account).is_some_and(|known| !known.doubtful) {
            return self.report.add(Violation::OpenedTwice { account, at });
        }
        self.ambiguous.remove(&account);
        self.insert(
            account,
            Account { terms, changed: (at, self.latest_start), ..Account::default() },
        );
    }

    fn existed(&mut self, account: u64, terms: Terms, at: u64) {
        let ambiguous = self.ambiguous.remove(&account);
        match self.seen(account) {
            Some(known) if ambiguous || known.terms == terms => known.terms = terms,
            _ => self.report.add(Violation::PhantomAccount { account, at }),
        }
    }

    fn pay(&mut self, id: TransferId, legs: &[Leg], at: u64) {
        self.report.counts.committed += 1;
        self.post_all(id, legs, at);
    }

    fn post_all(&mut self, id: TransferId, legs: &[Leg], at: u64) {
        for leg in in_turn(legs) {
            self.post(id, leg, leg.amount, at);
        }
    }

    /// Adds `amount` to the account of `leg`, which is what the account is tested against.
    fn post(&mut self, transfer: TransferId, leg: &Leg, amount: i64, at: u64) {
        let changed = (at, self.latest_start);
        let Some(account) = self.admit(transfer, leg, at).filter(|_| amount != 0) else { return };
        (account.balance, account.changed) = (account.balance.wrapping_add(amount), changed);
        let entry = Entry { transfer, amount, balance: account.balance, timestamp: at };
        let before = account.newest.replace(entry);
        self.dates.post(leg.account, entry, self.links.day);
        self.lifecycles.count(leg.account, amount);
        if let Some(before) = before.filter(|it| it.timestamp == at) {
            let tied = self.tied.entry(leg.account).or_default();
            tied.retain(|it| it.timestamp == at);
            tied.push(before);
        }
    }

    /// Reports whatever the account has against a leg that went through, and returns the account.
    fn admit(&mut self, id: TransferId, leg: &Leg, at: u64) -> Option<&mut Account> {
        let mut known = self.accounts.get_mut(&leg.account);
        let objection = known.as_mut().map_or(Some(Reason::UnknownAccount), |account| {
            self.doubtful -= u64::from(std::mem::take(&mut account.doubtful));
            let objection = account.objection(&self.lifecycles.of(leg.account), leg, &self.links);
            // Nothing can be held against an account whose terms are not known.
            if self.ambiguous.contains(&leg.account) { None } else { objection }
        });
        if let Some(reason) = objection {
            self.report.add(Violation::WrongCommit { id, at, account: leg.account, reason });
        }
        known
    }

    fn decline(&mut self, decline: Decline, legs: &Legs, context: Option<&Context>, at: u64) {
        let (Decline { id, act, reason, .. }, counts) = (decline, &mut self.report.counts);
        if act == Act::Pay {
            counts.declined += 1;
        } else {
            counts.acts += 1;
        }
        let mut suspects = Legs::from_slice(legs);
        suspects.retain(|leg| decline.blames(leg));
        let capture = match act {
            Act::Capture => Some((id, true)),
            _ => self.links.captures.filter(|_| act == Act::Pay),
        };
        let shut = capture.map(|(hold, is_final)| self.shut_against_capture(hold, is_final));
        let names =
            |&(account, its)| its == reason && decline.blamed.is_none_or(|it| it == account);
        let may_be_true = match context {
            _ if legs.is_empty() && shut.iter().flatten().any(names) => true,
            None => self.may_decline(id, act, &suspects, reason),
            Some(context) => self.may_decline_linked(decline, &suspects, context),
        };
        if !may_be_true || self.links.passes(reason) || self.is_outranked(decline, context) {
            self.report.add(Violation::WrongDecline { id, at, reason });
        }
    }

    /// Whether `reason` may be true of any of these legs, after those before it and whatever is `pending`.
    fn may_object_in_turn(
        &self,
        pending: impl Fn(u64) -> Pending,
        legs: &[Leg],
        reason: Reason,
    ) -> bool {
        let mut sums = HashMap::<_, _, FixedState>::default();
        in_turn(legs).any(|leg| {
            let sum = sums.entry(leg.account).or_insert_with(|| pending(leg.account));
            let before = std::mem::replace(sum, sum.after(leg));
            self.may_object(before, leg, reason)
        })
    }

    fn may_object(&self, pending: Pending, leg: &Leg, reason: Reason) -> bool {
        match self.accounts.get(&leg.account) {
            None => reason == Reason::UnknownAccount,
            Some(_) if self.ambiguous.contains(&leg.account) => true,
            Some(known) => {
                known.objects(&self.lifecycles.of(leg.account), pending, leg, reason) != Some(false)
            }
        }
    }

    fn read(&mut self, step: &Step, account: u64, found: Option<i64>, closing: bool) {
        let at = step.timestamp;
        self.report.counts.balances += 1;
        let Some(found) = found else {
            if self.accounts.get(&account).is_some_and(|known| !known.doubtful) {
                self.report.add(Violation::MissingAccount { account, at });
            }
            return;
        };
        let Some(&mut Account { balance: expected, tainted, newest, changed, .. }) =
            self.seen(account)
        else {
            return self.report.add(Violation::PhantomAccount { account, at });
        };
        if found == expected || tainted {
            self.known_by(step.end, account, changed);
        } else if closing {
            self.report.add(Violation::Lost { account, found, expected, newest });
        } else {
            self.report.add(Violation::WrongBalance { account, at, found, expected, newest });
        }
    }

    fn entries(&mut self, step: &Step, account: u64, link: &[Entry]) {
        self.report.counts.entries += link.len().max(1) as u64;
        let unopened = Account::default();
        let known = self.accounts.get(&account).unwrap_or(&unopened);
        let (mut found, mut expected, changed) =
            (link.first().copied(), known.newest, known.changed);
        let right = match (expected, found) {
            (None, Some(old)) => {
                Some(old.timestamp) <= self.baseline && old.balance == known.balance
            }
            (None, None) => known.balance == 0,
            (Some(newest), _) => {
                let tied = self.tied.get(&account).into_iter().flatten().rev();
                let mut tied = tied.filter(|it| it.timestamp == newest.timestamp).copied();
                let mut rest = link.iter().skip(1).copied();
                while found == expected && found.is_some() {
                    (found, expected) = (rest.next(), tied.next());
                }
                found == expected
            }
        };
        if right || known.tainted {
            self.known_by(step.end, account, changed);
        } else {
            self.report.add(Violation::WrongEntry { account, at: step.timestamp, found, expected });
        }
    }

    fn audit(&mut self, found: u64, at: u64) {
        let possible = self.accounts.len() as u64;
        self.audits.push(Headcount { at, found, certain: possible - self.doubtful, possible });
    }
}

/// The legs in the order in which their accounts take them: a transfer's credits before its debits.
fn in_turn(legs: &[Leg]) -> impl Iterator<Item = &Leg> {
    let (debits, credits) = legs.split_at(legs.partition_point(|leg| leg.amount < 0));
    credits.iter().chain(debits)
}
