//! The node's word on each session's token, for as long as the session lasts.
//!
//! A node keeps a routing session open only while its token passes. So one such session is held for each token
//! that is in use. It carries no calls, and its end is the end of that token's SQL sessions.

use std::{collections::HashMap, time::Duration};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared, WeakShared},
    stream,
};
use parking_lot::Mutex;
use tally_client::{
    Error,
    grpc::{
        self, denial,
        proto::{Batch, routing_client::RoutingClient},
    },
};
use tally_security::{AUDIT_HEADER, Credentials, Token, TokenHash, Trust};
use tokio::time::{sleep, timeout};
use tonic::{Request, Streaming};

/// How long the node may take to vouch for a token.
const CHECK_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Ends, with the reason, when the node no longer vouches for a token.
pub type Lapse = Shared<BoxFuture<'static, Error>>;

/// The tokens that sessions have logged in with.
pub struct Tokens {
    /// The node's gRPC address.
    node: String,
    trust: Trust,
    watched: Mutex<HashMap<TokenHash, WeakShared<BoxFuture<'static, Error>>>>,
}

impl Tokens {
    pub fn new(node: String, trust: Trust) -> Self {
        Self { node, trust, watched: Mutex::default() }
    }

    pub fn credentials(&self, token: Token) -> Credentials {
        Credentials { ca: self.trust.clone(), token }
    }

    /// Fails unless the node says that `token` may audit.
    pub async fn watch(&self, token: Token) -> Result<Lapse, Error> {
        let (hash, node, credentials) = (token.hash(), self.node.clone(), self.credentials(token));
        let mut session = open(&node, &credentials).await?;
        let mut watched = self.watched.lock();
        watched.retain(|_, it| it.upgrade().is_some_and(|lapse| lapse.peek().is_none()));
        if let Some(lapse) = watched.get(&hash).and_then(WeakShared::upgrade) {
            return Ok(lapse);
        }
        let lapse = async move {
            loop {
                if let Some(denial) = session.message().await.err().as_ref().and_then(denial) {
                    return denial.into();
                }
                // The connection may only have ended with a certificate that has since been renewed.
                session = match open(&node, &credentials).await {
                    Ok(session) => session,
                    Err(error) => return error,
                };
            }
        };
        let lapse = lapse.boxed().shared();
        watched.extend(lapse.downgrade().map(|weak| (hash, weak)));
        Ok(lapse)
    }
}

async fn open(node: &str, credentials: &Credentials) -> Result<Streaming<Batch>, Error> {
    let insist = async {
        loop {
            if let Ok(channel) = grpc::channel(node, Some(credentials)).await {
                let mut request = Request::new(stream::pending());
                request.metadata_mut().insert(AUDIT_HEADER, 1.into());
                match RoutingClient::new(channel).session(request).await.map_err(|it| denial(&it)) {
                    Ok(session) => return Ok(session.into_inner()),
                    Err(Some(denial)) => return Err(denial.into()),
                    Err(None) => {}
                }
            }
            sleep(RETRY_PAUSE).await;
        }
    };
    timeout(CHECK_TIMEOUT, insist).await.unwrap_or(Err(Error::Unavailable))
}
