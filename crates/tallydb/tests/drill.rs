//! Short runs of `tallydb lab drill`. They check what happened, and never how long it took.

use std::{process::Command, sync::Mutex};

use serde_json::Value;

/// Runs a drill, which must pass, and returns a way to look its figures up.
fn drill(arguments: &str) -> impl Fn(&str) -> f64 {
    // A lab of ten nodes is enough for a small machine. Under nextest, a test group says the same.
    static ALONE: Mutex<()> = Mutex::new(());
    let _alone = ALONE.lock();
    let flags = "--json --seed 1 --rate 30 --accounts 500 --memory-mib 256";
    let output = Command::new(env!("CARGO_BIN_EXE_tallydb"))
        .args(format!("lab drill {arguments} {flags}").split(' '))
        .env_remove("TALLYDB_DIR")
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(report["load"]["verified"] == true && report["load"]["committed"] != 0, "{report}");
    move |name| {
        let mut figures = report["figures"].as_array().unwrap().iter();
        figures.find(|figure| figure["name"] == name).unwrap()["value"].as_f64().unwrap()
    }
}

#[test]
fn a_resumed_leader_serves_nothing_from_its_old_lease() {
    assert_eq!(drill("paused-leader")("answers from the old lease"), 0.0);
}

#[test]
fn a_destroyed_node_is_replaced_in_its_zone() {
    let figure = drill("repair");
    assert!(figure("replicas lost") > 0.0);
    assert_eq!(figure("ranges in fewer than five zones"), 0.0);
}

#[test]
fn ranges_change_shape_under_crashes_and_lose_nothing() {
    let figure = drill("reshape --changes 60");
    for name in ["splits", "merges", "moves", "nodes killed"] {
        assert!(figure(name) > 0.0, "no {name}");
    }
}

#[test]
fn no_request_fails_over_broken_links_and_the_nodes_name_them() {
    let figure = drill("broken-links");
    for name in
        ["failed requests", "failed reads through gateways", "shapes that the nodes did not name"]
    {
        assert_eq!(figure(name), 0.0, "{name}");
    }
}
