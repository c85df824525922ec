//! A node's side: which places it will use, and running tasks there.
//!
//! A node uses its own credentials and its own file system, on the word of a caller who may have
//! neither. So it goes only where its operator has allowed, and writes only numbered parts, beside a
//! claim that the caller has put there itself.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;

use object_store::{ObjectStoreExt, path::Path};
use parking_lot::Mutex;
use tally_client::{Client, Cluster};

use crate::{
    BucketError, Error, Repository, Result,
    manifest::Manifest,
    repository::resolve,
    task::{Answer, Direction, Job, Task},
    worker::Worker,
};

/// How many repositories keep their connections open.
const MAX_OPEN: usize = 4;

/// Runs the tasks that a node is given. Its methods may block, so call them [`in_background`](crate::in_background).
pub struct Host {
    cluster: String,
    places: Vec<String>,
    archive: Option<String>,
    open: Mutex<VecDeque<Repository>>,
}

impl Host {
    /// For a node of this cluster, which may use its own archive, and whatever lies under `places`.
    pub fn new(cluster: String, places: Vec<String>, archive: Option<String>) -> Self {
        Self { cluster, places, archive, open: Mutex::default() }
    }

    /// Fails unless the node may use the job's place, and sees the job's own file there.
    pub async fn enlist(&self, job: &Job) -> Result<()> {
        let file = match job.direction {
            Direction::Backup { claim, .. } => claim.name(),
            Direction::Restore(backup) => Manifest::name(backup),
        };
        match self.repository(job)?.brief.store.head(&Path::from(file)).await {
            Err(object_store::Error::NotFound { .. }) => {
                Err(Error::Refused(format!("it does not see the same files at {}", job.place)))
            }
            found => found.map(drop).map_err(|error| without_credentials(error.into())),
        }
    }

    /// Runs a task, which reaches the cluster through `client`.
    pub async fn run(
        &self,
        client: Client<impl Cluster + Clone>,
        job: &Job,
        task: Task,
        number: u64,
    ) -> Result<Answer> {
        let mut repository = self.repository(job)?;
        if let Some(archive) = task.archive(job) {
            // Only an admin, who alone may restore, chooses which Parquet files a node decodes.
            let is_restore = matches!(job.direction, Direction::Restore(_));
            let others = self.places.iter().filter(|_| is_restore);
            repository.archive = Some(permit(archive, self.archive.iter().chain(others))?);
        }
        if let Direction::Backup { claim, .. } = job.direction {
            repository.refuse_links(&claim.backup.to_string())?;
        }
        if let Task::Adopt(part) | Task::Survey(part, _) | Task::Load(part, ..) = &task {
            repository.refuse_links(&part.name)?;
        }
        // A task that writes looks for the claim itself, at the last moment.
        if let (Direction::Backup { .. }, Task::Survey(..) | Task::Describe(..)) =
            (job.direction, &task)
        {
            self.enlist(job).await?;
        }
        let worker = Worker { client, repository, direction: job.direction, is_node: true };
        worker.run(task, number).await.map_err(without_credentials)
    }

    fn repository(&self, job: &Job) -> Result<Repository> {
        if job.cluster != self.cluster {
            return Err(Error::Refused("it belongs to another cluster".into()));
        }
        let url = permit(&job.place, &self.places)?;
        if let Some(open) = self.open.lock().iter().find(|open| open.url == url) {
            return Ok(open.clone());
        }
        let (mut repository, mut open) = (Repository::open(&url)?, self.open.lock());
        repository.allowed = Some(self.places.clone());
        open.push_front(repository.clone());
        open.truncate(MAX_OPEN);
        Ok(repository)
    }
}

/// Keeps only the code of S3's XML, which may quote the node's key id and its session token.
fn without_credentials(error: Error) -> Error {
    let (Error::Store(_) | Error::Bucket(BucketError::Store(_))) = error else { return error };
    let text = error.to_string();
    let Some((request, xml)) = text.split_once('<') else { return error };
    let code = xml.split_once("<Code>").and_then(|(_, rest)| rest.split('<').next());
    Error::Refused(format!("{request}{}", code.unwrap_or_default()))
}

/// The resolved form of `url`, if that is one of `roots` or lies below one.
pub(crate) fn permit<'a>(url: &str, roots: impl IntoIterator<Item = &'a String>) -> Result<String> {
    for root in roots {
        let (url, root) = (resolve(url)?, resolve(root)?);
        let below = url.strip_prefix(root.trim_end_matches('/'));
        if below.is_some_and(|below| below.is_empty() || below.starts_with('/')) {
            return Ok(url);
        }
    }
    Err(Error::Refused(format!("its `backup_places` do not include {url}")))
}

#[test]
fn a_place_must_lie_under_a_root_however_it_is_spelled() {
    let dir = tempfile::tempdir().unwrap();
    let path = |name: &str| format!("{}/{name}", dir.path().display());
    for folder in ["allowed", "allowed-not", "secret"] {
        std::fs::create_dir(path(folder)).unwrap();
    }
    std::os::unix::fs::symlink(path("secret"), path("allowed/link")).unwrap();
    let roots = [path("allowed/"), "s3://books/backups".into()];
    let is_allowed = |url: &str| permit(url, &roots).is_ok();

    for url in [path("allowed"), path("allowed/new"), format!("file://{}", path("allowed/a/b"))] {
        assert!(is_allowed(&url), "{url}");
    }
    for name in ["", "allowed-not", "allowed/../secret", "allowed/link", "allowed/new/../../secret"]
    {
        assert!(!is_allowed(&path(name)), "{name}");
    }
    assert!(is_allowed("s3://books/backups") && is_allowed("s3://books/backups/east"));
    for url in ["s3://books", "s3://books/backups2", "s3://books2/backups", "http://books/backups"]
    {
        assert!(!is_allowed(url), "{url}");
    }
    assert!(permit(&path("allowed"), &[]).is_err());
}
