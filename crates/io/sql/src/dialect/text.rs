//! String functions. Positions count characters, from one.

use datafusion::common::Result;

use super::{
    cast,
    function::{Overload, overload},
    invalid, out_of_range,
    value::{Type::*, Value},
};

/// As in PostgreSQL.
const MAX_TEXT_BYTES: usize = 1 << 30;

pub fn overloads() -> Vec<Overload> {
    let length = |text: &str| text.chars().count() as i64;
    let mut all = vec![
        overload("||", [Text, Text], Text, |it| Ok(format!("{}{}", it[0].text(), it[1].text()))),
        overload("length", [Text], Integer, move |it| Ok(length(it[0].text()))),
        overload("octet_length", [Text], Integer, |it| Ok(it[0].text().len() as i64)),
        overload("lower", [Text], Text, |it| Ok(change_case(&it[0], char::to_lowercase))),
        // For `ILIKE`. Under the name `lower`, it could be taken for a key of `ROLLUP`.
        overload("fold case", [Text], Text, |it| Ok(change_case(&it[0], char::to_lowercase))),
        overload("upper", [Text], Text, |it| Ok(change_case(&it[0], char::to_uppercase))),
        overload("reverse", [Text], Text, |it| Ok(it[0].text().chars().rev().collect::<String>())),
        overload("starts_with", [Text, Text], Boolean, |it| {
            Ok(it[0].text().starts_with(it[1].text()))
        }),
        overload("strpos", [Text, Text], Integer, move |it| {
            Ok(it[0].text().find(it[1].text()).map_or(0, |at| length(&it[0].text()[..at]) + 1))
        }),
        overload("replace", [Text; 3], Text, |it| match it[1].text().as_str() {
            "" => Ok(it[0].text().clone()),
            old => Ok(it[0].text().replace(old, it[2].text())),
        }),
        overload("substr", [Text, Integer], Text, |it| {
            Ok(slice(&it[0], it[1].integer() - 1, i64::MAX))
        }),
        overload("substr", [Text, Integer, Integer], Text, |it| match *it[2].integer() {
            ..0 => Err(invalid("negative substring length not allowed".into())),
            count => Ok(slice(&it[0], it[1].integer() - 1, it[1].integer() - 1 + count)),
        }),
        overload("left", [Text, Integer], Text, move |it| match *it[1].integer() {
            count @ ..0 => Ok(slice(&it[0], 0, length(it[0].text()) + count)),
            count => Ok(slice(&it[0], 0, count)),
        }),
        overload("right", [Text, Integer], Text, move |it| match *it[1].integer() {
            // PostgreSQL overflows as it negates this, and gives the whole text.
            count if count == i64::from(i32::MIN) => Err(out_of_range("integer")),
            count @ ..0 => Ok(slice(&it[0], -count, i64::MAX)),
            count => Ok(slice(&it[0], length(it[0].text()) - count, i64::MAX)),
        }),
        overload("repeat", [Text, Integer], Text, |it| {
            Ok(it[0].text().repeat(count(&it[1], it[0].text().len())?))
        }),
        overload("split_part", [Text, Text, Integer], Text, split_part),
    ];
    for name in ["btrim", "ltrim", "rtrim"] {
        all.push(overload(name, [Text], Text, move |it| Ok(trim(name, it[0].text(), " "))));
        all.push(overload(name, [Text, Text], Text, move |it| {
            Ok(trim(name, it[0].text(), it[1].text()))
        }));
    }
    for name in ["lpad", "rpad"] {
        all.push(overload(name, [Text, Integer], Text, move |it| pad(name, it, " ")));
        all.push(overload(name, [Text, Integer, Text], Text, move |it| {
            pad(name, it, it[2].text())
        }));
    }
    for source in cast::TYPES {
        // What `concat` joins. Unlike a cast, it gives `t` for true.
        all.push(overload("concat", [source], Text, move |it| Ok(cast::print(&it[0], source))));
        if source != Text {
            let text = move |it: &Value| {
                cast::convert(it.clone(), source, Text).map(|it| it.text().clone())
            };
            all.push(overload("||", [Text, source], Text, move |it| {
                Ok(it[0].text().clone() + &text(&it[1])?)
            }));
            all.push(overload("||", [source, Text], Text, move |it| {
                Ok(text(&it[0])? + it[1].text())
            }));
        }
    }
    all
}

/// Letter for letter, as the C library does it: `ß` stays.
fn change_case<I: ExactSizeIterator<Item = char>>(text: &Value, change: fn(char) -> I) -> String {
    let after = |letter, places| char::from_u32(u32::from(letter) + places).unwrap_or(letter);
    let one = |letter| match change(letter) {
        _ if letter == 'İ' && change('I').eq(['i']) => 'i',
        mut changed if changed.len() == 1 => changed.next().unwrap_or(letter),
        // Greek with an iota below. Unicode's full mapping has two letters, and its simple one this.
        _ if matches!(letter, 'ᾀ'..='ᾇ' | 'ᾐ'..='ᾗ' | 'ᾠ'..='ᾧ') => after(letter, 8),
        _ if matches!(letter, 'ᾳ' | 'ῃ' | 'ῳ') => after(letter, 9),
        _ => letter,
    };
    text.text().chars().map(one).collect()
}

fn slice(text: &Value, start: i64, end: i64) -> String {
    text.text().chars().take(end.max(0) as usize).skip(start.max(0) as usize).collect()
}

/// A number of repetitions of something `bytes` long.
fn count(value: &Value, bytes: usize) -> Result<usize> {
    let count = (*value.integer()).max(0) as usize;
    if count.saturating_mul(bytes) > MAX_TEXT_BYTES {
        return Err(out_of_range("the length of text"));
    }
    Ok(count)
}

fn trim(function: &str, mut text: &str, letters: &str) -> String {
    if function != "rtrim" {
        text = text.trim_start_matches(|it| letters.contains(it));
    }
    if function != "ltrim" {
        text = text.trim_end_matches(|it| letters.contains(it));
    }
    text.into()
}

fn pad(function: &str, arguments: &[Value], fill: &str) -> Result<String> {
    let length = count(&arguments[1], 4)?;
    let text = slice(&arguments[0], 0, length as i64);
    let padding: String = fill.chars().cycle().take(length - text.chars().count()).collect();
    Ok(if function == "lpad" { padding + &text } else { text + &padding })
}

fn split_part(arguments: &[Value]) -> Result<String> {
    let (text, separator) = (arguments[0].text().as_str(), arguments[1].text());
    let parts = if separator.is_empty() { vec![text] } else { text.split(separator).collect() };
    let part = match *arguments[2].integer() {
        0 => return Err(invalid("field position must not be zero".into())),
        position @ 1.. => parts.get(position as usize - 1),
        position => parts.iter().rev().nth((-position) as usize - 1),
    };
    Ok(part.copied().unwrap_or_default().into())
}
