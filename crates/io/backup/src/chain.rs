//! Chains of backups: a full one, and the layers on it.

use std::{collections::BTreeSet, sync::Arc};

use tally_types::Timestamp;

use crate::{
    manifest::Manifest,
    part::{Part, sha256},
};

/// A full backup and its layers, oldest first. Those that a standby has loaded may be [left out](crate::catalog::Catalog::for_standby).
pub struct Chain(pub Vec<Arc<Manifest>>);

impl Chain {
    pub fn top(&self) -> &Arc<Manifest> {
        self.0.last().expect("it has a full backup")
    }

    /// The layers that have the collected rows: the last to have them all, and those above it.
    pub fn with_rows(&self) -> &[Arc<Manifest>] {
        &self.0[self.0.iter().rposition(|layer| !layer.rows_continue).unwrap_or(0)..]
    }

    /// The parts that a restore of it reads.
    pub fn parts(&self) -> impl Iterator<Item = &Part> {
        let history = self.0.iter().flat_map(|layer| &layer.history);
        history.chain(self.with_rows().iter().flat_map(|layer| &layer.rows))
    }

    /// Tells it from any other.
    pub fn id(&self) -> u64 {
        let hashes = String::from_iter(self.0.iter().map(|layer| layer.digest()));
        u64::from_str_radix(&sha256(hashes.as_bytes())[..16], 16).expect("it is hexadecimal")
    }
}

/// The backups on the way to one, oldest first. Any of them can be the top of a chain of that history.
pub struct Line(pub Vec<Arc<Manifest>>);

impl Line {
    /// The newest layer on the newest full backup. A layer that was taken while that backup was under way is
    /// newer, but rests on older backups, which the operator may now delete.
    pub fn top_on_newest_full(&self) -> Option<&Arc<Manifest>> {
        let Some(full) = self.0.iter().rposition(|it| it.base.is_none()) else {
            // Layers with no full backup below them say what is missing.
            return self.0.last();
        };
        let (mut top, mut on_it) = (&self.0[full], BTreeSet::from([self.0[full].timestamp]));
        for layer in &self.0[full + 1..] {
            if layer.base.is_some_and(|base| on_it.contains(&base)) {
                on_it.insert(layer.timestamp);
                top = layer;
            }
        }
        Some(top)
    }

    /// Leaves out a backup that has `failed` for want of a `file`, and every other that needs that file.
    pub fn drop_damaged(&mut self, failed: Timestamp, file: &str) {
        let mut dropped = BTreeSet::new();
        self.0.retain(|backup| {
            let is_bad_base = |base| dropped.contains(&base) || Manifest::name(base) == file;
            let is_damaged = backup.timestamp == failed
                || backup.base.is_some_and(is_bad_base)
                || backup.parts().any(|part| part.name == file);
            dropped.extend(is_damaged.then_some(backup.timestamp));
            !is_damaged
        });
    }
}
