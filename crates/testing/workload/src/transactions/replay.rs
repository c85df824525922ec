//! Testing every read against the commits, in the order of their timestamps.

use std::{collections::BTreeMap, ops::Bound, time::Duration};

use tally_client::{KeyRange, Timestamp};

use crate::transactions::{Run, RunOutcome, Step};

/// A key's value, or `None` for a deletion.
type Write<'a> = Option<&'a str>;

/// Every key's versions.
struct Versions<'a>(BTreeMap<&'a [u8], BTreeMap<Timestamp, Write<'a>>>);

pub fn find(runs: &[Run], retention: Duration) -> Vec<String> {
    let (mut versions, mut acknowledged) = (Versions(BTreeMap::new()), Vec::new());
    for run in runs {
        let RunOutcome::Committed(at) = run.outcome else { continue };
        acknowledged.push((run.end, at));
        for step in &run.steps {
            let Step::Write(key, value) = step else { continue };
            versions.0.entry(key.as_bytes()).or_default().insert(at, value.as_deref());
        }
    }
    acknowledged.sort();
    let mut highest = Timestamp::ZERO;
    for (_, at) in &mut acknowledged {
        highest = highest.max(*at);
        *at = highest;
    }
    let judged = runs.iter().filter_map(|run| {
        let before = &acknowledged[..acknowledged.partition_point(|(end, _)| *end < run.start)];
        let lower_bound = before.last().map_or(Timestamp::ZERO, |(_, highest)| *highest);
        Some(format!("{}, in {run:?}", judge(run, &versions, lower_bound, retention).err()?))
    });
    judged.chain(stale_declines(runs, &versions)).collect()
}

/// Of the runs that were told of a decline, one brought it about, and its reads were true then.
fn stale_declines(runs: &[Run], versions: &Versions) -> Vec<String> {
    let mut declines = BTreeMap::new();
    for run in runs {
        let RunOutcome::Declined(at) = run.outcome else { continue };
        let agrees = versions.agree(run, at).map_err(|stale| format!("{stale}, in {run:?}"));
        let any = declines.remove(&at).map_or(agrees.clone(), |others| agrees.or(others));
        declines.insert(at, any);
    }
    declines.into_values().filter_map(Result::err).collect()
}

/// `lower_bound` is the highest timestamp that was acknowledged before the run began.
fn judge(
    run: &Run,
    versions: &Versions,
    lower_bound: Timestamp,
    retention: Duration,
) -> Result<(), String> {
    if let Some(snapshot) = run.snapshot {
        if run.historical.is_none() && snapshot < lower_bound {
            return Err(format!("the snapshot lies below a commit at {lower_bound}"));
        }
        versions.agree(run, snapshot)?;
    }
    let age = Duration::from_nanos(run.end - run.historical.unwrap_or(run.start));
    match &run.outcome {
        RunOutcome::Committed(at) if *at <= lower_bound => {
            Err(format!("it is not above a commit at {lower_bound}"))
        }
        RunOutcome::Committed(at) => versions.agree(run, at.previous()),
        RunOutcome::Expired if age < retention => Err(format!("it was too old after {age:?}")),
        RunOutcome::TooFarAhead => Err("it was told that its snapshot is in the future".into()),
        RunOutcome::Anomalous(answer) => Err(answer.clone()),
        _ => Ok(()),
    }
}

impl<'a> Versions<'a> {
    /// Whether the run would have read the same at `at`.
    fn agree(&self, run: &'a Run, at: Timestamp) -> Result<(), String> {
        let mut own = BTreeMap::new();
        for step in &run.steps {
            let (range, limit, got) = match step {
                Step::Get(key, value) => {
                    let got = value.iter().map(|value| (key.as_bytes(), &**value)).collect();
                    (KeyRange::between(key, format!("{key}\0")), 1, got)
                }
                Step::Scan(range, limit, items) => {
                    let got = items.iter().map(|(key, value)| (key.as_bytes(), &**value));
                    (range.clone(), *limit, got.collect::<Vec<_>>())
                }
                Step::Write(key, value) => {
                    own.insert(key.as_bytes(), value.as_deref());
                    continue;
                }
                Step::Listed(..) | Step::Appended(..) => continue,
            };
            let mut rows = self.rows(&range, at);
            rows.extend(own.iter().filter(|(key, _)| range.contains(key)));
            let rows = rows.into_iter().filter_map(|(key, value)| Some((key, value?)));
            if !rows.take(limit).eq(got.iter().copied()) {
                return Err(format!("{step:?} was not true at {at}"));
            }
        }
        Ok(())
    }

    fn rows(&self, range: &KeyRange, at: Timestamp) -> BTreeMap<&'a [u8], Write<'a>> {
        let end = range.end.as_deref().map_or(Bound::Unbounded, Bound::Excluded);
        let keys = self.0.range::<[u8], _>((Bound::Included(&range.start[..]), end));
        keys.filter_map(|(key, versions)| Some((*key, *versions.range(..=at).next_back()?.1)))
            .collect()
    }
}
