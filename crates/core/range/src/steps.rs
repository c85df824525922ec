//! The prepares, votes and decisions that enter and leave a tenure as [`Steps`]. Only the tenure's thread encodes
//! and decodes them.

use tally_txn::{Caller, Effect, Origin, RequestTag, Reveals, Tenure, TenureInput};
use tally_types::{CallId, Failure, Request, Response, Step, StepKind, Steps};

/// The room that a list begins with, in steps.
const FEW: usize = 16;

/// The steps that wait for a tenure's next batch. They are inputs like any other.
#[derive(Default)]
pub(crate) struct StepQueue {
    steps: Steps,
    count: usize,
}

impl StepQueue {
    pub fn count(&self) -> usize {
        self.count
    }

    #[inline]
    pub fn push(&mut self, step: Step) {
        if self.count == 0 {
            self.steps = Steps::with_room(FEW * Steps::USUAL_BYTES);
        }
        self.steps.push(step);
        self.count += 1;
    }

    /// Decodes the steps into the tenure's own queue. A call that does not decode counts as lost.
    pub fn unpack_into(self, tenure: &mut Tenure) {
        self.steps.prefetch();
        for step in self.steps.iter() {
            if step.kind == StepKind::Vote {
                let result = step.vote().map(Response::Vote).or(Err(Failure::OutcomeUnknown));
                tenure.enqueue(TenureInput::Heard(RequestTag::from_id(step.id), result));
            } else if let Ok(request) = step.request() {
                let caller = Caller::new(Origin::Node(step.coordinator), step.id);
                tenure.enqueue(TenureInput::Protocol(caller, request));
            }
        }
    }
}

/// Packs a batch's steps, in one list for each log entry that they wait for.
#[derive(Debug)]
pub(crate) struct StepSorter {
    /// The log was applied up to this index.
    applied: u64,
    lists: Vec<(u64, Steps)>,
}

impl StepSorter {
    pub fn new(applied: u64) -> Self {
        Self { applied, lists: Vec::new() }
    }

    /// Whether a list can take the effect. Steps pass commit wait by, so none may reveal anything.
    #[inline]
    pub fn takes(effect: &Effect) -> bool {
        match effect {
            Effect::Ask(_, Request::Protocol(request)) => {
                Steps::takes(request) && !request.is_decision()
            }
            Effect::Tell(request) => Steps::takes(request) && request.is_decision(),
            Effect::Reply(caller, Ok(Response::Vote(_)), Reveals::NOTHING) => {
                caller.own_node().is_some() && caller.permit.is_none()
            }
            _ => false,
        }
    }

    /// Adds an effect that it [takes](Self::takes).
    #[inline]
    pub fn add(&mut self, index: u64, effect: &Effect) {
        let index = if index > self.applied { index } else { 0 };
        let place = self.lists.iter().position(|(it, _)| *it == index).unwrap_or_else(|| {
            self.lists.push((index, Steps::with_room(FEW * Steps::USUAL_BYTES)));
            self.lists.len() - 1
        });
        let list = &mut self.lists[place].1;
        match effect {
            Effect::Ask(tag, Request::Protocol(prepare)) => {
                list.pack_request(tag.to_id(), prepare);
            }
            Effect::Tell(decision) => list.pack_request(CallId::default(), decision),
            Effect::Reply(caller, Ok(Response::Vote(vote)), Reveals::NOTHING) => {
                list.pack_vote(caller.own_node().expect("it was taken"), caller.id, vote);
            }
            other => panic!("{other:?} is not a step"),
        }
    }

    /// The lists, each with the index that must commit first.
    pub fn into_lists(self) -> Vec<(u64, Steps)> {
        self.lists
    }
}
