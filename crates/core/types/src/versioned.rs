//! Stored values that say which format they are in.
//!
//! A range's state, a log entry, the store's records and the directory's rows each begin with a
//! *format tag*. Format 9 had none, so a value with no tag is read as a [`format9`](crate::format9)
//! type, and converted. An upgrade thus rewrites nothing, and no crash can leave it half done: a
//! value gets the new format when it is next saved, and old log entries stay as they are.
//!
//! The tag names format 10, since when these types have only gained variants. It is that number as a
//! varint with a needless second byte, `8a 00`. Every value of format 9 begins with a varint, and
//! [`wire`] never writes one in that way.

use serde::{Serialize, de::DeserializeOwned};

use crate::wire::{self, Malformed};

const CONTINUES: u8 = 0x80;
const TAGGED_FORMAT: u8 = 10;
const TAG: [u8; 2] = [CONTINUES | TAGGED_FORMAT, 0];

/// Encodes `value`, after its tag.
pub fn encode<T: Serialize>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::new();
    append(value, &mut bytes);
    bytes
}

/// Encodes `value`, after its tag, at the end of `bytes`.
pub fn append<T: Serialize>(value: &T, bytes: &mut Vec<u8>) {
    bytes.extend_from_slice(&TAG);
    wire::append(value, bytes);
}

/// Decodes one value that fills `bytes` exactly. In format 9 it was an `Old`.
pub fn decode<T, Old>(mut bytes: &[u8]) -> Result<T, Malformed>
where
    T: DeserializeOwned,
    Old: DeserializeOwned + Into<T>,
{
    let value = take::<T, Old>(&mut bytes)?;
    wire::decode::<()>(bytes).map(|()| value)
}

/// Decodes one value from the front of `bytes`, and moves past it. In format 9 it was an `Old`.
pub fn take<T, Old>(bytes: &mut &[u8]) -> Result<T, Malformed>
where
    T: DeserializeOwned,
    Old: DeserializeOwned + Into<T>,
{
    match **bytes {
        [first, 0, ..] if first == TAG[0] => {
            *bytes = &bytes[TAG.len()..];
            wire::take(bytes)
        }
        [first, 0, ..] if first >= CONTINUES => Err(Malformed::Format(first - CONTINUES)),
        _ => wire::take::<Old>(bytes).map(Old::into),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_value_of_format_9_is_taken_for_a_tagged_one() {
        for old in (0..70_000).chain([u32::MAX]) {
            assert_eq!(decode::<u64, u32>(&wire::encode(&old)).unwrap(), u64::from(old));
        }
    }

    #[test]
    fn a_tagged_value_is_not_converted() {
        assert_eq!(encode(&7u8), [0x8a, 0, 7]);
        assert_eq!(decode::<u64, u32>(&encode(&u64::MAX)).unwrap(), u64::MAX);
    }

    #[test]
    fn a_value_of_a_later_format_is_refused_though_it_would_decode() {
        let mut bytes = encode(&7u64);
        bytes[0] += 1;
        let later = TAGGED_FORMAT + 1;
        assert!(matches!(decode::<u64, u32>(&bytes), Err(Malformed::Format(it)) if it == later));
    }
}
