//! Keeps the [`StoreId`] in the engine, so that the id is lost or copied together with the data.

use bytes::Bytes;
use rand::Rng;
use tally_range::StoreId;
use tally_storage::{Engine, Result, Write};
use tally_types::{RangeId, testhooks::reached, wire};

/// The id is saved among the ranges' states, under a number that no range has.
const SLOT: RangeId = RangeId(0);

pub(crate) fn save(store: StoreId) -> Write {
    Write::State(SLOT, Some(wire::encode(&store).into()))
}

/// Returns the store's id, and the state of each of its ranges. A store that has no range, or is a
/// restored copy, first gets a new id.
pub(crate) fn open(
    engine: &dyn Engine,
    is_restored: bool,
    rng: &mut impl Rng,
) -> Result<(StoreId, Vec<(RangeId, Bytes)>)> {
    let (saved, states): (Vec<_>, Vec<_>) =
        engine.recover()?.into_iter().partition(|(range, _)| *range == SLOT);
    let saved: Option<StoreId> = saved.first().map(|(_, id)| wire::decode(id)).transpose()?;
    let store = match saved.filter(|_| !states.is_empty()) {
        Some(store) if !is_restored => return Ok((store, states)),
        Some(store) => {
            reached("store restored");
            store.copied(rng)
        }
        None => StoreId::random(rng),
    };
    engine.write(&[save(store)])?;
    engine.flush()?;
    Ok((store, states))
}
