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
    pub async fn read(client: &Client<impl Cluster>) -> Result<Self, Error> {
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

    pub async fn add(
        client: &Client<impl Cluster>,
        holder: &Holder,
        hash: TokenHash,
    ) -> Result<(), Error> {
        let (name, entry) = (&holder.name, (holder.role, hash));
        let mut first = None;
        let add = |table: &mut Self| {
            // An earlier copy of the swap may have made this token, and it may be revoked by now.
            let first = first.get_or_insert_with(|| table.clone());
            if table.tokens.get(name) != Some(&entry) && table.hides_a_change_since(first) {
                return Err(Error::OutcomeUnknown);
            }
            match table.tokens.insert(name.clone(), entry) {
                Some(old) if old != entry => Err(Error::IdConflict(Difference::Other)),
                None if table.tokens.len() > MAX_TOKENS => {
                    Err(Invalid::new("name", format!("there are {MAX_TOKENS} tokens already"))
                        .into())
                }
                _ => Ok(()),
            }
        };
        Self::change(client, add).await
    }

    /// Returns whose token it was, if there was one.
    pub async fn remove(
        client: &Client<impl Cluster>,
        name: &str,
    ) -> Result<Option<Holder>, Error> {
        let mut first = None;
        let remove = |table: &mut Self| {
            // A token that has taken the name since the first try is another.
            let found = table.tokens.get(name).copied();
            if *first.get_or_insert(found) == found {
                table.tokens.remove(name);
            }
            Ok(())
        };
        Self::change(client, remove).await?;
        Ok(first.flatten().map(|(role, _)| Holder { name: name.into(), role }))
    }

    /// Whether a token has been both made and revoked since `earlier`. Each revision does one or the other.
    fn hides_a_change_since(&self, earlier: &Self) -> bool {
        let only_in = |one: &Self, other: &Self| {
            one.tokens.iter().filter(|(name, entry)| other.tokens.get(*name) != Some(entry)).count()
        };
        earlier.revision + (only_in(self, earlier) + only_in(earlier, self)) as u64 != self.revision
    }

    /// Applies `edit` in a compare-and-swap loop, until a swap succeeds, `edit` finds nothing to
    /// do, or the client's deadline comes.
    async fn change(
        client: &Client<impl Cluster>,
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

    async fn compare_and_swap(
        &self,
        client: &Client<impl Cluster>,
        new: &Self,
    ) -> Result<bool, Error> {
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

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};

    use tally_security::Token;
    use tally_types::{Failure, Head, Refusal, Request, Row, Timestamp};

    use super::*;

    /// Makes the token of this name, or revokes it.
    fn toggle(table: &mut TokenTable, name: &str) {
        table.revision += 1;
        if table.tokens.remove(name).is_none() {
            table.tokens.insert(name.into(), (Role::Admin, Token::generate().hash()));
        }
    }

    /// Refuses the first swap, since others have toggled these names `meanwhile`.
    struct Raced {
        table: RefCell<TokenTable>,
        meanwhile: Cell<&'static [&'static str]>,
        /// An earlier copy of the swap came before them, and its reply was lost.
        was_applied: bool,
    }

    impl Cluster for Raced {
        async fn call(&self, request: Request, _: Via) -> Result<Response, Failure> {
            let (mut table, at) = (self.table.borrow_mut(), Timestamp::ZERO);
            let Request::Data(DataRequest::Write(write)) = request else {
                let row = Row::new(Value::new(&wire::encode(&*table)), 0, 0);
                return Ok(Response::Row { at, head: Head { written: at, row: Some(row) } });
            };
            let Action::Put { value, .. } = write.action else { unreachable!() };
            let others = self.meanwhile.take();
            if others.is_empty() || self.was_applied {
                *table = wire::decode(&value).unwrap();
            }
            others.iter().for_each(|name| toggle(&mut table, name));
            let refusal = (!others.is_empty()).then_some(Refusal::Absent);
            Ok(Response::Written { timestamp: at, refusal })
        }
    }

    /// The table starts with the token "old".
    fn raced(was_applied: bool, meanwhile: &'static [&'static str]) -> Client<Raced> {
        let mut table = TokenTable::default();
        toggle(&mut table, "old");
        Client::over(Raced { table: table.into(), meanwhile: meanwhile.into(), was_applied })
    }

    async fn add_new(client: &Client<Raced>) -> Result<(), Error> {
        TokenTable::add(client, &Holder::new("new", Role::Admin)?, Token::generate().hash()).await
    }

    fn names(client: &Client<Raced>) -> Vec<String> {
        client.cluster().table.borrow().tokens.keys().map(ToString::to_string).collect()
    }

    #[tokio::test]
    async fn a_token_that_is_revoked_before_its_maker_hears_of_it_stays_revoked() {
        let client = raced(true, &["new"]);
        assert_eq!(add_new(&client).await, Err(Error::OutcomeUnknown));
        assert_eq!(names(&client), ["old"]);
    }

    #[tokio::test]
    async fn a_token_is_made_though_others_are_made_and_revoked_meanwhile() {
        for was_applied in [false, true] {
            let client = raced(was_applied, &["old", "other"]);
            assert_eq!(add_new(&client).await, Ok(()));
            assert_eq!(names(&client), ["new", "other"]);
        }
    }

    #[tokio::test]
    async fn a_revocation_spares_the_next_token_of_that_name() {
        let client = raced(true, &["old"]);
        assert!(TokenTable::remove(&client, "old").await.unwrap().is_some());
        assert_eq!(names(&client), ["old"]);
    }

    #[test]
    fn specimens() {
        tally_specimens::stored::<TokenTable>("token-table");
    }
}
