//! Refusing new transactions while the range's disks are full, or it is fenced.
//!
//! That happens only where an attempt would start: the id has no record, and no attempt is under way. So a
//! retry of a transaction that was made still gets its record, and one that is in doubt is waited for.

use tally_types::{Fenced, Intake, testhooks::reached};

use super::{OpenId, Waiting, Want};
use crate::{
    Reveals,
    outbox::{Effect, Outbox},
};

impl OpenId {
    /// Turns away the callers whose transactions the range does not take. It logs nothing.
    #[cold]
    pub(super) fn refuse_new_work(&mut self, out: &mut Outbox) {
        self.waiting.retain(|Waiting { caller, want, .. }| {
            let is_refused = match want {
                Want::Commit(transaction) => !out.intake.takes(transaction),
                // The cluster that has taken over may have the id by now.
                Want::Find => matches!(out.intake, Intake::Fenced(Fenced { sealed_at: Some(_) })),
                _ => false,
            };
            if is_refused {
                reached("commit not taken in");
                // The caller's last attempt may just have aborted, and a successor could commit it until that is durable.
                let refusal = Err(out.intake.refusal());
                out.once_durable(Effect::Reply(*caller, refusal, Reveals::NOTHING));
            }
            !is_refused
        });
    }
}
