//! Parcels: the calls that a relay passes to one peer at one time, encoded.
//!
//! A parcel is filled by whichever thread has the calls in its cache, which is mostly a session's. From
//! then on it is one item: the relay numbers it, a frame carries it, and the peer takes it at most once.
//! A call is known to that peer by its parcel's number and its place there, and by no id of its caller's.

use serde::{Deserialize, Serialize};
use tally_txn::Origin;
use tally_types::{Call, CallId, DataRequest, NodeId, Request, wire};

/// A call's id has one byte for its place.
const MAX_CALLS: usize = 1 << u8::BITS;
/// A parcel of this size takes no more calls.
const FULL_BYTES: usize = 32 << 10;
/// The room that a new parcel has.
const USUAL_CALLS: usize = 32;
const USUAL_CALL_BYTES: usize = 32;

/// Calls, as a frame carries them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Parcel {
    /// It rises by one with each parcel that the relay sends to anyone.
    pub number: u64,
    #[serde(with = "wire::byte_string")]
    calls: Vec<u8>,
}

impl Parcel {
    /// Its calls, with the ids by which the relay knows them. It ends at one that does not decode,
    /// as if the rest had been lost.
    pub fn calls(&self) -> Vec<Call> {
        let (mut rest, mut calls) = (&self.calls[..], Vec::with_capacity(USUAL_CALLS));
        for place in 0..=u8::MAX {
            if !wire::take_usual_call(&mut rest, &mut calls) {
                let Ok(call) = wire::take(&mut rest) else { break };
                calls.push(call);
            }
            let Call { id, .. } = &mut calls[usize::from(place)];
            *id = CallId::relayed(self.number, place, *id);
        }
        calls
    }
}

/// Whose a relayed call is.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Sender {
    pub origin: Origin,
    pub id: CallId,
    /// Where the sender would have the call go, if the relay knew no better.
    pub guess: Option<NodeId>,
}

/// A parcel that has yet to be numbered, with what its relay must remember.
#[derive(Debug)]
pub struct OpenParcel {
    pub(crate) to: NodeId,
    pub(crate) parcel: Parcel,
    /// One for each call. A decision has no answer, and so no sender to remember.
    pub(crate) senders: Vec<Option<Sender>>,
    pub(crate) has_scan: bool,
}

/// The parcels that are being filled, which are one for each of a few peers.
#[derive(Debug, Default)]
pub(crate) struct Packer {
    filling: Vec<OpenParcel>,
    full: Vec<OpenParcel>,
}

impl Packer {
    /// Adds a call for `to`, which will get it as it is but for its id.
    #[inline]
    pub fn add(&mut self, to: NodeId, sender: Sender, call: &Call) {
        let place = self.filling.iter().position(|it| it.to == to).unwrap_or_else(|| {
            let calls = Vec::with_capacity(USUAL_CALLS * USUAL_CALL_BYTES);
            let (parcel, senders) = (Parcel { number: 0, calls }, Vec::with_capacity(USUAL_CALLS));
            self.filling.push(OpenParcel { to, parcel, senders, has_scan: false });
            self.filling.len() - 1
        });
        let OpenParcel { parcel, senders, has_scan, .. } = &mut self.filling[place];
        let request = &call.request;
        wire::append_call(call.id.without_serial(), call, &mut parcel.calls);
        senders.push((!request.is_decision()).then_some(sender));
        *has_scan |=
            matches!(request, Request::Data(DataRequest::Scan { .. }) | Request::Follow(_));
        if senders.len() == MAX_CALLS || parcel.calls.len() >= FULL_BYTES {
            self.full.push(self.filling.swap_remove(place));
        }
    }

    /// Takes all the parcels, full or not.
    pub fn take(&mut self) -> impl Iterator<Item = OpenParcel> {
        self.full.drain(..).chain(self.filling.drain(..))
    }
}

#[cfg(test)]
mod tests {
    use tally_types::{Key, Serial, When};

    use super::*;

    fn read(number: u32) -> Call {
        let request = DataRequest::Read { key: Key::new(&number.to_be_bytes()), when: When::Now };
        let id = CallId::new(Serial::from_random(u64::from(number) << 8), number % 3 + 1);
        Call { waited_millis: 7, ..Call::new(id.in_doubt(), request.into()) }
    }

    fn packed(calls: &[Call]) -> Vec<OpenParcel> {
        let mut packer = Packer::default();
        for call in calls {
            let sender = Sender { origin: Origin::Client(1), id: call.id, guess: None };
            packer.add(NodeId(2), sender, call);
        }
        packer.take().collect()
    }

    #[test]
    fn each_call_arrives_whole_with_an_id_that_leads_back_to_its_sender() {
        let sent = Vec::from_iter((0..1000).map(read));
        let mut sent_again = Vec::new();
        for (OpenParcel { parcel, senders, .. }, number) in packed(&sent).into_iter().zip(5..) {
            for call in (Parcel { number, ..parcel }).calls() {
                let (its_parcel, place) = call.id.in_parcel().unwrap();
                let id = senders[usize::from(place)].unwrap().id;
                assert_eq!(its_parcel, number);
                assert_eq!((call.id.copy(), call.id.is_in_doubt()), (id.copy(), id.is_in_doubt()));
                sent_again.push(Call { id, ..call });
            }
        }
        assert_eq!(sent_again, sent);
    }

    #[test]
    fn a_parcel_that_is_cut_short_or_too_long_gives_only_calls_that_have_a_place() {
        let whole = packed(&Vec::from_iter((0..3).map(read))).remove(0).parcel;
        for end in 0..whole.calls.len() {
            let short = Parcel { number: 0, calls: whole.calls[..end].to_vec() };
            assert!(short.calls() == whole.calls()[..3 * end / whole.calls.len()]);
        }
        assert_eq!(Parcel { number: 0, calls: whole.calls.repeat(100) }.calls().len(), MAX_CALLS);
    }
}
