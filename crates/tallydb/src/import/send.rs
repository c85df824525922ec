//! Sending one line. It is done only if what the cluster has under its id is what the line says.

use tally_client::{
    AccountId, AccountSpec, AtomicBatch, Client, Cluster, Error, Hold, Invalid, Portion, Reason,
    Receipt, Status, Timestamp, Transfer, TransferKey, Via, When,
};
use tally_ledger::{
    imported::{capped_sweep, restriction},
    metadata_request,
    pointer::is_backfilled,
};
use tally_types::Response;

use super::{
    expiry::{Clock, Expiry},
    line::{Line, Write},
    lives, metadata, sweeps,
};

/// Makes the line's change, unless it has been made. A decline is an error.
pub async fn send(client: &Client, clock: Clock, line: &Line) -> Result<(), Error> {
    let Some(receipt) = write(client, clock, line).await? else { return Ok(()) };
    require_commit(receipt.status)?;
    let Some(hold) = &line.hold else { return Ok(()) };
    match hold.expiry {
        Expiry::Provisional => Ok(()),
        Expiry::Final(at) => lives::settle(client, clock, &hold.key, receipt.timestamp, at).await,
    }
}

async fn write(client: &Client, clock: Clock, line: &Line) -> Result<Option<Receipt>, Error> {
    let hold = || line.hold.as_ref().expect("it is about a hold");
    Ok(Some(match &line.write {
        Write::Transfer(transfer) => pay(client, transfer, line.is_dated).await?,
        Write::Reversal(transfer, original) => {
            let find = || client.find_transfer(transfer.payer(), transfer.id());
            if sweeps::first_on_credit(client, &[(transfer, line.is_sweep)]).await?.is_some()
                && find().await?.is_none()
            {
                return Err(sweeps::refusal().into());
            }
            pay(client, &client.reversal(transfer.clone(), original).await?, line.is_dated).await?
        }
        Write::Hold(transfer, original) => {
            let transfer = reversing(client, transfer, original.as_ref()).await?;
            let wanted = Hold::imported(transfer, hold().life(clock))?;
            let placed = client.hold(&wanted).await?;
            compare(wanted.transfer(), line.is_dated, placed.hold.transfer())?;
            placed.receipt
        }
        Write::Sweep(sweep, original, moved) => {
            let sweep = reversing(client, sweep, original.as_ref()).await?;
            let response = client.cluster().call(capped_sweep(&sweep, *moved), Via::Route).await?;
            let receipt = receipt(&sweep, line.is_dated, response)?;
            if let Some(swept) = receipt.swept.filter(|swept| swept != moved) {
                return Err(Invalid::new("legs", format!("the sweep has moved {swept}")).into());
            }
            receipt
        }
        Write::Batch(lines) => return pay_together(client, lines).await.map(|()| None),
        Write::Decline(decline) => {
            return match client.cluster().call(decline.request(), Via::Route).await? {
                Response::Record(Some(record)) if decline.is_kept_by(&record) => Ok(None),
                _ => Err(in_use("another outcome").into()),
            };
        }
        Write::Pointer(pointer) => {
            // If two declines share the id, this cluster's own backfill may have given it to the other.
            return match client.cluster().call(pointer.request(), Via::Route).await? {
                Response::Record(Some(record)) if is_backfilled(&record.memo) => Ok(None),
                _ => Err(in_use("another outcome").into()),
            };
        }
        Write::Adjustment(id, legs) => lives::adjust(client, clock, hold(), id, legs).await?,
        Write::Capture(capture, portion, options) => {
            let TransferKey { payer, id } = &hold().key;
            let asked = if hold().no_legs { &Portion::Whole } else { portion };
            let receipt =
                client.capture_with(*payer, id, capture.clone(), asked, options.clone()).await?;
            require_commit(receipt.status)?;
            let found = client.find_transfer(*payer, capture.id().unwrap_or(id)).await?;
            let (stored, _) = found.ok_or(Error::Unintelligible)?;
            if hold().no_legs && matches!(portion, Portion::Legs(legs) if legs != stored.legs()) {
                return Err(Invalid::new("legs", "are not what was left of the hold").into());
            }
            let metadata = options.metadata.as_deref().unwrap_or(stored.metadata());
            compare_notes(metadata, (options.effective_at, line.is_dated), &stored)?;
            receipt
        }
        Write::Void => client.void(hold().key.payer, &hold().key.id).await?,
        Write::Opening(account, spec) => return open(client, *account, spec).await.map(|()| None),
        Write::Change(account, id, change, standing) => {
            let amendment = client.amendment(*account, id, change.clone()).await?;
            let amendment =
                amendment.ok_or_else(|| Invalid::new("account", "has not been opened"))?;
            let request =
                standing.map_or_else(|| amendment.request(), |it| restriction(&amendment, it));
            amendment.receipt(client.cluster().call(request, Via::Route).await?)?
        }
        Write::Period(closing) => client.close_period(closing).await?,
        Write::Nothing => return Ok(None),
    }))
}

pub fn require_commit(status: Status) -> Result<(), Invalid> {
    if let Status::Declined { reason: Reason::HoldExpired, .. } = status {
        return Err(lives::too_late());
    }
    status.require_commit()
}

async fn reversing(
    client: &Client,
    transfer: &Transfer,
    original: Option<&TransferKey>,
) -> Result<Transfer, Error> {
    match original {
        Some(original) => client.reversal(transfer.clone(), original).await,
        None => Ok(transfer.clone()),
    }
}

async fn pay_together(client: &Client, lines: &[Line]) -> Result<(), Error> {
    let mut transfers = Vec::new();
    for line in lines {
        transfers.push(match &line.write {
            Write::Transfer(it) => it.clone(),
            Write::Reversal(it, original) => client.reversal(it.clone(), original).await?,
            _ => unreachable!("a batch has only transfers"),
        });
    }
    let batch = AtomicBatch::new(transfers)?;
    for receipt in client.transfer_atomically(&batch).await? {
        if !matches!(receipt.status, Status::Declined { reason: Reason::BatchDeclined, .. }) {
            receipt.status.require_commit()?;
        }
    }
    let all = batch.transfers();
    let requests = (0..all.len()).map(|i| Transfer::find_request(all[i].payer(), all[i].id()));
    for (place, found) in client.cluster().call_all(requests).await.into_iter().enumerate() {
        receipt(&all[place], lines[place].is_dated, found?)?.status.require_commit()?;
    }
    Ok(())
}

/// Sends a transfer by itself.
pub async fn pay(
    client: &Client<impl Cluster>,
    transfer: &Transfer,
    is_dated: bool,
) -> Result<Receipt, Error> {
    let response = client.cluster().call(transfer.request(), Via::Route).await?;
    receipt(transfer, is_dated, response)
}

/// Reads the record under a transfer's id, which must be of that very transfer.
pub fn receipt(transfer: &Transfer, is_dated: bool, response: Response) -> Result<Receipt, Error> {
    let receipt = transfer.receipt(response.clone())?;
    let (stored, _) = Transfer::found(transfer.id(), response)?.ok_or(Error::Unintelligible)?;
    compare(transfer, is_dated, &stored)?;
    Ok(receipt)
}

/// Compares what a retry may differ in, and the cluster therefore does not compare.
fn compare(wanted: &Transfer, is_dated: bool, stored: &Transfer) -> Result<(), Invalid> {
    if wanted.tags() != stored.tags() {
        return Err(in_use("other tags"));
    }
    compare_notes(wanted.metadata(), (wanted.effective_at(), is_dated), stored)
}

fn compare_notes(
    metadata: &str,
    (date, is_dated): (Option<Timestamp>, bool),
    stored: &Transfer,
) -> Result<(), Invalid> {
    if !metadata::is_same(metadata, stored.metadata()) {
        return Err(in_use("other metadata"));
    }
    // The request that the line comes of had no date, and its sender may have repeated it here.
    let is_undated_copy = !is_dated && stored.effective_at().is_none();
    if date != stored.effective_at() && !is_undated_copy {
        return Err(in_use("another date"));
    }
    Ok(())
}

fn in_use(difference: &str) -> Invalid {
    Invalid::new("id", format!("is in use already, with {difference}"))
}

/// An account that is open already keeps its metadata, so it must have had the line's at some time.
async fn open(client: &Client, account: AccountId, spec: &AccountSpec) -> Result<(), Error> {
    let (_, opened) = client.open(spec).await?;
    // A retry with no limit matches any, but a line with none means zero.
    if !opened.created && spec.credit_limit.is_none() {
        client.open(&AccountSpec { credit_limit: Some(0), ..spec.clone() }).await?;
    }
    if opened.created || spec.metadata.is_empty() {
        return Ok(());
    }
    let mut when = When::Now;
    loop {
        let read = client.cluster().call(metadata_request(account, when), Via::Route).await?;
        let Response::Row { head, .. } = read else { return Err(Error::Unintelligible) };
        let Some(row) = head.row else {
            return Err(Invalid::new("account", "is open already, with other metadata").into());
        };
        if metadata::is_same(&spec.metadata, &String::from_utf8_lossy(&row.value)) {
            return Ok(());
        }
        when = When::At(head.written.previous());
    }
}
