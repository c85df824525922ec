//! Parts of a row's counter that are set aside for a time. The ledger builds its holds on them.
//!
//! A reservation lapses without a write: it is simply not counted from its `until` on. So every
//! reader that has a row as of some timestamp agrees on what was reserved then.
//!
//! While a row has few reservations, each of its versions lists them. Beyond [`MAX_LISTED`], its history
//! becomes their log, with a rolling checkpoint. A version then has only a *summary*, which is their number
//! and their sum, and a [`Note`] of what it changed. Now and then it also repeats those that were noted longest
//! ago, so a row's last *n* versions or so tell of all its *n* reservations:
//!
//! ```text
//!  version    1      2        3      4           5
//!  sum        60     70       70     50          50
//!  notes      a b c  d        -      b released  a c      from here on, version 1 is not needed
//! ```
//!
//! The summary is enough to judge most writes, and is exact until the next lapse. Whoever needs more
//! [rebuilds](Rebuild) a [`ReservationIndex`] from those versions. A leaseholder keeps that in memory.
//! If it has no room, it *searches* the same versions for just the reservations that writes name, and it has the
//! exact sum from a schedule of the next few lapses, which the index left behind.

mod follower;
mod found;
mod index;
mod lapses;
mod rebuild;

use std::{borrow::Cow, sync::Arc};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub use self::{
    follower::IndexFollower, found::FoundReservations, index::ReservationIndex, rebuild::Rebuild,
};
use crate::{
    Restraints, Timestamp,
    testhooks::{Limit, limit, reached},
};

/// The most reservations in force on one row. Its index takes about 150 bytes for each.
pub const MAX_RESERVATIONS: usize = 250_000;
/// The most that a new version lists. Format 9 listed up to 1,024.
pub const MAX_LISTED: usize = 16;

/// An amount that no subtraction may use, unless it releases the reservation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Reservation {
    /// Tells it from any other that committed at the same timestamp, as one can if a clock has lied.
    #[serde(with = "postcard::fixint::le")]
    pub owner: u64,
    /// When the reservation committed.
    pub since: Timestamp,
    /// The first timestamp at which it has lapsed.
    pub until: Timestamp,
    /// How much was set aside, with whatever has been taken from it since.
    pub amount: u64,
}

/// What a version says of one reservation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Note {
    /// It is in force, and this much has been taken from it in all.
    Stands(Reservation, u64),
    /// This much more has been taken from it.
    Taken(Reservation, u64),
    /// It has ended, and this much was taken as it did.
    Released(Reservation, u64),
}

impl Note {
    fn reservation(&self) -> &Reservation {
        let (Self::Stands(it, _) | Self::Taken(it, _) | Self::Released(it, _)) = self;
        it
    }
}

/// How much a row has reserved at some moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reserved {
    /// How many reservations are in force.
    pub count: usize,
    /// What is left of them all.
    pub sum: i128,
    /// If not, those two are upper bounds, and it takes an index to say more.
    pub is_exact: bool,
}

impl Reserved {
    /// That of a row with no reservations.
    pub const NOTHING: Self = Self { count: 0, sum: 0, is_exact: true };
}

/// The reservations that were in force when a row last changed, and the row's [`Restraints`]. Few rows have either, so
/// the two share one pointer, and a row that has neither pays nothing for them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Reservations(Option<Arc<Parts>>);

#[derive(Clone, Debug, PartialEq, Eq)]
struct Parts {
    form: Form,
    restraints: Option<Arc<Restraints>>,
}

/// Each reservation, oldest first, with how much of it has been taken.
type List = [(Reservation, u64)];

#[derive(Clone, Debug, PartialEq, Eq)]
enum Form {
    Listed(Box<List>),
    Summarized(Summary),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Summary {
    count: usize,
    sum: i128,
    /// From this timestamp on, `count` and `sum` may be too high.
    exact_before: Timestamp,
    /// By this timestamp all have lapsed.
    last_lapse: Timestamp,
    /// The oldest version whose notes are still needed.
    from: Timestamp,
    notes: Vec<Note>,
}

impl Reservations {
    /// These reservations, oldest first, each with how much of it has been taken.
    pub fn listing(list: Vec<(Reservation, u64)>) -> Self {
        Self::of(Form::Listed(list.into()), None)
    }

    fn of(form: Form, restraints: Option<Arc<Restraints>>) -> Self {
        let is_empty = matches!(&form, Form::Listed(list) if list.is_empty());
        Self((!is_empty || restraints.is_some()).then(|| Arc::new(Parts { form, restraints })))
    }

    fn summarized(summary: Summary) -> Self {
        Self::of(Form::Summarized(summary), None)
    }

    #[inline]
    pub(crate) fn restraints(&self) -> Option<&Arc<Restraints>> {
        self.0.as_ref()?.restraints.as_ref()
    }

    pub(crate) fn restrain(&mut self, restraints: Option<Arc<Restraints>>) {
        let form = self.0.take().map(|parts| Arc::unwrap_or_clone(parts).form);
        *self = Self::of(form.unwrap_or(Form::Listed([].into())), restraints);
    }

    /// Takes the place of its reservations, and leaves its restraints.
    fn replace(&mut self, new: Self) {
        if let Some(restraints) = std::mem::replace(self, new).restraints() {
            self.restrain(Some(restraints.clone()));
        }
    }

    /// Whether there are none, not even lapsed ones, and no restraints either.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// Whether it takes an index to name them.
    #[inline]
    pub fn is_summarized(&self) -> bool {
        self.list().is_err()
    }

    /// The oldest of the row's versions that a [`Rebuild`] reads, if the row needs one.
    #[inline]
    pub fn logged_from(&self) -> Option<Timestamp> {
        Some(self.list().err()?.from)
    }

    #[inline]
    fn list(&self) -> Result<&List, &Summary> {
        match self.0.as_deref().map(|parts| &parts.form) {
            None => Ok(&[]),
            Some(Form::Listed(list)) => Ok(list),
            Some(Form::Summarized(summary)) => Err(summary),
        }
    }

    /// About how much room they take.
    pub(crate) fn bytes(&self) -> usize {
        self.list().map_or_else(|summary| 2 + summary.notes.len(), List::len)
            * size_of::<Reservation>()
            + self.restraints().map_or(0, |it| it.bytes())
    }

    /// What is reserved at `at`. Here and below, the row must not have changed by then, and `index` must be
    /// up to date with the row.
    #[inline]
    pub fn at(&self, at: Timestamp, index: Option<&ReservationIndex>) -> Reserved {
        match (self.list(), index) {
            (Ok(list), _) => in_force(list, at).fold(Reserved::NOTHING, |all, (_, left)| {
                Reserved { count: all.count + 1, sum: all.sum + i128::from(left), ..all }
            }),
            (Err(summary), _) if at >= summary.last_lapse => Reserved::NOTHING,
            (Err(summary), Some(index)) if at >= summary.exact_before => index.reserved(at),
            (Err(&Summary { count, sum, exact_before, .. }), _) => {
                Reserved { count, sum, is_exact: at < exact_before }
            }
        }
    }

    /// Makes a summary exact at `at`, for a reader who has no index. It must not be stored afterwards.
    pub fn make_exact(&mut self, at: Timestamp, index: &ReservationIndex) {
        if let Err(&Summary { last_lapse, from, .. }) = self.list() {
            let (Reserved { count, sum, .. }, notes) = (index.reserved(at), Vec::new());
            let exact_before = at.next();
            self.replace(Self::summarized(Summary {
                count,
                sum,
                exact_before,
                last_lapse,
                from,
                notes,
            }));
        }
    }

    /// Those that are in force at `at`, in no particular order. Panics if that needs a missing index.
    pub fn in_force(&self, at: Timestamp, index: Option<&ReservationIndex>) -> Vec<Reservation> {
        match self.list() {
            Ok(list) => in_force(list, at).map(|(each, _)| *each).collect(),
            Err(_) => index.expect("a summary names none").in_force(at).collect(),
        }
    }

    /// What is left of `reservation`, if it is in force at `at`. Panics if that needs a missing index.
    pub fn left_of(
        &self,
        reservation: &Reservation,
        at: Timestamp,
        index: Option<&ReservationIndex>,
    ) -> Option<u64> {
        match self.list() {
            Ok(list) => in_force(list, at).find(|(each, _)| *each == reservation).map(|it| it.1),
            Err(summary) if at >= reservation.until.min(summary.last_lapse) => None,
            Err(_) => index.expect("a summary names none").left_of(reservation),
        }
    }

    /// A moment up to `at` since which no reservation has lapsed, or zero if none has at all.
    pub fn last_lapsed(&self, at: Timestamp) -> Timestamp {
        match self.list() {
            Ok(list) => {
                let lapses = list.iter().map(|(each, _)| each.until);
                lapses.filter(|until| *until <= at).max().unwrap_or_default()
            }
            Err(summary) if at < summary.exact_before => Timestamp::ZERO,
            Err(summary) => at.min(summary.last_lapse),
        }
    }

    /// A moment after `at` before which no reservation lapses. Panics if that needs a missing index.
    pub fn next_lapse(&self, at: Timestamp, index: Option<&ReservationIndex>) -> Timestamp {
        let next = match self.list() {
            Ok(list) => in_force(list, at).map(|(each, _)| each.until).min(),
            Err(summary) if at >= summary.last_lapse => None,
            Err(summary) if at < summary.exact_before => Some(summary.exact_before),
            Err(_) => index.expect("a summary names none").in_force(at).next().map(|it| it.until),
        };
        next.unwrap_or(Timestamp::MAX)
    }

    /// Follows a write at `at`, which makes this `change` if any. It `is_tied` if it shares a version with the
    /// write before. An `index` is kept up to date, made when the list ends, and dropped when the list returns.
    /// What has been `found` is kept up to date too.
    pub fn write(
        &mut self,
        change: Option<Note>,
        (at, is_tied): (Timestamp, bool),
        index: &mut Option<ReservationIndex>,
        found: &mut FoundReservations,
    ) {
        let released = found.follow(change, at);
        let old = match self.list() {
            _ if is_tied && change.is_none() => return,
            Ok(list) if change.is_none() && stays_as_it_is(list, at) => return,
            Ok(list) => return self.replace(Self::of_list(changed(list, change, at), at, index)),
            Err(old) if at >= old.last_lapse => {
                return self.replace(Self::of_list(changed(&[], change, at), at, index));
            }
            Err(old) => old,
        };
        let mut notes = if is_tied { old.notes.clone() } else { Vec::new() };
        notes.extend(change);
        let Some(known) = index else {
            reached("summary written without its index");
            let new = Summary { notes, ..*old }.bounding(change, released, at);
            return self.replace(Self::summarized(new));
        };
        known.drop_lapsed(at);
        change.into_iter().for_each(|note| known.apply(note, at));
        // Halfway, so that a row which hovers at the limit does not change its form with each write.
        if known.len() <= max_listed() / 2 {
            reached("reservations listed again");
            return self.replace(Self::of_list(known.to_list(), at, index));
        }
        known.repeat_oldest(at, &mut notes);
        let new = known.summary(notes);
        // The engine stores nothing for a summary that stays the same, and shares its memory.
        if new != *old {
            self.replace(Self::summarized(new));
        }
    }

    fn of_list(
        list: Vec<(Reservation, u64)>,
        at: Timestamp,
        index: &mut Option<ReservationIndex>,
    ) -> Self {
        *index = None;
        if list.len() <= max_listed() {
            return Self::listing(list);
        }
        reached("reservations summarized");
        let index = index.insert(ReservationIndex::default());
        let notes = Vec::from_iter(list.into_iter().map(|(each, taken)| Note::Stands(each, taken)));
        notes.iter().for_each(|note| index.apply(*note, at));
        Self::summarized(index.summary(notes))
    }
}

fn max_listed() -> usize {
    limit(Limit::ListedReservations, MAX_LISTED)
}

/// Those that have not lapsed by `at`, each with what is left of it.
fn in_force(list: &List, at: Timestamp) -> impl Iterator<Item = (&Reservation, u64)> {
    let in_force = list.iter().filter(move |(each, _)| at < each.until);
    in_force.map(|(each, taken)| (each, each.amount.saturating_sub(*taken)))
}

fn stays_as_it_is(list: &List, at: Timestamp) -> bool {
    list.len() <= max_listed() && list.iter().all(|(each, _)| at < each.until)
}

fn changed(list: &List, change: Option<Note>, at: Timestamp) -> Vec<(Reservation, u64)> {
    let mut list = Vec::from_iter(list.iter().copied().filter(|(each, _)| at < each.until));
    match change {
        None => {}
        Some(Note::Stands(reservation, taken)) => list.push((reservation, taken)),
        Some(note @ (Note::Taken(reservation, amount) | Note::Released(reservation, amount))) => {
            let place = list.iter().position(|(each, _)| *each == reservation);
            let place = place.expect("it is reserved");
            assert!(amount <= reservation.amount - list[place].1, "took what was not reserved");
            list[place].1 += amount;
            if let Note::Released(..) = note {
                list.remove(place);
            }
        }
    }
    list
}

impl Summary {
    /// Follows a change with no index at hand. What a release gives back is then unknown, unless a search has found
    /// what was `left`.
    fn bounding(mut self, change: Option<Note>, left: Option<u64>, at: Timestamp) -> Self {
        match change {
            None => {}
            Some(Note::Stands(Reservation { until, amount, .. }, taken)) => {
                self.count += 1;
                self.sum += i128::from(amount - taken);
                self.exact_before = self.exact_before.min(until);
                self.last_lapse = self.last_lapse.max(until);
            }
            Some(Note::Taken(_, amount)) => self.sum -= i128::from(amount),
            Some(Note::Released(_, amount)) => {
                self.count -= 1;
                self.sum -= i128::from(left.unwrap_or(amount));
                if left.is_none() {
                    self.exact_before = self.exact_before.min(at);
                }
            }
        }
        self
    }
}

/// The first two variants are encoded as format 9's optional list was.
#[derive(Serialize, Deserialize)]
enum Encoded<'a> {
    None,
    Listed(Cow<'a, List>),
    Summarized(Cow<'a, Summary>),
    ListedWith(Cow<'a, List>, Arc<Restraints>),
    SummarizedWith(Cow<'a, Summary>, Arc<Restraints>),
}

impl Serialize for Reservations {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let encoded = match (self.list(), self.restraints().cloned()) {
            (Ok([]), None) => Encoded::None,
            (Ok(list), None) => Encoded::Listed(Cow::Borrowed(list)),
            (Err(summary), None) => Encoded::Summarized(Cow::Borrowed(summary)),
            (Ok(list), Some(with)) => Encoded::ListedWith(Cow::Borrowed(list), with),
            (Err(summary), Some(with)) => Encoded::SummarizedWith(Cow::Borrowed(summary), with),
        };
        encoded.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Reservations {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(match Encoded::deserialize(deserializer)? {
            Encoded::None => Self::default(),
            Encoded::Listed(list) => Self::listing(list.into_owned()),
            Encoded::Summarized(summary) => Self::summarized(summary.into_owned()),
            Encoded::ListedWith(list, with) => Self::of(Form::Listed(list.into()), Some(with)),
            Encoded::SummarizedWith(summary, with) => {
                Self::of(Form::Summarized(summary.into_owned()), Some(with))
            }
        })
    }
}

#[cfg(test)]
mod tests;
