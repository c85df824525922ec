//! What `status` says of the migration of books that release 0.1.0 began.

use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tally_client::{Client, Migration, Via};
use tally_ledger::{backfill::Pass, keys};

/// Newer books are only looked over, so `status` waits this long for that to end.
const LOOK_TIMEOUT: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(100);

/// The migration, if it is under way. A cluster that cannot tell has other troubles to show.
pub async fn unfinished(client: &Client) -> Option<Migration> {
    let began = Instant::now();
    loop {
        let migration = client.migration(Via::RouteBriefly).await.ok()??;
        if began.elapsed() >= LOOK_TIMEOUT {
            return Some(migration);
        }
        tokio::time::sleep(POLL).await;
    }
}

/// In words, and as JSON.
pub fn describe(Migration { next: (pass, position), records }: &Migration) -> (String, Value) {
    let pass = if *pass == Pass::Debits { 1 } else { 2 };
    let account = keys::first_account_from(position).map_or(u64::MAX, |account| account.0);
    let words = format!(
        "The books are being migrated, and new payments wait for that. Pass {pass} of 2 has come to \
         account {account}, and {records} records have been read. If these figures stand still, look \
         for the cause in the nodes' logs."
    );
    (words, json!({"pass": pass, "account": account.to_string(), "records": records}))
}
