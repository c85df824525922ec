//! The one encoding used between nodes, with the routing client, and in the log.
//!
//! It is [postcard], which is positional: names are not encoded, so renaming a field or a variant
//! is harmless, but reordering them makes a new [format](crate::Formats).

mod bounded;
mod usual;

use postcard::ser_flavors::{Flavor, Size};
use serde::{Serialize, de::DeserializeOwned};

pub use self::bounded::take_from_client;
pub(crate) use self::bounded::{bounded_list, nested};
pub(crate) use self::usual::{
    COMMIT, append_end_of_call, append_id, append_request, append_success, take_usual_success,
};
pub use self::usual::{append_call, decode_replies, take_usual_call};
use crate::testhooks::check_variants;

/// Bytes that are not the encoding of the expected type.
#[derive(Debug, thiserror::Error)]
pub enum Malformed {
    /// They do not decode.
    #[error("malformed encoding: {0}")]
    Encoding(#[from] postcard::Error),
    /// They are [tagged](crate::versioned) with a format that this release does not read.
    #[error("a value is of format {0}")]
    Format(u8),
    /// They hold a packed id that does not unpack.
    #[error("malformed id")]
    Id,
    /// A client has sent more than any valid call has.
    #[error("a call may have at most {} fields", crate::limits::MAX_FIELDS)]
    TooManyFields,
}

/// What a node says as it stops, if a log entry, a row or a snapshot does not decode.
pub const ANOTHER_FORMAT: &str = "stored data is of another format, and not damaged";

/// Encodes `value`.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::new();
    append(value, &mut bytes);
    bytes
}

/// Encodes `value` at the end of `bytes`.
pub fn append<T: Serialize + ?Sized>(value: &T, bytes: &mut Vec<u8>) {
    check_variants(value);
    postcard::serialize_with_flavor(value, Appender(bytes)).expect("writing to memory cannot fail");
}

/// As [`append`] of a number, but quicker.
#[inline]
pub fn append_varint(mut number: u64, bytes: &mut Vec<u8>) {
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    bytes.push(number as u8);
}

/// How many bytes the encoding of `value` takes.
pub fn size<T: Serialize + ?Sized>(value: &T) -> usize {
    check_variants(value);
    postcard::serialize_with_flavor(value, Size::default()).expect("counting cannot fail")
}

/// Cuts `items`, in order, into lists whose encodings take at most `max_bytes`. An item that is
/// larger than that gets a list to itself. Each list comes with the size of its items.
pub fn batches<T: Serialize>(items: Vec<T>, max_bytes: usize) -> Vec<(usize, Vec<T>)> {
    let room = max_bytes - size(&items.len());
    let bytes = items.iter().map(size).sum();
    if bytes <= room {
        return vec![(bytes, items)];
    }
    let mut batches: Vec<(usize, Vec<T>)> = Vec::new();
    for item in items {
        let item_bytes = size(&item);
        match batches.last_mut() {
            Some((bytes, batch)) if *bytes + item_bytes <= room => {
                *bytes += item_bytes;
                batch.push(item);
            }
            _ => batches.push((item_bytes, vec![item])),
        }
    }
    batches
}

/// Quicker than postcard's own ways to fill a vector, which copy a single byte as they would a long
/// slice.
struct Appender<'a>(&'a mut Vec<u8>);

impl Flavor for Appender<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match bytes {
            [byte] => self.0.push(*byte),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Decodes one value that fills `bytes` exactly.
pub fn decode<T: DeserializeOwned>(mut bytes: &[u8]) -> Result<T, Malformed> {
    let value = take(&mut bytes)?;
    if bytes.is_empty() { Ok(value) } else { Err(postcard::Error::DeserializeBadEncoding.into()) }
}

/// Decodes one value from the front of `bytes`, and moves past it.
pub fn take<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<T, Malformed> {
    let (value, rest) = postcard::take_from_bytes(bytes)?;
    *bytes = rest;
    Ok(value)
}

/// For `#[serde(with)]` on a `Vec<u8>`, which is then copied whole, and not byte by byte.
pub mod byte_string {
    use serde::{Deserialize, Deserializer, Serializer};

    /// Encodes it.
    pub fn serialize<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(bytes)
    }

    /// Decodes it.
    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u8>, D::Error> {
        ::bytes::Bytes::deserialize(deserializer).map(Vec::from)
    }
}

/// Takes `count` plain bytes from the front of `bytes`.
pub fn take_bytes<'a>(bytes: &mut &'a [u8], count: usize) -> Result<&'a [u8], Malformed> {
    Ok(bytes.split_off(..count).ok_or(postcard::Error::DeserializeUnexpectedEnd)?)
}
