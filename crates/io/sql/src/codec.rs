//! Refuses what pgwire would misread: function calls, and text that is not UTF-8.
//!
//! pgwire puts U+FFFD in the place of such bytes, after which `'café' = 'cafè'` in Latin-1 would be true.
//! So a message's strings are checked before pgwire reads them.

use std::io;

use bytes::BytesMut;
use pgwire::{
    error::PgWireError,
    messages::{
        DecodeContext, Message as _, PgWireBackendMessage as Answer,
        PgWireFrontendMessage as Message, copy::CopyData, simplequery::Query,
    },
    tokio::server::{MaybeTls, PgWireMessageServerCodec},
};
use tokio_util::codec::{Decoder, Encoder, Framed};

use crate::error::{Error, Result};

/// A connection whose client has yet to log in.
pub type Opening = Framed<MaybeTls, PgWireMessageServerCodec<()>>;
pub type Socket = Framed<MaybeTls, Strict>;

/// A message's kind and its length come before its body.
const HEAD_BYTES: usize = 5;
/// The one kind of message that pgwire does not know.
const FUNCTION_CALL: u8 = b'F';

/// Gives each message together with the reason to refuse it, if there is one.
pub struct Strict(pub PgWireMessageServerCodec<()>);

impl Decoder for Strict {
    type Item = (Message, Result<()>);
    type Error = PgWireError;

    fn decode(&mut self, bytes: &mut BytesMut) -> Result<Option<Self::Item>, PgWireError> {
        if bytes.first() == Some(&FUNCTION_CALL) {
            // Its body is skipped as plain bytes, and it is answered like a query that failed.
            let refused = Err(Error::Unsupported("the function call protocol".into()));
            let body = CopyData::decode(bytes, &DecodeContext::default())?;
            return Ok(body.map(|_| (Message::Query(Query::new(String::new())), refused)));
        }
        let checked = strings(bytes).try_for_each(check_text);
        Ok(self.0.decode(bytes)?.map(|message| (message, checked)))
    }
}

impl Encoder<Answer> for Strict {
    type Error = io::Error;

    fn encode(&mut self, answer: Answer, bytes: &mut BytesMut) -> io::Result<()> {
        self.0.encode(answer, bytes)
    }
}

/// The query and the names in the first message, once all of it has arrived.
fn strings(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    let whole = bytes.split_first_chunk::<HEAD_BYTES>().and_then(|([kind, length @ ..], rest)| {
        let length = (u32::from_be_bytes(*length) as usize).checked_sub(length.len())?;
        Some((*kind, rest.get(..length)?))
    });
    let (body, count) = match whole {
        Some((b'Q' | b'E' | b'D' | b'C', body)) => (body, 1),
        Some((b'P' | b'B', body)) => (body, 2),
        _ => (&[][..], 0),
    };
    body.split(|byte| *byte == 0).take(count)
}

pub fn check_text(bytes: &[u8]) -> Result<()> {
    str::from_utf8(bytes).map(drop).map_err(|error| Error::Encoding(bytes[error.valid_up_to()]))
}
