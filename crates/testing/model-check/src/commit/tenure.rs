//! A leaseholder, as coordinator and as participant. This is the summary of `tally-txn`.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    Attempt, Commit, Data, Flaw, Message, PAYEE, PAYER, READ_AT, ROWS, Record, RoundId, RoundKind,
    Time, Vote,
};

type Network = BTreeSet<Message>;

/// One entry is being replicated, while later work gathers in the next.
const LOG_DEPTH: usize = 2;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Tenure {
    /// Whether it holds the id, the payer's row and the payee's.
    pub keys: [bool; 3],
    /// Whether it has a successor. It does not know that, but its log commits nothing more.
    pub is_deposed: bool,
    /// What its log has committed.
    saved: Data,
    /// What each entry after that leaves, and the messages that wait for it.
    log: Vec<(Data, Network)>,
    floors: [Time; 2],
    /// Another range's attempt at or below this timestamp gets no new intent.
    barred: Time,
    /// Its next attempt is stamped above this.
    attempt_floor: Time,
    round: Option<Round>,
    /// The attempts whose intents on the payee it may still drop.
    revocable: BTreeSet<Attempt>,
    /// The intents on the payee that it knows to have committed, if it may settle them early.
    certain: BTreeMap<Attempt, Time>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Round {
    id: RoundId,
    prepared: [Option<Time>; 2],
    /// Whether it has asked only one row so far, and logged no staging record.
    is_leading: bool,
    /// Whether the payee's vote is still to be confirmed.
    is_revocable: bool,
}

impl Tenure {
    pub fn new(keys: [bool; 3]) -> Self {
        Self { keys, ..Self::default() }
    }

    /// The next tenure of some of its keys, which recovers a staging record if it finds one.
    /// `served` is how far it knows the payee's row to have been read.
    pub fn successor(
        &self,
        model: &Commit,
        keys: [bool; 3],
        served: Time,
        number: u8,
        network: &mut Network,
    ) -> Self {
        let mut next = Self::new(keys);
        let floor = if next.holds(PAYEE) { self.saved.high.max(served) } else { self.saved.high };
        next.saved.high = self.saved.high;
        if !model.has(Flaw::LeaseOnly) && !model.has(Flaw::SuccessorForgetsBar) {
            next.barred = floor;
        }
        if next.holds_id() {
            (next.saved.staging_record, next.saved.record) =
                (self.saved.staging_record, self.saved.record);
            next.attempt_floor = floor;
        }
        for row in ROWS.into_iter().filter(|&row| keys[row + 1]) {
            (next.saved.rows[row], next.floors[row]) = (self.saved.rows[row], floor);
        }
        next.saved.is_withdrawn = next.holds(PAYER) && self.saved.is_withdrawn;
        next.saved.spent_above = self.saved.spent_above.filter(|_| next.holds(PAYEE));
        if let Some(attempt) = next.saved.staging_record {
            let id = RoundId { attempt, kind: RoundKind::Recovery(number) };
            next.round = Some(Round::new(id));
            network.extend(ROWS.map(|row| Message::QueryIntent(id, row)));
        }
        next
    }

    /// Takes these attempts' intents for its own to revoke, which is a flaw.
    pub fn adopt_votes(&mut self, attempts: &[Attempt]) {
        let mut row = self.saved.rows[PAYEE];
        self.revocable.extend(attempts.iter().filter(|it| row.intent(**it).is_some()));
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

    /// The round and row of each vote that it has yet to count.
    pub fn awaited_votes(&self) -> impl Iterator<Item = (RoundId, usize)> {
        self.round.into_iter().flat_map(|round| {
            let rows = ROWS.into_iter().filter(move |&row| round.prepared[row].is_none());
            rows.map(move |row| (round.id, row))
        })
    }

    pub fn is_leading(&self) -> bool {
        self.round.is_some_and(|round| round.is_leading)
    }

    /// What it has done, durable or not.
    pub fn memory(&self) -> Data {
        self.log.last().map_or(self.saved, |(data, _)| *data)
    }

    pub fn add_durable_to(&self, data: &mut Data) {
        if self.is_deposed {
            return;
        }
        if self.holds_id() {
            (data.staging_record, data.record) = (self.saved.staging_record, self.saved.record);
        }
        for row in ROWS.into_iter().filter(|&row| self.holds(row)) {
            data.rows[row] = self.saved.rows[row];
        }
        data.is_withdrawn |= self.saved.is_withdrawn;
        data.spent_above = data.spent_above.or(self.saved.spent_above);
    }

    /// Once a deposed tenure has logged anything, it sends only what a coordinator sends without
    /// waiting for that entry: a new attempt's prepares, and the outcome of a durable staging
    /// record.
    pub fn can_still_send(&self, may_start: bool) -> bool {
        if !self.is_deposed || self.log.is_empty() {
            return true;
        }
        let is_durably_staged =
            self.round().is_some_and(|id| self.saved.staging_record == Some(id.attempt));
        self.holds_id() && (may_start || self.is_leading() || is_durably_staged)
    }

    /// Drops what can no longer matter. `may_start` says whether there may be another attempt, and
    /// `may_end` whether there may be another tenure.
    pub fn tidy(&mut self, may_start: bool, may_end: bool, matters: impl Fn(&Message) -> bool) {
        self.log.iter_mut().for_each(|(_, waiting)| waiting.retain(&matters));
        if self.is_deposed && !self.log.is_empty() {
            // Its rows will never answer again.
            let (staging_record, record) = (self.memory().staging_record, self.memory().record);
            self.log = vec![(Data { staging_record, record, ..Data::default() }, Network::new())];
            self.saved = Data { staging_record: self.saved.staging_record, ..Data::default() };
            (self.floors, self.barred) = ([0; 2], 0);
        }
        if self.is_deposed || !may_end {
            self.saved.high = 0;
            self.log.iter_mut().for_each(|(data, _)| data.high = 0);
        }
        if !may_start {
            self.attempt_floor = 0;
        }
    }

    pub fn is_for_it(&self, message: Message, row: usize) -> bool {
        match message {
            Message::Prepare(_, to) | Message::QueryIntent(_, to) => to == row && self.holds(row),
            Message::Decision(..) => self.holds(row),
            Message::ImplicitCommit(..) | Message::Confirm(..) => row == PAYEE && self.holds(row),
            Message::Vote(round, from, _) => from == row && self.round() == Some(round),
            Message::Outcome(_) | Message::Unavailable(_) => false,
        }
    }

    pub fn replicate(&mut self, network: &mut Network) -> Option<()> {
        if self.log.is_empty() {
            return None;
        }
        let (data, waiting) = self.log.remove(0);
        self.saved = data;
        network.extend(waiting);
        Some(())
    }

    /// The timestamp of an attempt that starts when its clock reads `clock`.
    pub fn next_timestamp(&self, clock: Time) -> Time {
        clock.max(self.attempt_floor + 1)
    }

    /// Answers from the record, or else starts the round `next` and returns its attempt.
    pub fn submit(
        &mut self,
        model: &Commit,
        next: Option<RoundId>,
        refuse: bool,
        network: &mut Network,
    ) -> Option<Option<Attempt>> {
        if let Some(record) = self.memory().record {
            self.once_durable(Message::Outcome(record), network);
            return Some(None);
        }
        if self.round.is_some() {
            return None;
        }
        let id = next?;
        self.attempt_floor = id.attempt.timestamp;
        self.ask_rest(model, Round::new(id), refuse, network)?;
        Some(Some(id.attempt))
    }

    /// Starts an attempt by asking one row, in another range.
    pub fn lead(&mut self, id: RoundId, row: usize, network: &mut Network) -> Option<()> {
        let is_free = self.round.is_none() && self.memory().record.is_none();
        (is_free && !self.holds(row)).then(|| {
            self.attempt_floor = id.attempt.timestamp;
            self.round = Some(Round { is_leading: true, ..Round::new(id) });
            network.insert(Message::Prepare(id, row));
        })
    }

    /// Goes on from the row that it asked first, which it then asks again.
    pub fn go_on(&mut self, model: &Commit, network: &mut Network) -> Option<()> {
        let round = self.round.filter(|round| round.is_leading)?;
        self.ask_rest(model, round, false, network)
    }

    /// Prepares its own rows, unless one is to `refuse`, and then logs the staging record and asks
    /// the other rows.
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
            round.prepared[row] = Some(self.add_intent(model, &mut data, row, attempt)?);
        }
        if remote.is_empty() {
            self.end(model, round, data, round.record(), network);
        } else {
            self.write(Data { staging_record: Some(attempt), ..data });
            self.round = Some(Round { is_leading: false, ..round });
            network.extend(remote.into_iter().map(|row| Message::Prepare(round.id, row)));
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
            Message::Prepare(round, _) => {
                let vote = match *data.rows[row].intent(round.attempt) {
                    Some(prepared) => Vote::Prepared(prepared),
                    None if round.attempt.timestamp <= self.barred => Vote::Barred(self.barred),
                    None if refuse => Vote::Refused,
                    None => {
                        self.revocable
                            .extend((model.revokes && row == PAYEE).then_some(round.attempt));
                        Vote::Prepared(self.add_intent(model, &mut data, row, round.attempt)?)
                    }
                };
                let vote = match vote {
                    Vote::Prepared(at)
                        if row == PAYEE && self.revocable.contains(&round.attempt) =>
                    {
                        Vote::Revocable(at)
                    }
                    firm => firm,
                };
                self.write(data);
                self.once_durable(Message::Vote(round, row, vote), network);
            }
            Message::QueryIntent(round, _) => self.query_intent(model, round, row, network),
            Message::Confirm(round, at) => self.confirm(model, round, at, network),
            Message::Decision(attempt, decision) => {
                self.resolve(model, &mut data, row, attempt, decision);
                self.write(data);
            }
            Message::ImplicitCommit(attempt, at) => {
                data.rows[row].intent(attempt).filter(|prepared| *prepared <= at)?;
                self.floors[row] = self.floors[row].max(at);
                self.note_certain(model, attempt, at);
                self.write(Data { spent_above: Some(at), ..data });
            }
            Message::Vote(_, _, vote) => self.count(model, row, vote, refuse, network)?,
            Message::Outcome(_) | Message::Unavailable(_) => return None,
        }
        Some(())
    }

    /// Stands by the payee's vote, and shows a reader the credit, unless the vote has been revoked.
    fn confirm(&mut self, model: &Commit, round: RoundId, at: Time, network: &mut Network) {
        let attempt = round.attempt;
        let Some(prepared) = *self.memory().rows[PAYEE].intent(attempt) else {
            return self.query_intent(model, round, PAYEE, network);
        };
        self.revocable.remove(&attempt);
        let vote = Message::Vote(round, PAYEE, Vote::Prepared(prepared));
        if *self.saved.rows[PAYEE].intent(attempt) == Some(prepared) {
            network.insert(vote);
        }
        self.once_durable(vote, network);
        if at >= prepared {
            self.note_certain(model, attempt, at);
            self.once_durable(Message::Outcome(Record { attempt, committed: Some(at) }), network);
        }
    }

    fn note_certain(&mut self, model: &Commit, attempt: Attempt, at: Time) {
        if model.settles_early && !self.is_deposed {
            self.certain.insert(attempt, at);
        }
    }

    /// Makes the version of a credit that is certain, unless an earlier tenure has.
    pub fn settle_early(&mut self, model: &Commit, attempt: Attempt) -> Option<()> {
        let (mut data, at) = (self.memory(), *self.certain.get(&attempt)?);
        if at <= data.rows[PAYEE].newest() {
            return None;
        }
        self.add_version(&mut data, PAYEE, at);
        if model.has(Flaw::SettledIntentGoes) {
            *data.rows[PAYEE].intent(attempt) = None;
        }
        self.write(data);
        Some(())
    }

    /// Settles another payer's credit, if no intent that has yet to settle lies at or before it. One that is known to
    /// have committed lies at its commit timestamp.
    pub fn settle_other_credit(&mut self, at: Time) -> Option<()> {
        let mut data = self.memory();
        let row = data.rows[PAYEE];
        let is_in_the_way = |(prepared, name): (Option<Time>, u8)| match self
            .certain
            .iter()
            .find(|(attempt, _)| attempt.name == name)
        {
            Some((_, committed)) => (row.newest() + 1..=at).contains(committed),
            None => prepared.is_some_and(|prepared| prepared <= at),
        };
        let is_due = self.holds(PAYEE) && row.other_credit == 0 && at > row.newest();
        if !is_due || row.intents.into_iter().zip(1..).any(is_in_the_way) {
            return None;
        }
        (data.rows[PAYEE].other_credit, self.floors[PAYEE]) = (at, at.max(self.floors[PAYEE]));
        data.note_timestamp(at);
        self.write(data);
        Some(())
    }

    /// Takes the payee's vote back.
    pub fn revoke(&mut self, model: &Commit, attempt: Attempt) -> Option<()> {
        if !self.revocable.remove(&attempt) {
            return None;
        }
        let mut data = self.memory();
        data.rows[PAYEE].intent(attempt).take()?;
        if !model.has(Flaw::RevocationDoesNotBar) {
            self.barred = self.barred.max(attempt.timestamp);
            data.note_timestamp(attempt.timestamp);
        }
        self.write(data);
        Some(())
    }

    /// Bars the attempt, and says whether the row has the attempt's intent.
    fn query_intent(&mut self, model: &Commit, round: RoundId, row: usize, network: &mut Network) {
        let (mut data, timestamp) = (self.memory(), round.attempt.timestamp);
        let intent = *data.rows[row].intent(round.attempt);
        let answer = Message::Vote(round, row, intent.map_or(Vote::Unprepared, Vote::Prepared));
        if row == PAYEE && !model.has(Flaw::RevokesQueried) {
            self.revocable.remove(&round.attempt);
        }
        if model.has(Flaw::LeaseOnly) {
            return self.once_durable(answer, network);
        }
        let spares_it = intent.is_some() && model.has(Flaw::BarsOnlyIfAbsent);
        if !spares_it && !model.has(Flaw::IntentQueryDoesNotBar) {
            self.barred = self.barred.max(timestamp);
        }
        if !model.has(Flaw::BarIsNotLogged) {
            data.note_timestamp(timestamp);
        }
        if model.has(Flaw::IntentQueryNeedsNoEntry) {
            self.once_durable(answer, network);
            self.write(data);
        } else {
            self.after_new_entry(data, answer, network);
        }
    }

    /// A decision query about the attempt under way waits for it to end.
    pub fn query_decision(
        &mut self,
        model: &Commit,
        attempt: Attempt,
        network: &mut Network,
    ) -> Option<()> {
        if self.round().is_some_and(|round| round.attempt == attempt) {
            return None;
        }
        let mut data = self.memory();
        if let Some(record) = data.record {
            // Every attempt but the one that made the record has aborted.
            let decision = if record.attempt == attempt { record.committed } else { None };
            self.once_durable(Message::Decision(attempt, decision), network);
        } else if model.has(Flaw::LeaseOnly) || model.has(Flaw::AbortNeedsNoEntry) {
            self.once_durable(Message::Decision(attempt, None), network);
        } else {
            data.note_timestamp(attempt.timestamp);
            self.after_new_entry(data, Message::Decision(attempt, None), network);
        }
        Some(())
    }

    /// Aborts for want of a vote. A recovery never does, nor does a confirmation.
    pub fn time_out(&mut self, model: &Commit, network: &mut Network) -> Option<()> {
        let round = self.round.filter(|round| !round.id.is_recovery())?;
        if round.id.kind == RoundKind::Confirmation && !model.has(Flaw::ConfirmationTimesOut) {
            return None;
        }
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

    /// Lets the rival take the payer's money, if it is there however the intents end.
    pub fn withdraw(&mut self, model: &Commit) -> Option<()> {
        let data = self.memory();
        let is_contested = data.rows[PAYER].has_intents() && !model.has(Flaw::IgnoresIntents);
        if data.debits() > 0 || is_contested {
            return None;
        }
        self.write(Data { is_withdrawn: true, ..data });
        Some(())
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
            // A row that is asked first gives no such vote.
            Vote::Revocable(_) if round.is_leading => return None,
            Vote::Prepared(at) | Vote::Revocable(at) => {
                round.prepared[row] = Some(at);
                round.is_revocable |=
                    vote == Vote::Revocable(at) && !model.has(Flaw::SkipsConfirmation);
                if round.is_leading {
                    return self.ask_rest(model, round, refuse, network);
                }
                self.round = Some(round);
                let Some(record) = round.record() else { return Some(()) };
                if round.is_revocable {
                    self.ask_to_confirm(model, round, record.committed?, network);
                    return Some(());
                }
                // This is what parallel commits gains: the client hears as soon as the staging
                // record is durable.
                let is_announced = model.scarce && !round.id.is_recovery();
                let announcement = (record.committed.filter(|_| is_announced))
                    .map(|at| Message::ImplicitCommit(record.attempt, at));
                if model.has(Flaw::AnnouncesEarly) {
                    network.extend(announcement);
                }
                self.once_staged(record.attempt, network)
                    .extend(announcement.into_iter().chain([Message::Outcome(record)]));
                Some(record)
            }
            Vote::Refused => Some(Record { attempt: round.id.attempt, committed: None }),
            Vote::Unprepared => None,
            Vote::Barred(barred) => {
                self.attempt_floor = self.attempt_floor.max(barred);
                None
            }
        };
        self.end(model, round, self.memory(), record, network);
        Some(())
    }

    fn ask_to_confirm(
        &mut self,
        model: &Commit,
        mut round: Round,
        at: Time,
        network: &mut Network,
    ) {
        (round.id.kind, round.prepared[PAYEE], round.is_revocable) =
            (RoundKind::Confirmation, None, false);
        self.round = Some(round);
        let is_early = model.has(Flaw::ConfirmsEarly);
        let out = if is_early { network } else { self.once_staged(round.id.attempt, network) };
        out.insert(Message::Confirm(round.id, at));
    }

    /// Where a message goes that must wait until the attempt's staging record is durable.
    fn once_staged<'a>(
        &'a mut self,
        attempt: Attempt,
        network: &'a mut Network,
    ) -> &'a mut Network {
        match self.log.iter_mut().find(|(data, _)| data.staging_record == Some(attempt)) {
            Some((_, waiting)) if self.saved.staging_record != Some(attempt) => waiting,
            _ => network,
        }
    }

    /// Logs the record, if there is one, in place of the staging record, and tells the rows.
    fn end(
        &mut self,
        model: &Commit,
        round: Round,
        mut data: Data,
        record: Option<Record>,
        network: &mut Network,
    ) {
        let (attempt, decision) = (round.id.attempt, record.and_then(|record| record.committed));
        (data.staging_record, data.record, self.round) = (None, record, None);
        for row in ROWS {
            if self.holds(row) {
                self.resolve(model, &mut data, row, attempt, decision);
            }
        }
        self.write(data);
        let is_unstaged_abort = round.is_leading && record.is_none();
        if is_unstaged_abort || model.has(Flaw::ResolvesEarly) {
            network.insert(Message::Decision(attempt, decision));
        }
        self.once_durable(Message::Decision(attempt, decision), network);
        if let Some(record) = record {
            self.once_durable(Message::Outcome(record), network);
        }
    }

    /// Makes an intent, at the attempt's own timestamp if that is above the row's floor. A debit
    /// that may not be covered gets none: it waits, or is refused.
    fn add_intent(
        &self,
        model: &Commit,
        data: &mut Data,
        row: usize,
        attempt: Attempt,
    ) -> Option<Time> {
        if model.scarce && row == PAYER && (data.debits() > 0 || data.rows[PAYER].has_intents()) {
            return None;
        }
        let prepared = attempt.timestamp.max(self.floors[row] + 1);
        *data.rows[row].intent(attempt) = Some(prepared);
        data.note_timestamp(prepared);
        Some(prepared)
    }

    fn resolve(
        &mut self,
        model: &Commit,
        data: &mut Data,
        row: usize,
        attempt: Attempt,
        decision: Option<Time>,
    ) {
        if row == PAYEE {
            self.revocable.remove(&attempt);
        }
        let is_inherited = row != PAYEE || self.certain.remove(&attempt).is_none();
        let (Some(prepared), Some(at)) = (data.rows[row].intent(attempt).take(), decision) else {
            return;
        };
        let newest = data.rows[row].newest();
        let has_settled = match model.flaw {
            Some(Flaw::KeepsLateCopies) => false,
            Some(Flaw::SettlesAgain) if is_inherited => false,
            Some(Flaw::ComparesPrepareTimestamp) if is_inherited => prepared <= newest,
            _ => model.settles_early && at <= newest,
        };
        if !has_settled && (at >= prepared || model.has(Flaw::KeepsLateCopies)) {
            self.add_version(data, row, at);
        }
    }

    fn add_version(&mut self, data: &mut Data, row: usize, at: Time) {
        let (floor, row) = (&mut self.floors[row], &mut data.rows[row]);
        (row.versions, row.written, *floor) = (row.versions + 1, at, at.max(*floor));
        data.note_timestamp(at);
    }

    /// Logs `data`, if that changes anything.
    fn write(&mut self, data: Data) {
        if data != self.memory() {
            self.append(data);
        }
    }

    fn append(&mut self, data: Data) {
        match self.log.get_mut(LOG_DEPTH - 1) {
            Some((pending, _)) => *pending = data,
            None => self.log.push((data, Network::new())),
        }
    }

    fn is_on_its_way(&self, message: Message, network: &Network) -> bool {
        network.contains(&message) || self.log.iter().any(|(_, waiting)| waiting.contains(&message))
    }

    /// Sends a message once all that has been done so far is durable.
    fn once_durable(&mut self, message: Message, network: &mut Network) {
        if !self.is_on_its_way(message, network) {
            self.log.last_mut().map_or(network, |(_, waiting)| waiting).insert(message);
        }
    }

    /// Logs `data` even if that changes nothing, and sends a message once the entry is durable. A
    /// second copy of a message adds no behaviour, so it is spared the entry.
    fn after_new_entry(&mut self, data: Data, message: Message, network: &mut Network) {
        if !self.is_on_its_way(message, network) {
            self.append(data);
            self.once_durable(message, network);
        }
    }
}

impl Round {
    fn new(id: RoundId) -> Self {
        Self { id, prepared: [None; 2], is_leading: false, is_revocable: false }
    }

    /// The commit, at the highest prepare timestamp, once every row has prepared.
    fn record(self) -> Option<Record> {
        let at = self.prepared[0]?.max(self.prepared[1]?).max(self.id.attempt.timestamp);
        Some(Record { attempt: self.id.attempt, committed: Some(at) })
    }
}
