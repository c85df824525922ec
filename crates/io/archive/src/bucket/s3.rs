//! S3, and the checks of its replies that the library leaves out.
//!
//! The library takes any XML for a whole listing. It also gives up on a reply whose body breaks off, unless
//! that is a file, and on every status 400. So replies are checked below its loop of retries, where
//! a passing fault can be reported as a broken connection, which it does retry.

#[cfg(test)]
mod tests;

use std::{env, io, time::Duration};

use async_trait::async_trait;
use object_store::{
    ClientConfigKey, ClientOptions,
    aws::{AmazonS3Builder, AmazonS3ConfigKey, Checksum},
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
        HttpService, ReqwestConnector,
    },
};
use quick_xml::DeError;
use serde::Deserialize;

use super::REQUEST_TIMEOUT;

/// The errors that have a status of 4xx, though the same request may yet succeed.
const PASSING_CODES: [&str; 6] = [
    "BadDigest",
    "IncompleteBody",
    "OperationAborted",
    "RequestTimeout",
    "SlowDown",
    "XAmzContentSHA256Mismatch",
];

/// The limit on connecting includes the look-up of the store's name. The system's resolver asks up to three name servers, and
/// waits 5 s for each that is silent, which is all that the library would allow.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(20);

/// S3's settings: those of the `AWS_` variables, and our own defaults for the rest.
pub fn from_env() -> AmazonS3Builder {
    use AmazonS3ConfigKey::{Client, Endpoint, S3Endpoint};
    let mut s3 = AmazonS3Builder::from_env().with_http_connector(Connector);
    let endpoint = s3.get_config_value(&S3Endpoint).or(s3.get_config_value(&Endpoint));
    if endpoint.is_some_and(|endpoint| endpoint.starts_with("http://")) {
        s3 = s3.with_allow_http(true);
    }
    // Object Lock refuses an upload that has no checksum. The way out is that of Amazon's own tools.
    let checksums = env::var("AWS_REQUEST_CHECKSUM_CALCULATION").unwrap_or_default();
    if !checksums.eq_ignore_ascii_case("when_required") {
        s3 = s3.with_checksum_algorithm(Checksum::SHA256);
    }
    for (variable, key, default) in [
        ("AWS_TIMEOUT", ClientConfigKey::Timeout, REQUEST_TIMEOUT),
        ("AWS_CONNECT_TIMEOUT", ClientConfigKey::ConnectTimeout, CONNECT_TIMEOUT),
    ] {
        if env::var_os(variable).is_none() {
            s3 = s3.with_config(Client(key), format!("{}s", default.as_secs()));
        }
    }
    s3
}

#[derive(Debug)]
struct Connector;

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Checked(ReqwestConnector::default().connect(options)?)))
    }
}

#[derive(Debug)]
struct Checked(HttpClient);

#[async_trait]
impl HttpService for Checked {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let mut parameters = request.uri().query().unwrap_or_default().split('&');
        let is_listing = parameters.any(|parameter| parameter == "list-type=2");
        let is_download = request.method() == "GET" && !is_listing;
        let response = self.0.execute(request).await?;
        let is_success = response.status().is_success();
        if is_download && is_success {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let body = body.bytes().await.map_err(passing)?;
        if is_listing && is_success {
            check_listing(&body)?;
        } else if let Ok(Reply::Error { code }) = quick_xml::de::from_reader(&body[..])
            && PASSING_CODES.contains(&&*code)
        {
            return Err(passing(code));
        }
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

/// A reply, by its root element.
#[derive(Deserialize)]
#[serde(rename_all_fields = "PascalCase")]
enum Reply {
    ListBucketResult {
        #[serde(default)]
        is_truncated: bool,
        #[serde(default)]
        next_continuation_token: String,
    },
    Error {
        code: String,
    },
}

/// Fails unless this is a whole page of a listing, which is the last or leads to the next.
fn check_listing(body: &[u8]) -> Result<(), HttpError> {
    let lasting = |problem| HttpError::new(HttpErrorKind::Decode, io::Error::other(problem));
    match quick_xml::de::from_reader(body) {
        Ok(Reply::ListBucketResult { is_truncated: true, next_continuation_token })
            if next_continuation_token.is_empty() =>
        {
            Err(lasting("the listing is cut short, and has no continuation token"))
        }
        Ok(Reply::ListBucketResult { .. }) => Ok(()),
        Ok(Reply::Error { code }) => Err(passing(code)),
        Err(DeError::Custom(_)) => Err(lasting("the reply is not a listing")),
        Err(broken_off) => Err(passing(broken_off)),
    }
}

fn passing(cause: impl ToString) -> HttpError {
    HttpError::new(HttpErrorKind::Interrupted, io::Error::other(cause.to_string()))
}
