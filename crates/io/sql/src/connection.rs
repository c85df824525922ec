//! One client's messages, and the simple protocol.
//!
//! pgwire reads and writes the messages. Its own loop over them is not used, since that gathers a
//! whole result in memory for the extended protocol, and cannot cancel one that is being read.

use std::{collections::HashMap, future::pending, io, net, sync::Arc, time::Duration};

use futures::{SinkExt, StreamExt, future::OptionFuture};
use pgwire::{
    api::{ClientInfo, PgWireConnectionState, portal::Format},
    messages::{
        PgWireBackendMessage as Answer, PgWireFrontendMessage as Message,
        extendedquery::Bind,
        response::{EmptyQueryResponse, ReadyForQuery, TransactionStatus},
        startup::ParameterStatus,
    },
    tokio::server::negotiate_tls,
};
use socket2::{SockRef, TcpKeepalive};
use tally_security::Identity;
use tokio::{
    io::Interest,
    net::TcpStream,
    time::{sleep, timeout},
};

use crate::{
    codec::{Socket, Strict},
    error::{Error, Result},
    login::{SessionSlot, login},
    planning::block_on,
    portal::{Portal, Portals, Work},
    query::Prepared,
    server::Server,
    session::Session,
    statement::{self, Command, Statement},
};

/// How often a running query checks that its client is still there.
const WATCH_INTERVAL: Duration = Duration::from_secs(1);
/// How long a client may take to read why its token's session has ended.
const FAREWELL_TIMEOUT: Duration = Duration::from_secs(1);
/// A client is gone once this many keepalive probes in a row are unanswered.
const KEEPALIVE_PROBES: u32 = 3;

pub struct Connection {
    pub socket: Socket,
    pub slot: SessionSlot,
    pub session: Session,
    pub statements: HashMap<String, Arc<Prepared>>,
    pub portals: Portals,
    /// The settings as the client was last told them.
    reported: [(&'static str, String); 3],
}

impl Connection {
    pub async fn serve(
        server: Arc<Server>,
        socket: net::TcpStream,
        identity: Option<Identity>,
    ) -> io::Result<()> {
        let client_timeout = server.args.client_timeout;
        keep_alive(&socket, client_timeout)?;
        socket.set_nonblocking(true)?;
        let watched = TcpStream::from_std(socket.try_clone()?)?;
        let tls = identity.as_ref().map(|it| it.for_clients(&["postgresql"]).into());
        let opening = negotiate_tls(TcpStream::from_std(socket)?, tls);
        let Some(mut socket) = timeout(client_timeout, opening).await?? else { return Ok(()) };
        let (session, slot) = match timeout(client_timeout, login(server, &mut socket)).await? {
            Ok(Some(admitted)) => admitted,
            Ok(None) => return socket.close().await,
            Err(error) => return socket.send(error.message("FATAL")).await,
        };
        socket.set_state(PgWireConnectionState::ReadyForQuery);
        let (statements, portals) = Default::default();
        let (socket, reported) = (socket.map_codec(Strict), session.reported());
        Self { socket, slot, session, statements, portals, reported }.until_lapse(&watched).await
    }

    /// Serves the client until its token lapses, even amid a query, or while it reads nothing.
    async fn until_lapse(mut self, watched: &TcpStream) -> io::Result<()> {
        let lapse = OptionFuture::from(self.slot.lapse.take());
        let reason = tokio::select! {
            biased;
            Some(reason) = lapse => Error::from(reason),
            ended = self.converse(watched) => return ended,
        };
        let Self { mut socket, slot, session, portals, .. } = self;
        drop((slot, session, portals));
        timeout(FAREWELL_TIMEOUT, socket.send(reason.message("FATAL"))).await?
    }

    async fn converse(&mut self, watched: &TcpStream) -> io::Result<()> {
        self.ready().await?;
        // After an error in the extended protocol, all is ignored up to the next `Sync`.
        let mut skipping = false;
        // From `ReadyForQuery` until the next message.
        let mut is_idle = true;
        loop {
            let (limit, overdue) = self.session.idle_timeout();
            let received = tokio::select! {
                biased;
                received = self.socket.next() => received.transpose().map_err(Error::from),
                () = after(limit), if is_idle => Err(overdue),
            };
            let (message, checked) = match received {
                Ok(Some(received)) => received,
                Ok(None) => break,
                // After a bad message, there is no telling where the next begins.
                Err(error) => return self.socket.send(error.message("FATAL")).await,
            };
            let simple = matches!(message, Message::Query(_));
            is_idle = matches!(message, Message::Sync(_)) || (simple && !skipping);
            match message {
                Message::Terminate(_) => break,
                Message::Sync(_) => {
                    skipping = false;
                    self.ready().await?;
                }
                _ if skipping => {}
                message => {
                    let answered = match checked {
                        Ok(()) => self.answer_unless_stopped(message, watched).await,
                        refused => refused,
                    };
                    if let Err(error) = answered {
                        self.session.fail();
                        self.portals.clear();
                        self.socket.send(error.message("ERROR")).await?;
                        skipping = !simple;
                    }
                    if simple {
                        self.ready().await?;
                    }
                }
            }
        }
        Ok(())
    }

    async fn ready(&mut self) -> io::Result<()> {
        let status = self.session.status();
        if status == TransactionStatus::Idle {
            if self.session.has_unused_isolation() {
                self.socket.feed(Error::NoBlock("SET TRANSACTION").warning()).await?;
            }
            self.session.end(true);
            self.portals.clear();
        }
        for (told, setting) in self.reported.iter_mut().zip(self.session.reported()) {
            if *told != setting {
                let report = ParameterStatus::new(setting.0.into(), setting.1.clone());
                self.socket.feed(Answer::ParameterStatus(report)).await?;
                *told = setting;
            }
        }
        self.socket.send(Answer::ReadyForQuery(ReadyForQuery::new(status))).await
    }

    async fn answer_unless_stopped(&mut self, message: Message, watched: &TcpStream) -> Result<()> {
        let cancel = self.slot.cancel.clone();
        tokio::select! {
            biased;
            () = cancel.notified() => Err(Error::Canceled("user request")),
            () = hung_up(watched) => Err(Error::Canceled("a lost connection")),
            result = self.answer(message) => result,
        }
    }

    async fn answer(&mut self, message: Message) -> Result<()> {
        match message {
            Message::Query(query) => self.simple(query.query).await,
            Message::Parse(parse) => self.parse(parse).await,
            Message::Bind(bind) => self.bind(bind).await,
            Message::Describe(describe) => self.describe(describe).await,
            Message::Execute(execute) => self.execute(execute).await,
            Message::Close(close) => self.close(close).await,
            Message::Flush(_) => Ok(self.socket.flush().await?),
            // A client may still be sending these after its `COPY` has failed.
            Message::CopyData(_) | Message::CopyDone(_) | Message::CopyFail(_) => Ok(()),
            _ => Err(Error::Protocol("unexpected message")),
        }
    }

    async fn simple(&mut self, text: String) -> Result<()> {
        // The protocol has a simple query take the places of the unnamed statement and portal.
        self.statements.remove("");
        self.portals.remove("");
        let statements = self.plan(move |engine| statement::parse(engine, &text)).await?;
        if statements.is_empty() {
            self.send(Answer::EmptyQueryResponse(EmptyQueryResponse::new())).await?;
        }
        for statement in statements {
            let prepared = self.prepare(statement, Vec::new()).await?;
            let work = self.give_parameters(prepared.into(), None).await?;
            let mut portal = Portal::new(work, &Format::UnifiedText, &self.portals)?;
            if !portal.fields.is_empty() {
                self.send_description(&portal.fields).await?;
            }
            self.run_until_timeout(&mut portal, usize::MAX).await?;
        }
        Ok(())
    }

    pub async fn prepare(&self, statement: Statement, declared: Vec<u32>) -> Result<Prepared> {
        if !matches!(&statement, Statement::Command(it) if it.ends_failure()) {
            self.refuse_if_failed()?;
        }
        self.plan(move |engine| block_on(Prepared::new(engine, statement, &declared))).await
    }

    pub async fn give_parameters(&self, to: Arc<Prepared>, bind: Option<Bind>) -> Result<Work> {
        let (zone, facts) = (self.session.zone().cloned(), self.session.facts());
        self.plan(move |engine| block_on(to.bind(engine, bind.as_ref(), zone.as_ref(), &facts)))
            .await
    }

    pub fn refuse_if_failed(&self) -> Result<()> {
        if self.session.status() == TransactionStatus::Error { Err(Error::Aborted) } else { Ok(()) }
    }

    pub async fn run_until_timeout(&mut self, portal: &mut Portal, max_rows: usize) -> Result<()> {
        let limit = self.session.timeout().filter(|_| !matches!(portal.work, Work::Command(_)));
        within(limit, self.run(portal, max_rows)).await
    }

    /// Returns the command's tag.
    pub fn obey(&mut self, command: &Command) -> Result<&'static str> {
        if !command.ends_failure() {
            self.refuse_if_failed()?;
        }
        Ok(match command {
            Command::Commit | Command::Rollback => {
                self.portals.clear();
                let committed = self.session.end(matches!(command, Command::Commit));
                if committed { "COMMIT" } else { "ROLLBACK" }
            }
            Command::Savepoint(name) => self.session.save(name).map(|()| "SAVEPOINT")?,
            Command::Release(name) => self.session.release(name).map(|()| "RELEASE")?,
            Command::RollbackTo(name) => self.session.roll_back_to(name).map(|()| "ROLLBACK")?,
            Command::Close(Some(name)) => {
                self.portals.remove(name).ok_or_else(|| Error::NoPortal(name.clone()))?;
                "CLOSE CURSOR"
            }
            Command::Close(None) => {
                self.portals.clear();
                "CLOSE CURSOR ALL"
            }
            Command::Unlisten => "UNLISTEN",
            Command::Begin(level) => self.session.begin(*level).map(|()| "BEGIN")?,
            Command::Set { name, value, local } => {
                self.session.set(name, value.as_deref(), *local)?;
                if value.is_some() { "SET" } else { "RESET" }
            }
            Command::ResetAll => self.session.reset_all().map(|()| "RESET")?,
            Command::Deallocate(name) => {
                self.statements.retain(|kept, _| name.as_ref().is_some_and(|name| name != kept));
                "DEALLOCATE"
            }
            Command::DiscardAll => {
                self.session.discard_all()?;
                self.statements.clear();
                "DISCARD ALL"
            }
            Command::SetTransaction(Some(level)) => self.session.isolate(*level).map(|()| "SET")?,
            Command::SetTransaction(None) => "SET",
        })
    }

    pub async fn send(&mut self, answer: Answer) -> Result<()> {
        Ok(self.socket.feed(answer).await?)
    }
}

/// Has the kernel find out if the client has vanished, by a probe after each `period` of silence. The system's own
/// settings count where they are quicker. Unlike a limit on idle time or on unread data, it ends no live client.
fn keep_alive(socket: &net::TcpStream, period: Duration) -> io::Result<()> {
    let (socket, period) = (SockRef::from(socket), period.max(Duration::from_secs(1)));
    let keepalive = TcpKeepalive::new()
        .with_time(socket.tcp_keepalive_time()?.min(period))
        .with_interval(socket.tcp_keepalive_interval()?.min(period))
        .with_retries(socket.tcp_keepalive_retries()?.min(KEEPALIVE_PROBES));
    socket.set_tcp_keepalive(&keepalive)
}

/// Stops a statement's `work` at its time `limit`, if it has one.
pub async fn within<T>(
    limit: Option<Duration>,
    work: impl Future<Output = Result<T>>,
) -> Result<T> {
    tokio::select! {
        biased;
        () = after(limit) => Err(Error::Canceled("statement timeout")),
        result = work => result,
    }
}

async fn after(limit: Option<Duration>) {
    match limit {
        Some(limit) => sleep(limit).await,
        None => pending().await,
    }
}

async fn hung_up(socket: &TcpStream) {
    loop {
        sleep(WATCH_INTERVAL).await;
        if socket.ready(Interest::READABLE).await.map_or(true, |ready| ready.is_read_closed()) {
            return;
        }
    }
}
