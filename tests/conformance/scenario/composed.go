package scenario

import (
	"fmt"
	"path/filepath"
	"time"

	"tallydb/conformance/actions"
	"tallydb/conformance/check"
	"tallydb/conformance/feed"
	"tallydb/conformance/history"
	"tallydb/conformance/lab"
	"tallydb/conformance/payments"
	"tallydb/conformance/wallet"
)

// A Composed scenario is a Featured one with composed payments too, and with consumers of the feed and the action log.
type Composed struct {
	Featured
	archiveAfter time.Duration // zero for no archive
}

func composing(name string, nodes int, faults ...fault) Composed {
	return Composed{Featured: Featured{Scenario{name, nodes, faults}, options{memoryMiB: 1024, retention: brief}}}
}

func (s Composed) secured() Composed {
	s.secure = true
	return s
}

func (s Composed) retaining() Composed {
	s.retention = time.Hour
	return s
}

func (s Composed) archiving() Composed {
	s.archiveAfter = archiveAge
	return s
}

var WithComposition = []Composed{
	composing("composed-clock", 5, skew(250*time.Millisecond), skew(40*time.Millisecond), skewed(handOver)),
	composing("composed-crash", 5, killLeader, killKeeper, killMajority, killAll, pauseLeader, pauseKeeper, pauseSlowLeader, isolateLeader, shatter),
	composing("composed-disk", 5, oldDisk(frozenCopy), allRestartOneOld, wipeInTurn, loneWitness(noCopy, false), inPlace(turncoat)),
	composing("composed-reboot", 5, rebootMinority, rebootInTurn, blackout, blackoutWithStandIns(2), threeOfFiveRestart,
		unnoticed(rebooted(rolledBack))),
	composing("composed-recover", 5, relabel(0), relabel(1), relabel(2)),
	composing("composed-reshape", 7, skewed(split), skewed(handOver), skewed(move), moveKeys, mergeBack, mergeWhileKilling,
		skew(250*time.Millisecond), reshapeWhileKilling, outdated),
	composing("composed-storm", 5, storm, skewed(storm)),
	composing("composed-secure", 5, killLeader, killAll, terminate, pauseLeader, isolateLeader, oldDisk(noCopy), split, mergeBack).secured(),
	composing("restore-at", 5, backUpDuring(killLeader), backUpDuring(pauseLeader), backUpDuring(oldDisk(noCopy)), backUpDuring(split)).retaining(),
	composing("backup-follows", 5, following(killLeader), following(killAll), following(skewed(pauseLeader)), following(oldDisk(noCopy)),
		following(mergeWhileKilling), backUpInFits).retaining(),
	composing("archive-crash", 5, aged(killLeader), aged(killAll), pauseLeader, isolateLeader, aged(oldDisk(frozenCopy)), aged(wipeInTurn),
		spoiler(unreachable).during(killAll), spoiler(unreachable).during(oldDisk(noCopy))).archiving(),
	composing("archive-damage", 5, aged(bitFlipped.during(killAll)), aged(truncated.during(killLeader)),
		aged(deleted.during(oldDisk(noCopy))), aged(mixedUp.during(killAll))).archiving(),
	composing("archive-reshape", 7, aged(split), aged(move), aged(mergeBack), aged(mergeWhileKilling), reshapeWhileKilling, aged(outdated),
		spoiler(unreachable).during(mergeBack), spoiler(unreachable).during(move)).archiving(),
	composing("archive-recover", 5, aged(unmoved(relabel(0))), aged(unmoved(relabel(2))), spoiler(unreachable).during(blackout)).archiving(),
	composing("archive-restore", 5, aged(backUpDuring(killLeader)), aged(backUpDuring(oldDisk(noCopy))), aged(backUpDuring(split)),
		aged(spoiler(unreachable).during(killAll))).archiving().retaining(),
}

type composed struct {
	payments *payments.Payments
	feed     *feed.Feed
	actions  *actions.Actions
	wallets  *wallet.Wallets
	archived bool
}

func (s Composed) Run(cluster *lab.Lab, seed int64, duration time.Duration) check.Violations {
	r := s.prepare(cluster, seed)
	r.features.composed = &composed{payments.New(cluster, r.load), feed.New(cluster, r.load), actions.New(cluster, r.load), r.features.wallets, s.archiveAfter > 0}
	if s.archiveAfter == 0 {
		return s.playWith(r, duration)
	}
	return s.playWith(r, duration, "--archive", r.objectStore(), "--archive-after", s.archiveAfter)
}

func (c *composed) start() {
	c.payments.Start()
	c.feed.Start()
	c.actions.Start(c.wallets.Accounts()[1].ID)
}

func (c *composed) burst(node int) {
	c.payments.Burst(node)
	c.feed.Burst(node)
}

func (c *composed) finish(r *run) {
	if c.archived {
		r.awaitArchived()
	}
	c.payments.Finish()
	c.payments.Repeat(r.lab, 0)
	c.feed.Finish()
	c.actions.Finish()
	c.restoreMoments(r)
}

// restoreMoments restores to the very timestamp of one commit, and to a nanosecond before another's.
func (c *composed) restoreMoments(r *run) {
	backups := r.taken
	if len(backups) == 0 {
		return
	}
	var moments []int64
	for _, commit := range payments.Commits(c.payments.Accounts(), c.payments.Log.Ops()) {
		if commit.Timestamp < backups[len(backups)-1].Timestamp {
			moments = append(moments, commit.Timestamp)
		}
	}
	r.restore(backup{Timestamp: moments[r.Intn(len(moments))]}, 3)
	r.restore(backup{Timestamp: moments[r.Intn(len(moments))] - 1}, 5)
	fmt.Printf("  %d backups, 2 moments restored\n", len(backups))
}

func (c *composed) readRestored(cluster *lab.Lab, at int64) {
	c.payments.ReadRestored(cluster, at)
	c.feed.ReadRestored(cluster, at)
	c.actions.ReadRestored(cluster, at)
}

// judge returns the moments that have to fit the real-time order of all the others.
func (c *composed) judge(r *run, ops []history.Op) []check.Moment {
	paid, openings := c.payments.Log.Ops(), check.Openings(ops)
	commits := append(check.Commits(ops), wallet.Commits(c.wallets.Accounts(), c.wallets.Log.Ops())...)
	commits = append(commits, payments.Commits(c.payments.Accounts(), paid)...)
	inPayments, moments := payments.Check(c.payments.Accounts(), paid)
	inFeed, more := feed.Check(c.feed.Log.Ops(), commits, openings)
	deeds := actions.Deeds{Commits: commits, Openings: openings, Splits: r.splits.Ops(), Secure: r.features.secure}
	r.found = append(append(append(r.found, inPayments...), inFeed...), actions.Check(c.actions.Log.Ops(), deeds)...)

	counts := tally{}
	total := count(counts, paid) + count(counts, c.feed.Log.Ops()) + count(counts, c.actions.Log.Ops())
	fmt.Printf("  %d operations on composed payments, the action log, and the feed of %d commits\n%v", total, len(commits), counts)
	wanted := [][2]string{{"pay by stream", "committed"}, {"pay by HTTP", "reference_taken"}, {"reversal", "committed"},
		{"reversal", "exceeds_original"}, {"partial capture", "captured"}, {"partial capture", "exceeds_hold"},
		{"atomic batch", "committed"}, {"atomic batch", "insufficient_funds"}, {"ordered batch", "committed"},
		{"capture of the rest", "captured"}, {"get transfer by reference", "answered"}, {"get statement", "answered"}, {"probe", "conflict"},
		{"feed by HTTP", "answered"}, {"feed by gRPC", "answered"}, {"feed by stream", "answered"}}
	if r.features.secure {
		wanted = append(wanted, [2]string{"role: app", "denied"}, [2]string{"role: treasurer", "answered"})
	}
	r.want(counts, wanted)
	if c.archived {
		r.checkArchiveWasMissed(paid)
	}
	return append(moments, more...)
}

func (c *composed) save(dir string) error {
	err := history.Save(filepath.Join(dir, "payments.jsonl"), c.payments.Log.Ops())
	if err == nil {
		err = history.Save(filepath.Join(dir, "feed.jsonl"), c.feed.Log.Ops())
	}
	if err == nil {
		err = history.Save(filepath.Join(dir, "actions.jsonl"), c.actions.Log.Ops())
	}
	return err
}
