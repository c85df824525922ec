//! Which lines can be sent together: list scheduling, by the accounts that they use.
//!
//! A line goes in the first round after every earlier line that it could depend on. A round's plain transfers go
//! as ordered batches, so they can depend on each other. Its other lines go side by side.

use std::mem;

use tally_client::{AccountId, Leg, Transfer, TransferKey};
use tally_types::Map;

use super::line::{Line, Write};

#[derive(Default)]
pub struct Round {
    /// Each with its line's number.
    pub transfers: Vec<(u64, Transfer)>,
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
    Exclusive,
}

impl Use {
    const ALL: [Self; 5] =
        [Self::Transfers, Self::Receives, Self::Reserves, Self::Checks, Self::Exclusive];

    fn must_follow(self, earlier: Self) -> bool {
        match (self, earlier) {
            (Self::Exclusive, _) | (_, Self::Exclusive) => true,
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
    /// The debited accounts of the open holds that have several. A line that ends a hold need not name them.
    shared_holds: Map<TransferKey, Vec<AccountId>>,
}

impl Rounds {
    pub fn add(&mut self, line: Line) {
        let (uses, is_plain) = (self.uses(&line), matches!(line.write, Write::Transfer(_)));
        let mut place = self.open_from.max(if is_plain { self.transfers_from } else { 0 });
        if let Write::Period(_) = line.write {
            (place, self.open_from) = (self.rounds.len(), self.rounds.len() + 1);
        }
        for (account, wanted) in &uses {
            let earlier = Use::ALL.iter().zip(self.free_from.get(account).into_iter().flatten());
            let conflicts = earlier.filter(|(earlier, _)| wanted.must_follow(**earlier));
            place = conflicts.fold(place, |place, (_, free_from)| place.max(*free_from));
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
            self.rounds[place].transfers.push((line.number, transfer));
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

    fn uses(&mut self, line: &Line) -> Vec<(AccountId, Use)> {
        let by_sign = |legs: &[Leg], debit, credit| -> Vec<_> {
            legs.iter()
                .map(|leg| (leg.account, if leg.amount < 0 { debit } else { credit }))
                .collect()
        };
        let mut uses = match &line.write {
            Write::Transfer(it) => by_sign(it.legs(), Use::Transfers, Use::Transfers),
            Write::Reversal(it, _) | Write::Hold(it, Some(_)) => {
                by_sign(it.legs(), Use::Exclusive, Use::Exclusive)
            }
            // A later hold may need the same money.
            Write::Hold(it, None) if line.has_expired() => {
                by_sign(it.legs(), Use::Exclusive, Use::Checks)
            }
            Write::Hold(it, None) => by_sign(it.legs(), Use::Reserves, Use::Checks),
            Write::Adjustment(_, legs) => by_sign(legs, Use::Exclusive, Use::Checks),
            Write::Capture(_, legs, _) => by_sign(legs, Use::Exclusive, Use::Receives),
            Write::Opening(account, _) | Write::Change(account, ..) => {
                vec![(*account, Use::Exclusive)]
            }
            Write::Void | Write::Period(_) | Write::Nothing => Vec::new(),
        };
        let Some(hold) = &line.hold else { return uses };
        if let Write::Hold(held, _) = &line.write {
            uses.push((hold.payer, Use::Reserves));
            let debited =
                held.legs().iter().filter(|leg| leg.amount <= 0 && leg.account != hold.payer);
            let debited: Vec<_> = debited.map(|leg| leg.account).collect();
            if !debited.is_empty() {
                self.shared_holds.insert(hold.clone(), debited);
            }
            return uses;
        }
        let debited = self.shared_holds.get(hold).into_iter().flatten().chain([&hold.payer]);
        uses.extend(debited.map(|account| (*account, Use::Exclusive)));
        if line.ends_hold {
            self.shared_holds.remove(hold);
        }
        uses
    }
}
