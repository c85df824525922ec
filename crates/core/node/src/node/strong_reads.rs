//! A short way through the node for the commonest call, a strong read of one row.
//!
//! There are several such reads for each commit, and all that the node's thread need do for one is to
//! put it on its range's list. A read that meets anything unusual takes the way of every other call.

use std::mem;

use tally_txn::{Caller, Origin};
use tally_types::{Call, DataRequest, Forward, Request, Timestamp, When};

use super::Node;

impl Node {
    /// Serves `call`, if it is such a read and admission control has room for it. Returns whether it has.
    #[inline]
    pub(super) fn take_strong_read(&mut self, origin: Origin, call: &mut Call) -> bool {
        let (Request::Data(DataRequest::Read { key, when: When::Now }), Forward::No) =
            (&mut call.request, call.forward)
        else {
            return false;
        };
        if !self.admission.queue.admit_read() {
            return false;
        }
        let caller = Caller { origin, id: call.id };
        let range = self.replicas.layout().find(key, Timestamp::MAX);
        let replica = range.and_then(|range| self.replicas.touch(range));
        if replica.is_some_and(|replica| replica.try_strong_read(caller, key, &mut self.host)) {
            self.counters.reads += 1;
        } else {
            self.serve(caller, DataRequest::Read { key: mem::take(key), when: When::Now }.into());
        }
        true
    }
}
