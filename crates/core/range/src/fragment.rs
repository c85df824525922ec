//! Fragmentation: a command of any size, in log entries of bounded size.
//!
//! A command that does not fit in one entry becomes consecutive entries marked first, middle and
//! last, as a record does in LevelDB's log:
//!
//! ```text
//! index      7        8        9        10        11
//! entry   command   FIRST    MIDDLE    LAST     command
//! applied    7        7        7        10        11
//! ```
//!
//! The command is applied with its last fragment, and until then the replica's applied index stays
//! before its first. So a saved state or a snapshot never holds part of a command, and a restart
//! reads the fragments from the log again.
//!
//! A leader appends all the fragments at once, but its successor may inherit and commit only some.
//! The successor's own first entry then follows them, and every replica drops them there. That is
//! the same as losing one whole entry, and nothing that waited for the command has been released.

use std::mem;

use bytes::Bytes;
use raft::eraftpb::{Entry, EntryType};

use crate::Command;

// A whole command begins with its format tag, or in format 9 with the number of its variant.
// Both are lower.
const FIRST: u8 = 0xfd;
const MIDDLE: u8 = 0xfe;
const LAST: u8 = 0xff;

/// Gives `append` the data of each entry that `command` becomes.
pub(crate) fn cut(command: Vec<u8>, entry_bytes: usize, mut append: impl FnMut(Vec<u8>)) {
    assert!(command[0] < FIRST, "a command would be taken for a fragment");
    if command.len() <= entry_bytes {
        return append(command);
    }
    let pieces = command.chunks(entry_bytes - 1);
    let last = pieces.len() - 1;
    for (number, piece) in pieces.enumerate() {
        let mark = match number {
            0 => FIRST,
            _ if number == last => LAST,
            _ => MIDDLE,
        };
        append([&[mark], piece].concat());
    }
}

impl Command {
    /// Whether `entry` holds a whole command, and not a fragment, a change of members or nothing.
    pub fn is_all_in(entry: &Entry) -> bool {
        entry.entry_type == EntryType::EntryNormal
            && entry.data.first().is_some_and(|it| *it < FIRST)
    }
}

/// The committed fragments of a command whose last fragment is still to come.
#[derive(Debug, Default)]
pub(crate) struct Fragments(Vec<Bytes>);

impl Fragments {
    /// How many fragments are held.
    pub fn count(&self) -> u64 {
        self.0.len() as u64
    }

    /// Takes the data of the next committed entry. Returns the command to apply at that entry, or
    /// `None` if more fragments are to come. The no-op entry with which a new leader begins its
    /// term gives an empty command.
    pub fn push(&mut self, data: Bytes) -> Option<Bytes> {
        let Some(&mark) = data.first().filter(|mark| **mark >= FIRST) else {
            assert!(self.0.is_empty() || data.is_empty(), "a command came inside another");
            self.0.clear();
            return Some(data);
        };
        assert_eq!(mark == FIRST, self.0.is_empty(), "a fragment is out of place");
        self.0.push(data.slice(1..));
        if mark != LAST {
            return None;
        }
        Some(mem::take(&mut self.0).concat().into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ENTRY_BYTES: usize = 10;

    fn entries(command: &[u8]) -> Vec<Bytes> {
        let mut entries = Vec::new();
        cut(command.to_vec(), ENTRY_BYTES, |data| entries.push(data.into()));
        entries
    }

    #[test]
    fn a_command_of_any_length_comes_back_with_its_last_entry() {
        for length in 1..60 {
            let command = Vec::from_iter((0..length).map(|byte: u8| byte.wrapping_neg()));
            let (mut entries, mut fragments) = (entries(&command), Fragments::default());
            assert!(entries.iter().all(|data| data.len() <= ENTRY_BYTES));
            let last = entries.pop().unwrap();
            assert!(entries.into_iter().all(|data| fragments.push(data).is_none()));
            assert_eq!(fragments.push(last).unwrap(), command);
        }
    }

    #[test]
    fn a_new_leaders_first_entry_drops_an_unfinished_command() {
        let mut fragments = Fragments::default();
        entries(&[1; 30]).into_iter().take(2).for_each(|data| drop(fragments.push(data)));
        assert_eq!(fragments.push(Bytes::new()), Some(Bytes::new()));
        let applied = entries(&[2; 30]).into_iter().filter_map(|data| fragments.push(data));
        assert_eq!(Vec::from_iter(applied), [vec![2; 30]]);
    }
}
