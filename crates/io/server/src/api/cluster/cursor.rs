//! The cursor of a list of ranges. It is the position at which the next page begins, unless that has somebody's
//! text, such as a name. A `monitor` may not read that, so such a cursor names ranges by their ids instead.

use tally_client::{Client, RangeId, RangeInfo, Tenant};
use tally_types::{Position, Span, wire};

use crate::{api::Result, proto::Problem};

/// How many ranges are described at a time, in the search for one id.
const SEARCH_PAGE: usize = 64;

/// The cursor of the page that follows the range `last`.
pub async fn after(client: &Client, last: &RangeInfo) -> Result<String> {
    let end = &last.span().end;
    let Some(opaque) = Tenant::NOBODY.opaque_around(end) else {
        return Ok(hex::encode(wire::encode(end)));
    };
    let next = client.ranges_from(end.clone(), 1).await?;
    let ids = Vec::from_iter(next.iter().chain([last]).map(|range| range.id));
    Ok(hex::encode(wire::encode(&(opaque, ids))))
}

/// Where the page with this cursor begins.
pub async fn position(client: &Client, cursor: &str) -> Result<Position> {
    let bytes = hex::decode(cursor).unwrap_or_default();
    // With a position of its own choice, a caller could find a bound by bisection.
    let is_public = |position: &Position| Tenant::NOBODY.opaque_around(position).is_none();
    let position = match wire::decode::<(Span, Vec<RangeId>)>(&bytes) {
        Ok((opaque, ids)) if is_public(&opaque.start) && is_public(&opaque.end) => {
            Some(last_start(client, opaque, &ids).await?)
        }
        _ => wire::decode(&bytes).ok().filter(is_public),
    };
    let position = position.filter(|position| *position < Position::last());
    position.ok_or_else(|| Problem::invalid("cursor", "is not the `next` of a page of ranges"))
}

/// The start of the last range in `span` that has one of these ids. A range keeps its start until it is merged away.
/// If all have been, it is the span's own start, so that no range is left out.
async fn last_start(client: &Client, span: Span, ids: &[RangeId]) -> Result<Position> {
    let (mut found, mut from) = (span.start.clone(), span.start);
    while from < span.end {
        let ranges = client.ranges_from(from, SEARCH_PAGE).await?;
        if let Some(range) = ranges.iter().rfind(|range| ids.contains(&range.id)) {
            found = range.span().start.clone();
            if range.id == ids[0] {
                break;
            }
        }
        let Some(last) = ranges.last() else { break };
        from = last.span().end.clone();
    }
    Ok(found)
}
