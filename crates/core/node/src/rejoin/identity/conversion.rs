//! Converts the store's records of [format 9](format9).

use tally_types::format9::{self, unchanged};

use super::{ClusterId, EngineRecord, LogRecord, Mark, Successor, TimestampRecord};

/// Format 9 counted generations in seconds.
fn in_millis(generation: u32) -> u64 {
    u64::from(generation) * 1000
}

impl From<format9::Mark> for Mark {
    fn from(format9::Mark { store, generation, run, count }: format9::Mark) -> Self {
        Self { store: store.into(), generation: in_millis(generation), run, count }
    }
}

impl From<format9::EngineRecord> for EngineRecord {
    fn from(format9::EngineRecord { mark, cluster, was_ready }: format9::EngineRecord) -> Self {
        Self { mark: mark.into(), cluster: cluster.map(|founded| ClusterId(founded.0)), was_ready }
    }
}

impl From<format9::LogRecord> for LogRecord {
    fn from(old: format9::LogRecord) -> Self {
        let vouched = old.was_vouched.then(|| in_millis(old.mark.generation));
        let successor = |format9::Successor { node, generation }| Successor {
            node,
            generation: in_millis(generation),
        };
        Self {
            mark: old.mark.into(),
            cluster: old.cluster.map(|founded| ClusterId(founded.0)),
            runs: unchanged(old.runs),
            flushed: old.flushed,
            confirmed: old.confirmed,
            peers: old.peers.into_iter().map(|(node, mark)| (node, mark.into())).collect(),
            vouched,
            successors: old.successors.into_iter().map(successor).collect(),
            strangers: old.strangers,
            timestamps: TimestampRecord::default(),
            ceiling: tally_types::Timestamp::ZERO,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn specimens() {
        tally_specimens::converted::<format9::LogRecord, LogRecord>("log-record");
        tally_specimens::converted::<format9::EngineRecord, EngineRecord>("engine-record");
    }
}
