//! The routes that hold money and change accounts.
//!
//! A body here is the gRPC request, less the fields that are in the path.

use std::sync::Arc;

use axum::{
    Json,
    extract::{RawQuery, State},
    http::StatusCode,
};
use serde::{Deserialize, Deserializer, de};
use utoipa::ToSchema;
use utoipa_axum::{router::OpenApiRouter, routes};

use super::{
    Answer,
    extract::{Payload, Segments, moment, number, parameter, text},
    json::{self, decimal, verbatim},
    ledger::{Outcome, status_of},
};
use crate::{access::Caller, api::Api, proto::*};

pub fn routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new()
        .routes(routes!(place_hold))
        .routes(routes!(capture_hold))
        .routes(routes!(adjust_hold))
        .routes(routes!(void_hold))
        .routes(routes!(get_hold))
        .routes(routes!(list_holds))
        .routes(routes!(freeze_account))
        .routes(routes!(unfreeze_account))
        .routes(routes!(close_account))
        .routes(routes!(set_credit_limit))
        .routes(routes!(set_limits))
        .routes(routes!(get_metadata, set_metadata))
}

/// How much of a hold to capture. With neither `amount` nor `legs`, all that is left.
#[derive(Default, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewCapture {
    /// This much, of a hold with two legs.
    #[serde(default, deserialize_with = "some_amount")]
    #[schema(value_type = String)]
    amount: Option<i64>,
    /// Or these legs, in any order, and none larger than was held.
    #[serde(default, deserialize_with = "some_legs")]
    #[schema(min_items = 2)]
    legs: Vec<Leg>,
    /// Makes the capture a transfer with this id, which is taken under each account that the hold debits.
    /// A hold can have 1,000 such captures, and one with no id.
    id: Option<String>,
    /// Whether the rest is given back, as it is by default. Otherwise the rest stays held, and the
    /// capture needs an id.
    r#final: Option<bool>,
    /// Lets the `amount` or the `legs` of a final capture exceed what is left of the hold. The excess is
    /// judged as a debit.
    over: Option<bool>,
    /// Passes all limits and freezes. It needs a treasurer's or an admin's token.
    force: Option<bool>,
    /// Any JSON value of up to 16 KiB, in place of the hold's.
    #[serde(default, with = "verbatim")]
    #[schema(value_type = Option<serde_json::Value>)]
    metadata: Option<String>,
    /// The business date: a day such as 2026-12-31, an RFC 3339 time or a timestamp.
    #[serde(default, deserialize_with = "json::date::as_given")]
    #[schema(value_type = Option<String>)]
    effective_at: Option<tally_client::BusinessDate>,
    /// The same, but only a day.
    effective_day: Option<String>,
}

/// A change to a hold. It needs `legs`, `expires_in_ms` or both.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewAdjustment {
    /// Names the adjustment among those of its hold, so that it is made once however often it is sent.
    id: String,
    /// The hold's new amounts, which include whatever has been captured. An increase is judged as a debit.
    #[serde(default, deserialize_with = "some_legs")]
    #[schema(min_items = 2)]
    legs: Vec<Leg>,
    /// From the adjustment's timestamp; at most 366 days.
    #[serde(default, deserialize_with = "decimal::deserialize")]
    expires_in_ms: Option<u64>,
}

/// A null would pass for no amount at all, and so capture everything. JavaScript sends one for NaN.
fn some_amount<'de, D: Deserializer<'de>>(from: D) -> Result<Option<i64>, D::Error> {
    decimal::deserialize::<i64, D>(from).map(Some)
}

/// Further on, an empty list would pass for none at all, and so capture everything.
fn some_legs<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Leg>, D::Error> {
    let legs = json::objects(from)?;
    if legs.is_empty() { Err(de::Error::custom("must not be empty")) } else { Ok(legs) }
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Void {}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct StateChange {
    /// Names the change, so that it is made once however often it is sent.
    #[schema(value_type = String, required)]
    id: Option<String>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Closing {
    /// Names the change, so that it is made once however often it is sent.
    #[schema(value_type = String, required)]
    id: Option<String>,
    /// Moves the balance to this account, in a transfer with the same `id`.
    #[serde(default, with = "decimal")]
    #[schema(value_type = Option<String>, pattern = "^[0-9]{1,20}$")]
    sweep_to: Option<u64>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct CreditLimitChange {
    /// Names the change, so that it is made once however often it is sent.
    #[schema(value_type = String, required)]
    id: Option<String>,
    /// How far below zero a debit or a hold may take what is available.
    #[serde(with = "decimal")]
    #[schema(value_type = String)]
    credit_limit: i64,
}

/// A limit that is left out is removed. A write that would break one is declined as `limit_exceeded`.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct LimitsChange {
    /// Names the change, so that it is made once however often it is sent.
    #[schema(value_type = String, required)]
    id: Option<String>,
    /// No debit or hold may take what is available below this.
    #[serde(default, with = "decimal")]
    #[schema(value_type = Option<String>, pattern = "^[0-9]{1,19}$")]
    min_balance: Option<i64>,
    /// No credit may take the balance above this.
    #[serde(default, with = "decimal")]
    #[schema(value_type = Option<String>, pattern = "^[0-9]{1,19}$")]
    max_balance: Option<i64>,
    /// Whether every debit, hold and capture is declined. Credits go on.
    block_debits: Option<bool>,
    /// No debit or hold may take the day's debits, together with all that is held, above this.
    #[serde(default, with = "decimal")]
    #[schema(value_type = Option<String>, pattern = "^[0-9]{1,19}$")]
    daily_debits: Option<i64>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct MetadataChange {
    /// Names the change, so that it is made once however often it is sent.
    #[schema(value_type = String, required)]
    id: Option<String>,
    /// Any JSON value of up to 16 KiB. Null removes it.
    #[serde(with = "verbatim")]
    #[schema(value_type = serde_json::Value)]
    metadata: Option<String>,
}

fn outcome(receipt: Receipt) -> (StatusCode, Json<Receipt>) {
    (status_of(&receipt.reason), Json(receipt))
}

/// Sets a transfer's debits aside, once however often it is sent.
#[utoipa::path(post, path = "/v1/holds", request_body = Hold, responses(
    (status = 200, body = HoldReceipt, description = "Held, whatever has become of it since."),
    (status = 422, body = HoldReceipt, description = "Declined, for good.")))]
async fn place_hold(
    State(api): State<Arc<Api>>,
    Payload(hold): Payload<Hold>,
) -> Outcome<HoldReceipt> {
    let receipt = api.place_hold(hold).await?;
    Ok((status_of(&receipt.reason), Json(receipt)))
}

/// Moves some or all of what a hold set aside, once however often it is sent.
#[utoipa::path(post, path = "/v1/accounts/{payer}/holds/{id}/capture", request_body = NewCapture,
    params(("payer" = String, Path), ("id" = String, Path)), responses(
    (status = 200, body = Receipt, description = "Captured."),
    (status = 422, body = Receipt, description = "Declined.")))]
async fn capture_hold(
    State(api): State<Arc<Api>>,
    Segments((payer, id)): Segments<(String, String)>,
    caller: Caller,
    Payload(capture): Payload<NewCapture>,
) -> Outcome<Receipt> {
    let NewCapture { amount, legs, id: capture_id, r#final, over, force, metadata, .. } = capture;
    let (effective_at, effective_day) =
        json::date::fields(capture.effective_at, capture.effective_day);
    let payer = number("payer", &payer)?;
    let request = CaptureHoldRequest {
        payer,
        id,
        amount,
        legs,
        capture_id,
        r#final,
        over,
        force,
        metadata,
        effective_at,
        effective_day,
    };
    api.capture_hold(&caller, request).await.map(outcome)
}

/// Raises, lowers, extends or shortens a hold, once however often it is sent.
#[utoipa::path(post, path = "/v1/accounts/{payer}/holds/{id}/adjust", request_body = NewAdjustment,
    params(("payer" = String, Path), ("id" = String, Path)), responses(
    (status = 200, body = HoldReceipt, description = "Adjusted, whatever has become of the hold since."),
    (status = 422, body = HoldReceipt, description = "Declined. The hold stays as it was.")))]
async fn adjust_hold(
    State(api): State<Arc<Api>>,
    Segments((payer, id)): Segments<(String, String)>,
    Payload(NewAdjustment { id: adjustment_id, legs, expires_in_ms }): Payload<NewAdjustment>,
) -> Outcome<HoldReceipt> {
    let payer = number("payer", &payer)?;
    let receipt = api
        .adjust_hold(AdjustHoldRequest { payer, id, adjustment_id, legs, expires_in_ms })
        .await?;
    Ok((status_of(&receipt.reason), Json(receipt)))
}

/// Gives back what is left of a hold.
#[utoipa::path(post, path = "/v1/accounts/{payer}/holds/{id}/void", request_body = Void,
    params(("payer" = String, Path), ("id" = String, Path)), responses(
    (status = 200, body = Receipt, description = "Voided."),
    (status = 422, body = Receipt, description = "Declined.")))]
async fn void_hold(
    State(api): State<Arc<Api>>,
    Segments((payer, id)): Segments<(String, String)>,
    Payload(Void {}): Payload<Void>,
) -> Outcome<Receipt> {
    api.void_hold(VoidHoldRequest { payer: number("payer", &payer)?, id }).await.map(outcome)
}

/// Looks a hold up under any account that it debits, now or at a past timestamp.
#[utoipa::path(get, path = "/v1/accounts/{payer}/holds/{id}",
    params(("payer" = String, Path), ("id" = String, Path),
        ("at" = Option<String>, Query, description = "A timestamp or an RFC 3339 time.")),
    responses((status = 200, body = RecordedHold, description = "Done.")))]
async fn get_hold(
    State(api): State<Arc<Api>>,
    Segments((payer, id)): Segments<(String, String)>,
    RawQuery(query): RawQuery,
) -> Answer<RecordedHold> {
    let (payer, at) = (number("payer", &payer)?, moment(&query, "at")?);
    api.get_hold(GetHoldRequest { payer, id, at }).await.map(Json)
}

/// Lists the holds that are in force against an account, newest first.
#[utoipa::path(get, path = "/v1/accounts/{id}/holds",
    params(("id" = String, Path),
        ("limit" = Option<u32>, Query, description = "1 to 1,000; 100 by default."),
        ("cursor" = Option<String>, Query, description = "The `next` of the previous page.")),
    responses((status = 200, body = HoldPage, description = "Done.")))]
async fn list_holds(
    State(api): State<Arc<Api>>,
    Segments(id): Segments<String>,
    RawQuery(query): RawQuery,
) -> Answer<HoldPage> {
    let (account, limit) = (number("id", &id)?, parameter(&query, "limit")?);
    let request =
        ListHoldsRequest { account, limit, cursor: text(&query, "cursor"), numeric_cursor: None };
    api.list_holds(request).await.map(Json)
}

/// Defines the route of a change of state.
macro_rules! state_change {
    ($(#[doc = $doc:literal])* $name:ident, $path:literal) => {
        $(#[doc = $doc])*
        #[utoipa::path(post, path = $path, request_body = StateChange,
            params(("account" = String, Path)), responses(
            (status = 200, body = Receipt, description = "It is so, or already was."),
            (status = 422, body = Receipt, description = "Declined.")))]
        async fn $name(
            State(api): State<Arc<Api>>,
            Segments(account): Segments<String>,
            caller: Caller,
            Payload(StateChange { id }): Payload<StateChange>,
        ) -> Outcome<Receipt> {
            let account = number("account", &account)?;
            api.$name(&caller, ChangeStateRequest { account, id, sweep_to: None }).await.map(outcome)
        }
    };
}

state_change! {
    /// Has every transfer, hold and capture that touches an account declined.
    freeze_account, "/v1/accounts/{account}/freeze"
}

state_change! {
    /// Undoes a freeze.
    unfreeze_account, "/v1/accounts/{account}/unfreeze"
}

/// Closes an account for good, if it has nothing held, and its balance is zero or is swept away.
#[utoipa::path(post, path = "/v1/accounts/{account}/close", request_body = Closing,
    params(("account" = String, Path)), responses(
    (status = 200, body = Receipt, description = "It is so, or already was."),
    (status = 422, body = Receipt, description = "Declined.")))]
async fn close_account(
    State(api): State<Arc<Api>>,
    Segments(account): Segments<String>,
    caller: Caller,
    Payload(Closing { id, sweep_to }): Payload<Closing>,
) -> Outcome<Receipt> {
    let account = number("account", &account)?;
    api.close_account(&caller, ChangeStateRequest { account, id, sweep_to }).await.map(outcome)
}

/// Sets how far an account may be overdrawn.
#[utoipa::path(post, path = "/v1/accounts/{account}/credit_limit",
    request_body = CreditLimitChange, params(("account" = String, Path)), responses(
    (status = 200, body = Receipt, description = "Set."),
    (status = 422, body = Receipt, description = "Declined.")))]
async fn set_credit_limit(
    State(api): State<Arc<Api>>,
    Segments(account): Segments<String>,
    caller: Caller,
    Payload(CreditLimitChange { id, credit_limit }): Payload<CreditLimitChange>,
) -> Outcome<Receipt> {
    let request = SetCreditLimitRequest { account: number("account", &account)?, id, credit_limit };
    api.set_credit_limit(&caller, request).await.map(outcome)
}

/// Replaces an account's limits. Loosening one takes a role as high as any that set or repeated it.
#[utoipa::path(post, path = "/v1/accounts/{account}/limits",
    request_body = LimitsChange, params(("account" = String, Path)), responses(
    (status = 200, body = Receipt, description = "Set."),
    (status = 422, body = Receipt, description = "Declined.")))]
async fn set_limits(
    State(api): State<Arc<Api>>,
    Segments(account): Segments<String>,
    caller: Caller,
    Payload(change): Payload<LimitsChange>,
) -> Outcome<Receipt> {
    let LimitsChange { id, min_balance, max_balance, block_debits, daily_debits } = change;
    let account = number("account", &account)?;
    let request =
        SetLimitsRequest { account, id, min_balance, max_balance, block_debits, daily_debits };
    api.set_limits(&caller, request).await.map(outcome)
}

/// Replaces an account's metadata.
#[utoipa::path(post, path = "/v1/accounts/{account}/metadata",
    request_body = MetadataChange, params(("account" = String, Path)), responses(
    (status = 200, body = Receipt, description = "Set."),
    (status = 422, body = Receipt, description = "Declined.")))]
async fn set_metadata(
    State(api): State<Arc<Api>>,
    Segments(account): Segments<String>,
    caller: Caller,
    Payload(MetadataChange { id, metadata }): Payload<MetadataChange>,
) -> Outcome<Receipt> {
    let request = SetMetadataRequest { account: number("account", &account)?, id, metadata };
    api.set_metadata(&caller, request).await.map(outcome)
}

/// Reads an account's metadata, now or at a past timestamp.
#[utoipa::path(get, path = "/v1/accounts/{account}/metadata",
    params(("account" = String, Path), ("at" = Option<String>, Query, description = "A timestamp or an RFC 3339 time.")),
    responses((status = 200, body = AccountMetadata, description = "Done.")))]
async fn get_metadata(
    State(api): State<Arc<Api>>,
    Segments(account): Segments<String>,
    RawQuery(query): RawQuery,
) -> Answer<AccountMetadata> {
    let (id, at) = (number("account", &account)?, moment(&query, "at")?);
    api.get_metadata(GetAccountRequest { id, at, ..Default::default() }).await.map(Json)
}
