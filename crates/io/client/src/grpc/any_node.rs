//! Calls outside the routing service that any node can answer.
//!
//! They go to the addresses that the client was given as well as to those that the nodes advertise. The second kind leads
//! nowhere from behind published ports, and the first may be a load balancer's, so no address is taken for one node's.

use std::{
    collections::BTreeMap,
    fmt,
    sync::{Arc, OnceLock},
    time::Duration,
};

use futures::{Stream, StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tally_types::{Failure, Rejection, Set};
use tokio::time::timeout;
use tonic::{Code, Status};

use super::{Book, Channel, MAX_ASKED, denial, stated_format};
use crate::{Client, Error, Invalid, Via, channel::CONNECT_TIMEOUT};

/// How many nodes are given one call.
const MAX_TRIES: usize = 3;

/// Reaches some node of a client's cluster.
#[derive(Default)]
pub struct AnyNode {
    book: Arc<Book>,
    channels: Mutex<BTreeMap<String, Channel>>,
    /// The addresses whose last call has failed. They come last.
    failed: Mutex<Set<String>>,
}

/// A node that has just said that it is of this cluster, and takes this client.
struct Greeted {
    address: String,
    channel: Channel,
    pinned: u8,
}

impl AnyNode {
    pub(super) fn new(book: Arc<Book>) -> Self {
        Self { book, ..Self::default() }
    }

    /// Has a few nodes in turn try an idempotent call, each for up to `limit`. A refusal ends that at once.
    pub async fn call<T>(
        &self,
        limit: Duration,
        call: impl AsyncFn(Channel) -> Result<T, Status>,
    ) -> Result<T, Error> {
        for _ in 0..MAX_TRIES {
            let (failed, others) =
                self.addresses().into_iter().partition(|it| self.failed.lock().contains(it));
            let Greeted { address, channel, .. } = match first(self.greet_all(others)).await {
                Err(error) if error.is_passing() => first(self.greet_all(failed)).await?,
                greeted => greeted?,
            };
            match timeout(limit, call(channel)).await {
                Ok(Ok(answer)) => {
                    self.failed.lock().remove(&address);
                    return Ok(answer);
                }
                Ok(Err(status)) => refuse(&status)?,
                Err(_) => {}
            }
            // A new connection may lead to another node.
            self.channels.lock().remove(&address);
            self.failed.lock().insert(address);
        }
        Err(Error::Unavailable)
    }

    /// A format that a node has just said it has pinned, and than which nothing stored before this call is newer.
    ///
    /// Every node pins a format before any uses it. But one that has lost its disk goes by its oldest until it hears from the
    /// directory, so one node's word is enough only together with the directory's.
    pub async fn pinned_format(&self, client: &Client) -> Result<u8, Error> {
        let directory = client.format(Via::RouteBriefly).await;
        let mut greetings = self.greet_all(self.addresses());
        let pinned = first(&mut greetings).await?.pinned;
        Ok(match directory {
            Ok(format) => pinned.max(format.active),
            Err(_) => {
                let others: Vec<_> = greetings.collect().await;
                others.into_iter().flatten().map(|it| it.pinned).fold(pinned, u8::max)
            }
        })
    }

    /// All that were given, and a few more, of which those with a connection come first.
    fn addresses(&self) -> Vec<String> {
        let given = &self.book.given;
        let mut all = Vec::from_iter(self.book.addresses.lock().values().cloned());
        all.retain(|address| !given.contains(address));
        all.shuffle(&mut rand::rng());
        all.sort_by_cached_key(|address| !self.channels.lock().contains_key(address));
        given.iter().cloned().chain(all.into_iter().take(MAX_ASKED)).collect()
    }

    fn greet_all(
        &self,
        addresses: Vec<String>,
    ) -> FuturesUnordered<impl Future<Output = Result<Greeted, Error>>> {
        addresses.into_iter().map(|address| self.greet(address)).collect()
    }

    async fn greet(&self, address: String) -> Result<Greeted, Error> {
        let known = self.channels.lock().get(&address).cloned();
        let channel = match known {
            Some(channel) => channel,
            None => self.book.dial(&address).await.or(Err(Error::Unavailable))?,
        };
        self.channels.lock().insert(address.clone(), channel.clone());
        let refusal = OnceLock::new();
        match timeout(CONNECT_TIMEOUT, self.book.greet(channel.clone(), &refusal)).await {
            Ok(Ok(Ok(answer))) => {
                return Ok(Greeted { address, channel, pinned: stated_format(answer.metadata()) });
            }
            Ok(Ok(Err(denied))) => refuse(&denied)?,
            Ok(Err(_)) | Err(_) => _ = self.channels.lock().remove(&address),
        }
        Err(match refusal.into_inner() {
            Some(Rejection::Invalid(release)) => Failure::Invalid(release).into(),
            // A node of another cluster is a node that is down.
            _ => Error::Unavailable,
        })
    }
}

impl fmt::Debug for AnyNode {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_tuple("AnyNode").field(&self.book.given).finish()
    }
}

/// The first node to take this client. Failing that, one node's refusal says more than the silence of another.
async fn first(
    mut greetings: impl Stream<Item = Result<Greeted, Error>> + Unpin,
) -> Result<Greeted, Error> {
    let mut why = Error::Unavailable;
    while let Some(greeting) = greetings.next().await {
        match greeting {
            Ok(greeted) => return Ok(greeted),
            Err(error) if error.is_passing() => {}
            Err(refusal) => why = refusal,
        }
    }
    Err(why)
}

/// Fails if any other node would give this answer too.
fn refuse(status: &Status) -> Result<(), Error> {
    if let Some(denial) = denial(status) {
        return Err(denial.into());
    }
    if matches!(status.code(), Code::InvalidArgument | Code::FailedPrecondition) {
        return Err(Invalid::new("request", status.message()).into());
    }
    Ok(())
}
