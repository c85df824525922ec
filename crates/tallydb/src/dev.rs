//! `tallydb dev`: a cluster of one node, with its time server, in this one process.
//!
//! It is the real server with small settings, so an application's tests meet the same rules as they
//! will in production. Only replication is missing.

use std::{
    fs, io,
    io::Write,
    net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket},
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    thread,
    time::Duration,
};

use anyhow::{Context, ensure};
use serde_json::json;
use tally_client::Calendar;
use tally_clock::{Reference, Source, TimeServer};
use tally_server::{ClusterDescription, Config, Seed};
use tally_types::NodeId;

/// The node's data dir, within `--dir`.
const DATA: &str = "dev-node";
/// The file in the data dir that has the cluster's name.
const NAME: &str = "cluster";
/// The one that has the time zone that it was founded with.
const ZONE: &str = "day-zone";
const USUAL_PG: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::LOCALHOST), 7432);

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Keep the data here, and resume from it. Other commands take the same --dir [default: keep
    /// nothing]
    // Gains books that outlast the process. Off so that each test starts clean; a fresh start took
    // 0.6 s, and a resumed one 1.5 s. Turn it on to keep your data. See journal/the-way-in.md.
    #[arg(long, value_parser = tally_server::place::path)]
    dir: Option<PathBuf>,
    /// The time zone in which the ledger counts its days, for good, such as America/New_York [default: UTC]
    #[arg(long, value_name = "ZONE", value_parser = tally_server::calendar_of)]
    day_zone: Option<Calendar>,
    /// Where to serve HTTP; port 0 picks a free one. With this flag, the other ports are free ones
    /// unless they are given too [default: 127.0.0.1:7402]
    #[arg(long, value_name = "ADDRESS")]
    http: Option<SocketAddr>,
    /// Where to serve gRPC [default: 127.0.0.1:7401]
    #[arg(long, value_name = "ADDRESS")]
    grpc: Option<SocketAddr>,
    /// Where to serve SQL [default: 127.0.0.1:7432]
    #[arg(long, value_name = "ADDRESS")]
    pg: Option<SocketAddr>,
    /// Allow addresses beyond loopback. Whoever reaches a port can then do anything
    // Gains access from a container or another machine; there is nothing to measure. Off because
    // `dev` has no tokens. Turn it on only on a network that you trust. No journal entry covers it.
    #[arg(long)]
    insecure: bool,
    /// More names that HTTP clients may use, such as a container's. Addresses, `localhost` and the
    /// machine's name always pass
    #[arg(long, env = "TALLYDB_ALLOWED_HOSTS", value_delimiter = ',', value_name = "NAME")]
    allowed_hosts: Vec<String>,
}

/// Returns only if the node cannot start.
pub fn run(args: Args) -> anyhow::Result<()> {
    let dir = args.dir.clone().map_or_else(temporary_dir, Ok)?;
    let data_dir = dir.join(DATA);
    let is_new = !data_dir.try_exists()?;
    let is_lab = is_new && dir.join(ClusterDescription::FILE).try_exists()?;
    ensure!(!is_lab, "{} holds a lab", dir.display());
    fs::create_dir_all(&dir).with_context(|| format!("cannot create {}", dir.display()))?;

    let mut config = args.config(data_dir, start_time_server()?)?;
    if is_new {
        found(&dir, &args.day_zone.clone().unwrap_or_default(), &config)?;
    }
    if let Some(wanted) = &args.day_zone {
        let zone = zone_in(&config.data_dir)?;
        ensure!(
            zone == wanted.zone(),
            "these books were founded with days in {zone}, and that cannot change"
        );
    }
    config.cluster = name_in(&config.data_dir)?;
    let announced = config.clone();
    thread::spawn(move || {
        if let Err(error) = announce(&dir, &announced) {
            eprintln!("tallydb: {error:#}");
        }
    });
    tally_server::run(config)
}

/// Founds the cluster in another directory, so that a data dir which exists is a whole one.
fn found(dir: &Path, calendar: &Calendar, config: &Config) -> anyhow::Result<()> {
    let lock = fs::File::open(dir)?;
    lock.lock()?;
    if config.data_dir.try_exists()? {
        return Ok(());
    }
    let draft = config.data_dir.with_extension("new");
    if draft.try_exists()? {
        fs::remove_dir_all(&draft)?;
    }
    let name =
        tally_server::init("dev", calendar, Config { data_dir: draft.clone(), ..config.clone() })?;
    for (file, text) in [(NAME, &name[..]), (ZONE, calendar.zone())] {
        fs::write(draft.join(file), text)?;
        fs::File::open(draft.join(file))?.sync_all()?;
    }
    Ok(fs::rename(draft, &config.data_dir)?)
}

fn name_in(data_dir: &Path) -> io::Result<String> {
    // Release 0.1.0 gave every such cluster one name.
    read_or(&data_dir.join(NAME), "dev")
}

fn zone_in(data_dir: &Path) -> io::Result<String> {
    read_or(&data_dir.join(ZONE), "UTC")
}

fn read_or(path: &Path, default: &str) -> io::Result<String> {
    match fs::read_to_string(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(default.into()),
        result => result,
    }
}

impl Args {
    fn config(&self, data_dir: PathBuf, time_server: SocketAddr) -> anyhow::Result<Config> {
        let (usual, any) = (Config::default(), SocketAddr::from((Ipv4Addr::LOCALHOST, 0)));
        let choose = |given: Option<SocketAddr>, usual| {
            let address = given.unwrap_or(if self.http.is_some() { any } else { usual });
            TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))
        };
        // Each port is held until all are chosen, so that none is chosen twice.
        let listeners = [
            choose(self.http, usual.http_listen)?,
            choose(self.grpc, usual.grpc_listen)?,
            choose(self.pg, USUAL_PG)?,
            choose(None, any)?,
        ];
        let [http, grpc, pg, peer] = listeners.each_ref().map(TcpListener::local_addr);
        let (http, grpc, pg, peer) = (http?, grpc?, pg?, peer?);
        Ok(Config {
            id: 1,
            regions: Some(Default::default()),
            data_dir,
            http_listen: http,
            http_advertise: Some(reachable(http).to_string()),
            grpc_listen: grpc,
            grpc_advertise: Some(reachable(grpc).to_string()),
            pg_listen: Some(pg),
            peer_listen: peer,
            seeds: vec![Seed { id: NodeId(1), address: peer.to_string() }],
            time_servers: vec![time_server.to_string()],
            insecure: self.insecure,
            allowed_hosts: self.allowed_hosts.clone(),
            memory_mib: 512,
            sql_memory_mib: 256,
            sql_spill_mib: 1024,
            cores: Some(2),
            is_alone: true,
            // A node that starts must first wait out twice this. The clock is far better than that.
            epsilon_limit: Duration::from_millis(100),
            ..usual
        })
    }
}

/// Where this machine reaches a port that listens on `address`.
fn reachable(address: SocketAddr) -> SocketAddr {
    match address.ip().is_unspecified() {
        true => (Ipv4Addr::LOCALHOST, address.port()).into(),
        false => address,
    }
}

fn start_time_server() -> io::Result<SocketAddr> {
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
    let (address, source) = (socket.local_addr()?, Source::Reference(Reference::from_wall_clock()));
    let server = TimeServer::new(socket, source, Duration::ZERO);
    thread::Builder::new().name("time".into()).spawn(move || server.serve())?;
    Ok(address)
}

/// A directory that goes when this process does. A node never cleans up, and tests tend to kill it,
/// so a shell removes the directory once a pipe from this process has closed.
fn temporary_dir() -> anyhow::Result<PathBuf> {
    let dir = tempfile::Builder::new().prefix("tallydb-dev-").tempdir()?;
    let mut remover = Command::new("sh");
    remover.args(["-c", r#"read -r _; rm -rf "$0""#]).arg(dir.path()).process_group(0);
    remover.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
    std::mem::forget(remover.spawn().context("cannot start a shell")?);
    Ok(dir.keep())
}

/// Once the node serves, says where: in `dir` for other commands, and then as one line of output.
fn announce(dir: &Path, config: &Config) -> anyhow::Result<()> {
    let pg = config.pg_listen.expect("it was chosen");
    let [http, grpc, pg] = [config.http_listen, config.grpc_listen, pg].map(reachable);
    let agent =
        ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build().new_agent();
    let status = |path| agent.get(format!("http://{http}{path}")).call().map(|it| it.status());
    // A node can be ready a moment before its ranges have leases, which reading the routes needs.
    while !["/readyz", "/v1/ranges"]
        .into_iter()
        .all(|path| status(path).is_ok_and(|it| it.is_success()))
    {
        thread::sleep(Duration::from_millis(10));
    }
    let node = json!({
        "id": 1, "zone": 1, "pid": std::process::id(), "data_dir": config.data_dir,
        "http": http, "grpc": grpc, "pg": pg,
    });
    let description = json!({"dir": dir, "nodes": [node], "locked_while_running": true});
    let mut file = fs::File::create(dir.join(ClusterDescription::FILE))?;
    file.lock()?;
    file.write_all(format!("{description:#}\n").as_bytes())?;
    // The lock lasts as long as the process.
    std::mem::forget(file);
    println!("ready http={http} grpc={grpc} pg={pg}");
    Ok(())
}
