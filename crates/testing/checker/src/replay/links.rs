//! The model of references, reversals and atomic batches.

use std::collections::HashMap;

use foldhash::fast::FixedState;

use super::{Decline, Pending, Replay};
use crate::{Act, LatestStart, Leg, Legs, Reason, Request, TransferId, Violation, step::Context};

pub struct Linked {
    /// Each reference's owner, with its timestamp and the [`LatestStart`] as of then.
    references: HashMap<u64, (TransferId, (u64, LatestStart)), FixedState>,
    /// What is left to reverse of each original. That is nothing until it commits.
    originals: HashMap<TransferId, Original, FixedState>,
}

#[derive(Default)]
struct Original {
    /// By account, and by whether a reversal would debit it.
    left: HashMap<(u64, bool), i128, FixedState>,
    /// The holds that reverse it, whether or not they are in force.
    disputes: Vec<TransferId>,
}

fn side(leg: &Leg) -> (u64, bool) {
    (leg.account, leg.amount < 0)
}

fn size(leg: &Leg) -> i128 {
    leg.amount.unsigned_abs().into()
}

impl Linked {
    pub fn new(originals: Vec<TransferId>) -> Self {
        let originals = originals.into_iter().map(|id| (id, Original::default())).collect();
        Self { references: HashMap::default(), originals }
    }

    pub fn owner_of(&self, reference: u64) -> Option<TransferId> {
        self.references.get(&reference).map(|(owner, _)| *owner)
    }

    /// The commit that a read of this reference has seen, if it found an owner.
    pub fn taken(&self, reference: u64) -> (u64, LatestStart) {
        self.references.get(&reference).map(|(_, taken)| *taken).unwrap_or_default()
    }
}

impl Replay {
    /// How much more can be reversed of an original, on the same account and in the same direction as `leg`.
    fn left_to_reverse(&self, original: TransferId, leg: &Leg) -> i128 {
        let Original { left, disputes } = &self.linked.originals[&original];
        let held = disputes.iter().flat_map(|hold| self.lifecycles.rest_in_force(*hold));
        let held: i128 = held.filter(|it| side(it) == side(leg)).map(|it| size(&it)).sum();
        left.get(&side(leg)).unwrap_or(&0) - held
    }

    /// What the present write reverses, by itself or through its hold.
    pub(super) fn original(&self) -> Option<TransferId> {
        self.links.reverses.or_else(|| self.lifecycles.holds.get(&self.links.captures?.0)?.reverses)
    }

    /// Checks that a write with these legs, which has been taken, has not reversed too much.
    pub(super) fn check_reversed(&mut self, id: TransferId, legs: &Legs, at: u64) {
        let Some(original) = self.original() else { return };
        for leg in legs.iter().filter(|leg| leg.amount != 0) {
            if self.left_to_reverse(original, leg) < 0 {
                self.report.add(Violation::Overreversed { id, at, account: leg.account });
            }
        }
    }

    /// Takes the links of an act that took effect.
    pub(super) fn link(&mut self, id: TransferId, act: Act, legs: &Legs, at: u64) {
        let (taken, original) = ((at, self.latest_start), self.original());
        let Self { linked, report, links, .. } = self;
        if let Some((owner, _)) =
            links.reference.and_then(|it| linked.references.insert(it, (id, taken)))
        {
            report.add(Violation::ReferenceReused { id, at, owner });
        }
        match (act, original.and_then(|it| linked.originals.get_mut(&it))) {
            (_, None) | (Act::Adjust { .. }, _) => {}
            (Act::Hold { .. }, Some(original)) => original.disputes.push(id),
            (_, Some(original)) => legs
                .iter()
                .for_each(|leg| *original.left.entry(side(leg)).or_default() -= size(leg)),
        }
        if let (Act::Pay | Act::Capture, Some(own)) = (act, linked.originals.get_mut(&id)) {
            legs.iter().for_each(|leg| {
                *own.left.entry((leg.account, leg.amount > 0)).or_default() += size(leg)
            });
        }
    }

    /// Whether a decline may have been true of a request with this `context`. `suspects` are those of
    /// its legs that the decline may be about.
    pub(super) fn may_decline_linked(
        &self,
        decline: Decline,
        suspects: &[Leg],
        Context { links, batch, place }: &Context,
    ) -> bool {
        let Decline { id, act, reason, blamed } = decline;
        let names_payer = blamed.is_none_or(|account| account == id.payer);
        let earlier = &batch[..batch.len().min(*place as usize)];
        match (reason, links.captures) {
            (Reason::BatchDeclined, _) => names_payer && !batch.is_empty(),
            (Reason::PeriodClosed, _) => names_payer && self.dates.is_closed(links.day),
            (Reason::ReferenceTaken, _) => {
                names_payer && links.reference.is_some_and(|it| self.linked.owner_of(it).is_some())
            }
            (_, Some((hold, _))) if links.is_over || matches!(act, Act::Adjust { .. }) => {
                self.may_decline_change_of_hold(decline, hold, suspects)
            }
            (_, Some((hold, _))) => self.may_decline(hold, Act::Capture, suspects, reason),
            (Reason::ExceedsOriginal, _) => {
                self.exceeds_original(links.reverses, suspects, earlier)
            }
            _ if links.sweeps.is_some() => self.may_decline_sweep(decline, suspects),
            _ if !batch.is_empty() => {
                self.may_object_in_turn(|account| sum(earlier.iter(), account), suspects, reason)
            }
            _ => self.may_decline(id, act, suspects, reason),
        }
    }

    /// Whether these `legs` would reverse too much of an `original`, after the `earlier` transfers of their batch.
    pub(super) fn exceeds_original(
        &self,
        original: Option<TransferId>,
        legs: &[Leg],
        earlier: &[Request],
    ) -> bool {
        let Some(original) = original else { return false };
        let rivals = earlier.iter().filter(|it| it.links.reverses == Some(original));
        legs.iter().any(|leg| {
            let all = legs.iter().chain(rivals.clone().flat_map(|it| &it.legs));
            let alike = all.filter(|it| side(it) == side(leg));
            alike.map(size).sum::<i128>() > self.left_to_reverse(original, leg)
        })
    }
}

/// What these requests do to an account.
pub(super) fn sum<'a>(requests: impl Iterator<Item = &'a Request>, account: u64) -> Pending {
    let legs = requests.flat_map(|request| &request.legs).filter(|leg| leg.account == account);
    legs.fold(Pending::default(), Pending::after)
}
