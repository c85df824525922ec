//! Exporting keys that two engines each fail to read, where the damage is in runs of different times.
//!
//! Every run's [extent](super::extent) is known, even if it is lost. So one engine reads all but the time
//! of its bad runs, and the other reads only that time, which it can if its own bad runs lie outside it:
//!
//! ```text
//!  time ▲ ┌───────────────┐
//!       │ │ the receiver  │  has a bad page in the sender
//!       │ ├───────────────┤
//!       │ │ the sender    │  has a bad page in the receiver
//!       │ └───────────────┘
//!       └───────────────────▶ keys
//! ```
//!
//! To merge whatever each can read would not be safe, since nothing would show what both have lost.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tally_types::{Position, Span, Timestamp, testhooks::reached};

use super::{
    cursor::{Merge, Wanted},
    layout::Partition,
    page::{Entry, PageWriter},
    run::Run,
    scan::{Flow, walk_runs},
    snapshot::just_after,
    view::View,
};
use crate::{Change, Result};

/// All that a span holds, except what happened in one interval of time.
#[derive(Serialize, Deserialize)]
pub struct PartialPage {
    span: Span,
    lacks_from: Timestamp,
    lacks_through: Timestamp,
    page: Bytes,
}

impl View {
    /// What can be read at the start of `span`, where some run is damaged. `None` for collected rows,
    /// whose versions and tombstones must come from one engine.
    pub fn partial_page(&self, span: &Span, max_bytes: usize) -> Result<Option<PartialPage>> {
        let first = self.layout.within(span).next();
        let Some((partition, part)) = first.filter(|it| !it.0.is_collected()) else {
            return Ok(None);
        };
        let (runs, part) = self.runs_at_start(partition, part, Wanted::ALL);
        let is_readable =
            |run: &Arc<Run>| Merge::open(&[Arc::clone(run)], &part, Wanted::ALL).is_ok();
        let (sound, bad): (Vec<_>, Vec<_>) = runs.into_iter().partition(is_readable);
        // With no bad run the interval is empty: the damage is at other keys.
        let lacks_from = bad.iter().map(|run| run.extent().oldest).min().unwrap_or(Timestamp::MAX);
        let lacks_through = bad.iter().map(|run| run.extent().newest).max().unwrap_or_default();
        let is_known = |time| time < lacks_from || lacks_through < time;
        let (mut page, end) = read(&sound, &part, Wanted::ALL, max_bytes, is_known)?;
        let span = Span { start: part.start, end };
        Ok(Some(PartialPage { span, lacks_from, lacks_through, page: page.finish() }))
    }

    /// Completes the start of another engine's page. Returns that, and where it ends.
    pub fn complete(&self, other: PartialPage, max_bytes: usize) -> Result<(PageWriter, Position)> {
        let PartialPage { span, lacks_from: from, lacks_through: through, page } = other;
        let (partition, part) = self.layout.within(&span).next().expect("they cover all keys");
        let wanted = Wanted { from, through, ..Wanted::ALL };
        let (runs, part) = self.runs_at_start(partition, part, wanted);
        let (mut own, end) = read(&runs, &part, wanted, max_bytes, |_| true)?;
        let position = |change: &Change| {
            let (key, entry) = Entry::of(change);
            Position { key: key.clone(), at: entry.at() }
        };
        let mut all = [Change::decode_all(page)?, Change::decode_all(own.finish())?].concat();
        all.retain(|change| position(change) < end);
        all.sort_by_cached_key(position);
        let mut page = PageWriter::default();
        all.iter().map(Entry::of).for_each(|(key, entry)| page.add(key, entry));
        reached("overlapping gaps filled");
        Ok((page, end))
    }

    /// The runs to read at the start of `part`, and how far no other is needed. Lost runs that had nothing
    /// wanted there are left out.
    fn runs_at_start(
        &self,
        partition: &Partition,
        mut part: Span,
        wanted: Wanted,
    ) -> (Vec<Arc<Run>>, Span) {
        let mut runs = self.history_runs(partition, None);
        runs.retain(|run| {
            if !run.is_lost() {
                return true;
            }
            let (extent, keys) = (run.extent(), run.extent().span());
            if extent.newest < wanted.from
                || wanted.through < extent.oldest
                || !keys.overlaps(&part)
            {
                return false;
            }
            if part.start < keys.start {
                part.end = keys.start;
                return false;
            }
            true
        });
        (runs, part)
    }
}

/// A page of the wanted entries whose times are kept, and where it ends. It stops short of damage,
/// unless it has got nowhere.
fn read(
    runs: &[Arc<Run>],
    span: &Span,
    wanted: Wanted,
    max_bytes: usize,
    is_kept: impl Fn(Timestamp) -> bool,
) -> Result<(PageWriter, Position)> {
    let (mut page, mut passed) = (PageWriter::default(), None);
    let walked = walk_runs(runs, span, wanted, &mut |key, entry, _| {
        if page.bytes() >= max_bytes.max(1) {
            return Flow::Break(());
        }
        passed = Some(just_after(key, entry.at()));
        if is_kept(entry.time()) {
            page.add(key, entry);
        }
        Flow::Continue(())
    });
    let end = match (walked, passed) {
        (Err(error), Some(passed)) if error.is_damage() => passed.min(span.end.clone()),
        (walked, _) => walked?.unwrap_or_else(|| span.end.clone()),
    };
    Ok((page, end))
}
