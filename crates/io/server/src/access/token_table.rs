//! The row that lists the cluster's tokens.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tally_client::{Client, Cluster, Error, Invalid, Via, When};
use tally_security::TokenHash;
use tally_types::{DataRequest, Key, Map, Response, TOKENS_KEY, Value, wire};

use super::Rights;

/// Every node reads the whole row every second, so it must stay small.
const MAX_TOKENS: usize = 256;
/// The name that logs give the token in a node's configuration.
const ROOT: &str = "root";

/// Whose a token is.
#[derive(Clone, Debug, PartialEq)]
pub struct Holder {
    pub name: Arc<str>,
    pub rights: Rights,
}

impl Holder {
    pub(super) fn root() -> Self {
        Self { name: ROOT.into(), rights: Rights::Admin }
    }

    pub fn is_valid_name(name: &str) -> bool {
        let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.@".contains(&byte);
        name.bytes().all(is_plain) && (1..=64).contains(&name.len()) && name != ROOT
    }

    pub fn new(name: &str, rights: Rights) -> Result<Self, Invalid> {
        if !Self::is_valid_name(name) {
            return Err(Invalid::new(
                "name",
                "must be 1 to 64 letters, digits or -_.@, and not `root`",
            ));
        }
        Ok(Self { name: name.into(), rights })
    }
}

/// The tokens that have been made and not revoked.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TokenTable {
    /// Keeps each value of the row distinct, so that a late compare-and-swap cannot bring a token
    /// back (the ABA problem).
    revision: u64,
    tokens: BTreeMap<Arc<str>, (Rights, TokenHash)>,
}

impl TokenTable {
    /// Reads the table, with every change that has been acknowledged.
    pub async fn read(client: &Client<impl Cluster>) -> Result<Self, Error> {
        read_row(client, Key::new(TOKENS_KEY)).await
    }

    /// In order of name.
    pub fn holders(&self) -> impl Iterator<Item = Holder> {
        self.tokens.iter().map(|(name, &(rights, _))| Holder { name: name.clone(), rights })
    }

    pub(super) fn revision(&self) -> u64 {
        self.revision
    }

    pub(super) fn by_hash(&self) -> Map<TokenHash, Holder> {
        self.tokens.values().map(|(_, hash)| *hash).zip(self.holders()).collect()
    }

    pub(super) fn rights_of(&self, name: &str) -> Option<Rights> {
        self.tokens.get(name).map(|(rights, _)| *rights)
    }

    pub(super) fn insert(&mut self, holder: &Holder, hash: TokenHash) -> Result<(), Invalid> {
        if self.tokens.len() >= MAX_TOKENS {
            return Err(Invalid::new("name", format!("there are {MAX_TOKENS} tokens already")));
        }
        self.revision += 1;
        self.tokens.insert(holder.name.clone(), (holder.rights, hash));
        Ok(())
    }

    pub(super) fn remove(&mut self, name: &str) -> Option<Rights> {
        let (rights, _) = self.tokens.remove(name)?;
        self.revision += 1;
        Some(rights)
    }
}

/// Reads a row, with every change that has been acknowledged. One that does not exist has the default value.
pub async fn read_row<T: Default + DeserializeOwned>(
    client: &Client<impl Cluster>,
    key: Key,
) -> Result<T, Error> {
    let read = DataRequest::Read { key, when: When::Now }.into();
    let Response::Row { head, .. } = client.cluster().call(read, Via::Route).await? else {
        return Err(Error::Unintelligible);
    };
    let decode = |value: &Value| wire::decode(value).map_err(|_| Error::Unintelligible);
    head.row.map_or(Ok(T::default()), |row| decode(&row.value))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn specimens() {
        tally_specimens::stored::<TokenTable>("token-table");
    }
}
