//! Arithmetic. Overflow is an error, and numerics round half away from zero.

use bigdecimal::{BigDecimal, RoundingMode, Signed, Zero, num_bigint::BigInt};
use datafusion::{
    arrow::error::ArrowError,
    common::{DataFusionError, Result},
};

use super::{
    function::{
        Overload,
        Returns::{GivenScale, Scale, SumOfScales, Summand, WidestScale},
        overload,
    },
    invalid, out_of_range, unsupported,
    value::{Type::*, Value},
};

/// Bounds the exponents and decimal places that a query can ask for, and so the work per value.
const MAX_EXPONENT: i64 = 300;

/// Of two overloads that fit equally well, the first is taken: `round(1)` is a double.
pub fn overloads() -> Vec<Overload> {
    let mut all = Vec::new();
    // An untyped argument is a double to `abs`.
    all.push(overload("abs", [Double], Double, |it| Ok(it[0].double().abs())));
    integers(&mut all);
    doubles(&mut all);
    numerics(&mut all);
    // What is added up by `sum`, in a type wide enough that DataFusion's sum cannot wrap around.
    for (source, sum) in [(Integer, Bigint), (Double, Double)] {
        all.push(overload("sum", [source], sum, |it| Ok(it[0].clone())));
    }
    all.push(overload("sum", [Bigint], Summand, |it| Ok(BigDecimal::from(it[0].integer()))));
    all.push(overload("sum", [Numeric], Summand, |it| Ok(it[0].clone())));
    // An average, from its sum and its count.
    all.push(overload("avg", [Numeric, Numeric], Numeric, |it| {
        divide(it[0].numeric(), it[1].numeric())
    }));
    all.push(overload("avg", [Double, Double], Double, |it| Ok(it[0].double() / it[1].double())));
    all
}

fn integers(all: &mut Vec<Overload>) {
    type Checked = fn(i64, i64) -> Option<i64>;
    let remainder: Checked = |left, right| Some(left.wrapping_rem(right));
    let operators: [(&str, Checked); 6] = [
        ("+", i64::checked_add),
        ("-", i64::checked_sub),
        ("*", i64::checked_mul),
        ("/", i64::checked_div),
        ("%", remainder),
        ("mod", remainder),
    ];
    for size in [Integer, Bigint] {
        let checked = move |result: Option<i64>| result.ok_or_else(|| out_of_range(&size.name()));
        for (name, operator) in operators {
            all.push(overload(name, [size, size], size, move |it| {
                if matches!(name, "/" | "%" | "mod") && *it[1].integer() == 0 {
                    return Err(division_by_zero());
                }
                checked(operator(*it[0].integer(), *it[1].integer()))
            }));
        }
        all.push(overload("-", [size], size, move |it| checked(it[0].integer().checked_neg())));
        all.push(overload("abs", [size], size, move |it| checked(it[0].integer().checked_abs())));
    }
}

fn doubles(all: &mut Vec<Overload>) {
    type Unary = fn(f64) -> f64;
    type Binary = fn(f64, f64) -> f64;
    let unary: [(&str, Unary); 10] = [
        ("-", |it| -it),
        ("round", f64::round_ties_even),
        ("trunc", f64::trunc),
        ("ceil", f64::ceil),
        ("floor", f64::floor),
        ("sign", |it| if it == 0.0 { 0.0 } else { it.signum() }),
        ("sqrt", f64::sqrt),
        ("ln", f64::ln),
        ("log", f64::log10),
        ("exp", f64::exp),
    ];
    for (name, function) in unary {
        all.push(overload(name, [Double], Double, move |it| Ok(function(*it[0].double()))));
    }
    let binary: [(&str, Binary); 5] = [
        ("+", |left, right| left + right),
        ("-", |left, right| left - right),
        ("*", |left, right| left * right),
        ("/", |left, right| left / right),
        ("power", f64::powf),
    ];
    for (name, function) in binary {
        all.push(overload(name, [Double, Double], Double, move |it| {
            if name == "/" && *it[1].double() == 0.0 {
                return Err(division_by_zero());
            }
            Ok(function(*it[0].double(), *it[1].double()))
        }));
    }
}

fn numerics(all: &mut Vec<Overload>) {
    let two = [Numeric, Numeric];
    all.extend([
        overload("+", two, WidestScale, |it| Ok(it[0].numeric() + it[1].numeric())),
        overload("-", two, WidestScale, |it| Ok(it[0].numeric() - it[1].numeric())),
        overload("*", two, SumOfScales, |it| Ok(it[0].numeric() * it[1].numeric())),
        overload("/", two, Numeric, |it| divide(it[0].numeric(), it[1].numeric())),
        overload("%", two, WidestScale, remainder),
        overload("mod", two, WidestScale, remainder),
        overload("div", two, Scale(0), |it| {
            let (dividend, divisor) = as_integers(it[0].numeric(), it[1].numeric())?;
            Ok(BigDecimal::from(dividend / divisor))
        }),
        overload("-", [Numeric], WidestScale, |it| Ok(-it[0].numeric())),
        overload("abs", [Numeric], WidestScale, |it| Ok(it[0].numeric().abs())),
        overload("sign", [Numeric], Scale(0), |it| Ok(it[0].numeric().signum())),
    ]);
    for (name, mode) in [
        ("round", RoundingMode::HalfUp),
        ("trunc", RoundingMode::Down),
        ("ceil", RoundingMode::Ceiling),
        ("floor", RoundingMode::Floor),
    ] {
        all.push(overload(name, [Numeric], Scale(0), move |it| rescale(it[0].numeric(), 0, mode)));
        if matches!(name, "round" | "trunc") {
            all.push(overload(name, [Numeric, Integer], GivenScale, move |it| {
                rescale(it[0].numeric(), *it[1].integer(), mode)
            }));
        }
    }
}

pub fn division_by_zero() -> DataFusionError {
    ArrowError::DivideByZero.into()
}

/// Two integers in the same ratio as the two numerics.
fn as_integers(dividend: &BigDecimal, divisor: &BigDecimal) -> Result<(BigInt, BigInt)> {
    if divisor.is_zero() {
        return Err(division_by_zero());
    }
    let scale = dividend.fractional_digit_count().max(divisor.fractional_digit_count());
    let digits = |it: &BigDecimal| it.with_scale(scale).into_bigint_and_scale().0;
    Ok((digits(dividend), digits(divisor)))
}

fn remainder(arguments: &[Value]) -> Result<BigDecimal> {
    let (dividend, divisor) = as_integers(arguments[0].numeric(), arguments[1].numeric())?;
    Ok(arguments[0].numeric() - arguments[1].numeric() * BigDecimal::from(dividend / divisor))
}

/// Rounds where PostgreSQL's `select_div_scale` does: it estimates the quotient's size from the
/// operands' first digits in base 10,000, and keeps at least sixteen significant digits.
fn divide(dividend: &BigDecimal, divisor: &BigDecimal) -> Result<BigDecimal> {
    let first_digit = |it: &BigDecimal| {
        if it.is_zero() {
            return (0, BigDecimal::zero());
        }
        let weight = (it.digits() as i64 - it.fractional_digit_count() - 1).div_euclid(4);
        (weight, (it.abs() * BigDecimal::new(1.into(), weight * 4)).with_scale(0))
    };
    let ((top_weight, top), (bottom_weight, bottom)) =
        (first_digit(dividend), first_digit(divisor));
    let weight = top_weight - bottom_weight - i64::from(top <= bottom);
    let operands_scale = dividend.fractional_digit_count().max(divisor.fractional_digit_count());
    let scale = (16 - weight * 4).max(operands_scale).max(0);

    let (dividend, divisor) = as_integers(dividend, divisor)?;
    let one_more_digit = dividend * BigInt::from(10).pow(scale as u32 + 1) / divisor;
    round(&BigDecimal::new(one_more_digit, scale + 1), scale)
}

pub fn round(value: &BigDecimal, scale: i64) -> Result<BigDecimal> {
    rescale(value, scale, RoundingMode::HalfUp)
}

fn rescale(value: &BigDecimal, scale: i64, mode: RoundingMode) -> Result<BigDecimal> {
    if scale.abs() > MAX_EXPONENT {
        return Err(unsupported(format!("rounding to {scale} places")));
    }
    Ok(value.with_scale_round(scale, mode).with_scale(scale.max(0)))
}

/// Without zeros at the end of its fraction.
pub fn trimmed(value: &BigDecimal) -> BigDecimal {
    let value = value.normalized();
    value.with_scale(value.fractional_digit_count().max(0))
}

pub fn parse(text: &str) -> Result<BigDecimal> {
    let parsed = text.parse::<BigDecimal>().ok().filter(|_| !text.contains('_'));
    let parsed = parsed.ok_or_else(|| invalid(format!("\"{text}\" is not a finite number")))?;
    let scale = parsed.fractional_digit_count();
    if !(-MAX_EXPONENT..=MAX_EXPONENT).contains(&scale) {
        return Err(out_of_range("numeric"));
    }
    Ok(parsed.with_scale(scale.max(0)))
}

pub fn print_double(value: f64) -> String {
    let scientific = shortest_digits(value);
    match scientific.split_once('e').map(|(digits, power)| (digits, power.parse::<i32>())) {
        Some((digits, Ok(power))) if !(-4..15).contains(&power) => format!("{digits}e{power:+03}"),
        Some(_) if let Ok(exact) = scientific.parse::<BigDecimal>() => exact.to_plain_string(),
        _ => value.to_string(),
    }
}

/// The fewest digits that are nearer to this double than to any other. Unlike Rust, PostgreSQL
/// breaks a tie towards an even digit, and never prints a number halfway to the next double.
fn shortest_digits(value: f64) -> String {
    let exact = |it: f64| BigDecimal::try_from(it).unwrap_or_default();
    let is_halfway = |digits: &str| {
        let twice = digits.parse::<BigDecimal>().unwrap_or_default().double();
        [value.next_down(), value.next_up()].iter().any(|it| exact(*it) + exact(value) == twice)
    };
    // Below 2^53, a halfway number has more digits than the double needs.
    let fits = |digits: &String| {
        digits.parse() == Ok(value) && (value.abs() < 2f64.powi(53) || !is_halfway(digits))
    };
    let shortest = format!("{value:e}");
    let count = shortest.bytes().take_while(|it| *it != b'e').filter(u8::is_ascii_digit).count();
    let rounded = |count: usize| format!("{value:.0$e}", count.saturating_sub(1));
    let candidates = [rounded(count), shortest.clone()].into_iter();
    candidates.chain((count + 1..=17).map(rounded)).find(fits).unwrap_or(shortest)
}

/// A numeric in the protocol's binary format: a header, and digits in base 10,000.
pub fn to_binary(value: &BigDecimal) -> Vec<u8> {
    let scale = value.fractional_digit_count().max(0);
    let fraction_digits = (scale + 3) / 4;
    let (_, decimal) =
        value.with_scale(fraction_digits * 4).into_bigint_and_scale().0.to_radix_le(10);
    let base_10000 = |four: &[u8]| four.iter().rev().fold(0, |sum, it| sum * 10 + i16::from(*it));
    let mut digits: Vec<i16> = decimal.chunks(4).rev().map(base_10000).collect();
    let weight = digits.len() as i16 - fraction_digits as i16 - 1;
    while digits.pop_if(|it| *it == 0).is_some() {}
    let weight = if digits.is_empty() { 0 } else { weight };
    let sign = if value.is_negative() { 0x4000 } else { 0 };
    let header = [digits.len() as i16, weight, sign, scale as i16];
    header.iter().chain(&digits).flat_map(|it| it.to_be_bytes()).collect()
}

/// Reads what [`to_binary`] writes. `None` if it is malformed, NaN or infinite.
pub fn from_binary(bytes: &[u8]) -> Option<BigDecimal> {
    let (words, []) = bytes.as_chunks() else { return None };
    let words: Vec<_> = words.iter().map(|it| i64::from(i16::from_be_bytes(*it))).collect();
    let &[count, weight, sign @ (0 | 0x4000), scale, ref digits @ ..] = &words[..] else {
        return None;
    };
    let is_well_formed = count == digits.len() as i64
        && digits.iter().all(|it| (0..10_000).contains(it))
        && [weight.abs(), count, scale].iter().all(|it| (0..=MAX_EXPONENT).contains(it));
    if !is_well_formed {
        return None;
    }
    let whole = digits.iter().fold(BigInt::ZERO, |sum, it| sum * 10_000 + it);
    let value = BigDecimal::new(whole, (count - 1 - weight) * 4).with_scale(scale);
    Some(if sign == 0 { value } else { -value })
}
