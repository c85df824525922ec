//! An event's id and its JSON.
//!
//! A tenant sees some events only in part: an excerpt of a change, or an entry without its transfer. After the
//! [id switch](tally_ledger::id_switch), such an event's id also says which part it is.

use std::{io::Write, iter};

use ring::digest::{Context, SHA256};
use serde::Serialize;
use tally_client::{
    AccountId, Timestamp,
    feed::{self, AccountEntry},
};
use tally_server::{proto, write_json_line};

const BEFORE_ID: &[u8] = br#"{"event_id":""#;
/// How much of a hash an id has. No two names with the same 128 bits can be found.
const HASH_BYTES: usize = 16;

/// What a sink gets of one change, or of one entry.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Event {
    /// When it committed.
    pub timestamp: Timestamp,
    /// The account whose events it stays in order with.
    pub account: AccountId,
    /// One object, with no line break. Its first field is `event_id`.
    pub json: Vec<u8>,
}

/// The fields of an event of the kind `entry`.
#[derive(Serialize)]
struct EntryFields {
    kind: &'static str,
    account: String,
    currency: String,
    #[serde(flatten)]
    entry: proto::Entry,
}

impl Event {
    /// Its timestamp, a hyphen, and a hash of what tells it from the others at that timestamp. So it depends on nothing but
    /// the books. Receivers store ids, so this can never change.
    pub fn id(&self) -> &str {
        let id = self.json[BEFORE_ID.len()..].split(|byte| *byte == b'"').next();
        id.and_then(|id| str::from_utf8(id).ok()).expect("the JSON begins with the id")
    }

    /// Whether `text` has the form of an id.
    pub fn is_id(text: &str) -> bool {
        text.split_once('-').is_some_and(|(timestamp, hash)| {
            timestamp.parse::<u64>().is_ok()
                && hex::decode_to_slice(hash, &mut [0; HASH_BYTES]).is_ok()
        })
    }

    fn new(
        (timestamp, account): (Timestamp, AccountId),
        identity: &[&[u8]],
        fields: &impl Serialize,
    ) -> Self {
        let mut hash = Context::new(&SHA256);
        hash.update(&account.0.to_be_bytes());
        for part in identity {
            hash.update(&(part.len() as u16).to_be_bytes());
            hash.update(part);
        }
        let mut digits = [0; 2 * HASH_BYTES];
        hex::encode_to_slice(&hash.finish().as_ref()[..HASH_BYTES], &mut digits).expect("it fits");

        let mut json = Vec::with_capacity(384);
        json.extend_from_slice(BEFORE_ID);
        write!(json, "{}-", timestamp.0).expect("memory takes any write");
        json.extend_from_slice(&digits);
        json.push(b'"');
        // The fields' opening brace becomes the comma after the id.
        let brace = json.len();
        write_json_line(fields, &mut json);
        json[brace] = b',';
        Self { timestamp, account, json }
    }
}

impl Event {
    /// That of a change, in books whose id switch is at this moment, if it may have come before the change.
    pub(crate) fn of_change(event: &feed::Event, switch: Option<Timestamp>) -> Self {
        let change = proto::Change::from(event);
        let [id, hold] = [&change.id, &change.hold].map(|it| it.as_deref().unwrap_or_default());
        let identity = [&change.kind, id, hold].map(str::as_bytes);
        let place = (event.timestamp, event.account());
        let Some(first) = event.excerpted_for().filter(|_| is_after(switch, event.timestamp))
        else {
            return Self::new(place, &identity, &change);
        };
        // A tenant's span can grow, which must alter the id only if it alters the event.
        let shown = iter::once(first.0).chain(change.legs.iter().map(|leg| leg.account));
        let shown = Vec::from_iter(shown.map(u64::to_be_bytes));
        let identity = identity.into_iter().chain(shown.iter().map(|it| &it[..]));
        Self::new(place, &Vec::from_iter(identity), &change)
    }

    /// The same for an entry.
    pub(crate) fn of_entry(entry: &AccountEntry, switch: Option<Timestamp>) -> Self {
        let AccountEntry { account, currency, place, entry } = entry;
        let fields = EntryFields {
            kind: "entry",
            account: account.to_string(),
            currency: currency.to_string(),
            entry: proto::Entry::of(entry, true, true),
        };
        let is_bare = entry.transfer.is_none() && is_after(switch, entry.timestamp);
        let kind: &[u8] = if is_bare { b"bare entry" } else { b"entry" };
        Self::new((entry.timestamp, *account), &[kind, &place.to_be_bytes()], &fields)
    }
}

fn is_after(switch: Option<Timestamp>, timestamp: Timestamp) -> bool {
    switch.is_some_and(|switch| switch < timestamp)
}

#[cfg(test)]
pub(crate) mod tests {
    use tally_client::{Entry, Leg, Tenant, Transfer, TransferId, feed::Kind};
    use tally_types::{Committed, CommittedBody, Transaction};

    use super::*;

    pub fn payment(timestamp: u64, payer: u64, id: &str) -> Event {
        let legs = [Leg::new(AccountId(payer), -5), Leg::new(AccountId(1000), 5)];
        let kind = Kind::Transfer(Transfer::new(TransferId::new(id).unwrap(), legs).unwrap());
        Event::of_change(&feed::Event { timestamp: Timestamp(timestamp), kind }, Some(Timestamp(1)))
    }

    #[test]
    fn an_id_is_the_same_in_every_release_and_differs_within_a_batch() {
        let event = payment(17, 2, "rent");
        assert_eq!(event.id(), "17-6227a66e0b96b947f9a0f95c17cf9127");
        assert!(Event::is_id(event.id()) && !Event::is_id("17") && !Event::is_id("17-ab"));
        let json: serde_json::Value = serde_json::from_slice(&event.json).unwrap();
        assert_eq!((&json["event_id"], &json["id"]), (&event.id().into(), &"rent".into()));
        for other in [payment(17, 3, "rent"), payment(17, 2, "rent2"), payment(18, 2, "rent")] {
            assert_ne!(other.id(), event.id());
        }
    }

    /// What the tenant with this span sees at 17 of a payment by the accounts 1, 100, 150 and 200.
    fn excerpt(span: &str, switch: Option<u64>) -> Event {
        let legs = [(1, -1), (100, -30), (150, -9), (200, -70), (2, 110)];
        let legs = legs.map(|(account, amount)| Leg::new(AccountId(account), amount));
        let Transaction { id, memo, .. } =
            Transfer::new(TransferId::new("fees").unwrap(), legs).unwrap().transaction();
        let memo = span.parse::<Tenant>().unwrap().excerpt(&id, &memo).unwrap();
        let body = CommittedBody::Outside { id: id.clone().into(), memo: memo.into() };
        let event = feed::Event::decode(&Committed { timestamp: Timestamp(17), key: id, body });
        Event::of_change(&event.unwrap(), switch.map(Timestamp))
    }

    #[test]
    fn an_excerpt_has_an_id_of_its_own_only_after_the_switch() {
        let whole = payment(17, 1, "fees");
        for switch in [None, Some(17), Some(18)] {
            assert_eq!(excerpt("100-199", switch).id(), whole.id());
        }
        let after = |span| excerpt(span, Some(16));
        assert_eq!(after("100-199").id(), "17-b44a9e53c1aa9436970eee43f6805379");
        assert_eq!(after("100-150"), after("100-199"));
        for other in [whole, after("100-149"), after("200-299")] {
            assert_ne!(other.id(), after("100-199").id());
        }
    }

    #[test]
    fn an_entry_without_its_transfer_has_an_id_of_its_own_only_after_the_switch() {
        let (id, account) = (TransferId::new("gift").unwrap(), AccountId(100));
        let legs = [Leg::new(AccountId(1), -5), Leg::new(account, 5)];
        let transfer = Transfer::new(id.clone(), legs).unwrap();
        let id_of = |transfer: Option<&Transfer>, switch| {
            let (transfer, timestamp) = (transfer.cloned().map(Into::into), Timestamp(17));
            let (payer, id) = (AccountId(1), id.clone());
            let entry = Entry { payer, id, amount: 5, balance: 5, timestamp, transfer, legs: None };
            let entry = AccountEntry { account, currency: legs[0].currency, place: 0, entry };
            Event::of_entry(&entry, Some(Timestamp(switch))).id().to_owned()
        };
        let released = [id_of(Some(&transfer), 16), id_of(Some(&transfer), 17), id_of(None, 17)];
        assert_eq!(released, ["17-10387ba2c5510448ec6507560e150691"; 3]);
        assert_eq!(id_of(None, 16), "17-55b6ac14a9bedfe56f13d0b643e8649d");
    }
}
