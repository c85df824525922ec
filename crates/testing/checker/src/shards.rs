//! Cuts the replay into *shards* of accounts, which need nothing of one another while they run.
//!
//! That is exact for a *plain* history, of openings, transfers, balances, statements and audits:
//! whether a leg or a read is right depends only on its own account. Two things span the shards.
//!
//! - Real-time order needs the latest start among all earlier steps, in any shard. Those are found
//!   beforehand, as [`Starts`].
//! - An audit counts all accounts. Every shard counts its own, and the sums are judged at the end.
//!
//! Holds, batches, references and the feed tie accounts together. A history with any has one shard.

use serde::{Deserialize, Serialize};
use smallvec::{Array, SmallVec};

use crate::{
    LatestStart, Op, Outcome,
    step::{Assertion, Order, Step},
};

impl Op {
    /// Whether it can be judged one account at a time.
    pub(crate) fn is_plain(&self) -> bool {
        use Op::*;
        match self {
            // A decline that names no account may be true of any of its legs.
            Transfer { answer: Ok(outcome), .. } | Lookup { answer: Some(outcome), .. } => {
                !matches!(outcome, Outcome { declined: Some(_), blamed: None, .. })
            }
            Transfer { .. } | Lookup { .. } | Open { .. } | Read { .. } | Statement { .. } => true,
            Audit { .. } | Baseline { .. } | Untouched { .. } | Zone(_) => true,
            Act { .. } | Seen { .. } | Feed(_) | Send { .. } | Find { .. } => false,
            Sequence { .. } | Index(_) | Invalid(_) => false,
        }
    }
}

/// Spreads numbers evenly below `count`, in the same way on every machine.
pub fn spread(number: u64, count: u32) -> u32 {
    let hash = (number ^ number >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93) >> 32;
    ((hash * u64::from(count)) >> 32) as u32
}

/// Gives each of this many shards its part of a step.
pub fn deal(step: Step, shards: u32, mut give: impl FnMut(u32, Step)) {
    let shard = |account| spread(account, shards);
    let (own, Step { timestamp, start, end, assertion }) = (shard(step.account()), step);
    let mut give = |shard, assertion| give(shard, Step { timestamp, start, end, assertion });
    match assertion {
        _ if shards == 1 => give(0, assertion),
        Assertion::Transfer { declined: Some(_), blamed: Some(account), .. } => {
            give(shard(account), assertion);
        }
        Assertion::Transfer { id, act, mut legs, declined: None, blamed, context: None } => {
            let others = legs.iter().filter(|leg| shard(leg.account) != own).copied().collect();
            let give_legs = |to, legs| give(to, Assertion::Legs { id, legs: Box::new(legs) });
            by_shard(others, |leg| shard(leg.account), give_legs);
            legs.retain(|leg| shard(leg.account) == own);
            give(own, Assertion::Transfer { id, act, legs, declined: None, blamed, context: None });
        }
        Assertion::Balances { balances, closing } if balances.len() > 1 => {
            let give_balances = |to, balances| give(to, Assertion::Balances { balances, closing });
            by_shard(balances, |balance| shard(balance.0), give_balances);
        }
        Assertion::Audit { accounts } => {
            (0..shards).for_each(|to| give(to, Assertion::Audit { accounts }));
        }
        Assertion::Balances { .. }
        | Assertion::Created { .. }
        | Assertion::Existed { .. }
        | Assertion::Newest { .. } => give(own, assertion),
        _ => unreachable!("{assertion:?} is in no plain history"),
    }
}

/// Each shard's items keep their order.
fn by_shard<A: Array<Item: Copy>>(
    mut items: SmallVec<A>,
    shard: impl Fn(&A::Item) -> u32,
    mut give: impl FnMut(u32, SmallVec<A>),
) {
    items.sort_by_key(&shard);
    for part in items.chunk_by(|a, b| shard(a) == shard(b)) {
        give(shard(&part[0]), SmallVec::from_slice(part));
    }
}

/// The steps that started later than all before them in the replay's order (the prefix maxima). Only
/// those ever become the [`LatestStart`]. Under load they are few, since they are the quickest of their time.
#[derive(Default, Serialize, Deserialize)]
pub struct Starts(Vec<(Order, u64)>);

impl Starts {
    /// Adds a candidate. The list must be merged before it is read.
    pub fn note(&mut self, step: &Step) {
        self.0.push((step.order(), step.account()));
    }

    /// Keeps the steps that are such maxima among those of both lists.
    pub fn merge(&mut self, other: Self) {
        self.0.extend(other.0);
        self.0.sort();
        let mut latest = 0;
        self.0.retain(|(order, _)| {
            let before = latest;
            latest = latest.max(order.start.0);
            latest > before
        });
        self.0.shrink_to_fit();
    }

    /// A function from a step to the latest start as of that step. It must be given steps in order.
    pub fn cursor(&self) -> impl FnMut(&Step) -> LatestStart {
        let (mut ahead, mut latest) = (&self.0[..], LatestStart::default());
        move |step| {
            let order = step.order();
            while let [(next, account), rest @ ..] = ahead
                && *next <= order
            {
                let (start, timestamp) = (next.start.0, next.timestamp);
                (latest, ahead) = (LatestStart { start, timestamp, account: *account }, rest);
            }
            latest
        }
    }
}
