package scenario

import (
	"fmt"
	"sort"
	"time"

	"tallydb/conformance/check"
	"tallydb/conformance/history"
	"tallydb/conformance/load"
)

// This file has the promises about how long things take. A machine that is very busy can fail them.

// A lease lasts 0.4 s, and up to 1.2 s while heartbeats are late. A broken link may cost a second.
const (
	bestFailover   = time.Second
	medianFailover = 1500 * time.Millisecond
)

func brokenLink(r *run, lost, rest []int) func() {
	r.command("cut", side(lost...), rest[0])
	return func() { r.command("heal") }
}

// timeFailovers takes a leaseholder away five times in each way, and times a transfer that needs its range.
func timeFailovers(r *run) {
	for i, lose := range []loss{killed, frozen, severed, brokenLink} {
		way := []string{"killed", "frozen", "cut off", "behind a broken link"}[i]
		var times []time.Duration
		for len(times) < 5 {
			r.lab.AwaitReady()
			nodes := r.shuffled()
			r.lease(load.Merchant, nodes[0])
			r.sleep(1000, 1500)
			undo, began := lose(r, nodes[:1], nodes[1:]), time.Now()
			r.load.AwaitProgress(nodes[1])
			times = append(times, time.Since(began).Round(time.Millisecond))
			undo()
		}
		sort.Slice(times, func(a, b int) bool { return times[a] < times[b] })
		fmt.Printf("  with a leaseholder %s: %v\n", way, times)
		if times[0] > bestFailover || times[2] > medianFailover {
			r.found.Add(check.Failover, "with a leaseholder %s, transfers took %v", way, times)
		}
	}
}

// steadyThroughWideClocks has ε jump to 250 ms under a steady stream of payments to one account. Each then waits half
// a second, so they keep up only if their waits overlap.
func steadyThroughWideClocks(r *run) {
	const longest = 2 * time.Second
	jumped := make(chan error, 1)
	time.AfterFunc(2*time.Second, func() { jumped <- r.lab.Try("clock", "--uncertainty", "250ms") })
	attempts, waited, late := r.load.Steady(10*time.Second), 0, 0
	for _, op := range attempts {
		if op.Result != history.Answered || op.Return-op.Call > longest {
			late++
		} else if op.Return-op.Call >= 500*time.Millisecond {
			waited++
		}
	}
	fmt.Printf("  of %d payments, %d waited for the clock, and %d failed or took over %v\n", len(attempts), waited, late, longest)
	if late > 0 {
		r.found.Add(check.Throughput, "%d of %d payments failed, or took over %v", late, len(attempts), longest)
	}
	if err := <-jumped; err != nil || waited == 0 {
		r.found.Add(check.Exercised, "no payment waited for a wide clock: %v", err)
	}
	r.command("clock")
}

// repairSilentNode kills a node, and waits for its replicas to be rebuilt in its zone. Two more zones can then go.
func repairSilentNode(r *run) {
	silent := r.shuffled()[0]
	zone, rest := r.zoneOf(silent)
	heir := without(zone, silent)[0]
	r.kill(silent)
	r.awaitVoters("the silent node's replicas to be rebuilt", heir, func(voters []int) bool {
		return len(voters) == 5 && contains(voters, heir) && !contains(voters, silent)
	})
	second, _ := r.zoneOf(rest[0])
	third, _ := r.zoneOf(without(rest, second...)[0])
	gone := append(second, third...)
	r.kill(gone...)
	r.load.AwaitProgress(heir)
	r.start(append(gone, silent)...)
}
