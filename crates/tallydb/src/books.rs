//! The commands of the ledger. Their JSON has the HTTP interface's names.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use serde_json::{Value, json};
use tally_client::{
    Account, AccountId, Client, Currency, Leg, NewAccount, Receipt, Status, Timestamp, Transfer,
    TransferId, When,
};

use crate::{
    exit::No,
    holds::LifeCommand,
    output::{Output, table, time},
    remote::{Verb, parse_time},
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
        #[arg(required = true)]
        accounts: Vec<u64>,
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
    #[command(flatten)]
    Life(LifeCommand),
}

impl Verb for Accounts {
    async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        match self.command {
            AccountCommand::Open { accounts, currency, allow_negative } => {
                let new = |id| NewAccount { id: AccountId(id), currency, allow_negative };
                open(client, &accounts.into_iter().map(new).collect::<Vec<_>>(), output).await
            }
            AccountCommand::Life(command) => command.run(client, output).await,
            AccountCommand::List { from, limit, at } => {
                let at = match at {
                    Some(at) => at,
                    None => client.clock().await?.latest,
                };
                show_balances(at, &client.accounts(AccountId(from), at, limit).await?, output)
            }
        }
    }
}

async fn open(client: &Client, accounts: &[NewAccount], output: Output) -> anyhow::Result<()> {
    let outcomes = client.open_accounts(accounts).await;
    let (mut rows, mut results) = (table(["account", "result"]), Vec::new());
    for (account, outcome) in accounts.iter().zip(&outcomes) {
        let result = match outcome {
            Ok(opened) if opened.created => "opened",
            Ok(_) => "already_open",
            Err(error) => error.code(),
        };
        rows.add_row([account.id.to_string(), result.into()]);
        results.push(json!({ "id": account.id.to_string(), "result": result }));
    }
    output.print(rows, json!({ "results": results }))?;
    Ok(outcomes.into_iter().try_for_each(|outcome| outcome.map(drop))?)
}

#[derive(Debug, clap::Args)]
pub struct Balances {
    #[arg(required = true)]
    accounts: Vec<u64>,
    /// As of this timestamp or RFC 3339 time [default: after every acknowledged commit]
    #[arg(long, value_parser = parse_time, conflicts_with = "max_staleness")]
    at: Option<Timestamp>,
    /// Accept a moment up to this long ago, which any replica can serve
    #[arg(long, value_parser = humantime::parse_duration)]
    max_staleness: Option<Duration>,
}

impl Verb for Balances {
    async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let ids: Vec<_> = self.accounts.into_iter().map(AccountId).collect();
        let when = self.at.map(When::At).or(self.max_staleness.map(When::Within));
        let read = client.balances(&ids, when.unwrap_or(When::Now)).await?;
        let found = ids.iter().zip(read.value).map(|(id, found)| found.ok_or_else(|| missing(*id)));
        show_balances(read.timestamp, &found.collect::<Result<Vec<_>, _>>()?, output)
    }
}

pub fn missing(account: AccountId) -> No {
    No(format!("there is no account {account}"))
}

fn show_balances(at: Timestamp, accounts: &[Account], output: Output) -> anyhow::Result<()> {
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
    output.print(format_args!("{rows}\n\nAs of {}.", time(at)), json)
}

#[derive(Debug, clap::Args)]
pub struct Transfers {
    #[command(subcommand)]
    command: TransferCommand,
}

#[derive(Debug, clap::Subcommand)]
enum TransferCommand {
    /// Commit a transfer, exactly once for each payer and id
    Send {
        /// `ACCOUNT=AMOUNT[:CURRENCY]` in minor units, the payer first, such as `1=-500 2=500`
        #[arg(required = true, value_parser = parse_leg)]
        legs: Vec<Leg>,
        /// Sending the same id again repeats the outcome, not the payment [default: a random one]
        #[arg(long, value_parser = TransferId::new)]
        id: Option<TransferId>,
        /// Text to keep with the transfer
        #[arg(long, default_value = "", hide_default_value = true)]
        metadata: String,
    },
    /// Look a transfer up
    Show {
        payer: u64,
        #[arg(value_parser = TransferId::new)]
        id: TransferId,
    },
}

pub fn parse_leg(text: &str) -> anyhow::Result<Leg> {
    let (account, rest) =
        text.split_once('=').context("expected ACCOUNT=AMOUNT, such as 1=-500")?;
    let (amount, currency) = rest.split_once(':').unwrap_or((rest, "USD"));
    Ok(Leg {
        account: AccountId(account.parse()?),
        amount: amount.parse()?,
        currency: currency.parse()?,
    })
}

impl Verb for Transfers {
    async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        match self.command {
            TransferCommand::Send { legs, id, metadata } => {
                let transfer = Transfer::new(id_or_random(id), legs)?;
                let transfer = transfer.with_metadata(metadata)?;
                let receipt = client.transfer(&transfer).await;
                let receipt = receipt.with_context(|| format!("transfer {}", transfer.id()))?;
                let (text, json) = describe("Transfer", transfer.id(), "committed", receipt);
                output.print(text, json)?;
                ensure!(receipt.status == Status::Committed, No("no money moved".into()));
                Ok(())
            }
            TransferCommand::Show { payer, id } => {
                let found = client.find_transfer(AccountId(payer), &id).await?;
                let Some((transfer, receipt)) = found else {
                    bail!(No(format!("account {payer} has no transfer {id}")));
                };
                let (text, mut json) = describe("Transfer", transfer.id(), "committed", receipt);
                let (rows, legs) = show_legs(transfer.legs());
                (json["legs"], json["metadata"]) = (legs, transfer.metadata().into());
                output
                    .print(format!("{text}\n\n{rows}\n\n{}", transfer.metadata()).trim_end(), json)
            }
        }
    }
}

pub fn id_or_random(id: Option<TransferId>) -> TransferId {
    let random = || TransferId::new(&format!("{:032x}", rand::random::<u128>()));
    id.unwrap_or_else(|| random().expect("it is 32 bytes long"))
}

pub fn show_legs(legs: &[Leg]) -> (String, Value) {
    let (mut rows, mut json) = (table(["account", "amount", "currency"]), Vec::new());
    for leg in legs {
        let row @ [account, amount, currency] =
            &[leg.account.to_string(), leg.amount.to_string(), leg.currency.to_string()];
        json.push(json!({ "account": account, "amount": amount, "currency": currency }));
        rows.add_row(row);
    }
    (rows.to_string(), json.into())
}

/// `done` is what happened to the `thing`, unless it was declined.
pub fn describe(thing: &str, id: &TransferId, done: &str, receipt: Receipt) -> (String, Value) {
    let at = time(receipt.timestamp);
    let mut json = json!({ "id": id.as_str(), "timestamp": receipt.timestamp.to_string() });
    let text = match receipt.status {
        Status::Committed => {
            json["status"] = done.into();
            format!("{thing} {id} {done} at {at}.")
        }
        Status::Declined { reason, .. } => {
            (json["status"], json["reason"]) = ("declined".into(), reason.as_str().into());
            format!("{thing} {id} declined at {at}: {reason}.")
        }
    };
    (text, json)
}

#[derive(Debug, clap::Args)]
pub struct Statement {
    account: u64,
    #[arg(long, default_value_t = 20)]
    limit: u32,
    /// Go on from where an earlier page ended, or from any timestamp or RFC 3339 time
    #[arg(long, value_parser = parse_time)]
    cursor: Option<Timestamp>,
    /// Only entries later than this timestamp or RFC 3339 time
    #[arg(long, value_parser = parse_time)]
    after: Option<Timestamp>,
    /// Only entries at or before this one
    #[arg(long, value_parser = parse_time)]
    through: Option<Timestamp>,
}

impl Verb for Statement {
    async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let account = AccountId(self.account);
        let period = (self.after, self.through);
        let page = client.statement_between(account, period, self.limit, self.cursor).await?;
        let page = page.ok_or_else(|| missing(account))?;
        let mut rows = table(["time", "payer", "id", "amount", "balance"]);
        let mut entries = Vec::new();
        for entry in &page.entries {
            let row @ [_, payer, id, amount, balance] = &[
                time(entry.timestamp),
                entry.payer.to_string(),
                entry.id.to_string(),
                entry.amount.to_string(),
                entry.balance.to_string(),
            ];
            entries.push(json!({
                "payer": payer, "id": id, "amount": amount, "balance": balance,
                "timestamp": entry.timestamp.to_string(),
            }));
            rows.add_row(row);
        }
        let more = page.next.map(|next| format!("\n\nFor older entries, add --cursor {next}."));
        let json = json!({ "entries": entries, "next": page.next.map(|next| next.to_string()) });
        output.print(format_args!("{rows}{}", more.unwrap_or_default()), json)
    }
}

#[derive(Debug, clap::Args)]
pub struct Audit {
    /// As of this timestamp or RFC 3339 time [default: after every acknowledged commit]
    #[arg(long, value_parser = parse_time)]
    at: Option<Timestamp>,
}

impl Verb for Audit {
    async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let audit = client.audit(self.at).await?;
        let (mut rows, mut totals) = (table(["currency", "total"]), json!({}));
        for (currency, total) in &audit.totals {
            rows.add_row([currency.to_string(), total.to_string()]);
            totals[currency.as_str()] = total.to_string().into();
        }
        let (accounts, at) = (audit.accounts, audit.timestamp);
        let verdict = if audit.balanced() { "balanced" } else { "NOT BALANCED" };
        let json = json!({
            "timestamp": at.to_string(), "accounts": accounts,
            "totals": totals, "balanced": audit.balanced(),
        });
        let text = format!("{rows}\n\n{accounts} accounts as of {}: {verdict}.", time(at));
        output.print(text, json)?;
        ensure!(audit.balanced(), No("the books do not sum to zero".into()));
        Ok(())
    }
}
