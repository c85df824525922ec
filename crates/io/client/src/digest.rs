//! A cryptographic digest of all history, which the ranges compute apart.

use std::fmt;

use futures::{StreamExt, TryStreamExt, stream};
use solana_lattice_hash::lt_hash::LtHash;
use tally_ledger::{Error, keys};
use tally_types::{Scan, ScanKind, Scanned, Span, Timestamp};

use crate::{Client, Cluster, Via, moments::Moment};

/// How many ranges are at work at once. Each page is as much work as one of the feed's.
const PARALLEL_SCANS: usize = 16;

/// A multiset hash of the change feed's lines. It is shown as 64 hex digits.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Digest(Box<LtHash>);

impl Default for Digest {
    fn default() -> Self {
        Self(Box::new(LtHash::identity()))
    }
}

impl Digest {
    /// Adds a line, without its line break.
    pub fn insert(&mut self, line: &[u8]) {
        self.0.mix_in(&LtHash::with(blake3::Hasher::new().update(line)));
    }

    /// Its whole state, as in [`Scanned::Digest`].
    pub fn lanes(&self) -> Vec<u16> {
        self.0.0.to_vec()
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        blake3::Hash::from_bytes(self.0.checksum().0).fmt(f)
    }
}

impl<C: Cluster> Client<C> {
    /// The digest of every change up to `at`, which is usually an [audit's](Self::audit) timestamp. The
    /// nodes read all of that history, the archived part too.
    pub async fn digest(&self, at: Timestamp) -> Result<Digest, Error> {
        let read = |at| async move {
            let pieces = stream::iter(self.pieces(keys::span()).await);
            let mut parts =
                pieces.map(|it| digest_of(self, it, at)).buffer_unordered(PARALLEL_SCANS);
            let mut whole = Digest::default();
            while let Some(part) = parts.try_next().await? {
                whole.0.mix_in(&part.0);
            }
            Ok(whole)
        };
        Ok(self.read_at(keys::span().start, Some(at), read).await?.value)
    }
}

async fn digest_of<C: Cluster>(
    client: &Client<C>,
    span: Span,
    at: Moment,
) -> Result<Digest, Error> {
    let (mut digest, mut scan) = (Digest::default(), Scan::new(span));
    let (at, kind) = (at.timestamp(), ScanKind::Digest(Timestamp::ZERO));
    while let Some(page) = client.next_page(&mut scan, at, kind, Via::RouteWithRetries).await? {
        let Scanned::Digest(lanes) = page else { return Err(Error::Unintelligible) };
        digest.0.mix_in(&LtHash(lanes.try_into().or(Err(Error::Unintelligible))?));
    }
    Ok(digest)
}
