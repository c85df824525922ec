//! Sorts statements into queries, the session's own business, and what is refused.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::{
    ast::{
        self, CloseCursor, ContextModifier, CopySource, CopyTarget, DateTimeField, Expr,
        FetchDirection, Reset, Set, SetExpr, Value, Visit, Visitor,
    },
    dialect::PostgreSqlDialect,
    keywords::Keyword,
    parser::{Parser, ParserError},
    tokenizer::{Token, Tokenizer},
};

use crate::{
    copy::CopyFormat,
    dialect::{self, folded},
    engine::Engine,
    error::{Error, Result},
    isolation::{self, DEFAULT_ISOLATION, ISOLATION, Isolation},
    size, tables,
};

const MAX_BYTES: usize = 1 << 20;

/// The words with which a statement begins if it would change something, or reach a file.
const WRITES: &[&str] = &[
    "ALTER", "ANALYZE", "CALL", "CLUSTER", "COMMENT", "COPY", "CREATE", "DELETE", "DO", "DROP",
    "GRANT", "IMPORT", "INSERT", "LOAD", "MERGE", "REFRESH", "REINDEX", "REVOKE", "TRUNCATE",
    "UPDATE", "VACUUM",
];

#[derive(Debug)]
pub enum Statement {
    Query(Box<ast::Statement>, Delivery),
    Show(String),
    Fetch {
        cursor: String,
        count: usize,
    },
    Command(Command),
    /// It fails when its turn comes, as the statements before it in the same message run first.
    Refused(Error),
}

/// How a query's rows reach the client.
#[derive(Clone, Debug)]
pub enum Delivery {
    Rows,
    Copy(CopyFormat),
    /// Later, by `FETCH` from a cursor of this name.
    Cursor(String),
}

/// A statement that returns no rows.
#[derive(Clone, Debug)]
pub enum Command {
    Begin(Option<Isolation>),
    Commit,
    Rollback,
    /// With no value, back to the default. A local one lasts until the block ends.
    Set {
        name: String,
        value: Option<String>,
        local: bool,
    },
    /// Of a transaction's modes, only the level makes a difference.
    SetTransaction(Option<Isolation>),
    ResetAll,
    /// One prepared statement, or all.
    Deallocate(Option<String>),
    DiscardAll,
    Savepoint(String),
    Release(String),
    RollbackTo(String),
    /// One cursor, or all.
    Close(Option<String>),
    /// Nobody can listen. Pools send this as they take a connection back.
    Unlisten,
}

impl Command {
    /// Whether a block that has failed accepts it.
    pub fn ends_failure(&self) -> bool {
        matches!(self, Self::Commit | Self::Rollback | Self::RollbackTo(_))
    }
}

fn has_keyword(tokens: &[Token], keyword: Keyword) -> bool {
    tokens.iter().any(|token| matches!(token, Token::Word(word) if word.keyword == keyword))
}

pub fn parse(engine: &Engine, text: &str) -> Result<Vec<Statement>> {
    if text.len() > MAX_BYTES {
        return Err(Error::Limit("the statement is longer than 1 MiB"));
    }
    let text = &*dialect::catalog::substitute(text);
    let text = &*isolation::without_deferrable(text);
    // What has no tokens has no tree either, and the parser says why.
    let tokens = Tokenizer::new(&PostgreSqlDialect {}, text).tokenize().unwrap_or_default();
    dialect::check_tokens(&tokens)?;
    let is_copy_out = has_keyword(&tokens, Keyword::STDOUT);
    let forces_quotes =
        [Keyword::FORCE, Keyword::FORCE_QUOTE].into_iter().any(|it| has_keyword(&tokens, it));
    size::check_tokens(tokens)?;
    // The lenient parser changes what queries mean: it turns a correlated subquery into NULL.
    // That will do for a description of the tables, but for nothing else.
    let parsed = match parse_strictly(text)? {
        Ok(statements) if !statements.iter().all(may_be_bent) => statements,
        strict => match (strict, engine.lenient.parse(text)) {
            (Err(error), Ok(statements)) if !statements.iter().all(may_be_bent) => {
                return Err(error.into());
            }
            (_, Ok(statements)) => statements,
            (strict, Err(_)) => strict.map_err(|error| match first_word(text) {
                _ if is_copy_out && forces_quotes => Error::Unsupported("FORCE_QUOTE".into()),
                _ if is_copy_out => error.into(),
                word if WRITES.contains(&word.as_str()) => Error::ReadOnly(word),
                _ => error.into(),
            })?,
        },
    };
    Ok(parsed.into_iter().map(|it| sort(it).unwrap_or_else(Statement::Refused)).collect())
}

/// The parser stops without an error at an `END` after a statement, and so would drop the rest of
/// `SELECT count(*) end FROM ...`. That is the outer error, which the lenient parser must not excuse.
fn parse_strictly(text: &str) -> Result<Result<Vec<ast::Statement>, ParserError>> {
    let mut parser = match Parser::new(&PostgreSqlDialect {}).try_with_sql(text) {
        Ok(parser) => parser,
        Err(error) => return Ok(Err(error)),
    };
    let parsed = parser.parse_statements();
    if parsed.is_ok() && parser.peek_token().token != Token::EOF {
        return Err(Error::Unsupported(
            "END without CASE (as a column's name, it needs AS)".into(),
        ));
    }
    Ok(parsed)
}

fn may_be_bent(statement: &ast::Statement) -> bool {
    use ast::Statement::{Copy, Declare, Explain, Query};
    let has_query = matches!(statement, Query(_) | Explain { .. } | Copy { .. } | Declare { .. });
    !has_query || is_of_catalog(statement)
}

/// Whether it describes the tables, and does not read them.
pub fn is_of_catalog(statement: &ast::Statement) -> bool {
    dialect::catalog::is_mentioned(statement) && !reads_tables(statement)
}

/// A name in the outermost `WITH` hides a table's, but not from the queries of that `WITH` itself.
fn reads_tables(statement: &ast::Statement) -> bool {
    let given = match statement {
        ast::Statement::Query(query) if let Some(with) = &query.with => &with.cte_tables[..],
        _ => &[],
    };
    let hidden = Vec::from_iter(given.iter().map(|it| folded(&it.alias.name)));
    given.iter().any(|it| names_table(it, &[])) || names_table(statement, &hidden)
}

fn names_table(part: &impl Visit, hidden: &[String]) -> bool {
    let found = ast::visit_relations(part, |name| {
        let Some(last) = name.0.last().and_then(|part| part.as_ident()) else {
            return ControlFlow::Continue(());
        };
        let is_hidden = name.0.len() == 1 && hidden.contains(&folded(last));
        match !is_hidden && tables::NAMES.contains(&&*last.value.to_lowercase()) {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        }
    });
    found.is_break()
}

fn first_word(text: &str) -> String {
    let tokens = Tokenizer::new(&PostgreSqlDialect {}, text).tokenize().unwrap_or_default();
    let word = tokens.into_iter().find_map(|token| match token {
        Token::Word(word) => Some(word.value.to_uppercase()),
        _ => None,
    });
    word.unwrap_or_default()
}

fn sort(statement: ast::Statement) -> Result<Statement> {
    use ast::Statement as Sql;
    size::check_tree(&statement)?;
    if let ControlFlow::Break(write) = statement.visit(&mut FindWrite) {
        return Err(Error::ReadOnly(write));
    }
    let set = |name: &dyn ToString, value, local| Command::Set {
        name: name.to_string().replace('"', "").to_lowercase(),
        value,
        local,
    };
    Ok(Statement::Command(match &statement {
        Sql::Query(_) | Sql::Explain { .. } => {
            return Ok(Statement::Query(Box::new(statement), Delivery::Rows));
        }
        Sql::Copy { source, options, legacy_options, .. } => {
            let format = CopyFormat::new(options, legacy_options)?;
            return Ok(Statement::Query(copied(source)?.into(), Delivery::Copy(format)));
        }
        Sql::Declare { stmts } if let [cursor] = &stmts[..] => return declare(cursor),
        Sql::Fetch { name, direction, into: None, .. } => {
            return Ok(Statement::Fetch { cursor: folded(name), count: count(direction)? });
        }
        Sql::Close { cursor: CloseCursor::All } => Command::Close(None),
        Sql::Close { cursor: CloseCursor::Specific { name } } => Command::Close(Some(folded(name))),
        Sql::Savepoint { name } => Command::Savepoint(folded(name)),
        Sql::ReleaseSavepoint { name } => Command::Release(folded(name)),
        Sql::Rollback { chain: false, savepoint: Some(name) } => Command::RollbackTo(folded(name)),
        Sql::UNLISTEN { .. } => Command::Unlisten,
        Sql::ShowVariable { variable } => {
            let words: Vec<_> = variable.iter().map(|word| word.value.to_lowercase()).collect();
            return Ok(Statement::Show(match words.join(".").as_str() {
                "transaction.isolation.level" => ISOLATION.into(),
                "time.zone" => "timezone".into(),
                name => name.into(),
            }));
        }
        Sql::StartTransaction { statements, modes, .. } if statements.is_empty() => {
            Command::Begin(Isolation::among(modes))
        }
        Sql::Commit { chain: false, .. } => Command::Commit,
        Sql::Rollback { chain: false, savepoint: None } => Command::Rollback,
        Sql::Set(Set::SingleAssignment { scope, variable, values, .. }) => {
            set(variable, setting(values), *scope == Some(ContextModifier::Local))
        }
        Sql::Set(Set::SetTimeZone { local, value }) => {
            let zone = zone_at_offset(value).or_else(|| setting(std::slice::from_ref(value)));
            set(&"timezone", zone, *local)
        }
        Sql::Set(Set::SetTransaction { modes, snapshot: None, session }) => {
            match Isolation::among(modes) {
                Some(level) if *session => {
                    set(&DEFAULT_ISOLATION, Some(level.as_str().into()), false)
                }
                level => Command::SetTransaction(level),
            }
        }
        Sql::Reset(reset) => match &reset.reset {
            Reset::ALL => Command::ResetAll,
            Reset::ConfigurationParameter(name) => set(name, None, false),
        },
        Sql::Deallocate { name, .. } => Command::Deallocate(
            Some(name.value.clone()).filter(|it| !it.eq_ignore_ascii_case("all")),
        ),
        Sql::Discard { object_type: ast::DiscardObject::ALL } => Command::DiscardAll,
        _ => return Err(Error::Unsupported(statement.to_string().chars().take(40).collect())),
    }))
}

/// The query whose rows `COPY` sends.
fn copied(source: &CopySource) -> Result<ast::Statement> {
    let (table, columns) = match source {
        CopySource::Query(query) => return Ok(ast::Statement::Query(query.clone())),
        CopySource::Table { table_name, columns } => (table_name, columns),
    };
    let columns: Vec<_> = columns.iter().map(ToString::to_string).collect();
    let columns = if columns.is_empty() { "*".into() } else { columns.join(", ") };
    let query = format!("SELECT {columns} FROM {table}");
    Ok(Parser::new(&PostgreSqlDialect {}).try_with_sql(&query)?.parse_statement()?)
}

fn declare(cursor: &ast::Declare) -> Result<Statement> {
    let is_plain = ![cursor.binary, cursor.scroll, cursor.hold].contains(&Some(true));
    match (&cursor.names[..], cursor.for_query.clone()) {
        ([name], Some(query)) if is_plain => {
            let query = ast::Statement::Query(query);
            Ok(Statement::Query(query.into(), Delivery::Cursor(folded(name))))
        }
        _ => Err(Error::Unsupported("a cursor that is BINARY, SCROLL or WITH HOLD".into())),
    }
}

/// How many rows a `FETCH` asks for. `FETCH 0` would be the last row again.
fn count(direction: &FetchDirection) -> Result<usize> {
    use FetchDirection::{All, Count, Forward, ForwardAll, Next};
    let count = match direction {
        Next | Forward { limit: None } => Some(1),
        All | ForwardAll => Some(usize::MAX),
        Count { limit } | Forward { limit: Some(limit) } => limit.to_string().parse().ok(),
        _ => None,
    };
    count.filter(|it| *it > 0).ok_or_else(|| Error::Unsupported(format!("FETCH {direction}")))
}

/// PostgreSQL's name for the zone `INTERVAL '-05:00' HOUR TO MINUTE`, if it is of whole hours.
fn zone_at_offset(value: &Expr) -> Option<String> {
    let Expr::Interval(ast::Interval {
        value,
        leading_field: None | Some(DateTimeField::Hour),
        last_field: None | Some(DateTimeField::Minute),
        ..
    }) = value
    else {
        return None;
    };
    let hours: i8 = setting(std::slice::from_ref(value))?.strip_suffix(":00")?.parse().ok()?;
    let (east, west) = if hours < 0 { ('-', '+') } else { ('+', '-') };
    Some(format!("<{east}{0:02}>{west}{0:02}", hours.unsigned_abs()))
}

fn setting(values: &[Expr]) -> Option<String> {
    let text = |value: &Expr| match value {
        Expr::Identifier(word) if word.value.eq_ignore_ascii_case("default") => None,
        Expr::Identifier(word) => Some(word.value.clone()),
        Expr::Value(it) if let Value::SingleQuotedString(text) = &it.value => Some(text.clone()),
        other => Some(other.to_string()),
    };
    Some(values.iter().map(text).collect::<Option<Vec<_>>>()?.join(", "))
}

/// Finds a write however deep it lies: behind `EXPLAIN`, in a `WITH`, or as `SELECT INTO`.
struct FindWrite;

impl Visitor for FindWrite {
    type Break = String;

    fn pre_visit_statement(&mut self, statement: &ast::Statement) -> ControlFlow<String> {
        use ast::Statement::{Copy, Query};
        if let Query(_) | Copy { to: true, target: CopyTarget::Stdout, .. } = statement {
            return ControlFlow::Continue(());
        }
        match first_word(&statement.to_string()) {
            word if WRITES.contains(&word.as_str()) => ControlFlow::Break(word),
            _ => ControlFlow::Continue(()),
        }
    }

    fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<String> {
        match &*query.body {
            SetExpr::Select(it) if it.into.is_some() => ControlFlow::Break("SELECT INTO".into()),
            _ if !query.locks.is_empty() => ControlFlow::Break("SELECT FOR UPDATE".into()),
            _ => ControlFlow::Continue(()),
        }
    }
}
