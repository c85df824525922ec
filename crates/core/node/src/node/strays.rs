//! Setting *strays* aside: published files that no range's log names, as after a rollback.
//!
//! Other programs read every published file, so they would count a stray's history beside that of
//! its successor. A rollback ends every tenure, so each tenure surveys the store once, before it
//! uploads anything:
//!
//! 1. It checks that the store is not another cluster's, whose files would all look like strays.
//!    It lists the files that lie beyond its range's frontier. Nearly always there are none.
//! 2. It logs an entry. A deposed leader would have taken its successor's files for strays, and its
//!    entry never commits.
//! 3. It asks the other ranges that those files reach into. If one has named such a file, then only
//!    this range has gone back, and it archives nothing more until an operator has decided.
//! 4. It sets the files aside. Nothing is deleted, since a stray may have what the rollback lost.
//!
//! A rollback can be undone, as when newer disks turn up. The log then names files that have been
//! set aside. The same survey puts each of those back, in the place of its substitutes, if every
//! range of its span names it.

use std::collections::BTreeMap;

use tally_range::{ArchiveStep, TenureId};
use tally_storage::{Answer, ArchiveFile, Misplaced, Query, Slice};
use tally_types::{Failure, RangeId, Response, Span, Timestamp, testhooks::reached};

use super::{Node, archiver::INQUIRY_TIMEOUT, calls::RequestPurpose};
use crate::{ClusterId, store::queries::Job};

/// The last tenure of each range that has listed the store, and the files that are still misplaced.
#[derive(Debug, Default)]
pub(super) struct Surveys(BTreeMap<RangeId, (TenureId, Misplaced)>);

impl Surveys {
    fn misplaced(&self, tenure: TenureId) -> Option<&Misplaced> {
        let (surveyed, files) = self.0.get(&tenure.range)?;
        (*surveyed == tenure).then_some(files)
    }

    fn slices(&self, tenure: TenureId) -> impl Iterator<Item = &Slice> {
        self.misplaced(tenure).into_iter().flat_map(Misplaced::files).map(|file| &file.slice)
    }

    pub fn is_done(&self, tenure: TenureId) -> bool {
        self.misplaced(tenure).is_some_and(|it| it.files().next().is_none())
    }

    pub fn forget(&mut self, range: RangeId) {
        self.0.remove(&range);
    }
}

impl Node {
    /// Begins a survey, or goes on with it. A tenure has no task until its last entry has committed.
    pub(super) fn survey(&mut self, tenure: TenureId, pieces: Vec<(Span, Timestamp)>, needs: u64) {
        let spans = self.archiver.surveys.slices(tenure).map(|slice| slice.span.clone());
        match spans.reduce(|a, b| Span { start: a.start.min(b.start), end: a.end.max(b.end) }) {
            None => {
                let Some(ClusterId(cluster)) = self.cluster() else {
                    return self.end_archive_task(tenure, None);
                };
                let query = Query::ListFiles { cluster: Timestamp(cluster), pieces };
                self.ask_once_written(tenure.range, needs, query, Job::Survey(tenure));
            }
            Some(all) => self.ask_about_strays(tenure, all),
        }
    }

    pub(super) fn surveyed(&mut self, tenure: TenureId, answer: Answer) {
        let files = match answer {
            Answer::Listed(files) => *files,
            Answer::SetAside => Misplaced::default(),
            failure => {
                self.note_failure(&failure);
                return self.end_archive_task(tenure, None);
            }
        };
        let surveys = &mut self.archiver.surveys;
        surveys.0.retain(|range, _| self.replicas.get(*range).is_some());
        surveys.0.insert(tenure.range, (tenure, files));
        if surveys.is_done(tenure) {
            self.free_archiver(tenure.range);
        } else {
            self.end_archive_task(tenure, Some(ArchiveStep::Confirm));
        }
    }

    fn ask_about_strays(&mut self, tenure: TenureId, span: Span) {
        let slices = self.archiver.surveys.slices(tenure);
        let after = slices.map(|slice| slice.after).min().unwrap_or_default();
        let Some(request) = self.ask_for_files(&span, after) else {
            return self.end_archive_task(tenure, None);
        };
        self.send(request, INQUIRY_TIMEOUT, RequestPurpose::Strays(tenure, span.into()));
    }

    /// Takes the files that the range at the start of `span` has named.
    pub(super) fn hear_of_strays(
        &mut self,
        tenure: TenureId,
        span: Span,
        result: Result<Response, Failure>,
    ) {
        let survey = self.archiver.surveys.0.get_mut(&tenure.range).filter(|it| it.0 == tenure);
        let (Some((_, files)), Ok(Response::Scanned { result, next })) = (survey, result) else {
            return self.end_archive_task(tenure, None);
        };
        let named = ArchiveFile::all_in(&result).expect("the scan was for files");
        if let Some(file) = named.iter().find(|file| files.strays.iter().any(|it| it.id == file.id))
        {
            reached("stray named by another range");
            tracing::warn!(
                range = %tenure.range,
                file = format_args!("{}-{:016x}", file.slice.through, file.id),
                "archiving waits: this range has forgotten a file that another range still has"
            );
            self.counters.failed_uploads += 1;
            return self.end_archive_task(tenure, None);
        }
        let end = next.as_deref().unwrap_or(&span.end).clone();
        files.hear(&Span { start: span.start.clone(), end }, &named);
        if let Some(next) = next {
            return self.ask_about_strays(tenure, Span { start: *next, ..span });
        }
        reached("strays set aside");
        self.queries.ask(Query::SetAside(Box::new(files.clone())), Job::Survey(tenure));
    }
}
