//! Reversals: transfers and holds that undo some or all of an earlier transfer, their *original*.
//!
//! The reversals of a transfer share an allowance for each account that it moved, by escrow. A transfer
//! spends from those allowances. A hold reserves its part of them, as it does of its accounts' money, so its
//! capture cannot be declined for exceeding the original, and its void or expiry gives that part back.

use tally_types::{Key, Map};

use crate::{
    Invalid, Transfer, TransferKey,
    keys::{self, Allowance},
    memo::Reversal,
};

impl Transfer {
    /// Makes it a reversal of `original`, which must have committed. That is part of its identity.
    /// Each leg must run against the original's on the same account, and it is declined if all the
    /// reversals together would exceed that leg.
    pub fn reversing(mut self, original: &Transfer) -> Result<Self, Invalid> {
        let mut moved = Map::<_, u64>::default();
        for leg in original.legs().iter().filter(|leg| leg.amount != 0) {
            *moved.entry((leg.account, leg.currency, leg.amount < 0)).or_default() +=
                leg.amount.unsigned_abs();
        }
        let (mut allowances, mut two_sided) = (Vec::new(), Vec::new());
        for leg in self.legs() {
            let moved = |is_debit| moved.get(&(leg.account, leg.currency, is_debit)).copied();
            let Some(allowance) = moved(leg.amount >= 0).or((leg.amount == 0).then_some(0)) else {
                let problem =
                    format!("must run against the original's, but not on account {}", leg.account);
                return Err(Invalid::new("legs", problem));
            };
            allowances.push(allowance);
            if leg.amount >= 0 && moved(false).is_some() {
                two_sided.push(leg.account);
            }
        }
        if original.legs().len() == 2 && !original.is_excerpt() && self.legs().len() == 2 {
            allowances.truncate(1);
        }
        let extras = self.extras.get_or_insert_default();
        extras.reversal = Some(Reversal { original: original.key(), allowances });
        extras.options.two_sided = two_sided;
        Ok(self)
    }

    /// The transfer that it reverses, if any.
    pub fn reverses(&self) -> Option<&TransferKey> {
        Some(&self.extras.as_ref()?.reversal.as_ref()?.original)
    }

    /// For each leg that uses an allowance of its original: the leg's place, the allowance's key, and its size.
    pub(crate) fn allowances(&self) -> Vec<(usize, Key, u64)> {
        let Some(extras) = &self.extras else { return Vec::new() };
        let Some(Reversal { original, allowances }) = &extras.reversal else { return Vec::new() };
        let all =
            self.legs().iter().zip(allowances).enumerate().map(|(place, (leg, allowance))| {
                let is_apart =
                    leg.amount >= 0 && extras.options.two_sided.binary_search(&leg.account).is_ok();
                let row = if is_apart { Allowance::ReversedDebits } else { Allowance::Reversed };
                (place, keys::allowance(original.payer, &original.id, row(leg.account)), *allowance)
            });
        all.collect()
    }
}
