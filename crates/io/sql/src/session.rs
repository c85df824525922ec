//! A session's settings, its transaction block, and so the timestamp that each query sees.

use std::{sync::Arc, time::Duration};

use pgwire::messages::response::TransactionStatus;
use tally_client::{Client, Expected, Timestamp};
use tokio::sync::OnceCell;

use crate::{
    dialect::Zone,
    error::{Error, Result},
    isolation::{DEFAULT_ISOLATION, ISOLATION, Isolation},
    settings::{
        AS_OF, HISTORY, IDLE_BLOCK_TIMEOUT, IDLE_SESSION_TIMEOUT, STATEMENT_TIMEOUT, Settings,
    },
};

/// Shows the timestamp that queries see.
const SNAPSHOT: &str = "tallydb.snapshot";
const MAX_SAVEPOINTS: usize = 100;

/// One moment of the books. If it is "now", the first read decides when that is.
#[derive(Debug)]
pub struct Snapshot {
    pub client: Client,
    /// The moment that the user chose, if any.
    pub as_of: Option<Timestamp>,
    /// The history that the user named, if any.
    named: Option<Arc<str>>,
    /// The first history that the session saw.
    seen: Arc<OnceCell<Arc<str>>>,
    at: OnceCell<Timestamp>,
}

impl Snapshot {
    /// A client that keeps to the session's history.
    pub async fn reader(&self) -> Result<Client, tally_client::Error> {
        let find = || async { self.client.history().await.map(|it| it.id().into()) };
        let expected = match &self.named {
            Some(id) => Expected::Named(id.clone()),
            None => Expected::Seen(self.seen.get_or_try_init(find).await?.clone()),
        };
        Ok(self.client.clone().expecting(Some(expected)))
    }

    pub async fn timestamp(&self) -> Result<Timestamp, tally_client::Error> {
        let decide = || async {
            let client = self.reader().await?;
            match self.as_of {
                Some(at) => client.check_moment(AS_OF, at).await.map(|()| at),
                None => Ok(client.any_clock().await?.latest),
            }
        };
        self.at.get_or_try_init(decide).await.copied()
    }
}

/// A block, or else the statements that are sent together.
#[derive(Default)]
struct Transaction {
    /// The level that it asked for, or for a block the session's default as it began.
    isolation: Option<Isolation>,
    /// That of its latest query.
    snapshot: Option<Arc<Snapshot>>,
}

/// What a query's functions can tell of its session.
#[derive(Clone, Default)]
pub struct Facts {
    /// The name given at login. It grants nothing.
    pub user: String,
    /// `None` for the default.
    pub schema: Option<&'static str>,
    pub isolation: Isolation,
    pub default_isolation: Isolation,
}

impl Facts {
    /// The value of a setting that is among them.
    pub fn setting(&self, name: &str) -> Option<&'static str> {
        match name.to_lowercase().as_str() {
            ISOLATION => Some(self.isolation.as_str()),
            DEFAULT_ISOLATION => Some(self.default_isolation.as_str()),
            _ => None,
        }
    }
}

/// From `BEGIN` to its end.
struct Block {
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
    /// How many more just like it were made straight after it. JDBC's `autosave` makes one for each query.
    repeats: u64,
}

pub struct Session {
    client: Client,
    /// The id of the first history that it saw.
    seen: Arc<OnceCell<Arc<str>>>,
    /// As they were given at login.
    defaults: Settings,
    settings: Settings,
    /// What an error or a `ROLLBACK` goes back to. As in PostgreSQL, statements that are sent
    /// together are one transaction, even without `BEGIN`.
    committed: Settings,
    transaction: Transaction,
    block: Option<Block>,
}

impl Session {
    pub fn new(client: Client, given: &[(String, String)]) -> Result<Self> {
        let defaults = Settings::at_login(given)?;
        let (settings, committed) = (defaults.clone(), defaults.clone());
        let (seen, transaction) = Default::default();
        Ok(Self { client, seen, defaults, settings, committed, transaction, block: None })
    }

    pub fn status(&self) -> TransactionStatus {
        match &self.block {
            None => TransactionStatus::Idle,
            Some(Block { failed: false, .. }) => TransactionStatus::Transaction,
            Some(Block { failed: true, .. }) => TransactionStatus::Error,
        }
    }

    pub fn facts(&self) -> Facts {
        Facts {
            user: self.defaults.texts.get("user").cloned().unwrap_or_default(),
            schema: self.settings.schema(),
            isolation: self.isolation().unwrap_or_default(),
            default_isolation: self.settings.isolation.unwrap_or_default(),
        }
    }

    pub fn timeout(&self) -> Option<Duration> {
        self.settings.timeout(STATEMENT_TIMEOUT)
    }

    /// How long the client may take over its next query, and the error that ends the session after that.
    pub fn idle_timeout(&self) -> (Option<Duration>, Error) {
        match self.block {
            Some(_) => (self.settings.timeout(IDLE_BLOCK_TIMEOUT), Error::IdleBlock),
            None => (self.settings.timeout(IDLE_SESSION_TIMEOUT), Error::IdleSession),
        }
    }

    /// `None` for UTC.
    pub fn zone(&self) -> Option<&Zone> {
        self.settings.zone.as_ref()
    }

    /// The settings of which a client is told at login, and whenever they change.
    pub fn reported(&self) -> [(&'static str, String); 3] {
        self.settings.reported()
    }

    /// The level that the user chose for the present transaction, in whichever way.
    fn isolation(&self) -> Option<Isolation> {
        let default = self.settings.isolation.filter(|_| !self.is_in_block());
        self.transaction.isolation.or(default)
    }

    /// Whether the transaction's queries share a snapshot. With no level chosen, only those of a block do.
    fn keeps_snapshot(&self) -> bool {
        self.isolation().map_or(self.is_in_block(), Isolation::keeps_snapshot)
    }

    /// Whether this is a block that has taken the one snapshot that it keeps.
    fn is_pinned(&self) -> bool {
        self.is_in_block() && self.keeps_snapshot() && self.transaction.snapshot.is_some()
    }

    /// What the next query sees.
    pub fn snapshot(&mut self) -> Arc<Snapshot> {
        let (as_of, named) = (self.settings.as_of, self.settings.history.clone());
        if let Some(kept) = &self.transaction.snapshot
            && self.keeps_snapshot()
            && (kept.as_of, &kept.named) == (as_of, &named)
        {
            return kept.clone();
        }
        let (client, seen) = (self.client.clone(), self.seen.clone());
        let fresh = Snapshot { client, as_of, named, seen, at: OnceCell::new() };
        self.transaction.snapshot.insert(fresh.into()).clone()
    }

    fn is_in_block(&self) -> bool {
        self.block.is_some()
    }

    /// As in PostgreSQL, inside a block it only sets the level.
    pub fn begin(&mut self, level: Option<Isolation>) -> Result<()> {
        if !self.is_in_block() {
            self.transaction = Transaction { isolation: self.isolation(), snapshot: None };
            let on_commit = self.settings.clone();
            self.block = Some(Block { failed: false, on_commit, savepoints: Vec::new() });
        }
        level.map_or(Ok(()), |level| self.isolate(level))
    }

    /// Sets the transaction's level. After a query it cannot go back on a level that was chosen.
    pub fn isolate(&mut self, level: Isolation) -> Result<()> {
        let differs = |chosen: Isolation| chosen.keeps_snapshot() != level.keeps_snapshot();
        if self.transaction.snapshot.is_some() && self.isolation().is_some_and(differs) {
            return Err(Error::IsolationChosen);
        }
        self.transaction.isolation = Some(level);
        Ok(())
    }

    /// Whether the transaction has a level that no query has used.
    pub fn has_unused_isolation(&self) -> bool {
        self.transaction.isolation.is_some() && self.transaction.snapshot.is_none()
    }

    pub fn save(&mut self, name: &str) -> Result<()> {
        let block = self.block.as_mut().ok_or(Error::NoBlock("SAVEPOINT"))?;
        if let Some(last) = block.savepoints.last_mut()
            && last.name == name
            && (&last.settings.texts, &last.on_commit.texts)
                == (&self.settings.texts, &block.on_commit.texts)
        {
            last.repeats += 1;
            return Ok(());
        }
        if block.savepoints.len() >= MAX_SAVEPOINTS {
            return Err(Error::Limit("too many savepoints"));
        }
        let (settings, on_commit) = (self.settings.clone(), block.on_commit.clone());
        block.savepoints.push(Savepoint { name: name.into(), settings, on_commit, repeats: 0 });
        Ok(())
    }

    pub fn release(&mut self, name: &str) -> Result<()> {
        let block = self.block.as_mut().ok_or(Error::NoBlock("RELEASE SAVEPOINT"))?;
        let position = block.find(name)?;
        block.savepoints.truncate(position + 1);
        match &mut block.savepoints[position].repeats {
            0 => block.savepoints.truncate(position),
            repeats => *repeats -= 1,
        }
        Ok(())
    }

    pub fn roll_back_to(&mut self, name: &str) -> Result<()> {
        let is_pinned = self.is_pinned();
        let block = self.block.as_mut().ok_or(Error::NoBlock("ROLLBACK TO SAVEPOINT"))?;
        let position = block.find(name)?;
        let Savepoint { settings, on_commit, .. } = &block.savepoints[position];
        if is_pinned && !settings.sees_as(&self.settings) {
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
        self.transaction = Transaction::default();
        let block = self.block.take();
        let commit = commit && !block.as_ref().is_some_and(|it| it.failed);
        if commit {
            self.committed = block.map_or_else(|| self.settings.clone(), |it| it.on_commit);
        }
        self.settings = self.committed.clone();
        commit
    }

    pub fn set(&mut self, name: &str, value: Option<&str>, local: bool) -> Result<()> {
        if name == ISOLATION {
            let asked = value.map(|value| Isolation::parse(name, value)).transpose()?;
            return self.isolate(asked.or(self.settings.isolation).unwrap_or_default());
        }
        let change = |settings: &mut Settings| match value {
            Some(value) => settings.set(name, value),
            None => settings.reset(name, &self.defaults),
        };
        let mut settings = self.settings.clone();
        change(&mut settings)?;
        if self.is_pinned() && !settings.sees_as(&self.settings) {
            return Err(Error::SnapshotTaken);
        }
        match &mut self.block {
            Some(block) if !local => change(&mut block.on_commit)?,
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
        match name {
            SNAPSHOT => Ok(self.snapshot().timestamp().await?.to_string()),
            HISTORY => Ok(self.snapshot().reader().await?.history().await?.id()),
            ISOLATION => Ok(self.facts().isolation.as_str().into()),
            _ => self.settings.show(name),
        }
    }
}
