//! The writes that wait for a row, and who may go ahead of them.
//!
//! A row's line is *open* at first: newcomers that fit go straight past it. On a row that is never
//! idle, that could go on for ever. So a write that has waited once in vain *closes* the line to
//! every later attempt, and the row drains until all earlier ones have an answer.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use tally_types::{Attempt, Key, Map, Uptime};

use super::work::Write;

pub fn knob(name: &str, default: u64) -> u64 {
    thread_local!(static K: std::cell::RefCell<Map<String, u64>> = Default::default());
    K.with_borrow_mut(|k| match k.get(name) { Some(v) => *v, None => *k.entry(name.into()).or_insert_with(|| std::env::var(name).map_or(default, |v| v.parse().unwrap())) })
}

/// The writes that wait for one row, oldest attempt first.
#[derive(Debug, Default)]
pub(super) struct Line {
    pub writes: BTreeMap<Attempt, Write>,
    /// No attempt after this one is admitted. None of the row's intents is of such an attempt.
    pub closed_after: Option<Attempt>,
}

/// The lines of all rows. Few have one.
#[derive(Debug, Default)]
pub(super) struct Lines {
    lines: Map<Key, Line>,
    len: usize,
    /// Writes that wait for younger attempts, and since when.
    impatient: VecDeque<(Uptime, Key, Attempt)>,
    /// Those that have given way lately. One that comes back holds nothing, and so may stay.
    gave_way: Map<(Attempt, Key), Uptime>,
}

impl Lines {
    /// How many writes wait.
    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub fn get(&self, key: &Key) -> Option<&Line> {
        if self.len == 0 { None } else { self.lines.get(key) }
    }

    #[inline]
    pub fn closed_after(&self, key: &Key) -> Option<Attempt> {
        self.get(key)?.closed_after
    }

    /// Adds a write, and returns an earlier copy of it if one was waiting.
    pub fn join(&mut self, age: Attempt, write: Write, close: Option<Attempt>) -> Option<Write> {
        let line = self.lines.entry(write.op.key.clone()).or_default();
        line.closed_after = line.closed_after.or(close);
        let copy = line.writes.insert(age, write);
        self.len += usize::from(copy.is_none());
        copy
    }

    pub fn leave(&mut self, key: &Key, age: Attempt) -> Option<Write> {
        let line = self.lines.get_mut(key)?;
        let write = line.writes.remove(&age)?;
        self.len -= 1;
        if line.writes.is_empty() {
            self.lines.remove(key);
        }
        Some(write)
    }

    /// Takes a closed line away if its wait is over: the row has drained, or all who closed it have left.
    pub fn take_if_due(&mut self, key: &Key, is_drained: bool) -> Option<Line> {
        let line = self.get(key)?;
        let (oldest, last) = (*line.writes.keys().next()?, line.closed_after?);
        let line = (is_drained || oldest > last).then(|| self.lines.remove(key))??;
        self.len -= line.writes.len();
        Some(line)
    }

    /// Limits the wait of a write that may be part of a deadlock.
    pub fn watch(&mut self, now: Uptime, key: &Key, age: Attempt) {
        if !self.gave_way.contains_key(&(age, key.clone())) {
            self.impatient.push_back((now, key.clone(), age));
        }
    }

    /// Takes out the next such write whose patience has run out.
    pub fn next_to_give_way(&mut self, now: Uptime, patience: Duration) -> Option<Write> {
        loop {
            let (_, key, age) = self.impatient.pop_front_if(|next| now - next.0 >= patience)?;
            if let Some(write) = self.leave(&key, age) {
                self.gave_way.insert((age, key), now);
                return Some(write);
            }
        }
    }

    /// Takes out the writes that have waited for `longest`.
    pub fn take_overdue(&mut self, now: Uptime, longest: Duration) -> Vec<Write> {
        self.gave_way.retain(|_, since| now - *since < longest);
        let mut overdue = Vec::new();
        self.lines.retain(|_, line| {
            let late = line.writes.extract_if(.., |_, write| now - write.since >= longest);
            overdue.extend(late.map(|(_, write)| write));
            !line.writes.is_empty()
        });
        self.len -= overdue.len();
        overdue
    }

    pub fn into_writes(self) -> impl Iterator<Item = Write> {
        self.lines.into_values().flat_map(|line| line.writes.into_values())
    }
}
