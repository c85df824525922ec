//! Keeps a client to one [history](tally_types::History) of the books.
//!
//! Four checks do that:
//!
//! - A pool's connections lead only to the cluster that it first reached ([`grpc`](crate::grpc)).
//! - A session that [expects](Client::expecting) a history sends no read or write to another.
//! - A moment in a gap is refused, unless the client has [named](Expected::Named) this history.
//! - A reader that began on a blank cluster asks again after it has read, since a restore gives that
//!   cluster another history under the same name.

use std::sync::Arc;

use tally_ledger::{Error, Invalid, keys};
use tally_types::{Failure, History, Position, RangeRequest, Response, Span, Timestamp};

use crate::{Client, Cluster, Via, moments::spell};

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

    /// Blames `field` if its `moment` lies in a gap. A read calls this once it has its answer, since it
    /// may have waited through a restore.
    pub(crate) fn refuse_gap(
        &self,
        history: &History,
        field: &str,
        moment: Timestamp,
    ) -> Result<(), Error> {
        let Some(gap) = history.gap_at(moment).filter(|_| !self.names_history()) else {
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

    /// Refuses the cursor of a consumer that may have been given changes which this history lacks.
    pub(crate) fn refuse_cursor(&self, history: &History, after: Timestamp) -> Result<(), Error> {
        let Some(shared) = history.doubt_of_cursor(after).filter(|_| !self.names_history()) else {
            return Ok(());
        };
        let advice = if history.knows_origin_of(after) {
            format!("Undo those later than {shared}, and go on from that cursor")
        } else {
            format!(
                "It does not show which cluster gave it. The one that these books came from agrees with \
                 them up to {shared}. Another restore of those books agrees only up to the earlier of that \
                 and its own restored moment. Undo the changes beyond, and go on from there"
            )
        };
        let if_plain = match history.gap_at(after) {
            Some(_) => "",
            None => ". If it is a time of your own, round it to a microsecond",
        };
        let problem = format!(
            "may be from before a restore or a recovery, and its consumer may have other changes than \
             these books do. {advice}{if_plain}. If it is of these books, name their history, {}",
            history.id(),
        );
        Err(Error::HistoryChanged(Invalid::new("after", problem)))
    }

    fn names_history(&self) -> bool {
        self.is_salvaging || matches!(self.cluster.expected_history(), Some(Expected::Named(_)))
    }
}
