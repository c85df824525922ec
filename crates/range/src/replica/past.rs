//! Reads that need no lease, because what they ask for can no longer change.

use tally_txn::{Past, PastRow, PastScan};
use tally_types::{BLANK_FOR, Contents, DataRequest, Timestamp, When, probe::reached};

use super::Replica;
use crate::{Host, safe_time::Safe};

impl Replica {
    /// The timestamp at and below which nothing in the range will change.
    pub fn safe_time(&self) -> Timestamp {
        self.safe.reached().time
    }

    /// What to read for `request` if the safe time allows it, and the index up to which the engine
    /// must have the log first.
    pub fn safe_read(&self, request: &DataRequest, host: &Host) -> Option<(Past, u64)> {
        let (Safe { time: safe, index }, span) = (self.safe.reached(), &self.state.descriptor.span);
        let is_within = |age| host.clock.is_some_and(|clock| clock.latest - safe <= age);
        let contents = self.state.contents;
        if contents.is_shut() || (contents == Contents::Blank && !is_within(BLANK_FOR)) {
            return None;
        }
        let (key, when, limit) = match *request {
            DataRequest::Read { ref key, when } => (key, when, None),
            DataRequest::History { ref key, when, limit } => (key, when, Some(limit)),
            DataRequest::Scan { span: ref wanted, at, kind } if at <= safe => {
                let scan = PastScan { span: (**wanted).clone(), until: span.end.clone(), at, kind };
                return Some((Past::Scan(Box::new(scan)), index));
            }
            _ => return None,
        };
        let at = match when {
            // History that has split off behind its row is final, whatever the safe time.
            When::At(at) if at <= safe || !span.contains_key(key) => at,
            When::Within(age) if is_within(age) => safe,
            _ => return None,
        };
        if !span.contains_at(key, at) {
            return None;
        }
        reached("read below the safe time");
        Some((Past::Row(PastRow { key: key.clone(), at, limit, needs: index }), index))
    }
}
