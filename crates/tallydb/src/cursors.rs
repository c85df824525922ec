//! `tallydb cursor`.

use serde_json::json;
use tally_client::{AccountId, Client, NamedCursor};
use tally_ledger::named_cursor::CursorName;

use crate::{
    exit::No,
    output::{Output, table, time},
    remote::Verb,
};

#[derive(Debug, clap::Args)]
pub struct Cursors {
    #[command(subcommand)]
    command: Command,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// List the names, and how far each sink has got. A tenant gets its own
    List,
    /// Remove a name, and stop the process that has it. Its next use starts anew
    Remove {
        name: String,
        /// The first account of the tenant whose name it is
        #[arg(long, value_name = "ACCOUNT")]
        tenant: Option<u64>,
    },
}

impl Verb for Cursors {
    async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        match self.command {
            Command::List => {
                let all = client.named_cursors().await?;
                let mut rows = table(["name", "delivers", "delivered through", "saved"]);
                rows.add_rows(all.iter().map(|NamedCursor { name, saved, written }| {
                    let through = time(saved.cursor.moment());
                    [name.to_string(), saved.subscription.to_string(), through, time(*written)]
                }));
                output.print(rows, json!({"cursors": Vec::from_iter(all.iter().map(to_json))}))
            }
            Command::Remove { name, tenant } => {
                let name = CursorName::new(&name, tenant.map(AccountId).or(client.namespace()))?;
                let removed = client.remove_cursor(&name).await?;
                let removed = removed.ok_or_else(|| No(format!("no cursor is named {name}")))?;
                let text = format!("Removed {name}. Its cursor was {}", removed.saved.cursor);
                output.print(text, to_json(&removed))
            }
        }
    }
}

fn to_json(NamedCursor { name, saved, written }: &NamedCursor) -> serde_json::Value {
    let subscription = &saved.subscription;
    json!({
        "name": name.as_str(),
        "tenant": name.namespace.map(|first| first.to_string()),
        "sink": subscription.sink,
        "entries": subscription.has_entries,
        "first_account": subscription.accounts.start().to_string(),
        "last_account": subscription.accounts.end().to_string(),
        "cursor": saved.cursor.to_string(),
        "through": saved.cursor.moment().to_string(),
        "saved_at": written.to_string(),
    })
}
