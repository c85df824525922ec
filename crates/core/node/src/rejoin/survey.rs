//! A look at a store on which no node runs.

use tally_range::{Command, RangeState, StoreId};
use tally_storage::{Engine, Entry, Error, Log, Result, StoredLog};
use tally_types::{RangeId, format9, versioned, wire::Malformed};

use super::{
    boot_token::Proof,
    identity::{ClusterId, EngineRecord, LogRecord, Records, STORE_RECORD},
    stop_note::StopNote,
};
use crate::Config;

/// What a store holds, and whether it can be believed.
#[derive(Debug)]
pub struct Survey {
    /// Its cluster, unless it has never heard of one.
    pub cluster: Option<ClusterId>,
    /// Its id, unless it is known to have forgotten something.
    pub store: Option<StoreId>,
    /// Whether its boot token shows that it is no old image of itself.
    pub is_current: bool,
    /// How its last run ended, if that was cleanly, and the store or its copy is as the run left it.
    pub stop_note: Option<StopNote>,
    /// Rises whenever a node runs on it. It is zero if none has since it was [relabelled](crate::relabel).
    pub runs: u64,
    /// Its replicas, as the engine has them.
    pub states: Vec<RangeState>,
    /// Its ranges' logs.
    pub logs: Vec<(RangeId, StoredLog)>,
}

impl Survey {
    /// Reads the store that a node with this `config` would start on. It writes nothing.
    pub fn of(log: &dyn Log, engine: &dyn Engine, config: &Config) -> Result<Self> {
        let mut records = Records::read(log, engine)?;
        if records.is_half_relabelled() {
            (records.in_log, records.stop_note, records.contents.logs) = Default::default();
        }
        // A store that has only been given a plan may lie beside its parent's token.
        let boot_token = config.boot_token.filter(|_| records.in_log.is_some());
        let config = &Config { boot_token, ..config.clone() };
        let (cluster, loss) = (records.cluster()?, records.loss(config));
        let store = records.in_engine.filter(|_| loss.is_none()).map(|record| record.mark.store);
        let is_current = records.proof(config) == Proof::Current;
        let original = Config { is_copy: false, has_moved: false, ..config.clone() };
        let stop_note = records.stop_note.take().filter(|_| records.loss(&original).is_none());
        let counts = [records.in_log.map(|it| it.mark), records.in_engine.map(|it| it.mark)];
        let runs = counts.into_iter().flatten().map(|mark| mark.count).max().unwrap_or(0);
        let (states, logs) = (records.contents.states, records.contents.logs);
        Ok(Self { cluster, store, is_current, stop_note, runs, states, logs })
    }

    /// Fails unless `state` is something that the engine may hold for `range`.
    pub fn check_state(range: RangeId, state: &[u8]) -> Result<()> {
        let decoded = match range {
            STORE_RECORD => {
                versioned::decode::<EngineRecord, format9::EngineRecord>(state).map(drop)
            }
            _ => RangeState::decode(state).map(drop),
        };
        decoded.map_err(|error| unknown(&format!("the state of range {range}"), error))
    }

    /// Fails unless `entry` is something that the log may hold for `range`.
    pub fn check_entry(range: RangeId, entry: &Entry) -> Result<()> {
        let decoded = match range {
            STORE_RECORD => {
                versioned::decode::<LogRecord, format9::LogRecord>(&entry.data).map(drop)
            }
            _ if Command::is_all_in(entry) => Command::decode(&entry.data).map(drop),
            _ => Ok(()),
        };
        decoded.map_err(|error| unknown(&format!("entry {} of range {range}", entry.index), error))
    }
}

fn unknown(what: &str, error: Malformed) -> Error {
    Error::UnknownFormat(format!("{what}: {error}"))
}
