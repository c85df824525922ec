//! The files in `deploy/`.

use std::{fs, process::Command};

use tally_server::Config;

const TALLYDB: &str = env!("CARGO_BIN_EXE_tallydb");

fn example(name: &str) -> String {
    fs::read_to_string(format!("{}/../../deploy/{name}", env!("CARGO_MANIFEST_DIR"))).unwrap()
}

#[test]
fn the_example_configuration_is_valid_and_secure() {
    let named = example("tallydb.toml").replace("# cluster = ", "cluster = ");
    let config: Config = toml::from_str(&named).unwrap();
    config.validate().unwrap();
    assert!(config.regions.is_some());
    assert!(config.certs.is_some() && !config.insecure && !config.lab);
}

#[test]
fn systemd_takes_the_units_and_tallydb_takes_their_flags() {
    let dir = tempfile::tempdir().unwrap();
    for name in ["tallydb.service", "tallydb-time.service"] {
        let unit = example(name).replace("/usr/local/bin/tallydb", TALLYDB).replace("\\\n", "");
        let path = dir.path().join(name);
        fs::write(&path, &unit).unwrap();
        let output = Command::new("systemd-analyze").arg("verify").arg(&path).output().unwrap();
        // A line that it cannot use is only a warning, and other units may have their own.
        let complaints = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success() && !complaints.contains(name), "{complaints}");

        // Flags are parsed in order, so a wrong one is met before this.
        let command = unit.lines().find_map(|line| line.strip_prefix("ExecStart=")).unwrap();
        let flags = command.split_whitespace().skip(1).chain(["--help"]);
        assert!(Command::new(TALLYDB).args(flags).output().unwrap().status.success(), "{command}");
    }
}

#[test]
fn chrony_takes_its_configuration() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/chrony.conf");
    let output = Command::new("chronyd").args(["-p", "-f", path]).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn the_unit_restarts_a_node_however_it_ends_unless_it_was_replaced() {
    let unit = example("tallydb.service");
    let replaced = format!("RestartPreventExitStatus={}", tally_server::IdInUse::EXIT_CODE);
    assert!(["Restart=always", &replaced].iter().all(|line| unit.lines().any(|it| it == *line)));
}
