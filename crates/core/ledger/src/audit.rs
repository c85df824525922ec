//! Audits, which add up the sums that each range computes next to its data, and trial balances, which do so by class.

use std::collections::BTreeMap;

use tally_types::{Sum, Timestamp};

use crate::{Currency, Day, Error, Invalid, MAX_ID_BYTES, ids::check_label, parse_row_value};

/// The most classes that a [`TrialBalance`] can have.
pub const MAX_CLASSES: usize = 10_000;

/// The sum of all stored balances at one moment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Audit {
    /// The moment.
    pub timestamp: Timestamp,
    /// How many accounts existed.
    pub accounts: u64,
    /// Their balances, summed per currency.
    pub totals: BTreeMap<Currency, i128>,
}

impl Audit {
    /// An audit that has counted nothing yet.
    pub fn new(timestamp: Timestamp) -> Self {
        Self { timestamp, accounts: 0, totals: BTreeMap::new() }
    }

    /// Counts the rows of one sum.
    pub fn add(&mut self, sum: &Sum) -> Result<(), Error> {
        let (currency, _) = parse_row_value(&sum.value)?;
        self.count(sum.rows, currency, sum.total);
        Ok(())
    }

    /// Counts so many accounts, which have this total.
    pub fn count(&mut self, accounts: u64, currency: Currency, total: i128) {
        self.accounts += accounts;
        *self.totals.entry(currency).or_default() += total;
    }

    fn merge(&mut self, other: Self) {
        self.accounts += other.accounts;
        other.totals.into_iter().for_each(|(currency, total)| self.count(0, currency, total));
    }

    /// Whether every currency sums to zero.
    pub fn balanced(&self) -> bool {
        self.totals.values().all(|total| *total == 0)
    }
}

/// Which balances an audit sums, and how it groups them. By default it is of all accounts, as they are.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AuditQuery {
    /// The moment. By default it is one after every commit acknowledged so far.
    pub at: Option<Timestamp>,
    /// Only the accounts whose names start with this.
    pub prefix: Option<String>,
    /// Only the entries that are dated up to this day. An entry with no date counts on the day of its commit.
    pub effective_through: Option<Day>,
    /// Has each *class* of accounts summed by itself too. A class is this many of the first parts of a name, each with the
    /// `/` that ends it. A name that has fewer of those is a class by itself.
    pub group_by_depth: Option<u32>,
}

impl AuditQuery {
    /// Checks the rules.
    pub fn check(&self) -> Result<(), Invalid> {
        if self.group_by_depth.is_some_and(|depth| !(1..=MAX_ID_BYTES as u32).contains(&depth)) {
            return Err(Invalid::new("group_by_depth", format!("must be 1 to {MAX_ID_BYTES}")));
        }
        let prefix = self.prefix.as_deref().filter(|prefix| !prefix.is_empty());
        prefix.map_or(Ok(()), |prefix| check_label("prefix", prefix))
    }

    /// Whether its answer depends on accounts' names.
    pub fn needs_names(&self) -> bool {
        self.prefix.is_some() || self.group_by_depth.is_some()
    }
}

/// An audit, and the same for each class of the accounts that it counts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TrialBalance {
    /// Of all the accounts that were asked for.
    pub audit: Audit,
    /// By the prefix that makes the class. It is empty unless [classes were asked for](AuditQuery::group_by_depth).
    pub classes: BTreeMap<String, Audit>,
    /// The class of the accounts that have no name, if there are any.
    pub unnamed: Option<Audit>,
}

impl From<Audit> for TrialBalance {
    fn from(audit: Audit) -> Self {
        Self { audit, classes: BTreeMap::new(), unnamed: None }
    }
}

impl TrialBalance {
    /// Counts an account that has this `name`, if any, unless the `query` leaves it out.
    pub fn add(
        &mut self,
        query: &AuditQuery,
        name: Option<&str>,
        currency: Currency,
        balance: i128,
    ) -> Result<(), Invalid> {
        if query.prefix.as_ref().is_some_and(|it| !name.is_some_and(|name| name.starts_with(it))) {
            return Ok(());
        }
        self.audit.count(1, currency, balance);
        let Some(depth) = query.group_by_depth else { return Ok(()) };
        let class = name.map(|name| {
            let mut ends = name.bytes().zip(1..).filter(|(byte, _)| *byte == b'/');
            ends.nth(depth as usize - 1).map_or(name, |(_, end)| &name[..end])
        });
        self.change_class(class, |class| class.count(1, currency, balance))
    }

    /// Adds the trial balance of other accounts, at the same moment.
    pub fn merge(&mut self, Self { audit, classes, unnamed }: Self) -> Result<(), Invalid> {
        self.audit.merge(audit);
        let named = classes.into_iter().map(|(prefix, part)| (Some(prefix), part));
        let mut parts = named.chain(unnamed.map(|part| (None, part)));
        parts.try_for_each(|(prefix, part)| {
            self.change_class(prefix.as_deref(), |it| it.merge(part))
        })
    }

    /// Each class with its prefix, in order, and last the accounts that have no name.
    pub fn groups(&self) -> impl Iterator<Item = (Option<&str>, &Audit)> {
        let named = self.classes.iter().map(|(prefix, class)| (Some(&prefix[..]), class));
        named.chain(self.unnamed.iter().map(|class| (None, class)))
    }

    fn change_class(
        &mut self,
        prefix: Option<&str>,
        change: impl FnOnce(&mut Audit),
    ) -> Result<(), Invalid> {
        let empty = Audit::new(self.audit.timestamp);
        match prefix.map(|prefix| (prefix, self.classes.get_mut(prefix))) {
            None => change(self.unnamed.get_or_insert(empty)),
            Some((_, Some(class))) => change(class),
            Some((prefix, None)) => change(self.classes.entry(prefix.into()).or_insert(empty)),
        }
        if self.classes.len() > MAX_CLASSES {
            let problem =
                format!("gives more than {MAX_CLASSES} classes; lower it, or give a `prefix`");
            return Err(Invalid::new("group_by_depth", problem));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(
        prefix: Option<&str>,
        depth: u32,
        names: &[Option<&str>],
    ) -> Result<TrialBalance, Invalid> {
        let query = AuditQuery {
            prefix: prefix.map(Into::into),
            group_by_depth: Some(depth),
            ..AuditQuery::default()
        };
        let mut balance = TrialBalance::from(Audit::new(Timestamp(1)));
        names.iter().try_for_each(|name| balance.add(&query, *name, Currency::USD, 1))?;
        Ok(balance)
    }

    #[test]
    fn a_class_is_the_first_parts_of_a_name() {
        let names = [Some("a/1/x"), Some("a/1/y"), Some("a/é"), Some("a"), Some("/b"), None];
        let classes = |prefix, depth| {
            let balance = of(prefix, depth, &names).unwrap();
            let all = balance
                .groups()
                .map(|(prefix, it)| format!("{} {}", prefix.unwrap_or("-"), it.accounts));
            all.collect::<Vec<_>>()
        };
        assert_eq!(classes(None, 1), ["/ 1", "a 1", "a/ 3", "- 1"]);
        assert_eq!(classes(Some("a/"), 2), ["a/1/ 2", "a/é 1"]);
        assert_eq!(classes(Some(""), 1), ["/ 1", "a 1", "a/ 3"]);
    }

    #[test]
    fn too_many_classes_are_refused_however_they_come() {
        let names = Vec::from_iter((0..=MAX_CLASSES).map(|number| number.to_string()));
        let names = Vec::from_iter(names.iter().map(|name| Some(&name[..])));
        assert_eq!(of(None, 1, &names).unwrap_err().field, "group_by_depth");
        let mut most = of(None, 1, &names[1..]).unwrap();
        assert_eq!(most.merge(of(None, 1, &names[1..2]).unwrap()), Ok(()));
        assert!(most.merge(of(None, 1, &names[..1]).unwrap()).is_err());
    }
}
