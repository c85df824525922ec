//! The size of a span, and its middle.
//!
//! A leaseholder measures each of its ranges every few seconds. Sealed runs are many and never change, so what they
//! weighed is kept.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use tally_types::{Key, Position, Size, Span, Timestamp};

use super::{cursor::Wanted, run::Run, scan::Flow, table::Access, view::View};
use crate::{Result, summary};

/// A span that is smaller than this is measured entry by entry.
const EXACT_BELOW: u64 = 256 << 10;
/// A run that has more sections than this in a span is measured by sections, not by pages.
const MAX_OPENED_SECTIONS: usize = 8;
/// The weights of sealed runs are kept for this many spans, and this many for each.
const MAX_KEPT_SPANS: usize = 1024;
const MAX_KEPT_WEIGHTS: usize = 64;

/// Positions, each with the bytes that it stands for.
type Weights = Vec<(Position, u64)>;

/// What sealed runs weighed in the spans that were measured, by the spans' starts.
#[derive(Default)]
pub struct Weighed(Mutex<BTreeMap<Position, Kept>>);

struct Kept {
    end: Position,
    /// The runs' ids, oldest first.
    runs: Vec<(u64, u32)>,
    weights: Weights,
}

impl Weighed {
    /// Adds the weights of `sealed`, a partition's oldest runs, within `span`.
    fn weigh(&self, sealed: &[Arc<Run>], span: &Span, all: &mut Weights) -> Result<()> {
        if sealed.is_empty() {
            return Ok(());
        }
        let runs = Vec::from_iter(sealed.iter().map(|run| run.id()));
        let kept = self.0.lock().remove(&span.start);
        let kept = kept.filter(|it| it.end == span.end && runs.starts_with(&it.runs));
        let (known, mut weights) = kept.map(|it| (it.runs.len(), it.weights)).unwrap_or_default();
        for run in sealed[known..].iter().filter(|run| !run.is_checkpoint()) {
            weigh(run, span, &mut weights)?;
        }
        let weights = coarsen(weights);
        all.extend_from_slice(&weights);

        let mut spans = self.0.lock();
        if spans.len() >= MAX_KEPT_SPANS {
            // Ranges that have split or left are not measured again, and so know the fewest runs.
            let stalest = spans.iter().min_by_key(|(_, kept)| kept.runs.last().copied());
            stalest.map(|(start, _)| start.clone()).inspect(|start| drop(spans.remove(start)));
        }
        spans.insert(span.start.clone(), Kept { end: span.end.clone(), runs, weights });
        Ok(())
    }
}

/// Adds up neighbours, until there are about as few as are kept.
fn coarsen(mut weights: Weights) -> Weights {
    put_in_order(&mut weights);
    let share = weights.iter().map(|(_, bytes)| bytes).sum::<u64>() / MAX_KEPT_WEIGHTS as u64;
    weights.dedup_by(|(_, next), (_, sum)| {
        let is_added = *sum + *next <= 2 * share;
        *sum += if is_added { *next } else { 0 };
        is_added
    });
    weights.shrink_to_fit();
    weights
}

/// Several runs may have the same entry, which counts once.
fn put_in_order(weights: &mut Weights) {
    weights.sort_by(|a, b| a.0.cmp(&b.0).then(b.1.cmp(&a.1)));
    weights.dedup_by(|a, b| a.0 == b.0);
}

impl View {
    /// Measures a span's history from the runs' indexes, which no client can deceive. Checkpoints
    /// do not count, since they do not move with a range.
    pub fn measure(&self, span: &Span) -> Result<Size> {
        let mut weights = Vec::new();
        for (partition, part) in self.layout.within(span) {
            let (batches, open) = (self.batches(partition, None), partition.open_epoch());
            batches.iter().chain(open).try_for_each(|run| weigh(run, &part, &mut weights))?;
            let sealed = &partition.runs[..partition.runs.len() - open.len()];
            self.weighed.weigh(sealed, &part, &mut weights)?;
        }
        if weights.iter().map(|(_, bytes)| bytes).sum::<u64>() < EXACT_BELOW {
            weights.clear();
            self.walk(span, Wanted::ALL, |key, entry, bytes| {
                weights.push((Position { key: Key::new(key), at: entry.at() }, bytes));
                Flow::Continue(())
            })?;
        }
        let mut ids = BTreeMap::new();
        for (partition, part) in self.layout.within(span) {
            partition.catalog.indexes.iter().try_for_each(|index| index.weigh(&part, &mut ids))?;
        }
        weights.extend(ids);
        put_in_order(&mut weights);
        let mut size = summary::size(&weights);
        size.middle = size.middle.map(|cut| self.spare_reservations(span, cut)).transpose()?;
        Ok(size)
    }

    /// Moves a cut out of the log of a row's reservations. An engine can read that log without the archive
    /// only if it has the row's head too.
    fn spare_reservations(&self, span: &Span, cut: Position) -> Result<Position> {
        if cut.at == Timestamp::MAX || !span.contains_key(&cut.key) {
            return Ok(cut);
        }
        let row = self.head_at(&cut.key, Timestamp::MAX)?.row;
        let logged_from = row.and_then(|row| row.reserved.logged_from());
        let Some(oldest) = logged_from.filter(|oldest| *oldest <= cut.at) else { return Ok(cut) };
        let below = Position { at: oldest.previous(), ..cut };
        Ok(if below < span.end { below } else { Position::of(below.key) })
    }
}

/// Adds the positions at which the run's pages begin within `span`, each with the page's size. If
/// there are many, most stand for whole sections.
fn weigh(run: &Run, span: &Span, weights: &mut Weights) -> Result<()> {
    run.table.batch().inspect(|batch| batch.weigh(span, weights));
    let sections = run.sections.overlapping(span);
    for index in sections.clone() {
        let is_inner = index > sections.start && index + 1 < sections.end;
        if is_inner && sections.len() > MAX_OPENED_SECTIONS {
            let section = &run.sections.items[index];
            weights.push((section.first.clone(), section.bytes));
            continue;
        }
        let pages = run.pages(index, Access::Scan)?;
        let inside =
            pages.items[pages.overlapping(span)].iter().filter(|it| it.first >= span.start);
        weights.extend(inside.map(|page| (page.first.clone(), page.bytes.into())));
    }
    Ok(())
}
