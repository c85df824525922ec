//! The work on single reads that a driver does for its node, on other threads: sorting reads by range
//! on their way in, and their answers by client on their way out.

use std::{mem, sync::Arc};

use tally_range::{RowAnswers, StrongRead};
use tally_types::{
    Call, DataRequest, Forward, Map, RangeId, Reply, Request, Timestamp, Uptime, When, prefetch,
    prefetch_spare,
};

use crate::{Arrival, ClientId, Layout};

/// A list is admitted whole, so it is kept to a part of what one turn may take.
const MAX_LIST_LENGTH: usize = 256;

/// Strong reads of one range, from any clients.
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

/// Takes the strong reads out of arrivals, and gathers them in a list for each range.
#[derive(Debug, Default)]
pub struct ReadSorter {
    layout: Arc<Layout>,
    /// One for each range of the layout, in order.
    slots: Vec<Slot>,
    /// The slots that may have a list.
    used: Vec<usize>,
    closed: Vec<ReadList>,
}

impl ReadSorter {
    /// Sorts by [`Output::layout`](crate::Output::layout) from now on.
    pub fn set_layout(&mut self, layout: Arc<Layout>) {
        self.close_lists();
        self.slots.resize_with(layout.len(), Slot::default);
        self.layout = layout;
    }

    /// Leaves in `arrival` only the calls that the node must take one by one.
    pub fn sort(&mut self, Arrival { client, calls, at }: &mut Arrival) {
        calls.retain_mut(|call| !self.try_add(*client, call, *at));
    }

    #[inline]
    fn try_add(&mut self, ClientId(client): ClientId, call: &mut Call, arrived: Uptime) -> bool {
        let Request::Data(DataRequest::Read { key, when: When::Now }) = &mut call.request else {
            return false;
        };
        // A repeat has its own place in the admission queue.
        if call.forward != Forward::No || call.id.is_repeat() {
            return false;
        }
        let Some((place, range)) = self.layout.locate(key, Timestamp::MAX) else { return false };
        let Slot { filling, last_length } = &mut self.slots[place];
        let list = filling.get_or_insert_with(|| {
            self.used.push(place);
            let reads = Vec::with_capacity((2 * *last_length).min(MAX_LIST_LENGTH));
            ReadList { range, layout_version: self.layout.version(), reads, arrived }
        });
        list.reads.push(StrongRead { client, id: call.id, key: mem::take(key) });
        prefetch_spare(&mut list.reads);
        *last_length = list.reads.len();
        self.closed.extend(filling.take_if(|list| list.reads.len() == MAX_LIST_LENGTH));
        true
    }

    /// Takes the lists, each of which is an [`Input::Reads`](crate::Input::Reads).
    pub fn take(&mut self) -> impl Iterator<Item = ReadList> {
        self.close_lists();
        self.closed.drain(..)
    }

    fn close_lists(&mut self) {
        let lists = self.used.drain(..).filter_map(|place| self.slots[place].filling.take());
        self.closed.extend(lists);
    }
}

/// One turn's replies for clients.
#[derive(Debug, Default)]
pub struct ClientReplies {
    /// Those that the node has sorted itself. No client is listed twice.
    pub(crate) sorted: Vec<(ClientId, Vec<Reply>)>,
    pub(crate) rows: Vec<RowAnswers>,
}

impl ClientReplies {
    /// Replies for one client.
    pub fn to(client: ClientId, replies: Vec<Reply>) -> Self {
        Self { sorted: vec![(client, replies)], rows: Vec::new() }
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.sorted.is_empty() && self.rows.is_empty()
    }

    /// Sorts them into one list for each client.
    pub fn by_client(self) -> Vec<(ClientId, Vec<Reply>)> {
        let Self { mut sorted, rows } = self;
        if rows.is_empty() {
            return sorted;
        }
        let lists = Vec::from_iter(rows.into_iter().map(RowAnswers::into_answers));
        lists.iter().for_each(|answers| prefetch(&answers[..]));
        // For each client, its place in `sorted` and the number of its rows.
        let mut places: Map<u64, (usize, usize)> =
            sorted.iter().enumerate().map(|(place, (client, _))| (client.0, (place, 0))).collect();
        for answer in lists.iter().flatten() {
            let (_, count) = places.entry(answer.client).or_insert_with(|| {
                sorted.push((ClientId(answer.client), Vec::new()));
                (sorted.len() - 1, 0)
            });
            *count += 1;
        }
        places.values().for_each(|(place, count)| sorted[*place].1.reserve_exact(*count));
        for answer in lists.into_iter().flatten() {
            sorted[places[&answer.client].0].1.push(answer.into_reply());
        }
        sorted
    }
}
