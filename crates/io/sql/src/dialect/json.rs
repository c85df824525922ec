//! `json` and `jsonb`, for reading metadata.
//!
//! Both are kept as text. A `json` is as it was written, and a `jsonb` is as PostgreSQL prints one:
//! without duplicate keys, and with the shorter keys first. No number passes through a double.

use std::collections::BTreeMap;

use bigdecimal::{BigDecimal, Zero};
use datafusion::common::Result;
use serde_json::value::RawValue;
use tally_ledger::metadata::MAX_DEPTH;

use super::{
    cast,
    function::{Overload, overload, partial_overload},
    invalid, out_of_range, unsupported,
    value::{Type, Type::*, Value},
};

/// The first byte of a `jsonb` in the protocol's binary format.
pub const JSONB_VERSION: u8 = 1;
/// How many digits PostgreSQL's `numeric` may have before the point, and after it.
const MAX_WHOLE_DIGITS: i64 = 131_072;
const MAX_SCALE: i64 = 16_383;

/// The outermost level of a value. What is inside it is still text.
enum Node<'a> {
    Object(BTreeMap<String, &'a RawValue>),
    Array(Vec<&'a RawValue>),
    String(String),
    Number(BigDecimal),
    Boolean(bool),
    Null,
}

impl<'a> Node<'a> {
    fn parse(text: &'a str) -> Result<Self> {
        let malformed = |error| invalid(format!("invalid input syntax for type json: {error}"));
        let text = serde_json::from_str::<&RawValue>(text).map_err(malformed)?.get();
        Ok(match text.as_bytes()[0] {
            b'{' => Self::Object(serde_json::from_str(text).map_err(malformed)?),
            b'[' => Self::Array(serde_json::from_str(text).map_err(malformed)?),
            b'"' => Self::String(serde_json::from_str(text).map_err(malformed)?),
            b't' | b'f' => Self::Boolean(text == "true"),
            b'n' => Self::Null,
            _ => Self::Number(parse_number(text)?),
        })
    }

    fn is_scalar(&self) -> bool {
        !matches!(self, Self::Object(_) | Self::Array(_))
    }

    fn type_name(&self) -> &'static str {
        match self {
            Self::Object(_) => "object",
            Self::Array(_) => "array",
            Self::String(_) => "string",
            Self::Number(_) => "number",
            Self::Boolean(_) => "boolean",
            Self::Null => "null",
        }
    }
}

/// Nothing is computed with a number in JSON, so it may be as large as in PostgreSQL.
fn parse_number(text: &str) -> Result<BigDecimal> {
    let fits = |it: &BigDecimal| {
        let scale = it.fractional_digit_count();
        scale <= MAX_SCALE && (it.digits() as i64).saturating_sub(scale) <= MAX_WHOLE_DIGITS
    };
    let number = text.parse().ok().filter(fits).ok_or_else(|| out_of_range("numeric"))?;
    // A zero with an exponent would be printed as several.
    Ok(if number.is_zero() {
        number.with_scale(number.fractional_digit_count().max(0))
    } else {
        number
    })
}

/// Checks that the text is JSON, and returns it as a `jsonb`.
pub fn normalize(text: &str) -> Result<String> {
    // Even in a member that a later one replaces.
    if text.replace(r"\\", "").contains(r"\u0000") {
        return Err(invalid(r"\u0000 cannot be converted to text".into()));
    }
    print(text, 0)
}

fn print(text: &str, depth: usize) -> Result<String> {
    if depth > MAX_DEPTH {
        return Err(unsupported(format!("JSON that is more than {MAX_DEPTH} levels deep")));
    }
    let quote = |text: &str| serde_json::Value::from(text).to_string();
    Ok(match Node::parse(text)? {
        Node::Object(members) => {
            let mut members: Vec<_> = members.into_iter().collect();
            members.sort_by_key(|(key, _)| key.len());
            let members = members.iter().map(|(key, value)| {
                Ok(format!("{}: {}", quote(key), print(value.get(), depth + 1)?))
            });
            format!("{{{}}}", members.collect::<Result<Vec<_>>>()?.join(", "))
        }
        Node::Array(elements) => {
            let elements = elements.iter().map(|it| print(it.get(), depth + 1));
            format!("[{}]", elements.collect::<Result<Vec<_>>>()?.join(", "))
        }
        Node::String(it) => quote(&it),
        Node::Number(it) => it.to_plain_string(),
        Node::Boolean(it) => it.to_string(),
        Node::Null => "null".into(),
    })
}

pub fn overloads() -> Vec<Overload> {
    let mut all = Vec::new();
    for kind in [Json, Jsonb] {
        for (source, target) in [(Text, kind), (kind, Text), (Json, kind), (Jsonb, kind)] {
            let cast = move |it: &[Value]| cast::convert(it[0].clone(), source, target);
            all.push(overload(&cast::name(target), [source], target, cast));
        }
        // `#>` takes one step of a path here. `rewrite` makes a call for each.
        for (name, step) in [("->", Text), ("->", Integer), ("#>", Text)] {
            let find = move |it: &[Value]| child(it[0].text(), &it[1], kind, name == "#>");
            all.push(partial_overload(name, [kind, step], kind, find));
            all.push(partial_overload(&format!("{name}>"), [kind, step], Text, move |it| {
                find(it)?.map_or(Ok(None), unquote)
            }));
        }
        all.push(overload(&format!("{}_typeof", kind.name()), [kind], Text, |it| {
            Ok(Node::parse(it[0].text())?.type_name().to_owned())
        }));
        all.push(overload(&format!("{}_array_length", kind.name()), [kind], Integer, |it| {
            match Node::parse(it[0].text())? {
                Node::Array(elements) => Ok(elements.len() as i64),
                _ => Err(invalid("cannot get array length of a non-array".into())),
            }
        }));
    }
    all.extend([
        overload("?", [Jsonb, Text], Boolean, |it| has_key(it[0].text(), it[1].text())),
        overload("@>", [Jsonb, Jsonb], Boolean, |it| contains(it[0].text(), it[1].text(), true)),
        overload("<@", [Jsonb, Jsonb], Boolean, |it| contains(it[1].text(), it[0].text(), true)),
    ]);
    all
}

/// An object's member, or an array's element. In a path, text may be an index too.
fn child(text: &str, step: &Value, kind: Type, is_path: bool) -> Result<Option<String>> {
    let element = |elements: Vec<&RawValue>, index: i64| {
        let index = if index < 0 { index + elements.len() as i64 } else { index };
        Some(elements.get(usize::try_from(index).ok()?)?.to_string())
    };
    Ok(match (Node::parse(text)?, step) {
        (Node::Object(members), Value::Text(key)) => members.get(key).map(|it| it.to_string()),
        (Node::Array(elements), Value::Integer(index)) => element(elements, *index),
        (Node::Array(elements), Value::Text(index)) if is_path => {
            let index = index.trim_start_matches([' ', '\t', '\n', '\x0b', '\x0c', '\r']);
            index.parse::<i32>().ok().and_then(|index| element(elements, index.into()))
        }
        // PostgreSQL stores a lone scalar as an array of one, and it shows.
        (node, Value::Integer(0 | -1)) if kind == Jsonb && node.is_scalar() => Some(text.into()),
        _ => None,
    })
}

fn unquote(text: String) -> Result<Option<String>> {
    Ok(match Node::parse(&text)? {
        Node::String(it) => Some(it),
        Node::Null => None,
        _ => Some(text),
    })
}

fn has_key(text: &str, key: &str) -> Result<bool> {
    let is_key = |text: &str| Ok(matches!(Node::parse(text)?, Node::String(it) if it == key));
    match Node::parse(text)? {
        Node::Object(members) => Ok(members.contains_key(key)),
        Node::Array(elements) => any(&elements, is_key),
        _ => is_key(text),
    }
}

/// "`jsonb` Containment and Existence" in PostgreSQL's manual.
fn contains(whole: &str, part: &str, is_outermost: bool) -> Result<bool> {
    Ok(match (Node::parse(whole)?, Node::parse(part)?) {
        (Node::Object(members), Node::Object(wanted)) => {
            for (key, part) in wanted {
                match members.get(&key) {
                    Some(member) if contains(member.get(), part.get(), false)? => {}
                    _ => return Ok(false),
                }
            }
            true
        }
        (Node::Array(elements), Node::Array(wanted)) => {
            let is_missing = |part: &str| Ok(!any(&elements, |it| contains(it, part, false))?);
            !any(&wanted, is_missing)?
        }
        (Node::Array(elements), wanted) if is_outermost && wanted.is_scalar() => {
            any(&elements, |it| contains(it, part, false))?
        }
        (Node::Number(this), Node::Number(that)) => this == that,
        _ => whole == part,
    })
}

fn any(values: &[&RawValue], test: impl Fn(&str) -> Result<bool>) -> Result<bool> {
    values.iter().try_fold(false, |found, value| Ok(found || test(value.get())?))
}
