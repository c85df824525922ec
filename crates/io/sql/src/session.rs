//! A session's settings, its transaction block, and so the timestamp that each query sees.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use datafusion::arrow::compute::kernels::cast_utils::string_to_timestamp_nanos;
use pgwire::messages::response::TransactionStatus;
use tally_client::{Client, Timestamp};
use tokio::sync::OnceCell;

use crate::{
    dialect::Zone,
    engine::VERSION,
    error::{Error, Result},
};

const AS_OF: &str = "tallydb.as_of";
/// Shows the timestamp that queries see.
const SNAPSHOT: &str = "tallydb.snapshot";
const TIMEOUT: &str = "statement_timeout";
const ZONE: &str = "timezone";
const MAX_SETTINGS: usize = 100;
const MAX_SAVEPOINTS: usize = 100;

/// Settings that have one value only. A client is told them as it logs in.
pub const FIXED: [(&str, &str); 10] = [
    ("server_version", VERSION),
    ("server_encoding", "UTF8"),
    ("client_encoding", "UTF8"),
    ("DateStyle", "ISO, MDY"),
    ("IntervalStyle", "postgres"),
    ("integer_datetimes", "on"),
    ("standard_conforming_strings", "on"),
    ("default_transaction_read_only", "on"),
    ("transaction_read_only", "on"),
    ("transaction_isolation", "serializable"),
];

/// More settings that have one value only, which tools ask for.
const ALSO_FIXED: [(&str, &str); 4] = [
    ("default_table_access_method", "heap"),
    ("jit", "off"),
    ("max_identifier_length", "63"),
    ("server_version_num", "160000"),
];

pub fn fixed(name: &str) -> Option<&'static str> {
    let mut all = FIXED.into_iter().chain(ALSO_FIXED);
    all.find(|(fixed, _)| fixed.eq_ignore_ascii_case(name)).map(|(_, value)| value)
}

/// One moment of the books. If it is "now", the first read decides when that is.
#[derive(Debug)]
pub struct Snapshot {
    pub client: Client,
    /// The moment that the user chose, if any.
    pub as_of: Option<Timestamp>,
    /// When its first query began.
    pub began: Instant,
    at: OnceCell<Timestamp>,
}

impl Snapshot {
    pub async fn timestamp(&self) -> Result<Timestamp, tally_client::Error> {
        let decide = || async {
            match self.as_of {
                Some(at) => self.client.check_moment(AS_OF, at).await.map(|()| at),
                None => Ok(self.client.clock().await?.latest),
            }
        };
        self.at.get_or_try_init(decide).await.copied()
    }
}

#[derive(Clone, Default)]
struct Settings {
    as_of: Option<Timestamp>,
    timeout: Option<Duration>,
    zone: Option<Zone>,
    /// All that were set, as given. Drivers set many that mean nothing here.
    texts: BTreeMap<String, String>,
}

impl Settings {
    fn set(&mut self, name: &str, value: Option<&str>) -> Result<()> {
        let value = value.filter(|value| !value.is_empty());
        let invalid = |problem| Error::Setting { name: name.into(), problem };
        match (name, value) {
            (AS_OF, _) => {
                let problem = "expected nanoseconds since 1970, or an RFC 3339 time";
                self.as_of = value.map(|it| parse_time(it).ok_or(invalid(problem))).transpose()?;
            }
            (TIMEOUT, _) => {
                let problem = "expected milliseconds, or a duration such as 30s";
                let limit = value.map(|it| parse_duration(it).ok_or(invalid(problem)));
                self.timeout = limit.transpose()?.filter(|limit| !limit.is_zero());
            }
            (ZONE, _) => self.zone = value.map_or(Ok(None), Zone::named)?,
            ("datestyle", Some(style)) if !style.to_lowercase().starts_with("iso") => {
                return Err(Error::Unsupported("a DateStyle other than ISO".into()));
            }
            (_, Some(value)) if changes_answers(name, value) => {
                return Err(Error::Unsupported(format!("{name} = {value}")));
            }
            // A misspelt `as_of` must not pass for one that took effect.
            _ if name.starts_with("tallydb") || name.contains("as_of") => {
                return Err(Error::NoSetting(name.into()));
            }
            (_, Some(_)) if self.texts.len() >= MAX_SETTINGS && !self.texts.contains_key(name) => {
                return Err(Error::Limit("too many settings"));
            }
            _ => {}
        }
        match value {
            Some(value) => self.texts.insert(name.into(), value.into()),
            None => self.texts.remove(name),
        };
        Ok(())
    }
}

/// Of PostgreSQL's settings, these are the others that change how a supported query is read, or how
/// its result is written. Each is obeyed only at its default. The rest make no difference here.
fn changes_answers(name: &str, value: &str) -> bool {
    let value = value.to_lowercase();
    let is_any = |words: &[&str]| words.contains(&&*value);
    match name {
        "array_nulls" | "standard_conforming_strings" => !is_any(&["on", "true", "yes", "1"]),
        "transform_null_equals" => !is_any(&["off", "false", "no", "0"]),
        "intervalstyle" => !is_any(&["postgres"]),
        // Each of these means as many digits as a double needs.
        "extra_float_digits" => !is_any(&["1", "2", "3"]),
        // `SQL_ASCII` means no conversion.
        "client_encoding" => !is_any(&["utf8", "utf-8", "unicode", "sql_ascii"]),
        _ => false,
    }
}

fn parse_time(text: &str) -> Option<Timestamp> {
    let dated = || string_to_timestamp_nanos(text).ok()?.try_into().ok();
    text.parse().ok().or_else(dated).map(Timestamp)
}

fn parse_duration(text: &str) -> Option<Duration> {
    text.parse().map(Duration::from_millis).ok().or_else(|| humantime::parse_duration(text).ok())
}

/// From `BEGIN` to its end.
struct Block {
    /// Taken by the first query.
    snapshot: Option<Arc<Snapshot>>,
    failed: bool,
    on_commit: Settings,
    savepoints: Vec<Savepoint>,
}

impl Block {
    /// The position of the latest savepoint of this name.
    fn find(&self, name: &str) -> Result<usize> {
        let found = self.savepoints.iter().rposition(|it| it.name == name);
        found.ok_or_else(|| Error::NoSavepoint(name.into()))
    }
}

/// Nothing is written, so settings are all that there is to roll back.
struct Savepoint {
    name: String,
    settings: Settings,
    on_commit: Settings,
}

pub struct Session {
    client: Client,
    /// As they were given at login.
    defaults: Settings,
    settings: Settings,
    /// What an error or a `ROLLBACK` goes back to. As in PostgreSQL, statements that are sent
    /// together are one transaction, even without `BEGIN`.
    committed: Settings,
    block: Option<Block>,
}

impl Session {
    pub fn new(client: Client, given: &[(String, String)]) -> Result<Self> {
        let mut defaults = Settings::default();
        given.iter().try_for_each(|(name, value)| defaults.set(name, Some(value)))?;
        let (settings, committed) = (defaults.clone(), defaults.clone());
        Ok(Self { client, defaults, settings, committed, block: None })
    }

    pub fn status(&self) -> TransactionStatus {
        match &self.block {
            None => TransactionStatus::Idle,
            Some(Block { failed: false, .. }) => TransactionStatus::Transaction,
            Some(Block { failed: true, .. }) => TransactionStatus::Error,
        }
    }

    pub fn client(&self) -> &Client {
        &self.client
    }

    /// The name given at login. It grants nothing.
    pub fn user(&self) -> &str {
        self.defaults.texts.get("user").map_or("", String::as_str)
    }

    pub fn timeout(&self) -> Option<Duration> {
        self.settings.timeout
    }

    /// `None` for UTC.
    pub fn zone(&self) -> Option<&Zone> {
        self.settings.zone.as_ref()
    }

    pub fn zone_name(&self) -> &str {
        self.zone().map_or("UTC", Zone::name)
    }

    /// What the next query sees.
    pub fn snapshot(&mut self) -> Arc<Snapshot> {
        let (as_of, at) = (self.settings.as_of, OnceCell::new());
        let fresh =
            Arc::new(Snapshot { client: self.client.clone(), as_of, began: Instant::now(), at });
        match &mut self.block {
            Some(block) => block.snapshot.get_or_insert(fresh).clone(),
            None => fresh,
        }
    }

    pub fn is_in_block(&self) -> bool {
        self.block.is_some()
    }

    pub fn begin(&mut self) {
        let on_commit = self.settings.clone();
        self.block.get_or_insert(Block {
            snapshot: None,
            failed: false,
            on_commit,
            savepoints: Vec::new(),
        });
    }

    pub fn save(&mut self, name: &str) -> Result<()> {
        let block = self.block.as_mut().ok_or(Error::NoBlock("SAVEPOINT"))?;
        if block.savepoints.len() >= MAX_SAVEPOINTS {
            return Err(Error::Limit("too many savepoints"));
        }
        let (settings, on_commit) = (self.settings.clone(), block.on_commit.clone());
        block.savepoints.push(Savepoint { name: name.into(), settings, on_commit });
        Ok(())
    }

    pub fn release(&mut self, name: &str) -> Result<()> {
        let block = self.block.as_mut().ok_or(Error::NoBlock("RELEASE SAVEPOINT"))?;
        block.savepoints.truncate(block.find(name)?);
        Ok(())
    }

    pub fn roll_back_to(&mut self, name: &str) -> Result<()> {
        let block = self.block.as_mut().ok_or(Error::NoBlock("ROLLBACK TO SAVEPOINT"))?;
        let position = block.find(name)?;
        let Savepoint { settings, on_commit, .. } = &block.savepoints[position];
        if block.snapshot.is_some() && settings.as_of != self.settings.as_of {
            return Err(Error::SnapshotTaken);
        }
        (self.settings, block.on_commit) = (settings.clone(), on_commit.clone());
        block.savepoints.truncate(position + 1);
        block.failed = false;
        Ok(())
    }

    pub fn fail(&mut self) {
        match &mut self.block {
            Some(block) => block.failed = true,
            None => self.settings = self.committed.clone(),
        }
    }

    /// Ends the transaction, which need not be a block, and returns whether it committed.
    pub fn end(&mut self, commit: bool) -> bool {
        let block = self.block.take();
        let commit = commit && !block.as_ref().is_some_and(|it| it.failed);
        if commit {
            self.committed = block.map_or_else(|| self.settings.clone(), |it| it.on_commit);
        }
        self.settings = self.committed.clone();
        commit
    }

    pub fn set(&mut self, name: &str, value: Option<&str>, local: bool) -> Result<()> {
        let value = value.or(self.defaults.texts.get(name).map(String::as_str));
        let mut settings = self.settings.clone();
        settings.set(name, value)?;
        match &mut self.block {
            Some(block) if block.snapshot.is_some() && settings.as_of != self.settings.as_of => {
                return Err(Error::SnapshotTaken);
            }
            Some(block) if !local => block.on_commit.set(name, value)?,
            None if local => return Err(Error::Unsupported("SET LOCAL outside a block".into())),
            _ => {}
        }
        self.settings = settings;
        Ok(())
    }

    pub fn reset_all(&mut self) -> Result<()> {
        let names = self.settings.texts.keys().chain(self.defaults.texts.keys());
        let names: Vec<_> = names.cloned().collect();
        names.iter().try_for_each(|name| self.set(name, None, false))
    }

    /// As in PostgreSQL, nothing can undo it.
    pub fn discard_all(&mut self) -> Result<()> {
        if self.block.is_some() {
            return Err(Error::Unsupported("DISCARD ALL in a block".into()));
        }
        self.reset_all()?;
        self.end(true);
        Ok(())
    }

    pub async fn show(&mut self, name: &str) -> Result<String> {
        Ok(match (name, fixed(name), self.settings.texts.get(name)) {
            (SNAPSHOT, ..) => self.snapshot().timestamp().await?.to_string(),
            (ZONE, ..) => self.zone_name().into(),
            (_, Some(value), _) => value.into(),
            (_, _, Some(value)) => value.clone(),
            (AS_OF | "application_name", ..) => String::new(),
            (TIMEOUT, ..) => "0".into(),
            ("search_path", ..) => "public".into(),
            _ => return Err(Error::NoSetting(name.into())),
        })
    }
}

#[test]
fn a_session_that_is_full_of_settings_can_still_change_and_reset_them() {
    let mut settings = Settings::default();
    (0..MAX_SETTINGS).for_each(|number| settings.set(&format!("s{number}"), Some("1")).unwrap());
    assert!(settings.set("another", Some("1")).is_err());
    settings.set("s0", Some("2")).unwrap();
    settings.set("s0", None).unwrap();
    settings.set("another", Some("1")).unwrap();
}
