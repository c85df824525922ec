//! What a node has clients' requests wait for: the [`Backfill`] and the [`ImportGate`].
//!
//! Only a node's gateway has gates. Other clients' requests meet them at the node that they are sent to.

use tally_types::{Failure, Request};
use tokio::time::Instant;

use super::Session;
use crate::{Backfill, Client, ImportGate};

/// Which gates a session's requests go past.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Pass {
    None,
    /// It works for the import.
    Import,
    /// It works for a gate.
    All,
}

impl Session {
    /// Whether `request` must first [pass the gates](Self::pass_gates).
    #[inline]
    pub fn is_held_back(&self, request: &Request) -> bool {
        self.awaited_backfill(request).is_some() || self.awaited_import(request).is_some()
    }

    /// Returns once `request` may be sent. If it fails, the request has changed nothing.
    pub async fn pass_gates(&self, request: &Request, deadline: Instant) -> Result<(), Failure> {
        // This comes first, since it wants to find new books blank.
        if let Some(backfill) = self.awaited_backfill(request) {
            backfill.wait(request, deadline).await?;
        }
        match self.awaited_import(request) {
            Some(gate) => gate.wait(request, deadline).await,
            None => Ok(()),
        }
    }

    #[inline]
    fn awaited_backfill(&self, request: &Request) -> Option<&Backfill> {
        self.0.lane.backfill().get().filter(|it| it.holds_back(request) && self.0.pass != Pass::All)
    }

    #[inline]
    fn awaited_import(&self, request: &Request) -> Option<&ImportGate> {
        self.0
            .lane
            .import_gate()
            .get()
            .filter(|it| it.holds_back(request) && self.0.pass == Pass::None)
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

    /// The same gateway, for the calls of a client that [imports an export](Self::connect_to_import).
    pub fn for_import(self) -> Self {
        Self::over(self.cluster.changed(|it| it.pass = Pass::Import))
    }

    /// The same client, whose requests wait at no gate.
    pub(crate) fn ahead_of_gates(self) -> Self {
        Self::over(self.cluster.changed(|it| it.pass = Pass::All))
    }
}
