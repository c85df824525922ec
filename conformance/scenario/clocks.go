package scenario

import (
	"fmt"
	"time"

	"tallydb/conformance/api"
	"tallydb/conformance/check"
)

// setClock pushes a node's interval nearly as far to one side as it can go without lying.
func (r *run) setClock(node int, epsilon time.Duration, direction int) {
	shift := epsilon * time.Duration(direction) * 95 / 100
	r.command("clock", "--node", node, "--uncertainty", epsilon, fmt.Sprintf("--skew=%dus", shift.Microseconds()))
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

func lyingClock(r *run) {
	r.command("clock", "--node", r.shuffled()[0], "--skew=-100ms")
	r.sleep(3000, 3000)
	r.command("clock")
}

func stallAndDrift(r *run) {
	nodes := r.shuffled()
	r.command("clock", "--node", nodes[0], "--stall")
	r.command("clock", "--node", nodes[1], "--drift=200ppm")
	r.command("clock", "--node", nodes[2], "--drift=-200ppm")
	r.sleep(4000, 5000)
	r.command("clock")
}
