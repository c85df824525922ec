//! One gRPC connection to one node, with the client's credentials.

use std::{io, net::SocketAddr, os::fd::AsRawFd, time::Duration};

use futures::TryFutureExt;
use hyper_util::rt::TokioIo;
use tally_security::{ServerName, TlsMismatch, host_of};
use tally_system::resolver::resolve;
use tally_types::{FORMATS, NodeId};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};
use tonic::{
    Request, Status,
    metadata::{AsciiMetadataValue, BinaryMetadataValue, MetadataMap},
    service::{Interceptor, interceptor::InterceptedService},
    transport::{self, Endpoint},
};

use crate::{Credentials, grpc::WINDOW_BYTES};

use crate::GatePass;

pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) type Trouble = Box<dyn std::error::Error + Send + Sync>;

/// What the generated client of any of a node's services can be made from.
pub type Channel = InterceptedService<transport::Channel, Bearer>;

/// Adds the format, and the token if there is one, to each request.
#[derive(Clone, Debug)]
pub struct Bearer(Option<AsciiMetadataValue>);

impl Interceptor for Bearer {
    fn call(&mut self, mut request: Request<()>) -> Result<Request<()>, Status> {
        state_format(request.metadata_mut(), FORMATS.newest);
        if let Some(value) = &self.0 {
            request.metadata_mut().insert("authorization", value.clone());
        }
        Ok(request)
    }
}

/// In a request, the newest format that the client knows. In an answer, the format that the node has pinned.
const FORMAT_HEADER: &str = "tallydb-format";

/// Says which format this end of the routing service goes by.
pub fn state_format(headers: &mut MetadataMap, format: u8) {
    headers.insert(FORMAT_HEADER, u16::from(format).into());
}

/// The format that the other end goes by. The first format had no header.
pub fn stated_format(headers: &MetadataMap) -> u8 {
    headers.get(FORMAT_HEADER).and_then(|value| value.to_str().ok()?.parse().ok()).unwrap_or(1)
}

/// Refuses a node whose format this release does not know.
pub(crate) fn check_format(headers: &MetadataMap) -> Result<(), Status> {
    let checked = FORMATS.check(stated_format(headers));
    checked.map_err(|error| Status::failed_precondition(format!("the cluster's {error}")))
}

/// The headers with which a routing session states its pass.
const PASS_HEADERS: [(GatePass, &str); 2] =
    [(GatePass::Import, "tallydb-import"), (GatePass::Read, "tallydb-partial")];

pub(crate) fn state_pass(headers: &mut MetadataMap, pass: GatePass) {
    if let Some((_, name)) = PASS_HEADERS.into_iter().find(|(it, _)| *it == pass) {
        headers.insert(name, 1.into());
    }
}

/// The pass that a routing session asks for.
pub fn stated_pass(headers: &MetadataMap) -> GatePass {
    let stated = PASS_HEADERS.into_iter().find(|(_, name)| headers.contains_key(*name));
    stated.map_or(GatePass::None, |(pass, _)| pass)
}

/// Names the node that answers a routing session.
const NODE_HEADER: &str = "tallydb-node";
/// Names that node's cluster.
const CLUSTER_HEADER: &str = "tallydb-cluster-bin";

/// Says which node, of which cluster, is at this end of the routing service.
pub fn state_node(headers: &mut MetadataMap, node: NodeId, cluster: &str) {
    headers.insert(NODE_HEADER, node.0.into());
    headers.insert_bin(CLUSTER_HEADER, BinaryMetadataValue::from_bytes(cluster.as_bytes()));
}

/// The cluster at the other end of the routing service.
pub(crate) fn stated_cluster(headers: &MetadataMap) -> Option<Vec<u8>> {
    Some(headers.get_bin(CLUSTER_HEADER)?.to_bytes().ok()?.into())
}

/// The node at the other end of a routing session.
pub(crate) fn stated_node(headers: &MetadataMap) -> Option<NodeId> {
    headers.get(NODE_HEADER)?.to_str().ok()?.parse().ok().map(NodeId)
}

/// Connects to the node at `address`: over TLS, and only so, if there are `credentials`.
pub async fn channel(address: &str, credentials: Option<&Credentials>) -> Result<Channel, Trouble> {
    // Ahead of the time limit on connecting, which then finds the answer kept.
    look_up(address, credentials).await?;
    let target = host_and_port(address, credentials);
    // tonic's own TLS would check a certificate only once, so it is not told of this.
    let endpoint = Endpoint::from_shared(format!("http://{}", without_scheme(address)))?
        .connect_timeout(CONNECT_TIMEOUT)
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES)
        // The router notices silence much sooner. This only replaces a connection that is dead.
        .http2_keep_alive_interval(Duration::from_secs(2))
        .keep_alive_timeout(Duration::from_secs(8));
    let Some(Credentials { ca, token }) = credentials else {
        let connector = tower::service_fn(move |_| connect(target.clone()).map_ok(TokioIo::new));
        let channel = endpoint.connect_with_connector(connector).await?;
        return Ok(InterceptedService::new(channel, Bearer(None)));
    };
    ca.check()?;
    let host = ServerName::try_from(host_of(&target).to_owned()).or(Err(TlsMismatch::Malformed))?;
    let endpoint = endpoint.origin(format!("https://{}", without_scheme(address)).parse()?);
    let trust = ca.clone();
    let connector = tower::service_fn(move |_| {
        let (trust, host, socket) = (trust.clone(), host.clone(), connect(target.clone()));
        async move { trust.connect(host, "h2", socket.await?).await.map(TokioIo::new) }
    });
    // No real token is unfit for a header, so the node may as well refuse this one.
    let mut bearer = token.bearer().parse().unwrap_or(AsciiMetadataValue::from_static("Bearer ?"));
    bearer.set_sensitive(true);
    match endpoint.connect_with_connector(connector).await {
        Ok(channel) => Ok(InterceptedService::new(channel, Bearer(Some(bearer)))),
        Err(error) => Err(TlsMismatch::behind(&error).map_or(error.into(), Trouble::from)),
    }
}

/// Refuses an address that [`channel`] could never connect to. It may have a scheme, and no port.
pub fn check_address(address: &str) -> io::Result<()> {
    tally_system::address::check(&host_and_port(address, None))
}

/// Finds the host of an address. This can take longer than connecting may.
pub(crate) async fn look_up(
    address: &str,
    credentials: Option<&Credentials>,
) -> io::Result<Vec<SocketAddr>> {
    resolve(&host_and_port(address, credentials)).await
}

fn host_and_port(address: &str, credentials: Option<&Credentials>) -> String {
    let address = without_scheme(address).trim_end_matches('/');
    match address.rsplit(']').next().is_some_and(|end| end.contains(':')) {
        true => address.into(),
        false => format!("{address}:{}", if credentials.is_some() { 443 } else { 80 }),
    }
}

fn without_scheme(address: &str) -> &str {
    address.split_once("://").map_or(address, |(_, rest)| rest)
}

/// Whether the port answers plain text with a TLS alert. It is sent no more than a record's header,
/// since a server that closes with bytes unread resets the connection, and its alert can then be lost.
pub(crate) async fn speaks_tls(address: &str) -> io::Result<bool> {
    const ALERT: u8 = 21;
    let mut socket = TcpStream::connect(&look_up(address, None).await?[..]).await?;
    socket.write_all(b"PRI *").await?;
    // A port in the clear would wait for the rest.
    socket.shutdown().await?;
    Ok(socket.read_u8().await? == ALERT)
}

async fn connect(address: String) -> io::Result<TcpStream> {
    let socket = TcpStream::connect(&resolve(&address).await?[..]).await?;
    tune_for_latency(&socket, QUICK_RESEND)?;
    Ok(socket)
}

/// TCP's least retransmission timeout between TallyDB's own programs. Linux's is 200 ms, which every
/// request on a connection waits out when its last packet is lost. See journal/slow-nodes.md.
pub const QUICK_RESEND: Duration = Duration::from_millis(5);

/// Has `socket` send at once, and resend a packet once its acknowledgement is `resend_after` late.
/// Linux adds the round trip that it measures, so this suits any distance.
pub fn tune_for_latency(socket: &TcpStream, resend_after: Duration) -> io::Result<()> {
    if cfg!(target_os = "linux") {
        set_least_resend_time(socket, resend_after);
    }
    socket.set_nodelay(true)
}

fn set_least_resend_time(socket: &TcpStream, resend_after: Duration) {
    const TCP_RTO_MIN_US: libc::c_int = 45;
    let micros = resend_after.as_micros() as libc::c_int;
    let (value, size) = ((&raw const micros).cast(), size_of_val(&micros) as libc::socklen_t);
    // A kernel before 6.15 refuses this, as does one that ticks at 100 Hz. The socket then keeps the
    // system's setting.
    // SAFETY: the descriptor is open, and `value` points to `size` bytes that outlive the call.
    #[allow(unsafe_code, reason = "no safe library has this option")]
    unsafe {
        libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, TCP_RTO_MIN_US, value, size);
    }
}
