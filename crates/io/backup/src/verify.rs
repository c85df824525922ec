//! Reading all of a backup before a restore changes anything, and planning what to load.

use std::{collections::BTreeMap, sync::Arc};

use tally_types::{Key, Position, Timestamp};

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
pub struct Load<'a> {
    pub part: &'a Part,
    pub moment: Moment,
    /// Where the first of those goes. `None` if there are none.
    pub start: Option<Position>,
}

/// A chain of backups that has been found whole.
pub struct Verified<'a> {
    /// In an order that depends only on the chain and the moment.
    pub loads: Vec<Load<'a>>,
    /// Of all that they load.
    pub checksum: u64,
    pub histogram: Histogram,
    /// See [`Survey::unknown_write`]. If there is one, no collected rows are loaded.
    pub unknown_write: Option<Timestamp>,
}

/// Reads every part, and checks that the layers of history make up the whole of it.
pub async fn verify<'a>(
    scheduler: &mut Scheduler<'_>,
    chain: &'a Chain,
    at: Timestamp,
) -> Result<Verified<'a>> {
    let moment = Moment { at, rows_since: chain.with_rows()[0].rows_since, ..Moment::LAST };
    let mut loads = loads_of(&chain.0, |layer| &layer.history, &moment);
    let mut rows = loads_of(chain.with_rows(), |layer| &layer.rows, &moment);
    scheduler.progress.begin("checking the backup", (loads.len() + rows.len()) as u64);

    let (mut checksum, mut whole_checksum) = (0u64, 0u64);
    let (mut histogram, mut unknown_write) = (Histogram::default(), None);
    let take = |_, survey: Survey| {
        checksum = checksum.wrapping_add(survey.checksum);
        whole_checksum = whole_checksum.wrapping_add(survey.whole_checksum);
        unknown_write = unknown_write.max(survey.unknown_write);
        histogram.add(survey.samples);
    };
    survey_all(scheduler, &mut loads, take).await?;

    let (mut rewritten, mut bounds) = (BTreeMap::<Key, Timestamp>::new(), Vec::new());
    let take = |index, survey: Survey| {
        for (key, written) in survey.rewritten {
            let newest = rewritten.entry(key).or_default();
            *newest = written.max(*newest);
        }
        unknown_write = unknown_write.max(survey.unknown_write);
        bounds.extend(survey.collected.map(|(first, last)| (index, first..=last)));
    };
    survey_all(scheduler, &mut rows, take).await?;
    let top = chain.top();
    if whole_checksum != top.checksum {
        return Err(damaged(Manifest::name(top.timestamp), "does not match the layers below it"));
    }

    // Only now is it known which version of each collected row is wanted.
    if unknown_write.is_none() && !rows.is_empty() {
        for (index, keys) in bounds {
            let within = rewritten.range(keys).map(|(key, written)| (key.clone(), *written));
            rows[index].moment.rewritten = within.collect();
        }
        scheduler.progress.begin("choosing keys", rows.len() as u64);
        let take = |_, survey: Survey| {
            checksum = checksum.wrapping_add(survey.checksum);
            histogram.add(survey.samples);
        };
        survey_all(scheduler, &mut rows, take).await?;
        loads.extend(rows);
    }
    loads.retain(|load| load.start.is_some());
    Ok(Verified { loads, checksum, histogram, unknown_write })
}

fn loads_of<'a>(
    layers: &'a [Arc<Manifest>],
    parts: impl Fn(&Manifest) -> &Vec<Part>,
    moment: &Moment,
) -> Vec<Load<'a>> {
    let (mut loads, mut moment) = (Vec::new(), moment.clone());
    for layer in layers {
        let load = |part| Load { part, moment: moment.clone(), start: None };
        loads.extend(parts(layer).iter().map(load));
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
        take(id, *survey);
        progress.advance(1, loads[id].part.bytes);
        Ok(Vec::new())
    };
    scheduler.run(work, take).await
}
