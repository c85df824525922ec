//! Which lines can be sent together: list scheduling, by the accounts that they use.
//!
//! A line goes in the first round after every earlier line that it could depend on. A round's plain transfers go
//! as ordered batches, so they can depend on each other. Its other lines go side by side.

use std::mem;

use tally_client::{AccountId, Leg, Portion, Timestamp};
use tally_types::Map;

use super::{
    expiry::Expiry,
    line::{Line, Write},
    transfers::Plain,
};

#[derive(Default)]
pub struct Round {
    pub transfers: Vec<Plain>,
    pub others: Vec<Line>,
}

/// What a line does with an account.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Use {
    Transfers,
    /// It gets a capture's money.
    Receives,
    /// A hold sets some of its money aside.
    Reserves,
    /// It is a hold's payee, and must be open.
    Checks,
    /// A pointer leads to one of its declines.
    Answers,
    Exclusive,
}

impl Use {
    const ALL: [Self; 6] = [
        Self::Transfers,
        Self::Receives,
        Self::Reserves,
        Self::Checks,
        Self::Answers,
        Self::Exclusive,
    ];

    /// Whether two such uses of an account commute only if [both fit](super::contention).
    fn may_contend(self) -> bool {
        matches!(self, Self::Reserves | Self::Receives)
    }

    fn must_follow(self, earlier: Self) -> bool {
        match (self, earlier) {
            (Self::Exclusive, _) | (_, Self::Exclusive) | (Self::Answers, Self::Checks) => true,
            (Self::Checks, _) | (_, Self::Checks) => false,
            _ => self != earlier,
        }
    }
}

#[derive(Default)]
pub struct Rounds {
    rounds: Vec<Round>,
    /// For each account and each use of it, the round after the last that has such a use.
    free_from: Map<AccountId, [usize; Use::ALL.len()]>,
    /// The round after the last closing of a period, which no line passes.
    open_from: usize,
    /// The round of the last plain transfer.
    transfers_from: usize,
    /// Whether the lines are known to fit in any order, as an export's are.
    all_fit: bool,
}

impl Rounds {
    pub fn new(all_fit: bool) -> Self {
        Self { all_fit, ..Self::default() }
    }

    pub fn add(&mut self, line: Line, now: Timestamp) {
        let (uses, is_plain) = (uses(&line, now), matches!(line.write, Write::Transfer(_)));
        let mut place = self.open_from.max(if is_plain { self.transfers_from } else { 0 });
        if let Write::Period(_) = line.write {
            (place, self.open_from) = (self.rounds.len(), self.rounds.len() + 1);
        }
        for (account, wanted) in &uses {
            let earlier = Use::ALL.iter().zip(self.free_from.get(account).into_iter().flatten());
            let conflicts = earlier.filter(|(earlier, _)| wanted.must_follow(**earlier));
            place = conflicts.fold(place, |place, (_, free_from)| place.max(*free_from));
            // Lines that may contend are kept in order only within a round.
            if !self.all_fit
                && wanted.may_contend()
                && let Some(free_from) = self.free_from.get(account)
            {
                place = place.max(free_from[*wanted as usize].saturating_sub(1));
            }
        }
        for (account, wanted) in uses {
            let free_from = &mut self.free_from.entry(account).or_default()[wanted as usize];
            *free_from = (place + 1).max(*free_from);
        }
        if place == self.rounds.len() {
            self.rounds.push(Round::default());
        }
        if let Write::Transfer(transfer) = line.write {
            self.transfers_from = place;
            self.rounds[place].transfers.push(Plain {
                number: line.number,
                transfer,
                is_dated: line.is_dated,
                is_sweep: line.is_sweep,
            });
        } else {
            self.rounds[place].others.push(line);
        }
    }

    /// The rounds so far, which must all be sent before any line that is added later.
    pub fn take(&mut self) -> Vec<Round> {
        self.free_from.clear();
        (self.open_from, self.transfers_from) = (0, 0);
        mem::take(&mut self.rounds)
    }
}

/// The accounts that a line depends on. Some may come twice.
pub fn accounts(line: &Line) -> impl Iterator<Item = AccountId> {
    uses(line, Timestamp::ZERO).into_iter().map(|(account, _)| account)
}

/// The accounts that a line may share with others of its round, and how much it sets aside of each.
pub fn demands(line: &Line) -> Map<AccountId, i128> {
    let shared = uses(line, Timestamp::ZERO).into_iter();
    let shared = shared.filter(|(_, used)| used.may_contend());
    let mut demands = Map::from_iter(shared.map(|(account, _)| (account, 0)));
    if let Write::Hold(hold, _) = &line.write {
        for leg in hold.legs().iter().filter(|leg| leg.amount < 0) {
            demands.entry(leg.account).and_modify(|it| *it -= i128::from(leg.amount));
        }
    }
    demands
}

fn uses(line: &Line, now: Timestamp) -> Vec<(AccountId, Use)> {
    let all = |legs: &[Leg], used| Vec::from_iter(legs.iter().map(|leg| (leg.account, used)));
    let mut uses = match &line.write {
        Write::Transfer(it) => all(it.legs(), Use::Transfers),
        Write::Reversal(it, _) | Write::Hold(it, Some(_)) | Write::Sweep(it, ..) => {
            all(it.legs(), Use::Exclusive)
        }
        // It is sent beside its round's plain transfers, and not in order with them.
        Write::Batch(lines) => {
            let uses = lines.iter().flat_map(|line| uses(line, now));
            uses.map(|(account, _)| (account, Use::Exclusive)).collect()
        }
        // Why a capture came too late is read from how its hold had ended by then.
        Write::Decline(decline) => decline.accounts().map(|it| (it, Use::Checks)).collect(),
        Write::Pointer(pointer) => vec![(pointer.payer, Use::Answers)],
        Write::Capture(_, Portion::Legs(legs), _) => all(legs, Use::Receives),
        Write::Opening(account, _) | Write::Change(account, ..) => vec![(*account, Use::Exclusive)],
        _ => Vec::new(),
    };
    let Some(hold) = &line.hold else { return uses };
    let (reserved, others) = match (&line.write, hold.expiry) {
        // A later hold may need the money of one that has expired.
        (Write::Hold(..), Expiry::Final(at)) if at <= now => (Use::Exclusive, Use::Checks),
        (Write::Hold(..), _) => (Use::Reserves, Use::Checks),
        (Write::Capture(_, Portion::Whole, _), _) => (Use::Exclusive, Use::Receives),
        _ => (Use::Exclusive, Use::Checks),
    };
    uses.extend(hold.accounts.reserved().iter().map(|account| (*account, reserved)));
    uses.extend(hold.accounts.all.iter().map(|account| (*account, others)));
    uses
}

#[test]
fn an_atomic_batch_keeps_its_place_among_the_transfers_of_its_accounts() {
    use tally_client::{Transfer, TransferId};
    let line = |write| Line {
        number: 1,
        write,
        timestamp: Timestamp::ZERO,
        is_dated: false,
        is_sweep: false,
        hold: None,
    };
    let payment = || {
        let legs = [Leg::new(AccountId(1), -5), Leg::new(AccountId(2), 5)];
        line(Write::Transfer(Transfer::new(TransferId::new("a").unwrap(), legs).unwrap()))
    };
    let mut rounds = Rounds::default();
    for line in [payment(), line(Write::Batch(vec![payment(), payment()])), payment()] {
        rounds.add(line, Timestamp::ZERO);
    }
    let sizes = rounds.take().into_iter().map(|it| (it.transfers.len(), it.others.len()));
    assert_eq!(Vec::from_iter(sizes), [(1, 0), (0, 1), (1, 0)]);
}
