//! Checks that a history of the ledger is strictly serializable: that its answers fit one serial
//! order, which agrees with real time. (Spanner calls this external consistency.) The checker
//! shares no code with the database.
//!
//! A history is a bag of [`Event`]s, in any order: each is one request, its answer, and when it
//! started and ended on the recorder's clock. A general checker, such as Knossos or Porcupine, must
//! search for an order, which is NP-complete. Here every answer carries a timestamp, so the
//! database has already stated an order, and three stages test that order:
//!
//! 1. `survey` turns each read, statement and audit into steps: assertions about one timestamp.
//! 2. `identity` gathers every request that names one transfer. They must agree on one outcome,
//!    which becomes a step too. This is the check that transfers are idempotent, and that no account
//!    is debited twice under one id.
//! 3. `replay` takes the steps in timestamp order through a plain model of the books, in which a
//!    hold expires when the replay gets there. The transfers of an atomic batch share a timestamp,
//!    and go in the batch's order.
//!
//! A page of the change feed must list exactly the writes that the replay comes to in the page's span
//! of time, in the same order. `indexes` then holds the answers of the ledger's indexes to the feed.
//!
//! Real-time order falls out of the replay. The replay remembers the [`LatestStart`] among the
//! operations that it has passed. If a commit was acknowledged, or seen by a read, before that
//! start, then something that began after it was given an earlier timestamp. A read's own timestamp
//! may still be in the future when it returns, so a read vouches only for the commits that it saw.
//!
//! [`check`] does all this in memory. [`check_file`] does the same to a [`HistoryFile`] on every
//! core, and [`check_shared`] on several machines (`stages`). If the history is plain, its replay is
//! cut into `shards` of accounts, and each core holds one. Otherwise one core replays it, in memory
//! that grows with the number of accounts, holds, references and reversals.
//!
//! # What a recorder must do
//!
//! - Use one clock. Read it before sending for `start`, and after receiving for `end`. A machine
//!   that knows that clock only roughly gives the earliest `start` and the latest `end` possible.
//! - Settle each write of unknown outcome, by sending it again or looking it up.
//! - Finish by reading every account, as [`When::Closing`].
//! - If the books were not empty, begin with a [`Op::Baseline`].
//!
//! # What is left out
//!
//! Holds, states, credit limits, references and originals from before the baseline. Nothing here judges speed, or whether
//! a request deserved to fail.

mod block;
mod command;
mod file;
mod history;
mod identity;
mod indexes;
mod replay;
mod report;
mod shards;
mod spill;
mod stages;
mod step;
mod survey;
mod team;
mod zone;

pub use command::{Args, run};
pub use file::{HistoryFile, Recorder, append, read_file};
pub use history::*;
pub use indexes::{IndexOp, Scope};
pub use report::{Counts, LatestStart, Promise, Report, Violation};
pub use stages::{check_file, check_shared};
pub use team::{Team, receive, send};
pub use zone::Zone;

use crate::{replay::Replay, step::Step, survey::Survey};

/// Checks a history that fits in memory, on the calling thread.
pub fn check(history: impl IntoIterator<Item = Event>) -> Report {
    let (mut survey, mut steps, mut mentions) = (Survey::default(), Vec::new(), Vec::new());
    for event in history {
        survey.take(event, |step| steps.push(step), |mention| mentions.push(mention));
    }
    let inherited = survey.baseline.is_some();
    survey.absorb(identity::resolve(mentions, inherited, |step| steps.push(step)));
    steps.sort_unstable_by_key(Step::order);
    let mut replay = Replay::new(survey);
    steps.iter().for_each(|step| replay.take(step));
    replay.finish().verdict()
}
