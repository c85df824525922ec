//! Shares a check among threads, which stand for machines.

use std::{
    fs::File,
    io,
    net::{TcpListener, TcpStream},
    path::{Path, PathBuf},
    thread,
};

use tally_checker::{Event, HistoryFile, Promise, Report, Team, Violation, check, check_shared};

pub fn write(history: &[Event], path: &Path) {
    let file = HistoryFile::new(File::create(path).unwrap()).unwrap();
    let mut recorders = [file.recorder(), file.recorder(), file.recorder()];
    for (index, event) in history.iter().enumerate() {
        recorders[index % 3].record(event.clone());
    }
    drop(recorders);
    file.finish().unwrap();
}

/// Each machine's verdict, when each has one of these histories, and this many cores.
pub fn check_together<'a>(
    paths: &[PathBuf],
    cores: usize,
    scratch: impl Fn(usize) -> &'a Path,
) -> Vec<io::Result<Report>> {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut links: Vec<Vec<TcpStream>> = paths.iter().map(|_| Vec::new()).collect();
    for (a, b) in (0..paths.len()).flat_map(|a| (a + 1..paths.len()).map(move |b| (a, b))) {
        links[a].push(TcpStream::connect(listener.local_addr().unwrap()).unwrap());
        links[b].push(listener.accept().unwrap().0);
    }
    thread::scope(|threads| {
        let start = |(me, links)| {
            let (file, scratch) = (File::open(&paths[me]).unwrap(), scratch(me));
            let cores = rayon::ThreadPoolBuilder::new().num_threads(cores).build().unwrap();
            let team = Team::new(me, links).unwrap();
            threads.spawn(move || cores.install(|| check_shared(&team, &file, scratch)))
        };
        let machines: Vec<_> = links.into_iter().enumerate().map(start).collect();
        machines.into_iter().map(|machine| machine.join().unwrap()).collect()
    })
}

/// Deals the events out to this many machines. Each must find what a check in memory does, which is returned.
#[track_caller]
pub fn assert_same_verdict(history: &[Event], machines: usize) -> Report {
    let directory = tempfile::tempdir().unwrap();
    let paths: Vec<_> = (0..machines).map(|it| directory.path().join(it.to_string())).collect();
    for (machine, path) in paths.iter().enumerate() {
        write(&Vec::from_iter(history.iter().skip(machine).step_by(machines).cloned()), path);
    }
    let expected = check(history.iter().cloned());
    for report in check_together(&paths, 3, |_| directory.path()) {
        assert_eq!(essence(&report.unwrap()), essence(&expected));
    }
    expected
}

/// All but the order of the violations, and which were kept if there were many.
fn essence(report: &Report) -> impl PartialEq + std::fmt::Debug {
    let broken = Promise::ALL.map(|promise| report.broken(promise));
    let mut violations: Vec<_> = report.violations.iter().map(Violation::to_string).collect();
    violations.sort();
    let are_all = broken.iter().sum::<u64>() == violations.len() as u64;
    (report.counts, broken, are_all.then_some(violations))
}
