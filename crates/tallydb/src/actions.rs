//! `tallydb actions`.

use serde_json::json;
use tally_client::{AccountId, Client, Timestamp};
use tally_server::proto::ActionPage;

use crate::{
    output::{Output, table, time},
    remote::Verb,
    start_args::StartArgs,
};

#[derive(Debug, clap::Args)]
pub struct Actions {
    /// Only actions on this account
    #[arg(long)]
    account: Option<u64>,
    #[command(flatten)]
    from: StartArgs,
    #[arg(long, default_value_t = 100)]
    limit: u32,
}

impl Verb for Actions {
    async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let page =
            client.actions(self.account.map(AccountId), self.from.start(), self.limit).await?;
        let page = ActionPage::from(page);
        let mut rows = table(["time", "caller", "from", "action", "account", "details", "status"]);
        for action in &page.actions {
            rows.add_row([
                &time(Timestamp(action.timestamp)),
                action.caller.as_deref().unwrap_or_default(),
                &action.address,
                &action.action,
                &action.account.map(|account| account.to_string()).unwrap_or_default(),
                &action.details,
                &action.status,
            ]);
        }
        let more =
            page.has_more.then(|| format!("\n\nFor later actions, add --cursor {}.", page.cursor));
        output.print(format_args!("{rows}{}", more.unwrap_or_default()), json!(page))
    }
}
