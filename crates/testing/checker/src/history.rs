//! What a history is made of. Timestamps are plain nanoseconds since the Unix epoch.

use std::{
    fmt,
    hash::{DefaultHasher, Hash, Hasher},
};

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// One request and what came of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// Nanoseconds on the recorder's monotonic clock, no later than the request was sent.
    pub start: u64,
    /// On the same clock, no earlier than the answer arrived.
    pub end: u64,
    /// The request and its answer.
    pub op: Op,
}

/// A transfer's legs: the debits and then the credits, each by account. So the first is the
/// payer's, and two lists of the same legs are equal.
pub type Legs = SmallVec<[Leg; 3]>;

/// Accounts and their balances; `None` for an account that does not exist.
pub type Balances = SmallVec<[(u64, Option<i64>); 1]>;

/// A request and its answer. Reads that fail say nothing, and are not recorded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Op {
    /// Opening an account.
    Open { account: u64, terms: Terms, answer: Result<Opened, Failure> },
    /// Sending a transfer, for the first time or again.
    Transfer { id: TransferId, legs: Legs, answer: Result<Outcome, Failure> },
    /// Looking a transfer up. `legs` are those of the answer, or empty if it had none. `id` has the payer
    /// of the transfer that was found, or else the account that was asked.
    Lookup { id: TransferId, legs: Legs, answer: Option<Outcome> },
    /// Reading balances, all as of `timestamp`.
    Read { when: When, timestamp: u64, balances: Balances },
    /// Reading an account's entries as of `timestamp`, newest first. `complete` says that the
    /// answer claimed to reach the oldest.
    Statement { account: u64, when: When, timestamp: u64, entries: Vec<Entry>, complete: bool },
    /// Counting all accounts and summing their balances, as of `timestamp`.
    Audit { when: When, timestamp: u64, accounts: u64, totals: Vec<(Currency, i128)> },
    /// Accounts that predate the history, taken on trust. A history may hold several of these,
    /// all with one timestamp. Answers about earlier moments are not checked.
    Baseline { timestamp: u64, accounts: Vec<(u64, Terms, i64)> },
    /// At `timestamp` there were this many accounts that the history never touches. An audit
    /// between two such counts may find any number in between.
    Untouched { timestamp: u64, accounts: u64 },
    /// Sending anything else that has an id. A void or a change has one leg, of zero, which names
    /// its account. A hold and its endings have the same id.
    Act { id: TransferId, act: Act, legs: Legs, answer: Result<Outcome, Failure> },
    /// Reading something other than a balance, as of `timestamp`.
    Seen { when: When, timestamp: u64, fact: Fact },
    /// Reading a page of the change feed.
    Feed(Box<FeedPage>),
    /// Sending one request that may have links, or several as an atomic batch. The answer has an outcome
    /// for each.
    Send { requests: Vec<Request>, answer: Result<Vec<Outcome>, Failure> },
    /// Looking up a request that may have links. Without an answer, only its id counts.
    Find { request: Box<Request>, answer: Option<Outcome> },
    /// The timestamps of an ordered batch's outcomes. Its transfers have operations of their own.
    Sequence { timestamps: Vec<(TransferId, u64)> },
    /// Using an index.
    Index(Box<crate::IndexOp>),
    /// A request was refused as invalid, which no retry should change. Its sending has an operation of its own.
    Invalid(Box<Request>),
    /// The books count their days in this zone, and not in UTC. See [`Zone::apply`](crate::Zone::apply).
    Zone(crate::Zone),
}

/// A transfer, a hold, or a capture that has an id of its own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// Its identity.
    pub id: TransferId,
    /// Such a capture counts as [`Act::Pay`].
    pub act: Act,
    /// Its legs.
    pub legs: Legs,
    /// What else a retry must agree in.
    pub links: Links,
}

/// What ties a request to others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Links {
    /// A digest of its reference.
    pub reference: Option<u64>,
    /// The transfer that it reverses.
    pub reverses: Option<TransferId>,
    /// The hold that it adjusts or captures from, and whether it gives the rest back.
    pub captures: Option<(TransferId, bool)>,
    /// Whether that capture is of all that is left. Its request then has the hold's legs.
    pub is_rest: bool,
    /// Whether that capture may exceed its hold.
    pub is_over: bool,
    /// Whether it passes limits and freezes.
    pub is_forced: bool,
    /// Whether it moves only what is available, and if so, whether it also closes its payer.
    pub sweeps: Option<bool>,
    /// The day of its business date, counted from 1970.
    pub day: Option<u32>,
    /// That date, if it was a moment. Its day is then the one in UTC, until a [zone](crate::Zone::apply) has been applied.
    pub effective_at: Option<u64>,
}

/// What the change feed said took effect above one timestamp, and up to another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedPage {
    /// Where the consumer was: its last page's `through`, or else where it began.
    pub after: u64,
    /// The page's resolved timestamp.
    pub through: u64,
    /// The first and the last account of the consumer's span.
    pub accounts: (u64, u64),
    /// Whether the page had to reach every commit that was acknowledged before it was asked for.
    pub is_strong: bool,
    /// Each with its timestamp, in the feed's order.
    pub changes: Vec<(u64, Change)>,
}

/// Something that took effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each is like the operation of that name")]
pub enum Change {
    Open { account: u64, terms: Terms },
    Act { id: TransferId, act: Act, legs: Legs },
}

impl Change {
    /// The account whose span of the feed has it.
    pub fn account(&self) -> u64 {
        match self {
            Self::Open { account, .. } => *account,
            Self::Act { id, .. } => id.payer,
        }
    }
}

/// What a request with an id asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the names are the API's")]
pub enum Act {
    /// A plain transfer.
    Pay,
    /// A hold that expires this many nanoseconds after its timestamp.
    Hold {
        lasts: u64,
    },
    Capture,
    Void,
    Freeze,
    Unfreeze,
    Close,
    /// Setting the credit limit.
    Limit(i64),
    /// Setting the metadata, to something with this digest.
    Annotate(u64),
    /// Closing every day up to this one. It belongs to account 0.
    ClosePeriod(u32),
    /// An adjustment, whose hold then lasts this many nanoseconds, unless that is zero. It has all the
    /// hold's legs, in the hold's order, or only one if they are to stay as they are.
    Adjust {
        lasts: u64,
    },
    /// Replacing the limits.
    Restrict(Limits),
}

/// An account's limits. Each is one more than its amount, if it is set. They are narrow, so that they make no step larger.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    amounts: [Option<NonZeroU32>; 3],
    /// Whether debits are blocked.
    pub is_blocked: bool,
}

impl Limits {
    /// Takes the least balance, the greatest, and the most debits in a day. Each must fit in 31 bits.
    pub fn new(amounts: [Option<i64>; 3], is_blocked: bool) -> Self {
        let narrow = |amount| NonZeroU32::MIN.checked_add(u32::try_from(amount).ok()?);
        Self {
            amounts: amounts.map(|it| it.map(|it| narrow(it).expect("a small limit"))),
            is_blocked,
        }
    }

    /// Those three amounts.
    pub(crate) fn amounts(self) -> [Option<i128>; 3] {
        self.amounts.map(|amount| amount.map(|it| i128::from(it.get()) - 1))
    }
}

impl Act {
    /// Acts with the same id are the same request only if they agree in this.
    pub(crate) fn namespace(self) -> u8 {
        match self {
            Self::Pay | Self::Hold { .. } => 0,
            Self::Capture => 1,
            Self::Void => 2,
            Self::Adjust { .. } => 4,
            Self::ClosePeriod(_) => 5,
            _ => 3,
        }
    }
}

/// Something that a read saw.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Fact {
    /// What an account could do.
    AccountStatus { account: u64, available: i64, credit_limit: i64, state: State },
    /// What had become of a hold; `None` if it had not been placed, or was declined.
    Hold { id: TransferId, stage: Option<Stage> },
    /// A digest of an account's metadata; zero if it had none.
    Metadata { account: u64, digest: u64 },
    /// What had committed with the reference that has this digest.
    Reference { digest: u64, owner: Option<TransferId> },
    /// How many captures a hold had had, and what they had taken from its payer.
    Captures { id: TransferId, count: u32, taken: i64 },
    /// As a `Hold` with no stage, to a request that named this `account` of the hold's, and read no other.
    UnknownHold { id: TransferId, account: u64 },
    /// How many holds were in force against an account, and what they still held there.
    OpenHolds { account: u64, count: u32, held: i128 },
    /// A hold's leg on its payer, and its expiry, as last adjusted.
    HoldTerms { id: TransferId, amount: i64, expires: u64 },
    /// An account's balance through a day, and a [digest](Entry::digest) of those of its entries above `after`.
    Dated { account: u64, day: u32, balance: i64, after: u64, entries: u64 },
    /// How much a sweep had moved.
    Swept { id: TransferId, amount: Option<i64> },
    /// A whole statement that ends at this moment, of the entries above `after` that are dated from the first of
    /// `days` through the last. `entries` is their [digest](Entry::digest), and `balances` the sum of each timestamp's last balance.
    Period {
        account: u64,
        days: (u32, u32),
        after: u64,
        opening: i64,
        closing: i64,
        entries: u64,
        balances: i64,
    },
    /// An account's limits, and what its daily limit had counted that day.
    Limits { account: u64, limits: Limits, debited: i64 },
}

impl Fact {
    pub(crate) fn account(self) -> u64 {
        match self {
            Self::AccountStatus { account, .. }
            | Self::Metadata { account, .. }
            | Self::Dated { account, .. }
            | Self::Period { account, .. }
            | Self::Limits { account, .. }
            | Self::OpenHolds { account, .. }
            | Self::UnknownHold { account, .. } => account,
            Self::Hold { id, .. }
            | Self::Captures { id, .. }
            | Self::HoldTerms { id, .. }
            | Self::Swept { id, .. } => id.payer,
            Self::Reference { owner, .. } => owner.map_or(0, |owner| owner.payer),
        }
    }
}

/// Whether an account takes part in transfers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the names are the API's")]
pub enum State {
    #[default]
    Open,
    Frozen,
    Closed,
}

/// What has become of a hold, and at which timestamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the names are the API's")]
pub enum Stage {
    Held,
    Captured(u64),
    Voided(u64),
    Expired,
}

/// Which moment a read asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum When {
    /// After every commit that was acknowledged before the read started.
    Strong,
    /// Exactly this timestamp.
    At(u64),
    /// After every commit that was acknowledged this many nanoseconds before the read started.
    Within(u64),
    /// As `Strong`, once all else has ended. What such a read misses is lost for good.
    Closing,
}

/// A transfer's identity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TransferId {
    /// The debited account with the lowest number.
    pub payer: u64,
    /// Stands for the id that the client chose.
    #[serde(with = "postcard::fixint::le")]
    pub id: u64,
}

impl TransferId {
    /// Sixteen hex digits stand for their own value, so that a violation names an id that can be
    /// looked up. Any other id is hashed.
    pub fn new(payer: u64, id: &[u8]) -> Self {
        // Digits and letters come at random, so no branch tells them apart.
        let (mut number, mut is_hex) = (0, id.len() == 16);
        for digit in id.iter().take(16) {
            is_hex &= digit.is_ascii_digit() | (b'a'..=b'f').contains(digit);
            number = number << 4 | u64::from((digit & 0xf) + 9 * (digit >> 6));
        }
        let number = is_hex.then_some(number);
        let id = number.unwrap_or_else(|| {
            let mut hasher = DefaultHasher::new();
            hasher.write(id);
            hasher.finish()
        });
        Self { payer, id }
    }
}

impl fmt::Display for TransferId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}/{:016x}", self.payer, self.id)
    }
}

/// One account's part in a transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leg {
    /// The account.
    pub account: u64,
    /// Negative for a debit.
    pub amount: i64,
    /// The currency.
    pub currency: Currency,
}

/// A currency code, stored as its difference from `USD` so that the usual one takes a byte.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Currency(u64);

impl Currency {
    /// The default.
    pub const USD: Self = Self(0);
    const USD_BITS: u64 = u64::from_le_bytes(*b"USD\0\0\0\0\0");

    /// Only the first eight bytes of `code` count.
    pub fn new(code: &str) -> Self {
        let bits = code.bytes().take(8).rev().fold(0, |bits, byte| bits << 8 | u64::from(byte));
        Self(bits ^ Self::USD_BITS)
    }
}

impl fmt::Debug for Currency {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let bytes = (self.0 ^ Self::USD_BITS).to_le_bytes();
        f.write_str(String::from_utf8_lossy(&bytes).trim_end_matches('\0'))
    }
}

/// What an account was opened with.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// Its currency.
    pub currency: Currency,
    /// Whether it may be overdrawn.
    pub allow_negative: bool,
}

/// How opening an account succeeded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Opened {
    /// It came into being at this timestamp.
    Created(u64),
    /// It existed at this timestamp, on the same terms, perhaps through a lost copy of this
    /// request.
    Existed(u64),
}

/// How a transfer ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outcome {
    /// When it committed, or when the reason for its decline was true.
    pub timestamp: u64,
    /// `None` if it committed.
    pub declined: Option<Reason>,
    /// The account that a decline names. Without one, the reason may be true of any leg.
    pub blamed: Option<u64>,
}

/// Why a transfer was declined.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the names are the API's")]
pub enum Reason {
    InsufficientFunds,
    UnknownAccount,
    AccountFrozen,
    AccountClosed,
    CurrencyMismatch,
    Overflow,
    TooManyHolds,
    UnknownHold,
    HoldCaptured,
    HoldVoided,
    HoldExpired,
    AccountNotEmpty,
    ReferenceTaken,
    ExceedsOriginal,
    ExceedsHold,
    TooManyCaptures,
    BatchDeclined,
    PeriodClosed,
    LimitExceeded,
}

/// Why a write got no outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Failure {
    /// Unavailable, overloaded or invalid: this request changed nothing, and never will.
    Refused,
    /// The identity belongs to other legs, or the account exists on other terms.
    Conflict,
    /// It may have taken effect, or may yet.
    Unknown,
    /// Another request has taken one of this batch's identities, so no copy of it will take effect.
    Excluded,
}

/// One line of a statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The transfer.
    pub transfer: TransferId,
    /// This account's leg.
    pub amount: i64,
    /// The balance afterwards.
    pub balance: i64,
    /// When the transfer committed.
    pub timestamp: u64,
}

impl Entry {
    /// A hash of all but its balance. That of several entries is the wrapping sum of theirs.
    pub fn digest(&self) -> u64 {
        let mut hasher = DefaultHasher::new();
        (self.transfer, self.amount, self.timestamp).hash(&mut hasher);
        hasher.finish()
    }
}
