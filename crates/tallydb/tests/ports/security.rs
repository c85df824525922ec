//! A secure lab, approached with every kind of credential.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    path::Path,
    process::Command,
    time::{Duration, Instant},
};

use serde_json::{Value, json};
use tally_client::{
    AccountId, Client, Cluster as _, Credentials, Denial, Error, NewAccount, Token, Via, When, grpc,
};
use tally_lab::{Lab, Partition};
use tally_security::{Authority, Role};
use tally_server::proto::{Done, ledger_stream_client::LedgerStreamClient, stream_request::Call};
use tally_types::{Action, DataRequest, Expect, Failure, Key, NodeId, Op, TOKENS_KEY};
use tonic::{
    Code,
    transport::{Certificate, Channel, ClientTlsConfig},
};

use crate::{
    Answer, Cluster, eventually, exchange,
    stream::{self, Exchange, gist},
    transfer,
};

const TALLYDB: &str = env!("CARGO_BIN_EXE_tallydb");

/// What needs no token. Everything else that a node serves must refuse a bad one.
const PUBLIC: [&str; 3] = ["/healthz", "/readyz", "/openapi.json"];

/// Stands for a request without the header.
pub const NO_TOKEN: &str = "";

pub struct Secure(pub Cluster);

impl Secure {
    pub fn start(nodes: u16) -> Self {
        Self::up(&format!("--secure --nodes {nodes}"), "info")
    }

    pub fn up(flags: &str, log: &str) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let secure = Self(Cluster { lab: Lab::with_binary(dir.path(), TALLYDB).unwrap(), dir });
        let mut up = secure.command(&format!("lab up --memory-mib 256 {flags}"));
        let output = up.env("TALLYDB_LOG", log).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        secure
    }

    pub fn command(&self, words: &str) -> Command {
        let mut command = Command::new(TALLYDB);
        command.args(words.split(' ')).env("TALLYDB_DIR", self.0.dir.path());
        command
    }

    /// `lab.json`, as a stranger to this code would read it.
    fn manifest(&self) -> Value {
        serde_json::from_slice(&fs::read(self.0.dir.path().join("lab.json")).unwrap()).unwrap()
    }

    pub fn token(&self, role: Role) -> String {
        self.manifest()["tokens"][role.to_string()].as_str().unwrap().into()
    }

    pub fn credentials(&self, token: &str) -> Credentials {
        let manifest = self.manifest();
        Credentials::new(manifest["ca"].as_str().unwrap().as_ref(), token.parse().unwrap()).unwrap()
    }

    pub fn ask_once(&self, node: u16, token: &str, route: &str, body: &Value) -> Answer {
        let (method, path) = route.split_once(' ').unwrap();
        let client = match token {
            NO_TOKEN => tally_lab::https_client(&self.credentials(token).ca.pem()),
            _ => tally_lab::http_client(Some(&self.credentials(token))),
        };
        exchange(client, method, &self.0.node(node).url(path), &body.to_string())
    }

    /// Asks again while the answer says to, as it may on a busy machine.
    pub fn ask(&self, node: u16, token: &str, route: &str, body: Value) -> Answer {
        eventually(|| {
            let answer = self.ask_once(node, token, route, &body);
            (![429, 503, 504].contains(&answer.status)).then_some(answer)
        })
    }

    pub fn create(&self, name: &str, role: Role) -> String {
        eventually(|| {
            self.revoke(name);
            let request = json!({"name": name, "role": role});
            let answer = self.ask(1, &self.token(Role::Admin), "POST /v1/admin/tokens", request);
            answer.json["token"].as_str().map(String::from)
        })
    }

    pub fn revoke(&self, name: &str) {
        self.ask(
            1,
            &self.token(Role::Admin),
            "POST /v1/admin/tokens/revoke",
            json!({"name": name}),
        );
    }

    /// Tokens that are malformed, never made, and revoked, and none at all.
    fn bad_tokens(&self) -> [String; 4] {
        let revoked = self.create("former", Role::Admin);
        self.revoke("former");
        ["nonsense".into(), Token::generate().reveal().into(), revoked, NO_TOKEN.into()]
    }

    pub async fn connect(&self, token: &str) -> Result<Client, grpc::ConnectError> {
        let address = self.0.node(1).grpc.to_string();
        let client = Client::connect_as([address], Some(self.credentials(token))).await?;
        Ok(client.with_timeout(Duration::from_secs(60)))
    }

    /// Calls a method, such as `Ledger/RunAudit`, with an empty message.
    async fn call(&self, token: &str, method: &str) -> Code {
        let tls = ClientTlsConfig::new()
            .ca_certificate(Certificate::from_pem(&*self.credentials(token).ca.pem()));
        let endpoint = Channel::from_shared(format!("https://{}", self.0.node(1).grpc)).unwrap();
        let channel = endpoint.tls_config(tls).unwrap().connect().await.unwrap();
        let mut client = tonic::client::Grpc::new(channel);
        loop {
            client.ready().await.unwrap();
            let path = format!("/tallydb.v1.{method}").parse().unwrap();
            let codec = tonic_prost::ProstCodec::<Done, Done>::default();
            let mut request = tonic::Request::new(Done {});
            if token != NO_TOKEN {
                request
                    .metadata_mut()
                    .insert("authorization", format!("Bearer {token}").parse().unwrap());
            }
            let result = client.server_streaming(request, path, codec).await;
            match result.map_or_else(|status| status.code(), |_| Code::Ok) {
                Code::Unavailable => continue,
                code => return code,
            }
        }
    }
}

/// Every route in the OpenAPI document, with its variables filled in, and the lab's and the
/// console's.
fn routes(secure: &Secure) -> Vec<String> {
    let document = secure.ask(1, NO_TOKEN, "GET /openapi.json", Value::Null).ok();
    let mut routes = vec!["PUT /lab/faults/disk".to_owned(), "GET /lab/faults".to_owned()];
    routes.extend(["GET /console/overview", "PUT /console/acts/pause"].map(String::from));
    for (path, methods) in document["paths"].as_object().unwrap() {
        let fill = |segment| if str::starts_with(segment, '{') { "1" } else { segment };
        let path = path.split('/').map(fill).collect::<Vec<_>>().join("/");
        let methods = methods.as_object().unwrap().keys().filter(|_| !PUBLIC.contains(&&*path));
        routes.extend(methods.map(|method| format!("{} {path}", method.to_uppercase())));
    }
    routes
}

/// Every method in `proto/`, as `Service/Method`.
fn methods() -> Vec<String> {
    let (mut methods, mut service) = (Vec::new(), String::new());
    for file in
        fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../proto/tallydb/v1")).unwrap()
    {
        for line in fs::read_to_string(file.unwrap().path()).unwrap().lines() {
            match line.trim().split([' ', '(']).collect::<Vec<_>>()[..] {
                ["service", name, ..] => service = name.into(),
                ["rpc", name, ..] => methods.push(format!("{service}/{name}")),
                _ => {}
            }
        }
    }
    methods
}

#[test]
fn http_refuses_a_missing_wrong_revoked_or_lesser_token() {
    let secure = Secure::start(1);
    let [admin, app, auditor] = [Role::Admin, Role::App, Role::Auditor].map(|it| secure.token(it));
    let ask = |token: &str, route: &str, body| secure.ask(1, token, route, body);
    let routes = routes(&secure);
    assert!(routes.len() > 20);
    for token in secure.bad_tokens() {
        for route in &routes {
            ask(&token, route, json!({})).problem(401, "unauthenticated");
        }
    }
    for route in routes
        .iter()
        .filter(|it| ["/admin/", "/lab/", "/acts/"].iter().any(|part| it.contains(part)))
    {
        ask(&app, route, json!({})).problem(403, "forbidden");
        ask(&auditor, route, json!({})).problem(403, "forbidden");
    }
    // An auditor posts only what asks a question.
    let asks = |route: &&String| {
        ["balances", "audits", "get", "scan"].iter().any(|it| route.ends_with(it))
    };
    for route in routes.iter().filter(|it| !it.starts_with("GET") && !asks(it)) {
        ask(&auditor, route, json!({})).problem(403, "forbidden");
    }
    ask(&app, "POST /v1/audits", json!({})).problem(403, "forbidden");

    for id in [1, 2] {
        let bank = json!({"id": id, "allow_negative": true});
        ask(&secure.token(Role::Treasurer), "POST /v1/accounts", bank).ok();
    }
    ask(&auditor, "POST /v1/transfers", transfer("a", 1, 2, 5)).problem(403, "forbidden");
    ask(&app, "POST /v1/transfers", transfer("b", 1, 2, 7)).ok();
    assert_eq!(ask(&auditor, "GET /v1/accounts/2", Value::Null).ok()["balance"], "7");
    assert_eq!(ask(&auditor, "POST /v1/audits", json!({})).ok()["balanced"], true);
    ask(&admin, "POST /v1/admin/split", json!({"account": 2})).ok();
    for path in PUBLIC {
        ask(NO_TOKEN, &format!("GET {path}"), Value::Null).ok();
    }

    let left = secure.0.node(1).metric("tallydb_certificate_left_seconds").unwrap();
    assert_eq!((left / 86_400.0 / 365.0).round(), 10.0);

    let plain = format!("http://{}/healthz", secure.0.node(1).http);
    assert!(tally_lab::http_client(None).build().new_agent().get(plain).call().is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn grpc_refuses_a_missing_wrong_revoked_or_lesser_token() {
    let secure = Secure::start(1);
    let (app, auditor) = (secure.token(Role::App), secure.token(Role::Auditor));
    assert!(methods().len() > 20);
    for token in secure.bad_tokens() {
        for method in methods() {
            assert_eq!(secure.call(&token, &method).await, Code::Unauthenticated, "{method}");
        }
        let refusal = secure.connect(&token).await.unwrap_err();
        assert_eq!(refusal.denial(), Some(Denial::Unauthenticated));
    }
    for (method, for_app, for_auditor) in [
        ("Cluster/GetClock", Code::Ok, Code::Ok),
        ("Ledger/OpenAccount", Code::Ok, Code::PermissionDenied),
        ("Ledger/CreateTransfers", Code::Ok, Code::PermissionDenied),
        ("Ledger/RunAudit", Code::PermissionDenied, Code::Ok),
        ("Cluster/Drain", Code::PermissionDenied, Code::PermissionDenied),
        ("Tokens/CreateToken", Code::PermissionDenied, Code::PermissionDenied),
        ("Tokens/NotWrittenYet", Code::PermissionDenied, Code::PermissionDenied),
    ] {
        assert_eq!(secure.call(&app, method).await, for_app, "{method}");
        assert_eq!(secure.call(&auditor, method).await, for_auditor, "{method}");
    }

    let address = [secure.0.node(1).grpc.to_string()];
    assert!(Client::connect(address.clone()).await.is_err(), "there is no way in without TLS");
    let other = secure.0.dir.path().join("other");
    Authority::create(&other, Duration::from_secs(3600)).unwrap();
    let misled = Credentials::new(&other.join("ca.pem"), app.parse().unwrap()).unwrap();
    assert!(Client::connect_as(address, Some(misled)).await.is_err(), "nor is a stranger trusted");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_routing_client_keeps_to_its_role_and_loses_its_session_with_its_token() {
    const FORBIDDEN: Option<Error> = Some(Error::Denied(Denial::Forbidden));
    let secure = Secure::start(3);
    let app = secure.connect(&secure.create("till", Role::App)).await.unwrap();
    let auditor = secure.connect(&secure.token(Role::Auditor)).await.unwrap();
    let account = |id| NewAccount::new(AccountId(id));
    app.open_account(account(1)).await.unwrap();
    app.page(&tally_client::KeyRange::prefix("k"), app.clock().await.unwrap().latest, 1)
        .await
        .unwrap();
    assert_eq!(auditor.open_account(account(2)).await.err(), FORBIDDEN);
    assert_eq!(app.audit(None).await.err(), FORBIDDEN);
    assert_eq!(app.split(AccountId(5)).await.err(), FORBIDDEN);
    assert_eq!(auditor.decommission(NodeId(1)).await.err(), FORBIDDEN);

    // Not even an admin reaches the list of tokens as a row.
    let admin = secure.connect(&secure.token(Role::Admin)).await.unwrap();
    let key = Key::new(TOKENS_KEY);
    let delete = Op { key: key.clone(), expect: Expect::Anything, action: Action::Delete };
    for request in [
        DataRequest::Read { key, when: When::Now }.into(),
        DataRequest::Write(delete.into()).into(),
    ] {
        let result = admin.cluster().call(request, Via::Route).await;
        assert!(matches!(result, Err(Failure::Invalid(_))), "{result:?}");
    }

    // The revocation goes through node 1, and the open session is with node 3.
    admin.move_lease(admin.range_of(AccountId(1)).await.unwrap().id, NodeId(3)).await.unwrap();
    app.balance(AccountId(1), When::Now).await.unwrap();
    secure.revoke("till");
    let deadline = Instant::now() + Duration::from_secs(60);
    while app.balance(AccountId(1), When::Now).await.is_ok() {
        assert!(Instant::now() < deadline, "the session outlived its token");
    }
    assert_eq!(app.open_account(account(3)).await, Err(Denial::Unauthenticated.into()));
    assert_eq!(auditor.audit(None).await.unwrap().accounts, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_keeps_to_its_role_and_ends_with_its_token() {
    let secure = Secure::start(1);
    let open = async |token: String| {
        Exchange::open(&secure.0.node(1), Some(&secure.credentials(&token))).await
    };
    let mut app = open(secure.create("till", Role::App)).await;
    let mut auditor = open(secure.token(Role::Auditor)).await;
    for write in [
        Call::OpenAccount(Default::default()),
        Call::CreateTransfer(Default::default()),
        Call::PlaceHold(Default::default()),
        Call::CaptureHold(Default::default()),
        Call::VoidHold(Default::default()),
    ] {
        assert_eq!(gist(&auditor.ask(write.clone()).await.unwrap()), "forbidden");
        assert_ne!(gist(&app.ask(write).await.unwrap()), "forbidden");
    }
    assert_eq!(gist(&auditor.ask(stream::read(0)).await.unwrap()), "0");

    secure.revoke("till");
    let deadline = Instant::now() + Duration::from_secs(60);
    let ending = loop {
        let Err(ending) = app.ask(stream::read(0)).await else {
            assert!(Instant::now() < deadline, "the stream outlived its token");
            continue;
        };
        break ending;
    };
    assert_eq!(ending.code(), Code::Unauthenticated);
}

#[tokio::test]
async fn one_token_cannot_take_every_stream() {
    let secure = Secure::start(1);
    let node = secure.0.node(1);
    let [auditor, app] = [Role::Auditor, Role::App].map(|it| secure.credentials(&secure.token(it)));
    let channel = tally_client::grpc::channel(&node.grpc.to_string(), Some(&auditor)).await;
    let (mut client, mut open) = (LedgerStreamClient::new(channel.unwrap()), Vec::new());
    while let Ok(stream) = client.exchange(futures::stream::pending()).await {
        open.push(stream);
    }
    assert_eq!(open.len(), 96);
    let mut app = Exchange::open(&node, Some(&app)).await;
    app.ask(Call::OpenAccount(Default::default())).await.unwrap();
    assert_eq!(gist(&app.ask(stream::read(0)).await.unwrap()), "0");
}

#[test]
fn a_node_that_is_cut_off_stops_trusting_its_list_of_tokens() {
    let secure = Secure::up("--secure --nodes 3 -- --token-grace 3s", "info");
    let token = secure.create("till", Role::App);
    let opened = secure.ask(3, &token, "POST /v1/accounts", json!({"id": 1})).ok();
    // A read of the past needs no other node.
    let read = format!("GET /v1/accounts/1?at={}", opened["timestamp"].as_str().unwrap());
    secure.ask(3, &token, &read, Value::Null).ok();

    secure.0.lab.partition(Partition { sides: vec![vec![NodeId(3)]], one_way: false }).unwrap();
    secure.revoke("till");
    eventually(|| {
        let answer = secure.ask_once(3, &token, &read, &Value::Null);
        (answer.status == 503 && answer.text.contains("list of tokens")).then_some(())
    });
    secure.ask_once(3, &secure.token(Role::Auditor), "GET /metrics", &Value::Null).ok();
    assert!(secure.0.node(3).metric("tallydb_tokens_age_seconds").unwrap() >= 3.0);

    // After a restart it knows no token but the root, with which the lab heals it.
    secure.0.lab.kill(NodeId(3)).unwrap();
    secure.0.lab.start(NodeId(3)).unwrap();
    secure.ask_once(3, &token, &read, &Value::Null).problem(503, "unavailable");
    secure.0.lab.heal().unwrap();
    secure.ask(3, &token, &read, Value::Null).problem(401, "unauthenticated");
    secure.ask(3, &secure.token(Role::App), &read, Value::Null).ok();
}

#[test]
fn orders_are_logged_by_name_and_no_secret_is_logged_or_stored() {
    let secure = Secure::up("--secure --nodes 1", "trace");
    let run = |words: &str, token: &str| {
        let output = secure.command(words).env("TALLYDB_TOKEN", token).output().unwrap();
        (output.status.code().unwrap(), String::from_utf8(output.stdout).unwrap())
    };
    let (alice, wrong) = (secure.create("alice", Role::Admin), Token::generate());
    let (_, bob) = run("token create bob --role app --timeout 60s", &alice);
    assert_eq!(run("range split 77", bob.trim()).0, 6);
    assert_eq!(run("range split 77", wrong.reveal()).0, 6);
    assert_eq!(run("range split 77", &alice).0, 0);
    assert_eq!(run("range verify --timeout 60s", &alice).0, 0);
    assert_eq!(run("range verify --timeout 60s", bob.trim()).0, 6);
    assert_eq!(run("token revoke bob", &alice).0, 0);
    assert!(!run("token list", &alice).1.contains("bob"));
    secure.0.lab.down().unwrap();

    let log = fs::read_to_string(secure.0.dir.path().join("logs/node1.log")).unwrap();
    for action in
        ["creating a token", "revoking a token", "an operator's order", "computes checksums"]
    {
        assert!(
            log.lines().any(|line| line.contains(action) && line.contains("alice")),
            "{action}"
        );
    }
    let root = secure.manifest()["root_token"].as_str().unwrap().to_owned();
    let key = fs::read_to_string(secure.0.dir.path().join("certs/node1/key.pem")).unwrap();
    for secret in [&alice, bob.trim(), wrong.reveal(), &root, key.lines().nth(1).unwrap()] {
        for folder in ["logs", "data", "config"] {
            assert_nowhere(&secure.0.dir.path().join(folder), &secret.as_bytes()[30..]);
        }
    }
}

fn assert_nowhere(path: &Path, secret: &[u8]) {
    if let Ok(entries) = fs::read_dir(path) {
        return entries.for_each(|entry| assert_nowhere(&entry.unwrap().path(), secret));
    }
    let bytes = fs::read(path).unwrap();
    assert!(!bytes.windows(secret.len()).any(|it| it == secret), "{}", path.display());
}

#[test]
fn nothing_listens_beyond_loopback_in_the_clear_unless_told_to() {
    let dir = tempfile::tempdir().unwrap();
    let run = |words: &str| {
        let output =
            Command::new(TALLYDB).args(words.split(' ')).current_dir(&dir).output().unwrap();
        (output.status.success(), String::from_utf8(output.stderr).unwrap())
    };
    let node = "--cluster a --id 1 --seeds 1=a:1 --time-servers t:1";
    for port in ["peer", "grpc", "http", "pg"] {
        let (started, said) = run(&format!("start {node} --{port}-listen 192.0.2.1:7400"));
        assert!(!started && said.contains("--insecure"), "{said}");
    }
    let (started, said) = run("time-server --source reference --listen 0.0.0.0:0");
    assert!(!started && said.contains("--insecure"), "{said}");

    let founder = node.replace("--cluster a", "--name a --data-dir founder");
    assert!(run(&format!("init {founder} --http-listen 192.0.2.1:7400 --insecure")).0);
    assert!(run("cert ca --out ca").0 && run("cert node --ca ca --id 2 --host a --out two").0);
    let (started, said) = run(&format!("start {node} --certs two"));
    assert!(!started && said.contains("no identity of node1"), "{said}");
}

#[test]
fn slow_senders_are_dropped_and_make_room_for_those_that_wait() {
    // In the clear, since the limits are the same and a test can stop anywhere in a request.
    let cluster = Secure::up("--nodes 1 -- --max-connections 4 --client-timeout 2s", "info");
    let node = cluster.0.node(1);
    let open = |address, opening: &str| {
        let mut socket = TcpStream::connect(address).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        socket.write_all(opening.as_bytes()).unwrap();
        socket
    };
    let ending = |mut socket: TcpStream| {
        let mut answer = Vec::new();
        socket.read_to_end(&mut answer).expect("the node keeps the connection");
        String::from_utf8_lossy(&answer).into_owned()
    };

    let began = Instant::now();
    let head = "POST /v1/transfers HTTP/1.1\r\nConnection: close\r\nContent-Length: 9\r\n";
    let slow = ["", "P", head, &format!("{head}\r\n{{")].map(|opening| open(node.http, opening));
    let silent = ["", "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"].map(|opening| open(node.grpc, opening));
    let fifth = open(node.http, "GET /healthz HTTP/1.1\r\nConnection: close\r\n\r\n");
    assert!(ending(fifth).contains("alive"));
    assert!(began.elapsed() >= Duration::from_secs(2), "it did not wait for a seat");
    assert!(slow.map(ending)[3].contains("took too long"));
    let _ = silent.map(ending);

    let mut huge = open(node.http, "GET /healthz HTTP/1.1\r\n");
    let _ = huge.write_all(format!("X: {}\r\n\r\n", "x".repeat(1 << 20)).as_bytes());
    let mut answer = [0; 12];
    assert!(huge.read_exact(&mut answer).is_err() || &answer == b"HTTP/1.1 431");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_confined_auditor_cannot_have_a_node_back_up_the_books_or_digest_them() {
    let lab = Secure::start(1);
    let made = lab.0.run("token create shop --role auditor --accounts 1000-1999").unwrap();
    let token = made["token"].as_str().unwrap();
    assert_eq!(lab.call(token, "Backups/Work").await, Code::PermissionDenied);
    assert_ne!(lab.call(&lab.token(Role::Auditor), "Backups/Work").await, Code::PermissionDenied);
    lab.ask(1, token, "POST /v1/audits", json!({"digest": true})).problem(403, "forbidden");
}
