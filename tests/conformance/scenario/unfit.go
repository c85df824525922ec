package scenario

import (
	"net/http"
	"syscall"
	"time"

	"tallydb/conformance/lab"
)

// This file has nodes that are slow rather than dead, and zones that are far apart. The cluster answers both by
// moving leases of its own accord, which may cost time and never an answer.

// unfitFor is long enough for a node's peers to judge it.
const unfitFor = 12 * time.Second

// stutter freezes some nodes for most of the time, but never for as long as a lease. The first holds one.
func stutter(count int) fault {
	return func(r *run) {
		nodes := r.shuffled()[:count]
		for end := time.Now().Add(unfitFor); time.Now().Before(end); r.sleep(20, 60) {
			r.signal(syscall.SIGSTOP, nodes...)
			r.sleep(50, 250)
			r.signal(syscall.SIGCONT, nodes...)
		}
	}
}

// flap takes one node away again and again, each time for about as long as an election takes.
func flap(lose loss) fault {
	return func(r *run) {
		nodes := r.shuffled()
		for end := time.Now().Add(unfitFor); time.Now().Before(end); r.sleep(200, 1500) {
			undo := lose(r, nodes[:1], nodes[1:])
			r.sleep(250, 900)
			undo()
			r.burst(nodes[0])
		}
	}
}

// slowLink delays all that a leader sends, and kills another node while the leases move.
func slowLink(r *run) {
	nodes := r.shuffled()
	r.note("node %d sends 40 ms late", nodes[0])
	if reply := r.lab.Node(nodes[0]).HTTP.Send(http.MethodPut, "/lab/faults/network", []byte(`{"zone_delay": "40ms"}`)); !reply.OK() {
		lab.Fail("the link was not slowed: %v", reply)
	}
	over := time.After(unfitFor)
	r.sleep(1000, 5000)
	killOne(r, nodes[1])
	<-over
	r.command("heal")
}

// regions lists the nodes of two regions that are near each other, and of one that is far from both.
var regions = [][]int{{1, 2}, {3, 4}, {5}}

func acrossRegions(inner fault) fault {
	return func(r *run) {
		r.command("distance", side(regions[0]...), side(regions[1]...), "12ms")
		r.command("distance", side(without(r.everyNode(), regions[2]...)...), side(regions[2]...), "60ms")
		r.sleep(2000, 4000)
		inner(r)
	}
}

// loseRegion takes a near region away, so that every quorum needs the far one.
func loseRegion(lose loss) fault {
	return acrossRegions(func(r *run) {
		lost := regions[r.Intn(2)]
		undo := lose(r, lost, without(r.everyNode(), lost...))
		r.load.AwaitProgress(regions[2][0])
		r.sleep(3000, 6000)
		undo()
		r.burst(lost...)
	})
}
