//! A connection to one broker, with one request under way at most.

use std::{ops::RangeInclusive, sync::Arc};

use anyhow::{Context, ensure};
use bytes::Bytes;
use kafka_protocol::{
    ResponseError,
    messages::{
        self, ApiKey, ApiVersionsRequest, RequestHeader, ResponseHeader,
        api_versions_response::ApiVersion,
    },
    protocol::{Decodable, Encodable, HeaderVersion},
};
use rustls::{ClientConfig, pki_types::ServerName};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::TcpStream,
};
use tokio_rustls::TlsConnector;

use super::login::Login;

/// No answer about one topic comes near this. The first bytes of another protocol's answer are above it.
const MAX_ANSWER_BYTES: u32 = 64 << 20;

/// A host, with no brackets around an IPv6 address, and a port.
pub(super) type Address = (String, u16);

/// How to connect to any of the brokers.
pub(super) struct Connector {
    pub tls: Option<Arc<ClientConfig>>,
    pub login: Option<Login>,
}

trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send> Stream for T {}

/// The library has such a trait only together with a broker's half of every message, which would add to the build.
pub(super) trait Request: Encodable + HeaderVersion {
    const KEY: ApiKey;
    type Response: Decodable + HeaderVersion;
}

macro_rules! requests {
    ($($key:ident: $request:ident => $response:ident,)*) => {$(
        impl Request for messages::$request {
            const KEY: ApiKey = ApiKey::$key;
            type Response = messages::$response;
        }
    )*};
}

requests! {
    ApiVersions: ApiVersionsRequest => ApiVersionsResponse,
    DescribeConfigs: DescribeConfigsRequest => DescribeConfigsResponse,
    Metadata: MetadataRequest => MetadataResponse,
    Produce: ProduceRequest => ProduceResponse,
    SaslAuthenticate: SaslAuthenticateRequest => SaslAuthenticateResponse,
    SaslHandshake: SaslHandshakeRequest => SaslHandshakeResponse,
}

/// It is of no more use once a call has failed, or its future has been dropped.
pub(super) struct Broker {
    stream: Box<dyn Stream>,
    /// The requests that it takes.
    apis: Vec<ApiVersion>,
    correlation_id: i32,
}

impl Connector {
    pub async fn connect(&self, (host, port): &Address) -> anyhow::Result<Broker> {
        self.open(host, *port).await.with_context(|| format!("the broker at {host}, port {port}"))
    }

    async fn open(&self, host: &str, port: u16) -> anyhow::Result<Broker> {
        let socket = TcpStream::connect((host, port)).await?;
        socket.set_nodelay(true)?;
        let stream: Box<dyn Stream> = match &self.tls {
            Some(tls) => {
                let name = ServerName::try_from(host.to_owned())?;
                Box::new(TlsConnector::from(tls.clone()).connect(name, socket).await?)
            }
            None => Box::new(socket),
        };
        let mut broker = Broker { stream, apis: Vec::new(), correlation_id: 0 };
        let versions = broker.exchange(&ApiVersionsRequest::default(), 0).await?;
        check(versions.error_code)?;
        broker.apis = versions.api_keys;
        if let Some(login) = &self.login {
            login.run(&mut broker).await?;
        }
        Ok(broker)
    }
}

impl Broker {
    /// The newest of these versions of a request that the broker takes.
    pub fn version<R: Request>(&self, versions: RangeInclusive<i16>) -> Option<i16> {
        let api = self.apis.iter().find(|api| api.api_key == R::KEY as i16)?;
        versions.rev().find(|version| (api.min_version..=api.max_version).contains(version))
    }

    /// Sends `request`, which must mean the same in all these `versions`.
    pub async fn call<R: Request>(
        &mut self,
        request: &R,
        versions: RangeInclusive<i16>,
    ) -> anyhow::Result<R::Response> {
        let lack = || format!("it takes no known version of {:?}", R::KEY);
        self.exchange(request, self.version::<R>(versions).with_context(lack)?).await
    }

    async fn exchange<R: Request>(
        &mut self,
        request: &R,
        version: i16,
    ) -> anyhow::Result<R::Response> {
        self.correlation_id = self.correlation_id.wrapping_add(1);
        let header = RequestHeader::default()
            .with_request_api_key(R::KEY as i16)
            .with_request_api_version(version)
            .with_correlation_id(self.correlation_id)
            .with_client_id(Some("tallydb".into()));
        let mut frame = vec![0; 4];
        header.encode(&mut frame, R::header_version(version))?;
        request.encode(&mut frame, version)?;
        let length = u32::try_from(frame.len() - 4)?;
        frame[..4].copy_from_slice(&length.to_be_bytes());
        self.stream.write_all(&frame).await?;
        self.stream.flush().await?;

        let length = self.stream.read_u32().await.context("it has closed the connection")?;
        ensure!(length <= MAX_ANSWER_BYTES, "its answer is not Kafka's. Does it want TLS?");
        let mut answer = vec![0; length as usize];
        self.stream.read_exact(&mut answer).await?;
        let mut answer = Bytes::from(answer);
        let header = ResponseHeader::decode(&mut answer, R::Response::header_version(version))?;
        ensure!(header.correlation_id == self.correlation_id, "it has answered another request");
        R::Response::decode(&mut answer, version)
    }
}

/// Reads an answer's error code.
pub(super) fn check(code: i16) -> Result<(), ResponseError> {
    ResponseError::try_from_code(code).map_or(Ok(()), Err)
}
