//! What metadata may be, so that every reader can read it.
//!
//! Metadata is kept for good, and one value that a reader chokes on stops every search and every page
//! of the feed that meets it. JSON's grammar allows much that parsers refuse, or disagree about, so
//! new metadata is held to about what RFC 7493 (I-JSON) asks. Text that is not JSON is allowed too.
//!
//! Release 0.1.0 stored anything. Where metadata is shown as JSON, it passes through [`readable`].

use std::{borrow::Cow, ops::Range};

use serde_json::{Value, value::RawValue};

use crate::Invalid;

/// How many arrays and objects may lie inside each other. An answer adds a few levels, and some
/// parsers stop at 128.
pub const MAX_DEPTH: usize = 100;
/// The most digits that a number may have, and its largest exponent. Every double fits.
const MAX_DIGITS: usize = 400;

/// Refuses metadata that some reader could not read.
pub fn check(text: &str) -> Result<(), Invalid> {
    if text.is_empty() {
        return Ok(());
    }
    let refuse = |problem: &str| Err(Invalid::new("metadata", problem));
    if let Err(error) = serde_json::from_str::<&RawValue>(text) {
        return match text {
            _ if poses_as_object(text) => {
                refuse(&format!("begins with {{, but is not JSON: {error}"))
            }
            _ if text.contains('\0') => refuse("has a NUL"),
            _ => Ok(()),
        };
    }
    let Survey { flaws, mut names } = Survey::of(text);
    // A lone number may be meant as text, such as the code `550e8400`.
    if let Some((place, flaw)) = flaws.iter().find(|(place, _)| !is_all_of(text, place)) {
        return refuse(&format!("{}, at byte {}", flaw.describe(), place.start));
    }
    names.sort_unstable();
    match names.windows(2).find(|pair| pair[0] == pair[1]) {
        Some([(_, name), _]) => {
            let name = &name[..name.floor_char_boundary(100)];
            refuse(&format!("has the name {name:?} twice in one object"))
        }
        _ => Ok(()),
    }
}

/// Metadata as JSON that every reader takes, or `None` if it is not JSON. U+FFFD stands for a NUL or
/// half of a surrogate pair, and a string for a number that is too large or a value that is too deep.
pub fn readable(text: &str) -> Option<Cow<'_, str>> {
    serde_json::from_str::<&RawValue>(text).ok()?;
    let flaws = Survey::of(text).flaws;
    if flaws.is_empty() {
        return Some(text.into());
    }
    let (mut mended, mut done) = (String::new(), 0);
    for (place, flaw) in flaws {
        mended += &text[done..place.start];
        done = place.end;
        match flaw {
            Flaw::Nul | Flaw::Surrogate => mended += r"\ufffd",
            Flaw::Number | Flaw::Depth => mended += &Value::from(&text[place]).to_string(),
        }
    }
    Some((mended + &text[done..]).into())
}

/// Metadata as a column of text has it. That is as it was sent, except that arrays, objects and
/// strings of JSON are [`readable`], and that whatever begins with `{` is JSON.
pub fn searchable(text: &str) -> Cow<'_, str> {
    match readable(text) {
        Some(json) if text.trim_ascii_start().starts_with(['{', '[', '"']) => json,
        None if poses_as_object(text) => {
            Value::from(text.replace('\0', "\u{FFFD}")).to_string().into()
        }
        _ => text.into(),
    }
}

/// Queries tell JSON from prose by this.
fn poses_as_object(text: &str) -> bool {
    text.starts_with('{')
}

fn is_all_of(text: &str, place: &Range<usize>) -> bool {
    place.len() == text.trim_ascii().len()
}

#[derive(Clone, Copy)]
enum Flaw {
    Nul,
    Surrogate,
    Number,
    Depth,
}

impl Flaw {
    fn describe(self) -> String {
        match self {
            Self::Nul => r"has \u0000".into(),
            Self::Surrogate => {
                "has half of a surrogate pair, as when text is cut inside an emoji".into()
            }
            Self::Number => {
                "has a number that is too large or too long; send it as a string".into()
            }
            Self::Depth => format!("is nested more than {MAX_DEPTH} levels deep"),
        }
    }
}

/// What one pass over valid JSON finds.
#[derive(Default)]
struct Survey<'a> {
    /// In order. None lies within another.
    flaws: Vec<(Range<usize>, Flaw)>,
    /// The name of each member, with where its object begins.
    names: Vec<(usize, Cow<'a, str>)>,
}

impl<'a> Survey<'a> {
    fn of(json: &'a str) -> Self {
        let (mut survey, mut open, mut at) = (Self::default(), Vec::new(), 0);
        while let Some(byte) = json.as_bytes().get(at) {
            let start = at;
            at += 1;
            match byte {
                b'{' | b'[' => open.push(start),
                b'}' | b']' => {
                    let start = open.pop().expect("the JSON is valid");
                    if open.len() == MAX_DEPTH {
                        let inside = survey.flaws.partition_point(|(it, _)| it.start < start);
                        survey.flaws.truncate(inside);
                        survey.flaws.push((start..at, Flaw::Depth));
                    }
                }
                b'"' => {
                    at = survey.end_of_string(json, at);
                    if json[at..].trim_ascii_start().starts_with(':') {
                        let object = *open.last().expect("the JSON is valid");
                        survey.names.extend(unquote(&json[start..at]).map(|name| (object, name)));
                    }
                }
                b'-' | b'0'..=b'9' => {
                    at +=
                        json[at..].bytes().take_while(|it| b"0123456789.eE+-".contains(it)).count();
                    if !fits_a_double(&json[start..at]) {
                        survey.flaws.push((start..at, Flaw::Number));
                    }
                }
                _ => {}
            }
        }
        survey
    }

    /// Goes over the string whose first character is at `at`.
    fn end_of_string(&mut self, json: &str, mut at: usize) -> usize {
        let escaped_unit = |at: usize| {
            let digits = json.get(at..at + 6)?.strip_prefix(r"\u")?;
            u16::from_str_radix(digits, 16).ok()
        };
        loop {
            at += json[at..].find(['"', '\\']).expect("the JSON is valid");
            if json.as_bytes()[at] == b'"' {
                return at + 1;
            }
            let (length, flaw) = match (escaped_unit(at), escaped_unit(at + 6)) {
                (None, _) => (2, None),
                (Some(0xd800..=0xdbff), Some(0xdc00..=0xdfff)) => (12, None),
                (Some(0xd800..=0xdfff), _) => (6, Some(Flaw::Surrogate)),
                (Some(unit), _) => (6, (unit == 0).then_some(Flaw::Nul)),
            };
            self.flaws.extend(flaw.map(|flaw| (at..at + length, flaw)));
            at += length;
        }
    }
}

fn unquote(string: &str) -> Option<Cow<'_, str>> {
    match string.contains('\\') {
        true => serde_json::from_str::<String>(string).ok().map(Cow::from),
        false => Some(string[1..string.len() - 1].into()),
    }
}

/// Whether a reader that takes a number for a double, or writes it out in full, can do so.
fn fits_a_double(number: &str) -> bool {
    let (digits, exponent) = number.split_once(['e', 'E']).unwrap_or((number, "0"));
    digits.len() <= MAX_DIGITS
        && exponent.parse::<isize>().is_ok_and(|it| it.unsigned_abs() <= MAX_DIGITS)
        && number.parse::<f64>().is_ok_and(f64::is_finite)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn nested(levels: usize, inner: &str) -> String {
        format!("{}{inner}{}", "[".repeat(levels), "]".repeat(levels))
    }

    #[test]
    fn sound_json_and_prose_pass_unchanged() {
        for text in [
            "",
            "rent",
            "[urgent] {rent}",
            r"C:\u0000",
            "550e8400",
            r#"{"a": "\ud83c\udf55 🍕 \\u0000 \" :", "b": {"a": 1.10}, "c": [{"a": 1}, {"a": true}]}"#,
            "[1.7976931348623157e308, 5e-324, -0, 18446744073709551616]",
            &nested(MAX_DEPTH, "1"),
        ] {
            assert_eq!((check(text), &*searchable(text)), (Ok(()), text));
        }
    }

    #[test]
    fn what_a_reader_would_choke_on_is_refused_and_shown_mended() {
        let long = "1".repeat(MAX_DIGITS + 1);
        for (text, problem, shown) in [
            (r#"{"a": "b\ud83c"}"#, "surrogate", r#"{"a": "b\ufffd"}"#),
            (
                r#"{"\udf55\ud83c\ud83c\udf55": 1}"#,
                "surrogate",
                r#"{"\ufffd\ufffd\ud83c\udf55": 1}"#,
            ),
            (r#""\\\u0000""#, r"\u0000", r#""\\\ufffd""#),
            ("[1e309, -1E+400, 1e-401]", "number", r#"["1e309", "-1E+400", "1e-401"]"#),
            ("[0e99999999999999999999]", "number", r#"["0e99999999999999999999"]"#),
            (&format!("[0.{long}]"), "number", &format!(r#"["0.{long}"]"#)),
            (
                &nested(MAX_DEPTH + 1, r#""\ud83c""#),
                "deep",
                &nested(MAX_DEPTH, r#""[\"\\ud83c\"]""#),
            ),
            (r#"{"a": 1, "\u0061" : 2}"#, "twice", r#"{"a": 1, "\u0061" : 2}"#),
            (r#"{"a": "cut"#, "not JSON", r#""{\"a\": \"cut""#),
            ("a\0b", "NUL", "a\0b"),
        ] {
            let refusal = check(text).unwrap_err();
            assert!(refusal.problem.contains(problem), "{text}: {refusal}");
            assert_eq!(searchable(text), shown);
        }
        assert_eq!(readable("550e8400").unwrap(), r#""550e8400""#);
    }

    proptest! {
        #[test]
        fn whatever_is_json_is_shown_so_that_a_strict_parser_takes_it(
            strings in prop::collection::vec(r#"(\\u(0000|d83c|DF55|00e9)|\\\\|\\"|u0000|[é:\]a]){0,5}"#, 2),
            number in r"-?[1-9][0-9]{0,3}(\.[0-9]{1,3})?([eE][-+]?[0-9]{1,4})?",
            levels in 0..2 * MAX_DEPTH,
        ) {
            let text = nested(levels, &format!(r#"{{"{}": ["{}", {number}]}}"#, strings[0], strings[1]));
            let shown = readable(&text).unwrap();
            prop_assert!(serde_json::from_str::<Value>(&shown).is_ok(), "{shown}");
            prop_assert_eq!(check(&shown), Ok(()));
            prop_assert_eq!(check(&text).is_ok(), shown == text);
        }
    }
}
