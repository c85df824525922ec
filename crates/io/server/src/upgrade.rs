//! The server's part in raising the [active format](NodeFormat): it marks the disk, and keeps track of routing clients.

use std::{collections::BTreeMap, convert::Infallible, sync::Arc, time::Duration};

use anyhow::Context;
use parking_lot::Mutex;
use tally_client::grpc::stated_format;
use tally_ledger::SentAgain;
use tally_types::NodeFormat;
use tokio::{sync::watch, task::spawn_blocking, time::sleep};
use tonic::{Status, metadata::MetadataMap};

use crate::{data_dir::DataDir, earlier_gaps};

/// How often the server looks at what the node has heard from the directory.
const POLL: Duration = Duration::from_millis(100);
const RETRY_PAUSE: Duration = Duration::from_secs(5);

pub struct Upgrade {
    format: Arc<NodeFormat>,
    /// How many sessions are open, by the newest format that their client knows.
    sessions: Mutex<BTreeMap<u8, usize>>,
    /// Told whenever the pinned format has risen.
    pins: watch::Sender<()>,
}

impl Upgrade {
    pub fn new(format: Arc<NodeFormat>) -> Arc<Self> {
        Arc::new(Self { format, sessions: Mutex::default(), pins: watch::Sender::new(()) })
    }

    pub fn pinned(&self) -> u8 {
        self.format.pinned()
    }

    /// See [`NodeFormat::allows`].
    pub fn allows(&self, format: u8) -> bool {
        self.format.allows(format)
    }

    /// Pins each format that the directory asks for. It returns only if this release can no longer run in the cluster.
    pub async fn follow(&self, dir: Arc<DataDir>) -> anyhow::Result<Infallible> {
        loop {
            let wanted =
                self.format.to_pin().context("the cluster has left this release behind")?;
            if let Some(format) = wanted {
                if let Err(error) = self.mark(dir.clone(), format).await {
                    tracing::warn!(format, "cannot mark the data directory: {error:#}");
                    sleep(RETRY_PAUSE).await;
                    continue;
                }
                self.format.pin(format);
                self.pins.send_replace(());
                tracing::info!(format, "releases that do not know this format are now refused");
            }
            sleep(POLL).await;
        }
    }

    async fn mark(&self, dir: Arc<DataDir>, format: u8) -> anyhow::Result<()> {
        // A new or recovered cluster begins at its format, and is not raised to it.
        if format == SentAgain::FORMAT && !self.format.is_active_in_cluster(format) {
            earlier_gaps::note(dir.clone()).await?;
        }
        spawn_blocking(move || dir.mark_format(format)).await?
    }

    /// Refuses a routing client that could not read this node's answers. One of the next release keeps to the cluster's format.
    pub fn admit(&self, headers: &MetadataMap) -> Result<(), Status> {
        self.check(stated_format(headers))
    }

    /// Counts a client's session, so that no format is finalized that the client does not know.
    pub fn open_session(self: &Arc<Self>, headers: &MetadataMap) -> Result<SessionFormat, Status> {
        let newest = stated_format(headers);
        self.check(newest)?;
        self.count(newest, 1);
        Ok(SessionFormat { upgrade: self.clone(), newest })
    }

    fn check(&self, newest: u8) -> Result<(), Status> {
        let pinned = self.pinned();
        let (age, advice) = match newest.checked_sub(pinned) {
            Some(0 | 1) => return Ok(()),
            Some(_) => ("new", "upgrade the cluster first"),
            None => ("old", "upgrade this program"),
        };
        Err(Status::failed_precondition(format!(
            "format {newest} is too {age} for this cluster, which is at format {pinned}; {advice}"
        )))
    }

    fn count(&self, newest: u8, change: isize) {
        let mut sessions = self.sessions.lock();
        let count = sessions.entry(newest).or_default();
        *count = count.strict_add_signed(change);
        sessions.retain(|_, count| *count > 0);
        self.format.set_clients(sessions.keys().next().copied());
    }
}

/// Counts one session for as long as it lives.
pub struct SessionFormat {
    upgrade: Arc<Upgrade>,
    newest: u8,
}

impl SessionFormat {
    /// Returns once the session must end. That happens only to a client that came while the format was being raised.
    pub async fn outdated(&self) -> Status {
        let mut pins = self.upgrade.pins.subscribe();
        loop {
            if let Err(refusal) = self.upgrade.check(self.newest) {
                return refusal;
            }
            pins.changed().await.expect("the sender is in `self`");
        }
    }
}

impl Drop for SessionFormat {
    fn drop(&mut self) {
        self.upgrade.count(self.newest, -1);
    }
}

#[cfg(test)]
mod tests {
    use tally_types::{ClusterFormat, FORMATS, Formats};

    use super::*;

    #[tokio::test]
    async fn a_pin_marks_the_disk_and_ends_the_sessions_of_older_clients() {
        let (old, new) = (FORMATS.newest, FORMATS.newest + 1);
        let home = tempfile::tempdir().unwrap();
        let dir = Arc::new(DataDir::open(home.path(), "east", 1).unwrap());
        let format = Arc::new(NodeFormat::new(Formats { newest: new, ..FORMATS }, old));
        let upgrade = Upgrade::new(format.clone());
        let open = |newest: u8| {
            let mut headers = MetadataMap::new();
            headers.insert("tallydb-format", u16::from(newest).into());
            upgrade.open_session(&headers)
        };
        let (older, _newer) = (open(old).unwrap(), open(new).unwrap());
        assert_eq!(format.status().of_clients, Some(old));

        format.hear(ClusterFormat { active: old, target: new });
        let refusal = tokio::select! {
            ended = upgrade.follow(dir) => panic!("{ended:?}"),
            refusal = older.outdated() => refusal,
        };
        assert!(refusal.message().starts_with(&format!("format {old} is too old")), "{refusal}");
        drop(older);
        assert!(open(old).is_err());
        assert_eq!((format.pinned(), format.status().of_clients), (new, Some(new)));
        let refusal = format!("{:#}", DataDir::open(home.path(), "east", 1).unwrap_err());
        assert!(refusal.contains(&format!("format {new} is too new")), "{refusal}");
    }
}
