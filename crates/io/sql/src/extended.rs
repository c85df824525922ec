//! The extended protocol, in which a statement is parsed, bound and executed in separate messages.

use std::sync::Arc;

use pgwire::{
    api::{portal::Format, results::FieldInfo},
    messages::{
        PgWireBackendMessage as Answer,
        data::{NoData, ParameterDescription, RowDescription},
        extendedquery::{
            Bind, BindComplete, Close, CloseComplete, Describe, Execute, Parse, ParseComplete,
            TARGET_TYPE_BYTE_STATEMENT,
        },
    },
};

use crate::{
    connection::{Connection, within},
    error::{Error, Result},
    portal::Portal,
    query::Prepared,
    statement,
};

const MAX_STATEMENTS: usize = 1000;

impl Connection {
    pub async fn parse(&mut self, parse: Parse) -> Result<()> {
        let name = parse.name.unwrap_or_default();
        if name.is_empty() {
            self.statements.remove(&name);
        }
        if self.statements.len() >= MAX_STATEMENTS {
            return Err(Error::Limit("too many prepared statements"));
        }
        let mut statements =
            self.plan(move |engine| statement::parse(engine, &parse.query)).await?;
        let prepared = match (statements.pop(), statements.is_empty()) {
            (None, _) => Prepared::default(),
            (Some(statement), true) => self.prepare(statement, parse.type_oids).await?,
            _ => return Err(Error::Protocol("a prepared statement holds only one command")),
        };
        if self.statements.contains_key(&name) {
            return Err(Error::DuplicateStatement(name));
        }
        self.statements.insert(name, Arc::new(prepared));
        self.send(Answer::ParseComplete(ParseComplete::new())).await
    }

    pub async fn bind(&mut self, bind: Bind) -> Result<()> {
        let prepared = self.statement(bind.statement_name.clone())?;
        let name = bind.portal_name.clone().unwrap_or_default();
        if name.is_empty() {
            self.portals.remove(&name);
        } else if self.portals.contains_key(&name) {
            return Err(Error::DuplicateCursor(name));
        }
        let format = match &bind.result_column_format_codes[..] {
            [] => Format::UnifiedText,
            [code] => Format::from(*code),
            codes => Format::Individual(codes.to_vec()),
        };
        let work = self.give_parameters(prepared, Some(bind)).await?;
        let mut portal = Portal::new(work, &format, &self.portals)?;
        within(self.session.timeout(), self.fix_moment(&mut portal)).await?;
        self.keep(name, portal)?;
        self.send(Answer::BindComplete(BindComplete::new())).await
    }

    pub async fn describe(&mut self, describe: Describe) -> Result<()> {
        let fields = if describe.target_type == TARGET_TYPE_BYTE_STATEMENT {
            let prepared = self.statement(describe.name)?;
            let types = prepared.parameters.iter().map(|kind| kind.oid()).collect();
            let work = self.plan(move |engine| prepared.unbound(engine)).await?;
            let fields = Portal::new(work, &Format::UnifiedText, &self.portals)?.fields;
            self.send(Answer::ParameterDescription(ParameterDescription::new(types))).await?;
            fields
        } else {
            let name = describe.name.unwrap_or_default();
            self.portals.get(&name).ok_or(Error::NoPortal(name))?.fields.clone()
        };
        self.send_description(&fields).await
    }

    pub async fn execute(&mut self, execute: Execute) -> Result<()> {
        let name = execute.name.unwrap_or_default();
        let mut portal = self.portals.remove(&name).ok_or_else(|| Error::NoPortal(name.clone()))?;
        let max_rows = usize::try_from(execute.max_rows).ok().filter(|max_rows| *max_rows > 0);
        self.run_until_timeout(&mut portal, max_rows.unwrap_or(usize::MAX)).await?;
        self.portals.insert(name, portal);
        Ok(())
    }

    pub async fn close(&mut self, close: Close) -> Result<()> {
        let name = close.name.unwrap_or_default();
        if close.target_type == TARGET_TYPE_BYTE_STATEMENT {
            self.statements.remove(&name);
        } else {
            self.portals.remove(&name);
        }
        self.send(Answer::CloseComplete(CloseComplete::new())).await
    }

    pub async fn send_description(&mut self, fields: &[FieldInfo]) -> Result<()> {
        self.send(match fields {
            [] => Answer::NoData(NoData::new()),
            _ => {
                Answer::RowDescription(RowDescription::new(fields.iter().map(Into::into).collect()))
            }
        })
        .await
    }

    fn statement(&self, name: Option<String>) -> Result<Arc<Prepared>> {
        let name = name.unwrap_or_default();
        self.statements.get(&name).cloned().ok_or(Error::NoStatement(name))
    }
}
