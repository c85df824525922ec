//! An event's id and its JSON.

use std::io::Write;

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

impl From<&feed::Event> for Event {
    fn from(event: &feed::Event) -> Self {
        let change = proto::Change::from(event);
        let [id, hold] = [&change.id, &change.hold].map(|it| it.as_deref().unwrap_or_default());
        let identity = [&change.kind, id, hold].map(str::as_bytes);
        Self::new((event.timestamp, event.account()), &identity, &change)
    }
}

impl From<&AccountEntry> for Event {
    fn from(AccountEntry { account, currency, place, entry }: &AccountEntry) -> Self {
        let fields = EntryFields {
            kind: "entry",
            account: account.to_string(),
            currency: currency.to_string(),
            entry: proto::Entry::of(entry, true, true),
        };
        Self::new((entry.timestamp, *account), &[b"entry", &place.to_be_bytes()], &fields)
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use tally_client::{Leg, Transfer, TransferId, feed::Kind};

    use super::*;

    pub fn payment(timestamp: u64, payer: u64, id: &str) -> Event {
        let legs = [Leg::new(AccountId(payer), -5), Leg::new(AccountId(1000), 5)];
        let kind = Kind::Transfer(Transfer::new(TransferId::new(id).unwrap(), legs).unwrap());
        Event::from(&feed::Event { timestamp: Timestamp(timestamp), kind })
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
}
