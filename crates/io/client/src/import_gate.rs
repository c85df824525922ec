//! The gate that shuts clients out of books that have only a part of an export.
//!
//! One row gives the books [either to an export or to clients](Source), and whoever writes it first has them. A node
//! lets no client's write through until it has read that they are the clients', or that the import is finished. Neither
//! is ever undone, so no write can be on its way when an import begins, and a node need never ask again.
//!
//! A recovery can lose the row, and keep accounts that came after it. Those may be a part of an export, so the gate stays shut.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU8, Ordering::Relaxed},
    },
    time::Duration,
};

use tally_ledger::{
    Error,
    imported::{Origin, Source},
    keys,
};
use tally_types::{
    DataRequest, Failure, Position, Request, Response, Scan, ScanKind, Scanned, Timestamp, When,
};
use tokio::{
    sync::{Mutex, OnceCell},
    time::{Instant, sleep, timeout, timeout_at},
};

use crate::{Client, Cluster, Via};

/// How often a node reads the row, until its gate is open.
const POLL: Duration = Duration::from_millis(250);
/// A read waits this long at most for the row, and then goes by what the node last knew.
const READ_TIMEOUT: Duration = Duration::from_secs(1);
const PAGE_ROWS: u32 = 1000;

/// What a node has learned from the row. It only ever moves down this list.
#[derive(Clone, Copy)]
enum Known {
    Nothing,
    Unclaimed,
    Importing,
    Open,
}

/// One node's gate. Clones share their state.
#[derive(Clone, Debug)]
pub struct ImportGate(Arc<State>);

#[derive(Debug)]
struct State {
    client: Client,
    known: AtomicU8,
    /// When the last look at the row began. Held while looking, so that one request does so for all.
    looked_at: Mutex<Option<Instant>>,
    /// Whether books that have no row once had one.
    has_lost_row: OnceCell<bool>,
}

impl ImportGate {
    /// `client` must be a node's own, since no other may give the books to clients.
    pub fn new(client: Client) -> Self {
        let (client, known) = (client.ahead_of_gates(), AtomicU8::new(Known::Nothing as u8));
        let (looked_at, has_lost_row) = Default::default();
        Self(Arc::new(State { client, known, looked_at, has_lost_row }))
    }

    /// Opens the gate, on the word of an earlier process that saw it open in this cluster.
    pub fn note_open_earlier(&self) {
        self.learn(Known::Open);
    }

    /// Follows the row, and returns once the gate is open.
    pub async fn run(self) {
        while !self.knows(Known::Open) {
            _ = self.look().await;
            sleep(POLL).await;
        }
    }

    /// Whether `request` must [wait](Self::wait). Scans never do, so a part of an export can be audited and backed up.
    #[inline]
    pub(crate) fn holds_back(&self, request: &Request) -> bool {
        if self.knows(Known::Open) {
            return false;
        }
        match request {
            Request::Data(DataRequest::Scan { .. }) => false,
            Request::Data(data) if keys::is_of_clients(request.target().0) => {
                data.is_write() || !self.knows(Known::Unclaimed)
            }
            _ => false,
        }
    }

    /// Returns once `request` may be sent, or else refuses it.
    pub(crate) async fn wait(&self, request: &Request, deadline: Instant) -> Result<(), Failure> {
        let failure = if request.may_write() {
            match timeout_at(deadline, self.catch_up(true)).await {
                _ if self.knows(Known::Open) => return Ok(()),
                Ok(Err(error)) => Some(error.of_earlier_step()),
                Ok(Ok(())) | Err(_) => Some(Failure::Unavailable),
            }
        } else {
            let left = deadline.saturating_duration_since(Instant::now());
            _ = timeout(READ_TIMEOUT.min(left / 2), self.catch_up(false)).await;
            None
        };
        if self.knows(Known::Importing) {
            return Err(Failure::Importing);
        }
        failure.map_or(Ok(()), Err)
    }

    /// Learns what the row has said since this was called. If it `claims` them, books that have no row go to clients.
    async fn catch_up(&self, claims: bool) -> Result<(), Error> {
        let asked = Instant::now();
        let mut looked_at = self.0.looked_at.lock().await;
        if !self.knows(Known::Open) && looked_at.is_none_or(|at| at < asked) {
            let now = Instant::now();
            self.look().await?;
            *looked_at = Some(now);
        }
        if claims && self.knows(Known::Unclaimed) {
            match self.0.client.call(Source::give_to_clients()).await? {
                Response::Written { refusal: None, .. } => self.learn(Known::Open),
                _ => self.look().await?,
            }
        }
        Ok(())
    }

    async fn look(&self) -> Result<(), Error> {
        // What is open stays so, and a stale read needs no majority of the row's range.
        _ = self.read(When::Within(Duration::MAX), Via::RouteBriefly).await;
        if self.knows(Known::Open) { Ok(()) } else { self.read(When::Now, Via::Route).await }
    }

    async fn read(&self, when: When, via: Via) -> Result<(), Error> {
        let client = &self.0.client;
        let response = client.cluster.call(Source::request(when), via).await?;
        self.learn(match Source::from_response(response)? {
            None if when == When::Now && self.has_lost_row().await? => Known::Importing,
            None => Known::Unclaimed,
            Some(Source::Clients) => Known::Open,
            Some(Source::Export(stored)) => {
                let history = client.history_from(Position::of(keys::origin()), via).await?;
                if Origin::is_whole(&stored, &history) { Known::Open } else { Known::Importing }
            }
        });
        Ok(())
    }

    /// Books of earlier releases have no row either. So it counts as lost only if the books had no account when a gap began,
    /// and have some that were all last written in it.
    async fn has_lost_row(&self) -> Result<bool, Error> {
        let client = &self.0.client;
        let history = client.history_from(Position::of(keys::origin()), Via::Route).await?;
        let cuts = history.gaps.iter().map(|gap| gap.intact_through);
        // An estimate of format 9 can lie before the beginning.
        let Some(cut) = cuts.filter(|cut| *cut >= history.began).min() else { return Ok(false) };
        let look = async || {
            let (now, is_in_gap) =
                (client.clock().await?.latest, |at| history.gap_at(at).is_some());
            let is_lost = !has_account(client, now, |written| !is_in_gap(written)).await?
                && has_account(client, now, |_| true).await?
                && !has_account(client, cut, |_| true).await?;
            if is_lost {
                tracing::error!(
                    "a recovery has lost the first write to these books, so they may be a part of an import, and \
                     clients are shut out. Begin again with an empty cluster, or move them there with `tallydb export`"
                );
            }
            Ok(is_lost)
        };
        self.0.has_lost_row.get_or_try_init(look).await.copied()
    }

    #[inline]
    fn knows(&self, what: Known) -> bool {
        self.0.known.load(Relaxed) == what as u8
    }

    fn learn(&self, what: Known) {
        self.0.known.fetch_max(what as u8, Relaxed);
    }
}

/// Whether the books had an account at `at` whose last write passes `test`.
async fn has_account(
    client: &Client,
    at: Timestamp,
    test: impl Fn(Timestamp) -> bool,
) -> Result<bool, Error> {
    let (mut scan, kind) = (Scan::new(keys::span()), ScanKind::Rows(PAGE_ROWS));
    while let Some(page) = client.next_page(&mut scan, at, kind, Via::RouteWithRetries).await? {
        let Scanned::Rows(rows) = page else { return Err(Error::Unintelligible) };
        if rows.iter().any(|(_, head)| test(head.written)) {
            return Ok(true);
        }
    }
    Ok(false)
}
