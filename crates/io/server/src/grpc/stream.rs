//! The `LedgerStream` service: the life of one stream. [`Window`] runs its requests.
//!
//! A stream has no task of its own. It reads requests only while the transport asks it for answers,
//! so a client that stops reading is soon not read from either.

use std::{sync::Arc, time::Instant, vec};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream, stream::BoxStream};
use tally_client::Error;
use tally_security::Role;
use tokio_util::sync::CancellationToken;
use tonic::{Request, Response, Status, Streaming};

use crate::{
    access::Grant,
    api::{Api, Window},
    proto::{Problem, StreamAnswers, StreamRequest, StreamRequests, ledger_stream_server},
};

/// The largest message of requests.
pub const MAX_REQUESTS_BYTES: usize = 1 << 20;
/// Other tasks get a turn after this many of a message's requests have been started.
const REQUESTS_PER_TURN: usize = 1024;

pub struct LedgerStream {
    pub api: Arc<Api>,
    /// Has every stream finish what it has started, and end.
    pub stop: CancellationToken,
}

#[tonic::async_trait]
impl ledger_stream_server::LedgerStream for LedgerStream {
    type ExchangeStream = BoxStream<'static, Result<StreamAnswers, Status>>;

    async fn exchange(
        &self,
        request: Request<Streaming<StreamRequests>>,
    ) -> Result<Response<Self::ExchangeStream>, Status> {
        let (_, mut extensions, messages) = request.into_parts();
        let (grant, stop) = (extensions.remove::<Grant>(), self.stop.clone());
        let window = Window::new(self.api.clone(), grant.as_ref().map_or(Role::Admin, Grant::role));
        let cut_off = async move {
            let lapse = stop.run_until_cancelled(Grant::lapse(grant.as_ref())).await;
            let problem = lapse
                .unwrap_or_else(|| Problem::because(Error::Unavailable, "the node is stopping"));
            // Its code would promise that nothing happened, which only a request's own answer can.
            let status = Status::from(problem);
            Status::new(status.code(), status.message())
        };
        let exchange = Exchange {
            messages,
            unstarted: vec::IntoIter::default(),
            window,
            cut_off: cut_off.boxed(),
            ending: None,
        };
        let answers = stream::unfold(Box::new(exchange), async |mut exchange| {
            Some((exchange.next().await?, exchange))
        });
        Ok(Response::new(answers.fuse().boxed()))
    }
}

struct Exchange {
    messages: Streaming<StreamRequests>,
    /// What is left of the last message.
    unstarted: vec::IntoIter<StreamRequest>,
    window: Window,
    /// Says why, once the node stops or the caller's token lapses.
    cut_off: BoxFuture<'static, Status>,
    /// How the stream ends once its window is empty. No request is started after this is known.
    ending: Option<Result<(), Status>>,
}

impl Exchange {
    /// Starts requests until there are answers to send, or the stream ends.
    async fn next(&mut self) -> Option<Result<StreamAnswers, Status>> {
        while self.ending.is_none() {
            let (has_room, has_unstarted) = (self.window.has_room(), self.unstarted.len() > 0);
            tokio::select! {
                biased;
                status = &mut self.cut_off => self.ending = Some(Err(status)),
                answers = self.window.answers() => return Some(Ok(answers)),
                () = tokio::task::yield_now(), if has_room && has_unstarted => self.start_some(),
                message = self.messages.message(), if has_room && !has_unstarted => match message {
                    Ok(Some(StreamRequests { requests })) => {
                        self.unstarted = requests.into_iter();
                        self.start_some();
                    }
                    ending => self.ending = Some(ending.map(drop)),
                },
            }
        }
        if !self.window.is_empty() {
            return Some(Ok(self.window.answers().await));
        }
        self.ending.replace(Ok(()))?.err().map(Err)
    }

    fn start_some(&mut self) {
        let now = Instant::now();
        for request in self.unstarted.by_ref().take(REQUESTS_PER_TURN) {
            self.window.start(request, now);
            if !self.window.has_room() {
                return;
            }
        }
    }
}
