//! Counts the items of a protobuf message before it is decoded.
//!
//! An empty item takes two bytes on the wire, and up to hundreds in memory. So a message's size says
//! little of what decoding it takes, and the limit on a batch's items would come too late.

use std::sync::LazyLock;

use bytes::Buf;
use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};
use prost_types::{
    DescriptorProto, FileDescriptorSet,
    field_descriptor_proto::{Label, Type},
};
use tally_types::Map;

use crate::{
    api::MAX_BATCH,
    body::MAX_MESSAGE_BYTES,
    proto::{DESCRIPTORS, Problem},
};

/// No valid message has more items: the smallest leg takes six bytes.
const MAX_ITEMS: usize = MAX_MESSAGE_BYTES / 6;

struct Schema {
    /// By full name, such as `.tallydb.v1.Transfer`.
    messages: Map<String, DescriptorProto>,
    /// The message that each `Service/Method` takes.
    inputs: Map<String, String>,
}

static SCHEMA: LazyLock<Schema> = LazyLock::new(|| {
    let all: FileDescriptorSet = prost::Message::decode(DESCRIPTORS).expect("it was built in");
    let (mut messages, mut inputs) = (Map::default(), Map::default());
    for file in &all.file {
        for message in &file.message_type {
            messages.insert(format!(".{}.{}", file.package(), message.name()), message.clone());
        }
        for service in &file.service {
            for method in &service.method {
                let name = format!("{}/{}", service.name(), method.name());
                inputs.insert(name, method.input_type().into());
            }
        }
    }
    Schema { messages, inputs }
});

/// As [`count`], for the message that `method` takes.
pub fn count_input(method: &str, bytes: &[u8]) -> Result<usize, Problem> {
    SCHEMA.inputs.get(method).map_or(Ok(0), |message| count(message, bytes))
}

/// How many items the lists of a message have together. A message with too many is refused. One that
/// is malformed is counted as far as it would be decoded.
pub fn count(message: &str, bytes: &[u8]) -> Result<usize, Problem> {
    let mut items = 0;
    add(message, bytes, &mut items)?;
    Ok(items)
}

/// No message of ours contains itself, so this does not recurse far.
fn add(message: &str, mut bytes: &[u8], items: &mut usize) -> Result<(), Problem> {
    let Some(message) = SCHEMA.messages.get(message) else { return Ok(()) };
    let mut counts = vec![0; message.field.len()];
    while let Some((number, contents)) = next_field(&mut bytes) {
        let place = message.field.iter().position(|field| field.number() as u32 == number);
        let Some(place) = place else { continue };
        let field = &message.field[place];
        if field.label() == Label::Repeated {
            let found = match (field.r#type(), contents) {
                (Type::Message | Type::Bytes | Type::String, _) | (_, None) => 1,
                // Each number of a packed list ends with such a byte.
                (_, Some(packed)) => packed.iter().filter(|byte| **byte < 0x80).count(),
            };
            counts[place] += found;
            *items += found;
            if counts[place] > MAX_BATCH || *items > MAX_ITEMS {
                return Err(Problem::too_large(format!("`{}` has too many items", field.name())));
            }
        }
        if let (Type::Message, Some(contents)) = (field.r#type(), contents) {
            add(field.type_name(), contents, items)?;
        }
    }
    Ok(())
}

/// Takes a field from the front of `bytes`: its number, and its contents if it has a length.
pub fn next_field<'a>(bytes: &mut &'a [u8]) -> Option<(u32, Option<&'a [u8]>)> {
    let (number, wire_type) = bytes.has_remaining().then(|| decode_key(bytes))?.ok()?;
    if wire_type != WireType::LengthDelimited {
        skip_field(wire_type, number, bytes, DecodeContext::default()).ok()?;
        return Some((number, None));
    }
    let length = decode_varint(bytes).ok()?;
    Some((number, Some(bytes.split_off(..usize::try_from(length).ok()?)?)))
}

#[cfg(test)]
mod tests {
    use prost::Message;

    use super::*;
    use crate::proto::*;

    #[test]
    fn lists_are_counted_at_every_depth_and_long_ones_refused() {
        let batch = |transfers, legs| {
            let transfer = Transfer { legs: vec![Leg::default(); legs], ..Transfer::default() };
            let batch = CreateTransfersRequest { transfers: vec![transfer; transfers], mode: None };
            count_input("Ledger/CreateTransfers", &batch.encode_to_vec()).ok()
        };
        assert_eq!(batch(MAX_BATCH, 2), Some(3 * MAX_BATCH));
        assert_eq!([batch(MAX_BATCH + 1, 0), batch(1, MAX_BATCH + 1)], [None, None]);
        assert_eq!(batch(50, MAX_BATCH), None);

        let balances = |accounts| {
            let request = GetBalancesRequest { accounts, ..GetBalancesRequest::default() };
            count_input("Ledger/GetBalances", &request.encode_to_vec()).ok()
        };
        assert_eq!(balances(vec![u64::MAX; MAX_BATCH]), Some(MAX_BATCH));
        assert_eq!(balances(vec![0; MAX_BATCH + 1]), None);
    }
}
