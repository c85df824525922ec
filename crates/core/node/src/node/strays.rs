//! Setting *strays* aside: published files that no range's log names, as after a rollback.
//!
//! Other programs read every published file, so they would count a stray's history beside that of
//! its successor. A rollback ends every tenure, so each tenure surveys the store once, before it
//! uploads anything:
//!
//! 1. It lists the files that lie beyond its range's frontier. Nearly always there are none.
//! 2. It logs an entry. A deposed leader would have taken its successor's files for strays, and its
//!    entry never commits.
//! 3. It asks the other ranges that those files reach into. If one has named such a file, then only
//!    this range has gone back, and it archives nothing more until an operator has decided.
//! 4. It sets the files aside. Nothing is deleted, since a stray may have what the rollback lost.

use std::collections::BTreeMap;

use tally_range::{ArchiveStep, TenureId};
use tally_storage::{Answer, ArchiveFile, ListedFile, Query};
use tally_types::{Failure, RangeId, Response, Span, Timestamp, testhooks::reached};

use super::{Node, archiver::INQUIRY_TIMEOUT, calls::RequestPurpose};
use crate::store::queries::Job;

/// The last tenure of each range that has listed the store, and the strays that are still there.
#[derive(Debug, Default)]
pub(super) struct Surveys(BTreeMap<RangeId, (TenureId, Vec<ListedFile>)>);

impl Surveys {
    fn strays(&self, tenure: TenureId) -> Option<&[ListedFile]> {
        let (surveyed, strays) = self.0.get(&tenure.range)?;
        (*surveyed == tenure).then_some(strays)
    }

    pub fn is_done(&self, tenure: TenureId) -> bool {
        self.strays(tenure).is_some_and(<[_]>::is_empty)
    }

    pub fn forget(&mut self, range: RangeId) {
        self.0.remove(&range);
    }
}

impl Node {
    /// Begins a survey, or goes on with it. A tenure has no task until its last entry has committed.
    pub(super) fn survey(&mut self, tenure: TenureId, pieces: Vec<(Span, Timestamp)>) {
        let strays = self.archiver.surveys.strays(tenure).unwrap_or_default();
        let spans = strays.iter().map(|file| file.slice.span.clone());
        match spans.reduce(|a, b| Span { start: a.start.min(b.start), end: a.end.max(b.end) }) {
            None => self.queries.ask(Query::ListFiles(pieces), Job::Survey(tenure)),
            Some(all) => self.ask_about_strays(tenure, all),
        }
    }

    pub(super) fn surveyed(&mut self, tenure: TenureId, answer: Answer) {
        let strays = match answer {
            Answer::Listed(strays) => strays,
            Answer::SetAside => Vec::new(),
            failure => {
                self.note_failure(&failure);
                return self.end_archive_task(tenure, None);
            }
        };
        let surveys = &mut self.archiver.surveys;
        surveys.0.retain(|range, _| self.replicas.get(*range).is_some());
        surveys.0.insert(tenure.range, (tenure, strays));
        if surveys.is_done(tenure) {
            self.free_archiver(tenure.range);
        } else {
            self.end_archive_task(tenure, Some(ArchiveStep::Confirm));
        }
    }

    fn ask_about_strays(&mut self, tenure: TenureId, span: Span) {
        let strays = self.archiver.surveys.strays(tenure).unwrap_or_default();
        let after = strays.iter().map(|file| file.slice.after).min().unwrap_or_default();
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
        let strays = self.archiver.surveys.strays(tenure).unwrap_or_default();
        let Ok(Response::Scanned { result, next }) = result else {
            return self.end_archive_task(tenure, None);
        };
        let named = ArchiveFile::all_in(&result).expect("the scan was for files");
        if let Some(file) = named.iter().find(|file| strays.iter().any(|it| it.id == file.id)) {
            reached("stray named by another range");
            tracing::warn!(
                range = %tenure.range,
                file = format_args!("{}-{:016x}", file.slice.through, file.id),
                "archiving waits: this range has forgotten a file that another range still has"
            );
            self.counters.failed_uploads += 1;
            return self.end_archive_task(tenure, None);
        }
        if let Some(next) = next {
            return self.ask_about_strays(tenure, Span { start: *next, ..span });
        }
        reached("strays set aside");
        self.queries.ask(Query::SetAside(strays.to_vec()), Job::Survey(tenure));
    }
}
