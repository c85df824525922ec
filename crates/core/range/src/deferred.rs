//! Effects that wait for their log entries to commit.

use std::{collections::BTreeMap, mem};

use tally_storage::LogPoint;
use tally_txn::{Caller, Effect, Origin, Referral};
use tally_types::{StepKind, prefetch_spare, testhooks::reached};

use crate::{Actions, RangeEffect};

/// How many emptied lists a replica keeps for later entries, and the most that each may hold.
const SPARE_LISTS: usize = 4;
const MAX_SPARE_CAPACITY: usize = 256;

/// Effects, keyed by the term and index of the log entry that they wait for. They outlive their
/// tenure, and even their leader's term, because the entry often commits all the same.
#[derive(Debug, Default)]
pub(crate) struct Deferred {
    waiting: BTreeMap<(u64, u64), Vec<RangeEffect>>,
    spare: Vec<Vec<RangeEffect>>,
}

impl Deferred {
    /// Whether any effect waits for a later entry than `last`.
    pub fn awaits_more_than(&self, last: LogPoint) -> bool {
        self.waiting.last_key_value().is_some_and(|(awaited, _)| *awaited > (last.term, last.index))
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn push(&mut self, entry: LogPoint, effect: RangeEffect) {
        let spare = || self.spare.pop().unwrap_or_default();
        let effects = self.waiting.entry((entry.term, entry.index)).or_insert_with(spare);
        effects.push(effect);
        prefetch_spare(effects);
    }

    /// Releases the effects that waited for `entry`. Effects that waited for an earlier entry which
    /// was never applied have lost that entry to a new leader, so they fail.
    pub fn applied(&mut self, entry: LogPoint, out: &mut Actions) {
        let applied = (entry.term, entry.index);
        while let Some(first) = self.waiting.first_entry().filter(|first| *first.key() <= applied) {
            match first.remove_entry() {
                (awaited, mut effects) if awaited == applied => {
                    if out.effects.is_empty() {
                        mem::swap(&mut out.effects, &mut effects);
                    }
                    out.effects.append(&mut effects);
                    if self.spare.len() < SPARE_LISTS && effects.capacity() <= MAX_SPARE_CAPACITY {
                        self.spare.push(effects);
                    }
                }
                (_, effects) => interrupt(effects, out),
            }
        }
    }

    /// Fails every effect, because the replica may never learn whether the entries committed.
    pub fn abandon(&mut self, out: &mut Actions) {
        mem::take(&mut self.waiting).into_values().for_each(|effects| interrupt(effects, out));
    }
}

/// Tells each waiting caller that its outcome is unknown. Effects with no caller are dropped.
fn interrupt(effects: Vec<RangeEffect>, out: &mut Actions) {
    for effect in effects {
        let (range, caller) = match effect {
            RangeEffect::Reply(range, caller, _) | RangeEffect::Refer(range, caller, _) => {
                (range, caller)
            }
            RangeEffect::Tenure(
                tenure,
                Effect::Reply(caller, ..)
                | Effect::ReadHistorical(caller, _)
                | Effect::Refer(caller, _),
            ) => (tenure.range, caller),
            RangeEffect::Tenure(..) => continue,
            RangeEffect::Steps(tenure, steps) => {
                for vote in steps.iter().filter(|step| step.kind == StepKind::Vote) {
                    reached("reply lost its entry");
                    let caller = Caller::new(Origin::Node(vote.coordinator), vote.id);
                    out.refer(tenure.range, caller, Referral::Interrupted);
                }
                continue;
            }
            RangeEffect::Answers(range, answers) => {
                reached("reply lost its entry");
                answers.callers().for_each(|it| out.refer(range, it, Referral::Interrupted));
                continue;
            }
        };
        reached("reply lost its entry");
        out.refer(range, caller, Referral::Interrupted);
    }
}
