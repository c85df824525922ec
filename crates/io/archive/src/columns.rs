//! The files' schema, and one row group in memory.

use std::{
    ops::Range,
    sync::{Arc, LazyLock},
};

use bytes::Bytes;
use parquet::{
    basic::{Compression, Encoding, ZstdLevel},
    column::reader::ColumnReaderImpl,
    data_type::{ByteArray, ByteArrayType, DataType, Int64Type},
    file::{
        metadata::{ColumnChunkMetaData, RowGroupMetaData},
        properties::{EnabledStatistics, WriterProperties, WriterPropertiesBuilder},
        serialized_reader::SerializedPageReader,
        writer::SerializedRowGroupWriter,
    },
    schema::{parser::parse_message_type, types::SchemaDescriptor},
};

use crate::{Error, Result, decompress::Decompressing};

/// The values of one column, any of which may be null. One that was not read has only nulls.
pub struct Column<T: DataType> {
    /// Those that are not null.
    values: Vec<T::T>,
    /// One for each row: 1 if it has a value, and 0 if not.
    levels: Vec<i16>,
    /// Once it has been read: the place in `values` of each row's, if it has one.
    places: Vec<u32>,
}

impl<T: DataType> Default for Column<T> {
    fn default() -> Self {
        Self { values: Vec::new(), levels: Vec::new(), places: Vec::new() }
    }
}

impl<T: DataType> Column<T> {
    /// Gives a row its value. The rows since the last that was given one are null.
    fn set_value(&mut self, row: usize, value: T::T) {
        assert!(self.levels.len() <= row, "rows are written in order");
        self.levels.resize(row, 0);
        self.levels.push(1);
        self.values.push(value);
    }

    fn value(&self, row: usize) -> Option<&T::T> {
        (self.levels.get(row) == Some(&1)).then(|| &self.values[self.places[row] as usize])
    }

    fn write(&mut self, rows: usize, group: &mut SerializedRowGroupWriter<Vec<u8>>) -> Result<()> {
        self.levels.resize(rows, 0);
        let mut writer = group.next_column()?.expect("the schema has every column");
        writer.typed::<T>().write_batch(&self.values, Some(&self.levels), None)?;
        Ok(writer.close()?)
    }

    /// Decodes some rows of the column `name`, from the bytes of its row group.
    pub fn read(name: Name, layout: &Layout, bytes: &Bytes, rows: Range<usize>) -> Result<Self> {
        let (descriptor, place) = (SCHEMA.column(name as usize), &layout.chunks[name as usize]);
        let chunk = ColumnChunkMetaData::builder(descriptor.clone())
            .set_data_page_offset(place.start.into())
            .set_total_compressed_size((place.end - place.start).into())
            .build()?;
        let pages = SerializedPageReader::new(Arc::new(bytes.clone()), &chunk, layout.rows, None)?;
        let mut reader = ColumnReaderImpl::<T>::new(descriptor, Box::new(Decompressing(pages)));
        reader.skip_records(rows.start)?;
        let (mut column, rows) = (Self::default(), rows.len());
        reader.read_records(rows, Some(&mut column.levels), None, &mut column.values)?;
        if column.levels.len() != rows {
            return Err(Error::Damaged("a column is too short"));
        }
        let mut passed = 0;
        let place = |level: &i16| {
            passed += *level as u32;
            passed.saturating_sub(1)
        };
        column.places = column.levels.iter().map(place).collect();
        Ok(column)
    }
}

impl Column<Int64Type> {
    pub fn set(&mut self, row: usize, value: i64) {
        self.set_value(row, value);
    }

    pub fn get(&self, row: usize) -> Option<i64> {
        self.value(row).copied()
    }
}

impl Column<ByteArrayType> {
    pub fn set(&mut self, row: usize, value: impl AsRef<[u8]>) {
        // Most columns repeat themselves, and a clone allocates nothing.
        let same = self.values.last().filter(|last| last.data() == value.as_ref()).cloned();
        self.set_value(row, same.unwrap_or_else(|| ByteArray::from(value.as_ref())));
    }

    pub fn get(&self, row: usize) -> Option<&[u8]> {
        self.value(row).map(ByteArray::data)
    }
}

/// Declares each column once: its name, its types in Rust and in Parquet, and its encoding.
macro_rules! columns {
    ($($name:ident: $type:ident, $physical:literal, $logical:literal, $encoding:ident;)*) => {
        /// One row group.
        #[derive(Default)]
        pub struct Columns {
            pub rows: usize,
            $(pub $name: Column<$type>,)*
        }

        /// The columns, in the schema's order.
        #[derive(Clone, Copy, PartialEq, Eq)]
        #[allow(non_camel_case_types, reason = "they are the columns' own names")]
        pub enum Name {
            $($name,)*
        }

        const MESSAGE_TYPE: &str = concat!(
            "message history {",
            $("OPTIONAL ", $physical, " ", stringify!($name), " ", $logical, ";",)*
            "}"
        );

        const ENCODINGS: &[(&str, Encoding)] = &[$((stringify!($name), Encoding::$encoding),)*];

        impl Columns {
            pub fn write(mut self, group: &mut SerializedRowGroupWriter<Vec<u8>>) -> Result<()> {
                $(self.$name.write(self.rows, group)?;)*
                Ok(())
            }

            /// Decodes some rows of the wanted columns, from the bytes of a row group.
            pub fn read(
                layout: &Layout,
                bytes: &Bytes,
                rows: Range<usize>,
                is_wanted: impl Fn(Name) -> bool,
            ) -> Result<Self> {
                let mut columns = Self { rows: rows.len(), ..Self::default() };
                $(if is_wanted(Name::$name) {
                    columns.$name = Column::read(Name::$name, layout, bytes, rows.clone())?;
                })*
                Ok(columns)
            }
        }
    };
}

columns! {
    part:         ByteArrayType, "BINARY", "(STRING)",             RLE_DICTIONARY;
    timestamp:    Int64Type,     "INT64",  "",                     DELTA_BINARY_PACKED;
    account:      Int64Type,     "INT64",  "(INTEGER(64, false))", DELTA_BINARY_PACKED;
    payer:        Int64Type,     "INT64",  "(INTEGER(64, false))", PLAIN;
    id:           ByteArrayType, "BINARY", "(STRING)",             DELTA_LENGTH_BYTE_ARRAY;
    step:         Int64Type,     "INT64",  "",                     RLE_DICTIONARY;
    amount:       Int64Type,     "INT64",  "",                     PLAIN;
    balance:      Int64Type,     "INT64",  "",                     PLAIN;
    currency:     ByteArrayType, "BINARY", "(STRING)",             RLE_DICTIONARY;
    status:       ByteArrayType, "BINARY", "(STRING)",             RLE_DICTIONARY;
    kind:         ByteArrayType, "BINARY", "(STRING)",             RLE_DICTIONARY;
    reason:       ByteArrayType, "BINARY", "(STRING)",             RLE_DICTIONARY;
    metadata:     ByteArrayType, "BINARY", "(STRING)",             DELTA_LENGTH_BYTE_ARRAY;
    reference:    ByteArrayType, "BINARY", "(STRING)",             DELTA_LENGTH_BYTE_ARRAY;
    effective_at: Int64Type,     "INT64",  "",                     PLAIN;
    reverses_payer: Int64Type,   "INT64",  "(INTEGER(64, false))", PLAIN;
    reverses_id:  ByteArrayType, "BINARY", "(STRING)",             DELTA_LENGTH_BYTE_ARRAY;
    key:          ByteArrayType, "BINARY", "",                     DELTA_BYTE_ARRAY;
    cause:        ByteArrayType, "BINARY", "",                     DELTA_LENGTH_BYTE_ARRAY;
    tie:          Int64Type,     "INT64",  "",                     PLAIN;
    value:        ByteArrayType, "BINARY", "",                     RLE_DICTIONARY;
    minimum:      Int64Type,     "INT64",  "",                     RLE_DICTIONARY;
    reservations: ByteArrayType, "BINARY", "",                     PLAIN;
    memo:         ByteArrayType, "BINARY", "",                     DELTA_LENGTH_BYTE_ARRAY;
    refusal:      ByteArrayType, "BINARY", "",                     RLE_DICTIONARY;
    delay:        Int64Type,     "INT64",  "",                     PLAIN;
    incarnation:  Int64Type,     "INT64",  "",                     RLE_DICTIONARY;
}

pub static SCHEMA: LazyLock<SchemaDescriptor> = LazyLock::new(|| {
    SchemaDescriptor::new(Arc::new(parse_message_type(MESSAGE_TYPE).expect("it is well formed")))
});

/// Where a row group's columns lie within it. Parquet's own description takes fifty times the memory.
pub struct Layout {
    pub rows: usize,
    chunks: [Range<u32>; ENCODINGS.len()],
}

impl Layout {
    /// Takes a row group that begins at byte `start`. Columns are found by name, so a later version can add more.
    pub fn of(group: &RowGroupMetaData, start: u64) -> Option<Self> {
        let place = |(name, _): &(&str, _)| {
            let chunk = group.columns().iter().find(|it| it.column_descr().name() == *name)?;
            let offset = chunk.dictionary_page_offset().unwrap_or(chunk.data_page_offset());
            let from = u32::try_from(offset.checked_sub_unsigned(start)?).ok()?;
            Some(from..from.checked_add(chunk.compressed_size().try_into().ok()?)?)
        };
        let chunks = ENCODINGS.iter().map(place).collect::<Option<Vec<_>>>()?;
        Some(Self { rows: group.num_rows().try_into().ok()?, chunks: chunks.try_into().ok()? })
    }
}

/// How the columns are stored. Only those that a reader can skip row groups by have statistics.
pub fn properties() -> WriterProperties {
    let common = WriterProperties::builder()
        .set_compression(Compression::ZSTD(ZstdLevel::default()))
        .set_statistics_enabled(EnabledStatistics::None)
        .set_offset_index_disabled(true);
    let with_encoding = |all: WriterPropertiesBuilder, &(name, encoding): &(&str, _)| match encoding
    {
        Encoding::RLE_DICTIONARY => all,
        _ => (all.set_column_dictionary_enabled(name.into(), false))
            .set_column_encoding(name.into(), encoding),
    };
    let with_statistics = |all: WriterPropertiesBuilder, name: &str| {
        all.set_column_statistics_enabled(name.into(), EnabledStatistics::Chunk)
    };
    let encoded = ENCODINGS.iter().fold(common, with_encoding);
    ["part", "timestamp", "account"].into_iter().fold(encoded, with_statistics).build()
}
