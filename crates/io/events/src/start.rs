//! Decides where a name's delivery starts.
//!
//! The cluster that these books come from may have delivered more than was saved, and more than the books have. So no name
//! goes across a restore or a recovery until the operator has been told. The proof is a `--cursor` of this history, which
//! the refusal offers. No other message offers one in its place.

use tally_client::{Cursor, Invalid, Listing, Start};
use tally_ledger::named_cursor::{SavedCursor, Subscription};
use tally_types::History;

use crate::Error;

/// Where a name goes on that has been saved.
pub(crate) fn resumption(
    old: &SavedCursor,
    wanted: &Subscription,
    start: Option<Start>,
    history: &History,
) -> Result<Cursor, Error> {
    let (saved, has_other_use) = (old.cursor, old.subscription != *wanted);
    if saved.is_of(history) {
        return if has_other_use { Err(misuse(old).into()) } else { Ok(saved) };
    }
    let parting = saved.parting_from(history);
    let resumption = Cursor::new(Listing::Changes, history, saved.moment().min(parting));
    if has_other_use {
        let subscription = old.subscription.to_string();
        return Err(Error::OtherHistoryAndUse { subscription, parting, resumption });
    }
    match own_cursor(start, history) {
        Some(given) if given.moment() == resumption.moment() => Ok(resumption),
        _ => Err(Error::OtherHistory { parting, resumption }),
    }
}

/// Where a new name begins, whose `start` comes to `cursor`. Its sink may have had another name, or this one before the
/// books had it, and from any cluster that ran after the cursor.
pub(crate) fn beginning(
    cursor: Cursor,
    start: Option<Start>,
    history: &History,
) -> Result<Cursor, Error> {
    let crossed = history.gaps.iter().filter(|gap| cursor.moment() < gap.resumed);
    match crossed.map(|gap| gap.intact_through).min() {
        Some(parting) if own_cursor(start, history).is_none() => {
            Err(Error::NewAcrossGap { parting, resumption: cursor.back_to(parting) })
        }
        _ => Ok(cursor),
    }
}

fn own_cursor(start: Option<Start>, history: &History) -> Option<Cursor> {
    match start? {
        Start::Cursor(cursor) => cursor.is_of(history).then_some(cursor),
        Start::Since(_) => None,
    }
}

fn misuse(old: &SavedCursor) -> Invalid {
    let problem = format!(
        "is in use for {}, and its cursor says nothing of another address, span or kind of event. \
         Choose a new name. To begin where this one is, add --cursor {}",
        old.subscription, old.cursor,
    );
    Invalid::new("--name", problem)
}

#[cfg(test)]
mod tests {
    use tally_client::{Timestamp, feed::ALL_ACCOUNTS};
    use tally_types::{Gap, NameHash};

    use super::*;

    /// The first was restored as of 100 and opened at 200. The second was restored as of 300 and opened at 400.
    fn histories() -> [History; 3] {
        let gap = |parent, from, to| Gap {
            intact_through: Timestamp(from),
            resumed: Timestamp(to),
            parent: NameHash::of(parent),
        };
        let gaps = [gap("a", 100, 200), gap("b", 300, 400)];
        [("a", 0), ("b", 1), ("c", 2)].map(|(name, count)| History {
            cluster: name.into(),
            began: Timestamp(1),
            gaps: gaps[..count].into(),
            is_blank: false,
        })
    }

    fn at(history: &History, moment: u64) -> Cursor {
        Cursor::new(Listing::Changes, history, Timestamp(moment))
    }

    #[test]
    fn a_new_name_crosses_a_gap_only_with_a_cursor_of_this_history() {
        let [first, second, third] = histories();
        let refusal = |moment, start| match beginning(at(&third, moment), start, &third) {
            Err(Error::NewAcrossGap { parting, resumption }) => {
                assert!(beginning(resumption, Some(Start::Cursor(resumption)), &third).is_ok());
                Some((parting.0, resumption.moment().0))
            }
            other => other.map(|_| None).unwrap(),
        };
        let since = |moment| refusal(moment, Some(Start::Since(Timestamp(moment))));
        assert_eq!(refusal(0, None), Some((100, 0)));
        assert_eq!(refusal(50, Some(Start::Cursor(at(&first, 50)))), Some((100, 50)));
        assert_eq!(refusal(250, Some(Start::Cursor(at(&second, 250)))), Some((300, 250)));
        assert_eq!([250, 350, 400].map(since), [Some((300, 250)), Some((300, 300)), None]);
        assert!(beginning(at(&first, 0), None, &first).is_ok());
    }

    #[test]
    fn a_name_that_has_another_use_hides_no_restore() {
        let [first, second, _] = histories();
        let to = |sink: &str| Subscription {
            sink: sink.into(),
            sink_hash: 0,
            has_entries: false,
            accounts: ALL_ACCOUNTS,
        };
        let old = SavedCursor {
            subscription: to("here"),
            owner: 1,
            cursor: at(&first, 50),
            extension: None,
        };
        let offered = at(&second, 50);
        for start in [None, Some(Start::Cursor(offered))] {
            let said = resumption(&old, &to("there"), start, &second).unwrap_err().to_string();
            assert!(said.contains("Undo those later than 100"), "{said}");
            assert!(said.ends_with(&format!("a new name and --cursor {offered}")), "{said}");
        }
        let start = Some(Start::Cursor(offered));
        assert_eq!(resumption(&old, &to("here"), start, &second).unwrap(), offered);
    }
}
