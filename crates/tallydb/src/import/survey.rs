//! The first pass, which checks the whole file and writes nothing.

use std::{
    hash::{BuildHasher, Hash, RandomState},
    mem,
};

use futures::future::try_join_all;
use tally_client::{
    AccountId, AccountName, Capture, Change, Client, Error, Invalid, Reference, Timestamp,
    Transfer, TransferId, TransferKey, When, with_retries,
};
use tally_ledger::keys;
use tally_types::{Key, Map, Set};

use super::{
    expiry::{Clock, Expiry, Planner},
    file::ChangeFile,
    holds::Holds,
    line::{Line, Write},
    lives::{self, Need},
    rounds,
};

/// It stops at this many bad lines.
const MAX_PROBLEMS: usize = 20;
/// How many lines' holds are looked up at once.
const PARALLEL_LOOKUPS: usize = 1024;

/// What the first pass learns.
pub struct Survey {
    /// A batch is one write of several changes, and a decline is a write of none.
    pub writes: u64,
    pub changes: u64,
    /// See [`Planner::finish`].
    pub expiries: Map<u64, Expiry>,
    /// The holds that [need a longer life](Need::Life), each with the number of its first line to come.
    pub short_lived: Map<TransferKey, u64>,
    /// The latest old timestamp of a line on an account that the file does not open, and that may have other files' holds.
    /// A line with none may be of just now, which matters only if such an account has money held.
    pub latest: Timestamp,
}

pub async fn survey(
    client: &Client,
    clock: Clock,
    file: &mut ChangeFile,
    holds: &mut Holds,
) -> anyhow::Result<Survey> {
    let (mut writes, mut changes, mut problems) = (0, 0, Vec::new());
    let (mut earlier, mut planner) = (Earlier::default(), Planner::default());
    let (is_blank, mut of_holds) = (with_retries(|| client.history()).await?.is_blank, Vec::new());
    let (mut short_lived, mut latest) = (Map::default(), Timestamp::ZERO);
    let (began, mut undated) = (clock.now(), Set::default());
    while problems.len() < MAX_PROBLEMS
        && let Some(line) = file.next_line()?
    {
        writes += 1;
        let checked = match line {
            Ok(mut line) => {
                let count = match &line.write {
                    Write::Batch(lines) => lines.len() as u64,
                    Write::Decline(_) | Write::Pointer(_) => 0,
                    _ => 1,
                };
                changes += count;
                let fits_hold = holds.add(client, &mut line).await?;
                planner.add(&line);
                if !is_blank && !rounds::accounts(&line).all(|it| earlier.has_opened(it)) {
                    latest = latest.max(line.timestamp);
                    if line.timestamp == Timestamp::ZERO && count > 0 {
                        undated
                            .extend(rounds::accounts(&line).filter(|it| !earlier.has_opened(*it)));
                    }
                }
                let checked = earlier.add(&line, clock).and(fits_hold);
                let needs_hold = line.hold.is_some() && !matches!(line.write, Write::Hold(..));
                of_holds.extend((needs_hold && checked.is_ok() && !is_blank).then_some(line));
                checked.map_err(|it| it.to_string())
            }
            Err(problem) => Err(problem),
        };
        problems.extend(checked.err().map(|problem| (file.number(), problem)));
        if of_holds.len() == PARALLEL_LOOKUPS {
            problems.extend(
                check_lives(client, clock, &mem::take(&mut of_holds), &mut short_lived).await?,
            );
        }
    }
    problems.extend(check_lives(client, clock, &of_holds, &mut short_lived).await?);
    if problems.is_empty() {
        problems.extend(planner.too_distant(clock).map(|(number, it)| (number, it.to_string())));
    }
    problems.sort();
    problems.truncate(MAX_PROBLEMS);
    if !problems.is_empty() {
        let more = if problems.len() == MAX_PROBLEMS { "\n  and perhaps more" } else { "" };
        let lines = problems.iter().map(|(number, it)| format!("\n  line {number}: {it}"));
        let problem = format!("nothing was imported{}{more}", String::from_iter(lines));
        return Err(Invalid::new("the file has bad lines", problem).into());
    }
    if has_any_held(client, &Vec::from_iter(undated)).await? {
        latest = latest.max(began);
    }
    Ok(Survey { writes, changes, expiries: planner.finish(), short_lived, latest })
}

async fn has_any_held(client: &Client, accounts: &[AccountId]) -> Result<bool, Error> {
    for some in accounts.chunks(PARALLEL_LOOKUPS) {
        let read = with_retries(|| client.balances(some, When::Now)).await?;
        if read.value.iter().flatten().any(|it| it.available != it.balance) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Notes which of these lines' holds need a longer life, and returns the problems of those that can get none.
async fn check_lives(
    client: &Client,
    clock: Clock,
    lines: &[Line],
    short_lived: &mut Map<TransferKey, u64>,
) -> Result<Vec<(u64, String)>, Error> {
    let needs = lines.iter().map(|line| with_retries(move || lives::need(client, clock, line)));
    let mut problems = Vec::new();
    for (line, need) in lines.iter().zip(try_join_all(needs).await?) {
        match need {
            Need::Nothing => {}
            Need::Life(hold) => _ = short_lived.entry(hold).or_insert(line.number),
            Need::TooLate => problems.push((line.number, lives::too_late().to_string())),
        }
    }
    Ok(problems)
}

/// What only one line can have. The cluster would take a second for a retry of the first, or decline it.
#[derive(Hash)]
enum Claim<'a> {
    /// The id of a transfer, a hold or a named capture, under an account that it debits.
    Id(AccountId, TransferId),
    Reference(&'a Reference),
    Adjustment(&'a TransferKey, &'a TransferId),
    EndOfHold(&'a TransferKey),
    Account(AccountId),
    Name(&'a AccountName),
    Change(AccountId, &'a TransferId),
    Period(&'a TransferId),
    /// Any other record of a decline.
    Record(&'a Key),
}

impl<'a> Claim<'a> {
    fn of_record(key: &'a Key) -> Self {
        keys::parse_transfer(key).map_or(Self::Record(key), |(account, id)| Self::Id(account, id))
    }

    fn taken_by(&self, line: u64) -> Invalid {
        let backup = "move the books with a backup instead";
        let of_tenants = format!("is that of line {line} too; if these are two tenants', {backup}");
        let (field, problem) = match self {
            Self::Id(account, _) => (
                "id",
                format!(
                    "is that of line {line}, which debits account {account} too; if release 0.1.0 \
                     stored both, {backup}"
                ),
            ),
            Self::Reference(_) => ("reference", of_tenants),
            Self::Name(_) => ("name", of_tenants),
            Self::EndOfHold(_) => ("hold", format!("has been ended by line {line}")),
            Self::Account(_) => ("account", format!("has been opened by line {line}")),
            Self::Adjustment(..) | Self::Change(..) | Self::Period(_) | Self::Record(_) => {
                ("id", format!("is that of line {line} too"))
            }
        };
        Invalid::new(field, problem)
    }
}

fn claims_of_transfer(transfer: &Transfer) -> Vec<Claim<'_>> {
    let debited = transfer.debits().chunk_by(|a, b| a.account == b.account);
    let ids = debited.map(|legs| Claim::Id(legs[0].account, transfer.id().clone()));
    ids.chain(transfer.reference().map(Claim::Reference)).collect()
}

fn claims(line: &Line) -> Vec<Claim<'_>> {
    let hold = || line.hold.as_ref().expect("it is about a hold");
    let mut claims = match &line.write {
        Write::Transfer(it)
        | Write::Reversal(it, _)
        | Write::Hold(it, _)
        | Write::Sweep(it, ..) => claims_of_transfer(it),
        Write::Batch(lines) => lines.iter().flat_map(claims).collect(),
        Write::Decline(decline) => decline.keys().map(Claim::of_record).collect(),
        Write::Pointer(it) => vec![Claim::Id(it.account, it.id.clone())],
        Write::Adjustment(id, _) => vec![Claim::Adjustment(&hold().key, id)],
        Write::Capture(Capture::Partial(id) | Capture::Final(id), ..) => hold()
            .accounts
            .debited()
            .iter()
            .map(|account| Claim::Id(*account, id.clone()))
            .collect(),
        Write::Opening(account, spec) => [Claim::Account(*account)]
            .into_iter()
            .chain(spec.name.as_ref().map(Claim::Name))
            .collect(),
        Write::Change(account, id, _) => vec![Claim::Change(*account, id)],
        Write::Period(closing) => vec![Claim::Period(&closing.id)],
        Write::Capture(Capture::Unnamed, ..) | Write::Void | Write::Nothing => Vec::new(),
    };
    claims.extend(line.ends_hold().then(|| Claim::EndOfHold(&hold().key)));
    claims
}

/// What the lines so far have done.
#[derive(Default)]
struct Earlier {
    /// The number of the line that has each claim. A file may have billions, so they are kept as keyed hashes.
    claims: Map<[u64; 2], u64>,
    hashers: [RandomState; 2],
    /// The accounts that were opened with `allow_negative`.
    unlimited: Set<AccountId>,
}

impl Earlier {
    fn hash(&self, claim: &Claim) -> [u64; 2] {
        self.hashers.each_ref().map(|hasher| hasher.hash_one(claim))
    }

    fn has_opened(&self, account: AccountId) -> bool {
        self.claims.contains_key(&self.hash(&Claim::Account(account)))
    }

    fn add(&mut self, line: &Line, clock: Clock) -> Result<(), Invalid> {
        for claim in claims(line) {
            if let Some(earlier) = self.claims.insert(self.hash(&claim), line.number) {
                return Err(claim.taken_by(earlier));
            }
        }
        match &line.write {
            Write::Opening(account, spec) if spec.allow_negative => {
                self.unlimited.insert(*account);
                Ok(())
            }
            Write::Change(account, _, Change::CreditLimit(_))
                if self.unlimited.contains(account) =>
            {
                Err(Invalid::new("credit_limit", "cannot go with `allow_negative`"))
            }
            Write::Period(closing) if closing.through.end() >= clock.now() => {
                Err(Invalid::new("through", "must be a day that has ended, in UTC"))
            }
            _ => Ok(()),
        }
    }
}
