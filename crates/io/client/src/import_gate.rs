//! The gate that shuts clients out of books that have only a part of an export.
//!
//! One row gives the books [either to an export or to clients](Source), and whoever writes it first has them. The gate
//! opens once the node has read that they are the clients', or that the import is finished. Neither is ever undone, so
//! a node need never ask again. Until then:
//!
//! - **A write** first gives the books to clients. So none can be on its way when an import begins.
//! - **A read** must leave empty books fit for an import. So it is answered only if there is still no row *after* it has
//!   been served, whatever moment it was of, and however long its node stood still.
//! - **The books' clock** is not told during an import, since a reader would keep that moment, and use it once the gate is open.
//!
//! After an import, a stale read is of no earlier moment than its end.

use std::{
    pin::pin,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU8, Ordering::SeqCst},
    },
    time::Duration,
};

use futures::future::{Either, select};
use tally_ledger::{Error, imported::Source, keys};
use tally_types::{
    DataRequest, Failure, Position, RangeRequest, Request, Response, Span, Timestamp, When,
};
use tokio::{
    sync::Mutex,
    time::{Instant, sleep, timeout_at},
};

use crate::{
    Client, Cluster, GatePass, PartialImport, Via,
    import_state::{ImportState, RowReader},
    notes,
};

/// How often a node reads the row, until its gate is open.
const POLL: Duration = Duration::from_millis(250);

/// What a node has learned from the row. It only moves down this list, unless it forgets that there was none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Known {
    Nothing,
    NoRow,
    /// The books have accounts and no row, so no import can begin.
    OfEarlierRelease,
    Importing,
    Open,
}

/// How the gate treats a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Use {
    Write,
    Read,
    Clock,
}

impl Use {
    /// `None` for a request that neither changes nor shows what clients keep in the books.
    fn of(request: &Request) -> Option<Self> {
        let data = match request {
            Request::Data(data) => data,
            Request::Salvage(data) => data,
            Request::Follow(_) => return Some(Self::Read),
            Request::Range(RangeRequest::Clock(position)) if *position == readers_clock() => {
                return Some(Self::Read);
            }
            Request::Range(RangeRequest::Clock(position)) => {
                return keys::is_of_clients(&position.key).then_some(Self::Clock);
            }
            Request::Range(_)
            | Request::Directory(_)
            | Request::Ping
            | Request::Name
            | Request::Protocol(_)
            | Request::Reshape { .. }
            | Request::Report(_)
            | Request::VerifyFile(_) => return None,
        };
        let is_of_clients = match data {
            DataRequest::Scan { span, kind, .. } => !kind.is_checksum() && reaches_clients(span),
            _ => keys::is_of_clients(request.target().0),
        };
        is_of_clients.then_some(if data.is_write() { Self::Write } else { Self::Read })
    }
}

/// Where a reader of the books asks for the directory's clock, which at [`Position::first`] passes the gate.
pub(crate) fn readers_clock() -> Position {
    Position { at: Timestamp::ZERO, ..Position::first() }
}

fn reaches_clients(span: &Span) -> bool {
    let prefix = span.start.key.first().copied().unwrap_or_default();
    keys::is_of_clients(&[prefix, 0]) || span.end > Span::of_prefix(prefix).end
}

/// One node's gate. Clones share their state.
#[derive(Clone, Debug)]
pub struct ImportGate(Arc<State>);

#[derive(Debug)]
struct State {
    client: Client,
    row: RowReader,
    known: AtomicU8,
    /// When the last look at the row began. Held while looking, so that one request does so for all.
    looked_at: Mutex<Option<Instant>>,
    /// If this process has seen that an import filled the books. It is set before the gate opens.
    import_end: OnceLock<ImportEnd>,
}

#[derive(Debug)]
struct ImportEnd {
    at: Timestamp,
    /// When the node learned of it, and how long ago it was then, at least.
    seen: (Instant, Duration),
}

impl ImportGate {
    /// `client` must be a node's own, since no other may give the books to clients.
    pub fn new(client: Client) -> Self {
        let client = client.with_pass(GatePass::Node);
        let (row, known) = (RowReader::new(&client), AtomicU8::new(Known::Nothing as u8));
        let (looked_at, import_end) = Default::default();
        Self(Arc::new(State { client, row, known, looked_at, import_end }))
    }

    /// Takes the word of another process that saw the gate open in this cluster, unless this one can read the row itself.
    /// Returns whether the gate is open.
    pub fn take_word_that_it_is_open(&self) -> bool {
        self.replace(Known::Nothing, Known::Open);
        self.known() == Known::Open
    }

    /// Follows the row, and returns once the gate is open.
    pub async fn run(self) {
        let mut may_have_accounts = true;
        while self.known() != Known::Open {
            match self.look().await {
                // This only spares reads their looks, so no request waits for it.
                Ok(at) if may_have_accounts && self.known() == Known::NoRow => {
                    match self.0.row.is_of_earlier_release(at).await {
                        Ok(Some(true)) => self.learn(Known::OfEarlierRelease),
                        Ok(Some(false)) => may_have_accounts = false,
                        Ok(None) | Err(_) => {}
                    }
                }
                Ok(_) => {}
                Err(_) => self.replace(Known::NoRow, Known::Nothing),
            }
            sleep(POLL).await;
        }
    }

    /// What `request` must wait for, if anything.
    #[inline]
    pub(crate) fn holds_back(&self, request: &Request) -> Option<Use> {
        let known = self.known();
        if known == Known::Open {
            return None;
        }
        Use::of(request).filter(|used| match used {
            Use::Write => true,
            Use::Read => known != Known::OfEarlierRelease,
            // A restore needs the clock while it keeps the row's range shut.
            Use::Clock => matches!(known, Known::NoRow | Known::Importing),
        })
    }

    /// Keeps a stale read from a moment at which the import was unfinished.
    #[inline]
    pub(crate) fn limit_staleness(&self, request: &mut Request) {
        if let Some(ImportEnd { seen: (then, age), .. }) = self.0.import_end.get()
            && let Request::Data(DataRequest::Read { when, .. } | DataRequest::History { when, .. }) =
                request
            && let When::Within(bound) = when
        {
            *bound = (*bound).min(*age + then.elapsed());
        }
    }

    /// Returns once a write may be sent, or else refuses it.
    pub(crate) async fn admit_write(
        &self,
        request: &Request,
        deadline: Instant,
    ) -> Result<(), Failure> {
        let Err(failure) = self.by(deadline, self.catch_up(true)).await else { return Ok(()) };
        let client = self.0.client.with_deadline(deadline);
        notes::excuse_retry(failure, request, (&client.cluster, Via::Route)).await
    }

    /// Refuses to tell the time during an import. If the row is out of reach, the reads at that moment are refused.
    pub(crate) async fn admit_clock(&self, deadline: Instant) -> Result<(), Failure> {
        let now = Instant::now();
        let patience = deadline.saturating_duration_since(now).min(Via::RouteBriefly.timeout()) / 2;
        match self.by(now + patience, self.catch_up(false)).await {
            Err(Failure::Importing) => return Err(Failure::Importing),
            Err(_) => self.replace(Known::NoRow, Known::Nothing),
            Ok(()) => {}
        }
        Ok(())
    }

    /// Makes a read by way of a `cluster` that has no gate, or else refuses it.
    pub(crate) async fn read(
        &self,
        request: Request,
        (cluster, via): (&impl Cluster, Via),
        deadline: Instant,
    ) -> Result<Response, Failure> {
        // Otherwise the read goes first, so that it waits where the gateway's limits count it.
        if self.known() == Known::Importing {
            self.by(deadline, self.catch_up(false)).await?;
        }
        if !matches!(self.known(), Known::OfEarlierRelease | Known::Open) {
            let answer = cluster.call(request.clone(), via).await?;
            self.by(deadline, self.catch_up(false)).await?;
            if self.known() < Known::Importing {
                return Ok(answer);
            }
        }
        // The gate has opened under this read, whose moment may have been picked during an import.
        if let (Some(end), Request::Data(data)) = (self.0.import_end.get(), &request)
            && matches!(data.when(), When::At(at) if at < end.at)
        {
            return Err(Failure::Importing);
        }
        cluster.call(request, via).await
    }

    /// Gives a `look` until the `deadline`, and fails unless it shows that there is no part of an export.
    async fn by(
        &self,
        deadline: Instant,
        look: impl Future<Output = Result<(), Error>>,
    ) -> Result<(), Failure> {
        let looked = timeout_at(deadline, look).await.unwrap_or(Err(Error::Unavailable));
        match self.known() {
            Known::Open => Ok(()),
            Known::Importing => Err(Failure::Importing),
            Known::Nothing | Known::NoRow | Known::OfEarlierRelease => {
                looked.map_err(Error::of_earlier_step)
            }
        }
    }

    /// Learns what the row has said since this was called. If it `claims` them, books that have no row go to clients.
    async fn catch_up(&self, claims: bool) -> Result<(), Error> {
        let asked = Instant::now();
        let mut looked_at = self.0.looked_at.lock().await;
        if self.known() != Known::Open && looked_at.is_none_or(|at| at < asked) {
            let now = Instant::now();
            self.look().await?;
            *looked_at = Some(now);
        }
        if claims && self.known() < Known::Importing {
            match self.0.client.call(Source::give_to_clients()).await? {
                Response::Written { refusal: None, .. } => self.learn(Known::Open),
                _ => _ = self.look().await?,
            }
            if self.known() < Known::Importing {
                return Err(Error::Unavailable);
            }
        }
        Ok(())
    }

    /// Returns the moment that it has read.
    async fn look(&self) -> Result<Timestamp, Error> {
        // What is open stays so, and a stale read needs no majority of the row's range.
        let stale = async {
            let read = self.0.row.read(When::Within(Duration::MAX), Via::RouteBriefly).await;
            read.ok().filter(|(_, it)| matches!(it, ImportState::OfClients | ImportState::Whole(_)))
        };
        let present = self.0.row.read(When::Now, Via::Route);
        let (at, state) = match select(pin!(stale), pin!(present)).await {
            Either::Left((Some(read), _)) | Either::Right((Ok(read), _)) => read,
            Either::Left((None, present)) => present.await?,
            Either::Right((Err(error), stale)) => stale.await.ok_or(error)?,
        };
        self.learn(match state {
            ImportState::NoRow => Known::NoRow,
            ImportState::OfClients => Known::Open,
            ImportState::Partial(partial) => {
                if partial == PartialImport::RowLost && self.known() < Known::Importing {
                    tracing::error!("{partial}");
                }
                Known::Importing
            }
            ImportState::Whole(end) => {
                self.0
                    .import_end
                    .get_or_init(|| ImportEnd { at: end, seen: (Instant::now(), at - end) });
                Known::Open
            }
        });
        Ok(at)
    }

    #[inline]
    fn known(&self) -> Known {
        use Known::*;
        [Nothing, NoRow, OfEarlierRelease, Importing, Open][usize::from(self.0.known.load(SeqCst))]
    }

    fn learn(&self, what: Known) {
        self.0.known.fetch_max(what as u8, SeqCst);
    }

    fn replace(&self, old: Known, new: Known) {
        _ = self.0.known.compare_exchange(old as u8, new as u8, SeqCst, SeqCst);
    }
}

#[test]
fn only_what_shows_nothing_of_clients_passes_unseen() {
    use tally_types::{Follow, ScanKind};

    let scan = |span: Span, kind| DataRequest::Scan { span: span.into(), at: Timestamp(1), kind };
    let rows = |span| scan(span, ScanKind::Rows(1));
    let (actions, after) = (Span::of_prefix(5), Timestamp::ZERO);
    let (position, span) = (keys::span().start, keys::span());
    let follow = Follow { position, span, after, until: after, max_bytes: 1, is_salvage: true };
    for (request, used) in [
        (rows(keys::span()).into(), Some(Use::Read)),
        (rows(Span::of_prefix(keys::REFERENCE_PREFIX)).into(), Some(Use::Read)),
        (rows(Span { end: Position::last(), ..actions.clone() }).into(), Some(Use::Read)),
        (Request::Salvage(rows(keys::span()).into()), Some(Use::Read)),
        (Request::Follow(follow.into()), Some(Use::Read)),
        (RangeRequest::Clock(keys::span().start).into(), Some(Use::Clock)),
        (RangeRequest::Clock(readers_clock()).into(), Some(Use::Read)),
        (RangeRequest::Clock(Position::first()).into(), None),
        (rows(actions).into(), None),
        (scan(keys::span(), ScanKind::Checksum).into(), None),
        (Source::request(When::Now), None),
    ] {
        assert_eq!(Use::of(&request), used, "{request:?}");
    }
}
