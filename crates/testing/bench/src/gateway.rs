//! The ways in that any language has: HTTP, unary gRPC and the streaming call. All go through
//! nodes' gateways.
//!
//! The streaming call's messages name every unary call too, so a request is one [`Call`] whichever
//! way it goes, and `translate` is all that the checker needs. None of these ways sends a request
//! twice. If a node dies, what it had is left unknown, and the next request goes to another node.

mod stream;
pub mod translate;
mod unary;

use anyhow::Context;
use tally_client::{Client, Error, with_retries};
use tally_server::proto::{stream_answer::Reply, stream_request::Call};

use self::{stream::Stream, unary::Unary};
use crate::Args;

/// How requests reach the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Via {
    /// The Rust client, which routes for itself
    Rust,
    /// One HTTP/1.1 request for each, to every node in turn
    Http,
    /// One gRPC call for each, to every node in turn
    Grpc,
    /// The streaming gRPC call: one stream for each thread
    Stream,
}

/// Takes a request's answer, or else why none came.
type Done = Box<dyn FnOnce(Result<Reply, Error>) + Send>;

/// One thread's way to the gateways.
pub enum Gateways {
    Unary(Unary),
    Stream(Stream),
}

impl Gateways {
    /// For the thread with this index, unless it is to route for itself. Beyond `max_in_flight`
    /// unanswered requests, new ones fail as overloaded.
    pub async fn connect(
        args: &Args,
        client: &Client,
        thread: usize,
        max_in_flight: usize,
    ) -> anyhow::Result<Option<Self>> {
        if args.via == Via::Rust {
            return Ok(None);
        }
        let nodes = with_retries(|| client.nodes()).await.context("cannot list the nodes")?;
        let address = |node: tally_types::NodeStatus| match args.via {
            Via::Http => node.member.http,
            _ => node.member.grpc,
        };
        let mut addresses: Vec<_> = nodes.into_iter().map(address).collect();
        let first = thread % addresses.len();
        addresses.rotate_left(first);
        let credentials = client.credentials().cloned();
        Ok(Some(match args.via {
            Via::Stream => Self::Stream(Stream::start(addresses, credentials, max_in_flight)),
            _ => Self::Unary(Unary::new(args, addresses, credentials, max_in_flight)?),
        }))
    }

    /// How many answers were to no request.
    pub fn strays(&self) -> u64 {
        match self {
            Self::Unary(_) => 0,
            Self::Stream(stream) => stream.strays(),
        }
    }

    /// Sends a request, and has `done` called once.
    pub fn send(&self, call: Call, done: impl FnOnce(Result<Reply, Error>) + Send + 'static) {
        match self {
            Self::Unary(unary) => unary.send(call, Box::new(done)),
            Self::Stream(stream) => stream.send(call, Box::new(done)),
        }
    }
}
