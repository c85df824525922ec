//! A node's settings, from flags, the environment and a TOML file, in that order of precedence.

mod memory;
mod regions;
mod setup;

use std::{fmt, fs, net::SocketAddr, path::PathBuf, str::FromStr, time::Duration};

use anyhow::{Context, bail, ensure};
use clap::{ArgMatches, Args, Command, FromArgMatches, error::ErrorKind, parser::ValueSource};
use serde::{Deserialize, Serialize};
use tally_archive::place;
use tally_directory::Policy;
use tally_security::{Identity, Subject, TokenHash, host_of};
use tally_system::{address, cgroup};
use tally_types::{Member, NodeId};

pub use self::{memory::Budgets, regions::RegionsSetting, setup::release};
use crate::{Faults, LogFormat};

/// A node's settings. In a TOML file they have the flags' names, with `_` for `-`.
#[derive(Args, Clone, Debug, PartialEq, Serialize, Deserialize)]
#[command(about = None, long_about = None)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The cluster's name, as `init` or `recover` printed it. Nodes refuse peers and data that have another.
    #[arg(long, env = "TALLYDB_CLUSTER", default_value = "", hide_default_value = true)]
    pub cluster: String,
    /// This node's id, from 1 to 1023. It stays the same when the disk is replaced.
    #[arg(long, env = "TALLYDB_ID", default_value_t = 0, hide_default_value = true)]
    pub id: u16,
    /// This node's zone, counted from 1.
    #[arg(long, env = "TALLYDB_ZONE", default_value_t = 1)]
    pub zone: u16,
    /// The zones of each region, such as `[[1,2],[3,4],[5]]`, or `one` if all are in one region. With three
    /// regions or more, every commit is on disks in two. The same on every node, and required unless the
    /// cluster has one node.
    #[arg(long, env = "TALLYDB_REGIONS", value_name = "TABLE")]
    pub regions: Option<RegionsSetting>,
    /// Where the node keeps its data.
    #[arg(long, env = "TALLYDB_DATA_DIR", default_value = "tallydb-data")]
    pub data_dir: PathBuf,
    /// Where it keeps its boot token, by which a restart that is no reboot trusts the disk at once.
    /// It must be in memory, and outlast the process [default: systemd's RuntimeDirectory, or else
    /// /dev/shm/tallydb-UID].
    #[arg(long, env = "TALLYDB_RUNTIME_DIR", value_name = "DIR")]
    pub runtime_dir: Option<PathBuf>,

    /// Where to listen for other nodes.
    #[arg(long, env = "TALLYDB_PEER_LISTEN", default_value = "127.0.0.1:7400")]
    pub peer_listen: SocketAddr,
    /// Where to listen for gRPC.
    #[arg(long, env = "TALLYDB_GRPC_LISTEN", default_value = "127.0.0.1:7401")]
    pub grpc_listen: SocketAddr,
    /// Where to listen for HTTP.
    #[arg(long, env = "TALLYDB_HTTP_LISTEN", default_value = "127.0.0.1:7402")]
    pub http_listen: SocketAddr,
    /// Where to listen for read-only SQL, over the Postgres protocol [default: nowhere].
    // Gains SQL for auditors; what that saves them was not measured. Off because it opens another
    // port, and the first connection starts a process, of 150 MiB and later 291 in a debug build.
    // Turn it on where someone is to query the books. See journal/sql.md.
    #[arg(long, env = "TALLYDB_PG_LISTEN")]
    pub pg_listen: Option<SocketAddr>,
    /// The HOST:PORT at which other nodes reach this one, if not the one it listens on.
    #[arg(long, env = "TALLYDB_PEER_ADVERTISE")]
    pub peer_advertise: Option<String>,
    /// The same for gRPC clients.
    #[arg(long, env = "TALLYDB_GRPC_ADVERTISE")]
    pub grpc_advertise: Option<String>,
    /// The same for HTTP clients.
    #[arg(long, env = "TALLYDB_HTTP_ADVERTISE")]
    pub http_advertise: Option<String>,
    /// Some nodes of the cluster, as ID=HOST:PORT of their peer ports.
    #[arg(long, env = "TALLYDB_SEEDS", value_delimiter = ',')]
    pub seeds: Vec<Seed>,
    /// Time servers, as HOST:PORT. Three or more can outvote one that lies.
    #[arg(long, env = "TALLYDB_TIME_SERVERS", value_delimiter = ',')]
    pub time_servers: Vec<String>,

    /// The directory that `tallydb cert node` wrote. With it every port speaks TLS, and clients
    /// need tokens.
    // Gains encryption and access control, a gain that was not measured. Off because it needs
    // certificates that only an operator can issue. It cost 1.8% more CPU on average
    // (journal/security.md), and about 5% at 100,000 transfers a second
    // (journal/earlier-benchmarks.md). Turn it on for every real cluster.
    #[arg(long, env = "TALLYDB_CERTS", value_name = "DIR")]
    pub certs: Option<PathBuf>,
    /// The hash, from `tallydb token root`, of a token that this node takes for an admin's without
    /// asking the cluster. It makes the first tokens, and still works when a majority is lost.
    // Gains a way in that needs no majority; there is nothing to measure. Off because a secret can
    // have no default. Set it with `certs`, to make the first tokens and for outages. See
    // journal/security.md.
    #[arg(long, env = "TALLYDB_ROOT_TOKEN_HASH", value_name = "HASH")]
    pub root_token_hash: Option<TokenHash>,
    /// How long the node goes on trusting its list of tokens when it cannot read it again.
    #[arg(long, env = "TALLYDB_TOKEN_GRACE", default_value = "60s")]
    #[arg(value_parser = humantime::parse_duration)]
    #[serde(with = "humantime_serde")]
    pub token_grace: Duration,
    /// Listen beyond loopback without `certs`. Whoever reaches a port can then do anything.
    // Gains a cluster on several machines with no certificates, and saves what `certs` costs: 1.8%
    // of CPU on average. Off because it leaves the books open to the network. Turn it on only for
    // tests, on a network of their own. No journal entry covers the flag; journal/security.md has
    // the figure.
    #[arg(long, env = "TALLYDB_INSECURE")]
    pub insecure: bool,
    /// Without `certs`: more names that HTTP clients may use for this node, such as a load
    /// balancer's. Addresses, `localhost`, the machine's name and the advertised names always pass.
    #[arg(long, env = "TALLYDB_ALLOWED_HOSTS", value_delimiter = ',', value_name = "NAME")]
    pub allowed_hosts: Vec<String>,
    /// The most connections on each port for clients. More wait to be accepted.
    #[arg(long, env = "TALLYDB_MAX_CONNECTIONS", default_value_t = 16_384)]
    pub max_connections: u32,
    /// How long a client may take over a handshake, a request's head, or its body.
    #[arg(long, env = "TALLYDB_CLIENT_TIMEOUT", default_value = "30s")]
    #[arg(value_parser = humantime::parse_duration)]
    #[serde(with = "humantime_serde")]
    pub client_timeout: Duration,

    /// The memory to aim for, in MiB [default: 4096, or under a cgroup's limit, three quarters of what
    /// SQL leaves of that].
    #[arg(long, env = "TALLYDB_MEMORY_MIB", default_value_t = 4096, hide_default_value = true)]
    pub memory_mib: usize,
    /// The memory that running SQL queries may hold together, in MiB, on top of that [default: 1024, or
    /// an eighth of a cgroup's limit if that is less].
    #[arg(long, env = "TALLYDB_SQL_MEMORY_MIB", default_value_t = 1024, hide_default_value = true)]
    pub sql_memory_mib: usize,
    /// The disk that their sorts and groups may spill to together, in MiB, under the data directory.
    #[arg(long, env = "TALLYDB_SQL_SPILL_MIB", default_value_t = 8192)]
    pub sql_spill_mib: u64,
    /// The disk that the node holds in reserve, in MiB, on each volume of its store. With only that left it takes no
    /// new writes, and goes on serving. With 0, it stops when its disk fills [default: 16 and half the store's size, up
    /// to 512 and an eighth of the volume].
    #[arg(long, env = "TALLYDB_DISK_RESERVE_MIB")]
    pub disk_reserve_mib: Option<u32>,
    /// The processor cores to size thread pools for [default: all].
    #[arg(long, env = "TALLYDB_CORES")]
    pub cores: Option<u16>,
    /// Beyond this clock uncertainty the node refuses to serve. The same on every node.
    #[arg(long, env = "TALLYDB_EPSILON_LIMIT", default_value = "500ms")]
    #[arg(value_parser = humantime::parse_duration)]
    #[serde(with = "humantime_serde")]
    pub epsilon_limit: Duration,
    /// How long users' own keys keep their old versions. The ledger keeps its history for good. The same
    /// on every node.
    #[arg(long, env = "TALLYDB_RETENTION", default_value = "1h")]
    #[arg(value_parser = humantime::parse_duration)]
    #[serde(with = "humantime_serde")]
    pub retention: Duration,
    /// Move old history here, as Parquet: a directory that all nodes share, or s3://BUCKET/PREFIX.
    /// The same on every node, and for good [default: keep it all on the nodes].
    // Gains disk: a node's engine grew by 6.3 bytes a transfer, and not 72. Off because it needs a
    // store that all nodes share, and cannot be undone. With an age of 10 s, it and one consumer of
    // the feed together cost 35 to 36% more CPU (journal/earlier-benchmarks.md). Turn it on
    // before history outgrows the disks. See journal/archive.md.
    #[arg(long, env = "TALLYDB_ARCHIVE", value_name = "URL")]
    pub archive: Option<String>,
    /// The age at which history moves to the `archive`. The same on every node.
    #[arg(long, env = "TALLYDB_ARCHIVE_AFTER", default_value = "1h")]
    #[arg(value_parser = humantime::parse_duration)]
    #[serde(with = "humantime_serde")]
    pub archive_after: Duration,
    /// Where this node may itself write and read backups: under these shared directories, or
    /// s3://BUCKET/PREFIX with its own AWS_ variables [default: nowhere, so that the data passes through
    /// the command].
    // Gains backups and restores that get faster with each node. Off because the node would use its
    // own credentials and files on a caller's word. Turn it on once a backup takes too long. See
    // journal/backup-by-nodes.md.
    #[arg(long, env = "TALLYDB_BACKUP_PLACES", value_delimiter = ',', value_name = "URL")]
    pub backup_places: Vec<String>,
    /// How long a request over HTTP or gRPC may take. Audits, moves and batches of large transfers get longer.
    #[arg(long, env = "TALLYDB_REQUEST_TIMEOUT", default_value = "5s")]
    #[arg(value_parser = humantime::parse_duration)]
    #[serde(with = "humantime_serde")]
    pub request_timeout: Duration,
    /// After SIGTERM, go on serving for this long while `/readyz` fails, so that a load balancer can
    /// turn away before the ports close. A second signal ends the wait.
    // Gains stops that no client behind a load balancer notices. Off because every stop takes that much
    // longer, and clients that have several addresses need no wait. Behind a load balancer, set it to the
    // time that its checks take to fail. See journal/packages-and-pods.md.
    #[arg(long, env = "TALLYDB_DRAIN_WAIT", default_value = "0s")]
    #[arg(value_parser = humantime::parse_duration)]
    #[serde(with = "humantime_serde")]
    pub drain_wait: Duration,
    /// A transfer that takes longer than this is logged, with its request's id and the stages of its commit.
    #[arg(long, env = "TALLYDB_SLOW_COMMIT", default_value = "250ms")]
    #[arg(value_parser = humantime::parse_duration)]
    #[serde(with = "humantime_serde")]
    pub slow_commit: Duration,
    /// Send to peers and clients at most this often. Where packets are dear, a few milliseconds
    /// save processor time and shorten the tail, at the price of a slower median. In a cluster that relays
    /// calls, zero means 3ms, and nodes that share ranges send to each other three times as often.
    // Gains fewer packets. On 20 nodes with relays, 4 ms sent 3,141 a second from a node where 2 ms
    // sent 5,228, and the median rose from 26 ms to 30. The gain over zero was not measured. Off up
    // to 25 nodes because each hop then waits. Turn it on where packets cost much processor time.
    // See journal/packets.md.
    #[arg(long, env = "TALLYDB_SEND_EVERY", default_value = "0s")]
    #[arg(value_parser = humantime::parse_duration)]
    #[serde(with = "humantime_serde")]
    pub send_every: Duration,
    /// Refused, with a pointer to the runbook.
    #[arg(long, env = "TALLYDB_TRUST_DISK", hide = true)]
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub trust_disk: bool,

    /// Only there to be refused, with a pointer to the runbook.
    #[arg(long, env = "TALLYDB_RESTORED", hide = true)]
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub restored: bool,

    /// How to write the log, which goes to standard error. `TALLYDB_LOG` sets its level.
    #[arg(long, env = "TALLYDB_LOG_FORMAT", value_enum, default_value = "text")]
    pub log_format: LogFormat,

    /// When ranges split, merge and move. The same on every node. Only in the file.
    #[arg(skip)]
    pub policy: Policy,

    /// Let anyone who reaches the HTTP port inject faults. Never for a real cluster.
    // Gains faults on demand, for tests; there is nothing to measure. Off because anyone could then
    // stop the node. `tallydb lab` turns it on, and nothing else should. No journal entry covers
    // it.
    #[arg(long, env = "TALLYDB_LAB")]
    pub lab: bool,
    /// The faults that a lab's node starts with. Only in the file.
    #[arg(skip)]
    pub faults: Faults,
    /// The node is that of `tallydb dev`. It serves from a copy of its files, and stops at once.
    // Gains fixtures that tests can copy; there is nothing to measure. Off because a copy that serves
    // is a second history under one name. Only `tallydb dev` should turn it on. See
    // journal/the-way-in.md.
    #[arg(skip)]
    #[serde(skip)]
    pub is_alone: bool,
    /// The file that the settings were read from.
    #[arg(skip)]
    #[serde(skip)]
    pub file: Option<PathBuf>,
}

impl Default for Config {
    /// The flags' defaults, whatever the environment holds.
    fn default() -> Self {
        let command = Self::augment_args(Command::new("")).mut_args(|arg| arg.env(None));
        Self::from_arg_matches(&command.get_matches_from([""])).expect("every flag has a default")
    }
}

impl Config {
    /// Checks the settings against each other.
    pub fn validate(&self) -> anyhow::Result<()> {
        ensure!(!self.restored, crate::advice::RESTORED);
        let required = [
            ("`cluster`", self.cluster.is_empty()),
            ("`id`", self.id == 0),
            ("`seeds`", self.seeds.is_empty()),
            ("`time_servers`", self.time_servers.is_empty()),
        ];
        let missing: Vec<_> = required.iter().filter(|it| it.1).map(|(name, _)| *name).collect();
        ensure!(
            missing.is_empty(),
            "missing settings: {}. Give them as flags or in a --config file, or try `tallydb dev`",
            missing.join(", ")
        );
        ensure!(
            !self.trust_disk,
            "no flag lets a cluster go on without a majority of its disks. Take `trust_disk` away, \
             and see \"A lost majority\" in the runbook"
        );
        let ids = 1..NodeId::LIMIT;
        ensure!(
            (1..=128).contains(&self.cluster.len()),
            "`cluster` needs a name of 1 to 128 bytes"
        );
        ensure!(ids.contains(&self.id), "`id` must be from 1 to {}", ids.end - 1);
        ensure!(self.zone > 0, "`zone` counts from 1");
        if let Some(RegionsSetting(regions)) = &self.regions {
            let zone = self.zone;
            ensure!(
                regions.of(zone).is_some(),
                "`regions` is {regions}, and lacks this node's zone {zone}"
            );
        }
        ensure!(self.cores != Some(0), "`cores` must be at least 1");
        ensure!(self.send_every <= Duration::from_millis(10), "`send_every` must be at most 10ms");
        ensure!(self.retention >= Duration::from_secs(1), "`retention` must be at least 1s");
        let is_old_enough = self.archive_after >= Duration::from_secs(1);
        ensure!(is_old_enough, "`archive_after` must be at least 1s");
        self.check_places()?;
        let least = memory::MIN_MEMORY_MIB;
        ensure!(self.memory_mib >= least, "`memory_mib` must be at least {least}");
        ensure!(self.lab || self.faults == Faults::default(), "`faults` needs `lab`");
        for server in &self.time_servers {
            address::check(server).context("`time_servers`")?;
        }
        for (index, seed) in self.seeds.iter().enumerate() {
            address::check(&seed.address).context("`seeds`")?;
            ensure!(ids.contains(&seed.id.0), "seed {seed} has an id out of range");
            let repeated = self.seeds[..index].iter().any(|other| other.id == seed.id);
            ensure!(!repeated, "`seeds` names node {} twice", seed.id);
        }
        for (port, listen, advertise) in [
            ("peer", self.peer_listen, &self.peer_advertise),
            ("grpc", self.grpc_listen, &self.grpc_advertise),
            ("http", self.http_listen, &self.http_advertise),
        ] {
            if advertise.is_none() && (listen.ip().is_unspecified() || listen.port() == 0) {
                bail!("nobody can connect to {listen}, so `{port}_advertise` is needed");
            }
            advertise
                .as_deref()
                .map(address::check)
                .transpose()
                .context(format!("`{port}_advertise`"))?;
            self.may_listen(port, listen)?;
        }
        self.pg_listen.map_or(Ok(()), |listen| self.may_listen("pg", listen))?;
        if let Some(host) = self.allowed_hosts.iter().find(|host| host.contains([':', '/', '*'])) {
            bail!("`allowed_hosts` takes plain names, with no scheme, port or wildcard: {host:?}");
        }
        ensure!(self.certs.is_none() || !self.insecure, "`certs` does not go with `insecure`");
        ensure!(self.certs.is_some() || self.root_token_hash.is_none(), "tokens need `certs`");
        ensure!(self.token_grace >= Duration::from_secs(3), "`token_grace` must be at least 3s");
        ensure!(self.max_connections > 0, "`max_connections` must be at least 1");
        ensure!(!self.client_timeout.is_zero(), "`client_timeout` must not be zero");
        Ok(())
    }

    fn check_places(&self) -> anyhow::Result<()> {
        let folders =
            [("data_dir", Some(&self.data_dir)), ("runtime_dir", self.runtime_dir.as_ref())];
        for (name, folder) in folders {
            let checked = folder.map(|folder| place::path(&folder.to_string_lossy()));
            checked.transpose().with_context(|| format!("`{name}` cannot be used"))?;
        }
        let open = |url: &str| tally_archive::Bucket::open(&place::url(url)?);
        self.archive.as_deref().map(open).transpose().context("`archive` cannot be used")?;
        // With no bucket, it allows all of them.
        for url in self.backup_places.iter().filter(|url| *url != "s3://") {
            place::url(url).context("`backup_places` cannot be used")?;
            let is_absolute = ["/", "file:///", "s3://"].iter().any(|it| url.starts_with(it));
            ensure!(is_absolute, "`backup_places` takes absolute paths and s3:// URLs: {url:?}");
        }
        Ok(())
    }

    /// The same for a node that is to found a cluster or to run, and not only to have its disk recovered.
    pub(crate) fn validate_to_serve(&self) -> anyhow::Result<()> {
        self.validate()?;
        ensure!(self.regions.is_some() || !self.has_other_seeds(), crate::advice::NO_REGIONS);
        Ok(())
    }

    fn may_listen(&self, port: &str, listen: SocketAddr) -> anyhow::Result<()> {
        ensure!(
            listen.ip().is_loopback() || self.certs.is_some() || self.insecure,
            "`{port}_listen` is beyond loopback, so it needs `certs`, or else `--insecure`"
        );
        Ok(())
    }

    /// This node's certificate, if it is secure. It is renewed from now on.
    pub(crate) fn identity(&self) -> anyhow::Result<Option<Identity>> {
        let me = Subject::Node(NodeId(self.id));
        let Member { grpc, http, .. } = self.member();
        let hosts = [grpc, http].map(|address| host_of(&address).to_owned());
        self.certs.as_deref().map(|dir| Identity::watch(dir, me, hosts.into())).transpose()
    }

    /// This node, as it describes itself to the others.
    pub fn member(&self) -> Member {
        let address = |advertise: &Option<String>, listen: SocketAddr| {
            advertise.clone().unwrap_or_else(|| listen.to_string())
        };
        let all_cores = || std::thread::available_parallelism().map_or(1, |n| n.get() as u16);
        Member {
            id: NodeId(self.id),
            zone: self.zone,
            cores: self.cores.unwrap_or_else(all_cores),
            peer: address(&self.peer_advertise, self.peer_listen),
            grpc: address(&self.grpc_advertise, self.grpc_listen),
            http: address(&self.http_advertise, self.http_listen),
        }
    }

    /// What the state machine needs to know.
    pub(crate) fn node(&self) -> tally_node::Config {
        const BYTES_PER_CACHED_ROW: usize = 256;
        const BYTES_PER_RESERVATION: usize = 200;
        let mut node = tally_node::Config::new(self.member(), self.seed_ids(), rand::random());
        node.cluster = self.cluster.clone();
        node.setup = self.setup().into();
        node.epsilon_limit = self.epsilon_limit;
        node.retention = self.retention;
        node.archive_after = self.archive.is_some().then_some(self.archive_after);
        node.send_every = self.send_every;
        node.policy = self.policy.clone();
        // Replicas are given the same writes, and a limit of their own keeps them from all flushing
        // together.
        node.limits.flush_bytes = node.limits.flush_bytes / 100 * rand::random_range(75..=125);
        node.limits.cached_rows =
            self.tapered(4 << 20, self.cache_bytes() / 5 * 2) / BYTES_PER_CACHED_ROW;
        node.limits.commit_wait_bytes = self.tapered(3 << 20, self.stage_bytes());
        node.limits.queued_writes = self.weight_under_way();
        // A read takes about 128 bytes in the admission queue, and 350 at the engine.
        let memory = self.memory_mib << 20;
        node.limits.queued_reads =
            self.tapered(8 << 10, node.limits.queued_reads.min(memory / (8 << 10)));
        node.limits.engine_reads =
            self.tapered(4 << 10, node.limits.engine_reads.min(memory / (16 << 10)));
        node.limits.payload_bytes = node.limits.payload_bytes.min(self.write_bytes() / 32);
        node.limits.indexed_reservations = self.index_bytes() / BYTES_PER_RESERVATION;
        node.limits.backlog_bytes = node.limits.backlog_bytes.min(self.write_bytes() as u64 / 4);
        node.limits.piled_up_bytes = self.piled_up_bytes();
        node.limits.open_commits = self.weight_under_way() / 2;
        node
    }

    /// Whether `seeds` names any node but this one.
    pub(crate) fn has_other_seeds(&self) -> bool {
        self.seeds.iter().any(|seed| seed.id.0 != self.id)
    }

    pub(crate) fn seed_ids(&self) -> Vec<NodeId> {
        self.seeds.iter().map(|seed| seed.id).collect()
    }

    /// Its clock's settings. In a lab, ε grows by 2 ms for each second that the time servers are
    /// silent, so that a stall shows in seconds and not in hours.
    pub(crate) fn clock(&self) -> tally_clock::Config {
        let usual = tally_clock::Config::default();
        let silence_ppm = if self.lab { 2000 - usual.max_drift_ppm } else { 0 };
        tally_clock::Config { servers: self.time_servers.clone(), silence_ppm, ..usual }
    }

    /// The contents of a file that gives these settings.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("settings are plain data")
    }
}

/// The flags of [`Config`] and `--config FILE`, merged. Flatten it into a command.
#[derive(Clone, Debug)]
pub struct ConfigArgs(pub Config);

const FILE: &str = "config";

impl ConfigArgs {
    /// The settings that `--config` with this file would give, and no other flag.
    pub fn of_file(file: &std::path::Path) -> Result<Self, clap::Error> {
        let words = ["tallydb".as_ref(), "--config".as_ref(), file.as_os_str()];
        Self::from_arg_matches(
            &Self::augment_args(Command::new("tallydb")).try_get_matches_from(words)?,
        )
    }

    fn merge(flags: &Config, file: &str, matches: &ArgMatches) -> anyhow::Result<Config> {
        let mut merged = toml::Table::try_from(toml::from_str::<Config>(file)?)?;
        for (name, value) in toml::Table::try_from(flags)? {
            let is_flag = matches.ids().any(|id| id == name.as_str());
            if is_flag && matches.value_source(&name) != Some(ValueSource::DefaultValue) {
                merged.insert(name, value);
            }
        }
        Ok(merged.try_into()?)
    }

    /// The settings that are given, with defaults that suit a limit on memory, in bytes.
    fn read(matches: &ArgMatches, memory_limit: Option<u64>) -> anyhow::Result<Config> {
        let (mut config, mut in_file) = (Config::from_arg_matches(matches)?, toml::Table::new());
        if let Some(path) = matches.get_one::<PathBuf>(FILE) {
            let unusable = || format!("cannot use {}", path.display());
            let file = fs::read_to_string(path).with_context(unusable)?;
            config = Self::merge(&config, &file, matches).with_context(unusable)?;
            (config.file, in_file) = (Some(path.clone()), file.parse()?);
        }
        if let Some(bytes) = memory_limit {
            config.fit_within((bytes >> 20) as usize, |name| {
                in_file.contains_key(name)
                    || matches.value_source(name) != Some(ValueSource::DefaultValue)
            });
        }
        Ok(config)
    }
}

impl FromArgMatches for ConfigArgs {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        Self::read(matches, cgroup::memory_limit())
            .map(Self)
            .map_err(|error| clap::Error::raw(ErrorKind::InvalidValue, format!("{error:#}")))
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|merged| *self = merged)
    }
}

impl Args for ConfigArgs {
    fn augment_args(command: Command) -> Command {
        let file = clap::Arg::new(FILE)
            .long(FILE)
            .env("TALLYDB_CONFIG")
            .value_name("FILE")
            .value_parser(clap::value_parser!(PathBuf))
            .help("A TOML file of these settings. Flags and the environment override it");
        Config::augment_args(command.arg(file))
    }

    fn augment_args_for_update(command: Command) -> Command {
        Self::augment_args(command)
    }
}

/// A node to make first contact with, written `ID=HOST:PORT`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Seed {
    /// The node.
    pub id: NodeId,
    /// Its peer port.
    pub address: String,
}

impl FromStr for Seed {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse = || {
            let (id, address) = text.split_once('=')?;
            address.rsplit_once(':')?.1.parse::<u16>().ok()?;
            Some(Self { id: NodeId(id.parse().ok()?), address: address.to_owned() })
        };
        parse().ok_or_else(|| format!("`{text}` is not ID=HOST:PORT"))
    }
}

impl TryFrom<String> for Seed {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl fmt::Display for Seed {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}={}", self.id, self.address)
    }
}

impl From<Seed> for String {
    fn from(seed: Seed) -> Self {
        seed.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn merged(file: &str, flags: &[&str]) -> anyhow::Result<Config> {
        let command = ConfigArgs::augment_args(Command::new("start")).no_binary_name(true);
        let matches = command.try_get_matches_from(flags)?;
        ConfigArgs::merge(&Config::from_arg_matches(&matches)?, file, &matches)
    }

    #[test]
    fn flags_override_the_file_and_the_file_overrides_defaults() {
        let file = "id = 3\nzone = 2\nseeds = ['1=one:7400']\nepsilon_limit = '1s'\nlab = true";
        let config = merged(file, &["--zone", "1", "--cores", "2"]).unwrap();
        assert_eq!((config.id, config.zone, config.cores), (3, 1, Some(2)));
        assert_eq!(config.seeds, [Seed { id: NodeId(1), address: "one:7400".into() }]);
        assert_eq!((config.epsilon_limit, config.lab), (Duration::from_secs(1), true));
        assert_eq!(merged(&config.to_toml(), &[]).unwrap(), config);
    }

    #[test]
    fn memory_that_is_not_set_follows_the_cgroups_limit() {
        let sizes = |limit_mib: Option<u64>, file: &str, flags: &[&str]| {
            let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
            fs::write(&path, file).unwrap();
            let line = [&["start", "--config", path.to_str().unwrap()], flags].concat();
            let matches = ConfigArgs::augment_args(Command::new("")).get_matches_from(line);
            let config = ConfigArgs::read(&matches, limit_mib.map(|it| it << 20)).unwrap();
            (config.memory_mib, config.sql_memory_mib)
        };
        let sql = "pg_listen = '127.0.0.1:5432'";
        assert_eq!(sizes(None, sql, &[]), (4096, 1024));
        assert_eq!(sizes(Some(1024), "", &[]), (768, 128));
        assert_eq!(sizes(Some(1024), sql, &[]), (432, 128));
        assert_eq!(sizes(Some(65_536), sql, &[]), (48_144, 1024));
        assert_eq!(sizes(Some(4096), sql, &["--sql-memory-mib", "1024"]), (2064, 1024));
        assert_eq!(sizes(Some(1024), "memory_mib = 4096", &[]).0, 4096);
        assert_eq!(sizes(Some(1024), "", &["--memory-mib", "4096"]).0, 4096);
        assert_eq!(sizes(Some(256), sql, &[]), (64, 32));
    }

    #[test]
    fn the_work_under_way_follows_the_memory() {
        let weights = [64, 256, 512, 2048, 4096].map(|memory_mib| {
            let config = Config { memory_mib, ..Config::default() };
            let limits = config.node().limits;
            assert_eq!(
                [limits.queued_writes, 2 * limits.open_commits],
                [config.weight_under_way(); 2]
            );
            config.weight_under_way() >> 10
        });
        assert_eq!(weights, [8, 16, 32, 128, 128]);
    }

    #[test]
    fn the_reads_that_wait_follow_the_memory() {
        let counts = [64, 256, 1024, 4096].map(|memory_mib| {
            let config = Config { memory_mib, ..Config::default() };
            let limits = config.node().limits;
            [config.inbox_weight(), limits.queued_reads, limits.engine_reads].map(|it| it >> 10)
        });
        assert_eq!(counts, [[2, 8, 4], [8, 32, 16], [32, 128, 64], [64, 128, 64]]);
    }

    #[test]
    fn the_places_in_a_file_are_checked() {
        let is_sound = |file| merged(file, &[]).unwrap().check_places().is_ok();
        assert!(is_sound("data_dir = './~/data'\nbackup_places = ['/', 's3://']"));
        assert!(!is_sound("data_dir = '~/data'") && !is_sound("archive = 's3:/books'"));
    }

    #[test]
    fn regions_are_written_alike_in_the_file_and_as_a_flag() {
        for (in_file, flag) in [("'one'", "one"), ("[[1, 2], [3, 4], [5]]", "[[5],[4,3],[1,2]]")] {
            let config = merged(&format!("regions = {in_file}"), &[]).unwrap();
            assert!(config.regions.is_some());
            assert_eq!(merged("regions = [[9]]", &["--regions", flag]).unwrap(), config);
            assert_eq!(merged(&config.to_toml(), &[]).unwrap(), config);
        }
        for (table, reason) in [("[1,2]", "such as"), ("'two'", "such as"), ("[[1],[1]]", "twice")]
        {
            let in_file = merged(&format!("regions = {table}"), &[]).unwrap_err().to_string();
            let as_flag = merged("", &["--regions", table]).unwrap_err().to_string();
            assert!(in_file.contains(reason) && as_flag.contains(reason), "{in_file} {as_flag}");
        }
    }

    #[test]
    fn a_node_with_peers_needs_regions_that_have_its_zone() {
        let file = "cluster = 'a'\nid = 1\nzone = 3\nseeds = ['2=b:1']\ntime_servers = ['t:1']";
        let refusal =
            |flags| merged(file, flags).unwrap().validate_to_serve().err().map(|it| it.to_string());
        assert!(refusal(&[]).unwrap().contains("regions = \"one\""));
        assert!(refusal(&["--regions", "[[1],[2]]"]).unwrap().contains("lacks this node's zone 3"));
        assert_eq!(refusal(&["--regions", "[[1],[2],[3]]"]), None);
        assert_eq!(refusal(&["--seeds", "1=a:1"]), None);
    }

    #[test]
    fn a_misspelt_setting_is_an_error() {
        assert!(merged("zome = 2", &[]).unwrap_err().to_string().contains("zome"));
    }

    #[test]
    fn faults_are_refused_outside_a_lab() {
        let file = "cluster = 'a'\nid = 1\nseeds = ['1=a:1']\ntime_servers = ['t:1']\n\
                    faults.disk.full = true";
        assert!(merged(file, &[]).unwrap().validate().is_err());
        merged(file, &["--lab"]).unwrap().validate().unwrap();
    }
}
