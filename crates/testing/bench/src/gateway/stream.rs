//! A client of the streaming call, with one stream at a time.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use foldhash::HashMap;
use futures::stream;
use parking_lot::Mutex;
use tally_client::{Credentials, Error, grpc};
use tally_server::proto::{
    StreamAnswer, StreamRequest, StreamRequests, ledger_stream_client::LedgerStreamClient,
    stream_request::Call,
};
use tokio::sync::mpsc;

use super::Done;

/// A message ends with the request that takes it over this size. That leaves room for the largest.
const MESSAGE_BYTES: usize = 256 << 10;
/// The pause once every node has been tried in vain.
const RECONNECT_PAUSE: Duration = Duration::from_millis(50);

type Queue = mpsc::Receiver<(Call, Done)>;
type Trouble = Box<dyn std::error::Error + Send + Sync>;

pub struct Stream {
    sender: mpsc::Sender<(Call, Done)>,
    strays: Arc<AtomicU64>,
}

impl Stream {
    pub fn start(addresses: Vec<String>, credentials: Option<Credentials>, room: usize) -> Self {
        let (sender, queue) = mpsc::channel(room);
        let strays = Arc::new(AtomicU64::new(0));
        tokio::spawn(run(addresses, credentials, queue, strays.clone()));
        Self { sender, strays }
    }

    /// How many answers had a tag that was never sent, or had been answered already.
    pub fn strays(&self) -> u64 {
        self.strays.load(Relaxed)
    }

    pub fn send(&self, call: Call, done: Done) {
        if let Err(refused) = self.sender.try_send((call, done)) {
            refused.into_inner().1(Err(Error::Overloaded));
        }
    }
}

/// Keeps a stream open to one node after another.
async fn run(
    addresses: Vec<String>,
    credentials: Option<Credentials>,
    mut queue: Queue,
    strays: Arc<AtomicU64>,
) {
    let mut failures = 0;
    for address in addresses.iter().cycle() {
        let unanswered = Mutex::new(HashMap::default());
        let opened =
            converse(address, credentials.as_ref(), &mut queue, &unanswered, &strays).await;
        unanswered.lock().drain().for_each(|(_, done)| done(Err(Error::OutcomeUnknown)));
        failures = if opened.is_ok() { 0 } else { failures + 1 };
        if failures >= addresses.len() {
            while let Ok((_, done)) = queue.try_recv() {
                done(Err(Error::Unavailable));
            }
            tokio::time::sleep(RECONNECT_PAUSE).await;
        }
        if queue.is_closed() {
            return;
        }
    }
}

/// Carries requests until the stream ends. Fails if it could not be opened.
async fn converse(
    address: &str,
    credentials: Option<&Credentials>,
    queue: &mut Queue,
    unanswered: &Mutex<HashMap<u64, Done>>,
    strays: &AtomicU64,
) -> Result<(), Trouble> {
    let mut client = LedgerStreamClient::new(grpc::channel(address, credentials).await?);
    let (sender, mut messages) = mpsc::channel(1);
    let messages = stream::poll_fn(move |context| messages.poll_recv(context));
    let mut answers = client.exchange(messages).await?.into_inner();
    let send = async {
        let mut tags = 0..;
        // Requests gather while the stream has no room, and then go as one message.
        while let Ok(room) = sender.reserve().await
            && let Some(first) = queue.recv().await
        {
            let (mut requests, mut bytes, mut next) = (Vec::new(), 0, Some(first));
            let mut unanswered = unanswered.lock();
            while let Some((call, done)) = next.take() {
                let tag = tags.next().expect("there are enough tags");
                bytes += call.encoded_len();
                requests.push(StreamRequest { tag, call: Some(call) });
                unanswered.insert(tag, done);
                if bytes < MESSAGE_BYTES {
                    next = queue.try_recv().ok();
                }
            }
            room.send(StreamRequests { requests });
        }
        // A node that is stopping still answers what it has started.
        std::future::pending().await
    };
    let receive = async {
        while let Ok(Some(message)) = answers.message().await {
            let mut unanswered = unanswered.lock();
            for StreamAnswer { tag, reply } in message.answers {
                match unanswered.remove(&tag) {
                    Some(done) => done(reply.ok_or(Error::Unintelligible)),
                    None => _ = strays.fetch_add(1, Relaxed),
                }
            }
        }
    };
    tokio::select! {
        () = send => {}
        () = receive => {}
    }
    Ok(())
}
