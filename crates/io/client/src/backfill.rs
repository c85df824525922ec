//! One node's part in the [migration of books of format 9](tally_ledger::backfill).
//!
//! This file is the gate, at which requests wait. The node also follows the scan, or runs it (`scan.rs`).

mod cursor;
mod progress;
mod scan;

use std::{fmt, sync::Arc, time::Duration};

use tally_ledger::{
    Error,
    backfill::{Need, Progress},
    keys,
};
use tally_types::{Contents, Failure, Request, Timestamp};
use tokio::{
    sync::{Mutex, OnceCell, SetOnce},
    time::{Instant, timeout, timeout_at},
};

pub use self::progress::Migration;
use crate::{
    Client, GatePass, Via, confinement::census, notes::has_record, restore::peek_contents,
};

/// How often a node reads the progress, while that is not done.
const POLL: Duration = Duration::from_millis(100);
/// A write that needs no backfill waits this long at most for blank books to say so. The scan can find that out too.
const MARK_TIMEOUT: Duration = Duration::from_secs(1);

/// The backfill, as one node sees it. Clones share their state.
#[derive(Clone, Debug)]
pub struct Backfill(Arc<State>);

#[derive(Debug)]
struct State {
    client: Client,
    has_minted_name: HasMintedName,
    /// When it was stored as done, or as anything if the books are newer. A look at this is all that a request costs
    /// from then on.
    done: SetOnce<Timestamp>,
    /// Set if an earlier process saw it done. No request then waits for the row, except for the index of old captures.
    done_earlier: SetOnce<()>,
    /// Set once the books are known to have any progress, and so not to be blank.
    has_begun: SetOnce<()>,
    /// The bound of what format 9 stored.
    through: SetOnce<Timestamp>,
    /// A moment at which the books were still blank. Held while asking, so that one request does so for all.
    blank_at: Mutex<Option<Instant>>,
    has_old_captures: OnceCell<bool>,
}

struct HasMintedName(Box<dyn Fn() -> bool + Send + Sync>);

impl fmt::Debug for HasMintedName {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0().fmt(f)
    }
}

impl Backfill {
    /// `client` must be a node's own, since no other may write pointers. `has_minted_name` says whether the node knows that `init`
    /// or `recover` founded its cluster. Format 9 had neither command.
    pub fn new(client: Client, has_minted_name: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        let has_minted_name = HasMintedName(Box::new(has_minted_name));
        let (done, has_begun, through, blank_at, has_old_captures) = Default::default();
        let client = client.with_pass(GatePass::Node);
        Self(Arc::new(State {
            client,
            has_minted_name,
            done,
            done_earlier: SetOnce::new(),
            has_begun,
            through,
            blank_at,
            has_old_captures,
        }))
    }

    /// Opens the gate, on the word of another process that saw the migration done in this cluster.
    pub fn note_done_earlier(&self) {
        _ = self.0.done_earlier.set(());
    }

    /// Whether the node knows of a migration that has begun and is unfinished.
    pub fn is_under_way(&self) -> bool {
        self.0.has_begun.initialized() && !self.0.done.initialized()
    }

    /// Whether `request` must [wait](Self::wait).
    #[inline]
    pub fn holds_back(&self, request: &Request) -> bool {
        !self.0.done.initialized()
            && !self.0.done_earlier.initialized()
            && Need::of(request)
                .is_some_and(|need| need == Need::Backfill || !self.0.has_begun.initialized())
    }

    /// Returns once `request` may be sent.
    pub async fn wait(&self, request: &Request, deadline: Instant) -> Result<(), Failure> {
        if Need::of(request) != Some(Need::Backfill) {
            let now = Instant::now();
            let patience = MARK_TIMEOUT.min(deadline.saturating_duration_since(now) / 2);
            _ = timeout(patience, self.is_blank(true)).await;
            return Ok(());
        }
        // A record answers the request whatever else is missing.
        let client = self.0.client.with_deadline(deadline);
        if has_record(request, (&client.cluster, Via::RouteWithRetries)).await? {
            return Ok(());
        }
        self.wait_until(|| false, request.may_write(), deadline).await
    }

    /// Waits for the [index of old captures](tally_ledger::backfill::OldCapture), if a scan of the time above `after` needs it. Returns a
    /// timestamp at which the index is whole, unless that scan can do without it.
    pub(crate) async fn old_captures_at(
        &self,
        after: Timestamp,
        deadline: Instant,
    ) -> Result<Option<Timestamp>, Failure> {
        let is_later = || self.0.through.get().is_some_and(|through| *through <= after);
        self.wait_until(is_later, false, deadline).await?;
        let Some(&done) = self.0.done.get().filter(|_| !is_later()) else { return Ok(None) };
        let look = || async {
            let client = self.0.client.with_deadline(deadline);
            census::has_rows(keys::old_captures(), done, (&client.cluster, Via::Route)).await
        };
        Ok(self.0.has_old_captures.get_or_try_init(look).await?.then_some(done))
    }

    /// Returns once the backfill is done or `is_needless`, or the books are found blank.
    async fn wait_until(
        &self,
        is_needless: impl Fn() -> bool,
        is_writing: bool,
        deadline: Instant,
    ) -> Result<(), Failure> {
        let wait = async {
            while !self.0.done.initialized() && !is_needless() {
                match self.is_blank(is_writing).await {
                    Ok(true) => break,
                    Err(error) if !error.is_passing() => return Err(error.of_earlier_step()),
                    Ok(false) | Err(_) => _ = timeout(POLL, self.0.done.wait()).await,
                }
            }
            Ok(())
        };
        timeout_at(deadline, wait).await.unwrap_or(Err(Failure::Unavailable))
    }

    /// Whether the books have been blank since this was called. Before a write they are made to say so, and then are not.
    /// Nothing else writes to blank books, since only those can be restored into.
    async fn is_blank(&self, is_writing: bool) -> Result<bool, Error> {
        let asked = Instant::now();
        let mut blank_at = self.0.blank_at.lock().await;
        if self.0.has_begun.initialized() {
            return Ok(false);
        } else if !is_writing && blank_at.is_some_and(|at| at >= asked) {
            return Ok(true);
        }
        let now = Instant::now();
        if self.read_progress().await?.is_some()
            || peek_contents(&self.0.client).await?.iter().any(|it| *it != Contents::Blank)
        {
            return Ok(false);
        }
        *blank_at = Some(now);
        if is_writing {
            self.store(&Progress::Unneeded, None).await?;
        }
        Ok(!is_writing)
    }
}
