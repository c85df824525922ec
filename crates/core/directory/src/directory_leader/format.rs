//! Raises the cluster's [active format](ClusterFormat). No node is told of a step until its row is saved.

use tally_types::{ClusterFormat, FormatStatus, NodeId, Rejection, Uptime, testhooks::reached};

use super::DirectoryLeader;
use crate::store::{Fact, Slot};

/// The row of the format.
#[derive(Debug, Default)]
pub(super) struct FormatRow {
    /// What it is to say.
    pub wanted: Option<ClusterFormat>,
    /// What it is known to say.
    pub saved: Option<ClusterFormat>,
}

impl<C: Copy> DirectoryLeader<C> {
    /// Begins to raise the format to `target`, unless that has been done.
    pub(super) fn finalize(&mut self, now: Uptime, target: u8) -> Result<(), Rejection> {
        let format = self.format.wanted.filter(|_| self.is_informed(now));
        let format = format.ok_or(Rejection::Unavailable)?;
        if target <= format.target {
            return Ok(());
        }
        let obstacle = self.formats_of_members(now).find_map(|(node, status)| match status {
            None => Some(format!("node {node} is not reporting; start it, or decommission it")),
            Some(it) if it.newest < target => {
                Some(format!("node {node} runs a release that does not know format {target}"))
            }
            Some(it) if it.of_clients.is_some_and(|newest| newest < target) => Some(format!(
                "node {node} serves a command or a Rust client that does not know format {target}"
            )),
            Some(_) => None,
        });
        if let Some(obstacle) = obstacle {
            return Err(Rejection::Invalid(format!("format: {obstacle}")));
        }
        self.store_format(ClusterFormat { target, ..format });
        Ok(())
    }

    pub(super) fn review_format(&mut self, now: Uptime) {
        if !self.loader.is_done() || !self.store.is_saved(Slot::Format) {
            return;
        }
        self.format.saved = self.format.wanted;
        let Some(ClusterFormat { active, target }) = self.format.saved else {
            // The cluster is new or recovered, or all its nodes have just stopped to leave a release that had no such row.
            let newest = self.formats_of_members(now).filter_map(|(_, it)| Some(it?.newest)).min();
            return newest.into_iter().for_each(|active| {
                self.store_format(ClusterFormat { active, target: active });
            });
        };
        let has_pinned =
            |(_, it): (_, Option<FormatStatus>)| it.is_some_and(|it| it.pinned >= target);
        if active < target && self.is_informed(now) && self.formats_of_members(now).all(has_pinned)
        {
            reached("format raised");
            self.store_format(ClusterFormat { active: target, target });
        }
    }

    /// What each node has lately reported, if it has ever reported and is not decommissioned. Any other node is refused by
    /// the hellos of these, once they have pinned a format that it does not know.
    fn formats_of_members(
        &self,
        now: Uptime,
    ) -> impl Iterator<Item = (NodeId, Option<FormatStatus>)> {
        let members = self.node_table.iter().filter(|(_, it)| it.member.is_some() && !it.has_left);
        members.map(move |(id, node)| (id, node.health(now).map(|health| health.format)))
    }

    fn store_format(&mut self, format: ClusterFormat) {
        self.format.wanted = Some(format);
        self.store.put(Fact::Format(format));
    }
}
