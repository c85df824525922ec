//! Errors, with the codes by which Postgres's clients know them.

use std::io;

use datafusion::{arrow::error::ArrowError, common::DataFusionError, sql::sqlparser};
use pgwire::{
    error::{ErrorInfo, PgWireError},
    messages::PgWireBackendMessage,
};
use tally_types::Denial;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot execute {0}: SQL on TallyDB is read-only")]
    ReadOnly(String),
    #[error("{0} is not supported")]
    Unsupported(String),
    #[error("invalid value for {name}: {problem}")]
    Setting { name: String, problem: &'static str },
    #[error("invalid byte sequence for encoding \"UTF8\": {0:#04x}")]
    Encoding(u8),
    #[error("unrecognized configuration parameter \"{0}\"")]
    NoSetting(String),
    #[error(
        "tallydb.as_of and tallydb.history must be set before the transaction's first query; end it first"
    )]
    SnapshotTaken,
    #[error("SET TRANSACTION ISOLATION LEVEL must be called before any query")]
    IsolationChosen,
    #[error("current transaction is aborted, commands ignored until end of transaction block")]
    Aborted,
    #[error("canceling statement due to {0}")]
    Canceled(&'static str),
    #[error("prepared statement \"{0}\" does not exist")]
    NoStatement(String),
    #[error("prepared statement \"{0}\" already exists")]
    DuplicateStatement(String),
    #[error("portal \"{0}\" does not exist")]
    NoPortal(String),
    #[error("cursor \"{0}\" already exists")]
    DuplicateCursor(String),
    #[error("savepoint \"{0}\" does not exist")]
    NoSavepoint(String),
    #[error("{0} can only be used in transaction blocks")]
    NoBlock(&'static str),
    #[error("database \"{0}\" does not exist; the only one is \"tallydb\"")]
    NoDatabase(String),
    #[error("this node accepts only TLS; set sslmode=verify-full")]
    Plaintext,
    #[error("password authentication failed: the password must be a valid token")]
    Password,
    #[error("terminating connection due to idle-session timeout")]
    IdleSession,
    #[error("terminating connection due to idle-in-transaction timeout")]
    IdleBlock,
    #[error("too many connections")]
    Crowded,
    #[error("{0}")]
    Limit(&'static str),
    #[error("{0}")]
    Protocol(&'static str),
    #[error(transparent)]
    Connect(#[from] tally_client::grpc::ConnectError),
    #[error(transparent)]
    Cluster(#[from] tally_client::Error),
    #[error(transparent)]
    Syntax(#[from] sqlparser::parser::ParserError),
    #[error("{}", explain(.0))]
    Query(#[from] DataFusionError),
    #[error("{}", if let PgWireError::UserError(it) = .0 { it.message.clone() } else { .0.to_string() })]
    Wire(#[from] PgWireError),
    #[error(transparent)]
    Socket(#[from] io::Error),
}

impl Error {
    /// The SQLSTATE.
    fn code(&self) -> &str {
        match self {
            Self::ReadOnly(_) => "25006",
            Self::Unsupported(_) => "0A000",
            Self::Setting { .. } => "22023",
            Self::Encoding(_) => "22021",
            Self::NoSetting(_) => "42704",
            Self::SnapshotTaken | Self::IsolationChosen => "25001",
            Self::Aborted => "25P02",
            Self::Canceled(_) => "57014",
            Self::NoStatement(_) => "26000",
            Self::DuplicateStatement(_) => "42P05",
            Self::NoPortal(_) => "34000",
            Self::DuplicateCursor(_) => "42P03",
            Self::NoSavepoint(_) => "3B001",
            Self::NoBlock(_) => "25P01",
            Self::NoDatabase(_) => "3D000",
            Self::Plaintext => "28000",
            Self::Password => "28P01",
            Self::IdleSession => "57P05",
            Self::IdleBlock => "25P03",
            Self::Crowded => "53300",
            Self::Limit(_) => "54000",
            Self::Connect(error) if error.is_passing() => "57P03",
            // PostgreSQL's "server rejected establishment of connection".
            Self::Connect(_) => "08004",
            Self::Cluster(error) => cluster_code(error),
            Self::Syntax(_) => "42601",
            Self::Query(error) => query_code(error),
            Self::Wire(PgWireError::UserError(info)) => &info.code,
            Self::Wire(PgWireError::FailedToParseParameter(_)) => "22P02",
            Self::Protocol(_) | Self::Wire(_) | Self::Socket(_) => "08P01",
        }
    }

    pub fn message(&self, severity: &str) -> PgWireBackendMessage {
        PgWireBackendMessage::ErrorResponse(self.info(severity).into())
    }

    pub fn warning(&self) -> PgWireBackendMessage {
        PgWireBackendMessage::NoticeResponse(self.info("WARNING").into())
    }

    fn info(&self, severity: &str) -> ErrorInfo {
        // It may quote a stored value, in which a NUL would end the field and begin another.
        let text = self.to_string().replace('\0', "\u{FFFD}");
        ErrorInfo::new(severity.into(), self.code().into(), text)
    }
}

/// Carries a scan's failure through DataFusion.
pub fn from_scan(error: tally_client::Error) -> DataFusionError {
    DataFusionError::External(error.blaming("tallydb.as_of").into())
}

fn cluster_code(error: &tally_client::Error) -> &'static str {
    use tally_client::Error::*;
    match error {
        Invalid(_) => "22023",
        Denied(Denial::Unauthenticated) => "28000",
        Denied(Denial::Forbidden) => "42501",
        // PostgreSQL's "snapshot too old".
        HistoryChanged(_) => "72000",
        // Its "object not in prerequisite state".
        Fenced(_) => "55000",
        Unintelligible | IdConflict(_) => "XX000",
        // Worth trying again.
        Overloaded | DiskFull | Unavailable | ClockUncertain | Archive(_) | Importing
        | OutcomeUnknown | ReasonArchived(_) => "57P03",
    }
}

fn query_code(error: &DataFusionError) -> &'static str {
    match error.find_root() {
        _ if is_past_spill_limit(error) => "53400",
        DataFusionError::External(cause) => cause.downcast_ref().map_or("XX000", cluster_code),
        DataFusionError::ResourcesExhausted(_) => "53200",
        DataFusionError::NotImplemented(_) => "0A000",
        DataFusionError::SchemaError(..) => "42703",
        DataFusionError::Plan(why) if why.starts_with("table '") => "42P01",
        DataFusionError::Plan(_) | DataFusionError::SQL(..) => "42000",
        DataFusionError::ArrowError(cause, _) if matches!(**cause, ArrowError::DivideByZero) => {
            "22012"
        }
        DataFusionError::ArrowError(..) | DataFusionError::Execution(_) => "22000",
        _ => "XX000",
    }
}

/// DataFusion has no type for this error.
fn is_past_spill_limit(error: &DataFusionError) -> bool {
    error.to_string().contains("used disk space during the spilling process")
}

fn explain(error: &DataFusionError) -> String {
    match error.find_root() {
        _ if is_past_spill_limit(error) => {
            "out of disk: the running queries need more than the node's sql_spill_mib, or its disk is nearly full".into()
        }
        DataFusionError::ResourcesExhausted(why) => {
            tracing::debug!(why, "a query ran out of memory");
            "out of memory: the running queries need more than the node's sql_memory_mib".into()
        }
        root => root.message().into_owned(),
    }
}
