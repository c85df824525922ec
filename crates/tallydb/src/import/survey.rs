//! The pass that checks every line of the file, and writes nothing.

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
    expiry::{Clock, Expiry, Planner, TOLERANCE},
    file::ChangeFile,
    holds::Holds,
    line::{Line, Write},
    lives, rounds,
};

/// It stops at this many bad lines.
const MAX_PROBLEMS: usize = 20;
/// How many lines' holds are looked up at once.
const PARALLEL_LOOKUPS: usize = 1024;

/// What that pass learns.
pub struct Survey {
    /// A batch is one write of several changes, and a decline is a write of none.
    pub writes: u64,
    pub changes: u64,
    /// How many of the writes [come last](Line::comes_last).
    pub last: u64,
    /// See [`Planner::finish`].
    pub expiries: Map<u64, Expiry>,
    /// The moment by which each hold that has expired in the old books has here too. For an export, that is its
    /// last change. Another file may need the money of an earlier file's hold, whose expiry can be late.
    pub not_before: Timestamp,
}

/// `is_export` says that the file is one, and that its seal is right.
pub async fn survey(
    client: &Client,
    clock: Clock,
    file: &mut ChangeFile,
    is_export: bool,
) -> anyhow::Result<Survey> {
    let (mut writes, mut changes, mut last, mut problems) = (0, 0, 0, Vec::new());
    let (mut earlier, mut planner) = (Earlier::default(), Planner::default());
    let (mut holds, mut of_holds, mut latest) = (Holds::default(), Vec::new(), Timestamp::ZERO);
    let follows_other_files = !is_export && !with_retries(|| client.history()).await?.is_blank;
    let calendar = file.calendar.clone();
    let (began, mut opened_elsewhere) = (clock.now(), Set::default());
    while problems.len() < MAX_PROBLEMS
        && let Some(line) = file.next_line()?
    {
        if file.is_of_other_books() && !is_export {
            break;
        }
        writes += 1;
        let checked = line.and_then(|mut line| {
            changes += match &line.write {
                Write::Batch(lines) => lines.len() as u64,
                Write::Decline(_) | Write::Pointer(_) => 0,
                _ => 1,
            };
            last += u64::from(line.comes_last());
            latest = latest.max(line.timestamp);
            let fits_hold = holds.add(&mut line);
            planner.add(&line);
            earlier.add(&line, clock, &calendar).and(fits_hold).map_err(|it| it.to_string())?;
            if follows_other_files {
                opened_elsewhere
                    .extend(rounds::accounts(&line).filter(|it| !earlier.has_opened(*it)));
            }
            let needs_hold = line.hold.is_some() && !matches!(line.write, Write::Hold(..));
            of_holds.extend((needs_hold && follows_other_files).then_some(line));
            Ok(())
        });
        problems.extend(checked.err().map(|problem| (file.number(), problem)));
        if of_holds.len() == PARALLEL_LOOKUPS {
            problems.extend(check_lives(client, &mem::take(&mut of_holds)).await?);
        }
    }
    if !is_export && file.is_of_other_books() {
        return Err(no_export().into());
    }
    if !is_export && writes == 0 {
        let problem = "nothing was imported. If it comes from `tallydb export`, that has failed";
        return Err(Invalid::new("the file is empty", problem).into());
    }
    problems.extend(check_lives(client, &of_holds).await?);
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
    let must_wait = has_any_held(client, &Vec::from_iter(opened_elsewhere)).await?;
    let not_before = if must_wait { began + TOLERANCE.1 } else { latest };
    Ok(Survey { writes, changes, last, expiries: planner.finish(), not_before })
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

fn no_export() -> Invalid {
    let problem = "it has a `timestamp`, or a line that only an export has, but does not begin as an \
                   export does. A feed or a part of an export lacks outcomes of the old books, so a \
                   retry could run again here. Nothing was imported. Use all that one `tallydb \
                   export` printed. In a file of your own, give dates as `effective_at`";
    Invalid::new("the file is no whole export", problem)
}

/// The problems of those lines whose holds an earlier file has finished with.
async fn check_lives(client: &Client, lines: &[Line]) -> Result<Vec<(u64, String)>, Error> {
    let checks = lines.iter().map(|line| with_retries(move || lives::check_life(client, line)));
    let problems = lines.iter().zip(try_join_all(checks).await?);
    Ok(problems.filter_map(|(line, problem)| Some((line.number, problem?.to_string()))).collect())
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
        Write::Change(account, id, ..) => vec![Claim::Change(*account, id)],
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

    fn add(
        &mut self,
        line: &Line,
        clock: Clock,
        calendar: &tally_client::Calendar,
    ) -> Result<(), Invalid> {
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
            Write::Change(account, _, Change::CreditLimit(_), _)
                if self.unlimited.contains(account) =>
            {
                Err(Invalid::new("credit_limit", "cannot go with `allow_negative`"))
            }
            Write::Period(closing) => closing.check_has_ended_by(clock.now(), calendar),
            _ => Ok(()),
        }
    }
}
