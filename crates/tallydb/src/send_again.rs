//! What applications must do once their books may lack something: one text, for every way on from a disaster.

use tally_types::{Fence, Timestamp};

use crate::output::time;

/// For books that may lack what took effect `after` a moment.
pub fn rule(after: Timestamp) -> String {
    format!(
        "The books may lack what took effect after {after} ({}). Have applications send again every \
         write that was answered with a later timestamp, in that order and however early it was sent, \
         and every one that got no outcome. An opening goes with the `id` of its first answer, before \
         any new client is let in. Then run `tallydb recover finish`. \
         See \"What to send again\" in the runbook.",
        time(after)
    )
}

/// The same for a restore or a promotion, which leaves the old cluster as it is.
pub fn after_restore(after: Timestamp) -> String {
    let warning = "If the old cluster still runs, stop it, or both can pay out the same money.";
    format!("{warning}\n{}", rule(after))
}

/// What stands in the way in a recovered cluster that has kept a `fence`, if anything does.
pub fn behind(fence: Option<Fence>) -> Option<&'static str> {
    Some(match fence?.refusal()?.sealed_at {
        Some(_) => {
            "The cluster is fenced for good, so it takes no writes. The place that `backup --final` was \
             given has every commit, so restore that instead if you can."
        }
        None => {
            "The cluster's fence is raised, so it takes no writes. Unless another cluster has taken over, \
             run `backup --call-off` once it has been verified."
        }
    })
}
