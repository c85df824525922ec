//! As much of a Postgres client as it takes to log in and ask simple queries.

use std::{net::SocketAddr, sync::Arc};

use anyhow::{Context, bail, ensure};
use bytes::BytesMut;
use fallible_iterator::FallibleIterator;
use postgres_protocol::message::{backend::Message, frontend};
use rustls::{
    ClientConfig, RootCertStore,
    pki_types::{CertificateDer, pem::PemObject},
};
use tally_security::Credentials;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::TcpStream,
};
use tokio_rustls::TlsConnector;

/// Its values as text. A null is empty.
pub type Row = Vec<String>;

trait Socket: AsyncRead + AsyncWrite + Unpin + Send {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send> Socket for T {}

/// One connection. After an error it is of no more use.
pub struct Session {
    socket: Box<dyn Socket>,
    received: BytesMut,
}

impl Session {
    pub async fn open(port: SocketAddr, login: Option<&Credentials>) -> anyhow::Result<Self> {
        let mut socket = TcpStream::connect(port).await?;
        let mut hello = BytesMut::new();
        let socket: Box<dyn Socket> = match login {
            None => Box::new(socket),
            Some(Credentials { ca, .. }) => {
                frontend::ssl_request(&mut hello);
                socket.write_all_buf(&mut hello).await?;
                ensure!(socket.read_u8().await? == b'S', "the port refuses TLS");
                Box::new(trusting(ca)?.connect(port.ip().into(), socket).await?)
            }
        };
        frontend::startup_message([("user", "auditor"), ("database", "tallydb")], &mut hello)?;
        if let Some(Credentials { token, .. }) = login {
            frontend::password_message(token.reveal().as_bytes(), &mut hello)?;
        }
        let mut session = Self { socket, received: BytesMut::new() };
        session.exchange(&hello).await?;
        Ok(session)
    }

    pub async fn query(&mut self, sql: &str) -> anyhow::Result<Vec<Row>> {
        let mut request = BytesMut::new();
        frontend::query(sql, &mut request)?;
        self.exchange(&request).await
    }

    async fn exchange(&mut self, request: &[u8]) -> anyhow::Result<Vec<Row>> {
        self.socket.write_all(request).await?;
        self.socket.flush().await?;
        let mut rows = Vec::new();
        loop {
            match Message::parse(&mut self.received)? {
                None => ensure!(self.socket.read_buf(&mut self.received).await? > 0, "cut off"),
                Some(Message::ReadyForQuery(_)) => return Ok(rows),
                Some(Message::DataRow(row)) => {
                    let values = row.ranges().map(|it| Ok(&row.buffer()[it.unwrap_or_default()]));
                    rows.push(values.map(|it| Ok(String::from_utf8_lossy(it).into())).collect()?);
                }
                Some(Message::ErrorResponse(error)) => {
                    let message = error.fields().find(|it| Ok(it.type_() == b'M'))?;
                    let message = message.context("an error without a message")?;
                    bail!("{}", String::from_utf8_lossy(message.value_bytes()));
                }
                Some(_) => {}
            }
        }
    }
}

fn trusting(ca: &str) -> anyhow::Result<TlsConnector> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(ca.as_bytes())?)?;
    let config = ClientConfig::builder_with_provider(tally_security::provider().into())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    Ok(Arc::new(config).into())
}
