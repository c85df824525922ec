//! Metadata, which a line has as JSON even if it was sent as prose.

use serde_json::Value;
use tally_ledger::metadata::{check, readable};

/// The text that the feed shows as this JSON. A string stands for prose, wherever it can.
pub fn as_sent(json: String) -> String {
    match serde_json::from_str::<String>(&json) {
        Ok(text) if !text.is_empty() && readable(&text).is_none() && check(&text).is_ok() => text,
        _ => json,
    }
}

/// Whether the feed shows two texts as the same value, however that is spaced.
pub fn is_same(one: &str, other: &str) -> bool {
    let shown = |text: &str| match readable(text) {
        Some(json) => serde_json::from_str(&json).ok(),
        None => Some(Value::from(text)),
    };
    one == other || shown(one).is_some_and(|one| Some(one) == shown(other))
}
