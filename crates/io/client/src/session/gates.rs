//! What a node has clients' requests wait for: the [`Backfill`] and the [`ImportGate`].
//!
//! Only a node's gateway has gates. Other clients' requests meet them at the node that they are sent to.

use tally_types::{Failure, Request};
use tokio::time::Instant;

use super::Session;
use crate::{Backfill, Client, ImportGate, Via, driver::Completion, import_gate::Use};

/// How far a session gets into books that have only a part of an export. A node heeds it only if the token's role allows that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum GatePass {
    /// It waits, as clients do.
    #[default]
    None,
    /// It may read them, to back them up or verify them. That is for an auditor who is not confined.
    Read,
    /// It may also write, to import an export. That is for an admin.
    Import,
    /// It is a node's own, and waits at no gate.
    Node,
}

impl Session {
    /// Whether `request` must first [pass the gates](Self::pass_gates).
    #[inline]
    pub fn is_held_back(&self, request: &Request) -> bool {
        self.awaited_backfill(request).is_some() || self.awaited_import(request).is_some()
    }

    /// Whether only this session can make `request`, since a gate must see its answer.
    pub fn must_make_itself(&self, request: &Request) -> bool {
        matches!(self.awaited_import(request), Some((_, Use::Read)))
    }

    /// Keeps a stale read that is not held back from a moment at which an import was unfinished.
    #[inline]
    pub fn limit_staleness(&self, request: &mut Request) {
        if let Some(gate) = self.0.lane.import_gate().get() {
            gate.limit_staleness(request);
        }
    }

    /// Returns once `request` may be sent, if need be [by this session](Self::must_make_itself). If it fails, the request
    /// has changed nothing.
    pub async fn pass_gates(&self, request: &Request, deadline: Instant) -> Result<(), Failure> {
        // This comes first, since it wants to find new books blank.
        if let Some(backfill) = self.awaited_backfill(request) {
            backfill.wait(request, deadline).await?;
        }
        match self.awaited_import(request) {
            Some((gate, Use::Write)) => gate.admit_write(request, deadline).await,
            Some((gate, Use::Clock)) => gate.admit_clock(deadline).await,
            Some((_, Use::Read)) | None => Ok(()),
        }
    }

    #[cold]
    pub(super) fn submit_after_gates(&self, request: Request, via: Via, completion: Completion) {
        let deadline = self.deadline_by(via);
        let session = self.until(deadline);
        // The gate may open before the task runs.
        let reads_through = self.awaited_import(&request).filter(|(_, used)| *used == Use::Read);
        let reads_through = reads_through.map(|(gate, _)| gate.clone());
        self.0.lane.runtime().spawn(async move {
            match (session.pass_gates(&request, deadline).await, reads_through) {
                (Err(failure), _) => completion.complete(Err(failure), None),
                (Ok(()), None) => session.submit_at_once(request, via, completion),
                (Ok(()), Some(gate)) => {
                    let beyond = session.changed(|it| it.pass = GatePass::Node);
                    completion.complete(gate.read(request, (&beyond, via), deadline).await, None);
                }
            }
        });
    }

    #[inline]
    fn awaited_backfill(&self, request: &Request) -> Option<&Backfill> {
        self.0
            .lane
            .backfill()
            .get()
            .filter(|it| it.holds_back(request) && self.0.pass != GatePass::Node)
    }

    #[inline]
    fn awaited_import(&self, request: &Request) -> Option<(&ImportGate, Use)> {
        let gate = self.0.lane.import_gate().get()?;
        let used = gate.holds_back(request)?;
        let waits = match self.0.pass {
            GatePass::None => true,
            GatePass::Read => used == Use::Write,
            GatePass::Import | GatePass::Node => false,
        };
        waits.then_some((gate, used))
    }
}

impl Client {
    /// Has the whole pool's requests wait for the `backfill`, if they rest on it.
    ///
    /// # Panics
    ///
    /// If the pool has a backfill already.
    pub fn wait_for(&self, backfill: Backfill) {
        assert!(self.cluster.0.lane.backfill().set(backfill).is_ok());
    }

    /// The backfill that its requests [wait for](Self::wait_for).
    pub fn backfill(&self) -> Option<&Backfill> {
        self.cluster.0.lane.backfill().get()
    }

    /// Has the whole pool's requests pass this `gate`.
    ///
    /// # Panics
    ///
    /// If the pool has such a gate already.
    pub fn guard_imports_by(&self, gate: ImportGate) {
        assert!(self.cluster.0.lane.import_gate().set(gate).is_ok());
    }

    /// The same gateway, with this `pass`. Any other client states its pass [as it connects](crate::Settings::pass).
    pub fn with_pass(self, pass: GatePass) -> Self {
        Self::over(self.cluster.changed(|it| it.pass = pass))
    }
}
