package scenario

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"tallydb/conformance/api"
	"tallydb/conformance/check"
	"tallydb/conformance/lab"
)

// join adds a node, and moves a replica to it without waiting for it to be ready. The moment that
// is done it is restarted, while another of the range's replicas is down and a third is emptied.
func join(r *run) {
	account := r.anyAccount()
	r.command("add")
	newcomer := r.lab.Node(len(r.lab.Nodes()))
	if r.Intn(2) == 0 {
		r.kill(newcomer.ID)
		r.start(newcomer.ID)
	}
	var others []int
	lab.Await("a move to the new node", func() error {
		held := r.rangeOf(account)
		if others = without(held.Replicas, newcomer.ID); len(others) < len(held.Replicas) {
			return nil
		}
		order := body{"range": held.ID, "to": newcomer.ID}
		for _, from := range held.Replicas {
			if r.lab.Node(from).Zone == newcomer.Zone {
				order["from"] = from
			}
		}
		reply := r.anyAddress().Post("/v1/admin/move", order)
		r.note("move %v: %v", order, reply)
		return fmt.Errorf("the last order got %v", reply)
	})
	r.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	r.kill(newcomer.ID, others[0], others[1])
	r.replaceDisk(others[0], "")
	r.start(newcomer.ID, others[0])
	r.burst(newcomer.ID)
	r.load.AwaitProgress(newcomer.ID)
	r.start(others[1])
}

// decommission empties a node of a zone that has another, while that other is killed and frozen.
func decommission(r *run) {
	zone, _ := r.zoneOf(1 + r.Intn(2))
	r.Shuffle(len(zone), func(i, j int) { zone[i], zone[j] = zone[j], zone[i] })
	leaving, heir := zone[0], zone[1]
	r.admin("decommission", func() body { return body{"node": leaving} })
	r.sleep(0, 1500)
	r.kill(heir)
	r.start(heir)
	r.sleep(0, 1500)
	r.signal(syscall.SIGSTOP, heir)
	time.Sleep(3 * time.Second)
	r.signal(syscall.SIGCONT, heir)
	r.awaitGone([]int{leaving}, heir)
	// Now it counts for nothing, so two more can go with it.
	_, rest := r.zoneOf(leaving)
	gone := []int{leaving, heir, rest[len(rest)-2]}
	r.kill(gone...)
	r.load.AwaitProgress(rest[0])
	r.start(gone...)
	r.admin("recommission", func() body { return body{"node": leaving} })
}

// watchDecommission decommissions a node whose heir is dead, so that it has to keep its replicas, and upsets whatever
// the list of nodes is made from. From the moment that the list calls it decommissioned, no range may have it.
func watchDecommission(r *run) {
	zone, rest := r.zoneOf(1)
	leaving, heir := zone[0], zone[1]
	isListed := func() bool {
		var list struct {
			Nodes []struct {
				ID    int
				State string
			}
		}
		r.note("node list: %v", r.lab.Tool(api.Deadline, &list, "node list", "--timeout", "1s"))
		for _, node := range list.Nodes {
			if node.ID == leaving && node.State == "decommissioned" {
				return true
			}
		}
		return false
	}
	wantGone := func() {
		for _, held := range r.ranges(rest[0]) {
			if held.Fresh && len(without(held.Replicas, leaving)) < len(held.Replicas) {
				r.found.Add(check.Routes, "node %d was listed as decommissioned, and range %d is on %v", leaving, held.ID, held.Replicas)
			}
		}
	}
	watch := func() {
		for end := time.Now().Add(4 * time.Second); time.Now().Before(end); {
			if isListed() {
				wantGone()
			}
		}
	}
	r.admin("lease", func() body { return body{"range": r.rangeOf(r.anyAccount()).ID, "to": leaving} })
	r.kill(heir)
	r.admin("decommission", func() body { return body{"node": leaving} })
	watch()
	r.restartOn(leaving, "") // It now reports no replica, but the ranges still count on it.
	watch()
	r.kill(append(rest, leaving)...) // The directory forgets every report, and hears none from it.
	r.start(rest...)
	watch()
	r.start(leaving, heir)
	lab.Await("the node to be listed as decommissioned", func() error {
		if !isListed() {
			return errors.New("it is not")
		}
		return nil
	})
	r.kill(leaving)
	wantGone()
	r.start(leaving)
	r.admin("recommission", func() body { return body{"node": leaving} })
}
