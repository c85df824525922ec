//! Look-ups of hosts' names, which serve a stale answer while no fresh one is to be had, as in RFC 8767.
//!
//! The system's resolver waits 5 s for each silent name server, which is longer than anyone here
//! waits for a connection. So look a name up first, with no time limit of your own, and then connect.
//! Only a name's first look-up is waited for to its end. A look-up goes on if its caller gives up, and
//! each name has one under way at most.
//!
//! A stale answer may lead to another machine. Every connection checks who is at its other end.

use std::{
    collections::BTreeMap,
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::Arc,
    thread,
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};

/// How long a look-up is waited for, if there is an earlier answer.
const FRESH_ANSWER_TIMEOUT: Duration = Duration::from_millis(250);

static NAMES: Mutex<BTreeMap<String, Name>> = Mutex::new(BTreeMap::new());

/// The socket addresses of `address`, which is `host:port`.
pub async fn resolve(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(literal) = address.parse() {
        return Ok(vec![literal]);
    }
    let name = NAMES.lock().entry(address.into()).or_default().clone();
    let address = address.to_owned();
    name.resolve(move || Ok(address.to_socket_addrs()?.collect())).await
}

#[derive(Clone, Default)]
struct Name(Arc<watch::Sender<State>>);

#[derive(Default)]
struct State {
    /// The last answer that was found.
    addresses: Option<Vec<SocketAddr>>,
    /// Why the last look-up that failed did so.
    failure: String,
    /// When the look-up that is under way began.
    began: Option<Instant>,
}

impl Name {
    async fn resolve(
        &self,
        look_up: impl FnOnce() -> io::Result<Vec<SocketAddr>> + Send + 'static,
    ) -> io::Result<Vec<SocketAddr>> {
        let began = self.begin(look_up);
        let mut states = self.0.subscribe();
        let is_known = states.borrow().addresses.is_some();
        let ended = async { drop(states.wait_for(|state| state.began != Some(began)).await) };
        match is_known {
            true => drop(timeout_at(began + FRESH_ANSWER_TIMEOUT, ended).await),
            false => ended.await,
        }
        let state = self.0.borrow();
        state.addresses.clone().ok_or_else(|| io::Error::other(state.failure.clone()))
    }

    /// Starts a look-up unless one is under way, and returns when that one began.
    fn begin(
        &self,
        look_up: impl FnOnce() -> io::Result<Vec<SocketAddr>> + Send + 'static,
    ) -> Instant {
        let mut began = Instant::now();
        let is_first = self.0.send_if_modified(|state| {
            let is_first = state.began.is_none();
            began = *state.began.get_or_insert(began);
            is_first
        });
        if is_first {
            // Not a thread of the caller's runtime, whose end would wait for it.
            let name = self.clone();
            let thread = thread::Builder::new().name("tally-resolver".into());
            if let Err(error) = thread.spawn(move || name.end(look_up())) {
                self.end(Err(error));
            }
        }
        began
    }

    fn end(&self, answer: io::Result<Vec<SocketAddr>>) {
        self.0.send_modify(|state| {
            state.began = None;
            match answer {
                Ok(addresses) => state.addresses = Some(addresses),
                Err(error) => state.failure = error.to_string(),
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use tokio::time::timeout;

    use super::*;

    type Answer = io::Result<Vec<SocketAddr>>;

    fn host(last: u8) -> Vec<SocketAddr> {
        vec![([127, 0, 0, last], 7400).into()]
    }

    /// A look-up that ends when it is sent its answer.
    fn held() -> (mpsc::Sender<Answer>, impl FnOnce() -> Answer) {
        let (answer, answered) = mpsc::channel();
        (answer, move || answered.recv().unwrap_or(Ok(Vec::new())))
    }

    async fn settle(name: &Name) {
        name.0.subscribe().wait_for(|state| state.began.is_none()).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_first_answer_is_waited_for_and_outlives_a_caller_that_gave_up() {
        let (name, (answer, look_up)) = (Name::default(), held());
        assert!(timeout(Duration::from_secs(60), name.resolve(look_up)).await.is_err());
        let joined = name.resolve(|| Err(io::Error::other("a second look-up began")));
        let answering = async { answer.send(Ok(host(1))).unwrap() };
        assert_eq!(tokio::join!(biased; joined, answering).0.unwrap(), host(1));
    }

    #[tokio::test(start_paused = true)]
    async fn the_last_answer_serves_while_name_servers_are_silent_or_fail() {
        let name = Name::default();
        assert_eq!(name.resolve(|| Ok(host(1))).await.unwrap(), host(1));
        let (answer, look_up) = held();
        assert_eq!(name.resolve(look_up).await.unwrap(), host(1));
        answer.send(Ok(host(2))).unwrap();
        settle(&name).await;
        assert_eq!(name.resolve(|| Err(io::Error::other("refused"))).await.unwrap(), host(2));
    }

    #[tokio::test]
    async fn a_name_that_was_never_found_gives_the_reason() {
        let error = Name::default().resolve(|| Err(io::Error::other("no such host"))).await;
        assert_eq!(error.unwrap_err().to_string(), "no such host");
    }
}
