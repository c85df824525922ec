//! The model of accounts' names, and of tags.
//!
//! An index must agree with the commits. The replay shows that the change feed has exactly those, so this
//! stage takes what the feed said for the truth, and holds every answer of an index to that. A history with
//! such answers must therefore end with a read of the whole feed.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Failure, Opened, Report, Terms, TransferId, Violation};

/// The first and the last account that a caller is confined to, if any.
pub type Scope = Option<(u64, u64)>;

/// A name, and the first account of the tenant whose name it is.
type ScopedName = (String, Option<u64>);

/// A request that uses an index, and its answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum IndexOp {
    /// The feed told of the opening of an account with a name.
    FedName { name: String, namespace: Option<u64>, account: u64, terms: Terms, at: u64 },
    /// Opening an account with a name, and perhaps an id.
    Open {
        scope: Scope,
        name: String,
        id: Option<u64>,
        terms: Terms,
        answer: Result<(u64, Opened), Failure>,
    },
    /// Asking which account has a name.
    Resolve { scope: Scope, name: String, account: Option<u64> },
    /// Listing the names with a prefix as of `at`, over one page or more. `complete` says that the last
    /// page claimed to be the last.
    List { scope: Scope, prefix: String, at: u64, names: Vec<(String, u64)>, complete: bool },
    /// The feed told of a transfer, or a hold, that has tags.
    FedTags { tags: Vec<String>, is_hold: bool, id: TransferId, debited: Vec<u64>, at: u64 },
    /// Listing what has a tag from now on, newest first, each with its timestamp.
    Tagged {
        scope: Scope,
        tag: String,
        is_hold: bool,
        items: Vec<(u64, TransferId)>,
        complete: bool,
    },
    /// Summing the classes of the names with a prefix as of `at`. Each has its number of accounts and its total. The
    /// `balances` are those of the same accounts, which other operations have read and so have had checked.
    Classes {
        scope: Scope,
        prefix: String,
        depth: usize,
        at: u64,
        classes: BTreeMap<String, (u64, i128)>,
        balances: BTreeMap<u64, i64>,
    },
}

#[derive(Clone, Copy, PartialEq)]
struct Named {
    account: u64,
    terms: Terms,
    at: u64,
}

#[derive(Default)]
struct Model {
    names: BTreeMap<ScopedName, Named>,
    /// The last account of each tenant that has opened one.
    spans: BTreeMap<u64, u64>,
    /// When a client first knew that each account had its name.
    known: BTreeMap<u64, u64>,
    /// Each tag's transfers and its holds, and when the feed first told of each.
    tagged: BTreeMap<(String, bool), BTreeMap<(u64, TransferId), u64>>,
    /// The accounts that each of those debits.
    debited: BTreeMap<(u64, TransferId), Vec<u64>>,
}

/// Checks operations, each of which comes with its start and its end.
pub(crate) fn check(ops: &[(u64, u64, IndexOp)], report: &mut Report) {
    let mut model = Model::default();
    ops.iter().for_each(|(_, end, op)| model.learn(*end, op));
    for (start, _, op) in ops {
        report.counts.facts += 1;
        if !model.allows(*start, op) {
            report.add(Violation::WrongIndex(Box::new(op.clone())));
        }
    }
}

fn sees(scope: Scope, account: u64) -> bool {
    scope.is_none_or(|(first, last)| (first..=last).contains(&account))
}

impl Model {
    fn learn(&mut self, end: u64, op: &IndexOp) {
        if let IndexOp::FedName { ref name, namespace, account, terms, at } = *op {
            self.names.entry((name.clone(), namespace)).or_insert(Named { account, terms, at });
        }
        if let IndexOp::Open { scope, .. } = *op {
            self.spans.extend(scope);
        }
        if let IndexOp::FedTags { ref tags, is_hold, id, ref debited, at } = *op {
            self.debited.insert((at, id), debited.clone());
            for tag in tags {
                let list = self.tagged.entry((tag.clone(), is_hold)).or_default();
                list.entry((at, id)).and_modify(|known| *known = end.min(*known)).or_insert(end);
            }
        }
        if let IndexOp::FedName { account, .. }
        | IndexOp::Open { answer: Ok((account, _)), .. }
        | IndexOp::Resolve { account: Some(account), .. } = *op
        {
            self.known.entry(account).and_modify(|known| *known = end.min(*known)).or_insert(end);
        }
    }

    /// What a name may mean to a caller: its own, or else one that an unconfined caller gave to its account.
    fn meanings(&self, scope: Scope, name: &str) -> impl Iterator<Item = &Named> {
        let namespaces = [scope.map(|(first, _)| first), None].into_iter();
        let found = namespaces.filter_map(move |it| self.names.get(&(name.into(), it)));
        found.filter(move |it| sees(scope, it.account))
    }

    /// The accounts that tenants have given this name, of the tenants whose spans have `account`.
    fn of_tenants(&self, account: u64, name: &str) -> impl Iterator<Item = &Named> {
        let spans = self.spans.range(..=account).filter(move |(_, last)| **last >= account);
        spans.filter_map(move |(first, _)| self.names.get(&(name.into(), Some(*first))))
    }

    fn allows(&self, start: u64, op: &IndexOp) -> bool {
        let was_known = |it: &Named| self.known[&it.account] < start;
        match *op {
            IndexOp::FedName { ref name, namespace, account, terms, at } => {
                self.names[&(name.clone(), namespace)] == Named { account, terms, at }
                    && (namespace.is_some() || self.of_tenants(account, name).next().is_none())
            }
            IndexOp::Open { scope, ref name, id, terms, answer } => {
                let meanings = || self.meanings(scope, name);
                let fits = |it: &Named| it.terms == terms && id.is_none_or(|id| id == it.account);
                match answer {
                    Ok((account, Opened::Created(at))) => {
                        meanings().any(|it| fits(it) && (it.account, it.at) == (account, at))
                            && !meanings().any(|it| was_known(it) || it.at < at)
                    }
                    Ok((account, Opened::Existed(at))) => {
                        meanings().any(|it| fits(it) && it.account == account && it.at <= at)
                    }
                    Err(Failure::Conflict) => {
                        let has_id = |it: &Named| Some(it.account) == id;
                        meanings().any(|it| !fits(it))
                            || id.is_some_and(|id| {
                                scope.is_none() && self.of_tenants(id, name).next().is_some()
                            })
                            || (self.names.values().any(has_id) && !meanings().any(has_id))
                    }
                    Err(_) => true,
                }
            }
            IndexOp::Resolve { scope, ref name, account: Some(account) } => {
                self.meanings(scope, name).any(|it| it.account == account)
            }
            IndexOp::Resolve { scope, ref name, account: None } => {
                !self.meanings(scope, name).any(was_known)
            }
            IndexOp::FedTags { .. } => true,
            IndexOp::Tagged { scope, ref tag, is_hold, ref items, complete } => {
                let all = self.tagged.get(&(tag.clone(), is_hold)).into_iter().flatten();
                let all = all.filter(|(item @ (_, id), _)| {
                    self.debited[item].iter().chain([&id.payer]).any(|it| sees(scope, *it))
                });
                let newest = items.first().map_or(0, |(at, _)| *at);
                let oldest = items.last().filter(|_| !complete).map_or(0, |(at, _)| *at);
                let is_stale = all.clone().any(|((at, _), known)| *at > newest && *known < start);
                let wanted =
                    all.map(|(item, _)| item).filter(|(at, _)| (oldest..=newest).contains(at));
                let mut found = items.clone();
                found.sort();
                let is_right =
                    !is_stale && items.is_sorted_by(|a, b| a.0 >= b.0) && wanted.eq(&found);
                is_right || (items.is_empty() && !complete)
            }
            IndexOp::List { scope, ref prefix, at, ref names, complete } => {
                let all = Vec::from_iter(
                    self.listed(scope, prefix, at).map(|(name, it)| (name.clone(), it)),
                );
                all.starts_with(names) && complete == (all.len() == names.len())
            }
            IndexOp::Classes { scope, ref prefix, depth, at, ref classes, ref balances } => {
                let mut wanted = BTreeMap::<String, (u64, i128)>::new();
                for (name, account) in self.listed(scope, prefix, at) {
                    let Some(balance) = balances.get(&account) else { return false };
                    let class =
                        wanted.entry(name.split_inclusive('/').take(depth).collect()).or_default();
                    *class = (class.0 + 1, class.1 + i128::from(*balance));
                }
                wanted == *classes
            }
        }
    }

    /// The names with this prefix that a caller sees at `at`, each with its account.
    fn listed(&self, scope: Scope, prefix: &str, at: u64) -> impl Iterator<Item = (&String, u64)> {
        let listed = self.names.iter().filter(move |((name, _), it)| {
            name.starts_with(prefix) && it.at <= at && sees(scope, it.account)
        });
        listed.map(|((name, _), it)| (name, it.account))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fed(name: &str, account: u64, at: u64) -> IndexOp {
        IndexOp::FedName {
            name: name.into(),
            namespace: None,
            account,
            terms: Terms::default(),
            at,
        }
    }

    /// Whether `op` may start at 50, where accounts 1 and 2 got their names at 10 and 20.
    fn passes(op: IndexOp) -> bool {
        let mut report = Report::default();
        check(&[(0, 30, fed("a", 1, 10)), (0, 60, fed("ab", 2, 20)), (50, 55, op)], &mut report);
        report.passed()
    }

    #[test]
    fn a_name_has_one_account_and_is_found_once_it_is_known() {
        let resolve =
            |name: &str, account| IndexOp::Resolve { scope: None, name: name.into(), account };
        assert!(passes(resolve("a", Some(1))) && passes(resolve("ab", None)));
        assert!(!passes(resolve("a", None)) && !passes(resolve("a", Some(2))));
        assert!(!passes(fed("a", 3, 40)));
    }

    #[test]
    fn a_list_has_exactly_the_names_of_its_moment_and_its_scope() {
        let list = |scope, at, names: &[(&str, u64)], complete| {
            let names = names.iter().map(|(name, account)| (name.to_string(), *account)).collect();
            passes(IndexOp::List { scope, prefix: "a".into(), at, names, complete })
        };
        assert!(list(None, 19, &[("a", 1)], true) && list(None, 20, &[("a", 1)], false));
        assert!(!list(None, 20, &[("a", 1)], true) && !list(None, 20, &[("ab", 2)], false));
        assert!(list(Some((2, 9)), 20, &[("ab", 2)], true));
        assert!(!list(Some((2, 9)), 20, &[("a", 1), ("ab", 2)], true));
    }

    #[test]
    fn a_class_has_exactly_the_accounts_of_its_moment_and_their_sum() {
        let sums = |at, classes: &[(&str, (u64, i128))]| {
            let classes = classes.iter().map(|(class, sum)| (class.to_string(), *sum)).collect();
            let balances = [(1, 5), (2, -7)].into();
            passes(IndexOp::Classes {
                scope: None,
                prefix: "a".into(),
                depth: 1,
                at,
                classes,
                balances,
            })
        };
        assert!(sums(19, &[("a", (1, 5))]) && sums(20, &[("a", (1, 5)), ("ab", (1, -7))]));
        assert!(
            !sums(20, &[("a", (1, 5))])
                && !sums(20, &[("a", (2, -2))])
                && !sums(19, &[("a", (1, 4))])
        );
    }

    #[test]
    fn a_tag_lists_its_transfers_with_no_gap_and_misses_none_that_was_known() {
        let lists = |found: &[u64], complete| {
            let (id, is_hold) = (|id| TransferId { payer: 1, id }, false);
            let fed = |at| {
                (
                    0,
                    at,
                    IndexOp::FedTags {
                        tags: vec!["t".into()],
                        is_hold,
                        id: id(at),
                        debited: vec![1],
                        at,
                    },
                )
            };
            let items = found.iter().map(|at| (*at, id(*at))).collect();
            let list = IndexOp::Tagged { scope: None, tag: "t".into(), is_hold, items, complete };
            let mut report = Report::default();
            check(&[fed(10), fed(20), fed(30), (25, 35, list)], &mut report);
            report.passed()
        };
        assert!(lists(&[30, 20, 10], true) && lists(&[20, 10], true) && lists(&[30], false));
        assert!(!lists(&[10], true) && !lists(&[30, 10], true) && !lists(&[30, 20], true));
        assert!(!lists(&[10, 20], true) && !lists(&[20, 20, 10], true) && !lists(&[], true));
    }

    #[test]
    fn a_tenant_does_not_get_a_name_that_an_earlier_account_of_its_span_has() {
        let opens = |first| {
            let (name, terms, mut report) =
                (String::from("a"), Terms::default(), Report::default());
            let namespace = Some(first);
            let own = IndexOp::FedName { name: name.clone(), namespace, account: 7, terms, at: 20 };
            let answer = Ok((7, Opened::Created(20)));
            let open = IndexOp::Open { scope: Some((first, 9)), name, id: None, terms, answer };
            check(&[(0, 30, fed("a", 1, 10)), (0, 30, own), (5, 25, open)], &mut report);
            report.passed()
        };
        assert!(opens(2) && !opens(1));
    }

    #[test]
    fn a_conflict_needs_a_rival() {
        let conflicts = |name: &str, id| {
            let (terms, answer) = (Terms::default(), Err(Failure::Conflict));
            passes(IndexOp::Open { scope: None, name: name.into(), id, terms, answer })
        };
        assert!(conflicts("a", Some(7)) && conflicts("c", Some(1)));
        assert!(!conflicts("a", Some(1)) && !conflicts("a", None) && !conflicts("c", None));
    }
}
