//! Refusing new transactions while the range's disks are full.
//!
//! That happens only where an attempt would start: the id has no record, and no attempt is under way. So a
//! retry of a transaction that was made still gets its record, and one that is in doubt is waited for.

use tally_types::{Overload, Rejection, testhooks::reached};

use super::{OpenId, Waiting, Want};
use crate::{
    Reveals,
    outbox::{Effect, Outbox},
};

impl OpenId {
    /// Turns away the callers whose transactions the range has no room for. It logs nothing.
    #[cold]
    pub(super) fn refuse_for_want_of_room(&mut self, out: &mut Outbox) {
        self.waiting.retain(|Waiting { caller, want, .. }| {
            let is_refused = matches!(want, Want::Commit(it) if !out.intake.takes(it));
            if is_refused {
                reached("commit refused for full disks");
                // The caller's last attempt may just have aborted, and a successor could commit it until that is durable.
                let refusal = Err(Rejection::Overloaded(Overload::DiskFull));
                out.once_durable(Effect::Reply(*caller, refusal, Reveals::NOTHING));
            }
            !is_refused
        });
    }
}
