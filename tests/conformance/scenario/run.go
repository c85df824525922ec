// Package scenario fails a cluster under load, and has the history checked.
package scenario

import (
	"fmt"
	"math/rand"
	"os"
	"path/filepath"
	"strings"
	"time"

	"tallydb/conformance/check"
	"tallydb/conformance/history"
	"tallydb/conformance/lab"
	"tallydb/conformance/load"
)

// A fault does its damage and then undoes it.
type fault func(*run)

type Scenario struct {
	Name   string
	nodes  int
	faults []fault
}

var (
	kills      = []fault{killLeader, killMinority, killMajority, killAll, terminate, downAndUp}
	pauses     = []fault{pauseLeader, pauseMinority, pauseAll, pauseSlowLeader}
	partitions = []fault{isolateLeader, cutMinority, cutOneWay, bridge, shatter}
	disks      = []fault{oldDisk(coldCopy), oldDisk(frozenCopy), oldDisk(liveCopy), oldDisk(noCopy), allRestartOneOld,
		wipeInTurn, wipeWhileOneIsDown, hungDisk, fullDisk}
	rollbacks = []fault{loneWitness(frozenCopy, false), loneWitness(noCopy, false), loneWitness(coldCopy, true)}
	clocks    = []fault{skew(4 * time.Millisecond), skew(250 * time.Millisecond), zoneUncertain, leaderPastLimit, allPastLimit, stallAndDrift}
	reshapes  = []fault{split, handOver, move, reshapeWhileKilling, outdated}
)

// labFlags are what some scenarios need of `lab up`.
var labFlags = map[string][]any{"regions": {"--region", side(regions[0]...), "--region", side(regions[1]...), "--region", side(regions[2]...)}}

var All = []Scenario{
	{"kill", 5, kills},
	{"pause", 5, pauses},
	{"partition", 5, partitions},
	{"disk", 5, disks},
	{"rollback", 5, append(rollbacks, turncoat)},
	{"rewind", 5, []fault{inPlace(oldDisk(liveCopy)), inPlace(allRestartOneOld), inPlace(loneWitness(frozenCopy, false)),
		inPlace(loneWitness(coldCopy, true)), inPlace(turncoat)}},
	{"two-empty-disks", 5, []fault{twoForget(noCopy, noCopy)}},
	{"old-and-empty-disk", 5, []fault{twoForget(frozenCopy, noCopy)}},
	{"two-old-disks", 5, []fault{twoForget(frozenCopy, frozenCopy)}},
	{"two-rewound-disks", 5, []fault{inPlace(twoForget(frozenCopy, frozenCopy))}},
	{"three-nodes", 3, append([]fault{killLeader, killAll, pauseLeader, isolateLeader}, rollbacks...)},
	{"clock", 5, clocks},
	{"clock-step", 5, stepping(false, stepAlone)},
	{"clock-step-zone", 7, stepping(true, stepAlone)},
	{"clock-step-pause", 5, stepping(false, stepWhilePaused)},
	{"clock-step-kill", 5, stepping(false, stepThenRestart)},
	{"clock-step-partition", 7, stepping(true, stepWhileCutOff)},
	{"clock-step-all", 5, []fault{stepTogether(300 * time.Millisecond), stepTogether(3 * time.Second), stepTogether(8 * time.Second)}},
	{"reshape", 7, reshapes},
	{"hot", 7, []fault{hotMerchant}},
	{"flood", 5, []fault{flood}},
	{"storm", 5, []fault{storm, skewed(storm)}},
	{"mixed", 7, []fault{skewed(killLeader), skewed(pauseLeader), skewed(isolateLeader), skewed(handOver),
		skewed(move), skewed(split), skewed(killAll), skewed(oldDisk(frozenCopy)), skewed(reshapeWhileKilling)}},
	{"crowd", 5, []fault{crowd(40).alone, crowd(400).alone, crowd(100).during(killLeader), crowd(100).during(skewed(pauseLeader)),
		crowd(100).during(isolateLeader), crowd(100).during(handOver), crowd(100).during(killAll)}},
	{"hot-payer", 5, []fault{payouts.during(atLeaderOf(load.Mint, killOne)), payouts.during(skewed(pauseLeader)), payouts.during(mergeBack),
		payouts.during(atLeaderOf(load.Mint, emptyOne)), payouts.during(blackout)}},
	{"short-deadlines", 5, []fault{haste.during(atLeaderOf(load.Mint, killOne)), haste.during(atLeaderOf(load.Mint, pauseOne)), haste.during(storm)}},
	{"unfit", 5, []fault{stutter(1), skewed(stutter(2)), flap(frozen), skewed(flap(severed)), flap(killed), slowLink}},
	{"regions", 5, []fault{loseRegion(killed), skewed(loseRegion(severed)), loseRegion(frozen), acrossRegions(oldDisk(noCopy)),
		acrossRegions(storm), acrossRegions(blackout)}},
	{"merge", 5, []fault{mergeBack, skewed(mergeBack), mergeWithout(killed), mergeWithout(frozen), mergeWithout(severed),
		mergeBehind, mergeThenOldDisk, mergeWhileKilling}},
	{"join", 5, []fault{join}},
	{"decommission", 7, []fault{decommission}},
	{"moved-back", 5, []fault{oldDisk(setAside), loneWitness(setAside, false), loneWitness(setAside, true)}},
	{"rebooted", 5, []fault{rebooting(twoForget(setAside, setAside)), rebooting(twoForget(setAside, noCopy)), blackout}},
	{"recover", 7, []fault{churning(repeated(2, relabel(0))), churning(repeated(2, relabel(2)))}},
	{"restart", 5, restarts},
	{"reboot", 5, reboots},
	{"blackout", 5, []fault{blackoutWithStandIns(1), blackoutWithStandIns(2)}},
	{"forgetful-storm", 5, []fault{forgetfulStorm, skewed(forgetfulStorm)}},
	{"forgetful-churn", 7, []fault{watched(churning(forgetfulStorm))}},
	{"churn-and-blackouts", 7, []fault{watched(churning(repeated(4, blackout))), watched(churning(repeated(4, skewed(blackout))))}},
	{"damage", 5, []fault{damageDead(flip, tables), damageDead(cutShort, tables), damageDead(flip, logs), damageDead(cutShort, logs),
		damageDead(flip, manifest), damageDead(cutShort, manifest), damageDead(behead, manifest), damageDead(flip, bookkeeping), damageLiving}},
	{"two-damaged-disks", 5, []fault{twoDamaged(flip, logs, logs), twoDamaged(cutShort, logs, logs), twoDamaged(flip, tables, logs),
		twoDamaged(cutShort, manifest, logs)}},
	{"directory", 5, []fault{watched(strandHolders(killed, noCopy)), watched(strandHolders(killed, frozenCopy))}},
	{"directory-moved-back", 5, []fault{watched(strandHolders(killed, setAside))}},
	{"churn", 7, []fault{watched(churning(replaceInTurn(noCopy))), watched(churning(replaceInTurn(frozenCopy)))}},
	{"rolling-restart", 5, []fault{watched(rollingRestart)}},
}

// LyingClock is a control whose verdict is exact: it passes only if the right checks fail, and no others.
func LyingClock(cluster *lab.Lab, seed int64, duration time.Duration) check.Violations {
	return onlyOrderBroken(Scenario{"lying-clock", 5, []fault{lyingClocks}}.Run(cluster, seed, duration))
}

type run struct {
	*rand.Rand
	lab      *lab.Lab
	load     *load.Load
	found    check.Violations
	journal  *history.Log[string]
	splits   *history.Log[uint64] // that were acknowledged, and have to last
	spoiled  []int                // the nodes whose disks were replaced or damaged
	watching bool                 // whether the lists of ranges are being recorded
	inPlace  bool                 // how old disks are brought back
	reboots  bool                 // whether every kill is a loss of power
	swamped  bool                 // whether some transfers should have been refused as overloaded
	kept     string               // a disk from before the load
	oldName  string               // of the cluster that had it
	evicted  bool                 // whether all replicas have had time to drop some history
	lied     bool                 // whether every clock told one lie, which may cost real-time order
	pairs    int                  // how many openPair has opened
	taken    []backup             // the backups that were finished, oldest first
	tenants  []tenant
	others   workloads // nil if there is only the load
	features *features // the same, in a Featured scenario
}

// The workloads are the clients that run beside the load, and their checks.
type workloads interface {
	burst(node int)
	finish(*run)
	readRestored(cluster *lab.Lab, at int64)
	judge(r *run, ops []history.Op)
	save(dir string) error
}

func newRun(cluster *lab.Lab, seed int64, l *load.Load) *run {
	return &run{Rand: rand.New(rand.NewSource(seed)), lab: cluster, load: l, journal: new(history.Log[string]), splits: new(history.Log[uint64])}
}

// Run goes through the scenario's faults in a random order, once and then until the time is up.
func (s Scenario) Run(cluster *lab.Lab, seed int64, duration time.Duration) check.Violations {
	r := newRun(cluster, seed, load.New(cluster, seed, 0))
	return s.play(r, duration, func() {
		cluster.Up(s.nodes, labFlags[s.Name]...)
		r.spreadRanges()
		r.load.Start()
	})
}

func (s Scenario) play(r *run, duration time.Duration, begin func()) check.Violations {
	faults := 0
	err := lab.Catch(func() {
		defer r.load.Stop()
		begin()
		order := r.Perm(len(s.faults))
		for end := time.Now().Add(duration); faults < len(order) || time.Now().Before(end); faults++ {
			r.sleep(500, 1500)
			s.faults[order[faults%len(order)]](r)
			r.lab.AwaitReady()
			r.load.AwaitProgress(r.anyNode())
		}
	})
	if err != nil {
		faults++
	}
	fmt.Printf("  %d faults\n", faults)
	r.judge(err)
	return r.found
}

// judge takes the error that ended the faults early, if one did.
func (r *run) judge(failure error) {
	isFinal := failure == errLost // The history cannot be finished.
	if failure != nil && !isFinal {
		r.found.Add(check.Recovers, "%v", failure)
	}
	err := lab.Catch(func() {
		if isFinal {
			lab.Must(failure)
		}
		if failure != nil { // The history is still worth finishing, if a restart allows.
			r.lab.Run("down")
			r.lab.Run("up")
		}
		r.load.Finish()
		if r.others != nil {
			r.others.finish(r)
		}
	})
	ops := r.load.History.Ops()
	printCounts(ops)
	if err == nil {
		found, count := check.Linearize(ops, r.load.Groups, lab.WaitTimeout)
		fmt.Printf("  Porcupine was given %d operations in %d groups\n", count, len(r.load.Groups))
		r.found = append(append(r.found, check.Replay(ops)...), found...)
		r.found = append(append(r.found, check.Listings(ops)...), check.Unexercised(ops, r.swamped)...)
		if r.others != nil {
			r.others.judge(r, ops)
		}
		if r.lied {
			r.found = butForOrder(r.found)
		}
		r.checkStores()
		err = lab.Catch(r.checkRanges)
	} else {
		r.found = append(r.found, check.Losses(ops)...)
	}
	if err != nil && (err != errLost || len(r.found) == 0) {
		r.found.Add(check.Recovers, "after the faults: %v", err)
	}
	if len(r.found) > 0 {
		err := os.WriteFile(filepath.Join(r.lab.Dir, "faults.txt"), []byte(strings.Join(r.journal.Ops(), "")), 0o644)
		if err == nil {
			err = history.Save(filepath.Join(r.lab.Dir, "history.jsonl"), ops)
		}
		if err == nil && r.others != nil {
			err = r.others.save(r.lab.Dir)
		}
		if err != nil {
			fmt.Println("  the evidence was not saved:", err)
		}
	}
}

func printCounts(ops []history.Op) {
	counts := map[history.Kind]map[history.Result]int{}
	for _, op := range ops {
		if counts[op.Kind] == nil {
			counts[op.Kind] = map[history.Result]int{}
		}
		if op.Kind == history.Transfer && op.Result == history.Answered {
			op.Result = history.Result(op.Receipt.Status)
		}
		if op.Detail == "overloaded" {
			op.Result = "overloaded"
		}
		counts[op.Kind][op.Result]++
	}
	fmt.Printf("  %d operations\n", len(ops))
	for _, kind := range []history.Kind{history.Transfer, history.Lookup, history.Balances, history.Statement, history.Audit, history.Open, history.Clock, history.Ranges} {
		fmt.Printf("    %-10s%s\n", kind, strings.Trim(strings.TrimPrefix(fmt.Sprint(counts[kind]), "map"), "[]"))
	}
}

// note adds to the list of faults that is saved beside a failed history.
func (r *run) note(format string, args ...any) {
	r.journal.Add(fmt.Sprintf("%.3fs %s\n", r.load.History.Now().Seconds(), fmt.Sprintf(format, args...)))
}

func (r *run) command(verb string, args ...any) {
	r.note("lab %s %v", verb, args)
	r.lab.Run(verb, args...)
}

func (r *run) sleep(leastMs, mostMs int) {
	time.Sleep(time.Duration(leastMs+r.Intn(mostMs-leastMs+1)) * time.Millisecond)
}

// outage lets a fault last, and records that no transfer may be decided meanwhile.
func (r *run) outage(why string) {
	began := r.load.History.Now()
	for _, node := range r.lab.Nodes() {
		r.burst(node.ID)
	}
	r.sleep(6000, 7000) // longer than a request may take, so that errors fall due
	r.load.History.Add(history.Op{Kind: history.Outage, Call: began, Return: r.load.History.Now(), Detail: why})
}

func (r *run) burst(nodes ...int) {
	for _, node := range nodes {
		r.load.Burst(node)
		if r.others != nil {
			r.others.burst(node)
		}
	}
}

func (r *run) anyNode() int { return 1 + r.Intn(len(r.lab.Nodes())) }

func (r *run) everyNode() (ids []int) {
	for _, node := range r.lab.Nodes() {
		ids = append(ids, node.ID)
	}
	return ids
}

// zoneOf divides the nodes into those of one node's zone, and the rest.
func (r *run) zoneOf(id int) (zone, rest []int) {
	for _, node := range r.lab.Nodes() {
		if node.Zone == r.lab.Node(id).Zone {
			zone = append(zone, node.ID)
		} else {
			rest = append(rest, node.ID)
		}
	}
	return zone, rest
}

func (r *run) anyAccount() uint64 { return r.load.Base + uint64(r.Intn(load.Bands*load.BandWidth)) }

// shuffled lists the nodes at random, except that the first holds a lease.
func (r *run) shuffled() []int {
	nodes := []int{r.rangeOf(r.anyAccount()).Leader}
	for _, i := range r.Perm(len(r.lab.Nodes())) {
		if i+1 != nodes[0] {
			nodes = append(nodes, i+1)
		}
	}
	return nodes
}
