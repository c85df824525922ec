//! One node's place in the backfill's scan. It moves in short steps, and one that fails loses nothing.

use std::{collections::VecDeque, mem};

use futures::future::{join_all, try_join_all};
use tally_ledger::{
    Error, keys,
    pointer::backfill::{self, Pass},
};
use tally_types::{Committed, Key, Position, Request, Scan, ScanKind, Scanned, Span, Timestamp};

use super::Backfill;
use crate::{Client, Via, cluster::WINDOW};

/// How far the scan has got.
pub(super) type Place = (Pass, Position);

/// What is left of one pass of the scan. Each list is in order of key.
pub(super) struct Cursor {
    start: Place,
    pass: Pass,
    /// The writes that are under way, each after the key of its record.
    requests: Vec<(Key, Request)>,
    /// The rest of the last page.
    commits: VecDeque<Committed>,
    /// What is unread of each range, and the timestamp at which to read it.
    pieces: VecDeque<(Scan, Timestamp)>,
}

impl Cursor {
    /// All from `start` on. It must [read the clocks](Self::read_clocks) before its first step.
    pub async fn new(client: &Client, start: Place) -> Self {
        let pieces = client.pieces(Span { start: start.1.clone(), ..keys::span() }).await;
        let pieces = pieces.into_iter().map(|it| (Scan::new(it), Timestamp::MAX)).collect();
        Self { pass: start.0, start, requests: Vec::new(), commits: VecDeque::new(), pieces }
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

    /// The place before which every record has its pointers, or `None` once all have.
    pub fn position(&self) -> Option<Place> {
        let unwritten = self.requests.first().map(|(key, _)| key);
        let unwritten = unwritten.or(self.commits.front().map(|commit| &commit.key));
        let unread = self.pieces.front().and_then(|(scan, _)| scan.first_unread());
        let first = unwritten.cloned().map(Position::of).into_iter().chain(unread).min();
        match (self.pass, first) {
            (pass, Some(first)) => Some((pass, first).max(self.start.clone())),
            (Pass::Commits, None) => Some((Pass::Declines, keys::span().start)),
            (Pass::Declines, None) => None,
        }
    }

    /// Whether it has got at least as far as a new cursor at `next` would be. It may have done much more
    /// than its position shows, since it goes over archived keys once for each period.
    pub fn has_reached(&self, next: &Place) -> bool {
        self.start <= *next && self.position().is_none_or(|own| *next <= own)
    }

    /// Reads one page, or makes one window of writes.
    pub async fn step(&mut self, backfill: &Backfill) -> Result<(), Error> {
        if let Some(next) = self.position().filter(|(pass, _)| *pass != self.pass) {
            let mut cursor = Self::new(&backfill.0.client, next).await;
            cursor.read_clocks(&backfill.0.client).await?;
            (self.pass, self.pieces) = (cursor.pass, cursor.pieces);
        }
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
        let mut rest = scan.clone();
        let kind = match self.pass {
            Pass::Commits => ScanKind::Commits(Timestamp::ZERO),
            Pass::Declines => ScanKind::Records(Timestamp::ZERO),
        };
        match client.next_page(&mut rest, *at, kind, Via::RouteWithRetries).await? {
            Some(Scanned::Commits(mut commits)) => {
                commits.sort_by(|a, b| a.key.cmp(&b.key));
                self.commits = commits.into();
            }
            Some(Scanned::Records(records)) => {
                for (key, record) in records {
                    let requests = backfill::requests_of_decline(&key, &record)?;
                    self.requests.extend(requests.into_iter().map(|it| (key.clone(), it)));
                }
            }
            _ => return Err(Error::Unintelligible),
        }
        *scan = rest;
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
