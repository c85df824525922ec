//! A webhook, signed as [Standard Webhooks](https://www.standardwebhooks.com) specifies.

use std::time::{Duration, UNIX_EPOCH};

use base64::prelude::{BASE64_STANDARD, Engine};
use reqwest::{
    StatusCode, Url,
    header::{CONTENT_TYPE, RETRY_AFTER},
    redirect::Policy,
};
use ring::{
    digest::{SHA256, digest},
    hmac,
};
use rustls::ClientConfig;
use tally_client::Invalid;

use crate::{
    Event,
    sink::{Failure, Sink},
};

const MAX_EVENTS: usize = 1000;
const MAX_BYTES: usize = 512 << 10;
/// A receiver cannot put the next try off for longer.
const MAX_RETRY_AFTER: Duration = Duration::from_secs(300);

pub(crate) struct Webhook {
    url: Url,
    key: hmac::Key,
    http: reqwest::Client,
}

impl Webhook {
    pub fn new(url: &str, tls: Option<ClientConfig>, secret: &str) -> Result<Self, Invalid> {
        let url = Url::parse(url).map_err(|error| Invalid::new("--to", error.to_string()))?;
        if !url.username().is_empty() || url.password().is_some() {
            let problem = "must have no user or password. A receiver checks the signature";
            return Err(Invalid::new("--to", problem));
        }
        let http = reqwest::Client::builder()
            .redirect(Policy::none())
            .user_agent(concat!("tallydb/", env!("CARGO_PKG_VERSION")));
        let http = match tls {
            Some(tls) => http.use_preconfigured_tls(tls),
            None => http.tls_built_in_root_certs(false),
        };
        let http = http.build().map_err(|error| Invalid::new("--to", describe(error)))?;
        Ok(Self { url, key: key(secret)?, http })
    }

    /// Its scheme, host and port. A path or a query may be a secret.
    pub fn origin(&self) -> String {
        self.url.origin().ascii_serialization()
    }

    pub fn url(&self) -> &str {
        self.url.as_str()
    }
}

impl Sink for Webhook {
    fn max_batch(&self) -> (usize, usize) {
        (MAX_EVENTS, MAX_BYTES)
    }

    async fn send(&mut self, _: u64, events: &[Event]) -> Result<(), Failure> {
        let list = Vec::from_iter(events.iter().map(|event| &event.json[..])).join(&b',');
        let body = [br#"{"events":["#, &list[..], b"]}"].concat();
        // A receiver may drop a request whose id it has seen, so only the same events may have the same id.
        let id = format!("msg_{}", hex::encode(&digest(&SHA256, &body).as_ref()[..16]));
        let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let request = self
            .http
            .post(self.url.clone())
            .header(CONTENT_TYPE, "application/json")
            .header("webhook-signature", signature(&self.key, &id, now, &body))
            .header("webhook-id", id)
            .header("webhook-timestamp", now);
        let sent = request.body(body).send().await;
        let response = sent.map_err(|error| Failure::Unavailable(describe(error), None))?;
        // The body is not shown, since it may quote the request.
        let answer = format!("it answered {}", response.status());
        match response.status() {
            status if status.is_success() => Ok(()),
            StatusCode::BAD_REQUEST
            | StatusCode::PAYLOAD_TOO_LARGE
            | StatusCode::UNPROCESSABLE_ENTITY => Err(Failure::Refused(answer)),
            status if status.is_redirection() => {
                Err(Failure::Unavailable(format!("{answer}, and no redirect is followed"), None))
            }
            _ => {
                let seconds = response.headers().get(RETRY_AFTER);
                let seconds = seconds.and_then(|it| it.to_str().ok()?.parse().ok());
                let wait = seconds.map(|it| Duration::from_secs(it).min(MAX_RETRY_AFTER));
                Err(Failure::Unavailable(answer, wait))
            }
        }
    }
}

fn describe(error: reqwest::Error) -> String {
    format!("{:#}", anyhow::Error::from(error.without_url()))
}

/// A secret in the standard's form is decoded. Any other is the key as it stands.
fn key(secret: &str) -> Result<hmac::Key, Invalid> {
    let bytes = match secret.strip_prefix("whsec_") {
        Some(encoded) => BASE64_STANDARD.decode(encoded.trim()).ok().filter(|it| !it.is_empty()),
        None => Some(secret.into()),
    };
    let problem = || Invalid::new("TALLYDB_WEBHOOK_SECRET", "must go on in Base64 after whsec_");
    Ok(hmac::Key::new(hmac::HMAC_SHA256, &bytes.ok_or_else(problem)?))
}

fn signature(key: &hmac::Key, id: &str, timestamp: u64, body: &[u8]) -> String {
    let mut signed = hmac::Context::with_key(key);
    signed.update(format!("{id}.{timestamp}.").as_bytes());
    signed.update(body);
    format!("v1,{}", BASE64_STANDARD.encode(signed.sign()))
}

#[test]
fn a_signature_is_that_of_the_standards_own_example() {
    let example = key("whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw").unwrap();
    let (id, body) = ("msg_p5jXN8AQM9LWM0D4loKWxJek", br#"{"test": 2432232314}"#);
    let expected = "v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE=";
    assert_eq!(signature(&example, id, 1614265330, body), expected);
    assert!(key("whsec_").is_err() && key("whsec_?").is_err());
}
