//! The lines that an export adds to the feed, so that a retry gets its first outcome after an import.

use std::{collections::BTreeMap, ops::Not, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tally_client::{
    Account, Change, Client, Cluster, Error, HoldEnding, Timestamp, Transfer, Via, When,
    feed::{Event, Kind},
    until_answered,
};
use tally_ledger::{
    imported::{self, Decline},
    keys, metadata, user_keys,
};
use tally_server::proto;
use tally_types::{Key, Record, Response, Scan, ScanKind, Scanned, Standing, wire};

use super::{old_pointers::OldPointers, seal::SealedOutput};
use crate::import::metadata::as_sent;

/// How many captures are looked up at once.
pub(super) const PARALLEL_LOOKUPS: usize = 256;

/// A line that is no change.
#[derive(PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum Added {
    /// The first line: the id of the history that the export is of. It has no moment, so that books which have
    /// not changed give the same export again.
    /// Books that are not in UTC also have their calendar here.
    Export {
        history: String,
        #[serde(default, skip_serializing_if = "tally_client::Calendar::is_default")]
        calendar: tally_client::Calendar,
    },
    /// How the change on the next line was asked for.
    Request(Sent),
    /// This many of the next changes, or of the next records, are of one transaction.
    Together { count: usize },
    /// The record of a request that changed nothing, as it is stored.
    Record {
        #[serde(with = "hex")]
        key: Vec<u8>,
        #[serde(with = "hex")]
        outcome: Vec<u8>,
        #[serde(with = "hex")]
        memo: Vec<u8>,
    },
    /// The last line, which is the [seal](super::seal) of those above.
    End { lines: u64, sha256: String },
}

/// What a request had, and its change does not show.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Sent {
    /// The very text of its metadata.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub text: Option<String>,
    /// Of a final capture.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub over: Option<bool>,
    /// A capture or an adjustment named no amounts.
    #[serde(skip_serializing_if = "Not::not")]
    pub no_legs: bool,
    /// The amount of a sweep, in decimal.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub up_to: Option<String>,
    /// A sweep was that of a closing.
    #[serde(skip_serializing_if = "Not::not")]
    pub closes: bool,
    /// Of a closing, in decimal.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sweep_to: Option<String>,
    /// Of an adjustment.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expires_in: Option<Duration>,
    /// Of a hold or an adjustment that was itself imported: what its retries are told, in decimal.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub first_expiry: Option<String>,
    /// Of a freeze or of limits: who may lift the account's, and its day's debits, when the export was made.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub standing: Option<Standing>,
}

impl Added {
    pub fn write_line(&self, lines: &mut Vec<u8>) {
        serde_json::to_writer(&mut *lines, self).expect("it is always JSON");
        lines.push(b'\n');
    }
}

/// Appends the lines of some events, each after those that say how it was sent. The export is as of `end`.
pub async fn write_events(
    client: &Client,
    events: &[Event],
    end: Timestamp,
    lines: &mut Vec<u8>,
) -> Result<(), Error> {
    let requests =
        stream::iter(events).map(|it| until_answered(async || sent(client, it, end).await));
    let mut requests = requests.buffered(PARALLEL_LOOKUPS);
    let place = |event: &Event| match &event.kind {
        Kind::Transfer(transfer) => transfer.place_in_batch(),
        _ => None,
    };
    for together in events.chunk_by(|_, next| place(next) > Some(0)) {
        if together.len() > 1 {
            Added::Together { count: together.len() }.write_line(lines);
        }
        for event in together {
            let (change, mut line) = (proto::Change::from(event), Vec::new());
            change.write_line(&mut line);
            let text = change.metadata.filter(|text| is_altered(text, &line));
            let mut sent = requests.try_next().await?.expect("each event has one");
            sent.text = sent.text.or(text);
            if sent != Sent::default() {
                Added::Request(sent).write_line(lines);
            }
            lines.extend(line);
            lines.push(b'\n');
        }
    }
    Ok(())
}

/// Whether an import could store this metadata, but would make another text of its `line`.
fn is_altered(text: &str, line: &[u8]) -> bool {
    let read = serde_json::from_slice::<proto::Change>(line).ok().and_then(|it| it.metadata);
    read.map(as_sent).as_deref() != Some(text) && metadata::check(text).is_ok()
}

async fn sent(client: &Client, event: &Event, end: Timestamp) -> Result<Sent, Error> {
    let mut sent = Sent::default();
    match &event.kind {
        Kind::Transfer(sweep) if sweep.is_sweep() => {
            sent.up_to = Some(sweep.asked_legs()[1].amount.to_string());
            sent.closes = imported::is_closing_sweep(sweep);
        }
        Kind::Capture { transfer, is_final } => {
            let request = match transfer.hold() == Some(transfer.id()) {
                true => HoldEnding::find_capture(transfer.payer(), transfer.id()),
                false => Transfer::find_request(transfer.payer(), transfer.id()),
            };
            let found = client.cluster().call(request, Via::Route).await?;
            let Response::Record(Some(record)) = found else { return Err(Error::Unintelligible) };
            let (over, is_rest) = imported::capture_as_sent(&record)?;
            (sent.over, sent.no_legs) = (is_final.then_some(over), is_rest);
            // A line with no metadata would get its hold's.
            sent.text = transfer.metadata().is_empty().then(String::new);
        }
        Kind::Hold(it) => sent.first_expiry = it.first_expiry().map(|at| at.0.to_string()),
        Kind::Adjustment(it) => {
            (sent.no_legs, sent.expires_in) = (!it.has_legs(), it.lasts());
            sent.first_expiry = it.first_expiry().map(|at| at.0.to_string());
        }
        Kind::Amendment(amendment) => match amendment.change() {
            Change::CloseInto(to) => sent.sweep_to = Some(to.0.to_string()),
            Change::Freeze | Change::Limits(_) => {
                let read = Account::request(amendment.account(), When::At(end));
                let Response::Row { head, .. } = client.cluster().call(read, Via::Route).await?
                else {
                    return Err(Error::Unintelligible);
                };
                let standing = head.row.and_then(|row| Some(row.restraints()?.standing));
                sent.standing = standing.filter(|it| *it != Standing::default());
            }
            _ => {}
        },
        _ => {}
    }
    Ok(sent)
}

/// Writes the records of all requests that changed nothing, up to a moment.
pub async fn write_declines(
    client: &Client,
    through: Timestamp,
    out: &mut SealedOutput,
) -> anyhow::Result<()> {
    let mut write = |records: &[(Key, Record)]| {
        let mut lines = Vec::new();
        if records.len() > 1 {
            Added::Together { count: records.len() }.write_line(&mut lines);
        }
        for (key, Record { outcome, memo, .. }) in records {
            let (key, outcome, memo) = (key.to_vec(), wire::encode(outcome), memo.to_vec());
            Added::Record { key, outcome, memo }.write_line(&mut lines);
        }
        out.print(&lines)
    };
    // A scan goes by key, so the records of one transaction come far apart.
    let (mut scan, mut shared) = (Scan::new(keys::span()), BTreeMap::<_, Vec<_>>::new());
    let (kind, mut pointers) = (ScanKind::Records(Timestamp::ZERO), OldPointers::default());
    while let Some(page) = until_answered(async || {
        client.next_page(&mut scan, through, kind, Via::RouteWithRetries).await
    })
    .await?
    {
        let Scanned::Records(records) = page else { return Err(Error::Unintelligible.into()) };
        if records.iter().any(|(key, record)| user_keys::may_have_written(key, record)) {
            return Err(super::users_keys().into());
        }
        pointers.gather(client, &records).await?;
        for (key, record) in records.into_iter().filter(|(key, it)| Decline::includes(key, it)) {
            if Decline::stands_alone(&key, &record) {
                write(&[(key, record)])?;
            } else {
                shared.entry((record.timestamp, record.attempt)).or_default().push((key, record));
            }
        }
    }
    shared.values().try_for_each(|records| write(records))?;
    Ok(pointers.into_records().try_for_each(|record| write(&[record]))?)
}
