//! The routes of the `Ledger` service.

use std::sync::Arc;

use axum::{
    Json,
    extract::{RawQuery, State},
    http::StatusCode,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::value::RawValue;
use utoipa::ToSchema;
use utoipa_axum::{router::OpenApiRouter, routes};

use super::{
    Answer,
    extract::{Payload, Segments, flag, has, moment, number, parameter, refuse_beside, text},
    json,
};
use crate::{access::Caller, api::Api, body::WholeBody, proto::*};

pub fn routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new()
        .routes(routes!(open_account, find_accounts))
        .routes(routes!(open_accounts))
        .routes(routes!(create_transfer))
        .routes(routes!(create_transfers))
        .routes(routes!(get_transfer))
        .routes(routes!(get_account))
        .routes(routes!(get_balances))
        .routes(routes!(list_entries))
        .routes(routes!(run_audit))
}

/// The answer to a write that may be declined.
pub type Outcome<T> = Result<(StatusCode, Json<T>), Problem>;

pub fn status_of(reason: &Option<String>) -> StatusCode {
    if reason.is_some() { StatusCode::UNPROCESSABLE_ENTITY } else { StatusCode::OK }
}

/// Reads each item of a batch by itself, so that a malformed one fails alone.
fn items<T: DeserializeOwned>(
    raw: Vec<&RawValue>,
) -> impl ExactSizeIterator<Item = Result<T, Problem>> {
    raw.into_iter().map(|item| Ok(json::parse(item.get().as_bytes())?))
}

/// Unlike protobuf, JSON can tell an id of zero from none.
fn identified(account: NewAccount) -> Result<NewAccount, Problem> {
    if account.id.is_none() && account.name.is_none() {
        return Err(Problem::invalid("id", "is required, unless there is a `name`"));
    }
    Ok(account)
}

/// One account for a `name`, and otherwise a page.
#[derive(Serialize, ToSchema)]
#[serde(untagged)]
enum FoundAccounts {
    Named(Account),
    Page(AccountPage),
}

/// Reads the account that has a name, or else lists accounts by the start of their names.
#[utoipa::path(get, path = "/v1/accounts",
    params(
        ("name" = Option<String>, Query, description = "The whole name of one account."),
        ("prefix" = Option<String>, Query, description = "Or the start of a name; by default, any."),
        ("limit" = Option<u32>, Query, description = "1 to 1,000; 100 by default."),
        ("cursor" = Option<String>, Query, pattern = "^[0-9a-f]+$", description = "The `next` of the previous page."),
        ("at" = Option<String>, Query, description = "A timestamp or an RFC 3339 time.")),
    responses((status = 200, body = FoundAccounts, description = "Done.")))]
async fn find_accounts(
    State(api): State<Arc<Api>>,
    caller: Caller,
    RawQuery(query): RawQuery,
) -> Answer<FoundAccounts> {
    let at = moment(&query, "at")?;
    if has(&query, "name") {
        refuse_beside(&query, "name", &["prefix", "limit", "cursor"])?;
        let request = FindAccountRequest { name: text(&query, "name").unwrap_or_default(), at };
        return Ok(Json(FoundAccounts::Named(api.find_account(request).await?)));
    }
    let request = ListAccountsRequest {
        prefix: text(&query, "prefix").unwrap_or_default(),
        limit: parameter(&query, "limit")?,
        cursor: text(&query, "cursor"),
        at,
    };
    Ok(Json(FoundAccounts::Page(api.list_accounts(&caller, request).await?)))
}

/// Opens an account. Repeating the request unchanged is not an error.
#[utoipa::path(post, path = "/v1/accounts", request_body = NewAccount,
    responses((status = 200, body = OpenedAccount, description = "Done.")))]
async fn open_account(
    State(api): State<Arc<Api>>,
    caller: Caller,
    Payload(account): Payload<NewAccount>,
) -> Answer<OpenedAccount> {
    api.open_account(&caller, identified(account)?).await.map(Json)
}

/// Opens many accounts, each independently.
#[utoipa::path(post, path = "/v1/accounts/batch", request_body = OpenAccountsRequest,
    responses((status = 200, body = OpenAccountsResponse, description = "Done.")))]
async fn open_accounts(
    State(api): State<Arc<Api>>,
    caller: Caller,
    body: WholeBody,
) -> Answer<OpenAccountsResponse> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Batch<'a> {
        #[serde(borrow)]
        accounts: Vec<&'a RawValue>,
    }

    let Batch { accounts } = json::parse(&body.bytes)?;
    api.open_each(&caller, items(accounts).map(|account| identified(account?))).await.map(Json)
}

/// Commits or declines a transfer, once however often it is sent.
#[utoipa::path(post, path = "/v1/transfers", request_body = Transfer, responses(
    (status = 200, body = Receipt, description = "Committed."),
    (status = 422, body = Receipt, description = "Declined, for good.")))]
async fn create_transfer(
    State(api): State<Arc<Api>>,
    caller: Caller,
    Payload(transfer): Payload<Transfer>,
) -> Outcome<Receipt> {
    let receipt = api.create_transfer(&caller, transfer).await?;
    Ok((status_of(&receipt.reason), Json(receipt)))
}

/// Commits or declines many transfers: independently, in order, or all or none.
#[utoipa::path(post, path = "/v1/transfers/batch", request_body = CreateTransfersRequest,
    responses((status = 200, body = CreateTransfersResponse, description = "Done.")))]
async fn create_transfers(
    State(api): State<Arc<Api>>,
    caller: Caller,
    body: WholeBody,
) -> Answer<CreateTransfersResponse> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Batch<'a> {
        #[serde(borrow)]
        transfers: Vec<&'a RawValue>,
        mode: Option<String>,
    }

    let Batch { transfers, mode } = json::parse(&body.bytes)?;
    api.create_each(&caller, items(transfers), mode).await.map(Json)
}

/// Looks a transfer up.
#[utoipa::path(get, path = "/v1/accounts/{payer}/transfers/{id}",
    params(("payer" = String, Path), ("id" = String, Path)),
    responses((status = 200, body = RecordedTransfer, description = "Done.")))]
async fn get_transfer(
    State(api): State<Arc<Api>>,
    Segments((payer, id)): Segments<(String, String)>,
) -> Answer<RecordedTransfer> {
    api.get_transfer(GetTransferRequest { payer: number("payer", &payer)?, id }).await.map(Json)
}

/// Reads an account, now or at a past timestamp.
#[utoipa::path(get, path = "/v1/accounts/{id}",
    params(("id" = String, Path), ("at" = Option<String>, Query, description = "A timestamp or an RFC 3339 time."),
        ("effective_through" = Option<String>, Query, format = Date, description = "Counts only what is dated up to this day, such as 2026-12-31."),
        ("details" = Option<bool>, Query, description = "Whether it is to have its `name` and `metadata`.")),
    responses((status = 200, body = Account, description = "Done.")))]
async fn get_account(
    State(api): State<Arc<Api>>,
    Segments(id): Segments<String>,
    RawQuery(query): RawQuery,
) -> Answer<Account> {
    let request = GetAccountRequest {
        effective_through: text(&query, "effective_through"),
        id: number("id", &id)?,
        at: moment(&query, "at")?,
        details: flag(&query, "details")?,
    };
    api.get_account(request).await.map(Json)
}

/// Reads many balances from one snapshot.
#[utoipa::path(post, path = "/v1/balances", request_body = GetBalancesRequest,
    responses((status = 200, body = Balances, description = "Done.")))]
async fn get_balances(
    State(api): State<Arc<Api>>,
    Payload(request): Payload<GetBalancesRequest>,
) -> Answer<Balances> {
    api.get_balances(request).await.map(Json)
}

/// Reads a page of an account's statement.
#[utoipa::path(get, path = "/v1/accounts/{id}/entries",
    params(
        ("id" = String, Path),
        ("limit" = Option<u32>, Query, description = "1 to 1,000; 100 by default."),
        ("cursor" = Option<String>, Query, description = "The `next` of the previous page."),
        ("after" = Option<String>, Query, description = "Only entries above this timestamp or RFC 3339 time."),
        ("through" = Option<String>, Query, description = "Only entries at or below this one. Over ten minutes ahead, it means the present."),
        ("details" = Option<bool>, Query, description = "Whether entries have their transfers' `legs`, `metadata`, `reference`, `effective_at`, `reverses`, `hold` and `tags`."),
        ("effective_after" = Option<String>, Query, format = Date, description = "Only entries that are dated after this day. The balances start from the balance through it."),
        ("effective_through" = Option<String>, Query, format = Date, description = "Counts only what is dated up to this day, such as 2026-12-31."),
        ("order" = Option<String>, Query, pattern = "^(newest|oldest)$", description = "`newest` first, the default, or `oldest` first.")),
    responses((status = 200, body = Statement, description = "Done.")))]
async fn list_entries(
    State(api): State<Arc<Api>>,
    Segments(id): Segments<String>,
    RawQuery(query): RawQuery,
) -> Answer<Statement> {
    let request = ListEntriesRequest {
        account: number("id", &id)?,
        limit: parameter(&query, "limit")?,
        cursor: text(&query, "cursor"),
        numeric_cursor: None,
        after: moment(&query, "after")?,
        through: moment(&query, "through")?,
        details: flag(&query, "details")?,
        order: text(&query, "order"),
        effective_after: text(&query, "effective_after"),
        effective_through: text(&query, "effective_through"),
    };
    api.list_entries(request).await.map(Json)
}

/// Sums all stored balances at one timestamp.
#[utoipa::path(post, path = "/v1/audits", request_body = AuditRequest,
    responses((status = 200, body = Audit, description = "Done.")))]
async fn run_audit(
    State(api): State<Arc<Api>>,
    caller: Caller,
    Payload(request): Payload<AuditRequest>,
) -> Answer<Audit> {
    api.run_audit(&caller, request).await.map(Json)
}
