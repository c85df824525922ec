package scenario

import (
	"fmt"
	"syscall"
	"time"

	"tallydb/conformance/api"
	"tallydb/conformance/check"
	"tallydb/conformance/lab"
	"tallydb/conformance/load"
)

// setClock pushes a node's interval nearly as far to one side as it can go without lying.
func (r *run) setClock(node int, epsilon time.Duration, direction int) {
	shift := epsilon * time.Duration(direction) * 95 / 100
	r.command("clock", "--node", node, "--uncertainty", epsilon, skewFlag(shift))
}

func (r *run) skewAll(epsilon time.Duration) {
	for i, node := range r.Perm(len(r.lab.Nodes())) {
		r.setClock(node+1, epsilon, i%2*2-1)
	}
}

func skew(epsilon time.Duration) fault {
	return func(r *run) {
		for round := 0; round < 2; round++ {
			r.skewAll(epsilon)
			r.load.AwaitProgress(r.anyNode())
			r.sleep(1500, 2500)
		}
		r.command("clock")
	}
}

// skewed runs another fault while the clocks disagree.
func skewed(inner fault) fault {
	return func(r *run) {
		r.skewAll([]time.Duration{4, 40, 250}[r.Intn(3)] * time.Millisecond)
		inner(r)
		r.command("clock")
	}
}

func zoneUncertain(r *run) {
	node := r.lab.Node(r.shuffled()[0])
	r.command("clock", "--zone", node.Zone, "--uncertainty", "250ms")
	r.sleep(2000, 3000)
	var now api.Interval
	if err := node.HTTP.Get("/v1/clock").Into(&now); err != nil || time.Duration(now.Latest-now.Earliest) < 500*time.Millisecond {
		r.found.Add(check.Interface, "with ε set to 250 ms, node %d's clock gave %v, %v", node.ID, now, err)
	}
	r.command("clock")
}

func leaderPastLimit(r *run) {
	nodes := r.shuffled()
	r.setClock(nodes[0], 2*time.Second, r.Intn(2)*2-1)
	r.load.AwaitProgress(nodes[1])
	r.burst(nodes[0])
	r.sleep(2000, 3000)
	r.command("clock")
}

func allPastLimit(r *run) {
	r.command("clock", "--uncertainty", "600ms")
	r.outage("every clock past the limit")
	r.command("clock")
}

// steps are sizes of a sudden lie: within a lease, beyond one, and beyond any timeout.
var steps = []time.Duration{300 * time.Millisecond, -300 * time.Millisecond, 3 * time.Second, -3 * time.Second, time.Hour, -time.Hour}

// A stepFault happens around a step of one node's clock, or of its zone's, which it makes by calling step.
type stepFault func(r *run, node int, step func())

// stepping makes one fault for each size of step. The node holds a lease.
func stepping(wholeZone bool, during stepFault) (faults []fault) {
	for _, size := range steps {
		size := size
		faults = append(faults, func(r *run) {
			node := r.shuffled()[0]
			target, liars := []any{"--node", node}, []int{node}
			if wholeZone {
				target = []any{"--zone", r.lab.Node(node).Zone}
				liars, _ = r.zoneOf(node)
			}
			corrected := r.load.ClocksLie(liars...)
			during(r, node, func() { r.command("clock", append(target, skewFlag(size))...) })
			r.command("clock")
			corrected()
		})
	}
	return faults
}

func skewFlag(skew time.Duration) string { return fmt.Sprintf("--skew=%dus", skew.Microseconds()) }

// stepAlone wants the node to say why it does not serve, and the other zones to carry on.
func stepAlone(r *run, node int, step func()) {
	step()
	r.burst(node)
	_, rest := r.zoneOf(node)
	r.load.AwaitProgress(rest[0])
	r.sleep(4000, 5000) // longer than a quarantine, which must not end
	reply := r.lab.Node(node).HTTP.Get("/readyz")
	if problem, err := reply.Problem(); err != nil || problem.Code != "clock_uncertain" {
		r.found.Add(check.NoGuessing, "node %d's clock has stepped, but /readyz gave %v", node, reply)
	}
}

// stepWhilePaused wakes the node to requests, and to a step that it has yet to hear of.
func stepWhilePaused(r *run, node int, step func()) {
	r.command("pause", node)
	step()
	r.sleep(0, 2500)
	r.burst(node)
	r.command("resume", node)
	r.sleep(1000, 2000)
	r.pause(node)
}

// stepThenRestart starts the node on the wrong time, where it has no earlier interval to compare with.
func stepThenRestart(r *run, node int, step func()) {
	step()
	killOne(r, node)
	r.sleep(1500, 3000)
	r.burst(node)
	r.sleep(500, 1000)
}

// stepWhileCutOff leaves no peer to contradict the node while its lease lasts.
func stepWhileCutOff(r *run, node int, step func()) {
	zone, rest := r.zoneOf(node)
	r.command("partition", side(zone...), side(rest...))
	step()
	r.burst(node)
	r.load.AwaitProgress(rest[0])
	r.sleep(500, 4000)
	r.command("heal")
	r.burst(node)
	r.sleep(500, 1500)
}

// stepTogether moves every clock forwards, which the cluster must come to follow, and then back again.
func stepTogether(size time.Duration) fault {
	return func(r *run) {
		corrected := r.load.ClocksLie(r.everyNode()...)
		r.command("clock", skewFlag(size))
		r.lab.AwaitReady()
		r.load.AwaitProgress(r.anyNode())
		r.sleep(1000, 2000)
		r.command("clock")
		r.lab.AwaitReady()
		corrected()
	}
}

// lyingClocks tells a lie that no node can catch. Two clocks are set 90 ms apart from each other, one to each
// side, while both still overlap the other three. So most peers agree with each, and both go on serving.
func lyingClocks(r *run) { whileClocksLie(r, func(r *run) { r.sleep(3000, 3000) }) }

func lied(inner fault) fault { return func(r *run) { whileClocksLie(r, inner) } }

func whileClocksLie(r *run, inner fault) {
	const epsilon, lie = 50 * time.Millisecond, 95 * time.Millisecond
	nodes := r.shuffled()[:2]
	corrected := r.load.ClocksLie(nodes...)
	r.command("clock", "--uncertainty", epsilon)
	r.command("clock", "--node", nodes[0], skewFlag(lie))
	r.command("clock", "--node", nodes[1], skewFlag(-lie))
	r.lab.AwaitReady()
	for band := 0; band < load.Bands; band++ {
		r.admin("lease", func() body {
			return body{"range": r.rangeOf(r.load.Base + uint64(band*load.BandWidth)).ID, "to": nodes[band%2]}
		})
	}
	inner(r)
	r.command("clock")
	corrected()
}

// ComposedLyingClock is LyingClock with every kind of client, and with backups that are taken during the lies.
func ComposedLyingClock(cluster *lab.Lab, seed int64, duration time.Duration) check.Violations {
	scenario := composing("composed-lying-clock", 5, lyingClocks, lied(backUpDuring(handOver)),
		lied(backUpDuring(killLeader)), lied(pauseKeeper))
	return onlyOrderBroken(scenario.retaining().Run(cluster, seed, duration))
}

// onlyOrderBroken is the verdict on a lie that went uncaught. The checks must notice it, and it may have cost
// real-time order and the freshness of reads, but nothing else.
func onlyOrderBroken(found check.Violations) check.Violations {
	rest := butForOrder(found)
	fmt.Printf("  %d violations of real-time order, which this control must have\n", len(found)-len(rest))
	if !found.Has(check.RealTime) {
		rest.Add(check.Exercised, "the lie broke no real-time order, so the checks may be blind to it")
	}
	return rest
}

// butForOrder leaves the violations that no lie of a clock excuses.
func butForOrder(found check.Violations) (rest check.Violations) {
	for _, violation := range found {
		if violation.Promise != check.RealTime && violation.Promise != check.Linearizable && !violation.OfRealTime {
			rest = append(rest, violation)
		}
	}
	return rest
}

// openIdle opens a payer and a payee in a range of their own. No other client's write holds up a read of them.
func (r *run) openIdle() []uint64 {
	r.load.Open([]api.Account{{ID: remote, AllowNegative: true}, {ID: remote + 1}})
	r.splitAt(remote)
	return []uint64{remote, remote + 1}
}

// blackoutOnFastClocks reads a range that nobody writes while every clock is fast. All nodes then restart on the true time,
// and the range takes a transfer. The read has to stay as it was, and no account may go missing.
func blackoutOnFastClocks(r *run) {
	const lie = 15 * time.Second
	idle := r.openIdle()
	r.splitAt(idle[1])
	r.lied = true
	defer r.load.ClocksLie(r.everyNode()...)()
	r.command("clock", skewFlag(lie))
	r.sleep(4000, 4000)
	r.load.AwaitBalances(1, idle)
	r.sleep(12_000, 12_000)
	at := r.load.AwaitBalancesAt(1, idle, 0).Timestamp
	r.kill(r.everyNode()...)
	r.command("clock")
	r.start(r.everyNode()...)
	r.load.Pay(1, idle[0], idle[1], 5)
	r.burst(r.everyNode()...)
	time.Sleep(time.Until(time.Unix(0, at)))
	r.load.AwaitBalancesAt(1, idle, at)
}

// suspendedLeader freezes a leader together with its clocks, for 3 s past its longest lease. It wakes cut off from any news,
// to requests that were sent after its successor's commits. Its own clients are kept away, as a lying clock excuses their stale reads.
// The cut is healed so many milliseconds later. If that is soon, its peers answer it while it still takes itself for the leader.
func suspendedLeader(leastMs, mostMs int) fault {
	return func(r *run) { r.suspendLeader(leastMs, mostMs) }
}

func (r *run) suspendLeader(leastMs, mostMs int) {
	const leader = 5
	clocks, idle := r.lab.StoppingClocks(leader), r.openIdle()
	defer r.load.Divert(leader, 1)()
	defer r.load.ClocksLie(leader)()
	r.command("stop", leader)
	lab.Must(clocks.Start())
	for _, all := range []bool{false, true, false, true, true} {
		r.lab.AwaitReady()
		for band := 0; band < load.Bands; band++ {
			r.lease(uint64(band*load.BandWidth), leader)
		}
		r.lease(idle[0], leader)
		r.load.Ambush(leader, idle) // which leaves connections open, and the rows in the leader's cache
		r.sleep(1000, 1000)
		r.command("partition", leader)
		r.signal(syscall.SIGSTOP, leader)
		r.sleep(20, 20) // for every thread to stop, since no clock may go backwards
		asleep := time.Now()
		r.sleep(4200, 4200)
		r.load.AwaitProgress(1)
		r.load.Pay(1, idle[0], idle[1], 1)
		r.load.Ambush(leader, idle)
		r.sleep(100, 100)
		clocks.Lose(time.Since(asleep), all)
		r.signal(syscall.SIGCONT, leader)
		r.sleep(leastMs, mostMs)
		r.command("heal")
	}
}

func stallAndDrift(r *run) {
	nodes := r.shuffled()
	r.command("clock", "--node", nodes[0], "--stall")
	r.command("clock", "--node", nodes[1], "--drift=200ppm")
	r.command("clock", "--node", nodes[2], "--drift=-200ppm")
	r.sleep(4000, 5000)
	r.command("clock")
}
