//! Chooses, for every position, the surviving replica that has its newest history.
//!
//! Generations rise along the history of each position, whichever ranges have held it. So the highest
//! [proven](tally_range::Proof) generation names the range that held it last, and Raft's own order
//! names that range's best log.
//!
//! ```text
//! nodes 4, 5   range 2, generation 3   a ──────────────────────────── z    they missed two splits
//! node 6       range 7, generation 5             h ──────── p
//! chosen                               a ── 2 ── h ── 7 ─── p ── 2 ── z
//! ```

use std::collections::BTreeSet;

use tally_range::Replayed;
use tally_types::{LogPoint, Position, Span};

/// Some positions, and the replica to take them from.
#[derive(Debug)]
pub(super) struct Piece<'a> {
    pub span: Span,
    pub source: &'a Replayed,
}

/// Why some positions have no source.
#[derive(Debug)]
pub(super) enum Flaw<'a> {
    /// No replica has anything of these spans.
    Holes(Vec<Span>),
    /// The first replica outranks the second, of another range, only by proofs that it [has lost](Replayed::has_lost_proofs).
    Doubt([&'a Replayed; 2]),
}

/// Cuts `whole` into pieces, in order.
pub(super) fn cover<'a>(
    whole: &Span,
    replicas: &[&'a Replayed],
) -> Result<Vec<Piece<'a>>, Flaw<'a>> {
    let proofs = replicas.iter().flat_map(|it| &it.proofs).map(|proof| &proof.descriptor.span);
    let spans = replicas.iter().map(|it| &it.state.descriptor.span).chain(proofs).chain([whole]);
    let bounds = BTreeSet::from_iter(spans.flat_map(|span| [&span.start, &span.end]));
    let bounds = Vec::from_iter(bounds.range::<&Position, _>(&whole.start..=&whole.end));

    let mut ahead = replicas.to_vec();
    ahead.sort_by(|a, b| b.state.descriptor.span.start.cmp(&a.state.descriptor.span.start));
    let (mut here, mut pieces, mut holes) = (Vec::new(), Vec::<Piece>::new(), Vec::<Span>::new());
    for pair in bounds.windows(2) {
        let span = Span { start: (*pair[0]).clone(), end: (*pair[1]).clone() };
        while let Some(next) = ahead.pop_if(|it| it.state.descriptor.span.start <= span.start) {
            here.push(next);
        }
        here.retain(|it| span.start < it.state.descriptor.span.end);
        match (newest(&here, &span.start)?, pieces.last_mut(), holes.last_mut()) {
            (Some(source), Some(last), _) if is_same(last.source, source) => {
                last.span.end = span.end;
            }
            (Some(source), ..) => pieces.push(Piece { span, source }),
            (None, _, Some(last)) if last.end == span.start => last.end = span.end,
            (None, ..) => holes.push(span),
        }
    }
    if holes.is_empty() { Ok(pieces) } else { Err(Flaw::Holes(holes)) }
}

/// Whether two replicas have applied the same entries of one range.
pub(super) fn is_same(a: &Replayed, b: &Replayed) -> bool {
    (a.state.descriptor.id, a.state.applied) == (b.state.descriptor.id, b.state.applied)
}

fn newest<'a>(
    replicas: &[&'a Replayed],
    position: &Position,
) -> Result<Option<&'a Replayed>, Flaw<'a>> {
    let rank = |replica: &Replayed| {
        let proofs = replica.proofs.iter().filter(|it| it.descriptor.span.contains(position));
        let proven = proofs.map(|it| (it.descriptor.generation, in_raft_order(it.through))).max();
        // A merge goes before the range that it took in, if that range has logged nothing since.
        (proven, replica.state.descriptor.generation)
    };
    let Some(first) = replicas.iter().max_by_key(|it| rank(it)) else { return Ok(None) };
    let is_of_range = |it: &&Replayed| it.state.descriptor.id == first.state.descriptor.id;
    let (of_range, others): (Vec<_>, Vec<_>) = replicas.iter().copied().partition(is_of_range);
    if let Some(rival) = others.into_iter().max_by_key(|it| rank(it))
        && !of_range.iter().any(|it| !it.has_lost_proofs && rank(it) >= rank(rival))
    {
        return Err(Flaw::Doubt([first, rival]));
    }
    // The best log has all that is proven in any other, though it may not know that itself.
    Ok(of_range.into_iter().max_by_key(|it| (in_raft_order(it.state.applied), rank(it))))
}

pub(super) fn in_raft_order(point: LogPoint) -> (u64, u64) {
    (point.term, point.index)
}
