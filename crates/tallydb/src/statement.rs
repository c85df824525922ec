//! `tallydb statement`.

use tally_client::{AccountId, Client, Cursor, Timestamp};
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
    /// Begin with the oldest entries
    #[arg(long)]
    oldest_first: bool,
    /// Also show each transfer's reference, effective date and metadata
    #[arg(long)]
    details: bool,
}

impl Verb for Statement {
    async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let account = AccountId(self.account);
        let period = (self.after, self.through);
        let page = match self.oldest_first {
            true => client.statement_from_oldest(account, period, self.limit, self.cursor).await?,
            false => client.statement_between(account, period, self.limit, self.cursor).await?,
        };
        let mut page = page.ok_or_else(|| missing(account, self.through))?;
        let mut rows = table(["time", "payer", "id", "amount", "balance"]);
        if self.details {
            page = client.with_details(account, page).await?;
            rows = table([
                "time",
                "payer",
                "id",
                "amount",
                "balance",
                "reference",
                "effective",
                "metadata",
            ]);
        }
        for entry in &page.entries {
            let mut row = vec![
                time(entry.timestamp),
                entry.payer.to_string(),
                entry.id.to_string(),
                entry.amount.to_string(),
                entry.balance.to_string(),
            ];
            if let Some(transfer) = &entry.transfer {
                row.push(transfer.reference().map(ToString::to_string).unwrap_or_default());
                row.push(transfer.effective_at().map(time).unwrap_or_default());
                row.push(transfer.metadata().into());
            }
            rows.add_row(row);
        }
        let rest = if self.oldest_first { "newer" } else { "older" };
        let more = page.next.map(|next| format!("\n\nFor {rest} entries, add --cursor {next}."));
        let cut = page
            .through
            .map(|at| format!("\n\nThe period has not ended. This is as of {}.", time(at)));
        let notes = [cut, more].into_iter().flatten().collect::<String>();
        let json = proto::Statement::from(page);
        output.print(format_args!("{rows}{notes}"), json)
    }
}
