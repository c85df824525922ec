//! `tallydb cert`.

use std::{path::PathBuf, time::Duration};

use humantime::parse_duration;
use tally_security::{Authority, CA_FILE, Subject};
use tally_types::NodeId;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Make a cluster's authority. Clients need its ca.pem; keep its ca.key off the nodes
    Ca {
        /// The directory to write
        #[arg(long, value_name = "DIR", value_parser = tally_server::place::path)]
        out: PathBuf,
        /// How long it is valid
        #[arg(long, default_value = "10years", value_parser = parse_duration)]
        lifetime: Duration,
    },
    /// Make the directory for a node's --certs
    Node {
        /// The node
        #[arg(long, value_parser = clap::value_parser!(u16).range(1..i64::from(NodeId::LIMIT)))]
        id: u16,
        #[command(flatten)]
        order: Order,
    },
    /// Make the directory for a time server's --certs
    TimeServer(Order),
}

#[derive(Debug, clap::Args)]
pub struct Order {
    /// The authority's directory
    #[arg(long, value_name = "DIR")]
    ca: PathBuf,
    /// Every name and IP address by which it is reached
    #[arg(long, required = true, value_delimiter = ',')]
    host: Vec<String>,
    /// The directory to write
    #[arg(long, value_name = "DIR", value_parser = tally_server::place::path)]
    out: PathBuf,
    /// How long it is valid
    #[arg(long, default_value = "1year", value_parser = parse_duration)]
    lifetime: Duration,
}

pub fn run(command: Command) -> anyhow::Result<()> {
    let (subject, Order { ca, host, out, lifetime }) = match command {
        Command::Ca { out, lifetime } => {
            Authority::create(&out, lifetime)?;
            println!("Made an authority. Give clients {}.", out.join(CA_FILE).display());
            return Ok(());
        }
        Command::Node { id, order } => (Subject::Node(NodeId(id)), order),
        Command::TimeServer(order) => (Subject::TimeServer, order),
    };
    Authority::open(&ca)?.issue(subject, &host, lifetime, &out)?;
    println!("Certified {subject}. Start it with --certs {}.", out.display());
    Ok(())
}
