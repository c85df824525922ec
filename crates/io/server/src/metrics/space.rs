//! How full the disk is. A thread of its own looks, so that a hung disk cannot hang a scrape.

use std::{path::PathBuf, sync::Arc, thread, time::Duration};

use parking_lot::Mutex;

use super::page::Page;
use crate::{process, room::bytes_under};

const POLL_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
struct Space {
    size: u64,
    free: u64,
    data: u64,
}

pub struct SpaceWatch(Arc<Mutex<Option<Space>>>);

impl SpaceWatch {
    pub fn start(data_dir: PathBuf) -> Self {
        let latest = Arc::new(Mutex::new(None));
        let watch = Self(latest.clone());
        process::spawn("space", move || {
            loop {
                let space = rustix::fs::statvfs(&data_dir).ok().map(|volume| Space {
                    size: volume.f_blocks * volume.f_frsize,
                    free: volume.f_bavail * volume.f_frsize,
                    data: bytes_under(&data_dir),
                });
                *latest.lock() = space;
                thread::sleep(POLL_INTERVAL);
            }
        });
        watch
    }

    pub fn show(&self, page: &mut Page) {
        let Some(Space { size, free, data }) = *self.0.lock() else { return };
        page.gauge("disk_size_bytes", "The size of the data directory's volume.", size as f64);
        page.gauge("disk_free_bytes", "What is left of it.", free as f64);
        page.gauge(
            "disk_data_bytes",
            "The files in the data directory, but for the reserve.",
            data as f64,
        );
    }
}
