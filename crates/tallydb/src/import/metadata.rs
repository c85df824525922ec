//! Metadata, which a line has as JSON even if it was sent as prose.

use std::{collections::BTreeMap, iter::zip};

use serde::Deserialize;
use serde_json::{Value, value::RawValue};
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
    let shown = |text| readable(text).unwrap_or_else(|| Value::from(text).to_string().into());
    one == other || is_same_json(&shown(one), &shown(other))
}

/// Numbers are compared as they are written, since a [`Value`] would round the long ones.
fn is_same_json(one: &str, other: &str) -> bool {
    fn both<'a, T: Deserialize<'a>>(one: &'a str, other: &'a str) -> Option<(T, T)> {
        serde_json::from_str(one).ok().zip(serde_json::from_str(other).ok())
    }
    let is_same = |one: &RawValue, other: &RawValue| is_same_json(one.get(), other.get());
    if let Some((one, other)) = both::<Vec<&RawValue>>(one, other) {
        return one.len() == other.len() && zip(one, other).all(|(a, b)| is_same(a, b));
    }
    if let Some((one, other)) = both::<BTreeMap<String, &RawValue>>(one, other) {
        return one.len() == other.len()
            && zip(one, other).all(|(a, b)| a.0 == b.0 && is_same(a.1, b.1));
    }
    both::<String>(one, other).map_or(one.trim() == other.trim(), |(one, other)| one == other)
}
