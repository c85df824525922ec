//! Whether stores are from one stop of the cluster.
//!
//! Nodes stop one by one, so some ranges go on after others have ended. Copies of a range that ended early
//! look just like copies from an earlier stop, after which it ran again. The difference is in what the other
//! nodes have heard. Their [`StopNote`]s show a *consistent cut* (Chandy and Lamport, "Distributed Snapshots",
//! 1985) if, since the first of them stopped, they have heard only from each other.
//!
//! ```text
//! node 1   ────────┤ copied     ├───────      it runs again,
//! node 6   ──────────────────────▼──┤ copied  and node 6 hears that, so these copies are of two stops
//! ```
//!
//! Nothing in a consistent cut rests on a commit that the cluster made later. It may still have made some.

use std::collections::BTreeMap;

use tally_node::StopNote;
use tally_types::{NodeId, Timestamp};

use crate::Inspection;

/// If the stores that have a note are from one stop, a timestamp above all that they hold.
pub(super) fn end_of_one_stop(stores: &[Inspection]) -> Option<Timestamp> {
    let notes = stores.iter().filter_map(|it| Some((it.node, it.stop_note.as_ref()?)));
    let notes = BTreeMap::<NodeId, &StopNote>::from_iter(notes);
    let first = notes.values().map(|note| note.stopped.earliest).min()?;
    let is_consistent = |note: &&StopNote| {
        note.complete_after < first
            && note.heard.iter().all(|(node, (incarnation, at))| {
                *at < first || notes.get(node).is_some_and(|it| it.incarnation == *incarnation)
            })
    };
    // A commit may be stamped ahead of the clock.
    let logged = stores.iter().flat_map(|it| &it.replicas).map(|it| it.state.high);
    let end = notes.values().map(|note| note.stopped.latest).chain(logged).max();
    end.filter(|_| notes.values().all(is_consistent))
}
