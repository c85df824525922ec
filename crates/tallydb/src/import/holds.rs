//! The holds that are open at each line of the file, by which their adjustments, captures and voids are checked.

use std::{collections::BTreeMap, rc::Rc};

use tally_client::{
    AccountId, Change, Currency, Hold, HoldTerms, Invalid, Leg, Placed, Portion, Receipt, Status,
    Timestamp, TransferId, TransferKey,
};
use tally_types::{Map, Set};

use super::{
    expiry::Expiry,
    line::{Line, Repeated, Write},
    metadata,
};

#[derive(Default)]
pub struct Holds {
    open: Map<TransferKey, Held>,
    /// The accounts that the lines so far have left frozen.
    frozen: Set<AccountId>,
}

struct Held {
    accounts: Rc<HoldAccounts>,
    terms: HoldTerms,
    original: Option<TransferKey>,
    /// The [`size`] of each capture so far.
    captures: Map<TransferId, u128>,
    /// What they have moved together.
    captured: Sums,
}

/// The accounts of a hold, which its later lines need not name.
#[derive(Default)]
pub struct HoldAccounts {
    /// The debited ones come first.
    pub all: Vec<AccountId>,
    debits: usize,
    is_reversal: bool,
}

impl HoldAccounts {
    pub fn debited(&self) -> &[AccountId] {
        &self.all[..self.debits]
    }

    /// Those of which it keeps something back: their money, or what may be reversed of their legs.
    pub fn reserved(&self) -> &[AccountId] {
        if self.is_reversal { &self.all } else { self.debited() }
    }
}

impl Holds {
    /// Takes the next line, and gives it its hold.
    pub fn add(&mut self, line: &mut Line) -> Result<(), Invalid> {
        match line.write {
            Write::Change(account, _, Change::Freeze, _) => _ = self.frozen.insert(account),
            Write::Change(account, _, Change::Unfreeze, _) => _ = self.frozen.remove(&account),
            _ => {}
        }
        let Some(key) = line.hold.as_ref().map(|hold| hold.key.clone()) else { return Ok(()) };
        let held = match (&line.write, self.open.remove(&key)) {
            (Write::Hold(transfer, original), _) => {
                let hold = Hold::new(transfer.clone(), Expiry::PROVISIONAL_LIFE)?;
                let receipt = Receipt::new(key.payer, Timestamp::ZERO, Status::Committed);
                Some(Held::new(Placed { hold, receipt }.terms(), original.clone()))
            }
            (_, held) => held,
        };
        let Some(mut held) = held else {
            let TransferKey { payer, id } = key;
            let problem = format!(
                "no line above leaves a hold {id:?} of payer {payer} open. All of a hold's lines must \
                 be in one file"
            );
            return Err(Invalid::new("unknown_hold", problem));
        };
        // Release 05fafd51 let a capture of nothing pass a freeze. Any other with no legs is refused below.
        let checked = if line.ends_hold() { held.accounts.debited() } else { &[key.payer] };
        if let Write::Capture(_, Portion::Whole, options) = &mut line.write {
            options.force |= checked.iter().any(|it| self.frozen.contains(it));
        }
        let result = held.apply(line);
        if !line.ends_hold() {
            self.open.insert(key, held);
        }
        result
    }
}

impl Held {
    fn new(terms: HoldTerms, original: Option<TransferKey>) -> Self {
        let transfer = terms.hold().transfer();
        let accounts = HoldAccounts {
            all: transfer.legs().iter().map(|leg| leg.account).collect(),
            debits: transfer.debits().len(),
            is_reversal: original.is_some(),
        };
        Self {
            accounts: accounts.into(),
            terms,
            original,
            captures: Map::default(),
            captured: Sums::new(),
        }
    }

    fn apply(&mut self, line: &mut Line) -> Result<(), Invalid> {
        let of_hold = line.hold.as_mut().expect("it is about this hold");
        of_hold.accounts = self.accounts.clone();
        self.check(&of_hold.repeated)?;
        match &mut line.write {
            Write::Adjustment(id, legs) => {
                let adjustment = self.terms.adjust(id.clone(), Some(legs), of_hold.expires_in)?;
                self.terms = adjustment.terms_at(Timestamp::ZERO);
            }
            Write::Capture(capture, portion, options) => {
                // A capture has its hold's metadata anyway, and a copy would count against its size.
                options.metadata.take_if(|own| own == self.terms.hold().transfer().metadata());
                self.terms
                    .clone()
                    .capture(capture.clone(), portion, options.clone())?
                    .check_options()?;
                let id = capture.id().unwrap_or(&of_hold.key.id);
                if let Portion::Legs(legs) = portion {
                    if !options.over && !self.captures.contains_key(id) && !self.has_left(legs) {
                        return Err(Invalid::new("legs", "exceed what is left of the hold"));
                    }
                    self.count(id, legs);
                } else if !self.leaves_nothing_for(id) {
                    return Err(Invalid::new("legs", "are required while any of the hold is left"));
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Counts a capture, once for each id.
    fn count(&mut self, id: &TransferId, legs: &[Leg]) {
        if self.captures.insert(id.clone(), size(legs)).is_none() {
            for (account, sum) in sums(legs) {
                *self.captured.entry(account).or_default() += sum;
            }
        }
    }

    fn has_left(&self, legs: &[Leg]) -> bool {
        let held = sums(&self.terms.legs());
        sums(legs).iter().all(|(account, sum)| {
            let [held, captured] = [&held, &self.captured].map(|it| it.get(account).unwrap_or(&0));
            (captured + sum).abs() <= held.abs()
        })
    }

    /// Whether a capture of all that is left, with this id, moves nothing.
    fn leaves_nothing_for(&self, id: &TransferId) -> bool {
        match self.captures.get(id) {
            Some(moved) => *moved == 0,
            None => self.captures.values().sum::<u128>() == size(&self.terms.legs()),
        }
    }

    fn check(&self, repeated: &Repeated) -> Result<(), Invalid> {
        let Repeated { legs, metadata, reference, reverses, tags } = repeated;
        let held = self.terms.hold().transfer();
        let field = if !legs.is_empty() && sums(legs) != sums(&self.terms.legs()) {
            "legs"
        } else if metadata.as_ref().is_some_and(|it| !metadata::is_same(it, held.metadata())) {
            "metadata"
        } else if reference.is_some() && *reference != held.reference().map(ToString::to_string) {
            "reference"
        } else if reverses.is_some() && *reverses != self.original {
            "reverses"
        } else if !tags.iter().all(|tag| held.tags().iter().any(|it| it.as_str() == tag)) {
            "tags"
        } else {
            return Ok(());
        };
        Err(Invalid::new(field, "must be the same as the hold's, or be left out"))
    }
}

/// The sum of all debits and credits.
fn size(legs: &[Leg]) -> u128 {
    legs.iter().map(|leg| u128::from(leg.amount.unsigned_abs())).sum()
}

/// What legs move on each account, if anything.
type Sums = BTreeMap<(AccountId, Currency), i128>;

fn sums(legs: &[Leg]) -> Sums {
    let mut sums = BTreeMap::new();
    for leg in legs {
        *sums.entry((leg.account, leg.currency)).or_default() += i128::from(leg.amount);
    }
    sums.retain(|_, sum| *sum != 0);
    sums
}
