//! `tallydb hold`.

use std::time::Duration;

use serde_json::json;
use tally_client::{
    AccountId, AsOf, Capture, CaptureOptions, Client, Cursor, FoundHold, Hold, Leg, Portion,
    Reference, Timestamp, TransferId, When, parse_date,
};
use tally_server::proto::{self, HoldPage, HoldReceipt, Receipt, RecordedHold};

use crate::{
    accounts::missing,
    exit::{self, No},
    output::{Output, escaped, table, time},
    remote::{Verb, parse_time},
    transfers::{
        Name, TransferArgs, conclude, describe, id_or_random, leg_table, parse_leg, with_id,
        with_id_and_metadata,
    },
};

#[derive(Debug, clap::Args)]
pub struct Holds {
    #[command(subcommand)]
    command: HoldCommand,
}

#[derive(Debug, clap::Subcommand)]
enum HoldCommand {
    /// Set a transfer's debits aside, exactly once. Placing a hold again does not extend it
    Place {
        #[command(flatten)]
        transfer: TransferArgs,
        /// Such as `15min` or `7days`, from the hold's timestamp
        #[arg(long, value_parser = humantime::parse_duration)]
        expires_in: Duration,
    },
    /// Move all or part of what is held, and unless told otherwise give the rest back
    Capture(CaptureArgs),
    /// Raise, lower, extend or shorten a hold
    Adjust(AdjustArgs),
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
    /// List the holds that are in force against an account, newest first
    List {
        account: u64,
        #[arg(long, default_value_t = 100)]
        limit: u32,
        /// Go on from where an earlier page ended
        #[arg(long)]
        cursor: Option<Cursor>,
    },
    /// Find the hold that was placed with a reference
    Find {
        #[arg(value_parser = Reference::new)]
        reference: Reference,
    },
}

#[derive(Debug, clap::Args)]
struct CaptureArgs {
    #[command(flatten)]
    name: Name,
    /// Only these legs, none larger than the hold's
    #[arg(value_parser = parse_leg)]
    legs: Vec<Leg>,
    /// Only this much, of a hold with two legs
    #[arg(long, conflicts_with = "legs")]
    amount: Option<i64>,
    /// Make the capture a transfer with this id, so that the hold can have several
    #[arg(long, value_parser = TransferId::new)]
    capture_id: Option<TransferId>,
    /// Leave the rest held, for later captures
    #[arg(long, requires = "capture_id")]
    keep_rest: bool,
    /// Let it exceed what is left of the hold, as for a tip
    #[arg(long)]
    over: bool,
    /// Pass credit limits and freezes. It needs a treasurer's or an admin's token
    #[arg(long)]
    force: bool,
    /// Text to keep with it [default: the hold's]
    #[arg(long)]
    metadata: Option<String>,
    /// The business date: a day in the ledger's time zone, such as 2026-12-31, or an RFC 3339 time
    #[arg(long, value_parser = parse_date)]
    effective_at: Option<tally_client::BusinessDate>,
}

#[derive(Debug, clap::Args)]
struct AdjustArgs {
    #[command(flatten)]
    name: Name,
    /// The hold's new legs, which include whatever has been captured
    #[arg(value_parser = parse_leg, required_unless_present = "expires_in")]
    legs: Option<Vec<Leg>>,
    /// Such as `15min` or `7days`, from the adjustment's timestamp
    #[arg(long, value_parser = humantime::parse_duration)]
    expires_in: Option<Duration>,
    /// Sending the same id again repeats the outcome, and nothing else [default: a random one]
    #[arg(long = "id", value_parser = TransferId::new)]
    own_id: Option<TransferId>,
}

impl Verb for Holds {
    async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        match self.command {
            HoldCommand::Place { transfer, expires_in } => {
                place(client, &Hold::new(transfer.build(client).await?, expires_in)?, output).await
            }
            HoldCommand::Capture(args) => capture(client, args, output).await,
            HoldCommand::Adjust(args) => adjust(client, args, output).await,
            HoldCommand::Void(Name { payer, id }) => {
                let receipt = client.void(AccountId(payer), &id).await?;
                conclude_ending("Void of hold", &id, Receipt::new("voided", receipt), output)
            }
            HoldCommand::Show { name: Name { payer, id }, at } => {
                let payer = AccountId(payer);
                let found = match at {
                    None => client.find_hold_now(payer, &id).await?,
                    Some(at) => client.find_hold(payer, &id, When::At(at)).await?.transpose(),
                };
                let read = found.ok_or(No(format!("account {payer} has no hold {id}")))?;
                show(&read.value, read.timestamp, output)
            }
            HoldCommand::List { account, limit, cursor } => {
                let account = AccountId(account);
                let read = client.open_holds(account, limit, cursor).await?.transpose();
                let AsOf { timestamp, value } = read.ok_or(missing(account, None))?;
                list(account, HoldPage::new(&value, timestamp), output)
            }
            HoldCommand::Find { reference } => {
                let found = client.find_hold_by_reference(&reference).await?;
                let AsOf { timestamp, value } =
                    found.ok_or(No(format!("no hold has the reference {reference}")))?;
                show(&value, timestamp, output)
            }
        }
    }
}

async fn place(client: &Client, hold: &Hold, output: Output) -> anyhow::Result<()> {
    let id = hold.transfer().id();
    let placed = client.hold(hold).await.map_err(|error| exit::of_write("hold", id, error))?;
    let receipt = Receipt::new("held", placed.receipt);
    if receipt.reason.is_some() {
        return conclude("Hold", id, receipt, output);
    }
    let mut text =
        format!("{} It expires at {}.", describe("Hold", id, &receipt), time(placed.expires()));
    // An imported hold does not know the life that it was first placed for.
    if placed.hold.lasts() != hold.lasts() && placed.hold.first_expiry().is_none() {
        let lasts = humantime::format_duration(placed.hold.lasts());
        text +=
            &format!(" It was first placed for {lasts}, and placing it again did not change that.");
    }
    output.print(text, with_id(json!(HoldReceipt::from(&placed)), id))
}

async fn capture(client: &Client, args: CaptureArgs, output: Output) -> anyhow::Result<()> {
    let CaptureArgs {
        name: Name { payer, id },
        legs,
        capture_id,
        over,
        force,
        metadata,
        effective_at,
        ..
    } = args;
    let listed = if legs.is_empty() { Portion::Whole } else { Portion::Legs(legs) };
    let portion = args.amount.map_or(listed, Portion::Amount);
    let capture = Capture::new(capture_id.clone(), !args.keep_rest)?;
    let options = CaptureOptions { over, force, metadata, ..CaptureOptions::default() }
        .with_date(effective_at);
    let receipt = client.capture_with(AccountId(payer), &id, capture, &portion, options).await?;
    let receipt = Receipt::new("captured", receipt);
    match capture_id {
        Some(own_id) => conclude("Capture", &own_id, receipt, output),
        None => conclude_ending("Capture of hold", &id, receipt, output),
    }
}

async fn adjust(client: &Client, args: AdjustArgs, output: Output) -> anyhow::Result<()> {
    let (hold, id) = ((AccountId(args.name.payer), &args.name.id), id_or_random(args.own_id));
    let adjusted = client.adjust(hold, &id, args.legs.as_deref(), args.expires_in).await;
    let adjusted = adjusted.map_err(|error| exit::of_write("adjustment", &id, error))?;
    let receipt = Receipt::new("committed", adjusted.receipt);
    let Some(terms) = &adjusted.terms else { return conclude("Adjustment", &id, receipt, output) };
    let text = format!(
        "{} The hold expires at {}.",
        describe("Adjustment", &id, &receipt),
        time(terms.expires())
    );
    output.print(text, with_id(json!(HoldReceipt::from(&adjusted)), &id))
}

fn list(account: AccountId, page: HoldPage, output: Output) -> anyhow::Result<()> {
    let debit = |legs: &[proto::Leg]| {
        legs.iter().find(|leg| leg.account == account.0).map_or(0, |leg| leg.amount.unsigned_abs())
    };
    let mut rows = table(["id", "payer", "held", "placed", "expires"]);
    for hold in &page.holds {
        rows.add_row([
            hold.id.clone(),
            hold.payer.to_string(),
            (debit(&hold.legs) - debit(&hold.captured)).to_string(),
            time(Timestamp(hold.timestamp)),
            time(Timestamp(hold.expires_at())),
        ]);
    }
    let more = page.next.as_ref().map(|next| format!("\n\nThere are more: add --cursor {next}."));
    // As in every other command, metadata is text.
    let holds = page.holds.into_iter().map(|mut hold| {
        let metadata = hold.metadata.take().unwrap_or_default();
        let mut hold = json!(hold);
        hold["metadata"] = metadata.into();
        hold
    });
    let json = json!({"holds": Vec::from_iter(holds), "next": page.next});
    output.print(format!("{rows}{}", more.unwrap_or_default()), json)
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

fn show(found: &FoundHold, at: Timestamp, output: Output) -> anyhow::Result<()> {
    let (placed, id) = (&found.placed, found.placed.hold.transfer().id());
    let hold = RecordedHold { metadata: None, ..RecordedHold::new(found, at) };
    let mut paragraphs = vec![
        describe("Hold", id, &Receipt::new("held", placed.receipt)),
        leg_table(&hold.legs).to_string(),
    ];
    paragraphs.extend(match hold.ended_at {
        Some(at) => {
            Some(format!("Hold {} {} at {}.", escaped(id), hold.status, time(Timestamp(at))))
        }
        None => hold.expires_at.map(|at| format!("It expires at {}.", time(Timestamp(at)))),
    });
    if !hold.captured.is_empty() {
        paragraphs.push(format!("What was captured:\n\n{}", leg_table(&hold.captured)));
    }
    let named = found.captures.iter().filter(|(capture, _)| capture.id() != id);
    paragraphs.extend(named.map(|(capture, receipt)| {
        describe("Capture", capture.id(), &Receipt::new("committed", *receipt))
    }));
    output.print(paragraphs.join("\n\n"), with_id_and_metadata(json!(hold), placed.hold.transfer()))
}
