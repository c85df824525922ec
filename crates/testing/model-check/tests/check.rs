//! Checks the models in every state, and that each of their flaws is caught.
//!
//! Run with `--nocapture` to see how many states there are, and the steps that expose each flaw.

use std::{fmt::Debug, hash::Hash};

use stateright::{Checker, HasDiscoveries, Model};
use tally_model_check::{
    commit::{self, Clocks, Commit},
    disks::{self, Disks},
    lanes::{self, Lanes},
    leader_checks::{self, LeaderChecks},
    lease::{self, Leases},
    licence::{self, Licence},
};

const LEASES: Leases = Leases { terms: 2, restarts: 1, flaw: None };
const THREE_DISKS: Disks = Disks {
    voters: 3,
    terms: 3,
    writes: 0,
    reboots: true,
    losses: 1,
    replacements: 0,
    orders: 0,
    at_once: 1,
    losses_show: false,
    flaw: None,
};
const FIVE_DISKS: Disks = Disks { voters: 5, terms: 2, losses: 2, at_once: 2, ..THREE_DISKS };
const REPLACED: Disks = Disks { losses: 0, replacements: 2, reboots: false, ..FIVE_DISKS };
const REPLACED_AND_LOST: Disks =
    Disks { terms: 2, writes: 1, replacements: 1, reboots: false, ..THREE_DISKS };
const THREE_PRESUMING: Disks = Disks { terms: 2, writes: 1, orders: 1, ..THREE_DISKS };
const LANES: Lanes = Lanes { lanes: 2, slots: 2, reboots: 2, flaw: None };
const COMMIT: Commit = Commit {
    clocks: Clocks::Honest,
    payee_apart: true,
    attempts: 2,
    failures: 1,
    splits: 1,
    reads: true,
    scarce: false,
    revokes: false,
    settles_early: false,
    flaw: None,
};
/// The smallest model in which leases overlap.
const OVERLAP: Commit =
    Commit { clocks: Clocks::Any, attempts: 1, splits: 0, reads: false, ..COMMIT };

trait Checkable:
    Model<State: Debug + Hash + Send + Sync + Clone + PartialEq, Action: Debug + Clone + PartialEq>
    + Debug
    + Copy
    + Send
    + Sync
    + 'static
{
    /// Every property holds, and every rare state is reached.
    fn holds(self) {
        let checker = self.checker().threads(4).spawn_dfs().join();
        println!("{self:?}: {} states", checker.unique_state_count());
        checker.assert_properties();
    }

    fn breaks(self, property: &'static str) {
        let found = HasDiscoveries::AnyOf([property].into());
        let checker = self.checker().finish_when(found).spawn_bfs().join();
        let steps = checker.assert_any_discovery(property).into_actions();
        println!("{self:?} breaks \"{property}\" by {steps:?}");
    }
}

impl Checkable for Leases {}
impl Checkable for Commit {}
impl Checkable for Disks {}
impl Checkable for Lanes {}
impl Checkable for LeaderChecks {}
impl Checkable for Licence {}

/// The checker finds that `flaw` breaks `property`. So do the steps in `story`, which without the
/// flaw are impossible or harmless.
fn needs_rule(sound: Commit, flaw: commit::Flaw, property: &'static str, story: &[&str]) {
    let flawed = Commit { flaw: Some(flaw), ..sound };
    flawed.breaks(property);
    assert!(story_breaks(flawed, property, story), "the story does not expose {flaw:?}");
    assert!(!story_breaks(sound, property, story), "the story does not need {flaw:?}");
}

/// Whether some run that fits the words of `story` ends with `property` false.
fn story_breaks(model: Commit, property: &'static str, story: &[&str]) -> bool {
    let mut states = model.init_states();
    for words in story {
        let steps = states.iter().flat_map(|state| model.next_steps(state));
        states =
            steps.filter(|(step, _)| step.to_string() == *words).map(|(_, next)| next).collect();
    }
    let holds = model.property(property).condition;
    states.iter().any(|state| !holds(&model, state))
}

#[test]
fn leases_never_overlap() {
    LEASES.holds();
    Leases { terms: 3, restarts: 0, ..LEASES }.holds();
}

#[test]
fn leases_overlap_unless_the_successor_waits_until_it_is_certain() {
    Leases { flaw: Some(lease::Flaw::NoWait), ..LEASES }.breaks(lease::DISJOINT);
    Leases { flaw: Some(lease::Flaw::WaitsOnLatest), ..LEASES }.breaks(lease::DISJOINT);
}

#[test]
fn leases_overlap_if_a_restart_forgets_promises() {
    Leases { flaw: Some(lease::Flaw::ForgetsPromises), ..LEASES }.breaks(lease::DISJOINT);
}

#[test]
fn leases_overlap_if_a_restart_assumes_only_the_shortest_lease() {
    Leases { flaw: Some(lease::Flaw::AssumesShortestLease), ..LEASES }.breaks(lease::DISJOINT);
}

#[test]
fn a_successor_starts_too_low_if_its_predecessor_served_on_the_wrong_end_of_its_clock() {
    Leases { flaw: Some(lease::Flaw::ServesOnEarliest), ..LEASES }.breaks(lease::ABOVE);
}

#[test]
fn a_transfer_survives_failures_while_its_keys_come_apart() {
    for payee_apart in [false, true] {
        Commit { payee_apart, attempts: 1, failures: 2, splits: 2, ..COMMIT }.holds();
    }
}

#[test]
fn a_transfer_and_its_retry_survive_the_failure_of_their_recovery() {
    Commit { failures: 3, splits: 0, ..COMMIT }.holds();
}

#[test]
fn a_transfer_survives_deposed_coordinators_recoveries_and_participants() {
    Commit { failures: 2, reads: true, ..OVERLAP }.holds();
}

#[test]
fn a_transfer_survives_a_deposed_tenure_whose_range_has_split() {
    for payee_apart in [false, true] {
        Commit { payee_apart, splits: 1, reads: true, ..OVERLAP }.holds();
    }
}

#[test]
fn a_transfer_and_its_retry_survive_a_deposed_tenure_in_any_order_of_timestamps() {
    Commit { attempts: 2, ..OVERLAP }.holds();
}

#[test]
fn no_deposed_tenure_overdraws_the_payer() {
    Commit { failures: 2, scarce: true, ..OVERLAP }.holds();
}

#[test]
fn an_order_to_presume_nodes_lost_loses_no_commit_whatever_forgets_afterwards() {
    THREE_PRESUMING.holds();
}

#[test]
fn orders_that_name_different_nodes_elect_no_two_leaders() {
    Disks { terms: 3, writes: 0, losses: 0, orders: 2, ..THREE_PRESUMING }.holds();
}

#[test]
fn an_order_is_safe_only_if_each_voters_own_process_holds_it_and_its_nodes_count_as_blank() {
    with(disks::Flaw::OneHolderIsEnough, THREE_PRESUMING).breaks(disks::DURABLE);
    with(disks::Flaw::OrderOutlivesProcess, THREE_PRESUMING).breaks(disks::DURABLE);
    let shown = Disks { writes: 0, losses_show: true, ..THREE_PRESUMING };
    with(disks::Flaw::PresumedIsWhole, shown).breaks(disks::DURABLE);
    shown.holds();
}

// `--ignored` gains an order among five voters, and one beside a replaced machine. Off because that takes minutes.
// Run it after a change to the quorum rule. See journal/presume-lost.md.
#[test]
#[ignore = "takes minutes without --release"]
fn the_largest_models_of_orders_hold() {
    Disks { losses: 0, orders: 1, ..FIVE_DISKS }.holds();
    Disks { writes: 0, replacements: 1, losses: 0, terms: 3, ..THREE_PRESUMING }.holds();
}

// `--ignored` gains models of up to 5,335,190 states, where the others reach 148,371. Off because
// they take minutes. Run them after a change to commits or leases. See
// journal/model-overlapping-leases.md.
#[test]
#[ignore = "takes minutes without --release"]
fn the_largest_models_hold_with_any_clocks() {
    Commit { failures: 3, reads: true, ..OVERLAP }.holds();
    Commit { failures: 2, splits: 1, reads: true, ..OVERLAP }.holds();
    Commit { payee_apart: false, failures: 2, splits: 2, ..OVERLAP }.holds();
    Commit { attempts: 2, reads: true, scarce: true, ..OVERLAP }.holds();
    Commit { payee_apart: false, attempts: 2, splits: 1, ..OVERLAP }.holds();
    Commit { attempts: 2, failures: 2, ..OVERLAP }.holds();
}

// Likewise, with up to 2,007,948 states of commits. See journal/model-overlapping-leases.md.
#[test]
#[ignore = "takes minutes without --release"]
fn the_largest_models_hold_with_honest_clocks() {
    Leases { terms: 3, ..LEASES }.holds();
    for payee_apart in [false, true] {
        Commit { payee_apart, ..COMMIT }.holds();
    }
}

#[test]
fn a_late_copy_that_is_kept_pays_twice() {
    Commit { flaw: Some(commit::Flaw::KeepsLateCopies), ..COMMIT }.breaks(commit::EXACTLY_ONCE);
}

#[test]
fn a_row_that_settles_before_the_record_is_durable_can_be_the_only_one() {
    Commit { flaw: Some(commit::Flaw::ResolvesEarly), ..COMMIT }.breaks(commit::ATOMIC);
}

#[test]
fn a_credit_that_is_spent_before_it_settles_survives_failures_and_a_split() {
    Commit { attempts: 1, failures: 2, reads: false, scarce: true, ..COMMIT }.holds();
}

#[test]
fn a_row_that_hears_of_a_commit_before_the_staging_record_is_durable_spends_what_never_comes() {
    let story = [
        "coordinator takes the transfer",
        "participant gets the payee's prepare of attempt 1",
        "participant commits an entry",
        "coordinator hears the payee prepared at 1",
        "participant lets the payee spend what attempt 1 credits at 1",
        "participant commits an entry",
        "coordinator is replaced",
    ];
    let sound = Commit { scarce: true, ..OVERLAP };
    needs_rule(sound, commit::Flaw::AnnouncesEarly, commit::CERTAIN, &story);
}

#[test]
fn a_payee_that_revokes_its_votes_keeps_every_promise() {
    Commit { revokes: true, attempts: 1, failures: 2, ..COMMIT }.holds();
    Commit { revokes: true, splits: 0, ..COMMIT }.holds();
    Commit { revokes: true, failures: 2, reads: true, ..OVERLAP }.holds();
    Commit { revokes: true, splits: 1, scarce: true, ..OVERLAP }.holds();
}

#[test]
fn each_rule_about_revocable_votes_is_needed() {
    use commit::Flaw::*;
    let flaws = [
        SkipsConfirmation,
        ConfirmsEarly,
        ConfirmationTimesOut,
        RevokesInherited,
        RevokesQueried,
        RevocationDoesNotBar,
    ];
    for flaw in flaws {
        Commit { revokes: true, reads: true, flaw: Some(flaw), ..OVERLAP }
            .breaks(commit::ACKNOWLEDGED);
    }
}

#[test]
fn a_credit_that_settles_before_its_record_is_paid_once() {
    let honest = Commit { settles_early: true, attempts: 1, splits: 0, reads: false, ..COMMIT };
    Commit { revokes: true, failures: 2, ..honest }.holds();
    Commit { scarce: true, failures: 2, ..honest }.holds();
    Commit { revokes: true, splits: 1, ..honest }.holds();
    Commit { revokes: true, clocks: Clocks::Any, ..honest }.holds();
    Commit { scarce: true, clocks: Clocks::Any, ..honest }.holds();
}

#[test]
fn each_rule_about_settling_early_is_needed() {
    use commit::Flaw::*;
    let flaws = [
        (SettledIntentGoes, commit::ACKNOWLEDGED),
        (SettlesAgain, commit::EXACTLY_ONCE),
        (ComparesPrepareTimestamp, commit::BALANCED),
    ];
    for (flaw, property) in flaws {
        Commit { settles_early: true, revokes: true, flaw: Some(flaw), ..OVERLAP }.breaks(property);
    }
}

#[test]
fn a_forgotten_floor_lets_a_commit_slip_under_a_read() {
    Commit { flaw: Some(commit::Flaw::ForgetsFloor), ..COMMIT }.breaks(commit::READS_HOLD);
}

#[test]
fn the_lease_alone_is_a_fence_while_clocks_are_honest() {
    Commit { attempts: 1, failures: 2, flaw: Some(commit::Flaw::LeaseOnly), ..COMMIT }.holds();
}

/// A recovery aborts, the prepare lands, and the old coordinator tells the client "committed".
#[test]
fn with_the_lease_as_the_only_fence_an_acknowledged_commit_is_lost() {
    let story = [
        "coordinator takes the transfer",
        "coordinator commits an entry",
        "coordinator is replaced",
        "participant gets the payee's intent query of attempt 1",
        "coordinator hears the payee is unprepared",
        "coordinator commits an entry",
        "participant gets the payee's prepare of attempt 1",
        "participant commits an entry",
        "deposed coordinator hears the payee prepared at 1",
    ];
    needs_rule(OVERLAP, commit::Flaw::LeaseOnly, commit::ACKNOWLEDGED, &story);
}

/// The payer pays, and the payee drops its intent on the word of a coordinator that never saw it.
#[test]
fn an_abort_that_needs_no_entry_unbalances_the_books() {
    let story = [
        "coordinator is replaced",
        "coordinator takes the transfer",
        "coordinator commits an entry",
        "participant gets the payee's prepare of attempt 1",
        "participant commits an entry",
        "coordinator hears the payee prepared at 1",
        "coordinator commits an entry",
        "deposed coordinator is asked about attempt 1",
        "participant aborts attempt 1 on the payee",
        "participant commits an entry",
    ];
    for flaw in [commit::Flaw::AbortNeedsNoEntry, commit::Flaw::LeaseOnly] {
        needs_rule(OVERLAP, flaw, commit::BALANCED, &story);
    }
}

#[test]
fn an_intent_query_that_bars_nothing_loses_an_acknowledged_commit() {
    let story = [
        "coordinator takes the transfer",
        "coordinator commits an entry",
        "coordinator is replaced",
        "participant gets the payee's intent query of attempt 1",
        "participant commits an entry",
        "coordinator hears the payee is unprepared",
        "coordinator commits an entry",
        "participant gets the payee's prepare of attempt 1",
        "participant commits an entry",
        "deposed coordinator hears the payee prepared at 1",
    ];
    needs_rule(OVERLAP, commit::Flaw::IntentQueryDoesNotBar, commit::ACKNOWLEDGED, &story);
}

/// The recovery commits at 1. The old coordinator counts a late copy's vote, and acknowledges at 2.
#[test]
fn an_intent_query_that_bars_only_what_it_does_not_find_lets_the_timestamp_change() {
    let story = [
        "coordinator takes the transfer",
        "coordinator commits an entry",
        "participant gets the payee's prepare of attempt 1",
        "participant commits an entry",
        "coordinator is replaced",
        "coordinator gets the payer's intent query of attempt 1",
        "coordinator commits an entry",
        "participant gets the payee's intent query of attempt 1",
        "participant commits an entry",
        "coordinator hears the payer prepared at 1",
        "coordinator hears the payee prepared at 1",
        "coordinator commits an entry",
        "participant commits attempt 1 on the payee at 1",
        "participant gets the payee's prepare of attempt 1",
        "participant commits an entry",
        "participant commits an entry",
        "deposed coordinator hears the payee prepared at 2",
    ];
    needs_rule(OVERLAP, commit::Flaw::BarsOnlyIfAbsent, commit::ACKNOWLEDGED, &story);
}

#[test]
fn a_bar_that_ends_with_its_tenure_loses_an_acknowledged_commit() {
    let story = |last_step| {
        [
            "coordinator takes the transfer",
            "coordinator commits an entry",
            "coordinator is replaced",
            "participant gets the payee's intent query of attempt 1",
            "participant commits an entry",
            "coordinator hears the payee is unprepared",
            "coordinator commits an entry",
            "participant is replaced",
            "participant gets the payee's prepare of attempt 1",
            "participant commits an entry",
            last_step,
        ]
    };
    let model = Commit { failures: 2, ..OVERLAP };
    let unlogged = story("deposed coordinator hears the payee prepared at 1");
    needs_rule(model, commit::Flaw::BarIsNotLogged, commit::ACKNOWLEDGED, &unlogged);
    let forgotten = story("deposed coordinator hears the payee prepared at 2");
    needs_rule(model, commit::Flaw::SuccessorForgetsBar, commit::ACKNOWLEDGED, &forgotten);
}

/// The payee's deposed tenure says "unprepared" of an intent that its successor holds.
#[test]
fn an_intent_query_that_needs_no_entry_loses_an_acknowledged_commit() {
    let story = [
        "participant is replaced",
        "coordinator takes the transfer",
        "coordinator commits an entry",
        "participant gets the payee's prepare of attempt 1",
        "participant commits an entry",
        "coordinator hears the payee prepared at 1",
        "coordinator is replaced",
        "deposed participant gets the payee's intent query of attempt 1",
        "coordinator hears the payee is unprepared",
        "coordinator commits an entry",
    ];
    let model = Commit { failures: 2, ..OVERLAP };
    needs_rule(model, commit::Flaw::IntentQueryNeedsNoEntry, commit::ACKNOWLEDGED, &story);
}

/// An attempt aborts with nothing logged. The decision then hits an attempt with the same name,
/// from after a restart.
#[test]
fn attempts_that_share_a_name_unbalance_the_books() {
    let story = [
        "coordinator asks the payee first",
        "coordinator gives up",
        "coordinator is replaced",
        "coordinator asks the payee first",
        "participant gets the payee's prepare of attempt 1",
        "participant commits an entry",
        "coordinator hears the payee prepared at 1",
        "coordinator commits an entry",
        "participant aborts attempt 1 on the payee",
        "participant commits an entry",
    ];
    let model = Commit { attempts: 2, ..OVERLAP };
    needs_rule(model, commit::Flaw::NoIncarnation, commit::BALANCED, &story);
}

#[test]
fn a_withdrawal_that_ignores_intents_overdraws_the_payer() {
    let story = [
        "coordinator takes the transfer",
        "coordinator lets the rival withdraw",
        "coordinator commits an entry",
        "coordinator commits an entry",
        "participant gets the payee's prepare of attempt 1",
        "participant commits an entry",
        "coordinator hears the payee prepared at 1",
        "coordinator commits an entry",
    ];
    let model = Commit { scarce: true, ..OVERLAP };
    needs_rule(model, commit::Flaw::IgnoresIntents, commit::COVERED, &story);
}

#[test]
fn any_reboots_and_one_forgetful_disk_of_three_lose_no_commit() {
    THREE_DISKS.holds();
    Disks { terms: 2, writes: 1, losses: 2, ..THREE_DISKS }.holds();
}

#[test]
fn two_forgetful_disks_of_five_lose_no_commit() {
    Disks { reboots: false, ..FIVE_DISKS }.holds();
}

#[test]
fn any_number_of_losses_that_show_lose_no_commit() {
    Disks { losses: 2, at_once: 3, losses_show: true, reboots: false, ..THREE_DISKS }.holds();
}

#[test]
fn replaced_machines_that_come_back_with_their_tokens_lose_no_commit() {
    Disks { replacements: 1, ..REPLACED }.holds();
    REPLACED_AND_LOST.holds();
}

// `--ignored` gains models of millions of states, with reboots and two replacements among five voters. Off because that
// takes minutes. Run it after a change to the quorum rule. See journal/boot-tokens.md.
#[test]
#[ignore = "takes minutes without --release"]
fn the_largest_models_of_disks_hold() {
    FIVE_DISKS.holds();
    Disks { writes: 1, losses: 2, ..THREE_DISKS }.holds();
    REPLACED.holds();
    Disks { reboots: true, ..REPLACED_AND_LOST }.holds();
}

fn with(flaw: disks::Flaw, sound: Disks) -> Disks {
    Disks { flaw: Some(flaw), ..sound }
}

#[test]
fn a_majority_that_forgets_unnoticed_can_lose_a_commit() {
    Disks { losses: 2, at_once: 2, ..THREE_DISKS }.breaks(disks::DURABLE);
}

#[test]
fn one_extra_voter_does_not_cover_two_forgetful_disks() {
    with(disks::Flaw::OneExtraVoter, Disks { reboots: false, ..FIVE_DISKS }).breaks(disks::DURABLE);
}

#[test]
fn an_image_that_its_token_proves_loses_a_commit_or_votes_twice() {
    for property in [disks::DURABLE, disks::ONE_LEADER] {
        with(disks::Flaw::TokenProvesAnImage, THREE_DISKS).breaks(property);
    }
}

#[test]
fn a_store_that_counts_before_its_admission_loses_a_commit() {
    with(disks::Flaw::TokenBeforeAdmission, THREE_DISKS).breaks(disks::DURABLE);
    with(disks::Flaw::VouchingAdmits, THREE_DISKS).breaks(disks::DURABLE);
}

#[test]
fn a_doubted_replica_that_takes_entries_helps_a_deposed_leader_commit() {
    with(disks::Flaw::NoVouching, THREE_DISKS).breaks(disks::DURABLE);
}

#[test]
fn blank_stores_lose_a_commit_if_they_make_a_majority_even_alone() {
    let known = Disks { losses: 2, at_once: 3, losses_show: true, ..THREE_DISKS };
    with(disks::Flaw::BlankMajority, known).breaks(disks::DURABLE);
    with(disks::Flaw::BlankMajority, Disks { voters: 1, ..known }).breaks(disks::DURABLE);
}

#[test]
fn a_replaced_process_that_is_taken_at_its_word_loses_a_commit() {
    with(disks::Flaw::NoSuccessors, REPLACED).breaks(disks::DURABLE);
}

#[test]
fn two_replaced_processes_elect_a_node_that_lags_unless_they_tell_it_of_each_other() {
    with(disks::Flaw::VotersKeepQuiet, REPLACED).breaks(disks::DURABLE);
}

#[test]
fn a_new_store_that_is_not_told_of_a_replacement_votes_with_the_replaced_process() {
    with(disks::Flaw::NewStoresHearNothing, REPLACED_AND_LOST).breaks(disks::DURABLE);
}

#[test]
fn lanes_keep_timestamps_unique_whether_or_not_one_is_spare() {
    LANES.holds();
    Lanes { lanes: 3, reboots: 1, ..LANES }.holds();
}

#[test]
fn each_rule_for_lanes_is_needed() {
    use lanes::Flaw::*;
    for flaw in [KeepsLane, BoundBeforeAdmission, NoRollCall, FreesLaterStores] {
        Lanes { flaw: Some(flaw), ..LANES }.breaks(lanes::UNIQUE);
    }
    Lanes { flaw: Some(BoundBeforeAdmission), ..LANES }.breaks(lanes::ONE_HOLDER);
}

#[test]
fn a_range_that_has_served_never_begins_again_and_no_blackout_stops_a_founding() {
    [3, 5].into_iter().for_each(|voters| Licence { voters, flaw: None }.holds());
}

#[test]
fn each_rule_of_the_licence_is_needed() {
    use licence::{Flaw::*, NEVER_STUCK, ONE_HISTORY};
    for (flaw, property) in
        [(ServesAtOnce, ONE_HISTORY), (AdoptsAtOnce, NEVER_STUCK), (SomeVoters, ONE_HISTORY)]
    {
        Licence { voters: 3, flaw: Some(flaw) }.breaks(property);
    }
}

#[test]
fn one_leader_check_for_all_ranges_confirms_no_deposed_leader() {
    LeaderChecks { flaw: None }.holds();
}

#[test]
fn each_rule_of_the_leader_check_is_needed() {
    use leader_checks::{Flaw::*, NO_STALE_READ};
    for flaw in [EarlierRound, UncountedVote, UncountedClose, KeepsPromise] {
        LeaderChecks { flaw: Some(flaw) }.breaks(NO_STALE_READ);
    }
}
