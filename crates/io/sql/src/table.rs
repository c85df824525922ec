//! What all tables have in common: typed columns, and scans in parallel.

use std::{fmt, sync::Arc};

use async_trait::async_trait;
use datafusion::{
    arrow::{
        array::{
            ArrayRef, BooleanArray, Date32Array, Decimal128Array, Int64Array, ListArray,
            RecordBatch, RecordBatchOptions, StringArray, TimestampMicrosecondArray,
        },
        datatypes::{Field, Int64Type, Schema, SchemaRef},
    },
    catalog::{Session, TableProvider},
    common::Result,
    datasource::TableType,
    execution::{SendableRecordBatchStream, TaskContext},
    logical_expr::{Expr, TableProviderFilterPushDown},
    physical_plan::{
        ExecutionPlan,
        stream::RecordBatchStreamAdapter,
        streaming::{PartitionStream, StreamingTableExec},
    },
};
use futures::{
    Stream, StreamExt, TryStreamExt,
    future::BoxFuture,
    stream::{self, BoxStream},
};
use tally_client::{AccountId, Client, Cluster, Error, Tag, Timestamp};
use tally_ledger::{Day, actions, keys, metadata};
use tally_types::{ScanKind, Scanned, Span};

use crate::{bounds, error::from_scan, session::Snapshot};

/// How many ranges one scan reads at once. Each has one page on its way.
const PARALLEL_SCANS: usize = 8;
/// How many look-ups in an index one scan has under way.
pub const LOOKUP_WINDOW: usize = 16;

/// A column's type, and how to get it from a `T`.
pub enum Column<T> {
    Id(fn(&T) -> u64),
    MaybeId(fn(&T) -> Option<u64>),
    Amount(fn(&T) -> i64),
    MaybeAmount(fn(&T) -> Option<i64>),
    Number(fn(&T) -> u64),
    MaybeNumber(fn(&T) -> Option<u64>),
    Numbers(fn(&T) -> Vec<u64>),
    Text(fn(&T) -> &str),
    MaybeText(fn(&T) -> Option<&str>),
    /// Null if it is empty.
    Metadata(fn(&T) -> &str),
    /// A JSON array of strings, or null if there are none.
    Tags(fn(&T) -> &[Tag]),
    Flag(fn(&T) -> bool),
    Date(fn(&T) -> Day),
    Time(fn(&T) -> Timestamp),
    MaybeTime(fn(&T) -> Option<Timestamp>),
}

impl<T> Column<T> {
    fn array(&self, rows: &[T]) -> ArrayRef {
        let numeric = |array: Decimal128Array| -> ArrayRef {
            Arc::new(array.with_precision_and_scale(20, 0).expect("20 digits are allowed"))
        };
        let (rows, number) = (rows.iter(), |it: u64| i64::try_from(it).unwrap_or(i64::MAX));
        match self {
            Self::Id(get) => numeric(rows.map(|it| i128::from(get(it))).collect()),
            Self::MaybeId(get) => numeric(rows.map(|it| get(it).map(i128::from)).collect()),
            Self::Amount(get) => numeric(rows.map(|it| i128::from(get(it))).collect()),
            Self::MaybeAmount(get) => numeric(rows.map(|it| get(it).map(i128::from)).collect()),
            Self::Number(get) => Arc::new(Int64Array::from_iter_values(rows.map(get).map(number))),
            Self::MaybeNumber(get) => {
                Arc::new(Int64Array::from_iter(rows.map(|it| get(it).map(number))))
            }
            Self::Numbers(get) => Arc::new(ListArray::from_iter_primitive::<Int64Type, _, _>(
                rows.map(|it| Some(get(it).into_iter().map(number).map(Some))),
            )),
            Self::Text(get) => Arc::new(StringArray::from_iter_values(rows.map(get))),
            Self::MaybeText(get) => Arc::new(StringArray::from_iter(rows.map(get))),
            Self::Metadata(get) => Arc::new(StringArray::from_iter(
                rows.map(get).map(|text| (!text.is_empty()).then(|| metadata::searchable(text))),
            )),
            Self::Tags(get) => Arc::new(StringArray::from_iter(
                rows.map(get)
                    .map(|tags| (!tags.is_empty()).then(|| serde_json::json!(tags).to_string())),
            )),
            Self::Flag(get) => Arc::new(BooleanArray::from_iter(rows.map(|it| Some(get(it))))),
            Self::Date(get) => {
                Arc::new(Date32Array::from_iter_values(rows.map(|it| get(it).number() as i32)))
            }
            Self::MaybeTime(get) => {
                let times = rows.map(|it| get(it).map(|time| number(time.0 / 1000)));
                Arc::new(TimestampMicrosecondArray::from_iter(times).with_timezone("+00:00"))
            }
            Self::Time(get) => {
                let times = rows.map(|it| number(get(it).0 / 1000));
                Arc::new(TimestampMicrosecondArray::from_iter_values(times).with_timezone("+00:00"))
            }
        }
    }

    fn field(&self, name: &str) -> Field {
        let nullable = matches!(
            self,
            Self::MaybeId(_)
                | Self::MaybeAmount(_)
                | Self::MaybeNumber(_)
                | Self::MaybeText(_)
                | Self::Metadata(_)
                | Self::Tags(_)
                | Self::MaybeTime(_)
        );
        Field::new(name, self.array(&[]).data_type().clone(), nullable)
    }
}

/// Where a table's rows come from.
pub enum Source<T: 'static> {
    /// From the ledger, at the query's timestamp.
    Scan {
        /// The column with the account that the rows lie under.
        key: &'static str,
        /// The scan, given a timestamp at or before which no row is wanted.
        kind: fn(Timestamp) -> ScanKind,
        /// Reads a page of a scan at this timestamp.
        read: fn(Scanned, Timestamp) -> Result<Vec<T>, Error>,
    },
    /// By way of an index, if the query's filters allow that, and otherwise from another source.
    Indexed { look_up: fn(&Reading, &[Expr]) -> Option<Pages<T>>, otherwise: &'static Source<T> },
    /// From another source, with each page completed from rows that lie elsewhere.
    Joined { source: &'static Source<T>, complete: fn(&Reading, Vec<T>) -> Pages<T> },
    /// From the action log, at the query's timestamp.
    ActionLog(fn(Scanned, Timestamp) -> Result<Vec<T>, Error>),
    /// From the cluster as it is now.
    Present(fn(Client) -> BoxFuture<'static, Result<Vec<T>, Error>>),
}

pub struct Table<T: 'static> {
    pub columns: &'static [(&'static str, Column<T>)],
    pub source: Source<T>,
}

pub type Pages<T> = BoxStream<'static, Result<Vec<T>, Error>>;

type Reader<T> = Box<dyn Fn() -> Pages<T> + Send + Sync>;

/// What one query reads of one table.
#[derive(Clone)]
pub struct Reading {
    pub client: Client,
    pub at: Timestamp,
    /// The columns that the query uses.
    pub columns: Arc<[&'static str]>,
}

impl Reading {
    async fn new(snapshot: &Snapshot, columns: &[&'static str]) -> Result<Self, Error> {
        let (at, client) = (snapshot.timestamp().await?, snapshot.reader().await?);
        Ok(Self { client, at, columns: columns.into() })
    }
}

impl<T: Send + 'static> Source<T> {
    /// One reader for each part that can be read beside the others.
    async fn readers(
        &self,
        snapshot: &Snapshot,
        filters: &[Expr],
        columns: &[&'static str],
    ) -> Result<Vec<Reader<T>>, Error> {
        let (client, user_supplied) = (snapshot.client.clone(), snapshot.as_of.is_some());
        let blame = move |error: Error| error.at_timestamp(user_supplied);
        let (pieces, kind, read) = match *self {
            Source::Indexed { look_up, otherwise } => {
                let (reading, filters) = (Reading::new(snapshot, columns).await?, filters.to_vec());
                if look_up(&reading, &filters).is_none() {
                    return Box::pin(otherwise.readers(snapshot, &filters, columns)).await;
                }
                return Ok(vec![Box::new(move || {
                    let pages = look_up(&reading, &filters).expect("the filters are the same");
                    of_one_history(reading.client.clone(), pages).map_err(blame).boxed()
                })]);
            }
            Source::Joined { source, complete } => {
                let reading = Reading::new(snapshot, columns).await?;
                let readers = Box::pin(source.readers(snapshot, filters, columns)).await?;
                let joined = readers.into_iter().map(|reader| {
                    let reading = reading.clone();
                    let complete = move |rows| complete(&reading, rows).map_err(blame);
                    Box::new(move || reader().map_ok(complete.clone()).try_flatten().boxed()) as _
                });
                return Ok(joined.collect());
            }
            Source::Scan { key, kind, read } => {
                let mut accounts = bounds::of(key, filters);
                // A tenant finds what has an outside payer under any of its own accounts.
                if let Some((first, last)) =
                    client.cluster().tenant().map(|it| it.accounts().into_inner())
                    && key == "payer"
                    && accounts.iter().any(|range| *range.start() < first.0)
                {
                    accounts = vec![first.0..=last.0];
                }
                (pieces(&client, accounts).await, kind, read)
            }
            Source::ActionLog(read) => (actions::spans(None), ScanKind::Versions as _, read),
            Source::Present(list) => {
                return Ok(vec![Box::new(move || stream::once(list(client.clone())).boxed())]);
            }
        };
        let Reading { client, at, .. } = Reading::new(snapshot, columns).await?;
        // The engine reads only the part of history that lies in the scan's span of time.
        let (earliest, latest) = bounds::of_time(filters).map_or((0, 0), |it| it.into_inner());
        let (kind, through) = (kind(Timestamp(earliest).previous()), at.min(Timestamp(latest)));
        let readers = (0..pieces.len().clamp(1, PARALLEL_SCANS)).map(|first| {
            let share: Vec<_> =
                pieces.iter().skip(first).step_by(PARALLEL_SCANS).cloned().collect();
            let client = client.clone();
            Box::new(move || {
                let client = client.clone();
                let pages = stream::iter(share.clone()).flat_map(move |piece| {
                    of_one_history(client.clone(), client.clone().pages(piece, through, kind))
                });
                pages.map(move |page| read(page.map_err(blame)?, at)).boxed()
            }) as _
        });
        Ok(readers.collect())
    }
}

/// A blank cluster may have been restored while a page was read. Any other is not asked.
fn of_one_history<P>(
    client: Client,
    pages: impl Stream<Item = Result<P, Error>>,
) -> impl Stream<Item = Result<P, Error>> {
    pages.and_then(move |page| {
        let client = client.clone();
        async move { client.history().await.map(|_| page) }
    })
}

/// The keys of some accounts, cut where ranges start.
async fn pieces(client: &Client, accounts: bounds::Bounds) -> Vec<Span> {
    let span = |first, last| keys::span_of(AccountId(first), AccountId(last));
    let wanted = accounts.iter().map(|range| span(*range.start(), *range.end()));
    if accounts.iter().all(|range| range.start() == range.end()) {
        return wanted.collect();
    }
    let ranges = client.pieces(span(*accounts[0].start(), u64::MAX)).await;
    let cut = wanted.flat_map(|wanted| {
        let touched = ranges.iter().filter(|range| range.overlaps(&wanted));
        let parts = touched.map(|range| Span {
            start: (&range.start).max(&wanted.start).clone(),
            end: (&range.end).min(&wanted.end).clone(),
        });
        parts.collect::<Vec<_>>()
    });
    cut.collect()
}

#[async_trait]
impl<T: Send + 'static> TableProvider for Table<T> {
    fn schema(&self) -> SchemaRef {
        let fields = self.columns.iter().map(|(name, column)| column.field(name));
        Arc::new(Schema::new(fields.collect::<Vec<_>>()))
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    fn supports_filters_pushdown(
        &self,
        filters: &[&Expr],
    ) -> Result<Vec<TableProviderFilterPushDown>> {
        Ok(vec![TableProviderFilterPushDown::Inexact; filters.len()])
    }

    async fn scan(
        &self,
        session: &dyn Session,
        projection: Option<&Vec<usize>>,
        filters: &[Expr],
        limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let snapshot = session.config().get_extension().expect("every query has a snapshot");
        let chosen = projection.cloned().unwrap_or_else(|| (0..self.columns.len()).collect());
        let schema = Arc::new(self.schema().project(&chosen)?);
        let columns: Arc<[_]> = chosen.iter().map(|index| &self.columns[*index].1).collect();
        let names: Vec<_> = chosen.iter().map(|index| self.columns[*index].0).collect();
        let readers = self.source.readers(&snapshot, filters, &names).await.map_err(from_scan)?;
        let parts = readers.into_iter().map(|reader| {
            Arc::new(Part { schema: schema.clone(), columns: columns.clone(), reader }) as _
        });
        let parts = parts.collect();
        Ok(Arc::new(StreamingTableExec::try_new(schema, parts, None, [], false, limit)?))
    }
}

struct Part<T: 'static> {
    schema: SchemaRef,
    columns: Arc<[&'static Column<T>]>,
    reader: Box<dyn Fn() -> Pages<T> + Send + Sync>,
}

impl<T: Send + 'static> PartitionStream for Part<T> {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn execute(&self, _: Arc<TaskContext>) -> SendableRecordBatchStream {
        let (schema, columns) = (self.schema.clone(), self.columns.clone());
        let batches = (self.reader)().map_err(from_scan).map(move |rows| {
            let rows = rows?;
            let arrays = columns.iter().map(|column| column.array(&rows)).collect();
            let counted = RecordBatchOptions::new().with_row_count(Some(rows.len()));
            Ok(RecordBatch::try_new_with_options(schema.clone(), arrays, &counted)?)
        });
        Box::pin(RecordBatchStreamAdapter::new(self.schema.clone(), batches))
    }
}

impl<T> fmt::Debug for Table<T> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_list().entries(self.columns.iter().map(|(name, _)| name)).finish()
    }
}

impl<T> fmt::Debug for Part<T> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.schema.fmt(f)
    }
}
