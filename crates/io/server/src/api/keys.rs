//! The `Keys` service.

use tally_client::{self as client, Commit, Ending, Tenant, Timestamp, TransactionBuilder, When};
use tally_ledger::Access;

use super::{Api, DEFAULT_PAGE, Result};
use crate::{
    access::{Authorizer, Caller},
    proto::*,
};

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
            if let Some(at) = at {
                client.check_moment("at", at).await?;
            }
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
                Some(at) => {
                    client.check_moment("at", Timestamp(at)).await.map(|()| Timestamp(at))?
                }
                None => client.snapshot(&range).await?,
            };
            let page = client.page(&range, at, request.limit.unwrap_or(DEFAULT_PAGE)).await;
            Ok((at, page.map_err(|error| error.at_timestamp(request.at.is_some()))?))
        };
        let (at, page) = self.metrics.observe("scan_keys", read).await?;
        let items = page.items.into_iter().map(|(key, value)| KeyValue { key, value: Some(value) });
        Ok(ScanKeysResponse {
            timestamp: at.0,
            items: items.collect(),
            scanned: Some(range.before(page.rest.as_ref()).into()),
            rest: page.rest.map(Into::into),
        })
    }

    pub async fn commit_keys(&self, request: CommitRequest) -> Result<CommitResponse> {
        let commit = async {
            let snapshot = request.snapshot.map(Timestamp);
            let (commit, twin) = build_commit(&self.client(), &self.authorizer, request).await?;
            let payer = commit.transfer().map(|transfer| transfer.payer().0);
            let done = |status: &str, at: Timestamp| {
                let (status, timestamp) = (status.into(), at.0);
                Ok(CommitResponse { status, timestamp, reason: None, payer, account: None })
            };
            match self.commit_unless(&commit, twin.as_ref()).await? {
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

    /// Sends a commit, unless its `twin` has taken effect.
    async fn commit_unless(&self, commit: &Commit, twin: Option<&Commit>) -> Result<Ending> {
        let client = self.client();
        let Some(twin) = twin else { return Ok(client.commit(commit).await?) };
        let unconfined = client.clone().confined_to(None);
        // An earlier release's record does not stop a tenant's commit.
        let may_send = |tenant: Tenant| tenant.access(&commit.request()) != Access::Forbidden;
        if self.authorizer.tenant().is_some_and(may_send)
            && let Some(at) = unconfined.committed_at(twin).await?
        {
            return Ok(Ending::Committed(at));
        }
        Ok(match client.commit(commit).await? {
            duplicate @ Ending::Duplicate(_) => {
                let at = unconfined.committed_at(twin).await.or(Err(client::Error::OutcomeUnknown));
                at?.map_or(duplicate, Ending::Committed)
            }
            ending => ending,
        })
    }
}

/// The commit that a request means. A tenant's scans are cut to its prefix, so the same request can mean another
/// commit under the other kind of token: its *twin*.
async fn build_commit(
    client: &client::Client,
    authorizer: &Authorizer,
    request: CommitRequest,
) -> Result<(Commit, Option<Commit>)> {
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
    let (id, scans) = (id.unwrap_or_default(), Vec::from_iter(scans.into_iter().map(Into::into)));
    let cut_for = |tenant: Option<Tenant>| {
        let cut =
            |range: &client::KeyRange| tenant.map_or(Ok(range.clone()), |it| it.clip_keys(range));
        scans.iter().map(cut).collect::<std::result::Result<Vec<_>, _>>()
    };
    let finish = |mut draft: TransactionBuilder, scans: Vec<_>| {
        scans.into_iter().try_for_each(|range| draft.scanned(range))?;
        draft.finish(id.as_bytes())
    };
    let tenant = authorizer.tenant();
    let other = match (tenant, &draft.transfer) {
        (Some(_), _) => None,
        (None, Some(transfer)) if writes.is_empty() && !scans.is_empty() => {
            authorizer.tenants().into_iter().find(|it| it.has(transfer.payer()))
        }
        (None, _) => Tenant::of_keys(writes.iter().map(|write| &write.key[..])),
    };
    let (own, twins) = (cut_for(tenant)?, cut_for(other)?);
    let twin = if twins == own { None } else { finish(draft.clone(), twins).ok().flatten() };
    let empty = || Problem::invalid("writes", "must not be empty: reads need no commit");
    Ok((finish(draft, own)?.ok_or_else(empty)?, twin))
}
