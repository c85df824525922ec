//! The digest of the change feed, which each range computes next to its data.
//!
//! It is a multiset hash, LtHash (Lewi et al., [Securing Update Propagation with Homomorphic
//! Hashing](https://eprint.iacr.org/2019/227), 2019), so the digests of ranges add up in any order. Its elements
//! are the very lines that `tallydb feed` prints. An auditor therefore needs nothing but those lines.
//! See `journal/digest.md`.

use tally_client::{Digest, Error, feed::Event};
use tally_storage::{Answer, Query};
use tally_types::{Committed, ScanKind, Scanned};

use crate::proto::Change;

impl Change {
    /// Appends its line in the feed, without its line break.
    ///
    /// Auditors keep digests for years, so the line of a stored change must never change.
    pub fn write_line(&self, text: &mut Vec<u8>) {
        write_json_line(self, text);
    }
}

/// Appends a message's JSON, with no line break in it or after it.
pub fn write_json_line(message: &impl serde::Serialize, text: &mut Vec<u8>) {
    let start = text.len();
    serde_json::to_writer(&mut *text, message).expect("a message is always JSON");
    // Metadata is kept as it was sent, which may be with line breaks between its values.
    let breaks = text[start..].iter_mut().filter(|byte| matches!(byte, b'\n' | b'\r'));
    breaks.for_each(|byte| *byte = b' ');
}

/// The engine knows no schema, so it answers a scan for a digest with the commits. This hashes them.
pub(crate) fn finish(query: &Query, answer: Answer) -> Answer {
    match (query, answer) {
        (
            Query::Scan { kind: ScanKind::Digest(_), .. },
            Answer::Scanned { result: Scanned::Commits(commits), next },
        ) => match hash(&commits) {
            Ok(digest) => Answer::Scanned { result: Scanned::Digest(digest.lanes()), next },
            Err(_) => Answer::Failed,
        },
        (_, answer) => answer,
    }
}

fn hash(commits: &[Committed]) -> Result<Digest, Error> {
    let (mut digest, mut line) = (Digest::default(), Vec::new());
    for commit in commits.iter().filter(|commit| Event::comes_of(commit)) {
        line.clear();
        Change::from(&Event::decode(commit)?).write_line(&mut line);
        digest.insert(&line);
    }
    Ok(digest)
}
