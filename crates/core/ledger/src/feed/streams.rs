//! Merges the nodes' streams of commits into one.
//!
//! A *stream* is a chain of [`Follow`] calls to one node, with one under way at a time. A call is addressed to a
//! position, and not to a node, so the router takes it through a failover. Its answer lists all the node's
//! leases, so the consumer needs no directory: it *probes* a position that no node has claimed, until there is none.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tally_types::{
    Committed, Follow, Followed, NodeId, Position, Span, Timestamp, testhooks::reached,
};

use super::{Pager, Window, frontier::Frontier};

/// This many probes may be under way, or one for each node that is known. More would mostly find the same nodes.
const MIN_PROBES: usize = 4;
/// A stream with little to say has this much credit, in bytes.
const MIN_CREDIT: usize = 16 << 10;
/// A stream's credit is this many times what it last needed.
const CREDIT_GROWTH: usize = 4;
/// All credits together are at most one part in this many of the consumer's memory.
const CREDIT_SHARE: usize = 8;

/// What a call was for.
#[derive(Clone, Debug)]
pub enum Ticket {
    /// The next push from this node.
    Stream(NodeId),
    /// To learn who has this position.
    Probe(Position),
}

/// A *catch-up scan*: one for the commits that a push has left out.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CatchUp {
    /// What to scan.
    pub span: Span,
    /// It is for the commits above this timestamp.
    pub after: Timestamp,
    /// And up to this one.
    pub through: Timestamp,
    node: NodeId,
}

#[derive(Debug, Default)]
struct Stream {
    /// The credit of the call that is under way, if one is.
    calling: Option<usize>,
    /// The bytes of its last push, with those of the catch-up scans that followed.
    last_bytes: usize,
    /// The most of any earlier push, halved with each push since.
    earlier_bytes: usize,
    /// The node had no room for its last push.
    is_overloaded: bool,
    /// How many catch-up scans it waits for.
    scans: usize,
}

/// One consumer's streams. It says what to send, takes the answers, and fills a [`Pager`].
#[derive(Debug)]
pub struct Streams {
    frontier: Frontier,
    window: Option<Window>,
    streams: BTreeMap<NodeId, Stream>,
    probes: BTreeSet<Position>,
    /// Oldest first, or the streams that are ahead could starve the one that the feed waits for.
    unasked: VecDeque<CatchUp>,
    asked: Vec<CatchUp>,
    /// No window goes beyond this.
    end: Timestamp,
}

impl Streams {
    /// For a consumer of `span` that has everything at or below `after`.
    pub fn new(span: Span, after: Timestamp) -> Self {
        let (window, streams, probes, unasked, asked) = Default::default();
        let (frontier, end) = (Frontier::new(span, after), Timestamp::MAX);
        Self { frontier, window, streams, probes, unasked, asked, end }
    }

    /// The same, for books whose fence is sealed at `end`. The consumer must ask for no calls once it has got there.
    pub fn ending_at(span: Span, after: Timestamp, end: Timestamp) -> Self {
        Self { end, ..Self::new(span, after) }
    }

    /// Where the books end, or the last timestamp.
    pub fn end(&self) -> Timestamp {
        self.end
    }

    /// About how much memory it holds, once the calls that are under way have been answered.
    pub fn bytes(&self) -> usize {
        let credits: usize = self.streams.values().filter_map(|it| it.calling).sum();
        credits + self.window.as_ref().map_or(0, Window::bytes)
    }

    /// Gives `pager` all that is resolved.
    pub fn resolve(&mut self, pager: &mut Pager) {
        let resolved = self.frontier.resolved();
        if let Some(window) = self.window.take_if(|window| resolved == window.through) {
            pager.resolve(window);
        } else if let Some(window) = &mut self.window {
            pager.resolve_part(window, resolved);
        }
    }

    /// The calls to send now, for a consumer that wants more than `pager` has, and may use `max_bytes`.
    pub fn calls(&mut self, pager: &mut Pager, max_bytes: usize) -> Vec<(Ticket, Follow)> {
        let window = self.window.get_or_insert_with(|| pager.window(self.end, max_bytes));
        window.max_bytes = max_bytes;
        let follow = |position: &Position, after, until, credit: usize| Follow {
            position: position.clone(),
            span: self.frontier.span.clone(),
            after,
            until,
            max_bytes: credit as u32,
            is_salvage: false,
        };
        let nodes = self.frontier.laggards().count();
        let max_credit = (max_bytes / CREDIT_SHARE / nodes).min(Follow::MAX_BYTES as usize);
        let mut calls = Vec::new();
        for (node, (after, position)) in self.frontier.laggards() {
            let Some(node) = node else { continue };
            let stream = self.streams.entry(node).or_default();
            if stream.calling.is_none() && stream.scans == 0 && *after < window.through {
                let wanted =
                    MIN_CREDIT.max(stream.last_bytes.max(stream.earlier_bytes) * CREDIT_GROWTH);
                // A push that cannot have everything would only delay the scans.
                let credit = if stream.is_overloaded || stream.last_bytes > max_credit {
                    0
                } else {
                    wanted.min(max_credit)
                };
                stream.calling = Some(credit);
                calls
                    .push((Ticket::Stream(node), follow(position, *after, window.through, credit)));
            }
        }
        for (after, Span { start, .. }) in self.frontier.parts_of(None) {
            if self.probes.len() >= MIN_PROBES.max(nodes) {
                break;
            }
            if self.probes.insert(start.clone()) {
                calls.push((Ticket::Probe(start.clone()), follow(&start, after, after, 0)));
            }
        }
        calls
    }

    /// Takes the answer to a call for the commits above `after`.
    pub fn pushed(&mut self, ticket: &Ticket, after: Timestamp, push: Followed) {
        self.end_call(ticket);
        let Followed { node, through, complete, unscanned, commits } = push;
        for (_, span) in Vec::from_iter(self.frontier.parts_of(Some(node))) {
            self.frontier.update(&span, |part| part.node = None);
        }
        for span in complete.iter().chain(&unscanned) {
            self.frontier.update(span, |part| part.node = Some(node));
        }
        let unscanned = unscanned.iter().filter_map(|span| span.within(&self.frontier.span));
        let scans = Vec::from_iter(unscanned.map(|span| CatchUp { span, after, through, node }));
        let stream = self.streams.entry(node).or_default();
        stream.earlier_bytes = stream.earlier_bytes.max(stream.last_bytes) / 2;
        (stream.last_bytes, stream.is_overloaded) = (bytes_of(&commits), false);
        stream.scans += scans.len();
        self.unasked.extend(scans);
        self.add(&complete, after, through, commits);
    }

    /// Notes that a call has failed. It will be made again.
    pub fn failed(&mut self, ticket: &Ticket) {
        self.end_call(ticket);
    }

    /// Notes that a node had no room for a call. Returns whether the next one will ask for less.
    pub fn backs_off(&mut self, ticket: &Ticket) -> bool {
        if let Ticket::Stream(node) = ticket {
            self.streams.entry(*node).or_default().is_overloaded = true;
        }
        self.end_call(ticket) > 0
    }

    /// Returns the call's credit.
    fn end_call(&mut self, ticket: &Ticket) -> usize {
        match ticket {
            Ticket::Stream(node) => {
                self.streams.entry(*node).or_default().calling.take().unwrap_or(0)
            }
            Ticket::Probe(position) => {
                self.probes.remove(position);
                0
            }
        }
    }

    /// How many catch-up scans are left, with those under way.
    pub fn scans(&self) -> usize {
        self.unasked.len() + self.asked.len()
    }

    /// The next catch-up scan to send.
    pub fn next_scan(&mut self) -> Option<CatchUp> {
        let end = self.window.as_ref()?.through;
        while let Some(mut scan) = self.unasked.pop_front() {
            scan.after = self.frontier.resolved_in(&scan.span);
            scan.through = scan.through.min(end);
            if scan.after < scan.through {
                reached("feed caught up by a scan");
                self.asked.push(scan.clone());
                return Some(scan);
            }
            self.streams.entry(scan.node).or_default().scans -= 1;
        }
        None
    }

    /// Takes what a scan has found, before the position `next` if it stopped there.
    pub fn scanned(&mut self, mut scan: CatchUp, commits: Vec<Committed>, next: Option<Position>) {
        self.end_scan(&scan);
        self.streams.entry(scan.node).or_default().last_bytes += bytes_of(&commits);
        match next.filter(|next| *next < scan.span.end) {
            Some(start) => {
                let span =
                    Span { end: std::mem::replace(&mut scan.span.end, start.clone()), start };
                self.unasked.push_front(CatchUp { span, ..scan });
            }
            None => self.streams.entry(scan.node).or_default().scans -= 1,
        }
        self.add(&[scan.span], scan.after, scan.through, commits);
    }

    /// Has a scan sent again.
    pub fn repeat(&mut self, scan: CatchUp) {
        self.end_scan(&scan);
        self.unasked.push_front(scan);
    }

    fn end_scan(&mut self, scan: &CatchUp) {
        let place = self.asked.iter().position(|it| it == scan).expect("it was asked for");
        self.asked.swap_remove(place);
    }

    /// Ends the window no later than `through`.
    pub fn end_window_by(&mut self, through: Timestamp) {
        self.change_window(|window| window.end_by(through));
    }

    /// Shortens the window after a failure, which its length may have caused.
    pub fn shorten_window(&mut self, pager: &mut Pager) {
        self.change_window(|window| pager.shorten(window));
    }

    /// Takes all the commits of `spans` above `after` and up to `through`, wherever that leaves no gap.
    fn add(
        &mut self,
        spans: &[Span],
        after: Timestamp,
        through: Timestamp,
        mut commits: Vec<Committed>,
    ) {
        let Some(window) = &self.window else { return };
        let through = through.min(window.through);
        commits.retain(|commit| {
            let position = commit.position();
            self.frontier.span.contains(&position)
                && (after..commit.timestamp).contains(&self.frontier.part_at(&position).resolved)
        });
        for span in spans {
            self.frontier.update(span, |part| {
                if (after..through).contains(&part.resolved) {
                    part.resolved = through;
                }
            });
        }
        self.change_window(|window| window.add(commits));
    }

    /// A window that gets shorter drops its newest commits, so those count as unread again.
    fn change_window(&mut self, change: impl FnOnce(&mut Window)) {
        let Some(window) = &mut self.window else { return };
        let before = window.through;
        change(window);
        if window.through < before {
            let all = self.frontier.span.clone();
            self.frontier.update(&all, |part| part.resolved = part.resolved.min(window.through));
        }
    }
}

fn bytes_of(commits: &[Committed]) -> usize {
    commits.iter().map(Committed::bytes).sum()
}
