//! The model of the ledger's time zone.

use serde::{Deserialize, Serialize};

use crate::{Event, Op, Request};

/// From each of these seconds since 1970 on, local time is so many seconds ahead of UTC. With none, the zone is UTC.
/// The local date must never go back.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Zone(pub Vec<(i64, i32)>);

impl Zone {
    /// The local date at `timestamp`, counted from 1970.
    pub(crate) fn day_of(&self, timestamp: u64) -> u32 {
        let second = (timestamp / 1_000_000_000) as i64;
        let offset = self.0.iter().rfind(|(from, _)| *from <= second).map_or(0, |it| it.1);
        ((second + i64::from(offset)) / (24 * 3600)) as u32
    }

    /// Makes `events` a history of books in this zone. Each date that is a moment becomes its day, and so is the same as that day.
    pub fn apply(self, events: &mut Vec<Event>) {
        let date = |request: &mut Request| {
            let links = &mut request.links;
            links.day = links.effective_at.take().map(|moment| self.day_of(moment)).or(links.day);
        };
        for event in &mut *events {
            match &mut event.op {
                Op::Send { requests, .. } => requests.iter_mut().for_each(date),
                Op::Find { request, .. } | Op::Invalid(request) => date(request),
                _ => {}
            }
        }
        events.push(Event { start: 0, end: 0, op: Op::Zone(self) });
    }
}
