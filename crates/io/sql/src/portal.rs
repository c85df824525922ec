//! Portals: statements that have their parameters, and whose rows are being read.
//!
//! As in PostgreSQL, a cursor is a portal that `DECLARE` has named. `FETCH` is another portal, which
//! takes the cursor's rows and sends them in a format of its own.

use std::{collections::HashMap, mem, sync::Arc};

use arrow_pg::datatypes::encode_recordbatch;
use datafusion::{
    arrow::{
        array::{RecordBatch, StringArray},
        datatypes::{DataType, Field},
    },
    common::DataFusionError,
};
use futures::{
    SinkExt, StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use parking_lot::Mutex;
use pgwire::{
    api::{
        portal::Format,
        results::{FieldInfo, Tag},
    },
    messages::{
        PgWireBackendMessage as Answer,
        copy::{CopyData, CopyDone, CopyOutResponse},
        data::DataRow,
        extendedquery::PortalSuspended,
        response::{EmptyQueryResponse, TransactionStatus},
    },
};

use crate::{
    connection::Connection,
    copy::CopyFormat,
    dialect::{self, Zone},
    engine::Plan,
    error::{Error, Result},
    session::Snapshot,
    spill::BATCH_ROWS,
    statement::{Command, Delivery},
};

const MAX_PORTALS: usize = 32;

pub type Portals = HashMap<String, Portal>;

#[derive(Clone, Default)]
pub enum Work {
    #[default]
    Nothing,
    Command(Command),
    Show(String),
    Query(Box<Plan>, Delivery),
    Fetch {
        cursor: String,
        count: usize,
    },
}

impl Work {
    /// The columns of the rows that it sends, if it sends them as rows.
    pub fn columns(&self, portals: &Portals) -> Result<Vec<Field>> {
        Ok(match self {
            Self::Show(name) => vec![Field::new(name, DataType::Utf8, false)],
            Self::Query(plan, Delivery::Rows) => plan.columns(),
            Self::Fetch { cursor, .. } => {
                portals.get(cursor).ok_or_else(|| Error::NoPortal(cursor.clone()))?.columns.clone()
            }
            Self::Nothing | Self::Command(_) | Self::Query(..) => Vec::new(),
        })
    }
}

pub struct Portal {
    pub work: Work,
    columns: Vec<Field>,
    /// The columns as the client is told them, each with the format that it asked for.
    pub fields: Arc<Vec<FieldInfo>>,
    /// What its query sees, if that was fixed before it started.
    snapshot: Option<Arc<Snapshot>>,
    /// Those not yet sent, once it has started.
    rows: Option<Rows>,
}

impl Portal {
    pub fn new(work: Work, format: &Format, portals: &Portals) -> Result<Self> {
        let columns = work.columns(portals)?;
        if columns.is_empty() && matches!(work, Work::Query(_, Delivery::Rows)) {
            return Err(Error::Unsupported("a result with no columns".into()));
        }
        if matches!(format, Format::Individual(codes) if codes.len() != columns.len()) {
            return Err(Error::Protocol("the number of result formats is wrong"));
        }
        let fields = dialect::describe(&columns, format)?.into();
        Ok(Self { fields, work, columns, snapshot: None, rows: None })
    }
}

struct Rows {
    /// The lock is never waited for. It only lets a portal be shared with a future.
    batches: Mutex<BoxStream<'static, Result<RecordBatch, DataFusionError>>>,
    /// What is left of the last batch.
    rest: Option<RecordBatch>,
    zone: Option<Zone>,
}

impl Rows {
    /// Up to `max_rows` rows, or `None` at the end.
    async fn next(
        &mut self,
        max_rows: usize,
        fields: &Arc<Vec<FieldInfo>>,
    ) -> Result<Option<Vec<DataRow>>> {
        if self.rest.is_none() {
            self.rest = self.batches.get_mut().try_next().await?;
        }
        let Some(batch) = self.rest.take() else { return Ok(None) };
        // A window or an outer join can make one batch of a whole table.
        let taken = batch.num_rows().min(max_rows).min(BATCH_ROWS);
        if taken < batch.num_rows() {
            self.rest = Some(batch.slice(taken, batch.num_rows() - taken));
        }
        let batch = dialect::encode_columns(batch.slice(0, taken), fields, self.zone.as_ref())?;
        Ok(Some(encode_recordbatch(fields.clone(), batch).collect::<Result<_, _>>()?))
    }
}

impl Connection {
    pub fn keep(&mut self, name: String, portal: Portal) -> Result<()> {
        if self.portals.len() >= MAX_PORTALS {
            return Err(Error::Limit("too many open portals and cursors"));
        }
        self.portals.insert(name, portal);
        Ok(())
    }

    /// Runs a portal until it ends, or has sent `max_rows` rows.
    pub async fn run(&mut self, portal: &mut Portal, max_rows: usize) -> Result<()> {
        if !matches!(portal.work, Work::Nothing | Work::Command(_)) {
            self.refuse_if_failed()?;
        }
        let tag = match portal.work.clone() {
            Work::Nothing => {
                return self.send(Answer::EmptyQueryResponse(EmptyQueryResponse::new())).await;
            }
            Work::Command(command) => Some(Tag::new(self.obey(&command)?)),
            Work::Show(_) => {
                let fields = portal.fields.clone();
                let sent = self.send_rows(portal, &fields, max_rows).await?;
                (sent < max_rows).then(|| Tag::new("SHOW"))
            }
            Work::Query(_, Delivery::Rows) => {
                let fields = portal.fields.clone();
                let sent = self.send_rows(portal, &fields, max_rows).await?;
                (sent < max_rows).then(|| Tag::new("SELECT").with_rows(sent))
            }
            Work::Query(plan, Delivery::Copy(format)) => Some(self.copy(plan, &format).await?),
            Work::Query(plan, Delivery::Cursor(name)) => Some(self.declare(name, plan).await?),
            Work::Fetch { cursor, count } => {
                let sent = self.fetch(&cursor, portal, count.min(max_rows)).await?;
                portal.work = Work::Fetch { cursor, count: count - sent };
                (sent < max_rows).then(|| Tag::new("FETCH").with_rows(sent))
            }
        };
        self.send(match tag {
            Some(tag) => Answer::CommandComplete(tag.into()),
            None => Answer::PortalSuspended(PortalSuspended::new()),
        })
        .await
    }

    /// In a block, fixes the moment that a query sees, even if it reads no table. A driver's cursor is a portal
    /// that is bound now and executed later, and as in PostgreSQL it sees the books as they are now.
    pub async fn fix_moment(&mut self, portal: &mut Portal) -> Result<()> {
        if self.session.status() == TransactionStatus::Transaction
            && matches!(portal.work, Work::Query(_, Delivery::Rows))
            && portal.snapshot.is_none()
        {
            portal.snapshot.insert(self.session.snapshot()).timestamp().await?;
        }
        Ok(())
    }

    /// Starts the portal, unless it has started.
    async fn rows<'a>(&mut self, portal: &'a mut Portal) -> Result<&'a mut Rows> {
        if let Some(rows) = portal.rows.take() {
            return Ok(portal.rows.insert(rows));
        }
        self.fix_moment(portal).await?;
        let batches = match &portal.work {
            Work::Query(plan, Delivery::Rows) => {
                let snapshot = portal.snapshot.take().unwrap_or_else(|| self.session.snapshot());
                self.slot.server.engine.run(plan, snapshot).await?.fuse().boxed()
            }
            Work::Show(name) => {
                let value = Arc::new(StringArray::from(vec![self.session.show(name).await?]));
                let batch = RecordBatch::try_from_iter([(name, value as _)]);
                stream::iter([batch.map_err(DataFusionError::from)]).boxed()
            }
            _ => return Err(Error::Unsupported("FETCH from a portal that is not a query".into())),
        };
        Ok(portal.rows.insert(Rows {
            batches: batches.into(),
            rest: None,
            zone: self.session.zone().cloned(),
        }))
    }

    /// Sends up to `max_rows` rows, no faster than the client reads them, and returns how many.
    async fn send_rows(
        &mut self,
        source: &mut Portal,
        fields: &Arc<Vec<FieldInfo>>,
        max_rows: usize,
    ) -> Result<usize> {
        let (rows, mut sent) = (self.rows(source).await?, 0);
        while sent < max_rows
            && let Some(batch) = rows.next(max_rows - sent, fields).await?
        {
            sent += batch.len();
            for row in batch {
                self.socket.feed(Answer::DataRow(row)).await?;
            }
        }
        Ok(sent)
    }

    async fn declare(&mut self, name: String, plan: Box<Plan>) -> Result<Tag> {
        if self.session.status() == TransactionStatus::Idle {
            return Err(Error::NoBlock("DECLARE CURSOR"));
        }
        if self.portals.contains_key(&name) {
            return Err(Error::DuplicateCursor(name));
        }
        let query = Work::Query(plan, Delivery::Rows);
        let mut cursor = Portal::new(query, &Format::UnifiedText, &self.portals)?;
        // It sees the books as they are now, and not as they are at the first `FETCH`.
        self.rows(&mut cursor).await?;
        self.keep(name, cursor)?;
        Ok(Tag::new("DECLARE CURSOR"))
    }

    async fn fetch(&mut self, name: &str, fetch: &Portal, count: usize) -> Result<usize> {
        // Since `fetch` was bound, the name may have been given to another cursor.
        let cursor = self.portals.remove(name).filter(|it| it.columns == fetch.columns);
        let mut cursor = cursor.ok_or_else(|| Error::NoPortal(name.into()))?;
        let sent = self.send_rows(&mut cursor, &fetch.fields, count).await?;
        self.portals.insert(name.into(), cursor);
        Ok(sent)
    }

    async fn copy(&mut self, plan: Box<Plan>, format: &CopyFormat) -> Result<Tag> {
        let is_binary = matches!(format, CopyFormat::Binary);
        let values = Format::from(i16::from(is_binary));
        let mut query = Portal::new(Work::Query(plan, Delivery::Rows), &values, &self.portals)?;
        let fields = query.fields.clone();
        let width = i16::try_from(fields.len()).or(Err(Error::Limit("too many columns")))?;
        let rows = self.rows(&mut query).await?;
        let response =
            CopyOutResponse::new(is_binary.into(), width, vec![is_binary.into(); fields.len()]);
        self.send(Answer::CopyOutResponse(response)).await?;

        // Clients expect one line to a message, but the binary header together with the first row.
        let (mut message, mut sent) = (format.header(&fields), 0);
        if !is_binary {
            self.send_copied(&mut message).await?;
        }
        while let Some(batch) = rows.next(usize::MAX, &fields).await? {
            sent += batch.len();
            for row in batch {
                format.write(&row, &mut message);
                self.send_copied(&mut message).await?;
            }
        }
        format.write_trailer(&mut message);
        self.send_copied(&mut message).await?;
        self.send(Answer::CopyDone(CopyDone::new())).await?;
        Ok(Tag::new("COPY").with_rows(sent))
    }

    async fn send_copied(&mut self, message: &mut bytes::BytesMut) -> Result<()> {
        if message.is_empty() {
            return Ok(());
        }
        self.send(Answer::CopyData(CopyData::new(mem::take(message).freeze()))).await
    }
}

#[tokio::test]
async fn a_large_batch_goes_out_in_pieces_so_that_its_session_can_end_between_them() {
    let column = Arc::new(StringArray::from(vec!["x"; 2 * BATCH_ROWS + 1]));
    let batch = RecordBatch::try_from_iter([("text", column as _)]).unwrap();
    let columns = [Field::new("text", DataType::Utf8, false)];
    let fields = dialect::describe(&columns, &Format::UnifiedText).unwrap().into();
    let batches = stream::iter([Ok(batch)]).boxed().into();
    let (mut rows, mut sizes) = (Rows { batches, rest: None, zone: None }, Vec::new());
    while let Some(piece) = rows.next(usize::MAX, &fields).await.unwrap() {
        sizes.push(piece.len());
    }
    assert_eq!(sizes, [BATCH_ROWS, BATCH_ROWS, 1]);
}
