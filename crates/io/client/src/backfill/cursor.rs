//! One node's place in the backfill's scan. It moves in short steps, and one that fails loses nothing.

use std::{collections::VecDeque, mem};

use futures::future::{join_all, try_join_all};
use tally_ledger::{Error, keys, pointer::backfill};
use tally_types::{Committed, Key, Position, Request, Scan, ScanKind, Scanned, Span, Timestamp};

use super::Backfill;
use crate::{Client, Via, cluster::WINDOW};

/// What is left of the scan. Each list is in order of key.
pub(super) struct Cursor {
    start: Position,
    /// The writes that are under way, each after the key of its commit.
    requests: Vec<(Key, Request)>,
    /// The rest of the last page.
    commits: VecDeque<Committed>,
    /// What is unread of each range, and the timestamp at which to read it.
    pieces: VecDeque<(Scan, Timestamp)>,
}

impl Cursor {
    /// All from `start` on. It must [read the clocks](Self::read_clocks) before its first step.
    pub async fn new(client: &Client, start: Position) -> Self {
        let pieces = client.pieces(Span { start: start.clone(), ..keys::span() }).await;
        let pieces = pieces.into_iter().map(|it| (Scan::new(it), Timestamp::MAX)).collect();
        Self { start, requests: Vec::new(), commits: VecDeque::new(), pieces }
    }

    /// Later commits bring their own pointers. With a timestamp taken on reaching each range, the scan
    /// would wait for every range's safe time in turn, and then read all that had come meanwhile.
    pub async fn read_clocks(&mut self, client: &Client) -> Result<(), Error> {
        let starts = Vec::from_iter(self.pieces.iter().filter_map(|(scan, _)| scan.first_unread()));
        let clocks = try_join_all(starts.into_iter().map(|start| client.clock_at(start))).await?;
        for ((_, at), clock) in self.pieces.iter_mut().zip(clocks) {
            *at = clock.latest;
        }
        Ok(())
    }

    /// The position before which every commit has its pointers, or `None` once all have.
    pub fn position(&self) -> Option<Position> {
        let unwritten = self.requests.first().map(|(key, _)| key);
        let unwritten = unwritten.or(self.commits.front().map(|commit| &commit.key));
        let unread = self.pieces.front().and_then(|(scan, _)| scan.first_unread());
        let first = unwritten.cloned().map(Position::of).into_iter().chain(unread).min()?;
        Some(first.max(self.start.clone()))
    }

    /// Whether it has got at least as far as a new cursor at `next` would be. It may have done much more
    /// than its position shows, since it goes over archived keys once for each period.
    pub fn has_reached(&self, next: &Position) -> bool {
        self.start <= *next && self.position().is_none_or(|own| *next <= own)
    }

    /// Reads one page, or makes one window of writes.
    pub async fn step(&mut self, backfill: &Backfill) -> Result<(), Error> {
        while self.requests.len() < WINDOW
            && let Some(commit) = self.commits.front()
        {
            let requests = backfill::requests_of_commit(commit)?;
            self.requests.extend(requests.into_iter().map(|it| (commit.key.clone(), it)));
            self.commits.pop_front();
        }
        if self.requests.is_empty() {
            self.read_page(&backfill.0.client).await
        } else {
            self.write_window(backfill).await
        }
    }

    async fn read_page(&mut self, client: &Client) -> Result<(), Error> {
        let Some((scan, at)) = self.pieces.front_mut() else { return Ok(()) };
        let (mut rest, kind) = (scan.clone(), ScanKind::Commits(Timestamp::ZERO));
        let page = client.next_page(&mut rest, *at, kind, Via::RouteWithRetries).await?;
        let Some(Scanned::Commits(mut commits)) = page else { return Err(Error::Unintelligible) };
        commits.sort_by(|a, b| a.key.cmp(&b.key));
        (*scan, self.commits) = (rest, commits.into());
        self.pieces.pop_front_if(|(scan, _)| scan.is_done());
        Ok(())
    }

    /// Keeps only the writes that failed.
    async fn write_window(&mut self, backfill: &Backfill) -> Result<(), Error> {
        let mut window = mem::take(&mut self.requests);
        let rest = window.split_off(window.len().min(WINDOW));
        let calls = Vec::from_iter(window.iter().map(|(_, it)| backfill.call(it.clone())));
        let mut result = Ok(());
        for (request, answer) in window.into_iter().zip(join_all(calls).await) {
            if let Err(failure) = answer {
                self.requests.push(request);
                result = Err(failure.into());
            }
        }
        self.requests.extend(rest);
        result
    }
}
