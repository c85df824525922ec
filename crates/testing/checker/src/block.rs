//! Packs records into blocks that can each be read alone.
//!
//! Times are most of a record, and neighbours' times are close, so each is stored as its
//! difference from the one before.

use std::io;

use postcard::ser_flavors::Flavor;
use serde::{Serialize, de::DeserializeOwned};

/// A record with up to three times in it. Which it has must not depend on their values.
pub trait Timed: Serialize + DeserializeOwned {
    fn times(&mut self) -> [Option<&mut u64>; 3];
}

#[derive(Default)]
pub struct Block {
    pub bytes: Vec<u8>,
    previous: [u64; 3],
}

impl Block {
    #[inline(always)]
    pub fn push(&mut self, mut record: impl Timed) {
        for (time, previous) in record.times().into_iter().zip(&mut self.previous) {
            let Some(time) = time else { continue };
            let difference = time.wrapping_sub(std::mem::replace(previous, *time)).cast_signed();
            *time = ((difference << 1) ^ (difference >> 63)).cast_unsigned();
        }
        let encoded = postcard::serialize_with_flavor(&record, Appender(&mut self.bytes));
        encoded.expect("every record can be encoded");
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.previous = [0; 3];
    }
}

/// Copies byte by byte, which for a number is quicker than a call.
struct Appender<'a>(&'a mut Vec<u8>);

impl Flavor for Appender<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Hands each record of a block to `take`.
pub fn unpack<T: Timed>(mut bytes: &[u8], mut take: impl FnMut(T)) -> io::Result<()> {
    let mut previous = [0u64; 3];
    while !bytes.is_empty() {
        let mut record: T;
        (record, bytes) = postcard::take_from_bytes(bytes).map_err(io::Error::other)?;
        for (time, previous) in record.times().into_iter().zip(&mut previous) {
            let Some(time) = time else { continue };
            *time = previous.wrapping_add((*time >> 1) ^ (*time & 1).wrapping_neg());
            *previous = *time;
        }
        take(record);
    }
    Ok(())
}
