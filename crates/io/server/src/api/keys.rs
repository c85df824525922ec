//! The `Keys` service.

use tally_client::{self as client, Commit, Denial, Ending, Timestamp, TransactionBuilder, When};

use super::{Api, DEFAULT_PAGE, Result};
use crate::{access::Caller, proto::*};

/// The most keys in one `Get`, whose answer then has less than 17 MiB. Each stage of a read has room for that.
const MAX_GET: usize = 256;

impl Api {
    pub async fn get_keys(
        &self,
        GetKeysRequest { keys, at }: GetKeysRequest,
    ) -> Result<GetKeysResponse> {
        let read = async {
            if keys.len() > MAX_GET {
                return Err(Problem::too_large(format!("`keys` has at most {MAX_GET} items")));
            }
            let (client, at) = (self.reads.meter(self.client(), keys.len()), at.map(Timestamp));
            Ok(client.get_many(&keys, at.map_or(When::Now, When::At)).await?)
        };
        let read = self.metrics.observe("get_keys", read).await?;
        let items = keys.into_iter().zip(read.value).map(|(key, value)| KeyValue { key, value });
        Ok(GetKeysResponse { timestamp: read.timestamp.0, items: items.collect() })
    }

    pub async fn scan_keys(
        &self,
        caller: &Caller,
        request: ScanKeysRequest,
    ) -> Result<ScanKeysResponse> {
        let (client, range) = (self.reader(), request.range.unwrap_or_default().into());
        let read = async {
            let _slot = self.admit_scans(caller, 1)?;
            let at = match request.at {
                Some(at) => Timestamp(at),
                None => client.snapshot(&range).await?,
            };
            let page = client.page(&range, at, request.limit.unwrap_or(DEFAULT_PAGE)).await;
            let page = page.map_err(|error| error.at_timestamp(request.at.is_some()))?;
            Ok((at, client.visible_part(range.before(page.rest.as_ref()))?, page))
        };
        let (at, scanned, page) = self.metrics.observe("scan_keys", read).await?;
        let items = page.items.into_iter().map(|(key, value)| KeyValue { key, value: Some(value) });
        Ok(ScanKeysResponse {
            timestamp: at.0,
            items: items.collect(),
            scanned: Some(scanned.into()),
            rest: page.rest.map(Into::into),
        })
    }

    pub async fn commit_keys(&self, request: CommitRequest) -> Result<CommitResponse> {
        let commit = async {
            let snapshot = request.snapshot.map(Timestamp);
            let commit = build_commit(&self.client(), request).await?;
            let payer = commit.transfer().map(|transfer| transfer.payer().0);
            let done = |status: &str, at: Timestamp| {
                let (status, timestamp) = (status.into(), at.0);
                Ok(CommitResponse { status, timestamp, reason: None, payer, account: None })
            };
            match self.client().commit(&commit).await? {
                Ending::Committed(at) => done("committed", at),
                Ending::Duplicate(at) => done("duplicate", at),
                Ending::Declined(declined) => {
                    let Receipt { status, timestamp, reason, payer, account, .. } =
                        Receipt::new("committed", declined);
                    Ok(CommitResponse { status, timestamp, reason, payer, account })
                }
                // Reads from before a gap's end always conflict. Only now is it sure that this is no retry.
                Ending::Conflict => match snapshot {
                    Some(at)
                        if let Err(doubt @ client::Error::HistoryChanged(_)) =
                            self.client().check_moment("snapshot", at).await =>
                    {
                        Err(doubt.into())
                    }
                    _ => Err(Problem::conflict()),
                },
            }
        };
        self.metrics.observe("commit_keys", commit).await
    }
}

/// The commit that a request means. It is never cut to fit the token, or one request would be two transactions.
async fn build_commit(client: &client::Client, request: CommitRequest) -> Result<Commit> {
    let CommitRequest { id, snapshot, reads, scans, writes, transfer } = request;
    if id.is_some() && transfer.is_some() {
        return Err(Problem::invalid("id", "cannot go with a transfer, which has its own"));
    }
    let mut draft = TransactionBuilder::default();
    draft.snapshot = snapshot.map(Timestamp);
    if let Some(transfer) = transfer {
        draft.transfer = Some(transfer.resolve(client).await?);
    }
    reads.iter().try_for_each(|key| draft.read(key))?;
    writes.iter().try_for_each(|write| draft.write(&write.key, write.value.as_deref()))?;
    for range in scans {
        let range: client::KeyRange = range.into();
        if client.visible_part(range.clone())?.span()? != range.span()? {
            let detail = "`scans` goes beyond the tenant's keys. List the `scanned` of each Scan";
            return Err(Problem::because(client::Error::Denied(Denial::Forbidden), detail));
        }
        draft.scanned(range)?;
    }
    let commit = draft.finish(id.unwrap_or_default().as_bytes())?;
    commit.ok_or_else(|| Problem::invalid("writes", "must not be empty: reads need no commit"))
}
