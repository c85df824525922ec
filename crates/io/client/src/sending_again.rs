//! The time after a restore or a recovery in which applications send again what it lost. See [`SentAgain`].

use std::{sync::Arc, time::Duration};

use tally_ledger::{Error, SentAgain, keys};
use tally_types::{DataRequest, History, Key, Position, Response, Timestamp, When};

use crate::{Client, Cluster, Via};

/// Tells whether that time is over, and ends it.
#[derive(Debug)]
pub struct SendingAgain<'a, C>(&'a Client<C>);

impl<'a, C: Cluster> SendingAgain<'a, C> {
    /// In the cluster that `client` leads to.
    pub fn of(client: &'a Client<C>) -> Self {
        Self(client)
    }

    /// Whether the books, which have this `history`, may still lack lost openings. It is false in a format that
    /// cannot store the end.
    pub async fn is_under_way(&self, history: &History, via: Via) -> Result<bool, Error> {
        let end = SentAgain::for_all_of(history);
        // What is over stays so, and a stale read needs no majority of the row's range.
        let stale = || self.read(When::Within(Duration::MAX), Via::RouteBriefly);
        if history.gaps.is_empty() || stale().await == Ok(end) {
            return Ok(false);
        }
        Ok(self.can_be_stored(via).await? && self.read(When::Now, via).await? != end)
    }

    /// Ends it, on an admin's word. Returns false if it was not under way.
    pub async fn finish(&self) -> Result<bool, Error> {
        let history = self.history().await?;
        let is_under_way = self.is_under_way(&history, Via::Route).await?;
        if is_under_way {
            self.store(&history).await?;
        }
        Ok(is_under_way)
    }

    /// Ends it for a restore or a recovery that lost nothing after `intact_through`, if that was the last. It goes on if it
    /// was still under way in the parent, whose `format` is given if it may be older than this cluster's.
    pub async fn skip(&self, intact_through: Timestamp, format: Option<u8>) -> Result<(), Error> {
        let history = self.history().await?;
        if history.gaps.last().is_none_or(|gap| gap.intact_through != intact_through)
            || !self.can_be_stored(Via::Route).await?
        {
            return Ok(());
        }
        if format.is_some_and(|it| it < SentAgain::FORMAT)
            || self.read(When::Now, Via::Route).await? == SentAgain::for_parent_of(&history)
        {
            self.store_unless_fenced(&history).await?;
        }
        Ok(())
    }

    /// Ends it, in a cluster that was upgraded in place, if every gap had ended when the directory last wrote its `format_row`.
    /// Returns false if that cannot be told, since the format is not yet being raised to [`SentAgain::FORMAT`].
    pub async fn skip_earlier_gaps(&self, format_row: Key) -> Result<bool, Error> {
        let history = self.history().await?;
        if history.gaps.is_empty()
            || !history.is_final()
            || self.0.first_contents().await?.is_shut()
        {
            return Ok(true);
        }
        if self.0.format(Via::Route).await?.target < SentAgain::FORMAT {
            return Ok(false);
        }
        let read = DataRequest::Read { key: format_row, when: When::Now };
        let Response::Row { head, .. } = self.0.cluster.call(read.into(), Via::Route).await? else {
            return Err(Error::Unintelligible);
        };
        if history.gaps.iter().all(|gap| gap.resumed < head.written) {
            self.store(&history).await?;
        }
        Ok(true)
    }

    /// Fenced books open no account. Should they ever do so again, it is for an admin to end it.
    async fn store_unless_fenced(&self, history: &History) -> Result<(), Error> {
        match self.store(history).await {
            Err(Error::Fenced(_)) => Ok(()),
            stored => stored,
        }
    }

    async fn history(&self) -> Result<Arc<History>, Error> {
        self.0.history_from(Position::of(keys::sent_again()), Via::Route).await
    }

    async fn can_be_stored(&self, via: Via) -> Result<bool, Error> {
        // A node's own idea of the format is too low until it has heard from the directory.
        Ok(self.0.format(via).await?.active >= SentAgain::FORMAT)
    }

    async fn read(&self, when: When, via: Via) -> Result<SentAgain, Error> {
        SentAgain::from_response(self.0.cluster.call(SentAgain::request(when), via).await?)
    }

    async fn store(&self, history: &History) -> Result<(), Error> {
        match self.0.call(SentAgain::for_all_of(history).storing()).await? {
            Response::Written { refusal: None, .. } => Ok(()),
            _ => Err(Error::Unintelligible),
        }
    }
}
