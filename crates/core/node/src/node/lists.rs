//! The way of clients' strong reads and plain commits through the node, in lists on which it decides once.
//!
//! A list of calls that meets anything unusual is taken apart, and its calls go the way of every other.
//! A list of answers is never decoded: each answer's bytes leave as soon as its own commit wait is over.

use tally_range::{Address, Answers, PlainCommit, StrongRead};
use tally_types::{Interval, PackedReply, Stage, prefetch};

use super::Node;
use crate::{CallList, CommitList, ReadList, commit_wait, net::outbox::Outbox};

impl Node {
    /// Serves a list that has just arrived, or queues it.
    pub(super) fn take_reads(&mut self, list: ReadList) {
        self.timers.note_activity(self.host.uptime);
        if let Some(admitted) = self.admission.queue.offer_reads(self.host.uptime, list) {
            self.serve_reads(admitted);
        }
    }

    pub(super) fn serve_reads(&mut self, list: ReadList) {
        let CallList { range, layout_version, calls: mut reads, arrived } = list;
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

    /// Serves the commits of a list that need not wait, and queues the rest one by one.
    pub(super) fn take_commits(&mut self, list: CommitList) {
        let CallList { range, layout_version, calls: mut commits, arrived } = list;
        let now = self.host.uptime;
        prefetch(&commits[..]);
        self.timers.note_activity(now);
        self.admission.queue.offer_commits(now, &mut commits, arrived);
        let count = commits.len();
        if count == 0 {
            return;
        }
        self.stopwatch.stage(Stage::Queue).add(now - arrived, count as u32);
        if layout_version == self.replicas.layout().version()
            && self.check_room_for_writes(count).is_ok()
            && let Some(replica) = self.replicas.touch(range)
            && replica.try_commits(&mut commits, &mut self.host)
        {
            self.admission.open_commits += count;
            self.counters.commits += count as u64;
        }
        for (caller, request) in commits.into_iter().map(PlainCommit::into_call) {
            self.serve(caller, request);
        }
    }

    /// As [`Self::reply`] for each answer.
    pub(super) fn reply_with_list(&mut self, mut answers: Answers) {
        answers.prefetch();
        if answers.records() > 0 {
            self.counters.outcomes += u64::from(answers.records());
            self.counters.committed += u64::from(answers.records());
            answers.permits().for_each(|permit| self.admission.queue.answered(Some(permit), true));
        }
        if let Some(reveals) = answers.offer_all(sender(&mut self.outbox, self.monitor.believed()))
        {
            self.calls.listed_in_commit_wait += answers.count();
            self.calls.waiting_lists.keep(answers, reveals);
        }
    }

    /// Lets go of the listed answers whose commit wait is over.
    pub(super) fn release_lists(&mut self) {
        let clock = self.monitor.believed();
        while let Some(mut answers) = self.calls.waiting_lists.release(clock) {
            self.calls.listed_in_commit_wait -= answers.count();
            if let Some(reveals) = answers.offer_kept(sender(&mut self.outbox, clock)) {
                self.calls.listed_in_commit_wait += answers.count();
                self.calls.waiting_lists.keep(answers, reveals);
            }
        }
    }
}

/// Puts an answer in the outbox and returns true, unless it must wait.
#[inline]
fn sender(
    outbox: &mut Outbox,
    clock: Option<Interval>,
) -> impl FnMut(&Address, PackedReply) -> bool {
    move |address, answer| {
        let may_leave = !commit_wait::must_wait(address.reveals, clock);
        if may_leave {
            commit_wait::assert_has_passed(address.written, clock);
            outbox.packed_replies(address.origin).push(answer);
        }
        may_leave
    }
}
