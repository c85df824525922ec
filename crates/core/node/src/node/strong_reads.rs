//! The way of clients' strong reads through the node, in lists on which it decides once.
//!
//! A list that meets anything unusual is taken apart, and its reads or answers go the way of every
//! other call.

use tally_range::{RowAnswers, StrongRead};
use tally_txn::Caller;
use tally_types::{Reply, Stage};

use super::Node;
use crate::{ReadList, commit_wait};

impl Node {
    /// Serves a list that has just arrived, or queues it.
    pub(super) fn take_reads(&mut self, list: ReadList) {
        self.timers.note_activity(self.host.uptime);
        if let Some(admitted) = self.admission.queue.offer_reads(self.host.uptime, list) {
            self.serve_reads(admitted);
        }
    }

    pub(super) fn serve_reads(&mut self, list: ReadList) {
        let ReadList { range, layout_version, mut reads, arrived } = list;
        let count = reads.len() as u32;
        self.stopwatch.stage(Stage::Queue).add(self.host.uptime - arrived, count);
        if layout_version == self.replicas.layout().version()
            && let Some(replica) = self.replicas.touch(range)
            && replica.try_strong_reads(&mut reads, &mut self.host)
        {
            self.counters.reads += u64::from(count);
        }
        for (caller, request) in reads.into_iter().map(StrongRead::into_call) {
            self.serve(caller, request);
        }
    }

    /// As [`Self::reply`] for each answer.
    pub(super) fn reply_with_rows(&mut self, rows: RowAnswers) {
        let clock = self.monitor.believed();
        if !commit_wait::must_wait(rows.reveals(), clock) {
            commit_wait::assert_has_passed(rows.newest_written(), clock);
            for (origin, answer, _) in rows.iter() {
                self.outbox.packed_replies(origin).push(answer);
            }
            return;
        }
        for (origin, answer, reveals) in rows.iter() {
            let Reply { id, result } = answer.unpack().expect("this node packed it");
            self.reply(Caller::new(origin, id), result, reveals);
        }
    }
}
