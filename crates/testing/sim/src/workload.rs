//! Random traffic on a few nearly empty accounts, so that requests keep meeting each other.

use std::{cell::RefCell, rc::Rc, time::Duration};

use futures::future::join_all;
use tally_client::{
    AccountId, Book, BusinessDate, Change, Currency, Day, Leg, Limits, NewAccount, PeriodClosing,
    Transfer, TransferId,
};
use tally_types::{Timestamp, When};
use tally_workload::recorder::{
    self, AccountOp, AccountOpGenerator, CardOpGenerator, DatedOp, PaymentOpGenerator,
};

use crate::{RecordingClient, Rng};

/// The account that money comes from.
pub const BANK: AccountId = AccountId(1);
/// The one account that a sweep may close.
const CLOSABLE: AccountId = AccountId(2);
/// Arrivals are dropped while this many are unanswered.
const MAX_OPEN: usize = 96;

/// The shape of one run's traffic.
#[derive(Clone, Debug)]
pub struct Workload {
    /// Accounts are numbered from 1 to this. The last is opened only in the course of the run.
    pub accounts: u64,
    /// The share of legs that go to the hot account.
    pub heat: f64,
    /// The share of requests that are transfers.
    pub writes: f64,
    /// The mean time between arrivals.
    pub gap: Duration,
    /// Amounts go up to this, and so do top-ups from the bank.
    pub largest: u64,
    /// The share of requests that are about holds and the state of accounts.
    pub account_ops: f64,
    /// The share of transfers that have kilobytes of metadata, and the share that name most
    /// accounts.
    pub heavy: f64,
    /// The share of requests that are composed payments: batches, reversals and the like.
    pub payments: f64,
    /// Whether most transfers and holds have tags.
    pub has_tags: bool,
    /// The share that are a card issuer's: adjustments, disputes, forced transfers, sweeps and the like.
    pub cards: f64,
    /// The share that set or read an account's limits.
    pub limits: f64,
    /// If requests have business dates, a midnight that those lie around.
    pub dates_around: Option<(Day, Timestamp)>,
}

impl Workload {
    pub(crate) fn draw(rng: &mut Rng) -> Self {
        Self {
            accounts: rng.pick(&[4, 6, 10, 24]),
            heat: rng.pick(&[0.0, 0.3, 0.7]),
            writes: rng.pick(&[0.3, 0.5, 0.8]),
            gap: Duration::from_millis(rng.pick(&[8, 15, 30, 60])),
            largest: rng.pick(&[3, 10, 10, 1000, i64::MAX as u64 / 5]),
            account_ops: rng.pick(&[0.0, 0.0, 0.3, 0.7]),
            heavy: rng.pick(&[0.0, 0.0, 0.05, 0.2]),
            payments: rng.pick(&[0.0, 0.0, 0.0, 0.2, 0.6]),
            has_tags: false,
            cards: 0.0,
            limits: 0.0,
            dates_around: None,
        }
    }

    /// Sends requests through `clients` until `end`, and then waits for the last answers.
    pub(crate) async fn run(self, clients: Vec<RecordingClient>, rng: Rng, end: Timestamp) {
        let runtime = clients[0].runtime().clone();
        let gap = self.gap;
        let (recent, moments, account_ops, payments, cards, lent) = Default::default();
        let generator = Generator {
            shape: self,
            clients,
            rng,
            recent,
            moments,
            account_ops,
            payments,
            cards,
            lent,
        };
        let generator = Rc::new(RefCell::new(generator));
        let last = generator.borrow().shape.accounts;
        for id in (1..last).flat_map(|id| [AccountId(id); 2]) {
            runtime.detach(keep_opening(generator.clone(), id, end));
        }
        while runtime.time() < end {
            let (burst, pause) = {
                let rng = &mut generator.borrow_mut().rng;
                (if rng.chance(0.03) { 12 } else { 1 }, rng.up_to(gap * 2))
            };
            for _ in (0..burst).take_while(|_| Rc::strong_count(&generator) <= MAX_OPEN) {
                let action = generator.borrow_mut().action(runtime.time());
                runtime.detach(perform(generator.clone(), action));
            }
            runtime.sleep(pause).await;
        }
        while Rc::strong_count(&generator) > 1 {
            runtime.sleep(Duration::from_millis(20)).await;
        }
    }
}

enum Action {
    Open(NewAccount),
    /// Sent through this many clients at once.
    Transfer(Transfer, u64),
    Find(Transfer),
    Read(Vec<AccountId>, When),
    Statement(AccountId, u32),
    /// A statement up to this moment, oldest first or not.
    Period(AccountId, Timestamp, bool),
    Audit(Option<Timestamp>),
    AccountOp(AccountOp),
}

/// A new cluster serves only after most clients' timeouts, and a run whose bank stays unopened moves no money.
async fn keep_opening(generator: Rc<RefCell<Generator>>, id: AccountId, end: Timestamp) {
    loop {
        let client = generator.borrow_mut().client();
        if client.open(opening(id)).await.is_ok() || client.runtime().time() >= end {
            return;
        }
        client.runtime().sleep(Duration::from_millis(100)).await;
    }
}

/// Does an action, and often another straight after it, which is what tests real-time order.
async fn perform(generator: Rc<RefCell<Generator>>, mut action: Action) {
    loop {
        let client = generator.borrow_mut().client();
        let answered = match action {
            Action::Open(account) => client.open(account).await.is_ok(),
            Action::Transfer(transfer, copies) => {
                let clients: Vec<_> =
                    (0..copies).map(|_| generator.borrow_mut().client()).collect();
                let results = join_all(clients.iter().map(|t| t.transfer(&transfer))).await;
                let moments = results.iter().flatten().map(|receipt| receipt.timestamp);
                generator.borrow_mut().moments.extend(moments);
                results[0].is_ok()
            }
            Action::Find(transfer) => client.find(&transfer).await.is_ok(),
            Action::Read(accounts, when) => client.read(&accounts, when).await.is_ok(),
            Action::Statement(account, limit) => client.statement(account, limit, 3).await.is_ok(),
            Action::Period(account, through, is_oldest_first) => {
                client.period(account, through, is_oldest_first).await.is_ok()
            }
            Action::Audit(at) => client.audit(at).await.is_ok(),
            Action::AccountOp(account_op) => {
                let result = client.run_account_op(&account_op).await;
                if let Ok(Some(receipt)) = result {
                    let lasts = if let AccountOp::Hold(hold) = account_op {
                        hold.lasts()
                    } else {
                        Duration::ZERO
                    };
                    generator.borrow_mut().moments.push(receipt.timestamp + lasts);
                }
                result.is_ok()
            }
        };
        let mut generator = generator.borrow_mut();
        if !answered || generator.rng.chance(0.6) {
            return;
        }
        action = generator.action(client.runtime().time());
    }
}

/// One of eight days, of which the fifth is `today`.
fn day_near(today: Day, number: u64) -> Day {
    Day::of(today.start() + Duration::from_hours(24 * number) - Duration::from_hours(24 * 4))
}

/// The date that goes with an id, if any: one of those days, or a moment on either side of one's start.
fn date_of(id: &TransferId, today: Day, midnight: Timestamp) -> Option<BusinessDate> {
    let hash = id.as_bytes().iter().map(|byte| u64::from(*byte)).sum::<u64>();
    let number = Some(hash % 13).filter(|number| *number < 8)?;
    let start = midnight + Duration::from_hours(24 * number) - Duration::from_hours(24 * 5);
    Some(match hash % 3 {
        0 => BusinessDate::Day(day_near(today, number)),
        1 => BusinessDate::At(start),
        _ => BusinessDate::At(start.previous()),
    })
}

/// Draws each next action.
struct Generator {
    shape: Workload,
    clients: Vec<RecordingClient>,
    rng: Rng,
    recent: Vec<Transfer>,
    /// The timestamps of outcomes so far, and those at which holds expire.
    moments: Vec<Timestamp>,
    account_ops: AccountOpGenerator,
    payments: PaymentOpGenerator,
    cards: CardOpGenerator,
    /// How many ids have gone to account operations.
    lent: u64,
}

impl Generator {
    fn client(&mut self) -> RecordingClient {
        let timeout = self.rng.pick(&[30, 400, 2000, 2000, 5000]);
        // All but the first few are seldom used, so their routes go stale.
        let among = if self.rng.chance(0.8) { 3 } else { self.clients.len() };
        self.rng.pick(&self.clients[..among]).with_timeout(Duration::from_millis(timeout))
    }

    fn action(&mut self, time: Timestamp) -> Action {
        let Some((today, midnight)) = self.shape.dates_around else {
            return self.undated_action(time);
        };
        let (account, day) = (self.account(), day_near(today, self.rng.between(0..=7)));
        let dated = match self.rng.between(0..=99) {
            // The days are closed one after another, so that closings keep meeting transfers.
            0 if time > midnight - Duration::from_secs(4) => {
                let latest = (time - (midnight - Duration::from_secs(4))).as_secs() / 2;
                let through = day_near(today, self.rng.between(0..=latest.min(4)));
                DatedOp::Close(PeriodClosing { id: self.lend().id().clone(), through })
            }
            1..=6 => DatedOp::Balance(account, day, self.when(time)),
            7..=10 => DatedOp::Statement {
                account,
                day,
                limit: self.rng.pick(&[1, 3, 20]),
                is_oldest_first: self.rng.chance(0.3),
            },
            11 => DatedOp::Audit { day, is_by_class: self.rng.chance(0.5) },
            12..=16 => {
                let other = day_near(today, self.rng.between(0..=7));
                let book = Book {
                    account,
                    effective_after: Some(day.min(other)).filter(|_| self.rng.chance(0.7)),
                    effective_through: Some(day.max(other)).filter(|_| self.rng.chance(0.7)),
                };
                let after = if let When::At(at) = self.when(time) { Some(at) } else { None };
                let (limit, is_oldest_first) = (self.rng.pick(&[2, 7, 100]), self.rng.chance(0.3));
                DatedOp::Period { book, after, limit, is_oldest_first }
            }
            _ => {
                let mut action = self.undated_action(time);
                if let Action::AccountOp(op) = &mut action {
                    // A retry must be the same request, so the date follows from the id.
                    op.date(|id| date_of(id, today, midnight));
                }
                return action;
            }
        };
        Action::AccountOp(AccountOp::Dated(dated))
    }

    /// Reads an account's limits, or gives it some that the traffic will soon meet.
    fn limits_op(&mut self, time: Timestamp) -> AccountOp {
        let account = self.account();
        if self.rng.chance(0.5) {
            return AccountOp::Limits(account, self.when(time));
        }
        let mut some = |share, scale: u64| {
            let amount = self.rng.between(0..=scale * self.shape.largest) as i64;
            self.rng.chance(share).then_some(amount)
        };
        let (min_balance, span) = (some(0.3, 1), some(0.3, 5));
        let limits = Limits {
            min_balance,
            max_balance: span.map(|span| span + min_balance.unwrap_or(0)),
            block_debits: some(0.1, 0).is_some(),
            daily_debits: some(0.7, 8),
        };
        AccountOp::Change(account, self.lend().id().clone(), Change::Limits(limits))
    }

    fn undated_action(&mut self, time: Timestamp) -> Action {
        if self.shape.limits > 0.0 && self.rng.chance(self.shape.limits) {
            return Action::AccountOp(self.limits_op(time));
        }
        if self.shape.cards > 0.0 && self.rng.chance(self.shape.cards) {
            let (fresh, when) = (std::array::from_fn(|_| self.lend()), self.when(time));
            return Action::AccountOp(self.cards.next(self.rng.inner(), fresh, CLOSABLE, when));
        }
        if self.shape.payments > 0.0 && self.rng.chance(self.shape.payments) {
            let fresh = std::array::from_fn(|_| self.lend());
            return Action::AccountOp(self.payments.next(self.rng.inner(), fresh));
        }
        if self.rng.chance(self.shape.account_ops) {
            return Action::AccountOp(self.account_op(time));
        }
        if self.rng.chance(self.shape.writes) {
            return Action::Transfer(self.transfer(), self.rng.pick(&[1, 1, 1, 1, 1, 2, 3]));
        }
        match self.rng.between(0..=19) {
            0..=6 => Action::Read(self.accounts(1), self.when(time)),
            7..=12 => {
                let count = self.rng.between(2..=4);
                Action::Read(self.accounts(count), self.when(time))
            }
            13..=14 if self.rng.chance(0.4) => {
                let soon = time + self.rng.up_to(Duration::from_millis(300));
                let through = if self.rng.chance(0.5) { soon } else { self.moment(time) };
                Action::Period(self.account(), through, self.rng.chance(0.5))
            }
            13..=14 => Action::Statement(self.account(), self.rng.pick(&[1, 3, 20])),
            15 => Action::Audit(self.rng.chance(0.4).then(|| self.moment(time))),
            16..=17 if !self.recent.is_empty() => Action::Find(self.earlier()),
            _ => Action::Open(opening(self.account())),
        }
    }

    /// A transfer with an id that no plain transfer has.
    fn lend(&mut self) -> Transfer {
        self.lent += 1;
        let id = TransferId::new(&format!("c{:015x}", self.lent)).expect("a valid id");
        let count = self.rng.pick(&[2, 2, 2, 3, 3, 4]);
        let accounts = self.accounts(count);
        self.between(id, &accounts)
    }

    fn between(&mut self, id: TransferId, accounts: &[AccountId]) -> Transfer {
        let transfer = Transfer::new(id, self.legs(accounts)).expect("a valid transfer");
        if self.shape.has_tags { crate::indexes::with_tags(transfer) } else { transfer }
    }

    fn account_op(&mut self, time: Timestamp) -> AccountOp {
        let fresh = self.lend();
        let mut account_op = self.account_ops.next(self.rng.inner(), fresh);
        account_op.read_at(self.when(time));
        account_op
    }

    fn account(&mut self) -> AccountId {
        let hot = self.rng.chance(self.shape.heat);
        AccountId(if hot { 3 } else { self.rng.between(1..=self.shape.accounts) })
    }

    fn accounts(&mut self, count: u64) -> Vec<AccountId> {
        let mut accounts = Vec::new();
        while accounts.len() < count as usize {
            let account = self.account();
            accounts.extend((!accounts.contains(&account)).then_some(account));
        }
        accounts
    }

    fn when(&mut self, time: Timestamp) -> When {
        match self.rng.between(0..=9) {
            0..=5 => When::Now,
            6..=7 => When::At(self.moment(time)),
            _ => When::Within(self.rng.any_scale(Duration::from_secs(4))),
        }
    }

    /// On a commit or just below it, in the recent past, or a little ahead.
    fn moment(&mut self, time: Timestamp) -> Timestamp {
        match self.rng.between(0..=3) {
            0..=1 if !self.moments.is_empty() => {
                let moment = self.rng.pick(&self.moments);
                self.rng.pick(&[moment, moment.previous()])
            }
            2 => time + self.rng.any_scale(Duration::from_millis(100)),
            _ => time - self.rng.any_scale(Duration::from_secs(2)),
        }
    }

    /// Most likely one that is still under way.
    fn earlier(&mut self) -> Transfer {
        let back = self.rng.pick(&[1, 3, 10, usize::MAX]);
        self.rng.pick(&self.recent[self.recent.len().saturating_sub(back)..])
    }

    fn transfer(&mut self) -> Transfer {
        let fresh = TransferId::new(&format!("{:016x}", self.recent.len())).expect("a valid id");
        // The sum of many of the largest amounts would not fit in a leg.
        let is_wide = self.is_heavy() && self.shape.largest <= 1000;
        let count = if is_wide { self.shape.accounts - 1 } else { self.rng.pick(&[2, 2, 2, 3, 4]) };
        let (mut id, mut accounts) = (fresh, self.accounts(count));
        let payer = match self.rng.between(0..=19) {
            0..=1 if !self.recent.is_empty() => return self.earlier(),
            2 if !self.recent.is_empty() => {
                let earlier = self.earlier();
                id = earlier.id().clone();
                let debited = recorder::debited(&earlier);
                debited[self.recent.len() % debited.len()]
            }
            3..=5 => BANK,
            _ => accounts[0],
        };
        let place = accounts.iter().position(|account| *account == payer).unwrap_or(0);
        accounts[place] = accounts[0];
        accounts[0] = payer;
        let mut transfer = self.between(id, &accounts);
        if self.is_heavy() {
            let metadata = "m".repeat(self.rng.pick(&[500, 2000, 6000]));
            transfer = transfer.with_metadata(metadata).expect("valid metadata");
        }
        self.recent.push(transfer.clone());
        transfer
    }

    fn is_heavy(&mut self) -> bool {
        self.shape.heavy > 0.0 && self.rng.chance(self.shape.heavy)
    }

    /// The first leg is a debit, the second balances the rest, and those go either way.
    fn legs(&mut self, accounts: &[AccountId]) -> Vec<Leg> {
        let foreign = self.rng.chance(0.01);
        let currency = if foreign { "EUR".parse().expect("a currency") } else { Currency::USD };
        loop {
            let mut amounts: Vec<_> = (1..accounts.len())
                .map(|_| self.rng.between(1..=self.shape.largest) as i64 * self.rng.pick(&[1, -1]))
                .collect();
            amounts[0] = -amounts[0].abs();
            amounts.insert(1, -amounts.iter().sum::<i64>());
            if amounts[1] != 0 {
                let legs = accounts.iter().zip(amounts);
                return legs.map(|(&account, amount)| Leg { account, amount, currency }).collect();
            }
        }
    }
}

/// A second account may go negative, so that credits can overflow.
fn opening(id: AccountId) -> NewAccount {
    NewAccount { allow_negative: id == BANK || id == AccountId(6), ..NewAccount::new(id) }
}
