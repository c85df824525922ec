//! How `recover verify` and `range verify --transactions` tell of torn transactions.

use serde_json::{Value, json};
use tally_client::{Findings, Torn};
use tally_ledger::keys;

use crate::output::{table, time};

/// What a cross-check may keep in memory.
pub const MEMORY_BYTES: usize = 256 << 20;

/// What a cross-check has found, for people and for scripts.
pub struct Report {
    pub text: String,
    pub json: Value,
}

pub fn report(findings: &Findings) -> Report {
    let Findings { checked, torn, earliest, doubt, .. } = findings;
    let mut text = format!("{checked} transactions cross-checked: {torn} torn.");
    if !earliest.is_empty() {
        let mut rows = table(["time", "transaction", "what is lost"]);
        rows.add_rows(earliest.iter().map(|it| [time(it.timestamp), name(it), loss(it).into()]));
        text += &format!("\n\n{rows}");
    }
    if let Some(after) = doubt {
        text += &format!(
            "\nWrites from after {} may be lost, and transactions with users' keys cannot be checked \
             that far back: their old versions are gone, or they read keys that they did not write.",
            time(*after)
        );
    }
    let describe = |it: &Torn| json!({ "timestamp": it.timestamp.to_string(), "transaction": name(it), "lost": loss(it) });
    let json = json!({
        "checked": checked, "torn": torn, "in_doubt_after": doubt.map(|it| it.to_string()),
        "earliest": Vec::from_iter(earliest.iter().map(describe)),
    });
    Report { text, json }
}

/// What is wrong, if some transaction is torn or in doubt.
pub fn verdict(findings: &Findings) -> String {
    let verb = if findings.earliest.is_empty() { "may be" } else { "are" };
    format!("some transactions {verb} torn, and sending them again could pay twice, or not at all")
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
