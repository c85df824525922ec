//! Bytes on a peer connection.
//!
//! Each side opens with [`MAGIC`], the format that it has [pinned](tally_types::NodeFormat) and a [`Hello`]. Every message, the
//! hello too, is a length and a CRC-32, both little-endian `u32`, and then its
//! [`wire`] encoding.

use std::io::{self, ErrorKind};

use bytes::{Buf, BytesMut};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tally_node::ClusterId;
use tally_types::{Denylist, FORMATS, Member, NodeId, limits::MAX_MESSAGE_BYTES, wire};
use tokio::io::{AsyncRead, AsyncReadExt};

const MAGIC: [u8; 7] = *b"tallydb";

const HEADER: usize = 8;
/// An id in a denylist takes up to two bytes.
const MAX_HELLO_BYTES: usize = 4096 + 2 * NodeId::LIMIT as usize;
const READ_SIZE: usize = 32 << 10;

/// Who is at one end of a connection.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hello {
    pub cluster: String,
    /// In full, so that a node that nobody has heard of can be answered.
    pub member: Member,
    pub purpose: Purpose,
    /// A random number that tells this process from any other with the same node id.
    pub process: u64,
    /// In an answer, why the dialler may not use its node id.
    pub refusal: Option<Refusal>,
    /// Tells the cluster from others of its name, if the node knows it yet.
    pub cluster_id: Option<ClusterId>,
    /// The node is a cluster of one, and so takes no peer.
    pub is_alone: bool,
    /// The nodes that it refuses.
    pub denylist: Denylist,
}

/// Why a process may not use its node id.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("node {node} is already running, at {owner}")]
    IdTaken { node: NodeId, owner: String },
    #[error("node {0} is decommissioned")]
    Decommissioned(NodeId),
}

/// What a connection carries. Calls have their own, so that backpressure on calls delays no frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// The dialler's frames.
    Frames,
    /// The calls of the dialler's gateway, and their replies.
    Calls,
    /// The nodes that the other side knows of, once.
    Members,
    /// The [replicas](tally_node::Status::known_replicas) that the other side has, once.
    Replicas,
    /// An order to presume nodes lost, which the dialler passes on, and its answer.
    PresumeLost,
    /// The same from an operator, who has the certificate of the node that it dials. It gets no hello.
    Operator,
    /// Whether the other side knows that clients are let into the books, once. It is of format 14.
    OpenBooks,
}

impl Hello {
    pub fn encode(&self, format: u8) -> Vec<u8> {
        let mut bytes = [&MAGIC[..], &[format]].concat();
        append(self, &mut bytes).expect("a hello is small");
        bytes
    }

    /// Reads a hello, and not a byte more.
    pub async fn read(socket: &mut (impl AsyncRead + Unpin)) -> io::Result<Self> {
        let mut opening = [0; MAGIC.len() + 1];
        socket.read_exact(&mut opening).await?;
        match opening {
            [magic @ .., _] if magic != MAGIC => return Err(invalid("not a TallyDB node")),
            [.., format] => FORMATS
                .check(format)
                .map_err(|error| io::Error::new(ErrorKind::Unsupported, error))?,
        }
        let mut message = vec![0; HEADER];
        socket.read_exact(&mut message).await?;
        message.resize(size(&message, MAX_HELLO_BYTES)?, 0);
        socket.read_exact(&mut message[HEADER..]).await?;
        decode(&message)
    }
}

/// Adds one message to the end of `bytes`.
pub fn append(message: &impl Serialize, bytes: &mut Vec<u8>) -> io::Result<()> {
    let start = bytes.len();
    bytes.extend([0; HEADER]);
    wire::append(message, bytes);
    let (header, body) = bytes[start..].split_at_mut(HEADER);
    if body.len() > MAX_MESSAGE_BYTES {
        return Err(invalid(format!("a message of {} bytes is too large to send", body.len())));
    }
    header[..4].copy_from_slice(&(body.len() as u32).to_le_bytes());
    header[4..].copy_from_slice(&crc32fast::hash(body).to_le_bytes());
    Ok(())
}

/// Reads messages. Its buffer grows with the bytes that arrive, not with the lengths they claim.
pub struct Reader<R> {
    socket: R,
    buffer: BytesMut,
}

impl<R: AsyncRead + Unpin> Reader<R> {
    pub fn new(socket: R) -> Self {
        Self { socket, buffer: BytesMut::new() }
    }

    /// How many bytes have arrived that are in no message that was taken.
    pub fn buffered(&self) -> usize {
        self.buffer.len()
    }

    /// Waits for the next message. To cancel the wait loses nothing.
    pub async fn next<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        loop {
            if self.buffer.len() >= HEADER {
                let size = size(&self.buffer, MAX_MESSAGE_BYTES)?;
                if self.buffer.len() >= size {
                    let message = decode(&self.buffer[..size]);
                    self.buffer.advance(size);
                    if size > 8 * READ_SIZE {
                        self.buffer = BytesMut::from(&self.buffer[..]);
                    }
                    return message;
                }
            }
            self.buffer.reserve(READ_SIZE);
            if self.socket.read_buf(&mut self.buffer).await? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
        }
    }
}

/// The size of the message that starts with `header`, header included.
fn size(mut header: &[u8], limit: usize) -> io::Result<usize> {
    match header.get_u32_le() as usize {
        length if length <= limit => Ok(HEADER + length),
        length => Err(invalid(format!("a message of {length} bytes is too large"))),
    }
}

fn decode<T: DeserializeOwned>(message: &[u8]) -> io::Result<T> {
    let (mut checksum, body) = message[4..].split_at(4);
    if checksum.get_u32_le() != crc32fast::hash(body) {
        return Err(invalid("wrong checksum"));
    }
    wire::decode(body).map_err(invalid)
}

/// An error in what the other end sent, as opposed to a connection that broke.
pub fn invalid(reason: impl ToString) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, reason.to_string())
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;

    use super::*;

    #[tokio::test]
    async fn messages_survive_being_cut_anywhere() {
        let messages = ["a".to_owned(), String::new(), "b".repeat(300_000), "c".to_owned()];
        let mut bytes = Vec::new();
        messages.iter().for_each(|message| append(message, &mut bytes).unwrap());
        let (mut near, far) = tokio::io::duplex(7);
        tokio::spawn(async move { near.write_all(&bytes).await });
        let mut reader = Reader::new(far);
        for message in messages {
            assert_eq!(reader.next::<String>().await.unwrap(), message);
        }
        assert_eq!(reader.next::<String>().await.unwrap_err().kind(), ErrorKind::UnexpectedEof);
    }

    #[tokio::test]
    async fn no_flipped_bit_goes_unnoticed() {
        let mut bytes = Vec::new();
        append(&"five cents", &mut bytes).unwrap();
        for bit in 0..bytes.len() * 8 {
            let mut damaged = bytes.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(Reader::new(&damaged[..]).next::<String>().await.is_err(), "bit {bit}");
        }
    }

    #[tokio::test]
    async fn an_unknown_version_is_named() {
        let error = Hello::read(&mut &b"tallydb\x63"[..]).await.unwrap_err();
        assert!(error.to_string().starts_with("format 99 is too new for this release"), "{error}");
    }

    #[test]
    fn specimens() {
        tally_specimens::sent::<Hello>("hello");
    }
}
