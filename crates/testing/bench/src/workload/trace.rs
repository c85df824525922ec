//! Replays a trace: JSON lines, each a request and the microsecond at which it is due.
//!
//! ```text
//! {"op":"header","accounts":1000,"opening_balance":50000}
//! {"at_us":0,"op":"transfer","id":"a","legs":[{"account":1,"amount":-5},{"account":2,"amount":5}]}
//! {"at_us":9,"op":"read","accounts":[1,2]}
//! {"at_us":9,"op":"open","account":7}
//! {"at_us":9,"op":"statement","account":1,"limit":20}
//! {"at_us":9,"op":"audit","age_ms":0}
//! ```
//!
//! The whole trace is read into memory first, so that parsing costs the run nothing.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    fmt::Display,
    io::BufRead,
    str::FromStr,
    time::Duration,
};

use anyhow::Context;
use serde::{Deserialize, Deserializer, de};
use tally_ledger::{
    AccountId, Currency, Invalid, Leg, MAX_ENTRIES, NewAccount, Transfer, TransferId,
};

use super::{Action, Moment, Plan, Schedule, Scope};

/// A number, or a string of its digits.
#[derive(Default)]
struct Number<T>(T);

impl<'de, T: Deserialize<'de> + FromStr<Err: Display>> Deserialize<'de> for Number<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match serde_json::Value::deserialize(deserializer)? {
            serde_json::Value::String(digits) => digits.parse().map_err(de::Error::custom),
            number => T::deserialize(number).map_err(de::Error::custom),
        }
        .map(Self)
    }
}

#[derive(Deserialize)]
struct Line {
    #[serde(default)]
    at_us: Number<u64>,
    #[serde(flatten)]
    op: Op,
}

#[derive(Deserialize)]
#[serde(tag = "op", rename_all = "lowercase")]
enum Op {
    Header {
        accounts: Number<u64>,
        opening_balance: Number<i64>,
    },
    Transfer {
        id: String,
        legs: Vec<TraceLeg>,
    },
    Read {
        accounts: Vec<Number<u64>>,
    },
    Open {
        account: Number<u64>,
        currency: Option<String>,
        #[serde(default)]
        allow_negative: bool,
    },
    Statement {
        account: Number<u64>,
        limit: Option<u32>,
    },
    Audit {
        #[serde(default)]
        age_ms: Number<u64>,
    },
    #[serde(other)]
    Unknown,
}

#[derive(Deserialize)]
struct TraceLeg {
    account: Number<u64>,
    amount: Number<i64>,
    currency: Option<String>,
}

fn currency(code: Option<String>) -> Result<Currency, Invalid> {
    code.map_or(Ok(Currency::USD), |code| code.parse())
}

/// A trace in memory.
pub struct Trace {
    scope: Scope,
    actions: Vec<(Duration, Action)>,
    /// Why lines were skipped, and how many for each reason.
    pub skipped: BTreeMap<String, u64>,
}

impl Trace {
    /// `accounts` applies unless the trace has a header.
    pub fn read(input: impl BufRead, accounts: u64) -> anyhow::Result<Self> {
        let scope = Scope {
            funded: accounts,
            opening_balance: 1_000_000,
            refill: false,
            others: BTreeSet::new(),
        };
        let mut trace = Self { scope, actions: Vec::new(), skipped: BTreeMap::new() };
        for (number, text) in (1u64..).zip(input.lines()) {
            let text = text?;
            for line in serde_json::Deserializer::from_str(&text).into_iter() {
                let Line { at_us, op } = line.with_context(|| format!("line {number}"))?;
                if let Err(why) = trace.add(Duration::from_micros(at_us.0), op, &text) {
                    *trace.skipped.entry(why.to_string()).or_default() += 1;
                }
            }
        }
        trace.actions.sort_by_key(|(due, _)| *due);
        Ok(trace)
    }

    fn add(&mut self, due: Duration, op: Op, text: &str) -> Result<(), Invalid> {
        let action = match op {
            Op::Header { accounts, opening_balance } => {
                (self.scope.funded, self.scope.opening_balance) = (accounts.0, opening_balance.0);
                return Ok(());
            }
            Op::Transfer { id, legs } => {
                let legs = legs.into_iter().map(|leg| {
                    let (account, amount) = (AccountId(leg.account.0), leg.amount.0);
                    Ok(Leg { account, amount, currency: currency(leg.currency)? })
                });
                let legs = legs.collect::<Result<Vec<_>, _>>()?;
                Action::Transfer(Transfer::new(TransferId::new(&id)?, legs)?.into())
            }
            Op::Read { accounts } if accounts.is_empty() => {
                return Err(Invalid::new("accounts", "must not be empty"));
            }
            Op::Read { accounts } => {
                Action::Read(accounts.iter().map(|id| AccountId(id.0)).collect(), Moment::Now)
            }
            Op::Open { account, currency: code, allow_negative } => {
                let id = AccountId(account.0);
                Action::Open(NewAccount { id, currency: currency(code)?, allow_negative })
            }
            Op::Statement { account, limit } => Action::Statement(
                AccountId(account.0),
                limit.unwrap_or(20).clamp(1, MAX_ENTRIES),
                Moment::Now,
            ),
            Op::Audit { age_ms: Number(0) } => Action::Audit(Moment::Now),
            Op::Audit { age_ms } => Action::Audit(Moment::Ago(Duration::from_millis(age_ms.0))),
            Op::Unknown => {
                let line: serde_json::Value = serde_json::from_str(text).unwrap_or_default();
                return Err(Invalid::new("op", format!("{} is unknown", line["op"])));
            }
        };
        self.actions.push((due, action));
        Ok(())
    }

    /// Requests per second, on average.
    pub fn rate(&self) -> f64 {
        let seconds = self.actions.last().map_or(0.0, |(due, _)| due.as_secs_f64());
        self.actions.len() as f64 / seconds.max(1.0)
    }

    /// Deals the requests out to `threads`.
    pub fn plan(self, threads: usize) -> Plan {
        let Self { mut scope, actions, .. } = self;
        let length = actions.last().map_or(Duration::ZERO, |(due, _)| *due);
        let mut hands = vec![Vec::new(); threads];
        let mut sent = HashSet::new();
        for (index, (due, action)) in actions.into_iter().enumerate() {
            let accounts = match &action {
                Action::Open(NewAccount { id, .. }) | Action::Statement(id, ..) => vec![*id],
                Action::Transfer(transfer) => {
                    transfer.legs().iter().map(|leg| leg.account).collect()
                }
                Action::Read(accounts, _) => accounts.to_vec(),
                _ => Vec::new(),
            };
            let beyond = |account: &u64| !(1..=scope.funded).contains(account);
            scope.others.extend(accounts.into_iter().map(|account| account.0).filter(beyond));
            let action = match action {
                Action::Transfer(again) if !sent.insert((again.payer(), again.id().clone())) => {
                    Action::Repeat(again)
                }
                first => first,
            };
            hands[index % threads].push((due, action));
        }
        let schedules = hands.into_iter().map(|hand| Box::new(hand.into_iter()) as Schedule);
        Plan { scope, length, schedules: schedules.collect() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRACE: &str = r#"{"op":"header","accounts":5,"opening_balance":"700"}
        {"at_us":0,"op":"transfer","id":"a","legs":[{"account":1,"amount":-5},{"account":"2","amount":"5"}]}
        {"at_us":9,"op":"read","accounts":[1,2]} {"at_us":9,"op":"open","account":7}

        {"at_us":12,"op":"audit","age_ms":30}
        {"at_us":10,"op":"statement","account":1,"limit":20}
        {"at_us":11,"op":"dance","with":3}
        {"at_us":13,"op":"transfer","id":"a","legs":[{"account":1,"amount":-5},{"account":2,"amount":5}]}
        {"at_us":14,"op":"transfer","id":"b","legs":[{"account":1,"amount":-5},{"account":2,"amount":4}]}"#;

    #[test]
    fn a_trace_is_sorted_and_what_cannot_be_sent_is_skipped() {
        let trace = Trace::read(TRACE.as_bytes(), 99).unwrap();
        assert_eq!(trace.skipped.len(), 2);
        assert_eq!(trace.skipped[r#"op: "dance" is unknown"#], 1);
        let Plan { scope, length, schedules } = trace.plan(1);
        assert_eq!((scope.funded, scope.opening_balance, scope.others), (5, 700, [7].into()));
        assert_eq!(length, Duration::from_micros(13));
        let actions: Vec<_> = schedules.into_iter().flatten().map(|(_, action)| action).collect();
        use Action::*;
        assert!(matches!(
            actions[..],
            [Transfer(_), Read(..), Open(_), Statement(..), Audit(Moment::Ago(_)), Repeat(_)]
        ));
    }

    #[test]
    fn a_malformed_line_is_named() {
        let error = Trace::read(&b"\n{\"op\":\"read\"}"[..], 1).err().unwrap();
        assert_eq!(error.to_string(), "line 2");
    }
}
