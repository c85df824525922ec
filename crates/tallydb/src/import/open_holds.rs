//! Which line gives each hold its expiry, if the file does not end that hold.
//!
//! It is the hold's last line, so that it cannot expire before its captures are in. But that takes an adjustment,
//! which a frozen or closed account declines. Such a hold, like one that will outlast the import, is placed with its expiry.

use tally_client::{AccountId, Change, Timestamp, TransferKey};
use tally_types::Map;

use super::line::{Line, Write, has_passed, is_distant};

#[derive(Default)]
pub struct OpenHolds {
    holds: Map<TransferKey, OpenHold>,
    /// The last line that freezes or closes each account.
    shut_at: Map<AccountId, u64>,
}

#[derive(Default)]
struct OpenHold {
    /// The numbers of its first line and its last.
    first: u64,
    last: u64,
    accounts: Vec<AccountId>,
    expiry: Option<Timestamp>,
}

impl OpenHolds {
    pub fn add(&mut self, Line { number, write, hold, ends_hold, expires_at, .. }: Line) {
        match (hold, write) {
            (Some(key), _) if ends_hold => drop(self.holds.remove(&key)),
            (Some(key), write) => {
                let new = OpenHold { first: number, ..OpenHold::default() };
                let hold = self.holds.entry(key).or_insert(new);
                (hold.last, hold.expiry) = (number, expires_at.or(hold.expiry));
                if let Write::Hold(held, _) = write {
                    hold.accounts = held.legs().iter().map(|leg| leg.account).collect();
                }
            }
            (None, Write::Change(account, _, Change::Freeze | Change::Close)) => {
                self.shut_at.insert(account, number);
            }
            (None, _) => {}
        }
    }

    /// Each hold's expiry, by the number of the line that is to set it.
    pub fn expiries(&self) -> Map<u64, Timestamp> {
        let placed = self.holds.values().filter_map(|hold| {
            let expiry = hold.expiry?;
            let is_shut = hold.accounts.iter().any(|it| self.shut_at.get(it) > Some(&hold.first));
            let is_set_at_once = is_distant(expiry) || is_shut && !has_passed(expiry);
            Some((if is_set_at_once { hold.first } else { hold.last }, expiry))
        });
        placed.collect()
    }
}
