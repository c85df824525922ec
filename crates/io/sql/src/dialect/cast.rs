//! Conversions between types, and values as PostgreSQL prints them.

use bigdecimal::{BigDecimal, FromPrimitive, ToPrimitive};
use chrono::NaiveTime;
use datafusion::common::Result;

use super::{
    function::{Overload, Returns, overload},
    interval, invalid, json, number, out_of_range, time, unsupported,
    value::{Type, Type::*, Value},
};

/// All but JSON, which converts only to and from text.
pub const TYPES: [Type; 10] =
    [Integer, Bigint, Numeric, Double, Date, Timestamp, Timestamptz, Interval, Boolean, Text];

/// The name of the function that casts to `target`.
pub fn name(target: Type) -> String {
    format!("::{}", target.name())
}

pub fn overloads() -> Vec<Overload> {
    let mut all = Vec::new();
    for (source, target) in TYPES.into_iter().flat_map(|it| TYPES.map(|target| (it, target))) {
        let related = source.widens_to(target) || target.widens_to(source);
        if related || source == Text || target == Text || (source, target) == (Boolean, Integer) {
            let returns = if target == Numeric { Returns::WidestScale } else { target.into() };
            let cast = move |it: &[Value]| convert(it[0].clone(), source, target);
            all.push(overload(&name(target), [source], returns, cast));
        }
    }
    all.push(overload("::numeric(p,s)", [Numeric, Integer, Integer], Returns::GivenScale, |it| {
        let rounded = number::round(it[0].numeric(), *it[2].integer())?;
        if rounded.digits() as i64 > *it[1].integer() {
            return Err(out_of_range("numeric"));
        }
        Ok(rounded)
    }));
    all
}

pub fn convert(value: Value, source: Type, target: Type) -> Result<Value> {
    let overflow = || out_of_range(&target.name());
    let converted = match (value, target) {
        (value, Json | Jsonb) if source == target => value,
        (Value::Text(text), _) => parse(text, target)?,
        (Value::Boolean(it), Text) => it.to_string().into(),
        (value, Text) => print(&value, source).into(),
        (Value::Boolean(it), Integer) => i64::from(it).into(),
        (Value::Integer(it), Numeric) => BigDecimal::from(it).into(),
        (Value::Integer(it), Double) => (it as f64).into(),
        (Value::Numeric(it), Integer | Bigint) => {
            number::round(&it, 0)?.to_i64().ok_or_else(overflow)?.into()
        }
        (Value::Numeric(it), Double) => parse(it.to_string(), Double)?,
        (Value::Double(it), Integer | Bigint) => {
            i64::from_f64(it.round_ties_even()).ok_or_else(overflow)?.into()
        }
        // PostgreSQL keeps fifteen significant digits.
        (Value::Double(it), Numeric) => {
            number::trimmed(&number::parse(&format!("{it:.14e}"))?).into()
        }
        (Value::Date(it), Timestamp | Timestamptz) => it.and_time(NaiveTime::MIN).into(),
        (Value::Time(it), Date) => it.date().into(),
        (value, _) if source.widens_to(target) || target.widens_to(source) => value,
        _ => {
            return Err(unsupported(format!("a cast from {} to {}", source.name(), target.name())));
        }
    };
    if target == Integer && i32::try_from(*converted.integer()).is_err() {
        return Err(overflow());
    }
    Ok(converted)
}

fn parse(text: String, target: Type) -> Result<Value> {
    let word = text.trim_ascii();
    let malformed = || invalid(format!("invalid input for type {}: \"{text}\"", target.name()));
    Ok(match target {
        Text => text.into(),
        Json => json::normalize(&text).map(|_| text)?.into(),
        Jsonb => json::normalize(&text)?.into(),
        Integer | Bigint => word.parse::<i64>().map_err(|_| malformed())?.into(),
        Numeric => number::parse(word)?.into(),
        Double => {
            number::parse(word)?;
            word.parse::<f64>().map_err(|_| malformed())?.into()
        }
        Boolean => match word.to_ascii_lowercase().as_str() {
            "t" | "true" | "y" | "yes" | "on" | "1" => true.into(),
            "f" | "false" | "n" | "no" | "off" | "0" => false.into(),
            _ => return Err(malformed()),
        },
        Date => time::parse(word)?.local.date().into(),
        Timestamp => time::parse(word)?.local.into(),
        Timestamptz => time::parse(word).map(|it| it.utc.unwrap_or(it.local))?.into(),
        Interval => interval::Interval::parse(word)?.into(),
    })
}

pub fn print(value: &Value, source: Type) -> String {
    match value {
        Value::Integer(it) => it.to_string(),
        Value::Numeric(it) => it.to_plain_string(),
        Value::Double(it) => number::print_double(*it),
        Value::Date(it) => it.to_string(),
        Value::Time(it) => {
            let zone = if source == Timestamptz { "+00" } else { "" };
            let fraction = time::print_fraction(time::micros(it).rem_euclid(time::SECOND));
            format!("{}{fraction}{zone}", it.format("%Y-%m-%d %H:%M:%S"))
        }
        Value::Interval(it) => it.to_string(),
        Value::Boolean(it) => if *it { "t" } else { "f" }.into(),
        Value::Text(it) => it.clone(),
    }
}
