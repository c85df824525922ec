//! A place that was mistyped is refused, wherever one is given.

use super::*;

/// Bug 445.
#[test]
fn no_command_writes_to_a_mistyped_place() {
    let (cluster, here) = (Cluster::start(1), tempfile::tempdir().unwrap());
    let (lab, elsewhere) = (cluster.dir.path().display(), tempfile::tempdir().unwrap());
    let elsewhere = elsewhere.path().display();
    let node = "--id 1 --seeds 1=127.0.0.1:1 --time-servers 127.0.0.1:1";
    let commands = [
        format!("backup --dir {lab} --to="),
        format!("backup --dir {lab} --to {elsewhere} --archive="),
        format!("restore --dir {lab} --from="),
        format!("restore --dir {lab} --from {elsewhere} --old-archive="),
        format!("init --name a {node} --data-dir="),
        format!("init --name a {node} --archive="),
        format!("init --name a {node} --runtime-dir="),
        format!("init --name a {node} --backup-places="),
        format!("recover inspect --cluster a {node} --data-dir="),
        "cert ca --out=".into(),
    ];
    // If one of these took its place, the flag after it would still keep it from running on.
    let servers = ["dev --dir=", "lab up --dir=", "lab up --dir lab --archive="];
    for place in ["s3:/books/nightly", "~/backups", "file://localhost/mnt", "$HOME/a", "books\r"] {
        let lines = commands.iter().map(|line| (&line[..], None));
        for (line, last) in lines.chain(servers.map(|line| (line, Some("--no-such-flag")))) {
            let mut command = Command::new(env!("CARGO_BIN_EXE_tallydb"));
            command.args(format!("{line}{place}").split(' ')).args(last).current_dir(&here);
            let output = command.output().unwrap();
            let complaint = String::from_utf8(output.stderr).unwrap();
            let names_it = complaint.contains(&format!("{place:?} "));
            assert!(!output.status.success() && names_it, "{line}{place}: {complaint}");
            assert_eq!(fs::read_dir(&here).unwrap().count(), 0, "{line}{place}");
        }
    }
}

#[test]
fn an_odd_name_that_is_meant_is_the_folders_name() {
    let (old, here) = (Cluster::start(1), tempfile::tempdir().unwrap());
    let (new, place) = (Cluster::empty(1, Options::default()), "./~/s3:/zürich 100%41#");
    for (cluster, words) in [(&old, ["backup", "--to"]), (&new, ["restore", "--from"])] {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tallydb"));
        command.args(words).arg(place).env("TALLYDB_DIR", cluster.dir.path()).current_dir(&here);
        let output = command.output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
    assert!(fs::read_dir(here.path().join(place)).unwrap().next().is_some());
    assert_eq!(new.balance(2), "1000");
}
