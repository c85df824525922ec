//! What a request's headers say about the request itself: what to call it, and how long its client waits.
//!
//! | Header | Meaning |
//! |---|---|
//! | `x-request-id` | The request's name in the log. Every reply has it |
//! | `traceparent` | A [W3C trace context]. It is logged, and its trace id names a request that has no name |
//! | `grpc-timeout` | A [gRPC deadline]. Nothing more is sent to the cluster for the request after that |
//!
//! A value that is malformed is ignored, as the trace context's standard asks.
//!
//! [W3C trace context]: https://www.w3.org/TR/trace-context/
//! [gRPC deadline]: https://github.com/grpc/grpc/blob/master/doc/PROTOCOL-HTTP2.md

use std::time::{Duration, Instant};

use axum::http::{HeaderMap, HeaderName, HeaderValue, Response};
use futures::FutureExt;

const REQUEST_ID: HeaderName = HeaderName::from_static("x-request-id");
const TRACEPARENT: HeaderName = HeaderName::from_static("traceparent");
const GRPC_TIMEOUT: HeaderName = HeaderName::from_static("grpc-timeout");
const MAX_ID_BYTES: usize = 128;
/// A node gives up a tenth of the client's time early, but no more than this. The client may then hear
/// that nothing happened, where its own deadline would leave it in doubt.
const MAX_REPLY_MARGIN: Duration = Duration::from_millis(50);

tokio::task_local! {
    static CURRENT: RequestContext;
}

#[derive(Clone, Debug)]
pub struct RequestContext {
    pub id: HeaderValue,
    pub traceparent: Option<String>,
    deadline: Option<Instant>,
}

impl RequestContext {
    /// It copies what it keeps, so that the connection can reuse the headers' buffer.
    pub fn of(headers: &HeaderMap) -> Self {
        let text = |name| headers.get::<HeaderName>(name)?.to_str().ok();
        let traceparent = text(TRACEPARENT).and_then(parse_traceparent);
        let given = text(REQUEST_ID).filter(|id| is_fit_id(id));
        let id = match given.or(traceparent.map(|(_, trace_id)| trace_id)) {
            Some(id) => HeaderValue::from_str(id).expect("it came from a header"),
            None => rand::random::<u64>().into(),
        };
        let timeout = text(GRPC_TIMEOUT).and_then(parse_grpc_timeout);
        let deadline = timeout.map(|it| Instant::now() + it - (it / 10).min(MAX_REPLY_MARGIN));
        Self { id, traceparent: traceparent.map(|(known, _)| known.into()), deadline }
    }

    /// That of the request which this task is serving. A stream's requests have none.
    pub fn current() -> Option<Self> {
        CURRENT.try_with(Clone::clone).ok()
    }

    /// Runs `answer` in this context, and has its response name the request.
    pub fn serve<B>(
        self,
        answer: impl Future<Output = Response<B>>,
    ) -> impl Future<Output = Response<B>> {
        let id = self.id.clone();
        CURRENT.scope(self, answer).map(|mut response| {
            response.headers_mut().insert(REQUEST_ID, id);
            response
        })
    }
}

/// `deadline`, or that of the current request's client if it is sooner.
pub fn within_clients(deadline: Instant) -> Instant {
    clients_deadline().map_or(deadline, |clients| clients.min(deadline))
}

/// When the node gives up on the current request for its client's sake, if it does.
fn clients_deadline() -> Option<Instant> {
    CURRENT.try_with(|context| context.deadline).ok().flatten()
}

/// Has `work` give up this much sooner for the client's sake, since the answer takes so long to make. It keeps
/// at least two thirds of the time that is left.
pub async fn leaving_time_to_answer<T>(time: Duration, work: impl Future<Output = T>) -> T {
    let Some(deadline) = clients_deadline() else { return work.await };
    let left = deadline.saturating_duration_since(Instant::now());
    let deadline = Some(deadline - time.min(left / 3));
    CURRENT.scope(RequestContext { deadline, ..CURRENT.get() }, work).await
}

fn is_fit_id(id: &str) -> bool {
    (1..=MAX_ID_BYTES).contains(&id.len()) && id.bytes().all(|byte| byte.is_ascii_graphic())
}

/// The four fields that every version has, and the trace id among them.
fn parse_traceparent(text: &str) -> Option<(&str, &str)> {
    const WIDTHS: [usize; 4] = [2, 32, 16, 2];
    let (known, rest) = text.split_at_checked(WIDTHS.iter().sum::<usize>() + WIDTHS.len() - 1)?;
    let fields: [&str; 4] = Vec::from_iter(known.split('-')).try_into().ok()?;
    let [version, trace_id, parent_id, _flags] = fields;
    let is_zero = |field: &str| field.bytes().all(|digit| digit == b'0');
    let is_valid = fields.map(str::len) == WIDTHS
        && known.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f' | b'-'))
        && version != "ff"
        && !is_zero(trace_id)
        && !is_zero(parent_id)
        && (rest.is_empty() || version != "00" && rest.starts_with('-'));
    is_valid.then_some((known, trace_id))
}

/// Up to eight digits, and a unit.
fn parse_grpc_timeout(text: &str) -> Option<Duration> {
    let (digits, unit) = text.split_at_checked(text.len().checked_sub(1).filter(|it| *it <= 8)?)?;
    let unit = match unit {
        "H" => Duration::from_secs(3600),
        "M" => Duration::from_secs(60),
        "S" => Duration::from_secs(1),
        "m" => Duration::from_millis(1),
        "u" => Duration::from_micros(1),
        "n" => Duration::from_nanos(1),
        _ => return None,
    };
    Some(unit * digits.parse().ok()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRACE_ID: &str = "0123456789abcdef0123456789abcdef";

    #[test]
    fn only_a_valid_traceparent_is_kept() {
        let valid = format!("00-{TRACE_ID}-00000000000000aa-01");
        assert_eq!(parse_traceparent(&valid), Some((&*valid, TRACE_ID)));
        let later = valid.replacen("00", "01", 1);
        assert_eq!(parse_traceparent(&format!("{later}-more")), Some((&*later, TRACE_ID)));
        for invalid in [
            format!("{valid}-more"),
            valid.to_uppercase(),
            valid.replacen("00", "ff", 1),
            valid.replace("aa", "00"),
            valid.replace(TRACE_ID, &"0".repeat(32)),
            valid.replacen("0-0", "-00", 1),
            String::new(),
        ] {
            assert_eq!(parse_traceparent(&invalid), None, "{invalid}");
        }
    }

    #[test]
    fn a_timeout_has_up_to_eight_digits_and_a_unit() {
        assert_eq!(parse_grpc_timeout("250m"), Some(Duration::from_millis(250)));
        assert_eq!(parse_grpc_timeout("99999999H"), Some(Duration::from_secs(99_999_999 * 3600)));
        for invalid in ["", "S", "5", "5s", "-5S", "100000000n"] {
            assert_eq!(parse_grpc_timeout(invalid), None, "{invalid}");
        }
    }
}
