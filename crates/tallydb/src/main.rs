//! The one binary: the server, the time server, the lab, and a command line for everything else.
//!
//! Each module parses one family of commands, calls the crate that does the work, and prints. Those
//! that talk to a cluster are a `remote::Verb` on the Rust client. With `--json`, a transfer, a
//! hold, a statement or an audit has the fields that it has over HTTP.
//!
//! Left out: users' own keys, which only programs can reach.

mod accounts;
mod actions;
mod admin;
mod audit;
mod backup;
mod cert;
mod cursors;
mod demo;
mod dev;
mod digest;
mod exit;
mod export;
mod feed;
mod holds;
mod import;
mod init;
mod lab;
mod memory;
mod migration;
mod outage;
mod output;
mod presume_lost;
mod recover;
mod remote;
mod restore;
mod send_again;
mod show;
mod start_args;
mod statement;
mod time_server;
mod tokens;
mod torn;
mod transfers;
mod upgrade;

use std::process::ExitCode;

use clap::{CommandFactory, Parser};
use remote::Remote;
use rustix::fs::Mode;
use tally_server::{ConfigArgs, LogFormat};
use tally_system::stderr;

#[global_allocator]
static ALLOCATOR: memory::Allocator = memory::Allocator;

/// A sharded, replicated transactional database for payments
///
/// To see it work, run `tallydb demo`. For a cluster to play with, run `tallydb lab up --dir D`,
/// and give the other commands the same --dir.
#[derive(Debug, Parser)]
#[command(name = "tallydb", version, long_version = release(), after_long_help = exit::HELP)]
enum Command {
    /// Start a cluster, move money, fail a node, audit, and clean up
    Demo,
    /// Run one node and its clock in the foreground, for an application's own tests
    ///
    /// Once it serves, it prints `ready http=ADDRESS grpc=ADDRESS pg=ADDRESS`.
    Dev(dev::Args),
    /// Run a node until SIGTERM, on which it first hands its leases away
    Start(ConfigArgs),
    /// Found a new cluster: once, on one of its --seeds, before any of them starts
    ///
    /// It prints the line `cluster = "NAME-..."`, which every node's file then needs. The other nodes
    /// start empty, and the cluster serves once every seed is up. It has one seed, and then never
    /// grows, or else three or more. Run again on the same disk, it only prints the same line.
    Init(init::Args),
    /// Serve time, with an error bound, to nodes
    TimeServer(time_server::Args),
    /// Make the certificates of a secure cluster
    #[command(subcommand)]
    Cert(cert::Command),
    /// Make, list, rotate and revoke the tokens of a secure cluster's clients
    #[command(visible_alias = "tokens")]
    Token(Remote<tokens::Tokens>),
    /// Serve a node's SQL port. Nodes run this themselves
    #[cfg(feature = "sql")]
    #[command(hide = true)]
    SqlServer(tally_sql::Args),
    /// Run a cluster on this machine, and inject faults
    Lab(lab::Args),
    /// Open, list, freeze and close accounts
    #[command(visible_alias = "accounts")]
    Account(Remote<accounts::Accounts>),
    /// Move money, and look transfers up
    #[command(visible_alias = "transfers")]
    Transfer(Remote<transfers::Transfers>),
    /// Set money aside, and then capture or void it
    #[command(visible_alias = "holds")]
    Hold(Remote<holds::Holds>),
    /// Read balances, all at one moment
    #[command(visible_alias = "balances")]
    Balance(Remote<accounts::Balances>),
    /// List an account's entries, newest first
    Statement(Remote<statement::Statement>),
    /// Sum every balance at one moment, or give a trial balance by class of accounts
    Audit(Remote<audit::Audit>),
    /// Print everything that commits, in order of timestamp, as JSON lines, or deliver it to Kafka
    /// or a webhook
    ///
    /// It goes on until it is stopped, and waits out failures. To resume printing later, use
    /// --print-cursors, and give --cursor the last one that you stored. With --to it resumes by
    /// itself; see docs/developers/events.md.
    Feed(Remote<feed::Feed>),
    /// List and remove the names under which `feed --to` keeps its cursors
    #[command(visible_alias = "cursors")]
    Cursor(Remote<cursors::Cursors>),
    /// Print the whole books as JSON lines, for `import`
    ///
    /// They have the outcome of every request, and end with a seal. Stop the clients first.
    Export(Remote<export::Export>),
    /// Fill an empty cluster from an export, or replay JSON lines of your own
    ///
    /// It checks the whole file before it changes anything. After an interruption, run it again.
    Import(Remote<import::Import>),
    /// Hash lines that `feed` printed, to check them against an audit's digest
    Digest(digest::Args),
    /// List who changed accounts, tokens or the cluster, oldest first
    Actions(Remote<actions::Actions>),
    /// Copy the whole database, as of one moment, to a directory or to S3
    Backup(Remote<backup::Backup>),
    /// Fill an empty cluster from backups, as of any moment that they cover, or keep it as a standby
    Restore(Remote<restore::Restore>),
    /// Make a new cluster of the disks that are left after most of a range's were lost
    ///
    /// See docs/operators/lost-majority.md. The same steps grow a cluster of one node, and
    /// make a cluster of copies of the disks.
    #[command(subcommand)]
    Recover(recover::Command),
    /// List, split, move and verify ranges
    #[command(visible_alias = "ranges")]
    Range(Remote<admin::Ranges>),
    /// List, drain and decommission nodes
    #[command(visible_alias = "nodes")]
    Node(Remote<admin::Nodes>),
    /// Show whether the cluster is well
    Status(Remote<admin::Status>),
    /// Show the cluster's format, and raise it once every node has been upgraded
    Upgrade(Remote<upgrade::Upgrade>),
    /// Print a script with which a shell completes these commands
    Completions {
        shell: clap_complete::Shell,
    },
    Bench(tally_bench::Args),
    Check(tally_checker::Args),
}

fn release() -> &'static str {
    format!("{} ({})", env!("CARGO_PKG_VERSION"), tally_types::describe_formats()).leak()
}

impl Command {
    /// Whether something waits for it to end, to start it again. It must then end even if nothing reads why.
    fn is_service(&self) -> bool {
        match self {
            Self::Start(_) | Self::TimeServer(_) | Self::Dev(_) => true,
            #[cfg(feature = "sql")]
            Self::SqlServer(_) => true,
            _ => false,
        }
    }

    fn run(self) -> anyhow::Result<()> {
        match &self {
            Self::Start(ConfigArgs(config)) => config.log_format.start("info"),
            Self::TimeServer(args) => args.log_format.start("info"),
            Self::Feed(_) => LogFormat::Text.start("error,tally_events=info"),
            _ => LogFormat::Text.start("error"),
        }
        match self {
            Self::Demo => demo::run(),
            Self::Dev(args) => dev::run(args),
            Self::Start(ConfigArgs(config)) => {
                let bytes = config.memory_mib << 20;
                let ready = if config.keeps_nothing_spare() { 0 } else { bytes.min(4 << 30) / 8 };
                memory::keep_ready(ready, memory::limit_for(bytes));
                tally_server::outlive_hangups()?;
                tally_server::run(config)
            }
            Self::Init(args) => init::run(args),
            Self::TimeServer(args) => {
                tally_server::outlive_hangups()?;
                time_server::run(args)
            }
            Self::Cert(command) => cert::run(command),
            Self::Token(remote) => remote.run(),
            #[cfg(feature = "sql")]
            Self::SqlServer(args) => tally_sql::run(args),
            Self::Lab(args) => lab::run(args),
            Self::Account(remote) => remote.run(),
            Self::Transfer(remote) => remote.run(),
            Self::Hold(remote) => remote.run(),
            Self::Balance(remote) => remote.run(),
            Self::Statement(remote) => remote.run(),
            Self::Audit(remote) => remote.run(),
            Self::Feed(remote) => remote.run(),
            Self::Cursor(remote) => remote.run(),
            Self::Export(remote) => remote.run(),
            Self::Import(remote) => remote.run(),
            Self::Digest(args) => digest::run(args),
            Self::Actions(remote) => remote.run(),
            Self::Backup(remote) => remote.run(),
            Self::Restore(remote) => remote.run(),
            Self::Recover(command) => recover::run(command),
            Self::Range(remote) => remote.run(),
            Self::Node(remote) => remote.run(),
            Self::Status(remote) => remote.run(),
            Self::Upgrade(remote) => remote.run(),
            Self::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut Self::command(), "tallydb", &mut script);
                output::print_verbatim(&String::from_utf8(script)?)
            }
            Self::Bench(args) => {
                memory::keep_ready(256 << 20, usize::MAX);
                tally_bench::run(args)
            }
            Self::Check(args) => tally_checker::run(args),
        }
    }
}

fn main() -> ExitCode {
    let command = Command::parse();
    match &command {
        Command::Start(ConfigArgs(config)) if config.keeps_nothing_spare() => {
            memory::keep_nothing_spare()
        }
        _ => memory::keep_freed(),
    }
    // Stores, backups, archives and logs all tell of the books. Certificates are for handing out,
    // and `cert` gives each of its files a mode of its own.
    if !matches!(command, Command::Cert(_)) {
        rustix::process::umask(Mode::RWXG | Mode::RWXO);
    }
    let is_service = command.is_service();
    let result = command.run();
    stderr::flush();
    let Err(error) = result else { return ExitCode::SUCCESS };
    let message = format!("tallydb: {}\n", output::escaped_lines(format_args!("{error:#}")));
    match is_service {
        true => stderr::write_last(&message),
        false => eprint!("{message}"),
    }
    exit::code(&error)
}

#[test]
fn the_command_line_is_consistent() {
    Command::command().debug_assert();
}
