//! An event's id and its JSON.
//!
//! A tenant sees some events only in part, and more of them once its span has grown. So after the
//! [id switch](tally_ledger::id_switch), an id says which tenant reads the event, and never what it is shown.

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

/// The ids that a tenant has to itself.
#[derive(Clone, Copy, Debug)]
pub struct TenantIds {
    /// Its first account, which never changes.
    pub(crate) tenant: AccountId,
    /// Events up to this moment have the ids that an unconfined caller gets.
    pub(crate) switch: Timestamp,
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
    /// the books and the tenant. Receivers store ids, so this can never change.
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
        ids: Option<TenantIds>,
        fields: &impl Serialize,
    ) -> Self {
        let mut hash = Context::new(&SHA256);
        hash.update(&account.0.to_be_bytes());
        let tenant = ids.filter(|it| it.switch < timestamp).map(|it| it.tenant.0.to_be_bytes());
        for part in identity.iter().copied().chain(tenant.as_ref().map(|it| &it[..])) {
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
    /// That of a change.
    pub(crate) fn of_change(event: &feed::Event, ids: Option<TenantIds>) -> Self {
        let change = proto::Change::from(event);
        let [id, hold] = [&change.id, &change.hold].map(|it| it.as_deref().unwrap_or_default());
        let identity = [&change.kind, id, hold].map(str::as_bytes);
        Self::new((event.timestamp, event.account()), &identity, ids, &change)
    }

    /// That of an entry.
    pub(crate) fn of_entry(entry: &AccountEntry, ids: Option<TenantIds>) -> Self {
        let AccountEntry { account, currency, place, entry } = entry;
        let fields = EntryFields {
            kind: "entry",
            account: account.to_string(),
            currency: currency.to_string(),
            entry: proto::Entry::of(entry, true, true),
        };
        Self::new((entry.timestamp, *account), &[b"entry", &place.to_be_bytes()], ids, &fields)
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use tally_client::{Entry, Leg, Tenant, Transfer, TransferId, feed::Kind};
    use tally_types::{Committed, CommittedBody, Transaction};

    use super::*;

    pub fn payment(timestamp: u64, payer: u64, id: &str) -> Event {
        let legs = [Leg::new(AccountId(payer), -5), Leg::new(AccountId(1000), 5)];
        let kind = Kind::Transfer(Transfer::new(TransferId::new(id).unwrap(), legs).unwrap());
        Event::of_change(&feed::Event { timestamp: Timestamp(timestamp), kind }, None)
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

    fn ids(tenant: u64, switch: u64) -> Option<TenantIds> {
        Some(TenantIds { tenant: AccountId(tenant), switch: Timestamp(switch) })
    }

    /// What the tenant with this span sees at 17 of a payment by `payer`, 120, 150 and 200 to 299.
    fn seen(payer: u64, span: &str, switch: u64) -> Event {
        let legs = [(payer, -1), (120, -30), (150, -9), (200, -70), (299, 110)];
        let legs = legs.map(|(account, amount)| Leg::new(AccountId(account), amount));
        let Transaction { id, memo, .. } =
            Transfer::new(TransferId::new("fees").unwrap(), legs).unwrap().transaction();
        let tenant: Tenant = span.parse().unwrap();
        let body = if legs.iter().all(|leg| tenant.has(leg.account)) {
            CommittedBody::Memo(memo)
        } else {
            let memo = tenant.excerpt(&id, &memo).unwrap().into();
            CommittedBody::Outside { id: id.clone().into(), memo }
        };
        let event = feed::Event::decode(&Committed { timestamp: Timestamp(17), key: id, body });
        Event::of_change(&event.unwrap(), ids(tenant.namespace().0, switch))
    }

    #[test]
    fn an_excerpt_has_an_id_of_its_own_only_after_the_switch() {
        let whole = payment(17, 1, "fees");
        for switch in [17, 18] {
            assert_eq!(seen(1, "100-199", switch).id(), whole.id());
        }
        let after = seen(1, "100-199", 16);
        assert_eq!(after.id(), "17-79e1ac1f12fbbe670ca681f7151b46b0");
        for other in [whole, seen(1, "200-299", 16)] {
            assert_ne!(other.id(), after.id());
        }
        assert_ne!(seen(100, "100-199", 16).id(), payment(17, 100, "fees").id());
    }

    #[test]
    fn a_change_keeps_its_id_when_a_wider_span_shows_more_of_it() {
        for payer in [1, 100] {
            let narrow = seen(payer, "100-149", 16);
            for wide in ["100-199", "100-299"].map(|span| seen(payer, span, 16)) {
                assert_ne!(wide.json, narrow.json);
                assert_eq!(wide.id(), narrow.id());
            }
        }
    }

    #[test]
    fn a_tenants_entry_has_one_id_with_or_without_its_transfer() {
        let (id, payer, account) =
            (TransferId::new("gift").unwrap(), AccountId(150), AccountId(100));
        let legs = [Leg::new(payer, -5), Leg::new(account, 5)];
        let transfer = Transfer::new(id.clone(), legs).unwrap();
        for transfer in [Some(transfer), None] {
            let (id, transfer, timestamp) = (id.clone(), transfer.map(Into::into), Timestamp(17));
            let entry = Entry { payer, id, amount: 5, balance: 5, timestamp, transfer, legs: None };
            let entry = AccountEntry { account, currency: legs[0].currency, place: 0, entry };
            let id_for = |ids| Event::of_entry(&entry, ids).id().to_owned();
            assert_eq!(
                [None, ids(100, 17)].map(id_for),
                ["17-10387ba2c5510448ec6507560e150691"; 2]
            );
            assert_eq!(id_for(ids(100, 16)), "17-dbb6da3854b6f2bb6f892fe609700c49");
        }
    }
}
