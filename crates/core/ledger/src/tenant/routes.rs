//! The ranges as a tenant sees them.
//!
//! A range can begin at any key, such as another tenant's name, or an id that was [picked](crate::Candidates) from one and would
//! confirm a guess at it. So the spans of others' text and of others' accounts are *opaque*
//! to a tenant: it is told that the range which holds the start of such a span holds all of it.
//!
//! ```text
//!                    ├───────── all names ─────────┤
//! the ranges      ── 7 ──────┼──── 8 ────┼──────── 9 ──
//! a tenant sees   ── 7 ────────────────────────────┼ 9 ──      and range 8 is empty
//! ```
//!
//! That misroutes nothing. A gateway [makes](super::Access::Mediated) each read and write of such a span, so any node will do.

use std::sync::Arc;

use tally_types::{
    COLLECTED_PREFIX, DirectoryRequest, Position, RangeRequest, RangeStatus, Rejection, Request,
    Response, Route, Span,
};

use super::{Tenant, is_by_account};
use crate::{AccountId, keys, user_keys};

impl Tenant {
    /// The opaque span that `position` lies in, unless it is that span's start.
    pub fn opaque_around(self, position: &Position) -> Option<Span> {
        let (&prefix, rest) = position.key.split_first()?;
        let span = match prefix {
            keys::NAME_PREFIX
            | keys::REFERENCE_PREFIX
            | keys::TAG_PREFIX
            | keys::CURSOR_PREFIX
            | user_keys::keys::RECORD_PREFIX => Span::of_prefix(prefix),
            COLLECTED_PREFIX => self.beside_own(position),
            _ if is_by_account(prefix) && self != Self::NOBODY => self.beside_own(position),
            // A monitor is shown which range has which accounts.
            _ if is_by_account(prefix) => {
                let account = AccountId(u64::from_be_bytes(*rest.first_chunk()?));
                let all = keys::under(prefix, account..=account);
                match prefix {
                    // Only the records have text, and a list of ranges says which one has the balance.
                    keys::PREFIX => Span { end: Position::of(keys::account(account)), ..all },
                    _ => all,
                }
            }
            _ => return None,
        };
        (span.start < *position && *position < span.end).then_some(span)
    }

    /// The keys of the kind of `position` that lie below its own if `position` does, or else above.
    fn beside_own(self, position: &Position) -> Span {
        let all = Span::of_prefix(position.key[0]);
        let own = self.clip(&all).expect("a tenant has keys of this kind");
        match *position < own.start {
            true => Span { end: own.start, ..all },
            false => Span { start: own.end, ..all },
        }
    }

    /// Whether the answer to `request` describes ranges.
    pub fn asks_for_ranges(request: &Request) -> bool {
        matches!(request, Request::Range(RangeRequest::Describe(_)) | Request::Directory(_))
    }

    /// Turns a question about a range to the one that the tenant takes to hold that position.
    pub fn readdress(self, request: &mut Request) {
        use {
            DirectoryRequest::{Lookup, Ranges},
            RangeRequest::{Beginning, Clock, Describe},
        };
        let position = match request {
            Request::Range(Describe(position) | Clock(position) | Beginning(position)) => position,
            Request::Directory(asked) => match &mut **asked {
                Lookup { from, .. } | Ranges { from, .. } => from,
                _ => return,
            },
            _ => return,
        };
        if let Some(opaque) = self.opaque_around(position) {
            *position = opaque.start;
        }
    }

    /// Takes others' keys out of the ranges that an answer describes, and what is theirs out of its records.
    pub fn redact(self, response: &mut Response) {
        match response {
            Response::Routes(routes) => routes.iter_mut().for_each(|it| self.redact_route(it)),
            Response::Ranges(ranges) => {
                for RangeStatus { route, size, load, .. } in ranges {
                    self.redact_route(route);
                    size.iter_mut().for_each(|size| size.middle = None);
                    load.iter_mut().for_each(|load| (load.middle, load.hottest) = (None, None));
                }
            }
            _ => self.redact_records(response),
        }
    }

    /// The same for one node's reply, which may be a redirection.
    pub fn redact_reply(self, result: &mut Result<Response, Rejection>) {
        match result {
            Ok(response) => self.redact(response),
            Err(Rejection::Redirect(routes) | Rejection::Interrupted(routes)) => {
                routes.iter_mut().for_each(|it| self.redact_route(it))
            }
            Err(_) => {}
        }
    }

    fn redact_route(self, route: &mut Route) {
        let Span { start, end } = &mut Arc::make_mut(&mut route.descriptor).span;
        for bound in [start, end] {
            if let Some(opaque) = self.opaque_around(bound) {
                *bound = opaque.end;
            }
        }
    }
}

#[test]
fn every_key_with_anothers_text_is_opaque_and_none_that_a_tenant_routes_to_itself() {
    let (tenant, id) = ("10-19".parse::<Tenant>().unwrap(), crate::TransferId::new("x").unwrap());
    let is_opaque = |key| tenant.opaque_around(&Position::of(key)).is_some();
    let row = |key: &str| user_keys::keys::row(key.as_bytes()).unwrap();
    let under = |account| {
        [
            keys::transfer(AccountId(account), &id),
            keys::allowance(AccountId(account), &id, keys::Allowance::Terms),
        ]
    };
    let shared = [
        keys::name("x", None),
        keys::reference(&crate::Reference::new("x").unwrap()),
        tally_types::Key::new(&[keys::TAG_PREFIX, 0, b'x']),
        user_keys::keys::record(b"x").unwrap(),
        row("tenant/1/x"),
        row("tenant/100/x"),
    ];
    assert!(shared.into_iter().chain(under(9)).chain(under(20)).all(is_opaque));
    assert!(!under(10).into_iter().chain(under(19)).chain([row("tenant/10/x")]).any(is_opaque));
    let start = |account| keys::start_of(AccountId(account)).key;
    let starts = [9, 10, 15, 20, 21, 1 << 52].map(|account| is_opaque(start(account)));
    assert_eq!(starts, [true, false, false, false, true, true]);
}
