//! PostgreSQL's types, their values, and how Arrow stores them.

use std::sync::Arc;

use bigdecimal::{BigDecimal, num_bigint::BigInt};
use chrono::{DateTime, NaiveDate, NaiveDateTime};
use datafusion::{
    arrow::{
        array::{
            Array, ArrayRef, AsArray, BooleanArray, PrimitiveArray, StringArray, new_null_array,
        },
        compute,
        datatypes::{
            ArrowPrimitiveType, DataType, Date32Type, Decimal128Type, Decimal256Type,
            DurationMicrosecondType, Float64Type, Int32Type, Int64Type, IntervalMonthDayNano,
            IntervalMonthDayNanoType, IntervalUnit, TimeUnit, TimestampMicrosecondType, i256,
        },
    },
    common::{Result, ScalarValue},
};
use pgwire::api::Type as Wire;

use super::{interval::Interval, number, out_of_range, time, unsupported};

/// The most decimal places of a numeric whose scale is known when the query is planned.
const MAX_FIXED_SCALE: i64 = 18;
/// A numeric whose scale depends on its value, such as a quotient. It prints without trailing
/// zeros.
pub const VARIABLE_NUMERIC: DataType = DataType::Decimal256(76, 38);
/// The most digits before the point in a [`VARIABLE_NUMERIC`]. The other twelve keep sums from
/// wrapping.
const MAX_VARIABLE_DIGITS: i64 = 26;
/// An interval between two times. Unlike other intervals, Arrow sorts it as PostgreSQL does.
pub const ELAPSED: DataType = DataType::Duration(TimeUnit::Microsecond);

/// A PostgreSQL type. A number or a time converts implicitly to the later ones of its group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Type {
    Integer,
    Bigint,
    Numeric,
    Double,
    Date,
    Timestamp,
    Timestamptz,
    Interval,
    Boolean,
    Text,
    Json,
    Jsonb,
}

impl Type {
    pub fn of(stored: &DataType) -> Option<Self> {
        Some(match stored {
            DataType::Int16 | DataType::Int32 => Self::Integer,
            DataType::Int64 | DataType::UInt64 => Self::Bigint,
            DataType::Decimal128(..) | DataType::Decimal256(..) => Self::Numeric,
            DataType::Float32 | DataType::Float64 => Self::Double,
            DataType::Date32 => Self::Date,
            DataType::Timestamp(_, None) => Self::Timestamp,
            DataType::Timestamp(_, Some(_)) => Self::Timestamptz,
            DataType::Interval(IntervalUnit::MonthDayNano) | &ELAPSED => Self::Interval,
            DataType::Boolean => Self::Boolean,
            DataType::Utf8 | DataType::LargeUtf8 | DataType::Utf8View => Self::Text,
            DataType::Binary => Self::Json,
            DataType::LargeBinary => Self::Jsonb,
            _ => return None,
        })
    }

    pub fn stored(self) -> DataType {
        match self {
            Self::Integer => DataType::Int32,
            Self::Bigint => DataType::Int64,
            Self::Numeric => VARIABLE_NUMERIC,
            Self::Double => DataType::Float64,
            Self::Date => DataType::Date32,
            Self::Timestamp => DataType::Timestamp(TimeUnit::Microsecond, None),
            Self::Timestamptz => DataType::Timestamp(TimeUnit::Microsecond, Some("+00:00".into())),
            Self::Interval => DataType::Interval(IntervalUnit::MonthDayNano),
            Self::Boolean => DataType::Boolean,
            Self::Text => DataType::Utf8,
            // These hold text too. They only have to differ from it, and from each other.
            Self::Json => DataType::Binary,
            Self::Jsonb => DataType::LargeBinary,
        }
    }

    pub fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }

    pub fn is_json(self) -> bool {
        matches!(self, Self::Json | Self::Jsonb)
    }

    /// The protocol's name for it.
    pub fn on_the_wire(self) -> Wire {
        match self {
            Self::Integer => Wire::INT4,
            Self::Bigint => Wire::INT8,
            Self::Numeric => Wire::NUMERIC,
            Self::Double => Wire::FLOAT8,
            Self::Date => Wire::DATE,
            Self::Timestamp => Wire::TIMESTAMP,
            Self::Timestamptz => Wire::TIMESTAMPTZ,
            Self::Interval => Wire::INTERVAL,
            Self::Boolean => Wire::BOOL,
            Self::Text => Wire::TEXT,
            Self::Json => Wire::JSON,
            Self::Jsonb => Wire::JSONB,
        }
    }

    pub fn is_exact_number(self) -> bool {
        self <= Self::Numeric
    }

    /// Whether PostgreSQL converts this type to `target` without being asked.
    pub fn widens_to(self, target: Self) -> bool {
        let numbers = target <= Self::Double;
        let times = self >= Self::Date && target <= Self::Timestamptz;
        self == target || (self < target && (numbers || times))
    }
}

/// How a numeric with this many decimal places is stored.
pub fn numeric(scale: i64) -> DataType {
    if scale > MAX_FIXED_SCALE {
        return VARIABLE_NUMERIC;
    }
    DataType::Decimal128(38, scale.max(0) as i8)
}

/// A value that is not NULL. A `timestamptz` is a `Time` in UTC, and JSON is `Text`.
#[derive(Clone, Debug)]
pub enum Value {
    Integer(i64),
    Numeric(BigDecimal),
    Double(f64),
    Date(NaiveDate),
    Time(NaiveDateTime),
    Interval(Interval),
    Boolean(bool),
    Text(String),
}

macro_rules! accessors {
    ($($name:ident: $variant:ident($type:ty)),*) => {
        impl Value {$(
            pub fn $name(&self) -> &$type {
                match self {
                    Self::$variant(it) => it,
                    other => panic!("{other:?} was not converted to its parameter's type"),
                }
            }
        )*}
        $(impl From<$type> for Value {
            fn from(it: $type) -> Self {
                Self::$variant(it)
            }
        })*
    };
}

accessors! {
    integer: Integer(i64), numeric: Numeric(BigDecimal), double: Double(f64), date: Date(NaiveDate),
    time: Time(NaiveDateTime), interval: Interval(Interval), boolean: Boolean(bool), text: Text(String)
}

pub fn read(array: &dyn Array, row: usize) -> Result<Option<Value>> {
    if array.data_type().is_null() || array.is_null(row) {
        return Ok(None);
    }
    let decimal = |digits: BigInt, scale: i8| BigDecimal::new(digits, scale.into());
    let time = |micros| DateTime::from_timestamp_micros(micros).ok_or_else(|| out_of_range("time"));
    if let Some(texts) = array.as_string_opt::<i32>() {
        return Ok(Some(texts.value(row).to_owned().into()));
    }
    let scalar = ScalarValue::try_from_array(array, row)?;
    Ok(Some(match scalar {
        ScalarValue::Int16(Some(it)) => i64::from(it).into(),
        ScalarValue::Int32(Some(it)) => i64::from(it).into(),
        ScalarValue::Int64(Some(it)) => it.into(),
        ScalarValue::UInt64(Some(it)) => {
            i64::try_from(it).map_err(|_| out_of_range("bigint"))?.into()
        }
        ScalarValue::Decimal128(Some(it), _, scale) => decimal(it.into(), scale).into(),
        ScalarValue::Decimal256(Some(it), _, scale) => {
            let value = decimal(BigInt::from_signed_bytes_le(&it.to_le_bytes()), scale);
            if i64::from(scale) > MAX_FIXED_SCALE { number::trimmed(&value) } else { value }.into()
        }
        ScalarValue::Float32(Some(it)) => f64::from(it).into(),
        ScalarValue::Float64(Some(it)) => it.into(),
        ScalarValue::Date32(Some(days)) => {
            Date32Type::to_naive_date_opt(days).ok_or_else(|| out_of_range("date"))?.into()
        }
        ScalarValue::TimestampMicrosecond(Some(it), _) => time(it)?.naive_utc().into(),
        ScalarValue::TimestampNanosecond(Some(it), _) => time(it / 1000)?.naive_utc().into(),
        ScalarValue::IntervalMonthDayNano(Some(it)) => {
            Interval::new(it.months.into(), it.days.into(), (it.nanoseconds / 1000).into())?.into()
        }
        ScalarValue::DurationMicrosecond(Some(it)) => Interval::elapsed(it).into(),
        ScalarValue::Boolean(Some(it)) => it.into(),
        ScalarValue::LargeUtf8(Some(it)) | ScalarValue::Utf8View(Some(it)) => it.into(),
        ScalarValue::Binary(Some(it)) | ScalarValue::LargeBinary(Some(it)) => {
            String::from_utf8_lossy(&it).into_owned().into()
        }
        _ => return Err(unsupported(format!("a value of type {}", array.data_type()))),
    }))
}

/// Stores values exactly, or fails.
pub fn write(values: &[Option<Value>], stored: &DataType) -> Result<ArrayRef> {
    fn primitive<T: ArrowPrimitiveType>(
        values: &[Option<Value>],
        stored: &DataType,
        convert: impl Fn(&Value) -> Option<T::Native>,
    ) -> Result<ArrayRef> {
        let error = || out_of_range(&Type::of(stored).map(Type::name).unwrap_or_default());
        let convert = |value| convert(value).ok_or_else(error);
        let converted = values.iter().map(|value| value.as_ref().map(convert).transpose());
        let array: PrimitiveArray<T> = converted.collect::<Result<_>>()?;
        Ok(Arc::new(array.with_data_type(stored.clone())))
    }
    let digits = |value: &Value, scale: i8, max_digits: i64| {
        let scaled = value.numeric().with_scale(scale.into());
        let fits = scaled == *value.numeric() && scaled.digits() as i64 <= max_digits;
        fits.then(|| scaled.into_bigint_and_scale().0)
    };
    match *stored {
        DataType::Null => Ok(new_null_array(stored, values.len())),
        DataType::Int32 => {
            primitive::<Int32Type>(values, stored, |it| (*it.integer()).try_into().ok())
        }
        DataType::Int64 => primitive::<Int64Type>(values, stored, |it| Some(*it.integer())),
        DataType::Decimal128(precision, scale) => {
            primitive::<Decimal128Type>(values, stored, |it| {
                digits(it, scale, precision.into())?.try_into().ok()
            })
        }
        DataType::Decimal256(_, scale) => primitive::<Decimal256Type>(values, stored, |it| {
            i256::from_string(&digits(it, scale, MAX_VARIABLE_DIGITS + 38)?.to_string())
        }),
        // Adding zero turns -0 into 0. Arrow would take the two for unequal.
        DataType::Float64 => primitive::<Float64Type>(values, stored, |it| {
            Some(it.double() + 0.0).filter(|it| it.is_finite())
        }),
        DataType::Date32 => primitive::<Date32Type>(values, stored, |it| {
            time::is_in_range(it.date()).then(|| Date32Type::from_naive_date(*it.date()))
        }),
        DataType::Timestamp(TimeUnit::Microsecond, _) => {
            primitive::<TimestampMicrosecondType>(values, stored, |it| {
                time::is_in_range(it.time()).then(|| time::micros(it.time()))
            })
        }
        DataType::Interval(IntervalUnit::MonthDayNano) => {
            primitive::<IntervalMonthDayNanoType>(values, stored, |it| {
                let Interval { months, days, micros } = *it.interval();
                Some(IntervalMonthDayNano::new(months, days, micros.checked_mul(1000)?))
            })
        }
        ELAPSED => primitive::<DurationMicrosecondType>(values, stored, |it| {
            it.interval().length().try_into().ok()
        }),
        DataType::Boolean => {
            let flags = values.iter().map(|it| it.as_ref().map(|it| *it.boolean()));
            Ok(Arc::new(BooleanArray::from_iter(flags)))
        }
        DataType::Utf8 => {
            let bytes: usize = values.iter().flatten().map(|it| it.text().len()).sum();
            i32::try_from(bytes).map_err(|_| out_of_range("the length of text"))?;
            Ok(Arc::new(StringArray::from_iter(
                values.iter().map(|it| it.as_ref().map(Value::text)),
            )))
        }
        DataType::Binary | DataType::LargeBinary => {
            Ok(compute::cast(&write(values, &DataType::Utf8)?, stored)?)
        }
        _ => Err(unsupported(format!("a result of type {stored}"))),
    }
}
