//! `tallydb statement`.

use tally_client::{AccountId, Book, Client, Cursor, Day, Entry, Leg, Timestamp, Transfer};
use tally_server::proto;

use crate::{
    accounts::missing,
    output::{Output, table, time},
    remote::{Verb, parse_time},
};

#[derive(Debug, clap::Args)]
pub struct Statement {
    account: u64,
    #[arg(long, default_value_t = 20)]
    limit: u32,
    /// Go on from where an earlier page ended
    #[arg(long)]
    cursor: Option<Cursor>,
    /// Only entries later than this timestamp or RFC 3339 time
    #[arg(long, value_parser = parse_time)]
    after: Option<Timestamp>,
    /// Only entries at or before this one
    #[arg(long, value_parser = parse_time)]
    through: Option<Timestamp>,
    /// Only entries that are dated after this day, such as 2026-11-30
    #[arg(long, value_name = "DAY")]
    effective_after: Option<Day>,
    /// Only entries that are dated up to this day
    #[arg(long, value_name = "DAY")]
    effective_through: Option<Day>,
    /// Begin with the oldest entries
    #[arg(long)]
    oldest_first: bool,
    /// Also show each transfer's other legs, what it refunds or captures, and its reference, date, tags and metadata
    #[arg(long)]
    details: bool,
}

impl Verb for Statement {
    async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let account = AccountId(self.account);
        let Self { effective_after, effective_through, limit, cursor, .. } = self;
        let (book, period) =
            (Book { account, effective_after, effective_through }, (self.after, self.through));
        let page = match self.oldest_first {
            true => client.statement_from_oldest(book, period, limit, cursor).await?,
            false => client.statement_between(book, period, limit, cursor).await?,
        };
        let mut page = page.ok_or_else(|| missing(account, None))?;
        let mut rows = table(["time", "payer", "id", "amount", "balance"]);
        if self.details {
            page = client.with_details(account, page).await?;
            rows = table([
                "time",
                "payer",
                "id",
                "amount",
                "balance",
                "other legs",
                "for",
                "reference",
                "effective",
                "tags",
                "metadata",
            ]);
        }
        for Entry { timestamp, payer, id, amount, balance, transfer, legs } in &page.entries {
            let own = [payer.to_string(), id.to_string(), amount.to_string(), balance.to_string()];
            let legs = legs.as_deref().unwrap_or_default();
            let details = transfer.iter().flat_map(|transfer| details(account, transfer, legs));
            rows.add_row([time(*timestamp)].into_iter().chain(own).chain(details));
        }
        let summary = format!(
            "The period opens at {} and closes at {}, in minor units of {}.",
            page.opening, page.closing, page.currency
        );
        let rest = if self.oldest_first { "newer" } else { "older" };
        let more = page.next.map(|next| format!("\n\nFor {rest} entries, add --cursor {next}."));
        let cut = page
            .through
            .map(|at| format!("\n\nThe period has not ended. This is as of {}.", time(at)));
        let notes = [cut, more].into_iter().flatten().collect::<String>();
        let json = proto::Statement::from(page);
        output.print(format_args!("{rows}\n\n{summary}{notes}"), json)
    }
}

/// The columns that `--details` adds to an entry of `account`.
fn details(account: AccountId, transfer: &Transfer, legs: &[Leg]) -> [String; 6] {
    let others = legs.iter().filter(|leg| leg.account != account);
    let others = others.map(|leg| format!("{}: {} {}", leg.account, leg.amount, leg.currency));
    let refund = transfer.reverses().map(|it| format!("refund of {} by {}", it.id, it.payer));
    let capture = transfer.hold().map(|hold| format!("capture of {hold}"));
    [
        Vec::from_iter(others).join(", "),
        Vec::from_iter(capture.into_iter().chain(refund)).join(", "),
        transfer.reference().map(ToString::to_string).unwrap_or_default(),
        transfer.effective_at().map(time).unwrap_or_default(),
        Vec::from_iter(transfer.tags().iter().map(ToString::to_string)).join(", "),
        transfer.metadata().into(),
    ]
}
