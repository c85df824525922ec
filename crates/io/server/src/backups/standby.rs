//! What a standby keeps in the directory's range: where its backups are, whose they are, and in the end its source's tokens.
//!
//! ```text
//! 00 | z        the place that it follows
//! 00 | z | o    the origin of its books, from each moment at which that changed
//! ```

use futures::future::try_join_all;
use tally_backup::{Origin, Origins, Source, SourceToken};
use tally_client::{Client, Error, Invalid};
use tally_ledger::actions::Operation;
use tally_types::{DIRECTORY_PREFIX, Key, RestorePurpose, TOKENS_KEY, Timestamp};

use crate::access::{Caller, Holder, Rights, Stored, TokenTable, read_row, token_orders::replace};

/// A standby can open only at the last moment that it has loaded, so older origins are of no use.
const MAX_ORIGINS: usize = 8;

impl Stored for Option<Source> {}
impl Stored for Origins {}

/// Notes where the backups are, if it is told, and returns what the cluster then knows.
pub async fn source(gateway: &Client, told: Option<Source>) -> Result<Option<Source>, Error> {
    let key = Key::new(&[DIRECTORY_PREFIX, b'z']);
    loop {
        let known = read_row(gateway, key.clone()).await?;
        if told.is_none() || told == known {
            return Ok(known);
        }
        if replace(gateway, key.clone(), &known, &told).await? {
            return Ok(told);
        }
    }
}

/// Notes the origin of the books from a moment on, if it is told, and returns what the cluster then knows of that moment.
pub async fn origin(
    gateway: &Client,
    at: Timestamp,
    told: Option<Origin>,
) -> Result<Option<Origin>, Error> {
    let key = Key::new(&[DIRECTORY_PREFIX, b'z', b'o']);
    loop {
        let old: Origins = read_row(gateway, key.clone()).await?;
        let known = old.iter().rfind(|(since, _)| *since <= at).map(|(_, origin)| origin);
        let Some(origin) = told.clone().filter(|it| Some(it) != known) else {
            return Ok(known.cloned());
        };
        let mut new = old.clone();
        new.retain(|(since, _)| *since != at);
        new.drain(..new.len().saturating_sub(MAX_ORIGINS - 1));
        new.insert(new.partition_point(|(since, _)| *since < at), (at, origin));
        if replace(gateway, key.clone(), &old, &new).await? {
            return Ok(told);
        }
    }
}

/// Adds the tokens in the source's `row` to the cluster's own, if it is a standby that is about to open. Otherwise it
/// changes nothing. Either way it says which of them work here.
///
/// Admins' tokens are left out, or whoever can write a backup could make itself an admin of the standby.
pub async fn take_over(
    gateway: &Client,
    caller: &Caller,
    row: &[u8],
    is_secure: bool,
) -> Result<Vec<SourceToken>, Error> {
    let theirs = TokenTable::decode(row).or(Err(Invalid::new("tokens", "are malformed")))?;
    loop {
        // The table is read first, so that a late call brings back no token that was revoked after the opening.
        let old = TokenTable::read(gateway).await?;
        let stage = gateway.first_contents().await?.stage();
        let is_due =
            stage.is_some_and(|it| it.purpose == RestorePurpose::Promoting && it.is_whole());
        let (mut new, mut entries, mut tokens) = (old.clone(), Vec::new(), Vec::new());
        for holder in theirs.holders() {
            let Holder { name, rights } = &holder;
            let left_out = match new.rights_of(name) {
                _ if new.has_token_of(&theirs, name) => None,
                _ if *rights == Rights::Admin => Some("it is an admin's".into()),
                _ if !is_secure => Some("this cluster has no `certs`".into()),
                Some(_) => Some("this cluster has another of that name".into()),
                None if !is_due => Some("this cluster no longer has it".into()),
                None => new.take_from(&theirs, &holder).err().map(|why| why.to_string()),
            };
            let (name, role) = (name.to_string(), rights.role().to_string());
            if left_out.is_none() && old.rights_of(&name).is_none() {
                let terms = format!("{role} by a promotion");
                entries.push(Operation::create_token(name.clone(), &terms, rights.tenant()));
            }
            let accounts = rights.tenant().map(|tenant| tenant.to_string());
            tokens.push(SourceToken { name, role, accounts, left_out });
        }
        try_join_all(entries.into_iter().map(|entry| caller.announce(entry, gateway))).await?;
        if new == old || replace(gateway, Key::new(TOKENS_KEY), &old, &new).await? {
            return Ok(tokens);
        }
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn specimens() {
        tally_specimens::newly_stored::<Option<super::Source>>("standby-source");
    }
}
