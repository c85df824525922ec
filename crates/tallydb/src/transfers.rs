//! `tallydb transfer`, and what every command that writes to the ledger has in common with it.

use anyhow::{Context, ensure};
use serde_json::{Value, json};
use tally_client::{
    AccountId, AtomicBatch, Client, Leg, Reference, Tag, Timestamp, Transfer, TransferId,
    TransferKey, parse_date,
};
use tally_server::proto::{self, Receipt, RecordedTransfer};

use crate::{
    exit::{self, No},
    output::{Output, Table, escaped, table, time},
    remote::Verb,
};

#[derive(Debug, clap::Args)]
pub struct Transfers {
    #[command(subcommand)]
    command: TransferCommand,
}

#[derive(Debug, clap::Subcommand)]
enum TransferCommand {
    /// Commit a transfer, exactly once. Each account can be debited once under an id
    Send {
        #[command(flatten)]
        transfer: TransferArgs,
        /// The business date: a day in the ledger's time zone, such as 2026-12-31, or an RFC 3339 time
        #[arg(long, value_parser = parse_date)]
        effective_at: Option<tally_client::BusinessDate>,
        /// Pass credit limits and freezes. It needs a treasurer's or an admin's token
        #[arg(long)]
        force: bool,
        /// Move only what the payer has available, at most the legs
        #[arg(long)]
        up_to: bool,
    },
    /// Commit several transfers one after another, or all or none of them
    Batch {
        /// Each is `ID,LEG,LEG...`, such as `top-up,1=-500,2=500`
        #[arg(required = true, num_args = 2.., value_parser = parse_transfer)]
        transfers: Vec<Transfer>,
        /// Commit all at one timestamp, or decline all
        #[arg(long)]
        atomic: bool,
    },
    /// Look a transfer up
    Show(Name),
    /// Find the transfer that committed with a reference
    Find {
        #[arg(value_parser = Reference::new)]
        reference: Reference,
    },
}

#[derive(Debug, clap::Args)]
pub struct TransferArgs {
    /// `ACCOUNT=AMOUNT[:CURRENCY]` in minor units, in any order, such as `1=-500 2=500`. The payer
    /// is the debited account with the lowest number
    #[arg(required = true, value_parser = parse_leg)]
    legs: Vec<Leg>,
    /// Sending the same id again repeats the outcome, and nothing else [default: a random one]
    #[arg(long, value_parser = TransferId::new)]
    id: Option<TransferId>,
    /// Text to keep with it
    #[arg(long, default_value = "", hide_default_value = true)]
    metadata: String,
    /// A name that is unique in the whole ledger, by which it can be found
    #[arg(long, value_parser = Reference::new)]
    reference: Option<Reference>,
    /// A label by which it can be found, and which others may share. It can have eight
    #[arg(long = "tag", value_name = "TAG")]
    tags: Vec<Tag>,
    /// Reverse some or all of this transfer, given as `PAYER/ID`
    #[arg(long, value_parser = parse_key)]
    reverses: Option<TransferKey>,
}

impl TransferArgs {
    pub async fn build(self, client: &Client) -> anyhow::Result<Transfer> {
        let made =
            Transfer::new(id_or_random(self.id), self.legs)?.with_unchecked_metadata(self.metadata);
        let made =
            self.reference.into_iter().fold(made.with_tags(self.tags)?, Transfer::with_reference);
        match self.reverses {
            Some(original) => Ok(client.reversal(made, &original).await?),
            None => Ok(made),
        }
    }
}

#[derive(Debug, clap::Args)]
pub struct Name {
    /// Any account that it debits
    pub payer: u64,
    #[arg(value_parser = TransferId::new)]
    pub id: TransferId,
}

impl Verb for Transfers {
    async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        match self.command {
            TransferCommand::Send { transfer, effective_at, force, up_to } => {
                let mut transfer = transfer.build(client).await?;
                if let Some(date) = effective_at {
                    transfer = transfer.with_date(date)?;
                }
                if force {
                    transfer = transfer.forced()?;
                }
                if up_to {
                    transfer = transfer.up_to()?;
                }
                let receipt = client.transfer(&transfer).await;
                let receipt =
                    receipt.map_err(|error| exit::of_write("transfer", transfer.id(), error))?;
                conclude("Transfer", transfer.id(), Receipt::new("committed", receipt), output)
            }
            TransferCommand::Batch { transfers, atomic } => {
                send_batch(client, transfers, atomic, output).await
            }
            TransferCommand::Show(Name { payer, id }) => {
                let found = client.find_transfer(AccountId(payer), &id).await?;
                show(found.ok_or(No(format!("account {payer} has no transfer {id}")))?, output)
            }
            TransferCommand::Find { reference } => {
                show(client.transfer_with(&reference).await?.map_err(No)?, output)
            }
        }
    }
}

async fn send_batch(
    client: &Client,
    transfers: Vec<Transfer>,
    is_atomic: bool,
    output: Output,
) -> anyhow::Result<()> {
    let results = match is_atomic {
        true => {
            let receipts =
                client.transfer_atomically(&AtomicBatch::new(transfers.clone())?).await?;
            receipts.into_iter().map(Ok).collect()
        }
        false => client.transfers_in_order(&transfers).await,
    };
    let (mut lines, mut answers) = (Vec::new(), Vec::new());
    for (transfer, result) in transfers.iter().zip(&results) {
        let (line, answer) = match result.as_ref().map(|it| Receipt::new("committed", *it)) {
            Ok(receipt) => (describe("Transfer", transfer.id(), &receipt), json!(receipt)),
            Err(error) => (
                escaped(format_args!("Transfer {}: {error}.", transfer.id())),
                json!({"code": error.code()}),
            ),
        };
        lines.push(line);
        answers.push(with_id(answer, transfer.id()));
    }
    output.print(lines.join("\n"), json!({ "results": answers }))?;
    let receipts = exit::all_of(results)?;
    let is_done = receipts.iter().all(|it| it.status == tally_client::Status::Committed);
    ensure!(is_done, No("not all of them committed".into()));
    Ok(())
}

fn show(
    (transfer, receipt): (Transfer, tally_client::Receipt),
    output: Output,
) -> anyhow::Result<()> {
    let recorded = RecordedTransfer { metadata: None, ..RecordedTransfer::new(&transfer, receipt) };
    let mut sentences =
        vec![describe("Transfer", transfer.id(), &Receipt::new("committed", receipt))];
    sentences.extend(transfer.reference().map(|it| format!("Its reference is {it}.")));
    sentences.extend(transfer.reverses().map(|it| format!("It reverses {}/{}.", it.payer, it.id)));
    sentences.extend(transfer.effective_at().map(|it| format!("It is effective at {}.", time(it))));
    sentences.extend(transfer.hold().map(|it| format!("It is a capture of hold {it}.")));
    let (outcome, legs) = (escaped(sentences.join(" ")), leg_table(&recorded.legs));
    let text = format!("{outcome}\n\n{legs}\n\n{}", escaped(transfer.metadata()));
    output.print(text.trim_end(), with_id_and_metadata(json!(recorded), &transfer))
}

fn parse_transfer(text: &str) -> anyhow::Result<Transfer> {
    let (id, legs) = text.split_once(',').context("expected ID,LEG,LEG, such as a,1=-500,2=500")?;
    let legs = legs.split(',').map(parse_leg).collect::<Result<Vec<_>, _>>()?;
    Ok(Transfer::new(TransferId::new(id)?, legs)?)
}

fn parse_key(text: &str) -> anyhow::Result<TransferKey> {
    let (payer, id) = text.split_once('/').context("expected PAYER/ID, such as 1/order-9")?;
    Ok(TransferKey { payer: AccountId(payer.parse()?), id: TransferId::new(id)? })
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

pub fn id_or_random(id: Option<TransferId>) -> TransferId {
    let random = || TransferId::new(&format!("{:032x}", rand::random::<u128>()));
    id.unwrap_or_else(|| random().expect("it is 32 bytes long"))
}

pub fn leg_table(legs: &[proto::Leg]) -> Table {
    let mut rows = table(["account", "amount", "currency"]);
    rows.add_rows(
        legs.iter()
            .map(|leg| [leg.account.to_string(), leg.amount.to_string(), leg.currency().into()]),
    );
    rows
}

/// Says what happened to a `thing`, such as a transfer.
pub fn describe(thing: &str, id: &TransferId, receipt: &Receipt) -> String {
    let mut text =
        format!("{thing} {id} {} at {}", receipt.status, time(Timestamp(receipt.timestamp)));
    if let (Some(reason), Some(account)) = (&receipt.reason, receipt.account) {
        text += &format!(": {reason} in account {account}");
    }
    if let Some(amount) = receipt.amount {
        text += &format!(", and moved {amount}");
    }
    if let Some(payer) = receipt.payer {
        text += &format!(". Its payer is account {payer}");
    }
    escaped(text + ".")
}

/// Over HTTP the caller knows the id, but here it may have been made up.
pub fn with_id(mut answer: Value, id: &TransferId) -> Value {
    answer["id"] = id.as_str().into();
    answer
}

/// Here metadata is text, as it is given. HTTP shows it as JSON, which need not fit on one line.
pub fn with_id_and_metadata(mut answer: Value, transfer: &Transfer) -> Value {
    answer["metadata"] = transfer.metadata().into();
    with_id(answer, transfer.id())
}

/// Prints a write's outcome, and fails if that is a decline.
pub fn conclude(
    thing: &str,
    id: &TransferId,
    receipt: Receipt,
    output: Output,
) -> anyhow::Result<()> {
    output.print(describe(thing, id, &receipt), with_id(json!(receipt), id))?;
    ensure!(receipt.reason.is_none(), No("nothing changed".into()));
    Ok(())
}
