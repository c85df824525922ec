//! Syncing two files at once.

use std::{
    fs::File,
    io::Result,
    sync::{
        Arc,
        mpsc::{self, Sender, SyncSender},
    },
    thread,
};

/// Syncs `file` while `work` runs, so that two syncs take as long as one.
pub fn sync_during<T>(file: &Arc<File>, work: impl FnOnce() -> T) -> (Result<()>, T) {
    thread_local! {
        static HELPER: Option<Helper> = Helper::start();
    }
    HELPER.with(|helper| {
        let Some(Helper(jobs)) = helper else { return (file.sync_data(), work()) };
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
        let work = move || jobs.iter().for_each(|(file, reply)| drop(reply.send(file.sync_data())));
        thread::Builder::new().name("tally-sync".into()).spawn(work).ok().map(|_| helper)
    }
}
