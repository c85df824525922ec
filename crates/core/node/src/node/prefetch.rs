//! Taking calls and answers in groups, with their memory prefetched. This changes only the speed.

use tally_range::TenureId;
use tally_storage::Answer;
use tally_txn::{
    PREFETCH_GROUP, Tenure, prefetch_for_answers, prefetch_for_loads, prefetch_for_requests,
};
use tally_types::{
    Call, DataRequest, Failure, ProtocolRequest, Reply, Request, Response, prefetch,
};

use super::{Node, calls::RequestPurpose};
use crate::store::queries::Job;

impl Node {
    /// Gives each item to `take`, in order, and shows each group of them to `prefetch` first.
    pub(super) fn take_in_groups<T>(
        &mut self,
        items: &mut Vec<T>,
        prefetch: impl Fn(&Self, &[T]),
        mut take: impl FnMut(&mut Self, T),
    ) {
        let mut items = items.drain(..);
        while let Some(group) = items.as_slice().chunks(PREFETCH_GROUP).next() {
            prefetch(self, group);
            items.by_ref().take(PREFETCH_GROUP).for_each(|item| take(self, item));
        }
    }

    pub(super) fn prefetch_calls(&self, calls: &[Call]) {
        // Another thread decoded the calls, so even they are not in this core's cache.
        prefetch(calls);
        self.prefetch_requests(calls.iter().map(|call| &call.request));
    }

    pub(super) fn prefetch_requests<'a>(
        &'a self,
        requests: impl Iterator<Item = &'a Request> + Clone,
    ) {
        for request in requests.clone() {
            match request {
                Request::Data(DataRequest::Commit(transaction)) => prefetch(&**transaction),
                Request::Protocol(ProtocolRequest::Prepare { ranked, .. }) => prefetch(&**ranked),
                _ => {}
            }
        }
        prefetch_for_requests(requests.filter_map(|request| {
            let (key, at) = request.target();
            let (_, tenure) = self.replicas.find(key, at)?.replica.tenure()?;
            Some((tenure, request))
        }));
    }

    pub(super) fn prefetch_replies(&self, replies: &[Reply]) {
        prefetch(replies);
        replies.iter().for_each(|reply| self.router.prefetch(reply.id));
    }

    pub(super) fn prefetch_results(&self, results: &[(RequestPurpose, Result<Response, Failure>)]) {
        prefetch_for_answers(results.iter().filter_map(|(purpose, _)| {
            let RequestPurpose::Tenure(asker, tag) = purpose else { return None };
            Some((self.running(*asker)?, tag))
        }));
    }

    pub(super) fn prefetch_answers(&self, answers: &[(u64, Answer)]) {
        prefetch(answers);
        answers.iter().for_each(|(number, _)| prefetch(self.queries.job(*number)));
        prefetch_for_loads(answers.iter().filter_map(|(number, answer)| {
            match (self.queries.job(*number), answer) {
                (Job::Load(asker, key), Answer::Head(_)) => Some((self.running(*asker)?, key)),
                _ => None,
            }
        }));
    }

    fn running(&self, id: TenureId) -> Option<&Tenure> {
        let (running, tenure) = self.replicas.replica(id.range)?.tenure()?;
        (running == id).then_some(tenure)
    }
}
