//! The simulator's scenarios and sweeps. They are one program, so that they are linked once and a
//! slow test runs beside all the others.

mod archive;
mod batches;
mod boots;
mod broken_links;
mod busy_archive;
mod call_lists;
mod captures;
mod cards;
mod change_feed;
mod cold_starts;
mod copies;
mod crowds;
mod damage;
mod declines;
mod events;
mod failover;
mod fences;
mod floods;
mod founding;
mod full_disks;
mod fuzz;
mod holds;
mod identities;
mod lanes;
mod late_rescue;
mod lent_tenures;
mod long_turns;
mod lying_clocks;
mod merges;
mod old_directory;
mod outages;
mod outlasted;
mod overload;
mod packets;
mod placement;
mod presumed_lost;
mod pushed_feed;
mod put_back;
mod readiness;
mod reads_and_clocks;
mod recoveries;
mod regions;
mod regressions;
mod rejoin;
mod restore;
mod scenarios;
mod seeds;
mod sizes;
mod slow_and_far;
mod slow_disks;
mod slow_engine;
mod slow_feed;
mod sound_engine;
mod stalls;
mod statements;
mod stores;
mod storms;
mod stragglers;
mod stuck_locks;
mod sweep_graphs;
mod sweep_queues;
mod tenant_commits;
mod tenants;
mod tied_holds;
mod transactions;
mod unique_timestamps;
mod upgrades;
mod warm_rows;

use std::{fs, path::Path};

/// Cargo finds no test by itself here, so a file that is not listed above would never run.
#[test]
fn every_file_is_a_module() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests");
    for entry in fs::read_dir(folder).unwrap() {
        let name = entry.unwrap().file_name().into_string().unwrap();
        if let Some(module) = name.strip_suffix(".rs").filter(|module| *module != "main") {
            assert!(include_str!("main.rs").contains(&format!("\nmod {module};")), "{name}");
        }
    }
}
