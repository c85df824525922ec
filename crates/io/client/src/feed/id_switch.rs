//! Finds the [id switch](tally_ledger::id_switch), and has a node make it.

use std::{sync::Arc, time::Duration};

use tally_ledger::{
    Error,
    id_switch::{self, FORMAT, Finding},
};
use tally_types::{Denial, Fenced, NodeFormat, Timestamp, When};
use tokio::time::sleep;

use crate::{Client, Cluster, GatePass, Session, Via};

const POLL: Duration = Duration::from_millis(50);
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// The switch of the books that a client leads to.
#[derive(Debug)]
pub struct IdSwitch<C = Session> {
    client: Client<C>,
    known: Finding,
}

impl<C: Cluster> IdSwitch<C> {
    /// It asks nothing yet.
    pub fn of(client: Client<C>) -> Self {
        Self { client, known: Finding::NotBy(Timestamp::ZERO) }
    }

    /// Its moment. `None` says that it came after an `event` that the feed has given, if at all.
    pub async fn moment(&mut self, event: Timestamp) -> Result<Option<Timestamp>, Error> {
        loop {
            self.known = match self.known {
                Finding::Made(moment) => return Ok(Some(moment)),
                Finding::NotBy(moment) if event <= moment => return Ok(None),
                Finding::NotBy(_) => match self.read(When::Now, Via::Route).await {
                    // A node of format 13 refuses the key. Neither its word nor the directory's is sure to be current.
                    Err(Error::Invalid(_) | Error::Denied(Denial::Forbidden)) => {
                        if self.is_allowed().await? {
                            return Err(Error::Unavailable);
                        }
                        Finding::NotBy(event)
                    }
                    found => found?,
                },
            };
        }
    }

    /// Returns once it has been made, or the books are found blank.
    pub async fn wait(&self) {
        while !self.client.history().await.is_ok_and(|it| it.is_blank)
            && !matches!(self.read(When::Now, Via::Route).await, Ok(Finding::Made(_)))
        {
            sleep(POLL).await;
        }
    }

    /// Makes it, unless the format is too old, and returns whether it is made. The books must not be blank, since only
    /// those can be restored into.
    pub(crate) async fn make(&self) -> Result<bool, Error> {
        // What is made stays so, and a stale read needs no majority of the row's range.
        if let Ok(Finding::Made(_)) =
            self.read(When::Within(Duration::MAX), Via::RouteBriefly).await
        {
            return Ok(true);
        }
        if !self.is_allowed().await? {
            return Ok(false);
        }
        self.client.call(id_switch::making()).await.map(|_| true)
    }

    async fn is_allowed(&self) -> Result<bool, Error> {
        Ok(self.client.format(Via::Route).await?.active >= FORMAT)
    }

    async fn read(&self, when: When, via: Via) -> Result<Finding, Error> {
        Finding::from_response(self.client.cluster.call(Finding::request(when), via).await?)
    }
}

impl IdSwitch {
    /// Makes it as soon as the books have something, and the node's `format` allows. Every node runs this, with its gateway.
    pub async fn run(self, format: Arc<NodeFormat>) {
        let backfill = self.client.backfill().expect("a gateway has gates").clone();
        backfill.wait_for_books().await;
        let switch = Self::of(self.client.with_pass(GatePass::Node));
        loop {
            match switch.make().await {
                Ok(true) | Err(Error::Fenced(Fenced { sealed_at: Some(_) })) => return,
                Ok(false) if !format.allows(FORMAT) => {
                    while !format.allows(FORMAT) {
                        sleep(POLL).await;
                    }
                }
                Ok(false) | Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
    }
}
