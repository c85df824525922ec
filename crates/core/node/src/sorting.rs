//! The work on single calls that a driver does for its node, on other threads: sorting strong reads by
//! range, and the calls that are to be relayed by next node.

use std::{mem, sync::Arc};

use tally_range::StrongRead;
use tally_txn::Origin;
use tally_types::{
    Call, DataRequest, Forward, NodeId, RangeId, Request, Timestamp, Uptime, When, prefetch_spare,
};

use crate::{
    Arrival, Input,
    net::parcel::{Packer, Sender},
    replicas::table::Layout,
};

/// A list is admitted whole, so it is kept to a part of what one turn may take.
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

/// Strong reads of one range, from any clients and relays.
#[derive(Debug)]
pub struct ReadList {
    pub(crate) range: RangeId,
    /// That of the layout by which the reads were sorted. The node may have another by now.
    pub(crate) layout_version: u64,
    pub(crate) reads: Vec<StrongRead>,
    /// When the first of them reached the driver.
    pub(crate) arrived: Uptime,
}

#[derive(Debug, Default)]
struct Slot {
    filling: Option<ReadList>,
    /// The length of the last list. Growing the next step by step would copy it.
    last_length: usize,
}

/// Takes calls out of arrivals. It gathers strong reads in a list for each range, and the calls that are
/// to be relayed in a parcel for each next node.
#[derive(Debug, Default)]
pub struct CallSorter {
    plan: Arc<SortingPlan>,
    /// One for each range of the layout, in order.
    slots: Vec<Slot>,
    /// The slots that may have a list.
    used: Vec<usize>,
    closed: Vec<ReadList>,
    parcels: Packer,
}

impl CallSorter {
    /// Sorts by [`Output::plan`](crate::Output::plan) from now on.
    pub fn set_plan(&mut self, plan: Arc<SortingPlan>) {
        self.close_lists();
        self.slots.resize_with(plan.layout.len(), Slot::default);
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

    /// Puts a call in its range's list, if it is a strong read.
    #[inline]
    pub(crate) fn try_list(&mut self, origin: Origin, call: &mut Call, arrived: Uptime) -> bool {
        let Request::Data(DataRequest::Read { key, when: When::Now }) = &mut call.request else {
            return false;
        };
        // A repeat has its own place in the admission queue.
        if call.forward != Forward::No || call.id.is_repeat() {
            return false;
        }
        let layout = &self.plan.layout;
        let Some((place, range)) = layout.locate(key, Timestamp::MAX) else { return false };
        let Slot { filling, last_length } = &mut self.slots[place];
        let list = filling.get_or_insert_with(|| {
            self.used.push(place);
            let reads = Vec::with_capacity((2 * *last_length).min(MAX_LIST_LENGTH));
            ReadList { range, layout_version: layout.version(), reads, arrived }
        });
        list.reads.push(StrongRead { origin, id: call.id, key: mem::take(key) });
        prefetch_spare(&mut list.reads);
        *last_length = list.reads.len();
        self.closed.extend(filling.take_if(|list| list.reads.len() == MAX_LIST_LENGTH));
        true
    }

    /// Takes the parcels and the lists.
    pub fn take(&mut self) -> impl Iterator<Item = Input> {
        self.close_lists();
        self.parcels.take().map(Input::Parcel).chain(self.closed.drain(..).map(Input::Reads))
    }

    /// Takes only the lists.
    pub(crate) fn take_lists(&mut self) -> Vec<ReadList> {
        self.close_lists();
        mem::take(&mut self.closed)
    }

    fn close_lists(&mut self) {
        let lists = self.used.drain(..).filter_map(|place| self.slots[place].filling.take());
        self.closed.extend(lists);
    }
}
