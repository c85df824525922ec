//! The part of the `Ledger` service that closes periods.

use tally_client::{PeriodClosing, TransferId};

use super::{Api, Result};
use crate::{access::Caller, proto::*};

impl Api {
    pub async fn close_period(
        &self,
        caller: &Caller,
        request: ClosePeriodRequest,
    ) -> Result<Receipt> {
        let close = async {
            let id = TransferId::new(&request.id)?;
            let through =
                request.through.parse().map_err(|problem| Problem::invalid("through", problem))?;
            Ok(caller
                .acting_through(self.client())
                .close_period(&PeriodClosing { id, through })
                .await?)
        };
        self.metrics.observe("close_period", close).await.map(Receipt::of_change)
    }

    pub async fn get_periods(&self, GetPeriodsRequest {}: GetPeriodsRequest) -> Result<Periods> {
        let read =
            async { Ok((self.client().closed_through().await?, self.client().calendar().await?)) };
        let (read, calendar) = self.metrics.observe("get_periods", read).await?;
        Ok(Periods {
            timestamp: read.timestamp.0,
            closed_through: read.value.map(|day| day.to_string()),
            day_zone: calendar.zone().into(),
        })
    }
}
