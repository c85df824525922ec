//! A leaseholder, as coordinator and as participant. This is the summary of `tally-txn`.

use std::collections::BTreeSet;

use super::{Attempt, Commit, Data, Flaw, Message, READ_AT, ROWS, Record, RoundId, Time, Vote};

type Network = BTreeSet<Message>;

/// One entry is being replicated, while later work gathers in the next.
const LOG_DEPTH: usize = 2;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Tenure {
    /// Whether it holds the id, the payer's row and the payee's.
    pub keys: [bool; 3],
    pub is_deposed: bool,
    /// What its log has committed.
    saved: Data,
    /// What each entry after that leaves, and the messages that wait for it.
    log: Vec<(Data, Network)>,
    floors: [Time; 2],
    round: Option<Round>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Round {
    id: RoundId,
    prepared: [Option<Time>; 2],
    /// Whether it has asked only one row so far, and claimed nothing.
    is_leading: bool,
}

impl Tenure {
    pub fn new(keys: [bool; 3]) -> Self {
        Self { keys, ..Self::default() }
    }

    /// The next tenure of some of its keys, which recovers a claim if it finds one.
    pub fn successor(
        &self,
        keys: [bool; 3],
        floor: Time,
        number: u8,
        network: &mut Network,
    ) -> Self {
        let mut next = Self::new(keys);
        if next.holds_id() {
            (next.saved.claim, next.saved.record) = (self.saved.claim, self.saved.record);
        }
        for row in ROWS.into_iter().filter(|&row| keys[row + 1]) {
            let saved = self.saved.rows[row];
            let logged = saved.intents.into_iter().flatten().fold(saved.written, Time::max);
            (next.saved.rows[row], next.floors[row]) = (saved, logged.max(floor * row as Time));
        }
        if let Some(attempt) = next.saved.claim {
            let id = RoundId { attempt, recovery: number };
            next.round = Some(Round { id, prepared: [None; 2], is_leading: false });
            network.extend(ROWS.map(|row| Message::Probe(id, row)));
        }
        next
    }

    /// Its keys below `row` and from there on. A range splits once its log has committed.
    pub fn halves(&self, row: usize) -> Option<[[bool; 3]; 2]> {
        let half = |right| [0, 1, 2].map(|key| self.keys[key] && (key > row) == right);
        (self.log.is_empty() && self.keys[row] && self.holds(row)).then(|| [false, true].map(half))
    }

    pub fn holds_id(&self) -> bool {
        self.keys[0]
    }

    pub fn holds(&self, row: usize) -> bool {
        self.keys[row + 1]
    }

    pub fn round(&self) -> Option<RoundId> {
        self.round.map(|round| round.id)
    }

    pub fn is_leading(&self) -> bool {
        self.round.is_some_and(|round| round.is_leading)
    }

    /// What it has done, durable or not.
    pub fn memory(&self) -> Data {
        self.log.last().map_or(self.saved, |(data, _)| *data)
    }

    pub fn add_durable_to(&self, data: &mut Data) {
        if self.holds_id() && !self.is_deposed {
            (data.claim, data.record) = (self.saved.claim, self.saved.record);
        }
        for row in ROWS.into_iter().filter(|&row| self.holds(row) && !self.is_deposed) {
            data.rows[row] = self.saved.rows[row];
        }
    }

    pub fn retain_messages(&mut self, keep: impl Fn(&Message) -> bool) {
        self.log.iter_mut().for_each(|(_, waiting)| waiting.retain(&keep));
    }

    pub fn is_for_it(&self, message: Message, row: usize) -> bool {
        match message {
            Message::Prepare(_, to) | Message::Probe(_, to) => to == row && self.holds(row),
            Message::Verdict(..) => self.holds(row),
            Message::Vote(round, from, _) => from == row && self.round() == Some(round),
            Message::Outcome(_) | Message::Unavailable(_) => false,
        }
    }

    pub fn replicate(&mut self, network: &mut Network) -> Option<()> {
        let (data, waiting) = (!self.log.is_empty()).then(|| self.log.remove(0))?;
        self.saved = data;
        network.extend(waiting);
        Some(())
    }

    /// Answers from the record, or else starts the attempt `next`. Returns whether it did that.
    pub fn submit(
        &mut self,
        model: &Commit,
        next: Option<Attempt>,
        refuse: bool,
        network: &mut Network,
    ) -> Option<bool> {
        if let Some(record) = self.memory().record {
            self.once_durable(Message::Outcome(record), network);
            return Some(false);
        }
        let attempt = next.filter(|_| self.round.is_none())?;
        self.ask_rest(model, Round::new(attempt), refuse, network).map(|()| true)
    }

    /// Starts an attempt by asking one row, in another range.
    pub fn lead(&mut self, attempt: Attempt, row: usize, network: &mut Network) -> Option<()> {
        let is_free = self.round.is_none() && self.memory().record.is_none();
        (is_free && !self.holds(row)).then(|| {
            self.round = Some(Round { is_leading: true, ..Round::new(attempt) });
            network.insert(Message::Prepare(attempt, row));
        })
    }

    /// Prepares its own rows, unless one is to `refuse`, and then claims the id and asks the others.
    fn ask_rest(
        &mut self,
        model: &Commit,
        mut round: Round,
        refuse: bool,
        network: &mut Network,
    ) -> Option<()> {
        let (mut data, attempt) = (self.memory(), round.id.attempt);
        let rest = ROWS.into_iter().filter(|&row| round.prepared[row].is_none());
        let (local, remote): (Vec<_>, Vec<_>) = rest.partition(|&row| self.holds(row));
        if refuse {
            local.first()?;
            self.end(model, round, data, Some(Record { attempt, committed: None }), network);
            return Some(());
        }
        for row in local {
            round.prepared[row] = Some(self.hold(&mut data, row, attempt));
        }
        if remote.is_empty() {
            self.end(model, round, data, round.record(), network);
        } else {
            self.write(Data { claim: Some(attempt), ..data });
            self.round = Some(Round { is_leading: false, ..round });
            network.extend(remote.into_iter().map(|row| Message::Prepare(attempt, row)));
        }
        Some(())
    }

    pub fn receive(
        &mut self,
        model: &Commit,
        message: Message,
        row: usize,
        refuse: bool,
        network: &mut Network,
    ) -> Option<()> {
        let mut data = self.memory();
        match message {
            Message::Prepare(attempt, _) => {
                let vote = match *data.rows[row].intent(attempt) {
                    Some(prepared) => Vote::Prepared(prepared),
                    None if refuse => Vote::Refused,
                    None => Vote::Prepared(self.hold(&mut data, row, attempt)),
                };
                self.write(data);
                let round = RoundId { attempt, recovery: 0 };
                self.once_durable(Message::Vote(round, row, vote), network);
            }
            Message::Probe(round, _) => {
                let vote = data.rows[row].intent(round.attempt).map(Vote::Prepared);
                let vote = vote.unwrap_or(Vote::Unprepared);
                self.once_durable(Message::Vote(round, row, vote), network);
            }
            Message::Verdict(attempt, verdict) => {
                self.resolve(model, &mut data, row, attempt, verdict);
                self.write(data);
            }
            Message::Vote(_, _, vote) => self.count(model, row, vote, refuse, network)?,
            Message::Outcome(_) | Message::Unavailable(_) => return None,
        }
        Some(())
    }

    /// An inquiry about the attempt under way waits for it to end.
    pub fn inquire(&mut self, attempt: Attempt, network: &mut Network) -> Option<()> {
        self.round().is_none_or(|round| round.attempt != attempt).then_some(())?;
        let record = self.memory().record.filter(|record| record.attempt == attempt);
        let verdict = record.and_then(|record| record.committed);
        self.once_durable(Message::Verdict(attempt, verdict), network);
        Some(())
    }

    /// Aborts for want of a vote. A recovery never does.
    pub fn give_up(&mut self, model: &Commit, network: &mut Network) -> Option<()> {
        let round = self.round.filter(|round| round.id.recovery == 0)?;
        self.end(model, round, self.memory(), None, network);
        self.once_durable(Message::Unavailable(round.id.attempt), network);
        Some(())
    }

    /// Reads a row if that needs no waiting, and says whether it did, and found it unchanged.
    pub fn read(&mut self, row: usize) -> bool {
        self.floors[row] = self.floors[row].max(READ_AT);
        let rows = self.log.iter().map(|(data, _)| data).chain([&self.saved]);
        rows.map(|data| data.rows[row]).all(|row| {
            row.versions == 0 && row.intents.into_iter().flatten().all(|at| at > READ_AT)
        })
    }

    fn count(
        &mut self,
        model: &Commit,
        row: usize,
        vote: Vote,
        refuse: bool,
        network: &mut Network,
    ) -> Option<()> {
        let mut round = self.round.filter(|round| round.prepared[row].is_none())?;
        let record = match vote {
            Vote::Prepared(at) => {
                round.prepared[row] = Some(at);
                if round.is_leading {
                    return self.ask_rest(model, round, refuse, network);
                }
                self.round = Some(round);
                let Some(record) = round.record() else { return Some(()) };
                // This is the one round: the client hears as soon as the claim is durable.
                let claim = Some(round.id.attempt);
                match self.log.iter_mut().find(|(data, _)| data.claim == claim) {
                    Some((_, waiting)) if self.saved.claim != claim => waiting,
                    _ => &mut *network,
                }
                .insert(Message::Outcome(record));
                Some(record)
            }
            Vote::Refused => Some(Record { attempt: round.id.attempt, committed: None }),
            Vote::Unprepared => None,
        };
        self.end(model, round, self.memory(), record, network);
        Some(())
    }

    /// Logs the record, if there is one, in place of the claim, and tells the rows.
    fn end(
        &mut self,
        model: &Commit,
        round: Round,
        mut data: Data,
        record: Option<Record>,
        network: &mut Network,
    ) {
        let (attempt, verdict) = (round.id.attempt, record.and_then(|record| record.committed));
        (data.claim, data.record, self.round) = (None, record, None);
        for row in ROWS {
            if self.holds(row) {
                self.resolve(model, &mut data, row, attempt, verdict);
            }
        }
        self.write(data);
        if model.has(Flaw::ResolvesEarly) {
            network.insert(Message::Verdict(attempt, verdict));
        }
        self.once_durable(Message::Verdict(attempt, verdict), network);
        if let Some(record) = record {
            self.once_durable(Message::Outcome(record), network);
        }
    }

    /// Makes an intent, at the attempt's own timestamp if that is above the row's floor.
    fn hold(&self, data: &mut Data, row: usize, attempt: Attempt) -> Time {
        *data.rows[row].intent(attempt).insert(attempt.max(self.floors[row] + 1))
    }

    fn resolve(
        &mut self,
        model: &Commit,
        data: &mut Data,
        row: usize,
        attempt: Attempt,
        verdict: Option<Time>,
    ) {
        let (floor, row) = (&mut self.floors[row], &mut data.rows[row]);
        if let (Some(prepared), Some(at)) = (row.intent(attempt).take(), verdict)
            && (at >= prepared || model.has(Flaw::KeepsLateCopies))
        {
            (row.versions, row.written, *floor) = (row.versions + 1, at, at.max(*floor));
        }
    }

    fn write(&mut self, data: Data) {
        if data == self.memory() {
            return;
        }
        match self.log.get_mut(LOG_DEPTH - 1) {
            Some((draft, _)) => *draft = data,
            None => self.log.push((data, Network::new())),
        }
    }

    /// Sends a message once all that has been done so far is durable.
    fn once_durable(&mut self, message: Message, network: &mut Network) {
        let is_sent = network.contains(&message)
            || self.log.iter().any(|(_, waiting)| waiting.contains(&message));
        if !is_sent {
            self.log.last_mut().map_or(network, |(_, waiting)| waiting).insert(message);
        }
    }
}

impl Round {
    fn new(attempt: Attempt) -> Self {
        Self { id: RoundId { attempt, recovery: 0 }, prepared: [None; 2], is_leading: false }
    }

    /// The commit, at the highest prepare timestamp, once every row has prepared.
    fn record(self) -> Option<Record> {
        let at = self.prepared[0]?.max(self.prepared[1]?).max(self.id.attempt);
        Some(Record { attempt: self.id.attempt, committed: Some(at) })
    }
}
