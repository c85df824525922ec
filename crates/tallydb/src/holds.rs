//! The commands that hold money and change accounts.

use std::time::Duration;

use anyhow::{Context, ensure};
use serde_json::{Value, json};
use tally_client::{
    AccountId, Change, Client, Hold, HoldState, Leg, Portion, Receipt, Status, Timestamp, Transfer,
    TransferId, When,
};

use crate::{
    books::{describe, id_or_random, missing, parse_leg, show_legs},
    exit::No,
    output::{Output, table, time},
    remote::{Verb, parse_time},
};

#[derive(Debug, clap::Args)]
pub struct Holds {
    #[command(subcommand)]
    command: HoldCommand,
}

#[derive(Debug, clap::Args)]
struct Name {
    payer: u64,
    #[arg(value_parser = TransferId::new)]
    id: TransferId,
}

#[derive(Debug, clap::Subcommand)]
enum HoldCommand {
    /// Set a transfer's debits aside, exactly once for each payer and id
    Place {
        /// `ACCOUNT=AMOUNT[:CURRENCY]` in minor units, the payer first, such as `1=-500 2=500`
        #[arg(required = true, value_parser = parse_leg)]
        legs: Vec<Leg>,
        /// Such as `15min` or `7days`, from the hold's timestamp
        #[arg(long, value_parser = humantime::parse_duration)]
        expires_in: Duration,
        /// Sending the same id again repeats the outcome, not the hold [default: a random one]
        #[arg(long, value_parser = TransferId::new)]
        id: Option<TransferId>,
        /// Text to keep with the hold, and with its capture
        #[arg(long, default_value = "", hide_default_value = true)]
        metadata: String,
    },
    /// Move all or part of what is held, and give the rest back
    Capture {
        #[command(flatten)]
        name: Name,
        /// Only these legs, none larger than the hold's
        #[arg(value_parser = parse_leg)]
        legs: Vec<Leg>,
        /// Only this much, of a hold with two legs
        #[arg(long, conflicts_with = "legs")]
        amount: Option<i64>,
    },
    /// Give back all that is held
    Void(Name),
    /// Look a hold up
    Show {
        #[command(flatten)]
        name: Name,
        /// As of this timestamp or RFC 3339 time [default: now]
        #[arg(long, value_parser = parse_time)]
        at: Option<Timestamp>,
    },
}

impl Verb for Holds {
    async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        match self.command {
            HoldCommand::Place { legs, expires_in, id, metadata } => {
                let id = id_or_random(id);
                let transfer = Transfer::new(id.clone(), legs)?.with_metadata(metadata)?;
                let placed = client.hold(&Hold::new(transfer, expires_in)?).await;
                let placed = placed.with_context(|| format!("hold {id}"))?;
                let (mut text, mut json) = describe("Hold", &id, "held", placed.receipt);
                if placed.receipt.status == Status::Committed {
                    text += &format!(" It expires at {}.", time(placed.expires()));
                    json["expires_at"] = placed.expires().to_string().into();
                }
                conclude((text, json), placed.receipt, output)
            }
            HoldCommand::Capture { name: Name { payer, id }, legs, amount } => {
                let listed = if legs.is_empty() { Portion::Whole } else { Portion::Legs(legs) };
                let portion = amount.map_or(listed, Portion::Amount);
                let receipt = client.capture(AccountId(payer), &id, &portion).await?;
                conclude(describe_ending("Capture", &id, "captured", receipt), receipt, output)
            }
            HoldCommand::Void(Name { payer, id }) => {
                let receipt = client.void(AccountId(payer), &id).await?;
                conclude(describe_ending("Void", &id, "voided", receipt), receipt, output)
            }
            HoldCommand::Show { name, at } => show_hold(client, name, at, output).await,
        }
    }
}

/// If an ending is declined, the hold is not.
fn describe_ending(step: &str, id: &TransferId, done: &str, receipt: Receipt) -> (String, Value) {
    match receipt.status {
        Status::Committed => describe("Hold", id, done, receipt),
        Status::Declined { .. } => describe(&format!("{step} of hold"), id, done, receipt),
    }
}

fn conclude((text, json): (String, Value), receipt: Receipt, output: Output) -> anyhow::Result<()> {
    output.print(text, json)?;
    ensure!(receipt.status == Status::Committed, No("nothing changed".into()));
    Ok(())
}

async fn show_hold(
    client: &Client,
    Name { payer, id }: Name,
    at: Option<Timestamp>,
    output: Output,
) -> anyhow::Result<()> {
    let read = client.find_hold(AccountId(payer), &id, at.map_or(When::Now, When::At)).await?;
    let (placed, state) = read.value.ok_or(No(format!("account {payer} has no hold {id}")))?;
    let (mut text, mut json) = describe("Hold", &id, "held", placed.receipt);
    let (held, legs) = show_legs(placed.hold.transfer().legs());
    (json["status"], json["legs"]) = (state.as_str().into(), legs);
    json["as_of"] = read.timestamp.to_string().into();
    json["metadata"] = placed.hold.transfer().metadata().into();
    text += &format!("\n\n{held}");
    if placed.receipt.status == Status::Committed {
        json["expires_at"] = placed.expires().to_string().into();
    }
    let ended = match &state {
        HoldState::Declined(_) => return output.print(text, json),
        HoldState::Held => {
            return output
                .print(format!("{text}\n\nIt expires at {}.", time(placed.expires())), json);
        }
        HoldState::Captured(at, _) | HoldState::Voided(at) => *at,
        HoldState::Expired => placed.expires(),
    };
    json["ended_at"] = ended.to_string().into();
    text += &format!("\n\nHold {id} {} at {}.", state.as_str(), time(ended));
    if let HoldState::Captured(_, legs) = &state {
        let (taken, legs) = show_legs(legs);
        text += &format!("\n\n{taken}");
        json["captured"] = legs;
    }
    output.print(text, json)
}

#[derive(Debug, clap::Args)]
pub struct Target {
    account: u64,
    /// Sending the same id again repeats the outcome, not the change [default: a random one]
    #[arg(long, value_parser = TransferId::new)]
    id: Option<TransferId>,
}

#[derive(Debug, clap::Subcommand)]
pub enum LifeCommand {
    /// Show an account's balance, state, credit limit and metadata
    Show {
        account: u64,
        /// As of this timestamp or RFC 3339 time [default: now]
        #[arg(long, value_parser = parse_time)]
        at: Option<Timestamp>,
    },
    /// Decline every transfer, hold and capture that touches an account
    Freeze(Target),
    /// Undo a freeze
    Unfreeze(Target),
    /// Close an account for good, if its balance is zero and it has nothing held
    Close(Target),
    /// Set how far an account may be overdrawn
    SetLimit {
        #[command(flatten)]
        target: Target,
        /// In minor units
        credit_limit: i64,
    },
    /// Replace an account's metadata
    SetMetadata {
        #[command(flatten)]
        target: Target,
        metadata: String,
    },
}

impl LifeCommand {
    pub async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let (Target { account, id }, change) = match self {
            Self::Show { account, at } => {
                return show(client, AccountId(account), at, output).await;
            }
            Self::Freeze(target) => (target, Change::Freeze),
            Self::Unfreeze(target) => (target, Change::Unfreeze),
            Self::Close(target) => (target, Change::Close),
            Self::SetLimit { target, credit_limit } => (target, Change::CreditLimit(credit_limit)),
            Self::SetMetadata { target, metadata } => (target, Change::Metadata(metadata)),
        };
        let (account, id) = (AccountId(account), id_or_random(id));
        let made = client.change_account(account, &id, change).await;
        let receipt = made.with_context(|| format!("change {id}"))?.ok_or(missing(account))?;
        conclude(describe("Change", &id, "committed", receipt), receipt, output)
    }
}

async fn show(
    client: &Client,
    id: AccountId,
    at: Option<Timestamp>,
    output: Output,
) -> anyhow::Result<()> {
    let metadata = client.metadata(id, at.map_or(When::Now, When::At)).await?;
    let at = metadata.timestamp;
    let account = client.balance(id, When::At(at)).await?.value.ok_or(missing(id))?;
    let fields = [
        ("state", account.state.as_str().into()),
        ("currency", account.currency.to_string()),
        ("balance", account.balance.to_string()),
        ("available", account.available.to_string()),
        ("credit_limit", account.credit_limit.to_string()),
        ("allow_negative", account.allow_negative.to_string()),
        ("metadata", metadata.value.unwrap_or_default()),
    ];
    let mut rows = table(["account", &id.to_string()]);
    let mut json = json!({ "id": id.to_string(), "timestamp": at.to_string() });
    for (name, value) in fields {
        rows.add_row([name, &value]);
        json[name] = value.into();
    }
    json["allow_negative"] = account.allow_negative.into();
    output.print(format_args!("{rows}\n\nAs of {}.", time(at)), json)
}
