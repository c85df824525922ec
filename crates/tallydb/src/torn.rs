//! The part of `tallydb range verify` that looks for torn transactions.

use serde_json::{Value, json};
use tally_client::{Client, Findings, RangeInfo, Torn};
use tally_ledger::{keys, user_keys};

use crate::output::{table, time};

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
    let revived = Vec::from_iter(described.iter().chain(listed).filter(|it| it.was_revived()));
    if revived.is_empty() && !wanted {
        return Ok(None);
    }
    let has_users_keys = revived.iter().any(|it| it.span().overlaps(&user_keys::keys::span()));
    Ok(Some(report(&client.cross_check_among(&described, MEMORY_BYTES).await?, has_users_keys)))
}

fn report(findings: &Findings, were_keys_revived: bool) -> Report {
    let Findings { checked, torn, earliest, last_general, doubt, .. } = findings;
    let mut text = format!("{checked} transactions cross-checked: {torn} torn.");
    if !earliest.is_empty() {
        let mut rows = table(["time", "transaction", "what is lost"]);
        rows.add_rows(earliest.iter().map(|it| [time(it.timestamp), name(it), loss(it).into()]));
        text += &format!("\n\n{rows}");
    }
    let are_keys_unchecked = were_keys_revived && last_general.is_some();
    if let Some(doubt) = doubt {
        text += &format!(
            "\n{} with users' keys, from {} on, are newer than all that revived ranges have kept \
             of such keys.",
            doubt.count,
            time(doubt.first)
        );
    } else if are_keys_unchecked {
        text += "\nA range with users' keys has been revived. A transaction that has lost only \
                 such keys is not always found: see \"A lost majority\" in the runbook.";
    }
    let failure = findings.go_back_to().map(|moment| {
        let verb = if earliest.is_empty() { "may be" } else { "are" };
        format!(
            "some transactions {verb} torn, so sending them again could pay twice, or not at \
             all. Keep applications away, take a full backup, and restore it into a new cluster \
             with `--at {moment}`. See \"A lost majority\" in the runbook"
        )
    });
    let describe = |it: &Torn| json!({ "timestamp": it.timestamp.to_string(), "transaction": name(it), "lost": loss(it) });
    let json = json!({
        "checked": checked, "torn": torn, "keys_unchecked": are_keys_unchecked,
        "in_doubt": doubt.map_or(0, |it| it.count),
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
