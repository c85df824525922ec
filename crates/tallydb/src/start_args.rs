//! The flags that say where `feed` and `actions` begin.

use tally_client::{Cursor, Invalid, Start, Timestamp};
use tally_server::refusal_of_after;

use crate::remote::parse_time;

#[derive(Debug, clap::Args)]
pub struct StartArgs {
    /// Go on from where an earlier run or page ended [default: the beginning]
    #[arg(long)]
    cursor: Option<Cursor>,
    /// Begin after this timestamp or RFC 3339 time
    #[arg(long, value_parser = parse_time, conflicts_with = "cursor")]
    since: Option<Timestamp>,
    /// Always refused, with what to do instead
    #[arg(long, hide = true, value_parser = |_: &str| Err::<bool, Invalid>(refusal_of_after()))]
    after: Option<bool>,
}

impl StartArgs {
    pub fn start(&self) -> Option<Start> {
        self.cursor.map(Start::Cursor).or(self.since.map(Start::Since))
    }
}
