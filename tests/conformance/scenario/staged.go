package scenario

import (
	"errors"
	"fmt"
	"time"

	"tallydb/conformance/api"
	"tallydb/conformance/check"
	"tallydb/conformance/history"
	"tallydb/conformance/lab"
	"tallydb/conformance/load"
)

// A Staged scenario founds a cluster in its own way, and makes one fault under load, once.
type Staged struct {
	Name  string
	found func(*run)
	fault fault
}

var WithStage = []Staged{
	{"lone-founder", growFromOne, founderForgets},
	{"replaced-process", plain(5), replacedProcessWakes},
	{"two-moved-back", plain(5), forget(movedBack, movedBack)},
	{"two-lost-logs", plain(5), forget(lostPart("store/log"), lostPart("store/log"))},
	{"lost-log-and-engine", plain(5), forget(lostPart("store/log"), lostPart("store/engine"))},
	{"two-rolled-back", plain(5), forget(rolledBack, rolledBack)},
	{"rolled-back-and-empty", plain(5), forget(rolledBack, emptied)},
	{"unnoticed-rollbacks", plain(5), unnoticed(rebooted(rolledBack))},
	{"rollbacks-without-reboot", plain(5), unnoticed(withFailedStart(rolledBack))},
	{"rollbacks-in-blackout", plain(5), unnoticedInBlackout},
	{"blackout-of-two-cells", twoCells, blackoutOfTwoCells},
	{"stamps-after-reboot", plain(5), stampTwice(remembered)},
	{"stamps-after-rollback", plain(5), stampTwice(rolledBack)},
	{"stamps-after-unseen-rollback", twoCells, stampTwiceUnseen},
	{"three-old-disks", plain(5), forget(copiedBack, copiedBack, copiedBack)},
	{"two-empty-one-old", plain(5), forget(emptied, emptied, copiedBack)},
	{"init-again", plain(5), forget(initialised, initialised)},
	{"init-everywhere", plain(5), initEverywhere},
	{"name-used-twice", foundTwice, oldNodeReturns},
	{"scattered-damage", withMarkedHistory, damageEachElsewhere},
	{"archive-rot", plain(5, "--archive-after", quickAge), rotBeforeEviction},
	{"archive-unmounted", withOneUnmounted, mergeThenLoseUnmounted},
	{"pruned-backups", plain(5), pruneAfterOverlap},
	{"self-contained", plain(5, "--archive-after", quickAge), selfContainedLayer},
	{"second-process", plain(5), secondProcess},
	{"crowded-zone", plain(5), crowdOneZone},
	{"retired-zone", plain(12, "--zones", 6), retireZone},
	{"directory-off-seeds", plain(5), restartWithDirectoryElsewhere},
	{"slow-clocks", plain(5), statementOnSlowClocks},
	{"declined-batches", withPaupers, declinedBatches},
	{"revoked-token", withSale, refundAfterRevocation},
	{"unread-answers", withSale, unreadAnswers},
	{"slow-session", withSale, slowSession},
	{"failed-read", plain(5), failedReadAtStart},
	{"failed-sync", plain(5), failedSync},
	{"second-copies", plain(5), repairFromSecondCopies},
	{"resumed-restore", plain(5), resumeAfterPruning},
	{"survivors", plain(5), survivorsInStep},
	{"survivors-missed-split", twoCells, survivorsMissSplit(false)},
	{"survivors-missed-move", twoCells, survivorsMissSplit(true)},
	{"survivors-directory", twoCells, directoryGoesBack},
	{"survivors-sound-cell", twoCells, soundCellGoesOn},
	{"survivors-archive", withArchive, aged(unmoved(survivorsInStep))},
	{"torn-recovery", twoCells, tornRecovery},
	{"lost-disks-return", plain(5), lostDisksReturn},
	{"rehearsal", plain(5), rehearsalReturns},
	{"all-on-copies", plain(5), allOnCopies},
	{"gap-of-recovery", plain(5), readGapOfRecovery},
	{"gap-of-restore", plain(5), readGapOfRestore},
	{"blackout-on-fast-clocks", plain(5), blackoutOnFastClocks},
	{"suspended-leader", plain(5), suspendedLeader(1500, 1500)},
	{"deposed-leader", plain(5), suspendedLeader(0, 60)},
	{"stranded-credits", twoCells, strandCredits},
	{"failover", plain(5), timeFailovers},
	{"wide-clocks", plain(5), steadyThroughWideClocks},
	{"silent-node", plain(10), repairSilentNode},
	{"hopeless-merge", twoCells, mergeIntoDeadNeighbour},
	{"reused-ids", withSale, reuseIDs},
	{"shared-ids", withPools, chargeThroughFaults},
	{"declined-readers", withPools, declineThroughFaults},
	{"trespass", withSale, trespass},
	{"other-formats", plain(5), otherFormats},
	{"currencies", withCurrencies, exchangeThroughFaults},
	{"spoiled-backups", plain(5), restoreSpoiled},
	{"listed-as-gone", plain(7), watchDecommission},
	{"quiet-feed", plain(7), followQuietRange},
	{"zone-away", withManyRanges, zoneAway},
	{"tenants", withTenants, trespassAmongTenants},
}

func (s Staged) Run(cluster *lab.Lab, seed int64) check.Violations {
	r := newRun(cluster, seed, load.New(cluster, seed, 0))
	return Scenario{Name: s.Name, faults: []fault{s.fault}}.play(r, 0, func() {
		s.found(r)
		r.load.Start()
		time.Sleep(5 * time.Second)
		r.awaitExercised()
	})
}

// awaitExercised waits for every kind of answer to occur, however slow the machine is.
func (r *run) awaitExercised() {
	lab.Await("every kind of answer", func() error {
		if lacking := check.Unexercised(r.load.History.Ops(), false); len(lacking) > 0 {
			return errors.New(lacking[0].Detail)
		}
		return nil
	})
}

func plain(nodes int, flags ...any) func(*run) {
	return func(r *run) {
		r.lab.Run("up", append([]any{"--nodes", nodes, "--memory-mib", 512}, flags...)...)
		r.spreadRanges()
	}
}

// post repeats a write that is no part of the load until it takes effect.
func (r *run) post(path string, fields body) {
	lab.Await(path, func() error { return r.anyAddress().Post(path, fields).Into(new(any)) })
}

// openStrangers opens accounts that the load leaves alone.
func (r *run) openStrangers(allowNegative bool, ids ...uint64) {
	var accounts []api.Account
	for _, id := range ids {
		accounts = append(accounts, api.Account{ID: id, AllowNegative: allowNegative})
	}
	load.Each(r.lab, accounts, func(node int, account api.Account) history.Attempt {
		return r.load.History.Try(node, new(any), func() api.Reply { return r.lab.Node(node).HTTP.Post("/v1/accounts", account) })
	})
}

func payment(id string, from, to uint64, amount int64, metadata string) body {
	return body{"id": id, "legs": []api.Leg{{Account: from, Amount: -amount}, {Account: to, Amount: amount}}, "metadata": metadata}
}

// lease has a node lead an account's range.
func (r *run) lease(account uint64, node int) {
	r.admin("lease", func() body { return body{"range": r.rangeOf(account).ID, "to": node} })
}

// question asks some nodes for a commit, and for fresh reads and writes, for a while. They may refuse.
func (r *run) question(witness api.Identity, duration time.Duration, nodes ...int) {
	r.burst(nodes...)
	for end := time.Now().Add(duration); time.Now().Before(end); r.sleep(200, 200) {
		if op := r.load.Ask(nodes[r.Intn(len(nodes))], witness); op.Result == history.Missing {
			lab.Must(errLost)
		}
	}
}

// errLost ends a scenario whose history already shows a loss.
var errLost = errors.New("an acknowledged commit, or money, is gone")

// awaitVoters waits until every range's voters are as wanted.
func (r *run) awaitVoters(what string, via int, wanted func(voters []int) bool) {
	lab.Await(what, func() error {
		ranges, err := r.lab.Node(via).HTTP.Ranges("")
		for _, held := range ranges {
			if !wanted(held.Replicas) {
				return fmt.Errorf("range %d is on %v", held.ID, held.Replicas)
			}
		}
		return err
	})
}
