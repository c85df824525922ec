//! One node's place in the backfill's scan. Many ranges move side by side, each in short steps. A step that fails, or is
//! dropped, loses nothing.

use std::collections::{BTreeMap, VecDeque};

use futures::{StreamExt, future::join_all, stream};
use parking_lot::Mutex;
use tally_ledger::{
    Error,
    backfill::{Pass, Place, Scanning, Write, Writes},
    keys,
};
use tally_types::{Key, Position, Record, Scan, ScanKind, Scanned, Span, Timestamp};
use tokio::sync::Semaphore;

use crate::{Client, Via, cluster::WINDOW};

/// How many ranges are read at once. Each holds one page in memory.
const PARALLEL_RANGES: usize = 32;
/// How many writes are under way at once, for all of them.
const MAX_WRITES: usize = 8 * WINDOW;
/// The first pass keeps up to this much of the records that the second needs. If that is all of them, the second reads nothing.
const MAX_KEPT_BYTES: usize = 16 << 20;

/// How far a cursor has got.
#[derive(Clone, Debug)]
pub(super) struct Reached {
    /// The place before which all has been seen to, or `None` once all has.
    pub next: Option<Place>,
    pub records: u64,
}

/// What is left of one pass of the scan.
pub(super) struct Cursor {
    /// In order of key. None is done.
    pieces: Vec<Piece>,
    shared: Shared,
}

/// What the pieces of a pass have in common.
struct Shared {
    start: Place,
    pass: Pass,
    through: Timestamp,
    writes: Semaphore,
    found: Mutex<Found>,
}

struct Found {
    records: u64,
    /// The records that need the second pass, if the first has seen them all and they are not too many.
    kept: Option<Vec<(Key, Record)>>,
    kept_bytes: usize,
}

/// What is left of one range. Each list is in order of key.
#[derive(Default)]
struct Piece {
    /// The writes that are under way, each after the key of its record.
    writes: VecDeque<(Key, Write)>,
    /// The rest of the last page.
    records: VecDeque<(Key, Record)>,
    unread: Option<Scan>,
}

impl Cursor {
    /// All that is left after the stored progress.
    pub async fn new(client: &Client, stored: &Scanning) -> Self {
        let Scanning { through, next: start, records, .. } = stored.clone();
        let kept = (start == Pass::Debits.start()).then(Vec::new);
        let found = Mutex::new(Found { records, kept, kept_bytes: 0 });
        let pieces = Piece::all_from(client, start.1.clone()).await;
        let writes = Semaphore::new(MAX_WRITES);
        Self { pieces, shared: Shared { pass: start.0, start, through, writes, found } }
    }

    pub fn reached(&self) -> Reached {
        self.shared.reached(self.pieces.iter().find_map(Piece::position))
    }

    /// Whether it has got at least as far as a new cursor at `next` would be. It may have done much more than its
    /// position shows: in later ranges, and since it goes over archived keys once for each period.
    pub fn has_reached(&self, next: &Place) -> bool {
        self.shared.start <= *next && self.reached().next.is_none_or(|own| *next <= own)
    }

    /// Takes one step in the first range that is unfinished.
    pub async fn step(&mut self, client: &Client) -> Result<(), Error> {
        self.move_on(client).await;
        let Some(piece) = self.pieces.first_mut() else { return Ok(()) };
        piece.step(client, &self.shared).await
    }

    /// Does all that is left, and keeps `reached` up to date. A range that fails does not stop the others of its pass.
    pub async fn finish(&mut self, client: &Client, reached: &Mutex<Reached>) -> Result<(), Error> {
        loop {
            self.move_on(client).await;
            *reached.lock() = self.reached();
            if self.pieces.is_empty() {
                return Ok(());
            }
            let positions = self.pieces.iter().filter_map(Piece::position).enumerate();
            let (positions, shared) = (&Mutex::new(BTreeMap::from_iter(positions)), &self.shared);
            let runs = self.pieces.iter_mut().enumerate().map(|(number, piece)| async move {
                while piece.position().is_some() {
                    piece.step(client, shared).await?;
                    let mut positions = positions.lock();
                    match piece.position() {
                        Some(position) => positions.insert(number, position),
                        None => positions.remove(&number),
                    };
                    *reached.lock() = shared.reached(positions.values().next().cloned());
                }
                Ok::<_, Error>(())
            });
            let runs = stream::iter(Vec::from_iter(runs)).buffer_unordered(PARALLEL_RANGES);
            runs.collect::<Vec<_>>().await.into_iter().collect::<Result<(), _>>()?;
        }
    }

    /// Drops the pieces that are done, and begins the second pass if the first has ended.
    async fn move_on(&mut self, client: &Client) {
        self.pieces.retain(|piece| piece.position().is_some());
        if !self.pieces.is_empty() || self.shared.pass == Pass::Rest {
            return;
        }
        let kept = self.shared.found.get_mut().kept.take();
        self.pieces = match kept {
            Some(kept) if kept.is_empty() => Vec::new(),
            Some(kept) => vec![Piece { records: sorted(kept), ..Piece::default() }],
            None => Piece::all_from(client, keys::span().start).await,
        };
        self.shared.pass = Pass::Rest;
    }
}

impl Shared {
    /// `first` is where the first unfinished piece is.
    fn reached(&self, first: Option<Position>) -> Reached {
        let next = match (self.pass, first) {
            (pass, Some(first)) => Some((pass, first).max(self.start.clone())),
            (Pass::Debits, None) => Some(Pass::Rest.start()),
            (Pass::Rest, None) => None,
        };
        Reached { next, records: self.found.lock().records }
    }

    /// The writes that a record needs in this pass.
    fn writes_of(&self, key: &Key, record: &Record) -> Result<Vec<Write>, Error> {
        let Writes { debits, rest } = Writes::of(key, record)?;
        if self.pass == Pass::Rest {
            return Ok(rest);
        }
        if !rest.is_empty() {
            let Found { kept, kept_bytes, .. } = &mut *self.found.lock();
            *kept_bytes += size_of::<(Key, Record)>() + key.len() + record.memo.len();
            match kept {
                Some(kept) if *kept_bytes <= MAX_KEPT_BYTES => {
                    kept.push((key.clone(), record.clone()));
                }
                _ => *kept = None,
            }
        }
        Ok(debits)
    }
}

impl Piece {
    async fn all_from(client: &Client, start: Position) -> Vec<Self> {
        let spans = client.pieces(Span { start, ..keys::span() }).await.into_iter();
        spans.map(|span| Self { unread: Some(Scan::new(span)), ..Self::default() }).collect()
    }

    /// The position before which all has been seen to, or `None` once all has.
    fn position(&self) -> Option<Position> {
        let unwritten = self.writes.front().map(|(key, _)| key);
        let unwritten = unwritten.or(self.records.front().map(|(key, _)| key));
        let unread = self.unread.as_ref().and_then(Scan::first_unread);
        unwritten.cloned().map(Position::of).into_iter().chain(unread).min()
    }

    /// Reads one page, or makes one window of writes.
    async fn step(&mut self, client: &Client, shared: &Shared) -> Result<(), Error> {
        while self.writes.len() < WINDOW
            && let Some((key, record)) = self.records.front()
        {
            let writes = shared.writes_of(key, record)?;
            self.writes.extend(writes.into_iter().map(|write| (key.clone(), write)));
            self.records.pop_front();
        }
        if self.writes.is_empty() {
            self.read_page(client, shared).await
        } else {
            self.write_window(client, shared).await
        }
    }

    async fn read_page(&mut self, client: &Client, shared: &Shared) -> Result<(), Error> {
        let Some(mut scan) = self.unread.clone() else { return Ok(()) };
        let kind = ScanKind::Records(Timestamp::ZERO);
        self.records =
            match client.next_page(&mut scan, shared.through, kind, Via::RouteWithRetries).await? {
                Some(Scanned::Records(records)) => sorted(records),
                None => VecDeque::new(),
                Some(_) => return Err(Error::Unintelligible),
            };
        shared.found.lock().records += self.records.len() as u64;
        self.unread = Some(scan);
        Ok(())
    }

    /// Keeps only the writes that failed.
    async fn write_window(&mut self, client: &Client, shared: &Shared) -> Result<(), Error> {
        let count = self.writes.len().min(WINDOW);
        let _room = shared.writes.acquire_many(count as u32).await;
        let calls = Vec::from_iter(self.writes.range(..count).map(|(_, it)| write(client, it)));
        let results = join_all(calls).await;
        let mut is_made = results.iter().map(Result::is_ok);
        self.writes.retain(|_| is_made.next() != Some(true));
        results.into_iter().collect()
    }
}

async fn write(client: &Client, write: &Write) -> Result<(), Error> {
    match write.sequel(&client.call(write.request.clone()).await?) {
        Some(sequel) => client.call(sequel).await.map(drop),
        None => Ok(()),
    }
}

fn sorted(mut records: Vec<(Key, Record)>) -> VecDeque<(Key, Record)> {
    records.sort_by(|a, b| a.0.cmp(&b.0));
    records.into()
}
