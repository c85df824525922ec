//! The documented order of reasons. A decline is wrong if it hides one that comes before its own, true as its own may be.

use super::{Decline, OBJECTIONS, Pending, Replay, in_turn, lifecycle::over, links::sum};
use crate::{Act, Reason, Request, step::Context};

impl Replay {
    /// Whether the write had to be declined for another reason, or its batch had to blame another transfer.
    pub(super) fn is_outranked(&self, decline: Decline, context: Option<&Context>) -> bool {
        let Decline { id, act, reason, .. } = decline;
        let own_hold = matches!(act, Act::Capture | Act::Void).then_some(id);
        if let Some(hold) = self.links.captures.map(|(hold, _)| hold).or(own_hold) {
            let stage = self.lifecycles.stage(hold);
            return stage.is_some() && over(stage).is_some_and(|ending| ending != reason);
        }
        match context.filter(|context| !context.batch.is_empty()) {
            _ if reason == Reason::BatchDeclined => false,
            None => reason != Reason::ReferenceTaken && self.is_taken(self.links.reference),
            Some(Context { batch, place, .. }) => (0..batch.len()).any(|other| {
                let fault = self.fault(&batch[other], &batch[..other]);
                fault.is_some_and(|fault| (rank(fault), other) < (rank(reason), *place as usize))
            }),
        }
    }

    fn is_taken(&self, reference: Option<u64>) -> bool {
        reference.is_some_and(|reference| self.linked.owner_of(reference).is_some())
    }

    /// The first reason that is certainly true of a batch's transfer, after the `earlier` ones.
    fn fault(&self, Request { legs, links, .. }: &Request, earlier: &[Request]) -> Option<Reason> {
        use Reason::*;
        if self.is_taken(links.reference) {
            return Some(ReferenceTaken);
        }
        if self.exceeds_original(links.reverses, legs, earlier) {
            return Some(ExceedsOriginal);
        }
        if self.dates.is_closed(links.day) {
            return Some(PeriodClosed);
        }
        in_turn(legs).enumerate().find_map(|(turn, leg)| {
            let account = self.accounts.get(&leg.account).filter(|account| !account.doubtful)?;
            let own = in_turn(legs).take(turn).filter(|own| own.account == leg.account);
            let pending = own.fold(sum(earlier.iter(), leg.account), Pending::after);
            let lifecycle = self.lifecycles.of(leg.account);
            OBJECTIONS
                .into_iter()
                .find(|reason| account.objects(&lifecycle, pending, leg, *reason) == Some(true))
        })
    }
}

fn rank(reason: Reason) -> u8 {
    match reason {
        Reason::ReferenceTaken => 0,
        Reason::ExceedsOriginal => 1,
        _ => 2,
    }
}
