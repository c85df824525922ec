//! Reading, taking, saving and removing [named cursors](tally_ledger::named_cursor).

use std::time::Duration;

use tally_ledger::{
    Cursor, Error, MAX_PAGE,
    named_cursor::{self, CursorName, SavedCursor},
};
use tally_types::{
    DataRequest, Head, Refusal, Response, Scan, ScanKind, Scanned, Timestamp, When,
    testhooks::reached,
};

use crate::{Client, Cluster, Via};

/// An owner that has nothing to save learns of a takeover from a read that may be this stale.
const MAX_STALENESS: Duration = Duration::from_secs(1);

/// A name, and what its row has.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NamedCursor {
    /// The name.
    pub name: CursorName,
    /// Its value.
    pub saved: SavedCursor,
    /// When that was written. To an owner that lost the answer to its write, it may be a little later.
    pub written: Timestamp,
}

/// How an owner has lost its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lost {
    /// Another process has it.
    TakenOver,
    /// It no longer exists.
    Removed,
}

impl<C: Cluster> Client<C> {
    /// The cursor that is saved under `name`, if any.
    pub async fn named_cursor(&self, name: &CursorName) -> Result<Option<NamedCursor>, Error> {
        NamedCursor::of_head(name.clone(), &read(self, name, When::Now).await?)
    }

    /// All names, in order, with those of tenants last. A tenant gets its own.
    pub async fn named_cursors(&self) -> Result<Vec<NamedCursor>, Error> {
        let (now, mut all) = (self.clock_for_notes().await?.latest, Vec::new());
        for mut scan in named_cursor::spans().map(Scan::new) {
            let (kind, via) = (ScanKind::Rows(MAX_PAGE), Via::Route);
            while let Some(page) = self
                .next_page(&mut scan, now, kind, via)
                .await
                .map_err(Error::at_picked_timestamp)?
            {
                let Scanned::Rows(rows) = page else { return Err(Error::Unintelligible) };
                for (key, head) in rows {
                    let name = CursorName::of_key(&key).ok_or(Error::Unintelligible)?;
                    all.extend(NamedCursor::of_head(name, &head)?);
                }
            }
        }
        Ok(all)
    }

    /// Gives `name` to the owner of `new`, if it still has the value `old`. After an error, call it again unchanged.
    pub async fn take_cursor(
        &self,
        name: &CursorName,
        old: Option<&SavedCursor>,
        new: &SavedCursor,
    ) -> Result<Option<NamedCursor>, Error> {
        let found = swap(self, name, old, Some(new)).await?;
        Ok(found.filter(|it| it.saved.owner == new.owner))
    }

    /// Advances a name that has been [taken](Self::take_cursor), unless it has been lost since. After an error, the
    /// next call may have a later cursor.
    pub async fn save_cursor(
        &self,
        own: &mut NamedCursor,
        cursor: Cursor,
    ) -> Result<Result<(), Lost>, Error> {
        while own.saved.cursor.moment() < cursor.moment() {
            let new = SavedCursor { cursor, ..own.saved.clone() };
            let found = swap(self, &own.name, Some(&own.saved), Some(&new)).await?;
            match own.still_owned(found) {
                Ok(found) => *own = found,
                Err(lost) => return Ok(Err(lost)),
            }
        }
        Ok(Ok(()))
    }

    /// Finds out, with no write, whether a name has been lost. It may learn that a moment late.
    pub async fn check_cursor(&self, own: &NamedCursor) -> Result<Result<(), Lost>, Error> {
        let head = read(self, &own.name, When::Within(MAX_STALENESS)).await?;
        if head.written <= own.written {
            return Ok(Ok(()));
        }
        Ok(own.still_owned(NamedCursor::of_head(own.name.clone(), &head)?).map(drop))
    }

    /// Removes a name, and returns what it had. Its owner stops once it notices.
    pub async fn remove_cursor(&self, name: &CursorName) -> Result<Option<NamedCursor>, Error> {
        let Some(mut old) = self.named_cursor(name).await? else { return Ok(None) };
        while let Some(found) = swap(self, name, Some(&old.saved), None).await? {
            old = found;
        }
        Ok(Some(old))
    }
}

impl NamedCursor {
    fn of_head(name: CursorName, head: &Head) -> Result<Option<Self>, Error> {
        let Some(row) = &head.row else { return Ok(None) };
        Ok(Some(Self { name, saved: SavedCursor::from_value(&row.value)?, written: head.written }))
    }

    fn still_owned(&self, found: Option<Self>) -> Result<Self, Lost> {
        let found = found.ok_or(Lost::Removed)?;
        if found.saved.owner == self.saved.owner { Ok(found) } else { Err(Lost::TakenOver) }
    }
}

async fn read<C: Cluster>(
    client: &Client<C>,
    name: &CursorName,
    when: When,
) -> Result<Head, Error> {
    match client.call(DataRequest::Read { key: name.key(), when }).await? {
        Response::Row { head, .. } => Ok(head),
        _ => Err(Error::Unintelligible),
    }
}

/// Tries a compare-and-swap, and returns what the row has afterwards, whether it succeeded or not.
async fn swap<C: Cluster>(
    client: &Client<C>,
    name: &CursorName,
    old: Option<&SavedCursor>,
    new: Option<&SavedCursor>,
) -> Result<Option<NamedCursor>, Error> {
    let write = DataRequest::Write(name.swap(old, new).into());
    let Response::Written { timestamp: written, refusal } = client.call(write).await? else {
        return Err(Error::Unintelligible);
    };
    let saved = match refusal {
        None => new.cloned(),
        Some(Refusal::Absent) => None,
        Some(Refusal::Mismatch { value, .. }) => {
            reached("a named cursor had changed");
            Some(SavedCursor::from_value(&value)?)
        }
        Some(_) => return Err(Error::Unintelligible),
    };
    Ok(saved.map(|saved| NamedCursor { name: name.clone(), saved, written }))
}
