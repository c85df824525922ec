//! The number by which a reply finds its call.

use serde::{Deserialize, Serialize};

const COPY_BITS: u32 = 8;
/// The highest of those bits says that an earlier copy is in doubt.
const IN_DOUBT: u64 = 1 << (COPY_BITS - 1);
const COUNTER_BITS: u32 = 40;
const COUNTER_MASK: u64 = (1 << COUNTER_BITS) - 1;
const RELAYED: u64 = 1 << 63;
/// The bits of a relay's id that lie below the number of its parcel.
const PARCEL_SHIFT: u32 = u8::BITS + COPY_BITS;

/// Names one call, which is one copy of a request.
///
/// | Made by | Bits, from the highest |
/// |---|---|
/// | A router | The request's [`Serial`] in 56 bits, whether it is in doubt in one, and which copy this is in 7 |
/// | A relay | A one, the number of the call's parcel in 47 bits, its place there in 8, and the last 8 bits of the router's id |
///
/// A node's own router has the tag 0, and no id from a relay does, so nodes can tell the two apart.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct CallId(pub u64);

impl CallId {
    /// For copy number `copy` of a request, counted from 1. Each copy has an id of its own, so that
    /// the rejection of an earlier copy is never taken to speak for a later copy.
    pub fn new(serial: Serial, copy: u32) -> Self {
        Self(serial.0 << COPY_BITS | (u64::from(copy) % IN_DOUBT))
    }

    /// The same id, for a write of which an earlier copy may have taken effect.
    pub fn in_doubt(self) -> Self {
        Self(self.0 | IN_DOUBT)
    }

    /// Whether a refusal of the call would leave its caller in doubt.
    pub fn is_in_doubt(self) -> bool {
        self.0 & IN_DOUBT != 0 && self.is_repeat()
    }

    /// A number for a relay's first parcel, drawn from `seed`. As many again fit above the highest.
    pub fn first_parcel(seed: u64) -> u64 {
        seed >> (PARCEL_SHIFT + 2)
    }

    /// For the call at this `place` in a relay's `parcel`, which its sender knows as `original`.
    pub fn relayed(parcel: u64, place: u8, original: Self) -> Self {
        let serial = parcel << PARCEL_SHIFT | u64::from(place) << COPY_BITS;
        Self(RELAYED | serial | original.without_serial().0)
    }

    /// The parcel and the place of a call from another node, if that node is relaying it.
    pub fn in_parcel(self) -> Option<(u64, u8)> {
        let (parcel, place) = ((self.0 & !RELAYED) >> PARCEL_SHIFT, (self.0 >> COPY_BITS) as u8);
        (self.0 & RELAYED != 0).then_some((parcel, place))
    }

    /// Only which copy the call is, and whether it is in doubt.
    pub fn without_serial(self) -> Self {
        Self(self.0 % (1 << COPY_BITS))
    }

    /// The request of which the call is a copy.
    pub fn serial(self) -> Serial {
        Serial(self.0 >> COPY_BITS)
    }

    /// The tag of the router that made the call.
    pub fn tag(self) -> u16 {
        (self.serial().0 >> COUNTER_BITS) as u16
    }

    /// Whether an earlier copy of the same request has been sent.
    pub fn is_repeat(self) -> bool {
        self.copy() > 1
    }

    /// Which copy of its request the call is. The count wraps at 128.
    pub fn copy(self) -> u32 {
        (self.0 % IN_DOUBT) as u32
    }
}

/// A router's number for a request: the router's tag in 16 bits, and then a counter in 40.
///
/// Tags let many routers share one connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Serial(u64);

impl Serial {
    /// A tag and a counter taken from 64 random bits.
    pub fn from_random(bits: u64) -> Self {
        Self(bits >> COPY_BITS)
    }

    /// The same counter under another tag.
    pub fn with_tag(self, tag: u16) -> Self {
        Self(u64::from(tag) << COUNTER_BITS | self.0 & COUNTER_MASK)
    }

    /// The next number. The counter wraps, and the tag stays.
    pub fn next(self) -> Self {
        self.plus(1)
    }

    /// The number that comes `count` after it.
    #[inline]
    pub fn plus(self, count: u64) -> Self {
        Self(self.0 & !COUNTER_MASK | (self.0 + count) & COUNTER_MASK)
    }

    /// A number that rises by one with each request, for spreading requests over nodes in rotation.
    pub fn rotation(self) -> u64 {
        self.0
    }
}

impl From<Serial> for u64 {
    fn from(serial: Serial) -> Self {
        serial.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_counter_wraps_under_its_tag() {
        let last = Serial::from_random(u64::MAX).with_tag(7);
        assert_eq!(last.next(), Serial::from_random(0).with_tag(7));
        let id = CallId::new(last.next(), 2);
        assert_eq!((id.tag(), id.serial(), id.is_repeat()), (7, last.next(), true));
        assert!(!CallId::new(last, 1).is_repeat());
    }

    #[test]
    fn no_id_from_a_relay_has_the_tag_of_a_nodes_own_router() {
        for parcel in [0, 2 * CallId::first_parcel(u64::MAX)] {
            let id = CallId::relayed(parcel, 200, CallId(u64::MAX));
            assert_ne!(id.tag(), 0);
            assert_eq!(id.in_parcel(), Some((parcel, 200)));
        }
        assert_eq!(CallId::new(Serial::from_random(u64::MAX).with_tag(0), 1).in_parcel(), None);
    }
}
