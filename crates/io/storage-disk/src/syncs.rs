//! The syncs that a write waits for.

use std::{
    fs::File,
    io::Result,
    sync::{
        Arc,
        mpsc::{self, Sender, SyncSender},
    },
    thread,
};

#[cfg(test)]
use crate::log::torn_sectors::watch_sync;

/// Syncs a file's data. Tests of power cuts watch these calls, to know what is on the disk.
pub fn sync(file: &File) -> Result<()> {
    #[cfg(test)]
    crate::power_cuts::note_sync(file);
    #[cfg(test)]
    watch_sync(file)?;
    file.sync_data()
}

/// Syncs `file` while `work` runs, so that two syncs take as long as one.
pub fn sync_during<T>(file: &Arc<File>, work: impl FnOnce() -> T) -> (Result<()>, T) {
    thread_local! {
        static HELPER: Option<Helper> = Helper::start();
    }
    #[cfg(test)]
    if let Err(error) = watch_sync(file) {
        return (Err(error), work());
    }
    HELPER.with(|helper| {
        let Some(Helper(jobs)) = helper else { return (sync(file), work()) };
        let (reply, result) = mpsc::sync_channel(1);
        jobs.send((Arc::clone(file), reply)).expect("a helper lasts as long as its thread");
        let done = work();
        (result.recv().expect("a helper answers"), done)
    })
}

/// A thread that syncs files for one other thread, and ends with it.
struct Helper(Sender<(Arc<File>, SyncSender<Result<()>>)>);

impl Helper {
    fn start() -> Option<Self> {
        let (sender, jobs) = mpsc::channel();
        let helper = Self(sender);
        let work = move || jobs.iter().for_each(|(file, reply)| drop(reply.send(sync(&file))));
        thread::Builder::new().name("tally-sync".into()).spawn(work).ok().map(|_| helper)
    }
}
