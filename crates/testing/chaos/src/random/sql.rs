//! Auditors who ask SQL of random nodes, beside the benchmark's load.
//!
//! In one block, the books must balance, and a few accounts must hold the sum of their entries.
//! The queries come one after another while transfers commit, so that is true only of a snapshot.

use std::{
    cell::RefCell,
    fmt,
    time::{Duration, Instant},
};

use futures::future::join_all;
use rand::seq::IndexedRandom;
use rustls::{
    ClientConfig, RootCertStore,
    pki_types::{CertificateDer, pem::PemObject},
};
use serde::Serialize;
use tally_lab::{Manifest, Node};
use tally_security::Role;
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};
use tokio_postgres::{Client, NoTls, SimpleQueryMessage, config::SslMode};
use tokio_postgres_rustls::MakeRustlsConnect;

const AUDITORS: usize = 3;
/// How many accounts a block compares with their entries.
const ACCOUNTS: usize = 16;
const PAUSE: Duration = Duration::from_millis(300);
/// A block is given up after this long, since its node may be paused.
const TIMEOUT: Duration = Duration::from_secs(20);
const TOTALS: &str = "SELECT currency, sum(balance) FROM accounts GROUP BY currency";

/// What the auditors found.
#[derive(Default, Serialize)]
pub struct Report {
    /// Queries whose answers were checked.
    checked: u64,
    /// Blocks that ended in an error, which under faults is no wrong answer.
    failed: u64,
    last_error: Option<String>,
    pub wrong: Vec<String>,
}

/// Audits from `origin` until `end`.
pub async fn run(manifest: &Manifest, accounts: u64, (origin, end): (Instant, Instant)) -> Report {
    let report = RefCell::new(Report::default());
    tokio::time::sleep_until(origin.into()).await;
    let auditors = (0..AUDITORS).map(|_| async {
        while Instant::now() < end {
            let block = timeout(TIMEOUT, audit(manifest, accounts, &report)).await;
            if let Err(error) = block.unwrap_or_else(|late| Err(late.into())) {
                let mut report = report.borrow_mut();
                report.failed += 1;
                report.last_error = Some(format!("{error:#}"));
            }
            sleep(PAUSE).await;
        }
    });
    join_all(auditors).await;
    report.into_inner()
}

async fn audit(manifest: &Manifest, accounts: u64, report: &RefCell<Report>) -> anyhow::Result<()> {
    let node = manifest.nodes.choose(&mut rand::rng()).expect("a lab has nodes");
    let session = Session::open(manifest, node).await?;
    let judge = |queries, fault: Option<String>| {
        let mut report = report.borrow_mut();
        report.checked += queries;
        report.wrong.extend(fault.map(|fault| format!("SQL on node {}: {fault}", node.id)));
    };
    session.query("BEGIN").await?;
    let totals = session.query(TOTALS).await?;
    let is_balanced = !totals.is_empty() && totals.iter().all(|row| row[1] == "0");
    judge(1, (!is_balanced).then(|| format!("the books do not balance: {totals:?}")));

    let few = [(); ACCOUNTS].map(|()| rand::random_range(1..=accounts).to_string()).join(", ");
    let balances = format!("SELECT id, balance FROM accounts WHERE id IN ({few})");
    let sums =
        format!("SELECT account, sum(amount) FROM entries WHERE account IN ({few}) GROUP BY 1");
    let balances = nonzero(session.query(&balances).await?);
    let sums = nonzero(session.query(&sums).await?);
    let fault = || format!("the balances are {balances:?}, but the entries sum to {sums:?}");
    judge(2, (balances != sums).then(fault));
    session.query("COMMIT").await.map(drop)
}

/// Its values as text. A null is empty.
type Row = Vec<String>;

struct Session {
    client: Client,
    /// Dropping it closes the connection, even to a node that is paused.
    _connection: JoinSet<Result<(), tokio_postgres::Error>>,
}

impl Session {
    async fn open(manifest: &Manifest, node: &Node) -> anyhow::Result<Self> {
        let (mut config, mut task) = (tokio_postgres::Config::new(), JoinSet::new());
        config
            .host(node.pg.ip().to_string())
            .port(node.pg.port())
            .user("auditor")
            .dbname("tallydb");
        if manifest.security.is_none() {
            let (client, connection) = config.ssl_mode(SslMode::Disable).connect(NoTls).await?;
            task.spawn(connection);
            return Ok(Self { client, _connection: task });
        }
        let login = manifest.credentials_of(Role::Auditor)?;
        config.ssl_mode(SslMode::Require).password(login.token.reveal());
        let (client, connection) = config.connect(trusting(&login.ca.pem())?).await?;
        task.spawn(connection);
        Ok(Self { client, _connection: task })
    }

    async fn query(&self, sql: &str) -> anyhow::Result<Vec<Row>> {
        let rows = self.client.simple_query(sql).await?.into_iter().filter_map(|message| {
            let SimpleQueryMessage::Row(row) = message else { return None };
            Some((0..row.len()).map(|column| row.get(column).unwrap_or_default().into()).collect())
        });
        Ok(rows.collect())
    }
}

fn trusting(ca: &str) -> anyhow::Result<MakeRustlsConnect> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(ca.as_bytes())?)?;
    let config = ClientConfig::builder_with_provider(tally_security::provider().into());
    let config = config.with_safe_default_protocol_versions()?.with_root_certificates(roots);
    Ok(MakeRustlsConnect::new(config.with_no_client_auth()))
}

/// An account with no entries has a balance, but no sum.
fn nonzero(mut rows: Vec<Row>) -> Vec<Row> {
    rows.retain(|row| row[1] != "0");
    rows.sort();
    rows
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { checked, failed, last_error, wrong } = self;
        write!(f, "{checked} queries checked, {} wrong; {failed} blocks failed", wrong.len())?;
        last_error.iter().try_for_each(|error| write!(f, ", the last with \"{error}\""))
    }
}
