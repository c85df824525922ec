package scenario

import (
	"fmt"
	"path/filepath"
	"time"
	_ "time/tzdata"

	"tallydb/conformance/check"
	"tallydb/conformance/history"
	"tallydb/conformance/issuer"
	"tallydb/conformance/lab"
	"tallydb/conformance/load"
	"tallydb/conformance/names"
)

// An Issuing scenario has a card issuer's clients beside the load, and others that race for names.
type Issuing struct {
	Scenario
	found    func(*run)
	pastDays int            // how many there are to close
	sequel   func(*run)     // once the load has stopped
	zone     *time.Location // that the ledger is founded with
}

func issue(name string, nodes int, faults ...fault) Issuing {
	return Issuing{Scenario{name, nodes, faults}, plain(nodes), 2000, (*run).restoreBackups, time.UTC}
}

var newYork, sydney = zoneNamed("America/New_York"), zoneNamed("Australia/Sydney")

func zoneNamed(name string) *time.Location {
	zone, err := time.LoadLocation(name)
	lab.Must(err)
	return zone
}

var WithIssuer = []Issuing{
	issue("issuer-crash", 5, atIssuer(killOne), killMajority, killAll, atIssuer(pauseOne), pauseKeeper, isolateLeader, shatter),
	issue("issuer-disk", 5, atIssuer(emptyOne), oldDisk(frozenCopy), wipeInTurn, blackoutWithStandIns(2), unnoticed(rebooted(rolledBack))),
	issue("issuer-reshape", 7, reshapeIssuer, skewed(reshapeIssuer), moveKeys, skew(250*time.Millisecond), skewed(atIssuer(pauseOne))),
	issue("issuer-storm", 5, storm, skewed(storm)),
	issue("issuer-lying-clock", 5, excused(lied(repeated(4, dealLeases))), excused(blackoutOnFastClocks)),
	issue("issuer-recover", 5, relabel(0), relabel(2)),
	issue("issuer-restore", 5, backUpDuring(atIssuer(killOne)), following(storm), backUpInFits),
	{Scenario{"issuer-archive", 5, []fault{aged(killAll), aged(atIssuer(emptyOne)), aged(backUpDuring(killLeader))}}, withArchive, 2000, (*run).restoreBackups, time.UTC},
	{Scenario{"issuer-midnight", 5, []fault{midnight(time.UTC)}}, plain(5), 3, func(*run) {}, time.UTC},
	{Scenario{"issuer-local-midnight", 5, []fault{midnight(newYork)}}, plain(5, "--day-zone", newYork), 3, func(*run) {}, newYork},
	{Scenario{"issuer-zone", 5, []fault{backUpDuring(atIssuer(killOne)), relabel(2)}}, plain(5, "--day-zone", sydney), 2000, (*run).restoreBackups, sydney},
	{Scenario{"issuer-export", 5, []fault{digested(skewed(storm)), digested(atIssuer(emptyOne))}}, plain(5), 2000, importElsewhere, time.UTC},
}

type issuing struct {
	issuer *issuer.Issuer
	names  *names.Names
	sequel func(*run)
}

func (s Issuing) Run(cluster *lab.Lab, seed int64, duration time.Duration) check.Violations {
	r := newRun(cluster, seed, load.New(cluster, seed, 0))
	clients := issuing{issuer.New(cluster, r.load, s.zone, time.Now().AddDate(0, 0, -s.pastDays)), names.New(cluster, r.load), s.sequel}
	r.others = clients
	return s.play(r, duration, func() {
		s.found(r)
		for i, start := range issuer.Bounds() {
			r.splitAt(start)
			r.leaseToVoter(start, i)
		}
		clients.issuer.Open()
		r.load.CountStrangers()
		r.load.Start()
		clients.issuer.Start()
		clients.names.Start()
		clients.awaitExercised()
	})
}

func (r *run) anyIssuerBound() uint64 { return issuer.Bounds()[r.Intn(len(issuer.Bounds()))] }

func atIssuer(upset func(*run, int)) fault {
	return func(r *run) { atLeaderOf(r.anyIssuerBound(), upset)(r) }
}

// reshapeIssuer gives a member of some circle a range of its own, moves it, and merges it back.
func reshapeIssuer(r *run) { reshapeAround(r.anyIssuerBound() + 2)(r) }

// dealLeases has each of five nodes lead some of the issuer's accounts, or else the indexes, for a while.
func dealLeases(r *run) {
	r.splitAt(lastAccount)
	for i, node := range r.Perm(5) {
		r.lease(append(issuer.Bounds(), lastAccount)[i], 1+node)
	}
	r.sleep(5000, 5000)
}

// excused runs a fault that may cost real-time order, and nothing else.
func excused(inner fault) fault {
	return func(r *run) {
		r.lied = true
		inner(r)
	}
}

// midnight sets every clock forward, for good, to just before the end of its day. A leader dies about then.
func midnight(zone *time.Location) fault {
	return func(r *run) {
		const lead = 12 * time.Second
		defer r.load.ClocksLie(r.everyNode()...)()
		now := time.Unix(0, r.load.AwaitAnswer(1, r.load.Witness(1)).Receipt.Timestamp)
		year, month, day := now.Add(2 * lead).In(zone).Date()
		next := time.Date(year, month, day+1, 0, 0, 0, 0, zone)
		r.command("clock", skewFlag(time.Until(next.Add(-lead))))
		time.Sleep(lead - time.Duration(r.Intn(1000))*time.Millisecond)
		atIssuer(killOne)(r)
		r.sleep(4000, 4000)
	}
}

func (c issuing) burst(node int) {
	c.issuer.Burst(node)
	c.names.Burst(node)
}

func (c issuing) finish(r *run) {
	c.issuer.Finish()
	c.names.Finish()
	c.sequel(r)
}

func (c issuing) readRestored(cluster *lab.Lab, at int64) {
	c.issuer.ReadRestored(cluster, at)
	c.names.ReadRestored(cluster, at)
}

func (c issuing) judge(r *run, ops []history.Op) {
	found, moments := issuer.Check(c.issuer.Log.Ops(), c.issuer.Zone)
	r.found = append(append(r.found, found...), names.Check(c.names.Log.Ops())...)
	r.found = append(r.found, check.Order(append(moments, r.backupMoments()...), ops)...)
	counts, total := c.count()
	fmt.Printf("  %d operations of the issuer\n%v", total, counts)
	r.want(counts, issuersAnswers)
}

var issuersAnswers = [][2]string{
	{"open a name", "answered"}, {"open a name", "conflict"}, {"find a name", "missing"}, {"list names", "answered"},
	{"ordered pay", "committed"}, {"ordered pay", "insufficient_funds"},
	{"adjust", "adjusted"}, {"adjust", "insufficient_funds"}, {"adjust", "hold_expired"}, {"capture", "exceeds_hold"},
	{"over-capture", "captured"}, {"over-capture", "insufficient_funds"}, {"forced pay", "committed"}, {"forced capture", "captured"},
	{"sweep", "committed"}, {"close", "committed"}, {"pay", "account_closed"},
	{"limits", "committed"}, {"pay", "limit_exceeded"},
	{"read tag", "answered"}, {"read audit by prefix", "answered"}, {"read trial balance", "answered"},
	{"close period", "committed"}, {"pay", "period_closed"}, {"dated account", "answered"},
	{"reversing hold", "held"}, {"reversing hold", "exceeds_original"},
}

func (c issuing) count() (counts tally, total int) {
	counts = tally{}
	return counts, count(counts, c.issuer.Log.Ops()) + count(counts, c.names.Log.Ops())
}

// awaitExercised waits for every kind of answer to occur, however slow the machine is.
func (c issuing) awaitExercised() {
	lab.Await("every kind of answer", func() error {
		counts, _ := c.count()
		for _, w := range issuersAnswers {
			if counts[w[0]][w[1]] == 0 {
				return fmt.Errorf("no %s has ended as %s", w[0], w[1])
			}
		}
		return nil
	})
}

func (c issuing) save(dir string) error {
	if err := history.Save(filepath.Join(dir, "issuer.jsonl"), c.issuer.Log.Ops()); err != nil {
		return err
	}
	return history.Save(filepath.Join(dir, "names.jsonl"), c.names.Log.Ops())
}
