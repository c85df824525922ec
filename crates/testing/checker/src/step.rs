//! What the replay consumes: assertions about the books at one timestamp each.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

use crate::{
    Act, Balances, Entry, Fact, FeedPage, Legs, Links, Reason, Request, Terms, TransferId,
    block::Timed,
};

/// An assertion, its timestamp, and when in real time a client learned of it.
#[derive(Debug, Serialize, Deserialize)]
pub struct Step {
    pub timestamp: u64,
    /// Whatever was known before this moment must have a lower timestamp. Zero for a read of the
    /// past.
    pub start: u64,
    /// When a client first knew.
    pub end: u64,
    pub assertion: Assertion,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Assertion {
    Created {
        account: u64,
        terms: Terms,
    },
    Existed {
        account: u64,
        terms: Terms,
    },
    Transfer {
        id: TransferId,
        act: Act,
        legs: Box<Legs>,
        declined: Option<Reason>,
        blamed: Option<u64>,
        context: Option<Box<Context>>,
    },
    /// The legs of a plain commit that lie in another shard than its payer.
    Legs {
        id: TransferId,
        legs: Box<Legs>,
    },
    Balances {
        balances: Balances,
        closing: bool,
    },
    /// The account's newest entries that share a timestamp, the last first. A statement is a chain of
    /// these: each link is the newest just before the link above it, which leaves no room for a gap.
    Newest {
        account: u64,
        entries: Vec<Entry>,
    },
    Audit {
        accounts: u64,
    },
    Fact(Box<Fact>),
    /// A page of the change feed begins.
    Feed(Box<FeedPage>),
    /// The feed told of an opening, which may be all that anybody knows of its timestamp.
    FedOpening {
        account: u64,
        terms: Terms,
    },
    /// A page of the change feed ends. It counts only for real-time order.
    FedThrough,
}

/// What a request has beyond its act and its legs. A plain one has no context.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Context {
    pub links: Links,
    /// Its atomic batch, if it was sent in one.
    pub batch: Vec<Request>,
    /// Its place there.
    pub place: u32,
}

/// A step's place in the replay.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Order {
    pub timestamp: u64,
    phase: u8,
    place: u32,
    pub start: Reverse<u64>,
}

impl Step {
    /// A read sees the writes at its own timestamp. Of writes that tie, those of a batch keep their
    /// order. Otherwise the last to start goes first, so that its start is tested against the others'
    /// ends. What the feed said comes before the writes that it is compared with.
    pub fn order(&self) -> Order {
        let phase = match self.assertion {
            Assertion::Feed(_) => 0,
            Assertion::FedOpening { .. } => 1,
            Assertion::Created { .. } | Assertion::Transfer { declined: None, .. } => 2,
            Assertion::Legs { .. } => 2,
            _ => 3,
        };
        let place = match &self.assertion {
            Assertion::Transfer { context: Some(context), .. } => context.place,
            _ => 0,
        };
        Order { timestamp: self.timestamp, phase, place, start: Reverse(self.start) }
    }

    /// Whether it is a write that the baseline has already. An old transfer's id may be sent again at any
    /// time, so its start proves nothing.
    pub fn is_inherited(&self, baseline: Option<u64>) -> bool {
        use Assertion::*;
        matches!(self.assertion, Created { .. } | Transfer { .. } | Legs { .. })
            && Some(self.timestamp) <= baseline
    }

    /// Those of its write, if it is one.
    pub fn links(&self) -> Links {
        match &self.assertion {
            Assertion::Transfer { context: Some(context), .. } => context.links,
            _ => Links::default(),
        }
    }

    /// The first account that it names, to help a reader find the operation.
    pub fn account(&self) -> u64 {
        match &self.assertion {
            Assertion::Created { account, .. }
            | Assertion::Existed { account, .. }
            | Assertion::FedOpening { account, .. }
            | Assertion::Newest { account, .. } => *account,
            Assertion::Transfer { id, .. } | Assertion::Legs { id, .. } => id.payer,
            Assertion::Balances { balances, .. } => balances.first().map_or(0, |first| first.0),
            Assertion::Audit { .. } | Assertion::Feed(_) | Assertion::FedThrough => 0,
            Assertion::Fact(fact) => fact.account(),
        }
    }
}

impl Timed for Step {
    fn times(&mut self) -> [Option<&mut u64>; 3] {
        [Some(&mut self.start), Some(&mut self.end), Some(&mut self.timestamp)]
    }
}
