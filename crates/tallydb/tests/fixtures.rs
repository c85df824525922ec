//! What a release stored opens whole: the disks and backups in `tests/formats/fixtures` give the
//! answers that the release gave. `tests/formats/README.md` says what is in them.

use std::{
    fs::{self, File},
    io::Write,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    process::Command,
    thread,
    time::{Duration, Instant, UNIX_EPOCH},
};

use prost::Message;
use serde::Deserialize;
use serde_json::{Value, json};
use tally_clock::Reference;
use tally_lab::{Lab, Manifest, Options};
use tally_security::Authority;
use tally_server::proto::{
    CommitRequest, CommitResponse, ScanKeysRequest, ScanKeysResponse, keys_client::KeysClient,
};
use tally_types::Timestamp;
use tempfile::TempDir;
use tonic::transport::{Certificate, Channel, ClientTlsConfig};

const TALLYDB: &str = env!("CARGO_BIN_EXE_tallydb");

#[test]
fn the_disk_of_a_lone_node_opens_whole() {
    open_disks("9/alone");
}

#[test]
fn the_disks_of_a_secure_cluster_open_with_their_tokens() {
    open_disks("9/secure");
}

#[test]
fn disks_that_were_killed_under_load_open_whole() {
    open_disks("9/killed");
}

#[test]
fn disks_that_were_killed_in_the_middle_of_merges_open_whole() {
    open_disks("9/merging");
}

#[test]
fn disks_that_went_on_from_a_lost_majority_open_whole() {
    open_disks("9/revived");
}

#[test]
fn disks_whose_history_is_in_an_archive_open_whole() {
    open_disks("9/archived");
}

#[test]
fn a_full_backup_and_its_layer_restore_whole() {
    restore("9/backups", false);
}

#[test]
fn a_backup_that_names_archive_files_restores_whole() {
    restore("9/archived-backup", true);
}

fn open_disks(name: &str) {
    let fixture = Fixture::unpack(name);
    fixture.seal_stores();
    if fixture.lab_json()["ca"].is_string() {
        Authority::create(&fixture.dir().join("certs/ca"), Duration::from_secs(86_400)).unwrap();
    }
    fixture.set_clocks();
    fixture.lab.up(Options::default()).unwrap();
    fixture.check_before_and_after_a_restart();
}

fn restore(name: &str, names_archive_files: bool) {
    let fixture = Fixture::unpack(name);
    let options = Options { nodes: Some(1), memory_mib: Some(256), ..Options::default() };
    fixture.lab.up(options).unwrap();
    fixture.lab.down().unwrap();
    fixture.set_clocks();
    fixture.lab.up(Options::default()).unwrap();
    let path = |folder| fixture.dir().join(folder).display().to_string();
    let (backups, archive) = (path("backups"), path("archive"));
    let mut words = vec!["restore", "--from", &backups];
    if names_archive_files {
        words.extend(["--old-archive", &archive]);
    }
    fixture.run(&words);
    fixture.check_before_and_after_a_restart();
}

/// What the release answered, when it was started again on the fixture's files.
#[derive(Deserialize)]
struct Answers {
    stopped_at: u64,
    exchanges: Vec<Exchange>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Exchange {
    Http(HttpExchange),
    Keys { method: String, request: Vec<u8>, answer: Vec<u8> },
}

#[derive(Debug, Deserialize)]
struct HttpExchange {
    method: String,
    path: String,
    body: String,
    /// In place of the admin's.
    token: Option<String>,
    status: u16,
    answer: Value,
}

/// A fixture's files, in a lab's directory.
struct Fixture {
    lab: Lab,
    answers: Answers,
    dir: TempDir,
}

impl Fixture {
    fn unpack(name: &str) -> Self {
        let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/formats/fixtures");
        let (archive, dir) = (fixtures.join(format!("{name}.tar.xz")), TempDir::new().unwrap());
        let mut tar = Command::new("tar");
        tar.args(["--extract", "--no-same-owner", "--touch", "--file"]).arg(archive);
        assert!(tar.current_dir(&dir).status().unwrap().success());
        let answers = fs::read(dir.path().join("answers.json")).unwrap();
        let lab = Lab::with_binary(dir.path(), TALLYDB).unwrap();
        Self { lab, answers: serde_json::from_slice(&answers).unwrap(), dir }
    }

    fn dir(&self) -> &Path {
        self.dir.path()
    }

    fn lab_json(&self) -> Value {
        serde_json::from_slice(&fs::read(self.dir().join("lab.json")).unwrap()).unwrap()
    }

    fn data_dirs(&self) -> Vec<PathBuf> {
        fs::read_dir(self.dir().join("data")).unwrap().map(|it| it.unwrap().path()).collect()
    }

    /// Unpacked files are copies, and would count as such. This gives each store the copy guard that
    /// the release of format 9 would have left in this place.
    fn seal_stores(&self) {
        for path in self.data_dirs().iter().map(|dir| dir.join("store/seal")) {
            let old = fs::read_to_string(&path).unwrap();
            let mut file = File::create(&path).unwrap();
            let metadata = file.metadata().unwrap();
            let born = metadata.created().map(|at| at.duration_since(UNIX_EPOCH).unwrap());
            let (inode, born) = (metadata.ino(), born.unwrap_or_default().as_nanos());
            write!(file, "inode {inode}, born {born}\n{}", old.split_once('\n').unwrap().1)
                .unwrap();
        }
    }

    /// Has the lab's clocks go on from a minute after the fixture stopped, whatever the date is.
    fn set_clocks(&self) {
        let uptime = Reference { boot: Timestamp::ZERO }.now() - Timestamp::ZERO;
        let boot = Timestamp(self.answers.stopped_at) + Duration::from_secs(60) - uptime;
        let mut lab = self.lab_json();
        lab["reference"] = json!(Reference { boot });
        lab["boot_id"] =
            json!(fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap().trim());
        if lab["ca"].is_string() {
            lab["ca"] = json!(self.dir().join("certs/ca").join(tally_security::CA_FILE));
        }
        fs::write(self.dir().join("lab.json"), lab.to_string()).unwrap();
    }

    #[track_caller]
    fn run(&self, words: &[&str]) {
        let mut command = Command::new(TALLYDB);
        let output = command.args(words).env("TALLYDB_DIR", self.dir()).output().unwrap();
        assert!(output.status.success(), "{words:?}: {output:?}");
    }

    fn check_before_and_after_a_restart(&self) {
        self.check();
        for node in self.lab.manifest().unwrap().nodes {
            self.lab.kill(node.id).unwrap();
        }
        self.lab.up(Options::default()).unwrap();
        self.check();
    }

    fn check(&self) {
        let manifest = self.lab.manifest().unwrap();
        // These come first, so that they meet the backfill if it is still running.
        shared_ids().iter().for_each(|exchange| exchange.check(&manifest));
        for exchange in &self.answers.exchanges {
            match exchange {
                Exchange::Http(exchange) => exchange.check(&manifest),
                Exchange::Keys { method, request, answer } => {
                    check_keys(&manifest, method, request, answer);
                }
            }
        }
        self.run(&["range", "verify"]);
        for dir in self.data_dirs() {
            assert!(!dir.join("damaged-1").exists() && !dir.join("salvaged-1").exists(), "{dir:?}");
        }
    }
}

impl Drop for Fixture {
    fn drop(&mut self) {
        if let Some(manifest) = self.lab.manifest().ok().filter(|_| thread::panicking()) {
            manifest.nodes.iter().for_each(|node| eprintln!("{}", manifest.log_tail(node.id)));
        }
        let _ = self.lab.down();
    }
}

impl HttpExchange {
    fn check(&self, manifest: &Manifest) {
        let (status, answer) = settled(|| {
            let (status, answer) = self.send(manifest);
            if [429, 503, 504].contains(&status) { Err(answer) } else { Ok((status, answer)) }
        });
        let is_same = status == self.status && includes(&answer, &self.answer);
        assert!(is_same, "expected {self:#?}\nfound {status} {answer:#}");
    }

    fn send(&self, manifest: &Manifest) -> (u16, Value) {
        let url = manifest.nodes[0].url(&self.path);
        let mut request = ureq::http::Request::builder().method(&*self.method).uri(url);
        let mut client = tally_lab::http_client(None);
        if let Some(admin) = manifest.credentials().unwrap() {
            client = tally_lab::https_client(&admin.ca);
            let token = self.token.as_deref().unwrap_or(admin.token.reveal());
            request = request.header("authorization", format!("Bearer {token}"));
        }
        let request = request.header("content-type", "application/json").body(&self.body).unwrap();
        let agent = client.http_status_as_error(false).build().new_agent();
        let mut response = agent.run(request).unwrap();
        (response.status().as_u16(), response.body_mut().read_json().unwrap())
    }
}

/// Format 9 took an id only under the payer. Now it must be taken, and found, under each debited account.
fn shared_ids() -> Vec<HttpExchange> {
    let exchange = |method: &str, path: &str, body: String, status, answer| {
        let (method, path) = (method.into(), path.into());
        HttpExchange { method, path, body, token: None, status, answer }
    };
    let find = |path, payer| exchange("GET", path, String::new(), 200, json!({"payer": payer}));
    let conflict = |id, debited: &[u64]| {
        let debits = debited.iter().map(|account| json!({"account": account, "amount": -1}));
        let legs = Vec::from_iter(debits.chain([json!({"account": 300, "amount": debited.len()})]));
        let body = json!({"id": id, "legs": legs}).to_string();
        exchange("POST", "/v1/transfers", body, 409, json!({"code": "id_conflict"}))
    };
    vec![
        conflict("two debits", &[4, 120]),
        conflict("two debits", &[120]),
        conflict("pooled", &[1, 120]),
        conflict("two", &[3, 120]),
        find("/v1/accounts/20/transfers/conversion", "2"),
        find("/v1/accounts/120/holds/two", "40"),
    ]
}

/// Whether `found` is `expected`, but for fields that have been added since.
fn includes(found: &Value, expected: &Value) -> bool {
    match (found, expected) {
        (Value::Object(_), Value::Object(fields)) => {
            fields.iter().all(|(name, expected)| includes(&found[name], expected))
        }
        (Value::Array(found), Value::Array(expected)) => {
            found.len() == expected.len() && found.iter().zip(expected).all(|(a, b)| includes(a, b))
        }
        _ => found == expected,
    }
}

#[tokio::main(flavor = "current_thread")]
async fn call_keys(manifest: &Manifest, method: &str, request: &[u8]) -> tonic::Result<Vec<u8>> {
    let (admin, address) = (manifest.credentials().unwrap(), manifest.nodes[0].grpc);
    let endpoint = match &admin {
        None => Channel::from_shared(format!("http://{address}")).unwrap(),
        Some(admin) => {
            let tls = ClientTlsConfig::new().ca_certificate(Certificate::from_pem(&*admin.ca));
            Channel::from_shared(format!("https://{address}")).unwrap().tls_config(tls).unwrap()
        }
    };
    let authorize = |mut request: tonic::Request<()>| {
        if let Some(admin) = &admin {
            let bearer = admin.token.bearer();
            request.metadata_mut().insert("authorization", bearer.parse().unwrap());
        }
        Ok(request)
    };
    let mut keys = KeysClient::with_interceptor(endpoint.connect().await.unwrap(), authorize);
    Ok(match method {
        "Commit" => keys.commit(decode::<CommitRequest>(request)).await?.get_ref().encode_to_vec(),
        _ => keys.scan(decode::<ScanKeysRequest>(request)).await?.get_ref().encode_to_vec(),
    })
}

fn check_keys(manifest: &Manifest, method: &str, request: &[u8], expected: &[u8]) {
    let found = settled(|| call_keys(manifest, method, request));
    if method == "Commit" {
        let [found, expected] = [&found, expected].map(decode::<CommitResponse>);
        assert_eq!((found.status, found.timestamp), (expected.status, expected.timestamp));
    } else {
        let [found, expected] = [&found, expected].map(decode::<ScanKeysResponse>);
        assert_eq!(found.items, expected.items);
    }
}

fn decode<T: Message + Default>(bytes: &[u8]) -> T {
    T::decode(bytes).unwrap()
}

/// Tries again until there is an answer, as a client must on a busy machine.
fn settled<T, E: std::fmt::Display>(mut attempt: impl FnMut() -> Result<T, E>) -> T {
    let deadline = Instant::now() + Duration::from_secs(120);
    loop {
        match attempt() {
            Ok(answer) => return answer,
            Err(error) => assert!(Instant::now() < deadline, "it was never answered: {error}"),
        }
        thread::sleep(Duration::from_millis(50));
    }
}
