//! Finding the ledger's [`Calendar`], and placing writes' dates in it.

use std::{borrow::Cow, sync::Arc};

use tally_ledger::{Calendar, Error, Transfer};

use crate::{Client, Cluster};

impl<C: Cluster> Client<C> {
    /// The calendar by which the books count their days. Once they have one for good, the cluster is not asked again.
    pub async fn calendar(&self) -> Result<Arc<Calendar>, Error> {
        Ok(stored(self).await?.unwrap_or_default())
    }

    /// Gives the books this `calendar` unless they have one, and returns the one that they now have for good. Only an import
    /// may give them another than the default.
    pub async fn adopt_calendar(&self, calendar: &Calendar) -> Result<Arc<Calendar>, Error> {
        if let Some(stored) = stored(self).await? {
            return Ok(stored);
        }
        // Whatever has become of this write, the caller's own has not been sent.
        let unsent = |error: Error| if error.is_in_doubt() { Error::Unavailable } else { error };
        let response = self.call(calendar.adoption()).await.map_err(unsent)?;
        Ok(remember(self, calendar.clone().adopted(response)?))
    }

    /// The calendar that a write with a date must go by. It can never become another.
    pub async fn settled_calendar(&self) -> Result<Arc<Calendar>, Error> {
        match self.known_calendar() {
            Some(known) => Ok(known.clone()),
            None => Box::pin(self.adopt_calendar(&Calendar::default())).await,
        }
    }

    /// The same, if that is known without asking.
    pub fn known_calendar(&self) -> Option<&Arc<Calendar>> {
        self.cluster.final_calendar()?.get()
    }
}

/// That calendar, if any of these transfers has a date.
pub(crate) async fn calendar_for<C: Cluster>(
    client: &Client<C>,
    transfers: &[Transfer],
) -> Result<Option<Arc<Calendar>>, Error> {
    if transfers.iter().all(|transfer| transfer.date().is_none()) {
        return Ok(None);
    }
    client.settled_calendar().await.map(Some)
}

/// The transfer as it must be sent, given what [`calendar_for`] has said.
pub(crate) fn placed<'a>(
    transfer: &'a Transfer,
    calendar: Option<&Arc<Calendar>>,
) -> Result<Cow<'a, Transfer>, Error> {
    Ok(calendar.map_or(Ok(Cow::Borrowed(transfer)), |calendar| transfer.placed_in(calendar))?)
}

async fn stored(client: &Client<impl Cluster>) -> Result<Option<Arc<Calendar>>, Error> {
    if let Some(known) = client.known_calendar() {
        return Ok(Some(known.clone()));
    }
    let found = Calendar::from_response(client.call(Calendar::request()).await?)?;
    Ok(found.map(|calendar| remember(client, calendar)))
}

fn remember(client: &Client<impl Cluster>, calendar: Calendar) -> Arc<Calendar> {
    let calendar = Arc::new(calendar);
    if let Some(cache) = client.cluster.final_calendar() {
        cache.get_or_init(|| calendar.clone());
    }
    calendar
}
