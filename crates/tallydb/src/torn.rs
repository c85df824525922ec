//! The part of `tallydb range verify` that looks for torn transactions.

use serde_json::{Value, json};
use tally_client::{Client, Findings, RangeInfo, Torn};
use tally_ledger::keys;

use crate::{
    exit::in_one_history,
    output::{table, time},
};

const MEMORY_BYTES: usize = 256 << 20;

/// What to tell the operator.
pub struct Report {
    pub text: String,
    pub json: Value,
    /// The reason and the way out, if a transaction is torn or in doubt.
    pub failure: Option<String>,
}

/// Cross-checks records and rows, if that is `wanted` or a range has been revived. `listed` is the
/// directory's list, which may be behind the ranges themselves.
pub async fn check(
    client: &Client,
    listed: &[RangeInfo],
    wanted: bool,
) -> anyhow::Result<Option<Report>> {
    let described = client.ranges().await?;
    if !wanted && !described.iter().chain(listed).any(RangeInfo::was_revived) {
        return Ok(None);
    }
    let findings =
        in_one_history(client, client.cross_check_among(&described, MEMORY_BYTES)).await?;
    Ok(Some(report(&findings)))
}

fn report(findings: &Findings) -> Report {
    let Findings { checked, torn, earliest, doubt } = findings;
    let mut text = format!("{checked} transactions cross-checked: {torn} torn.");
    if !earliest.is_empty() {
        let mut rows = table(["time", "transaction", "what is lost"]);
        rows.add_rows(earliest.iter().map(|it| [time(it.timestamp), name(it), loss(it).into()]));
        text += &format!("\n\n{rows}");
    }
    if let Some(after) = doubt {
        text += &format!(
            "\nA revived range may have lost writes from {} on. Transactions with users' keys \
             cannot be checked that far back: `--retention` has passed, their records are of an \
             older format, or they read keys that they did not write.",
            time(*after)
        );
    }
    let failure = findings.go_back_to().map(|moment| {
        let verb = if earliest.is_empty() { "may be" } else { "are" };
        let way_out = match doubt {
            None => "take a full backup, and restore it into a new cluster with",
            Some(_) => {
                "and restore into a new cluster a backup from before the recovery, or one that has \
                 users' keys as of"
            }
        };
        let unless = match earliest.is_empty() {
            true => "Unless this check has passed since the last recovery, keep",
            false => "Keep",
        };
        format!(
            "some transactions {verb} torn, so sending them again could pay twice, or not at \
             all. {unless} applications away, {way_out} `--at {moment}`. \
             See \"A lost majority\" in the runbook"
        )
    });
    let describe = |it: &Torn| json!({ "timestamp": it.timestamp.to_string(), "transaction": name(it), "lost": loss(it) });
    let json = json!({
        "checked": checked, "torn": torn, "in_doubt_after": doubt.map(|it| it.to_string()),
        "earliest": Vec::from_iter(earliest.iter().map(describe)),
    });
    Report { text, json, failure }
}

fn name(torn: &Torn) -> String {
    let Some(key) = &torn.id else { return "one that wrote users' keys".into() };
    match keys::split_record(key) {
        Some((account, id, _)) => format!("{id:?} of account {account}"),
        None => format!("\"{}\"", key[1..].escape_ascii()),
    }
}

fn loss(torn: &Torn) -> &'static str {
    if torn.has_record { "some of its writes" } else { "its record" }
}
