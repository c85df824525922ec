//! `tallydb audit`.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use anyhow::ensure;
use indicatif::{HumanCount, ProgressBar};
use serde_json::json;
use tally_client::{AuditProgress, AuditQuery, Client, Cluster, Day, Timestamp};
use tally_server::proto;

use crate::{
    exit::{No, in_one_history},
    output::{Output, Table, table, time},
    remote::{Verb, parse_time},
};

/// How often progress is told, if standard error is no terminal.
const REPORT_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Debug, clap::Args)]
pub struct Audit {
    /// As of this timestamp or RFC 3339 time [default: after every acknowledged commit]
    #[arg(long, value_parser = parse_time)]
    at: Option<Timestamp>,
    /// Only the accounts whose names start with this
    #[arg(long)]
    prefix: Option<String>,
    /// Only what is dated up to this day, such as 2026-12-31
    #[arg(long, value_name = "DAY")]
    effective_through: Option<Day>,
    /// Give a trial balance. Its classes are this many of the first parts of a name, such as `wallet/` for 1
    #[arg(long, value_name = "DEPTH")]
    group_by_depth: Option<u32>,
    /// Also hash all history up to that moment, to be checked with `tallydb digest`
    #[arg(long)]
    digest: bool,
}

impl Verb for Audit {
    async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let Self { at, prefix, effective_through, group_by_depth, digest: wants_digest } = self;
        let query = AuditQuery { at, prefix, effective_through, group_by_depth };
        let run = async {
            let meter = Meter { line: ProgressBar::new_spinner(), told: AtomicU64::new(0) };
            let balance = client.trial_balance(&query, |progress| meter.show(progress)).await;
            meter.line.finish_and_clear();
            let (balance, mut digest) = (balance?, None);
            if wants_digest {
                digest = Some(client.digest(balance.audit.timestamp).await?.to_string());
            }
            Ok(proto::Audit { digest, ..balance.into() })
        };
        let audit = if at.is_some() { run.await? } else { in_one_history(client, run).await? };
        let tenant = client.cluster().tenant();
        let verdict = match (&query.prefix, tenant) {
            (Some(prefix), _) => format!("those whose names start with {prefix:?}"),
            (_, Some(span)) => {
                format!("the totals are what came into accounts {span} from outside")
            }
            _ if audit.balanced => "balanced".into(),
            _ => "NOT BALANCED".into(),
        };
        let rows = if group_by_depth.is_some() { classes(&audit) } else { totals(&audit) };
        let (accounts, at) = (audit.accounts, time(Timestamp(audit.timestamp)));
        let dated = effective_through.map(|day| format!(", through {day}")).unwrap_or_default();
        let digest = audit.digest.as_ref().map(|it| format!("\nDigest: {it}")).unwrap_or_default();
        let text = format!("{rows}\n\n{accounts} accounts as of {at}{dated}: {verdict}.{digest}");
        output.print(text, json!(audit))?;
        let is_a_part = tenant.is_some() || query.prefix.is_some();
        ensure!(audit.balanced || is_a_part, No("the books do not sum to zero".into()));
        Ok(())
    }
}

fn totals(audit: &proto::Audit) -> Table {
    let mut rows = table(["currency", "total"]);
    rows.add_rows(audit.totals.iter().map(|(currency, total)| [currency, total]));
    rows
}

/// A row for each class and currency, and then the totals. Only the first row of a class has its number of accounts.
fn classes(audit: &proto::Audit) -> Table {
    let mut rows = table(["class", "accounts", "currency", "total"]);
    let classes = audit
        .groups
        .iter()
        .map(|it| (it.prefix.as_deref().unwrap_or("(no name)"), it.accounts, &it.totals));
    for (class, accounts, totals) in classes.chain([("(all)", audit.accounts, &audit.totals)]) {
        let mut accounts = accounts.to_string();
        for (currency, total) in totals {
            rows.add_row([class, &std::mem::take(&mut accounts), currency, total]);
        }
    }
    rows
}

/// Shows progress on standard error.
struct Meter {
    line: ProgressBar,
    /// How many intervals had passed when it last printed, if there is no terminal.
    told: AtomicU64,
}

impl Meter {
    fn show(&self, AuditProgress { accounts, parts, done }: AuditProgress) {
        let text = format!("{} accounts read, {done} of {parts} parts done", HumanCount(accounts));
        let intervals = self.line.elapsed().as_secs() / REPORT_INTERVAL.as_secs();
        if self.line.is_hidden() && self.told.swap(intervals, Relaxed) < intervals {
            eprintln!("tallydb: {text}");
        }
        self.line.set_message(text);
    }
}
