//! Reading all of a backup before a restore changes anything, and planning what to load.

use std::{collections::BTreeMap, iter, sync::Arc};

use tally_types::{Key, Position, RestoreStage, Timestamp};

use crate::{
    Error, Result,
    chain::Chain,
    cuts::Histogram,
    damaged,
    manifest::Manifest,
    moment::{Moment, Survey},
    part::Part,
    scheduler::{Scheduler, Work},
    task::{Answer, Task},
};

/// A part, and which of its items to load.
#[derive(Clone)]
pub struct Load<'a> {
    pub part: &'a Part,
    pub moment: Moment,
    /// Where the first of those goes. `None` if there are none.
    pub start: Option<Position>,
    /// When the first and the last of them were written.
    written: Option<(Timestamp, Timestamp)>,
}

impl Load<'_> {
    /// Whether it has nothing after a moment.
    pub fn is_all_before(&self, moment: Timestamp) -> bool {
        self.written.is_some_and(|(_, last)| last <= moment)
    }

    /// The same for only one window of time, unless that leaves nothing.
    pub fn within(&self, after: Timestamp, through: Timestamp) -> Option<Self> {
        self.written.filter(|(first, last)| *first <= through && after < *last)?;
        let (at, after) = (self.moment.at.min(through), self.moment.after.max(Some(after)));
        let moment = Moment { at, after, ..self.moment.clone() };
        Some(Self { moment, start: self.start.clone(), ..*self })
    }
}

/// A chain of backups that has been found whole.
#[derive(Default)]
pub struct Verified<'a> {
    /// The parts of history, and of collected rows, in an order that depends only on the chain and the moment.
    pub history: Vec<Load<'a>>,
    pub rows: Vec<Load<'a>>,
    /// The checksums of what each of those lists loads.
    pub history_checksum: u64,
    pub rows_checksum: u64,
    /// Whether `rows` adds to the collected rows that the cluster has. Otherwise it replaces them.
    pub rows_continue: bool,
    pub places: Histogram<Position>,
    /// Of history alone.
    pub times: Histogram<Timestamp>,
    /// See [`Survey::unknown_write`]. If there is one, no collected rows are loaded.
    pub unknown_write: Option<Timestamp>,
}

/// Reads every part that may have news, and checks that the layers of history make up the whole of it, together with what a
/// standby `has`.
pub async fn verify<'a>(
    scheduler: &mut Scheduler<'_>,
    chain: &'a Chain,
    has: Option<RestoreStage>,
    at: Timestamp,
) -> Result<Verified<'a>> {
    let (top, after) = (chain.top(), has.map(|stage| stage.checked));
    let kept_rows = has.filter(|stage| stage.reload.is_none() && has_changes(chain, stage.checked));
    let mut verified = Verified { rows_continue: kept_rows.is_some(), ..Verified::default() };
    let (with_rows, rows_since) = match kept_rows {
        Some(stage) => (&chain.0[..], stage.checked),
        None => (chain.with_rows(), chain.with_rows()[0].rows_since),
    };
    if has.is_some() && !verified.rows_continue && with_rows[0].rows_continue {
        return Err(Error::NotContinued(top.timestamp));
    }
    let moment = Moment { at, after, rows_since, has_rows: verified.rows_continue, ..Moment::LAST };
    let mut history = loads_of(&chain.0, |layer| &layer.history, &moment);
    let after = after.filter(|_| verified.rows_continue);
    let mut rows = loads_of(with_rows, |layer| &layer.rows, &Moment { after, ..moment });
    scheduler.progress.begin("checking the backup", (history.len() + rows.len()) as u64);

    // The records that would tell whether such rows were ever written are not read again.
    verified.unknown_write = has.map(|it| it.checked).filter(|_| rows_since == Manifest::NO_ROWS);
    let mut whole_checksum = has.map_or(0, |stage| stage.checksum);
    let take = |_, survey: Survey| {
        verified.history_checksum = verified.history_checksum.wrapping_add(survey.checksum);
        whole_checksum = whole_checksum.wrapping_add(survey.whole_checksum);
        verified.unknown_write = verified.unknown_write.max(survey.unknown_write);
        verified.places.add(survey.samples);
        verified.times.add(survey.times);
    };
    survey_all(scheduler, &mut history, take).await?;

    let (mut rewritten, mut bounds) = (BTreeMap::<Key, Timestamp>::new(), Vec::new());
    let take = |index, survey: Survey| {
        for (key, written) in survey.rewritten {
            let newest = rewritten.entry(key).or_default();
            *newest = written.max(*newest);
        }
        verified.unknown_write = verified.unknown_write.max(survey.unknown_write);
        bounds.extend(survey.collected.map(|(first, last)| (index, first..=last)));
    };
    survey_all(scheduler, &mut rows, take).await?;
    if whole_checksum != top.checksum {
        return Err(match has {
            Some(_) => Error::NotContinued(top.timestamp),
            None => damaged(Manifest::name(top.timestamp), "does not match the layers below it"),
        });
    }

    // Only now is it known which version of each collected row is wanted.
    if verified.unknown_write.is_none() && !rows.is_empty() {
        for (index, keys) in bounds {
            let within = rewritten.range(keys).map(|(key, written)| (key.clone(), *written));
            rows[index].moment.rewritten = within.collect();
        }
        scheduler.progress.begin("choosing keys", rows.len() as u64);
        let take = |_, survey: Survey| {
            verified.rows_checksum = verified.rows_checksum.wrapping_add(survey.checksum);
            verified.places.add(survey.samples);
        };
        survey_all(scheduler, &mut rows, take).await?;
        rows.retain(|load| load.start.is_some());
        verified.rows = rows;
    }
    history.retain(|load| load.start.is_some());
    Ok(Verified { history, ..verified })
}

/// Whether a chain has every change to the collected rows after a moment, and few enough to keep in memory. A
/// layer that came later than the nodes' retention has no trace of some deletions, and a restore may have left all rows out.
fn has_changes(chain: &Chain, after: Timestamp) -> bool {
    let covered = iter::once(after).chain(chain.0.iter().map(|layer| layer.timestamp));
    chain.0.iter().zip(covered).all(|(layer, covered)| layer.rows_since <= covered)
        && chain.0.iter().filter(|layer| !layer.rows_continue).count() <= 1
        && chain.top().gaps.iter().all(|gap| gap.resumed <= after)
}

fn loads_of<'a>(
    layers: &'a [Arc<Manifest>],
    parts: impl Fn(&Manifest) -> &Vec<Part>,
    moment: &Moment,
) -> Vec<Load<'a>> {
    let (mut loads, mut moment) = (Vec::new(), moment.clone());
    let after = moment.after;
    for layer in layers.iter().filter(|layer| after < Some(layer.timestamp)) {
        let load = |part| Load { part, moment: moment.clone(), start: None, written: None };
        // The source's archive may be lost, and a full backup names all of it.
        let may_have_news = |part: &&Part| {
            part.archived.as_ref().is_none_or(|it| Some(it.end_of(&part.name)) > moment.after)
        };
        loads.extend(parts(layer).iter().filter(may_have_news).map(load));
        moment.after = Some(layer.timestamp);
    }
    loads
}

/// Gives `take` the index and the survey of each load, and notes where each starts.
async fn survey_all(
    scheduler: &mut Scheduler<'_>,
    loads: &mut [Load<'_>],
    mut take: impl FnMut(usize, Survey),
) -> Result<()> {
    let progress = scheduler.progress;
    let task = |load: &Load| Task::Survey(load.part.clone(), load.moment.clone());
    let work = Vec::from_iter(loads.iter().enumerate().map(|(id, it)| Work::new(id, task(it))));
    let take = |id: usize, answer| {
        let Answer::Surveyed(survey) = answer else { return Err(Error::UNINTELLIGIBLE) };
        loads[id].start = survey.samples.first().map(|(start, _)| start.clone());
        loads[id].written = survey.written;
        take(id, *survey);
        progress.advance(1, loads[id].part.bytes);
        Ok(Vec::new())
    };
    scheduler.run(work, take).await
}

#[test]
fn a_standby_reads_only_the_archived_files_that_end_after_what_it_has() {
    let file = |end: u64| {
        let (url, after, through) = ("/archive".into(), Timestamp::ZERO, Timestamp(30));
        let name = format!("east/history/date=1970-01-01/{end}-00000000000000aa.parquet");
        let mut part = Part::of(name, 1, &[]);
        part.archived = Some(crate::archived::Archived { url, after, through });
        part
    };
    let history = vec![file(10), file(20), file(40), Part::of("50/0".into(), 1, &[])];
    let full = [Arc::new(Manifest { timestamp: Timestamp(50), history, ..Manifest::default() })];
    let read = |has: Option<u64>| {
        let moment = Moment { after: has.map(Timestamp), ..Moment::LAST };
        loads_of(&full, |layer| &layer.history, &moment).len()
    };
    assert_eq!([None, Some(9), Some(10), Some(29), Some(30)].map(read), [4, 4, 3, 2, 1]);
}
