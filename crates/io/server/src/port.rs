//! A port for clients: how many may connect, their TLS, and how slow they may be.

mod http2;

use std::{
    convert::Infallible,
    io,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{
    Router,
    body::Body,
    extract::{ConnectInfo, Request},
    http::{Version, header::CONTENT_TYPE},
    response::{IntoResponse, Response},
};
use futures::{FutureExt, future::OptionFuture};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    server::{
        conn::auto::Builder,
        graceful::{GracefulShutdown, Watcher},
    },
    service::TowerToHyperService,
};
use socket2::SockRef;
use tally_client::grpc::{QUICK_RESEND, tune_for_latency};
use tally_security::Identity;
use tally_system::open_files::Share;
use tally_types::Overload;
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    net::{TcpListener, TcpStream},
    sync::Semaphore,
    time::sleep,
};
use tokio_rustls::TlsAcceptor;
use tokio_util::{either::Either, sync::CancellationToken};
use tower::{ServiceExt, service_fn};

use self::http2::{Http2, PREFACE};
use crate::{
    Config,
    access::{Authorizer, layers::bearer, origins::OwnHosts, rules},
    connections::{Connection, Connections, OpenRequest},
    proto::Problem,
    request_context::RequestContext,
    session_threads::ConnectionRuntime,
    unsent::CountedBody,
};

/// The most bytes in a request's head.
const MAX_HEAD_BYTES: u32 = 64 << 10;
/// The most requests under way on one connection.
const MAX_STREAMS: u32 = 16_384;
/// A connection may be idle between requests, or leave an answer unread, for this many times the
/// client timeout.
pub const IDLE_TIMEOUT_FACTOR: u32 = 4;
/// The pause when the system has no socket to spare.
const BACKOFF: Duration = Duration::from_millis(50);
/// How often a connection's token is looked at, between its requests.
const REVIEW_INTERVAL: Duration = Duration::from_secs(2);

/// What answers a port's requests.
pub trait Site: Clone + Send + Sync + 'static {
    /// Answers a request of the client at `from`.
    fn answer(self, request: Request, from: SocketAddr) -> impl Future<Output = Response> + Send;
}

impl Site for Router {
    async fn answer(self, mut request: Request, from: SocketAddr) -> Response {
        request.extensions_mut().insert(ConnectInfo(from));
        let Ok(response) = self.oneshot(request).await;
        response
    }
}

/// An HTTP client's kernel may wait 40 ms to acknowledge an answer, which must not look like a loss.
const HTTP_RESEND: Duration = Duration::from_millis(50);

/// What the ports for clients have in common.
#[derive(Clone)]
pub struct Gate {
    pub authorizer: Authorizer,
    pub connections: Arc<Connections>,
}

/// Serves HTTP/1.1 and HTTP/2, and so gRPC.
pub struct Port {
    listener: TcpListener,
    permits: Arc<Semaphore>,
    settings: Arc<ConnectionSettings>,
}

struct ConnectionSettings {
    identity: Option<Identity>,
    alpn: &'static str,
    hosts: Option<OwnHosts>,
    timeout: Duration,
    resend_after: Duration,
    window_bytes: u32,
}

impl Port {
    /// Under TLS, it offers the protocol `alpn`.
    pub fn new(
        listener: TcpListener,
        config: &Config,
        identity: Option<&Identity>,
        alpn: &'static str,
    ) -> Self {
        let timeout = config.client_timeout;
        let window_bytes = config.window_bytes();
        let hosts = OwnHosts::of(config);
        let resend_after = if alpn == "h2" { QUICK_RESEND } else { HTTP_RESEND };
        let connections = Share::ClientPort.at_most(config.max_connections as usize);
        if connections < config.max_connections as usize {
            tracing::warn!(alpn, connections, "the limit on open files lowers `max_connections`");
        }
        let permits = Arc::new(Semaphore::new(connections));
        Self {
            listener,
            permits,
            settings: Arc::new(ConnectionSettings {
                identity: identity.cloned(),
                alpn,
                hosts,
                timeout,
                resend_after,
                window_bytes,
            }),
        }
    }

    /// Serves until `stop`, and then finishes the requests under way.
    pub async fn serve(self, site: impl Site, gate: Gate, stop: CancellationToken) {
        let connections = GracefulShutdown::new();
        let accept = async {
            loop {
                let permit = self.permits.clone().acquire_owned().await;
                let Ok((socket, from)) = self.listener.accept().await else {
                    sleep(BACKOFF).await;
                    continue;
                };
                let connection = gate.connections.add().await;
                let runtime = connection.runtime.clone();
                let connection = self.settings.clone().serve_connection(
                    socket,
                    from,
                    site.clone(),
                    gate.authorizer.clone(),
                    connection,
                    (connections.watcher(), stop.clone()),
                );
                runtime.spawn(async move {
                    if let Err(error) = connection.await {
                        tracing::debug!(%from, %error, "a client's connection ended");
                    }
                    drop(permit);
                });
            }
        };
        stop.run_until_cancelled::<_>(accept).await.unwrap_or(());
        drop(self.listener);
        connections.shutdown().await;
    }
}

impl ConnectionSettings {
    /// For all but the gRPC port's HTTP/2.
    fn protocol(&self, runtime: ConnectionRuntime) -> Builder<ConnectionRuntime> {
        let mut protocol = Builder::new(runtime);
        protocol
            .http1()
            .timer(TokioTimer::new())
            .header_read_timeout(IDLE_TIMEOUT_FACTOR * self.timeout)
            .max_buf_size(MAX_HEAD_BYTES as usize);
        protocol
            .http2()
            .timer(TokioTimer::new())
            .max_header_list_size(MAX_HEAD_BYTES)
            .initial_stream_window_size(self.window_bytes)
            .initial_connection_window_size(self.window_bytes)
            .max_concurrent_streams(MAX_STREAMS)
            // As on the gRPC port, where `http2.rs` says why.
            .max_pending_accept_reset_streams(MAX_STREAMS as usize)
            .keep_alive_interval(self.timeout);
        protocol
    }

    async fn serve_connection(
        self: Arc<Self>,
        socket: TcpStream,
        from: SocketAddr,
        site: impl Site,
        authorizer: Authorizer,
        connection: Arc<Connection>,
        (watcher, stop): (Watcher, CancellationToken),
    ) -> io::Result<()> {
        tune_for_latency(&socket, self.resend_after)?;
        // This is what drops a client whose machine takes nothing more, not even a response's head.
        SockRef::from(&socket).set_tcp_user_timeout(Some(IDLE_TIMEOUT_FACTOR * self.timeout))?;
        let socket = connection.runtime.attach(socket);
        let runtime = connection.runtime.clone();
        let has_asked = Arc::new(AtomicBool::new(false));
        let reader = connection.reader.clone();
        let review = authorizer.is_secure().then(|| review(connection.clone(), authorizer.clone()));
        let answer = {
            let (has_asked, settings) = (has_asked.clone(), self.clone());
            move |request: Request| {
                has_asked.store(true, Relaxed);
                let room = settings.admit(&request, &connection, &authorizer);
                let context = RequestContext::of(request.headers());
                let answer = answer(site.clone(), request, from, connection.clone(), room);
                context.serve(answer)
            }
        };
        let serve = async {
            let stream = match self.identity.as_ref().map(|it| it.for_clients(&[self.alpn])) {
                Some(tls) => Either::Right(Box::new(TlsAcceptor::from(tls).accept(socket).await?)),
                None => Either::Left(socket),
            };
            let mut stream = BufReader::with_capacity(PREFACE.len(), stream);
            if self.alpn == "h2" {
                let Some(first) = stop.run_until_cancelled(stream.fill_buf()).await else {
                    return Ok(());
                };
                if PREFACE.starts_with(first?) {
                    let (window_bytes, ping_after) = (self.window_bytes, self.timeout);
                    return Http2 { window_bytes, ping_after, runtime, stop }
                        .serve(stream, answer)
                        .await;
                }
            }
            let service = TowerToHyperService::new(service_fn(move |request: Request<_>| {
                answer(request.map(Body::new)).map(Ok::<_, Infallible>)
            }));
            let protocol = self.protocol(runtime);
            let connection = protocol.serve_connection(TokioIo::new(stream), service);
            watcher.watch(connection).await.map_err(io::Error::other)
        };
        let mut serve = std::pin::pin!(async {
            tokio::select! {
                biased;
                () = reader.evicted() => Err(io::Error::other("it was in the way of others")),
                ending = serve => ending,
                Some(never) = OptionFuture::from(review) => match never {},
            }
        });
        match tokio::time::timeout(self.timeout, &mut serve).await {
            Ok(ending) => ending,
            Err(_) if has_asked.load(Relaxed) => serve.await,
            Err(late) => Err(late.into()),
        }
    }

    fn admit(
        &self,
        request: &Request,
        connection: &Arc<Connection>,
        authorizer: &Authorizer,
    ) -> Result<OpenRequest, Problem> {
        // Hyper looks at its limit for HTTP/1 only between reads, and one read can bring a longer head whole.
        if request.version() < Version::HTTP_2 && head_bytes(request) > MAX_HEAD_BYTES as usize {
            return Err(Problem::head_too_large(MAX_HEAD_BYTES));
        }
        if let Some(hosts) = &self.hosts {
            hosts.check(request, is_grpc(request))?;
        }
        make_room(request, connection, authorizer)
            .ok_or_else(|| Problem::overloaded(Overload::OpenRequests))
    }
}

/// Sees to it that a token which has ended holds no room through this connection.
async fn review(connection: Arc<Connection>, authorizer: Authorizer) -> Infallible {
    loop {
        sleep(REVIEW_INTERVAL).await;
        connection.review(|token| authorizer.has_ended(token));
    }
}

/// What a request's head takes in HTTP/1.
fn head_bytes(request: &Request) -> usize {
    let (uri, headers) = (request.uri(), request.headers().iter());
    let target = uri.authority().map_or(0, |it| it.as_str().len())
        + uri.path_and_query().map_or(0, |it| it.as_str().len());
    let fields = headers.map(|(name, value)| name.as_str().len() + value.len() + ": \r\n".len());
    request.method().as_str().len() + target + "  HTTP/1.1\r\n\r\n".len() + fields.sum::<usize>()
}

fn is_grpc(request: &Request) -> bool {
    let kind = request.headers().get(CONTENT_TYPE);
    kind.is_some_and(|kind| kind.as_bytes().starts_with(b"application/grpc"))
}

/// Charges a request, and its connection if that is new, to the connection's token.
fn make_room(
    request: &Request,
    connection: &Arc<Connection>,
    authorizer: &Authorizer,
) -> Option<OpenRequest> {
    if !connection.reader.is_known()
        && let Some((owner, token)) = authorizer.owner_of(bearer(request.headers()))
        && !connection.identify(owner, token)
        && !rules::is_health_check(request)
    {
        return None;
    }
    connection.open(request)
}

/// Has `site` answer a request that has `room`, within the connection's share of the budget for
/// [answers](crate::unsent). The request has its connection and its reader among its extensions.
async fn answer(
    site: impl Site,
    mut request: Request,
    from: SocketAddr,
    connection: Arc<Connection>,
    room: Result<OpenRequest, Problem>,
) -> Response<CountedBody> {
    let reader = connection.reader.clone();
    let is_grpc = is_grpc(&request);
    let refuse = |problem: Problem| {
        let response = if is_grpc { problem.into_grpc_response() } else { problem.into_response() };
        response.map(|body| CountedBody::new(body, reader.clone()))
    };
    let has_room_to_reply = reader.has_room();
    if !has_room_to_reply && !reader.is_known() {
        reader.evict();
    }
    let room = match room {
        Ok(room) if has_room_to_reply => room,
        Ok(_) => return refuse(Problem::overloaded(Overload::UnreadReplies)),
        Err(problem) => return refuse(problem),
    };
    let may_be_shed = rules::only_reads(&request);
    request.extensions_mut().insert(reader.clone());
    request.extensions_mut().insert(connection);
    let (head, body) = site.answer(request, from).await.into_parts();
    let body = match may_be_shed {
        true => CountedBody::unless_shed(body, reader.clone()),
        false => Some(CountedBody::new(body, reader.clone())),
    };
    let Some(mut body) = body else { return refuse(Problem::overloaded(Overload::UnreadReplies)) };
    body.request = Some(room);
    Response::from_parts(head, body)
}
