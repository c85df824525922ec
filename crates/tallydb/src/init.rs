//! `tallydb init`: founds a cluster, and prints its name.

use anyhow::ensure;
use tally_client::Calendar;
use tally_server::ConfigArgs;
use tally_types::MIN_VOTERS;

#[derive(Debug, clap::Args)]
#[group(skip)]
pub struct Args {
    /// What to call the cluster. Its full name also has 32 random digits
    #[arg(long)]
    name: String,
    /// The time zone in which the ledger counts its days, for good, such as America/New_York [default: UTC]
    #[arg(long, value_name = "ZONE", value_parser = tally_server::calendar_of)]
    day_zone: Option<Calendar>,
    #[command(flatten)]
    config: ConfigArgs,
}

pub fn run(Args { name, day_zone, config: ConfigArgs(config) }: Args) -> anyhow::Result<()> {
    ensure!(
        !(2..MIN_VOTERS).contains(&config.seeds.len()),
        "two seeds would both have to be up. Give one, for a cluster that never grows, or three or \
         more: see \"Set up five zones\" in the runbook"
    );
    let cluster = tally_server::init(&name, &day_zone.unwrap_or_default(), config)?;
    println!("cluster = \"{cluster}\"");
    eprintln!("Put that line in every node's file, this one's too, and then start every seed.");
    Ok(())
}
