//! The row that lists the cluster's tokens.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use tally_client::{Client, Cluster, Difference, Error, Invalid, Via, When};
use tally_security::{Role, TokenHash};
use tally_types::{Action, DataRequest, Expect, Key, Map, Op, Response, TOKENS_KEY, Value, wire};

/// Every node reads the whole row every second, so it must stay small.
const MAX_TOKENS: usize = 256;
/// The name that logs give the token in a node's configuration.
const ROOT: &str = "root";

/// Whose a token is.
#[derive(Clone, Debug, PartialEq)]
pub struct Holder {
    pub name: Arc<str>,
    pub role: Role,
}

impl Holder {
    pub(super) fn root() -> Self {
        Self { name: ROOT.into(), role: Role::Admin }
    }

    pub fn new(name: &str, role: Role) -> Result<Self, Invalid> {
        let plain =
            name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.@".contains(&byte));
        if !plain || !(1..=64).contains(&name.len()) || name == ROOT {
            return Err(Invalid::new(
                "name",
                "must be 1 to 64 letters, digits or -_.@, and not `root`",
            ));
        }
        Ok(Self { name: name.into(), role })
    }
}

/// The tokens that have been made and not revoked.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TokenTable {
    /// Keeps each value of the row distinct, so that a late compare-and-swap cannot bring a token
    /// back (the ABA problem).
    revision: u64,
    tokens: BTreeMap<Arc<str>, (Role, TokenHash)>,
}

impl TokenTable {
    /// Reads the table, with every change that has been acknowledged.
    pub async fn read(client: &Client) -> Result<Self, Error> {
        let read = DataRequest::Read { key: Key::new(TOKENS_KEY), when: When::Now }.into();
        let Response::Row { head, .. } = client.cluster().call(read, Via::Route).await? else {
            return Err(Error::Unintelligible);
        };
        let decode = |value: &Value| wire::decode(value).map_err(|_| Error::Unintelligible);
        head.row.map_or(Ok(Self::default()), |row| decode(&row.value))
    }

    /// In order of name.
    pub fn holders(&self) -> impl Iterator<Item = Holder> {
        self.tokens.iter().map(|(name, &(role, _))| Holder { name: name.clone(), role })
    }

    pub(super) fn by_hash(&self) -> Map<TokenHash, Holder> {
        self.tokens.values().map(|(_, hash)| *hash).zip(self.holders()).collect()
    }

    pub async fn add(client: &Client, holder: &Holder, hash: TokenHash) -> Result<(), Error> {
        let (name, entry) = (&holder.name, (holder.role, hash));
        let add = |table: &mut Self| match table.tokens.insert(name.clone(), entry) {
            Some(old) if old != entry => Err(Error::IdConflict(Difference::Other)),
            None if table.tokens.len() > MAX_TOKENS => {
                Err(Invalid::new("name", format!("there are {MAX_TOKENS} tokens already")).into())
            }
            _ => Ok(()),
        };
        Self::change(client, add).await
    }

    /// Returns whose token it was, if there was one.
    pub async fn remove(client: &Client, name: &str) -> Result<Option<Holder>, Error> {
        let mut removed = None;
        let remove = |table: &mut Self| {
            let entry = table.tokens.remove_entry(name);
            removed = entry.map(|(name, (role, _))| Holder { name, role }).or(removed.take());
            Ok(())
        };
        Self::change(client, remove).await.map(|()| removed)
    }

    /// Applies `edit` in a compare-and-swap loop, until a swap succeeds, `edit` finds nothing to
    /// do, or the client's deadline comes.
    async fn change(
        client: &Client,
        mut edit: impl FnMut(&mut Self) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let mut old = Self::read(client).await?;
        let mut swap = old.edited(&mut edit)?;
        let mut in_doubt = false;
        while let Some(new) = swap {
            // A swap that was refused may have lost to an earlier copy of itself.
            let doubt = |error| if in_doubt { Error::OutcomeUnknown } else { error };
            if old.compare_and_swap(client, &new).await.map_err(doubt)? {
                break;
            }
            in_doubt = true;
            old = Self::read(client).await.map_err(|_| Error::OutcomeUnknown)?;
            swap = old.edited(&mut edit)?;
        }
        Ok(())
    }

    /// The next revision, unless `edit` changes nothing.
    fn edited(
        &self,
        edit: impl FnOnce(&mut Self) -> Result<(), Error>,
    ) -> Result<Option<Self>, Error> {
        let mut new = Self { revision: self.revision + 1, ..self.clone() };
        edit(&mut new)?;
        Ok((new.tokens != self.tokens).then_some(new))
    }

    async fn compare_and_swap(&self, client: &Client, new: &Self) -> Result<bool, Error> {
        let encode = |table: &Self| Value::new(&wire::encode(table));
        let expect = if self.revision == 0 { Expect::Absent } else { Expect::Value(encode(self)) };
        let action = Action::Put { value: encode(new), minimum: 0 };
        let write =
            DataRequest::Write(Box::new(Op { key: Key::new(TOKENS_KEY), expect, action })).into();
        match client.cluster().call(write, Via::Route).await? {
            Response::Written { refusal, .. } => Ok(refusal.is_none()),
            _ => Err(Error::Unintelligible),
        }
    }
}
