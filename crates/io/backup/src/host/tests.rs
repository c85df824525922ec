//! What an auditor can have a node do under its `backup_places`.

use std::{fs, os::unix::fs::symlink, path::PathBuf};

use tally_client::Via;
use tally_types::{Failure, Request, Response, Timestamp};
use tempfile::TempDir;

use super::*;
use crate::{claim::Claim, moment::Moment, part::Part};

#[derive(Clone)]
struct NoCluster;

impl Cluster for NoCluster {
    async fn call(&self, _: Request, _: Via) -> std::result::Result<Response, Failure> {
        unreachable!("these tasks only touch files")
    }
}

/// The folder `allowed`, with a claim in it, beside the folder `private`. Each has a `file`.
struct Rig {
    dir: TempDir,
    claim: Claim,
}

impl Rig {
    async fn new() -> Self {
        let dir = tempfile::tempdir().unwrap();
        for folder in ["allowed", "private"].map(|name| dir.path().join(name)) {
            fs::create_dir(&folder).unwrap();
            fs::write(folder.join("file"), "secret").unwrap();
        }
        let repository = Repository::open(dir.path().join("allowed").to_str().unwrap()).unwrap();
        Self { claim: repository.claim(Timestamp(7), false).await.unwrap().unwrap(), dir }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn host_and_job(&self) -> (Host, Job) {
        let place = self.path("allowed").display().to_string();
        let host = Host::new("east".into(), vec![place.clone()], None);
        let direction = Direction::Backup { claim: self.claim, is_salvage: false };
        (host, Job { cluster: "east".into(), place, archive: None, direction })
    }

    /// What the node complains of, if anything.
    async fn complaint(&self, task: Task) -> String {
        let (host, job) = self.host_and_job();
        let answer = host.run(Client::over(NoCluster), &job, task, rand::random()).await;
        answer.err().map(|error| error.to_string()).unwrap_or_default()
    }
}

fn part(name: &str) -> Part {
    Part::of(name.into(), 0, b"secret")
}

#[tokio::test]
async fn no_link_leads_a_task_out_of_its_place() {
    let rig = Rig::new().await;
    let adopt = async |name| rig.complaint(Task::Adopt(part(name))).await;
    assert_eq!(adopt("file").await, "");

    symlink(rig.path("private"), rig.path("allowed/link")).unwrap();
    let read = adopt("link/file").await;
    fs::rename(rig.path("allowed/7"), rig.path("private/7")).unwrap();
    symlink(rig.path("private/7"), rig.path("allowed/7")).unwrap();
    let written = adopt("file").await;
    assert_eq!([read, written].map(|it| it.contains("backup_places")), [true; 2]);
}

#[tokio::test]
async fn no_part_follows_a_link_that_was_made_after_its_task_began() {
    let rig = Rig::new().await;
    let (host, job) = rig.host_and_job();
    let repository = host.repository(&job).unwrap();
    fs::rename(rig.path("allowed/7"), rig.path("private/7")).unwrap();
    symlink(rig.path("private/7"), rig.path("allowed/7")).unwrap();
    assert!(repository.write("7/1.part", Vec::new()).await.is_err());
    assert!(!rig.path("private/7/1.part").exists());
}

#[tokio::test]
async fn a_caller_with_no_claim_learns_nothing_of_a_file() {
    let rig = Rig::new().await;
    fs::remove_dir_all(rig.path("allowed/7")).unwrap();
    let survey = async |name| rig.complaint(Task::Survey(part(name), Moment::LAST)).await;
    assert_eq!(survey("file").await, survey("no-file").await);
}

#[test]
fn a_caller_is_told_only_the_code_of_a_stores_refusal() {
    let body = "400 Bad Request: <Error><Code>ExpiredToken</Code><Token-0>hush</Token-0></Error>";
    let refusal = || object_store::Error::Generic { store: "S3", source: body.into() };
    for error in [Error::Store(refusal()), Error::Bucket(refusal().into())] {
        let told = without_credentials(error).to_string();
        assert!(told.contains("ExpiredToken") && !told.contains("hush"), "{told}");
    }
}
