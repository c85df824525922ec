package scenario

import (
	"fmt"
	"strings"
	"time"

	"tallydb/conformance/check"
	"tallydb/conformance/history"
	"tallydb/conformance/load"
)

// mostInOneZone counts the voters of the zone that has most.
func (r *run) mostInOneZone(voters []int) (most int) {
	counts := map[int]int{}
	for _, node := range voters {
		zone := r.lab.Node(node).Zone
		if counts[zone]++; counts[zone] > most {
			most = counts[zone]
		}
	}
	return most
}

// crowdOneZone decommissions the only nodes of two zones, while a third has two to spare. That zone is then lost.
func crowdOneZone(r *run) {
	r.command("add", "--zone", 1)
	r.command("add", "--zone", 1)
	r.lab.AwaitReady()
	for _, node := range []int{2, 3} { // The order may be refused.
		r.note("decommission %d: %v", node, r.anyAddress().Post("/v1/admin/decommission", body{"node": node}))
	}
	time.Sleep(25 * time.Second)
	for _, held := range r.ranges(4) {
		if 2*r.mostInOneZone(held.Replicas) > len(held.Replicas) {
			r.found.Add(check.Zones, "one zone has a majority of range %d, on %v", held.ID, held.Replicas)
		}
	}
	if !r.found.Has(check.Zones) {
		r.kill(1, 6, 7)
		r.load.AwaitProgress(4)
		r.start(1, 6, 7)
	}
}

// retireZone gives up one zone of six. Every range must end up in the other five.
func retireZone(r *run) {
	for i := 0; i < 3; i++ {
		split(r)
	}
	leaving, rest := r.zoneOf(3)
	for _, node := range leaving {
		r.admin("decommission", func() body { return body{"node": node} })
	}
	r.awaitGone(leaving, rest[0])
	r.kill(leaving...)
	time.Sleep(20 * time.Second)
	r.awaitVoters("a voter in each of five zones", rest[0], func(voters []int) bool { return r.mostInOneZone(voters) == 1 })
	r.start(leaving...)
	r.wantRefusedByPeers(leaving...)
	for _, node := range leaving {
		r.admin("recommission", func() body { return body{"node": node} })
	}
}

// wantRefusedByPeers wants nodes that were decommissioned long ago to get no transfer through.
func (r *run) wantRefusedByPeers(nodes ...int) {
	for _, node := range nodes {
		r.lab.Node(node).AwaitRejoined()
		if op := r.load.Send(node, r.load.Payment(load.Mint, load.Merchant, 1)); op.Result == history.Answered {
			r.found.Add(check.Confined, "a decommissioned node passed on %v", op)
		}
	}
}

// restartWithDirectoryElsewhere moves the directory off the founders, who are the seeds, and restarts every node.
func restartWithDirectoryElsewhere(r *run) {
	for len(r.lab.Nodes()) < 10 {
		r.command("add")
	}
	var seeds []string
	for _, founder := range r.lab.Nodes()[:5] {
		seeds = append(seeds, fmt.Sprint(founder.ID, "=", founder.Peer))
	}
	r.command("up", "--", "--seeds", strings.Join(seeds, ",")) // A lab's own files name every node.
	for directory := r.ranges(1)[0]; len(without(directory.Replicas, 6, 7, 8, 9, 10)) > 0; directory = r.ranges(1)[0] {
		founder := without(directory.Replicas, 6, 7, 8, 9, 10)[0]
		r.admin("move", func() body { return body{"range": directory.ID, "from": founder, "to": founder + 5} })
	}
	time.Sleep(12 * time.Second) // for the founders to drop their replicas
	killAll(r)
}
