//! Declared regions, and the other settings that must agree, on real nodes.

use super::*;

/// Bug 252.
#[test]
fn three_nodes_of_one_region_commit_nothing_alone() {
    let lab = Lab::funded("--region 1,2,3 --region 4 --region 5");
    lab.run("lab kill 4");
    lab.ask("transfer send --id with-five 2=-1 300=1");
    lab.run("lab kill 5");
    let alone = lab.output("transfer send --id alone 2=-1 300=1 --timeout 5s");
    assert!(!alone.status.success(), "{alone:?}");
    lab.run("lab start 4");
    lab.ask("transfer send --id alone 2=-1 300=1");
    assert_eq!(lab.balance(300), "2");
}

#[test]
fn a_labs_regions_must_have_each_of_its_zones_once() {
    for regions in ["1,2 --region 3,4", "1,2,3 --region 3,4,5", "1,2,3,4,5 --region 6"] {
        let output = Lab::empty().output(&format!("lab up --region {regions}"));
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains("zone"), "{regions}: {said}");
    }
}

/// Bug 459.
#[test]
fn status_fails_while_one_node_has_other_settings() {
    let lab = Lab::funded("--nodes 3");
    lab.run("lab up --region 1,2 --region 3 --retention 2h");
    lab.run("lab stop 3");
    lab.run("lab up");
    let hazards = || lab.output("status --json --timeout 90s");
    let names_both = || {
        let output = hazards();
        let said = String::from_utf8_lossy(&output.stdout);
        !output.status.success()
            && said.contains("[[1, 2], [3]] on node 3; one on nodes 1, 2")
            && said.contains("differ in `retention`")
    };
    assert!((0..100).any(|_| names_both()), "{:?}", hazards());
    let nodes = serde_json::from_slice::<Value>(&hazards().stdout).unwrap()["nodes"].take();
    assert_eq!(nodes[0]["release"], tally_server::release());
}
