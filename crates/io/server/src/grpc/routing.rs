//! The service for clients that route for themselves. Their calls go straight to the node.

use std::{net::SocketAddr, sync::Arc, time::Instant};

use axum::extract::ConnectInfo;
use futures::{StreamExt, stream, stream::BoxStream};
use tally_client::grpc::proto::{
    Batch, MemberAddress, MembersRequest, MembersResponse, routing_server,
};
use tally_client::{
    GatePass,
    grpc::{state_format, state_node, stated_pass},
};
use tally_ledger::{
    Access,
    named_cursor::{self, Extension, Saver},
};
use tally_security::Permission;
use tally_types::{
    Call, CallId, Contents, DataRequest, Denial, NodeId, Overload, RangeRequest, Rejection, Reply,
    Request::Directory, Restore, ScanKind, wire,
};
use tokio_util::sync::CancellationToken;
use tonic::{Request, Response, Status, Streaming};

use tracing::Span;

use super::{
    WriteValidator,
    session_body::{SessionBody, set_replies_aside},
};
use crate::{
    access::{Caller, Grant, SaveLimit, explain, layers::may_log_refusal, rules},
    connections::Connection,
    peer::Peers,
    session_threads::SessionThreads,
    sessions::{Calls, Sessions},
    unsent::Stay,
    upgrade::Upgrade,
};

/// Calls are decoded this many at a time, since each takes far more room than its encoding.
const CHUNK: usize = 256;
/// The largest call of any kind but a commit, and an admin's step of a restore.
const MAX_SMALL_CALL_BYTES: usize = 128 << 10;

pub struct Routing {
    pub me: NodeId,
    pub cluster: String,
    pub peers: Arc<Peers>,
    pub sessions: Arc<Sessions>,
    pub threads: Arc<SessionThreads>,
    pub validator: WriteValidator,
    pub upgrade: Arc<Upgrade>,
    pub saves: Arc<SaveLimit>,
    /// Ends every session.
    pub stop: CancellationToken,
}

#[tonic::async_trait]
impl routing_server::Routing for Routing {
    type SessionStream = BoxStream<'static, Result<Batch, Status>>;

    async fn session(
        &self,
        request: Request<Streaming<Batch>>,
    ) -> Result<Response<Self::SessionStream>, Status> {
        let format = self.upgrade.open_session(request.metadata())?;
        let owner = request.extensions().get::<Grant>().map(|grant| grant.holder.name.clone());
        let connection = request.extensions().get::<Arc<Connection>>().expect("the port adds it");
        let connection = connection.clone();
        let runtime = self.threads.adopt(&connection.runtime);
        let (calls, replies) = self.sessions.open_for(Some((owner, &connection)));
        // Calls are received on a task of their own, so that a client that stops reading cannot
        // stall the receiver at the inbox.
        let stop = self.stop.clone();
        let (headers, mut extensions, _) = request.into_parts();
        let batches = SessionBody::of(&extensions);
        let caller = Caller::of(&extensions);
        let validator = self.validator.clone().with_pass(granted(stated_pass(&headers), &caller));
        let (grant, from) =
            (extensions.remove::<Grant>(), extensions.remove::<ConnectInfo<SocketAddr>>());
        let span =
            grant.as_ref().zip(from).map_or_else(Span::none, |(grant, from)| grant.span(from.0));
        let tenant = caller.tenant;
        let (saves, upgrade) = (self.saves.clone(), self.upgrade.clone());
        let guard = SessionGuard { caller, span, connection, saves, upgrade };
        let receiver = runtime.spawn(async move {
            let session = async {
                tokio::select! {
                    biased;
                    problem = Grant::lapse(grant.as_ref()) => Err(problem.into()),
                    refusal = format.outdated() => Err(refusal),
                    ending = receive(batches, &calls, &guard, &validator) => ending,
                }
            };
            let ending = stop.run_until_cancelled(session).await;
            calls.close();
            ending?.err()
        });
        let replies = replies.map(move |mut sent| {
            if let Some(tenant) = tenant {
                // Replies that cannot be read cannot be redacted, so they are lost.
                let mut all = std::mem::take(&mut sent.message).unpack().unwrap_or_default();
                all.iter_mut().for_each(|reply| tenant.redact_reply(&mut reply.result));
                sent.message = all.into();
            }
            Batch { payload: sent.message.encode_as_list().into() }
        });
        let error = stream::once(receiver).filter_map(async |ending| ending.ok()?.map(Err));
        let mut response = Response::new(error.boxed());
        set_replies_aside(response.extensions_mut(), replies);
        state_format(response.metadata_mut(), self.upgrade.pinned());
        state_node(response.metadata_mut(), self.me, &self.cluster);
        Ok(response)
    }

    async fn members(
        &self,
        request: Request<MembersRequest>,
    ) -> Result<Response<MembersResponse>, Status> {
        self.upgrade.admit(request.metadata())?;
        let members = self.peers.members().into_iter().map(|member| MemberAddress {
            id: member.id.0.into(),
            zone: member.zone.into(),
            grpc: member.grpc,
        });
        let accounts = Caller::of(request.extensions()).tenant.map(|tenant| tenant.to_string());
        let members =
            MembersResponse { node: self.me.0.into(), members: members.collect(), accounts };
        let mut response = Response::new(members);
        state_format(response.metadata_mut(), self.upgrade.pinned());
        state_node(response.metadata_mut(), self.me, &self.cluster);
        Ok(response)
    }
}

/// The pass that a `caller` gets, who has asked for this one.
fn granted(asked: GatePass, caller: &Caller) -> GatePass {
    let is_allowed = match asked {
        GatePass::Read => caller.role.may(Permission::Audit) && caller.tenant.is_none(),
        GatePass::Import => caller.role.may(Permission::Administer),
        GatePass::None | GatePass::Node => false,
    };
    if is_allowed { asked } else { GatePass::None }
}

/// Checks each call of one session.
struct SessionGuard {
    caller: Caller,
    span: Span,
    /// An operator's task takes many calls, so a connection logs only the first call of each task.
    connection: Arc<Connection>,
    saves: Arc<SaveLimit>,
    upgrade: Arc<Upgrade>,
}

impl SessionGuard {
    fn permit(&self, request: &mut tally_types::Request) -> Result<(), Rejection> {
        let invalid = |invalid: tally_ledger::Invalid| Rejection::Invalid(invalid.to_string());
        // All that follows reads memos.
        tally_ledger::admit_memos(request).map_err(invalid)?;
        let need = rules::of_request(request);
        if !self.caller.role.may(need) || self.caller.access(request) == Access::Forbidden {
            if may_log_refusal() {
                tracing::warn!(parent: &self.span, ?need, "refused a call");
            }
            return Err(Rejection::Denied(Denial::Forbidden));
        }
        tally_ledger::user_keys::admit(request).map_err(invalid)?;
        if let Some(op) = named_cursor::write_of(request) {
            self.permit_save(op)?;
        }
        if matches!(need, Permission::Audit | Permission::Administer) {
            self.log(request);
        }
        Ok(())
    }

    fn permit_save(&self, op: &mut tally_types::Op) -> Result<(), Rejection> {
        let (name, may_write) =
            (self.caller.name.as_ref(), self.caller.role.may(Permission::Write));
        if !may_write && name.is_some_and(|it| !self.saves.allows(it, Instant::now())) {
            return Err(Rejection::Overloaded(Overload::WriteRate));
        }
        let saver = Saver { token: self.caller.name.as_deref(), may_write };
        saver.authorize(op, self.upgrade.allows(Extension::FORMAT))
    }

    fn log(&self, request: &tally_types::Request) {
        if let Directory(order) = request {
            tracing::info!(parent: &self.span, ?order, "an operator's order");
        } else if let Some(task) = operator_task(request)
            && self.connection.begins_task(&self.caller.name, task)
        {
            tracing::info!(parent: &self.span, "an operator {task}");
        }
    }
}

/// What an operator who sends `request` is doing. The match is exhaustive, so that a new request
/// cannot be logged under the name of another.
fn operator_task(request: &tally_types::Request) -> Option<&'static str> {
    use tally_types::Request::*;
    match request {
        Range(RangeRequest::Backup(_)) => Some("takes a backup"),
        Range(RangeRequest::Restore(step)) => Some(match **step {
            Restore::Advance(_, Contents::Blank) => "asks whether the cluster can be restored into",
            Restore::Advance(_, Contents::Written) => "calls a restore off",
            Restore::Advance(..) | Restore::Load(..) | Restore::Finish(..) => "restores a backup",
        }),
        Range(RangeRequest::Resume(..)) => Some("opens a recovered cluster"),
        Range(RangeRequest::Fence(..)) => Some("sees to the fence of a final backup"),
        Salvage(_) => Some("reads a cluster that has yet to be verified, or is fenced"),
        Follow(it) => it.is_salvage.then_some("follows a cluster that has yet to be verified"),
        // To compare replicas, or a backup with the cluster.
        Data(DataRequest::Scan { kind: ScanKind::Checksum, .. }) => Some("computes checksums"),
        Data(_)
        | Range(RangeRequest::Archived(_))
        | Range(RangeRequest::Describe(_) | RangeRequest::Clock(_) | RangeRequest::Beginning(_))
        | Directory(_)
        | Ping
        | Name
        | Protocol(_)
        | Reshape { .. }
        | VerifyFile(_)
        | Report(_) => None,
    }
}

/// Takes a session's calls, and returns when the session has ended.
async fn receive(
    mut batches: SessionBody,
    calls: &Calls,
    guard: &SessionGuard,
    validator: &WriteValidator,
) -> Result<(), Status> {
    let malformed = |error: wire::Malformed| Status::invalid_argument(error.to_string());
    let too_many_unread = || Status::aborted("too many replies were left unread");
    while let Some((batch, stay)) = batches.next().await? {
        let mut bytes = &batch.payload[..];
        let mut left: usize = wire::take(&mut bytes).map_err(malformed)?;
        while left > 0 {
            // The only wait for the client. It comes before a call is checked, or holds anything.
            if !calls.wait_for_room().await {
                return Err(too_many_unread());
            }
            stay.iter().for_each(Stay::note_progress);
            guard.caller.confirm().map_err(explain)?;
            let count = left.min(CHUNK);
            left -= count;
            let (mut admitted, refused) = admit(&mut bytes, count, guard).map_err(malformed)?;
            if !refused.is_empty() {
                calls.refuse(refused);
            }
            validator.divert(&mut admitted, &guard.caller, calls);
            calls.post(admitted).await;
            if left > 0 {
                // Other sessions share the thread.
                tokio::task::yield_now().await;
            }
        }
        wire::decode::<()>(bytes).map_err(malformed)?;
    }
    // A client that has merely finished calling still wants its replies.
    calls.closed().await;
    Err(too_many_unread())
}

/// Decodes `count` calls, and answers those that a client may not make.
fn admit(
    bytes: &mut &[u8],
    count: usize,
    guard: &SessionGuard,
) -> Result<(Vec<Call>, Vec<Reply>), wire::Malformed> {
    let (mut admitted, mut refused) = (Vec::with_capacity(count), Vec::new());
    for _ in 0..count {
        // A call is checked where it will lie, which spares copying it.
        if !wire::take_usual_call(bytes, &mut admitted) {
            admitted.push(take_call(bytes, &guard.caller)?);
        }
        let call = admitted.last_mut().expect("it was just added");
        if let Err(rejection) = guard.permit(&mut call.request) {
            refused.push(Reply { id: call.id, result: Err(rejection) });
            admitted.pop();
        } else if let Some(tenant) = guard.caller.tenant {
            tenant.readdress(&mut call.request);
        }
    }
    Ok((admitted, refused))
}

/// Decodes one call. It may be large only if it is a commit, or an admin's step of a restore.
fn take_call(bytes: &mut &[u8], caller: &Caller) -> Result<Call, wire::Malformed> {
    /// The numbers of the variants on the wire, which a test of `Request` pins.
    const COMMIT: [u8; 2] = [0, 0];
    const RESTORE: [u8; 2] = [1, 2];
    let may_be_large = wire::take::<(CallId, [u8; 2])>(&mut &**bytes).is_ok_and(|(_, kind)| {
        kind == COMMIT || (kind == RESTORE && caller.role.may(Permission::Administer))
    });
    let limit = if may_be_large { bytes.len() } else { bytes.len().min(MAX_SMALL_CALL_BYTES) };
    let mut front = &bytes[..limit];
    let call = wire::take_from_client(&mut front)?;
    *bytes = &bytes[limit - front.len()..];
    Ok(call)
}
