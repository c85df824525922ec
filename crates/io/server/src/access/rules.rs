//! The permission that each operation needs. What is not listed here is for admins only.
//!
//! A write that lets an account go below zero also needs [`GrantCredit`]. That depends on the write's
//! contents, and is checked by [`Caller::account_for`](super::Caller::account_for).

use std::sync::LazyLock;

use axum::http::Method;
use tally_ledger::named_cursor::{self, CursorName};
use tally_security::Permission::{self, *};
use tally_types::{DataRequest, DirectoryRequest, RangeRequest, Request, ScanKind, Set, Span};

use crate::proto::{self, method_of, stream_request::Call};

/// An operation's HTTP route, its gRPC method, and what both need. Either name may be empty.
#[rustfmt::skip]
pub const OPERATIONS: &[(&str, &str, Permission)] = &[
    ("GET /healthz",                                  "Health/Check",            Public),
    ("GET /readyz",                                   "",                        Public),
    ("GET /openapi.json",                             "",                        Public),
    ("GET /",                                         "",                        Public),
    ("GET /console/files/{*name}",                    "",                        Public),

    ("",                                              "ServerReflection/ServerReflectionInfo", Observe),
    ("",                                              "Health/Watch",            Observe),
    ("GET /metrics",                                  "",                        Observe),
    ("GET /console/overview",                         "",                        Observe),
    ("GET /console/tenant",                           "",                        Observe),
    ("GET /console/acts",                             "",                        Observe),
    ("GET /v1/clock",                                 "Cluster/GetClock",        Observe),
    ("GET /v1/ranges",                                "Cluster/ListRanges",      Observe),
    ("GET /v1/nodes",                                 "Cluster/ListNodes",       Observe),
    ("GET /v1/nodes/probe",                           "Cluster/ProbeNodes",      Observe),
    ("",                                              "Routing/Members",         Observe),

    // Each call in a session is then checked with `of_request`.
    ("",                                              "Routing/Session",         Read),
    // And each request in a stream with `of_stream_call`.
    ("",                                              "LedgerStream/Exchange",   Read),
    ("GET /v1/accounts/{id}",                         "Ledger/GetAccount",       Read),
    ("GET /v1/accounts",                              "Ledger/FindAccount",      Read),
    ("",                                              "Ledger/ListAccounts",     Read),
    ("POST /v1/balances",                             "Ledger/GetBalances",      Read),
    ("GET /v1/accounts/{id}/entries",                 "Ledger/ListEntries",      Read),
    ("GET /v1/accounts/{payer}/transfers/{id}",       "Ledger/GetTransfer",      Read),
    ("GET /v1/accounts/{payer}/holds/{id}",           "Ledger/GetHold",          Read),
    ("GET /v1/accounts/{id}/holds",                   "Ledger/ListHolds",        Read),
    ("GET /v1/transfers",                             "Ledger/FindTransfer",     Read),
    ("GET /v1/holds",                                 "Ledger/FindHold",         Read),
    ("",                                              "Ledger/ListTaggedTransfers", Read),
    ("",                                              "Ledger/ListTaggedHolds",  Read),
    ("GET /v1/accounts/{account}/metadata",           "Ledger/GetMetadata",      Read),
    ("GET /v1/periods",                               "Ledger/GetPeriods",       Read),
    ("GET /v1/changes",                               "Changes/ListChanges",     Read),
    ("",                                              "Changes/Follow",          Read),

    ("POST /v1/accounts",                             "Ledger/OpenAccount",      Write),
    ("POST /v1/accounts/batch",                       "Ledger/OpenAccounts",     Write),
    ("POST /v1/transfers",                            "Ledger/CreateTransfer",   Write),
    ("POST /v1/transfers/batch",                      "Ledger/CreateTransfers",  Write),
    ("POST /v1/holds",                                "Ledger/PlaceHold",        Write),
    ("POST /v1/accounts/{payer}/holds/{id}/capture",  "Ledger/CaptureHold",      Write),
    ("POST /v1/accounts/{payer}/holds/{id}/adjust",   "Ledger/AdjustHold",       Write),
    ("POST /v1/accounts/{payer}/holds/{id}/void",     "Ledger/VoidHold",         Write),
    ("POST /v1/accounts/{account}/freeze",            "Ledger/FreezeAccount",    Write),
    ("POST /v1/accounts/{account}/unfreeze",          "Ledger/UnfreezeAccount",  Write),
    ("POST /v1/accounts/{account}/close",             "Ledger/CloseAccount",     Write),
    ("POST /v1/accounts/{account}/credit_limit",      "Ledger/SetCreditLimit",   Write),
    ("POST /v1/accounts/{account}/limits",            "Ledger/SetLimits",        Write),
    ("POST /v1/accounts/{account}/metadata",          "Ledger/SetMetadata",      Write),
    ("POST /v1/periods/close",                        "Ledger/ClosePeriod",      Write),

    ("",                                              "Keys/Get",                Read),
    ("",                                              "Keys/Scan",               Read),
    ("",                                              "Keys/Commit",             Write),

    ("POST /v1/audits",                               "Ledger/RunAudit",         Audit),
    ("GET /v1/actions",                               "Actions/ListActions",     Audit),
    // The calls of a restore then need more.
    ("",                                              "Backups/Work",            Audit),

    ("PUT /console/acts/{act}",                       "",                        Administer),
    ("DELETE /console/acts/{act}",                    "",                        Administer),
    ("POST /v1/admin/split",                          "Cluster/Split",           Administer),
    ("POST /v1/admin/move",                           "Cluster/Move",            Administer),
    ("POST /v1/admin/lease",                          "Cluster/Lease",           Administer),
    ("POST /v1/admin/decommission",                   "Cluster/Decommission",    Administer),
    ("POST /v1/admin/recommission",                   "Cluster/Recommission",    Administer),
    ("POST /v1/admin/drain",                          "Cluster/Drain",           Administer),
    // And of those, only the root token.
    ("POST /v1/admin/presume_lost",                   "Cluster/PresumeLost",     Administer),
    ("POST /v1/admin/checksums",                      "Cluster/CompareReplicas", Administer),
    ("POST /v1/admin/tokens",                         "Tokens/CreateToken",      Administer),
    ("GET /v1/admin/tokens",                          "Tokens/ListTokens",       Administer),
    ("POST /v1/admin/tokens/rotate",                  "Tokens/RotateToken",      Administer),
    ("POST /v1/admin/tokens/revoke",                  "Tokens/RevokeToken",      Administer),
];

/// What an HTTP route needs, given as in [`OPERATIONS`].
pub fn of_route(route: &str) -> Permission {
    OPERATIONS.iter().find(|rule| rule.0 == route).map_or(Administer, |rule| rule.2)
}

/// Whether a request on either port changes nothing, so that its answer may be thrown away.
pub fn only_reads(request: &axum::extract::Request) -> bool {
    static METHODS: LazyLock<Set<String>> = LazyLock::new(|| {
        let reads = |name: &String| {
            OPERATIONS.iter().any(|rule| rule.1 == name && !matches!(rule.2, Write | Administer))
        };
        proto::methods().filter(|(_, streams)| !streams).map(|it| it.0).filter(reads).collect()
    });
    match request.uri().path() {
        // The gRPC port does not look at the HTTP method.
        path if path.starts_with("/tallydb.v1.") => METHODS.contains(method_of(request)),
        path => request.method() == Method::GET || path == "/v1/balances",
    }
}

/// Whether a request on either port asks only whether the node is alive, or ready.
pub fn is_health_check(request: &axum::extract::Request) -> bool {
    matches!(request.uri().path(), "/healthz" | "/readyz" | "/grpc.health.v1.Health/Check")
}

/// Whether a request is served without the gateway that confines a tenant, and so is not for tenants.
pub fn is_for_all_accounts(request: &axum::extract::Request) -> bool {
    request.uri().path().starts_with("/tallydb.v1.Backups/")
}

/// What a request in a stream needs, which is what its unary call does.
pub fn of_stream_call(call: &Call) -> Permission {
    match call {
        Call::GetAccount(_)
        | Call::FindAccount(_)
        | Call::ListAccounts(_)
        | Call::ListTaggedTransfers(_)
        | Call::ListTaggedHolds(_)
        | Call::GetBalances(_)
        | Call::GetTransfer(_)
        | Call::ListEntries(_)
        | Call::GetHold(_)
        | Call::ListHolds(_)
        | Call::FindTransfer(_)
        | Call::FindHold(_) => Read,
        Call::CreateTransfer(_)
        | Call::CreateTransfers(_)
        | Call::FreezeAccount(_)
        | Call::UnfreezeAccount(_)
        | Call::SetCreditLimit(_)
        | Call::SetLimits(_)
        | Call::SetMetadata(_)
        | Call::OpenAccount(_)
        | Call::PlaceHold(_)
        | Call::CaptureHold(_)
        | Call::ClosePeriod(_)
        | Call::AdjustHold(_)
        | Call::CloseAccount(_)
        | Call::VoidHold(_) => Write,
    }
}

/// What a routing client's call needs. [`tally_ledger::user_keys::admit`] says which calls there
/// are at all.
pub fn of_request(request: &Request) -> Permission {
    match request {
        Request::Data(request) => match request {
            DataRequest::Commit(it) if tally_ledger::imported::is_imported(it) => Administer,
            DataRequest::Write(op) if op.key == tally_ledger::keys::origin() => Administer,
            DataRequest::Write(op) if op.key == tally_ledger::keys::calendar() => {
                let is_utc =
                    tally_ledger::Calendar::adopted_by(op).is_some_and(|it| it.is_default());
                if is_utc { Write } else { Administer }
            }
            DataRequest::Write(op) if op.key == tally_ledger::keys::sent_again() => Administer,
            DataRequest::Write(op) if CursorName::removed_by(op).is_some() => Administer,
            // Whoever may read the feed may keep a place in it.
            DataRequest::Write(op) if named_cursor::is_key(&op.key) => Read,
            DataRequest::Commit(_) | DataRequest::Write(_) => Write,
            // `status` shows how far the migration has got.
            DataRequest::Read { key, .. } if *key == tally_ledger::keys::backfill() => Observe,
            DataRequest::Read { key, .. } if *key == tally_ledger::keys::sent_again() => Observe,
            DataRequest::Read { .. }
            | DataRequest::History { .. }
            | DataRequest::HistoryAfter { .. }
            | DataRequest::Find(_) => Read,
            // A backup is checked against checksums, but has nothing of the directory's.
            DataRequest::Scan { span, kind, .. } if kind.is_checksum() => {
                if Span::of_schemas().contains(&span.start) { Audit } else { Administer }
            }
            DataRequest::Scan { kind: ScanKind::Commits(_), .. } => Read,
            // The feed of entries. The changes imply all of it.
            DataRequest::Scan { span, kind: ScanKind::Versions(_), .. }
                if tally_ledger::keys::span().within(span).as_ref() == Some(span) =>
            {
                Read
            }
            DataRequest::Scan { span, kind, .. } if named_cursor::is_listing(span, *kind) => Read,
            // Users' keys are an application's own data, and it may page through them.
            DataRequest::Scan { span, .. } if is_among_users(span) => Read,
            DataRequest::Scan { span, kind: ScanKind::Rows(_), .. } if is_among_names(span) => Read,
            DataRequest::Scan { span, kind: ScanKind::Rows(_), .. }
                if tally_ledger::dates::is_of_one_account(span) =>
            {
                Read
            }
            DataRequest::Scan { .. } => Audit,
        },
        Request::Range(
            RangeRequest::Describe(_) | RangeRequest::Clock(_) | RangeRequest::Beginning(_),
        ) => Observe,
        Request::Range(RangeRequest::Backup(_) | RangeRequest::Archived(_)) => Audit,
        Request::Range(
            RangeRequest::Restore(_) | RangeRequest::Resume(..) | RangeRequest::Fence(..),
        ) => Administer,
        Request::Follow(_) => Read,
        Request::Salvage(read) => of_request(&Request::Data((**read).clone())),
        Request::Directory(request) => match **request {
            DirectoryRequest::Lookup { .. }
            | DirectoryRequest::Ranges { .. }
            | DirectoryRequest::Nodes
            | DirectoryRequest::Format => Observe,
            DirectoryRequest::Order(..) => Administer,
        },
        Request::Ping | Request::Name => Observe,
        // These are for nodes, and an admin is told so.
        Request::Protocol(_)
        | Request::Reshape { .. }
        | Request::Report(_)
        | Request::VerifyFile(_) => Administer,
    }
}

fn is_among_names(span: &Span) -> bool {
    let names = Span::of_prefix(tally_ledger::keys::NAME_PREFIX);
    names.start <= span.start && span.end <= names.end
}

fn is_among_users(span: &Span) -> bool {
    let users = tally_ledger::user_keys::keys::span();
    users.start <= span.start && span.end <= users.end
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_operation_is_listed() {
        let document = serde_json::to_value(crate::http::routes().into_openapi()).unwrap();
        for (path, methods) in document["paths"].as_object().unwrap() {
            for method in methods.as_object().unwrap().keys() {
                let route = format!("{} {path}", method.to_uppercase());
                assert!(OPERATIONS.iter().any(|rule| rule.0 == route), "add {route} to OPERATIONS");
            }
        }
        for (method, _) in crate::proto::methods() {
            assert!(OPERATIONS.iter().any(|rule| rule.1 == method), "add {method} to OPERATIONS");
        }
    }
}

#[test]
fn only_an_admin_may_make_the_writes_of_an_import() {
    use tally_ledger::{
        AccountId, Hold, Leg, Placed, Receipt, Status, Transfer, TransferId, imported,
    };
    use tally_types::{Outcome, Refusal, Timestamp, Transaction};

    let legs = [Leg::new(AccountId(1), -5), Leg::new(AccountId(2), 5)];
    let sweep = Transfer::new(TransferId::new("a").unwrap(), legs).unwrap().up_to().unwrap();
    let Transaction { id, memo, .. } = sweep.transaction();
    let outcome = Outcome::Refused { op: 0, why: Refusal::Absent };
    let decline = imported::Decline::new(outcome, vec![(id, memo)]).unwrap();
    let requests = [sweep.request(), imported::capped_sweep(&sweep, 4), decline.request()];
    assert_eq!(requests.each_ref().map(of_request), [Write, Administer, Administer]);
    let (account, payer, id) = (AccountId(2), AccountId(1), sweep.id().clone());
    let pointer = tally_ledger::pointer::Pointer { account, payer, id };
    assert_eq!(of_request(&pointer.request()), Administer);
    let origin = imported::Origin { history: String::new(), contents: [0; 16], is_finished: false };
    assert_eq!([origin.begin(), origin.finish()].each_ref().map(of_request), [Administer; 2]);

    let (id, lasts) = (TransferId::new("b").unwrap(), std::time::Duration::from_secs(1));
    let life = imported::ImportedLife { lasts, first_expiry: Timestamp(1) };
    let hold = Hold::new(Transfer::new(id.clone(), legs).unwrap(), lasts).unwrap();
    let holds = [hold.clone(), Hold::imported(hold.transfer().clone(), life).unwrap()];
    assert_eq!(holds.map(|it| of_request(&it.request())), [Write, Administer]);

    let receipt = Receipt::new(AccountId(1), Timestamp(1), Status::Committed);
    let placed = Placed { hold, receipt };
    let plain = placed.terms().adjust(id, None, Some(lasts)).unwrap();
    let adjustments = [Ok(plain.clone()), plain.imported(life)];
    assert_eq!(adjustments.map(|it| of_request(&it.unwrap().request())), [Write, Administer]);
}
