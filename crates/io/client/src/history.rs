//! Keeps a client to one [history](tally_types::History) of the books.
//!
//! Five checks do that:
//!
//! - A pool's connections lead only to the cluster that it first reached ([`grpc`](crate::grpc)).
//! - A session that [expects](Client::expecting) a history sends no read or write to another.
//! - A moment in a gap is refused, unless the client has [named](Expected::Named) this history.
//! - A [`Cursor`] is refused, unless this history has all that its reader may have been given.
//! - A reader that began on a blank cluster asks again after it has read, since a restore gives that
//!   cluster another history under the same name.

use std::sync::Arc;

use tally_ledger::{Cursor, Error, Invalid, Listing, Start, keys};
use tally_types::{Failure, History, Position, RangeRequest, Response, Span, Timestamp};

use crate::{
    Client, Cluster, Via,
    moments::{refuse_before, spell},
};

/// The id of the history that a caller expects. Any other is [`Error::HistoryChanged`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Expected {
    /// The caller has seen this history. Its timestamps may still be from elsewhere, such as a
    /// cursor that an earlier run has stored.
    Seen(Arc<str>),
    /// The caller's timestamps are of this history, so it may read in the gaps.
    Named(Arc<str>),
}

impl Expected {
    /// The id.
    pub fn id(&self) -> &str {
        let (Self::Seen(id) | Self::Named(id)) = self;
        id
    }

    /// Refuses the history with the id `present`, unless that is the one.
    pub fn check(&self, present: &str) -> Result<(), Error> {
        if self.id() == present {
            return Ok(());
        }
        // It is a stranger's text, of any length.
        let expected = &self.id()[..self.id().floor_char_boundary(200)];
        let problem = format!(
            "the cluster was replaced, restored or recovered: its history is {present}, not {expected}"
        );
        Err(Error::HistoryChanged(Invalid::new("history", problem)))
    }
}

/// The history that the range at `position` has, whichever one is expected.
pub(crate) async fn history_of(
    cluster: &impl Cluster,
    position: Position,
    via: Via,
) -> Result<Arc<History>, Failure> {
    let cache = cluster.final_history();
    if let Some(history) = cache.and_then(|cache| cache.get()) {
        return Ok(history.clone());
    }
    // The directory has no books, and so cannot tell.
    let position = position.max(Span::of_schemas().start);
    let history = match cluster.call(RangeRequest::Beginning(position).into(), via).await? {
        Response::Beginning(history) => Arc::<History>::from(history),
        _ => return Err(Failure::Unavailable),
    };
    if let Some(cache) = cache.filter(|_| history.is_final()) {
        cache.get_or_init(|| history.clone());
    }
    Ok(history)
}

impl<C: Cluster> Client<C> {
    /// The history of the books, if it is the one that this client expects. Once that is final, the
    /// cluster is not asked again.
    pub async fn history(&self) -> Result<Arc<History>, Error> {
        self.history_from(keys::span().start, Via::Route).await
    }

    /// The same, from a replica of the range at `position`. So a read needs no range but its own.
    pub async fn history_from(&self, position: Position, via: Via) -> Result<Arc<History>, Error> {
        let history = history_of(&self.cluster, position, via).await?;
        if let Some(expected) = self.cluster.expected_history() {
            expected.check(&history.id())?;
        }
        Ok(history)
    }

    /// The moment at which a list goes on, whose row is at `position`.
    pub(crate) async fn moment_of(
        &self,
        cursor: Option<Cursor>,
        listing: Listing,
        position: Position,
    ) -> Result<Option<Timestamp>, Error> {
        let Some(cursor) = cursor else { return Ok(None) };
        cursor.place_in(listing, &*self.history_from(position, Via::Route).await?)
    }

    /// A cursor with which a list begins at the moment `at`, if the books can be read there.
    pub async fn cursor_at(&self, listing: Listing, at: Timestamp) -> Result<Cursor, Error> {
        let history = self.history().await?;
        refuse_before(history.began, "at", at)?;
        refuse_gap(self, &history, "at", at).map(|()| Cursor::new(listing, &history, at))
    }
}

/// Blames `field` if its `moment` lies in a gap. A read calls this once it has its answer, since it
/// may have waited through a restore.
pub(crate) fn refuse_gap<C: Cluster>(
    client: &Client<C>,
    history: &History,
    field: &str,
    moment: Timestamp,
) -> Result<(), Error> {
    let Some(gap) = history.gap_at(moment).filter(|_| !names_history(client)) else {
        return Ok(());
    };
    let problem = format!(
        "lies after {}, where a restore or a recovery left the books, and before the cluster \
         opened again. The old cluster may have answered otherwise. To read these books there, \
         name their history, {}",
        spell(gap.intact_through),
        history.id(),
    );
    Err(Error::HistoryChanged(Invalid::new(field, problem)))
}

/// The moment after which a reader of the feed or the action log goes on. `None` is the beginning.
pub(crate) fn place_of<C: Cluster>(
    client: &Client<C>,
    start: Option<Start>,
    listing: Listing,
    history: &History,
) -> Result<Option<Timestamp>, Error> {
    match start {
        None => Ok(None),
        Some(Start::Cursor(cursor)) => cursor.place_in(listing, history),
        Some(Start::Since(moment)) => {
            // A page from the beginning can end just before it.
            refuse_before(history.began, "since", moment.next())?;
            refuse_gap(client, history, "since", moment).map(|()| Some(moment))
        }
    }
}

/// The cursor with which such a list goes on at `moment`.
pub(crate) async fn cursor_of<C: Cluster>(
    client: &Client<C>,
    moment: Option<Timestamp>,
    listing: Listing,
    position: Position,
) -> Result<Option<Cursor>, Error> {
    let Some(moment) = moment else { return Ok(None) };
    Ok(Some(Cursor::new(listing, &*client.history_from(position, Via::Route).await?, moment)))
}

fn names_history<C: Cluster>(client: &Client<C>) -> bool {
    client.is_salvaging || matches!(client.cluster.expected_history(), Some(Expected::Named(_)))
}
