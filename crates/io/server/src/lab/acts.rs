//! How a lab's console starts traffic and failures. Each such demonstration is an *act*.
//!
//! Each act is a `tallydb lab show` process, so that it outlasts whatever it does to the nodes. The
//! process holds a lock on the file `show/ACT` in the lab's folder while it runs, writes its
//! progress there, and ends early if the file is removed. Every node's console therefore shows the
//! same state.

use std::{
    collections::BTreeMap,
    env, fmt,
    fs::{self, File},
    io,
    os::unix::{
        fs::{FileExt, MetadataExt},
        process::CommandExt,
    },
    path::{Path, PathBuf},
    process::{Command, Stdio},
    thread,
    time::Duration,
};

use clap::ValueEnum;
use serde::Serialize;

/// Something for a visitor to watch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Act {
    /// Transfers and reads among accounts of its own, for 15 minutes
    Traffic,
    /// Every clock's uncertainty jumps to 250 ms, for 12 seconds
    Stall,
    /// One range suddenly gets 30% of the writes, for 30 seconds
    Merchant,
    /// The busiest leaseholder freezes until 3 seconds past its leases
    Pause,
}

impl fmt::Display for Act {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(self.to_possible_value().expect("none is hidden").get_name())
    }
}

/// The acts of one lab.
#[derive(Clone, Debug)]
pub struct Acts {
    dir: PathBuf,
}

#[derive(Serialize)]
pub(crate) struct Progress {
    running: bool,
    note: String,
}

/// The right to run an act, until this is dropped.
#[derive(Debug)]
pub struct RunningAct(File);

impl Acts {
    /// Those of the lab in `dir`.
    pub fn new(dir: impl Into<PathBuf>) -> Self {
        Self { dir: dir.into() }
    }

    /// Those of the lab which wrote a node's configuration file, if one did.
    pub(crate) fn of_config_file(file: &Path) -> Option<Self> {
        file.parent()?.parent().filter(|dir| dir.join("lab.json").exists()).map(Self::new)
    }

    /// Claims an act. `None` if another process is running it.
    pub fn claim(&self, act: Act) -> io::Result<Option<RunningAct>> {
        fs::create_dir_all(self.dir.join("show"))?;
        let file = File::options().create(true).write(true).truncate(false).open(self.path(act))?;
        // A console that looks holds the lock too, for a moment.
        for _ in 0..10 {
            if file.try_lock().is_ok() {
                file.set_len(0)?;
                return Ok(Some(RunningAct(file)));
            }
            thread::sleep(Duration::from_millis(20));
        }
        Ok(None)
    }

    /// Starts an act's process, which will leave the node `spare` running.
    pub(crate) fn launch(&self, act: Act, spare: u16) -> io::Result<()> {
        let mut command = Command::new(env::current_exe()?);
        command
            .args(["lab", "show", &act.to_string(), "--spare", &spare.to_string(), "--dir"])
            .arg(&self.dir)
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .process_group(0);
        let mut child = crate::packing::unpacked(|| command.spawn())?;
        crate::process::spawn("act", move || drop(child.wait()));
        Ok(())
    }

    pub(crate) fn dismiss(&self, act: Act) {
        // If there is no file, there is nothing to end.
        let _ = fs::remove_file(self.path(act));
    }

    pub(crate) fn progress(&self) -> BTreeMap<String, Progress> {
        let progress = |path| Progress {
            running: File::open(&path).is_ok_and(|file| file.try_lock_shared().is_err()),
            note: fs::read_to_string::<PathBuf>(path).unwrap_or_default(),
        };
        Act::value_variants()
            .iter()
            .map(|act| (act.to_string(), progress(self.path(*act))))
            .collect()
    }

    fn path(&self, act: Act) -> PathBuf {
        self.dir.join(format!("show/{act}"))
    }
}

impl RunningAct {
    /// Tells the consoles what is happening, in place of the last note. It stays after the act.
    pub fn note(&self, text: &str) -> io::Result<()> {
        self.0.write_all_at(text.as_bytes(), 0)?;
        self.0.set_len(text.len() as u64)
    }

    /// Whether a console has asked the act to end, or the lab has been deleted.
    pub fn is_dismissed(&self) -> bool {
        !self.0.metadata().is_ok_and(|file| file.nlink() > 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_act_runs_once_at_a_time_and_its_note_outlasts_it() {
        let dir = tempfile::tempdir().unwrap();
        let acts = Acts::new(dir.path());
        let seen = || acts.progress().remove("pause").map(|it| (it.running, it.note)).unwrap();
        let running = acts.claim(Act::Pause).unwrap().unwrap();
        running.note("a long note").and_then(|()| running.note("short")).unwrap();
        assert!(acts.claim(Act::Pause).unwrap().is_none());
        assert_eq!(seen(), (true, "short".into()));
        drop(running);
        assert_eq!(seen(), (false, "short".into()));

        let running = acts.claim(Act::Pause).unwrap().unwrap();
        assert!(!running.is_dismissed());
        acts.dismiss(Act::Pause);
        assert!(running.is_dismissed());
    }
}
