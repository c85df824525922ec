//! Taking a tenure's inputs in batches.
//!
//! A node queues each input at its tenure, and later has the queue run as one batch. A batch needs
//! only one check of the lease, and its cache misses can overlap. It touches nothing outside the
//! tenure but the timestamp allocator, so several tenures can run at once, on different threads.
//!
//! An input that is still queued has had no effect. It might as well be on its way to the node.

use std::{mem, vec::Drain};

use tally_storage::{Answer, RecordFilter};
use tally_types::{
    DataRequest, Failure, Key, ProtocolRequest, Request, Response, Timestamp, prefetch,
    prefetch_spare, testhooks::reached,
};

use super::{KEPT_ROOM, LeaseGuard, PREFETCH_GROUP, Tenure};
use crate::{Caller, Effect, RequestTag, rows::Reader};

/// Something for a tenure to act on.
#[derive(Debug)]
pub enum TenureInput {
    /// For [`Tenure::serve_data`].
    Data(Caller, DataRequest),
    /// For [`Tenure::serve_protocol`].
    Protocol(Caller, ProtocolRequest),
    /// For [`Tenure::hear`].
    Heard(RequestTag, Result<Response, Failure>),
    /// For [`Tenure::loaded`].
    Loaded(Key, Answer),
    /// The engine could not read the page that [`Effect::LoadRows`] asked for.
    PreloadFailed,
}

impl TenureInput {
    /// The id whose record it needs, if it needs one.
    #[inline]
    pub(super) fn id(&self) -> Option<&Key> {
        use ProtocolRequest::{Prepare, QueryDecision, QueryRefusal};
        match self {
            Self::Data(_, DataRequest::Commit(transaction)) => Some(&transaction.id),
            Self::Data(_, DataRequest::Find(id))
            | Self::Protocol(_, QueryDecision { id, .. } | QueryRefusal { id, .. }) => Some(id),
            Self::Protocol(_, Prepare { ranked, .. }) if ranked.op.action.is_claim() => {
                Some(&ranked.op.key)
            }
            _ => None,
        }
    }
}

impl Tenure {
    /// Keeps an input for [`Self::run`].
    #[inline]
    pub fn enqueue(&mut self, input: TenureInput) {
        self.inputs.push(input);
        prefetch_spare(&mut self.inputs);
    }

    /// Keeps all of `inputs`, and leaves that list empty.
    pub fn enqueue_all(&mut self, inputs: &mut Vec<TenureInput>) {
        if self.inputs.is_empty() && self.inputs.capacity() < inputs.len() {
            mem::swap(&mut self.inputs, inputs);
        }
        self.inputs.append(inputs);
        inputs.shrink_to(KEPT_ROOM);
    }

    /// How many inputs are queued.
    pub fn queued(&self) -> usize {
        self.inputs.len()
    }

    /// Acts on the queued inputs, in order. The clock may have gone back since they were queued, and
    /// a call whose timestamp is now ahead of it stays in the queue.
    ///
    /// Each new effect is shown to `sink`, with the index that must commit first, while it is still in the processor's
    /// cache. One that the sink accepts is not kept for [`Self::take_effects`].
    pub fn run(
        &mut self,
        guard: &mut LeaseGuard,
        records: &dyn RecordFilter,
        sink: &mut impl FnMut(u64, &Effect) -> bool,
    ) {
        self.prefetch_own_state();
        let mut inputs = mem::take(&mut self.inputs);
        let mut rest = inputs.drain(..);
        while let Some(group) = rest.as_slice().chunks(PREFETCH_GROUP).next() {
            let (count, first_effect) = (group.len(), self.out.effects.len());
            let unstored = self.prefetch(group, records);
            self.take_group(guard, &mut rest, &unstored[..count]);
            self.out.offer_effects(first_effect, sink);
        }
        drop(rest);
        inputs.append(&mut self.inputs);
        self.inputs = inputs;
    }

    /// Serves strong reads of rows, each as [`Self::serve_data`] would. See [`Self::run`] for `sink`.
    pub fn serve_reads<T>(
        &mut self,
        guard: &mut LeaseGuard,
        reads: &[T],
        parts: impl Fn(&T) -> (Caller, &Key),
        sink: &mut impl FnMut(u64, &Effect) -> bool,
    ) {
        for group in reads.chunks(PREFETCH_GROUP) {
            prefetch(group);
            let first_effect = self.out.effects.len();
            self.prefetch_rows(group.iter().map(|read| parts(read).1));
            for (caller, key) in group.iter().map(&parts) {
                let reader = Reader { caller, limit: None, after: Timestamp::ZERO };
                self.rows.read(guard, key, None, reader, &mut self.out);
            }
            self.out.offer_effects(first_effect, sink);
        }
    }

    /// Takes the calls out of the queue, so that they can be served later or elsewhere. Answers stay,
    /// since the tenure must not miss one and then carry on.
    pub fn withdraw_calls(&mut self) -> impl Iterator<Item = (Caller, Request)> {
        let is_call =
            |input: &mut _| matches!(input, TenureInput::Data(..) | TenureInput::Protocol(..));
        self.inputs.extract_if(.., is_call).map(|input| match input {
            TenureInput::Data(caller, request) => (caller, request.into()),
            TenureInput::Protocol(caller, request) => (caller, request.into()),
            _ => unreachable!("those were left"),
        })
    }

    /// Takes one input for each of `unstored`.
    fn take_group(
        &mut self,
        guard: &mut LeaseGuard,
        inputs: &mut Drain<TenureInput>,
        unstored: &[bool],
    ) {
        for (is_unstored, input) in unstored.iter().zip(inputs) {
            self.take(guard, input, *is_unstored);
        }
    }

    #[inline]
    fn take(&mut self, guard: &mut LeaseGuard, input: TenureInput, is_unstored: bool) {
        match input {
            TenureInput::Data(_, ref request) if request.moment() > Some(guard.clock.latest) => {
                reached("queued call ahead of the clock");
                self.inputs.push(input);
            }
            TenureInput::Data(caller, request) => {
                self.take_data(guard, caller, request, is_unstored)
            }
            TenureInput::Protocol(caller, request) => {
                self.take_protocol(guard, caller, request, is_unstored)
            }
            TenureInput::Heard(tag, result) => self.hear(guard, tag, result),
            TenureInput::Loaded(key, answer) => self.loaded(guard, &key, answer),
            TenureInput::PreloadFailed => self.rows.preload_failed(),
        }
    }
}
