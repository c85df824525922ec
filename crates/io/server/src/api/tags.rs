//! The part of the `Ledger` service that finds transfers and holds by their tags.

use tally_client::{Cursor, Invalid, Tag};

use super::{Api, DEFAULT_PAGE, Result, cursors};
use crate::proto::*;

impl Api {
    pub async fn list_tagged_transfers(&self, request: ListTaggedRequest) -> Result<TransferPage> {
        let list = async {
            let (tag, limit, cursor) = request.parse()?;
            Ok(self.reader().tagged_transfers(&tag, limit, cursor).await?)
        };
        let page = self.metrics.observe("list_tagged_transfers", list).await?;
        let transfers = page.items.iter().map(|(it, receipt)| RecordedTransfer::new(it, *receipt));
        Ok(TransferPage {
            transfers: transfers.collect(),
            next: page.next.map(|next| next.to_string()),
            continues: page.next.map(|_| true),
        })
    }

    pub async fn list_tagged_holds(&self, request: ListTaggedRequest) -> Result<HoldPage> {
        let list = async {
            let (tag, limit, cursor) = request.parse()?;
            Ok(self.reader().tagged_holds(&tag, limit, cursor).await?)
        };
        let page = self.metrics.observe("list_tagged_holds", list).await?;
        let holds = page.items.iter().map(|read| RecordedHold::new(&read.value, read.timestamp));
        Ok(HoldPage {
            holds: holds.collect(),
            next: page.next.map(|next| next.to_string()),
            continues: page.next.map(|_| true),
        })
    }
}

impl ListTaggedRequest {
    fn parse(self) -> std::result::Result<(Tag, u32, Option<Cursor>), Invalid> {
        let cursor = cursors::cursor(self.cursor.as_deref(), self.numeric_cursor)?;
        Ok((self.tag.try_into()?, self.limit.unwrap_or(DEFAULT_PAGE), cursor))
    }
}
