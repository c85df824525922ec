//! What a leader does about its members' full disks.
//!
//! Each member says with its promises how full it is. While the voters with room could commit by themselves,
//! the full members are *excused*: they go on granting the lease, but take no entries, and so fall behind.
//! Otherwise the range refuses new writes. Reads and elections still need a few small entries, so the full
//! voters then take entries into their reserves.
//!
//! Nothing here bears on safety. To Raft, an excused member is one whose appends are lost.

use smallvec::SmallVec;
use tally_types::{Fence, Fullness, Intake, NodeId, RangeId, testhooks::reached};

use super::{Leader, LeaderContext, MAX_CAUGHT_UP_LAG, Phase};
use crate::{RangeState, timing::HEARTBEAT_INTERVAL};

/// A full member can catch up from a log of this size, however many entries it lacks.
const SMALL_LOG_BYTES: u64 = 1 << 20;

/// What a leader knows of a member that answers its heartbeats.
#[derive(Clone, Copy, Debug)]
struct Member {
    id: NodeId,
    fullness: Fullness,
    /// The end of its log, or zero if it cannot go on from there.
    reached: u64,
}

/// What follows from a range's full disks. The default is that of a range with none.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct RoomVerdict {
    pub intake: Intake,
    excused: SmallVec<[NodeId; 4]>,
    /// Whether any member was full.
    pub is_in_force: bool,
}

type Test<'a> = &'a dyn Fn(NodeId) -> bool;

/// The rest of what a verdict rests on.
struct Circumstances<'a> {
    leader: Member,
    committed: u64,
    is_log_small: bool,
    /// Whether the members that pass a test could commit by themselves.
    can_commit: &'a dyn Fn(Test) -> bool,
}

impl RoomVerdict {
    pub fn excuses(&self, member: NodeId) -> bool {
        self.excused.contains(&member)
    }

    /// What the range's tenure takes, which is nothing behind a fence.
    pub fn intake_of(&self, state: &RangeState) -> Intake {
        state.contents.fence().and_then(Fence::refusal).map_or(self.intake, Intake::Fenced)
    }

    /// `members` includes the leader.
    fn of(members: &[Member], range: &Circumstances) -> Self {
        let can_commit = |test: &dyn Fn(&Member) -> bool| {
            (range.can_commit)(&|id| members.iter().any(|it| it.id == id && test(it)))
        };
        let is_near = |member: &Member, index| member.reached + MAX_CAUGHT_UP_LAG >= index;
        let has_room =
            can_commit(&|it| it.fullness == Fullness::Roomy && is_near(it, range.committed));
        // A member that is far behind those that can commit would spend its reserve on catching up.
        let ends = members.iter().map(|it| it.reached);
        let front = ends.filter(|end| can_commit(&|it| it.reached >= *end)).max().unwrap_or(0);
        let is_needed = |it: &Member| {
            !has_room && (is_near(it, front) || (range.is_log_small && it.reached > 0))
        };
        let is_excused = |it: &Member| {
            it.fullness != Fullness::Roomy && it.id != range.leader.id && !is_needed(it)
        };
        let intake = if range.leader.fullness == Fullness::Scarce {
            Intake::Nothing
        } else if has_room {
            Intake::All
        } else if can_commit(&|it| it.fullness != Fullness::Scarce && !is_excused(it)) {
            Intake::Urgent
        } else {
            Intake::Nothing
        };
        let excused = members.iter().filter(|it| is_excused(it)).map(|it| it.id).collect();
        Self { intake, excused, is_in_force: true }
    }
}

impl Leader {
    /// Judges the members' room again. The directory is small, and operators' orders need it, so nothing holds it back.
    pub fn review_room(&mut self, ctx: &mut LeaderContext) {
        let (descriptor, now) = (&ctx.state.descriptor, ctx.host.uptime);
        let is_full =
            |id| self.lease.follower(id, now).is_some_and(|it| it.fullness != Fullness::Roomy);
        let has_full_member = !ctx.host.has_room() || descriptor.members().any(is_full);
        let verdict = match has_full_member && self.range != RangeId::DIRECTORY {
            true => self.judge_room(ctx),
            false => RoomVerdict::default(),
        };
        if verdict.intake != self.room.intake {
            self.take_back(ctx);
            if let Phase::Serving(_, running) = &mut self.phase {
                running.get().set_intake(verdict.intake_of(ctx.state));
            }
        }
        self.room = verdict;
    }

    #[cold]
    fn judge_room(&self, LeaderContext { group, state, host, .. }: &LeaderContext) -> RoomVerdict {
        reached("range has a full member");
        let (descriptor, committed) = (&state.descriptor, group.committed());
        let leader =
            Member { id: host.id, fullness: host.stores.fullness, reached: group.last_index() };
        // The first answers of a term say nothing of those that are still on their way.
        let is_new = host.uptime - self.elected < HEARTBEAT_INTERVAL * 3;
        let member = |id| match self.lease.follower(id, host.uptime) {
            _ if id == host.id => Some(leader),
            None => is_new.then_some(Member { id, fullness: Fullness::Roomy, reached: committed }),
            Some(follower) => {
                let end = follower.last_index.max(group.matched(id));
                let reached = if end < group.log().base() { 0 } else { end };
                Some(Member { id, fullness: follower.fullness, reached })
            }
        };
        let members = SmallVec::<[_; 8]>::from_iter(descriptor.members().filter_map(member));
        let can_commit = |test: Test| {
            let suffices = |voters: &[NodeId]| {
                let passing = || voters.iter().copied().filter(|voter| test(*voter));
                passing().count() > voters.len() / 2
                    && (group.is_confined() || host.geography.are_spread(passing()))
            };
            suffices(&descriptor.voters)
                && (!descriptor.is_joint() || suffices(&descriptor.outgoing))
        };
        let is_log_small = group.log().bytes() <= SMALL_LOG_BYTES;
        let range = Circumstances { leader, committed, is_log_small, can_commit: &can_commit };
        RoomVerdict::of(&members, &range)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `members` has a letter for each of five voters, of which the first leads: `r`oomy, `f`ull, `s`carce, or
    /// `-` for silent. A capital is far behind. Returns the intake, and an `x` for each that is excused.
    fn judge(members: &str, is_log_small: bool) -> (Intake, String) {
        let member = |(place, letter): (usize, char)| {
            let fullness = match letter.to_ascii_lowercase() {
                'r' => Fullness::Roomy,
                'f' => Fullness::Full,
                's' => Fullness::Scarce,
                _ => return None,
            };
            let reached =
                if letter.is_uppercase() { 1000 - 300 * (place as u64 - 2) } else { 9000 };
            Some(Member { id: NodeId(place as u16), fullness, reached })
        };
        let members = Vec::from_iter(members.chars().enumerate().filter_map(member));
        let can_commit = &|test: Test| (0..5).filter(|id| test(NodeId(*id))).count() >= 3;
        let range = Circumstances { leader: members[0], committed: 9000, is_log_small, can_commit };
        let verdict = RoomVerdict::of(&members, &range);
        let mark = |id| if verdict.excuses(NodeId(id)) { 'x' } else { '.' };
        (verdict.intake, (0..5).map(mark).collect())
    }

    #[test]
    fn full_members_are_excused_for_as_long_as_the_others_can_commit() {
        for (members, intake, excused) in [
            ("rrrrf", Intake::All, "....x"),
            ("rrrFs", Intake::All, "...xx"),
            ("frrrf", Intake::All, "....x"),
            ("rrrf-", Intake::All, "...x."),
            ("rrff-", Intake::Urgent, "....."),
            ("fffff", Intake::Urgent, "....."),
            // One that has room again counts once it has caught up.
            ("rrfRf", Intake::Urgent, "....."),
        ] {
            assert_eq!(judge(members, false), (intake, excused.into()), "{members}");
        }
    }

    #[test]
    fn one_that_is_far_behind_catches_up_only_if_it_must_or_that_is_cheap() {
        assert_eq!(judge("fffFF", false), (Intake::Urgent, "...xx".into()));
        assert_eq!(judge("ff-FF", false), (Intake::Urgent, "....x".into()));
        assert_eq!(judge("fffFF", true), (Intake::Urgent, ".....".into()));
    }

    #[test]
    fn the_last_of_a_reserve_is_kept_for_reads() {
        for (members, intake) in [
            ("fffss", Intake::Urgent),
            ("ffsss", Intake::Nothing),
            ("ffsFF", Intake::Nothing),
            ("srrrr", Intake::Nothing),
        ] {
            assert_eq!(judge(members, false).0, intake, "{members}");
        }
    }
}
