//! A merge join of what some accounts have in several ranges.
//!
//! An account's name, its balance and its tallies lie apart, but each kind of row is in order of account. So each kind is
//! scanned as a *column*, for which its ranges sum the rows of each account, and the columns are merged a page at a time.
//! Memory does not grow with the number of accounts.

use std::{collections::VecDeque, ops::RangeInclusive};

use futures::future::try_join_all;
use tally_ledger::{
    AccountId, Day, Error, MAX_PAGE, OpeningTerms, TrialBalance, dates::Correction, keys,
    parse_row_value,
};
use tally_types::{ScanKind, Scanned, Span, Subtotal, Timestamp};

use super::Auditor;
use crate::{Cluster, Via};

/// A column gets its next page once it has fewer items than this, so that the columns' scans overlap.
const LOW_ITEMS: usize = 4096;

/// The join of one stretch of accounts.
pub(super) struct Join<'a, C> {
    auditor: &'a Auditor<'a, C>,
    /// The first has the accounts themselves.
    columns: Vec<Column>,
    /// How many accounts it has reported as passed.
    passed: u64,
}

struct Column {
    role: Role,
    at: Timestamp,
    /// What has yet to be scanned.
    rest: Option<Span>,
    /// What has been scanned and not yet joined. An account has at most one item.
    items: VecDeque<Subtotal>,
}

#[derive(Clone, Copy)]
enum Role {
    /// Its totals count this many times, for the rows up to this day.
    Amounts {
        weight: i128,
        through: Day,
    },
    /// The [corrections](Correction) to balances through this day.
    Corrections(Day),
    Names,
}

impl<'a, C: Cluster> Join<'a, C> {
    /// If the audit is by date, all corrections must exist at `corrected_at`.
    pub fn new(
        auditor: &'a Auditor<'a, C>,
        ids: RangeInclusive<AccountId>,
        corrected_at: Option<Timestamp>,
    ) -> Self {
        let column = |role, prefix, at| Column {
            role,
            at,
            rest: Some(keys::under(prefix, ids.clone())),
            items: VecDeque::new(),
        };
        let mut columns = Vec::from_iter(auditor.terms().into_iter().map(|(term, at)| {
            let role = Role::Amounts { weight: term.weight(), through: term.last_day() };
            column(role, term.prefix(), at.timestamp())
        }));
        if let Some((day, at)) = auditor.query.effective_through.zip(corrected_at) {
            columns.push(column(Role::Corrections(day), keys::CORRECTION_PREFIX, at));
        }
        if auditor.query.needs_names() {
            columns.push(column(Role::Names, keys::TERMS_PREFIX, auditor.at.timestamp()));
        }
        Self { auditor, columns, passed: 0 }
    }

    pub async fn run(mut self) -> Result<TrialBalance, Error> {
        let (auditor, mut balance) = (self.auditor, self.auditor.empty());
        loop {
            let low = self.columns.iter_mut().filter(|it| it.items.len() < LOW_ITEMS);
            if let Err(error) = try_join_all(Vec::from_iter(low.map(|it| it.scan(auditor)))).await {
                // The stretch may be joined again.
                auditor.advance(|progress| progress.accounts -= self.passed);
                return Err(error);
            }
            let horizon = self.columns.iter().filter_map(Column::horizon).min();
            let passed = self.join_below(horizon, &mut balance)?;
            self.passed += passed;
            auditor.advance(|progress| progress.accounts += passed);
            if horizon.is_none() {
                return Ok(balance);
            }
        }
    }

    /// Counts the accounts below the `horizon`, or all if there is none. Returns how many those were.
    fn join_below(
        &mut self,
        horizon: Option<u64>,
        balance: &mut TrialBalance,
    ) -> Result<u64, Error> {
        let (accounts, others) = self.columns.split_first_mut().expect("it has the accounts");
        let is_below = |item: &mut Subtotal| horizon.is_none_or(|horizon| item.number < horizon);
        let mut passed = 0;
        while let Some(Subtotal { number, value, mut total }) =
            accounts.items.pop_front_if(is_below)
        {
            let mut terms = None;
            for column in &mut *others {
                while let Some(item) = column.items.pop_front_if(|item| item.number <= number) {
                    match column.role {
                        // Only a recovery that has lost an account leaves such rows.
                        _ if item.number < number => {}
                        Role::Amounts { .. } | Role::Corrections(_) => total += item.total,
                        Role::Names => terms = Some(item.value),
                    }
                }
            }
            let name = terms.as_deref().map_or(Ok(None), OpeningTerms::name_in)?;
            balance.add(self.auditor.query, name, parse_row_value(&value)?.0, total)?;
            passed += 1;
        }
        others.iter_mut().for_each(|it| while it.items.pop_front_if(is_below).is_some() {});
        Ok(passed)
    }
}

impl Column {
    /// The first account of which it may have more to scan.
    fn horizon(&self) -> Option<u64> {
        Some(keys::account_at(&self.rest.as_ref()?.start).0)
    }

    async fn scan(&mut self, auditor: &Auditor<'_, impl Cluster>) -> Result<(), Error> {
        let Some(span) = self.rest.take() else { return Ok(()) };
        let kind = match self.role {
            Role::Amounts { through, .. } => ScanKind::Subtotals(through.number()),
            Role::Names => ScanKind::Subtotals(u32::MAX),
            Role::Corrections(_) => ScanKind::Rows(MAX_PAGE),
        };
        let page;
        (page, self.rest) = auditor.client.scan(span, self.at, kind, Via::RouteWithRetries).await?;
        match (self.role, page) {
            (Role::Corrections(day), Scanned::Rows(rows)) => {
                for (key, head) in rows {
                    let Some((account, row)) = Correction::account_of(&key).zip(head.row) else {
                        continue;
                    };
                    let total =
                        Correction::from_value(&row.value)?.change(day, auditor.at.timestamp());
                    self.add(Subtotal { number: account.0, value: Default::default(), total });
                }
                Ok(())
            }
            (role, Scanned::Subtotals(page)) => {
                let weight = if let Role::Amounts { weight, .. } = role { weight } else { 0 };
                page.unpack(|it| self.add(Subtotal { total: weight * it.total, ..it }))
                    .or(Err(Error::Unintelligible))
            }
            _ => Err(Error::Unintelligible),
        }
    }

    fn add(&mut self, item: Subtotal) {
        match self.items.back_mut() {
            Some(last) if last.number == item.number => last.total += item.total,
            _ => self.items.push_back(item),
        }
    }
}
