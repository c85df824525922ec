//! A long scan, as its client goes through it.
//!
//! A scan goes in order of key, and so has to open a file for each archived slice of its span of
//! time. If those are many, the node answers with [`Scanned::Periods`] instead. The client then goes
//! over the same keys once for each period, so that no step's work grows with the archive.

use serde::{Deserialize, Serialize};

use crate::{Position, ScanKind, Scanned, Span, Timestamp};

/// What is left of a scan.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Scan(Vec<Part>);

/// Some keys, in one period. The next to be scanned is the last in its list.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Part {
    span: Span,
    /// `None` if it begins where the whole scan does.
    after: Option<Timestamp>,
    through: Timestamp,
}

impl Scan {
    /// All of a span.
    pub fn new(span: Span) -> Self {
        Self(vec![Part { span, after: None, through: Timestamp::MAX }])
    }

    /// Whether nothing is left.
    pub fn is_done(&self) -> bool {
        self.0.is_empty()
    }

    /// The position before which nothing is left, in any period. `None` once it is done.
    pub fn first_unread(&self) -> Option<Position> {
        self.0.iter().map(|part| &part.span.start).min().cloned()
    }

    /// What is left, as scans that may go side by side. The one that would have been next comes last.
    pub fn into_parts(self) -> impl Iterator<Item = Self> {
        self.0.into_iter().map(|part| Self(vec![part]))
    }

    /// What to ask for next, of a scan with this timestamp and kind.
    pub fn step(&self, at: Timestamp, kind: ScanKind) -> Option<(Span, Timestamp, ScanKind)> {
        let Part { span, after, through } = self.0.last()?;
        Some((span.clone(), at.min(*through), after.map_or(kind, |after| kind.after(after))))
    }

    /// Takes the answer to a step, which stopped at `next` or else at its end. Returns the page, if it
    /// is one.
    pub fn advance(&mut self, answer: Scanned, next: Option<Position>) -> Option<Scanned> {
        let mut part = self.0.pop()?;
        if let Some(next) = next.filter(|next| *next < part.span.end) {
            let span = Span { start: next.clone(), end: part.span.end };
            self.0.push(Part { span, ..part });
            part.span.end = next;
        }
        let Scanned::Periods(ends) = answer else { return Some(answer) };
        for end in ends.into_iter().rev() {
            self.0.push(Part { after: Some(end), ..part.clone() });
            part.through = end;
        }
        self.0.push(part);
        None
    }
}

impl ScanKind {
    /// Whether it is for a checksum, of all time or of a period.
    pub fn is_checksum(self) -> bool {
        matches!(self, Self::Checksum | Self::ChecksumAfter(_))
    }

    /// The same kind, for only what happened after a timestamp, if it is of a span of time.
    fn after(self, after: Timestamp) -> Self {
        match self {
            Self::Checksum | Self::ChecksumAfter(_) => Self::ChecksumAfter(after),
            Self::Versions(_) => Self::Versions(after),
            Self::Records(_) => Self::Records(after),
            Self::History(_) => Self::History(after),
            Self::Digest(_) => Self::Digest(after),
            Self::Commits(_) => Self::Commits(after),
            Self::Sum
            | Self::Subtotals(_)
            | Self::Rows(_)
            | Self::LastChange(_)
            | Self::Files(_) => self,
        }
    }
}
