//! Business dates: giving them to writes, reading by them, and closing periods.

use tally_checker::{self as check, Act, Fact, Links, Op, Request};
use tally_client::{
    AccountId, AuditQuery, Book, BusinessDate, Client, Cluster, Day, Error, PeriodClosing,
    Timestamp, TransferId, When,
};

use super::{
    AccountOp, AccountOpResult, CardOp, PaymentOp, account_op::only, entry, identity, moment,
    payment_op::answered,
};

/// How many pages of a statement are read.
const PAGES: usize = 4;
/// A period with more pages than this is not judged.
const MAX_PERIOD_PAGES: usize = 16;

/// A read by business date, or the closing of a period.
#[derive(Clone, Debug, PartialEq)]
#[allow(missing_docs, reason = "each is the client's operation of that name")]
pub enum DatedOp {
    Close(PeriodClosing),
    Balance(AccountId, Day, When),
    Statement { account: AccountId, day: Day, limit: u32, is_oldest_first: bool },
    Period { book: Book, after: Option<Timestamp>, limit: u32, is_oldest_first: bool },
    Audit { day: Day, is_by_class: bool },
}

/// The links of a write that has only this date.
pub(super) fn dated(date: Option<BusinessDate>) -> Links {
    let (day, effective_at) = match date {
        None => (None, None),
        Some(BusinessDate::At(moment)) => (Some(Day::of(moment).number()), Some(moment.0)),
        Some(BusinessDate::Day(day)) => (Some(day.number()), None),
    };
    Links { day, effective_at, ..Links::default() }
}

pub(super) fn closing(PeriodClosing { id, through }: &PeriodClosing) -> Request {
    let (account, act) = (PeriodClosing::ACCOUNT, Act::ClosePeriod(through.number()));
    Request { id: identity(account, id), act, legs: only(account), links: Links::default() }
}

impl AccountOp {
    /// Gives each of its transfers or captures the date that goes with its id, if there is one and it can have one.
    pub fn date(&mut self, date_of: impl Fn(&TransferId) -> Option<BusinessDate>) {
        let drafts = match self {
            Self::Payment(PaymentOp::Send(draft)) => std::slice::from_mut(draft),
            Self::Payment(PaymentOp::Ordered(drafts) | PaymentOp::Atomic(drafts, _)) => drafts,
            Self::Card(card) => {
                if let CardOp::Capture { part, options, .. } = &mut **card {
                    *options = options.clone().with_date(date_of(part.id()));
                }
                return;
            }
            _ => return,
        };
        for draft in drafts {
            if let Some(date) = date_of(draft.transfer.id()) {
                draft.transfer = draft.transfer.clone().with_date(date).expect("a valid date");
            }
        }
    }
}

impl DatedOp {
    /// As [`AccountOp::run`].
    pub(super) async fn run<C: Cluster>(&self, client: &Client<C>) -> AccountOpResult {
        let seen = match *self {
            Self::Close(ref period) => {
                return answered(closing(period), client.close_period(period).await);
            }
            Self::Balance(account, day, when) => balance(account, day, when, client).await,
            Self::Statement { account, day, limit, is_oldest_first } => {
                statement((account, day), limit, is_oldest_first, client).await
            }
            Self::Period { book, after, limit, is_oldest_first } => {
                period((book, after), limit, is_oldest_first, client).await
            }
            Self::Audit { day, is_by_class } => {
                let group_by_depth = is_by_class.then_some(1);
                let query = AuditQuery {
                    effective_through: Some(day),
                    group_by_depth,
                    ..AuditQuery::default()
                };
                let balance = client.trial_balance(&query, |_| ()).await;
                balance.map(|balance| vec![super::audit(When::Now, balance.audit)])
            }
        };
        AccountOpResult { ops: seen.clone().unwrap_or_default(), result: seen.map(|_| None) }
    }
}

async fn balance<C: Cluster>(
    account: AccountId,
    day: Day,
    when: When,
    client: &Client<C>,
) -> Result<Vec<Op>, Error> {
    let read = client.balances_through(&[account], day, when).await?;
    let (account, day, timestamp) = (account.0, day.number(), read.timestamp.0);
    let facts = read.value[0].map(|found| Fact::Dated {
        account,
        day,
        balance: found.balance,
        after: timestamp,
        entries: 0,
    });
    Ok(Vec::from_iter(facts.map(|fact| Op::Seen { when: moment(when), timestamp, fact })))
}

/// Each timestamp in the pages becomes a fact, which reaches back to the one before. That leaves no room for a gap.
async fn statement<C: Cluster>(
    (account, day): (AccountId, Day),
    limit: u32,
    is_oldest_first: bool,
    client: &Client<C>,
) -> Result<Vec<Op>, Error> {
    let at = client.balance(account, When::Now).await?.timestamp;
    let (book, period) =
        (Book { effective_through: Some(day), ..account.into() }, (None, Some(at)));
    let (mut entries, mut cursor) = (Vec::new(), None);
    for _ in 0..PAGES {
        let page = match is_oldest_first {
            true => client.statement_from_oldest(book, period, limit, cursor).await?,
            false => client.statement_between(book, period, limit, cursor).await?,
        };
        let Some(page) = page else { return Ok(Vec::new()) };
        entries.extend(page.entries.iter().map(entry));
        cursor = page.next;
        if cursor.is_none() {
            break;
        }
    }
    let next = cursor.map(|cursor| cursor.moment());
    let (mut after, through) = match is_oldest_first {
        true => (0, next.map_or(at, Timestamp::previous).0),
        false => (next.unwrap_or_default().0, at.0),
    };
    if !is_oldest_first {
        entries.reverse();
    }
    let mut seen = |timestamp, balance, entries| {
        let after = std::mem::replace(&mut after, timestamp);
        let fact = Fact::Dated { account: account.0, day: day.number(), balance, after, entries };
        Op::Seen { when: check::When::At(timestamp), timestamp, fact }
    };
    let mut ops = Vec::new();
    for tied in entries.chunk_by(|a, b| a.timestamp == b.timestamp) {
        let digest = tied.iter().map(check::Entry::digest).fold(0, u64::wrapping_add);
        ops.push(seen(tied[0].timestamp, tied[tied.len() - 1].balance, digest));
    }
    let last = entries.last().map(|newest| newest.balance).or(cursor.is_none().then_some(0));
    ops.extend(last.map(|balance| seen(through, balance, 0)));
    Ok(ops)
}

/// Reads a period that ends at present. What each page says of the whole becomes a fact.
async fn period<C: Cluster>(
    (book, after): (Book, Option<Timestamp>),
    limit: u32,
    is_oldest_first: bool,
    client: &Client<C>,
) -> Result<Vec<Op>, Error> {
    let (mut entries, mut claims, mut cursor) = (Vec::new(), Vec::new(), None);
    while claims.is_empty() || cursor.is_some() {
        let page = match is_oldest_first {
            true => client.statement_from_oldest(book, (after, None), limit, cursor).await?,
            false => client.statement_between(book, (after, None), limit, cursor).await?,
        };
        let Some(page) = page.filter(|_| claims.len() < MAX_PERIOD_PAGES) else {
            return Ok(Vec::new());
        };
        entries.extend(page.entries.iter().map(entry));
        claims.push((page.end.0, page.opening, page.closing));
        cursor = page.next;
    }
    if !is_oldest_first {
        entries.reverse();
    }
    // Only such a period may grow from page to page.
    if is_oldest_first && book.effective_after.is_none() {
        claims.drain(..claims.len() - 1);
    }
    claims.dedup();
    let first_day = book.effective_after.map_or(0, |day| day.number() + 1);
    let last_of_each = entries.chunk_by(|a, b| a.timestamp == b.timestamp).flat_map(<[_]>::last);
    let balances = last_of_each.map(|entry| entry.balance).fold(0, i64::wrapping_add);
    let seen = claims.into_iter().map(|(timestamp, opening, closing)| {
        let fact = Fact::Period {
            account: book.account.0,
            days: (first_day, book.effective_through.map_or(u32::MAX, Day::number)),
            after: after.unwrap_or_default().0,
            opening,
            closing,
            entries: entries.iter().map(check::Entry::digest).fold(0, u64::wrapping_add),
            balances,
        };
        Op::Seen { when: check::When::Strong, timestamp, fact }
    });
    Ok(seen.collect())
}
