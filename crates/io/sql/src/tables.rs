//! The tables and their columns.

mod accounts;
mod entries;
mod holds;
mod lookups;

use std::sync::Arc;

use datafusion::{catalog::TableProvider, common::Result, prelude::SessionContext};
use futures::{FutureExt, StreamExt};
use tally_client::RangeInfo;
use tally_ledger::{
    Currency, Day, Error, Placed, Posting, Receipt, Status, Tag, Transfer, actions::LoggedAction,
};
use tally_types::{Duty, Key, NodeStatus, Record, ScanKind, Scanned, Timestamp};

use self::holds::{hold_legs, holds};
use crate::table::{
    Column::{
        Date, Flag, Id, MaybeId, MaybeNumber, MaybeText, MaybeTime, Metadata, Number, Numbers,
        Tags, Text, Time,
    },
    Pages, Reading, Source, Table,
};

pub const NAMES: [&str; 10] = [
    "accounts",
    "entries",
    "transfers",
    "holds",
    "hold_legs",
    "tagged_transfers",
    "tagged_holds",
    "actions",
    "ranges",
    "nodes",
];

pub async fn register(context: &SessionContext) -> Result<()> {
    let tables: [Arc<dyn TableProvider>; NAMES.len()] = [
        Arc::new(accounts::TABLE),
        Arc::new(entries::TABLE),
        Arc::new(TRANSFERS),
        holds(context).await?,
        hold_legs(context).await?,
        Arc::new(TAGGED_TRANSFERS),
        Arc::new(TAGGED_HOLDS),
        Arc::new(ACTIONS),
        Arc::new(RANGES),
        Arc::new(NODES),
    ];
    let mut named = NAMES.into_iter().zip(tables);
    named.try_for_each(|(name, table)| context.register_table(name, table).map(drop))
}

#[derive(Clone)]
struct TransferRow {
    transfer: Transfer,
    receipt: Receipt,
    /// The tag that the row is for, in `tagged_transfers`.
    tag: Option<Tag>,
    /// Present if the query uses it.
    day: Option<Day>,
}

impl From<(Transfer, Receipt)> for TransferRow {
    fn from((transfer, receipt): (Transfer, Receipt)) -> Self {
        Self { transfer, receipt, tag: None, day: None }
    }
}

impl TransferRow {
    fn for_each_tag(&self) -> impl Iterator<Item = Self> {
        self.transfer.tags().iter().map(|tag| Self { tag: Some(tag.clone()), ..self.clone() })
    }
}

const TRANSFERS: Table<TransferRow> = Table {
    columns: TAGGED_TRANSFERS.columns.split_last().expect("the last is the tag").1,
    source: Source::Joined {
        source: &Source::Indexed {
            look_up: lookups::by_reference,
            otherwise: &Source::Scan { key: "payer", kind: ScanKind::Records, read: transfers },
        },
        complete: with_days,
    },
};

fn with_days(reading: &Reading, mut rows: Vec<TransferRow>) -> Pages<TransferRow> {
    let reading = reading.clone();
    let dated = async move {
        if reading.columns.contains(&"business_date") {
            let calendar = reading.client.calendar().await?;
            for row in &mut rows {
                let moment = row.transfer.effective_at().unwrap_or(row.receipt.timestamp);
                row.day = Some(calendar.day_of(moment));
            }
        }
        Ok(rows)
    };
    dated.into_stream().boxed()
}

fn transfers(page: Scanned, _: Timestamp) -> Result<Vec<TransferRow>, Error> {
    records(page, |key, record| Ok(Transfer::from_record(&key, &record)?.map(TransferRow::from)))
}

/// A transfer that committed has a row for each of its tags.
const TAGGED_TRANSFERS: Table<TransferRow> = Table {
    columns: &[
        ("payer", Id(|it| it.transfer.payer().0)),
        ("id", Text(|it| it.transfer.id().as_str())),
        ("status", Text(|it| reason(&it.receipt).map_or("committed", |_| "declined"))),
        ("reason", MaybeText(|it| reason(&it.receipt))),
        ("currency", MaybeText(|it| currency(&it.transfer))),
        ("amount", MaybeId(|it| amount_of(&it.transfer, it.transfer.payers_debit()))),
        ("legs", Number(|it| it.transfer.legs().len() as u64)),
        ("metadata", Metadata(|it| it.transfer.metadata())),
        ("timestamp", Number(|it| it.receipt.timestamp.0)),
        ("time", Time(|it| it.receipt.timestamp)),
        ("declined_account", MaybeId(|it| declined_account(&it.receipt))),
        ("reference", MaybeText(|it| Some(it.transfer.reference()?.as_str()))),
        ("reverses_payer", MaybeId(|it| Some(it.transfer.reverses()?.payer.0))),
        ("reverses_id", MaybeText(|it| Some(it.transfer.reverses()?.id.as_str()))),
        ("effective_at", MaybeTime(|it| it.transfer.effective_at())),
        ("hold", MaybeText(|it| Some(it.transfer.hold()?.as_str()))),
        ("position", Number(|it| it.transfer.place_in_batch().unwrap_or(0).into())),
        ("force", Flag(|it| it.transfer.is_forced())),
        ("up_to", Flag(|it| it.transfer.is_sweep())),
        ("tags", Tags(|it| it.transfer.tags())),
        ("business_date", Date(|it| it.day.expect("it is worked out if it is used"))),
        ("tag", Text(|it| it.tag.as_ref().expect("a tagged row has its tag").as_str())),
    ],
    source: Source::Joined {
        source: &Source::Indexed {
            look_up: lookups::transfers_by_tag,
            otherwise: &Source::Scan {
                key: "payer",
                kind: ScanKind::Records,
                read: |page, at| {
                    let all = transfers(page, at)?;
                    let committed = all.iter().filter(|it| it.receipt.status == Status::Committed);
                    Ok(committed.flat_map(TransferRow::for_each_tag).collect())
                },
            },
        },
        complete: with_days,
    },
};

const TAGGED_HOLDS: Table<(Tag, Posting)> = Table {
    columns: &[
        ("payer", Id(|(_, it)| it.key.payer.0)),
        ("id", Text(|(_, it)| it.key.id.as_str())),
        ("timestamp", Number(|(_, it)| it.timestamp.0)),
        ("time", Time(|(_, it)| it.timestamp)),
        ("tag", Text(|(tag, _)| tag.as_str())),
    ],
    source: Source::Indexed {
        look_up: lookups::holds_by_tag,
        otherwise: &Source::Scan { key: "payer", kind: ScanKind::Records, read: tagged_holds },
    },
};

fn tagged_holds(page: Scanned, _: Timestamp) -> Result<Vec<(Tag, Posting)>, Error> {
    let mut rows = Vec::new();
    for Placed { hold, receipt } in records(page, holds::placed)? {
        if receipt.status == Status::Committed {
            let posting = Posting { key: hold.transfer().key(), timestamp: receipt.timestamp };
            rows.extend(hold.transfer().tags().iter().map(|tag| (tag.clone(), posting.clone())));
        }
    }
    Ok(rows)
}

fn currency(transfer: &Transfer) -> Option<&str> {
    transfer.sole_currency().map(Currency::as_str)
}

/// A transfer in several currencies has no one amount. Its payer's would depend on how the accounts are numbered.
fn amount_of(transfer: &Transfer, payers: u64) -> Option<u64> {
    transfer.sole_currency().map(|_| payers)
}

fn reason(receipt: &Receipt) -> Option<&'static str> {
    match receipt.status {
        Status::Committed => None,
        Status::Declined { reason, .. } => Some(reason.as_str()),
    }
}

fn declined_account(receipt: &Receipt) -> Option<u64> {
    match receipt.status {
        Status::Committed => None,
        Status::Declined { account, .. } => Some(account.0),
    }
}

fn records<T>(
    page: Scanned,
    read: impl Fn(Key, Record) -> Result<Option<T>, Error>,
) -> Result<Vec<T>, Error> {
    let Scanned::Records(records) = page else { return Err(Error::Unintelligible) };
    records.into_iter().filter_map(|(key, record)| read(key, record).transpose()).collect()
}

/// Each comes with its details.
const ACTIONS: Table<(LoggedAction, String)> = Table {
    columns: &[
        ("timestamp", Number(|(it, _)| it.timestamp.0)),
        ("time", Time(|(it, _)| it.timestamp)),
        ("caller", MaybeText(|(it, _)| it.actor.name.as_deref())),
        ("address", Text(|(it, _)| &it.actor.address)),
        ("action", Text(|(it, _)| it.operation.describe().0)),
        ("account", MaybeId(|(it, _)| Some(it.operation.account()?.0))),
        ("details", Text(|(_, details)| details)),
        ("status", Text(|(it, _)| it.operation.status())),
    ],
    source: Source::ActionLog(|page, _| {
        let Scanned::Versions(versions) = page else { return Err(Error::Unintelligible) };
        let rows = versions.iter().map(|(_, version)| {
            let action = LoggedAction::from_version(version)?;
            let (_, details) = action.operation.describe();
            Ok((action, details))
        });
        rows.collect()
    }),
};

const RANGES: Table<RangeInfo> = Table {
    columns: &[
        ("id", Number(|it| it.id.0)),
        ("generation", Number(|it| it.generation)),
        ("start_account", MaybeId(|it| it.start.map(|account| account.0))),
        ("end_account", MaybeId(|it| it.end.map(|account| account.0))),
        ("replicas", Numbers(|it| it.replicas.iter().map(|node| node.0.into()).collect())),
        ("leader", MaybeNumber(|it| it.leader.map(|node| node.0.into()))),
        ("lease_expires", Time(|it| it.lease_expires)),
        ("bytes", MaybeNumber(|it| it.status.size.as_ref().map(|size| size.bytes))),
    ],
    source: Source::Present(|client| async move { client.ranges().await }.boxed()),
};

const NODES: Table<NodeStatus> = Table {
    columns: &[
        ("id", Number(|it| it.member.id.0.into())),
        ("zone", Number(|it| it.member.zone.into())),
        ("live", Flag(|it| it.health.is_some())),
        ("decommissioning", Flag(|it| it.duty == Duty::Decommission)),
        ("epsilon_ns", MaybeNumber(|it| Some(it.health.as_ref()?.epsilon.as_nanos() as u64))),
        ("replicas", Number(|it| it.replicas.into())),
        ("leases", Number(|it| it.leases.into())),
        ("bytes", Number(|it| it.bytes)),
        ("http", Text(|it| &it.member.http)),
        ("grpc", Text(|it| &it.member.grpc)),
    ],
    source: Source::Present(|client| async move { Ok(client.nodes_and_ranges().await?.0) }.boxed()),
};
