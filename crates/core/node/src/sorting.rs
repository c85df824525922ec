//! The work on single calls that a driver does for its node, on other threads: sorting strong reads and plain
//! commits by range, and the calls that are to be relayed by next node.

use std::{mem, sync::Arc};

use tally_range::{PlainCommit, StrongRead};
use tally_txn::{Caller, Origin};
use tally_types::{
    Call, DataRequest, Forward, NodeId, RangeId, Request, Span, Timestamp, Transaction, Uptime,
    When, is_collected, prefetch_spare,
};

use crate::{
    Arrival, Input,
    admission::{bulkheads::compartment_of, limits::FREE_PAYLOAD_BYTES},
    net::parcel::{Packer, Sender},
    replicas::table::Layout,
};

/// A list of reads is admitted whole, so it is kept to a part of what one turn may take.
const MAX_LIST_LENGTH: usize = 256;

/// What calls are sorted by. The node checks each list and parcel, so an old plan costs only speed.
#[derive(Debug, Default)]
pub struct SortingPlan {
    pub(crate) layout: Arc<Layout>,
    /// Where a call goes that is to be relayed, for each range of the layout in order. It is empty in a
    /// cluster without relays.
    pub(crate) ways: Vec<Way>,
}

/// Where a relay sends a call for one of its own ranges.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Way {
    /// Its replica leads.
    Here,
    To(NodeId),
    /// The call waits for the election.
    Soon,
    Nowhere,
}

/// Calls of one kind for one range, from any clients and relays.
#[derive(Debug)]
pub struct CallList<T> {
    pub(crate) range: RangeId,
    /// That of the layout by which the calls were sorted. The node may have another by now.
    pub(crate) layout_version: u64,
    pub(crate) calls: Vec<T>,
    /// When the first of them reached the driver.
    pub(crate) arrived: Uptime,
}

/// Strong reads of one range.
pub type ReadList = CallList<StrongRead>;
/// Plain commits for one range to coordinate.
pub type CommitList = CallList<PlainCommit>;

/// The lists of one kind of call.
#[derive(Debug)]
struct Lists<T> {
    /// For each range of the layout in order, the list that is being filled and the length of the last.
    /// Growing the next step by step would copy it.
    slots: Vec<(Option<CallList<T>>, usize)>,
    /// The slots that may have a list.
    used: Vec<usize>,
    closed: Vec<CallList<T>>,
}

impl<T> Default for Lists<T> {
    fn default() -> Self {
        Self { slots: Vec::new(), used: Vec::new(), closed: Vec::new() }
    }
}

impl<T> Lists<T> {
    fn lay_out(&mut self, layout: &Layout) {
        self.close();
        self.slots.resize_with(layout.len(), Default::default);
    }

    #[inline]
    fn add(&mut self, layout: &Layout, (place, range): (usize, RangeId), call: T, arrived: Uptime) {
        let (filling, last_length) = &mut self.slots[place];
        let list = filling.get_or_insert_with(|| {
            self.used.push(place);
            let calls = Vec::with_capacity((2 * *last_length + 4).min(MAX_LIST_LENGTH));
            CallList { range, layout_version: layout.version(), calls, arrived }
        });
        list.calls.push(call);
        prefetch_spare(&mut list.calls);
        *last_length = list.calls.len();
        if *last_length == MAX_LIST_LENGTH {
            self.closed.extend(filling.take());
        }
    }

    /// Ends the lists that are being filled, and gives them with those that were full.
    fn close(&mut self) -> &mut Vec<CallList<T>> {
        let lists = self.used.drain(..).filter_map(|place| self.slots[place].0.take());
        self.closed.extend(lists);
        &mut self.closed
    }
}

/// Takes calls out of arrivals. It gathers strong reads and plain commits in lists for each range, and the calls that are
/// to be relayed in a parcel for each next node.
#[derive(Debug, Default)]
pub struct CallSorter {
    plan: Arc<SortingPlan>,
    commits: Lists<PlainCommit>,
    reads: Lists<StrongRead>,
    parcels: Packer,
}

impl CallSorter {
    /// Sorts by [`Output::plan`](crate::Output::plan) from now on.
    pub fn set_plan(&mut self, plan: Arc<SortingPlan>) {
        self.commits.lay_out(&plan.layout);
        self.reads.lay_out(&plan.layout);
        self.plan = plan;
    }

    pub(crate) fn plan(&self) -> &SortingPlan {
        &self.plan
    }

    /// Leaves in `arrival` only the calls that the node must take one by one.
    pub fn sort(&mut self, Arrival { client, calls, at }: &mut Arrival) {
        let origin = Origin::Client(client.0);
        calls.retain_mut(|call| !self.try_relay(origin, call) && !self.try_list(origin, call, *at));
    }

    /// Puts a light call that is to be relayed in a parcel. If it is for this node, it becomes an
    /// ordinary call.
    #[inline]
    fn try_relay(&mut self, origin: Origin, call: &mut Call) -> bool {
        let guess = match (call.forward, &call.request) {
            (Forward::Try(guess), Request::Data(_)) => Some(guess),
            (Forward::Anywhere, Request::Data(_)) => None,
            _ => return false,
        };
        let (key, at) = call.request.target();
        let way = self.plan.layout.locate(key, at).and_then(|(place, _)| self.plan.ways.get(place));
        match way {
            Some(Way::Here) => call.forward = Forward::No,
            // A relay bounds what it has passed on by the number of calls, so heavy ones are admitted first.
            Some(&Way::To(to)) if call.request.weight() == 1 => {
                call.forward = Forward::No;
                self.parcels.add(to, Sender { origin, id: call.id, guess }, call);
                return true;
            }
            _ => {}
        }
        false
    }

    /// Puts a call in a list of its range's, if it is a strong read or a plain commit.
    #[inline]
    pub(crate) fn try_list(&mut self, origin: Origin, call: &mut Call, arrived: Uptime) -> bool {
        // A repeat has its own place in the admission queue.
        if call.forward != Forward::No || call.id.is_repeat() {
            return false;
        }
        let (layout, caller) = (&*self.plan.layout, Caller::of(origin, call));
        match &mut call.request {
            Request::Data(DataRequest::Read { key, when: When::Now }) => {
                let Some(slot) = layout.locate(key, Timestamp::MAX) else { return false };
                let read = StrongRead { origin, id: call.id, key: mem::take(key) };
                self.reads.add(layout, slot, read, arrived);
            }
            Request::Data(DataRequest::Commit(transaction)) if is_plain(transaction) => {
                let Some(slot) = layout.locate(&transaction.id, Timestamp::MAX) else {
                    return false;
                };
                let commit = describe(caller, transaction.clone(), layout.span(slot.0));
                self.commits.add(layout, slot, commit, arrived);
            }
            _ => return false,
        }
        true
    }

    /// Takes the parcels and the lists.
    pub fn take(&mut self) -> impl Iterator<Item = Input> {
        let commits = self.commits.close().drain(..).map(Input::Commits);
        let reads = self.reads.close().drain(..).map(Input::Reads);
        self.parcels.take().map(Input::Parcel).chain(commits).chain(reads)
    }

    /// Takes only the lists.
    pub(crate) fn take_lists(&mut self) -> (Vec<CommitList>, Vec<ReadList>) {
        (mem::take(self.commits.close()), mem::take(self.reads.close()))
    }
}

/// Whether a commit weighs one, counts against no limit on bytes, and has no timestamp to wait for.
#[inline]
fn is_plain(transaction: &Transaction) -> bool {
    (1..=PlainCommit::MAX_ROWS).contains(&transaction.ops.len())
        && !transaction.ops.iter().any(|op| is_collected(&op.key))
        && transaction.snapshot().is_none()
        && transaction.first_lead().is_none()
        && transaction.payload_bytes() <= FREE_PAYLOAD_BYTES
}

/// `span` is that of the range that is to coordinate it.
#[inline]
pub(crate) fn describe(caller: Caller, transaction: Arc<Transaction>, span: &Span) -> PlainCommit {
    let (mut compartments, mut local_rows) = ([0; _], 0);
    for (compartment, op) in compartments.iter_mut().zip(&transaction.ops) {
        *compartment = compartment_of(&op.key);
        local_rows += u8::from(span.contains_key(&op.key));
    }
    PlainCommit { caller, rows: transaction.ops.len() as u8, transaction, compartments, local_rows }
}
