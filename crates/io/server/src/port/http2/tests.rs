//! Time is paused, so a timeout means that nothing more can happen.

use h2::client::{ResponseFuture, SendRequest};
use tokio::{
    io::{AsyncWriteExt, DuplexStream, duplex},
    sync::{mpsc, oneshot},
    task::JoinHandle,
    time::{Instant, sleep},
};

use super::*;

const WINDOW_BYTES: usize = 512 << 10;
const PING_AFTER: Duration = Duration::from_secs(30);
const MOMENT: Duration = Duration::from_millis(1);

/// The test answers each request.
struct Server {
    requests: mpsc::UnboundedReceiver<(Body, oneshot::Sender<Body>)>,
    stop: CancellationToken,
    task: JoinHandle<io::Result<()>>,
}

fn start() -> (Server, DuplexStream) {
    let ((near, far), (sender, requests)) = (duplex(16 << 20), mpsc::unbounded_channel());
    let (stop, runtime) = (CancellationToken::new(), ConnectionRuntime::default());
    let window_bytes = WINDOW_BYTES as u32;
    let http2 = Http2 { window_bytes, ping_after: PING_AFTER, runtime, stop: stop.clone() };
    let task = tokio::spawn(http2.serve(far, move |request| {
        let (answer, answered) = oneshot::channel();
        sender.send((request.into_body(), answer)).unwrap();
        answered.map(|body| Response::new(body.unwrap()))
    }));
    (Server { requests, stop, task }, near)
}

async fn connect() -> (Server, SendRequest<Bytes>) {
    let (server, socket) = start();
    let (client, connection) = h2::client::handshake(socket).await.unwrap();
    tokio::spawn(connection);
    sleep(MOMENT).await;
    (server, client)
}

fn call(client: &mut SendRequest<Bytes>) -> (ResponseFuture, SendStream<Bytes>) {
    client.send_request(Request::post("http://node/").body(()).unwrap(), false).unwrap()
}

/// Sends frames of this size until flow control stops that, and returns their bytes.
async fn fill(stream: &mut SendStream<Bytes>, frame_bytes: usize) -> Vec<u8> {
    let mut sent = Vec::new();
    loop {
        stream.reserve_capacity(frame_bytes);
        while stream.capacity() < frame_bytes {
            match timeout(MOMENT, poll_fn(|context| stream.poll_capacity(context))).await {
                Ok(capacity) => drop(capacity.unwrap().unwrap()),
                Err(_) => {
                    stream.reserve_capacity(0);
                    return sent;
                }
            }
        }
        let frame = vec![(sent.len() % 251) as u8; frame_bytes];
        sent.extend(&frame);
        stream.send_data(frame.into(), false).unwrap();
    }
}

async fn read(body: Body) -> Bytes {
    axum::body::to_bytes(body, usize::MAX).await.unwrap()
}

/// Bug 456.
#[tokio::test(start_paused = true)]
async fn frames_of_any_size_wait_for_their_reader_and_take_one_window() {
    for frame_bytes in [1, 13, 255, 16 << 10] {
        let (mut server, mut client) = connect().await;
        let (_response, mut stream) = call(&mut client);
        let mut sent = fill(&mut stream, frame_bytes).await;
        assert_eq!(sent.len() / frame_bytes, WINDOW_BYTES / frame_bytes);

        let (body, _answer) = server.requests.recv().await.unwrap();
        let reader = tokio::spawn(read(body));
        for _ in 0..3 {
            sleep(MOMENT).await;
            sent.extend([7; WINDOW_BYTES]);
            stream.send_data(vec![7; WINDOW_BYTES].into(), false).unwrap();
        }
        stream.send_data(Bytes::new(), true).unwrap();
        assert!(reader.await.unwrap() == sent);
    }
}

/// Bug 456. They all arrive at once, as they do after a pause.
#[tokio::test(start_paused = true)]
async fn a_burst_of_calls_with_small_messages_keeps_its_connection() {
    let (mut server, mut client) = connect().await;
    let mut calls = Vec::from_iter((0..10_000).map(|_| call(&mut client)));
    for (_, stream) in &mut calls {
        stream.send_data("small".into(), false).unwrap();
    }
    sleep(MOMENT).await;
    for (response, mut stream) in calls {
        stream.send_data(Bytes::new(), true).unwrap();
        let (body, answer) = server.requests.recv().await.unwrap();
        answer.send(read(body).await.into()).unwrap();
        assert_eq!(response.await.unwrap().into_body().data().await.unwrap().unwrap(), "small");
    }
}

#[tokio::test(start_paused = true)]
async fn a_body_that_is_dropped_gives_its_window_back() {
    let (mut server, mut client) = connect().await;
    let mut calls = Vec::new();
    for _ in 0..2 {
        let (response, mut stream) = call(&mut client);
        assert_eq!(fill(&mut stream, 64).await.len(), WINDOW_BYTES);
        let (_, answer) = server.requests.recv().await.unwrap();
        calls.push((response, stream, answer));
    }
}

#[tokio::test(start_paused = true)]
async fn a_call_that_is_cancelled_is_dropped_before_or_during_its_answer() {
    let (mut server, mut client) = connect().await;
    let (_response, mut stream) = call(&mut client);
    let (_body, mut answer) = server.requests.recv().await.unwrap();
    stream.send_reset(Reason::CANCEL);
    timeout(MOMENT, answer.closed()).await.unwrap();

    for unsent_pieces in [0, 100] {
        let (response, mut stream) = call(&mut client);
        let (_body, answer) = server.requests.recv().await.unwrap();
        let (pieces, mut unsent) = mpsc::unbounded_channel::<io::Result<Vec<u8>>>();
        (0..unsent_pieces).for_each(|_| pieces.send(Ok(vec![0; 64 << 10])).unwrap());
        let unsent = futures::stream::poll_fn(move |context| unsent.poll_recv(context));
        answer.send(Body::from_stream(unsent)).unwrap();
        let _response = response.await.unwrap();
        assert!(timeout(MOMENT, pieces.closed()).await.is_err());
        stream.send_reset(Reason::CANCEL);
        timeout(MOMENT, pieces.closed()).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn an_idle_connection_lasts_until_the_stop_and_its_last_answer() {
    let (mut server, mut client) = connect().await;
    sleep(10 * PING_AFTER).await;
    let (response, _stream) = call(&mut client);
    let (_, answer) = server.requests.recv().await.unwrap();
    server.stop.cancel();
    assert!(timeout(PING_AFTER, &mut server.task).await.is_err());
    answer.send("last".into()).unwrap();
    assert_eq!(response.await.unwrap().into_body().data().await.unwrap().unwrap(), "last");
    timeout(MOMENT, server.task).await.unwrap().unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_client_that_answers_no_ping_is_dropped() {
    let ((server, mut socket), began) = (start(), Instant::now());
    socket.write_all(PREFACE).await.unwrap();
    assert!(server.task.await.unwrap().is_err());
    assert_eq!(began.elapsed(), PING_AFTER + PONG_TIMEOUT);
}
