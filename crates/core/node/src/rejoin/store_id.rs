//! Keeps the [`StoreId`] in the engine, so that the id is lost or copied together with the data.

use bytes::Bytes;
use rand::Rng;
use serde::{Deserialize, Serialize};
use tally_range::StoreId;
use tally_storage::{Engine, Result, Write};
use tally_types::{RangeId, testhooks::reached, wire};

/// The id is saved among the ranges' states, under a number that no range has.
const SLOT: RangeId = RangeId(0);

/// What a store records about itself.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct StoreRecord {
    pub id: StoreId,
    /// The node has been ready on this store, so it has got back all that earlier stores held.
    pub was_ready: bool,
}

impl StoreRecord {
    pub fn save(self) -> Write {
        Write::State(SLOT, Some(wire::encode(&self).into()))
    }
}

/// Returns the store's record, and the state of each of its ranges. A store that has no range, or is a
/// restored copy, first gets a new id. Both keep their lineage: a store with no range may still be a
/// voter, in the right half of a split that it missed, and must not count there as a lost disk.
pub(crate) fn open(
    engine: &dyn Engine,
    is_restored: bool,
    rng: &mut impl Rng,
) -> Result<(StoreRecord, Vec<(RangeId, Bytes)>)> {
    let (saved, states): (Vec<_>, Vec<_>) =
        engine.recover()?.into_iter().partition(|(range, _)| *range == SLOT);
    let saved: Option<StoreRecord> = saved.first().map(|(_, id)| wire::decode(id)).transpose()?;
    let id = match saved {
        Some(store) if !is_restored && !states.is_empty() => return Ok((store, states)),
        Some(store) => {
            reached("store restored");
            store.id.copied(rng)
        }
        None => StoreId::random(rng),
    };
    let store = StoreRecord { id, was_ready: false };
    engine.write(&[store.save()])?;
    engine.flush()?;
    Ok((store, states))
}
