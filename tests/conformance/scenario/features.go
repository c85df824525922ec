package scenario

import (
	"fmt"
	"path/filepath"
	"sort"
	"strings"
	"syscall"
	"time"

	"tallydb/conformance/check"
	"tallydb/conformance/history"
	"tallydb/conformance/keys"
	"tallydb/conformance/lab"
	"tallydb/conformance/load"
	"tallydb/conformance/tokens"
	"tallydb/conformance/wallet"
)

// A Featured scenario has holds, changes to accounts, SQL and general transactions beside the load.
type Featured struct {
	Scenario
	options
}

type options struct {
	memoryMiB int
	retention time.Duration
	secure    bool
	bench     bool
}

const (
	grace  = 5 * time.Second
	brief  = 8 * time.Second // a retention that a scenario outlasts
	remote = 1 << 40         // beyond the accounts of `tallydb bench`
)

var WithFeatures = []Featured{
	{Scenario{"features-crash", 5, []fault{killLeader, killKeeper, killMajority, killAll, pauseLeader, pauseKeeper, pauseSlowLeader,
		isolateLeader, shatter}}, options{1024, brief, false, false}},
	{Scenario{"features-disk", 5, []fault{oldDisk(frozenCopy), oldDisk(liveCopy), allRestartOneOld, wipeInTurn,
		loneWitness(frozenCopy, false), inPlace(turncoat)}}, options{1024, brief, false, false}},
	{Scenario{"features-reshape", 7, []fault{heatKeys, skewed(split), skewed(handOver), skewed(move), moveKeys, skewed(pauseKeeper),
		skew(250 * time.Millisecond), reshapeWhileKilling, outdated}}, options{1024, brief, false, false}},
	{Scenario{"features-storm", 5, []fault{storm, skewed(storm)}}, options{1024, brief, false, false}},
	{Scenario{"features-clock-step", 5, stepping(false, stepAlone)}, options{1024, brief, false, false}},
	{Scenario{"secure", 5, []fault{outlastGrace(cutOne), outlastGrace(freezeOne), killAll, killMajority, oldDisk(frozenCopy),
		oldDisk(noCopy), split, handOver}}, options{1024, brief, true, false}},
	{Scenario{"thirty-nodes", 30, []fault{killLeader, pauseLeader, isolateLeader, pauseRelays, killZone, oldDisk(frozenCopy),
		oldDisk(noCopy), split, move}}, options{256, brief, false, false}},
	{Scenario{"beside-bench", 7, []fault{killLeader, killMinority, pauseLeader, isolateLeader, oldDisk(frozenCopy), oldDisk(noCopy),
		split, move}}, options{1024, brief, false, true}},
	{Scenario{"backup", 5, []fault{backUpDuring(killLeader), backUpDuring(pauseLeader), backUpDuring(isolateLeader),
		backUpDuring(oldDisk(frozenCopy)), backUpDuring(split)}}, options{1024, time.Hour, false, false}},
	{Scenario{"busy-freeze", 5, []fault{busyShop.alone, busyShop.during(killLeader), busyShop.during(skewed(pauseLeader)),
		busyShop.during(handOver)}}, options{1024, brief, false, false}},
	{Scenario{"many-holds", 7, []fault{programme.during(upsetPool)}}, options{1024, time.Hour, false, false}},
	{Scenario{"secure-directory", 10, []fault{watched(strandHolders(severed, noCopy))}}, options{512, brief, true, false}},
	{Scenario{"split-keys", 7, []fault{watched(splitKeys), amongKeys(killOne), amongKeys(pauseOne), amongKeys(emptyOne)}}, options{1024, brief, false, false}},
}

type features struct {
	options
	wallets    *wallet.Wallets
	keys       *keys.Keys
	tokens     *tokens.Tokens // idle unless it is secure
	firstFault time.Duration
	complaints history.Log[string] // of bench
	composed   *composed           // nil unless the scenario is Composed
}

func (s Featured) Run(cluster *lab.Lab, seed int64, duration time.Duration) check.Violations {
	return s.playWith(s.prepare(cluster, seed), duration)
}

func (s Featured) prepare(cluster *lab.Lab, seed int64) *run {
	r := newRun(cluster, seed, load.New(cluster, seed, remote))
	f := &features{options: s.options, wallets: wallet.New(cluster, r.load)}
	f.keys, f.tokens, r.features = keys.New(cluster, r.load, f.wallets), tokens.New(cluster, r.load, f.wallets), f
	r.others = f
	return r
}

func (s Featured) playWith(r *run, duration time.Duration, flags ...any) check.Violations {
	f := r.features
	return s.play(r, duration, func() {
		flags = append(flags, "--nodes", s.nodes, "--memory-mib", s.memoryMiB, "--retention", s.retention)
		if s.secure {
			flags = append(flags, "--secure", "--", "--token-grace", grace)
		}
		r.lab.Run("up", flags...)
		r.spreadRanges()
		if s.bench {
			r.startBench()
		}
		r.load.Start()
		f.wallets.Start()
		f.keys.Start()
		if f.composed != nil {
			f.composed.start()
		}
		if s.secure {
			f.tokens.Start()
			time.Sleep(3 * tokens.Soon) // to time revocations in a cluster that is well
		}
		f.firstFault = r.load.History.Now()
	})
}

func (f *features) burst(node int) {
	f.wallets.Burst(node)
	f.keys.Burst(node)
	if f.composed != nil {
		f.composed.burst(node)
	}
	if f.secure {
		f.tokens.Burst(node)
	}
}

func (f *features) finish(r *run) {
	f.keys.Finish(f.retention)
	f.wallets.Finish()
	if f.composed != nil {
		f.composed.finish(r)
	} else {
		r.restoreBackups()
	}
}

func (f *features) readRestored(cluster *lab.Lab, at int64) {
	f.wallets.ReadRestored(cluster, at)
	f.keys.ReadRestored(cluster, at)
	if f.composed != nil {
		f.composed.readRestored(cluster, at)
	}
}

func (f *features) judge(r *run, ops []history.Op) {
	inWallets, moments := wallet.Check(f.wallets.Accounts(), f.wallets.Log.Ops())
	inKeys, more := keys.Check(f.keys.Log.Ops(), f.retention)
	inTokens, longest := tokens.Check(f.tokens.Log.Ops(), grace, f.firstFault)
	if f.composed != nil {
		moments = append(moments, f.composed.judge(r, ops)...)
	}
	moments = append(moments, r.backupMoments()...)
	for _, found := range []check.Violations{inWallets, inKeys, inTokens, check.Order(append(moments, more...), ops)} {
		r.found = append(r.found, found...)
	}
	for _, complaint := range f.complaints.Ops() {
		r.found.Add(check.Bench, "%s", complaint)
	}
	counts := tally{}
	total := count(counts, f.wallets.Log.Ops()) + count(counts, f.keys.Log.Ops()) + count(counts, f.tokens.Log.Ops())
	fmt.Printf("  %d operations on the features\n%v", total, counts)
	wanted := [][2]string{{"capture", "captured"}, {"capture", "hold_expired"}, {"void", "voided"}, {"pay", "account_frozen"},
		{"read period", "answered"}, {"read block", "answered"}, {"paying commit", "committed"}, {"commit", "aborted"}}
	if f.secure {
		fmt.Printf("  a revoked token was let in for %v at most\n", longest)
		wanted = append(wanted, [2]string{"token: read by HTTP", "answered"}, [2]string{"token: read by HTTP", "denied"})
	}
	r.want(counts, wanted)
}

// want names each kind of operation that never had a certain outcome.
func (r *run) want(counts tally, wanted [][2]string) {
	for _, w := range wanted {
		if counts[w[0]][w[1]] == 0 {
			r.found.Add(check.Exercised, "no %s ended as %s", w[0], w[1])
		}
	}
}

func (f *features) save(dir string) error {
	err := history.Save(filepath.Join(dir, "wallets.jsonl"), f.wallets.Log.Ops())
	if err == nil {
		err = history.Save(filepath.Join(dir, "keys.jsonl"), f.keys.Log.Ops())
	}
	if err == nil {
		err = history.Save(filepath.Join(dir, "tokens.jsonl"), f.tokens.Log.Ops())
	}
	if err == nil && f.composed != nil {
		err = f.composed.save(dir)
	}
	return err
}

// A tally counts operations by kind and outcome.
type tally map[string]map[string]int

func count[T interface{ Kind() (string, string) }](counts tally, ops []T) int {
	for _, op := range ops {
		kind, outcome := op.Kind()
		if counts[kind] == nil {
			counts[kind] = map[string]int{}
		}
		counts[kind][outcome]++
	}
	return len(ops)
}

func (t tally) String() string {
	var lines []string
	for kind, outcomes := range t {
		lines = append(lines, fmt.Sprintf("    %-26s%s\n", kind, strings.Trim(fmt.Sprint(outcomes)[len("map"):], "[]")))
	}
	sort.Strings(lines)
	return strings.Join(lines, "")
}

// outlastGrace keeps a node from hearing of revocations for longer than it may trust its list.
func outlastGrace(hide func(r *run, node int) (undo func())) fault {
	return func(r *run) {
		node := r.anyNode()
		undo := hide(r, node)
		time.Sleep(grace + 3*time.Second)
		r.burst(node)
		r.sleep(100, 100)
		undo()
	}
}

func cutOne(r *run, node int) func() {
	r.command("partition", node)
	return func() { r.command("heal") }
}

func freezeOne(r *run, node int) func() {
	r.signal(syscall.SIGSTOP, node)
	return func() { r.signal(syscall.SIGCONT, node) }
}

// pauseRelays freezes two followers of a range until the calls that they were to pass on are overdue.
func pauseRelays(r *run) {
	held := r.rangeOf(r.anyAccount())
	var relays []int
	for _, i := range r.Perm(len(held.Replicas)) {
		if held.Replicas[i] != held.Leader && len(relays) < 2 {
			relays = append(relays, held.Replicas[i])
		}
	}
	r.signal(syscall.SIGSTOP, relays...)
	r.sleep(6000, 7000)
	r.signal(syscall.SIGCONT, relays...)
}

func killZone(r *run) {
	dead, living := r.zoneOf(r.shuffled()[0])
	r.kill(dead...)
	r.load.AwaitProgress(living[r.Intn(len(living))])
	r.sleep(1000, 2000)
	r.start(dead...)
}
