//! Making, rotating and revoking tokens, so that no retry takes effect twice.
//!
//! Each name has an [`OrderHistory`]. It has a row of its own, since every node reads the
//! [`TokenTable`] each second. One transaction compares and swaps both rows.
//!
//! ```text
//! 00 | t            the table
//! 00 | v | name     the orders on that name
//! 00 | w | nonce    the record of one swap
//! ```

use std::{sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use tally_client::{Client, Cluster, Error, Via};
use tally_security::TokenHash;
use tally_types::{
    Action, DIRECTORY_PREFIX, DataRequest, Expect, Failure, Key, Novelty, Op, OrderHistory,
    OrderId, Outcome, Response, TOKENS_KEY, Timestamp, Transaction, Value,
};

use super::{
    Rights,
    token_table::{Holder, Life, Rotation, Stored, TokenTable, read_row},
};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum TokenOrder {
    Create(Rights),
    Revoke,
    CreateToExpire(Rights, Duration),
    Rotate(Rotation),
}

/// An order's effect is the rights of the token that it made, rotated or revoked.
type TokenHistory = OrderHistory<TokenOrder, Rights>;

impl Stored for TokenHistory {}

/// Gives `holder` the token with this hash. Returns false if the name is taken, or the order is a repeat.
pub async fn create(
    client: &Client<impl Cluster>,
    id: &OrderId,
    holder: &Holder,
    hash: TokenHash,
    life: &Life,
) -> Result<bool, Error> {
    let order = match life.term {
        Some((lasts, _)) => TokenOrder::CreateToExpire(holder.rights, lasts),
        None => TokenOrder::Create(holder.rights),
    };
    loop {
        let old = Rows::read(client, &holder.name).await?;
        let mut new = old.clone();
        let effect = old.table.rights_of(&holder.name).is_none().then_some(holder.rights);
        if new.record(id, order, effect)? != Novelty::New {
            return Ok(false);
        }
        if effect.is_some() {
            new.table.insert(holder, hash, life.clone())?;
        }
        if old.compare_and_swap(client, &new).await? {
            return Ok(effect.is_some());
        }
    }
}

/// What became of an order to rotate.
#[derive(Debug)]
pub enum Rotated {
    /// With the committed table that has the new token.
    Done(Holder, TokenTable),
    Repeat,
    NoSuchName,
}

/// Gives `name` the token with this hash. Nothing is rotated until `announce` has succeeded.
pub async fn rotate(
    client: &Client<impl Cluster>,
    id: &OrderId,
    (name, hash): (&str, TokenHash),
    (rotation, now): (Rotation, Timestamp),
    announce: impl Future<Output = Result<(), Error>>,
) -> Result<Rotated, Error> {
    let mut announce = Some(announce);
    loop {
        let old = Rows::read(client, name).await?;
        let mut new = old.clone();
        let effect = old.table.rights_of(name);
        if let Novelty::Repeat(first_effect) =
            new.record(id, TokenOrder::Rotate(rotation), effect)?
        {
            return Ok(first_effect.map_or(Rotated::NoSuchName, |_| Rotated::Repeat));
        }
        let holder = effect.map(|rights| Holder { name: name.into(), rights });
        if let Some(holder) = &holder {
            new.table.rotate(holder, hash, rotation, now)?;
        }
        if let Some(announce) = announce.take_if(|_| effect.is_some()) {
            announce.await?;
        }
        if old.compare_and_swap(client, &new).await? {
            return Ok(
                holder.map_or(Rotated::NoSuchName, |holder| Rotated::Done(holder, new.table))
            );
        }
    }
}

/// Returns the rights of the token that this order revoked, now or the first time. No token is revoked
/// until `announce` has succeeded. `note` gets a committed table that lacks the token.
pub async fn revoke(
    client: &Client<impl Cluster>,
    id: &OrderId,
    name: &str,
    announce: impl Future<Output = Result<(), Error>>,
    note: impl FnOnce(&TokenTable),
) -> Result<Option<Rights>, Error> {
    let mut announce = Some(announce);
    loop {
        let old = Rows::read(client, name).await?;
        let mut new = old.clone();
        let effect = new.table.remove(name);
        if let Novelty::Repeat(first_effect) = new.record(id, TokenOrder::Revoke, effect)? {
            note(&old.table);
            return Ok(first_effect);
        }
        if let Some(announce) = announce.take_if(|_| effect.is_some()) {
            announce.await?;
        }
        if old.compare_and_swap(client, &new).await? {
            note(&new.table);
            return Ok(effect);
        }
    }
}

/// What an order on one name reads and writes.
#[derive(Clone)]
struct Rows {
    table: TokenTable,
    history: TokenHistory,
    history_key: Key,
}

impl Rows {
    async fn read(client: &Client<impl Cluster>, name: &str) -> Result<Self, Error> {
        let history_key = Key::concat(&[&[DIRECTORY_PREFIX, b'v'], name.as_bytes()]);
        // A history that was newer than the table could show an order as undone when it is not.
        let history = read_row(client, history_key.clone()).await?;
        Ok(Self { table: TokenTable::read(client).await?, history, history_key })
    }

    fn record(
        &mut self,
        id: &OrderId,
        order: TokenOrder,
        effect: Option<Rights>,
    ) -> Result<Novelty<Rights>, Failure> {
        Ok(self.history.record(id, order, effect)?)
    }

    /// Every copy of a transaction has the one outcome, so false means that the swap never happens.
    async fn compare_and_swap(
        &self,
        client: &Client<impl Cluster>,
        new: &Self,
    ) -> Result<bool, Error> {
        let ops = vec![
            swap(Key::new(TOKENS_KEY), &self.table, &new.table),
            swap(self.history_key.clone(), &self.history, &new.history),
        ];
        let id = Key::concat(&[&[DIRECTORY_PREFIX, b'w'], &rand::random::<[u8; 16]>()]);
        let transaction = Transaction { id, memo: Value::default(), ops, scanned: None };
        let commit = DataRequest::Commit(Arc::new(transaction)).into();
        match client.cluster().call(commit, Via::Route).await? {
            Response::Record(Some(record)) => Ok(record.outcome == Outcome::Committed),
            _ => Err(Error::Unintelligible),
        }
    }
}

/// Gives one row a `new` value if it has the `old` one, and says whether it did.
pub async fn replace<T: Stored>(
    client: &Client,
    key: Key,
    old: &T,
    new: &T,
) -> Result<bool, Error> {
    let write = DataRequest::Write(swap(key, old, new).into());
    let written = client.cluster().call(write.into(), Via::Route).await?;
    Ok(matches!(written, Response::Written { refusal: None, .. }))
}

fn swap<T: Stored>(key: Key, old: &T, new: &T) -> Op {
    let encode = |row: &T| Value::new(&row.encode());
    let expect = if *old == T::default() { Expect::Absent } else { Expect::Value(encode(old)) };
    let action =
        if new == old { Action::Check } else { Action::Put { value: encode(new), minimum: 0 } };
    Op { key, expect, action }
}

#[cfg(test)]
mod tests {
    use std::{
        cell::{Cell, RefCell},
        collections::BTreeMap,
    };

    use tally_security::Token;
    use tally_types::{Attempt, Head, Record, Refusal, Request, Row, wire};

    use super::*;

    /// Others make or revoke the tokens of these names `meanwhile`, before the first swap is answered.
    struct Raced {
        rows: RefCell<BTreeMap<Key, Value>>,
        meanwhile: Cell<&'static [&'static str]>,
        /// An earlier copy of the swap came before them, and its reply was lost.
        was_applied: bool,
    }

    impl Raced {
        fn table(&self) -> TokenTable {
            let row = self.rows.borrow().get(&Key::new(TOKENS_KEY)).cloned();
            row.map(|row| wire::decode(&row).unwrap()).unwrap_or_default()
        }

        fn toggle(&self, name: &str) {
            let mut table = self.table();
            if table.remove(name).is_none() {
                table.insert(&admin(name), Token::generate().hash(), Life::default()).unwrap();
            }
            self.rows.borrow_mut().insert(Key::new(TOKENS_KEY), Value::new(&wire::encode(&table)));
        }

        fn commit(&self, ops: &[Op]) -> Outcome {
            let mut rows = self.rows.borrow_mut();
            let found = |op: &Op| rows.get(&op.key).cloned().map_or(Expect::Absent, Expect::Value);
            if let Some(op) = ops.iter().position(|op| op.expect != found(op)) {
                return Outcome::Refused { op: op as u32, why: Refusal::Absent };
            }
            for op in ops {
                if let Action::Put { value, .. } = &op.action {
                    rows.insert(op.key.clone(), value.clone());
                }
            }
            Outcome::Committed
        }
    }

    impl Cluster for Raced {
        async fn call(&self, request: Request, _: Via) -> Result<Response, Failure> {
            let at = Timestamp::ZERO;
            let transaction = match request {
                Request::Data(DataRequest::Commit(transaction)) => transaction,
                Request::Data(DataRequest::Read { key, .. }) => {
                    let row = self.rows.borrow().get(&key).map(|it| Row::new(it.clone(), 0, 0));
                    return Ok(Response::Row { at, head: Head { written: at, row } });
                }
                other => unreachable!("{other:?}"),
            };
            let early = self.was_applied.then(|| self.commit(&transaction.ops));
            self.meanwhile.take().iter().for_each(|name| self.toggle(name));
            let outcome = early.unwrap_or_else(|| self.commit(&transaction.ops));
            let (attempt, memo) = (Attempt::OLDEST, Value::default());
            Ok(Response::Record(Some(Record { timestamp: at, attempt, outcome, memo })))
        }
    }

    fn admin(name: &str) -> Holder {
        Holder::new(name, Rights::Admin).unwrap()
    }

    /// The table starts with the token "old".
    fn raced(was_applied: bool, meanwhile: &'static [&'static str]) -> Client<Raced> {
        let cluster = Raced { rows: RefCell::default(), meanwhile: meanwhile.into(), was_applied };
        cluster.toggle("old");
        Client::over(cluster)
    }

    const ID: OrderId = OrderId::SentAt(Timestamp::ZERO);

    async fn create_new(client: &Client<Raced>) -> Result<bool, Error> {
        create(client, &ID, &admin("new"), Token::generate().hash(), &Life::default()).await
    }

    fn names(client: &Client<Raced>) -> Vec<String> {
        client.cluster().table().holders().map(|holder| holder.name.to_string()).collect()
    }

    #[tokio::test]
    async fn a_token_that_is_revoked_before_its_maker_hears_of_it_stays_revoked() {
        let client = raced(true, &["new"]);
        assert_eq!(create_new(&client).await, Ok(true));
        assert_eq!(names(&client), ["old"]);
    }

    #[tokio::test]
    async fn a_token_is_made_though_others_are_made_and_revoked_meanwhile() {
        for was_applied in [false, true] {
            let client = raced(was_applied, &["old", "other"]);
            assert_eq!(create_new(&client).await, Ok(true));
            assert_eq!(names(&client), ["new", "other"]);
        }
    }

    #[tokio::test]
    async fn a_revocation_spares_the_next_token_of_that_name() {
        let client = raced(true, &["old"]);
        for _copy in 0..2 {
            assert_eq!(
                revoke(&client, &ID, "old", async { Ok(()) }, |_| ()).await,
                Ok(Some(Rights::Admin))
            );
            assert_eq!(names(&client), ["old"]);
        }
    }

    #[tokio::test]
    async fn a_revocation_that_cannot_be_announced_is_not_made() {
        let client = raced(false, &[]);
        let revoked = revoke(&client, &ID, "old", async { Err(Error::Unavailable) }, |_| ()).await;
        assert_eq!(revoked, Err(Error::Unavailable));
        assert_eq!(names(&client), ["old"]);
    }

    #[test]
    fn specimens() {
        tally_specimens::newly_stored::<TokenHistory>("token-history");
    }
}
