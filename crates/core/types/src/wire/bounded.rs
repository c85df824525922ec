//! Limits on what a few bytes may decode to. Postcard has none of its own, on depth or on items.

use std::{cell::Cell, fmt, marker::PhantomData};

use postcard::de_flavors::{Flavor, Slice};
use serde::{
    Deserialize, Deserializer,
    de::{self, DeserializeOwned},
};

use super::Malformed;
use crate::limits::{MAX_DEPTH, MAX_FIELDS, MAX_LIST_ITEMS};

/// As [`take`](super::take), for a client's bytes: it gives up after [`MAX_FIELDS`] numbers, variants, options
/// and strings. Every item of a list has one of those, so this bounds all of a value's lists together.
pub fn take_from_client<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<T, Malformed> {
    let mut fields_left = MAX_FIELDS;
    let (input, left) = (Slice::new(bytes), &mut fields_left);
    let mut deserializer = postcard::Deserializer::from_flavor(Counted { input, left });
    let value = T::deserialize(&mut deserializer);
    let rest = deserializer.finalize()?.len();
    if fields_left == 0 {
        return Err(Malformed::TooManyFields);
    }
    *bytes = &bytes[bytes.len() - rest..];
    Ok(value?)
}

/// Input that runs out after so many fields. Postcard takes a string's bytes all at once, and others one by one.
struct Counted<'de> {
    input: Slice<'de>,
    left: &'de mut usize,
}

impl<'de> Flavor<'de> for Counted<'de> {
    type Remainder = &'de [u8];
    type Source = &'de [u8];

    #[inline]
    fn pop(&mut self) -> postcard::Result<u8> {
        let byte = self.input.pop()?;
        // Any other byte is followed by more of the same number.
        let ends_field = byte < 0x80;
        let left = self.left.checked_sub(ends_field.into());
        *self.left = left.ok_or(postcard::Error::DeserializeUnexpectedEnd)?;
        Ok(byte)
    }

    #[inline]
    fn size_hint(&self) -> Option<usize> {
        self.input.size_hint()
    }

    #[inline]
    fn try_take_n(&mut self, count: usize) -> postcard::Result<&'de [u8]> {
        self.input.try_take_n(count)
    }

    fn finalize(self) -> postcard::Result<&'de [u8]> {
        self.input.finalize()
    }
}

/// For `#[serde(deserialize_with)]` on a field through which a type contains itself. It refuses more than
/// [`MAX_DEPTH`] levels, from any source, since each level takes some of the stack.
pub(crate) fn nested<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    thread_local!(static DEPTH: Cell<usize> = const { Cell::new(0) });
    let depth = DEPTH.get();
    if depth == MAX_DEPTH {
        return Err(de::Error::custom("it is nested too deeply"));
    }
    DEPTH.set(depth + 1);
    let value = T::deserialize(deserializer);
    DEPTH.set(depth);
    value
}

/// Decodes a list that an untrusted client sends, and whose items take far more memory than bytes.
/// The limit is several times what any valid transaction has.
pub(crate) fn bounded_list<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Vec<T>, D::Error> {
    struct List<T>(PhantomData<T>);

    impl<'de, T: Deserialize<'de>> de::Visitor<'de> for List<T> {
        type Value = Vec<T>;

        fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
            write!(formatter, "at most {MAX_LIST_ITEMS} items")
        }

        fn visit_seq<A: de::SeqAccess<'de>>(self, mut items: A) -> Result<Vec<T>, A::Error> {
            let mut list = Vec::with_capacity(items.size_hint().unwrap_or(0).min(MAX_LIST_ITEMS));
            while let Some(item) = items.next_element()? {
                if list.len() == MAX_LIST_ITEMS {
                    return Err(de::Error::invalid_length(MAX_LIST_ITEMS + 1, &self));
                }
                list.push(item);
            }
            Ok(list)
        }
    }
    deserializer.deserialize_seq(List(PhantomData))
}

#[cfg(test)]
mod tests {
    use super::{
        super::{decode, encode},
        *,
    };
    use crate::{Action, Key, Refusal};

    /// Bug 1060.
    #[test]
    fn a_refusal_of_any_depth_is_decoded_or_refused() {
        let step = encode(&Refusal::AtStep(0, Refusal::Absent.into()));
        let (level, end) = step.split_at(2);
        let nested = |depth| decode::<Refusal>(&[&level.repeat(depth), end].concat());
        for (depth, is_taken) in [(MAX_DEPTH + 1, false), (2_000_000, false), (MAX_DEPTH, true)] {
            assert_eq!(nested(depth).is_ok(), is_taken, "{depth}");
        }
    }

    /// Bug 1061. What an earlier release took must still be read from logs and peers.
    #[test]
    fn a_clients_lists_are_bounded_together_and_nobody_elses_are() {
        let actions =
            |count| vec![Action::AddEach(vec![(i64::MIN, Key::default()); 1000].into()); count];
        let [few, many] = [MAX_FIELDS / 2100, MAX_FIELDS / 2000].map(actions);
        let bytes = [encode(&few), vec![7]].concat();
        let mut rest = &bytes[..];
        assert_eq!((take_from_client::<Vec<Action>>(&mut rest).unwrap(), rest), (few, &[7][..]));
        let refusal = take_from_client::<Vec<Action>>(&mut &encode(&many)[..]);
        assert!(matches!(refusal, Err(Malformed::TooManyFields)));
        assert_eq!(decode::<Vec<Action>>(&encode(&many)).unwrap(), many);
    }
}
