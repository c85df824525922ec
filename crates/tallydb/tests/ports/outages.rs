//! What an operator is told when something is wrong.

use std::path::PathBuf;

use std::{
    io::{BufRead, BufReader},
    process::{Command, Stdio},
    time::Duration,
};

use serde_json::{Value, json};
use tally_lab::Options;
use tally_security::{Authority, Role};
use tally_server::proto::stream_request::Call;
use tally_types::NodeId;

use crate::{
    Cluster, eventually, grpc::pay, security::Secure, send_once, stream::Exchange, transfer,
};

/// A command's exit code, and all that it printed.
fn tallydb(words: &str) -> (i32, String) {
    let output =
        Command::new(env!("CARGO_BIN_EXE_tallydb")).args(words.split(' ')).output().unwrap();
    (
        output.status.code().unwrap(),
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap(),
    )
}

impl Cluster {
    fn tallydb(&self, words: &str) -> (i32, String) {
        tallydb(&format!("{words} --dir {}", self.dir.path().display()))
    }
}

#[test]
fn with_no_majority_the_tools_name_the_nodes_that_are_down_and_say_what_to_do() {
    let cluster = Cluster::start(5);
    [4, 5].into_iter().for_each(|node| cluster.lab.kill(NodeId(node)).unwrap());
    cluster.lab.pause(NodeId(3)).unwrap();
    let names_them = |text: &str| text.contains("cannot reach nodes 3, 4, 5. Start them again");
    for command in ["status", "node list", "range list"] {
        let code = eventually(|| {
            let (code, text) = cluster.tallydb(command);
            names_them(&text).then_some(code)
        });
        assert_eq!(code, 4, "{command}");
    }
    let printed = cluster.tallydb("status --json").1;
    let status: Value = serde_json::from_str(printed.lines().next().unwrap()).unwrap();
    assert_eq!(status["well"], false);
    assert_eq!(status["nodes"][2], json!({"id": 3, "state": "silent"}));
    let overview = || send_once(&cluster.node(1), "GET", "/console/overview", "");
    eventually(|| Some(overview()).filter(|it| names_them(&it.text))).problem(503, "unavailable");

    // The advice works.
    cluster.lab.resume(NodeId(3)).unwrap();
    cluster.lab.start(NodeId(4)).unwrap();
    assert_eq!(cluster.balance(2), "1000");
}

#[test]
fn status_fails_while_a_nodes_clock_keeps_it_from_serving() {
    let cluster = Cluster::start(3);
    assert_eq!(cluster.tallydb("lab clock --node 3 --skew 5s").0, 0);
    let code = eventually(|| {
        let (code, text) = cluster.tallydb("status");
        text.contains("Node 3's clock").then_some(code)
    });
    assert_eq!(code, 3);
}

#[test]
fn a_range_that_lost_its_majority_is_explained_while_the_directory_is_well() {
    let cluster = Cluster::empty(3, Options::default());
    // Node 4 takes node 3's place in the directory's range. An order keeps placement off the other.
    cluster.post("/v1/admin/lease", json!({"range": 2, "to": 1})).ok();
    cluster.lab.add(None).unwrap();
    eventually(|| {
        let moved = json!({"range": 1, "from": 3, "to": 4});
        (cluster.post("/v1/admin/move", moved).status == 200).then_some(())
    });
    cluster.post("/v1/admin/lease", json!({"range": 1, "to": 1})).ok();
    let ranges = cluster.get("/v1/ranges?account=1").ok();
    assert_eq!(ranges["ranges"][0]["replicas"], json!([1, 2, 3]));
    let overview = || cluster.get("/console/overview").ok();
    eventually(|| {
        cluster.get("/v1/accounts/1");
        (overview()["ranges"][1]["load"].as_f64()? > 0.0).then_some(())
    });
    [2, 3].into_iter().for_each(|node| cluster.lab.kill(NodeId(node)).unwrap());

    let advice = "1 of 2 ranges cannot serve without nodes 2, 3. Start them again";
    let code = eventually(|| Some(cluster.tallydb("status")).filter(|it| it.1.contains(advice))).0;
    assert_eq!(code, 3);
    let says = |overview: &Value, text| overview["advice"].to_string().contains(text);
    let shown = eventually(|| Some(overview()).filter(|it| says(it, advice)));

    // Its last leaseholder is up, and the directory still has its report.
    for range in [&shown["ranges"][1], &cluster.get("/v1/ranges").ok()["ranges"][1]] {
        assert!(range["leader"].is_null() && range["load"].is_null(), "{range}");
    }
    assert!(says(&shown, "Range 2 has no leader."), "{shown}");
    let printed = |command| {
        serde_json::from_slice::<Value>(&cluster.output_of(&[command, "--json"]).stdout).unwrap()
    };
    for list in [shown, cluster.get("/v1/nodes").ok(), printed("node"), printed("status")] {
        let nodes = list["nodes"].as_array().unwrap().iter();
        assert!(nodes.map(|node| node["leases"].as_u64().unwrap()).sum::<u64>() <= 1, "{list}");
    }
    #[cfg(feature = "sql")]
    assert_eq!(cluster.sql("SELECT sum(leases) <= 1 FROM nodes"), "t");
    #[cfg(feature = "sql")]
    assert_eq!(cluster.sql("SELECT leader IS NULL FROM ranges WHERE id = 2"), "t");
}

#[test]
fn nodes_that_were_started_without_init_say_so() {
    let cluster = Cluster::empty(1, Options::default());
    let data_dir = cluster.node(1).data_dir;
    cluster.lab.kill(NodeId(1)).unwrap();
    std::fs::remove_dir_all(&data_dir).unwrap();
    cluster.lab.start(NodeId(1)).unwrap();

    let says_so = |text: String| text.contains("run `tallydb init` on one seed").then_some(());
    eventually(|| says_so(send_once(&cluster.node(1), "GET", "/readyz", "").text));
    eventually(|| says_so(cluster.tallydb("status").1));
    eventually(|| says_so(cluster.logs()));

    cluster.lab.kill(NodeId(1)).unwrap();
    let (code, said) = init(&cluster, 1);
    assert!(code != 0 && said.contains("`cluster` is set"), "{said}");
    set_name(&cluster, 1, "");
    let (code, said) = init(&cluster, 1);
    assert!(code != 0 && said.contains("empty the directory and run `init` again"), "{said}");
    std::fs::remove_dir_all(&data_dir).unwrap();
    let (code, said) = init(&cluster, 1);
    assert_eq!(code, 0, "{said}");
    let file = file_of(&cluster, 1);
    set_name(&cluster, 1, name_in(&said));
    let flags = format!("start --config {} --trust-disk", file.display());
    let (code, said) = tallydb(&flags);
    assert!(code != 0 && said.contains("\"A lost majority\" in the runbook"), "{said}");
    let flags = format!("start --config {} --seeds 1=127.0.0.1:1,2=127.0.0.1:2", file.display());
    let (code, said) = tallydb(&flags);
    assert!(code != 0 && said.contains("never grows"), "{said}");
}

fn file_of(cluster: &Cluster, node: u16) -> PathBuf {
    cluster.dir.path().join(format!("config/node{node}.toml"))
}

fn init(cluster: &Cluster, node: u16) -> (i32, String) {
    tallydb(&format!("init --name payments --config {}", file_of(cluster, node).display()))
}

fn name_in(text: &str) -> &str {
    text.lines().find(|line| line.starts_with("cluster = ")).unwrap()
}

/// Puts `line` in place of the one that names the cluster.
fn set_name(cluster: &Cluster, node: u16, line: &str) {
    let text = std::fs::read_to_string(file_of(cluster, node)).unwrap();
    let others = text.lines().filter(|it| !it.starts_with("cluster = "));
    let lines = Vec::from_iter([line].into_iter().chain(others));
    std::fs::write(file_of(cluster, node), lines.join("\n")).unwrap();
}

#[test]
fn init_repeated_on_its_own_disk_prints_the_same_name_and_founds_nothing() {
    let cluster = Cluster::start(3);
    let (file, name) =
        (cluster.dir.path().join("unnamed.toml"), cluster.lab.manifest().unwrap().cluster);
    let settings = std::fs::read_to_string(file_of(&cluster, 1)).unwrap();
    std::fs::write(&file, settings.replace(name_in(&settings), "")).unwrap();
    let again = |flags: &str| tallydb(&format!("init --config {} {flags}", file.display()));

    let (code, said) = again("--name lab");
    assert_eq!((code, name_in(&said)), (0, &*format!("cluster = {name:?}")));
    for other in
        ["--name other", "--name lab --seeds 1=a:1,2=b:1,4=c:1", "--name lab --peer-advertise a:1"]
    {
        let (code, said) = again(other);
        assert!(code != 0 && said.contains("belongs to a cluster already"), "{said}");
    }
    assert_eq!(cluster.balance(2), "1000");
}

/// Bug 7.
#[test]
fn a_second_init_draws_another_name_whose_store_never_starts_in_the_first_cluster() {
    let cluster = Cluster::start(3);
    let data_dir = cluster.node(1).data_dir;
    cluster.lab.kill(NodeId(1)).unwrap();
    let names = [(); 2].map(|()| {
        std::fs::remove_dir_all(&data_dir).unwrap();
        set_name(&cluster, 1, "");
        name_in(&init(&cluster, 1).1).to_owned()
    });
    assert_ne!(names[0], names[1]);
    // The lab writes the first cluster's name into the file again.
    cluster.lab.start(NodeId(1)).unwrap_err();
    assert!(cluster.logs().contains("cannot use the data directory"));

    std::fs::remove_dir_all(&data_dir).unwrap();
    cluster.lab.start(NodeId(1)).unwrap();
    eventually(|| cluster.node(1).is_ready().then_some(()));
    assert_eq!(cluster.balance(2), "1000");
}

#[test]
fn a_lone_node_whose_log_and_engine_are_moved_back_refuses_and_says_why() {
    let cluster = Cluster::start(1);
    let (store, old) = (cluster.node(1).data_dir.join("store"), cluster.dir.path().join("old"));
    cluster.lab.kill(NodeId(1)).unwrap();
    assert!(Command::new("cp").arg("-a").args([&store, &old]).status().unwrap().success());
    cluster.lab.start(NodeId(1)).unwrap();
    cluster.post("/v1/transfers", transfer("forgotten", 1, 2, 5)).ok();
    // With no boot token, only the copy guard can show it.
    cluster.lab.power_off(NodeId(1)).unwrap();
    for part in ["log", "engine"] {
        std::fs::remove_dir_all(store.join(part)).unwrap();
        std::fs::rename(old.join(part), store.join(part)).unwrap();
    }
    cluster.lab.start(NodeId(1)).unwrap();
    let readiness = || send_once(&cluster.node(1), "GET", "/readyz", "").text;
    eventually(|| readiness().contains("cannot make a majority").then_some(()));
    assert!(cluster.logs().contains("the log is older than the rest of the store"));
}

#[test]
fn a_node_that_cannot_leave_says_why() {
    let cluster = Cluster::empty(3, Options::default());
    let said = eventually(|| Some(cluster.tallydb("node decommission 3")).filter(|it| it.0 == 0)).1;
    assert!(said.contains("zone 3 has no other node to take its replicas"), "{said}");
}

#[test]
fn a_command_without_credentials_is_told_of_tls() {
    let secure = Secure::start(1);
    let (code, said) = tallydb(&format!("status --address {}", secure.0.node(1).grpc));
    assert!(said.contains("speaks only TLS") && !said.contains("GoAway"), "{said}");
    assert_eq!(code, 6);

    // This one hangs up, as a node does that dies.
    let dying = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = dying.local_addr().unwrap();
    std::thread::spawn(move || dying.incoming().for_each(drop));
    let (code, said) = tallydb(&format!("status --address {address}"));
    assert!(code == 4 && !said.contains("TLS"), "{said}");
    assert_eq!(tallydb(&format!("status --address {},{address}", secure.0.node(1).grpc)).0, 6);
}

#[test]
fn a_command_with_the_wrong_authority_is_not_told_to_try_again() {
    let (secure, plain) = (Secure::start(1), Cluster::start(1));
    let (address, token) = (secure.0.node(1).grpc.to_string(), secure.token(Role::Admin));
    let path = |name| secure.0.dir.path().join(name);
    let status = |ca, addresses: &str| {
        let ca = path(ca);
        tallydb(&format!("range list --address {addresses} --token {token} --ca {}", ca.display()))
    };
    Authority::create(&path("other"), Duration::from_secs(3600)).unwrap();
    let right = secure.credentials(&token).ca.pem();
    for (name, text) in [("right", &*right), ("cut", &right[..100]), ("empty", "")] {
        std::fs::write(path(name), text).unwrap();
    }
    let dying = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let down = dying.local_addr().unwrap().to_string();
    std::thread::spawn(move || dying.incoming().for_each(drop));

    for ca in ["other/ca.pem", "cut", "empty", "missing", "other"] {
        for addresses in [&address, &format!("{down},{address}")] {
            let (code, said) = status(ca, addresses);
            assert!(code == 2 && said.contains("--ca"), "{ca} gave {code}: {said}");
        }
    }
    let (code, said) = status("right", &plain.node(1).grpc.to_string());
    assert!(code == 2 && said.contains("does not speak TLS"), "{code}: {said}");
    assert_eq!(status("right", &down).0, 4);
    let all = format!("{down},{},{address}", plain.node(1).grpc);
    eventually(|| (status("right", &all).0 == 0).then_some(()));
}

#[test]
fn every_missing_setting_is_named_at_once() {
    let (_, said) = tallydb("start");
    assert!(said.contains("`cluster`, `id`, `seeds`, `time_servers`"), "{said}");
}

#[test]
fn a_conflict_says_what_differs_and_a_read_of_the_past_says_that_it_is_one() {
    let cluster = Cluster::start(1);
    let detail = |path, body| cluster.post(path, body).expect(409)["detail"].to_string();
    assert!(detail("/v1/transfers", transfer("funding", 1, 2, 999)).contains("other legs"));
    assert!(
        detail("/v1/accounts", json!({"id": 2, "currency": "EUR"})).contains("another currency")
    );

    let opened = cluster.post("/v1/accounts", json!({"id": 7})).ok();
    let before = opened["timestamp"].as_str().unwrap().parse::<u64>().unwrap() - 1;
    let said =
        cluster.get(&format!("/v1/accounts/7?at={before}")).expect(404)["detail"].to_string();
    assert!(said.contains("it may have been opened since"), "{said}");
    let statement = cluster.get(&format!("/v1/accounts/7/entries?through={before}")).ok();
    assert_eq!((&statement["entries"], &statement["closing"]), (&json!([]), &json!("0")));
}

#[test]
fn an_export_of_the_feed_that_begins_in_an_outage_waits_for_its_end() {
    let cluster = Cluster::start(3);
    let before = cluster.get("/v1/clock").ok()["earliest"].take();
    let since = std::time::Instant::now();
    [2, 3].into_iter().for_each(|node| cluster.lab.kill(NodeId(node)).unwrap());
    // Until its lease ends, node 1 may still answer some requests.
    let read = || send_once(&cluster.node(1), "GET", "/v1/accounts/2", "");
    eventually(|| Some(read()).filter(|it| it.text.contains("unavailable")));
    // A moment in the outage. Node 1 alone may be able to answer for an earlier one.
    let through = before.as_str().unwrap().parse::<u128>().unwrap() + since.elapsed().as_nanos();
    let mut export = Command::new(env!("CARGO_BIN_EXE_tallydb"));
    export.args(["feed", "--through", &through.to_string(), "--dir"]).arg(cluster.dir.path());
    let mut export = export.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut complaints = BufReader::new(export.stderr.take().unwrap()).lines();
    let first = complaints.next().unwrap().unwrap();
    [2, 3].into_iter().for_each(|node| cluster.lab.start(NodeId(node)).unwrap());
    let output = export.wait_with_output().unwrap();
    assert!(output.status.success(), "{first}");
    assert!(String::from_utf8(output.stdout).unwrap().contains("funding"));
}

#[test]
fn failures_count_in_the_metrics_though_they_are_in_a_batch_or_their_client_has_gone() {
    let cluster = Cluster::start(3);
    let node = cluster.node(1);
    let sum = |metric: &str, operation: &str, codes: &[&str]| -> u64 {
        let page = send_once(&node, "GET", "/metrics", "").text;
        let lines = page.lines().filter(|line| {
            line.starts_with(metric)
                && line.contains(&format!("{operation:?}"))
                && codes.iter().any(|code| line.contains(code))
        });
        lines.map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()).sum()
    };
    let outage = ["unavailable", "outcome_unknown", "clock_uncertain"];
    let failures = |operation| sum("tallydb_request_problems_total", operation, &outage);
    [2, 3].into_iter().for_each(|node| cluster.lab.kill(NodeId(node)).unwrap());

    let transfers = Vec::from_iter((0..4).map(|i| transfer(&format!("t{i}"), 1, 2, 1)));
    for mode in ["independent", "ordered", "atomic"] {
        let batch = json!({"mode": mode, "transfers": transfers});
        send_once(&node, "POST", "/v1/transfers/batch", &batch.to_string());
    }
    assert_eq!(failures("create_transfers"), 12);
    assert_eq!(sum("tallydb_request_seconds_count", "create_transfers", &[""]), 12);
    send_once(&node, "POST", "/v1/accounts/batch", r#"{"accounts": [{"id": 7}, {"id": 8}]}"#);
    assert_eq!(failures("open_accounts"), 2);

    let impatient = tally_lab::http_client(None).timeout_global(Some(Duration::from_millis(300)));
    let impatient = impatient.build().new_agent();
    eventually(|| {
        impatient.get(node.url("/v1/accounts/1")).call().unwrap_err();
        (failures("get_account") > 0).then_some(())
    });

    let before = failures("create_transfer");
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let mut stream = Exchange::open(&node, None).await;
        stream.send(1, [Call::CreateTransfer(pay("left", 1, 1))]);
        // This one is invalid. Its answer shows that the first has begun.
        stream.ask(Call::CreateTransfer(Default::default())).await.unwrap();
    });
    eventually(|| (failures("create_transfer") > before).then_some(()));
}
