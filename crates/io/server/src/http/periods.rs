//! The routes that close periods.

use std::sync::Arc;

use axum::{Json, extract::State};
use utoipa_axum::{router::OpenApiRouter, routes};

use super::{Answer, extract::Payload};
use crate::{access::Caller, api::Api, proto::*};

pub fn routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new().routes(routes!(close_period)).routes(routes!(get_periods))
}

/// Closes every day up to one for good, so that nothing more can be dated on those days.
#[utoipa::path(post, path = "/v1/periods/close", request_body = ClosePeriodRequest,
    responses((status = 200, body = Receipt, description = "It is closed, or already was.")))]
async fn close_period(
    State(api): State<Arc<Api>>,
    caller: Caller,
    Payload(request): Payload<ClosePeriodRequest>,
) -> Answer<Receipt> {
    api.close_period(&caller, request).await.map(Json)
}

/// Says which days are closed.
#[utoipa::path(get, path = "/v1/periods", responses((status = 200, body = Periods, description = "Done.")))]
async fn get_periods(State(api): State<Arc<Api>>) -> Answer<Periods> {
    api.get_periods(GetPeriodsRequest {}).await.map(Json)
}
