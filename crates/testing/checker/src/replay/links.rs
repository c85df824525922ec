//! The model of references, reversals and atomic batches.

use std::collections::HashMap;

use foldhash::fast::FixedState;

use super::{Decline, Replay};
use crate::{
    Act, LatestStart, Leg, Legs, Links, Reason, Request, TransferId, Violation, step::Context,
};

pub struct Linked {
    /// Each reference's owner, with its timestamp and the [`LatestStart`] as of then.
    references: HashMap<u64, (TransferId, (u64, LatestStart)), FixedState>,
    /// What is left to reverse of each original's legs. It has none until it commits.
    originals: HashMap<TransferId, Legs, FixedState>,
}

impl Linked {
    pub fn new(originals: Vec<TransferId>) -> Self {
        let originals = originals.into_iter().map(|id| (id, Legs::new())).collect();
        Self { references: HashMap::default(), originals }
    }

    pub fn owner_of(&self, reference: u64) -> Option<TransferId> {
        self.references.get(&reference).map(|(owner, _)| *owner)
    }

    /// The commit that a read of this reference has seen, if it found an owner.
    pub fn taken(&self, reference: u64) -> (u64, LatestStart) {
        self.references.get(&reference).map(|(_, taken)| *taken).unwrap_or_default()
    }

    /// Whether a reversal can add `amount` to `account`.
    fn covers(&self, original: TransferId, account: u64, amount: i128) -> bool {
        let left = self.originals[&original].iter().find(|leg| leg.account == account);
        let left = left.map_or(0, |leg| i128::from(leg.amount));
        (left.min(0)..=left.max(0)).contains(&-amount)
    }
}

impl Replay {
    /// Takes the links of an act that took effect.
    pub(super) fn link(&mut self, id: TransferId, act: Act, legs: &Legs, links: Links, at: u64) {
        let (taken, Self { linked, report, .. }) = ((at, self.latest_start), self);
        if let Some((owner, _)) =
            links.reference.and_then(|it| linked.references.insert(it, (id, taken)))
        {
            report.add(Violation::ReferenceReused { id, at, owner });
        }
        if let Some(original) = links.reverses {
            for Leg { account, amount, .. } in legs.iter().copied() {
                if !linked.covers(original, account, amount.into()) {
                    report.add(Violation::Overreversed { id, at, account });
                    continue;
                }
                let left = linked.originals.get_mut(&original).into_iter().flatten();
                left.filter(|leg| leg.account == account).for_each(|leg| leg.amount += amount);
            }
        }
        if let (Act::Pay | Act::Capture, Some(left)) = (act, linked.originals.get_mut(&id)) {
            left.clone_from(legs);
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
            (Reason::ReferenceTaken, _) => {
                names_payer && links.reference.is_some_and(|it| self.linked.owner_of(it).is_some())
            }
            (Reason::ExceedsOriginal, _) => links.reverses.is_some_and(|original| {
                let rivals = earlier.iter().filter(|it| it.links.reverses == links.reverses);
                suspects.iter().any(|leg| {
                    let amount = sum(rivals.clone(), leg.account) + i128::from(leg.amount);
                    !self.linked.covers(original, leg.account, amount)
                })
            }),
            (_, Some((hold, _))) => self.may_decline(hold, Act::Capture, suspects, reason),
            _ if !batch.is_empty() => suspects
                .iter()
                .any(|leg| self.may_object(sum(earlier.iter(), leg.account), leg, reason)),
            _ => self.may_decline(id, act, suspects, reason),
        }
    }
}

/// What these requests add to an account.
fn sum<'a>(requests: impl Iterator<Item = &'a Request>, account: u64) -> i128 {
    let legs = requests.flat_map(|request| &request.legs).filter(|leg| leg.account == account);
    legs.map(|leg| i128::from(leg.amount)).sum()
}
