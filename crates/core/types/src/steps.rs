//! Prepares, votes and decisions, as bytes from one tenure's thread to another's.
//!
//! A transfer between ranges takes one of each. As [`Call`]s and [`Reply`]s they would each fill several lines of the
//! processor's cache, and pass four threads. Here the tenure that makes a step encodes it, and the tenure that takes it
//! decodes it. The nodes' threads between them read only its header and its row's key, and copy the rest.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    Call, CallId, Key, NodeId, Op, ProtocolRequest, RankedOp, Reply, Response, Vote, is_collected,
    wire::{self, Malformed},
};

/// The id in eight bytes, the body's length in four, the node in two, the flags, and the key's length.
const HEADER_BYTES: usize = 16;
const DISTANT: u8 = 0x80;

/// Steps of the commit protocol, one after another. Each is a header, the key of its row, and the [`wire`] encoding of
/// its other fields.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Steps(#[serde(with = "wire::byte_string")] Vec<u8>);

/// What a [`Step`] is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StepKind {
    /// A [`ProtocolRequest::Prepare`].
    Prepare = 0,
    /// A [`ProtocolRequest::Resolve`].
    Resolve = 1,
    /// A [`Response::Vote`], which names no row.
    Vote = 2,
}

/// One of [`Steps`].
#[derive(Clone, Copy, Debug)]
pub struct Step<'a> {
    /// What it is.
    pub kind: StepKind,
    /// Its call's id. Between a coordinator's tenure and its own node, that is the tenure's tag for the request.
    pub id: CallId,
    /// The coordinator's node. It is set only between a row's tenure and its own node.
    pub coordinator: NodeId,
    /// See [`RankedOp::is_distant`].
    pub is_distant: bool,
    key_bytes: u8,
    body: &'a [u8],
}

impl<'a> Step<'a> {
    /// The row that a prepare or a decision is for.
    #[inline]
    pub fn key(&self) -> &'a [u8] {
        &self.body[..self.key_bytes.into()]
    }

    /// The bytes that it takes in a list.
    pub fn bytes(&self) -> usize {
        HEADER_BYTES + self.body.len()
    }

    /// The same step, under another id.
    #[inline]
    pub fn with_id(self, id: CallId) -> Self {
        Self { id, ..self }
    }

    /// The same step, as the row's node takes it from the node of its `coordinator`.
    #[inline]
    pub fn sent_by(self, coordinator: NodeId, is_distant: bool) -> Self {
        Self { coordinator, is_distant, ..self }
    }

    /// Decodes a prepare or a decision.
    #[inline]
    pub fn request(&self) -> Result<ProtocolRequest, Malformed> {
        let (key, rest) = self.body.split_at(self.key_bytes.into());
        let key = Key::new(key);
        if self.kind == StepKind::Prepare {
            let (id, attempt, expect, action, priority, above) = wire::decode(rest)?;
            let (op, is_distant) = (Op { key, expect, action }, self.is_distant);
            let ranked = Arc::new(RankedOp { op, priority, above, is_distant });
            Ok(ProtocolRequest::Prepare { id, attempt, ranked })
        } else {
            let (attempt, decision) = wire::decode(rest)?;
            Ok(ProtocolRequest::Resolve { key, attempt, decision })
        }
    }

    /// Decodes a vote.
    #[inline]
    pub fn vote(&self) -> Result<Vote, Malformed> {
        wire::decode(self.body)
    }

    /// A prepare or a decision, as any other call.
    pub fn to_call(&self) -> Result<Call, Malformed> {
        Ok(Call::new(self.id, self.request()?.into()))
    }

    /// A vote, as any other reply.
    pub fn to_reply(&self) -> Result<Reply, Malformed> {
        Ok(Reply { id: self.id, result: Ok(Response::Vote(self.vote()?)) })
    }

    #[inline]
    fn header(&self, body_bytes: usize) -> [u8; HEADER_BYTES] {
        let length = u32::try_from(body_bytes).expect("an operation is far smaller");
        let flags = self.kind as u8 | if self.is_distant { DISTANT } else { 0 };
        let high = u64::from(length)
            | u64::from(self.coordinator.0) << 32
            | u64::from(flags) << 48
            | u64::from(self.key_bytes) << 56;
        (u128::from(high) << 64 | u128::from(self.id.0)).to_le_bytes()
    }

    /// Adds it to the end of `bytes`.
    #[inline]
    pub fn append_to(self, bytes: &mut Vec<u8>) {
        bytes.extend_from_slice(&self.header(self.body.len()));
        bytes.extend_from_slice(self.body);
    }

    /// Takes one from the front of `bytes`, if a whole one is there.
    #[inline]
    pub fn take(bytes: &mut &'a [u8]) -> Option<Self> {
        let (header, rest) = bytes.split_first_chunk::<HEADER_BYTES>()?;
        let header = u128::from_le_bytes(*header);
        let (id, high) = (CallId(header as u64), (header >> 64) as u64);
        let (flags, key_bytes) = ((high >> 48) as u8, (high >> 56) as u8);
        let kinds = [StepKind::Prepare, StepKind::Resolve, StepKind::Vote];
        let kind = *kinds.get(usize::from(flags & !DISTANT))?;
        let body;
        (body, *bytes) = rest.split_at_checked(high as u32 as usize)?;
        let (coordinator, is_distant) = (NodeId((high >> 32) as u16), flags & DISTANT != 0);
        (usize::from(key_bytes) <= body.len()).then_some(Self {
            kind,
            id,
            coordinator,
            is_distant,
            key_bytes,
            body,
        })
    }
}

impl Steps {
    /// About the room that a step of a plain transfer takes.
    pub const USUAL_BYTES: usize = 64;

    /// Whether a request may be packed. One for a user's own key may not, since nodes ration the bytes of those.
    #[inline]
    pub fn takes(request: &ProtocolRequest) -> bool {
        let key = match request {
            ProtocolRequest::Prepare { ranked, .. } if !is_collected(&ranked.op.key) => {
                &ranked.op.key
            }
            ProtocolRequest::Resolve { key, .. } => key,
            _ => return false,
        };
        key.len() <= u8::MAX.into()
    }

    /// An empty list, with room for this many bytes.
    pub fn with_room(bytes: usize) -> Self {
        Self(Vec::with_capacity(bytes))
    }

    /// Whether it has no steps.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The bytes that its steps take.
    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    /// Starts bringing it into the processor's cache.
    pub fn prefetch(&self) {
        crate::prefetch(&self.0[..]);
    }

    /// Adds a request that it [takes](Self::takes).
    #[inline]
    pub fn pack_request(&mut self, id: CallId, request: &ProtocolRequest) {
        match request {
            ProtocolRequest::Prepare { id: transaction, attempt, ranked } => {
                let RankedOp { op: Op { key, expect, action }, priority, above, is_distant: _ } =
                    &**ranked;
                let fields = (transaction, attempt, expect, action, priority, above);
                self.pack(StepKind::Prepare, id, NodeId(0), key, &fields);
            }
            ProtocolRequest::Resolve { key, attempt, decision } => {
                self.pack(StepKind::Resolve, id, NodeId(0), key, &(attempt, decision));
            }
            other => panic!("{other:?} is neither a prepare nor a decision"),
        }
    }

    /// Adds the answer to the call `id` of a coordinator's node.
    #[inline]
    pub fn pack_vote(&mut self, coordinator: NodeId, id: CallId, vote: &Vote) {
        self.pack(StepKind::Vote, id, coordinator, &[], vote);
    }

    #[inline]
    fn pack(
        &mut self,
        kind: StepKind,
        id: CallId,
        coordinator: NodeId,
        key: &[u8],
        fields: &impl Serialize,
    ) {
        let key_bytes = key.len().try_into().expect("a list takes no longer key");
        let step = Step { kind, id, coordinator, is_distant: false, key_bytes, body: &[] };
        self.0.extend_from_slice(&[0; HEADER_BYTES]);
        let start = self.0.len();
        self.0.extend_from_slice(key);
        wire::append(fields, &mut self.0);
        let header = step.header(self.0.len() - start);
        self.0[start - HEADER_BYTES..start].copy_from_slice(&header);
    }

    /// Adds a step from another list.
    #[inline]
    pub fn push(&mut self, step: Step) {
        step.append_to(&mut self.0);
        crate::prefetch_spare(&mut self.0);
    }

    /// The step that was added when the list had this many [bytes](Self::bytes).
    pub fn at(&self, start: usize) -> Step<'_> {
        Step::take(&mut &self.0[start..]).expect("a step begins there")
    }

    /// Its steps, as far as they are whole.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = Step<'_>> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || Step::take(&mut rest)).fuse()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Action, Attempt, COLLECTED_PREFIX, Decision, Expect, Patience, Priority, Timestamp, Value,
    };

    const ATTEMPT: Attempt = Attempt { began: Timestamp(5), incarnation: 6 };

    fn prepare(key: &[u8], is_distant: bool) -> ProtocolRequest {
        let (expect, action) = (Expect::Value(Value::new(b"USD")), Action::Add(-1));
        let op = Op { key: Key::new(key), expect, action };
        let priority = Priority { patience: Patience::Older, backdated_millis: 7 };
        let ranked = Arc::new(RankedOp { op, priority, above: Timestamp(8), is_distant });
        ProtocolRequest::Prepare { id: Key::new(b"id"), attempt: ATTEMPT, ranked }
    }

    fn resolve(key: &[u8]) -> ProtocolRequest {
        let decision = Decision::Commit(Timestamp(9));
        ProtocolRequest::Resolve { key: Key::new(key), attempt: ATTEMPT, decision }
    }

    fn one_of_each() -> Steps {
        let mut steps = Steps::default();
        steps.pack_request(CallId(1), &prepare(b"a", false));
        steps.pack_request(CallId(2), &resolve(b"b"));
        steps.pack_vote(NodeId(0x0304), CallId(3), &Vote::Prepared(Timestamp(9)));
        steps
    }

    #[test]
    fn steps_arrive_whole_with_the_addresses_that_nodes_gave_them() {
        for key in [&[][..], b"row", &[1; 255]] {
            let (mut made, mut passed) = (Steps::default(), Steps::default());
            made.pack_request(CallId(1), &prepare(key, false));
            made.pack_request(CallId(1), &resolve(key));
            for step in made.iter() {
                passed.push(step.with_id(CallId(u64::MAX)).sent_by(NodeId(u16::MAX), true));
            }
            let passed: Steps = wire::decode(&wire::encode(&passed)).unwrap();
            let requests = passed.iter().map(|step| step.request().unwrap());
            assert!(requests.eq([prepare(key, true), resolve(key)]));
            let address = (CallId(u64::MAX), NodeId(u16::MAX), key);
            assert!(passed.iter().all(|it| (it.id, it.coordinator, it.key()) == address));
        }
    }

    #[test]
    fn a_long_key_or_a_prepare_of_a_users_key_is_not_taken() {
        let requests = [prepare(&[1; 256], false), prepare(&[COLLECTED_PREFIX], false)];
        assert!(!requests.iter().any(Steps::takes) && !Steps::takes(&resolve(&[1; 256])));
        assert!(Steps::takes(&prepare(&[1; 255], false)));
    }

    /// To the specimens of frames, a list is only bytes.
    #[test]
    fn a_list_keeps_its_layout() {
        let prepare = [&[1, 0, 0, 0, 0, 0, 0, 0, 16, 0, 0, 0, 0, 0, 0, 1][..], b"a\x02id"];
        let fields = [5, 6, 2, 3, b'U', b'S', b'D', 1, 1, 1, 7, 8];
        let resolve = [2, 0, 0, 0, 0, 0, 0, 0, 5, 0, 0, 0, 0, 0, 1, 1, b'b', 5, 6, 0, 9];
        let vote = [3, 0, 0, 0, 0, 0, 0, 0, 2, 0, 0, 0, 4, 3, 2, 0, 0, 9];
        assert_eq!(one_of_each().0, [&prepare.concat()[..], &fields, &resolve, &vote].concat());
    }

    #[test]
    fn a_list_that_is_cut_short_gives_only_whole_steps_and_a_garbled_one_no_panic() {
        let whole = one_of_each();
        for place in 0..whole.bytes() {
            let short = Steps(whole.0[..place].to_vec());
            let bytes: usize = short.iter().map(|step| step.bytes()).sum();
            assert!(bytes <= place && place < bytes + whole.at(bytes).bytes());
            for byte in [0, 3, 0x80, 0xff] {
                let mut garbled = whole.clone();
                garbled.0[place] = byte;
                garbled.iter().for_each(|step| drop((step.key(), step.request(), step.vote())));
            }
        }
    }
}
