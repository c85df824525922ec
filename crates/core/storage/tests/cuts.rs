//! Where the engine offers to cut a range.

use tally_storage::*;
use tally_types::*;

#[test]
fn no_cut_lies_in_the_log_of_a_rows_reservations() {
    let (key, mut row, mut index) = (Key::new(&[1, 7]), Row::new(Value::default(), 0, 0), None);
    let versions = (1..=1000).map(Timestamp).map(|at| {
        if at == Timestamp(100) {
            let reservation =
                |owner| Reservation { owner, since: at, until: Timestamp::MAX, amount: 1 };
            row.reserved = Reservations::listing((0..950).map(|it| (reservation(it), 0)).collect());
        }
        row.reserved.write(None, (at, false), &mut index, &mut Default::default());
        let head = Head { written: at, row: Some(row.clone()) };
        Change::Version(key.clone(), Version::new(head, 0, None))
    });
    let engine = MemoryEngine::default();
    engine.write(&[Write::Changes(Changes::encode(versions))]).unwrap();

    let Ok(Answer::Size(size)) = engine.query(&Query::Measure(Span::of_prefix(1))) else {
        panic!()
    };
    assert_eq!(row.reserved.logged_from(), Some(Timestamp(100)));
    assert_eq!(size.middle, Some(Position { key, at: Timestamp(99) }));
}
