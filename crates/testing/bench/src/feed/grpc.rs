//! The change feed's gRPC stream, as any language would follow it.

use std::time::Duration;

use anyhow::{Context, bail};
use tally_checker::Change;
use tally_client::{
    self as client, AccountId, Client, Credentials, Hold, NewAccount, Timestamp, Transfer,
    TransferId,
    feed::{Event, Kind},
    grpc, with_retries,
};
use tally_server::proto::{self, ChangePage, FollowRequest, changes_client::ChangesClient};
use tally_workload::recorder as record;
use tokio::time::{sleep, timeout};
use tonic::{Code, Status, Streaming};

use super::Page;

/// A node that has sent no page for this long may be paused or cut off, so another is tried.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
const RECONNECT_PAUSE: Duration = Duration::from_millis(50);

pub struct Follower {
    /// The first is that of the node in use.
    addresses: Vec<String>,
    credentials: Option<Credentials>,
    /// Where the next stream begins.
    request: FollowRequest,
    stream: Option<Streaming<ChangePage>>,
    /// Doubles while no node answers in time, since a page from far back can take longer.
    timeout: Duration,
}

impl Follower {
    pub async fn new(client: &Client, after: Timestamp) -> anyhow::Result<Self> {
        let nodes = with_retries(|| client.nodes()).await.context("cannot list the nodes")?;
        let addresses = nodes.into_iter().map(|node| node.member.grpc).collect();
        let credentials = client.credentials().cloned();
        let request = FollowRequest { since: Some(after.0), ..Default::default() };
        Ok(Self { addresses, credentials, request, stream: None, timeout: SILENCE_TIMEOUT })
    }

    pub async fn next(&mut self) -> anyhow::Result<Page> {
        loop {
            match timeout(self.timeout, self.receive()).await {
                Ok(Ok(page)) => {
                    self.request =
                        FollowRequest { cursor: Some(page.cursor), ..Default::default() };
                    self.timeout = SILENCE_TIMEOUT;
                    let changes = page.changes.into_iter().map(translate);
                    return Ok((changes.collect::<anyhow::Result<_>>()?, Timestamp(page.through)));
                }
                Ok(Err(status))
                    if matches!(
                        status.code(),
                        Code::InvalidArgument | Code::FailedPrecondition
                    ) =>
                {
                    bail!(status)
                }
                Ok(Err(_)) => sleep(RECONNECT_PAUSE).await,
                Err(_) => self.timeout *= 2,
            }
            self.stream = None;
            self.addresses.rotate_left(1);
        }
    }

    async fn receive(&mut self) -> Result<ChangePage, Status> {
        let stream = match &mut self.stream {
            Some(stream) => stream,
            None => {
                let channel = grpc::channel(&self.addresses[0], self.credentials.as_ref()).await;
                let mut node = ChangesClient::new(channel.map_err(Status::from_error)?);
                self.stream.insert(node.follow(self.request.clone()).await?.into_inner())
            }
        };
        stream.message().await?.ok_or_else(|| Status::unavailable("the stream ended"))
    }
}

fn translate(mut change: proto::Change) -> anyhow::Result<(u64, Change)> {
    if change.kind == "transfer" && change.hold.is_some() {
        return Ok((change.timestamp, translate_capture(change)?));
    }
    let (timestamp, limits) = (Timestamp(change.timestamp), change.take_limits());
    let id = change.id.unwrap_or_default();
    let Some(account) = change.account.map(AccountId) else {
        let sent = proto::Transfer { id, legs: change.legs, ..Default::default() };
        let transfer = Transfer::try_from(sent)?;
        anyhow::ensure!(change.payer == Some(transfer.payer().0), "a change has the wrong payer");
        // A void does not say how long its hold would have lasted.
        let lasts =
            change.expires_at.map_or(Duration::from_secs(1), |at| Timestamp(at) - timestamp);
        let kind = match change.kind.as_str() {
            "transfer" => Kind::Transfer(transfer),
            "hold" => Kind::Hold(Hold::new(transfer, lasts)?),
            "void" => Kind::Void(Hold::new(transfer, lasts)?),
            other => bail!("a change with a payer is of the kind {other}"),
        };
        return Ok(record::change(&Event { timestamp, kind }));
    };
    let amendment = match change.kind.as_str() {
        "account_opened" => {
            let currency = change.currency.unwrap_or_default().parse()?;
            let allow_negative = change.allow_negative.context("an opening lacks its terms")?;
            let kind = Kind::Opening(NewAccount { id: account, currency, allow_negative }.into());
            return Ok(record::change(&Event { timestamp, kind }));
        }
        "account_frozen" => client::Change::Freeze,
        "account_unfrozen" => client::Change::Unfreeze,
        "account_closed" => client::Change::Close,
        "credit_limit_set" => client::Change::CreditLimit(change.credit_limit.context("no limit")?),
        "limits_set" => client::Change::Limits(limits),
        "metadata_set" => client::Change::Metadata(change.metadata.unwrap_or_default()),
        other => bail!("a change with an account is of the kind {other}"),
    };
    Ok((timestamp.0, record::amendment(account, &TransferId::new(&id)?, &amendment)))
}

/// A capture belongs to its hold's payer, who need not be among its legs. It may have no legs at all.
fn translate_capture(change: proto::Change) -> anyhow::Result<Change> {
    let payer = AccountId(change.payer.context("a capture has no payer")?);
    let name = change.id.unwrap_or_default();
    let (id, hold) = (TransferId::new(&name)?, TransferId::new(&change.hold.unwrap_or_default())?);
    if change.legs.is_empty() {
        return Ok(record::paid((payer, &id), &[], Some(&hold)));
    }
    let sent = proto::Transfer { id: name, legs: change.legs, ..Default::default() };
    Ok(record::paid((payer, &id), Transfer::try_from(sent)?.legs(), Some(&hold)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_capture_is_read_even_if_it_takes_nothing_from_its_payer() {
        let leg = |account, amount| proto::Leg { account, amount, ..Default::default() };
        for sent in [vec![], vec![leg(2, -5), leg(3, 5)]] {
            let change = proto::Change {
                kind: "transfer".into(),
                id: Some("rest".into()),
                hold: Some("held".into()),
                payer: Some(1),
                legs: sent.clone(),
                ..Default::default()
            };
            let (_, Change::Act { id, legs, .. }) = translate(change).unwrap() else { panic!() };
            assert_eq!((id.payer, legs.len()), (1, sent.len()));
        }
    }
}
