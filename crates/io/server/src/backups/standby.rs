//! What a standby keeps in the directory's range: where its backups are, and in the end its source's tokens.
//!
//! ```text
//! 00 | z    the place that it follows
//! ```

use futures::future::try_join_all;
use tally_backup::{Source, SourceToken};
use tally_client::{Client, Error, Invalid};
use tally_ledger::actions::Operation;
use tally_types::{DIRECTORY_PREFIX, Key, RestorePurpose, TOKENS_KEY};

use crate::access::{Caller, Holder, Rights, Stored, TokenTable, read_row, token_orders::replace};

impl Stored for Option<Source> {}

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
