//! What all clients share on their way to the nodes.

use std::{collections::VecDeque, time::Duration};

use serde::Serialize;
use tally_node::ClientId;
use tally_types::{Call, Reply, Timestamp, wire};

/// A link with one queue in each direction. It loses nothing, and its queues have no bound.
#[derive(Debug, Default)]
pub struct ClientLink {
    /// The way to the nodes.
    pub calls: LinkQueue<Call>,
    /// The way back.
    pub replies: LinkQueue<Reply>,
}

/// One direction of a [`ClientLink`].
#[derive(Debug)]
pub struct LinkQueue<T> {
    /// What it can carry, if that has a limit.
    pub bytes_per_second: Option<u32>,
    /// It is busy until this time. Raising it holds up all that comes later.
    pub free_at: Timestamp,
    /// How many calls or replies it has been given.
    pub messages: u64,
    /// Their size.
    pub bytes: u64,
    waiting: VecDeque<(Timestamp, ClientId, Vec<T>)>,
}

impl<T> Default for LinkQueue<T> {
    fn default() -> Self {
        let (bytes_per_second, free_at, messages, bytes, waiting) = Default::default();
        Self { bytes_per_second, free_at, messages, bytes, waiting }
    }
}

impl<T: Serialize> LinkQueue<T> {
    /// Returns how long the list will take to get through.
    pub(super) fn push(&mut self, now: Timestamp, connection: ClientId, list: Vec<T>) -> Duration {
        let bytes = wire::size(&list) as u64;
        self.messages += list.len() as u64;
        self.bytes += bytes;
        let crossing = self.bytes_per_second.map(|rate| Duration::from_secs(bytes) / rate);
        self.free_at = now.max(self.free_at) + crossing.unwrap_or_default();
        self.waiting.push_back((self.free_at, connection, list));
        self.free_at - now
    }

    /// The next list that has got through.
    pub(super) fn pop(&mut self, now: Timestamp) -> Option<(ClientId, Vec<T>)> {
        let (_, connection, list) = self.waiting.pop_front_if(|(due, ..)| *due <= now)?;
        Some((connection, list))
    }
}
