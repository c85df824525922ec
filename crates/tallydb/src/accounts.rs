//! `tallydb account` and `tallydb balance`.

use std::time::Duration;

use serde_json::{Value, json};
use tally_client::{
    Account, AccountId, AccountName, AccountSpec, Change, Client, Currency, Denial, Error, Invalid,
    Limits, NewAccount, Opened, State, Timestamp, TransferId, When,
};
use tally_server::proto;

use crate::{
    exit,
    exit::No,
    output::{Output, table, time},
    remote::{Verb, parse_time},
    transfers::{conclude, id_or_random},
};

#[derive(Debug, clap::Args)]
pub struct Accounts {
    #[command(subcommand)]
    command: AccountCommand,
}

#[derive(Debug, clap::Subcommand)]
enum AccountCommand {
    /// Open accounts with a balance of zero. Repeating this unchanged does no harm
    Open {
        #[arg(required_unless_present = "name")]
        accounts: Vec<u64>,
        /// A unique name for one account. If no id is given, one is picked
        #[arg(long)]
        name: Option<AccountName>,
        #[arg(long, default_value = "USD")]
        currency: Currency,
        /// Let the balance fall below zero. Money enters the books from such accounts
        #[arg(long)]
        allow_negative: bool,
    },
    /// List accounts, in order of id
    List {
        /// The first id wanted
        #[arg(long, default_value_t = 0)]
        from: u64,
        #[arg(long, default_value_t = 50)]
        limit: u32,
        /// As of this timestamp or RFC 3339 time [default: now]
        #[arg(long, value_parser = parse_time)]
        at: Option<Timestamp>,
    },
    /// Show an account's name, balance, state, limits and metadata
    Show {
        #[arg(required_unless_present = "name")]
        account: Option<u64>,
        /// Its name, in place of its id
        #[arg(long, conflicts_with = "account")]
        name: Option<AccountName>,
        /// As of this timestamp or RFC 3339 time [default: now]
        #[arg(long, value_parser = parse_time)]
        at: Option<Timestamp>,
    },
    /// Decline every transfer, hold and capture that touches an account
    Freeze(Target),
    /// Undo a freeze
    Unfreeze(Target),
    /// Close an account for good, if it has nothing held, and its balance is zero or is swept away
    Close {
        #[command(flatten)]
        target: Target,
        /// Move its balance to this account
        #[arg(long)]
        sweep_to: Option<u64>,
    },
    /// Set how far an account may be overdrawn
    SetLimit {
        #[command(flatten)]
        target: Target,
        /// In minor units
        credit_limit: i64,
    },
    /// Replace an account's limits. Any that is left out is removed. Amounts are in minor units
    SetLimits {
        #[command(flatten)]
        target: Target,
        /// No debit or hold may take what is available below this
        #[arg(long)]
        min_balance: Option<i64>,
        /// No credit may take the balance above this
        #[arg(long)]
        max_balance: Option<i64>,
        /// Decline every debit, hold and capture. Credits go on
        #[arg(long)]
        block_debits: bool,
        /// No debit or hold may take the day's debits, together with all that is held, above this
        #[arg(long)]
        daily_debits: Option<i64>,
    },
    /// Replace an account's metadata
    SetMetadata {
        #[command(flatten)]
        target: Target,
        metadata: String,
    },
}

#[derive(Debug, clap::Args)]
struct Target {
    account: u64,
    /// Sending the same id again repeats the outcome, not the change [default: a random one]
    #[arg(long, value_parser = TransferId::new)]
    id: Option<TransferId>,
}

impl Verb for Accounts {
    async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        use AccountCommand::*;
        let change = |target, how| change(client, target, how, output);
        match self.command {
            Open { accounts, name: Some(name), currency, allow_negative } => {
                if accounts.len() > 1 {
                    return Err(Error::from(Invalid::new("--name", "is for one account")).into());
                }
                let id = accounts.first().copied().map(AccountId);
                let spec = AccountSpec { id, currency, allow_negative, ..AccountSpec::named(name) };
                let (id, opened) = client.open(&spec).await?;
                show_openings([id].into_iter(), vec![Ok(opened)], output)
            }
            Open { accounts, name: None, currency, allow_negative } => {
                let new = |id| NewAccount { id: AccountId(id), currency, allow_negative };
                let accounts: Vec<_> = accounts.into_iter().map(new).collect();
                let outcomes = client.open_accounts(&accounts).await;
                show_openings(accounts.iter().map(|it| it.id), outcomes, output)
            }
            List { from, limit, at } => {
                let user_supplied = at.is_some();
                let at = match at {
                    Some(at) => at,
                    None => client.any_clock().await?.latest,
                };
                let page = list(client, AccountId(from), at, limit).await;
                let (text, json) = page.map_err(|error| error.at_timestamp(user_supplied))?;
                output.print(text, json)
            }
            Show { account, name, at } => {
                let id = match name {
                    Some(name) => {
                        (client.account_named_at(&name, at.map_or(When::Now, When::At)).await?)
                            .ok_or_else(|| No(format!("no account is named {name}")))?
                    }
                    None => AccountId(account.expect("clap requires one of the two")),
                };
                show(client, id, at, output).await
            }
            Freeze(target) => change(target, Change::Freeze).await,
            Unfreeze(target) => change(target, Change::Unfreeze).await,
            Close { target, sweep_to } => {
                change(target, sweep_to.map(AccountId).map_or(Change::Close, Change::CloseInto))
                    .await
            }
            SetLimit { target, credit_limit } => {
                change(target, Change::CreditLimit(credit_limit)).await
            }
            SetLimits { target, min_balance, max_balance, block_debits, daily_debits } => {
                let limits = Limits { min_balance, max_balance, block_debits, daily_debits };
                change(target, Change::Limits(limits)).await
            }
            SetMetadata { target, metadata } => change(target, Change::Metadata(metadata)).await,
        }
    }
}

fn show_openings(
    accounts: impl Iterator<Item = AccountId>,
    outcomes: Vec<Result<Opened, Error>>,
    output: Output,
) -> anyhow::Result<()> {
    let (mut rows, mut results) = (table(["account", "result"]), Vec::new());
    for (account, outcome) in accounts.zip(&outcomes) {
        let result = match outcome {
            Ok(opened) if opened.created => "opened",
            Ok(opened) if opened.state == State::Closed => "closed",
            Ok(_) => "already_open",
            Err(error) => error.code(),
        };
        rows.add_row([account.to_string(), result.into()]);
        results.push(json!({ "id": account.to_string(), "result": result }));
    }
    output.print(rows, json!({ "results": results }))?;
    exit::all_of(outcomes).map(drop)
}

async fn change(
    client: &Client,
    target: Target,
    change: Change,
    output: Output,
) -> anyhow::Result<()> {
    let (account, id) = (AccountId(target.account), id_or_random(target.id));
    let may_lift = change.may_lift();
    let made = client.change_account(account, &id, change).await;
    if may_lift && made == Err(Error::Denied(Denial::Forbidden)) {
        let needs = "this needs a token that may change the account, and that is as high as any which set what it lifts";
        return Err(anyhow::Error::from(Error::Denied(Denial::Forbidden)).context(needs));
    }
    let receipt = made
        .map_err(|error| exit::of_write("change", &id, error))?
        .ok_or(missing(account, None))?;
    conclude("Change", &id, proto::Receipt::of_change(receipt), output)
}

async fn show(
    client: &Client,
    id: AccountId,
    at: Option<Timestamp>,
    output: Output,
) -> anyhow::Result<()> {
    let metadata = client.metadata(id, at.map_or(When::Now, When::At)).await?;
    let (past, at, metadata) = (at, metadata.timestamp, metadata.value.unwrap_or_default());
    let account = client.balance(id, When::At(at)).await.map_err(Error::at_picked_timestamp)?;
    let account = account.value.ok_or(missing(id, past))?;
    let mut json = json!(proto::Account::new(&account, at));
    json["metadata"] = metadata.into();
    let mut rows = table(["account", &id.to_string()]);
    if let Some(name) = client.name_of(id).await? {
        rows.add_row(["name", name.as_str()]);
        json["name"] = name.as_str().into();
    }
    let names = [
        "state",
        "currency",
        "balance",
        "available",
        "credit_limit",
        "allow_negative",
        "min_balance",
        "max_balance",
        "block_debits",
        "daily_debits",
        "debited_today",
        "metadata",
    ];
    for name in names.into_iter().filter(|name| json.get(name).is_some()) {
        rows.add_row([
            name,
            &json[name].as_str().map_or_else(|| json[name].to_string(), String::from),
        ]);
    }
    output.print(format_args!("{rows}\n\nAs of {}.", time(at)), json)
}

#[derive(Debug, clap::Args)]
pub struct Balances {
    #[arg(required = true)]
    accounts: Vec<u64>,
    /// As of this timestamp or RFC 3339 time [default: after every acknowledged commit]
    #[arg(long, value_parser = parse_time, conflicts_with = "max_staleness")]
    at: Option<Timestamp>,
    /// Accept a moment up to this long ago, which any replica can serve
    // Gains an answer from a replica that has no leaseholder in reach, a gain that was not
    // measured. Off because it may miss acknowledged commits. Turn it on where an old balance is
    // better than none. No journal entry covers it.
    #[arg(long, value_parser = humantime::parse_duration)]
    max_staleness: Option<Duration>,
}

impl Verb for Balances {
    async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let ids: Vec<_> = self.accounts.into_iter().map(AccountId).collect();
        let when = self.at.map(When::At).or(self.max_staleness.map(When::Within));
        let read = client.balances(&ids, when.unwrap_or(When::Now)).await?;
        let past = when.map(|_| read.timestamp);
        let found =
            ids.iter().zip(read.value).map(|(id, found)| found.ok_or_else(|| missing(*id, past)));
        let (text, json) =
            describe_balances(read.timestamp, &found.collect::<Result<Vec<_>, _>>()?);
        output.print(text, json)
    }
}

/// For an account that was not found now, or at a moment in the `past`.
pub fn missing(account: AccountId, past: Option<Timestamp>) -> No {
    No(proto::Problem::no_account_yet(account.0, past.map(|at| at.0)).detail)
}

async fn list(
    client: &Client,
    from: AccountId,
    at: Timestamp,
    limit: u32,
) -> Result<(String, Value), Error> {
    let accounts = client.accounts(from, at, limit).await?;
    let mut next = None;
    if let Some(rest) = accounts.last().and_then(|last| last.id.0.checked_add(1)) {
        next = client.accounts(AccountId(rest), at, 1).await?.first().map(|it| it.id.to_string());
    }
    let (mut text, mut json) = describe_balances(at, &accounts);
    if let Some(next) = &next {
        text += &format!("\n\nThere are more: add --from {next} --at {at}.");
    }
    json["next"] = next.into();
    Ok((text, json))
}

fn describe_balances(at: Timestamp, accounts: &[Account]) -> (String, Value) {
    let (mut rows, mut balances) =
        (table(["account", "balance", "available", "currency", "state"]), Vec::new());
    for Account { id, balance, available, currency, allow_negative, state, .. } in accounts {
        rows.add_row([
            id.to_string(),
            balance.to_string(),
            available.to_string(),
            currency.to_string(),
            state.as_str().into(),
        ]);
        balances.push(json!({
            "account": id.to_string(), "balance": balance.to_string(),
            "available": available.to_string(), "state": state.as_str(),
            "currency": currency.as_str(), "allow_negative": allow_negative,
        }));
    }
    let json = json!({ "timestamp": at.to_string(), "balances": balances });
    (format!("{rows}\n\nAs of {}.", time(at)), json)
}
