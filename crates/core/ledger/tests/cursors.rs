//! Which histories take a cursor, and what a reader that is refused is told.

use proptest::prelude::*;
use tally_ledger::{
    Cursor, Error, Listing,
    actions::{Actor, LoggedAction, Operation},
};
use tally_types::{Gap, History, NameHash, NodeId, Timestamp};

fn founded(cluster: &str, began: u64) -> History {
    History { cluster: cluster.into(), began: Timestamp(began), gaps: Vec::new(), is_blank: false }
}

fn restored(cluster: &str, parent: &History, to: u64) -> History {
    let gap = Gap {
        intact_through: Timestamp(to),
        resumed: Timestamp(to + 5),
        parent: NameHash::of(&parent.cluster),
    };
    History { gaps: gap.after(&parent.gaps), ..founded(cluster, parent.began.0) }
}

fn cursor(history: &History, at: u64) -> Cursor {
    Cursor::new(Listing::Changes, history, Timestamp(at))
}

#[derive(Debug, PartialEq)]
enum Answer {
    GoOn(u64),
    FromTheBeginning,
    GoBackTo(u64),
    StartAgain,
}
use Answer::*;

/// What `history` makes of the cursor's text. It must take any cursor that its refusal offers.
fn answer(history: &History, cursor: Cursor) -> Answer {
    let cursor: Cursor = cursor.to_string().parse().unwrap();
    let refusal = match cursor.place_in(Listing::Changes, history) {
        Ok(place) => return place.map_or(FromTheBeginning, |at| GoOn(at.0)),
        Err(error @ Error::HistoryChanged(_)) => error.to_string(),
        Err(error) => panic!("{error}"),
    };
    let Some((_, advice)) = refusal.split_once("later than ") else { return StartAgain };
    let (moment, offered) = advice.split_once(", and go on from the cursor ").unwrap();
    assert_eq!(answer(history, offered.parse().unwrap()), GoOn(moment.parse().unwrap()));
    GoBackTo(moment.parse().unwrap())
}

#[test]
fn an_ancestors_cursor_is_taken_up_to_the_shared_moment_and_not_a_nanosecond_further() {
    let first = founded("a", 1);
    let second = restored("b", &first, 10);
    let third = restored("c", &second, 50);
    let of = |history| [10, 11, 50, 51, 70].map(|at| answer(&third, cursor(history, at)));
    assert_eq!(of(&first), [GoOn(10), GoBackTo(10), GoBackTo(10), GoBackTo(10), GoBackTo(10)]);
    assert_eq!(of(&second), [GoOn(10), GoOn(11), GoOn(50), GoBackTo(50), GoBackTo(50)]);
    assert_eq!(of(&third), [10, 11, 50, 51, 70].map(GoOn));
}

#[test]
fn an_ancestors_reader_has_had_the_actions_about_the_cluster_unless_a_restore_has_come_since() {
    // The cluster b was drained at 8, while it was blank, and restored at 12. Then c was recovered from it.
    let first = founded("a", 1);
    let second = restored("b", &first, 10);
    let third = restored("c", &second, 50);
    let logged = [(12, Operation::Restore(Timestamp(10))), (8, Operation::Drain(NodeId(1)))];
    let logged = logged.map(|(at, operation)| LoggedAction {
        timestamp: Timestamp(at),
        actor: Actor { name: None, address: String::new() },
        operation,
    });
    let is_taken = |history, at| {
        let cursor = Cursor::new(Listing::Actions, history, Timestamp(at));
        assert!(cursor.is_of_related_log(&third));
        cursor.check_cluster_actions(&third, &logged).is_ok()
    };
    assert_eq!([7, 8, 10].map(|at| is_taken(&first, at)), [true, false, false]);
    assert_eq!([7, 8, 50].map(|at| is_taken(&second, at)), [true; 3]);
}

#[test]
fn any_other_relatives_cursor_is_refused_with_the_last_moment_that_both_have() {
    let root = founded("root", 1);
    let parent = restored("parent", &root, 20);
    let [early, late] = [("early", 30), ("late", 40)].map(|(name, to)| restored(name, &parent, to));
    let uncle = restored("uncle", &root, 10);
    for (one, other, shared) in [(&early, &late, 30), (&uncle, &late, 10), (&parent, &late, 40)] {
        assert_eq!(answer(one, cursor(other, 90)), GoBackTo(shared));
        assert_eq!(answer(other, cursor(one, 90)), GoBackTo(shared));
        assert_eq!(answer(one, cursor(other, 5)), GoBackTo(5));
    }
}

#[test]
fn a_cursor_of_other_books_is_refused_even_under_the_same_name() {
    let books = restored("b", &founded("a", 1), 50);
    for stranger in [founded("a", 2), founded("b", 2), founded("c", 1)] {
        assert_eq!(answer(&books, cursor(&stranger, 5)), StartAgain);
    }
    // Release 0.1.0 did not record what it had restored, so two such restores need not be of one cluster.
    let [one, other] = ["one", "other"].map(|name| restored(name, &founded("", 1), 50));
    assert_eq!(answer(&one, cursor(&other, 5)), StartAgain);
}

#[test]
fn a_blank_clusters_cursor_means_the_beginning_of_whatever_is_restored_there() {
    let blank = cursor(&History { is_blank: true, ..founded("b", 20) }, 30);
    assert_eq!(answer(&founded("b", 20), blank), GoOn(30));
    for began in [1, 25, 35] {
        let filled = restored("b", &founded("a", began), 40);
        assert_eq!(answer(&filled, blank), FromTheBeginning);
        assert_eq!(answer(&restored("c", &filled, 60), blank), FromTheBeginning);
    }
    assert_eq!(answer(&founded("a", 1), blank), StartAgain);
}

#[test]
fn a_cursor_is_only_for_the_listing_that_gave_it() {
    let books = founded("a", 1);
    let refusal = cursor(&books, 5).place_in(Listing::Actions, &books).unwrap_err();
    assert!(matches!(refusal, Error::Invalid(invalid) if invalid.field == "cursor"));
}

#[test]
fn a_stored_cursor_is_read_by_every_release() {
    let books = restored("payments", &founded("old", 1_799_000_000_000_000_000), 1 << 61);
    let stored = "c00fb80b6f7fe9ed5fb18a6b68fb186adb1bde1018080b6f7fe9ed5fb18000\
                  183f81380808080808080802083f8138080808080808080204fc4bef7";
    assert_eq!(stored.parse(), Ok(cursor(&books, 1_799_000_000_000_000_123)));
    assert_eq!(format!("{stored}\r\n").parse::<Cursor>(), stored.parse());
}

#[test]
fn a_cursor_that_is_cut_short_or_mistyped_is_refused_and_so_is_a_time() {
    let text = cursor(&restored("b", &founded("a", 1), 50), 70).to_string();
    for place in 0..text.len() {
        let other = if &text[place..=place] == "0" { "1" } else { "0" };
        let mistyped = [&text[..place], other, &text[place + 1..]].concat();
        assert!(text[..place].parse::<Cursor>().is_err() && mistyped.parse::<Cursor>().is_err());
    }
    for time in ["1799000000000000000", "2027-01-04T09:30:00Z"] {
        assert!(time.parse::<Cursor>().is_err());
    }
}

proptest! {
    /// Each cluster is restored from any earlier one, to any moment, and then writes at every later moment.
    #[test]
    fn a_reader_that_goes_on_or_goes_back_has_only_what_the_books_have(
        restores in prop::collection::vec((any::<prop::sample::Index>(), 1..40usize), 1..8),
    ) {
        // With each history, the number of the cluster that wrote at each moment.
        let mut all = vec![(founded("0", 0), vec![0; 50])];
        for (parent, to) in restores {
            let (parent, writers) = parent.get(&all);
            let mut writers = writers.clone();
            writers[to + 1..].fill(all.len());
            all.push((restored(&all.len().to_string(), parent, to as u64), writers));
        }
        for (source, read) in &all {
            for (target, kept) in &all {
                for at in 0..50 {
                    let (GoOn(until) | GoBackTo(until)) = answer(target, cursor(source, at)) else {
                        panic!("all have one ancestor")
                    };
                    prop_assert!(until <= at);
                    prop_assert_eq!(&read[..=until as usize], &kept[..=until as usize]);
                }
            }
        }
    }
}
