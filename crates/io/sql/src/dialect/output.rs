//! Results, written as PostgreSQL writes them.

use std::sync::Arc;

use arrow_pg::datatypes::field_into_pg_type;
use datafusion::{
    arrow::{
        array::{ArrayRef, AsArray, BinaryArray, LargeStringArray, RecordBatch},
        compute,
        datatypes::{DataType, Field},
    },
    common::Result,
};
use pgwire::{
    api::{
        portal::Format,
        results::{FieldFormat, FieldInfo},
    },
    error::PgWireResult,
};

use super::{
    JSONB_VERSION, Zone, cast,
    names::column_title,
    number,
    value::{self, Type, Value},
};

/// The columns' names and types, as the client is told them.
pub fn describe(columns: &[Field], format: &Format) -> PgWireResult<Vec<FieldInfo>> {
    let describe = |(index, column): (usize, &Field)| {
        let kind = match Type::of(column.data_type()) {
            Some(kind @ (Type::Json | Type::Jsonb)) => kind.on_the_wire(),
            _ if matches!(column.data_type(), DataType::Decimal256(..)) => {
                Type::Numeric.on_the_wire()
            }
            _ if column.data_type().is_null() => Type::Text.on_the_wire(),
            _ => field_into_pg_type(&column.clone().into())?,
        };
        let name = column_title(column.name()).into();
        let field = FieldInfo::new(name, None, None, kind, format.format_for(index));
        Ok(match *column.data_type() {
            // Told less, DuckDB would round to a double.
            DataType::Decimal128(precision, scale @ 0..) => {
                field.with_type_modifier(numeric_modifier(precision.into(), scale.into()))
            }
            _ => field,
        })
    };
    columns.iter().enumerate().map(describe).collect()
}

/// PostgreSQL's `typmod` for `numeric(precision, scale)`.
pub fn numeric_modifier(precision: i32, scale: i32) -> i32 {
    (precision << 16 | scale) + 4
}

/// Replaces the columns that `arrow-pg` would write otherwise with their text or their bytes.
pub fn encode_columns(
    batch: RecordBatch,
    fields: &[FieldInfo],
    zone: Option<&Zone>,
) -> Result<RecordBatch> {
    if fields.is_empty() {
        return Ok(batch);
    }
    let columns = batch.columns().iter().zip(fields).map(|(column, field)| {
        Ok((field.name(), without_nul(encode(column, field.format(), zone)?)?))
    });
    Ok(RecordBatch::try_from_iter(columns.collect::<Result<Vec<_>>>()?)?)
}

/// PostgreSQL's text never has a NUL, and psql ends a value at one. It would show the id `a\0x` as `a`,
/// which may be another transfer's. So a NUL is sent as the replacement character.
pub fn as_sent(text: &str) -> String {
    text.replace('\0', "\u{FFFD}")
}

fn without_nul(column: ArrayRef) -> Result<ArrayRef> {
    if !column.data_type().is_string() {
        return Ok(column);
    }
    let texts = compute::cast(&column, &DataType::LargeUtf8)?;
    let texts = texts.as_string::<i64>();
    if !texts.iter().flatten().any(|text| text.contains('\0')) {
        return Ok(column);
    }
    let texts = texts.iter().map(|text| text.map(as_sent));
    Ok(Arc::new(LargeStringArray::from_iter(texts)))
}

fn encode(column: &ArrayRef, format: FieldFormat, zone: Option<&Zone>) -> Result<ArrayRef> {
    let values =
        || (0..column.len()).map(|row| value::read(column, row)).collect::<Result<Vec<_>>>();
    match (Type::of(column.data_type()), format) {
        (Some(Type::Numeric), FieldFormat::Binary) => {
            let bytes = values()?.into_iter().map(|it| Some(number::to_binary(it?.numeric())));
            Ok(Arc::new(BinaryArray::from_iter(bytes)))
        }
        // `arrow-pg` would send a NULL interval as zero.
        (Some(Type::Interval), FieldFormat::Binary) => {
            let bytes = values()?.into_iter().map(|it| Some(it?.interval().to_binary()));
            Ok(Arc::new(BinaryArray::from_iter(bytes)))
        }
        (Some(Type::Jsonb), FieldFormat::Binary) => {
            let versioned = |it: Value| [&[JSONB_VERSION], it.text().as_bytes()].concat();
            Ok(Arc::new(BinaryArray::from_iter(values()?.into_iter().map(|it| it.map(versioned)))))
        }
        (None | Some(Type::Integer | Type::Bigint | Type::Boolean | Type::Text), _)
        | (_, FieldFormat::Binary) => Ok(column.clone()),
        (Some(source), FieldFormat::Text) => {
            let print = |value: Value| match zone {
                Some(zone) if source == Type::Timestamptz => zone.print(&value).map(Value::Text),
                _ => Ok(Value::Text(cast::print(&value, source))),
            };
            let texts = values()?.into_iter().map(|it| it.map(print).transpose());
            value::write(&texts.collect::<Result<Vec<_>>>()?, &Type::Text.stored())
        }
    }
}
