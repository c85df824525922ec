//! `tallydb hold`.

use std::time::Duration;

use anyhow::Context;
use serde_json::json;
use tally_client::{AccountId, Client, Hold, Leg, Portion, Timestamp, TransferId, When};
use tally_server::proto::{HoldReceipt, Receipt, RecordedHold};

use crate::{
    exit::No,
    output::{Output, time},
    remote::{Verb, parse_time},
    transfers::{
        Name, TransferArgs, conclude, describe, leg_table, parse_leg, with_id, with_id_and_metadata,
    },
};

#[derive(Debug, clap::Args)]
pub struct Holds {
    #[command(subcommand)]
    command: HoldCommand,
}

#[derive(Debug, clap::Subcommand)]
enum HoldCommand {
    /// Set a transfer's debits aside, exactly once for each payer and id
    Place {
        #[command(flatten)]
        transfer: TransferArgs,
        /// Such as `15min` or `7days`, from the hold's timestamp
        #[arg(long, value_parser = humantime::parse_duration)]
        expires_in: Duration,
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
            HoldCommand::Place { transfer, expires_in } => {
                place(client, &Hold::new(transfer.build()?, expires_in)?, output).await
            }
            HoldCommand::Capture { name: Name { payer, id }, legs, amount } => {
                let listed = if legs.is_empty() { Portion::Whole } else { Portion::Legs(legs) };
                let portion = amount.map_or(listed, Portion::Amount);
                let receipt = client.capture(AccountId(payer), &id, &portion).await?;
                conclude_ending("Capture of hold", &id, Receipt::new("captured", receipt), output)
            }
            HoldCommand::Void(Name { payer, id }) => {
                let receipt = client.void(AccountId(payer), &id).await?;
                conclude_ending("Void of hold", &id, Receipt::new("voided", receipt), output)
            }
            HoldCommand::Show { name, at } => show(client, name, at, output).await,
        }
    }
}

async fn place(client: &Client, hold: &Hold, output: Output) -> anyhow::Result<()> {
    let id = hold.transfer().id();
    let placed = client.hold(hold).await.with_context(|| format!("hold {id}"))?;
    let receipt = Receipt::new("held", placed.receipt);
    if receipt.reason.is_some() {
        return conclude("Hold", id, receipt, output);
    }
    let text =
        format!("{} It expires at {}.", describe("Hold", id, &receipt), time(placed.expires()));
    output.print(text, with_id(json!(HoldReceipt::from(&placed)), id))
}

/// If an ending is declined, the hold is not.
fn conclude_ending(
    step: &str,
    id: &TransferId,
    receipt: Receipt,
    output: Output,
) -> anyhow::Result<()> {
    conclude(if receipt.reason.is_some() { step } else { "Hold" }, id, receipt, output)
}

async fn show(
    client: &Client,
    Name { payer, id }: Name,
    at: Option<Timestamp>,
    output: Output,
) -> anyhow::Result<()> {
    let read = client.find_hold(AccountId(payer), &id, at.map_or(When::Now, When::At)).await?;
    let (placed, state) = read.value.ok_or(No(format!("account {payer} has no hold {id}")))?;
    let hold =
        RecordedHold { metadata: None, ..RecordedHold::new(&placed, &state, read.timestamp) };
    let mut paragraphs = vec![
        describe("Hold", &id, &Receipt::new("held", placed.receipt)),
        leg_table(&hold.legs).to_string(),
    ];
    paragraphs.extend(match hold.ended_at {
        Some(at) => Some(format!("Hold {id} {} at {}.", hold.status, time(Timestamp(at)))),
        None => hold.expires_at.map(|at| format!("It expires at {}.", time(Timestamp(at)))),
    });
    paragraphs.extend((!hold.captured.is_empty()).then(|| leg_table(&hold.captured).to_string()));
    output.print(paragraphs.join("\n\n"), with_id_and_metadata(json!(hold), placed.hold.transfer()))
}
