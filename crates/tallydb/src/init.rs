//! `tallydb init`: founds a cluster, and prints its name.

use anyhow::ensure;
use tally_server::ConfigArgs;
use tally_types::MIN_VOTERS;

#[derive(Debug, clap::Args)]
#[group(skip)]
pub struct Args {
    /// What to call the cluster. Its full name also has 32 random digits
    #[arg(long)]
    name: String,
    #[command(flatten)]
    config: ConfigArgs,
}

pub fn run(Args { name, config: ConfigArgs(config) }: Args) -> anyhow::Result<()> {
    ensure!(
        !(2..MIN_VOTERS).contains(&config.seeds.len()),
        "two seeds would both have to be up. Give one, for a cluster that never grows, or three or \
         more: see \"Set up five zones\" in the runbook"
    );
    let cluster = tally_server::init(&name, config)?;
    println!("cluster = \"{cluster}\"");
    eprintln!("Put that line in every node's file, this one's too, and then start every seed.");
    Ok(())
}
