//! Reads where a request's page is to begin.

use tally_client::{Cursor, Invalid, Start, Timestamp};

/// The `cursor` of a list. gRPC would pass over an unknown field, so the numeric one is there to be refused.
pub fn cursor(text: Option<&str>, numeric: Option<u64>) -> Result<Option<Cursor>, Invalid> {
    if numeric.is_some() {
        let problem = "is opaque text, and no longer a number. Generate your gRPC code from the \
                       present ledger.proto, or upgrade your library";
        return Err(Invalid::new("cursor", problem));
    }
    text.filter(|text| !text.is_empty()).map(str::parse).transpose()
}

/// Where a page of the change feed or the action log begins.
pub fn start(
    text: Option<&str>,
    since: Option<u64>,
    after: Option<u64>,
) -> Result<Option<Start>, Invalid> {
    if after.is_some() {
        return Err(refusal_of_after());
    }
    match (cursor(text, None)?, since) {
        (Some(_), Some(_)) => Err(Invalid::new("since", "cannot go with `cursor`")),
        (Some(cursor), None) => Ok(Some(Start::Cursor(cursor))),
        (None, since) => Ok(since.map(|since| Start::Since(Timestamp(since)))),
    }
}

/// Why the change feed and the action log take no `after`, and what to do instead.
pub fn refusal_of_after() -> Invalid {
    let problem = "is no longer taken, since a timestamp does not say which history it is of. Pass \
                   a stored timestamp once as `since`, and from then on each page's `cursor`";
    Invalid::new("after", problem)
}
